package contract

import (
	"cmp"
	"strings"
)

// RuleGiven rules on an answer that a person gives, written as a result shows one. It refuses one that neither pays nor denies.
func (c *Case) RuleGiven(doc []byte) (Ruled, error) {
	answer, err := c.template.ParseResult(doc)
	_, noSubject := c.Subject() // No appeal could be heard then.
	if err := cmp.Or(err, noSubject); err != nil {
		return Ruled{}, err
	}
	given := Ruled{Answer: answer, Shown: answer, Earlier: c.Earlier(answer), Began: c.template.Span(answer)}
	given.Ruling, err = c.Rule(answer)
	if err == nil && !given.Concludes() {
		why := strings.ReplaceAll(cmp.Or(answer.Inconclusive(), given.Ruling.reason()), "_", " ")
		err = &Error{Field: "answer", Problem: "would settle nothing (" + why + ")", Fix: "give exact facts, of an incident that had begun when the claim was first made"}
	}
	return given, err
}
