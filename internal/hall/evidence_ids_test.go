package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// withIDs gives a shock an id, and lists it among others as the USGS does.
func withIDs(shock any, ids ...string) []any {
	row := shock.(map[string]any)
	row["id"], row["properties"].(map[string]any)["ids"] = ids[0], ","+strings.Join(ids, ",")+","
	return []any{row}
}

func namedShock(magnitude float64, after time.Duration, ids ...string) []any {
	return withIDs(quake(magnitude, january(5).Add(after), 139, "reviewed"), ids...)
}

func TestAnAppealKnowsARowByItsIDs(t *testing.T) {
	t.Parallel()
	const hour, second = time.Hour, time.Second
	shock, join := namedShock, slices.Concat[[]any]
	var swarm []any
	for n := range 200 {
		swarm = append(swarm, shock(3, hour+time.Duration(n)*time.Minute, fmt.Sprint("after", n))...)
	}
	one, near := shock(3, hour, "after"), shock(5, 30*second, "near")
	for name, story := range map[string]struct {
		beside, then []any
		paid         int64
	}{
		"an aftershock came since":            {nil, one, 1000},
		"most of a swarm has rolled off":      {swarm, swarm[150:], 1000},
		"an aftershock is revised":            {swarm, join(swarm[:199], shock(3.1, 5*hour, "after199")), 1000},
		"a close row is revised":              {near, shock(5.1, 31*second, "near"), 1000},
		"a row with no id was there before":   {shockAfter(3, 60), shockAfter(3, 60), 1000},
		"an id names no incident":             {shock(3, hour, "main"), shock(3, hour, "main"), 1000},
		"a row with no id came since":         {nil, shockAfter(3, 60), 0},
		"it is lowered and redated":           {nil, shock(3, hour, "main"), 0},
		"and has another id first":            {nil, shock(3, hour, "new", "main"), 0},
		"and has only its second id":          {nil, shock(3, hour, "alias"), 0},
		"it is lowered under a new id":        {nil, shock(5, 2*second, "new"), 0},
		"it takes an aftershock's very place": {one, shock(3, hour, "main"), 0},
		"it is merged into a close row":       {near, shock(5, 30*second, "near", "main"), 0},
		"it is deleted and redated":           {one, join(withIDs(quake(7.1, january(6), 139, "deleted"), "main"), one), 0},
		"it is moved away and redated":        {nil, withIDs(quake(7.1, january(6), 10, "reviewed"), "main"), 0},
		"it has gone, and an older row stays": {one, join(withIDs(quake(4, january(1), 10, "reviewed"), "old"), one), 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCourt(t, 4)
			c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: join(shock(7.1, 0, "main", "alias"), story.beside)}
			c.cover("p", exampleText("earthquake_cover"), `{"feed": "http://a.example/quakes", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
			id := c.accepted(c.claim(), 1000)
			c.run(5 * time.Second)
			c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: story.then}
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, story.paid)
		})
	}
}

func TestAReportMayRollOffTwoFeedsOfOneSite(t *testing.T) {
	t.Parallel()
	c, aftershock := newCourt(t, 4), namedShock(3, time.Hour, "after")
	list := func(rows []any) {
		c.web["a/quakes"] = source.Page{Outcome: source.Read, Values: rows}
		c.web["a/quakes2"] = c.web["a/quakes"]
	}
	list(slices.Concat(namedShock(7.1, 0, "main"), aftershock))
	template := exampleText("earthquake_cover")
	group := template[strings.Index(template, "  - data:"):strings.Index(template, "# Validators still")]
	template = strings.Replace(template, group, group+strings.Replace(group, "params.feed", `params.feed + "2"`, 1), 1)
	c.cover("p", template, `{"feed": "http://a.example/quakes", "west": 100, "tiers": [{"magnitude": 7, "payout": 1000}]}`)
	id := c.accepted(c.claim(), 1000)
	c.run(5 * time.Second)
	list(aftershock)
	c.appeal(certificate.Payer, id)
	c.expectFinal(id, 1000)
}
