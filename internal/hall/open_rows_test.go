package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
)

// Open bugs in which a true report rolls off its feed, nothing corrects it, and an appeal voids it.

func (c *court) coverByRows(choice, ids string) {
	c.cover("p", strings.NewReplacer("features[*]", "features"+choice, "[id, properties.ids]", ids).Replace(exampleText("earthquake_cover")),
		`{"feed": "http://a.example/data", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
}

func aftershocksEachMinute(count int) (rows []any) {
	for n := range count {
		rows = append(rows, namedShock(3, time.Hour+time.Duration(n)*time.Minute, fmt.Sprint("after", n))...)
	}
	return rows
}

func TestSixtyAftershocksWithNoIDsThatRollOffVoidNothing(t *testing.T) {
	known.Bug(t, "LEFT6", "sources_conflict")
	c, after := newCourt(t, 4), aftershocksEachMinute(70)
	c.coverByRows("[*]", "[none]")
	c.revised("{}", slices.Concat(after, namedShock(7.1, 0, "main")), after[60:], 1000)
}

func TestManyRowsThatASelectorLeavesOutVoidNothing(t *testing.T) {
	known.Bug(t, "LEFT6", "sources_conflict")
	c := newCourt(t, 4)
	c.coverByRows("[0]", "[id, properties.ids]")
	others := slices.Repeat([]any{nil}, 100_001)
	c.revised("{}", namedShock(7.1, 0, "main"), slices.Concat(namedShock(6.2, time.Hour, "later"), others), 1000)
}

func TestALaterRowThatASelectorKeepsFromAModelVoidsNothing(t *testing.T) {
	known.Bug(t, "LEFT6", "sources_conflict")
	flood := func(id string, level float64, day int) []any {
		return []any{map[string]any{"id": id, "gauge": "kessa", "level": level, "reading": map[string]any{"metres": level, "began": january(day)}}}
	}
	dated := strings.NewReplacer("{metres: number}", "{metres: number, began: time}", "{metres: exact}", "{metres: exact, began: {within: 1h}}",
		"pays: once", "incident: {began: began, within: 24h}").Replace(floods)
	c := newCourt(t, 4)
	c.cover("p", fmt.Sprintf(dated, "prompt: How high was the river, and when?"), `{"gauge": "kessa"}`)
	c.revised("{}", flood("first", 7, 5), flood("second", 4, 12), 1000)
}
