package contract

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"cel.dev/cel-go/common/types/ref"
)

// A close row began after a report, but within the tolerance. Whatever `where` makes of it, it looks like
// the report's own row, revised. So those have marks of their own, and a payer cannot time its appeal for when one is the feed's oldest.

// mostCloseRows bounds those that a source marks.
const mostCloseRows = 8

// closeRows returns their marks, and the other values. It also reports whether all of those are clearly later than the report.
// Beside a report that is known by its ids, a row is marked by its first, and so may be revised.
func (c *Case) closeRows(i int, values []any, report Answer, byID bool) (marks []string, others []any, areLater bool) {
	t := c.template
	m, s, reader := c.readAgain(i, values)
	areLater, twins := true, map[string]int{}
	for _, value := range values {
		row, misfit := reader.read(value)
		if row == nil {
			return nil, values, false
		}
		s.row, s.rows = row, newList([]ref.Val{row})
		began, isDated := m.beginning(t, s)
		isLater := isDated && t.beginsAfter(began, report)
		if isLater || !isDated || began <= t.Span(report).Last || misfit != nil {
			others, areLater = append(others, value), areLater && isLater
			continue
		}
		fields := string(packFields(row))
		if ids := reader.idsOf(i, value); byID && ids != nil {
			fields = ids[0]
		}
		digest := sha256.Sum256(fmt.Appendf(nil, "close %d %d %s", i, twins[fields], fields))
		marks = append(marks, markOf(binary.LittleEndian.Uint64(digest[:])))
		twins[fields]++
	}
	slices.Sort(marks) // Seats may get the rows in any order.
	return marks, others, areLater
}

// withoutCloseRows leaves them out of data that has rolled past a report, if all were seen beside that.
func (c *Case) withoutCloseRows(i int, values []any, report Answer, beside []string) []any {
	if len(beside) == 0 {
		return values
	}
	marks, others, hasRolled := c.closeRows(i, values, report, len(idsAmong(beside, i)) > 0)
	if !hasRolled || slices.ContainsFunc(marks, func(mark string) bool { return !slices.Contains(beside, mark) }) {
		return values
	}
	return others
}
