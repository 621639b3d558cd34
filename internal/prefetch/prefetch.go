// Package prefetch brings memory into the processor's caches ahead of its use.
//
// A read that no cache has takes about 330 ns, if the next one depends on it. Among a few dozen that do not, it takes 15 to 30.
// So call these in a loop over a group of things, and follow the pointers of those in a later loop. Nothing here changes any outcome.
package prefetch

import (
	"runtime"
	"unsafe"
)

// Group is how many things are worth fetching at once.
const Group = 32

const (
	lineBytes = 64
	mostBytes = 32 * lineBytes // The processor fetches the rest of a longer run unasked.
)

// Value fetches all of one, unless it is nil.
func Value[T any](p *T) {
	if p != nil {
		read(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Line fetches the first byte of something, and so its line. It takes no call, so more of these can wait at once.
func Line[T any](p *T) { runtime.KeepAlive(*(*byte)(unsafe.Pointer(p))) }

// List fetches the first items of one.
func List[T any](list []T) {
	read(unsafe.Pointer(unsafe.SliceData(list)), uintptr(len(list))*unsafe.Sizeof(list[0]))
}

// Text fetches the start of one.
func Text(text string) { read(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }

// read is not inlined, or the compiler would drop it. Nobody uses what it reads, so that may be changing.
//
//go:noinline
//go:norace
func read(from unsafe.Pointer, size uintptr) (sum byte) {
	if size == 0 {
		return 0
	}
	size = min(size, mostBytes)
	for at := uintptr(0); at < size; at += lineBytes {
		sum += *(*byte)(unsafe.Add(from, at))
	}
	return sum + *(*byte)(unsafe.Add(from, size-1))
}
