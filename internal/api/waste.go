package api

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The hall stops hearing a validator that carries too much of an application's to no
// effect, and counts all holders as one application. Anyone who has seen a signed request
// can send it here again and again. So a node keeps the same account for itself, and stops
// a little sooner: what is new must never be lost among repeats that it chose to carry.
type waste struct {
	mu      sync.Mutex
	paidOff map[string]time.Time // by debtor
	swept   time.Time
}

const wasteGrace = accounts.WasteGrace * 3 / 4

// Anyone may yet be a holder, of a new policy or by a move. Those who say so get one part in this many of what all holders may waste.
// So does one request that its sender signed, of what its application may.
const strangersPart = 64

// These debtors have no application's name.
const allHolders, strangers = "", "/strangers"

var errRepeats = errors.New("it has lately carried too many repeats")

// affords reports whether this node may carry a request, and counts it if it is not new. The refusal is what was foretold, or nil.
func (s *server) affords(r *record.Request, refusal *accounts.Refusal) bool {
	var debt time.Duration
	if refusal != nil && refusal.Unsettled {
		debt = refusal.Debt
	} else {
		s.backend.Read(func(h *hall.Hall) { debt = h.Waste(r) })
	}
	if debt > 0 && !r.ByNode && !s.waste.charge(replays(r), strangersPart*debt, time.Now()) {
		return false
	}
	debtor := r.App
	if record.HolderKey(r.App) != nil {
		isStranger := refusal != nil && (refusal.Code == accounts.NotFound || refusal.Code == accounts.Forbidden)
		if isStranger && !s.waste.charge(strangers, strangersPart*debt, time.Now()) {
			return false
		}
		debtor = allHolders
	}
	return debt == 0 || s.waste.charge(debtor, debt, time.Now())
}

// replays is the debtor for the copies of one signed request.
func replays(r *record.Request) string { return fmt.Sprint("/", r.Digest(), "/", r.Until) }

func (w *waste) charge(debtor string, debt time.Duration, now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	owed := max(w.paidOff[debtor].Sub(now), 0)
	if owed > wasteGrace {
		return false
	}
	if now.Sub(w.swept) > wasteGrace {
		w.swept = now
		maps.DeleteFunc(w.paidOff, func(_ string, at time.Time) bool { return at.Before(now) })
	}
	if w.paidOff == nil {
		w.paidOff = map[string]time.Time{}
	}
	w.paidOff[debtor] = now.Add(owed + debt)
	return true
}
