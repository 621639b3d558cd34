package pebblefs

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func TestOnlyTheStartOfAFileLeavesTheCache(t *testing.T) {
	const half = 4 << 20
	dir, content := t.TempDir(), bytes.Repeat([]byte("history "), 2*half/8)
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil || system.Type != unix.EXT4_SUPER_MAGIC && system.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this file system may keep its files in another way")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := vfs.Default.Create(filepath.Join(dir, "file"), vfs.WriteCategoryUnspecified)
	must(err)
	file = Steady(file)
	defer file.Close()
	_, err = file.Write(bytes.Clone(content))
	must(err)
	must(file.Sync())
	Uncache(file, half)

	mapped, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_READ, unix.MAP_SHARED)
	must(err)
	defer unix.Munmap(mapped)
	cached := make([]byte, len(content)/os.Getpagesize())
	unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(len(mapped)), uintptr(unsafe.Pointer(&cached[0])))
	if first, second := bytes.Count(cached[:len(cached)/2], []byte{1}), bytes.Count(cached[len(cached)/2:], []byte{1}); first > second/2 || second == 0 {
		t.Errorf("%d pages of the first half are cached, and %d of the second", first, second)
	}
	if !bytes.Equal(mapped, content) {
		t.Error("the file has changed")
	}
}
