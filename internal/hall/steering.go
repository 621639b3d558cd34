package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// steerBallots moves on every ballot that has news or a deadline, oldest
// first. Steering chooses when to wait, close and climb. It never chooses a
// verdict for or against: only revealed votes and the ladder's bars do.
func (h *Hall) steerBallots() {
	for i := 0; i < len(h.live); i++ { // a verdict may call more ballots
		if i%warmAtOnce == 0 {
			h.warmSteering(h.live[i:min(i+warmAtOnce, len(h.live))])
		}
		if b := h.live[i]; b.Verdict == ballot.Open && !h.outlived(b) && b.wakes(h.At.Clock) {
			h.steer(b)
			b.touched, b.alarm = false, h.alarmFor(b)
		}
	}
	h.live = slices.DeleteFunc(h.live, func(b *Ballot) bool { return b.Verdict != ballot.Open })
}

func (b *Ballot) wakes(now Clock) bool { return b.touched || b.alarm != 0 && b.alarm <= now }

func (h *Hall) steer(b *Ballot) {
	h.seat(b)
	if b.round.Proposal == nil {
		h.awaitProposal(b)
		return
	}
	if len(b.Seats) == 0 || h.decide(b) {
		return
	}
	if h.expire(b); b.Verdict != ballot.Open {
		return
	}
	if !h.cfg.Rules.Climb {
		h.steerPlain(b)
		return
	}
	h.noteOutrun(b)
	h.hasten(b)
	tally := h.count(b)
	everyone := len(b.Seats) == b.Ladder.Top().Seats
	switch {
	case everyone && b.splits(tally):
		h.conclude(b, ballot.Split, len(b.Seats))
	case everyone && tally.Count().Expected() == 0 && h.deserted(b):
		h.conclude(b, ballot.Lapsed, 0)
	case everyone && tally.Count().Expected() == 0:
		h.stall(b)
	case !everyone:
		h.widen(b, tally)
	}
	if len(tally) < len(b.Seats) {
		tally = h.count(b)
	}
	if b.Verdict == ballot.Open && h.mayClose(b, tally) {
		h.closeCommitments(b)
	}
}

// splits reports whether a ballot that has asked everyone should stop waiting.
func (b *Ballot) splits(tally ballot.Tally) bool {
	deadlocked := b.Ladder.Deadlocked(tally, ballot.Liars(b.Draw.validators()))
	if b.Kind == AppealBallot {
		return b.appealSplits(tally, deadlocked)
	}
	return deadlocked
}

// steerPlain waits for every commitment and then for every reveal, each until
// its deadline, and only then counts.
func (h *Hall) steerPlain(b *Ballot) {
	switch count := h.count(b).Count(); {
	case count[ballot.Awaited] > 0:
	case !slices.ContainsFunc(b.Seats, func(s Seat) bool { return s.Closed > 0 }) && count[ballot.Hidden] > 0:
		h.closeCommitments(b)
	case !slices.ContainsFunc(b.Seats, func(s Seat) bool { return s.Due > 0 }):
		verdict, _ := b.Ladder.Decide(h.count(b))
		if verdict == ballot.Open {
			verdict = ballot.Split
		}
		h.conclude(b, verdict, len(b.Seats))
	}
}

// awaitProposal replaces a leader that is late or gone, unless the whole
// committee says that it could not have done better.
func (h *Hall) awaitProposal(b *Ballot) {
	late := h.At.Clock >= b.Due
	// Where validators come and go faster than they read, the next leader would be gone too.
	missing := h.writtenOff(b.round.Leader) && b.Called.Height < h.At.Height && b.question.roundsEnded(LeaderSilent) < 3
	switch {
	case late && h.outage(b):
		h.waitOut(b)
	case late || missing:
		h.noteMissed(b.round.Leader, b.Called.Clock, false)
		h.nextRound(b.question, LeaderSilent, "")
	case len(b.Seats) > 0 && len(b.Seats) < b.Ladder.Top().Seats:
		h.widen(b, h.count(b))
	}
}

