package replica

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

const (
	perBlock    = 250     // questions, as at the peak
	oldHeights  = 1 << 32 // where the made-up history lies, clear of the story's heights
	recordBytes = 2400    // of which a third, like commitments and salts, does not compress
)

// Cost should stay flat as history grows. The larger case writes about 15 GB to
// the temporary directory, and takes some minutes:
//
//	go test ./internal/node/replica -run - -bench History -benchtime 1x -cpu 2 -timeout 1h
func BenchmarkHistory(b *testing.B) {
	for _, results := range []uint64{100_000, 10_000_000} {
		b.Run(fmt.Sprint(results), func(b *testing.B) {
			if testing.Short() && results > 100_000 {
				b.Skip("takes minutes")
			}
			measureHistory(b, results)
		})
	}
}

func measureHistory(b *testing.B, results uint64) {
	s, dir := newStory(b), b.TempDir()
	restart := func() {
		db, err := store.Open(vfs.Default, dir)
		s.must(err)
		s.Replica, err = Open(s.network, s.genesis, 0, db)
		s.must(err)
	}
	restart()
	fill := timed(func() { s.makeUpHistory(results) })
	b.ReportMetric(fill.Seconds()*1e6/float64(results), "write-µs")
	s.ended.Store(results)
	s.found()
	s.applyPeak(40)
	s.must(s.store.Close())
	b.ReportMetric(float64(bytesIn(dir))/float64(results), "disk-B/question")

	var restarts, reads []time.Duration
	for range 9 {
		restarts = append(restarts, timed(restart))
		s.must(s.store.Close())
	}
	restart()
	for _, block := range s.log[s.Now().Height:] {
		_, err := s.Apply(s.Inspect(block))
		s.must(err)
	}
	applies := s.applyPeak(600)
	for range 50_000 {
		id := oldQuestion(1 + rand.N(results))
		reads = append(reads, timed(func() {
			if ended, err := s.Ended(id); err != nil || ended.Proof == nil || ended.Encoded == nil {
				b.Fatal(ended, err)
			}
		}))
	}
	s.log = nil
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(quantile(restarts, 0.5)*1e3, "restart-ms")
	b.ReportMetric(quantile(applies, 0.5)*1e3, "apply-p50-ms")
	b.ReportMetric(quantile(applies, 0.99)*1e3, "apply-p99-ms")
	b.ReportMetric(quantile(reads, 0.5)*1e6, "read-p50-µs")
	b.ReportMetric(quantile(reads, 0.99)*1e6, "read-p99-µs")
	s.must(s.store.Close())
}

func oldQuestion(seq uint64) record.QuestionID { return record.QuestionFor("old", fmt.Sprint(seq)) }

// makeUpHistory writes results of the usual size, each with a receipt beside it.
func (s *story) makeUpHistory(results uint64) {
	random := rand.NewChaCha8([32]byte{})
	for seq, height := uint64(1), uint64(oldHeights); seq <= results; height++ {
		block := store.Block{Level: store.Level{Height: height}, Seals: map[uint64][]byte{height: make([]byte, len(seal.Signature{}))}}
		leaves := statements{&block}
		for ; len(block.Results) < perBlock; seq++ {
			r := store.Result{Entry: store.Entry{Seq: seq, Height: height}, ID: oldQuestion(seq), Record: make([]byte, recordBytes)}
			random.Read(r.Entry.Request[:])
			random.Read(r.Record[:recordBytes/3])
			leaves.add(record.Statement{Receipt: &r.Entry.Request})
			r.Leaf, r.Statement = leaves.add(record.Statement{Result: &record.Result{
				Question: r.ID, Request: r.Entry.Request, Contract: fmt.Sprint("policy-", seq%40_000), Final: true,
				Position: seq, Answer: []byte(`{"closed":true,"hours":53}`), Rounds: 1, Record: record.Digest(r.Record),
			}})
			block.Results = append(block.Results, r)
		}
		s.must(s.store.Write(block))
	}
}

// applyPeak returns the time that each block of new questions took to apply.
func (s *story) applyPeak(blocks int) (took []time.Duration) {
	for range blocks {
		asks := make([]record.Request, perBlock)
		for i := range asks {
			asks[i] = s.ask(fmt.Sprint(len(s.log), "-", i))
		}
		s.log = append(s.log, s.next(append(s.shares(), s.carry(asks...))...))
		block := s.Inspect(s.log[len(s.log)-1])
		var applied Applied
		var err error
		took = append(took, timed(func() { applied, err = s.Apply(block) }))
		if s.must(err); applied.Checkpoint != nil {
			s.must(s.store.SaveCheckpoint(applied.Checkpoint.Pieces()...))
		}
	}
	return took
}

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

func quantile(times []time.Duration, q float64) (seconds float64) {
	slices.Sort(times)
	return times[int(q*float64(len(times)))].Seconds()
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
