package node_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/fxamacker/cbor/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

var (
	archivedResults  = flag.Uint64("archived", 30_000_000, "the results in BenchmarkArchive's larger history")
	archivedPolicies = flag.Int("archived-policies", 1_000_000, "the policies that those are spread over evenly")
	archivedDir      = flag.String("archived-dir", "", "where to keep its networks, so that the next run need not make them")
)

const (
	resultsAHeight = 40_000
	livePolicies   = 1000
	claimsASecond  = 500
)

// Two networks of four real validators get a made-up history, of 100,000 results and of many more, which is sealed with
// their own keys, written through a store, and moved to their archive. They then take real claims, and each loses a disk.
// The larger takes 12 GB of the temporary directory, and about a quarter of an hour:
//
//	GOMAXPROCS=4 CGO_ENABLED=0 go test ./internal/node -run - -bench Archive -timeout 1h
func BenchmarkArchive(b *testing.B) {
	both := []*aged{newAged(b, 100_000), newAged(b, *archivedResults)}
	for range 4 { // The first warms them up.
		var together sync.WaitGroup // so that a busy machine slows both alike
		for _, n := range both {
			together.Go(n.measureClaims)
		}
		together.Wait()
	}
	for range 3 {
		for _, n := range both {
			n.measureRejoining()
		}
	}
}

// An aged network has a long history.
type aged struct {
	*network
	history uint64
	claims  int
}

func (n *aged) report(format string, args ...any) {
	fmt.Printf("%9d results: %s\n", n.history, fmt.Sprintf(format, args...))
}

func newAged(b *testing.B, results uint64) *aged {
	n := &aged{network: &network{TB: b, ctx: b.Context(), results: map[string]*client.Question{}}, history: results}
	dir := filepath.Join(cmp.Or(*archivedDir, b.TempDir()), fmt.Sprint(results))
	_, err := os.Stat(dir)
	n.options = dev.Options{Dir: dir + "/network", Validators: 4, AppealWindow: time.Second, CheckpointEvery: 10 * time.Second, Archive: dir + "/archive", Keep: time.Minute}
	n.up()
	b.Cleanup(n.Stop)
	if err == nil {
		return n
	}
	sites, _ := json.Marshal(n.Info.Sites)
	book := make([]client.Policy, livePolicies)
	for i := range book {
		params := fmt.Appendf(nil, `{"sites":%s,"place":"kessa","payout":100,"cover":150,"threshold_hours":100}`, sites)
		book[i] = client.Policy{ID: fmt.Sprint("live-", i), Cover: client.Cover{From: world.Dawn}, Params: params}
	}
	n.must(n.Client.Create(n.ctx, "port_closure", book...))
	n.ask(1)
	n.agree(0)
	for n.gauge(0, "height") < float64(results/resultsAHeight) {
		n.send(0, "/v1/questions", "", "") // It waits for a block.
	}
	n.checkpointed(0)
	n.Cluster.Stop()
	n.replaceHistory()
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.must(n.Cluster.WaitReady(n.ctx))
	return n
}