// decide concludes a ballot on the reveal that settles it.
func (h *Hall) decide(b *Ballot) bool {
	if !h.cfg.Rules.Climb {
		return false
	}
	tally := h.count(b)
	if wide := h.wide(b); len(wide) < len(b.Ladder) && h.forecast().Divided(tally) {
		// Giving up rungs takes chances away from both sides, and from liars too.
		if h.abandon(b) || h.overtaken(b) {
			return true
		}
		if b.Ladder = wide; len(b.Seats) < wide[0].Seats {
			h.climb(b, wide[0].Seats)
		}
		tally = h.count(b)
	}
	verdict, i := b.Ladder.Decide(tally)
	for verdict == ballot.Passed && i < len(b.Ladder)-1 && !h.spread.spans(b, b.Ladder[i].Seats) {
		// One operator or one model must not decide alone, so this rung is
		// struck out. The last needs no such test: it is most of the network.
		b.Ladder = slices.Clone(b.Ladder)
		b.Ladder[i].Pass = 0
		verdict, i = b.Ladder.Decide(tally)
	}
	if verdict != ballot.Open {
		h.conclude(b, verdict, b.Ladder[i].Seats)
		return true
	}
	return false
}

// wide returns the rungs on which a divided ballot goes on. One that holds up
// its contract asks everyone at once, so that it never has to climb again.
func (h *Hall) wide(b *Ballot) ballot.Ladder {
	if !b.question.holdsUpMany() {
		return b.Ladder.Wide()
	}
	return b.Ladder[len(b.Ladder)-1:]
}

// maxAbandoned bounds the rounds that liars can waste by feigning near dissent.
const maxAbandoned = 4

// abandon gives up a committee, instead of widening it, if its dissenters are
// many and only just disagree. The proposal is then at the edge of what honest
// validators read, perhaps on purpose, and a new leader is far cheaper than
// hundreds of seats that may pass it by luck.
func (h *Hall) abandon(b *Ballot) bool {
	q := b.question
	agree, _, _ := b.votes()
	if b.Kind != CommitteeBallot || !b.round.Accepted.IsZero() || q.roundsEnded(Marginal) >= maxAbandoned || q.splits() >= q.splitsAllowed() {
		return false
	}
	if q.roundsEnded(Marginal) >= maxAbandoned/2 && h.age(q) >= h.lastTry()/2 {
		return false // what time is left is for a ballot that can show a split
	}
	if near, far := b.dissents(len(b.Seats)); near < 2 || 4*near < agree+near+far {
		return false
	}
	h.nextRound(q, Marginal, "")
	return true
}

func (h *Hall) conclude(b *Ballot, verdict ballot.Verdict, rung int) {
	if b.Rung = rung; verdict == ballot.Split && h.unheard(b) {
		verdict, b.Rung = ballot.Lapsed, 0
	}
	h.closeBallot(b, verdict)
	h.noteVotes(b)
	h.onVerdict(b)
}

// widen calls more seats if those already called will probably not do. A wide
// call is first given the chance to speak, or a close count would bring in
// everyone on the strength of a guess.
func (h *Hall) widen(b *Ballot, tally ballot.Tally) {
	if h.forecast().Enough(b.Ladder, tally) {
		return
	}
	newest := tally[b.Newest:].Count()
	if tally.Count()[ballot.Dissented] > 0 && (4*newest.Expected() > len(tally)-b.Newest+3 || h.abandon(b)) {
		return
	}
	h.climb(b, h.nextCall(b, tally))
}

// mayClose reports whether commitments have come in from all who are expected,
// or from enough to decide, or from nearly all in a count too close to call.
func (h *Hall) mayClose(b *Ballot, tally ballot.Tally) bool {
	count := tally.Count()
	return count[ballot.Awaited] == 0 || h.forecast().Covered(b.Ladder, tally) ||
		count[ballot.Dissented] > 0 && 6*count[ballot.Awaited] <= len(tally)-b.Newest
}

// forecast expects seats to fail as often as they lately have.
func (h *Hall) forecast() ballot.Forecast {
	dissent := h.Pace.Dissents.chance()
	return ballot.Forecast{Miss: max(dissent+h.Pace.Withheld.chance(), ballot.UsualMiss), Dissent: dissent, Caution: ballot.Bold}
}

// holdsUpMany reports whether a question has a place on a contract where others
// are waiting, so that a step saved is worth many seats.
func (q *Question) holdsUpMany() bool { return q.Status == Accepted && len(q.contract.Docket) > 8 }
