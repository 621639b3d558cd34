package replica

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

const (
	perBlock    = 2000 // questions, in a block each second
	few         = 100_000
	policies    = 100_000
	ports       = 500
	oldHeights  = 1 << 32 // where the made-up history lies, clear of the story's heights
	recordBytes = 2400    // of which a third, like commitments and salts, does not compress
)

var (
	largeHistory = flag.Uint64("history", 10_000_000, "the results, and the questions in their windows, of the larger history")
	largeHeard   = flag.Uint64("heard", few, "how many of those in their windows are really asked and heard")
)

// Cost should stay flat as history grows, and as more questions wait in their windows. 100,000
// of those are really asked, heard and made final. The others, and the results, are made up. That would
// hide anything that the hall keeps in memory for each, so -heard asks more for real, and takes far longer. The
// larger case writes about 18 GB to the temporary directory, and takes some minutes. Without cgo, as
// in the binary, Pebble's cache and tables count in the heap:
//
//	CGO_ENABLED=0 go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 4 -timeout 1h
func BenchmarkHistory(b *testing.B) {
	small, large := newHistory(b, few, few), newHistory(b, *largeHistory, *largeHeard)
	for range 5 { // in turn, so that a busy machine slows both alike
		small.measure()
		large.measure()
	}
	for _, name := range slices.Sorted(maps.Keys(small.samples)) {
		for _, q := range []float64{0.5, 0.99} {
			if len(small.samples[name]) < 100 && q > 0.5 {
				continue
			}
			less, more := quantile(small.samples[name], q), quantile(large.samples[name], q)
			fmt.Printf("%-24s p%.0f %10.2f %10.2f %6.2f times\n", name, 100*q, less, more, more/less)
		}
	}
}

// A history is a story that begins with many results on a real disk.
type history struct {
	*story
	dir     string
	results uint64
	heard   uint64 // of the questions in their windows
	saved   uint64 // the height of the last checkpoint that was saved, but for those of fill
	samples map[string][]float64
}

func newHistory(b *testing.B, results, heard uint64) *history {
	h := &history{story: newStory(b), dir: b.TempDir(), results: results, heard: heard, samples: map[string][]float64{}}
	h.patient(time.Duration(heard/perBlock) * time.Second)
	h.genesis.CheckpointEvery, h.genesis.Hall.MaxAge = 20*time.Second, time.Second
	h.restart()
	h.ended.Store(results)
	var making sync.WaitGroup
	making.Go(h.makeUp)
	h.makeUpWaiting()
	making.Wait()
	h.insure()
	h.fill()
	// A restart cannot replay the blocks of fill. Stopping at a checkpoint also gives both histories as many to replay.
	for filled := h.Now().Height; h.saved < filled; {
		h.applyPeak(1)
	}
	clear(h.samples)
	h.stop()
	h.note("disk bytes a result", float64(bytesIn(filepath.Join(h.dir, "results")))/float64(results))
	h.note("disk bytes one waiting", float64(bytesIn(filepath.Join(h.dir, "shelf")))/float64(results))
	return h
}

func (h *history) insure() {
	h.found()
	for made := 0; made < policies; {
		var some []string
		for ; len(some) < 1000; made++ {
			some = append(some, strings.Replace(policy(fmt.Sprint("p", made)), "kessa", fmt.Sprint("port", made%ports), 1))
		}
		h.apply(h.carry(h.request(record.Create, fmt.Sprint(made), "port_closure", "["+strings.Join(some, ",")+"]")))
	}
}

// asks are unsigned. Those of one block are on a tenth as many ports, so they share hearings.
func (h *history) asks() []record.Request {
	asks := make([]record.Request, perBlock)
	for i := range asks {
		policy := (len(h.log)*perBlock/10+i/10)%ports + ports*rand.N(policies/ports)
		asks[i] = record.Request{Kind: record.Ask, App: "app", Key: fmt.Sprint(len(h.log), "-", i), Subject: fmt.Sprint("p", policy), Body: []byte("{}")}
	}
	return asks
}

// fill asks until the first windows close.
func (h *history) fill() {
	var saving sync.WaitGroup
	defer saving.Wait()
	for range h.heard / perBlock {
		applied, err := h.Apply(h.blockOfAsks())
		h.keepAside(applied, err, &saving)
	}
}

// blockOfAsks saves time by taking the requests for signed.
func (h *history) blockOfAsks() *Block {
	block, asks := h.Inspect(h.next(h.votes(nil)...)), h.asks()
	block.Batches = append(block.Batches, record.Verified{Batch: &record.Batch{From: 1, Height: block.Height - 1, Records: record.Records{Requests: asks}}})
	block.Entries = append(block.Entries, (&record.Batch{From: 1}).Sign(h.network, h.keys[1])) // for a checkpoint
	for i := range asks {
		asks[i].Signature = make([]byte, ed25519.SignatureSize)
		asks[i].Checked = &precheck{key: [32]byte(h.genesis.Validators[0].Key), signed: true}
	}
	return block
}

// keepAside ends such a block, and saves any checkpoint while the next ones are applied.
func (h *history) keepAside(applied Applied, err error, saving *sync.WaitGroup) {
	h.mustTake(applied, err)
	h.log = append(h.log, order.Block{})
	if applied.Checkpoint != nil {
		saving.Wait()
		saving.Go(func() { h.must(h.Save(applied.Checkpoint)) })
	}
}

