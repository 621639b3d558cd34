package record

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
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

	var proposal, commit, reveal, unable BallotID
	var readAt int64
	b.Requests = unpackList(u, flags&hasRequests != 0, 6+ed25519.SignatureSize, func(r *Request) {
		*r = Request{Kind: Kind(u.byte()), App: u.text(), Key: u.text(), Subject: u.text(), Body: u.bytes(), Metadata: u.bytes()}
		r.Links = unpackList(u, true, len("http://"), func(link *string) { *link = u.text() })
		r.Text = u.bytes()
		u.fixed(r.Signer[:])
		r.Signature = u.bytes()
		u.require(len(r.Signature) == ed25519.SignatureSize) // a sender pays in bytes for the work that it causes
	})
	b.Proposals = unpackList(u, flags&hasProposals != 0, 3, func(r *Proposal) {
		r.Ballot, r.Answer = unpackStep(u, &proposal), u.bytes()
		r.Evidence = unpackList(u, true, 3, func(e *Evidence) {
			e.Source, e.ReadAt, e.Passage = u.byte(), unpackStep(u, &readAt), u.text()
		})
	})
	b.Commits = unpackList(u, flags&hasCommits != 0, 1+len(Commitment{}), func(r *Commit) {
		r.Ballot = unpackStep(u, &commit)
		u.fixed(r.Commitment[:])
	})
	b.Reveals = unpackList(u, flags&hasReveals != 0, 1+len(Salt{}), func(r *Reveal) {
		r.Ballot, r.Vote = unpackStep(u, &reveal), Agree
		u.fixed(r.Salt[:])
	})
	if len(b.Reveals) > 0 {
		u.exceptions(b.Reveals)
	}
	b.Unables = unpackList(u, flags&hasUnables != 0, 2, func(r *Unable) {
		r.Ballot, r.Trouble = unpackStep(u, &unable), Trouble(u.byte())
	})
	b.Shares = unpackList(u, flags&hasShares != 0, 2, func(r *Share) {
		r.Height, r.Signature = unpackStep(u, &height), u.bytes()
	})
	b.Nonces = unpackList(u, flags&hasNonces != 0, len(Nonce{}), func(r *Nonce) { u.fixed(r[:]) })
	if u.failed || len(u.rest) > 0 {
		return nil
	}
	return b
}

func (u *unpacker) exceptions(reveals []Reveal) {
	for way := u.number(); way > 0 && u.require(way <= uint64(len(reveals))); way = u.number() {
		r := &reveals[way-1]
		if r.Vote = Vote(u.byte()); u.byte() != 0 {
			r.Dissent = &Dissent{Field: u.text(), Answer: u.bytes()}
		}
		reveals = reveals[way:]
	}
}
