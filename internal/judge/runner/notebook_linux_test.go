package runner

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestASeatVotesThoughItsDiskIsFull(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		dir := t.TempDir()
		if err := os.Symlink("/dev/full", notebookIn(dir).fileOf(1)); err != nil {
			t.Fatal(err)
		}
		if said := firstWord(t, dir, page, kernel.Duty{Kind: kernel.Sit}); len(said.Commits) != 1 {
			t.Errorf("it says %+v", said)
		}
	})
}

// To open a pipe that nobody reads hangs, as a disk may.
func TestVotesDoNotWaitForADiskThatHangs(t *testing.T) {
	t.Parallel()
	n := notebookIn(t.TempDir())
	if err := syscall.Mkfifo(n.fileOf(1), 0o600); err != nil {
		t.Fatal(err)
	}
	n.saveInTime([]*judge.Grounds{groundsOf(1)})
	n.saveInTime([]*judge.Grounds{groundsOf(2)})

	pipe := must(os.Open(n.fileOf(1)))
	defer pipe.Close()
	must(io.ReadAll(pipe))
	n.saving <- struct{}{} // The first write has ended, and there was no second.
}

// Nor can a pipe be opened that nobody writes to.
func TestRevealsDoNotWaitForADiskThatHangs(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	file := notebookIn(dir).fileOf(1)
	if err := syscall.Mkfifo(file, 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() { must(os.OpenFile(file, os.O_WRONLY, 0)).Close() }() // That ends the read.
	if said := firstWord(t, dir, page, kernel.Duty{Kind: kernel.Reveal, Explain: true}); len(said.Reveals) != 1 {
		t.Errorf("it says %+v", said)
	}
}

func TestOnlyOneReadIsLeftHanging(t *testing.T) {
	t.Parallel()
	n, g := notebookIn(t.TempDir()), groundsOf(hearingsInFile)
	n.save([]*judge.Grounds{g})
	if err := syscall.Mkfifo(n.fileOf(1), 0o600); err != nil {
		t.Fatal(err)
	}
	if n.findInTime(1, g.Commitment) != nil || n.findInTime(g.Hearing, g.Commitment) != nil {
		t.Error("grounds were found while a read hung")
	}
	must(os.OpenFile(n.fileOf(1), os.O_WRONLY, 0)).Close()
	for n.findInTime(g.Hearing, g.Commitment) == nil { // They are found once it has ended.
		time.Sleep(time.Millisecond)
	}
}
