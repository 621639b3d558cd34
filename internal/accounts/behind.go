package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// Some sources give only the greatest of several losses, and a lesser one may count too: two that are each within the hours
// of the greatest can be apart from each other. So a watch cuts the time around its finding at each loss that it knows, and wherever
// other terms apply, and asks about each stretch. A known loss can then hide nothing outside its own stretch.

const (
	// mostSifting bounds the ledger's steps in finding stretches that need no claim, which can grow as the square of
	// its entries. The rest are then all asked about, so a heavy ledger costs its owner claims, and its holder nothing.
	mostSifting = 200_000
	// pairWork is the price of holding one cut against one known loss.
	pairWork = 10 * time.Nanosecond
)

// A stretch is some beginnings, all under the same terms, with the args of a claim that asks about those alone.
type stretch struct {
	contract.Span
	args []byte
}

type stretches []stretch // in order

// from returns the index of the first that lasts until some beginning, or their number.
func (all stretches) from(began int64) int {
	i, _ := slices.BinarySearchFunc(all, began, func(s stretch, began int64) int { return cmp.Compare(s.Last, began) })
	return i
}

// A round asks about each stretch in turn. It goes forward in time, since an earlier loss can lend its terms to a later one, and leaves a feed sooner.
type round struct {
	_           struct{} `cbor:",toarray"`
	Asked, Next int64    // where the stretch of the last claim began, and where the next is to
	HasMore     bool     // it has a further claim before the next rest
}

func (p *pass) claimsBehind(m *member, found prospect) bool {
	if m.hasOpenClaim() {
		return false
	}
	isNew, next := m.Behind.widen(found.sought, found.incident.Tolerance), found.behind.from(m.Round.Next)
	if isNew {
		m.Behind.Misses = 0
	}
	if !m.Round.HasMore || next == len(found.behind) {
		if next = 0; !isNew && !p.hasRested(m.Behind) {
			return false
		}
	}
	s := found.behind[next]
	m.Round = round{Asked: s.First, Next: s.Last + 1, HasMore: next+1 < len(found.behind)}
	return true
}

// lookBehind gives a prospect the stretches in which its finding may hide a loss that the policy's ledger lacks.
func (b *Books) lookBehind(c *Contract, ask *Ask, answer contract.Answer, p *prospect) {
	asCase, template := ask.Case, ask.Case.Template()
	hidden, began := asCase.Behind(answer), template.Span(answer)
	if p.work += hidden.Work; len(hidden.Rulings) == 0 {
		return
	}
	greatest := ledger.Finding{Lo: began.First, Hi: began.Last, Values: map[int]ledger.Value{}, Judges: b.Peek(c.ID).judges(ask)}
	for _, r := range hidden.Rulings {
		worth, _ := asCase.Worth(r, answer) // Terms that fail leave it worth nothing.
		greatest.Values[r.Terms], p.work = ledger.Value{Award: r.Award, Worth: worth}, p.work+template.Work.Settle
	}
	o := b.outlookOf(c, hidden.Span)
	defer func() { p.work += o.work() }()
	o.Suppose(o.EntriesOf(greatest)) // The finding has claims and rests of its own, which these must not get around.

	known := o.Near(hidden.First, hidden.Last)
	now, cuts := asCase.LastBeginningBy(time.UnixMilli(b.Now.Unix)), o.cuts(template, hidden, began, known)
	p.work += time.Duration(len(cuts)*len(known)) * pairWork
	p.sought = contract.Span{First: min(began.First, now), Last: min(began.First, now)}
	for i := 0; i+1 < len(cuts); i++ {
		s := contract.Span{First: cuts[i], Last: cuts[i+1] - 1}
		if greatest.Lo, greatest.Hi = s.First, s.First; o.Steps() < mostSifting && !slices.ContainsFunc(o.EntriesOf(greatest), o.mayBeHidden) {
			continue
		}
		if s.First <= now {
			p.behind = append(p.behind, stretch{s, template.SpanArgs(asCase.MomentOf(s.First), asCase.MomentOf(s.Last+1))})
		}
		for _, start := range o.freshStarts(s, known) {
			if start <= now {
				p.sought.Last = max(p.sought.Last, start)
			} else {
				p.changesBy(asCase.MomentOf(start))
			}
		}
	}
}

// cuts returns, in order, where each stretch begins, and where the last is over.
func (o *outlook) cuts(template *contract.Template, hidden contract.Hidden, finding contract.Span, known []ledger.Entry) []int64 {
	cuts := append(slices.Clone(hidden.Edges), hidden.First, hidden.Last+1, finding.First-o.tolerance, finding.Last+o.tolerance+1)
	if finding.First < finding.Last && !finding.Vague() { // It is dated by a day, and a loss of the next may lie in the same span.
		cuts = append(cuts, finding.First, finding.Last+1)
		for midnight := finding.Last - finding.Last%secondsADay; midnight > finding.First; midnight -= secondsADay {
			cuts = append(cuts, midnight)
		}
	}
	for _, e := range known {
		for _, edge := range []int64{e.Lo - o.within, e.Hi + o.within + 1} { // Its hours may begin or end within another's tolerance.
			if slices.ContainsFunc(known, func(other ledger.Entry) bool { return other.Lo-o.tolerance < edge && edge <= other.Hi+o.tolerance }) {
				cuts = append(cuts, edge)
			}
		}
		if e.Joined { // It ends with a later part, which may have no entry of its own.
			e.Lo = e.Hi
		}
		cuts = append(cuts, e.Lo-o.tolerance, e.Hi+o.tolerance+1)
		lendsAcross := func(edge int64) bool { return e.Lo < edge && edge <= e.Lo+o.within }
		if !e.Joined && slices.ContainsFunc(hidden.Edges, lendsAcross) {
			cuts = append(cuts, e.Lo+o.within+1)
		}
	}
	for i, cut := range cuts {
		cuts[i] = template.RoundUp(min(max(cut, hidden.First), hidden.Last+1))
	}
	slices.Sort(cuts)
	return slices.Compact(cuts)
}

// mayBeHidden takes an entry for a loss at the start of a stretch. A question about a known loss's own time would only find
// that loss again, unless it is dated so vaguely that others may be dated within it.
func (o *outlook) mayBeHidden(e ledger.Entry) bool {
	return o.lacks(e) && !o.has(e, func(known ledger.Entry) bool {
		own := contract.Span{First: known.Lo, Last: known.Hi}
		return !known.Joined && !own.Vague() && own.Holds(contract.Span{First: e.Hi, Last: e.Hi}, o.tolerance)
	})
}

// freshStarts returns the times from which a stretch is worth asking about without a rest: its start, and
// where the hours of a known loss are over, since a new loss would then be paid in full.
func (o *outlook) freshStarts(s contract.Span, known []ledger.Entry) []int64 {
	starts := []int64{s.First}
	for _, e := range known {
		if over := e.Hi + o.within + 1; s.First < over && over <= s.Last {
			starts = append(starts, over)
		}
	}
	return starts
}
