package contract

import (
	"slices"
	"strings"
	"time"

	"cel.dev/cel-go/common/types"
)

// ParseEdge reads where cover starts or ends: a date, as its midnight in UTC, or else a time from now such as +30d.
func ParseEdge(words string) (date time.Time, after time.Duration, ok bool) {
	if length, fromNow := strings.CutPrefix(words, "+"); fromNow {
		after, ok = ParseDuration(length)
		return date, after, ok && after >= 0
	}
	date, err := time.Parse(time.DateOnly, words)
	return date, 0, err == nil && date.After(time.Time{})
}

// DayStart returns when a date, given as its midnight in UTC, begins in a zone.
func DayStart(zone *time.Location, date time.Time) time.Time { return firstShowing(zone, date.Unix()) }

// Zone returns the one in which the policy's incidents are dated, or else its first param that is a zone, or else nil.
func (t *Terms) Zone() *time.Location {
	field := t.template.zone
	if field < 0 {
		field = slices.IndexFunc(t.template.params.fields, func(f *shape) bool { return f.kind == zoneKind })
	}
	if field < 0 {
		return nil
	}
	params := newObject(t.template.params)
	t.params.unpack(params, 1<<field)
	return findZone(string(params.get(field).(types.String)))
}
