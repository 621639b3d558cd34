package heap

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// kilobytesOf returns a figure of the mapping that begins at an address.
func kilobytesOf(t *testing.T, figure string, at uintptr) (kilobytes int) {
	all, err := os.ReadFile("/proc/self/smaps")
	_, mapping, _ := strings.Cut(string(all), fmt.Sprintf("\n%x-", at))
	_, value, _ := strings.Cut(mapping, figure+":")
	if _, unread := fmt.Sscan(value, &kilobytes); err != nil || unread != nil {
		t.Fatal(err, unread)
	}
	return kilobytes
}

func TestWellUsedPagesBecomeHugeAndOthersStaySmall(t *testing.T) {
	if !canCollapse() || !settingHas("/sys/kernel/mm/transparent_hugepage/enabled", "[madvise]") {
		t.Skip("this kernel cannot collapse pages, or makes them huge unasked")
	}
	all, err := unix.Mmap(-1, 0, 4*hugePage, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(all)
	two := all[hugePage-uintptr(unsafe.Pointer(&all[0]))%hugePage:][:2*hugePage]
	if err := unix.Mprotect(two, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	const used = hugePage + hugePage/2
	for i := range two[:used] {
		two[i] = byte(i)
	}
	collapseAll()
	at := uintptr(unsafe.Pointer(&two[0]))
	if huge, resident := kilobytesOf(t, "AnonHugePages", at), kilobytesOf(t, "Rss", at); huge != hugePage>>10 || resident != used>>10 {
		t.Errorf("%d kB are in memory, and %d kB of them in huge pages", resident, huge)
	}
	for i, b := range two[:used] {
		if b != byte(i) {
			t.Fatalf("byte %d has changed", i)
		}
	}
}
