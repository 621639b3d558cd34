package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// excuse tells the hall, again and again, why the task is getting nowhere. If
// a whole ballot says so it waits, instead of calling more seats or leaders.
func (j *Judge) excuse(t *task) {
	if t.done || t.leads || !j.due(t, t.excuseAt) {
		return
	}
	t.excuseAt = j.now.Add(record.UnableEvery)
	j.due(t, t.excuseAt)
	trouble := t.trouble()
	if trouble == record.NoModel && j.swamped() {
		trouble = record.Busy
	}
	if trouble != 0 {
		j.work.Records.Unables = append(j.work.Records.Unables, record.Unable{Ballot: t.Ballot, Trouble: trouble})
	}
}

func (t *task) trouble() record.Trouble {
	if t.unsettled && !t.earlier.IsZero() {
		return record.NotQuiet
	}
	fetched, read, stuck := 0, 0, 0
	for i := range t.witnesses {
		if w := &t.witnesses[i]; w.looks != nil {
			fetched++
			if l := &w.looks[0]; l.read() {
				read++
			} else if l.call.stuck() || slices.ContainsFunc(l.call.repeats, (*Call).stuck) {
				stuck++
			}
		}
	}
	switch {
	case fetched < t.quorum:
		return record.NoPages
	case read < t.quorum && stuck > 0:
		return record.NoModel
	}
	return 0
}
