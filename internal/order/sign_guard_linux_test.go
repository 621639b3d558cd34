package order

import (
	"os"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// The whole directory goes back to an image, with the rollback guard in it.
func TestARollbackGuardOnADiskConfirmsNothing(t *testing.T) {
	virtual.Test(t, testARollbackGuardOnADiskConfirmsNothing)
}

func testARollbackGuardOnADiskConfirmsNothing(t *testing.T) {
	dir := t.TempDir()
	t.Setenv(guardDirVariable, dir)
	t.Setenv(anywhereVariable, "1")
	restart := restarts(t)
	if !restart().isConfirmed() {
		t.Fatal("a founder's sign state is not confirmed")
	}
	os.Unsetenv(anywhereVariable)
	if confirmed := restart().isConfirmed(); confirmed == onDisk(dir) {
		t.Errorf("on a disk: %v, confirmed: %v", onDisk(dir), confirmed)
	}
	if !onDisk("/proc") || !onDisk(dir+"/missing") {
		t.Error("what is not known to be memory passes for it")
	}
}
