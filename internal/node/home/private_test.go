package home

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSettingsMayBeginWithAByteOrderMark(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, SettingsFile), []byte("\ufeff"+`{"web": {"rate": 5}}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if h, err := LoadSettings(dir); err != nil || h.Settings.Web.Rate != 5 {
		t.Errorf("got %+v, %v", h, err)
	}
}
