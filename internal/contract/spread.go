package contract

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A spread is what each site reports, beside the answer that a seat has made of them.
//
// A seat's vote serves policies with any thresholds and cover, so it cannot know whether its sites differ in anything that matters.
// On a tie the middle is one site's word, and so may be the middles of two fields, taken together. So the vote carries the
// reports, and each count rules on them for its own policy: see [Case.Choose]. That gives a liar no new power,
// since whatever is chosen is an answer for which it could have voted outright.
type spread struct {
	middle  Answer
	reports []Answer // those that back the middle come first
	backers int
	unheard int // sites that were down to the end
	packed  string
}

const (
	maxReports = 16 // a subject has no more sources
	// maxChoosingWork bounds the price of choosing from one vote, since any liar can fill one with reports.
	maxChoosingWork = time.Millisecond
)

// Vote returns an answer that [Case.Weigh] or [Case.WeighWithout] has made, with the reports if any ruling or payment could turn on them.
// unheard counts the sites that it does without. It is the zero value if it cannot do without them after all.
func (c *Case) Vote(answer Answer, reports []Answer, backing []int, unheard int) Answer {
	t := c.template
	answer, err := t.adopt(answer)
	if err != nil || answer.Inconclusive() != "" {
		return answer
	}
	var backers, others []Answer
	for i, report := range reports {
		switch report, err := t.adopt(report); {
		case err != nil || report.Inconclusive() != "":
		case slices.Contains(backing, i):
			backers = append(backers, t.beside(answer, report))
		default:
			others = append(others, t.WithoutText(report))
		}
	}
	s := spread{middle: answer, reports: append(backers, others...), backers: len(backers), unheard: unheard}
	otherFinds := slices.ContainsFunc(backers, func(a Answer) bool { return !c.SameFinds(answer, a) })
	if otherFinds || t.measuresText && slices.ContainsFunc(backers, func(a Answer) bool { return !t.SameText(answer, a) }) {
		if vote := withSpread(s.sorted()); !vote.IsZero() {
			return vote
		} else if otherFinds {
			return SourcesConflict
		}
	}
	for i, report := range s.reports {
		s.reports[i] = t.WithoutText(report)
	}
	differing := t.differing(s.reports[:s.backers])
	if unheard == 0 && (differing == nil || len(differing) == 1 && t.rules[differing[0]].spansTies && !t.paysBy(differing[0]) && others == nil) {
		return answer
	}
	if vote := withSpread(s.sorted()); !vote.IsZero() || unheard > 0 {
		return vote
	}
	return answer
}

// VoteAhead is [Case.Vote] for a middle that the unknown sites could not move. Each counts as giving that
// middle, so it is outvoted only by sites that would outvote it whatever those said.
func (c *Case) VoteAhead(answer Answer, reports []Answer, backing []int, unknown int) Answer {
	reports, backing = slices.Clone(reports), slices.Clone(backing)
	for range unknown {
		reports, backing = append(reports, answer), append(backing, len(reports))
	}
	return c.Vote(answer, reports, backing, 0)
}

// sorted makes one vote of the same reports, in whatever order a seat has heard them.
func (s spread) sorted() spread {
	byBytes := func(a, b Answer) int { return cmp.Compare(a.body.packed, b.body.packed) }
	slices.SortFunc(s.reports[:s.backers], byBytes)
	slices.SortFunc(s.reports[s.backers:], byBytes)
	return s
}

// SameText reports whether no expression could tell apart two answers' texts that a model compares.
func (t *Template) SameText(a, b Answer) bool {
	a, b, ok := t.conclusive(a, b)
	for i := 0; ok && i < len(t.rules); i++ {
		ok = !t.rules[i].judged() || a.body.checked.values[i] == b.body.checked.values[i]
	}
	return ok
}

// hasText reports whether a report in a spread has its own.
func hasText(report Answer) bool {
	for i := range report.body.template.rules {
		if report.body.template.rules[i].judged() && report.body.worded.values[i] != nil {
			return true
		}
	}
	return false
}

