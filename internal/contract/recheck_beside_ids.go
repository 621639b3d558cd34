package contract

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/tallyhall/tallyhall/internal/web/notation"
)

// Where a template says which members name a row's incident, a vote also marks the ids of its report's own row.
// An appeal then knows that row however it is revised, and any other whenever it came.

const (
	// idHead is the first byte of such a mark, and of no other. The second is its source.
	idHead = 0xff
	// mostIDs bounds a report's. One that has more has none marked, since any that is left out could be the one that stays.
	mostIDs = marksPerSource - mostCloseRows - 1
)

func isID(mark string) bool { return strings.HasPrefix(mark, fmt.Sprintf("%02x", idHead)) }

func idPrefix(source int) string { return fmt.Sprintf("%02x%02x", idHead, source) }

// idsAmong returns those of some marks that are of a source's ids.
func idsAmong(marks []string, source int) []string {
	prefix := idPrefix(source)
	return slices.DeleteFunc(slices.Clone(marks), func(mark string) bool { return !strings.HasPrefix(mark, prefix) })
}

// IDs returns the ids among some marks, each with its site. Another edition may have any site in the place of a source.
func (c *Case) IDs(marks []string) (ids []string) {
	b, _ := c.Brief() // It has a subject.
	for source := range b.Sources {
		for _, mark := range idsAmong(marks, source) {
			ids = append(ids, b.readings[source].site+" "+strings.TrimPrefix(mark, idPrefix(source)))
		}
	}
	return ids
}

// idsOf returns the marks of a value's ids. An agency that merges two records may change which id comes first, so there can be several.
func (r *rowReader) idsOf(source int, value any) (marks []string) {
	for _, path := range r.ids {
		leaf, _ := r.descend(value, path, r.names) // A row need not have one.
		items, isList := leaf.([]any)
		if !isList {
			items = []any{leaf}
		}
		for _, item := range items {
			text, _ := notation.Text(item)
			for id := range strings.SplitSeq(text, ",") {
				if id = strings.TrimSpace(id); id != "" {
					digest := sha256.Sum256([]byte(id))
					marks = append(marks, idPrefix(source)+hex.EncodeToString(digest[:markBytes-2]))
				}
			}
		}
	}
	return marks
}

func overlap(some, others []string) bool {
	return slices.ContainsFunc(some, func(mark string) bool { return slices.Contains(others, mark) })
}

// ownIDs returns the marks of the ids of the kept rows that give a report alone. There are none if any other row has one of those, since they then name no incident.
func (c *Case) ownIDs(i int, values []any, report Answer) []string {
	m, s, reader := c.readAgain(i, values)
	if m.ids == nil {
		return nil
	}
	var own, others []string
	for _, value := range values {
		if s.row, _ = reader.read(value); s.row == nil {
			return nil
		}
		switch ids := reader.idsOf(i, value); {
		case !m.givesAlone(c.template, s, report):
			others = append(others, ids...)
		case ids == nil:
			return nil
		default:
			own = append(own, ids...)
		}
	}
	slices.Sort(own)
	own = slices.Compact(own)
	if len(own) > mostIDs || overlap(own, others) {
		return nil
	}
	return own
}

// givesAlone reports whether a scope's row is kept, and would by itself give a report.
func (m *mapping) givesAlone(t *Template, s *scope, report Answer) bool {
	if kept, _ := evalOr(m.where, types.True, s); kept != types.True {
		return false
	}
	s.rows = newList([]ref.Val{s.row})
	alone, err := m.answerOf(t, s)
	return err == nil && sameStated(alone, report)
}

// A fate is what ids show of a report's own row.
type fate int

const (
	rowUnknown fate = iota // it had no id, or a row that has none may be it
	rowStays
	rowGone
)

func (c *Case) fateOf(i int, values []any, own []string) fate {
	if len(own) == 0 {
		return rowUnknown
	}
	_, _, reader := c.readAgain(i, values)
	found := rowGone
	for _, value := range values {
		switch ids := reader.idsOf(i, value); {
		case overlap(ids, own):
			return rowStays
		case ids == nil:
			found = rowUnknown
		}
	}
	return found
}
