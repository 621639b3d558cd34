package record

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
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

	room    *Room
	total   int      // bytes of the batch
	said    []byte   // the short texts so far
	numbers []uint64 // the latest column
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

// count reads the length of a list of records that each count for at least so many bytes. It is 0 if the batch cannot bear it out.
func (u *unpacker) count(least int) int {
	n := int(min(u.small(0), uint64(u.total)))
	if u.records += n * least; !u.require(u.needs() <= u.total) {
		return 0
	}
	return n
}

func unpackList[T any](u *unpacker, least int, unpack func(*T)) []T {
	n := u.count(least)
	if n == 0 {
		return nil
	}
	list := make([]T, n)
	for i := 0; i < len(list) && !u.failed(); i++ {
		unpack(&list[i])
	}
	return list
}

var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// unpack returns nil unless data is one whole batch.
func (r *Room) unpack(data []byte) *Batch {
	u := unpackers.Get().(*unpacker)
	defer func() {
		*u = unpacker{bitReader: bitReader{data: u.data}, said: u.said[:0], numbers: u.numbers}
		unpackers.Put(u)
	}()
	u.rest, u.total, u.room = data, len(data), r
	version, from, height := u.byte(), u.number(), u.number()
	plain := u.take(int(u.number()))
	if u.failed() || version != Version || from > math.MaxUint16 {
		return nil
	}
	u.start(u.rest)
	u.rest, u.height = plain, height
	b := &Batch{From: Validator(from), Height: height, Hello: u.flag(), Model: u.text()}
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
	padding := u.data[u.taken/8 : u.size/8]
	return u.total == max(u.total-len(padding), u.needs()) && len(bytes.TrimLeft(padding, "\x00")) == 0
}

// hearings reads those of a list of records. They are good until the next column is read.
func (u *unpacker) hearings(least int) []uint64 {
	n := u.count(least)
	if n == 0 {
		return nil
	}
	hearings := u.column([]uint64{uint64(unpackStep(u, &u.hearing))}, n-1)
	for i := 1; i < n; i++ {
		hearings[i] += hearings[i-1]
	}
	return hearings
}

// column returns some numbers, and so many more that it reads.
func (u *unpacker) column(first []uint64, more int) []uint64 {
	u.numbers = slices.Grow(append(u.numbers[:0], first...), more)[:len(first)+more]
	if more > 0 {
		expected := uint(u.read(expectedBits))
		for i := range u.numbers[len(first):] {
			u.numbers[len(first)+i] = u.small(expected)
		}
	}
	return u.numbers
}

func (u *unpacker) alike(n int) []uint64 {
	median, numbers := u.number(), u.column(nil, n)
	for i, n := range numbers {
		numbers[i] = median + uint64(unzigzag(n))
	}
	return numbers
}

// commits reads a list of them. Their usual hidden votes share one allocation.
func (u *unpacker) commits() []Commit {
	hearings := u.hearings(leastHidden)
	if hearings == nil {
		return nil
	}
	list, usual := u.room.forCommits(len(hearings)), u.room.forHidden(len(hearings)*leastHidden)
	for i, hearing := range hearings {
		r := &list[i]
		if *r = (Commit{Hearing: HearingID(hearing)}); !u.flag() {
			r.Hidden = append(usual[i*leastHidden:][:0:leastHidden], u.take(leastHidden)...)
			continue
		}
		if u.flag() {
			steps := int(min(u.small(0), uint64(u.total)))
			hidden := u.take(leastHidden + steps*hiddenStep)
			r.Hidden = append(u.room.forHidden(len(hidden))[:0], hidden...)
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
	hearings := u.hearings(len(Salt{}))
	salts := u.take(len(hearings) * len(Salt{}))
	if len(salts) == 0 {
		return nil
	}
	list := u.room.forReveals(len(hearings))
	for i, hearing := range hearings {
		list[i] = Reveal{Hearing: HearingID(hearing), Salt: Salt(salts[i*len(Salt{}):])}
	}
	for i, read := range u.alike(len(list)) {
		list[i].Read = Sources(read)
	}
	for i, rough := range u.alike(len(list)) {
		list[i].Tokens.Input = roughCount(byte(rough))
	}
	for i, rough := range u.alike(len(list)) {
		list[i].Tokens.Output = roughCount(byte(rough))
	}
	for i := range list {
		if u.flag() {
			list[i].Explanation = u.explanation()
		}
	}
	return list
}

// explanation takes two allocations for a usual one, since a hearing keeps it.
func (u *unpacker) explanation() *Explanation {
	const usualEvidence = 2
	u.records += leastRecord
	texts := append(make([][]byte, 0, 1+2*usualEvidence), u.lendText())
	var e *Explanation
	switch n := u.count(leastRecord); n {
	case 0:
		e = new(Explanation)
	case usualEvidence:
		both := new(struct {
			Explanation
			room [usualEvidence]Evidence
		})
		e, both.Evidence = &both.Explanation, both.room[:]
	default:
		e = &Explanation{Evidence: make([]Evidence, n)}
	}
	for i := range e.Evidence {
		source, address, readAt, passage, cut := u.small(1), u.lendText(), unpackStep(u, &u.unix), u.lendText(), u.flag()
		e.Evidence[i], texts = Evidence{Source: uint8(source), ReadAt: readAt, Cut: cut}, append(texts, address, passage)
	}
	Together(texts...)
	for i := range e.Evidence {
		e.Evidence[i].Address, e.Evidence[i].Passage = AsString(texts[1+2*i]), AsString(texts[2+2*i])
	}
	e.Wording, e.Gaps = texts[0], u.gaps()
	if u.flag() {
		e.Transcript = new(TranscriptDigest)
		u.fixed(e.Transcript[:])
	}
	return e
}

func (u *unpacker) addresses() []string {
	return unpackList(u, leastAddress, func(address *string) { *address = u.text() })
}
