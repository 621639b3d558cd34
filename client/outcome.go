package client

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/record"
)

// An Outcome says what an ended question means for the claimant. Paid alone cannot
// say that, since it is 0 both when nothing is owed and when nobody can tell.
type Outcome string

const (
	OutcomeAwarded    Outcome = "awarded"    // the evidence settles that the loss is worth Award, of which Paid is paid now
	OutcomeDenied     Outcome = "denied"     // the evidence settles that nothing is owed
	OutcomeUnresolved Outcome = "unresolved" // it does not settle the sum, though a part may have been paid

	// OutcomeInconclusive is only for a [Filter]. It picks the unresolved questions that were too early, or whose sources conflict.
	OutcomeInconclusive Outcome = "inconclusive"
)

// OutcomeOf returns that of a final answer. Everything that it reads is sealed, so
// each SDK works it out from a result's proof, and results of earlier releases have one too.
func OutcomeOf(answer []byte, award, paid int64, note string) Outcome {
	const usual = 8 // so many need no allocation, and a validator does this for every result
	notes := make([]string, 0, usual)
	for code := range strings.SplitSeq(note, ",") {
		notes = append(notes, code)
	}
	switch {
	case record.IsUnsettled(answer, note):
		return OutcomeUnresolved
	case !slices.Contains(notes, noteAnyBeginning) && mayBeShortForADate(answer, award, paid, notes):
		return OutcomeUnresolved
	case paid > 0, award > 0 && !slices.Contains(notes, "outside_cover"):
		return OutcomeAwarded
	}
	return OutcomeDenied
}

// noteAnyBeginning says that a result would have been paid the same wherever its loss, and those near it, began.
const noteAnyBeginning = "any_beginning"

// mayBeShortForADate reports whether a result looks like those that rules 4 paid short, with no note, because a beginning was
// vague. That was its own beginning, which its answer gives as a span, or that of a neighbouring loss, whose payment was taken off.
func mayBeShortForADate(answer []byte, award, paid int64, notes []string) bool {
	return paid < award && (slices.Contains(notes, "paid_difference") || paid > 0 && hasSpanOfTime(answer))
}

func hasSpanOfTime(answer []byte) bool {
	if !bytes.Contains(answer, []byte(`"at_least"`)) { // A sealed answer is canonical JSON.
		return false
	}
	var fields map[string]any
	_ = json.Unmarshal(answer, &fields) // What is no object has no span.
	for _, value := range fields {
		bounds, _ := value.(map[string]any)
		if _, isTime := bounds["at_least"].(string); isTime {
			return true
		}
	}
	return false
}

// NoteToSeal completes the note of a result of rules 5 or later, which say so whenever a vague date has cost anything.
// It adds any_beginning if the result could otherwise be taken for an older one, which left that unsaid.
func NoteToSeal(answer []byte, award, paid int64, note string) string {
	if paid >= award || OutcomeOf(answer, award, paid, note) != OutcomeUnresolved {
		return note
	}
	if assured := strings.TrimPrefix(note+","+noteAnyBeginning, ","); OutcomeOf(answer, award, paid, assured) != OutcomeUnresolved {
		return assured
	}
	return note
}

// IsInconclusive reports whether an answer says that it is too early to tell, or that the sources conflict.
func IsInconclusive(answer []byte) bool { return record.IsInconclusive(answer) }
