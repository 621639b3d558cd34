package record

import (
	"bytes"
	"slices"
	"strings"
)

// unsettling are the notes which say that more may be owed than was awarded.
var unsettling = []string{
	"across_threshold", "at_least", "began_after_asked", "beginning_in_doubt", "incident_undated", "not_worked_out", "too_early",
}

// IsUnsettled reports whether an answer, with its notes joined by commas, leaves open what is owed.
func IsUnsettled(answer []byte, notes string) bool {
	for note := range strings.SplitSeq(notes, ",") {
		if slices.Contains(unsettling, note) {
			return true
		}
	}
	return len(answer) == 0 || IsInconclusive(answer)
}

// IsInconclusive reports whether an answer says only that it was too early, or that the sources conflict.
func IsInconclusive(answer []byte) bool { return bytes.HasPrefix(answer, []byte(`{"inconclusive"`)) }
