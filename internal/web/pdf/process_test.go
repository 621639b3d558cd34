package pdf

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// coldCache returns an empty cache folder for the children that are started from now on.
func coldCache(t *testing.T) string {
	Read(t.Context(), file(picture), 1000) // which uses up any child that is waiting
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	return cacheFolder()
}

// On a busy machine it takes longer to compile PDFium than any one read may wait.
func TestAReadThatGivesUpDoesNotStopTheCompiler(t *testing.T) {
	compiled, notice := filepath.Join(coldCache(t), "*", "*[0-9a-f]"), file(text(700, "Closed"))
	const tries = 3000
	for try := 0; len(must(filepath.Glob(compiled))) == 0; try++ {
		if try == tries {
			t.Fatal("PDFium is never compiled")
		}
		brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		Read(brief, notice, 1000)
		cancel()
	}
	if d, err := Read(t.Context(), notice, 1000); d.Text != "Closed\n" {
		t.Errorf("got %q, %v", d.Text, err)
	}
}

func TestADamagedCacheIsDoneWithout(t *testing.T) {
	notice := file(text(700, "Closed"))
	sound, damaged := cacheFolder(), coldCache(t)
	for _, name := range must(filepath.Glob(filepath.Join(sound, "*", "*"))) {
		name = filepath.Join(damaged, must(filepath.Rel(sound, name)))
		must(0, os.MkdirAll(filepath.Dir(name), 0o700))
		must(0, os.WriteFile(name, nil, 0o600))
	}
	if d, err := Read(t.Context(), notice, 1000); d.Text != "Closed\n" {
		t.Errorf("got %q, %v", d.Text, err)
	}
}
