package api

import (
	"cmp"
	"context"
	"errors"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A client sends copies of a request when its receipt is slow, and to have its text on many disks.
// If each was carried, a slow log would get slower still. So a copy gets the receipt that the first earned.

// A taking is where the hall took a request, and the receipt that it should then have made.
type taking struct {
	height  uint64
	receipt record.Statement
}

// takingOf returns that of an appeal, or of an ask whose question is open; or else nil.
// An ask's receipt proves its status only to the call that signed it, so no other signature's will do.
func (s *server) takingOf(r *record.Request) (t *taking) {
	digest := r.Digest()
	s.backend.Read(func(h *hall.Hall) {
		switch r.Kind {
		case record.Appeal:
			if height, receipt, taken := h.Books().AppealTaken(r); taken {
				t = &taking{height, receipt}
			}
		case record.Ask:
			if q := h.Record(record.QuestionFor(r.App, r.Key)); q != nil && q.Request == digest {
				bound := h.Books().Binding(&accounts.Ask{Contract: q.Contract, Edition: q.Edition}, q.Version-1)
				t = &taking{q.Asked.Height, record.Statement{Receipt: &digest, Bound: &bound, Owner: q.Owner, Until: r.Until}}
			}
		}
	})
	return t
}

// firstReceipt returns the receipt of a request that the hall has already taken, or nil if this copy must be carried.
// By then this node has applied all that was ordered before the call.
func (s *server) firstReceipt(ctx context.Context, r *record.Request) (*client.Receipt, error) {
	taken := s.takingOf(r)
	if taken == nil {
		return nil, nil
	}
	proof, err := s.backend.ProveAt(taken.height, taken.receipt)
	if err != nil && r.Kind == record.Ask { // A question that had to wait for its date counts as asked a block after its receipt.
		taken.height--
		proof, err = s.backend.ProveAt(taken.height, taken.receipt)
	}
	if err != nil {
		return nil, nil // It was another signature's, or this node has lost it.
	} else if err := s.whole(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, submitLimit)
	defer cancel()
	for synced := false; !synced || proof == nil; synced = true { // Its seal may be a step or two behind it.
		err := s.backend.Sync(ctx)
		if err == nil && proof == nil {
			proof, err = s.backend.ProveAt(taken.height, taken.receipt)
		}
		if err != nil {
			return nil, unsure(err)
		}
	}
	if refusal := s.foretell(r); refusal != nil && refusal.Code != accounts.TooLate {
		return nil, nil // Its key may since have been revoked.
	}
	return client.ReceiptFor(r, *proof), nil
}

// takenEarlier returns the first receipt of an appeal whose question has since ended, or nil.
func (s *server) takenEarlier(appeal *record.Request) (*client.Receipt, error) {
	taken := s.takingOf(appeal)
	if taken == nil {
		return nil, nil
	}
	proof, err := s.backend.ProveAt(taken.height, taken.receipt)
	if proof == nil {
		return nil, unsure(cmp.Or(err, errors.New("the appeal's receipt is not sealed yet")))
	}
	return client.ReceiptFor(appeal, *proof), nil
}
