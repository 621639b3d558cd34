package contract_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
)

func TestADayIsTooWideIfItHasNoZoneOrHoldsAnEdge(t *testing.T) {
	template, err := contract.Parse([]byte(`name: closure
sources: '["http://a.example/", "http://b.example/"]'
prompt: When did the port close?
answer: {began: time}
equivalence: {began: {within: 12h}}
incident: {began: began, within: 72h}
award: "100"`))
	if err != nil {
		t.Fatal(err)
	}
	terms, _ := template.Bind([]byte("{}"))
	start := time.Date(2020, 3, 10, 4, 0, 0, 0, time.UTC)
	c, err := contract.Cover{{From: start, Terms: terms}}.Ask([]byte("{}"), start.AddDate(0, 1, 0))
	if err != nil {
		t.Fatal(err)
	}
	for _, day := range []struct {
		name        string
		from, hours int64
		want        bool
	}{
		{"the cover begins within it", -4, 24, true},
		{"the cover begins with it", 0, 24, false},
		{"a later day", 20, 24, false},
		{"a later day with no zone", 100, 50, true},
		{"a week, which supersedes nothing", -4, 168, false},
	} {
		first := start.Unix() + 3600*day.from
		if got := c.IsDayTooWide(contract.Span{First: first, Last: first + 3600*day.hours - 1}); got != day.want {
			t.Errorf("%s: got %v", day.name, got)
		}
	}
}
