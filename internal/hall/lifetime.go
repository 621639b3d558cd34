package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// lifetime is how long a question's ballots may take in all. Rounds and
// deadlines bound that too, but they multiply, and both stretch under load.
func (h *Hall) lifetime(q *Question) Clock {
	const readings = 25
	judging := max(3*(h.cfg.OutageLimit+q.quiet()), readings*q.contract.template.Unhurried.Typical)
	return judging + max(h.appealWindow(q)*Clock(h.cfg.MaxAppeals), h.inWindows(q))
}

// lastTry is the age past which a question that divides validators gets no new leader.
func (h *Hall) lastTry() Clock { return h.cfg.OutageLimit * 4 / 3 }

// wornOut reports whether a question has had too many proposals turned down.
// Where opinion is about even, those who do not lead are a majority against
// whoever does, so every proposal can fall and no ballot ever split.
//
// Liars can feign a marginal round, and make their own proposals fall. So that
// they cannot wear a claim out, more leaders must have fallen than could be lying.
func (h *Hall) wornOut(q *Question) bool {
	const most = 6
	turnedDown, fallen := q.roundsEnded(Marginal), map[record.Validator]bool{}
	for _, r := range q.Rounds {
		if r.End == Rejected || r.End == Overturned {
			turnedDown, fallen[r.Leader] = turnedDown+1, true
		}
	}
	return h.cfg.Rules.Climb && turnedDown >= most && len(fallen) > ballot.Liars(h.validators()) && h.age(q) >= h.lastTry()
}

// votedDown reports whether most validators have backed a proposal that fell, which
// liars could not arrange on a clear claim. Where honest opinion is about even, a fifth
// who vote against everything make every proposal fall, and none split.
func (h *Hall) votedDown(q *Question) bool {
	const most = 4
	if !h.cfg.Rules.Climb || h.age(q) < h.lastTry() {
		return false
	}
	falls, backers := 0, map[record.Validator]bool{}
	for _, r := range q.Rounds {
		for _, b := range r.Ballots {
			// Pages that move may yet rest. But liars blame them too, so it takes nearly all.
			if _, differs, moved := b.votes(); b.Verdict != ballot.Fell || moved > 2*differs {
				continue
			}
			falls++
			for _, seat := range b.Seats {
				if seat.Vote == record.Agree {
					backers[seat.Validator] = true
				}
			}
		}
	}
	return falls >= most && 2*len(backers) > h.validators()
}

// inWindows is how long appellants took to appeal. Each new answer gets new
// windows, and waiting them out must not use up the time for judging.
func (h *Hall) inWindows(q *Question) (waited Clock) {
	for _, r := range q.Rounds {
		opened := r.Accepted
		for _, b := range r.Ballots {
			if b.Kind == AppealBallot {
				waited, opened = waited+min(b.Called.Clock-opened.Clock, h.appealWindow(q)), b.Decided
			}
		}
	}
	return waited
}

// age leaves out the time that a question has waited for its turn, on a
// contract that keeps submission order. That was another question's lifetime.
func (h *Hall) age(q *Question) Clock {
	age := h.At.Clock - q.Asked.Clock
	if q.Status == Accepted && q.asCase.Template().InOrder {
		first := slices.IndexFunc(q.Rounds, func(r *Round) bool { return !r.Accepted.IsZero() })
		age -= q.Accepted.Clock - q.Rounds[first].Ballots[0].Decided.Clock
	}
	return age
}

// outlived ends a ballot's question if its lifetime is over. Where the network
// has not been swamped and validators are not divided, liars may be the cause,
// so a slow log, a window that censors held open, and an outage all earn more.
func (h *Hall) outlived(b *Ballot) bool {
	const steps = 60
	if h.At.Clock-b.asked < 3*h.cfg.OutageLimit {
		return false // nearly always, and without a visit to the question
	}
	q := b.question
	switch age := h.age(q); {
	case !h.cfg.Rules.Climb || age < 3*h.cfg.OutageLimit || age < h.lifetime(q):
		return false
	case b.Kind == AppealBallot && !h.swamped() && age < h.lifetime(q)+h.cfg.OutageLimit/3:
		return false // the outcome came just in time, and an appeal alone should not void it
	case h.Swamped >= q.Asked.Clock:
		h.giveUp(q, record.Busy.String())
	case q.splits() > 0:
		h.giveUp(q, "validators are split on the answer")
	case b.Stalled == 0 && age-h.heldOpen(q) >= max(h.lifetime(q), steps*h.Pace.Step.Typical):
		h.giveUp(q, "no answer was agreed in time")
	default:
		return false
	}
	return true
}

// heldOpen is how far past their windows a question's answers were first appealed.
func (h *Hall) heldOpen(q *Question) (held Clock) {
	for _, r := range q.Rounds {
		if len(r.Appeals) > 0 {
			held += max(r.Appeals[0].Filed.Clock-r.Accepted.Clock-h.appealWindow(q), 0)
		}
	}
	return held
}
