package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Twins are a policy's questions on one loss: all of them if it pays once, those on one incident if it pays for
// each, and otherwise those with one prompt. When one loses an appeal, the others that stand as it did are reviewed.
// A claimant could otherwise ask many times, and be paid on whichever the payer failed to appeal.
//
// Invariant: no answer is settled while a verdict outdates it, unless it has had all of its reviews.
const verdictsTable = "kv" // contract, and the prompt's mark if twins go by that → verdicts, the newest first

const (
	mostVerdicts = 8  // under one key. The last stands for all before it too.
	nearTwins    = 16 // so many positions to each side are reviewed at once, and the rest when one of them has its turn
)

// A verdict is what an appeal put in the place of an answer.
type verdict struct {
	_       struct{}         `cbor:",toarray"`
	Hearing record.HearingID // the latest that had been called by then
	Fell    contract.Span    // when the old answer's incident began
	Began   contract.Span
	Award   int64
	Answer  [8]byte // its mark
}

// refutes reports whether a twin's answer would pay more, pay for another beginning, or close the policy otherwise.
func (v *verdict) refutes(t *contract.Template, r *certificate.Round) bool {
	award := mostAward(r)
	return award > v.Award || award > 0 && r.Began != v.Began || t.Sole() && markOf(string(r.Answer)) != v.Answer && r.Ruled(t).Answer.Inconclusive() == ""
}

// mostAward returns a round's award under the best terms that may turn out to apply.
func mostAward(r *certificate.Round) int64 {
	most := r.Ruling.Award
	for _, ruling := range r.Rulings {
		most = max(most, ruling.Award)
	}
	return most
}

func verdictsKey(q *Question, asked *contract.Case) []byte {
	key := append(q.keyIn(verdictsTable), 0)
	if t := asked.Template(); t.Sole() || t.PaysByIncident() {
		return key
	}
	brief, _ := asked.Brief() // It has had a subject.
	mark := markOf(brief.Prompt)
	return append(key, mark[:]...)
}

func (k *View) verdicts(key []byte) []verdict {
	if all := shelving.Decode[[]verdict](k.host.Shelf.Get(key)); all != nil {
		return *all
	}
	return nil
}

func (k *Kernel) keepVerdict(q *Question, v verdict) {
	key := verdictsKey(q, q.asked)
	all := slices.Insert(k.verdicts(key), 0, v)
	if len(all) > mostVerdicts {
		last := &all[mostVerdicts-1]
		*last, all = verdict{Hearing: last.Hearing, Fell: last.Fell.Join(all[mostVerdicts].Fell)}, all[:mostVerdicts]
	}
	k.host.Shelf.Put(key, record.Encode(all))
}

func (k *View) needsReview(q *Question) bool { return q.is.Record.MayReview() && k.isOutdated(q) }

// isOutdated reports whether a twin's verdict refutes an accepted answer, and no review has begun since. The question may be on the shelf.
func (k *View) isOutdated(q *Question) bool {
	r := &q.is.Record
	if !k.precedesOverturn(q.is.Informed, q) {
		return false
	}
	asked := q.asked
	if asked == nil {
		asked = k.host.Books.Case(r)
	}
	t, stands := asked.Template(), r.Outcome()
	return slices.ContainsFunc(k.verdicts(verdictsKey(q, asked)), func(v verdict) bool {
		isTwin := !t.PaysByIncident() || t.SpansMayJoin(stands.Began, v.Fell)
		return q.is.Informed <= v.Hearing && isTwin && v.refutes(t, stands)
	})
}

// reviewTwins spares those near a question a window each, one after another. It leaves each its last review, for when one is about to be settled.
func (k *Kernel) reviewTwins(q *Question) {
	own, d := q.place(), k.peekDocket(q.is.Record.Contract)
	first, last := max(own.position-min(own.position, nearTwins), d.Head), min(own.position+nearTwins, d.Admitted)
	for position := first; position <= last; position++ {
		twin := k.peekAt(place{own.contract, position})
		if twin != nil && twin.is.Record.Reviews() < certificate.MostReviews-1 && k.needsReview(twin) {
			k.file(twin, twin.is.Record.NextReview())
		}
	}
}

// reviewFrom reviews a docket's head, and all behind it that need that too, or each would add a window to the wait of the rest.
func (k *Kernel) reviewFrom(contract string, d *docket) {
	told := len(k.touched)
	for position := d.Head; position <= min(d.Admitted, d.Head+nearPlaces) && !k.spent.settling.over(); position++ {
		k.spent.settling += work(leastWork)
		if q := k.peekAt(place{contract, position}); q != nil && k.needsReview(q) {
			k.file(q, q.is.Record.NextReview())
			k.spent.settling.takeUp(q)
		}
	}
	for _, h := range k.touched[told:] { // Steering has had its look, and a restored kernel would not tell it of these before their seal.
		h.touched = false
	}
	k.touched = k.touched[:told]
}
