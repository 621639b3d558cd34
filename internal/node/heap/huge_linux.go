//go:build !race

package heap

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
)

// useHugePages has the kernel back the next size bytes of heap with pages of
// 2 MB, where it does so only on request. With small pages nearly every vote
// misses the TLB several times, which is dearest in a virtual machine.
//
// The runtime makes no such request, and has no setting for it. But it reuses
// addresses, so we allocate that much, touch none of it, mark it and let it go.
func useHugePages(size int64) {
	onRequest := says("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]")
	if !onRequest || says("/proc/sys/vm/overcommit_memory", "2") { // 2 would charge us for it all
		return
	}
	const piece = 64 << 20
	var held [][]byte
	for range size / piece {
		held = append(held, make([]byte, piece))
		_ = syscall.Madvise(held[len(held)-1], syscall.MADV_HUGEPAGE) // a refusal costs only speed
	}
	runtime.KeepAlive(held)
	debug.FreeOSMemory()
}

func says(file, word string) bool {
	setting, _ := os.ReadFile(file)
	return bytes.Contains(setting, []byte(word))
}
