package hall

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Every node does the work of every request, one after another, so whoever can
// cause work without limit can stop the network. Work is priced in time, by
// rule and never by a clock, and charged to whoever chose to cause it:
//
//   - An application pays for its questions, and apart from those for its
//     templates and contracts. In debt, it is told to retry later.
//   - A validator pays for each request that it carries to no effect: forged,
//     refused or repeated. In debt, it is not heard for that application. The
//     debts are kept apart so that a hostile application, sending junk through
//     an honest validator, silences only itself there.
//   - Anyone who has seen a signed request can make an honest validator carry it
//     again. So only a debt for forgeries keeps out a new question or appeal.
const (
	signatureWork = 60 * time.Microsecond
	byteWork      = 20 * time.Nanosecond // of JSON
	policyWork    = 10 * time.Microsecond

	maxCreateWork = 250 * time.Millisecond // for one request

	// maxKept bounds the memory of one application's templates and contracts.
	maxKept = 1 << 30

	// carriedFor is how many blocks a batch is remembered: longer than it counts.
	carriedFor = 128
)

// A ration is a share of the hall's time. A debt against it is the moment at
// which all work so far will have been paid off.
type ration struct {
	oneIn int   // work takes this many times as long to pay off
	grace Clock // how far ahead a debt may run
}

var (
	asking   = ration{oneIn: 2, grace: 4 * time.Second}
	building = ration{oneIn: 4, grace: 20 * time.Second}
)

// wasting lets all validators together waste a quarter of the hall's time.
func (h *Hall) wasting() ration { return ration{oneIn: 4 * h.validators(), grace: 40 * time.Second} }

func (r ration) exhausted(debt, now Clock) bool { return debt > now+r.grace }

func (r ration) charge(debt, now, work Clock) Clock { return max(debt, now) + work*Clock(r.oneIn) }

// A budget is what an application has used of the hall.
type budget struct {
	Asking, Building Clock   // debts
	Wasted           []Clock // debts, by carrier; replaced, never changed in place
	Forged           []Clock // the same, for forgeries alone
	Kept             int     // bytes, roughly
}

// heeds reports whether a request is worth the check of its signature.
func (h *Hall) heeds(carrier record.Validator, app *account, r *record.Request, digest record.Digest) bool {
	owes := func(debts []Clock) bool {
		return int(carrier) < len(debts) && h.wasting().exhausted(debts[carrier], h.At.Clock)
	}
	if !owes(app.Wasted) {
		return true
	}
	if owes(app.Forged) || r.Kind != record.Ask && r.Kind != record.Appeal {
		return false
	}
	apply, _ := h.consider(r, digest, h.At.Height, new(Clock))
	return apply != nil
}

// debit returns debts with more work charged to a carrier.
func (h *Hall) debit(debts []Clock, carrier record.Validator, work Clock) []Clock {
	next := make([]Clock, len(h.Members))
	copy(next, debts)
	next[carrier] = h.wasting().charge(next[carrier], h.At.Clock, work)
	return next
}

// charge bills the work of one request.
func (h *Hall) charge(carrier record.Validator, app *account, kind record.Kind, work Clock, wasted bool) {
	now := h.At.Clock
	if kind == record.Ask {
		app.Asking = asking.charge(app.Asking, now, work)
	} else {
		app.Building = building.charge(app.Building, now, work)
	}
	if wasted {
		app.Wasted = h.debit(app.Wasted, carrier, signatureWork+work)
	}
}

// A template's compiled form is far larger than its source.
func templateBytes(source []byte) int { return 1<<20 + 256*len(source) }

func (c *Contract) bytes() int {
	n := 700 + 8*len(c.Params) + len(c.State)
	for _, name := range slices.Concat(c.Askers, c.Appellants) {
		n += 16 + len(name)
	}
	return n
}

// A carried is a recent batch that had requests in it.
type carried struct {
	_      struct{} `cbor:",toarray"`
	Batch  batchID
	Height uint64
}

type batchID [16]byte

// firstCarriage reports whether a batch's requests are here for the first time.
// Any proposer can repeat a batch, and its sender must not pay for that.
func (h *Hall) firstCarriage(batch record.Verified) bool {
	if h.carried == nil {
		h.carried = make(map[batchID]bool)
		for _, c := range h.Carried {
			h.carried[c.Batch] = true
		}
	}
	for len(h.Carried) > 0 && h.Carried[0].Height+carriedFor < h.At.Height {
		delete(h.carried, h.Carried[0].Batch)
		h.Carried = h.Carried[1:]
	}
	id := h.prepared.carriage(batch.Batch)
	if h.carried[id] {
		return false
	}
	h.carried[id], h.Carried = true, append(h.Carried, carried{Batch: id, Height: h.At.Height})
	return true
}

func carriageOf(batch *record.Batch) batchID {
	digest := record.Hash("carried", record.Number(batch.From), record.Number(batch.Height), record.Encode(batch.Nonces), record.Encode(batch.Requests))
	return batchID(digest[:len(batchID{})])
}
