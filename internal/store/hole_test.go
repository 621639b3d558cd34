package store

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// sealedFrom returns the first block from a height on that has a seal.
func (p *past) sealedFrom(height uint64) Block {
	for p.blocks[height-1].Seals == nil {
		height++
	}
	return p.blocks[height-1]
}

// leap takes a store to a sealed block, as a snapshot would.
func (p *past) leap(s *Store, to Block) error {
	var sum ids.Sum
	var piece []byte
	for _, r := range p.results {
		if r.Location.Height <= to.Level.Height {
			sum.Add(r.ID, r.indexed())
			piece = ids.AppendEntry(piece, r.ID, r.indexed())
		}
	}
	arrival := s.ReceiveIDs(sum)
	defer arrival.Close()
	if err := arrival.Take(piece); err != nil {
		return err
	}
	return s.Leap(to.Level, to.Seals[to.Level.Height], arrival)
}

// rejoin leaps to about a height, unless the store is past that, and writes all that follows.
func (p *past) rejoin(t *testing.T, s *Store, height uint64) {
	to := p.sealedFrom(height)
	if last, _ := s.LastSealed(); last < to.Level.Height {
		must(t, p.leap(s, to))
	}
	p.writeAbove(t, s, to.Level.Height)
}

// fill gives a store what its hole lacks up to a height.
func (p *past) fill(t *testing.T, s *Store, through uint64) {
	for hole := s.Hole(); hole.Exists() && hole.After.Height < through; hole = s.Hole() {
		next := p.sealedFrom(hole.After.Height + 1)
		for _, unsealed := range p.blocks[hole.After.Height : next.Level.Height-1] {
			must(t, s.Write(unsealed))
		}
		must(t, s.Fill(next))
	}
}

// wholeAnswers are those of a store that has had every block.
func (p *past) wholeAnswers(t *testing.T) map[string]string {
	s := open(t, vfs.NewMem())
	defer s.Close()
	p.writeAbove(t, s, 0)
	return p.answers(t, s)
}

func (m Mover) adoptFrom(t *testing.T, keys ...ed25519.PublicKey) error {
	packs, err := m.Archive.Vouched(t.Context(), m.Floor(), keys, len(keys)/3+1)
	must(t, err)
	return m.Adopt(t.Context(), packs)
}

func TestAStoreWithAHoleGivesTheTrueAnswerOrNone(t *testing.T) {
	t.Parallel()
	for seed, had := range []uint64{0, 30, 60} {
		p, disk := newPast(uint64(20+seed), 150, 6), vfs.NewMem()
		want, s := p.wholeAnswers(t), open(t, disk)
		(&past{blocks: p.blocks[:had]}).writeAbove(t, s, 0)
		must(t, p.leap(s, p.sealedFrom(80)))
		p.rejoin(t, s, 110) // It was still too far behind.
		unavailable := len(want)
		for _, through := range []uint64{0, 70, 100} {
			p.fill(t, s, through)
			must(t, s.Close())
			s = open(t, disk)
			before := unavailable
			unavailable = p.holds(t, s, want)
			if unavailable == 0 || unavailable >= before {
				t.Fatalf("with the hole %+v, %d answers are unavailable, and %d were before", s.Hole(), unavailable, before)
			}
			p.hasRecent(t, s, s.Hole().Last.Total.Ended+1)
		}
		p.fill(t, s, 150)
		p.isWholeIn(t, s, want)
		must(t, s.Close())
	}
}

func TestPowerLossWhileLeapingOrFillingLosesNothing(t *testing.T) {
	t.Parallel()
	p, folder := newPast(5, 34, 2), t.TempDir()
	want := p.wholeAnswers(t)
	hasABeginning := func(m Mover) { (&past{blocks: p.blocks[:6]}).writeAbove(t, m.Store, 0) }
	crashes := crashesOf(t, folder, hasABeginning, func(m Mover) {
		p.rejoin(t, m.Store, 20)
		p.fill(t, m.Store, 12)
		must(t, m.Flush())
		p.fill(t, m.Store, 34)
	})
	afterEach(t, crashes, folder, func(t *testing.T, m Mover) {
		p.rejoin(t, m.Store, 20)
		p.holds(t, m.Store, want)
		p.fill(t, m.Store, 34)
		p.isWholeIn(t, m.Store, want)
	})
}

func TestAHoleThatWasFilledStaysFilledAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	p, disk := newPast(5, 34, 2), vfs.NewCrashableMem()
	s := open(t, disk)
	defer s.Close()
	p.rejoin(t, s, 20)
	p.fill(t, s, 34)
	restarted := open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer restarted.Close()
	if hole := restarted.Hole(); hole.Exists() {
		t.Errorf("it has the hole %+v again", hole)
	}
}

func TestAStoreDoesNotLeapToAHistoryThatLacksItsResults(t *testing.T) {
	t.Parallel()
	givenUp, p, s := newPast(1, 40, 6), newPast(2, 40, 6), open(t, vfs.NewMem())
	defer s.Close()
	(&past{blocks: givenUp.blocks[:10]}).writeAbove(t, s, 0)
	if err := p.leap(s, p.sealedFrom(30)); err == nil || s.Hole().Exists() || s.Err() != nil {
		t.Errorf("it has the hole %+v: %v", s.Hole(), errors.Join(err, s.Err()))
	}
}
