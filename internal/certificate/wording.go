package certificate

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// Some text can be compared only by a model, and the count leaves it aside. Once
// the rest of an answer has passed, the same draw says whether the leader's text
// means the same as their own. If it does not, the first seven texts are offered
// together, so lying leaders cannot wear the hearing out one after another.
//
// Liars hold seven seats in a row once in 2,000 draws. So where the answer is
// void without a text, the next seven are offered, and the next.
const (
	mostOffered = 7
	mostOffers  = 3
)

// fits reports whether an answer keeps its ruling when it is given another's text. An award may weigh a text against a number.
func (p *position) fits(c *contract.Case, text contract.Answer) bool {
	joined, ok := c.Template().WithTextOf(p.answer, text)
	return ok && p.sameRuling(new(positionOf(c, joined)))
}

// NextOffer returns the seats whose texts a round that has passed should put to a hearing, or nil
// if it has no more to ask.
func (k *Counter) NextOffer(r *Round) []int {
	if k.bearsOutOld(r) {
		return k.offerAgainstOld(r)
	}
	return r.NextOffer(k.asCase)
}

// NextOffer is [Counter.NextOffer] for a new answer. Each text fits the leader's answer. Where the ruling could tell, a bar of them do.
func (r *Round) NextOffer(c *contract.Case) []int {
	t, h := c.Template(), r.Hearing
	switch {
	case !t.Judged() || r.wording() != nil || h.answer(c, r.Count.Leader).Inconclusive() != "":
		return nil
	case len(r.Wordings) == 0:
		return []int{r.Count.Leader}
	case len(r.Wordings) > mostOffers, len(r.Wordings) > 1 && !t.TextMatters():
		return nil
	}
	var offer []int
	leader, offered := positionOf(c, h.answer(c, r.Count.Leader)), (len(r.Wordings)-1)*mostOffered
	for seat := range r.Count.Agreed.All {
		if len(offer) < offered+mostOffered && leader.fits(c, h.answer(c, seat)) {
			offer = append(offer, seat)
		}
	}
	if len(offer) <= offered {
		return nil
	}
	return offer[offered:]
}

// Taken returns the answer of a round that has passed, before it is resolved. It is the
// leader's, with the text that passed. A vote on texts looks at nothing else, so it supplies nothing else.
func (r *Round) Taken(c *contract.Case) contract.Answer {
	if r.Reworded {
		taken, _ := c.Template().ParseResult(r.Answer) // it was accepted
		return taken
	}
	taken := r.Hearing.answer(c, r.Count.Leader)
	if r.Author() != r.Count.Leader {
		taken, _ = c.Template().WithTextOf(taken, r.Hearing.answer(c, r.Author())) // it fits, since it was offered
	}
	return taken
}

// Unworded reports whether a round is void, because no text passed and the contract cannot do without.
func (r *Round) Unworded(t *contract.Template) bool {
	return t.TextMatters() && !r.WeighsOldText() && len(r.Wordings) > 0 && r.wording() == nil
}

// TallyWordings counts a hearing on wordings: for the first text that passes, or else for the best liked.
func TallyWordings(q *Question, h *Hearing, roster *Roster, t *contract.Template) (best Tally) {
	if h.Offered[0] == OldText {
		return tallyAgainstOld(h, roster, roster.Ladders(h, t, q, q.Stage()))
	}
	for bit, author := range h.Offered {
		tally := Tally{Ladders: roster.Ladders(h, t, q, q.Stage())}
		tally.Leader = author
		tally.Agreed = ballot.SetOf(len(h.Seats), func(i int) bool { return h.Seats[i].Vote > 0 && h.Vote(i)[0]>>bit&1 == 1 })
		tally.weigh(h, roster, 0, t.TextMatters())
		if tally.Verdict == Passed {
			return tally
		}
		if bit == 0 || tally.Agreed.Len() > best.Agreed.Len() {
			best = tally
		}
	}
	return best
}
