package certificate

import (
	"math"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A Wording is a hearing on text that only a model can compare. Votes hold no such text. Once the rest of an
// answer has passed, the same draw says whether one agreeing seat's text means the same as their own. If it does
// not, [MostOffered] texts are offered together, so liars cannot wear the hearing out one after another.
// An answer that is upheld has its own text offered first.
//
// Invariant: a result shows only a text that passed, and has none otherwise. No text pays, denies or voids a claim.
type Wording struct {
	_       struct{} `cbor:",toarray"`
	Hearing *Hearing
	Count   Count // its leader is the seat whose text passed
}

const (
	// MostOffered is how many seats' texts one hearing weighs.
	MostOffered = 7
	// OldText stands, among the seats whose texts are offered, for the text of the answer under appeal. It is always the first.
	OldText = -1
)

// Author returns the seat whose words the round found: its leader, unless another's text passed.
func (r *Round) Author() int {
	if w := r.wording(); w != nil {
		return w.Count.Leader
	}
	return r.Count.Leader
}

// firstExplanation returns an author's, or else that of the first agreeing seat that gave one, or nil.
func firstExplanation(accounts []Account, author int, agreed ballot.Set) (e *record.Explanation) {
	first := math.MaxInt
	for _, a := range accounts {
		if a.Seat == author {
			return a.Explanation
		}
		if a.Seat < first && agreed.Has(a.Seat) {
			first, e = a.Seat, a.Explanation
		}
	}
	return e
}

// wording returns the one that passed a seat's text, or nil.
func (r *Round) wording() *Wording {
	if n := len(r.Wordings); n > 0 && r.Wordings[n-1].Count.Verdict == Passed && !r.Wordings[n-1].Count.Upholds {
		return &r.Wordings[n-1]
	}
	return nil
}

// Text returns the answer that a seat has given with its explanation, if that has a text which a model compares.
func (h *Hearing) Text(t *contract.Template, seat int) (_ contract.Answer, given bool) {
	e := h.Explanation(seat)
	if e == nil {
		return contract.Answer{}, false
	}
	answer, err := t.ParseAbridged(e.Wording)
	return answer, err == nil && t.HasText(answer)
}

// withText returns an answer with the text that has passed in a round, or with none.
func (k *Counter) withText(answer contract.Answer, r *Round) contract.Answer {
	t := k.asCase.Template()
	if r.wording() == nil {
		return t.WithoutText(answer)
	}
	text, _ := k.h.Text(t, r.Author()) // It was offered.
	answer, _ = t.WithTextOf(answer, text)
	return answer
}

// NextOffer returns the seats whose texts a round that has passed should put to a hearing, or nil if it has no more to ask.
func (k *Counter) NextOffer(r *Round) []int {
	if !k.asCase.Template().Judged() || len(r.Wordings) > 1 {
		return nil
	}
	k.catchUp()
	isFirst := len(r.Wordings) == 0
	if !isFirst && r.Wordings[0].Count.Verdict == Passed {
		return nil
	}
	return k.texts(r, isFirst)
}

// texts returns all that a round could offer, or only the first.
func (k *Counter) texts(r *Round, onlyFirst bool) (texts []int) {
	t, answer := k.asCase.Template(), k.voteOf(r.Count.Leader)
	if r.Count.Upholds {
		if !t.HasText(k.old.Answer) || k.keepsText(r) {
			return nil
		}
		texts = []int{OldText}
	} else if answer.Answer.Inconclusive() != "" || answer.resolved == contract.TooEarly {
		return nil
	}
	most := len(texts) + MostOffered
	if onlyFirst {
		most = 1
	}
	for seat := range r.Count.Agreed.All {
		if len(texts) == most {
			break
		}
		if _, given := k.h.Text(t, seat); given {
			texts = append(texts, seat)
		}
	}
	return texts
}

// keepsText reports whether the old text has passed by the votes on the subject, which saves the appeal a hearing.
func (k *Counter) keepsText(r *Round) bool {
	votes := k.h.Said(k.asCase.Template())
	keeping := k.h.seats(func(vote int) bool { return votes[vote].KeepsText || !votes[vote].Speaks() })
	bars := k.input.Bars
	bars.Sure = r.Count.Sure
	return bars.Texts(k.h.Revealed(), []ballot.Set{keeping}).State == count.Passed
}

// TallyWordings counts a hearing on wordings, which follows a count that has passed.
//
// The text under appeal, offered alone, has the bars of [Counter.keepsText]. The draw is the same, so liars who reach them now could have then.
// Beside other texts it takes a sure count, and a seat that accepts it has read no correction, whatever else it accepts.
func TallyWordings(q *Question, passed *Count, h *Hearing, roster *Roster, t *contract.Template) count.Tally {
	diverse := func(seats ballot.Set, first int) bool { return roster.diverse(h, seats, first) }
	bars, old := roster.bars(h, t, q, diverse), byte(0)
	if h.WeighsOldText() {
		bars.Sure, old = passed.Sure || len(h.Offered) > 1, 1
	}
	if h.WeighsOldText() && !bars.Sure {
		bars.LeastSeats = q.leastSeats(roster)
	}
	accepting := make([]ballot.Set, len(h.Offered))
	for i := range accepting {
		accepting[i] = h.seats(func(vote int) bool { return h.Votes[vote][0]&(old|1<<i) == 1<<i })
	}
	tally := bars.Texts(h.Revealed(), accepting)
	author := h.Offered[tally.Leader]
	if author == OldText && tally.State == count.Passed {
		tally.State = count.Upheld
	}
	tally.Leader = max(author, 0)
	return tally
}

// WeighsOldText reports whether a hearing is on the text of the answer under appeal.
func (h *Hearing) WeighsOldText() bool { return slices.Contains(h.Offered, OldText) }
