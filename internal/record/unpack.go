package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
	"time"
)

// An unpacker reads what a packer wrote. Once it has failed, it reads zeros.
// It copies what it returns, or one open question would keep a block in memory.
type unpacker struct {
	rest []byte // of the plain bytes
	bitReader
	load
	cursor

	size int    // of the whole batch
	said []byte // the short texts so far
}

func (u *unpacker) failed() bool { return u.isOverrun() }

func (u *unpacker) require(ok bool) bool {
	if !ok {
		u.rest = nil
		u.overrun()
	}
	return ok
}

func (u *unpacker) take(n int) (b []byte) {
	if u.require(uint(n) <= uint(len(u.rest))) {
		b, u.rest = u.rest[:n], u.rest[n:]
	}
	return b
}

func (u *unpacker) number() uint64 {
	n, size := binary.Uvarint(u.rest)
	if u.require(size > 0) {
		u.rest = u.rest[size:]
	}
	return n
}

func (u *unpacker) fixed(into []byte) { copy(into, u.take(len(into))) }

func (u *unpacker) byte() byte {
	var b [1]byte
	u.fixed(b[:])
	return b[0]
}

func (u *unpacker) random() []byte {
	if !u.flag() {
		return nil
	}
	return append([]byte(nil), u.take(int(u.number()))...)
}

func unpackStep[N ~uint64 | ~int64](u *unpacker, last *N) N {
	*last += N(unzigzag(u.number()))
	return *last
}

func (u *unpacker) nearHeight() uint64 { return u.height + uint64(unzigzag(u.small(0))) }

// makeList reads the length of a list of records that each count for at least so many bytes. One that the batch cannot bear out allocates nothing.
func makeList[T any](u *unpacker, least int) []T {
	n := int(min(u.small(0), uint64(u.size)))
	if u.records += n * least; n == 0 || !u.require(u.needs() <= u.size) {
		return nil
	}
	return make([]T, n)
}

