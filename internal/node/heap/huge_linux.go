package heap

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePage = 2 << 20

// keepHuge has the kernel turn well-used small pages into huge ones, until ctx ends. [prepare] cannot reach the runtime's own tables,
// which the collector reads for every pointer, nor the heap's first megabytes. And each page that the runtime gives back breaks up a huge one.
func keepHuge(ctx context.Context) {
	const every = 15 * time.Second
	if !canCollapse() {
		return
	}
	for tick := time.Tick(every); ; {
		select {
		case <-tick:
			collapseAll()
		case <-ctx.Done():
			return
		}
	}
}

// canCollapse is false before Linux 6.1, and where the operator wants no huge pages.
func canCollapse() bool {
	return advise(0, 0, unix.MADV_COLLAPSE) && !settingHas("/sys/kernel/mm/transparent_hugepage/enabled", "[never]")
}

// collapseAll changes no byte, so it may meet memory that is in use, or that has been unmapped since the list was read.
func collapseAll() {
	maps, _ := os.ReadFile("/proc/self/maps") // One that is absent has nothing.
	for line := range strings.Lines(string(maps)) {
		var from, to, offset uintptr
		var access, device string
		var inode uint64
		if _, err := fmt.Sscanf(line, "%x-%x %s %x %s %d", &from, &to, &access, &offset, &device, &inode); err != nil || access != "rw-p" || inode != 0 {
			continue
		}
		for at := (from + hugePage - 1) &^ (hugePage - 1); at+hugePage <= to; at += hugePage {
			if isWellUsed(at) {
				advise(at, hugePage, unix.MADV_COLLAPSE)
			}
		}
	}
}

// isWellUsed reports whether seven eighths of a huge page's worth are in memory. Collapsing brings in the rest.
func isWellUsed(at uintptr) bool {
	const smallestPage = 4 << 10
	var room [hugePage / smallestPage]byte
	pages := room[:hugePage/os.Getpagesize()]
	_, _, failure := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&room)))
	return failure == 0 && bytes.Count(pages, []byte{0}) <= len(pages)/8
}

func advise(at, size, advice uintptr) (ok bool) {
	_, _, failure := unix.Syscall(unix.SYS_MADVISE, at, size, advice)
	return failure == 0
}
