package node_test

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// On a busy machine a block can overtake the news of an appeal, so the test has several tries.
func TestValidatorsBeginOnAnAppealThatAnotherHasFlooded(t *testing.T) {
	n := startWithWindow(t, certificate.LongestLead)
	appellant := censored{network: n}.atFirstNode(n.Cluster.App.Name, n.Cluster.App.Key)
	for try := 0; n.gauge(1, "early_appeals_total") == 0; try++ {
		if try == 10 {
			t.Fatal("a validator heard of none of ten appeals before its call")
		}
		q, err := n.Client.Ask(n.ctx, dev.Contract, fmt.Sprint("claim-", try), json.RawMessage("{}"))
		n.must(err)
		_, err = n.Client.Wait(n.ctx, q.ID, client.UntilAccepted)
		n.must(err)
		if _, err := appellant.Appeal(n.ctx, q.ID, "appeal", "It is not so."); err != nil {
			t.Log(err)
		}
	}
}
