// Package known marks what is known about a test before it runs: that it shows
// a bug which is still open, that it is long, or its seed. Only tests import it.
package known

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	// Long tests reach sizes that others do not. They are off to keep the usual run short: CI runs them, and so should you after a
	// change to the kernel or the log. Not measured; the nearest entry is journal/membership.md.
	longVariable  = "TALLYHALL_LONG"       // if set, long tests run
	tallyVariable = "TALLYHALL_KNOWN_BUGS" // a file that gets a line for each marked test that ran
	childVariable = "TALLYHALL_KNOWN_BUG"  // the test that this process was started to run

	// A bug that is a hang has the symptom "test timed out".
	childTimeout = 30 * time.Minute
)

// Long keeps a top-level test out of the usual run. scripts/check-long runs it, as does anyone who sets TALLYHALL_LONG.
func Long(t *testing.T) {
	t.Helper()
	if os.Getenv(longVariable) == "" {
		t.Skipf("it is long: set %s=1 to run it", longVariable)
	}
}

// Bug marks a top-level test as showing the open bug id, which README.md lists. The test is run, and must
// fail with the symptom in its output: any other failure shows only that the test is broken. Once it passes, the mark has to go.
//
// It runs in a process of its own, since a bug may panic. To watch it fail, give `go test -v`.
func Bug(t *testing.T, id, symptom string) {
	t.Helper()
	expectFailure(t, id, symptom, t.Errorf)
}

// BugByTiming is Bug for a test that can pass by luck, which is then no error.
func BugByTiming(t *testing.T, id, symptom string) {
	t.Helper()
	expectFailure(t, id, symptom, t.Logf)
}

func expectFailure(t *testing.T, id, symptom string, ifPassed func(string, ...any)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		return
	}
	if testing.Short() {
		t.Skipf("known bug %s is open", id)
	}
	t.Parallel()
	output, failed := runAlone(t)
	t.Logf("%s", strings.ReplaceAll(output, "--- FAIL", "--- failed"))
	switch {
	case failed && shows(output, symptom):
		tally(t, id, "failed, as expected")
	case failed:
		t.Errorf("the test of known bug %s failed, but not with %q", id, symptom)
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Skipf("known bug %s cannot be shown here", id)
	default:
		tally(t, id, "passed")
		ifPassed("known bug %s did not show: if it is fixed, take off its mark and its line in README.md", id)
	}
	t.Skipf("known bug %s is open", id)
}

// crash matches the line with which Go reports a panic, a timeout or a fatal error.
var crash = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// shows reports whether a failed test's output has the symptom. If the test crashed, the crash itself must be the symptom.
func shows(output, symptom string) bool {
	return symptom != "" && strings.Contains(cmp.Or(crash.FindString(output), output), symptom)
}

func runAlone(t *testing.T) (_ string, failed bool) {
	t.Helper()
	child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.timeout=", childTimeout))
	child.Env = append(os.Environ(), childVariable+"="+t.Name())
	child.WaitDelay = time.Second // for what a panic left running
	output, err := child.CombinedOutput()
	if child.ProcessState == nil {
		t.Fatalf("starting the test: %v", err)
	}
	return string(output), !child.ProcessState.Success()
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
