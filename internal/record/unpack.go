package record

import (
	"encoding/binary"
	"math"
	"time"
)

// An unpacker reads what a packer wrote. Once it has failed, it reads zeros.
// It copies what it returns, or one open question would keep a block in memory.
type unpacker struct {
	rest   []byte
	failed bool
}

func (u *unpacker) require(ok bool) bool {
	if !ok {
		u.rest, u.failed = nil, true
	}
	return ok
}

func (u *unpacker) take(n uint64) (b []byte) {
	if u.require(n <= uint64(len(u.rest))) {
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

func (u *unpacker) fixed(into []byte) { copy(into, u.take(uint64(len(into)))) }
func (u *unpacker) bytes() []byte     { return append([]byte(nil), u.take(u.number())...) }
func (u *unpacker) text() string      { return string(u.take(u.number())) }

// commits reads a list of them. The starts of their hidden votes share one allocation.
func (u *unpacker) commits(present bool) []Commit {
	var hearing HearingID
	commits := unpackList(u, present, 1+leastHidden, func(r *Commit) { r.Hearing, r.Hidden = unpackStep(u, &hearing), u.take(leastHidden) })
	starts := make([][leastHidden]byte, len(commits))
	for i := range commits {
		commits[i].Hidden = append(starts[i][:0], commits[i].Hidden...)
	}
	unpackRemarks(u, commits, func(r *Commit) {
		size := u.number()
		r.Hidden = append(r.Hidden[:min(size, leastHidden)], u.take(size-min(size, leastHidden))...)
		r.Articles = u.bytes()
		if u.flag() {
			r.Hint = &Hint{Pays: u.flag(), Text: u.bytes()}
		}
	})
	return commits
}

func (u *unpacker) byte() byte {
	var b [1]byte
	u.fixed(b[:])
	return b[0]
}

func unpackStep[N ~uint64 | ~int64](u *unpacker, last *N) N {
	step, size := binary.Varint(u.rest)
	if u.require(size > 0) {
		u.rest = u.rest[size:]
	}
	*last += N(step)
	return *last
}

// unpackList reads records of at least so many bytes each. A length that the
// bytes left cannot bear out allocates nothing.
func unpackList[T any](u *unpacker, present bool, least int, unpack func(*T)) []T {
	if !present {
		return nil
	}
	n := u.number()
	if n == 0 || !u.require(n <= uint64(len(u.rest)/least)) {
		return nil
	}
	list := make([]T, n)
	for i := 0; i < len(list) && !u.failed; i++ {
		unpack(&list[i])
	}
	return list
}

// unpack returns nil unless data is one whole batch.
func unpack(data []byte) *Batch {
	u := &unpacker{rest: data}
	u.require(u.byte() == Version)
	from, height, flags := u.number(), u.number(), u.byte()
	u.require(from <= math.MaxUint16)
	b := &Batch{From: Validator(from), Height: height, Hello: flags&isHello != 0}

	var reveal, excuse HearingID
	b.Requests = u.requests(flags&hasRequests != 0)
	b.Health = unpackList(u, flags&hasHealth != 0, 4, func(r *Health) {
		r.Trouble, r.Backlog = Trouble(u.byte()), time.Duration(min(u.number(), math.MaxInt32))*time.Millisecond
		r.Slots = uint16(min(u.number(), math.MaxUint16))
		r.Pace = uint32(min(u.number(), math.MaxUint32))
	})
	b.Commits = u.commits(flags&hasCommits != 0)
	b.Reveals = unpackList(u, flags&hasReveals != 0, 4+len(Salt{}), func(r *Reveal) {
		r.Hearing = unpackStep(u, &reveal)
		u.fixed(r.Salt[:])
		r.Tokens, r.Read = Tokens{Input: roughCount(u.byte()), Output: roughCount(u.byte())}, Sources(u.number())
	})
	var readAt int64
	unpackRemarks(u, b.Reveals, func(r *Reveal) { r.Explanation = u.explanation(&readAt) })
	b.Excuses = unpackList(u, flags&hasExcuses != 0, 4, func(r *Excuse) {
		r.Hearing, r.Trouble = unpackStep(u, &excuse), Trouble(u.byte())
		r.Gaps, r.Articles = u.gaps(), u.addresses()
	})
	unpackShare := func(r *Share) { r.Height, r.Signature = unpackStep(u, &height), u.bytes() }
	b.Shares = unpackList(u, flags&hasShares != 0, 2, unpackShare)
	b.Nonces = unpackList(u, flags&hasNonces != 0, len(Nonce{}), func(r *Nonce) { u.fixed(r[:]) })
	b.Challenges = unpackList(u, flags&hasNonces != 0, len(Digest{}), func(r *Digest) { u.fixed(r[:]) })
	b.Looks = unpackList(u, flags&hasNonces != 0, len(QuestionID{}), func(r *QuestionID) { u.fixed(r[:]) })
	hasSpent := len(u.rest) > 0
	b.Spent = unpackList(u, hasSpent, 4, func(r *Spent) {
		*r = Spent{App: u.text(), Since: time.Duration(min(u.number(), math.MaxInt64)), Tokens: u.tokens()}
	})
	hasSeals := len(u.rest) > 0
	b.Seals = unpackList(u, hasSeals, 2, unpackShare)
	u.require(hasSeals == (b.Seals != nil))
	u.require(hasSeals || hasSpent == (b.Spent != nil))
	if u.failed || len(u.rest) > 0 {
		return nil
	}
	return b
}

func (u *unpacker) tokens() Tokens {
	return Tokens{Input: min(u.number(), maxTokens), Output: min(u.number(), maxTokens)}
}

func (u *unpacker) addresses() []string {
	return unpackList(u, true, len("http://"), func(address *string) { *address = u.text() })
}

func (u *unpacker) flag() bool { return u.byte() != 0 }

func unpackRemarks[T any](u *unpacker, list []T, unpack func(*T)) {
	if len(list) == 0 {
		return
	}
	for way := u.number(); way > 0 && u.require(way <= uint64(len(list))); way = u.number() {
		unpack(&list[way-1])
		list = list[way:]
	}
}

func (u *unpacker) explanation(readAt *int64) *Explanation {
	e := &Explanation{Wording: u.bytes()}
	e.Evidence = unpackList(u, true, 5, func(e *Evidence) {
		*e = Evidence{Source: u.byte(), Address: u.text(), ReadAt: unpackStep(u, readAt), Passage: u.text(), Cut: u.flag()}
	})
	e.Gaps = u.gaps()
	return e
}