// replaceHistory gives every validator the first one's checkpoint, with another past, and a log that ends there.
func (n *aged) replaceHistory() {
	h := n.Cluster.Nodes[0].Home
	old, err := store.Open(vfs.Default, h.StoreDir())
	n.must(err)
	saved, savedErr := old.Checkpoint()
	content := bytes.NewBuffer(saved)
	label, labelErr := replica.ReadLabel(content)
	pattern, patternErr := old.Result(1)
	whole, err := old.Record(pattern)
	n.must(errors.Join(savedErr, labelErr, patternErr, err))
	pattern.Record, pattern.Parts, err = record.SplitRecord(whole)
	dir := n.TempDir()
	n.must(errors.Join(err, old.Shelf.Backup(filepath.Join(dir, "shelf")), old.Close()))

	s, err := store.Open(vfs.Default, dir)
	n.must(err)
	s.Archive, err = h.OpenArchive("benchmark")
	n.must(err)
	past := &madeUp{aged: n, mover: store.Mover{Store: s, Key: h.Keys.Signing, Keep: time.Hour}}
	sum := past.fill(pattern, label.Height-1)

	const endedField = 3
	var summary []cbor.RawMessage
	rest, sumErr := record.DecodeFirst(content.Bytes(), new(store.IDSum))
	rest, err = record.DecodeFirst(rest, &summary)
	n.must(errors.Join(sumErr, err))
	summary[endedField] = record.Encode(n.history)
	changed, _ := cbor.Marshal(summary)
	changed = slices.Concat(record.Encode(sum), changed, rest)
	label.Size, label.Sum = uint64(len(changed)), sha256.Sum256(changed)
	last, statement := past.begin(label.Height, n.history, time.Now()), record.Encode(label.Statement())
	last.Level.Leaves = append(last.Level.Leaves, seal.Leaf(statement))
	tree := past.finish(&last)
	label.Proof = tree.Prove(label.Height, seal.Signature(last.Seals[label.Height]), tree.Len()-1, statement)
	n.must(s.ImportCheckpoint(slices.Concat((&replica.Checkpoint{Label: label, Content: [][]byte{changed}}).Pieces()...)))

	cfg, _ := node.LogConfig(h)
	cfg.Logger = slog.New(slog.DiscardHandler)
	log, err := order.Open(cfg)
	n.must(err)
	anchor, err := log.Anchor(label.Height)
	n.must(errors.Join(err, log.Close()))
	for _, v := range n.Cluster.Nodes {
		cfg, _ := node.LogConfig(v.Home)
		n.must(errors.Join(os.RemoveAll(v.Home.StoreDir()), os.RemoveAll(v.Home.LogDir()), os.Remove(v.Home.SignStateFile()),
			s.Backup(v.Home.StoreDir()), order.Join(cfg, label.Height, anchor), v.Home.SaveSettings()))
	}
	n.must(s.Close())
	n.report("%.1f bytes of disk each, of which ids take %.1f; %.0f of the archive", n.bytesEach(dir), n.bytesEach(dir+"/ids"), n.bytesEach(n.options.Archive))
	n.report("moving one took %.1f µs", float64(past.moving.Microseconds())/float64(n.history))
	n.must(os.RemoveAll(dir))
}

func (n *aged) bytesEach(dir string) (each float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			each += float64(info.Size()) / float64(n.history)
		}
		return nil
	})
	return each
}

type madeUp struct {
	*aged
	mover  store.Mover
	link   record.Link
	moving time.Duration
}

// fill writes copies of one real result, each with its own id and request. Those of a height share its hearings.
func (m *madeUp) fill(pattern store.Result, heights uint64) (sum store.IDSum) {
	var sealed record.Statement
	m.must(record.Decode(pattern.Statement, &sealed))
	first, r, positions := *sealed.Result, sealed.Result, make([]uint64, *archivedPolicies)
	for height := uint64(1); height <= heights; height++ {
		b := m.begin(height, m.history*height/heights, time.Now().AddDate(0, -1, 0))
		for seq := sum.Through + 1; seq <= b.Level.Total.Ended; seq++ {
			policy := rand.N(len(positions))
			positions[policy]++
			r.Contract, r.Position, r.Asked.Key = fmt.Sprint("policy-", policy), positions[policy], fmt.Sprint("old-", seq)
			r.Question, r.Request = record.QuestionFor(r.Asked.App, r.Asked.Key), record.Hash("request", record.Number(seq))
			head := bytes.ReplaceAll(bytes.ReplaceAll(pattern.Record, first.Question[:], r.Question[:]), first.Request[:], r.Request[:])
			r.Record, sealed.Seq, sealed.Previous = record.RecordDigest(head), seq, seq-1
			result := store.NewResult(r, seq, height, len(b.Level.Leaves), record.Encode(sealed))
			result.Record, result.Parts = head, pattern.Parts
			b.Results, b.Level.Leaves = append(b.Results, result), append(b.Level.Leaves, seal.Leaf(result.Statement))
			sum.Add(r.Question, seq)
		}
		m.finish(&b)
	}
	return sum
}

