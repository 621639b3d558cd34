package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAPolicyIsAmendedRenewedAndCancelledAndItsHistoryIsReadable(t *testing.T) {
	virtual.Test(t, testAPolicyIsAmendedRenewedAndCancelledAndItsHistoryIsReadable)
}

func testAPolicyIsAmendedRenewedAndCancelledAndItsHistoryIsReadable(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	year := func(y int) time.Time { return time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC) }
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "p", Params: []byte(kessa), Cover: client.Cover{From: year(1990), Until: year(2100), Waiting: "14d"}}))
	for range 2 {
		check(t, c.Amend(ctx, "p", "raise", client.Amendment{Params: json.RawMessage(`{"payout":7}`)}))
	}
	n.expect(0, "POST /v1/contracts/p/amendments", `{"params":{"place":"orvik"}}`, 422, "cannot be amended")
	check(t, c.Renew(ctx, "p", "renew", client.Renewal{Until: year(2101)}))

	n.expect(0, "POST /v1/contracts/p/amendments", `{"params":{"payout":9},"from":"1995-01-01T00:00:00Z"}`, 422, "cannot be changed backward")
	n.expect(0, "POST /v1/contracts/p/amendments", `{"holder":"ab"}`, 422, "holder")
	n.expect(0, "POST /v1/contracts/p/cancellations", `{"version":1}`, 409, "version 3")
	n.expect(0, "POST /v1/contracts/nobody/cancellations", `{}`, 404, "nobody")
	n.expect(1, "GET /v1/contracts/p", "", 200, `"status":"active","version":3`)
	n.expect(0, "POST /v1/contracts/p/cancellations", `{}`, 202, "receipt")
	n.expect(1, "GET /v1/contracts/p", "", 200, `"status":"cancelled"`)

	history, err := c.PolicyHistory(ctx, "p")
	check(t, err)
	var got []string
	for _, r := range history {
		got = append(got, fmt.Sprint(r.Kind, " ", r.Covers != nil))
	}
	if fmt.Sprint(got) != "[create true amend true renew false cancel false]" || history[0].Covers.From != year(1990).AddDate(0, 0, 14) ||
		history[0].Covers.Until != history[1].From || history[0].Terms == history[1].Terms {
		t.Errorf("its history is %+v", history)
	}
}

func TestASweepAsksEveryPolicyOnASubject(t *testing.T) {
	virtual.Test(t, testASweepAsksEveryPolicyOnASubject)
}

func testASweepAsksEveryPolicyOnASubject(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "twin", Params: []byte(kessa)}))
	check(t, c.StartSweep(ctx, "kessa", "storm", nil))
	check(t, c.StartSweep(ctx, "kessa", "storm", nil)) // which also makes the next block
	sweep, err := c.Sweep(ctx, "storm")
	check(t, err)
	if !sweep.Done || sweep.Asked != 2 {
		t.Errorf("the sweep is %+v", sweep)
	}
	n.expect(1, "GET /v1/questions/"+client.QuestionID("acme", "storm/twin"), "", 200, `"contract":"twin"`)
	n.expect(1, "GET /v1/sweeps/calm", "", 404, "no sweep")
}

func TestTheLongestKeyOfASweepsQuestionCanBeLookedUp(t *testing.T) {
	virtual.Test(t, testTheLongestKeyOfASweepsQuestionCanBeLookedUp)
}

func testTheLongestKeyOfASweepsQuestionCanBeLookedUp(t *testing.T) {
	n := newNetwork(t)
	c, ctx, id, key := n.client(), t.Context(), strings.Repeat("p", 100), strings.Repeat("k", 128)
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: id, Params: []byte(kessa)}))
	check(t, c.StartSweep(ctx, "kessa", key, nil))
	check(t, c.StartSweep(ctx, "kessa", key, nil)) // which also makes the next block
	n.expect(1, "GET /v1/questions?key="+key+"/"+id, "", 200, `"contract":"`+id+`"`)
	n.expect(1, "GET /v1/search?q="+key+"/"+id, "", 200, `"contract":"`+id+`"`)
}

func TestAWatchIsShownToItsOwnerAndOnItsPolicy(t *testing.T) {
	virtual.Test(t, testAWatchIsShownToItsOwnerAndOnItsPolicy)
}

func testAWatchIsShownToItsOwnerAndOnItsPolicy(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	_, err := c.Publish(ctx, bytes.Replace(examples.Source("port_closure"), []byte("name: port_closure"), []byte("name: once"), 1))
	check(t, err)
	check(t, c.Create(ctx, "once", client.Policy{ID: "watched", Params: []byte(kessa)}))
	n.expect(0, "POST /v1/contracts/watched/watch", `{"every":"10ms"}`, 422, "from 5s to 7d")
	check(t, c.Watch(ctx, "watched", client.Schedule{Every: "7d"}))
	n.expect(1, "GET /v1/contracts/watched", "", 200, `"every":"168h0m0s"`)
	n.expect(1, "GET /v1/contracts/watched/sites", "", 200, `"rate":50,"set_by":"robots.txt","subjects_per_second":50}`)
	n.expect(1, "GET /v1/contracts/none/sites", "", 404, "no contract")
	n.expect(1, "GET /v1/templates/port_closure", "", 200, "about 2 subjects a second")
	n.expect(1, "GET /v1/watches", "", 200, `"policies":1,"some":["watched"]`)
	n.expect(1, "GET /v1/watches?failing=true", "", 200, `"watches":[]`)
	if _, text := n.curl(1, "GET /v1/watches", "", bearer(n.enrol("rival"))); strings.Contains(text, "watched") {
		t.Errorf("another application sees %s", text)
	}
	check(t, c.Unwatch(ctx, "watched"))
	n.expect(1, "GET /v1/watches", "", 200, `"watches":[]`)
}
