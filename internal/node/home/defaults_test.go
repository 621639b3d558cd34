package home

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSettingsThatAreLeftOutHaveTheirDefaults(t *testing.T) {
	for _, file := range []string{`{}`, `{"api": ""}`, `{"api": null, "slots": null}`} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, SettingsFile), []byte(file), 0o600); err != nil {
			t.Fatal(err)
		}
		h, err := LoadSettings(dir)
		if err != nil {
			t.Fatal(err)
		}
		if s := h.Settings; s.API != "127.0.0.1:7400" || s.Slots != 128 || s.BehindTLSProxy {
			t.Errorf("%s gives %+v", file, s)
		}
	}
}
