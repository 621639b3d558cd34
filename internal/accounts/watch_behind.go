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
//
// A vaguely dated loss gives no place to cut at. So the watch halves a stretch that holds one, until it has that loss alone.

// mostSifting bounds the ledger's steps in finding losses and stretches that need no claim, which can grow as the square
// of its entries. The rest are then all asked about, so a heavy ledger costs its owner claims, and its holder nothing.
const mostSifting = 200_000

// stretches are spans of beginnings, in order. Each is all under the same terms.
type stretches []contract.Span

// from returns the index of the first that lasts until some beginning, or their number.
func (all stretches) from(began int64) int {
	i, _ := slices.BinarySearchFunc(all, began, func(s contract.Span, began int64) int { return cmp.Compare(s.Last, began) })
	return i
}

// A round asks about each stretch in turn. It goes forward in time, since an earlier loss can lend its terms to a later one, and leaves a feed sooner.
type round struct {
	_           struct{} `cbor:",toarray"`
	Asked, Next int64    // the first beginning that the last claim asked about, and the first that the next is to
	HasMore     bool     // it has a further claim before the next rest
	VagueBefore int64    // a vaguely dated loss began from Next on, and before this. It means nothing once Next has reached it
	AfterVague  int64    // the next beginning after the last at which such a loss was found alone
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
		if !isNew && !p.hasRested(m.Behind) {
			return false
		}
		next, m.Round = 0, round{Next: found.behind[0].First}
	}
	r, s := &m.Round, found.behind[next]
	r.Asked, r.Next = max(s.First, r.Next), s.Last+1
	if r.Asked < r.VagueBefore && r.VagueBefore != 0 {
		r.Next = min(r.Next, found.asCase.Template().RoundUp(r.Asked+(r.VagueBefore-r.Asked+1)/2))
	}
	r.HasMore = next+1 < len(found.behind) || r.Next <= s.Last
	return true
}

// followBehind takes the answer to a claim behind a finding, and whether that is a new loss.
func (m *member) followBehind(asCase *contract.Case, found contract.Ruled, isNew bool) {
	if isNew {
		m.Behind.Misses = 0
	}
	// A day that adds nothing to the ledger leaves no cut there, so it goes on hiding the rest of its stretch.
	began, asked := found.Began, contract.Span{First: m.Round.Asked, Last: m.Round.Next - 1}
	hidesRest := began.First < began.Last && !isNew && !began.Holds(asked, asCase.Template().IncidentAt(0).Tolerance)
	if (began.Vague() || hidesRest) && len(asCase.Behind(found.Shown).Rulings) > 0 {
		m.Round.foundVague(asCase.Template(), began)
	} else if isNew {
		m.Round.askAgain()
	}
}

// args returns those of the round's last claim.
func (r *round) args(asCase *contract.Case) []byte {
	return asCase.Template().SpanArgs(asCase.MomentOf(r.Asked), asCase.MomentOf(r.Next))
}

// askAgain goes back over the last claim's stretch, in which its answer may hide other losses.
func (r *round) askAgain() { r.Next, r.HasMore = r.Asked, true }

// foundVague takes a vaguely dated answer to the last claim. If the source gives such a loss for two moments running,
// it cannot place the loss any better itself. It would give the same for every part of that span, so the round passes over them.
func (r *round) foundVague(template *contract.Template, began contract.Span) {
	if template.RoundUp(r.Asked+1) < r.Next {
		r.VagueBefore = r.Next
		r.askAgain()
		return
	}
	if r.Asked == r.AfterVague {
		r.Next = max(r.Next, template.RoundUp(began.Last+1))
	}
	r.VagueBefore, r.AfterVague = 0, r.Next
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
	p.work += time.Duration(len(cuts)+len(known)) * stepWork
	p.asCase, p.sought = asCase, contract.Span{First: min(began.First, now), Last: min(began.First, now)}
	for i := 0; i+1 < len(cuts); i++ {
		s := contract.Span{First: cuts[i], Last: cuts[i+1] - 1}
		if greatest.Lo, greatest.Hi = s.First, s.First; o.surelyHas(greatest) {
			continue
		}
		if s.First <= now {
			p.behind = append(p.behind, s)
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
	earliest := make([]int64, len(known)+1) // the first beginning of the known losses from each on
	earliest[len(known)] = never
	for i, e := range slices.Backward(known) {
		earliest[i] = min(e.Lo, earliest[i+1])
	}
	for _, e := range known {
		for _, edge := range []int64{e.Lo - o.within, e.Hi + o.within + 1} { // Its hours may begin or end within another's tolerance.
			if earliest[firstToReach(known, edge-o.tolerance)] < edge+o.tolerance {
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

// firstToReach returns the index of the first entry that lasts until some beginning. They are in order of their ends.
func firstToReach(known []ledger.Entry, began int64) int {
	i, _ := slices.BinarySearchFunc(known, began, func(e ledger.Entry, began int64) int { return cmp.Compare(e.Hi, began) })
	return i
}

// surelyHas reports whether a loss at the start of a stretch is known not to be hidden, within the steps that are left for sifting.
func (o *outlook) surelyHas(loss ledger.Finding) (isKnown bool) {
	if left := mostSifting - o.Steps(); left > 0 {
		o.Within(left, func() { isKnown = !slices.ContainsFunc(o.EntriesOf(loss), o.mayBeHidden) })
	}
	return isKnown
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
	for _, e := range known[firstToReach(known, s.First-o.within):firstToReach(known, s.Last-o.within)] {
		starts = append(starts, e.Hi+o.within+1)
	}
	return starts
}
