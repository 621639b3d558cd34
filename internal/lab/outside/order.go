package outside

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// A glimpse says that a count which only ever grows was between two values, at
// some instant of an exchange.
type glimpse struct {
	least, most int
	in          *Exchange
}

const unbounded = math.MaxInt

// neverFalls wants each glimpse to allow all that was shown before it was asked for.
func (c *checker) neverFalls(p Promise, what string, glimpses []glimpse) {
	got := slices.SortedFunc(slices.Values(glimpses), func(a, b glimpse) int { return cmp.Compare(a.in.Got, b.in.Got) })
	slices.SortFunc(glimpses, func(a, b glimpse) int { return cmp.Compare(a.in.Sent, b.in.Sent) })
	var highest glimpse
	for _, g := range glimpses {
		for ; len(got) > 0 && got[0].in.Got < g.in.Sent; got = got[1:] {
			if got[0].least > highest.least {
				highest = got[0]
			}
		}
		if highest.in != nil && g.most != unbounded {
			c.expect(p, g.most >= highest.least, what, highest.in, g.in)
		}
	}
}

var stage = map[string]int{"pending": 1, "accepted": 2, "final": 3, "undetermined": 3}

func (c *checker) checkStatuses() {
	existence := map[string][]glimpse{}
	for _, e := range c.Exchanges {
		if e.Kind == Read && e.Status == http.StatusNotFound {
			existence[e.Subject] = append(existence[e.Subject], glimpse{0, 0, e})
		}
	}
	for id, sights := range c.sights {
		var stages []glimpse
		for _, s := range sights {
			stages = append(stages, glimpse{stage[s.Status], stage[s.Status], s.in})
			existence[id] = append(existence[id], glimpse{1, 1, s.in})
		}
		c.neverFalls(NeverBackward, "an earlier status after a later one", stages)
		c.neverFalls(NeverLost, "not found, after it was", existence[id])
	}
}

func (c *checker) checkContracts() {
	for _, contract := range contracts {
		payments := c.settle(contract)
		// Two counts only grow: the positions given out, and the position of the last final outcome.
		var given, final []glimpse
		for id, sights := range c.sights {
			position := c.results[id].Position
			for _, s := range sights {
				switch {
				case s.Contract != contract || position == 0:
				case s.Status == "pending":
					given, final = append(given, glimpse{0, position - 1, s.in}), append(final, glimpse{0, position - 1, s.in})
				case s.Status == "accepted":
					given, final = append(given, glimpse{position, unbounded, s.in}), append(final, glimpse{0, position - 1, s.in})
				case s.Status == "final":
					given, final = append(given, glimpse{position, unbounded, s.in}), append(final, glimpse{position, unbounded, s.in})
				}
			}
		}
		for _, e := range c.Exchanges {
			if e.Kind != State || e.Subject != contract || !e.ok() {
				continue
			}
			shown := parse[contractState](e.Reply)
			n := shown.State.ClaimsPaid
			possible := n >= 0 && n < len(payments)-1 && payments[n].left == shown.State.CoverLeft
			if c.expect(PaidOnce, possible, "no run of final outcomes leaves this state", e); possible {
				given = append(given, glimpse{shown.Positions, shown.Positions, e})
				final = append(final, glimpse{payments[n].position, payments[n+1].position - 1, e})
			}
		}
		c.neverFalls(InOrder, "a position was given, and later an earlier one was not", given)
		c.neverFalls(InOrder, "an outcome was final, and later an earlier one was not", final)
	}
}

// A payment is the position of an outcome that was paid, and the cover that it left.
type payment struct {
	position int
	left     int64
}

// settle replays a contract's results. It returns the payments, between one
// that stands for the beginning and one that never comes.
func (c *checker) settle(contract string) []payment {
	var results []sight
	for _, result := range c.results {
		if result.Contract == contract && result.Position > 0 {
			results = append(results, result)
		}
	}
	slices.SortFunc(results, func(a, b sight) int { return a.Position - b.Position })
	left, previous := c.Cover, 0
	payments, paidFor := []payment{{0, left}}, map[time.Time]int64{}
	for _, result := range results {
		c.expect(InOrder, result.Position == previous+1, fmt.Sprint("this position follows ", previous), result.in)
		previous = result.Position
		if result.Status != "final" {
			continue
		}
		var answer struct {
			Closed bool
			Hours  world.LeastHours
			Began  time.Time
		}
		err := json.Unmarshal([]byte(result.Answer), &answer)
		var award int64
		if answer.Closed && answer.Hours > 48 {
			award = payout
		}
		// The world's incidents begin days apart, or at the very same moment.
		due := min(award, left)
		if contract == paysOnce {
			due = min(max(award-paidFor[answer.Began], 0), left)
			paidFor[answer.Began] += due
		}
		c.expect(PaidOnce, err == nil && result.Award == award && result.Paid == due, fmt.Sprintf("%s is due %d of %d for %s", result.ID, due, award, result.Answer), result.in)
		if left -= due; due > 0 {
			payments = append(payments, payment{result.Position, left})
		}
	}
	return append(payments, payment{position: unbounded})
}
