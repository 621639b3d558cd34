package swarm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

const (
	ms  = time.Millisecond
	sec = time.Second

	// fewestExpected questions are six standard deviations above 500.
	fewestExpected = 660
	usualDelay     = sec
)

// A Trial is a scenario, and the log that it runs on.
type Trial struct {
	Scenario *scenario.Scenario
	LogDelay time.Duration

	RestartOneIn int // see [sim.Options]
}

// Draw makes a whole trial out of one number.
func Draw(number int64) Trial {
	d := drawing{Rand: dice.New(number).For("swarm").Stream(), Scenario: scenario.Default()}
	d.Name, d.Seed = fmt.Sprint("swarm-", number), number
	// Some trials change a few keys and some nearly all, since one extreme can hide another.
	d.boldness = d.between(0.1, 0.9)
	d.Duration = d.lasting(10*sec, 90*sec)
	delay := usualDelay
	vary(d, &delay, orZero(d, d.lasting(100*ms, 3*sec)))

	d.cluster()
	d.policies()
	d.load()
	d.web()
	d.models()
	if number < Wider {
		d.faults(scenario.Behaviours[:firstBehaviours])
	} else {
		d.faults(scenario.Behaviours)
		d.widen()
	}
	if number >= Widest {
		vary(d, &d.Policies.Neighbour, d.between(0, 1))
	}
	d.Drain = drainFor(d.Scenario, delay)
	return Trial{Scenario: d.Scenario, LogDelay: delay}
}

// drainFor is the default drain, stretched as far as the slowest part of the
// world is slower than by default. Load, liars and faults earn no more time:
// a network that cannot cope must refuse questions, or end them undetermined.
func drainFor(s *scenario.Scenario, delay time.Duration) time.Duration {
	usual := scenario.Default()
	times := func(a, b time.Duration) float64 { return float64(a) / float64(b) }
	reading := func(s *scenario.Scenario) time.Duration { return s.Models.Latency.P99 + s.Web.Latency.P99 }
	windows := func(s *scenario.Scenario) time.Duration {
		return s.Cluster.AppealWindow * time.Duration(s.Cluster.MaxAppeals)
	}
	stretch := max(1, times(delay, usualDelay), times(reading(s), reading(usual)), times(windows(s), windows(usual)),
		times(s.Models.Latency.Median, usual.Models.Latency.Median))
	return time.Duration(stretch * float64(usual.Drain)).Round(sec)
}

type drawing struct {
	*rand.Rand
	*scenario.Scenario
	boldness float64 // the chance that a key leaves its default
}

func vary[T any](d drawing, key *T, value T) {
	if d.chance(d.boldness) {
		*key = value
	}
}

func orZero[T any](d drawing, value T) (zero T) {
	if d.chance(0.1) {
		return zero
	}
	return value
}

func (d drawing) chance(p float64) bool             { return d.Float64() < p }
func (d drawing) between(low, high float64) float64 { return round(low + (high-low)*d.Float64()) }
func (d drawing) whole(low, high int) int           { return low + d.IntN(high-low+1) }

// scale gives each order of magnitude the same chance.
func (d drawing) scale(low, high float64) float64 {
	return round(low * math.Pow(high/low, d.Float64()))
}

func (d drawing) count(low, high int) int { return int(d.scale(float64(low), float64(high+1))) }

func (d drawing) share(low, high float64) float64 { return orZero(d, d.scale(low, high)) }

func (d drawing) lasting(low, high time.Duration) time.Duration {
	return time.Duration(d.scale(float64(low), float64(high))).Round(ms)
}

func (d drawing) latency(low, high time.Duration) scenario.Latency {
	median := d.lasting(low, high)
	return scenario.Latency{Median: median, P99: time.Duration(float64(median) * d.scale(1, 10)).Round(ms)}
}

func (d drawing) moment() time.Duration {
	return time.Duration(d.Int64N(int64(d.Duration))).Truncate(ms)
}

// round keeps the YAML readable.
func round(x float64) float64 { return math.Floor(x*1e4) / 1e4 }

