package hall_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

// revised has a claim accepted on one list of rows, and appealed on another.
func (c *court) revised(args string, first, then []any, paid int64) {
	c.t.Helper()
	list := func(rows []any) {
		c.files = map[string]string{"a/data": string(must(json.Marshal(map[string]any{"features": rows})))}
	}
	list(first)
	id := c.accepted(c.claimOn("p", args), 1000)
	c.run(5 * time.Second)
	list(then)
	c.appeal(certificate.Payer, id)
	c.expectFinal(id, paid)
}

func TestASelectorHidesNoCorrectionFromAnAppeal(t *testing.T) {
	const (
		strong   = "[?@.properties.mag >= 6]"
		reviewed = "[?@.properties.status == 'reviewed']"
		onLine   = "[?@.geometry.coordinates[0] == {{ params.west + 39.0 }}]"
		since    = "[?@.properties.time >= {{ int(args.from) * 1000 }}]"
		hour     = time.Hour
	)
	shock, join := namedShock, slices.Concat[[]any]
	main, after, later := shock(7.1, 0, "main"), shock(3, hour, "after"), shock(6.2, hour, "later")
	away := func(at time.Time, id string) []any { return withIDs(quake(7.1, at, 10, "reviewed"), id) }
	stub := func(id string) []any {
		return []any{map[string]any{"id": id, "properties": map[string]any{"status": "deleted"}}}
	}
	choosing := func(choice, ids string, then []any, paid int64) func(*court) {
		return func(c *court) {
			c.coverByRows(choice, ids)
			c.revised(fmt.Sprintf(`{"from": %q}`, january(5).Format(time.RFC3339)), main, then, paid)
		}
	}
	stories := map[string]func(*court){}
	for name, story := range map[string]struct {
		choice string
		then   []any
		paid   int64
	}{
		"it is lowered":                          {strong, shock(5.9, 0, "main"), 0},
		"beside a later row that is matched":     {strong, join(later, shock(5.9, 0, "main")), 0},
		"and redated":                            {strong, shock(5.9, hour, "main"), 0},
		"it is marked as deleted":                {reviewed, withIDs(quake(7.1, january(5), 139, "deleted"), "main"), 0},
		"only its stub is left":                  {reviewed, join(later, stub("main")), 0},
		"it has gone, and an older row stays":    {strong, shock(4, -hour, "old"), 0},
		"it is moved to another place":           {onLine, away(january(5), "main"), 0},
		"it is marked so, and redated":           {reviewed, withIDs(quake(7.1, january(4), 139, "deleted"), "main"), 0},
		"it is lowered in second place":          {"[0]", join(later, shock(5.9, 0, "main")), 0},
		"it is lowered, and dated a bit earlier": {since, shock(5.9, -2*time.Second, "main"), 0},
		"a second bulletin has lowered it":       {"[0]", join(later, shock(5.9, 0, "main"), main), 0},
		"the latest bulletin deletes it":         {"[0]", join(withIDs(quake(7.1, january(5), 139, "deleted"), "main"), main), 0},
		"but it may be raised in second place":   {"[0]", join(later, shock(7.4, 0, "main")), 1000},
		"or be only dated so":                    {since, shock(7.1, -2*time.Second, "main"), 1000},
		"or stand in second place":               {"[0]", join(later, main, shock(4, -hour, "old")), 1000},
		"or stand beside weaker rows":            {strong, join(after, main, shock(4, -hour, "old")), 1000},
		"or roll off":                            {strong, after, 1000},
		"ahead of a close aftershock":            {strong, shock(3, 30*time.Second, "near"), 1000},
		"or of another's stub":                   {reviewed, join(later, stub("other")), 1000},
		"though another place has an older row":  {onLine, join(later, away(january(4), "old")), 1000},
		"which a constant leaves out":            {"[?@.geometry.coordinates[0] == 139]", join(later, away(january(4), "old")), 1000},
		"or of other places' rows":               {onLine, away(january(6), "far"), 1000},
	} {
		stories[name] = choosing(story.choice, "[id, properties.ids]", story.then, story.paid)
	}
	stories["with no ids, it is lowered"] = choosing(strong, "[none]", shock(5.9, 0, "main"), 0)
	stories["with no ids, its stub is left"] = choosing(reviewed, "[none]", stub("main"), 0)
	stories["with no ids, it is dated a bit earlier"] = choosing(since, "[none]", shock(7.1, -2*time.Second, "main"), 1000)
	stories["with no ids, it is moved"] = choosing(onLine, "[none]", away(january(5), "main"), 0)
	stories["with no ids, another place has an older row"] = choosing(onLine, "[none]", away(january(4), "old"), 1000)
	stories["with no ids, it rolls off"] = choosing(strong, "[none]", after, 1000)
	inCourt(t, stories)
}

const floods = `
name: floods
params: {gauge: slug}
sources:
  - data: '"http://a.example/data"'
    select: $.features[?@.gauge == {{ params.gauge }} && @.level >= 5].reading
%s
quorum: authority
answer: {metres: number}
equivalence: {metres: exact}
pays: once
award: "answer.metres > 6.0 ? 1000 : 0"
`

func TestASelectorHidesNoCorrectionOfUndatedData(t *testing.T) {
	at := func(gauge string, level float64) any {
		return map[string]any{"gauge": gauge, "level": level, "reading": map[string]any{"metres": level}}
	}
	stories := map[string]func(*court){}
	for reader, keys := range map[string]string{
		"a mapping": "    row: {metres: number}\n    answer:\n      metres: rows[0].metres",
		"a model":   "prompt: How high is the river?",
	} {
		then := func(paid int64, rows ...any) func(*court) {
			return func(c *court) {
				c.cover("p", fmt.Sprintf(floods, keys), `{"gauge": "kessa"}`)
				c.revised("{}", []any{at("kessa", 7), at("orvik", 1)}, rows, paid)
			}
		}
		stories[reader+" has it lowered"] = then(0, at("kessa", 4), at("orvik", 1))
		stories[reader+" has it beside a lower reading"] = then(1000, at("kessa", 7), at("kessa", 4))
		stories[reader+" has only other gauges left"] = then(1000, at("orvik", 1), at("selby", 8))
	}
	inCourt(t, stories)
}
