package hall

import (
	"crypto/ed25519"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// mostForeseen is more seats than the first call of nearly any appeal has.
const mostForeseen = 80

// HasNoSeatIn reports, at a small part of the cost of [Hall.ForeseeAppeal], that an appeal's draw is known and leaves this hall's validators far down the list.
func (h *Hall) HasNoSeatIn(appeal *record.Request) bool {
	id, err := record.ParseQuestionID(appeal.Subject)
	return err == nil && h.kernel.IsPassedOver(id, mostForeseen)
}

// ForeseeAppeal returns the duties that an appeal would probably bring if the next block had it, and the key that must have signed it.
// The key is nil unless the appeal would be filed, and heard at once by a draw that is known.
func (h *Hall) ForeseeAppeal(r *record.Request) ([]kernel.Duty, ed25519.PublicKey) {
	a, key := h.books.WouldFile(r, forecast{intake{h}})
	if a == nil {
		return nil, nil
	}
	owner, _ := h.kernel.Stands(a.Question)
	payer := h.books.Payer(&accounts.Ask{Submission: record.Submission{App: a.App}, Owner: owner})
	hearing := h.kernel.Foresee(a.Question, appealOf(a), payer)
	if hearing == nil {
		return nil, nil
	}
	return h.steering.ForeseeAppeal(hearing), key
}
