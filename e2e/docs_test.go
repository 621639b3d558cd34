package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// reader stands in for the person at the keyboard, who has built the program,
// has ports to spare, and opens a second terminal for what stays up.
const reader = `
go() {
	case "$1 $2" in
	"run ./cmd/tallyhall") shift 2; tallyhall "$@" ;;
	"install ./cmd/tallyhall") ;;
	*) command go "$@" ;;
	esac
}
tallyhall() {
	case $1 in
	demo) "$PROGRAM" "$@" --port 0 --exit ;;
	dev)
		"$PROGRAM" "$@" --port 0 >"$SEEN/dev" 2>&1 &
		dev=$!
		trap 'kill $dev; wait $dev' EXIT
		until grep -q Ctrl-C "$SEEN/dev"; do kill -0 $dev || break; sleep 1; done
		cat "$SEEN/dev"; kill -0 $dev ;;
	*) "$PROGRAM" "$@" ;;
	esac
}
trap exit TERM
`

func TestTheDocumentsCommands(t *testing.T) {
	sideBySide(t)
	// The README shows one run of the demo, and each is different.
	for document, showsEveryRun := range map[string]bool{
		"README.md": false, "docs/TUTORIAL.md": true, "docs/start/developer.md": true, "docs/ASKING.md": true,
		"docs/CONTRACTS.md": true, "examples/README.md": true,
	} {
		t.Run(document, func(t *testing.T) {
			t.Parallel()
			steps := stepsIn(t, document)
			seen := follow(t, steps)
			for i, step := range steps {
				output, _ := os.ReadFile(filepath.Join(seen, fmt.Sprint(i)))
				if _, err := os.Stat(filepath.Join(seen, fmt.Sprint(i, ".done"))); err != nil {
					t.Fatalf("$ %s\ndid not end as the document says:\n%s", step.command, output)
				}
				for _, line := range step.shown {
					pattern := strings.ReplaceAll(regexp.QuoteMeta(line), "…", ".*")
					if showsEveryRun && !regexp.MustCompile("(?m)^"+pattern+"$").Match(output) {
						t.Errorf("$ %s\n%s\nhas no line like\n%s", step.command, output, line)
					}
				}
			}
		})
	}
}

// A step is a command in a console block, and the lines that it is shown to print.
type step struct {
	command string
	shown   []string
}

var consoleBlock = regexp.MustCompile("(?s)```console\n(.*?)\n```")

func stepsIn(t *testing.T, document string) (steps []step) {
	text, err := os.ReadFile(filepath.Join("..", document))
	if err != nil {
		t.Fatal(err)
	}
	for _, block := range consoleBlock.FindAllStringSubmatch(string(text), -1) {
		for _, entry := range strings.Split("\n"+block[1], "\n$ ")[1:] {
			lines := strings.Split(entry, "\n")
			s := step{lines[0], lines[1:]}
			for len(s.shown) > 0 && (strings.HasSuffix(s.command, `\`) || strings.Count(s.command, "'")%2 == 1) {
				s = step{s.command + "\n" + s.shown[0], s.shown[1:]}
			}
			if !strings.HasPrefix(s.command, "scripts/check") { // which is what runs this test
				steps = append(steps, s)
			}
		}
	}
	if len(steps) == 0 {
		t.Fatal("it has no commands")
	}
	return steps
}

// follow runs steps in one shell, up to the first surprise. It returns a
// directory with each one's output, and a mark for each that ended as it should.
func follow(t *testing.T, steps []step) (seen string) {
	script := reader
	for i, step := range steps {
		surprise := "||"
		if strings.HasSuffix(step.command, "# fails") {
			surprise = "&&"
		}
		script += fmt.Sprintf("{ %s\n} >\"$SEEN/%d\" 2>&1 %s exit\n: >\"$SEEN/%[2]d.done\"\n", step.command, i, surprise)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	seen = t.TempDir()
	shell := exec.CommandContext(ctx, "sh", "-c", script)
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "PROGRAM="+program, "SEEN="+seen, "TALLYHALL_DIR=")
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Minute
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }
	if output, err := shell.CombinedOutput(); err != nil {
		t.Logf("the shell ended with %v: %s", err, output)
	}
	return seen
}
