package outside

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"
)

// checkVotes returns the appeals in the records, and whether each was heard.
func (c *checker) checkVotes() (heard map[string]bool) {
	records, heard := map[string]bool{}, map[string]bool{}
	for _, e := range c.Exchanges {
		if e.Kind != Votes || !e.ok() {
			continue
		}
		votes, result := parse[voteRecord](e.Reply), c.results[e.Subject]
		records[e.Subject] = true
		c.expect(NeverChanges, votes.Status == result.Status && len(votes.Rounds) == result.Rounds, "the record tells another story", e, result.in)
		truth, _, _ := strings.Cut(votes.Args.Incident, "-")
		c.expect(NoFalsePayout, result.Award == 0 || truth != "short", "a false award", result.in, e)
		if due, clear := map[string]int64{"long": payout, "short": 0}[truth]; clear {
			c.expect(RightAnswer, result.Status == "final" && result.Award == due, "the closure was "+truth, result.in, e)
		}
		c.Seen[fmt.Sprintf("%s closures: %s, %s", truth, result.Status, cmp.Or(result.Reason, fmt.Sprint("award ", result.Award)))]++
		for i, round := range votes.Rounds {
			stands, verdicts := result.Status == "final" && i+1 == votes.Standing, map[int]string{}
			passed := map[string]bool{}
			for _, b := range round.Ballots {
				verdicts[b.ID] = b.Verdict
				passed[b.Kind] = passed[b.Kind] || b.Verdict == "passed"
				c.expect(Voted, b.fair(round.Leader), fmt.Sprint("ballot ", b.ID, " broke the rules"), e)
				c.expect(Voted, b.safe(), fmt.Sprint("liars could too easily have passed ballot ", b.ID), e)
				c.checkSeats(b, round.Leader, round.Began, e)
				c.expect(Voted, !stands || b.Verdict != "fell" && b.Verdict != "open", "final, though a ballot fell or is open", e)
				if stands && b.Kind == "appeal" && b.Verdict == "split" {
					c.Seen["appeals that split, and left their answer standing"]++
					c.expect(AppealsHeard, !b.winnable(), fmt.Sprint("final, though the votes missing from ballot ", b.ID, " could have won the appeal"), e)
				}
			}
			for _, appeal := range round.Appeals {
				// An appeal needs no verdict only if its answer fell some other way.
				heard[appeal.Request] = !stands || verdicts[appeal.Ballot] == "passed" || verdicts[appeal.Ballot] == "split"
			}
			if stands {
				c.expect(Voted, round.Proposal.Answer == result.Answer && passed["committee"], "no committee passed this answer", e, result.in)
				c.expect(Voted, result.Award == 0 || passed["audit"], "it pays, and passed no audit", e)
			}
			if stands && len(round.Appeals) == 0 {
				window := c.epochAt(round.Accepted.Height).window
				c.expect(WindowKept, votes.Ended.Clock-round.Accepted.Clock >= window, fmt.Sprint("final in under ", window), e)
			}
			if round.End != "" {
				c.Seen["rounds that ended as "+round.End]++
			}
		}
		c.expect(Voted, result.Status != "final" || votes.Standing == len(votes.Rounds), "the last round does not stand", e)
	}
	for id, result := range c.results {
		c.expect(Voted, records[id], "no node gave the votes on "+id, result.in)
	}
	return heard
}

func (c *checker) checkAppeals(heard map[string]bool) {
	firstSent, taken := map[string]time.Duration{}, map[string][]glimpse{} // by key
	for _, e := range c.Exchanges {
		if sent, ok := firstSent[e.Key]; e.Kind == Appeal && (!ok || e.Sent < sent) {
			firstSent[e.Key] = e.Sent
		}
	}
	for _, e := range c.Exchanges {
		switch {
		case e.Kind == Appeal && e.ok():
			end := c.results[e.Subject].in
			c.expect(AppealsHeard, heard[requestDigest(c.App, e)], "the record shows no verdict on it", e)
			c.expect(AppealsHeard, end == nil || firstSent[e.Key] < end.Got, "it was first sent after the end", end, e)
			taken[e.Key] = append(taken[e.Key], glimpse{1, 1, e})
		case e.Kind == Appeal && e.Status == http.StatusConflict:
			taken[e.Key] = append(taken[e.Key], glimpse{0, 0, e})
		}
	}
	for _, replies := range taken {
		c.neverFalls(AppealsHeard, "refused, after it was acknowledged", replies)
	}
}

// fair reports whether the seats were distinct and not the leader's, each vote
// was committed before any could be opened with it, and a pass had 60% of its rung.
func (b ballot) fair(leader int) bool {
	seated, agreed := map[int]bool{leader: true}, b.agreed()
	for _, seat := range b.Seats {
		inTurn := 0 < seat.Committed && seat.Committed <= seat.Closed && seat.Closed < seat.Revealed
		if seated[seat.Validator] || seat.Vote != "" && !inTurn {
			return false
		}
		seated[seat.Validator] = true
	}
	return b.Verdict != "passed" || b.Rung >= min(5, len(b.Seats)) && agreed > 0 && 5*agreed >= 3*b.Rung
}

func (b ballot) agreed() (count int) {
	for i, seat := range b.Seats {
		if i < b.Rung && seat.Vote == "agree" {
			count++
		}
	}
	return count
}

// winnable reports whether 60% of a ballot's rung dissented or did not vote,
// which is the share that fells an answer when everyone is asked.
func (b ballot) winnable() bool { return 5*(b.Rung-b.agreed()) >= 3*b.Rung }

// safe reports whether a ballot that passed before it had asked everyone had as
// many votes as a third of liars, and one honest seat in twenty, give too rarely.
func (b ballot) safe() bool {
	size, risk := b.Draw.Numbers-len(b.Draw.Gone), 0.02
	if b.Kind == "audit" {
		risk = 1e-9
	}
	if b.Verdict != "passed" || b.Rung == size-1 {
		return true
	}
	var odds float64
	for liars := 0; liars <= min(spare(size), b.Rung); liars++ {
		honest := b.Rung - liars
		drawn := ways(spare(size), liars) * ways(size-spare(size), honest) / ways(size, b.Rung)
		for fooled := max(0, b.agreed()-liars); fooled <= honest; fooled++ {
			odds += drawn * ways(honest, fooled) * math.Pow(0.05, float64(fooled)) * math.Pow(0.95, float64(honest-fooled))
		}
	}
	return odds <= risk
}

// ways counts the ways to choose k of n.
func ways(n, k int) float64 {
	count := 1.0
	for i := range k {
		count *= float64(n-i) / float64(i+1)
	}
	return count
}
