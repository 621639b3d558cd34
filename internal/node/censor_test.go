package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// With these arguments the test binary is a validator that leaves out appeals whenever it is the first to
// propose for a height. If all do so, four play a run of censors that has no end, with honest voters.
// It takes only as many long ones of a flood as a node may demand. For each of the others, the first
// censor to see it writes the height to a file that is named for its key.
func init() {
	if len(os.Args) != 4 || os.Args[1] != "censor" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(node.Run(context.Background(), h, node.Hooks{Log: func(cfg *order.Config) {
		gather, firstAt := cfg.Gather, uint64(0)
		cfg.Gather = func(ctx context.Context, height uint64) { // which only a first round does
			firstAt = height
			gather(ctx, height)
		}
		cfg.Select = func(entries [][]byte) [][]byte {
			height, room := firstAt, 2
			firstAt = 0
			return slices.DeleteFunc(entries, func(entry []byte) (censored bool) {
				b, err := record.Peek(entry)
				if height == 0 || err != nil {
					return false
				}
				flood := false
				for _, r := range b.Requests {
					if r.Kind == record.Appeal && strings.HasPrefix(r.Key, "junk") {
						flood = true
					} else if r.Kind == record.Appeal {
						censored = true
						noteOnce(filepath.Join(os.Args[3], r.Key), height)
					}
				}
				if flood {
					room--
				}
				return censored || flood && room < 0
			})
		}
	}}))
}

func noteOnce(name string, height uint64) {
	if file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err == nil {
		fmt.Fprint(file, height)
		file.Close()
	}
}

// A censored network has only censors. Appeals are all sent to one node.
type censored struct {
	*network
	notes     string
	appellant *client.Client
}

func startCensors(t *testing.T) censored {
	n := censored{network: startWithWindow(t, 20*time.Second), notes: t.TempDir()}
	for _, v := range n.Cluster.Nodes {
		v.Kill()
		v.Command = []string{v.Command[0], "censor", v.Home.Dir, n.notes}
		n.must(v.Start())
		n.must(v.WaitReady(n.ctx))
	}
	n.appellant = n.atFirstNode(n.Cluster.App.Name, n.Cluster.App.Key)
	return n
}

func (n censored) atFirstNode(app string, key ed25519.PrivateKey) *client.Client {
	c, err := client.New(client.Config{Nodes: n.Cluster.URLs()[:1], App: app, Key: key, Network: n.Info.Network, PublicKey: n.Info.PublicKey})
	n.must(err)
	return c
}

func (n censored) accepted(contract, key, args string) (id string) {
	q, err := n.Client.Ask(n.ctx, contract, key, json.RawMessage(args))
	n.must(err)
	_, err = n.Client.Wait(n.ctx, q.ID, client.UntilAccepted)
	n.must(err)
	return q.ID
}

// appeal returns how many blocks passed an appeal by, from the first whose proposer had it.
func (n censored) appeal(id, key string) (blocks int) {
	ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
	defer cancel()
	q, err := n.appellant.Appeal(ctx, id, key, "The papers have corrected the hours.")
	if err != nil {
		n.Fatal("the appeal was not taken:", err)
	}
	note, _ := os.ReadFile(filepath.Join(n.notes, key))
	seen, err := strconv.Atoi(string(note))
	if err != nil {
		return 0 // It came in a round that was failing anyway.
	}
	return int(q.Receipt.Proof.Height) - seen
}

// expectOneBlock has claims appealed at whatever heights the log has reached, and expects censors to put each off by at most a block.
// On a busy machine a demand can miss a vote now and then, so a few may take longer.
func (n censored) expectOneBlock(beforeEach func()) {
	const appeals, mayBeLate = 8, 2
	var passedBy []int
	for i := range appeals {
		id := n.accepted(dev.Contract, fmt.Sprint("claim-", i), "{}")
		beforeEach()
		passedBy = append(passedBy, n.appeal(id, fmt.Sprint("appeal-", i)))
	}
	n.Log("blocks that passed each appeal by:", passedBy)
	if slices.Sort(passedBy); passedBy[appeals-mayBeLate-1] > 1 {
		n.Error("censors put appeals off by more than a block, so they could keep one out at the end of its window")
	}
}

// A claim is denied, the sites correct themselves, and the appeal is sent to one node, after five proposers have had their turns.
// A real clock cannot be stopped near a window's end. But an appeal that is put off by at most a block needs only that much of it.
func TestCensorsAtTheEndOfAWindowKeepNoAppealOut(t *testing.T) {
	n := startCensors(t)
	sites, _ := json.Marshal(n.Info.Sites)
	params := fmt.Appendf(nil, `{"sites":%s,"place":"brill","threshold_hours":48,"payout":100,"cover":100}`, sites)
	n.must(n.Client.Create(n.ctx, "port_closure", client.Policy{ID: "brill", Params: params, Cover: client.Cover{From: world.Dawn}}))
	report := func(hours float64) {
		n.must(n.World.Post(server.Story{Place: "brill", Incident: "storm", Facts: &server.Facts{Hours: hours}}))
		time.Sleep(world.Dev(1).Scenario().Web.StaleUpTo)
	}
	report(12)
	id := n.accepted("brill", "brill", `{"incident":"storm"}`)
	accepted := n.status(0).Height
	report(70)
	n.await("five proposers", func() bool { return n.status(0).Height > accepted+5 })
	n.appeal(id, "corrected")

	n.expectOneBlock(func() {})
	q, err := n.Client.Wait(n.ctx, id, client.UntilFinal)
	if n.must(err); q.Paid != 100 {
		t.Errorf("the claim is %s, and paid %d on the answer %s", q.Status, q.Paid, q.Answer)
	}
}

// Anyone can make a key, and sign appeals of a question that has not been asked. Their refusals go on the log.
func TestStrangersAppealsLeaveANodeItsDemands(t *testing.T) {
	n := startCensors(t)
	public, key, _ := ed25519.GenerateKey(nil)
	stranger, sent := n.atFirstNode(record.HolderName(public), key), 0
	ctx, cancel := context.WithCancel(n.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	n.expectOneBlock(func() {
		for range 20 {
			id := client.QuestionID("nobody", fmt.Sprint(sent))
			sent++
			flood.Go(func() { stranger.Appeal(ctx, id, "junk", "", longLinks()...) })
		}
		time.Sleep(200 * time.Millisecond)
	})
}

func longLinks() (links []string) {
	for i := range record.MaxLinks {
		links = append(links, fmt.Sprint("https://example.com/", i, strings.Repeat("a", record.MaxLink-30)))
	}
	return links
}

// A party appeals one answer under many keys at once. The hall would file any of them, until it has filed one.
func TestAPartysAppealsOfOneAnswerLeaveANodeItsDemands(t *testing.T) {
	n := startCensors(t)
	ctx, cancel := context.WithCancel(n.ctx)
	var flood sync.WaitGroup
	defer flood.Wait()
	defer cancel()
	floods := 0
	n.expectOneBlock(func() {
		floods++
		id := n.accepted(dev.Contract, fmt.Sprint("decoy-", floods), "{}")
		for i := range 20 {
			flood.Go(func() { n.appellant.Appeal(ctx, id, fmt.Sprint("junk-", i), "", longLinks()...) })
		}
		time.Sleep(200 * time.Millisecond)
	})
}
