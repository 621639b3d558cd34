package contract

import (
	"fmt"
	"slices"
)

// CheckExact refuses a template in which money would read what validators do not exactly agree on.
// [Parse] takes one, so that the results of those that were once published can be read.
func (t *Template) CheckExact() *Error {
	settling := append([]*program{t.pay}, t.update...)
	for i := range t.rules {
		r := &t.rules[i]
		for _, p := range append([]*program{t.award, t.premature}, settling...) {
			switch {
			case !p.reads("answer", r.field.name):
			case r.judged():
				return p.failure(fmt.Sprintf("reads answer.%s, which only a model can compare", r.field.name),
					"ask for what decides as a field of its own, such as `sabotage: bool` under `exact`, and read that")
			case slices.Contains(settling, p) && !r.isAgreedExactly():
				return p.failure(fmt.Sprintf("reads answer.%s, on which sites and validators need not agree exactly", r.field.name),
					"work the sum out in award, and read award here; settle may read only a bool, a choice or a text under exact, normalised or synonyms")
			}
		}
	}
	return nil
}

// isAgreedExactly is false even of an exact number, since that can arrive as bounds.
func (r *rule) isAgreedExactly() bool {
	return r.exact() && slices.Contains([]kind{boolKind, choiceKind, textKind, slugKind}, r.field.kind)
}
