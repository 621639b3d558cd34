package sums_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
	"github.com/tallyhall/tallyhall/internal/sums/sumstest"
)

type result struct {
	seq uint64
	record.Result
}

// A history has results of a few owners. Recoveries have left gaps in it, so its leaves are many and of all sizes.
type history struct {
	*testing.T
	all   []result
	db    sumstest.Memory
	index *sums.Index
}

func newHistory(t *testing.T, results int) *history {
	h, dice, seq := &history{T: t}, rand.New(rand.NewPCG(1, 2)), uint64(0)
	for i := range results {
		seq++
		if i > 10_000 && dice.IntN(50) == 0 {
			seq += 1 << 40
		}
		r := record.Result{Owner: fmt.Sprint("app-", dice.IntN(3)), Final: true, Answer: []byte("{}"), EndedAt: int64(i), AskedAt: int64(i - dice.IntN(300))}
		r.Asked.App, r.Asked.Key, r.Tokens.Input = r.Owner, fmt.Sprint("key-", i), dice.Uint64N(1000)
		if i%(results/10) == 7 {
			r.Owner, r.Asked.App = "small", "holder:01"
		}
		if dice.IntN(2) == 0 {
			r.Award, r.Paid = math.MaxInt64, dice.Int64()
		}
		h.all = append(h.all, result{seq, r})
	}
	h.restart()
	for from := 0; from < results; from += 700 {
		if dice.IntN(5) == 0 {
			h.restart()
		}
		h.addUpTo(min(from+700, results))
	}
	return h
}

func (h *history) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *history) restart() {
	var err error
	h.index, err = sums.Open(&h.db)
	h.must(err)
}

func (h *history) addUpTo(end int) {
	h.must(h.index.Add(0, end, func(i int) *sums.Facts { return new(sums.FactsOf(h.all[i].seq, &h.all[i].Result)) }))
}

func (h *history) at(seq uint64) *result {
	i, _ := slices.BinarySearchFunc(h.all, seq, func(r result, seq uint64) int { return int(int64(r.seq - seq)) })
	return &h.all[i]
}

func (h *history) facts(after, through uint64) (facts []sums.Facts, _ error) {
	for _, r := range h.all {
		if after < r.seq && r.seq <= through {
			facts = append(facts, sums.FactsOf(r.seq, &r.Result))
		}
	}
	return facts, nil
}

// query wants one owner's results that were asked from some time on.
func query(owner string, from int64) sums.Query {
	q := sums.Query{Before: math.MaxUint64}
	q.Class = func(c *sums.Class) sums.Match { return map[bool]sums.Match{true: sums.All}[c.Owner == owner] }
	q.Sum = func(s *sums.Sum) sums.Match {
		if s.Asked.First >= from {
			return sums.All
		}
		return map[bool]sums.Match{true: sums.Some}[s.Asked.Last >= from]
	}
	return q
}

func TestListsAndTotalsAreThoseOfAPlainScan(t *testing.T) {
	h, dice := newHistory(t, 30_000), rand.New(rand.NewPCG(3, 4))
	for range 100 {
		owner, from := []string{"app-0", "app-1", "small"}[dice.IntN(3)], dice.Int64N(31_000)
		q := query(owner, from)
		q.Before = h.all[dice.IntN(len(h.all))].seq + 1
		var want, listed []uint64
		var wantPaid, paid record.Amount
		for _, r := range slices.Backward(h.all) {
			if r.Owner == owner && r.AskedAt >= from && r.seq < q.Before {
				want, wantPaid = append(want, r.seq), wantPaid.Plus(record.AmountOf(r.Paid))
			}
		}
		early := func(seq uint64) bool { return h.at(seq).AskedAt < from }
		q.Visit = func(seqs []uint64, _ uint64) bool {
			listed = append(listed, slices.DeleteFunc(seqs, early)...)
			return true
		}
		h.must(h.index.View().Run(q))

		q.Count = func(_ *sums.Class, s *sums.Sum) { paid = paid.Plus(s.Paid) }
		for stopped := true; stopped; { // after each leaf that it has to read
			stopped = false
			q.Visit = func(seqs []uint64, done uint64) bool {
				for _, seq := range slices.DeleteFunc(seqs, early) {
					paid = paid.Plus(record.AmountOf(h.at(seq).Paid))
				}
				q.Before, stopped = done, true
				return false
			}
			h.must(h.index.View().Run(q))
		}
		if !slices.Equal(listed, want) || paid != wantPaid {
			t.Fatalf("%s from %d: listed %d, which paid %v; want %d, which paid %v", owner, from, len(listed), paid.Int(), len(want), wantPaid.Int())
		}
	}
}

