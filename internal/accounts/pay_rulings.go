package accounts

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A ruling is a question that a policy's adjuster asks, with the args of an unresolved claim and its own answer to that.
// It is judged as of that claim's asking, and under its edition or one before an offer: see pay_ruling_editions.go. docs/ADJUSTERS.md gives the rules in words.
//
// Invariant: nothing here moves money. A ruling that becomes final is one more loss, which the
// policy pays once with all its others. So a policy that pays every time can have none.

var (
	strayRuling   = refusal(Invalid, "args", "only a policy's adjuster may send %s, in a question of its own", record.RulingArg)
	paysEveryTime = refusal(Conflict, "contract", "its template pays every time, so nothing would stop a ruling and a retry both being paid")
	lossIsRefuted = passing(refusal(Conflict, "args", "an appeal has refuted a loss that this may be; if it is another, have both sides sign its date"))
)

func (b *Books) considerRuling(v *requestState, c *Contract, value []byte) (Action, *Refusal) {
	if refusal := b.mayRule(v, c); refusal != nil {
		return nil, refusal
	}
	var given record.Adjustment
	if err := strictjson.Unmarshal(value, &given); err != nil || given.Answer == nil {
		return Refuse(Invalid, "args", "%s is an object with claim, asked_at and answer", record.RulingArg)
	}
	ask := &Ask{ID: v.question, Request: v.digest, Contract: c.ID, Owner: c.Owner, Submission: v.Submission(), Sure: true}
	id, claim, refusal := b.findUnresolved(v, c, given.Claim)
	if refusal != nil {
		return nil, refusal
	}
	if claim.Ruling != (record.QuestionID{}) {
		return nil, claim.ruledAlready()
	} else if args, unix := ask.judged(); markOfArgs(args) != claim.Args || unix != claim.Unix {
		return Refuse(Invalid, "args", "a ruling repeats its claim's args, and when that was asked, which was %s", record.Instant(claim.Unix).Format(time.RFC3339Nano))
	}
	ask.Edition = c.Edition(claim.Moves)
	if c.Withdrawn(ask.Edition) {
		ask.Edition = c.EditionAt(claim.Unix)
	}
	if why := b.WhyUnheard(ask); why != "" {
		return nil, passing(refusalOf(Conflict, "contract", why))
	}
	loss, refusal := b.ruledLossOf(c, b.Template(c.Under(ask.Edition).Template).parsed, claim, given.Answer)
	if refusal != nil {
		return nil, refusal
	}
	ask.Edition = b.editionForRuling(c, ask.Edition.Moves, loss)
	var chosen choice
	if !v.probing { // The choice is costly, and reads the books. It is made only for a ruling that its own edition takes, which a probe can tell.
		chosen = b.chooseEdition(v, c, ask, loss)
		ask.Edition = chosen.edition
	}
	open, refusal := b.considerOpeningUnder(v, c.Under(ask.Edition), ask, func() *Refusal {
		v.work += time.Duration(2*len(c.History)) * ask.Template.Work.Question
		ruled, err := ask.Case.RuleGiven(loss.answer, loss.whole)
		if _, unheard := ask.Case.Subject(); err == nil { // No appeal could be heard without one.
			err = unheard
		}
		if err != nil {
			return passing(refusalOf(Invalid, "args", err.Error()))
		}
		if edition := c.keptEditionOf(ask, ruled.Began); edition > 0 && !ruled.Pays() && ruled.Began.Meets(loss.span) {
			return passing(refusalOf(Conflict, "args", fmt.Sprintf("the loss began before a move with keep, so this claim's edition cannot judge it; rule on a new claim with %q: %d", EditionArg, edition)))
		}
		ask.Given = &ruled
		v.lastly = func() *Refusal {
			if v.questions.RefutesRuling(ask) {
				return lossIsRefuted
			}
			return nil
		}
		return nil
	})
	if open == nil {
		return nil, refusal
	}
	return func() {
		claim.Ruling, claim.AskedBack = ask.ID, chosen.isOpen
		b.keepUnresolved(c.ID, id, claim)
		b.recent.add(c, v.contractBytes)
		open()
		b.askBackSoon(ask, chosen.unasked)
	}, nil
}

// keptEditionOf returns the edition, from 1, that covers a loss which began before a question's own edition reaches back to. It is otherwise 0.
// The network asks a claim again under that edition, but cannot do so with a ruling, which would thus deny a loss that is covered.
func (c *Contract) keptEditionOf(ask *Ask, began contract.Span) int {
	for moves := ask.Edition.Moves; moves >= 0; moves-- {
		if from := c.Edition(moves).From; from != 0 && ask.Case.BeganBefore(began.Last, time.UnixMilli(from)) {
			continue
		} else if moves < ask.Edition.Moves {
			return moves + 1
		}
		break
	}
	return 0
}

func refusalOf(code RefusalCode, field, detail string) *Refusal {
	return refusal(code, field, "%s", detail)
}

func (b *Books) mayRule(v *requestState, c *Contract) *Refusal {
	switch {
	case c.Adjuster == "":
		return refusal(Forbidden, "application", "the policy has no adjuster; have its sides name one first")
	case v.App != c.Adjuster:
		return refusal(Forbidden, "application", "only the policy's adjuster may rule on its claims")
	case !v.key.Scopes.Has(record.ScopeManage): // Keys that may only ask are given to clerks and to holders.
		return v.lacks(record.ScopeManage)
	case !b.Template(c.Template).parsed.PaysOnce():
		return paysEveryTime
	}
	return b.withinCap(v.account)
}

func (b *Books) findUnresolved(v *requestState, c *Contract, text string) (id record.QuestionID, _ *Unresolved, _ *Refusal) {
	id, err := record.ParseQuestionID(text)
	if err != nil {
		return id, nil, refusal(Invalid, "claim", "%v", err)
	}
	v.work += 2 * shelfWork
	claim := b.Unresolved(c.ID, id)
	if claim == nil {
		return id, nil, passing(refusal(Conflict, "claim", "it is not one of this policy's that ended unresolved in the last year; "+
			"if it ended before an upgrade, or was too early before there was an adjuster, retry it first"))
	}
	return id, claim, nil
}

func (u *Unresolved) ruledAlready() *Refusal {
	return passing(refusal(Conflict, "claim", "it has had its ruling, which is %s", u.Ruling))
}
