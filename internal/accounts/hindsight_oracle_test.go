package accounts_test

import (
	"encoding/json"
	"slices"
)

// This works out what docs/POLICIES.md says that a crowded life owes, by trying every choice of its true losses.
// It takes from the books only when each version of the terms was in force, and its params.

// A wording is one version of the terms, as one edition has it.
type wording struct {
	from, until                                 int64 // in Unix milliseconds
	period                                      int
	Threshold, Payout, Limit, Deductible, Share int64
}

func (p *play) wordings() (all []wording) {
	policy := p.books.Peek("p")
	for moves := range len(policy.Moves) + 1 {
		edition, period := policy.Under(policy.Edition(moves)), 0
		for i, span := range edition.Covers(p.books.Template(edition.Template), len(edition.History)) {
			if edition.History[i].State != nil {
				period = i
			}
			if span.From < span.Until {
				w := wording{from: span.From, until: span.Until, period: period, Threshold: 3, Payout: 100, Limit: 1000000, Deductible: 400, Share: 50}
				_ = json.Unmarshal(edition.Params(i), &w)
				all = append(all, w)
			}
		}
	}
	return all
}

// A tab is how far one choice of losses has got.
type tab struct {
	period             int
	total, paid, borne int64 // the last two are of its period
}

// counting adds a loss of some size, by rule 5.
func (t tab) counting(size int, w wording, settle string) tab {
	if w.period != t.period {
		t = tab{period: w.period, total: t.total}
	}
	worth, deductible := int64(size)*w.Payout, int64(0)
	switch settle {
	case "half":
		worth = worth * w.Share / 100
	case "excess":
		worth = max(worth-w.Deductible, 0)
	case "deductible":
		deductible = w.Deductible
	case "both":
		worth, deductible = worth*w.Share/100, w.Deductible*w.Share/100
	}
	borne := min(worth, deductible-t.borne)
	due := max(min(worth-borne, w.Limit-t.paid), 0)
	return tab{t.period, t.total + due, t.paid + due, t.borne + borne}
}

// owedFor returns the most that any choice of some losses comes to, if their true beginnings are known.
func (p *play) owedFor(losses []step) int64 {
	const hours = 72
	wordings := p.wordings()
	var most func(t tab, after int) int64
	most = func(t tab, after int) int64 {
		best := t.total
		for _, first := range losses {
			began := dawn.Add(hour(first.At) - hour(1)/2).UnixMilli()
			for _, w := range wordings {
				if first.At <= after+hours || began < w.from || began >= w.until || int64(first.Size) < w.Threshold {
					continue
				}
				for _, part := range losses { // By rule 4, a later part may count under the first loss's terms.
					if first.At <= part.At && part.At <= first.At+hours && int64(part.Size) >= w.Threshold {
						best = max(best, most(t.counting(part.Size, w, p.Settle), part.At))
					}
				}
			}
		}
		return best
	}
	return most(tab{}, -hours)
}

// owedBetween returns the least and the most that a play must have paid, once every loss has been claimed.
// A payer's invented losses may add to the true ones. A vague date may take from them, and never add.
func (p *play) owedBetween() (least, most int64) {
	if !slices.ContainsFunc(p.losses, func(s step) bool { return s.Width != 0 && s.Feed == "" }) {
		least = p.owedFor(slices.DeleteFunc(slices.Clone(p.losses), func(s step) bool { return s.Feed == "own" }))
	}
	return least, p.owedFor(p.losses)
}
