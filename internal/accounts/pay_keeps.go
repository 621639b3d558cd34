package accounts

import (
	"cmp"
	"maps"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// A loss "in March" may have begun before a keep of 10 March or after it, so neither edition takes it alone. If the later
// edition asks the same of the same sources, the old one's answer is its answer too, and the loss gets the least of the two.
// If it asks anything else, the two may have found different losses, each of which began in the other's time.

// mostEditionsInASpan bounds the work on one claim, since each later edition's terms must be bound afresh.
const mostEditionsInASpan = 8

// acrossKeep returns a finding's [ledger.Finding.Throughout], or nil. present is the question's case, with all the policy's changes.
func (b *Books) acrossKeep(c *Contract, ask *Ask, present *contract.Case, shown contract.Answer, f ledger.Finding) (_ map[int]ledger.Value, work time.Duration) {
	moves := ask.Edition.Moves
	if moves >= len(c.Moves) || c.Moves[moves].Earlier != record.Keep {
		return nil, 0
	}
	from := func(unix int64) int64 { return present.BeginningFrom(time.UnixMilli(unix)) }
	rest := contract.Span{First: from(c.Moves[moves].Ends()), Last: f.Hi}
	if f.Lo >= from(c.Moves[moves].From) || rest.First > rest.Last || !f.Judges(f.Lo, f.Lo) {
		return nil, 0
	}
	values, agreed := maps.Clone(f.Values), int64(0)
	for _, r := range present.SureAwards(shown, contract.Span{First: f.Lo, Last: rest.First - 1}) {
		if values[r.Terms].Award == 0 {
			return nil, 0
		}
		agreed = max(agreed, values[r.Terms].Award)
	}
	for moves++; moves < ask.Edition.Moves+mostEditionsInASpan; moves++ {
		later := &Ask{Submission: ask.Submission, Unix: ask.Unix, Version: len(c.History), Edition: c.Edition(moves)}
		template := b.Template(c.Under(later.Edition).Template).parsed
		work += template.Work.Question + time.Duration(len(c.History))*(template.Work.Policy+template.Work.Settle)
		asCase, err := c.Case(template, later)
		if err != nil || !present.FindsAs(asCase) || !lowerTo(values, asCase, shown, rest, agreed) {
			return nil, work
		}
		if rest.First = from(later.Edition.Until); later.Edition.Until == 0 || rest.First > rest.Last {
			return values, work
		}
	}
	return nil, work
}

// lowerTo holds some values to what a later edition gives an answer during a span, and reports whether it always gives something.
// No seat has ruled under that edition, so it gives no more than they have agreed on.
func lowerTo(values map[int]ledger.Value, later *contract.Case, shown contract.Answer, during contract.Span, agreed int64) bool {
	for _, r := range later.SureAwards(shown, during) {
		r.Award = min(r.Award, agreed)
		worth, err := later.Worth(r, shown)
		if r.Award == 0 || err != nil {
			return false
		}
		was := cmp.Or(values[r.Terms], ledger.Value{Award: r.Award, Worth: worth})
		values[r.Terms] = ledger.Value{Award: min(was.Award, r.Award), Worth: min(was.Worth, worth)}
	}
	return true
}
