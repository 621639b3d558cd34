package hall

import (
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
)

// ReadShelf reads from the shelf what a block will probably need, if it is the next. Of the block it takes only the height and the times.
// It may run beside whatever only reads, and beside Rehearse. Once those have returned, keep gives the hall what was read.
func (h *Hall) ReadShelf(block Block, workers kernel.Workers) (keep func()) {
	clock, contracts := h.clock, h.books.ReadDue()
	caseOf := func(q *certificate.Question) (*contract.Case, error) { return contracts.Case(askOf(q, nil, 0)) }
	due := h.kernel.ReadDue(clock.tick(block).Clock, caseOf, workers)
	return func() {
		h.kernel.Expect(due)
		contracts.Keep()
	}
}
