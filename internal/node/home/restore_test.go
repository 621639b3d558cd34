package home

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func smallBackup(t *testing.T) []byte {
	old := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "old", genesisFile: ourGenesis, "tls/cert": "ours",
		"data/store/segments/1": "results", "data/log/1": "blocks", "data/format": FormatMark(Format), "data/format.spare": FormatMark(Format),
	})
	var backup bytes.Buffer
	noError(t, old.Archive(&backup, old.Data()))
	return backup.Bytes()
}

// cutShort returns a directory whose restore has stopped after the data, and before the keys.
func cutShort(t *testing.T, backup []byte) *Home {
	h := directory(t, map[string]string{"tls": "in the way"})
	if _, err := Restore(bytes.NewReader(backup), h.Dir); err == nil || h.content("data/log/1") != "blocks" {
		t.Fatalf("it did not stop midway: %v", err)
	}
	noError(t, os.Remove(filepath.Join(h.Dir, "tls")))
	return h
}

func TestARestoreThatWasCutShortIsFinishedByTheNext(t *testing.T) {
	backup := smallBackup(t)
	for moment, arrange := range map[string]func(*Home) error{
		"between the databases": func(h *Home) error { return os.RemoveAll(h.StoreDir()) },
		"before the keys":       func(*Home) error { return nil },
		"after the keys":        func(h *Home) error { return os.WriteFile(filepath.Join(h.Dir, KeysFile), []byte("old"), 0o600) },
	} {
		h := cutShort(t, backup)
		noError(t, arrange(h))
		if h.CheckFormat() == nil {
			t.Errorf("%s: a node would start", moment)
		}
		_, err := Restore(bytes.NewReader(backup), h.Dir)
		if err := errors.Join(err, h.CheckFormat()); err != nil || h.content(KeysFile)+h.content("data/store/segments/1")+h.content("data/log/1") != "oldresultsblocks" {
			t.Errorf("%s: it was not finished: %v", moment, err)
		}
	}
}

func TestABackupHasNoStatementsWhereverTheyWereMoved(t *testing.T) {
	for _, moved := range []string{"old-data/statements/texts", "disk/data/statements/texts", "data.old/texts", "data.tar.gz", "data-monday.tgz"} {
		h := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}", moved: "private"})
		noError(t, os.MkdirAll(filepath.Join(h.Dir, filepath.Dir(moved), "index"), 0o700))
		var backup bytes.Buffer
		noError(t, h.Archive(&backup, ""))
		fresh := directory(t, nil)
		noError(t, unpack(&backup, nil, fresh.Dir, fresh.Data()))
		if fresh.content(moved) != "" {
			t.Errorf("it holds %s", moved)
		}
	}
}

func TestARestoreFinishesNoOtherData(t *testing.T) {
	backup := smallBackup(t)
	for _, name := range []string{"log/1", "log/2", "store/segments/1", "store/segments/2", "statements"} {
		h := cutShort(t, backup)
		noError(t, os.WriteFile(filepath.Join(h.Data(), name), []byte("newer"), 0o600))
		if _, err := Restore(bytes.NewReader(backup), h.Dir); err == nil || h.content("data/"+name) != "newer" || h.content(KeysFile) != "" {
			t.Errorf("beside another %s, it gave %v", name, err)
		}
	}
}

func TestARestoreIsRefusedToAnyoneButTheDirectorysOwner(t *testing.T) {
	h := directory(t, nil)
	if os.Chown(h.Dir, os.Geteuid()+1, -1) != nil {
		t.Skip("only root could write in another's directory")
	}
	_, err := Restore(bytes.NewReader(smallBackup(t)), h.Dir)
	if left, _ := os.ReadDir(h.Dir); err == nil || !strings.Contains(err.Error(), "belongs to another user") || len(left) > 0 {
		t.Errorf("it left %v, and gave %v", left, err)
	}
}

func TestABackupLeavesOutDataThatWasMovedAwayAndNoNamesake(t *testing.T) {
	h := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "{}", "datacentre.pem": "key", "datacentre/cert": "cert",
		"data/format": FormatMark(Format), "data.old/statements/one": "private", "data-restoring/keys.json": "old",
	})
	var backup bytes.Buffer
	noError(t, errors.Join(os.Symlink("a-lost-disk", filepath.Join(h.Dir, "data.lost")), h.Archive(&backup, "")))
	fresh := directory(t, nil)
	noError(t, unpack(&backup, nil, fresh.Dir, fresh.Data()))
	if names, _ := filepath.Glob(filepath.Join(fresh.Dir, "data*")); len(names) != 2 || fresh.content("datacentre.pem")+fresh.content("datacentre/cert") != "keycert" {
		t.Errorf("it holds %v", names)
	}
}

// A link to itself stands for a file whose read fails.
func TestARestoreKeepsAMarkThatItCannotRead(t *testing.T) {
	var backup bytes.Buffer
	noError(t, directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}"}).Archive(&backup, ""))
	lostKeys := directory(t, nil)
	noError(t, os.Symlink("signed", lostKeys.MarkFile()))
	if _, err := Restore(&backup, lostKeys.Dir); err == nil || !exists(lostKeys.MarkFile()) {
		t.Errorf("it gave %v, and the mark is there: %v", err, exists(lostKeys.MarkFile()))
	}
}
