package home

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// The test runs itself again with process ids of its own, as a container has.
func TestANodeIsSeenToRunFromAnotherContainer(t *testing.T) {
	const variable = "TALLYHALL_TEST_HELD_DIR"
	if dir := os.Getenv(variable); dir != "" {
		if (&Home{Dir: dir}).Holder() == 0 {
			t.Error("it takes the node for stopped")
		}
		return
	}
	h := directory(t, nil)
	lock, err := h.Lock()
	noError(t, err)
	defer lock.Close()
	var said strings.Builder
	inside := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	inside.Env, inside.Stdout = append(os.Environ(), variable+"="+h.Dir), &said
	inside.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}
	if err := inside.Start(); err != nil {
		t.Skipf("it needs the right to make a namespace: %v", err)
	} else if err := inside.Wait(); err != nil {
		t.Errorf("%v: %s", err, &said)
	}
}
