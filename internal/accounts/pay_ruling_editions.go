package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// After an offer, either edition may judge an earlier loss, and the holder gets the better. That holds for a ruled loss too.
// If the old edition asks the same question, the adjuster's answer is an answer to both, and the ruling is judged under the one that gives more.
// If it asks anything else, the same words may mean other facts. So the network asks the claim there, and the adjuster can rule on that too.
//
// Invariant: the adjuster's own date only says which editions may judge the loss. Under any of them the loss
// takes all the time that its claim could have had, so the ledger never counts it beside the true claim.

// A ruledLoss is what an adjuster has said, and the time that it counts for.
type ruledLoss struct {
	answer []byte
	span   contract.Span // see [Books.SpanOf]
	dated  contract.Span // by the adjuster, as far as that lies in the span
	whole  contract.Span // the span, and any part of the loss's date that came after the claim was made
}

// ruledLossOf leaves a loss undated if its answer cannot be read. [contract.Case.RuleGiven] then says why.
// It refuses a date that is not the settled one, whatever the answer would be awarded: a slip in the year must not deny a claim.
func (b *Books) ruledLossOf(c *Contract, template *contract.Template, claim *Unresolved, answer []byte) (ruledLoss, *Refusal) {
	span, settled := b.SpanOf(c, claim), claim.settledDate()
	loss := ruledLoss{answer: answer, span: span, whole: span}
	if stated, err := template.ParseGiven(answer); err == nil {
		loss.dated = template.Span(stated)
	}
	if settled != (contract.Span{}) && loss.dated != (contract.Span{}) && !loss.dated.Meets(settled) {
		return loss, passing(refusalOf(Invalid, "args", contract.Misdated(settled, "give a date in that time").Error()))
	}
	if loss.dated.Meets(span) {
		if untilAsked := template.SpanWithin(span.First, c.beginnings(template)(claim.Unix+1)-1); span == untilAsked {
			loss.whole.Last = max(span.Last, cmp.Or(settled, loss.dated).Last)
		}
		loss.dated = contract.Span{First: max(loss.dated.First, span.First), Last: min(loss.dated.Last, span.Last)}
	}
	return loss, nil
}

func (m *Move) isOffer() bool { return m.Earlier != record.Keep && m.Earlier != record.Replace }

// editionForRuling returns the edition that followed so many moves. If the adjuster dates the loss in that edition's
// time, and the loss's span runs on past offers, the edition runs on too: it judges the ruling as if they had not been made.
func (b *Books) editionForRuling(c *Contract, moves int, loss ruledLoss) record.Edition {
	e, template := c.Edition(moves), b.Template(c.Template).parsed
	if e.Until == 0 || !template.PaysByIncident() || !loss.dated.Meets(loss.span) {
		return e
	}
	if end := c.beginnings(template)(e.Until); loss.dated.Last >= end || loss.span.Last < end {
		return e
	}
	for ; moves < len(c.Moves) && c.Moves[moves].isOffer(); moves++ {
		e.Until = c.Edition(moves + 1).Until
	}
	return e
}

// A choice is the edition that judges a ruling, and what the others leave open.
type choice struct {
	edition record.Edition
	unasked []int // those that may judge the loss and cannot take the adjuster's answer, by the moves before each
	isOpen  bool  // another edition may owe more than this one surely does
}

// A valuation is what a ruled loss is worth under one edition.
type valuation struct {
	asCase     *contract.Case // nil if that edition would refuse the ruling
	sure, most int64          // wherever in its span it began, and at best
}

// chooseEdition picks the edition that surely gives a ruling most, of its own and the earlier ones that may judge its loss. Of two that are level, it takes the later.
func (b *Books) chooseEdition(v *requestState, c *Contract, ask *Ask, loss ruledLoss) choice {
	chosen := choice{edition: ask.Edition}
	earlier := b.sharing(c, ask.Edition.Moves, loss)
	if len(earlier) == 0 {
		return chosen
	}
	l := b.ledgerOf(c)
	defer func() { v.work += ledgerWork(l) }()
	own := b.tryRuling(v, c, l, *ask, loss)
	if own.asCase == nil { // It is about to be refused.
		return chosen
	}
	tried, sure, most := min(len(earlier), mostEditionsInASpan), own.sure, own.most
	for _, moves := range earlier[:tried] {
		under := *ask
		under.Edition = b.editionForRuling(c, moves, loss)
		other := b.tryRuling(v, c, l, under, loss)
		if other.asCase == nil || !own.asCase.FindsAs(other.asCase) {
			chosen.unasked = append(chosen.unasked, moves)
			continue
		}
		if other.sure > sure {
			chosen.edition, sure = under.Edition, other.sure
		}
		most = max(most, other.most)
	}
	chosen.unasked = append(chosen.unasked, earlier[tried:]...)
	chosen.isOpen = len(chosen.unasked) > 0 || most > sure
	return chosen
}

// leavesAnEditionOpen reports whether a question is a ruling on a loss for which another edition may owe more.
// Its result must then not say that it is all that is owed. The note of a claim may expire in its ruling's appeal window, and then any move counts.
func (b *Books) leavesAnEditionOpen(c *Contract, ask *Ask) bool {
	if len(c.Moves) == 0 || !record.IsRuling(ask.Args) || !ask.Case.Template().PaysByIncident() {
		return false
	}
	claim := b.ruledClaim(ask)
	return claim == nil || claim.AskedBack
}

// sharing returns the editions before one that may judge a ruled loss too, the latest first. A kept edition may owe for a later part of its own loss.
// An answer with no date speaks for all of its claim's time, as far back as the last keep.
func (b *Books) sharing(c *Contract, moves int, loss ruledLoss) (editions []int) {
	began := cmp.Or(loss.dated.First, loss.span.First)
	for before, move := range slices.Backward(c.Moves[:moves]) {
		if move.Earlier == record.Replace || move.Earlier == record.Keep && loss.dated == (contract.Span{}) {
			break
		}
		template := b.Template(move.Template)
		if template.outdated == nil && !move.Outdated && template.parsed.PaysByIncident() && move.mayJudge(template.parsed, began) {
			editions = append(editions, before)
		}
	}
	return editions
}

// tryRuling values a ruling under its edition.
func (b *Books) tryRuling(v *requestState, c *Contract, l *ledger.Ledger, ask Ask, loss ruledLoss) valuation {
	under := c.Under(ask.Edition)
	template := b.Template(under.Template).parsed
	v.work += time.Duration(len(c.History)) * (template.Work.Policy + 2*template.Work.Question)
	ask.Version, ask.Begun, ask.IsAdjusted = len(c.History), b.begun(v, under, template), true
	asCase, err := c.Case(template, &ask)
	if err != nil {
		return valuation{}
	}
	ruled, err := asCase.RuleGiven(loss.answer, loss.whole)
	if err != nil {
		return valuation{}
	}
	ask.Case = asCase
	f, work, _ := b.lossOn(c, &ask, ruled) // Terms that fail count for nothing.
	v.work += work
	valued := valuation{asCase: asCase}
	for _, e := range l.EntriesOf(f) {
		valued.sure = max(valued.sure, e.Value.Worth)
	}
	for version, terms := range l.Terms() {
		if terms.From <= f.Hi && f.Lo < terms.Until {
			valued.most = max(valued.most, f.Values[version].Worth)
		}
	}
	return valued
}
