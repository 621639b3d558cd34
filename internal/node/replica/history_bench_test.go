package replica

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

const (
	perBlock    = 250     // questions, as at the peak
	oldHeights  = 1 << 32 // where the made-up history lies, clear of the story's heights
	recordBytes = 2400    // of which a third, like commitments and salts, does not compress
)

// Cost should stay flat as history grows. The larger case writes about 12 GB to
// the temporary directory, and takes some minutes. Without cgo, as in the
// binary, Pebble's cache and tables count in the heap:
//
//	CGO_ENABLED=0 go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 2 -timeout 1h
func BenchmarkHistory(b *testing.B) {
	small, large := newHistory(b, 100_000), newHistory(b, 10_000_000)
	for range 5 { // in turn, so that a busy machine slows both alike
		small.measure()
		large.measure()
	}
	for _, name := range slices.Sorted(maps.Keys(small.samples)) {
		for _, q := range []float64{0.5, 0.99} {
			if len(small.samples[name]) < 100 && q > 0.5 {
				continue
			}
			few, many := quantile(small.samples[name], q), quantile(large.samples[name], q)
			fmt.Printf("%-24s p%.0f %10.2f %10.2f %6.2f times\n", name, 100*q, few, many, many/few)
		}
	}
}

// A history is a story that begins with many results on a real disk.
type history struct {
	*story
	dir     string
	results uint64
	samples map[string][]float64
}

func newHistory(b *testing.B, results uint64) *history {
	h := &history{story: newStory(b), dir: b.TempDir(), results: results, samples: map[string][]float64{}}
	h.genesis.CheckpointEvery = 20 * time.Second
	h.restart()
	h.makeUp()
	h.stop()
	h.note("disk bytes a question", float64(bytesIn(h.dir))/float64(results))
	h.restart()
	h.ended.Store(results)
	h.found()
	h.applyPeak(40)
	h.stop()
	return h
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
	h.applyPeak(200)
	for range 10_000 {
		id := oldQuestion(1 + rand.N(h.results))
		h.time("read µs", time.Microsecond, func() {
			if ended, err := h.Ended(id); err != nil || ended.Proof == nil || ended.Encoded == nil {
				h.Fatal(ended, err)
			}
		})
	}
	h.readOverHTTP(5_000)
	clear(h.log[:len(h.log)-40]) // all below the checkpoint
	h.note("heap MB", heap()-before)
	h.stop()
}

// readOnly is as much of a node as it takes to serve an ended question.
type readOnly struct {
	api.Backend
	replica *Replica
}

func (b readOnly) Read(read func(*hall.Hall)) { b.replica.Read(read) }

func (b readOnly) Watch(id record.QuestionID) (<-chan struct{}, func()) { return b.replica.Watch(id) }

func (b readOnly) Ended(id record.QuestionID) (*api.Ended, error) {
	ended, err := b.replica.Ended(id)
	return (*api.Ended)(ended), err
}

// readOverHTTP times what a client on the same machine waits, up to the reply's last byte.
func (h *history) readOverHTTP(times int) {
	server := httptest.NewServer(api.New(api.Config{Network: h.network}, readOnly{replica: h.Replica}))
	defer server.Close()
	for range times {
		url := server.URL + "/v1/questions/" + oldQuestion(1+rand.N(h.results)).String()
		h.time("read over HTTP µs", time.Microsecond, func() {
			reply, err := server.Client().Get(url)
			h.must(err)
			defer reply.Body.Close()
			if body, err := io.ReadAll(reply.Body); err != nil || reply.StatusCode != http.StatusOK {
				h.Fatal(string(body), err)
			}
		})
	}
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
		block := store.Block{Level: store.Level{Height: height}, Seals: map[uint64][]byte{height: make([]byte, len(seal.Signature{}))}}
		leaves := statements{&block}
		for ; len(block.Results) < perBlock; seq++ {
			r := store.Result{Location: store.Location{Seq: seq, Height: height}, ID: oldQuestion(seq), Record: make([]byte, recordBytes)}
			r.Contract, r.Rank = fmt.Sprint("policy-", seq%40_000), seq
			random.Read(r.Location.Request[:])
			random.Read(r.Record[:recordBytes/3])
			leaves.add(record.Statement{Receipt: &r.Location.Request})
			r.Leaf, r.Statement = leaves.add(record.Statement{Result: &record.Result{
				Question: r.ID, Request: r.Location.Request, Contract: r.Contract, Final: true,
				Position: seq, Answer: []byte(`{"closed":true,"hours":53}`), Rounds: 1, Record: record.Digest(r.Record),
			}})
			block.Results = append(block.Results, r)
		}
		h.must(h.store.Write(block))
	}
}

// applyPeak applies blocks of new questions, which end a few blocks later.
func (h *history) applyPeak(blocks int) {
	for range blocks {
		asks := make([]record.Request, perBlock)
		for i := range asks {
			asks[i] = h.ask(fmt.Sprint(len(h.log), "-", i))
		}
		h.log = append(h.log, h.next(append(h.shares(), h.carry(asks...))...))
		block := h.Inspect(h.log[len(h.log)-1])
		var applied Applied
		var err error
		h.time("apply ms", time.Millisecond, func() { applied, err = h.Apply(block) })
		if h.must(err); applied.Checkpoint != nil {
			h.must(h.Save(applied.Checkpoint))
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
