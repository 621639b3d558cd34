// Package shelving is how the accounts and the kernel use the shelf that they share:
// the part of the state that need not be in memory. Package store/shelf keeps one on disk.
package shelving

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Shelf is an ordered key-value store. Reads see all earlier writes. It must
// not guess: if it cannot tell, it panics. Nobody changes a key or a value once
// it has been handed over, and nobody writes while ranging over From.
type Shelf interface {
	Get(key []byte) []byte // nil if there is none; no value is empty
	Put(key, value []byte)
	Delete(key []byte)
	From(key []byte) iter.Seq2[[]byte, []byte] // in order, from key on; it may stop where the first two bytes change
}

// Under yields the entries whose keys begin with prefix, without it, from prefix+start on.
func Under(s Shelf, prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for key, value := range s.From(append(bytes.Clone(prefix), start...)) {
			rest, ok := bytes.CutPrefix(key, prefix)
			if !ok || !yield(rest, value) {
				return
			}
		}
	}
}

// List yields what read makes of each entry that [Under] yields.
func List[T any](s Shelf, prefix, start []byte, read func(key, value []byte) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for key, value := range Under(s, prefix, start) {
			if !yield(read(key, value)) {
				return
			}
		}
	}
}

// Decode reads a value that its caller stored. It returns nil for nil.
func Decode[T any](encoded []byte) *T {
	if encoded == nil {
		return nil
	}
	value := new(T)
	if err := record.Decode(encoded, value); err != nil {
		panic(fmt.Sprintf("shelving: what was stored must decode: a %T: %v", value, err))
	}
	return value
}