// beside returns a report that backs an answer, with the answer's own number wherever sites need not agree, or this one is vague.
func (t *Template) beside(answer, report Answer) Answer {
	return t.rewrite(report, func(r *rule, i int, v ref.Val) ref.Val {
		if r.combination != byAgreement || isInterval(v) {
			return answer.body.worded.values[i]
		}
		return v
	})
}

// differing returns the fields that a ruling or a payment may turn on, and in which some reports differ.
func (t *Template) differing(reports []Answer) (fields []int) {
	for i := range t.rules {
		name := t.rules[i].field.name
		if !t.rules[i].judged() && (i == t.began || t.award.reads("answer", name) || t.premature.reads("answer", name) || t.paysBy(i)) && differIn(i, reports) {
			fields = append(fields, i)
		}
	}
	return fields
}

func differIn(field int, reports []Answer) bool {
	return slices.ContainsFunc(reports, func(a Answer) bool {
		return a.body.checked.values[field].Equal(reports[0].body.checked.values[field]) != types.True
	})
}

// spreadMark begins a packed answer that has a spread. The counts of its backers and its unheard follow, and then its middle and each report.
const spreadMark = 0x40

// withSpread returns the middle of a spread as an answer that carries it, or the zero value if that is no vote.
func withSpread(s spread) Answer {
	if all := len(s.reports) + s.unheard; all > maxReports || s.backers > len(s.reports) || 2*s.backers <= all {
		return Answer{}
	}
	packed := []byte{spreadMark, byte(s.backers), byte(s.unheard)}
	for _, a := range append([]Answer{s.middle}, s.reports...) {
		packed = append(binary.AppendUvarint(packed, uint64(len(a.body.packed))), a.body.packed...)
	}
	if len(packed) > MaxAnswer {
		return Answer{}
	}
	body := *s.middle.body
	s.packed, body.spread = string(packed), &s
	return Answer{&body}
}

func (t *Template) unpackSpread(b []byte) (Answer, error) {
	u := unpacker{rest: string(b[1:])}
	s := spread{backers: int(u.take(1)[0]), unheard: int(u.take(1)[0])}
	for u.rest != "" && len(s.reports) <= maxReports {
		packed := u.take(u.count(len(u.rest)))
		if u.failed || packed == "" || packed[0] != 0 {
			return Answer{}, errUnpackable
		}
		a, err := t.Unpack([]byte(packed))
		if err != nil {
			return Answer{}, err
		}
		s.reports = append(s.reports, a)
	}
	if len(s.reports) == 0 {
		return Answer{}, errUnpackable
	}
	s.middle, s.reports = s.reports[0], s.reports[1:]
	if a := withSpread(s); !a.IsZero() && a.body.spread.packed == string(b) {
		return a, nil
	}
	return Answer{}, errUnpackable
}

// Choose returns the answer that a vote gives to this question: its middle, unless most sites' reports would be awarded or paid otherwise.
// It is then one of those reports, whole, but for [Case.keepInDoubt]. If half would be awarded nothing and half something, the sources conflict.
// So they do if it carries their texts, and most of those would change its ruling.
//
// A vote that does without some sites is settled only if most of all the sites have the middle's ruling, whatever those would say.
func (c *Case) Choose(vote Answer) (_ Answer, settled bool) {
	if vote.IsZero() || vote.body.spread == nil {
		return vote, true
	}
	t, s := c.template, vote.body.spread
	middle, err := t.adopt(s.middle)
	reports, texts := make([]Answer, len(s.reports)), []Answer(nil)
	for i := 0; err == nil && i < len(reports); i++ {
		if reports[i], err = t.adopt(s.reports[i]); err == nil && i < s.backers && hasText(reports[i]) {
			texts = append(texts, reports[i])
		}
	}
	switch {
	case err == nil && c.choosingWork(s) <= maxChoosingWork:
	case slices.ContainsFunc(texts, func(a Answer) bool { return !c.SameFinds(middle, a) }):
		return SourcesConflict, true
	default:
		return s.middle, s.unheard == 0
	}
	for i := 0; t.textMatters && i < len(reports); i++ {
		reports[i], _ = t.WithTextOf(reports[i], middle)
	}
	chosen, sites := middle, len(reports)+s.unheard
	if s.unheard == 0 {
		spare := maxChoosingWork - c.choosingWork(s)
		chosen = c.byMostSites(c.worth, middle, reports, s.backers, spare)
		chosen = c.byPayment(chosen, s, reports, spare)
		chosen = c.keepInDoubt(chosen, middle, s, reports, spare)
	} else if 2*c.ruledAlike(middle, reports[:s.backers]) <= sites {
		return middle, false
	}
	if t.Judged() && !t.textMatters && chosen != middle { // No ruling has needed the text.
		chosen, _ = t.WithTextOf(chosen, middle)
	}
	// Seats must agree to the very words that are taken, so no other site's can be put in their place.
	for i, text := range texts {
		texts[i], _ = t.WithTextOf(chosen, text)
	}
	if texts != nil && 2*c.ruledAlike(chosen, texts) <= sites {
		return SourcesConflict, s.unheard == 0
	}
	return chosen, true
}

