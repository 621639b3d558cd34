package count

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// A reading is a vote on a closure that pays over 48 hours. Hours agree within 2, and beginnings within 5.
type reading struct {
	hours       int
	first, last int64
	waits       bool
}

func at(hours int, began int64) reading { return reading{hours: hours, first: began, last: began} }

var away, waiting = reading{}, reading{waits: true}

func (r reading) vote() Vote {
	pays := r.hours > 48
	return Vote{Waits: r.waits, Ruling: min(max(r.hours-48, 0), 1), NeedsSure: pays, Kept: pays, Began: Span{First: r.first, Last: r.last}}
}

func (r reading) near(o reading) bool {
	return r.vote().Ruling == o.vote().Ruling && max(r.hours-o.hours, o.hours-r.hours) <= 2 && max(r.first, o.first)-min(r.last, o.last) <= 5
}

// hearingOf seats some readings in order. If old is given, it is a sure answer under appeal.
func hearingOf(validators int, seats []reading, old ...reading) *Hearing {
	h := &Hearing{Reread: true, Bars: Bars{
		Ladders:    reckoner.Ladders(ballot.Population{Validators: validators, Committee: 5}, ballot.Strictness{Nines: 9}.For(0, len(old))),
		Validators: validators, Called: len(seats), Diverse: func(ballot.Set, int) bool { return true },
	}}
	var given []reading
	for _, r := range seats {
		if r != away && !slices.Contains(given, r) {
			given, h.Votes = append(given, r), append(h.Votes, r.vote())
		}
		h.Seats = append(h.Seats, uint16(1+slices.Index(given, r)))
	}
	if old != nil {
		h.Old, h.OldSure, h.Sure = new(old[0].vote()), true, true
	}
	h.Near = func(vote int) (near []bool) {
		centre := slices.Concat(old, given)[len(old)+vote]
		for _, r := range given {
			near = append(near, centre.near(r))
		}
		return near
	}
	return h
}

type group struct {
	seats int
	reading
}

// spread seats some groups, each evenly over the draw.
func spread(groups ...group) (seats []reading) {
	type placed struct {
		at float64
		reading
	}
	var all []placed
	for _, g := range groups {
		for i := range g.seats {
			all = append(all, placed{float64(i) / float64(g.seats), g.reading})
		}
	}
	slices.SortStableFunc(all, func(a, b placed) int { return cmp.Compare(a.at, b.at) })
	for _, p := range all {
		seats = append(seats, p.reading)
	}
	return seats
}

func TestWhatACountComesTo(t *testing.T) {
	bareDay := reading{hours: 60, first: 24, last: 47}
	for name, test := range map[string]struct {
		old          []reading
		groups       []group
		state, ended State
		first, last  int64
	}{
		"five for a no":                       {groups: []group{{5, at(12, 39)}}, state: Passed, first: 39, last: 39},
		"five for a payout":                   {groups: []group{{5, at(60, 39)}}},
		"a sure bar for a payout":             {groups: []group{{22, at(60, 39)}}, state: Passed, first: 39, last: 39},
		"47 and 49":                           {groups: []group{{200, at(47, 39)}, {200, at(49, 39)}}, state: Split},
		"three camps":                         {groups: []group{{134, at(50, 39)}, {133, at(60, 39)}, {133, at(70, 39)}}, state: Hopeless},
		"a bare day":                          {groups: []group{{22, bareDay}}, state: Passed, first: 24, last: 47},
		"a bare day from four in five":        {groups: []group{{80, bareDay}, {20, at(60, 30)}}, state: Passed, first: 24, last: 47},
		"liars are most of a sure bar":        {groups: []group{{14, at(60, 44)}, {8, at(60, 39)}}, state: Dating, ended: Passed, first: 39, last: 44},
		"liars alone":                         {groups: []group{{133, at(60, 44)}, {267, at(60, 39)}}, state: Passed, first: 39, last: 39},
		"liars, a slip and an outage":         {groups: []group{{134, at(60, 44)}, {133, at(60, 39)}, {133, away}}, state: Dating, ended: Passed, first: 39, last: 44},
		"too many on each side to be liars":   {groups: []group{{200, at(60, 39)}, {200, at(60, 44)}}, state: Passed, first: 39, last: 39},
		"a morning that is guessed four ways": {groups: []group{{100, at(60, 6)}, {100, at(60, 8)}, {100, at(60, 9)}, {100, at(60, 10)}}, state: Passed, first: 8, last: 8},
		"a few lack a site":                   {groups: []group{{5, waiting}}},
		"a sure bar lack a site":              {groups: []group{{22, waiting}}, state: Unheard},
		"a third lack a site":                 {groups: []group{{133, waiting}, {267, at(60, 39)}}, state: Passed, first: 39, last: 39},
		"those who lack a site are needed":    {groups: []group{{133, at(12, 39)}, {237, at(60, 39)}, {30, waiting}}, state: Unheard},

		"an appeal finds the same":            {old: []reading{at(60, 39)}, groups: []group{{30, at(61, 39)}}, state: Upheld, first: 39, last: 39},
		"an appeal finds another beginning":   {old: []reading{at(60, 39)}, groups: []group{{30, at(60, 41)}}, state: Passed, first: 41, last: 41},
		"liars keep the old beginning":        {old: []reading{at(60, 39)}, groups: []group{{133, at(60, 39)}, {267, at(60, 41)}}, state: Passed, first: 41, last: 41},
		"an appeal is divided":                {old: []reading{at(60, 39)}, groups: []group{{190, at(60, 39)}, {210, at(12, 39)}}, state: BorneOut},
		"a divided appeal has left its date":  {old: []reading{at(60, 39)}, groups: []group{{133, at(60, 39)}, {57, at(60, 41)}, {210, at(12, 41)}}, state: Split},
		"the missing could bear out a payout": {old: []reading{at(60, 39)}, groups: []group{{160, at(60, 39)}, {200, at(12, 39)}, {40, away}}},
	} {
		got := hearingOf(400, spread(test.groups...), test.old...).Count()
		if got.State != test.state || got.Ended().State != cmp.Or(test.ended, test.state) || got.Began != (Span{First: test.first, Last: test.last}) {
			t.Errorf("%s: it is %v, would end %v, and began %v", name, got.State, got.Ended().State, got.Began)
		}
	}
}

