package record

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = must(cbor.CoreDetEncOptions().UserBufferEncMode())
	// The decoder checks that the input is whole before it allocates, so a
	// claimed length cannot be larger than the bytes that came with it.
	decoder = must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

// Encode returns the deterministic CBOR of one of our own types: equal values
// give equal bytes on every node.
func Encode(v any) []byte { return must(encoder.Marshal(v)) }

// AppendEncoded appends what [Encode] returns, for a caller that has a buffer to use again.
func AppendEncoded(to []byte, v any) []byte {
	buffer := bytes.NewBuffer(to)
	return must(buffer, encoder.MarshalToBuffer(v, buffer)).Bytes()
}

// EncodeEach yields the encoding of each item, and reports whether yield wants more.
func EncodeEach[T any](items []T, yield func([]byte) bool) bool {
	for _, item := range items {
		if !yield(Encode(item)) {
			return false
		}
	}
	return true
}

// Decode is the inverse of [Encode].
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// DecodeFirst decodes the first of several encodings, and returns the others.
func DecodeFirst(data []byte, v any) (rest []byte, err error) { return decoder.UnmarshalFirst(data, v) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("record: our own types must encode: %v", err))
	}
	return v
}