// ruledAlike counts the reports that have an answer's ruling, under any terms that may turn out to apply.
func (c *Case) ruledAlike(answer Answer, reports []Answer) (n int) {
	ruling, failure := c.Rule(answer)
	earlier := c.Earlier(answer)
	for _, report := range reports {
		if own, err := c.Rule(report); own == ruling && (err == nil) == (failure == nil) && !Clash(earlier, c.Earlier(report)) {
			n++
		}
	}
	return n
}

// notYet is the worth of an answer that is too early. It is less than a denial's, which may close a policy.
const notYet = -1

func (c *Case) worth(a Answer) int64 {
	ruling, _, _ := c.rule(a) // What the contract fails on is awarded nothing.
	if ruling.Notes(NotYet) {
		return notYet
	}
	return ruling.Award
}

// byMostSites keeps the middle from being worth more than most reports are, or less than most of them are that back it.
func (c *Case) byMostSites(worthOf func(Answer) int64, middle Answer, reports []Answer, backers int, spare time.Duration) Answer {
	worths := make([]int64, len(reports))
	for i, report := range reports {
		worths[i] = worthOf(report)
	}
	all, most, own := slices.Sorted(slices.Values(worths)), len(reports)/2+1, worthOf(middle)
	lower, upper := all[len(all)-most], all[most-1]
	backed := slices.Sorted(slices.Values(worths[:backers]))[backers-most]
	due := min(own, lower)
	if !middle.body.bounded { // Bounds say that too few sites vouch for more.
		due = max(due, backed)
	}
	best := slices.Index(worths, backed)
	for i, worth := range worths[:backers] {
		if worths[best] < worth && worth <= due {
			best = i
		}
	}
	chosen := reports[best]
	if due == own {
		chosen = middle
	} else {
		due = worths[best]
	}
	if due == 0 && upper > 0 && (!chosen.body.bounded || c.Reports(chosen)) { // Bounds across a threshold say as much themselves.
		chosen = SourcesConflict
	}
	if chosen == middle || c.inBracket(worthOf, middle, reports, own, spare) {
		return middle
	}
	return chosen
}

// inBracket reports whether sites differ from the middle's worth because they lie on both sides of it in one field. They then outvote
// nothing: with 71, 72 and 74 degrees, the market on 72 to 73 must pay, or none would. Sites that back nothing have counted against
// the middle, so they have their sides too. It looks at as many fields as it has the time to spare for.
func (c *Case) inBracket(worthOf func(Answer) int64, middle Answer, reports []Answer, own int64, spare time.Duration) bool {
	t := c.template
	return slices.ContainsFunc(t.differing(reports), func(field int) bool {
		spare -= 2 * c.TextWork(middle)
		if f := t.rules[field].field; spare < 0 || !f.numeric() && !f.temporal() {
			return false
		}
		given := slices.DeleteFunc(slices.Clone(reports), func(a Answer) bool { return a.body.worded.get(field) == nil })
		order := func(a, b Answer) int {
			return cmp.Compare(asFloat(a.body.checked.values[field]), asFloat(b.body.checked.values[field]))
		}
		movedTo := func(end Answer) int {
			return cmp.Compare(own, worthOf(t.rewrite(middle, func(_ *rule, i int, v ref.Val) ref.Val {
				if i == field {
					return end.body.worded.values[i]
				}
				return v
			})))
		}
		return len(given) > 1 && movedTo(slices.MinFunc(given, order))*movedTo(slices.MaxFunc(given, order)) > 0
	})
}

