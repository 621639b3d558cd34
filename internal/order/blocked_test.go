package order

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestATallyOfOverAThirdForNothingEndsAFirstRound(t *testing.T) {
	for name, c := range map[string]struct {
		voters int
		forged bool
		round  int32
	}{"four of ten": {4, false, 1}, "three": {3, false, 0}, "four, of which one is forged": {4, true, 0}} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s, _ := tellerScript(t, time.Hour)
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

func TestTwoProposersInARowThatStopAreBothSoonPassedOver(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(*Config) {})
		height := n.nodes[0].Head() + 2*lookahead
		turns := func() []int { return []int{n.roster.proposer(int64(height - 1)), n.roster.proposer(int64(height))} }
		for slices.Contains(turns(), 0) || n.roster.proposer(int64(height-2)) == 0 {
			height++
		}
		n.block(0, height-2)
		n.partition(func(a, _ int) bool { return slices.Contains(turns(), a) })
		last, next := n.block(0, height-1), n.block(0, height)
		if took := next.Time.Sub(last.Time); slices.Contains(turns(), next.Proposer) || took > longestGathering {
			t.Errorf("members %v stopped, and member %d's block came after %v", turns(), next.Proposer, took)
		}
	})
}
