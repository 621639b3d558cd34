package heap

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePage = 2 << 20
	// A mapping of over mostTables bytes is the heap, whose pages [prepare] has made huge.
	mostTables = 256 << 20
)

// keepHuge has the kernel turn small pages into huge ones, until ctx ends. A node runs through megabytes of code for each block, and in
// small pages that takes a twentieth more time. Nor can [prepare] reach the runtime's own tables, which the collector reads for
// every pointer. journal/less-garbage.md has the gains.
func keepHuge(ctx context.Context) {
	const every = 15 * time.Second
	if !canCollapse() {
		return
	}
	tried := collapses{}
	for tick := time.Tick(every); ; {
		select {
		case <-tick:
			// It changes no byte, so the memory may be in use, or gone.
			tried.try(worthCollapsing(), func(at uintptr) bool { return advise(at, hugePage, unix.MADV_COLLAPSE) })
		case <-ctx.Done():
			return
		}
	}
}

// collapses has how many turns each page has had, or [collapsed].
type collapses map[uintptr]int

const collapsed = -1

// try gives each page a turn. One that has failed is tried again ever more seldom, since a failure can cost milliseconds.
func (c collapses) try(starts []uintptr, collapse func(at uintptr) bool) {
	for _, at := range starts {
		if c[at] == collapsed {
			continue
		}
		c[at]++
		if bits.OnesCount(uint(c[at])) == 1 && collapse(at) {
			c[at] = collapsed
		}
	}
}

// canCollapse is false before Linux 6.1, and where the operator wants no huge pages.
func canCollapse() bool {
	return advise(0, 0, unix.MADV_COLLAPSE) && !settingHas("/sys/kernel/mm/transparent_hugepage/enabled", "[never]")
}

// worthCollapsing returns where each huge page would begin. Some may be huge already.
func worthCollapsing() (starts []uintptr) {
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return nil
	}
	defer pagemap.Close()
	program, _ := os.Readlink("/proc/self/exe")
	for _, m := range mappings() {
		isProgram := m.inode != 0 && m.path == program && m.access != "rw-p" // its code and constants
		isTables := m.inode == 0 && m.access == "rw-p" && m.to-m.from <= mostTables
		if !isProgram && !isTables {
			continue
		}
		for at := (m.from + hugePage - 1) &^ (hugePage - 1); at+hugePage <= m.to; at += hugePage {
			if isProgram || isWellUsed(pagemap, at) {
				starts = append(starts, at)
			}
		}
	}
	return starts
}

type mapping struct {
	from, to uintptr
	access   string
	inode    uint64 // of its file, or 0
	path     string
}

func mappings() (all []mapping) {
	listed, _ := os.ReadFile("/proc/self/maps") // One that is absent has nothing.
	for line := range strings.Lines(string(listed)) {
		var m mapping
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %d", &m.from, &m.to, &m.access, new(string), new(string), &m.inode); err == nil {
			m.path = strings.TrimSpace(line[max(strings.IndexByte(line, '/'), 0):])
			all = append(all, m)
		}
	}
	return all
}

// isWellUsed reports whether seven eighths of a huge page's worth are in memory. Collapsing brings in the rest.
// mincore would be simpler, but systemd's usual filter of system calls ends a process that makes that one.
func isWellUsed(pagemap *os.File, at uintptr) bool {
	const smallestPage, entryBytes, present = 4 << 10, 8, 1 << 63
	pageBytes, absent := os.Getpagesize(), 0
	var room [hugePage / smallestPage * entryBytes]byte
	entries := room[:hugePage/pageBytes*entryBytes]
	_, err := pagemap.ReadAt(entries, int64(at/uintptr(pageBytes))*entryBytes)
	for entry := range slices.Chunk(entries, entryBytes) {
		if binary.NativeEndian.Uint64(entry)&present == 0 {
			absent += pageBytes
		}
	}
	return err == nil && absent <= hugePage/8
}

func advise(at, size, advice uintptr) (ok bool) {
	_, _, failure := unix.Syscall(unix.SYS_MADVISE, at, size, advice)
	return failure == 0
}
