package kernel

import (
	"github.com/google/btree"

	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// fetchDue reads the next questions to be settled, which have lain untouched for a whole window. Like fetch.go, it decides nothing.
func (k *Kernel) fetchDue(timers *btree.BTreeG[timer]) {
	due := make([]*folder, 0, prefetch.Group)
	timers.Ascend(func(t timer) bool {
		due = append(due, t.folder)
		return len(due) < prefetch.Group && t.due <= k.state.Now.Clock
	})
	for _, f := range due {
		prefetch.Value(f)
	}
	heads, contracts := make([]*Question, 0, prefetch.Group), k.dueContracts[:0]
	for _, f := range due {
		if head := f.at(f.room.Head); head != nil {
			heads, contracts = append(heads, head), append(contracts, f.contract)
		}
	}
	for i, q := range heads {
		prefetch.Value(q)
		prefetch.Text(contracts[i])
	}
	for _, q := range heads {
		prefetch.List(q.state.Record.Rounds)
		prefetch.Value(q.asked)
		prefetch.Text(q.state.Record.Submission.App)
		q.found.Fetch()
	}
	k.host.Books.Fetch(contracts)
}
