package snapshot

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
)

const leapHeight = checkpointHeight - 1

func (p *past) leapingDonor() *Donor {
	d := p.donor()
	d.LeastSaving = math.MinInt64
	return d
}

// fill gives the donors a few turns each.
func (p *past) fill(a *Asker) {
	for range 3 * len(a.Donors) {
		_ = a.Fill(p.Context()) // What the store then has is checked.
	}
}

func TestAfterALeapTheStoreHasEveryIDAndDeniesNoResult(t *testing.T) {
	p := newPast(t)
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: p.leapingDonor()})
	got := p.fetch(a)
	for _, block := range p.blocks {
		for _, r := range block.Results {
			values, err := a.Store.Locate(r.ID)
			p.must(err)
			_, found, err := a.Store.Find(r.ID)
			if isLeapt := r.Location.Height <= leapHeight; values[0].Seq() != r.Location.Seq || found == isLeapt || errors.Is(err, store.ErrNotFetched) != isLeapt {
				t.Errorf("result %d has the value %x, and is found %v: %v", r.Location.Seq, values[0], found, err)
			}
		}
	}
	p.must(a.Store.SaveCheckpoint(p.shelve(a.Store), got.Checkpoint.Pieces()...))
	for _, w := range []want{{Least: 1}, {After: leapHeight, Through: 2 * heights}} {
		if said := answer(NewDonor(a.Store, anchor), record.Encode(w)); len(said) != 1 {
			t.Errorf("with a hole, it answers %+v with %d frames", w, len(said))
		}
	}
}

// Each lie is told at each frame in turn, by the donor that is asked first: for a leap, and then for the history.
func TestNoLieGetsThroughALeap(t *testing.T) {
	p := newPast(t)
	donor := p.leapingDonor()
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for i := range answer(donor, record.Encode(want{Through: leapHeight})) {
				t.Run(fmt.Sprint(i), func(t *testing.T) {
					p := *p
					p.TB = t
					liar := peer{Donor: donor, edit: func(frames [][]byte) [][]byte { return lie(frames, min(i, len(frames)-1)) }}
					a := p.asker(p.open(vfs.NewCrashableMem()), liar, peer{Donor: donor})
					got := p.fetch(a)
					p.fill(a)
					p.holds(a, got, 0)
				})
			}
		})
	}
}

func TestALeapSurvivesAPowerLossAfterAnyFrame(t *testing.T) {
	p := newPast(t)
	donor := p.leapingDonor()
	for i := range answer(donor, record.Encode(want{Least: 1})) {
		disk := vfs.NewCrashableMem()
		a := p.asker(p.open(disk), peer{Donor: donor, edit: func(frames [][]byte) [][]byte { return frames[:i] }})
		if _, err := a.takeTurn(t.Context(), 0, 1); err == nil {
			t.Fatalf("%d frames made a snapshot", i)
		}
		a = p.asker(p.open(disk.CrashClone(vfs.CrashCloneCfg{})), peer{Donor: donor})
		got := p.fetch(a)
		p.fill(a)
		p.holds(a, got, 0)
	}
}

func TestAHoleIsNotFilledWithWhatARecoveryGaveUp(t *testing.T) {
	p := newPast(t)
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: p.leapingDonor()})
	p.fetch(a)
	givenUp := []uint64{4, 6}
	a.GivenUp = func(height uint64, _ record.Total) bool { return slices.Contains(givenUp, height) }
	p.fill(a)
	if hole := a.Store.Hole(); hole.After.Height != 2 {
		t.Errorf("it has the hole %+v", hole)
	}
}
