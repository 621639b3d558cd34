package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestADraftThatIsBeingWrittenIsLeftAlone(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	first, err := OpenDraft(path)
	if err != nil {
		t.Fatal(err)
	}
	_, err = first.WriteString("whole")
	if _, second := OpenDraft(path); !errors.Is(second, errBusy) {
		t.Errorf("a second writer got %v", second)
	}
	neighbour, openErr := OpenDraft(path + "-another")
	if err := errors.Join(err, openErr, neighbour.Close(), first.Save(), first.Close()); err != nil {
		t.Fatal(err)
	}
	entries, _ := os.ReadDir(filepath.Dir(path))
	if saved, _ := os.ReadFile(path); string(saved) != "whole" || len(entries) != 1 {
		t.Errorf("it saved %q, and left %v", saved, entries)
	}
}
