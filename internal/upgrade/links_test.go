package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/internal/node/home"
)

// The link cannot be made here, which leaves what a kill just before it would.
func TestNoFolderIsMadeBeforeTheLinkThatFindsIt(t *testing.T) {
	h, disk := &home.Home{Dir: t.TempDir()}, t.TempDir()
	target := filepath.Join(disk, "store")
	if err := errors.Join(os.Mkdir(target, 0o700), os.Mkdir(h.Data(), 0o700), os.Symlink(target, h.StoreDir())); err != nil {
		t.Fatal(err)
	}
	err := workingCopy{home: h, dir: workDir(h)}.renew(storeDir)
	if left, _ := os.ReadDir(disk); err == nil || len(left) != 1 {
		t.Errorf("the disk has %v: %v", left, err)
	}
}
