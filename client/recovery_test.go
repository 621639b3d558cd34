package client_test

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// cancels acknowledges a cancellation, with the receipt of the signature that it is sent or of an earlier one.
func (n *network) cancels(fresh bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		request := &record.Request{Kind: record.Cancel, App: "acme", Key: "k", Subject: "kessa", Body: []byte("{}")}
		receipt := record.Statement{Receipt: new(request.Digest()), Until: 1}
		if fresh {
			receipt.Until, _ = strconv.ParseInt(r.Header.Get(client.HeaderUntil), 10, 64)
		}
		_ = json.NewEncoder(w).Encode(client.Acknowledgement{Receipt: client.ReceiptFor(request, n.prove(receipt))})
	}
}

func TestOneNodesOldReceiptDoesNotPassForAWrite(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n := newNetwork(t)
		believed := func(node http.HandlerFunc, write func(context.Context, *client.Client) error) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			return write(ctx, n.clientInMemory(time.Second, node, fails(503), fails(503), fails(503))) == nil
		}
		cancel := func(ctx context.Context, c *client.Client) error {
			return c.Cancel(ctx, "kessa", "k", client.Cancellation{})
		}
		if old, fresh := believed(n.cancels(false), cancel), believed(n.cancels(true), cancel); old || !fresh {
			t.Errorf("an old receipt is believed: %t; a fresh one: %t", old, fresh)
		}
		lost := n.ended("k", true)
		lost.Receipt = n.acknowledged("k").Receipt
		ask := func(ctx context.Context, c *client.Client) error {
			_, err := c.Ask(ctx, "kessa", "k", nil)
			return err
		}
		if believed(says(lost), ask) {
			t.Error("an old result is believed")
		}
	})
}

func TestAForkThatTheNodesExcuseStopsNoClient(t *testing.T) {
	n := newNetwork(t)
	node := func(q client.Question) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/forks" {
				w.WriteHeader(http.StatusUnprocessableEntity)
			}
			says(q)(w, r)
		}
	}
	kept := n.ended("k", false)
	c := n.clientInTurn(node(n.ended("k", true)), node(kept), node(kept), node(kept))
	for _, from := range []int{1, 0, 0, 1} {
		if q, err := c.From(from).Get(t.Context(), kept.ID); err != nil || q.Status != kept.Status {
			t.Errorf("from node %d: %+v, %v", from, q, err)
		}
	}
}

func TestAReadTakesNoLostResultFromOneNode(t *testing.T) {
	n := newNetwork(t)
	lost := n.ended("k", true)
	c := n.clientInTurn(says(lost), fails(404), fails(404), fails(404))
	if _, err := c.Get(t.Context(), lost.ID); client.StatusCode(err) != http.StatusNotFound {
		t.Errorf("a read of a lost payout gives %v", err)
	}
	if _, err := c.Wait(t.Context(), lost.ID, client.UntilFinal); client.StatusCode(err) != http.StatusNotFound {
		t.Errorf("a wait for a lost payout gives %v", err)
	}
}

func TestAListTakesNoLostResultFromOneNode(t *testing.T) {
	n := newNetwork(t)
	node := func(q client.Question) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/questions" {
				says(q)(w, r)
				return
			}
			_ = json.NewEncoder(w).Encode(client.QuestionList{Questions: []client.Question{q}})
		}
	}
	kept := n.ended("k", true)
	lost := kept
	lost.Paid++
	var paid []int64
	for q, err := range n.clientInTurn(node(lost), node(kept), node(kept), node(kept)).Questions(t.Context(), client.Filter{}) {
		if err != nil {
			t.Fatal(err)
		}
		paid = append(paid, q.Paid)
	}
	if len(paid) != 1 || paid[0] != kept.Paid {
		t.Errorf("it lists payments of %v", paid)
	}
}

func TestAStreamTakesNoLostResultFromOneNode(t *testing.T) {
	n := newNetwork(t)
	lost, kept := n.result("acme", 1, 0), n.result("acme", 1e14+2, 0)
	for _, listed := range []int{0, 1} { // A page may end before the result, which is then read by itself.
		node := func(e client.Event) http.HandlerFunc {
			mux := http.NewServeMux()
			mux.Handle("/v1/events", streams(e))
			mux.Handle("/v1/events/page", streams([]client.Event{e}[:listed]...))
			mux.Handle("/v1/questions/"+e.Question.ID, says(e.Question))
			return mux.ServeHTTP
		}
		for e, err := range n.clientInTurn(node(lost), node(kept), node(kept), node(kept)).Stream(t.Context(), 0) {
			if err != nil || e.Seq != kept.Seq {
				t.Errorf("it gives result %d, and %v", e.Seq, err)
			}
			break
		}
	}
}

func TestAForkIsReportedAgainOnceTheNodesAreBack(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n, back := newNetwork(t), time.Now().Add(time.Minute)
		lost, kept := n.ended("k", true), n.ended("k", false)
		node := func(q client.Question) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/forks" && time.Now().After(back) {
					w.WriteHeader(http.StatusUnprocessableEntity)
				}
				says(q)(w, r)
			}
		}
		c := n.clientInMemory(time.Second, node(lost), node(kept), node(kept), node(kept))
		_, first := c.Get(t.Context(), kept.ID)
		time.Sleep(2 * time.Minute)
		if _, err := c.From(1).Get(t.Context(), kept.ID); first == nil || err != nil {
			t.Errorf("it gives %v, and later %v", first, err)
		}
	})
}

func TestAReaderThatPausesThroughARecoveryTakesNoLostResult(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n, recovered := newNetwork(t), time.Now().Add(time.Minute)
		old := streams(n.entry(1), n.entry(2))
		honest := func(w http.ResponseWriter, r *http.Request) {
			if time.Now().After(recovered) {
				w.WriteHeader(http.StatusUnprocessableEntity)
				return
			}
			old(w, r)
		}
		for e := range n.clientInMemory(time.Hour, old, honest, honest, honest).Stream(t.Context(), 0) {
			if e.Seq == 2 {
				t.Fatal("it gives a result that was undone")
			}
			time.Sleep(2 * time.Minute)
		}
	})
}
