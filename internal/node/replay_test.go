package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// After `recover --accept-loss` the log goes over the same heights and hearing numbers
// again. Here one validator of four has kept the batches that honest validators signed in
// the history that was given up, and proposes them in the new one. It forges nothing.

const hoardFile = "hoard"

// The test binary is also the program of that validator.
func init() {
	if len(os.Args) > 3 && os.Args[1] == "hoarder" {
		log.Fatal(runHoarder(os.Args[2], os.Args[3]))
	}
}

// runHoarder is the node command. In the mode "keep" it also saves the entries of
// the blocks that it votes on. In the others it puts some of them on the log again.
func runHoarder(mode, dir string) error {
	h, err := home.Load(dir)
	if err != nil {
		return err
	}
	path := filepath.Join(dir, hoardFile)
	hoard, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	var old [][]byte
	rest, _ := os.ReadFile(path)
	for len(rest) > 0 {
		var entry []byte
		if rest, err = record.DecodeFirst(rest, &entry); err != nil {
			break
		}
		old = append(old, entry)
	}
	var height atomic.Uint64
	return node.Run(context.Background(), h, node.Hooks{Log: func(cfg *order.Config) {
		proposed := cfg.Proposed
		cfg.Proposed = func(b order.Block) {
			height.Store(b.Height)
			for _, entry := range b.Entries {
				if mode == "keep" {
					hoard.Write(record.Encode(entry))
				}
			}
			proposed(b)
		}
		cfg.Select = func(entries [][]byte) [][]byte { // In its own turn to propose.
			again := slices.DeleteFunc(slices.Clone(old), func(entry []byte) bool {
				b, err := record.Peek(entry)
				return err != nil || mode != "all" && (b.Height > height.Load() ||
					!(mode == "shares" && len(b.Shares) > 0 || mode == "commits" && len(b.Commits) > 0))
			})
			return append(again, entries...)
		}
	}})
}

func (n *network) makeHoarder(validator int, mode string) {
	v := n.Cluster.Nodes[validator]
	v.Command = []string{v.Command[0], "hoarder", mode, v.Home.Dir}
}

// runAs restarts validator 0.
func (n *network) runAs(mode string) {
	v := n.Cluster.Nodes[0]
	v.Kill()
	n.makeHoarder(0, mode)
	n.must(v.Start())
}

// loseHistory backs every disk up, lets lost happen, and then follows
// docs/OPERATING.md for "A third or more are lost", with --accept-loss.
func (n *network) loseHistory(mode string, lost func()) (reached uint64) {
	nodes := n.Cluster.Nodes
	for _, v := range nodes {
		v.Kill()
	}
	for _, v := range nodes {
		n.must(v.Backup())
	}
	n.runAs("keep")
	n.startAll()
	n.must(n.Cluster.WaitReady(n.ctx))
	lost()
	reached = n.status(1).Height
	for _, v := range nodes {
		v.Kill()
	}
	for _, v := range nodes {
		n.must(v.Rollback())
	}
	n.must(n.recover("--accept-loss"))
	for _, v := range nodes {
		v.Home.Settings.ExcuseForksThrough = reached + 1000
		n.must(v.Home.SaveSettings())
	}
	n.runAs(mode)
	n.startAll()
	n.forgetResults()
	return reached
}

func (n *network) haltReasons() (reasons []string) {
	for v := 1; v < len(n.Cluster.Nodes); v++ {
		if why := n.status(v).Halted; why != "" {
			reasons = append(reasons, fmt.Sprintf("validator %d: %s", v, why))
		}
	}
	return reasons
}

func TestSharesFromBeforeARecoveryHaltEveryNode(t *testing.T) {
	known.Long(t)
	for name, mode := range map[string]string{"control": "nothing", "replayed": "shares"} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			reached := n.loseHistory(mode, func() {
				stop := n.load()
				time.Sleep(10 * time.Second)
				stop()
			})
			for i := 0; n.ctx.Err() == nil && n.status(1).Height < reached+10 && n.haltReasons() == nil; i++ {
				ctx, cancel := context.WithTimeout(n.ctx, time.Second)
				n.Client.Ask(ctx, "kessa-port", fmt.Sprint("after-", i), json.RawMessage("{}"))
				cancel()
			}
			time.Sleep(5 * time.Second)
			halted := n.haltReasons()
			if halted == nil {
				n.asked = nil
				n.ask(1)
				n.agree(1, 2, 3)
				return
			}
			t.Errorf("one validator of four has halted the honest ones: %q", halted)

			// The block is on the log, so stopping the liar and restarting the others cures nothing.
			n.Cluster.Stop()
			for _, v := range n.Cluster.Nodes[1:] {
				n.must(v.Start())
			}
			time.Sleep(10 * time.Second)
			t.Logf("after a restart without it: %q", n.haltReasons())
		})
	}
}

