package node_test

import (
	"encoding/json"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// A node inspects a block before it applies it, so whoever committed in time for the closing has revealed by then.
func TestValidatorsRevealAheadOfTheirHalls(t *testing.T) {
	n := startWithWindow(t, certificate.LongestLead)
	q, err := n.Client.Ask(n.ctx, dev.Contract, "claim", json.RawMessage("{}"))
	n.must(err)
	_, err = n.Client.Wait(n.ctx, q.ID, client.UntilAccepted)
	n.must(err)
	early := 0.0
	for v := range n.Cluster.Nodes {
		early += n.gauge(v, "early_reveals_total")
	}
	if early == 0 {
		t.Error("every seat waited for its hall")
	}
}
