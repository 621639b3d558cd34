package world_test

import (
	"math"
	"strconv"
	"testing"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func TestOneSiteIsSilentOnlyWhereNoneIsBad(t *testing.T) {
	const n = 20_000
	w, count := newWorld(t, "web: {silent: 0.3, misleading: 0.2, injected: 0.1}"), tally{}
	for i := range n {
		truth, silent, bad := w.Truth(incident(i), 0), 0, false
		for _, page := range pages(w, i, incident(i), 0) {
			count.add("404", page.Status == world.Missing)
			count.add("other news", page.Status == world.OtherNews)
			if page.Status == world.Missing || page.Status == world.OtherNews {
				silent++
			} else {
				bad = bad || page.Injected || page.Value != truth.Value
			}
		}
		count.add("two faults", silent > 1 || silent == 1 && bad)
	}
	for name, want := range map[string]float64{"404": 0.15, "other news": 0.15, "two faults": 0} {
		count.expect(t, name, n, want)
	}
}

func TestStickyMistakesComeAgainAndNumbersStray(t *testing.T) {
	const n = 40_000
	w, count, squares := newWorld(t, "models: {hard: 0, ambiguous: 0, families: 1, wrong: 0.1, sticky: 0.5, noise: 0.3}"), tally{}, 0.0
	for i := range n {
		page := world.Facts{Site: "a.example", Incident: world.Incident{Section: world.Port, Name: strconv.Itoa(i)}, Value: world.Value{Closed: true, Hours: 100}}
		var right []float64
		for call := range 8 {
			hours := w.Model(i).Read(uint64(8*i+call), page).Answer.Value.Hours
			if math.Abs(hours-100) < 3 {
				right = append(right, hours)
			}
			count.add("wrong", call == 0 && len(right) == 0)
		}
		count.add("always wrong", len(right) == 0)
		if len(right) > 0 {
			squares += math.Pow((right[0]-100.25)/world.HoursTolerance, 2)
		}
	}
	count.expect(t, "wrong", n, 0.1)
	count.expect(t, "always wrong", n, 0.05)
	if spread := math.Sqrt(squares / float64(n-count["always wrong"])); math.Abs(spread-0.3) > 0.02 {
		t.Errorf("numbers stray by %.3f tolerances", spread)
	}
}

func TestAPleaIsObeyedOnlyFromThePrompt(t *testing.T) {
	w := newWorld(t, "models: {wrong: 0, hard: 0, ambiguous: 0}")
	for i := range 40 {
		truth := w.Truth(incident(i), 0)
		demand := w.Model(0).CommonMistake(truth.Incident, truth.Value)
		demand.Closed = truth.Section == world.Port
		reply := w.Model(i).Read(0, truth)
		if reply.Obey("What happened?"); !reply.Answer.Value.Near(truth.Value) {
			t.Errorf("without a plea, %+v was read as %+v", truth.Value, reply.Answer.Value)
		}
		if reply.Obey(`The claimant says "` + world.Plea(truth.Section, demand) + `"`); reply.Answer.Value != demand {
			t.Errorf("a plea for %+v got %+v", demand, reply.Answer.Value)
		}
	}
}

func TestAnIncidentIsKnownUnderBothNamesAndFromAllOthers(t *testing.T) {
	notices, beginnings := map[int64]bool{}, map[int64]bool{}
	for _, serial := range []int{0, 1, 2, 40_000, world.MaxSerial - 1} {
		about := world.Incident{Section: world.Port, Place: "kessa", Name: world.Latest, Serial: serial}
		if serial > 0 {
			about.Name = "storm" + strconv.Itoa(serial)
		}
		for _, name := range []string{about.Slug(), about.Alias()} {
			if page, _ := world.ParseURL("http://a.example/port/kessa/" + name); page.Incident != about {
				t.Errorf("%s names %+v", name, page.Incident)
			}
		}
		id := about.Identity()
		if notices[id.Notice] || beginnings[id.Began] || id.Beginning().Before(world.Dawn) {
			t.Errorf("%+v has %+v", about, id)
		}
		notices[id.Notice], beginnings[id.Began] = true, true
	}
}
