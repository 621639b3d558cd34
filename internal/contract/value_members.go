package contract

import (
	"bytes"
	"iter"
)

// JSONMembers yields the names and values in valid JSON, without decoding the values. Anything but an object has none.
func JSONMembers(valid []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if !bytes.HasPrefix(valid, []byte("{")) {
			return
		}
		for key, value := range members(valid) {
			if !yield(unquote(key), value) {
				return
			}
		}
	}
}

// JSONText returns the text of a valid JSON string.
func JSONText(valid []byte) string { return unquote(valid) }
