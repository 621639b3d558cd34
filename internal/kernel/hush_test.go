package kernel_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// hushedHearing returns a world with one question and 40 seats. The first few of them have committed to so many hours, and may reveal.
func hushedHearing(hush func(now certificate.Clock) kernel.Hush, hours ...float64) (*world, *kernel.Hearing) {
	w := newWorld(members(40, false), 5, nil, certificate.Limits{Window: window, Patience: patience})
	must(w.block(time.Second, func() { w.ask("low", "gale") }))
	h := w.k.Hearing(1)
	must(w.block(time.Second, func() {
		w.seal()
		w.k.Seat(h, 40, 0)
		for seat, said := range hours {
			w.commit(1, h.Seat(seat).Validator, voteFor(policies["low"].template, said))
		}
		w.k.Close(h, nil, 0, 0)
		w.k.Hush(h, hush(w.k.Now().Clock))
		w.k.Touched()
	}))
	return w, h
}

func TestCommitmentsAreClosedAsTheyComeOnlyForAsLongAsSteeringHasSaid(t *testing.T) {
	w, h := hushedHearing(func(now certificate.Clock) kernel.Hush { return kernel.Hush{Closing: now + 2*time.Second} })
	for seat, isClosed := range []bool{true, false} {
		v := h.Seat(seat).Validator
		effects := must(w.block(time.Second, func() {
			w.commit(1, v, voteFor(policies["low"].template, 31))
			w.reveal(1, v) // It is too soon, in the block that closes it.
			if looks := len(w.k.Touched()) > 0; looks == isClosed {
				t.Errorf("after the commitment of seat %d, the need for a look is %v", seat, looks)
			}
		}))
		isTold := slices.ContainsFunc(effects.Duties, func(d kernel.Duty) bool { return d.Kind == kernel.Reveal && d.To == v })
		if got := h.Seat(seat); got.Closed() != isClosed || isTold != isClosed || got.Revealed() {
			t.Errorf("seat %d is at stage %d, and whether it is told to reveal is %v", seat, got.Stage, isTold)
		}
	}
}

func TestAWatchedHearingGetsALookOnlyForARevealThatIsNews(t *testing.T) {
	for name, c := range map[string]struct {
		hours   []float64
		dissent int32
		look    int // the reveal after which it needs one, from 1
	}{
		"they agree until they pass":    {hours: []float64{31, 31, 31, 31, 31, 31}, look: 5},
		"one differs":                   {hours: []float64{31, 31, 20, 31}, look: 3},
		"one had differed, and another": {hours: []float64{31, 20, 31, 10}, dissent: 1, look: 4},
		"the first would pay":           {hours: []float64{53, 53}, look: 1},
	} {
		t.Run(name, func(t *testing.T) {
			w, h := hushedHearing(func(certificate.Clock) kernel.Hush {
				return kernel.Hush{Commits: 40, Reveals: 40, Watched: true, Dissent: c.dissent}
			}, c.hours...)
			for seat := range c.look {
				must(w.block(time.Second, func() {
					w.reveal(1, h.Seat(seat).Validator)
					if looks := len(w.k.Touched()) > 0; looks != (seat+1 == c.look) {
						t.Fatalf("after reveal %d, the need for a look is %v, and the count is %v", seat+1, looks, h.Waiting()[0].Tally().State)
					}
				}))
			}
		})
	}
}

func TestOnlyTheCommitteeIsTimed(t *testing.T) {
	w, h := hushedHearing(func(certificate.Clock) kernel.Hush { return kernel.Hush{} }, 31)
	must(w.block(3*time.Second, func() {
		w.reveal(1, h.Seat(0).Validator)
		for _, v := range []record.Validator{h.Seat(4).Validator, h.Seat(5).Validator} {
			w.commit(1, v, voteFor(policies["low"].template, 31))
		}
		got := w.k.Timings()
		if !slices.Equal(got.Steps, []time.Duration{3 * time.Second}) || len(got.Readings) != 1 || got.Readings[0].Took != 3*time.Second || got.Readings[0].Template() != "plain" {
			t.Errorf("the timings are %+v", got)
		}
	}))
}

func TestACommitmentIsWorthALookOnceItPutsABarWithinReach(t *testing.T) {
	many := [][2]int{{2, 2}, {4, 3}, {6, 4}, {8, 5}, {10, 6}, {12, 7}, {14, 8}, {16, 9}, {18, 10}, {20, 11}}
	for name, c := range map[string]struct {
		rungs [][2]int // seats, and how many of them must commit
		seats []int    // that do, of which only the last is news
	}{
		"seats beyond a rung do not count on it":  {[][2]int{{3, 3}, {8, 7}}, []int{0, 1, 5, 6, 30, 2}},
		"a higher rung is reached first":          {[][2]int{{3, 3}, {6, 4}}, []int{0, 1, 9, 4, 5}},
		"a higher rung that lacks fewer":          {[][2]int{{3, 3}, {6, 2}}, []int{0, 5}},
		"the lowest of too many is not forgotten": {many, []int{19, 0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			w, h := hushedHearing(func(certificate.Clock) kernel.Hush {
				hush := kernel.Hush{Commits: 40, Reveals: 40}
				for _, r := range c.rungs {
					hush.Await(r[0], r[1])
				}
				return hush
			})
			for i, seat := range c.seats {
				must(w.block(time.Second, func() {
					w.commit(1, h.Seat(seat).Validator, voteFor(policies["low"].template, 31))
					if looks := len(w.k.Touched()) > 0; looks != (i+1 == len(c.seats)) {
						t.Fatalf("after the commitment of seat %d, the need for a look is %v", seat, looks)
					}
				}))
			}
		})
	}
}
