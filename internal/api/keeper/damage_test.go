package keeper

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// Pebble opens a damaged table without complaint, and by default ends the process when it reads it.
func TestADamagedIndexIsMadeAgain(t *testing.T) {
	const entries = 300
	dir := t.TempDir()
	s := &safe{dir: dir}
	for i := range entries {
		if err := s.put(&Entry{Question: record.QuestionFor("app", string(rune(i)))}); err != nil {
			t.Fatal(err)
		}
	}
	s.close()
	tables, _ := filepath.Glob(filepath.Join(dir, "index", "*.sst"))
	for _, path := range tables {
		table, _ := os.ReadFile(path)
		table[len(table)/2] ^= 16
		if err := os.WriteFile(path, table, 0o600); err != nil {
			t.Fatal(err)
		}
	}

	s = &safe{dir: dir}
	defer s.close()
	count := func() (found int, err error) {
		err = s.each(t.Context(), nil, func(slot, *Entry) error { found++; return nil })
		return found, err
	}
	if found, err := count(); err == nil && found != entries {
		t.Fatalf("it found %d of %d, and no error", found, entries)
	}
	if found, err := count(); err != nil || found != entries {
		t.Errorf("the next time it found %d of %d: %v", found, entries, err)
	}
}