func (d drawing) cluster() {
	c := &d.Cluster
	c.Validators = d.whole(4, 40)
	vary(d, &c.Committee, d.count(1, 25))
	vary(d, &c.AppealWindow, orZero(d, d.lasting(500*ms, 20*sec)))
	vary(d, &c.MaxAppeals, d.whole(0, 4))
}

func (d drawing) policies() {
	p := &d.Policies
	p.Count, p.Places = 100*d.Cluster.Validators, 10*d.Cluster.Validators
	p.Count = min(p.Count, 600) // more than there are questions would only cost time
	vary(d, &p.Count, d.count(1, 600))
	vary(d, &p.Places, d.count(1, 400))
	vary(d, &p.Skew, orZero(d, d.between(0, 2)))
	kinds := map[string]float64{}
	for _, i := range d.Perm(len(scenario.Kinds))[:d.whole(1, len(scenario.Kinds))] {
		kinds[scenario.Kinds[i]] = float64(d.whole(1, 5))
	}
	vary(d, &p.Kinds, kinds)
}

func (d drawing) load() {
	l := &d.Load
	vary(d, &l.Fraud, d.share(0.01, 0.3))
	vary(d, &l.Borderline, d.share(0.01, 0.2))
	vary(d, &l.Payable, orZero(d, d.between(0, 1)))
	l.Payable = min(l.Payable, round(1-l.Fraud-l.Borderline))
	vary(d, &l.Unique, orZero(d, d.between(0, 1)))
	vary(d, &l.Resend, d.share(0.01, 1))
	vary(d, &l.Reads, d.share(0.1, 5))
	vary(d, &d.Appeals.Share, d.share(0.01, 1))
	vary(d, &d.Appeals.Wronged, d.between(0, 1))
	vary(d, &d.Appeals.Again, d.between(0, 1))

	questions := fewestExpected
	if d.chance(0.05) {
		questions = d.count(fewestExpected, 4000)
	}
	for len(d.Stories) < 2 && d.chance(d.boldness/2) {
		story := d.story(d.whole(questions/8, questions/2))
		d.Stories, questions = append(d.Stories, story), questions-story.Claims
	}
	d.rates(float64(questions))
}

// rates draws the shape of the load, and scales it to bring that many questions.
func (d drawing) rates(questions float64) {
	var changes []time.Duration
	for len(changes) < 3 && d.chance(d.boldness/2) {
		changes = append(changes, d.moment())
	}
	slices.Sort(changes)
	area, from, level := 0.0, time.Duration(0), 1.0
	for _, at := range changes {
		area, from, level = area+level*(at-from).Seconds(), at, d.scale(0.1, 8)
		d.Load.Steps = append(d.Load.Steps, scenario.Step{At: at, Rate: level})
	}
	d.Load.Rate = round(questions / (area + level*(d.Duration-from).Seconds()))
	for i := range d.Load.Steps {
		d.Load.Steps[i].Rate = round(d.Load.Steps[i].Rate * d.Load.Rate)
	}
}

func (d drawing) story(claims int) scenario.Story {
	s := scenario.Story{
		At: d.moment(), Claims: claims, Places: d.count(1, 20), Policies: d.count(1, claims),
		Unique: 0.5, Payable: 0.8, ReviseEvery: 3 * sec, CorrectEvery: 10 * sec, SettlesAfter: 30 * sec,
	}
	s.Over = orZero(d, time.Duration(d.Float64()*float64(d.Duration-s.At)).Truncate(ms))
	vary(d, &s.Unique, orZero(d, d.between(0, 1)))
	vary(d, &s.Payable, d.between(0, 1))
	s.Payable = min(s.Payable, round(1-d.Load.Fraud-d.Load.Borderline))
	vary(d, &s.ReviseEvery, orZero(d, d.lasting(500*ms, 20*sec)))
	vary(d, &s.CorrectEvery, orZero(d, d.lasting(2*sec, 30*sec)))
	vary(d, &s.SettlesAfter, orZero(d, d.lasting(5*sec, 60*sec)))
	return s
}

