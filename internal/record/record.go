// Package record defines everything that goes on the log, and how it is signed.
//
// An application signs a [Request]. A validator gathers requests and its own
// [Records] into a [Batch], signs that, and appends it as one entry. Nothing
// else changes the state of a network.
package record

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/tallyhall/tallyhall/internal/sha"
)

// A Validator is named by its place in the network's list of members.
type Validator uint16

// A HearingID numbers hearings in the order that they were called, from 1.
type HearingID uint64

// A Digest is a SHA-256 hash.
type Digest [sha256.Size]byte

func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// A Network is the digest of a genesis. Every signature covers it, so none is
// good on another network.
type Network Digest

func (n Network) String() string { return Digest(n).String() }

// A QuestionID follows from the application and its idempotency key, so a
// client knows it before any node replies, and every node agrees on it.
type QuestionID [16]byte

// QuestionFor returns the id of the question that app asks under key.
func QuestionFor(app, key string) QuestionID {
	d := Hash("question", []byte(app), []byte(key))
	return QuestionID(d[:len(QuestionID{})])
}

// ParseQuestionID is the inverse of [QuestionID.String].
func ParseQuestionID(s string) (QuestionID, error) {
	raw, err := hex.DecodeString(s)
	if err != nil || len(raw) != len(QuestionID{}) {
		return QuestionID{}, fmt.Errorf("a question's id is %d hexadecimal digits", 2*len(QuestionID{}))
	}
	return QuestionID(raw), nil
}

func (id QuestionID) String() string { return hex.EncodeToString(id[:]) }

// Hash digests "tallyhall/"+purpose and then each part, every one preceded by
// its length as four big-endian bytes. No two inputs share an encoding, and a
// hash made for one purpose is useless for another.
func Hash(purpose string, parts ...[]byte) Digest {
	const prefix = "tallyhall/"
	var scratch [2*sha256.BlockSize + sha.Room]byte
	buf := binary.BigEndian.AppendUint32(scratch[:0], uint32(len(prefix)+len(purpose)))
	buf = append(append(buf, prefix...), purpose...)
	for i, part := range parts {
		buf = binary.BigEndian.AppendUint32(buf, uint32(len(part)))
		if i == len(parts)-1 {
			return sha.Sum(buf, part)
		}
		buf = append(buf, part...)
	}
	return sha.Sum(buf, nil)
}

// Number encodes n for [Hash], as eight big-endian bytes.
func Number[N ~uint8 | ~uint16 | ~uint64 | ~int](n N) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(n))
}
