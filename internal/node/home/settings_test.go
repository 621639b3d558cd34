package home

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestLogsAreJSONByASetting(t *testing.T) {
	for settings, want := range map[string]string{
		`{"self": 3}`:                       `level=INFO msg="caught up" validator=3 height=7`,
		`{"self": 3, "log_format": "json"}`: `"level":"INFO","msg":"caught up","validator":3,"height":7}`,
	} {
		var s Settings
		if err := json.Unmarshal([]byte(settings), &s); err != nil {
			t.Fatal(err)
		}
		var log strings.Builder
		if s.Logger(&log).Info("caught up", "height", 7); !strings.Contains(log.String(), want) {
			t.Errorf("%s logs %s", settings, &log)
		}
	}
	if json.Unmarshal([]byte(`{"log_format": "xml"}`), new(Settings)) == nil {
		t.Error("an unknown format was taken")
	}
}
