package node_test

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

var (
	agedResults = flag.Uint64("aged", 10_000_000, "the results in a benchmark's larger history; the smaller has a tenth as many")
	agedDir     = flag.String("aged-dir", "", "where to keep those networks, so that the next run need not make them")
	agedRecords = flag.Bool("aged-records", false, "give their results vote records, which doubles their size")
)

const (
	resultsAHeight = 20_000 // so that a real log soon reaches the made-up history's last height
	agedPolicies   = 100_000
	livePolicies   = 1000 // which have no history, and can take real claims
	rareClaims     = 10
	agedDays       = 30
	smallApp       = "small"
)

// An aged network is four real validators with a long history. That is made up, sealed with their own keys and written through a store.
type aged struct {
	*network
	history uint64
	claims  uint64 // that have been asked since
}

// newAged makes the network, or starts it again if -aged-dir has it. With prepare, a benchmark can change the options first.
func newAged(b *testing.B, results uint64, prepare ...func(*dev.Options)) *aged {
	n := &aged{network: &network{TB: b, ctx: b.Context(), results: map[string]*client.Question{}}, history: results}
	dir := filepath.Join(cmp.Or(*agedDir, b.TempDir()), fmt.Sprint(results))
	_, err := os.Stat(dir)
	n.options = dev.Options{Dir: dir, Validators: 4, AppealWindow: time.Second, CheckpointEvery: 10 * time.Second}
	for _, change := range prepare {
		change(&n.options)
	}
	n.up()
	b.Cleanup(n.Stop)
	if err == nil {
		return n
	}
	n.insure("live-", livePolicies)
	n.insure("rare-", rareClaims)
	n.insure("busy-", 1)
	n.ask(1)
	n.agree(0)
	for n.gauge(0, "height") < float64(results/resultsAHeight) {
		n.send("GET", "/v1/questions", "") // It waits for a block.
	}
	n.checkpointed(0)
	n.Cluster.Stop()
	original, first := dir+".original", n.Cluster.Nodes[0].Home
	n.must(os.Rename(first.StoreDir(), original))
	n.history = rareClaims * rareClaims // A recovery checks every result, so the long history comes after that.
	n.cutLogs(n.replaceHistory(original))
	n.must(n.recover("--accept-loss"))
	n.history = results
	n.replaceHistory(original)
	n.must(os.RemoveAll(original))
	n.startAll()
	n.must(n.Cluster.WaitReady(n.ctx))
	return n
}

func (n *aged) report(format string, args ...any) {
	fmt.Printf("%9d results: %s\n", n.history, fmt.Sprintf(format, args...))
}

func (n *aged) insure(prefix string, policies int) {
	sites, _ := json.Marshal(n.Info.Sites)
	params := fmt.Appendf(nil, `{"sites":%s,"place":"kessa","payout":100,"cover":150,"threshold_hours":100}`, sites)
	book := make([]client.Policy, policies)
	for i := range book {
		book[i] = client.Policy{ID: fmt.Sprint(prefix, i), Cover: client.Cover{From: world.Dawn}, Params: params}
	}
	n.must(n.Client.Create(n.ctx, "port_closure", book...))
}

// replaceHistory gives every validator the checkpoint of a store, with another past. It returns the checkpoint's height.
func (n *aged) replaceHistory(original string) uint64 {
	old, err := store.Open(vfs.Default, original)
	n.must(err)
	saved, savedErr := old.Checkpoint()
	content := bytes.NewBuffer(saved)
	label, labelErr := replica.ReadLabel(content)
	pattern, patternErr := old.Result(1)
	whole, err := old.Record(pattern)
	n.must(errors.Join(savedErr, labelErr, patternErr, err))
	pattern.Record, pattern.Parts, err = record.SplitRecord(whole)
	dir := n.options.Dir + ".store"
	n.must(errors.Join(err, os.Mkdir(dir, 0o700), old.Shelf.Backup(filepath.Join(dir, "shelf")), old.Close()))

	s, err := store.Open(vfs.Default, dir)
	n.must(err)
	past := &madeUp{aged: n, store: s, dice: rand.New(rand.NewPCG(1, 2)), positions: map[string]uint64{}, latest: map[string]uint64{}}
	sum := past.fill(pattern, label.Height-1)

	const endedField, lastOfField = 3, 10
	var summary []cbor.RawMessage
	rest, sumErr := record.DecodeFirst(content.Bytes(), new(ids.Sum))
	rest, err = record.DecodeFirst(rest, &summary)
	n.must(errors.Join(sumErr, err))
	summary[endedField], summary[lastOfField] = record.Encode(n.history), record.Encode(past.latest)
	changed, _ := cbor.Marshal(summary)
	changed = slices.Concat(record.Encode(sum), changed, rest)
	label.Size, label.Sum = uint64(len(changed)), sha256.Sum256(changed)
	last, statement := past.begin(label.Height, n.history, time.Now()), record.Encode(label.Statement())
	last.Level.Leaves = append(last.Level.Leaves, seal.Leaf(statement))
	tree := past.finish(&last)
	label.Proof = tree.Prove(label.Height, seal.Signature(last.Seals[label.Height]), tree.Len()-1, statement)
	n.must(s.ImportCheckpoint(slices.Concat((&replica.Checkpoint{Label: label, Content: [][]byte{changed}}).Pieces()...)))

	for _, v := range n.Cluster.Nodes {
		n.must(errors.Join(os.RemoveAll(v.Home.StoreDir()), s.Backup(v.Home.StoreDir())))
	}
	n.must(errors.Join(s.Close(), os.RemoveAll(dir)))
	return label.Height
}

