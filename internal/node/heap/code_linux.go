package heap

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// copyToHugePage replaces a huge page's worth of the program's own file by a private copy, for a kernel or a file system that cannot collapse it.
// The kernel swaps the two in one step, and their bytes are the same, so other threads may be running that code.
func copyToHugePage(at uintptr, protection int) (ok bool) {
	spare, err := unix.MmapPtr(-1, 0, nil, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return false
	}
	before := -uintptr(spare) & (hugePage - 1)
	aligned := unsafe.Add(spare, before)
	_ = unix.MunmapPtr(spare, before) // There may be none.
	_ = unix.MunmapPtr(unsafe.Add(aligned, hugePage), hugePage-before)

	page := unsafe.Slice((*byte)(aligned), hugePage)
	if unix.Madvise(page, unix.MADV_HUGEPAGE) == nil {
		copy(page, unsafe.Slice((*byte)(unsafe.Add(nil, at)), hugePage))
		if unix.Mprotect(page, protection) == nil {
			_, _, failure := unix.Syscall6(unix.SYS_MREMAP, uintptr(aligned), hugePage, hugePage, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, at, 0)
			ok = failure == 0
		}
	}
	if !ok {
		_ = unix.MunmapPtr(aligned, hugePage)
	}
	return ok
}

// copyProgram does that for each page of the program that the kernel has twice refused to collapse. The first refusal may pass.
func (c collapses) copyProgram() {
	for _, m := range mappings() {
		if !m.isProgram() {
			continue
		}
		protection := map[string]int{"r-xp": unix.PROT_READ | unix.PROT_EXEC, "r--p": unix.PROT_READ}[m.access]
		for at := range m.hugePages {
			if c[at] == 2 && copyToHugePage(at, protection) {
				c[at] = collapsed
			}
		}
	}
}
