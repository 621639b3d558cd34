package contract

import (
	"time"

	"cel.dev/cel-go/common/types"
)

// OwnPrompt returns what the question would ask if it named the day on which a report begins, or "" if the report names no day.
// A claimant can name another day, which the report covers and its correction does not.
func (c *Case) OwnPrompt(report Answer) string {
	began := c.template.Span(report)
	first, last := time.Unix(began.First, 0).UTC(), time.Unix(began.Last, 0).UTC()
	if began == (Span{}) || last.Sub(first) > 3*day {
		return ""
	}
	middle := first.Add(last.Sub(first) / 2) // A plain day has hours of the days on either side.
	own := c.withArgs(func(given *object) {
		for i, arg := range c.template.args.fields {
			if arg.kind == dateKind {
				given.values[i] = types.String(middle.Format(time.DateOnly))
			}
		}
	})
	brief, _ := own.Brief() // If it cannot be asked, it has no prompt.
	return brief.Prompt
}
