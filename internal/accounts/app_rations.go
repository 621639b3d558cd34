package accounts

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Every node does the work of every request, one after another, so whoever can
// cause work without limit can stop the network. Work is priced in time, by
// rule and never by a clock, and charged to whoever chose to cause it:
//
//   - An application pays for its questions, and apart from those for all that
//     it sets up. In debt, it is told to retry later. No debt keeps out an appeal.
//   - A validator pays for each request that it carries to no effect: forged,
//     refused or repeated. In debt, it is not heard for that application. The
//     debts are kept apart so that a hostile application, sending junk through
//     an honest validator, silences only itself there.
//   - Anyone who has seen a signed request can make an honest validator carry it
//     again. So only a debt for what no honest validator carries, a forgery or
//     a malformed question, keeps out a new question, appeal or revocation. Telling
//     new ones from the rest is work too, so each carrier has a share of that in each block.
const (
	signatureWork = 60 * time.Microsecond
	byteWork      = 20 * time.Nanosecond // to read a byte of JSON
	heldByteWork  = 2 * time.Nanosecond  // to fill a byte of memory with what was read
	policyWork    = 15 * time.Microsecond
	lookupWork    = 2 * time.Microsecond
	shelfWork     = 20 * time.Microsecond

	shelvedByteWork = 4 * heldByteWork // to bring a byte from the disk

	// leastQuestionWork is what any question takes to be checked, sealed and stored, even one that fails at once.
	leastQuestionWork = 50 * time.Microsecond
	linkByteWork      = 200 * time.Nanosecond // to hold a byte of a link against a template's patterns

	maxCreateWork = 250 * time.Millisecond // for one request

	probeWork, leastProbeWork = 500 * time.Millisecond, 2 * time.Millisecond // in a block: of all carriers, and of each

	maxKept      = 1 << 30   // bytes of one application's templates and contracts
	maxOpenBytes = 256 << 20 // and of its open questions

	// carriedFor is how many blocks a batch is remembered: longer than it counts.
	carriedFor = 128
)

// A ration is a share of the hall's time. A debt against it is the moment at
// which all work so far will have been paid off.
type ration struct {
	parts, in int           // of the time
	grace     time.Duration // how far ahead a debt may run
}

var (
	asking   = ration{parts: 3, in: 4, grace: 8 * time.Second / 3}
	counting = ration{parts: 1, in: 2, grace: 4 * time.Second}
	building = ration{parts: 1, in: 2, grace: 10 * time.Second}
)

// WasteGrace is how far ahead a carrier's debt may run before it goes unheeded.
const WasteGrace = 40 * time.Second

// wasting lets all validators together waste a quarter of the hall's time.
func (b *Books) wasting() ration { return ration{parts: 1, in: 4 * b.validators, grace: WasteGrace} }

func (r ration) exhausted(debt, now time.Duration) bool { return debt > now+r.grace }

func (r ration) less(y Yield) ration { return ration{r.parts, r.in, y.Of(r.grace)} }

func (r ration) charge(debt, now, work time.Duration) time.Duration {
	return max(debt, now) + work*time.Duration(r.in)/time.Duration(r.parts)
}

// A room is the questions that one payer has in memory.
type room struct{ Open, OpenBytes int }

// seenBy returns a room that is full as soon as only a yield is left of this one.
func (r *room) seenBy(y Yield) *room {
	return &room{r.Open * 100 / int(100-y), r.OpenBytes * 100 / int(100-y)}
}

// A share is the time and memory that some questions have used.
type share struct {
	Asking, Counting time.Duration // debts; the second is for hearings that were costly to count or to resume
	room
	bulk
}

// usage is what an application has used of the network.
type usage struct {
	share                        // of its own questions, and the time of its watches'
	Holders        share         // of its holders', apart, so that it cannot use that up
	Afterward      time.Duration // a debt of its holders', for appeals, which no ration refuses: see [Books.surcharge]
	Watching       room          // of its watches, apart, so that its own questions cannot blind them
	Building       time.Duration // a debt
	Checks, Sweeps int           // its watches' checks a day, and its sweeps under way
	Kept           int           // bytes of templates and contracts
	// Owed is when its lost appeals will have been forgiven. Each adds its
	// share of an hour, and an appeal whose loss would pass the hour is refused.
	Owed      time.Duration
	Appealing map[string]int `cbor:",omitempty"` // its appeals that are undecided, by the payer of their questions
}

// waste is what carriers owe for one application's requests.
type waste struct {
	Wasted map[record.Validator]time.Duration // for all that came to nothing
	Forged map[record.Validator]time.Duration // for what no honest validator carries
}

