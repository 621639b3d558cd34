package legacy

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	commitmentBytes, saltBytes = 16, 16
	saltBytes5                 = 8
	signerBytes                = 4
)

var batchVersions = map[int]byte{Format1: 2, Format4: 3, Format5: 4, Format6: 4}

// A batch's flags say which lists it has. They come in this order.
const (
	hasRequests = 1 << iota
	hasHealth
	hasCommits
	hasReveals
	hasExcuses
	hasShares
	hasNonces
)

// An Entry is what an upgrade needs of one on the log.
type Entry struct {
	From     record.Validator
	Heights  []uint64 // whose seals it signs
	Requests []record.Request
	Reads    bool // it asks for a proof of how things stand
	Votes    bool // it has some that could end a hearing. Only format 7 says
}

// ReadEntry returns the zero Entry for a false one.
func ReadEntry(format int, entry []byte, network record.Network, keys []ed25519.PublicKey) (e Entry) {
	if format == Format7 {
		return readEntry7(entry, network, keys)
	}
	u := &unpacker{rest: entry}
	u.take(ed25519.SignatureSize)
	version, sender, height, flags := u.byte(), u.number(), u.number(), u.byte()
	if format < Format5 {
		e = u.votes(format, flags)
	} else {
		e = u.votes5(flags)
	}
	u.list(flags&hasShares != 0, func() {
		height += uint64(u.step())
		e.Heights = append(e.Heights, height)
		u.skipTexts(1)
	})
	if format >= Format5 {
		e.Reads = u.reads(flags)
	}
	batch := record.Batch{From: record.Validator(sender)}
	if u.failed || version != batchVersions[format] || !batch.Signing(entry, network, keys).Genuine() {
		return Entry{}
	}
	e.From = batch.From
	return e
}

// votes reads the requests, and passes over all else that comes before the shares.
func (u *unpacker) votes(format int, flags byte) (e Entry) {
	var added int // to each report of health, commitment and reveal
	if format == Format4 {
		added = 1
	}
	u.list(flags&hasRequests != 0, func() { e.Requests = append(e.Requests, u.request(format)) })
	u.list(flags&hasHealth != 0, func() { u.byte(); u.skipNumbers(1 + added) })
	u.list(flags&hasCommits != 0, func() { u.step(); u.take(commitmentBytes); u.skipTexts(1 + added) })
	u.list(flags&hasReveals != 0, func() { u.step(); u.take(saltBytes); u.skipNumbers(2 + added) })
	for flags&hasReveals != 0 && u.number() > 0 {
		u.skipRemark()
	}
	u.list(flags&hasExcuses != 0, func() { u.step(); u.byte() })
	return e
}

func (u *unpacker) request(format int) (r record.Request) {
	r.Kind = record.Kind(u.byte())
	r.App = string(u.text())
	u.contents(&r)
	u.signature(&r, format)
	return r
}

func (u *unpacker) contents(r *record.Request) {
	r.Key, r.Subject, r.Body, r.Metadata, r.Links = string(u.text()), string(u.text()), u.text(), u.text(), nil
	u.list(true, func() { r.Links = append(r.Links, string(u.text())) })
	r.Text = u.text()
}

func (u *unpacker) signature(r *record.Request, format int) {
	if format >= Format4 {
		r.Until = int64(u.number())
	}
	if format >= Format4 && r.Kind == record.Appeal {
		r.Overturns = u.number()
	}
	copy(r.Signer[:], u.take(signerBytes))
	r.Signature = u.text()
}

// text is nil if it is empty, since a request that may have no text is checked for that.
func (u *unpacker) text() []byte { return append([]byte(nil), u.take(u.number())...) }

// skipRemark passes over a reveal's voices and its explanation.
func (u *unpacker) skipRemark() {
	u.take(u.number() >> 1)
	if u.byte() != 0 {
		u.skipExplanation()
	}
}

func (u *unpacker) skipExplanation() {
	u.skipTexts(1)
	u.list(true, func() { u.byte(); u.skipTexts(1); u.step(); u.skipTexts(1); u.byte() })
}

// An unpacker gives zeros once it has failed.
type unpacker struct {
	rest   []byte
	failed bool
}

func (u *unpacker) take(n uint64) (taken []byte) {
	if n > uint64(len(u.rest)) {
		u.rest, u.failed = nil, true
		return nil
	}
	taken, u.rest = u.rest[:n], u.rest[n:]
	return taken
}

func (u *unpacker) byte() byte {
	if taken := u.take(1); taken != nil {
		return taken[0]
	}
	return 0
}

func (u *unpacker) number() uint64 { return varint(u, binary.Uvarint) }
func (u *unpacker) step() int64    { return varint(u, binary.Varint) }

func varint[N any](u *unpacker, read func([]byte) (N, int)) N {
	n, size := read(u.rest)
	if size <= 0 {
		size = len(u.rest) + 1
	}
	u.take(uint64(size))
	return n
}

func (u *unpacker) skipNumbers(n int) {
	for range n {
		u.number()
	}
}

func (u *unpacker) skipTexts(n int) {
	for range n {
		u.text()
	}
}

func (u *unpacker) list(present bool, item func()) {
	if !present {
		return
	}
	for n := u.number(); n > 0 && !u.failed; n-- {
		item()
	}
}
