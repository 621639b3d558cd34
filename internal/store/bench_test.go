//go:build unix

package store

import (
	"bytes"
	"crypto/rand"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
)

// BenchmarkPeak writes blocks of 500 results, whose vote records are half random:
//
//	go test -run '^$' -bench Peak -benchtime 600x ./internal/store
func BenchmarkPeak(b *testing.B) {
	const results = 500
	s, err := Open(vfs.Default, b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	var height, seq uint64
	for b.Loop() {
		height++
		block := Block{Level: Level{Height: height, Leaves: make([]record.Digest, 2*results)}, Seals: map[uint64][]byte{height: make([]byte, 48)}}
		for leaf := range results {
			seq++
			r := Result{Location: Location{Seq: seq, Height: height}, Leaf: leaf, Record: bytes.Repeat([]byte("vote"), 400)}
			rand.Read(r.Record[:800])
			r.ID, r.Location.Request, r.Statement = record.QuestionID(r.Record), record.Digest(r.Record[16:]), r.Record[700:900]
			block.Level.Leaves[2*leaf], block.Level.Leaves[2*leaf+1] = record.Digest(r.Record[100:]), record.Digest(r.Record[200:])
			block.Results = append(block.Results, r)
		}
		if err := s.Write(block); err != nil {
			b.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond) // for compactions to keep up
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/float64(seq), "cpu-µs/result")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/float64(seq), "written/result")
}
