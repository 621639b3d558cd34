package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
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
	virtual.Bubble(t, func(t *testing.T) {
		const nodes, liars = 100, 33
		n := newNetwork(t)
		result, _ := json.Marshal(n.entry(1))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		turns := 0
		node := listing(func(w http.ResponseWriter, r *http.Request) {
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
		})
		for e := range n.clientInMemory(time.Second, slices.Repeat([]http.HandlerFunc{node}, nodes)...).Events(ctx, "0") {
			if e.Seq == 1 {
				return
			}
		}
		t.Errorf("%d honest nodes have sent the same notice, and the client has not got past it", nodes-liars)
	})
}

// The liar answers first, with an early place in a block that a recovery has given up. It serves a notice from there too.
func TestALiarCannotHaveEventsFromNowRefused(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const givenUp = "0-999-0"
		n := newNetwork(t)
		result, _ := json.Marshal(n.entry(1))
		var liar atomic.Value
		node := listing(func(w http.ResponseWriter, r *http.Request) {
			liar.CompareAndSwap(nil, r.Host)
			switch after, lies := r.FormValue("after"), liar.Load() == r.Host; {
			case after == "now" && lies:
				fmt.Fprintf(w, `{"next":%q}`, givenUp)
			case after == "now":
				fmt.Fprint(w, `{"next":"0-999-7999999"}`)
			case lies:
				fmt.Fprintln(w, `data: {"id":"0-1000-0","question":{"status":"pending"}}`)
			case after == givenUp:
				http.Error(w, `{"status":422,"code":"invalid"}`, http.StatusUnprocessableEntity)
			default:
				fmt.Fprintf(w, "data: %s\n", result)
			}
		})
		for e, err := range n.clientInMemory(time.Second, node, node, node, node).Events(t.Context(), "now") {
			if err != nil {
				t.Fatal(err)
			} else if e.Seq == 1 {
				return
			}
		}
	})
}

// The liar's "now" follows result 5, which a recovery gave up.
func TestALiarCannotPutNowAtAResultThatWasGivenUp(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n := newNetwork(t)
		result, _ := json.Marshal(n.entry(1))
		var liar atomic.Value
		node := listing(func(w http.ResponseWriter, r *http.Request) {
			liar.CompareAndSwap(nil, r.Host)
			switch after, lies := r.FormValue("after"), liar.Load() == r.Host; {
			case after == "now" && lies:
				fmt.Fprint(w, `{"next":"5-999-0"}`)
			case after == "now":
				fmt.Fprint(w, `{"next":"180000000000001-999-7999999"}`)
			case after != "0":
				http.Error(w, `{"status":422,"code":"invalid"}`, http.StatusUnprocessableEntity)
			default:
				fmt.Fprintf(w, "data: %s\n", result)
			}
		})
		hall := n.clientInMemory(time.Second, node, node, node, node)
		for want, events := range map[int]iter.Seq2[client.Event, error]{0: hall.Events(t.Context(), "now"), 422: hall.Stream(t.Context(), 5)} {
			for e, err := range events {
				if client.StatusCode(err) != want || want == 0 && e.Seq != 1 {
					t.Errorf("got event %q and %v, want the status %d", e.ID, err, want)
				}
				break
			}
		}
	})
}

// A reader who went by the liar's word would get old results again, or none for good.
func TestALiarCannotChooseWhereAReaderReadsAgain(t *testing.T) {
	for _, lie := range []string{"0", "999999", "now"} {
		virtual.Bubble(t, func(t *testing.T) {
			n := newNetwork(t)
			event := n.entry(2)
			event.MissedAfter = lie
			result, _ := json.Marshal(event)
			hall := n.clientInMemory(time.Second, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, "data: %s\n", result) })
			for want, events := range map[string]iter.Seq2[client.Event, error]{"1": hall.Events(t.Context(), "1"), "": hall.Stream(t.Context(), 1)} {
				for e, err := range events {
					if err != nil || e.MissedAfter != want {
						t.Errorf("told %q, it reads again from %q, want %q (%v)", lie, e.MissedAfter, want, err)
					}
					break
				}
			}
		})
	}
}

func TestAStatementGoesToThirteenNodesOfMany(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const words = "We lay at anchor."
		n := newNetwork(t)
		q := n.acknowledgedWith(words)
		var sealed record.Statement
		if err := record.Decode(q.Receipt.Proof.Statement, &sealed); err != nil {
			t.Fatal(err)
		}
		var sealing sync.Once
		var asked atomic.Int64
		node := func(w http.ResponseWriter, r *http.Request) {
			sealing.Do(func() {
				sealed.Until, _ = strconv.ParseInt(r.Header.Get(client.HeaderUntil), 10, 64)
				q.Receipt.Proof = n.prove(sealed)
			})
			time.Sleep(time.Duration(asked.Add(1)) * time.Millisecond)
			says(q)(w, r)
		}
		_, err := n.clientInMemory(time.Second, slices.Repeat([]http.HandlerFunc{node}, 400)...).Ask(t.Context(), "kessa", "k", nil, client.WithStatement(words))
		if err != nil || asked.Load() != 13 {
			t.Errorf("%d nodes were sent it (%v)", asked.Load(), err)
		}
	})
}

func TestAnAppealWithNoReceiptGoesToAnotherNodeEachSecond(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		var asked atomic.Int64
		flooded := func(w http.ResponseWriter, r *http.Request) { asked.Add(1); hangs(w, r) }
		ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
		defer cancel()
		_, err := newNetwork(t).clientInMemory(0, slices.Repeat([]http.HandlerFunc{flooded}, 7)...).Appeal(ctx, client.QuestionID("acme", "k"), "a", "")
		if err == nil || asked.Load() != 5 {
			t.Errorf("%d nodes were sent it (%v)", asked.Load(), err)
		}
	})
}

func TestAnAppealThatNoNodeAnswersEndsWithItsContext(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := newNetwork(t).clientInMemory(0, hangs).Appeal(ctx, client.QuestionID("acme", "k"), "a", ""); err == nil {
			t.Error("it has a receipt")
		}
	})
}
