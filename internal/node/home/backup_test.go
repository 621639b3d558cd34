package home

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/seal"
)

var ourGenesis = fmt.Sprintf(`{"version": %d}`, Version)

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func directory(t *testing.T, files map[string]string) *Home {
	h := &Home{Dir: t.TempDir()}
	for name, content := range files {
		path := filepath.Join(h.Dir, name)
		noError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
	return h
}

func (h *Home) content(name string) string {
	file, _ := os.ReadFile(filepath.Join(h.Dir, name))
	return string(file)
}

func TestARestoreNeverRollsAnythingBack(t *testing.T) {
	results := rand.Text()
	old := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "old", genesisFile: ourGenesis, "shares/old.json": "{}", "signed": "7",
		"data/store/results": results, "data/format": FormatMark(Format), "data/damaged/store": "spoilt", "data/statements/one": "private",
	})
	var backup bytes.Buffer
	noError(t, old.Archive(&backup, old.Data()))

	fresh := directory(t, nil)
	_, err := Restore(bytes.NewReader(backup.Bytes()), fresh.Dir)
	noError(t, err)
	if fresh.content(KeysFile) != "old" || fresh.content("data/store/results") != results || fresh.content("signed")+fresh.content("data/damaged/store")+fresh.content("data/statements/one") != "" {
		t.Error("a new directory did not get just what it should")
	}

	newer := directory(t, map[string]string{KeysFile: "new", genesisFile: ourGenesis, "shares/new.json": "{}", "signed": "9"})
	_, err = Restore(bytes.NewReader(backup.Bytes()), newer.Dir)
	noError(t, err)
	if newer.content(KeysFile) != "new" || newer.content("signed") != "9" || newer.content("shares/old.json") != "" || newer.content("data/store/results") != results {
		t.Error("a directory that has keys got more or less than the data")
	}

	if _, err := Restore(bytes.NewReader(backup.Bytes()), directory(t, map[string]string{genesisFile: "theirs"}).Dir); err == nil {
		t.Error("it was restored into another network")
	}
	for cut := 0; cut < backup.Len(); cut += 7 {
		empty := directory(t, nil)
		if _, err := Restore(bytes.NewReader(backup.Bytes()[:cut]), empty.Dir); err == nil || empty.content(KeysFile) != "" {
			t.Fatalf("%d of its %d bytes were restored: %v", cut, backup.Len(), err)
		}
	}
}

// The data and the shares were on a disk that is lost, and the keys on another.
func TestARestoreBringsBackSharesThatAreLostBesideTheKeys(t *testing.T) {
	h, share := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "old", "data/store/results": "results", "data/format": FormatMark(Format)}), seal.Secret{31: 7}
	noError(t, h.KeepShare(1, share))
	for _, data := range []string{h.Data(), ""} {
		var backup bytes.Buffer
		noError(t, h.Archive(&backup, data))
		lost := directory(t, map[string]string{KeysFile: "new", "shares/lost+found/x": ""})
		_, err := Restore(bytes.NewReader(backup.Bytes()), lost.Dir)
		noError(t, err)
		if _, held := lost.Share(share.Public()); !held || lost.content(KeysFile) != "new" {
			t.Errorf("it succeeded, with the keys %q, and holding the share is %t", lost.content(KeysFile), held)
		}

		encrypted := directory(t, map[string]string{KeysFile: "new", vaultFile: "since"})
		if _, err := Restore(&backup, encrypted.Dir); err == nil || encrypted.content("data/store/results") != "" {
			t.Errorf("a plain share beside a vault was passed over, or restored: %v", err)
		}
	}
}

// A founder's first share is among its keys, until the next is given out.
func TestARestoreBringsBackAFoundersFirstShare(t *testing.T) {
	h, share := directory(t, map[string]string{SettingsFile: "{}", "data/store/results": "results", "data/format": FormatMark(Format)}), seal.Secret{31: 7}
	noError(t, WriteSecret(h.Dir, KeysFile, Keys{Signing: []byte("ours"), Seal: share}))
	for _, data := range []string{h.Data(), ""} {
		var backup bytes.Buffer
		noError(t, h.Archive(&backup, data))
		for _, c := range []struct {
			key         string
			newer, want bool
		}{{"ours", false, true}, {"ours", true, false}, {"another's", false, false}} {
			lost := directory(t, nil)
			noError(t, WriteSecret(lost.Dir, KeysFile, Keys{Signing: []byte(c.key)}))
			if c.newer {
				noError(t, lost.KeepShare(1, seal.Secret{31: 8}))
			}
			_, err := Restore(bytes.NewReader(backup.Bytes()), lost.Dir)
			if _, held := lost.Share(share.Public()); held != c.want || held && err != nil {
				t.Errorf("%+v: holding the share is %t: %v", c, held, err)
			}
		}
	}
}

func TestARestoreDoesNotTakeADeadLinkForTheKeys(t *testing.T) {
	h, lost := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "old", "data/store/results": "results", "data/format": FormatMark(Format)}), directory(t, nil)
	var backup bytes.Buffer
	noError(t, errors.Join(h.Archive(&backup, h.Data()), os.Symlink(filepath.Join(t.TempDir(), "gone"), filepath.Join(lost.Dir, KeysFile))))
	if _, err := Restore(&backup, lost.Dir); err == nil {
		t.Error("it succeeded, and there are no keys")
	}
}

