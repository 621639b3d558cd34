package liar

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// censor leaves out of its blocks every honest batch that holds a vote or an appeal.
func censor(l *Liar) conduct {
	return conduct{order: l.leaveOut(func(record.HearingID) bool { return true })}
}

// leaveOut returns a way to order blocks without the appeals that honest validators carry, or their
// votes in some hearings. A batch is signed whole, so its other records are delayed too.
func (l *Liar) leaveOut(in func(record.HearingID) bool) func([]Entry) []Entry {
	unwelcome := func(e Entry) bool {
		b := e.Batch
		if b == nil || l.role(b.From) != scenario.Honest {
			return false
		}
		return slices.ContainsFunc(b.Requests, func(r record.Request) bool { return r.Kind == record.Appeal }) ||
			slices.ContainsFunc(b.Commits, func(c record.Commit) bool { return in(c.Hearing) }) ||
			slices.ContainsFunc(b.Reveals, func(r record.Reveal) bool { return in(r.Hearing) })
	}
	return func(entries []Entry) []Entry { return slices.DeleteFunc(slices.Clone(entries), unwelcome) }
}
