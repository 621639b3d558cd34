package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (n *network) entry(seq uint64) client.Event { return n.result("acme", seq, seq-1) }

func (n *network) result(owner string, seq, previous uint64) client.Event {
	result := record.Result{Question: record.QuestionID{byte(seq)}, Owner: owner, Contract: "kessa", Final: true, Answer: []byte(`{}`), Paid: 5}
	result.Asked.Args = []byte("{}")
	q := client.Sealed(&result)
	q.Proof = new(n.prove(record.Statement{Result: &result, Seq: seq, Previous: previous}))
	return client.ResultEvent(seq, q)
}

func streams(entries ...client.Event) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
		rest := entries[min(int(after), len(entries)):]
		if r.URL.Path == "/v1/events/page" {
			_ = json.NewEncoder(w).Encode(map[string]any{"events": rest})
			return
		}
		for _, entry := range rest {
			data, _ := json.Marshal(entry)
			fmt.Fprintf(w, "data: %s\n\n", data)
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}
}

// listing has a node bear out the results that these tests stream, whatever else it says.
func listing(node http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/events/page" || r.FormValue("types") == "" {
			node(w, r)
			return
		}
		fmt.Fprint(w, `{"events":[{"seq":1},{"seq":7},{"seq":9},{"seq":180000000000001}]}`)
	}
}

func TestNoNodeCanPutAGapInAStream(t *testing.T) {
	n := newNetwork(t)
	one, two, three := n.entry(1), n.entry(2), n.entry(3)
	renumbered, inflated := three, two
	renumbered.Seq, inflated.Question.Paid = 2, 500
	for name, bad := range map[string]http.HandlerFunc{
		"is unsure": fails(503), "goes quiet": streams(one), "skips": streams(one, three), "repeats": streams(one, one),
		"skips and renumbers": streams(one, renumbered), "changes a payment": streams(one, inflated),
		"slips in another's": streams(one, n.result("rival", 9, 0)),
	} {
		var got string
		for entry, err := range n.client(bad, streams(one, two, three)).Stream(t.Context(), 0) {
			if got += fmt.Sprint(entry.Question.ID[:2], "=", entry.Question.Paid, " "); err != nil || entry.Seq == 3 {
				break
			}
		}
		if got != "01=5 02=5 03=5 " {
			t.Errorf("when the first node %s: %s", name, got)
		}
	}
}

// A recovery has given up the reader's result 5, and the first node serves on from it. For another reader, 5 was a rival's, and stands.
func TestALiarCannotHideThatAStreamsLastResultIsUndone(t *testing.T) {
	n := newNetwork(t)
	result, _ := json.Marshal(n.result("acme", 180000000000001, 3))
	serves := listing(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, "data: %s\n\n", result) })
	for want, honest := range map[int]http.HandlerFunc{422: fails(422), 0: serves} {
		for e, err := range n.client(serves, honest, honest, honest).Stream(t.Context(), 5) {
			if client.StatusCode(err) != want || want == 0 && e.Seq == 0 {
				t.Errorf("got result %d and %v, want the status %d", e.Seq, err, want)
			}
			break
		}
	}
}

func TestANodeThatLiedInAStreamIsAskedLast(t *testing.T) {
	n := newNetwork(t)
	one, inflated := n.entry(1), n.entry(1)
	inflated.Question.Paid = 500
	c := n.clientInTurn(streams(inflated), streams(one))
	for range 20 {
		for range c.Stream(t.Context(), 0) {
			break
		}
		c = c.From(-1) // Only the first stream is made to start at the liar.
	}
	if len(n.seen) != 21 {
		t.Errorf("20 streams took %d requests", len(n.seen))
	}
}

// Anyone can have a payout proved on a contract of their own, under any claim number.
func TestAWebhookMustBeAboutTheOwnersContract(t *testing.T) {
	n, secret := newNetwork(t), client.NewWebhookSecret()
	verifier, _ := client.NewVerifier(n.id.String(), n.group.Key.String())
	sender, _ := standard.NewWebhook(secret)
	deliver := func(event client.Event) error {
		body, _ := json.Marshal(client.WebhookEvent{Type: event.Type, Data: event})
		r, now := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), time.Now()
		signature, _ := sender.Sign(event.ID, now, body)
		r.Header = http.Header{"Webhook-Id": {event.ID}, "Webhook-Timestamp": {fmt.Sprint(now.Unix())}, "Webhook-Signature": {signature}}
		_, err := verifier.Webhook(r, secret, "acme")
		return err
	}
	if err := deliver(n.entry(1)); err != nil {
		t.Error(err)
	}
	relabelled, unproved := n.result("rival", 3, 0), n.entry(4)
	relabelled.Question.Owner, unproved.Question.Status = "acme", client.Accepted
	for _, event := range []client.Event{n.result("rival", 2, 0), relabelled, unproved} {
		if deliver(event) == nil {
			t.Errorf("it believed %+v", event)
		}
	}
}