// The validator has moved away from the directory that init made, and has voted elsewhere.
func TestARestoreDoesNotLeaveAMarkAsItWas(t *testing.T) {
	t.Setenv("TALLYHALL_WITNESS_DIR", filepath.Join(t.TempDir(), "none"))
	for name, backedUp := range map[string]map[string]string{
		"before joining": {SettingsFile: "{}", FounderFile: "{}"},
		"after joining":  {SettingsFile: "{}", KeysFile: "{}", "data/store/results": "results", "data/format": FormatMark(Format)},
	} {
		h := directory(t, backedUp)
		var backup bytes.Buffer
		noError(t, errors.Join(os.MkdirAll(h.Data(), 0o700), h.Archive(&backup, h.Data())))
		for _, keys := range []string{FounderFile, KeysFile} {
			left := directory(t, map[string]string{keys: "{}"})
			noError(t, order.Found(left.MarkFile(), make([]byte, 32)))
			before := left.content("signed")
			_, err := Restore(bytes.NewReader(backup.Bytes()), left.Dir)
			if after := left.content("signed"); err == nil && (after == before || (after != "") != (keys == KeysFile)) {
				t.Errorf("a backup from %s, beside %s, left the mark %q", name, keys, after)
			} else if err != nil && (after != before || keys == FounderFile) {
				t.Errorf("a backup from %s, beside %s, was refused, and left the mark %q: %v", name, keys, after, err)
			}
		}
	}
}

// A recovery learns from the marks how far the log had come.
func TestARestoreKeepsAMarkThatShowsVotes(t *testing.T) {
	t.Setenv("TALLYHALL_WITNESS_DIR", filepath.Join(t.TempDir(), "none"))
	var backup bytes.Buffer
	noError(t, directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}"}).Archive(&backup, ""))
	lostKeys := directory(t, nil)
	public, key, _ := ed25519.GenerateKey(nil)
	noError(t, order.Found(lostKeys.MarkFile(), public))
	log, err := order.Open(order.Config{
		Dir: t.TempDir(), SignStateFile: lostKeys.MarkFile(), Network: "test", Genesis: time.Now(),
		Members: []order.Member{{Key: public, Addr: "127.0.0.1:0"}}, Key: key,
	})
	noError(t, err)
	_, err = log.Block(t.Context(), 2)
	noError(t, errors.Join(err, log.Close()))

	_, err = Restore(&backup, lostKeys.Dir)
	noError(t, err)
	if mark, _ := lostKeys.Mark(); !mark.HasVoted() {
		t.Error("the mark no longer shows that its key has voted")
	}
}

// The guide has the operator destroy the earlier backups, so this one must be whole.
func TestABackupHoldsSharesThatAreBehindALink(t *testing.T) {
	for name, linked := range map[string]bool{"control": false, "linked": true} {
		t.Run(name, func(t *testing.T) {
			h, share := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}"}), seal.Secret{31: 7}
			if linked {
				noError(t, os.Symlink(t.TempDir(), filepath.Join(h.Dir, sharesDir)))
			}
			noError(t, h.KeepShare(1, share))
			var backup bytes.Buffer
			if h.Archive(&backup, "") != nil {
				return // A refusal would do.
			}
			restored := directory(t, nil)
			_, err := Restore(&backup, restored.Dir)
			noError(t, err)
			if _, held := restored.Share(share.Public()); !held {
				t.Error("the backup succeeded, and has no share")
			}
		})
	}
}

// An operator keeps the results on a large disk, or the shares beside the keys on an encrypted one, and links to them.
func TestABackupLeavesOutNoLinkedDirectory(t *testing.T) {
	for _, linked := range []string{"data", "data/store", "data/log", "shares"} { // The first is the control.
		t.Run(linked, func(t *testing.T) {
			files := map[string]string{
				SettingsFile: "{}", KeysFile: "keys", genesisFile: ourGenesis, "shares/1.json": "share",
				"data/format": FormatMark(Format), "data/store/results/1.sst": "results", "data/log/blocks/1.sst": "blocks",
			}
			h, elsewhere := directory(t, files), filepath.Join(t.TempDir(), "other-disk")
			noError(t, errors.Join(os.Rename(filepath.Join(h.Dir, linked), elsewhere), os.Symlink(elsewhere, filepath.Join(h.Dir, linked))))

			var backup bytes.Buffer
			if err := h.Archive(&backup, h.Data()); err != nil {
				return // To refuse would be sound too.
			}
			restored := directory(t, nil)
			_, err := Restore(&backup, restored.Dir)
			noError(t, err)
			for name, content := range files {
				if restored.content(name) != content {
					t.Errorf("the backup and the restore both succeeded, and %s is not there", name)
				}
			}
		})
	}
}

