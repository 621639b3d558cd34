// Package prefetch brings memory into the processor's caches ahead of its use.
//
// A read that no cache has takes about 330 ns, if the next one depends on it. These only ask for the memory, and do not wait for it.
// So call them some time before the use, and follow the pointers of what they have fetched in a later step. [Each] arranges that.
// Nothing here changes any outcome.
//
// To take the address of a field, Go first reads its struct, to see that the pointer is not nil. That read does wait. So
// compare the pointer with nil first, as in "if p != nil { prefetch.Line(&p.field) }", and the compiler leaves the read out.
package prefetch

import "unsafe"

// Group is how many things are worth fetching at once.
const Group = 32

const (
	lineBytes = 64
	mostBytes = 32 * lineBytes // The processor fetches the rest of a longer run unasked.
)

// Value fetches all of one, unless it is nil.
func Value[T any](p *T) {
	if p != nil {
		fetch(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Line fetches the first byte of something, and so its line.
func Line[T any](p *T) { fetch(unsafe.Pointer(p), 1) }

// Between fetches two fields of one struct, and all that lies between them.
func Between[F, L any](first *F, last *L) {
	fetch(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))-uintptr(unsafe.Pointer(first))+unsafe.Sizeof(*last))
}

// List fetches the first items of one.
func List[T any](list []T) {
	fetch(unsafe.Pointer(unsafe.SliceData(list)), uintptr(len(list))*unsafe.Sizeof(list[0]))
}

// Text fetches the start of one.
func Text(text string) { fetch(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }

// Each takes the numbers under n through some steps, a [Group] at a time. Each step takes a whole group, in order, before the next step
// does. So what a step fetches for one thing arrives while it works on the others, and its code stays in the processor's cache meanwhile.
func Each(n int, steps ...func(i int)) {
	for from := 0; from < n; from += Group {
		for _, step := range steps {
			for i := from; i < min(from+Group, n); i++ {
				step(i)
			}
		}
	}
}

// read is fetch for a processor that has no instruction for it here. It is not inlined, or the
// compiler would drop it. Nobody uses what it reads, so that may be changing.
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
