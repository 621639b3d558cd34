package kernel

import (
	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// fetchDue reads the next questions to be settled, which have lain untouched for a whole window. Like fetch.go, it decides nothing.
func (k *Kernel) fetchDue() {
	heads, contracts, seen := make([]*Question, 0, prefetch.Group), k.dueContracts[:0], 0
	k.timers.Ascend(func(t timer) bool {
		if t.head != nil {
			heads, contracts = append(heads, t.head), append(contracts, t.contract)
		}
		seen++
		return seen < prefetch.Group && t.due <= k.is.Now.Clock
	})
	for i, q := range heads {
		prefetch.Value(q)
		prefetch.Text(contracts[i])
	}
	for _, q := range heads {
		prefetch.List(q.is.Record.Rounds)
		prefetch.Value(q.asked)
		prefetch.Text(q.is.Record.Submission.App)
		q.found.Fetch()
	}
	for _, q := range heads {
		prefetch.Text(q.found.String())
		if outcome := q.is.Record.Outcome(); outcome != nil {
			prefetch.List(outcome.Answer)
		}
	}
	k.host.Books.Fetch(contracts)
	for _, contract := range contracts {
		prefetch.Value(k.is.Dockets[contract])
	}
}