// cutLogs gives every validator a log that ends at a height.
func (n *aged) cutLogs(height uint64) {
	cfg, _ := node.LogConfig(n.Cluster.Nodes[0].Home)
	cfg.Logger = slog.New(slog.DiscardHandler)
	log, err := order.Open(cfg)
	n.must(err)
	anchor, err := log.Anchor(height)
	n.must(errors.Join(err, log.Close()))
	for _, v := range n.Cluster.Nodes {
		cfg, _ := node.LogConfig(v.Home)
		n.must(errors.Join(os.RemoveAll(v.Home.LogDir()), os.Remove(v.Home.MarkFile()), order.Join(cfg, height, anchor), v.Home.SaveSettings()))
	}
}

type madeUp struct {
	*aged
	store     *store.Store
	link      record.Link
	dice      *rand.Rand
	positions map[string]uint64 // the last, by contract
	latest    map[string]uint64 // the last seq, by owner
}

// fill writes variations of one real result, spread evenly over the days before now.
func (m *madeUp) fill(pattern store.Result, heights uint64) (sum ids.Sum) {
	var sealed record.Statement
	m.must(record.Decode(pattern.Statement, &sealed))
	first, began := *sealed.Result, time.Now().AddDate(0, 0, -agedDays-1)
	for height := uint64(1); height <= heights; height++ {
		b := m.begin(height, m.history*height/heights, began.Add(agedDays*24*time.Hour/time.Duration(heights)*time.Duration(height)))
		for seq := sum.Through + 1; seq <= b.Level.Total.Ended; seq++ {
			r := m.vary(first, seq, b.Level.Total.Unix)
			var head []byte
			if *agedRecords {
				head = bytes.ReplaceAll(bytes.ReplaceAll(pattern.Record, first.Question[:], r.Question[:]), first.Request[:], r.Request[:])
				r.Record = record.RecordDigest(head)
			}
			sealed.Result, sealed.Seq, sealed.Previous, m.latest[r.Owner] = &r, seq, m.latest[r.Owner], seq
			result := store.NewResult(&r, seq, height, len(b.Level.Leaves), record.Encode(&sealed))
			result.Record, result.Parts = head, pattern.Parts
			b.Results, b.Level.Leaves = append(b.Results, result), append(b.Level.Leaves, seal.Leaf(result.Statement))
			sum.Add(r.Question, ids.NewValue(seq, r.Request, b.Level.Leaves[result.Leaf]))
		}
		m.finish(&b)
	}
	return sum
}

// vary makes the traffic uneven. The network's own application has half of the policies, and 40 others share the rest. One policy has
// a twentieth of all claims, and holders ask another twentieth. A small application has ten, and so have the policies whose ids begin with rare.
func (m *madeUp) vary(r record.Result, seq uint64, unix int64) record.Result {
	const others, second = 40, 1000
	policy, stride := m.dice.IntN(agedPolicies), m.history/rareClaims
	r.Contract = fmt.Sprint("policy-", policy)
	switch {
	case seq%stride == 1:
		r.Contract, r.Owner = "small-0", smallApp
	case seq%stride == 2:
		r.Contract = fmt.Sprint("rare-", seq/stride)
	case seq%20 == 0:
		r.Contract = "busy-0"
	case policy%2 == 1:
		r.Owner = fmt.Sprint("app-", policy/2%others*(policy/2%others)/others)
	}
	r.Asked.App, r.Asked.Key = r.Owner, fmt.Sprint("old-", seq)
	if seq%20 == 10 {
		r.Asked.App = holderOf(r.Contract)
	}
	m.positions[r.Contract]++
	r.Position, r.AskedAt, r.EndedAt = m.positions[r.Contract], unix-7200*second-m.dice.Int64N(30*second), unix
	r.Question, r.Request = record.QuestionFor(r.Asked.App, r.Asked.Key), record.Hash("request", record.Number(seq))
	r.Award, r.Paid, r.Note, r.Tokens = 0, 0, "", record.Tokens{Input: m.dice.Uint64N(5000), Output: m.dice.Uint64N(300)}
	switch kind := m.dice.IntN(100); {
	case seq%stride == 3:
		r.Final, r.Answer, r.Ranges, r.Cause, r.Reason = false, nil, nil, "fault", "the sources could not be read"
	case kind == 0:
		r.Note = "incident_undated"
	case kind < 30:
		r.Award, r.Paid = 100, 1+m.dice.Int64N(100)
	}
	return r
}

func holderOf(contract string) string {
	key := record.Hash("holder", []byte(contract))
	return record.HolderName(ed25519.PublicKey(key[:]))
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
	m.must(m.store.Write(*b))
	return tree
}
