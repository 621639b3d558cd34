package e2e

import (
	"net/http"
	"testing"
)

// In this network of rules 5, one validator had misspelt a vote, and later results were sealed with that spelling. All four nodes
// were then stopped in good order, and started twice. None could replay its log, so each has its store in data/damaged.
// The last result came after the checkpoint. It had been served, and no store has its seal.
func TestANetworkOfRules5ThatHasDivergedIsRecovered(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-5-diverged")
	n.run("upgrade shared --dir node0", `error: see "After a divergence"`)
	n.all("recover shared --diverged --without 3", "Recovered", "node0", "node1", "node2")
	n.run("recover shared --diverged --dir node0", "finished that recovery already")
	n.run("recover shared --diverged --dir node3", "will get the state from them")
	n.check(n.Cluster.Start())
	for v, node := range n.Cluster.Nodes {
		n.check(node.WaitReady(n.ctx))
		for _, read := range n.Reads {
			var reply any
			if n.call(v, read.App, read.Path, "", "", &reply); lacking(read.Reply, reply) != "" {
				t.Errorf("at validator %d, %s%s", v, read.Path, lacking(read.Reply, reply))
			}
		}
	}
	var reply any
	if status := n.call(3, "acme", "/v1/contracts/c/questions", "after", `{"args": {}}`, &reply); status != http.StatusAccepted {
		t.Errorf("a new claim got %d: %v", status, reply)
	}
	n.sealsFormOneChain()
}
