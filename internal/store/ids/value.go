package ids

import (
	"encoding/binary"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/lthash"
)

// A Value is all that the hall needs of an ended question: its seq, and a tag of the request that asked it. The tag tells
// a repeat from a reused key, though the result itself may be in the archive, or not fetched yet. Every node has the same value.
//
// The tag has 64 bits, and by itself would let an asker search for two requests that share one. So it is salted with 30 bits of
// the result's leaf, which nobody can foresee. An asker then needs 2^62 hashes for each false receipt, and all nodes would still agree.
type Value [saltedBytes + tagBytes]byte

const (
	// seqBits will do for the numbers that follow a recovery until the year 2326.
	seqBits               = 50
	saltedBytes, tagBytes = 10, 8 // the seq and the salt, and then the tag
)

// NewValue returns that of a result, given the leaf of its statement.
func NewValue(seq uint64, request, leaf record.Digest) (v Value) {
	if seq>>seqBits != 0 {
		panic("ids: a seq has over 50 bits")
	}
	copy(v[:saltedBytes], leaf[:])
	binary.BigEndian.PutUint64(v[:], seq<<(64-seqBits)|binary.BigEndian.Uint64(v[:])%(1<<(64-seqBits)))
	return v.tagged(request)
}

func (v Value) tagged(request record.Digest) Value {
	tag := record.Hash("tag", v[:saltedBytes], request[:])
	copy(v[saltedBytes:], tag[:])
	return v
}

// Seq is 0 for a question that has not ended.
func (v Value) Seq() uint64 { return binary.BigEndian.Uint64(v[:]) >> (64 - seqBits) }

// AskedBy reports whether the question was asked by the request with this digest.
func (v Value) AskedBy(request record.Digest) bool { return v == v.tagged(request) }

// A Sum is what a checkpoint says of the index. With it the index can be checked without any result, and taken from any peer.
type Sum struct {
	_       struct{} `cbor:",toarray"`
	Through uint64   // the seq of the last result in it
	Count   uint64   // An entry that came 65,536 times would add nothing to the hash.
	Hash    lthash.Sum
}

// Add takes one more result, in any order.
func (s *Sum) Add(id record.QuestionID, v Value) {
	s.Through, s.Count = max(s.Through, v.Seq()), s.Count+1
	s.Hash.Add(record.Hash("id", id[:], v[:]))
}

// Bytes returns the size of all those results, as they are sent to a peer.
func (s *Sum) Bytes() uint64 { return s.Count * uint64(entryBytes) }

// Join takes all the results of another sum.
func (s *Sum) Join(other *Sum) {
	s.Through, s.Count = max(s.Through, other.Through), s.Count+other.Count
	s.Hash.Join(&other.Hash)
}
