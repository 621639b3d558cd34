package home

import (
	"bytes"
	"strings"
	"testing"
)

func TestNeitherANodeNorARestoreGuessesAtAFormat(t *testing.T) {
	for mark, want := range map[string]string{
		FormatMark(Format + 1):         "use the newer release",
		FormatMark(oldestRestored - 1): "tallyhall upgrade",
		"4\n":                          "which release wrote",
		"":                             "which release wrote",
	} {
		h := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}", genesisFile: ourGenesis, "data/store/results": "results", "data/format": mark})
		if err := h.CheckFormat(); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "remove") || h.content("data/format") != mark {
			t.Errorf("with the mark %q, which is now %q, a node says: %v", mark, h.content("data/format"), err)
		}
		var backup bytes.Buffer
		noError(t, h.Archive(&backup, h.Data()))
		fresh := directory(t, nil)
		if _, err := Restore(&backup, fresh.Dir); err == nil || !strings.Contains(err.Error(), want) || fresh.content(KeysFile) != "" {
			t.Errorf("with the mark %q, a restore says: %v", mark, err)
		}
	}
}

func TestABackupOfFormat7IsRestoredButNotRun(t *testing.T) {
	h := directory(t, map[string]string{SettingsFile: "{}", KeysFile: "{}", genesisFile: ourGenesis, "data/store/results": "results", "data/format": FormatMark(7)})
	var backup bytes.Buffer
	noError(t, h.Archive(&backup, h.Data()))
	fresh := directory(t, nil)
	_, err := Restore(&backup, fresh.Dir)
	noError(t, err)
	if err := fresh.CheckFormat(); err == nil || !strings.Contains(err.Error(), "tallyhall upgrade") || fresh.content("data/store/results") != "results" {
		t.Errorf("on the restored data, a node says: %v", err)
	}
}

func TestADamagedFormatMarkIsMendedFromItsSpare(t *testing.T) {
	h := directory(t, map[string]string{"data/store/results": "results", "data/format": "junk", "data/" + spareFormatFile: FormatMark(Format)})
	if err := h.CheckFormat(); err != nil || h.content("data/format") != FormatMark(Format) {
		t.Errorf("the mark is %q: %v", h.content("data/format"), err)
	}
}
