package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
)

// doorsClient starts at any of these nodes.
func (n *network) doorsClient(patience time.Duration, nodes ...http.HandlerFunc) *client.Client {
	config := client.Config{Token: token, Network: n.id.String(), PublicKey: n.group.Key.String(), Patience: patience}
	for _, node := range nodes {
		web := httptest.NewServer(node)
		n.t.Cleanup(web.Close)
		config.Nodes = append(config.Nodes, web.URL)
	}
	c, err := client.New(config)
	if err != nil {
		n.t.Fatal(err)
	}
	return c
}

// Liars need not come in a row: each honest "still pending" sends the client on to another node, and the refusals are kept.
func TestLiarsCannotRefuseAQuestionThatWasAcknowledged(t *testing.T) {
	known.Bug(t, "D9")
	for _, c := range []struct{ nodes, liars, status int }{{40, 13, 404}, {40, 13, 422}, {40, 13, 402}, {7, 2, 429}} {
		n := newNetwork(t)
		acknowledged, pending, final := n.acknowledged("k"), n.acknowledged("k"), n.ended("k", true)
		pending.Receipt = nil
		refused := 0
		const calls = 5
		for range calls {
			n.seen = nil
			honest := func(w http.ResponseWriter, r *http.Request) {
				n.mu.Lock()
				windowOver := len(n.seen) > 2*c.nodes
				n.mu.Unlock()
				switch {
				case r.Method == http.MethodPost:
					says(acknowledged)(w, r)
				case windowOver:
					says(final)(w, r)
				default:
					time.Sleep(20 * time.Millisecond) // the wait's timeout
					says(pending)(w, r)
				}
			}
			nodes := slices.Concat(slices.Repeat([]http.HandlerFunc{honest}, c.nodes-c.liars), slices.Repeat([]http.HandlerFunc{fails(c.status)}, c.liars))
			if _, err := n.client(nodes...).Decide(t.Context(), "kessa", "k", nil); client.StatusCode(err) == c.status {
				refused++
			}
		}
		if refused > 0 { // 404 is the control.
			t.Errorf("%d liars of %d made Decide return %d for an acknowledged question, in %d calls of %d", c.liars, c.nodes, c.status, refused, calls)
		}
	}
}

func TestOneNodeCannotThrottleAStream(t *testing.T) {
	known.Bug(t, "D15")
	n := newNetwork(t)
	var all []client.Event
	for seq := range uint64(60) {
		all = append(all, n.entry(seq+1))
	}
	const quiet = 3 * 200 * time.Millisecond // nine seconds by default
	drips := func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.Atoi(r.FormValue("after"))
		for _, event := range all[after:] {
			data, _ := json.Marshal(event)
			fmt.Fprintf(w, "data: %s\n\n", data)
			w.(http.Flusher).Flush()
			select {
			case <-time.After(quiet / 2):
			case <-r.Context().Done():
				return
			}
		}
	}
	for name, first := range map[string]http.HandlerFunc{"control, it goes quiet": streams(all[0]), "it drips": drips} {
		c := n.doorsClient(quiet/3, first, streams(all...), streams(all...), streams(all...))
		ctx, cancel := context.WithTimeout(t.Context(), 10*quiet)
		got := 0
		for _, err := range c.From(0).Stream(ctx, 0) {
			if err == nil {
				got++
			}
			if got == len(all) {
				break
			}
		}
		cancel()
		if got < len(all) {
			t.Errorf("%s: after ten times its patience the client has %d of the %d results that three honest nodes had all along", name, got, len(all))
		}
	}
}

func TestOneNodeCannotBlindEventsAtTheOthers(t *testing.T) {
	known.Bug(t, "D15")
	n := newNetwork(t)
	one := n.entry(1)
	farAhead := client.Event{ID: "999999999-1-0", Type: client.EventParked, Question: client.Question{Status: client.Pending}}
	honest := func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("after") == "0" {
			streams(one)(w, r)
		} else {
			streams()(w, r)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for e := range n.client(streams(farAhead), honest, honest, honest).Events(ctx, "0") {
		if e.Seq == 1 {
			return
		}
	}
	t.Errorf("after one event from a liar, %d visits to other nodes brought no result", len(n.seen)-1)
}

func TestAClientsOwnReadsNeverGoBackward(t *testing.T) {
	known.Bug(t, "D17")
	n := newNetwork(t)
	final, pending := n.ended("k", true), n.acknowledged("k")
	pending.Receipt = nil
	c := n.client(says(final), says(pending), says(final), says(final))
	var statuses []string
	for node := range 2 {
		q, err := c.From(node).Get(t.Context(), final.ID)
		if err != nil {
			t.Fatal(err)
		}
		statuses = append(statuses, string(q.Status))
	}
	if got := strings.Join(statuses, ", "); got != "final, final" {
		t.Errorf("one client read %s, though its verifier holds the proof", got)
	}
}

// Operators who collude may well have neighbouring numbers, and AskAll takes its witnesses in the order of the list.
func TestLiarsSideBySideCannotRefuseABatch(t *testing.T) {
	known.Bug(t, "D9")
	n := newNetwork(t)
	row := func(result client.RowResult) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.BatchReply{Results: []client.RowResult{result}})
		}
	}
	liar, honest := row(client.RowResult{Problem: &client.Problem{Status: 422}}), row(client.RowResult{Question: new(n.acknowledged("k"))})
	c := n.doorsClient(time.Minute, slices.Concat(slices.Repeat([]http.HandlerFunc{liar}, 13), slices.Repeat([]http.HandlerFunc{honest}, 27))...)
	const calls = 200
	var turnedAway atomic.Int32
	var asking sync.WaitGroup
	for range calls {
		asking.Go(func() {
			if _, refused, _ := c.AskAll(t.Context(), []client.Row{{Contract: "kessa", Key: "k"}}); len(refused) > 0 {
				turnedAway.Add(1)
			}
		})
	}
	if asking.Wait(); turnedAway.Load() > 1 {
		t.Errorf("13 liars of 40 had a sound row refused in %d calls of %d", turnedAway.Load(), calls)
	}
}
