package contract

import (
	"crypto/sha256"
	"slices"
	"time"

	"cel.dev/cel-go/common/types/ref"
)

// A Provisional is an answer whose ruling notes [AtLeast], with what it was an answer to.
// The note is part of the ruling, or a liar could close the policy by proposing one figure from within honest bounds.
type Provisional struct {
	_        struct{} `cbor:",toarray"`
	Question [32]byte // a digest of the args, and of the params that can bear on a payment
	Answer   []byte
}

// Provisional returns an answer to this question, with its ruling's terms, in a form that can be kept.
func (c *Case) Provisional(ruling Ruling, a Answer) Provisional {
	return Provisional{Question: c.digest(ruling), Answer: c.Resolve(a).JSON()}
}

func (c *Case) digest(ruling Ruling) [32]byte {
	read := usesOf(append(c.template.readers(), c.template.initial...)...).params // Those of the subject cannot be amended.
	return sha256.Sum256(c.args.appendSome(c.Terms(ruling.Terms).params.appendSome(nil, read), allFields))
}

// Refines reports whether an answer differs from a provisional one only in the numbers that were bounds, as far as any
// expression or the beginning can tell. So a second winner, a raised payout, a changed result and mere silence refine nothing.
func (c *Case) Refines(first Provisional, ruling Ruling, a Answer) bool {
	t := c.template
	before, err := t.ParseResult(first.Answer)
	if err != nil || first.Question != c.digest(ruling) {
		return false
	}
	before, a, ok := t.conclusive(before, c.Resolve(a))
	if !ok || c.pastDeadline() && a.body.packed == t.lapsed.body.packed {
		return false
	}
	for i := range t.rules {
		r, was := &t.rules[i], before.body.checked.values[i]
		read := slices.ContainsFunc(t.readers(), func(p *program) bool { return p.reads("answer", r.field.name) })
		if isInterval(was) || !read && i != t.began {
			continue
		}
		if agree, _ := r.agrees(c, was, a.body.checked.values[i]); !agree && !t.isOnlySearched(r) {
			return false
		}
	}
	ruled := *c
	ruled.current = ruling.Terms // Its words are those that count, whatever has been amended since.
	return ruled.SameFinds(before, a)
}

// MayAdd reports whether an answer could earn more than bounds did, which had some award and payment. It can with the same award, if settle.pay read them.
func (c *Case) MayAdd(ruling Ruling, a Answer, award, paid int64) bool {
	return ruling.Award > award || ruling.Award == award && c.template.pay.reads("answer", "") && c.firstPayment(a) > paid
}

// isOnlySearched reports whether a field is a text that a model compares, in which only a ruling looks, and only for stated words.
func (t *Template) isOnlySearched(r *rule) bool {
	return r.judged() && !slices.ContainsFunc(t.readers(), func(p *program) bool {
		return p.reads("answer", r.field.name) && (p != t.award && p != t.premature || !p.onlySearches(r.field.name))
	})
}

// keepInDoubt gives bounds to the answer that was chosen for a sole payment, if the sites leave its award in doubt. A figure would
// close the policy on one site's word. It stays as it is unless the bounds have the same award, and are paid no more.
func (c *Case) keepInDoubt(chosen, middle Answer, s *spread, reports []Answer, spare time.Duration) Answer {
	t := c.template
	if !t.widensTies() || chosen.Inconclusive() != "" || c.doubtingWork(s) > spare {
		return chosen
	}
	ruling, reading, _ := c.rule(chosen)
	if ruling.Award == 0 || ruling.Notes(AtLeast) {
		return chosen
	}
	other, inDoubt := c.mayProveRight(middle, reports, s.backers)
	if !inDoubt {
		return chosen
	}
	widened := t.rewrite(chosen, func(r *rule, i int, v ref.Val) ref.Val {
		if v == nil || other.body.worded.values[i] == nil || !t.mayWiden(i) {
			return v
		}
		low, high := spanOf(v), spanOf(other.body.worded.values[i])
		both := between(low, high)
		if high.first(r.field) < low.first(r.field) {
			both.low, both.over = high.low, high.over
		}
		if high.last(r.field) < low.last(r.field) {
			both.high, both.under = low.high, low.under
		}
		if bounds := r.field.fromInterval(both); bounds != nil {
			return bounds
		}
		return v
	})
	wide, least, err := c.rule(widened)
	if err != nil || !wide.Notes(AtLeast) || wide.Award != ruling.Award || c.firstPaymentOn(wide, least, nil) > c.firstPaymentOn(ruling, reading, nil) {
		return chosen
	}
	return widened
}

// mayWiden reports whether the award reads a field that takes bounds, and in which sites that back each other may differ.
func (t *Template) mayWiden(field int) bool {
	return t.rules[field].field.takesBounds && !t.rules[field].exact() && t.awardReads&(1<<field) != 0
}

// widensTies reports whether [Case.keepInDoubt] can change anything.
func (t *Template) widensTies() bool {
	for i := range t.rules {
		if t.Sole() && t.mayWiden(i) {
			return true
		}
	}
	return false
}

// mayProveRight returns what leaves an award in doubt: the middle's own bounds, or else the greater side of an even tie.
func (c *Case) mayProveRight(middle Answer, reports []Answer, backers int) (_ Answer, found bool) {
	if ruling, _, _ := c.rule(middle); ruling.Notes(AtLeast) {
		return middle, true
	}
	worths := make([]int64, len(reports))
	for i, report := range reports {
		worths[i] = c.worth(report)
	}
	all := slices.Sorted(slices.Values(worths))
	lower, upper := all[(len(all)-1)/2], all[len(all)/2]
	if i := slices.Index(worths[:backers], upper); i >= 0 && lower < upper {
		return reports[i], true
	}
	return Answer{}, false
}

// doubtingWork is about the most time that [Case.keepInDoubt] takes.
func (c *Case) doubtingWork(s *spread) time.Duration {
	t := c.template
	if !t.widensTies() {
		return 0
	}
	overBounds := workOf(t.award, t.premature) + t.boundsWork()
	return c.choosingWork(s) + c.TextWork(s.dearest(c)) + overBounds + 2*(workOf(t.pay)+workOf(t.initial...))
}
