package world_test

import (
	"encoding/json"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestARangeIsReadOnlyWithinItsFieldsTolerance(t *testing.T) {
	const refused = -1
	for answer, want := range map[string]float64{
		`{"hours": 44.2}`: 44.2,
		`{"hours": {"at_least": 44.2, "at_most": 46}}`:           44.2,
		`{"hours": {"at_least": 2.4, "at_most": 4.4}}`:           2.4,
		`{"hours": {"at_least": 44, "at_most": 46.25}}`:          refused,
		`{"hours": {"at_least": 46, "at_most": 44.2}}`:           refused,
		`{"hours": {"at_least": 44}}`:                            refused,
		`{"hours": {"at_least": 44, "at_most": 46, "over": 45}}`: refused,
		`{"hours": "44"}`: refused,
		`{"minutes": {"at_least": 180, "at_most": 190}}`: 180,
		`{"minutes": {"at_least": 180, "at_most": 191}}`: refused,
	} {
		var fields struct {
			Hours   world.LeastHours
			Minutes world.LeastMinutes
		}
		err := json.Unmarshal([]byte(answer), &fields)
		got := float64(fields.Hours) + float64(fields.Minutes)
		if err != nil {
			got = refused
		}
		if got != want {
			t.Errorf("%s is read as %v (%v), want %v", answer, got, err, want)
		}
	}
}