func (m *madeUp) begin(height, ended uint64, at time.Time) store.Block {
	level := store.Level{Height: height, Total: record.Total{Ended: ended, Unix: at.UnixMilli()}}
	level.Leaves = []record.Digest{seal.Leaf(record.Encode(record.Statement{Link: &m.link})), seal.Leaf(record.Encode(level.Summary()))}
	return store.Block{Level: level}
}

func (m *madeUp) finish(b *store.Block) *seal.Tree {
	height, tree := b.Level.Height, seal.NewTree(b.Level.Leaves)
	signature := m.sealOf(height, tree)
	b.Seals, m.link = map[uint64][]byte{height: signature[:]}, record.Link{Height: height, Root: tree.Root()}
	m.must(m.mover.Write(*b))
	began := time.Now()
	_, copyErr := m.mover.Copy(m.ctx, height)
	_, err := m.mover.Drop(m.ctx, time.Now())
	m.must(errors.Join(copyErr, err))
	m.moving += time.Since(began)
	return tree
}

// claimUntil asks at a steady rate, and returns the ids once all have ended.
func (n *aged) claimUntil(ctx context.Context) (ids []string) {
	var asking sync.WaitGroup
	for tick := time.Tick(time.Second / 4); ctx.Err() == nil; <-tick {
		rows := make([]client.Row, claimsASecond/4)
		for i := range rows {
			n.claims++
			rows[i] = client.Row{Contract: fmt.Sprint("live-", n.claims%livePolicies), Key: fmt.Sprint("new-", rand.Uint64()), Args: json.RawMessage("{}")}
			ids = append(ids, client.QuestionID(n.Info.App, rows[i].Key))
		}
		asking.Go(func() {
			if _, refused, err := n.Client.AskAll(n.ctx, rows); err != nil || len(refused) > 0 {
				n.Error(err, refused)
			}
		})
	}
	asking.Wait()
	n.await("the claims to end", func() bool { return n.gauge(1, "open_questions") == 0 })
	return ids
}

// usage adds up one of the processes' metrics.
func (n *aged) usage(name string) (sum float64) {
	for v := range n.Cluster.Nodes {
		sum += n.metric(v, name)
	}
	return sum
}

func (n *aged) read(v int, id string) {
	if status, said := n.send(v, "/v1/questions/"+id, "", ""); status != http.StatusOK || !strings.Contains(said, id) {
		n.Fatal(id, status, said)
	}
}

func (n *aged) measureClaims() {
	const cpu, reads = "process_cpu_seconds_total", 5000
	ctx, cancel := context.WithTimeout(n.ctx, n.options.Keep) // in which one pack is moved
	defer cancel()
	before := n.usage(cpu)
	ids := n.claimUntil(ctx)
	claimed := n.usage(cpu)
	for i := range reads {
		n.read(i%4, ids[rand.N(len(ids))])
	}
	n.report("a validator's CPU is %.0f µs a claim and %.0f µs a recent read; its memory is %.0f MB",
		1e6*(claimed-before)/4/float64(len(ids)), 1e6*(n.usage(cpu)-claimed)/reads, n.usage("process_resident_memory_bytes")/4e6)
}

func (n *aged) measureRejoining() {
	ctx, stop := context.WithCancel(n.ctx)
	var load sync.WaitGroup
	load.Go(func() { n.claimUntil(ctx) })
	wiped, other := n.Cluster.Nodes[3], n.Cluster.Nodes[0]
	n.must(wiped.Wipe())
	began := time.Now()
	n.must(errors.Join(wiped.Start(), wiped.WaitReady(n.ctx)))
	other.Pause()
	height := n.gauge(1, "log_height")
	n.await("blocks that need its vote", func() bool { return n.gauge(1, "log_height") > height+3 })
	n.report("a wiped validator voted after %.1f s, and %.0f s of CPU; its store is %.1f bytes a result, and its memory %.0f MB", time.Since(began).Seconds(),
		n.metric(3, "process_cpu_seconds_total"), n.bytesEach(wiped.Home.StoreDir()), n.metric(3, "process_resident_memory_bytes")/1e6)
	other.Resume()
	stop()
	load.Wait()
	for range 100 {
		n.read(3, client.QuestionID(n.Info.App, fmt.Sprint("old-", 1+rand.N(n.history))))
	}
}
