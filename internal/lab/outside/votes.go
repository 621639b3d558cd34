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
		for _, round := range votes.Rounds {
			c.expect(Voted, round.fair(), fmt.Sprint("hearing ", round.Number, " broke the rules"), e)
			c.expect(Voted, round.safe(c.epochAt(round.Draw.Height).size()), fmt.Sprint("liars could too easily have passed hearing ", round.Number), e)
			c.checkSeats(round.hearing, round.Decided, e)
			c.Seen["hearings that ended "+round.Verdict]++
		}
		for i, appeal := range votes.Appeals {
			// An appeal needs no verdict only if its answer fell some other way.
			heard[appeal.Request] = result.Status != "final" || votes.heard(i)
			c.Seen["appeals that were "+appeal.Result]++
		}
		if result.Status == "final" {
			c.checkAnswer(&votes, result, e)
			c.checkWindows(&votes, e)
		} else {
			waited := (votes.Ended.Clock - votes.Asked.Clock).Seconds()
			c.expect(RightAnswer, votes.Cause == "disagreement" || votes.Cause == "beginning_in_doubt" || votes.Cause == "fault" && waited >= votes.Limits.PatienceS, "it gave up without cause", e)
		}
	}
	for id, result := range c.results {
		c.expect(Voted, records[id], "no node gave the votes on "+id, result.in)
	}
	return heard
}

// heard reports whether an appeal had a hearing of its own after it was filed, and was decided by it.
func (r *voteRecord) heard(appeal int) bool {
	for _, round := range r.Rounds {
		a := r.Appeals[appeal]
		if round.Appeal == appeal+1 && round.Called.Height >= a.Filed.Height && round.Decided == a.Decided {
			return a.Result != "open"
		}
	}
	return false
}

// checkAnswer wants a final answer to be the last that a count passed, and a payout to have had a sure count.
func (c *checker) checkAnswer(votes *voteRecord, result sight, in *Exchange) {
	last, sure := 0, false
	for i, round := range votes.Rounds {
		switch {
		case round.Verdict == "passed" && !round.Upholds:
			c.expect(Voted, round.Sure || !sure, "an ordinary count displaced a sure one", in)
			last, sure = i+1, round.Sure
		case round.Verdict == "passed":
			sure = sure || round.Sure
		case round.Verdict != "repeated":
			c.expect(AppealsHeard, sure, "final, though an appeal reached no count and no sure count bore the answer out", in)
		}
	}
	stands := last > 0 && last == votes.Standing && votes.Rounds[last-1].Proposal.Answer == result.Answer
	c.expect(Voted, stands, "no count passed this answer, or a later one passed another", in, result.in)
	c.expect(Voted, result.Award == 0 || stands && votes.Rounds[last-1].Sure, "it pays, and had no sure count", in)
}

// checkWindows wants a whole window after the answer last changed, and after each appeal of a side that has another.
func (c *checker) checkWindows(votes *voteRecord, in *Exchange) {
	opened, filed := votes.Accepted.Clock, map[string]int{}
	for _, appeal := range votes.Appeals {
		byParty := appeal.App != "tallyhall:review"
		if byParty {
			filed[appeal.Side]++
		}
		if appeal.Result == "won" || byParty && filed[appeal.Side] < votes.Limits.Appeals {
			opened = max(opened, appeal.Decided.Clock)
		}
	}
	window := c.epochAt(votes.Asked.Height).window
	c.expect(WindowKept, votes.Ended.Clock-opened >= window, fmt.Sprint("final in under ", window), in)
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

// fair reports whether the seats were distinct, each vote was committed before
// any could be opened with it, and a pass had 60% of its rung.
func (h hearing) fair() bool {
	seated, agreed := map[int]bool{}, h.agreed()
	for _, seat := range h.Seats {
		inTurn := h.Called.Height < seat.Committed && seat.Committed <= seat.Closed && seat.Closed < seat.Revealed
		if seated[seat.Validator] || seat.Vote != "" && !inTurn {
			return false
		}
		seated[seat.Validator] = true
	}
	return h.Verdict != "passed" || h.Rung >= min(5, len(h.Seats)) && agreed > 0 && 5*agreed >= 3*h.Rung
}

func (h hearing) agreed() (count int) {
	for i, seat := range h.Seats {
		if i < h.Rung && seat.Vote != "" && seat.Agrees {
			count++
		}
	}
	return count
}

// safe reports whether a hearing that passed before it had asked everyone had as
// many votes as a third of liars, and one honest seat in twenty, give too rarely.
func (h hearing) safe(size int) bool {
	if h.Verdict != "passed" || h.Rung == size {
		return true
	}
	risk, pool, odds := 0.02, size-len(h.Draw.Last), 0.0
	if h.Sure {
		risk = 1e-9
	}
	for liars := 0; liars <= min(spare(size), h.Rung); liars++ {
		honest := h.Rung - liars
		drawn := ways(spare(size), liars) * ways(pool-spare(size), honest) / ways(pool, h.Rung)
		for fooled := max(0, h.agreed()-liars); fooled <= honest; fooled++ {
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
