package contract

import (
	"time"

	"cel.dev/cel-go/common/types"
)

// MapAgain is [Case.Map] for an appeal against a report that a sure count has seen, or just that if report is zero.
//
// Where the sources give the greatest of several incidents, a later one takes the report's place without correcting it: by beginning
// after the question, or by staying on a feed that the report has rolled off. A count cannot tell that from a corrected date, but the
// rows can. So incidents after the question are left out, and a feed that no longer reaches back to the report is silent on it.
func (c *Case) MapAgain(i int, values []any, report Answer) (Answer, error) {
	t := c.template
	found, err := c.Map(i, values)
	if err != nil || !t.Spans() || report.IsZero() || t.Beginning(report) == 0 {
		return found, err
	}
	first := t.IncidentAt(t.Beginning(report))
	last := first.Began + first.Tolerance
	if began := t.Beginning(found); began > last && c.afterAsking(time.Unix(began, 0)) {
		earlier, err := c.untilAsked().Map(i, values)
		if err != nil {
			return Answer{}, err
		}
		if earlier.Inconclusive() == "" {
			found = earlier
		}
	}
	if t.Beginning(found) > last && !c.redates(found, report) && c.rolledPast(i, values, last) {
		return NothingReported, nil
	}
	return found, nil
}

// untilAsked returns the same question, about the incidents that had begun when it was asked.
func (c *Case) untilAsked() *Case {
	t, narrowed := c.template, *c
	given := newObject(t.args)
	c.args.unpack(given, allFields)
	given.values[t.args.index(t.span[1])] = types.Timestamp{Time: c.asked.Truncate(time.Second).Add(time.Second)}
	narrowed.args = packFields(given)
	return &narrowed
}

// redates reports whether an answer is like a report in all but its beginning.
func (c *Case) redates(a, report Answer) bool {
	t := c.template
	a, report, ok := t.conclusive(a, report)
	for i := 0; ok && i < len(t.rules); i++ {
		if i != t.began {
			ok, _ = t.rules[i].agrees(c, report.body.checked.values[i], a.body.checked.values[i])
		}
	}
	return ok
}

// rolledPast reports whether the rows of source i have times, and all are after a second. Rows that the question leaves out
// count too: they show that the feed reaches back, so that an incident which is not on it was withdrawn, moved or redated.
func (c *Case) rolledPast(i int, values []any, second int64) (dated bool) {
	b, err := c.template.listSources(c.scope())
	if err != nil {
		return false
	}
	m, budget := b.readings[i].group.mapping, meter{left: maxDataSteps}
	for _, value := range values {
		row, bad := m.read(value, &budget)
		if bad != nil {
			return false
		}
		for field, v := range row.values {
			if v == nil || m.row.fields[field].kind != timeKind && m.row.fields[field].kind != dateKind {
				continue
			}
			if timeOf(v).Unix() <= second {
				return false
			}
			dated = true
		}
	}
	return dated
}
