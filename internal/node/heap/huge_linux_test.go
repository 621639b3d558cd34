package heap

import (
	"os"
	"reflect"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTheProgramsCodeIsAmongItsMappings(t *testing.T) {
	program, err := os.Readlink("/proc/self/exe")
	code := reflect.ValueOf(keepHuge).Pointer()
	holdsCode := func(m mapping) bool {
		return m.from <= code && code < m.to && m.path == program && m.inode != 0 && m.access == "r-xp"
	}
	if all := mappings(); err != nil || !slices.ContainsFunc(all, holdsCode) {
		t.Errorf("%q is not among %v: %v", program, all, err)
	}
}

func TestAPageIsCollapsedOnceAndAFailureIsSeldomRepeated(t *testing.T) {
	const willing, late, refusing = 1, 2, 3
	tried, turnsOf := collapses{}, map[uintptr][]int{}
	for turn := 1; turn <= 20; turn++ {
		tried.try([]uintptr{willing, late, refusing}, func(at uintptr) bool {
			turnsOf[at] = append(turnsOf[at], turn)
			return at == willing || at == late && turn > 2
		})
	}
	if want := (map[uintptr][]int{willing: {1}, late: {1, 2, 4}, refusing: {1, 2, 4, 8, 16}}); !reflect.DeepEqual(turnsOf, want) {
		t.Errorf("they were tried at %v", turnsOf)
	}
}

// Whether the kernel then has a huge page to give depends on the machine.
func TestOnlyWellUsedPagesAreWorthCollapsing(t *testing.T) {
	if _, err := os.Stat("/proc/self/pagemap"); err != nil {
		t.Skip(err)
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
	_ = unix.Madvise(two, unix.MADV_NOHUGEPAGE) // A kernel may have none.
	for i := range two[:hugePage+hugePage/2] {
		two[i] = 1
	}
	starts, full := worthCollapsing(), uintptr(unsafe.Pointer(&two[0]))
	if !slices.Contains(starts, full) || slices.Contains(starts, full+hugePage) {
		t.Errorf("the full page is at %x, the half-full one follows it, and it chose %x", full, starts)
	}
}
