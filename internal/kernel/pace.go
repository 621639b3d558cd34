package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Questions are paid for as they are asked, and then any number may wait on disk: behind one
// answer, in a window, or for a site. Their asker chooses when all of them can go on. So a block
// takes up only so much of what has waited, by the same prices, and leaves the rest to the next.
const (
	mostTakenUp = 1 << 14 // questions in a block, for each purpose
	leastWork   = 120 * time.Microsecond
	mostWork    = mostTakenUp * leastWork

	heldByteWork = 20 * time.Nanosecond // to read a question's terms again
	gapWork      = 5 * time.Microsecond
)

// spent is what the present block has used.
type spent struct{ admitting, settling, counting work }

type work time.Duration

func (w work) over() bool { return w >= work(mostWork) }
func (w *work) passGap()  { *w += work(gapWork) }

func (w *work) takeUp(q *Question) {
	*w += work(max(q.asked.Template().Work.Question+time.Duration(q.state.Size)*heldByteWork, leastWork))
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
			paced = i > 0 && unpaid > freeCount && k.spent.counting.over()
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
			k.spent.counting += work(unpaid)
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