func TestABackupFailsWhileALinkedDiskIsAway(t *testing.T) {
	for _, linked := range []string{KeysFile, sharesDir, "data/store"} {
		h := directory(t, map[string]string{SettingsFile: "{}", FounderFile: "{}", "data/format": FormatMark(Format)})
		noError(t, os.Symlink(filepath.Join(t.TempDir(), "not mounted"), filepath.Join(h.Dir, linked)))
		if h.Archive(io.Discard, h.Data()) == nil {
			t.Errorf("it succeeded without %s", linked)
		}
	}
}

// Only root can read those folders. A link that leads nowhere is as unreadable to a test that root runs.
func TestTheLostAndFoundOfAMountedDiskIsLeftAlone(t *testing.T) {
	h := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}", "shares/1.json": "{}", "data/store/1.sst": "results"})
	for _, disk := range []string{"", sharesDir, "data/store"} {
		found := filepath.Join(h.Dir, disk, "lost+found")
		noError(t, errors.Join(os.Mkdir(found, 0o700), os.Symlink("nowhere", filepath.Join(found, "#12"))))
	}
	noError(t, h.Archive(io.Discard, h.Data()))
	t.Setenv(PassphraseVariable, filepath.Join(directory(t, map[string]string{"words": "open sesame"}).Dir, "words"))
	noError(t, Encrypt(h.Dir))
}

func TestARestorePassesNothingOver(t *testing.T) {
	files := map[string]string{SettingsFile: "{}", KeysFile: "keys", vaultFile: "vault", "shares/1.json": "share", "data/log/1.sst": "blocks", "data/format": FormatMark(Format)}
	h := directory(t, files)
	var whole, noData bytes.Buffer
	noError(t, errors.Join(h.Archive(&whole, h.Data()), h.Archive(&noData, "")))

	linked, disk := directory(t, nil), directory(t, map[string]string{"lost+found/x": ""})
	noError(t, errors.Join(os.Symlink(disk.Dir, linked.Data()), os.Symlink(t.TempDir(), filepath.Join(linked.Dir, sharesDir))))
	_, err := Restore(bytes.NewReader(whole.Bytes()), linked.Dir)
	noError(t, err)
	for name, content := range files {
		if linked.content(name) != content {
			t.Errorf("with new disks mounted, %s is not there", name)
		}
	}
	if disk.content("log/1.sst") == "" {
		t.Error("the data is not on its own disk")
	}

	if _, err := Restore(&noData, directory(t, map[string]string{KeysFile: "keys"}).Dir); err == nil {
		t.Error("the data was restored from a backup that has none")
	}
	if _, err := Restore(&whole, directory(t, map[string]string{vaultFile: "another"}).Dir); err == nil {
		t.Error("keys were restored beside a vault that does not open them")
	}
}

func TestABackupHasNeitherOldVotesNorDamagedData(t *testing.T) {
	h := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "{}", genesisFile: ourGenesis, "tls/cert": "ours",
		"data/format": FormatMark(Format), "data/store/results": "ours", "data/store/kept/store-1/results": "old",
	})
	h.Settings.ColdRecords = directory(t, map[string]string{"records": "old"}).Dir
	var backup bytes.Buffer
	noError(t, errors.Join(os.Symlink(h.Settings.ColdRecords, filepath.Join(h.Dir, "cold")), h.Archive(&backup, h.Data())))
	fresh := directory(t, nil)
	_, err := Restore(&backup, fresh.Dir)
	noError(t, err)
	if got := fresh.content("tls/cert") + fresh.content("data/store/results") + fresh.content("cold/records") + fresh.content("data/store/kept/store-1/results"); got != "oursours" {
		t.Errorf("it restored %q", got)
	}
}

func TestWhatAKilledRestoreOrBackupLeftIsRemoved(t *testing.T) {
	left := map[string]string{"data-restoring/keys.json": "old", "data/restoring/store/results": "old", "data/staging/data/store/results": "old"}
	h := directory(t, left)
	lock, err := h.Lock()
	noError(t, err)
	defer lock.Close()
	for name := range left {
		if h.content(name) != "" {
			t.Errorf("%s is still there", name)
		}
	}
}

func TestARestoreFillsEmptyDisksOfTheDatabases(t *testing.T) {
	old := directory(t, map[string]string{
		SettingsFile: "{}", KeysFile: "old", genesisFile: ourGenesis, "data/store/segments/1": "results", "data/log/1": "blocks", "data/format": FormatMark(Format),
	})
	var backup bytes.Buffer
	noError(t, old.Archive(&backup, old.Data()))
	h, disk := directory(t, map[string]string{"data/store/lost+found/1": "", "data/store/restoring/segments/1": "cut short"}), directory(t, nil)
	noError(t, os.Symlink(disk.Dir, h.LogDir()))
	_, err := Restore(bytes.NewReader(backup.Bytes()), h.Dir)
	noError(t, errors.Join(err, h.CheckFormat()))
	if h.content("data/store/segments/1") != "results" || disk.content("1") != "blocks" || exists(filepath.Join(disk.Dir, restoringDir)) {
		t.Error("the disks did not get just the databases")
	}
	if _, err := Restore(&backup, h.Dir); err == nil {
		t.Error("it was restored over them")
	}
}
