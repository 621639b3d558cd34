package accesslog

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheNewestFilesAreKept(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	f := New(path, 1)
	for line := range 9 {
		fmt.Fprint(f, line)
		if err := f.flush(); err != nil {
			t.Fatal(err)
		}
	}
	var kept string
	files, _ := filepath.Glob(path + "*")
	for _, file := range files {
		text, _ := os.ReadFile(file)
		kept += string(text)
	}
	if kept != "8765" {
		t.Errorf("kept %s", kept)
	}
}
