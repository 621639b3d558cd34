package record

import (
	"errors"

	"github.com/fxamacker/cbor/v2"
)

// An ended question's vote record is a head, and then the parts that the head names by their digests. Those are its
// hearings. Thousands of questions may share one, and it is then encoded, hashed and stored once for them all.
// A result holds the digest of the head. A record of earlier rules is all head.

// A Head is a question of some type, without its parts. It is a map where a record of
// earlier rules is an array, so that a program of those rules says that it does not know this version.
type Head[Question any] struct {
	Parts    []Digest `cbor:"1,keyasint"`
	Question Question `cbor:"2,keyasint"`
}

const headsFirstByte = cborMap | 2

// A Part is one encoded value, with its digest.
type Part struct {
	Digest Digest
	Bytes  []byte
}

// NewPart returns the part that has these bytes.
func NewPart(encoded []byte) Part { return Part{Hash("hearing", encoded), encoded} }

// RecordDigest returns what a result holds of the record that has this head.
func RecordDigest(head []byte) Digest { return Hash("record", head) }

var errParts = errors.New("its hearings are not those that it names")

// SplitRecord cuts a whole record up, and makes sure that its parts are just those that its head names.
func SplitRecord(whole []byte) (head []byte, parts []Part, _ error) {
	if len(whole) == 0 || whole[0] != headsFirstByte {
		return whole, nil, nil
	}
	var named Head[cbor.RawMessage]
	rest, err := DecodeFirst(whole, &named)
	if err != nil {
		return nil, nil, err
	}
	head = whole[:len(whole)-len(rest)]
	for _, digest := range named.Parts {
		var encoded cbor.RawMessage
		rest, err = DecodeFirst(rest, &encoded)
		part := NewPart(encoded)
		if err != nil || part.Digest != digest {
			return nil, nil, errParts
		}
		parts = append(parts, part)
	}
	if len(rest) > 0 {
		return nil, nil, errParts
	}
	return head, parts, nil
}

// Covers reports whether this is the whole of the record that a result was sealed with.
func (r *Result) Covers(whole []byte) bool {
	head, _, err := SplitRecord(whole)
	return err == nil && RecordDigest(head) == r.Record
}