func TestATotalReadsFewNodesAndNoResult(t *testing.T) {
	h := newHistory(t, 30_000)
	view, q, count := h.index.View(), query("small", math.MinInt64), uint64(0)
	q.Count = func(_ *sums.Class, s *sums.Sum) { count += s.Count }
	q.Visit = func([]uint64, uint64) bool { t.Error("it read a result"); return true }
	h.db.Reads = 0
	h.must(view.Run(q))
	if count != 10 || view.Leaves() < 256 || h.db.Reads > 3*15 {
		t.Errorf("it counted %d of 10, and read %d nodes over %d leaves", count, h.db.Reads, view.Leaves())
	}
}

func TestAHoldersKeyIsFound(t *testing.T) {
	h := newHistory(t, 1000)
	if seqs, isAll, err := h.index.View().AskedByHolders("key-107", 5); !slices.Equal(seqs, []uint64{108}) || !isAll || err != nil {
		t.Error(seqs, isAll, err)
	}
}

func TestAnIndexThatIsBehindTakesNothing(t *testing.T) {
	h := newHistory(t, 100)
	h.must(h.index.Add(101, 1, func(int) *sums.Facts { return new(sums.FactsOf(102, new(record.Result))) }))
	if through := h.index.View().Through; through != 100 {
		t.Errorf("it has passed over a result, to %d", through)
	}
}

func TestAnOwnerCannotMakeClassesWithoutEnd(t *testing.T) {
	h := &history{T: t}
	for i := range 10_000 {
		h.all = append(h.all, result{uint64(i + 1), record.Result{Owner: "app", Bound: record.Binding{Label: record.Label(fmt.Sprint("C", i))}}})
	}
	h.restart()
	h.addUpTo(len(h.all))
	classes, count, q := 0, uint64(0), query("app", math.MinInt64)
	q.Class = func(*sums.Class) sums.Match { classes++; return sums.All }
	q.Count = func(_ *sums.Class, s *sums.Sum) { count += s.Count }
	h.must(h.index.View().Run(q))
	h.must(h.index.View().Check(1, h.facts))
	if classes != 4097 || count != 10_000 {
		t.Errorf("%d results are in %d classes", count, classes)
	}
}

func TestACheckFindsAnyRowThatIsLostOrAnyResultThatDiffers(t *testing.T) {
	h := newHistory(t, 11_000)
	view := h.index.View()
	check := func() (err error) {
		for leaf := range view.Leaves() {
			err = errors.Join(err, view.Check(leaf, h.facts))
		}
		return err
	}
	h.must(check())
	for key, value := range maps.Clone(h.db.Rows) {
		if key[1] != 'n' && key[1] != 'k' { // The others are read when it is opened.
			continue
		}
		delete(h.db.Rows, key)
		if !errors.Is(check(), sums.ErrDamaged) {
			t.Errorf("it did not miss the row %q", key)
		}
		h.db.Rows[key] = value
	}
	h.all[5000].Tokens.Input++
	if !errors.Is(check(), sums.ErrDamaged) {
		t.Error("it did not find a wrong sum")
	}
}

// This is all that the index adds to the storing of a result that an application asked, among 120 classes.
func BenchmarkBudgetOfAResult(b *testing.B) {
	const block, mostAllocations = 800, 8
	results, facts, seq := make([]record.Result, block), make([]sums.Facts, block), uint64(0)
	for i := range results {
		owner := fmt.Sprint("application-", i%40)
		results[i] = record.Result{Owner: owner, Final: true, Answer: []byte(`{"closed":true,"hours":53}`), Award: int64(i % 3), Paid: int64(i % 3 / 2)}
		results[i].Asked.App, results[i].Bound.Template = owner, "port_closure"
	}
	index, _ := sums.Open(new(sumstest.Memory)) // It is empty.
	add := func() {
		for i := range results {
			facts[i] = sums.FactsOf(seq+1+uint64(i), &results[i])
		}
		if err := index.Add(seq, block, func(i int) *sums.Facts { return &facts[i] }); err != nil {
			b.Fatal(err)
		}
		seq += block
	}
	if allocations := testing.AllocsPerRun(64, add); allocations > mostAllocations {
		b.Errorf("a block of %d results took %.0f allocations", block, allocations)
	}
	for b.Loop() {
		add()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*block), "ns/result")
}
