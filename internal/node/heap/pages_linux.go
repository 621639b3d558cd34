package heap

import (
	"bytes"
	"os"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"
)

// prepare asks for huge pages for the next so many bytes that the heap grows by, and has the kernel supply the first of them in the background.
// In a virtual machine, finding a small page can cost more than reading from it. The runtime does neither, but it keeps its addresses and
// uses the lowest first. So this takes some and gives them back. journal/cost-of-a-page.md has the gain.
func prepare(size, resident int64) {
	if settingHas("/proc/sys/vm/overcommit_memory", "2") {
		return // A kernel that counts untouched memory as used might refuse so much.
	}
	const piece = 16 << 20 // The runtime clears the whole of one that lies on any page which it has used before.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var starts []uintptr
	for range size / piece {
		memory := make([]byte, piece)
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel may have none.
		starts = append(starts, uintptr(unsafe.Pointer(&memory[0])))
	}
	debug.FreeOSMemory()
	go func() {
		const step = hugePage // The process can map nothing while a call lasts.
		for _, start := range starts[:resident/piece] {
			for at := start; at < start+piece; at += step {
				// This changes no byte, so the runtime may be using them again. A kernel before 5.14 refuses, and supplies them when they are touched.
				advise(at, step, unix.MADV_POPULATE_WRITE)
			}
		}
	}()
}

func settingHas(file, value string) bool {
	setting, _ := os.ReadFile(file) // One that is absent has nothing.
	return bytes.Contains(setting, []byte(value))
}
