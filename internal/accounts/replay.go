package accounts

import (
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An incident that is claimed late would have changed what later ones were paid: it might have met a deductible that
// they bore in its place. Nothing but a template's own settle can say by how much. So the outcomes under each amended
// limit are kept, and a claim under an earlier one has them settled again, as if it had come first.

const (
	leastReplayWork = 250 * time.Microsecond // for one outcome
	maxReplayWork   = time.Second            // for one claim
)

// An outcome is all that settle reads of one, but the state.
type outcome struct {
	_            struct{} `cbor:",toarray"`
	Terms        int      // the revision that judged it
	Unix         int64
	Args, Answer []byte
	Due          int64
}

func outcomesOf(contract string, tab int) []byte {
	return appendTime(outcomeSection.key(contract), int64(tab))
}

// keepOutcome adds one to a tab's, unless those are too many to be settled again. Their price only grows, so it keeps them in order.
func (b *Books) keepOutcome(c *Contract, tab int, ask *Ask, answer contract.Answer, terms int, due int64) {
	r, template := &c.History[tab], ask.Case.Template()
	if r.Replay > maxReplayWork {
		return
	}
	o := outcome{Terms: terms, Unix: ask.Unix, Args: ask.Args, Answer: answer.JSON(), Due: due}
	b.put(appendTime(outcomesOf(c.ID, tab), int64(r.Replay)), o)
	weight := contract.Weight(o.Args) + contract.Weight(o.Answer) + 2*template.StateSize()
	ruling := template.Work.Question + ask.Case.ExtraWork([]contract.Answer{answer})
	r.Replay += leastReplayWork + 2*ruling + time.Duration(weight)*byteWork
}

// replayWork is the price of settling the outcomes of some tabs again.
func (c *Contract) replayWork(holders []int) (work time.Duration) {
	for _, i := range holders {
		work += c.History[i].Replay
	}
	return work
}

// replay works out InOrder and Gain for each tab after the first, from those of the one before it.
func (b *Books) replay(c *Contract, template *contract.Template, tabs []contract.Tab, holders []int) {
	for i := 1; i < len(tabs); i++ {
		state, earned := tabs[i-1].InOrder, int64(0)
		for _, row := range shelving.Under(b.host.Shelf, outcomesOf(c.ID, holders[i]), nil) {
			o := shelving.Decode[outcome](row)
			if next, paid, err := o.settle(c.termsOf(template, o.Terms), state); err == nil { // or it would have been undetermined
				state, earned = next, plus(earned, paid)
			}
		}
		tabs[i].InOrder, tabs[i].Gain = state, plus(tabs[i-1].Gain, earned-c.History[holders[i]].Earned)
	}
}

func (o *outcome) settle(terms *contract.Terms, state []byte) (next []byte, paid int64, err error) {
	asCase, err := contract.Cover{{Terms: terms}}.Ask(o.Args, time.UnixMilli(o.Unix))
	if err != nil {
		return nil, 0, err
	}
	answer, err := terms.Template().ParseResult(o.Answer)
	if err != nil {
		return nil, 0, err
	}
	return asCase.Settle(state, answer, o.Due)
}

// plus adds two amounts, and stops at the ends of their range.
func plus(a, b int64) int64 {
	if b < 0 {
		return max(a, math.MinInt64-b) + b
	}
	return min(a, math.MaxInt64-b) + b
}