// Nothing is kept of the beginning, as when a policy pays once. The first seat puts it at 38, and the rest at 41.
func TestACountClimbsForABeginningOnlyIfSomethingTurnsOnIt(t *testing.T) {
	for name, test := range map[string]struct {
		edges  []int64
		seats  int
		state  State
		leader int
	}{
		"no edge between":          {[]int64{38, 42}, 22, Passed, 0},
		"an edge between":          {[]int64{40}, 22, Dating, 0},
		"an edge, and a sure span": {[]int64{40}, 30, Passed, 1},
	} {
		h := hearingOf(400, spread(group{1, at(60, 38)}, group{test.seats - 1, at(60, 41)}))
		h.Edges, h.Votes[0].Kept, h.Votes[1].Kept = test.edges, false, false
		if got := h.Count(); got.State != test.state || got.Leader != test.leader {
			t.Errorf("%s: it is %v, led by seat %d", name, got.State, got.Leader)
		}
	}
}

// draw seats a third of liars, who give any of a few readings, and honest validators, of whom some are away.
func draw(random *rand.Rand, validators, absent int, honest []reading) []reading {
	lies := []reading{away, waiting}
	for range 3 {
		first := 30 + random.Int64N(20)
		lies = append(lies, reading{hours: 46 + random.IntN(18), first: first, last: first + random.Int64N(2)*random.Int64N(20)})
	}
	lies = lies[random.IntN(len(lies)):]
	seats := make([]reading, validators)
	for i := range validators - absent {
		seats[i] = honest[random.IntN(len(honest))]
		if i < ballot.Liars(validators) {
			seats[i] = lies[random.IntN(len(lies))]
		}
	}
	random.Shuffle(validators, func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	return seats
}

// Every rung of every draw is tried, with any number of the honest away, in first hearings and in appeals.
func TestLiarsCannotMoveACountOffTheHonestReadings(t *testing.T) {
	random, passed := rand.New(rand.NewPCG(1, 2)), 0
	for trial := range 600 {
		honest := [][]reading{{at(59, 39), at(61, 39)}, {at(60, 38), at(60, 39), at(60, 41)}}[trial%2]
		old := [][]reading{nil, {at(60, 39)}, {at(60, 43)}}[trial%3]
		earliest, latest := honest[0].first, honest[len(honest)-1].last
		seats := draw(random, 400, random.IntN(2)*random.IntN(200), honest)
		for _, rung := range hearingOf(400, nil, old...).Ladders.Sure {
			got := hearingOf(400, seats[:rung.Seats], old...).Count().Ended()
			if got.State == BorneOut && old[0].first > latest {
				t.Fatalf("trial %d: a beginning that every honest seat has left is borne out", trial)
			}
			if !got.State.Passes() || !got.Sure {
				continue
			}
			passed++
			if seats[got.Leader].hours <= 48 || got.Began.First > latest || got.Began.Last < earliest {
				t.Fatalf("trial %d: %v passes with %d seats, and began %v", trial, seats[got.Leader], rung.Seats, got.Began)
			}
		}
	}
	if passed < 1000 {
		t.Errorf("only %d counts passed", passed)
	}
}

func TestLiarsCannotStopOrWidenACountThatAllTheHonestAttend(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 1000 {
		old, want := [][]reading{nil, {at(60, 39)}}[trial%2], []State{Passed, Upheld}[trial%2]
		got := hearingOf(400, draw(random, 400, 0, []reading{at(59, 39), at(60, 39), at(61, 39)}), old...).Count()
		if got.State != want || got.Began != (Span{First: 39, Last: 39}) {
			t.Fatalf("trial %d: it is %v, and began %v", trial, got.State, got.Began)
		}
	}
}

var reckoner = new(ballot.Reckoner)
