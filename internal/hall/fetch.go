package hall

import (
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/prefetch"
)

// Show gives the numbers under n to show, in order. Each stands for a question, open or ended, or for nil. It first fetches from
// memory what is shown of the next few, and their contracts, which a large block has long since pushed out of the caches.
func (h *Hall) Show(n int, question func(i int) *certificate.Question, show func(i int, q *certificate.Question)) {
	var room [prefetch.Group]*certificate.Question
	for first := 0; first < n; first += len(room) {
		group, contracts := room[:min(len(room), n-first)], make([]string, 0, prefetch.Group)
		for i := range group {
			group[i] = question(first + i)
			prefetch.Value(group[i])
		}
		for _, q := range group {
			if q != nil {
				contracts = append(contracts, q.Contract)
				prefetch.Text(q.Contract)
				prefetch.List(q.Submission.Args)
				prefetch.List(q.Rounds)
			}
		}
		h.books.FetchToShow(contracts)
		for _, q := range group {
			if q != nil && len(q.Rounds) > 0 {
				prefetch.List(q.Rounds[0].Answer)
				prefetch.List(q.Rounds[0].Ranges)
				prefetch.Value(q.Rounds[0].Hearing)
			}
		}
		for i, q := range group {
			show(first+i, q)
		}
	}
}
