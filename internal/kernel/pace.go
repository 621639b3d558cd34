package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// Questions are paid for as they are asked, and then any number may wait on disk: behind one answer, in a window,
// in quarantine, or for a site. All of them may be able to go on at once. So what has waited is taken up only as fast
// as a [throttle.Throttle] allows, by the same prices, and in equal turns: see turns.go, [Kernel.Resume] and [Kernel.Rehear].
const (
	leastWork = 120 * time.Microsecond // for one question
	mostWork  = 1 << 14 * leastWork    // in a block, of each kind that no throttle paces

	heldByteWork = 20 * time.Nanosecond // to read a question's terms again
	gapWork      = 5 * time.Microsecond
)

// A pace is what the present block may use, and has used.
type pace struct {
	settling shift           // along dockets: accepting, reviewing and ending
	waking   shift           // bringing questions back to be heard
	earned   map[string]work // by owner: see turns.go
	counting work

	wereFound work // all that was earned, which is a guess at the next block's
}

// A shift is one block's work under one throttle.
type shift struct {
	allowed, spent work
	until          work // what is spent when the present turn ends
}

func (s *shift) over() bool { return s.spent >= s.until }

// shareAmong divides what is left. It rounds up, so that each gets somewhere if anything is left.
func (s *shift) shareAmong(turns int) work {
	return (max(s.allowed-s.spent, 0) + work(turns) - 1) / work(turns)
}

// withHalf gives a job half of what is left of the present turn, so that it cannot starve those after it.
func (s *shift) withHalf(job func() (unfinished bool)) bool {
	defer func(until work) { s.until = until }(s.until)
	s.until -= max(s.until-s.spent, 0) / 2
	return job()
}

// beginPace leaves half of the time for settling to the turns, with which a block ends.
func (k *Kernel) beginPace(log throttle.Log) {
	settling, waking := work(k.state.Settling.Begin(log)), work(k.state.Waking.Begin(log))
	clear(k.pace.earned)
	k.pace = pace{settling: shift{allowed: settling, until: settling / 2}, waking: shift{allowed: waking}, earned: k.pace.earned}
}

func (k *Kernel) endPace() {
	k.state.Settling.Spend(k.state.Now.Height, time.Duration(k.pace.settling.spent))
	k.state.Waking.Spend(k.state.Now.Height, time.Duration(k.pace.waking.spent))
}

// earn follows the finding of a question's first answer.
func (p *pace) earn(q *Question) {
	p.earned[q.state.Record.Owner] += q.work()
	p.wereFound += q.work()
}

type work time.Duration

func (w work) over() bool { return w >= work(mostWork) }

// questions returns the most that so much time can begin on.
func (w work) questions() int { return int(max(w, 0)/work(leastWork)) + 1 }

// work is the price of taking a question up.
func (q *Question) work() work {
	return work(max(q.asked.Template().Work.Question+time.Duration(q.state.Size)*heldByteWork, leastWork))
}

// A question's price cannot allow for its votes. Its application's own site can make every seat's vote long
// and different, and each question on a hearing has a count and a record of its own. These price one look at that.
const (
	voteByteWork = 2 * time.Nanosecond
	pairWork     = 5 * time.Nanosecond    // for each two votes
	dividedWork  = 40 * time.Nanosecond   // and again if no answer has half, since all of them are then compared
	freeCount    = 100 * time.Microsecond // far more than is usual
)

// Ration is a move: it charges each question on a hearing that is costly to count, and sets aside those after the first whose
// applications cannot pay yet. No move takes them until a later Ration.
//
// Nobody is charged for votes that may be liars'. Once the block has done its share of that work, Ration sets aside
// the rest of a hearing, from any question after the first that needs more, and reports that it has.
// That is not their fault, so the time since the last look uses up none of their patience.
//
// The questions take turns at being first, or those that stay undecided would use up either ration at every look.
func (k *Kernel) Ration(h *Hearing, looked certificate.Clock) (paced bool) {
	honest := max(len(h.state.Record.Votes)-ballot.Liars(h.Validators()), 0)
	pairs := time.Duration(honest * len(h.state.Record.Votes))
	var lenders []*Question
	for i, q := range h.byTurn() {
		var price, unpaid time.Duration
		if !paced { // Pricing is work too.
			price, unpaid = q.votesWork()
			if unpaid > freeCount && q.borrow(&lenders) {
				unpaid = min(unpaid, h.priceUnruled())
			}
			unpaid += h.earlierWork()
			paced = i > 0 && unpaid > freeCount && k.pace.counting.over()
		}
		q.aside = paced && !k.Held(q)
		if paced {
			q.excuse(k.state.Now.Clock - max(looked, q.state.Record.Began().Clock))
			continue
		}
		switch {
		case price+pairs*dividedWork <= freeCount || k.Held(q):
		case !k.host.Books.PayCount(&q.state.Record, price):
			q.aside = i > 0
		case 2*q.Tally().Agreed.Len() <= q.Tally().Revealed:
			k.host.Books.PayCount(&q.state.Record, pairs*dividedWork)
		}
		if q.aside {
			continue
		}
		q.state.Turn = k.state.Now.Height
		if unpaid > freeCount && !k.Held(q) {
			k.pace.counting += work(unpaid)
		}
	}
	return paced
}

