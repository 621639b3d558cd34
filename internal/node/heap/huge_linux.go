package heap

import (
	"bytes"
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// preferHugePages asks for them for the next so many bytes that the heap grows by. In a virtual machine, finding a small
// page can cost more than reading from it. The runtime never asks, but it keeps its addresses and uses the lowest first.
// So this takes some and gives them back, untouched. journal/measuring-at-400.md has the gain.
func preferHugePages(size int64) {
	// A kernel that counts untouched memory as used might refuse so much.
	if !settingHas("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") || settingHas("/proc/sys/vm/overcommit_memory", "2") {
		return
	}
	const piece = 16 << 20 // The runtime clears the whole of one that lies on any page which it has used before.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for range size / piece {
		if unix.Madvise(make([]byte, piece), unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	debug.FreeOSMemory()
}

func settingHas(file, value string) bool {
	setting, _ := os.ReadFile(file) // One that is absent has nothing.
	return bytes.Contains(setting, []byte(value))
}
