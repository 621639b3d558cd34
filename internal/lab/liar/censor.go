package liar

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// censor leaves out of its blocks every honest batch that holds a vote, and
// every batch that carries a client's appeal. A batch is signed whole, so its
// other records are delayed too.
func censor(l *Liar) conduct {
	appeals := func(r record.Request) bool { return r.Kind == record.Appeal && !isSpam(r.App) }
	unwelcome := func(e Entry) bool {
		b := e.Batch
		return b != nil && (l.role(b.From) == scenario.Honest && len(b.Commits)+len(b.Reveals) > 0 || slices.ContainsFunc(b.Requests, appeals))
	}
	return conduct{order: func(entries []Entry) []Entry { return slices.DeleteFunc(slices.Clone(entries), unwelcome) }}
}
