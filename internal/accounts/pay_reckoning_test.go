package accounts_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A dearClaim is a claim for 5,000 that is apart from all other losses, on a ledger that takes several turns to add up.
type dearClaim struct {
	*stage
	ask *accounts.Ask
	due time.Duration // when it is to come again
}

// dearClaims makes a heavy policy for each of some owners, and returns a claim on each.
func dearClaims(t *testing.T, owners ...string) (claims []*dearClaim) {
	t.Parallel()
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", hourlyClosure.Replace(closure)))
	for i, owner := range owners {
		s.want(taken, s.request(owner, record.Create, "closure", fmt.Sprintf(`[{"id":"p%d","params":{"place":"port"},"cover":{"until":%s}}]`, i, in(day))))
		s.want(taken, s.request(owner, record.Renew, fmt.Sprint("p", i), `{"until":`+in(9000*day)+`}`))
	}
	s.pass(200 * day)
	for i, owner := range owners {
		s.want(taken, s.request(owner, record.Ask, fmt.Sprint("p", i), "{}"))
		claims = append(claims, &dearClaim{stage: s, ask: s.drain()[0]})
	}
	for _, c := range claims {
		heavyLedger{s, c.ask}.makeDear()
	}
	s.pass(time.Hour)
	return claims
}

// try settles the claim if it is due, and reports whether it has been paid.
func (c *dearClaim) try() (work time.Duration, isPaid bool) {
	c.t.Helper()
	if c.now.Clock < c.due {
		return 0, false
	}
	got := must(c.books.Settle(c.ask, ruled(c.ask, closed(c.ask, 150*day, 5000))))
	if got.Wait == 0 && got.Paid != 5000 || got.Wait > 0 && got.Paid != 0 {
		c.t.Fatalf("the claim on %s came to %+v", c.ask.Contract, got)
	}
	c.due = c.now.Clock + got.Wait
	return got.Work, got.Wait == 0
}

// race begins a block every 50 ms until all the claims are paid. It returns how long each took, and the work of all.
func race(claims ...*dearClaim) (took []time.Duration, work time.Duration) {
	s, left := claims[0].stage, len(claims)
	took = make([]time.Duration, left)
	for start := s.now.Clock; left > 0; {
		if s.pass(50 * time.Millisecond); s.now.Clock > start+10*time.Minute {
			s.t.Fatalf("some claims are still not paid; the others took %v", took)
		}
		for i, c := range claims {
			if took[i] > 0 {
				continue
			}
			more, isPaid := c.try()
			if work += more; isPaid {
				took[i], left = s.now.Clock-start, left-1
			}
		}
	}
	return took, work
}

// Three of the claims are one payer's, and come first. The other payer's has every second turn all the same.
func TestDearClaimsShareAnEighthOfTheTimeByOwner(t *testing.T) {
	claims := dearClaims(t, "insurer", "insurer", "insurer", "stranger")
	before := claims[0].books.Accounts["insurer"].Asking
	took, work := race(claims...)
	if took[0] > took[1] || took[1] > took[2] || took[3] > took[1] || took[3] > took[0]+time.Second {
		t.Errorf("the claims took %v", took)
	}
	if work < 300*time.Millisecond || work > took[2]/7 {
		t.Errorf("they had %v of %v", work, took[2])
	}
	if claims[0].books.Accounts["insurer"].Asking <= before {
		t.Error("their owner was not charged")
	}
}

func TestACheapClaimDoesNotWaitForItsOwnersDearOne(t *testing.T) {
	c := dearClaims(t, "insurer")[0]
	c.create("q", "")
	c.pass(day)
	if _, isPaid := c.try(); isPaid {
		t.Fatal("the dear claim was paid at once")
	}
	cheap := c.stage.ask("q")
	if got := must(c.books.Settle(cheap, ruled(cheap, closed(cheap, 200*day+12*time.Hour, 60)))); got.Paid != 100 {
		t.Errorf("the cheap claim came to %+v", got)
	}
}

// The twin is restored before every turn, so it never has a worksheet. The answer is 4,000 for three turns, and is then overturned.
func TestBooksThatAreRestoredTakeTheSameTurns(t *testing.T) {
	c := dearClaims(t, "insurer")[0]
	turns := 0
	for isPaid := false; !isPaid; turns++ {
		if c.pass(time.Second); turns < 3 {
			must(c.books.Settle(c.ask, ruled(c.ask, closed(c.ask, 150*day, 4000))))
			continue
		}
		twin := dearClaim{stage: new(*c.stage), ask: c.ask}
		twin.books, _, _ = accounts.Restore(c.settings, c.host, c.snapshot())
		twin.try()
		if _, isPaid = c.try(); !bytes.Equal(twin.snapshot(), c.snapshot()) {
			t.Fatalf("in turn %d, the books that were restored went another way", turns)
		}
	}
	if turns < 6 {
		t.Errorf("it took only %d turns", turns)
	}
}

