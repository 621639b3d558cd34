package client_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (n *network) entry(seq uint64) client.Entry {
	result := record.Result{Question: record.QuestionID{byte(seq)}, Contract: "kessa", Final: true, Answer: []byte(`{}`), Paid: 5}
	q := view.Result(result)
	q.Proof = new(n.prove(record.Statement{Result: &result, Seq: seq}))
	return client.Entry{Seq: seq, Question: q}
}

func streams(entries ...client.Entry) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64)
		for _, entry := range entries[min(int(after), len(entries)):] {
			data, _ := json.Marshal(entry)
			fmt.Fprintf(w, "data: %s\n\n", data)
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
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

func TestANodeThatLiedInAStreamIsAskedLast(t *testing.T) {
	n := newNetwork(t)
	one, inflated := n.entry(1), n.entry(1)
	inflated.Question.Paid = 500
	c := n.client(streams(inflated), streams(one))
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