func (d drawing) web() {
	w := &d.Web
	vary(d, &w.Sources, d.whole(1, 7))
	vary(d, &w.Latency, d.latency(10*ms, sec))
	vary(d, &w.ReviseEvery, orZero(d, d.lasting(sec, 120*sec)))
	vary(d, &w.StaleUpTo, orZero(d, d.lasting(200*ms, 15*sec)))
	vary(d, &w.Errors, d.share(0.005, 0.3))
	vary(d, &w.Misleading, d.share(0.01, 0.5))
	vary(d, &w.Injected, d.share(0.005, 0.5))
}

func (d drawing) models() {
	m := &d.Models
	vary(d, &m.Families, d.count(1, 12))
	vary(d, &m.Latency, d.latency(100*ms, 6*sec))
	vary(d, &m.Wrong, d.share(0.005, 0.15))
	vary(d, &m.Hard, d.share(0.005, 0.2))
	vary(d, &m.Ambiguous, d.share(0.002, 0.1))
	vary(d, &m.Gullible, d.between(0, 1))
	vary(d, &m.Malformed, d.share(0.005, 0.3))

	// Slots go from a third of what the load roughly needs to four times as many.
	const seats = 15
	calls := fewestExpected / d.Duration.Seconds() * float64(min(seats, d.Cluster.Validators)*d.Web.Sources)
	needed := calls * m.Latency.Median.Seconds() / float64(d.Cluster.Validators)
	vary(d, &m.Slots, max(int(needed*d.scale(0.33, 4)), 1))
}

// faults draws at least one event, and all are over when arrivals stop. The
// pauses go on through the drain, so they spare over two thirds.
func (d drawing) faults(behaviours []scenario.Behaviour) {
	f, n := &d.Faults, d.Cluster.Validators
	most := (n - 1) / 3
	vary(d, &f.Paused.Share, orZero(d, round(float64(d.count(1, most))/float64(n))))
	vary(d, &f.Paused.For, d.lasting(200*ms, 20*sec))

	if d.chance(0.7) {
		liars := most
		if d.chance(0.5) {
			liars = d.whole(1, most)
		}
		kinds, counts := d.Perm(len(behaviours))[:d.count(1, len(behaviours))], map[string]int{}
		for range liars {
			counts[string(behaviours[kinds[d.IntN(len(kinds))]])]++
		}
		for kind, count := range counts {
			f.Liars[kind] = math.Ceil(1e4*float64(count)/float64(n)) / 1e4 // since liars round down
		}
	}

	for range d.count(1, 6) {
		e := scenario.Event{At: d.moment(), Do: faults[d.IntN(len(faults))], Share: min(d.scale(0.03, 1.5), 1)}
		e.For = min(d.lasting(500*ms, 60*sec), d.Duration-e.At)
		if e.Do == scenario.ClockSkew {
			e.By = d.lasting(100*ms, time.Hour) * time.Duration(1-2*d.IntN(2))
		}
		f.Events = append(f.Events, e)
	}
}

// A number always gives the same scenario, so keys and liars that came later are drawn only from Wider on, and a second payer from Widest.
const (
	Wider  = 100_000
	Widest = 1_000_000

	firstBehaviours = 10
)

var faults = []scenario.Fault{
	scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Pause,
	scenario.Partition, scenario.ModelOutage, scenario.WebOutage, scenario.ClockSkew,
}

func (d drawing) widen() {
	vary(d, &d.Cluster.MaxAge, d.lasting(sec, 120*sec))
	vary(d, &d.Cluster.Speed, "thrifty")
	vary(d, &d.Load.Targeted, d.between(0, 1))
	vary(d, &d.Load.Pleading, d.between(0, 1))
	vary(d, &d.Load.Repeat, d.share(0.01, 0.5))
	vary(d, &d.Web.Silent, d.share(0.01, 0.5))
	vary(d, &d.Models.Noise, d.between(0, 0.5))
	vary(d, &d.Models.Sticky, d.between(0, 1))
	tactics := scenario.Tactics[:slices.Index(scenario.Tactics, scenario.Straggle)] // More would change the worlds of past failures.
	vary(d, &d.Faults.Tactic, tactics[d.IntN(len(tactics))])
}