func (h *history) note(name string, sample float64) {
	h.samples[name] = append(h.samples[name], sample)
}

func (h *history) time(name string, unit time.Duration, do func()) {
	began := time.Now()
	do()
	h.note(name, float64(time.Since(began))/float64(unit))
}

// restart opens the store, restores the checkpoint and replays the log.
func (h *history) restart() {
	db, err := store.Open(vfs.Default, h.dir)
	h.must(err)
	h.Replica, err = Open(h.network, h.genesis, 0, db)
	h.must(err)
	clear(h.log[:h.saved])
	h.note("blocks replayed", float64(len(h.log[h.saved:])))
	for _, block := range h.log[h.Now().Height:] {
		_, err := h.Apply(h.Inspect(block))
		h.must(err)
	}
}

func (h *history) stop() {
	h.must(h.store.Close())
	h.Replica = nil
}

func (h *history) measure() {
	before := heap()
	h.time("restart ms", time.Millisecond, h.restart)
	h.applyPeak(20)
	for range 10_000 {
		id := oldQuestion(1 + rand.N(h.results))
		h.time("read µs", time.Microsecond, func() {
			if ended, err := h.Ended(id, true); err != nil || ended.Proof == nil || ended.Encoded == nil {
				h.Fatal(ended, err)
			}
		})
	}
	h.note("heap MB", heap()-before)
	h.stop()
}

func heap() (megabytes float64) {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / 1e6
}

func oldQuestion(seq uint64) record.QuestionID { return record.QuestionFor("old", fmt.Sprint(seq)) }

// makeUp writes results of the usual size, each with a receipt beside it.
func (h *history) makeUp() {
	random := rand.NewChaCha8([32]byte{})
	for seq, height := uint64(1), uint64(oldHeights); seq <= h.results; height++ {
		var leaves statements
		block := &leaves.block
		block.Level.Height, block.Seals = height, map[uint64][]byte{height: make([]byte, len(seal.Signature{}))}
		for ; len(block.Results) < 250; seq++ {
			r := store.Result{Location: store.Location{Seq: seq, Height: height}, ID: oldQuestion(seq), Record: make([]byte, recordBytes)}
			r.Contract, r.Rank = fmt.Sprint("policy-", seq%policies), seq
			random.Read(r.Location.Request[:])
			random.Read(r.Record[:recordBytes/3])
			leaves.add(record.Statement{Receipt: &r.Location.Request})
			r.Leaf, r.Statement = leaves.add(record.Statement{Result: &record.Result{
				Question: r.ID, Request: r.Location.Request, Contract: r.Contract, Final: true,
				Position: seq, Answer: []byte(`{"closed":true,"hours":53}`), Rounds: 1, Record: record.Digest(r.Record),
			}})
			block.Results = append(block.Results, r)
		}
		h.must(h.store.Write(*block))
	}
}

// makeUpWaiting fills the shelf as the kernel would, so that the real questions' rows lie among these.
func (h *history) makeUpWaiting() {
	random, rows := rand.NewChaCha8([32]byte{1}), h.store.Shelf
	var saving sync.WaitGroup
	defer saving.Wait()
	for n := h.heard; n < h.results; n++ {
		id, question := record.QuestionFor("waiting", fmt.Sprint(n)), make([]byte, recordBytes/2)
		random.Read(question[:len(question)/3])
		address := append(record.Number(^(oldHeights + n/perBlock)), id[:]...)
		rows.Put(append([]byte("qq"), address...), question)
		rows.Put(append([]byte("ki"), id[:]...), address[:8])
		rows.Put(append(fmt.Appendf(nil, "kpp%d\x00", rand.N(policies)), record.Number(oldHeights+n)...), address)
		if rows.Unsaved() > leastUnsaved || n == h.results-1 {
			saving.Wait()
			cut := rows.Cut(0)
			saving.Go(func() { h.must(rows.Save(cut)) })
		}
	}
}

// applyPeak applies blocks in each of which about as many questions are asked, accepted and made final.
func (h *history) applyPeak(blocks int) {
	for range blocks {
		asks := h.asks()
		for i := range asks {
			asks[i].Sign(h.network, h.keys[0])
		}
		h.apply(h.carry(asks...))
	}
}

func (h *history) apply(entry []byte) {
	h.log = append(h.log, h.next(append(h.votes(nil), entry)...))
	block := h.Inspect(h.log[len(h.log)-1])
	var applied Applied
	var err error
	h.time("apply ms", time.Millisecond, func() { applied, err = h.Apply(block) })
	h.mustTake(applied, err)
	h.note("ended in a block", float64(len(applied.Effects.Ended)))
	if applied.Checkpoint != nil {
		h.must(h.Save(applied.Checkpoint))
		h.saved = applied.Checkpoint.Height
	}
}

func (h *history) mustTake(applied Applied, err error) {
	h.must(err)
	for _, reply := range applied.Effects.Replies {
		if reply.Refusal != nil {
			h.Fatal(reply.Refusal)
		}
	}
}

func quantile(samples []float64, q float64) float64 {
	slices.Sort(samples)
	return samples[int(q*float64(len(samples)))]
}

func bytesIn(dir string) (total int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		if err == nil {
			total += info.Size()
		}
		return err
	})
	return total
}
