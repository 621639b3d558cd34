package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestTwoSealedResultsStopTheClientAndAreShownToEveryNode(t *testing.T) {
	n := newNetwork(t)
	var told atomic.Int32
	node := func(q client.Question) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/forks" {
				told.Add(1)
			}
			says(q)(w, r)
		}
	}
	final := n.ended("k", true)
	c := n.clientInTurn(node(final), node(n.ended("k", false)))
	if _, err := c.From(0).Wait(t.Context(), final.ID, client.UntilFinal); err != nil {
		t.Fatal(err)
	}
	for _, from := range []int{1, 0} {
		_, err := c.From(from).Wait(t.Context(), final.ID, client.UntilFinal)
		if _, forked := errors.AsType[*client.Fork](err); !forked || told.Load() != 2 {
			t.Errorf("from node %d: got %v, and %d nodes were told", from, err, told.Load())
		}
	}
}