// ChoosingWork is about the most time that [Case.Choose] takes on some votes. That of so many of the costliest is unpaid:
// liars can make theirs as costly as any, and must not use up an application's ration with them.
func (c *Case) ChoosingWork(votes []Answer, liars int) (paid, unpaid time.Duration) {
	var each []time.Duration
	for _, vote := range votes {
		if !vote.IsZero() && vote.body.spread != nil {
			brackets := 2 * time.Duration(len(c.template.rules)) * c.TextWork(vote)
			work, rewriting := c.choosingWork(vote.body.spread)+brackets, c.template.rewritingWork(vote.body.spread)
			if c.template.paysByAnswer() {
				work, rewriting = work+c.paymentWork(vote.body.spread, len(c.template.rules)), 2*rewriting
			}
			if doubting := c.doubtingWork(vote.body.spread); doubting > 0 {
				work, rewriting = work+doubting, 2*rewriting
			}
			each = append(each, min(work, maxChoosingWork)+rewriting)
		}
	}
	slices.Sort(each)
	for i, work := range each {
		if i < len(each)-liars {
			paid += work
		} else {
			unpaid += work
		}
	}
	return paid, unpaid
}

// CheckedByteWork is the time to check and encode a byte of an answer, if its text is the slowest to normalise.
const CheckedByteWork = 25 * time.Nanosecond

// rewritingWork is the part of choosing that grows with the length of a spread's answers.
func (t *Template) rewritingWork(s *spread) time.Duration {
	middles := 1 // once for the chosen report, and twice for each field that may be a bracket
	for i := range t.rules {
		if f := t.rules[i].field; f.numeric() || f.temporal() {
			middles += 2
		}
	}
	if t.textMatters {
		middles += len(s.reports)
	}
	size, longest, texts := len(s.packed), len(s.middle.body.packed), 0
	for _, report := range s.reports {
		longest = max(longest, len(report.body.packed))
		if hasText(report) {
			texts++
		}
	}
	return time.Duration(size+middles*len(s.middle.body.packed)+texts*longest) * CheckedByteWork
}

// choosingWork is that of ruling on a spread's middle and its reports.
func (c *Case) choosingWork(s *spread) time.Duration {
	work := c.TextWork(s.middle)
	for _, report := range s.reports {
		work += c.TextWork(report)
	}
	if slices.ContainsFunc(s.reports[:s.backers], hasText) { // The chosen one is tried with each text.
		work += c.TextWork(s.dearest(c)) * time.Duration(1+s.backers)
	}
	return work
}

// dearest returns the answer that is the costliest to rule on, of all that could be chosen from a spread.
func (s *spread) dearest(c *Case) Answer {
	return slices.MaxFunc(append([]Answer{s.middle}, s.reports...), func(a, b Answer) int { return cmp.Compare(c.TextWork(a), c.TextWork(b)) })
}

// Beginnings returns the earliest and the latest that a vote's incident began, by the middle of its sites.
// They are that of the answer chosen from it, unless the sites divide evenly, or some that are unheard could tip them.
func (t *Template) Beginnings(vote, chosen Answer) (earliest, latest int64) {
	own := t.Beginning(chosen)
	if own == 0 || vote.body.spread == nil {
		return own, own
	}
	s := vote.body.spread
	var all []int64
	for _, report := range s.reports {
		all = append(all, t.Beginning(report))
	}
	if slices.Contains(all[:s.backers], 0) {
		return own, own
	}
	// Every backer is left, and they outnumber the unheard, so both middles are among those heard.
	first, last := slices.Min(all[:s.backers]), slices.Max(all[:s.backers])
	all = slices.DeleteFunc(all, func(began int64) bool { return began == 0 })
	slices.Sort(all)
	sites := len(all) + s.unheard
	return min(own, max(first, all[(sites-1)/2-s.unheard])), max(own, min(last, all[sites/2]))
}
