package format4

import (
	"crypto/ed25519"
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	batchVersion               = 3
	commitmentBytes, saltBytes = 16, 16
	signerBytes                = 4
)

// A batch's flags say which lists it has. They come in this order.
const (
	hasRequests = 1 << iota
	hasHealth
	hasCommits
	hasReveals
	hasExcuses
	hasShares
)

// Shares returns the sender of an entry of the log, and the heights whose seals it signs. A false entry has none.
func Shares(entry []byte, network record.Network, keys []ed25519.PublicKey) (from record.Validator, heights []uint64) {
	u := &unpacker{rest: entry}
	u.take(ed25519.SignatureSize)
	version, sender, height, flags := u.byte(), u.number(), u.number(), u.byte()
	u.list(flags&hasRequests != 0, u.skipRequest)
	u.list(flags&hasHealth != 0, func() { u.byte(); u.skipNumbers(2) })
	u.list(flags&hasCommits != 0, func() { u.step(); u.take(commitmentBytes); u.skipTexts(2) })
	u.list(flags&hasReveals != 0, func() { u.step(); u.take(saltBytes); u.skipNumbers(3) })
	for flags&hasReveals != 0 && u.number() > 0 {
		u.skipRemark()
	}
	u.list(flags&hasExcuses != 0, func() { u.step(); u.byte() })
	u.list(flags&hasShares != 0, func() {
		height += uint64(u.step())
		heights = append(heights, height)
		u.skipTexts(1)
	})
	batch := record.Batch{From: record.Validator(sender)}
	if u.failed || version != batchVersion || heights == nil || !batch.Signing(entry, network, keys).Genuine() {
		return 0, nil
	}
	return batch.From, heights
}

func (u *unpacker) skipRequest() {
	kind := record.Kind(u.byte())
	u.skipTexts(5)
	u.list(true, func() { u.skipTexts(1) })
	u.skipTexts(1)
	u.number()
	if kind == record.Appeal {
		u.number()
	}
	u.take(signerBytes)
	u.skipTexts(1)
}

// skipRemark passes over a reveal's voices and its explanation.
func (u *unpacker) skipRemark() {
	u.take(u.number() >> 1)
	if u.byte() != 0 {
		u.skipTexts(1)
		u.list(true, func() { u.byte(); u.skipTexts(1); u.step(); u.skipTexts(1); u.byte() })
	}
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
		u.take(u.number())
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
