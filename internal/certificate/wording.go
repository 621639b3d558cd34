package certificate

import (
	"slices"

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

// NextOffer returns the seats whose texts a round that has passed should put to a
// hearing, or nil if it has no more to ask.
func (r *Round) NextOffer(t *contract.Template) []int {
	switch {
	case !t.Judged() || r.Count.Upholds || r.wording() != nil || contract.IsInconclusive(r.Hearing.Vote(r.Count.Leader)):
		return nil
	case len(r.Wordings) == 0:
		return []int{r.Count.Leader}
	}
	agreed, offered := slices.Collect(r.Count.Agreed.All), (len(r.Wordings)-1)*mostOffered
	if offered >= len(agreed) || offered > 0 && !t.TextMatters() || len(r.Wordings) > mostOffers {
		return nil
	}
	return agreed[offered:min(len(agreed), offered+mostOffered)]
}

// Taken returns the answer of a round that has passed, before it is resolved. It is the leader's, with the text that passed.
//
// A vote on texts looks at nothing else, so it supplies nothing else. Only an award that weighs a text against a number
// can rule otherwise on the two together. That is not what the count passed, so the lead then goes to
// the best supported answer that the text does fit. If most seats share a beginning, those that have it come first.
func (r *Round) Taken(c *contract.Case) contract.Answer {
	t := c.Template()
	leader, _ := t.Unpack(r.Hearing.Vote(r.Count.Leader)) // both were admitted
	if r.Author() == r.Count.Leader {
		return leader
	}
	author, _ := t.Unpack(r.Hearing.Vote(r.Author()))
	counted, _ := c.Rule(leader)
	fits := func(a contract.Answer) bool {
		ruling, err := c.Rule(a)
		return err == nil && ruling == counted && c.SameWords(a, author)
	}
	if joined := t.WithTextOf(leader, author); fits(joined) {
		return joined
	}
	answers, weights := r.Hearing.Answers(t), make([]int, len(r.Hearing.Votes))
	var all beginnings
	for seat := range r.Count.Agreed.All {
		vote := r.Hearing.Seats[seat].Vote - 1
		weights[vote]++
		all = append(all, t.Beginning(answers[vote]))
	}
	best, most := author, 0
	for i, own := range answers {
		joined, support := t.WithTextOf(own, author), 0
		if weights[i] == 0 || !fits(joined) {
			continue
		}
		if !all.outvote(t.Beginning(own)) {
			support = len(all)
		}
		for j, other := range answers {
			if weights[j] > 0 && c.Alike(own, other) {
				support += weights[j]
			}
		}
		if support > most {
			best, most = joined, support
		}
	}
	return best
}

// Unworded reports whether a round is void, because no text passed and the contract cannot do without.
func (r *Round) Unworded(t *contract.Template) bool {
	return t.TextMatters() && len(r.Wordings) > 0 && r.wording() == nil
}

// TallyWordings counts a hearing on wordings: for the first text that passes, or else for the best liked.
func TallyWordings(q *Question, h *Hearing, roster *Roster, t *contract.Template) (best Tally) {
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
