package certificate

import (
	"bytes"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A draft is the costly part of what a round finds.
//
// Invariant: each part is kept beside all that it was made from, and serves only those. So a draft changes when the work is done, and nothing else.
type draft struct {
	from   wordedFrom
	answer contract.Answer
	found  contract.Answer // what that comes to, unless it may yet get a text,
	json   []byte          // and the same as a round has it

	agreed ballot.Set
	ranges []byte
}

type wordedFrom struct {
	shown       contract.Answer
	began       contract.Span
	explanation *record.Explanation
}

// Draft does part of [Counter.Find] early, for a tally that has passed, and the accounts that its hearing will probably have.
func (k *Counter) Draft(t count.Tally, accounts []Account) {
	k.draftOf(t.Leader, t.Agreed, spanOf(t), firstExplanation(accounts, t.Leader, t.Agreed))
}

func (k *Counter) draftOf(leader int, agreed ballot.Set, began contract.Span, e *record.Explanation) *draft {
	d, t := &k.draft, k.asCase.Template()
	if from := (wordedFrom{k.voteOf(leader).Shown, began, e}); from != d.from {
		d.from, d.answer = from, t.WithSpan(from.shown, from.began)
		if from.explanation != nil {
			d.answer = t.Reworded(d.answer, from.explanation.Wording)
		}
		if !t.Judged() {
			d.found = k.asCase.Resolve(t.WithoutText(d.answer))
			d.json = d.found.JSON()
		}
	}
	if !bytes.Equal(d.agreed, agreed) {
		d.agreed, d.ranges = agreed, k.ranges(agreed)
	}
	return d
}