// mostLenders is how many different kinds of terms share their rulings on one hearing.
const mostLenders = 16

// borrow has a question take its rulings from an earlier one under like terms, and reports whether it has. If not, it may lend its own.
func (q *Question) borrow(lenders *[]*Question) bool {
	if q.state.Passed != nil {
		return false
	}
	if slices.ContainsFunc(*lenders, func(from *Question) bool { return q.counting().Borrow(&from.counting().Counter) }) {
		return true
	}
	if len(*lenders) < mostLenders {
		*lenders = append(*lenders, q)
	}
	return false
}

// priceUnruled returns the price of a hearing's votes for a question that need not rule on them.
func (h *Hearing) priceUnruled() (price time.Duration) {
	for _, vote := range h.state.Record.Votes {
		price += time.Duration(len(vote))*voteByteWork + time.Duration(len(h.state.Record.Votes))*pairWork
	}
	return price
}

// byTurn returns a hearing's questions, and first those that have gone longest without a turn.
func (h *Hearing) byTurn() []*Question {
	earlier := func(a, b *Question) int { return cmp.Compare(a.state.Turn, b.state.Turn) }
	if slices.IsSortedFunc(h.waiting, earlier) {
		return h.waiting
	}
	return slices.SortedStableFunc(slices.Values(h.waiting), earlier)
}

// votesWork prices the count of a hearing for one question: what its application pays for, and what nobody does.
func (q *Question) votesWork() (paid, unpaid time.Duration) {
	h, liars := &q.hearing.state.Record, ballot.Liars(q.hearing.Validators())
	if q.state.Passed == nil && len(h.Votes) <= liars {
		return 0, q.priceNewVotes(h)
	}
	if q.state.Passed == nil {
		return q.priceVotes(h, liars)
	}
	if q.recount == nil {
		q.priceRecount(q.state.Passed.Hearing)
	}
	return 0, *q.recount
}

// earlierWork prices the count of the split that a hearing follows, which each of its questions makes too.
func (h *Hearing) earlierWork() (price time.Duration) {
	if r := h.state.Record.Earlier; r != nil {
		for _, vote := range r.Votes {
			price += time.Duration(len(vote))*(voteByteWork+contract.CheckedByteWork) + time.Duration(len(r.Votes))*dividedWork
		}
	}
	return price
}

// priceNewVotes returns the price of all of a hearing's votes, and looks only at those that it has not seen.
func (q *Question) priceNewVotes(h *certificate.Hearing) time.Duration {
	for ; q.priced < len(h.Votes); q.priced++ {
		q.price += q.priceVote(h.Votes[q.priced], h.Said(q.asked.Template())[q.priced])
	}
	return q.price + time.Duration(q.priced*q.priced)*pairWork
}

func (q *Question) priceVote(packed record.Vote, said certificate.Said) time.Duration {
	return q.asked.VoteWork(said.Vote) + time.Duration(len(packed))*voteByteWork
}

// priceVotes leaves so many of the costliest votes unpaid. Liars can make theirs as costly as any, and must not use up an application's ration.
func (q *Question) priceVotes(h *certificate.Hearing, liars int) (paid, unpaid time.Duration) {
	prices := make([]time.Duration, len(h.Votes))
	for i, vote := range h.Said(q.asked.Template()) {
		prices[i] = q.priceVote(h.Votes[i], vote) + time.Duration(len(h.Votes))*pairWork
	}
	slices.Sort(prices)
	for i, price := range prices {
		if i < len(prices)-liars {
			paid += price
		} else {
			unpaid += price
		}
	}
	return paid, unpaid
}

// priceRecount prices the votes of a hearing that has passed, which are unpacked and counted once more when their texts have been weighed.
func (q *Question) priceRecount(passed *certificate.Hearing) {
	_, price := q.priceVotes(passed, len(passed.Votes))
	for _, vote := range passed.Votes {
		price += time.Duration(len(vote)) * contract.CheckedByteWork
	}
	q.recount = &price
}

// excuse keeps a wait from using up a question's patience, but not for ever.
func (q *Question) excuse(wait certificate.Clock) {
	q.state.KeptWaiting += max(min(wait, mostQueued-q.state.KeptWaiting), 0)
}

// Aside reports whether the last Ration of its hearing set a question aside.
func (q *Question) Aside() bool { return q.aside }
