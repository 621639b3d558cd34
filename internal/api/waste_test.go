//go:build !race

// Under the race detector a repeat takes longer to carry than it costs, so no debt could build up.

package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The hall stops hearing a node that carries too much to no effect, and then drops new appeals with the rest.
func TestANodeCarriesNoMoreRepeatsThanTheHallWillHear(t *testing.T) {
	virtual.Test(t, testANodeCarriesNoMoreRepeatsThanTheHallWillHear)
}

func testANodeCarriesNoMoreRepeatsThanTheHallWillHear(t *testing.T) {
	n := newNetwork(t)
	policies := `{"contracts":[{"id":"large","params":` + kessa + `,"askers":["` + strings.Repeat(strings.Repeat("a", 120)+`","`, 2000) + `b"]}]}`
	for range 400 {
		response, text := n.curl(0, "POST /v1/templates/port_closure/contracts", policies)
		if response.StatusCode == http.StatusServiceUnavailable && strings.Contains(text, "too many repeats") {
			n.expect(0, "POST /v1/contracts/kessa/cancellations", "{}", http.StatusAccepted, "receipt")
			return
		}
	}
	t.Error("it carried them all")
}

// What is found wrong only by parsing it goes on the log too, to be refused for good.
func TestANodeCarriesNoMoreRefusalsThanTheHallWillHear(t *testing.T) {
	virtual.Test(t, testANodeCarriesNoMoreRefusalsThanTheHallWillHear)
}

func testANodeCarriesNoMoreRefusalsThanTheHallWillHear(t *testing.T) {
	n := newNetwork(t)
	body := `{"params":{"no":[` + strings.Repeat("1e100,", 5000) + "1]}}"
	for i := range 400 {
		r := record.Request{Kind: record.Amend, App: "acme", Key: fmt.Sprint(i), Subject: "kessa", Body: []byte(body), Until: time.Now().Add(time.Minute).UnixMilli()}
		r.Sign(n.config.Network, n.key)
		response, text := n.curl(0, "POST /v1/contracts/kessa/amendments", body, "Idempotency-Key: "+r.Key,
			"Tallyhall-App: acme", fmt.Sprintf("Tallyhall-Signature: %x", r.Signature), fmt.Sprint("Tallyhall-Until: ", r.Until))
		if response.StatusCode == http.StatusUnprocessableEntity {
			continue
		} else if !strings.Contains(text, "too many repeats") {
			t.Errorf("after %d, the node was not the one to stop: %s", i, text)
		}
		return
	}
	t.Error("it carried them all")
}

func TestOneReplayedRequestHoldsUpNoRetryOfAnother(t *testing.T) {
	virtual.Test(t, testOneReplayedRequestHoldsUpNoRetryOfAnother)
}

func testOneReplayedRequestHoldsUpNoRetryOfAnother(t *testing.T) {
	n := newNetwork(t)
	policies := `[{"id":"large","params":` + kessa + `,"askers":["` + strings.Repeat(strings.Repeat("a", 120)+`","`, 2000) + `b"]}]`
	r := record.Request{Kind: record.Create, App: "acme", Subject: "port_closure", Body: []byte(policies), Until: time.Now().Add(5 * time.Minute).UnixMilli()}
	r.Sign(n.config.Network, n.key)
	for range 400 {
		response, text := n.curl(0, "POST /v1/templates/port_closure/contracts", `{"contracts":`+policies+`}`, "Idempotency-Key: ",
			"Tallyhall-App: acme", fmt.Sprintf("Tallyhall-Signature: %x", r.Signature), fmt.Sprint("Tallyhall-Until: ", r.Until))
		if response.StatusCode == http.StatusAccepted {
			continue
		} else if !strings.Contains(text, "too many repeats") {
			t.Fatal(text)
		}
		for range 5 {
			n.expect(0, "POST /v1/contracts/kessa/cancellations", "{}", http.StatusAccepted, "receipt")
		}
		return
	}
	t.Error("it carried them all")
}

// Anyone can make a key, and be refused on a policy that has a holder.
func TestStrangersRefusalsLeaveRoomForAHolders(t *testing.T) {
	virtual.Test(t, testStrangersRefusalsLeaveRoomForAHolders)
}

func testStrangersRefusalsLeaveRoomForAHolders(t *testing.T) {
	n := replaceHolderKey(t)
	for range 2000 {
		_, stranger := client.NewHolder()
		response, text := n.curl(0, askHeld, `{"args":{}}`, bearer(stranger))
		if response.StatusCode == http.StatusForbidden {
			continue
		} else if !strings.Contains(text, "too many repeats") {
			t.Fatal(text)
		}
		n.expect(0, askHeld, `{"args":{}}`, http.StatusAccepted, "receipt", bearer(n.holder))
		n.expect(0, moveHeld, `{}`, http.StatusUnprocessableEntity, "say what changes", bearer(n.holder))
		return
	}
	t.Error("it carried them all")
}
