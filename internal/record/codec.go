package record

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"sync"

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
func Encode(v any) []byte { return Gather(func(to []byte) []byte { return AppendEncoded(to, v) }) }

// Gather returns what write appends to nothing. It lends write a buffer, so that growing one leaves no garbage.
func Gather(write func(to []byte) []byte) []byte {
	buffer := buffers.Get().(*[]byte)
	written := write((*buffer)[:0])
	if len(written) > 2*pieceBytes {
		return written
	}
	defer buffers.Put(buffer)
	*buffer = written
	return bytes.Clone(written)
}

const pieceBytes = 256 << 10

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendEncoded appends what [Encode] returns. Given a pointer to a plain value, and room, it allocates nothing.
func AppendEncoded(to []byte, v any) []byte {
	value := reflect.ValueOf(v)
	switch {
	case v == nil:
		return append(to, cborNull)
	case value.Kind() != reflect.Pointer:
		copied := reflect.New(value.Type())
		copied.Elem().Set(value)
		value = copied
	case value.IsNil():
		return append(to, cborNull)
	}
	return appenderOf(value.Type().Elem())(to, value.UnsafePointer())
}

// EncodeEach yields the items' encodings, joined in pieces, and reports whether yield wants more.
func EncodeEach[T any](items []T, yield func([]byte) bool) bool {
	return AppendEach(items, func(to []byte, item *T) []byte { return AppendEncoded(to, item) }, yield)
}

// AppendEach is [EncodeEach] for items that have an encoding of their own.
func AppendEach[T any](items []T, encode func(to []byte, item *T) []byte, yield func([]byte) bool) bool {
	var piece []byte
	for i := range items {
		piece = encode(piece, &items[i])
		if len(piece) < pieceBytes && i < len(items)-1 {
			continue
		}
		if !yield(bytes.Clone(piece)) {
			return false
		}
		piece = piece[:0]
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

// An Arena is a buffer that many small encodings share. They are good until it is cut back, and used again.
type Arena []byte

// Encode is like the package's, and seldom allocates.
func (a *Arena) Encode(v any) []byte {
	from := len(*a)
	*a = AppendEncoded(*a, v)
	return slices.Clip((*a)[from:])
}

// Encoded is a value that has been, and is written as it is.
type Encoded []byte

// MarshalCBOR tells the library so.
func (e Encoded) MarshalCBOR() ([]byte, error) { return e, nil }
