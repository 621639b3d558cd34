package store

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// A summed store has results that each paid 1.
type summed struct {
	*testing.T
	*Store
	disk        *vfs.MemFS
	height, seq uint64
	count       uint64
}

func newSummed(t *testing.T) *summed {
	s := &summed{T: t, disk: vfs.NewCrashableMem()}
	s.start()
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *summed) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *summed) start() {
	var err error
	s.Store, err = Open(s.disk, "store")
	s.must(err)
}

func (s *summed) end(results int, skipped uint64) {
	s.height++
	b := Block{Level: Level{Height: s.height, Leaves: []record.Digest{{1}}}}
	for range results {
		s.seq, s.count = s.seq+1+skipped, s.count+1
		r := &record.Result{Question: record.QuestionFor("app", string(record.Number(s.seq))), Owner: "app", Contract: "p", Position: s.count, Paid: 1}
		b.Results, skipped = append(b.Results, NewResult(r, s.seq, s.height, 0, record.Encode(record.Statement{Result: r, Seq: s.seq, Skipped: skipped}))), 0
	}
	b.Level.Total.Ended = s.seq
	s.must(s.Write(b))
}

func (s *summed) paid() (paid uint64) {
	s.must(s.Sums().Run(sums.Query{
		Before: math.MaxUint64, Class: func(*sums.Class) sums.Match { return sums.All }, Sum: func(*sums.Sum) sums.Match { return sums.All },
		Count: func(_ *sums.Class, sum *sums.Sum) { paid += sum.Paid.Low },
	}))
	return paid
}

func (s *summed) catchUp(when string) {
	s.Helper()
	s.must(s.CatchUpSums(func() error { return nil }))
	s.end(10, 0) // Writing feeds it again.
	if s.paid() != s.count {
		s.Fatalf("%s, the sums have %d of %d", when, s.paid(), s.count)
	}
	s.must(s.CheckSums())
}

func TestTheSumsCatchUpAfterACrashARecoveryOrTheirLoss(t *testing.T) {
	s := newSummed(t)
	s.end(5000, 0)
	s.must(s.Flush())
	crashed := s.disk.CrashClone(vfs.CrashCloneCfg{})
	s.must(s.Close())
	s.disk = crashed
	s.start()
	s.end(100, 0)
	if through := s.Sums().Through; through != s.paid() || through > 5000 {
		t.Errorf("after a crash, they have %d results up to %d", s.paid(), through)
	}
	s.catchUp("after a crash")

	s.end(100, 1<<40)
	s.catchUp("after a recovery")

	s.must(s.dropSums()) // as in a store of an earlier release
	s.catchUp("after an upgrade")
}

func TestSumsThatAreWrongAreBuiltAgain(t *testing.T) {
	s := newSummed(t)
	s.end(5000, 0)
	s.must(sumRows{s.Store}.Scan([]byte{sums.Table, 'n'}, func(r sums.Row) bool {
		value := append([]byte{}, r.Value...)
		value[8]++ // in its first sum
		s.must(sumRows{s.Store}.Write([]sums.Row{{Key: r.Key, Value: value}}))
		return true
	}))
	if err := s.CheckSums(); !errors.Is(err, sums.ErrDamaged) || s.Store.Err() != nil || s.Sums().Through != 0 {
		t.Fatal(err, s.Store.Err())
	}
	s.catchUp("after damage")
}

func TestTheSumsPassOverNoResultThatIsMissing(t *testing.T) {
	s := newSummed(t)
	s.end(10, 0)
	s.seq += 5
	s.end(10, 0)
	if err := s.CatchUpSums(func() error { return nil }); err == nil || s.Sums().Through != 10 {
		t.Errorf("they go up to %d: %v", s.Sums().Through, err)
	}
}
