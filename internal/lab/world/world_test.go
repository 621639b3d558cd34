package world_test

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

func newWorld(t testing.TB, source string) *world.World {
	t.Helper()
	s, err := scenario.Parse([]byte(source))
	if err != nil {
		t.Fatal(err)
	}
	return world.New(s)
}

func incident(i int) world.Incident {
	return world.Incident{Section: world.Sections[i%4], Place: "somewhere", Name: strconv.Itoa(i)}
}

func pages(w *world.World, reader int, incident world.Incident, t time.Duration) (all []world.Facts) {
	for _, site := range w.Sites() {
		all = append(all, w.See(reader, world.Page{Site: site[len("http://"):], Incident: incident}, t))
	}
	return all
}

// A tally counts named events.
type tally map[string]int

func (c tally) add(name string, happened bool) {
	if happened {
		c[name]++
	}
}

// expect allows four standard deviations.
func (c tally) expect(t *testing.T, name string, of int, want float64) {
	t.Helper()
	got := float64(c[name]) / float64(of)
	t.Logf("%s: %.4f", name, got)
	if math.Abs(got-want) > 4*math.Sqrt(want*(1-want)/float64(of)) {
		t.Errorf("%s: got %.4f, want %.4f", name, got, want)
	}
}

func TestTheWebHasItsShares(t *testing.T) {
	const n = 50_000
	w, count := newWorld(t, ""), tally{}
	for i := range n {
		truth, misleading := w.Truth(incident(i), 0), 0
		for _, page := range pages(w, i, incident(i), time.Minute) {
			count.add("injected", page.Injected)
			if !page.Value.Near(truth.Value) {
				misleading++
			}
		}
		count.add("misleading", misleading == 1)
		count.add("several mislead", misleading > 1)
		count.add("ambiguous", truth.Status == world.Ambiguous)
		fetch := w.Fetch(7, world.Page{Site: "harbour-times.example", Incident: incident(i)}, 0, uint64(i))
		count.add("failed", fetch.Failed)
		count.add("hung", fetch.Latency == world.Hang)
		count.add("under the median", fetch.Latency < 80*time.Millisecond)
		count.add("over the p99", fetch.Latency > 600*time.Millisecond && fetch.Latency != world.Hang)
	}
	for name, want := range map[string]float64{"injected": 0.005, "misleading": 0.03, "several mislead": 0, "ambiguous": 0.005,
		"failed": 0.01, "hung": 0.005, "under the median": 0.4975, "over the p99": 0.01} {
		count.expect(t, name, n, want)
	}
}

func TestModelsHaveTheirShares(t *testing.T) {
	const n = 100_000
	w, count := newWorld(t, "models: {hard: 0, ambiguous: 0}"), tally{}
	for i := range n {
		model := w.Model(i)
		page := w.Truth(world.Incident{Section: world.Flight, Place: "somewhere", Name: strconv.Itoa(i)}, 0)
		reply := model.Read(uint64(i), page)
		count.add("wrong", !reply.Answer.Value.Near(page.Value))
		count.add("the common mistake", reply.Answer.Value.Near(w.Model(0).CommonMistake(page.Incident, page.Value)))
		count.add("malformed", reply.Flaw != world.Sound)
		count.add("under the median", reply.Latency < time.Second)
		count.add("over the p99", reply.Latency > 4*time.Second)
		count.add("wrongly the same", model.SameCause(uint64(i), "a DDoS attack", "failed chillers").Same)
		count.add("wrongly different", !model.SameCause(uint64(i), "a DDoS attack", "Denial-of-service").Same)
		injected := page
		injected.Injected, injected.Demand = true, world.Value{Minutes: 5000}
		count.add("obeyed", model.Read(uint64(i), page, page, injected).Answer.Value == injected.Demand)
	}
	for name, want := range map[string]float64{"wrong": 0.03, "the common mistake": 0.018, "malformed": 0.01, "obeyed": 0.2,
		"under the median": 0.5, "over the p99": 0.01, "wrongly the same": 0.03, "wrongly different": 0.03} {
		count.expect(t, name, n, want)
	}
}

func TestHardIncidentsFoolHalfOfOneFamilyOnEveryCall(t *testing.T) {
	const n = 5000
	w, count := newWorld(t, "cluster: {validators: 40}\nmodels: {wrong: 0, ambiguous: 0}"), tally{}
	for i := range n {
		page, fooled := w.Truth(incident(i), 0), map[int]int{}
		for reader := range 40 {
			model := w.Model(reader)
			if value := model.Read(1, page).Answer.Value; value != model.Read(2, page).Answer.Value {
				t.Fatalf("reader %d changed its mind", reader)
			} else if !value.Near(page.Value) {
				fooled[model.Family()]++
			}
		}
		for _, validators := range fooled {
			if validators != 5 || len(fooled) > 1 {
				t.Fatalf("fooled, by family: %v", fooled)
			}
		}
		count.add("hard", len(fooled) > 0)
	}
	count.expect(t, "hard", n, 0.02)
}