func TestVotesFromBeforeARecoveryPayAFalseClaim(t *testing.T) {
	known.Long(t)
	for name, mode := range map[string]string{"control": "nothing", "replayed": "commits"} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			sites, _ := json.Marshal(n.Info.Sites)
			for port, hours := range map[string]float64{"brill": 70, "calma": 3} {
				params := fmt.Appendf(nil, `{"sites":%s,"place":%q,"threshold_hours":48,"payout":100,"cover":100}`, sites, port)
				n.must(n.Client.Create(n.ctx, "port_closure", client.Policy{ID: port, Params: params, Cover: client.Cover{From: world.Dawn}}))
				n.must(n.World.Post(server.Story{Place: port, Incident: "storm", Facts: &server.Facts{Hours: hours}}))
			}
			time.Sleep(world.Dev(1).Scenario().Web.StaleUpTo)
			claim := func(port string) *client.Question {
				q, err := n.Client.Ask(n.ctx, port, port, json.RawMessage(`{"incident":"storm"}`))
				n.must(err)
				if q, err = n.Client.Wait(n.ctx, q.ID, client.UntilFinal); q == nil {
					n.Fatal(errors.Join(err, fmt.Errorf("halted: %q", n.haltReasons())))
				}
				return q
			}

			// Brill was closed for 70 hours. That claim is heard in the history that is lost.
			reached := n.loseHistory(mode, func() {
				if q := claim("brill"); q.Paid != 100 {
					t.Fatalf("the true claim: %+v", q)
				}
			})
			n.await("the heights that were given up", func() bool { return n.status(1).Height > reached })

			// Calma was closed for 3. Its claim is the first of the new history, and gets the same hearing number.
			if q := claim("calma"); q.Paid != 0 || q.Award != 0 {
				t.Errorf("a port that was closed for 3 hours: %s, with a checked proof, paid %d on the answer %s", q.Status, q.Paid, q.Answer)
			}
		})
	}
}

// All come back from backups, and recover with --accept-loss. Validator 3 has kept the honest
// validators' batches from the blocks that were given up, and proposes them again.
func TestBatchesThatARecoveryGaveUpDoNotHaltTheNetwork(t *testing.T) {
	known.Long(t)
	for name, replays := range map[string]bool{"control, no liar": false, "a liar replays them": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			v := n.Cluster.Nodes
			n.makeHoarder(3, "keep")
			for _, each := range v {
				each.Kill()
				n.must(errors.Join(each.Backup(), each.Start(), each.WaitReady(n.ctx)))
			}
			stop := n.load()
			time.Sleep(8 * time.Second)
			stop()
			reached := uint64(n.gauge(0, "log_height"))
			for _, each := range v {
				each.Kill()
			}
			for _, each := range v {
				each.Home.Settings.ExcuseForksThrough = reached + 10 // as the guide says
				n.must(errors.Join(each.Rollback(), os.Remove(each.Home.MarkFile()), each.Home.SaveSettings()))
			}
			n.must(n.recover("--accept-loss"))
			if replays {
				n.makeHoarder(3, "all")
			} else {
				n.makeHoarder(3, "nothing")
			}
			n.startAll()
			app := n.Cluster.App
			fresh, err := client.New(client.Config{Nodes: n.Cluster.URLs(), App: app.Name, Key: app.Key, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
			n.must(err)
			n.Client = fresh // The old one remembers the seals that were given up.
			stop = n.load()
			time.Sleep(20 * time.Second)
			stop()
			halted := func() (count int) {
				for i := range 3 {
					if status := n.status(i); status.Halted != "" {
						t.Errorf("honest validator %d has halted: %s", i, status.Halted)
						count++
					}
				}
				return count
			}
			if halted() == 0 {
				ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
				defer cancel()
				if _, err := n.Client.Decide(ctx, "kessa-port", "afterwards", json.RawMessage("{}")); err != nil {
					t.Errorf("nothing is decided any more (validator 0 saw %d false shares): %v", n.said(0, "false seal share"), err)
				}
				return
			}
			t.Log("and again, after a restart without the liar:")
			n.Cluster.Stop()
			n.must(errors.Join(v[0].Start(), v[1].Start(), v[2].Start()))
			time.Sleep(10 * time.Second)
			halted()
		})
	}
}