// The receiver does as the API's guide says: one webhook at two nodes, the SDK's verifier, and repeats dropped by webhook-id.
func TestAWebhookIsPaidExactlyOnce(t *testing.T) {
	n, secret := newNetwork(t), client.NewWebhookSecret()
	result := n.entry(7)
	decoy := client.Event{ID: "7", Type: client.EventParked, Question: client.Question{Owner: "acme", Status: client.Pending}}
	type delivery struct {
		id    string
		event client.Event
	}
	for name, deliveries := range map[string][]delivery{
		"control, two honest nodes":                       {{"7", result}, {"7", result}},
		"the liar sends the result under other ids":       {{"7", result}, {"7001", result}, {"7002", result}},
		"the liar first sends a notice with the result's": {{"7", decoy}, {"7", result}},
	} {
		verifier, _ := client.NewVerifier(n.id.String(), n.group.Key.String())
		sender, _ := standard.NewWebhook(secret)
		seen, paid := map[string]bool{}, int64(0)
		for _, d := range deliveries {
			body, _ := json.Marshal(client.WebhookEvent{Type: d.event.Type, Data: d.event})
			r, now := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), time.Now()
			signature, _ := sender.Sign(d.id, now, body)
			r.Header = http.Header{"Webhook-Id": {d.id}, "Webhook-Timestamp": {fmt.Sprint(now.Unix())}, "Webhook-Signature": {signature}}
			if event, err := verifier.Webhook(r, secret, "acme"); err == nil && !seen[d.id] {
				seen[d.id], paid = true, paid+event.Question.Paid
			}
		}
		if paid != 5 {
			t.Errorf("%s: a payout of 5 is booked as %d", name, paid)
		}
	}
}

func TestOneNodeCannotThrottleAStream(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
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
			c := n.clientInMemory(quiet/3, first, streams(all...), streams(all...), streams(all...))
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
	})
}

func TestOneNodeCannotBlindEventsAtTheOthers(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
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
		for e := range n.clientInMemory(20*time.Millisecond, streams(farAhead), honest, honest, honest).Events(ctx, "0") {
			if e.Seq == 1 {
				return
			}
		}
		t.Error("after one event from a liar, visits to other nodes brought no result")
	})
}

// The reader's next event lies five turns' scanning away. Node 0 says at once that it has looked far past it,
// and nodes 1 and 2 have looked into what a recovery gave up.
func TestEventsCrossAGapThatTakesManyTurnsToScan(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n := newNetwork(t)
		node := listing(func(w http.ResponseWriter, r *http.Request) {
			switch after, _ := strconv.Atoi(r.FormValue("after")); {
			case r.URL.Host == "0":
				fmt.Fprint(w, "id: 999999\n\n")
			case after == 77:
				w.WriteHeader(http.StatusUnprocessableEntity)
				return
			case r.URL.Host != "3":
				fmt.Fprint(w, "id: 77\n\n")
			case after < 5:
				fmt.Fprintf(w, "id: %d\n\nid: 99\n", after+1) // and the turn ends within an event
			case after == 5:
				data, _ := json.Marshal(n.result("acme", 9, 0))
				fmt.Fprintf(w, "id: 9\ndata: %s\n\n", data)
			}
			<-r.Context().Done()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		for e, err := range n.clientInMemory(time.Second, node, node, node, node).Events(ctx, "0") {
			if err != nil || e.Seq != 9 {
				t.Errorf("it gave result %d, and %v", e.Seq, err)
			}
			break
		}
	})
}

// A payer whose key is revoked must hear of it, and not take the silence for a want of results.
func TestAThirdOfTheNodesCannotHideThatAStreamIsRefused(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		visits := 0
		node := func(w http.ResponseWriter, r *http.Request) {
			if visits++; visits > 100 {
				cancel()
			} else if number, _ := strconv.Atoi(r.URL.Host); number >= 33 {
				w.WriteHeader(http.StatusUnauthorized)
			}
		}
		c := newNetwork(t).clientInMemory(time.Second, slices.Repeat([]http.HandlerFunc{node}, 100)...)
		for _, err := range c.Stream(ctx, 0) {
			if client.StatusCode(err) != http.StatusUnauthorized {
				t.Errorf("every node has been asked, and 67 have refused: %v", err)
			}
		}
	})
}

// The first node is always asked first, so it is met for every page.
func TestASilentNodeCostsEachPageOfAStreamLittle(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const pages, patience = 10, time.Second
		n, began := newNetwork(t), time.Now()
		var all []client.Event
		for seq := range uint64(pages) {
			all = append(all, n.entry(seq+1))
		}
		honest := func(w http.ResponseWriter, r *http.Request) {
			after, _ := strconv.Atoi(r.FormValue("after"))
			streams(all[:after+1]...)(w, r)
		}
		silent := http.NewServeMux()
		silent.HandleFunc("/", hangs)
		silent.Handle("/v1/events", streams(all...))
		for e := range n.clientInMemory(patience, silent.ServeHTTP, honest, honest, honest).Stream(t.Context(), 0) {
			if e.Seq == pages {
				break
			}
		}
		if took := time.Since(began); took > 2*patience {
			t.Errorf("it took %s", took)
		}
	})
}