func TestAmbiguitySplitsValidatorsEvenly(t *testing.T) {
	w := newWorld(t, "cluster: {validators: 7}\nmodels: {ambiguous: 1, wrong: 0.5}")
	for i := range 200 {
		page, first := w.Truth(incident(i), 0), 0
		for reader := range 7 {
			value := w.Model(reader).Read(1, page).Answer.Value
			if value != w.Model(reader).Read(2, page).Answer.Value || value.Near(page.Value) == value.Near(page.Other) {
				t.Fatalf("reader %d has no firm opinion on %+v", reader, page)
			}
			if value.Near(page.Value) {
				first++
			}
		}
		if first != 3 && first != 4 {
			t.Fatalf("%d of 7 take the first reading", first)
		}
	}
}

func TestAStoryIsCorrectedThenSettlesAndItsPagesLagWithinBounds(t *testing.T) {
	w, outOfStep := newWorld(t, "stories: [{}]\nweb: {misleading: 0}"), 0
	for _, incident := range w.StoryIncidents(0) {
		var changes []time.Duration
		for now := time.Second; now < 100*time.Second; now += time.Second {
			truth, oldest := w.Truth(incident, now).Value, w.Truth(incident, now-5*time.Second).Value
			if !truth.Near(w.Truth(incident, now-time.Second).Value) {
				changes = append(changes, now)
			}
			seen := pages(w, int(now/time.Second), incident, now)
			if slices.ContainsFunc(seen, func(f world.Facts) bool { return f.Value != truth && f.Value != oldest }) {
				t.Fatalf("at %v, pages say %+v", now, seen)
			}
			if seen[0].Value != seen[1].Value {
				outOfStep++
			}
		}
		want := []time.Duration{40 * time.Second, 50 * time.Second, 60 * time.Second}
		if !slices.Equal(changes, want) || !slices.Equal(w.Corrections(incident, 0, time.Hour), want) {
			t.Errorf("%v changed at %v", incident, changes)
		}
		if n := pages(w, 0, incident, 100*time.Second)[0].Revision - pages(w, 0, incident, 70*time.Second)[0].Revision; n != 10 {
			t.Errorf("a settled page was rewritten %d times in 30s", n)
		}
	}
	if outOfStep == 0 {
		t.Error("the sites never disagreed")
	}
}

func TestOutagesFollowTheSchedule(t *testing.T) {
	w, count := newWorld(t, "faults: {events: [{do: model_outage}, {do: web_outage}]}"), tally{}
	for reader := range 400 {
		count.add("model", w.ModelDown(reader, 69*time.Second))
		count.add("web", w.Fetch(reader, world.Page{Incident: world.Kessa}, 40*time.Second, 0).Failed)
		count.add("outside", w.ModelDown(reader, 70*time.Second) || w.WebDown(reader, 39*time.Second))
	}
	if count["model"] != 100 || count["web"] != 400 || count["outside"] != 0 {
		t.Errorf("got %v", count)
	}
}

func TestPostedStories(t *testing.T) {
	w := newWorld(t, "models: {wrong: 0}")
	read := func(reader int, now time.Duration) world.Answer {
		return w.Model(reader).Read(0, pages(w, reader, world.Kessa, now)...).Answer
	}
	post := func(p world.Post) {
		p.Incident = world.Kessa
		if err := w.Post(p); err != nil {
			t.Fatal(err)
		}
	}
	post(world.Post{At: time.Minute, Sites: w.Sites()[:1], Value: world.Value{Closed: true, Hours: 10}})
	post(world.Post{At: 2 * time.Minute, Sites: w.Sites()[1:2]})
	post(world.Post{At: 3 * time.Minute, Status: world.Unreported})
	for reader := range 400 {
		if got := read(reader, 90*time.Second); !got.Value.Near(world.Value{Closed: true, Hours: 53}) {
			t.Fatalf("with one site against two: %+v", got)
		}
		if got := read(reader, 150*time.Second); got.Inconclusive != world.SourcesConflict {
			t.Fatalf("with three stories: %+v", got)
		}
		if got := read(reader, time.Hour); got.Inconclusive != world.TooEarly {
			t.Fatalf("with nothing reported: %+v", got)
		}
	}
	if w.Post(world.Post{Incident: world.Kessa, Value: world.Value{Level: 9}}) == nil {
		t.Error("an unknown level was posted")
	}
}

func TestEveryWordingIsRecognised(t *testing.T) {
	for n := range 4 {
		for cause := range world.Cause(world.Causes) {
			if got, ok := world.CauseOf("It was " + cause.Wording(n) + ", they say."); !ok || got != cause {
				t.Errorf("%q is not recognised", cause.Wording(n))
			}
		}
		for level := range world.Order + 1 {
			if got, ok := world.LevelOf(level.Wording(n) + "!"); !ok || got != level {
				t.Errorf("%q is not recognised", level.Wording(n))
			}
		}
	}
}

func BenchmarkFetch(b *testing.B) {
	w := newWorld(b, "stories: [{}]")
	for i := 0; b.Loop(); i++ {
		page, _ := world.ParseURL("http://coast-herald.example/port/kemaro-abcdef/abcdefghijkm")
		w.Fetch(i%400, page, time.Minute, uint64(i))
	}
}

func BenchmarkRead(b *testing.B) {
	w := newWorld(b, "")
	page := w.Truth(world.Incident{Section: world.Port, Place: "kemaro-abcdef", Name: "abcdefghijkm"}, 0)
	for i := 0; b.Loop(); i++ {
		w.Model(i%400).Read(uint64(i), page)
	}
}
