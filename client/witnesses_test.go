package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

func TestANodeThatIsNamedTwiceIsNotTwoWitnesses(t *testing.T) {
	for _, again := range []string{"https://liar.example", "https://liar.example/", "https://LIAR.example:443"} {
		if _, err := client.New(client.Config{Nodes: []string{"https://liar.example", "https://a.example", again}}); err == nil {
			t.Errorf("%s counts as another node", again)
		}
	}
	if _, err := client.New(client.Config{Nodes: []string{"https://a.example/0", "https://a.example/1", "https://a.example:80/1"}}); err != nil {
		t.Error(err)
	}
}

// The honest have more notices than fit in a turn, so the result is reached only if enough of them are remembered to agree.
func TestJunkNoticesCannotStarveEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, liars = 100, 33
		n := newNetwork(t)
		result, _ := json.Marshal(n.entry(1))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		turns := 0
		node := func(w http.ResponseWriter, r *http.Request) {
			const notice = `data: {"id":"0-%d-%d","question":{"status":"pending"}}` + "\n"
			var events strings.Builder
			switch turns++; {
			case turns > nodes:
				cancel()
			case turns%3 == 0:
				for i := range 10_000 {
					fmt.Fprintf(&events, notice, turns, i)
				}
			case r.FormValue("after") == "0":
				fmt.Fprintf(&events, notice, 1, 0)
			default:
				fmt.Fprintf(&events, "data: %s\n", result)
			}
			w.Write([]byte(events.String()))
		}
		for e := range n.clientInMemory(time.Second, slices.Repeat([]http.HandlerFunc{node}, nodes)...).Events(ctx, "0") {
			if e.Seq == 1 {
				return
			}
		}
		t.Errorf("%d honest nodes have sent the same notice, and the client has not got past it", nodes-liars)
	})
}
