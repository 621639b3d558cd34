package prefetch

import (
	"bytes"
	"testing"
	"unsafe"
)

// No check of bounds guards these reads.
func TestNothingOutsideAValueIsRead(t *testing.T) {
	for size := range mostBytes + 2*lineBytes {
		memory := bytes.Repeat([]byte{1}, size+2*lineBytes)
		clear(memory[lineBytes:][:size])
		if sum := read(unsafe.Pointer(&memory[lineBytes]), uintptr(size)); sum != 0 {
			t.Fatalf("of a value of %d bytes, %d reads were outside it", size, sum)
		}
	}
}