func unpackList[T any](u *unpacker, least int, unpack func(*T)) []T {
	list := makeList[T](u, least)
	for i := 0; i < len(list) && !u.failed(); i++ {
		unpack(&list[i])
	}
	return list
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// unpack returns nil unless data is one whole batch.
func unpack(data []byte) *Batch {
	u := unpackers.Get().(*unpacker)
	defer func() {
		*u = unpacker{said: u.said[:0]}
		unpackers.Put(u)
	}()
	u.rest, u.size = data, len(data)
	version, from, height := u.byte(), u.number(), u.number()
	plain := u.take(int(u.number()))
	if u.failed() || version != Version || from > math.MaxUint16 {
		return nil
	}
	u.rest, u.data, u.height = plain, u.rest, height
	b := &Batch{From: Validator(from), Height: height, Hello: u.flag()}
	b.Requests = u.requests()
	b.Health = unpackList(u, leastRecord, func(r *Health) {
		r.Trouble, r.Backlog = Trouble(u.byte()), time.Duration(min(u.number(), math.MaxInt32))*time.Millisecond
		r.Slots = uint16(min(u.number(), math.MaxUint16))
		r.Pace = uint32(min(u.number(), math.MaxUint32))
	})
	b.Commits, b.Reveals = u.commits(), u.reveals()
	b.Excuses = unpackList(u, leastRecord, func(r *Excuse) {
		r.Hearing, r.Trouble = unpackStep(u, &u.hearing), Trouble(u.byte())
		r.Gaps, r.Articles = u.gaps(), u.addresses()
	})
	for _, shares := range [...]*[]Share{&b.Shares, &b.Seals} {
		*shares = unpackList(u, leastRecord, func(r *Share) { r.Height, r.Signature = u.nearHeight(), u.random() })
	}
	b.Nonces = unpackList(u, len(Nonce{}), func(r *Nonce) { u.fixed(r[:]) })
	b.Challenges = unpackList(u, len(Digest{}), func(r *Digest) { u.fixed(r[:]) })
	b.Looks = unpackList(u, len(QuestionID{}), func(r *QuestionID) { u.fixed(r[:]) })
	b.Spent = unpackList(u, leastRecord, func(r *Spent) {
		r.App, r.Since = u.text(), time.Duration(min(u.number(), math.MaxInt64))
		r.Tokens = Tokens{Input: min(u.number(), maxTokens), Output: min(u.number(), maxTokens)}
	})
	if !u.isAtEnd() {
		return nil
	}
	return b
}

// isAtEnd reports whether all has been read, but for the zeros that the batch needs.
func (u *unpacker) isAtEnd() bool {
	if u.read((8-u.taken%8)%8) != 0 || u.failed() || len(u.rest) > 0 {
		return false
	}
	padding := u.data[u.taken/8:]
	return u.size == max(u.size-len(padding), u.needs()) && len(bytes.TrimLeft(padding, "\x00")) == 0
}

func unpackByHearing[T any](u *unpacker, least int, hearing func(*T) *HearingID) []T {
	list := makeList[T](u, least)
	if len(list) == 0 {
		return nil
	}
	last := unpackStep(u, &u.hearing)
	*hearing(&list[0]) = last
	unpackColumn(u, list[1:], func(r *T, step uint64) {
		last += HearingID(step)
		*hearing(r) = last
	})
	return list
}

func unpackColumn[T any](u *unpacker, list []T, set func(*T, uint64)) {
	if len(list) == 0 {
		return
	}
	expected := int(u.read(expectedBits))
	for i := 0; i < len(list) && !u.failed(); i++ {
		set(&list[i], u.small(expected))
	}
}

// commits reads a list of them. Their usual hidden votes share one allocation.
func (u *unpacker) commits() []Commit {
	list := unpackByHearing(u, leastHidden, func(r *Commit) *HearingID { return &r.Hearing })
	usual := make([][leastHidden]byte, len(list))
	for i := 0; i < len(list) && !u.failed(); i++ {
		r := &list[i]
		if !u.flag() {
			r.Hidden = append(usual[i][:0], u.take(leastHidden)...)
			continue
		}
		if u.flag() {
			steps := int(min(u.small(0), uint64(u.size)))
			r.Hidden = append(usual[i][:0], u.take(leastHidden+steps*hiddenStep)...)
		} else {
			r.Hidden = u.random()
		}
		if r.Articles = u.random(); u.flag() {
			r.Hint = &Hint{Pays: u.flag(), Text: u.bytes()}
		}
	}
	return list
}

func (u *unpacker) reveals() []Reveal {
	list := unpackByHearing(u, len(Salt{}), func(r *Reveal) *HearingID { return &r.Hearing })
	if len(list) == 0 {
		return nil
	}
	median := u.number()
	unpackColumn(u, list, func(r *Reveal, n uint64) { r.Read = Sources(median + uint64(unzigzag(n))) })
	median = u.number()
	unpackColumn(u, list, func(r *Reveal, n uint64) { r.Tokens.Input = roughCount(byte(median + uint64(unzigzag(n)))) })
	median = u.number()
	unpackColumn(u, list, func(r *Reveal, n uint64) { r.Tokens.Output = roughCount(byte(median + uint64(unzigzag(n)))) })
	for i := 0; i < len(list) && !u.failed(); i++ {
		if u.fixed(list[i].Salt[:]); u.flag() {
			list[i].Explanation = u.explanation()
		}
	}
	return list
}

func (u *unpacker) explanation() *Explanation {
	u.records += leastRecord
	e := &Explanation{Wording: u.bytes()}
	e.Evidence = unpackList(u, leastRecord, func(e *Evidence) {
		*e = Evidence{Source: uint8(u.small(1)), Address: u.text(), ReadAt: unpackStep(u, &u.unix), Passage: u.text(), Cut: u.flag()}
	})
	e.Gaps = u.gaps()
	return e
}

func (u *unpacker) addresses() []string {
	return unpackList(u, leastAddress, func(address *string) { *address = u.text() })
}
