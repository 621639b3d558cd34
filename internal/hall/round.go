package hall

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	// maxOutages is how many rounds may be lost to an outage before it counts as long.
	maxOutages = 3
	// maxSplits is how many split ballots a question survives, where another
	// leader might do better. Ten lying leaders in a row come once in 60,000.
	maxSplits = 9
	// crowdedDocket is how many waiting outcomes make a contract busy.
	crowdedDocket = 256
)

// begin opens a question that has just reached the log.
func (h *Hall) begin(q *Question) {
	h.Questions[q.ID] = q
	if q.asCase.Template().InOrder {
		q.contract.Line = append(q.contract.Line, q.ID)
	}
	h.drawRound(q)
}

// drawRound starts a round with a fresh leader and committee. It uses the
// newest seal, to save a step, and is keyed by what the application signed,
// so whoever orders the log cannot try out positions. An applicant can still
// try out keys, which is why a payout also needs an audit.
func (h *Hall) drawRound(q *Question) {
	draw := h.newDraw(h.NewestSeal.Height, h.drawnLast(h.NewestSeal.Height))
	draw.Seed = seedFor(h.NewestSeal, q, len(q.Rounds)+1, CommitteeBallot, 0)
	// A leader is trusted with nothing, so it is safe to pass over a few who
	// would only waste the round.
	order := draw.order(min(8, h.validators()-draw.Last.Len()))
	first := slices.IndexFunc(order, h.fitToLead)
	h.startRound(q, order[max(first, 0)], draw, h.At.Clock)
}

func (h *Hall) startRound(q *Question, leader record.Validator, draw Draw, reading Clock) {
	q.Rounds = append(q.Rounds, &Round{Leader: leader, Began: h.At, Reading: reading})
	ladder := h.ladder(q, draw, ballot.OrdinaryRisk)
	if h.cfg.Rules.Climb && !slices.ContainsFunc(q.Rounds, func(r *Round) bool { return r.Proposal != nil }) {
		// The first proposal may fall to three quarters of the first rung. That
		// is quick when a leader errs, and liars can use it only once.
		ladder = slices.Clone(ladder)
		ladder[0].Fall = (3*ladder[0].Seats + 3) / 4
	}
	if h.cfg.Rules.Climb && q.splits() > q.roundsEnded(Marginal) {
		// Validators have split on this question, so a small rung could pass it by luck.
		ladder = ladder.Beyond(2*h.cfg.Committee + 1)
	}
	b := h.callBallot(q, CommitteeBallot, draw, ladder)
	b.Due = h.At.Clock + h.timeToLead(q)
	h.assign(b, Lead, leader)
	h.seat(b)
	h.changed(q)
}

// nextRound ends the present round and, if the question has any left, starts
// another. An answer that was accepted keeps its place on the contract meanwhile.
func (h *Hall) nextRound(q *Question, end RoundEnd, detail string) {
	r := q.round()
	r.End, r.Detail = end, detail
	if end != SourcesMoved && end != Outage {
		h.noteLead(r.Leader, false)
	}
	if end == Overturned || end == SourcesMoved || end == Outage {
		h.refund(r)
	}
	switch {
	case end == Outage && q.outages() >= maxOutages:
		h.giveUp(q, detail)
		return
	case len(q.Rounds) >= h.cfg.MaxRounds, h.wornOut(q), h.votedDown(q):
		h.giveUp(q, q.whyNoRoundSucceeded())
		return
	}
	// The old duties are released only after the new ones are out, so that a
	// validator in both rounds keeps the reading that it has under way.
	defer h.closeRound(r)
	if committee := r.Ballots[0]; end == LeaderSilent && !h.outdated(committee.Draw) {
		for _, seat := range committee.Seats {
			if seat.Trouble == 0 && h.fitToLead(seat.Validator) && !q.ledBy(seat.Validator) {
				// Nothing has been said yet, so the committee stays, and one
				// of them leads with the reading that it has already done.
				h.startRound(q, seat.Validator, committee.Draw, r.Reading)
				return
			}
		}
	}
	h.drawRound(q)
}

// whyNoRoundSucceeded blames the contract if it failed for most leaders. The
// last round alone says little: its leader may have misread, or lied.
func (q *Question) whyNoRoundSucceeded() string {
	leaders, failed, detail := map[record.Validator]bool{}, map[record.Validator]bool{}, ""
	for _, r := range q.Rounds {
		leaders[r.Leader] = true
		if r.End == BadProposal {
			failed[r.Leader], detail = true, r.Detail
		}
	}
	if 2*len(failed) > len(leaders) {
		return "the contract failed: " + detail
	}
	return fmt.Sprintf("no answer was agreed in %d rounds", len(q.Rounds))
}

func (h *Hall) closeRound(r *Round) {
	r.Window = nil
	for _, b := range r.Ballots {
		if b.Verdict == ballot.Open {
			h.closeBallot(b, ballot.Moot)
		}
	}
}

func (q *Question) roundsEnded(end RoundEnd) (n int) {
	for _, r := range q.Rounds {
		if r.End == end {
			n++
		}
	}
	return n
}

// outages leaves out the rounds whose appeals lapsed. Liars could otherwise end
// a claim sooner by withholding than by dissenting.
func (q *Question) outages() int {
	n := q.roundsEnded(Outage)
	for _, r := range q.Rounds {
		if last := r.Ballots[len(r.Ballots)-1]; last.Kind == AppealBallot && last.Verdict == ballot.Lapsed {
			n--
		}
	}
	return n
}

// survivesSplit reports whether a question can afford another leader. Faults must not
// use up its time for that, so waits are left out, and a first split is never too late.
func (h *Hall) survivesSplit(q *Question) bool {
	splits := q.splits()
	return splits == 1 || splits <= q.splitsAllowed() && h.age(q)-q.waited() < h.lastTry()
}

// waited is how long a question's ballots could only wait, before they were decided.
func (q *Question) waited() (waited Clock) {
	for _, r := range q.Rounds {
		for _, b := range r.Ballots {
			if b.Verdict != ballot.Open && b.Stalled > 0 {
				waited += b.Decided.Clock - b.Stalled
			}
		}
	}
	return waited
}

// splitsAllowed is few for a question that holds a place on a busy contract,
// since it makes hundreds wait for each try.
func (q *Question) splitsAllowed() int {
	if q.Status == Accepted && len(q.contract.Docket) > crowdedDocket {
		return 2
	}
	return maxSplits
}

func (q *Question) splits() (n int) {
	split := func(b *Ballot) bool { return b.Kind != AppealBallot && b.Verdict == ballot.Split }
	for _, r := range q.Rounds {
		if r.End == Marginal || slices.ContainsFunc(r.Ballots, split) {
			n++
		}
	}
	return n
}

func (q *Question) ledBy(v record.Validator) bool {
	return slices.ContainsFunc(q.Rounds, func(r *Round) bool { return r.Leader == v })
}
