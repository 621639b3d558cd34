// Package known marks what is known about a test before it runs: that it shows
// a bug which is still open, or that it is long. Only tests import it.
package known

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

const (
	// Long tests reach sizes that others do not. They are off to keep the usual run short: CI runs them, and so should you after a
	// change to the kernel or the log. Not measured; the nearest entry is journal/membership.md.
	longVariable  = "TALLYHALL_LONG"       // if set, long tests run
	tallyVariable = "TALLYHALL_KNOWN_BUGS" // a file that gets a line for each marked test that ran
	childVariable = "TALLYHALL_KNOWN_BUG"  // the test that this process was started to run

	// A bug may be a hang, so running out of this time is a failure like any other.
	childTimeout = 10 * time.Minute
)

// Long keeps a top-level test out of the usual run. scripts/check-long runs it, as does anyone who sets TALLYHALL_LONG.
func Long(t *testing.T) {
	t.Helper()
	if os.Getenv(longVariable) == "" {
		t.Skipf("it is long: set %s=1 to run it", longVariable)
	}
}

// Bug marks a top-level test as showing the open bug id, which the README lists.
// The test is run, and must fail: once it passes, the mark has to go.
//
// It runs in a process of its own, since a bug may panic. To watch it fail, give `go test -v`.
func Bug(t *testing.T, id string) {
	t.Helper()
	expectFailure(t, id, t.Errorf)
}

// BugByTiming is Bug for a test that can pass by luck, which is then no error.
func BugByTiming(t *testing.T, id string) {
	t.Helper()
	expectFailure(t, id, t.Logf)
}

func expectFailure(t *testing.T, id string, ifPassed func(string, ...any)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		return
	}
	if testing.Short() {
		t.Skipf("known bug %s is open", id)
	}
	t.Parallel()
	output, failed := runAlone(t)
	t.Logf("%s", bytes.ReplaceAll(output, []byte("--- FAIL"), []byte("--- failed")))
	switch {
	case failed:
		tally(t, id, "failed, as expected")
	case bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")):
		t.Skipf("known bug %s cannot be shown here", id)
	default:
		tally(t, id, "passed")
		ifPassed("known bug %s did not show: if it is fixed, take off its mark and its line in the README", id)
	}
	t.Skipf("known bug %s is open", id)
}

func runAlone(t *testing.T) (output []byte, failed bool) {
	t.Helper()
	child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.timeout=", childTimeout))
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	child.WaitDelay = time.Second // for what a panic left running
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatalf("starting the test: %v", err)
	}
	return output, !child.ProcessState.Success()
}

func tally(t *testing.T, id, outcome string) {
	t.Helper()
	name := os.Getenv(tallyVariable)
	if name == "" {
		return
	}
	file, err := os.OpenFile(name, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := fmt.Fprintf(file, "%s %s %s\n", id, t.Name(), outcome); err != nil {
		t.Fatal(err)
	}
}
