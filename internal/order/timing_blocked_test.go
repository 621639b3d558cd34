package order

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestATallyOfOverAThirdForNothingEndsAFirstRound(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		forged bool
		round  int32
	}{"four of ten": {4, false, 1}, "three": {3, false, 0}, "four, of which one is forged": {4, true, 0}} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s, _ := aggregatorScript(t, time.Hour)
			votes := s.majorityFor(0, nothing)[:c.voters]
			if c.forged {
				votes[0].Signature = votes[1].Signature
			}
			s.must(s.tally(turnL, votes...))
			time.Sleep(time.Millisecond)
			if now := s.victim.progress.get(); now.round != c.round {
				t.Errorf("it is in round %d", now.round)
			}
		})
	}
}

// Some may have missed the tally, and can leave the round only by the votes of those who have left it.
func TestTheVotesOfABlockedRoundAreFloodedOnlyIfTheNextStalls(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := script{newLiarAmong(t, 10, func(cfg *Config) { cfg.Pace, cfg.GatherEach = time.Hour, longestGathering })}
		s.victim.signer.clearAbove(0)
		answerRollCalls(t, s.member(turnB))
		s.must(s.tally(turnL, s.majorityFor(0, nothing)[:4]...))
		time.Sleep(time.Millisecond)
		if tallies, votes := s.passedOn(0); tallies != 1 || votes > 0 {
			t.Errorf("at first it passes on %d tallies and %d votes", tallies, votes)
		}
		s.await("the tally's votes, its own two, and its next prevote", func() bool {
			_, votes := s.passedOn(0)
			return votes == 4+2+1
		})
	})
}

func TestTwoProposersInARowThatAreCatchingUpAreBothSoonPassedOver(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(*Config) {})
		for after := range 2 {
			behind := n.roster.turns[(slices.Index(n.roster.turns, 0)+1+after)%n.roster.size()]
			n.stop(behind)
			answerRollCalls(t, n.configs[behind])
		}
		first := n.nodes[0].Head() + 2*lookahead
		for height := first; height < first+uint64(n.roster.size()); height++ {
			if took := n.block(0, height+1).Time.Sub(n.block(0, height).Time); took > 2*longestGathering {
				t.Errorf("block %d came after %v", height+1, took)
			}
		}
	})
}

// Brief cuts leave some nodes with a block and some without, and keep tallies from some, so first rounds end in every way.
func TestRoundsThatSplitNeitherHaltNorForkTheLog(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n, random := newBusyNetwork(t, func(*Config) {}), known.Random(t)
		for range 40 {
			cut := random.Perm(n.roster.size())[:1+random.IntN(6)]
			n.partition(func(a, b int) bool { return slices.Contains(cut, a) && !slices.Contains(cut, b) })
			time.Sleep(time.Duration(random.IntN(600)) * time.Millisecond)
			n.partition(func(int, int) bool { return false })
			n.block(0, n.nodes[0].Head()+1)
		}
		if n.agree(n.all()...); n.failed.count.Load() == 0 {
			t.Error("no round failed")
		}
	})
}
