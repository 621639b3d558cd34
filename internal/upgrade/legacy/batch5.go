package legacy

import (
	"crypto/ed25519"

	"github.com/tallyhall/tallyhall/internal/record"
)

// These are of the batches of formats 5 and 6.
const (
	hiddenBytes5, nonceBytes5, leastRequest5 = 18, 12, 32

	// A request's kind may have these added. Only an ask can be in a bundle.
	withCame, byNode, inBundle record.Kind = 0x20, 0x40, 0x80
)

// votes5 is [unpacker.votes] for those formats.
func (u *unpacker) votes5(flags byte) (e Entry) {
	e.Requests = u.requests5(flags&hasRequests != 0)
	u.list(flags&hasHealth != 0, func() { u.byte(); u.skipNumbers(3) })
	u.listWithRemarks(flags&hasCommits != 0, func() { u.step(); u.take(hiddenBytes5) }, func() {
		u.take(max(u.number(), hiddenBytes5) - hiddenBytes5)
		u.skipTexts(1)
		if hasHint := u.byte() != 0; hasHint {
			u.byte()
			u.skipTexts(1)
		}
	})
	u.listWithRemarks(flags&hasReveals != 0, func() { u.step(); u.take(saltBytes5 + 2); u.number() }, func() {
		u.skipExplanation()
		u.skipGaps()
	})
	u.list(flags&hasExcuses != 0, func() {
		u.step()
		u.byte()
		u.skipGaps()
		u.list(true, func() { u.text() })
	})
	return e
}

func (u *unpacker) skipGaps() { u.list(true, func() { u.take(2); u.skipTexts(2) }) }

// listWithRemarks reads a list and, unless that is empty, what some of its records add.
func (u *unpacker) listWithRemarks(present bool, item, remark func()) {
	isEmpty := true
	u.list(present, func() { item(); isEmpty = false })
	for !isEmpty && u.number() > 0 {
		remark()
	}
}

func (u *unpacker) requests5(present bool) (requests []record.Request) {
	var firsts []record.Request // of each bundle
	u.list(present, func() {
		start, kind := len(u.rest), record.Kind(u.byte())
		if kind&withCame != 0 {
			u.number()
		}
		if kind &^= withCame; kind != inBundle|record.Ask {
			r := record.Request{Kind: kind &^ byNode, ByNode: kind&byNode != 0, App: string(u.text())}
			u.contents(&r)
			u.signature(&r, Format5)
			requests = append(requests, r)
			return
		}
		number := min(u.number(), uint64(len(firsts)))
		if number == uint64(len(firsts)) {
			firsts = append(firsts, record.Request{Kind: record.Ask, App: string(u.text()), Bundle: new(record.Bundle)})
			u.signature(&firsts[number], Format5)
		}
		r := firsts[number]
		u.contents(&r)
		u.take(uint64(max(leastRequest5-(start-len(u.rest)), 0)))
		requests = append(requests, r)
	})
	for _, first := range firsts {
		rest, ok := first.Bundle.Cut(u.rest, requests)
		u.rest, u.failed = rest, u.failed || !ok
	}
	for _, r := range requests {
		u.failed = u.failed || len(r.Signature) != ed25519.SignatureSize
	}
	return requests
}

// reads takes what follows the shares, and reports whether that has a challenge or a look.
func (u *unpacker) reads(flags byte) (reads bool) {
	u.list(flags&hasNonces != 0, func() { u.take(nonceBytes5) })
	for _, size := range [...]int{len(record.Digest{}), len(record.QuestionID{})} {
		u.list(flags&hasNonces != 0, func() { u.take(uint64(size)); reads = true })
	}
	u.list(len(u.rest) > 0, func() { u.skipTexts(1); u.skipNumbers(3) }) // what it has spent
	u.list(len(u.rest) > 0, func() { u.step(); u.skipTexts(1) })         // seals
	u.failed = u.failed || len(u.rest) > 0
	return reads
}