// The first claim stops coming, as it would in quarantine. When it comes back, it begins again.
func TestAClaimThatStopsComingDoesNotHoldUpItsLine(t *testing.T) {
	claims := dearClaims(t, "insurer", "insurer")
	for range 2 {
		claims[0].try()
		claims[0].pass(time.Second)
	}
	if took, _ := race(claims[1]); took[0] < 50*time.Second || took[0] > 70*time.Second {
		t.Errorf("the second claim took %v", took[0])
	}
	race(claims[0])
}

// findApart enters so many losses that are all apart, from the day after the renewal.
func (h heavyLedger) findApart(losses int) {
	for n := range losses {
		must(h.settleOn(h.open, closed(h.open, 2*day+time.Duration(n)*61*time.Minute, 60)))
	}
}

// makeDear enters 1,800 losses in one run across the renewal. To add them up once is priced at about 70 ms.
func (h heavyLedger) makeDear() {
	h.findApart(1500)
	for n := range 300 {
		h.findDearly(n)
	}
	h.findVaguely(day, 70*day)
}

// stand has a holder's answer accepted on a watched policy, and returns what that costs the owner.
func (h heavyLedger) stand(n int, began time.Duration) time.Duration {
	h.pass(time.Minute)
	ask := *h.open
	ask.ID, ask.App = record.QuestionFor("ada", fmt.Sprint(n)), record.HolderName(publicOf("ada"))
	owner := h.books.Accounts["insurer"]
	before := max(owner.Building, h.now.Clock)
	h.books.Stands(&ask, ruled(&ask, closed(&ask, began, 60)))
	return (owner.Building - before) / 2
}

// The answers are in a long window, so none is final. Each is accepted beside all the others, on a ledger that is dear to add up.
func TestAnswersThatStandOnAWatchedPolicyTakeNoSums(t *testing.T) {
	t.Parallel()
	h := newHeavyLedger(t, ","+everyMinute)
	h.makeDear()
	for n := range 100 {
		if work := h.stand(n, 2*day+time.Duration(n)*time.Minute); work > 40*time.Millisecond {
			t.Fatalf("answer %d took %v", n, work)
		}
	}
}

// The watch cannot afford to add the ledger up. It still claims a loss that is new or greater, and lets a known one be.
func TestAWatchOnADearLedgerClaimsWhatIsOwed(t *testing.T) {
	t.Parallel()
	h := newHeavyLedger(t, ","+everyMinute)
	n := &newsroom{stage: h.stage}
	for _, ask := range h.asked {
		if ask.Check { // It was opened before there was any news.
			n.answer(ask, contract.NothingReported)
			h.books.Ended(ask)
		}
	}
	h.makeDear()
	for _, c := range []struct {
		hours  float64
		claims int
		paid   int64
	}{{500, 1, 500}, {499, 0, 500}, {800, 1, 800}} {
		if n.report(5, news{500 * day, 500 * day, c.hours}); n.claims != c.claims || n.paid != c.paid {
			t.Errorf("a closure of %v hours had %d claims, and the policy has been paid %d", c.hours, n.claims, n.paid)
		}
	}
}

// newLongRun returns a watched policy with so many losses, which one vague loss has joined.
func newLongRun(t testing.TB, losses int) heavyLedger {
	h := newHeavyLedger(t, ","+everyMinute)
	h.findApart(losses)
	h.findVaguely(2*day, 3600*day)
	return h
}

func TestALongerRunTakesNoMoreOfOneBlock(t *testing.T) {
	known.Bug(t, "ONESUM6", "one answer took")
	short, long := newLongRun(t, 2000).stand(0, 3*day+time.Minute), newLongRun(t, 8000).stand(0, 3*day+time.Minute)
	if long > 2*short {
		t.Errorf("one answer took %v on a run of 2,000 losses, and %v on one of 8,000", short, long)
	}
}

// BenchmarkALongRun reports the longest that one claim on a long run of losses holds up a block, as it is accepted and in its turns.
func BenchmarkALongRun(b *testing.B) {
	for _, losses := range []int{20_000, 80_000} {
		h, hours := newLongRun(b, losses), 1000.0
		b.Run(fmt.Sprint(losses), func(b *testing.B) {
			var accepting, longestTurn time.Duration
			for b.Loop() {
				began := time.Now()
				h.stand(0, 3*day+time.Minute)
				accepting, hours = accepting+time.Since(began), hours+1
				var longest time.Duration
				for wait := time.Second; wait > 0; {
					h.pass(wait)
					began = time.Now()
					wait = must(h.books.Settle(h.open, ruled(h.open, closed(h.open, 2*day, hours)))).Wait
					longest = max(longest, time.Since(began))
				}
				longestTurn += longest
			}
			b.ReportMetric(1000*accepting.Seconds()/float64(b.N), "ms-accepting")
			b.ReportMetric(1000*longestTurn.Seconds()/float64(b.N), "ms-longest-turn")
		})
	}
}
