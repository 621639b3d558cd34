// Package spending counts model tokens. Only a validator knows what its provider
// billed it, and a third of them may lie, so every figure here is a sum of reports
// in which none counts for much more than an honest one could have said.
//
// Nothing here has any part in deciding a question. Like the hall, it is pure.
//
//	tab.go    a validator's own count, and its reports to the log
//	bill.go   what a hearing cost, by its seats' reports; it is shown, and charged to nobody
//	meter.go  what an application has spent, by all validators' reports; a cap goes by this
package spending

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// leeway is how far a report may stand above the others and still count in full. It is
// about ten pages, so the first few seats to work for an application are believed.
var leeway = record.Tokens{Input: 16_000, Output: 2_000}

// ceiling returns the most that any of some reports counts for: the leeway above the
// largest that is left when so many of the largest are doubted. If no more than
// those are false, it is within the leeway of an honest report.
func ceiling(reports []record.Tokens, doubted int) record.Tokens {
	if doubted >= len(reports) || !slices.ContainsFunc(reports, exceedsLeeway) {
		return leeway
	}
	var room [2][64]uint64
	inputs, outputs := room[0][:0], room[1][:0]
	for _, report := range reports {
		inputs, outputs = append(inputs, report.Input), append(outputs, report.Output)
	}
	slices.Sort(inputs)
	slices.Sort(outputs)
	vouched := len(reports) - 1 - doubted
	return leeway.Plus(record.Tokens{Input: inputs[vouched], Output: outputs[vouched]})
}

func exceedsLeeway(t record.Tokens) bool { return t.Input > leeway.Input || t.Output > leeway.Output }

// scaled returns what all of something would take, if some of it took t.
func scaled(t record.Tokens, all, some uint64) record.Tokens {
	return record.Tokens{Input: t.Input * all / some, Output: t.Output * all / some}
}
