package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// An appeal whose seats agree with the old answer may yet have read a correction: of a [contract.Figure], within its tolerance, or of a
// text that the count leaves aside. The old one gives way only to a sure count that both leaves it and agrees on another.
// Liars cannot reach that, and nor can readings that scatter. Short of it the old answer stands, so no correction that fails can void it.

// A rival is the seats that agree with a count, and side with one other value of a figure.
type rival struct {
	votes []bool
	seats ballot.Set
}

// rivals returns the strongest of each figure of the answer under appeal, among the seats that agree with it.
func (k *Counter) rivals(agreed ballot.Set) (all []rival) {
	weights := k.weights(agreed.Has)
	for f, old := range k.appealed.figures {
		var figures []contract.Figure
		given := map[contract.Figure]int{}
		for i, weight := range weights {
			if own := k.votes[i].figures; weight > 0 && f < len(own) && own[f] != old {
				if given[own[f]] == 0 {
					figures = append(figures, own[f])
				}
				given[own[f]] += weight
			}
		}
		best, most := old, 0
		for _, figure := range figures {
			support := 0
			for _, other := range figures {
				if other.SidesWith(figure, old) {
					support += given[other]
				}
			}
			if support > most {
				best, most = figure, support
			}
		}
		if most == 0 {
			continue
		}
		r := rival{votes: make([]bool, len(k.votes))}
		for i, weight := range weights {
			own := k.votes[i].figures
			r.votes[i] = weight > 0 && f < len(own) && own[f].SidesWith(best, old)
		}
		r.seats = ballot.SetOf(len(k.h.Seats), func(seat int) bool { return agreed.Has(seat) && r.votes[k.h.Seats[seat].Vote-1] })
		all = append(all, r)
	}
	return all
}

// corrected counts an appeal that upholds its answer again, among those who side with a rival, and takes that count if it is sure.
func (k *Counter) corrected(t Tally) Tally {
	defer func() { k.among = nil }()
	var rivals []ballot.Set
	for _, r := range k.rivals(t.Agreed) {
		among := k.among
		k.among = map[*position]bool{}
		for i := range k.votes {
			k.among[&k.votes[i]] = r.votes[i] && (among == nil || among[&k.votes[i]])
		}
		weights := k.weights(func(seat int) bool { return k.among[k.voteOf(seat)] })
		if slices.Max(weights) > 0 && k.hold(k.appealed, r.seats, true).Verdict == Passed {
			if other := k.around(k.median(weights)); other.Verdict == Passed {
				t = k.dated(other, weights)
				continue
			}
		}
		k.among, rivals = among, append(rivals, r.seats)
	}
	t.rivals = rivals
	return t
}

// median returns the middle one of the votes that have any weight.
func (k *Counter) median(weights []int) *position {
	var votes []*position
	var answers []contract.Answer
	for i, weight := range weights {
		if weight > 0 {
			votes, answers = append(votes, &k.votes[i]), append(answers, k.votes[i].answer)
		}
	}
	return votes[k.asCase.Median(answers, slices.DeleteFunc(slices.Clone(weights), func(weight int) bool { return weight == 0 }))]
}

// awaitCorrection holds a count open while the missing could give a rival a sure count. Liars need no model, and could
// otherwise keep the old figure by answering first. It only delays: the count is taken if the hearing is given up.
func (k *Counter) awaitCorrection(t Tally) Tally {
	for _, rival := range t.rivals {
		against := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return k.h.Seats[seat].Vote > 0 && !rival.Has(seat) })
		if t.Revealed < k.roster.Size() && !k.roster.blocks(against, k.ladders) {
			t.Count, t.Hopeless, t.Stands = Count{Agreed: larger(against, rival), Upholds: t.Upholds}, false, true
			t.NeedsSure, t.Needs = true, k.ladders.Sure.From(k.leastSeats())
			break
		}
	}
	return t
}

// blocks reports whether the seats against a correction are a sure count themselves, or leave too few for one.
func (r *Roster) blocks(against ballot.Set, ladders *ballot.Ladders) bool {
	return reaches(against, ladders.Sure) || r.Size()-against.Len() < ladders.Sure.Top().Bar
}

// OldText stands among the seats whose texts are offered for the text of the answer under appeal. It is always the first.
const OldText = -1