// heeds reports whether a request is worth the check of its signature.
func (b *Books) heeds(carrier record.Validator, debts *waste, v *requestState) bool {
	if !b.wasting().exhausted(debts.Wasted[carrier], b.Now.Clock) {
		return true
	}
	urgent := v.Kind == record.Ask || v.Kind == record.Appeal || v.Kind == record.RevokeKey
	if b.wasting().exhausted(debts.Forged[carrier], b.Now.Clock) || !urgent {
		return false
	}
	if b.probed[carrier] >= max(probeWork/time.Duration(b.validators), leastProbeWork) {
		return false
	}
	v = new(*v)
	v.probing, v.work = true, lookupWork
	apply, _ := b.consider(v)
	note := b.noteOn(v)
	isNew := (apply != nil || v.deferred != nil) && note.covering(v) == nil && !note.hasOvertaken(v)
	if !isNew {
		b.probed[carrier] += v.work
	}
	return isNew
}

func (b *Books) chargePayer(v *requestState) {
	switch {
	case v.payer == nil || v.work == 0:
	case v.account == nil && v.Kind == record.Appeal:
		v.payer.Afterward = asking.charge(v.payer.Afterward, b.Now.Clock, v.work)
	case v.account == nil:
		v.payer.Holders.Asking = asking.charge(v.payer.Holders.Asking, b.Now.Clock, v.work)
	case v.Kind == record.Ask || v.Kind == record.Appeal:
		v.payer.Asking = asking.charge(v.payer.Asking, b.Now.Clock, v.work)
	default:
		v.payer.Building = building.charge(v.payer.Building, b.Now.Clock, v.work)
	}
}

// surcharge is what a holder's question pays in advance, for all that could follow it, while its owner's holders
// owe for what has followed theirs. To refuse them all meanwhile would let a payer shut them out with a debt of any size.
func (b *Books) surcharge(c *Contract) (work time.Duration) {
	owner := b.Accounts[c.Owner]
	if asking.exhausted(owner.Afterward, b.Now.Clock) {
		work += 2 * holderAppealWork
	}
	if b.carrying().exhausted(owner.Holders.BulkDebt, b.Now.Clock) {
		work += b.longVotesWork()
	}
	return work
}

// PayCount charges for a count that costs far more than its question's price allowed for.
// It reports false, and charges nothing, while the application owes too much for those.
func (b *Books) PayCount(ask *Ask, work time.Duration) bool {
	payer := b.Payer(ask)
	if b.Owes(payer) {
		return false
	}
	b.PayTurn(payer, work)
	return true
}

// PayTurn charges for questions that come back from the shelf, which they may do any number of times.
func (b *Books) PayTurn(payer string, work time.Duration) {
	share := b.shareOf(payer)
	share.Counting = counting.charge(share.Counting, b.Now.Clock, work)
}

// Owes reports whether a payer has used up its ration for counts and turns.
func (b *Books) Owes(payer string) bool {
	return counting.exhausted(b.shareOf(payer).Counting, b.Now.Clock)
}

func (b *Books) chargeCarrier(carrier record.Validator, debts *waste, work time.Duration, dishonest bool) {
	if debts.Wasted == nil {
		debts.Wasted, debts.Forged = map[record.Validator]time.Duration{}, map[record.Validator]time.Duration{}
	}
	debts.Wasted[carrier] = b.wasting().charge(debts.Wasted[carrier], b.Now.Clock, signatureWork+work)
	if dishonest {
		debts.Forged[carrier] = b.wasting().charge(debts.Forged[carrier], b.Now.Clock, signatureWork+work)
	}
}

// A carried is a recent batch that had requests in it.
type carried struct {
	_      struct{} `cbor:",toarray"`
	Batch  batchID
	Height uint64
}

type batchID [16]byte

// maxScratch bounds the room for encoding that is kept between batches, since nobody is charged for it.
const maxScratch = 64 << 10

func (b *Books) idOf(batch *record.Batch) batchID {
	b.scratch = record.AppendEncoded(b.scratch[:0], &batch.Nonces)
	nonces := len(b.scratch)
	b.scratch = record.AppendEncoded(b.scratch, &batch.Requests)
	digest := record.Hash("carried", record.Number(batch.From), record.Number(batch.Height), b.scratch[:nonces], b.scratch[nonces:])
	if cap(b.scratch) > maxScratch {
		b.scratch = nil
	}
	return batchID(digest[:])
}

// firstCarriage reports whether a batch's requests are here for the first time.
// Any proposer can repeat a batch, and its sender must not pay for that.
func (b *Books) firstCarriage(id batchID) bool {
	if b.carried[id] {
		return false
	}
	b.carried[id], b.Carried = true, append(b.Carried, carried{Batch: id, Height: b.Now.Height})
	return true
}

func (b *Books) forgetBatches() {
	for len(b.Carried) > 0 && b.Carried[0].Height+carriedFor < b.Now.Height {
		delete(b.carried, b.Carried[0].Batch)
		b.Carried = b.Carried[1:]
	}
}
