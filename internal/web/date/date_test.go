package date

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
)

func TestFind(t *testing.T) {
	const none = "0001-01-01T00:00:00Z"
	for text, want := range map[string]string{
		"2026-01-02":                           "2026-01-02T00:00:00Z",
		"2026-01-02T10:04:05-0330":             "2026-01-02T10:04:05-03:30",
		"2026-01-02T10:04+01:00":               "2026-01-02T10:04:00+01:00",
		"Fri, 02 Jan 2026 08:00:00 AEST":       "2026-01-02T08:00:00+10:00",
		"Fri, 2 Jan 26 08:00 GMT":              "2026-01-02T08:00:00Z",
		"Posted Jan. 2nd, 2026 at 12:30 a.m.":  "2026-01-02T00:30:00Z",
		"By 20 staff 2026, 2 de enero de 2026": "2026-01-02T00:00:00Z",
		"2 января 2026, 10:04":                 "2026-01-02T10:04:00Z",
		"2026年1月2日 10:04":                      "2026-01-02T10:04:00Z",
		"2 de enero de 2026, 3:15 p. m.":       "2026-01-02T15:15:00Z",
		"2 ene 2026, 12:15\u00a0a.\u00a0m.":    "2026-01-02T00:15:00Z",
		"Jan 2, 2026, 3:15\u202fPM EST":        "2026-01-02T15:15:00-05:00",
		"02.01.2026":                           "2026-01-02T00:00:00Z",
		"1/22/2026":                            "2026-01-22T00:00:00Z",
		"03/04/2026":                           none,
		"2026-02-30":                           none,
		"1970-01-01T00:00:00Z":                 none,
		"closed for 53 hours":                  none,
	} {
		if got := Find(text).Format(time.RFC3339); got != want {
			t.Errorf("%s: got %s, want %s", text, got, want)
		}
	}
}

func TestTheAfternoonInWords(t *testing.T) {
	known.Bug(t, "E75")
	if got := Find("2 de enero de 2026, 3:15 de la tarde"); got.Hour() == 3 {
		t.Errorf("got %v", got)
	}
}