// Worded returns the answer that stands, if it has a text that a model compares.
func (q *Question) Worded() []byte {
	if outcome := q.Outcome(); outcome != nil && (outcome.wording() != nil || outcome.Reworded) {
		return outcome.Answer
	}
	return nil
}

// bearsOutOld reports whether a round that has passed upholds the answer under appeal, or only corrects a figure of one that has a text.
func (k *Counter) bearsOutOld(r *Round) bool {
	if r.Count.Upholds || k.q.Worded() == nil || k.appealed.early {
		return r.Count.Upholds
	}
	k.weights(r.Count.Agreed.Has)
	return k.equivalent(k.voteOf(r.Count.Leader), k.appealed) && k.hold(k.appealed, k.agreeing(k.appealed), r.Count.Sure).Verdict == Passed
}

// WeighsOldText reports whether a round has put the text of the answer under appeal to its seats.
func (r *Round) WeighsOldText() bool {
	return len(r.Wordings) > 0 && r.Wordings[0].Hearing.Offered[0] == OldText
}

// offerAgainstOld is [Counter.NextOffer] for a round that bears out the old answer. Unless its seats have used the old
// words, the old text is put to them. If that does not pass, their own are offered beside it.
func (k *Counter) offerAgainstOld(r *Round) []int {
	c, old, n := k.asCase, k.appealed, len(r.Wordings)
	if k.q.Worded() == nil || old.early || n > mostOffers || n > 0 && (r.Wordings[n-1].Count.Upholds || r.wording() != nil) {
		return nil
	}
	differs := make([]bool, 1+len(k.weights(r.Count.Agreed.Has)))
	for i := range k.votes {
		own := k.votes[i].answer // which is the old one, if it found nothing
		differs[1+i] = !c.SameWords(old.answer, own) || !c.SameFinds(old.answer, own)
	}
	same := ballot.SetOf(len(k.h.Seats), func(seat int) bool { return r.Count.Agreed.Has(seat) && !differs[k.h.Seats[seat].Vote] })
	if k.roster.blocks(same, k.ladders) || k.hold(old, same, r.Count.Sure).Verdict == Passed {
		return nil
	}
	offer, base := []int{OldText}, old
	if !r.Count.Upholds {
		base = k.voteOf(r.Count.Leader)
	}
	if n == 0 {
		return offer
	}
	for seat := range r.Count.Agreed.All {
		if len(offer) <= n*mostOffered && !same.Has(seat) && base.fits(c, k.voteOf(seat).answer) {
			offer = append(offer, seat)
		}
	}
	if offered := (n - 1) * mostOffered; len(offer) > 1+offered {
		return slices.Delete(offer, 1, 1+offered)
	}
	return nil
}

// tallyAgainstOld is [TallyWordings] where the old text is the first. A seat that accepts that has read no correction, whatever else it accepts.
func tallyAgainstOld(h *Hearing, roster *Roster, ladders *ballot.Ladders) (best Tally) {
	for bit, author := range h.Offered {
		t := Tally{Count: Count{Leader: max(author, 0)}, Ladders: ladders}
		t.Agreed = ballot.SetOf(len(h.Seats), func(i int) bool { return h.Seats[i].Vote > 0 && h.Vote(i)[0]&(1|1<<bit) == 1<<bit })
		t.weigh(h, roster, 0, true)
		if author == OldText && roster.blocks(t.Agreed, ladders) {
			t.Upholds, t.Hopeless = true, true
			return t
		}
		if t.Verdict == Passed {
			return t
		}
		if bit == 0 || t.Agreed.Len() > best.Agreed.Len() {
			best = t
		}
	}
	return best
}

// reword has a round find the answer under appeal, with the text that has displaced its own. No sure count has given other figures, so it keeps the old ones.
func (k *Counter) reword(r *Round) error {
	old := k.q.Outcome()
	answer, _ := k.asCase.Template().ParseResult(old.Answer) // it was accepted
	answer, _ = k.asCase.Template().WithTextOf(answer, r.Hearing.answer(k.asCase, r.Author()))
	found := positionOf(k.asCase, answer)
	r.Count.Upholds, r.Reworded = false, true
	r.Answer, r.Ranges, r.Ruling, r.Doubt = k.asCase.Resolve(answer).JSON(), old.Ranges, found.ruling, old.Doubt
	return found.failure
}
