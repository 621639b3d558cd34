package node_test

import (
	"context"
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// Seven validators, all honest and running, and a statement with its usual three keepers. One change removes two of
// them, whose operators do as "Leaving" in docs/OPERATING.md says. It does not remove all, so nobody is asked to hand texts on.
func TestAStatementOutlastsAChangeAndOneLostDisk(t *testing.T) {
	known.Bug(t, "N8")
	if testing.Short() {
		t.Skip("starts processes")
	}
	for name, lostDisk := range map[string]bool{"control": false, "the third keeper's disk has failed": true} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
			defer cancel()
			n := &network{T: t, ctx: ctx, options: dev.Options{Dir: t.TempDir(), Validators: 7, AppealWindow: time.Second}}
			n.up()
			defer n.Stop()
			const words = "We lay at anchor for three days."
			q, err := n.Client.Ask(ctx, dev.Contract, "told", json.RawMessage("{}"), client.WithStatement(words))
			n.must(err)
			account, err := n.Client.Account(ctx)
			n.must(err)
			leavers, third := account.Keepers[:2], n.Cluster.Nodes[account.Keepers[2]]

			folder, _, err := n.Cluster.Change(ctx, cluster.Change{Remove: leavers})
			n.must(err)
			if lostDisk {
				n.must(third.Wipe())
			}
			_, err = n.Client.HandIn(ctx, folder.Document())
			n.must(err)
			for _, v := range n.Cluster.Admit(folder, nil) {
				<-v.Exited()
				n.must(os.RemoveAll(v.Home.Dir))
			}
			n.must(third.Start())
			n.must(n.Cluster.WaitReady(ctx))
			time.Sleep(5 * time.Second) // for repairs

			reader, err := client.New(client.Config{Nodes: n.Cluster.URLs(), App: n.Info.App, Token: n.Info.Token, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
			n.must(err)
			list, err := reader.Statements(ctx, q.ID)
			if n.must(err); len(list) != 1 || list[0].Text != words {
				t.Errorf("the statement was acknowledged, and reads as %q with the status %q", list[0].Text, list[0].Status)
			}
		})
	}
}
