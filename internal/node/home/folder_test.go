package home

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/order"
)

const oldSegment, newSegment = "data/store/segments/results-00000000-1.seg", "data/store/segments/results-00000000-2.seg"

// saveTo brings a folder up to date, and returns the store's files that were not held there.
func (h *Home) saveTo(t *testing.T, dir string) (changed []string) {
	t.Helper()
	folder, err := OpenFolder(dir)
	noError(t, err)
	changed, err = folder.Held().Changed(h, h.StoreDir())
	var sent, rest bytes.Buffer
	noError(t, errors.Join(err, h.ArchiveThrough(&sent, h.Data(), order.End{}, folder.Held()), folder.Split(&sent, &rest)))
	noError(t, errors.Join(os.WriteFile(filepath.Join(dir, folderFile), rest.Bytes(), 0o600), folder.Close()))
	return changed
}

func partsIn(dir string) []string {
	names, _ := filepath.Glob(filepath.Join(dir, partsDir, "*"+partSuffix))
	return names
}

func withASegment(t *testing.T) *Home {
	return directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "keys", genesisFile: ourGenesis, "data/" + FormatFile: FormatMark(Format),
		"data/store/checkpoint.s2": "state", oldSegment: strings.Repeat("a private claim", 9),
	})
}

func (h *Home) isRestoredFrom(t *testing.T, folder string) {
	t.Helper()
	restored := &Home{Dir: t.TempDir()}
	_, err := RestoreFrom(folder, restored.Dir)
	noError(t, err)
	for _, name := range []string{KeysFile, "data/store/checkpoint.s2", oldSegment, newSegment} {
		if restored.content(name) != h.content(name) {
			t.Errorf("%s is restored as %q", name, restored.content(name))
		}
	}
}

func TestAFolderIsGivenEachClosedFileOnce(t *testing.T) {
	h, folder := withASegment(t), t.TempDir()
	h.saveTo(t, folder)
	first := partsIn(folder)
	if stored, _ := os.ReadFile(first[0]); len(first) != 1 || bytes.Contains(stored, []byte("private")) {
		t.Fatalf("its parts are %v, and the first has %q", first, stored)
	}
	noError(t, os.WriteFile(filepath.Join(h.Dir, newSegment), []byte("later"), 0o600))
	if changed := h.saveTo(t, folder); !slices.Equal(changed, []string{"segments/results-00000000-2.seg"}) || !slices.Contains(partsIn(folder), first[0]) {
		t.Errorf("%v had changed, and the parts are %v", changed, partsIn(folder))
	}
	h.isRestoredFrom(t, folder)

	noError(t, os.Remove(filepath.Join(h.Dir, oldSegment))) // as when it has gone to the archive
	if changed := h.saveTo(t, folder); len(changed) != 1 || len(partsIn(folder)) != 1 {
		t.Errorf("%v had changed, and the parts are %v", changed, partsIn(folder))
	}
	h.isRestoredFrom(t, folder)
}

func TestAPartThatIsLostOrDamagedRestoresNothingAndIsCopiedAgain(t *testing.T) {
	for name, harm := range map[string]func(part string) error{
		"lost":      os.Remove,
		"cut short": func(part string) error { return os.Truncate(part, 20) },
		"a flipped bit, with its date kept": func(part string) error {
			info, _ := os.Stat(part)
			stored, err := os.ReadFile(part)
			stored[len(stored)-20] ^= 1
			return errors.Join(err, os.WriteFile(part, stored, 0o600), os.Chtimes(part, info.ModTime(), info.ModTime()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, folder, empty := withASegment(t), t.TempDir(), &Home{Dir: t.TempDir()}
			h.saveTo(t, folder)
			noError(t, harm(partsIn(folder)[0]))
			if _, err := RestoreFrom(folder, empty.Dir); err == nil || empty.content(KeysFile) != "" {
				t.Errorf("a restore gave %v", err)
			}
			h.saveTo(t, folder)
			h.isRestoredFrom(t, folder)
		})
	}
}
