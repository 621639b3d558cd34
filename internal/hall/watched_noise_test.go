package hall_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Seats do not wait for the slowest site, which is another at each check. After a long quiet, three checks must still be enough.
func TestSitesThatWereNotWaitedForDelayNoCorrection(t *testing.T) {
	t.Parallel()
	const every = 30 * time.Second
	for name, row := range map[string]struct {
		more  string
		third int
	}{"all agree": {"", 47}, "one differs": {"", 46}, "one is the primary": {withPrimary, 47}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, turn := newCourt(t, 4), 0
			c.coverByPages("a b c", row.more)
			c.watchEvery(`{"every": "30s"}`)
			check := func(times int) {
				for range times {
					clear(c.slow)
					c.slow[string(rune('a'+turn%3))+"/port/kessa/latest"], turn = 2*time.Second, turn+1
					c.run(every)
				}
			}
			c.board(closedHours(47), closedHours(47), closedHours(row.third))
			check(3)
			found := c.hall.Books().WatchOf(c.hall.Books().Contract("p")).Found
			check(100)
			if c.hall.Books().WatchOf(c.hall.Books().Contract("p")).Found != found {
				t.Error("it had a new finding, though no page had changed")
			}
			c.board(closedHours(49), closedHours(49), closedHours(row.third+2))
			if check(5); c.paidOn("p") != 1000 {
				t.Errorf("it has been paid %d, with %s", c.paidOn("p"), c.findingOf("p"))
			}
		})
	}
}

// Each model reads its own figure, so the answer is another whenever the leader is.
func TestModelsThatDifferALittleDelayNoCorrection(t *testing.T) {
	t.Parallel()
	l := watchOfHours(t)
	for _, hours := range []float64{47, 48.5} {
		l.mind = func(d kernel.Duty) conduct { return reads(hours + float64(d.To)/8) }
		l.pass(5 * accounts.MinEvery)
	}
	if w := l.hall.Books().WatchOf(l.hall.Books().Contract("p")); w.Claims.Opened != 1 {
		t.Errorf("it has opened %d claims, with %s", w.Claims.Opened, w.Finding)
	}
}

// Each model reads its own figure, and another at each check, so sure hearings keep finding something else.
func TestModelsThatDifferAtEachCheckDelayNoCorrection(t *testing.T) {
	t.Parallel()
	l, random := watchOfHours(t), rand.New(rand.NewPCG(1, 1))
	read := func(hours float64, checks time.Duration) {
		l.mind = func(kernel.Duty) conduct { return reads(hours + float64(random.IntN(500))/1000) }
		l.pass(checks * accounts.MinEvery)
	}
	read(47, 200)
	if read(48.5, 30); l.hall.Books().WatchOf(l.hall.Books().Contract("p")).Claims.Opened == 0 {
		t.Error("it has opened no claim in 30 checks")
	}
}

// watchOfHours has the policy "p" watch for a closure of over 48 hours.
func watchOfHours(t *testing.T) *stage {
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", `{name: span, params: {}, sources: '["http://a.example", "http://b.example"]', prompt: "How long?", pays: once,
 answer: {hours: number}, equivalence: {hours: {within: 2}}, award: 'answer.hours > 48.0 ? 5000 : 0'}`)
	l.create("span", "p", "{}", `"watch":{"every":"5s"}`)
	return l
}
