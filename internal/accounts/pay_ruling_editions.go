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
}

// ruledLossOf leaves a loss undated if its answer cannot be read. [contract.Case.RuleGiven] then says why.
func ruledLossOf(template *contract.Template, answer []byte, span contract.Span) ruledLoss {
	loss := ruledLoss{answer: answer, span: span}
	if stated, err := template.ParseGiven(answer); err == nil {
		loss.dated = template.Span(stated)
	}
	if loss.dated.Meets(span) {
		loss.dated = contract.Span{First: max(loss.dated.First, span.First), Last: min(loss.dated.Last, span.Last)}
	}
	return loss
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

// chooseEdition returns the edition that gives a ruling most, of its own and those before it that offers ended. Of two that are level, it takes the later.
// It also returns those that may judge the loss and cannot take the adjuster's answer, by the moves before each.
func (b *Books) chooseEdition(v *requestState, c *Contract, ask *Ask, loss ruledLoss) (best record.Edition, unasked []int) {
	best = ask.Edition
	earlier := b.offeredOver(c, best.Moves, cmp.Or(loss.dated.First, loss.span.First)) // An answer with no date speaks for all its claim's time.
	if len(earlier) == 0 {
		return best, nil
	}
	l := b.ledgerOf(c)
	defer func() { v.work += ledgerWork(l) }()
	own, most := b.tryRuling(v, c, l, *ask, loss)
	if own == nil { // It is about to be refused.
		return best, nil
	}
	tried := min(len(earlier), mostEditionsInASpan)
	for _, moves := range earlier[:tried] {
		under := *ask
		under.Edition = b.editionForRuling(c, moves, loss)
		switch asCase, worth := b.tryRuling(v, c, l, under, loss); {
		case asCase == nil || !own.FindsAs(asCase):
			unasked = append(unasked, moves)
		case worth > most:
			best, most = under.Edition, worth
		}
	}
	return best, append(unasked, earlier[tried:]...)
}

// leavesAnEditionOpen reports whether a question is a ruling whose claim has been asked under an earlier edition, which may owe more.
// Its result must then not say that it is all that is owed. The note of a claim may expire in its ruling's appeal window, and then any move counts.
func (b *Books) leavesAnEditionOpen(c *Contract, ask *Ask) bool {
	if len(c.Moves) == 0 || !record.IsRuling(ask.Args) || !ask.Case.Template().PaysByIncident() {
		return false
	}
	claim := b.ruledClaim(ask)
	return claim == nil || claim.AskedBack
}

// offeredOver returns the editions before one that share with it a loss which began at some time, the latest first.
func (b *Books) offeredOver(c *Contract, moves int, began int64) (editions []int) {
	for before, move := range slices.Backward(c.Moves[:moves]) {
		if !move.isOffer() {
			break
		}
		template := b.Template(move.Template)
		if template.outdated == nil && !move.Outdated && template.parsed.PaysByIncident() && move.mayJudge(template.parsed, began) {
			editions = append(editions, before)
		}
	}
	return editions
}

// tryRuling returns a ruling's case under its edition, and what its loss is worth there. The case is nil if that edition would refuse the ruling.
func (b *Books) tryRuling(v *requestState, c *Contract, l *ledger.Ledger, ask Ask, loss ruledLoss) (_ *contract.Case, worth int64) {
	under := c.Under(ask.Edition)
	template := b.Template(under.Template).parsed
	v.work += time.Duration(len(c.History)) * (template.Work.Policy + 2*template.Work.Question)
	ask.Version, ask.Begun, ask.IsAdjusted = len(c.History), b.begun(v, under, template), true
	asCase, err := c.Case(template, &ask)
	if err != nil {
		return nil, 0
	}
	ruled, err := asCase.RuleGiven(loss.answer, loss.span)
	if err != nil {
		return nil, 0
	}
	ask.Case = asCase
	f, work, _ := b.lossOn(c, &ask, ruled) // Terms that fail count for nothing.
	v.work += work
	for _, e := range l.EntriesOf(f) {
		worth = max(worth, e.Value.Worth)
	}
	return asCase, worth
}
