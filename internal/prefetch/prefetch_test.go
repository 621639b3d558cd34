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

func TestEachTakesEveryThingThroughEveryStepInOrder(t *testing.T) {
	for n := range 3 * Group {
		done, next := make([]int, n), [3]int{}
		step := func(number int) func(int) {
			return func(i int) {
				if done[i] != number || next[number] != i {
					t.Fatalf("of %d things, step %d took thing %d after %d steps, and should have taken thing %d", n, number, i, done[i], next[number])
				}
				done[i], next[number] = number+1, i+1
			}
		}
		if Each(n, step(0), step(1), step(2)); next != [3]int{n, n, n} {
			t.Errorf("of %d things, the steps took %v", n, next)
		}
	}
}
