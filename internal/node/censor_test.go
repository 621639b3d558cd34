package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// With these arguments the test binary is a validator that leaves out all appeals whenever it is the first to
// propose for a height. If all do so, four play a run of censors that has no end, with honest voters.
func init() {
	if len(os.Args) != 3 || os.Args[1] != "censor" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(node.Run(context.Background(), h, node.Hooks{Log: func(cfg *order.Config) {
		gather, first := cfg.Gather, false
		cfg.Gather = func(ctx context.Context, height uint64) { // which only a first round does
			first = true
			gather(ctx, height)
		}
		cfg.Select = func(entries [][]byte) [][]byte {
			defer func() { first = false }()
			return slices.DeleteFunc(entries, func(entry []byte) bool {
				b, err := record.Peek(entry)
				return first && err == nil && slices.ContainsFunc(b.Requests, func(r record.Request) bool { return r.Kind == record.Appeal })
			})
		}
	}}))
}

// A claim is denied, the sites correct themselves, and the appeal is sent to one node, after five proposers have had their turns.
func TestCensorsAtTheEndOfAWindowKeepNoAppealOut(t *testing.T) {
	n := startWithWindow(t, 20*time.Second)
	for _, v := range n.Cluster.Nodes {
		v.Kill()
		v.Command = []string{v.Command[0], "censor", v.Home.Dir}
		n.must(v.Start())
		n.must(v.WaitReady(n.ctx))
	}
	app := n.Cluster.App
	appellant, err := client.New(client.Config{Nodes: n.Cluster.URLs()[:1], App: app.Name, Key: app.Key, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
	n.must(err)
	sites, _ := json.Marshal(n.Info.Sites)
	params := fmt.Appendf(nil, `{"sites":%s,"place":"brill","threshold_hours":48,"payout":100,"cover":100}`, sites)
	n.must(n.Client.Create(n.ctx, "port_closure", client.Policy{ID: "brill", Params: params, Cover: client.Cover{From: world.Dawn}}))
	report := func(hours float64) {
		n.must(n.World.Post(server.Story{Place: "brill", Incident: "storm", Facts: &server.Facts{Hours: hours}}))
		time.Sleep(world.Dev(1).Scenario().Web.StaleUpTo)
	}
	report(12)
	q, err := n.Client.Ask(n.ctx, "brill", "brill", json.RawMessage(`{"incident":"storm"}`))
	n.must(err)
	_, err = n.Client.Wait(n.ctx, q.ID, client.UntilAccepted)
	n.must(err)
	accepted := n.status(0).Height
	report(70)
	n.await("five proposers", func() bool { return n.status(0).Height > accepted+5 })

	ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
	defer cancel()
	if _, err := appellant.Appeal(ctx, q.ID, "corrected", "The papers have corrected the hours."); err != nil {
		t.Fatal("the appeal was not taken:", err)
	}
	q, err = n.Client.Wait(n.ctx, q.ID, client.UntilFinal)
	if n.must(err); q.Paid != 100 {
		t.Errorf("the claim is %s, and paid %d on the answer %s", q.Status, q.Paid, q.Answer)
	}
}
