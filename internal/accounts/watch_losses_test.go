package accounts_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A news is one closure, as a page reports it. Its times are from dawn.
type news struct {
	first, last time.Duration
	hours       float64
}

var undated = time.Date(1900, 1, 1, 0, 0, 0, 0, time.UTC).Sub(dawn)

// A newsroom answers a watch's questions with the longest closure that may lie in the span that they ask about, and counts them.
type newsroom struct {
	*stage
	sureChecks, claims int
	paid               int64
}

func newNewsroom(t *testing.T, template string) *newsroom {
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", template))
	s.create("p", everyMinute)
	s.pass(100 * day)
	return &newsroom{stage: s}
}

func (n *newsroom) report(minutes int, all ...news) {
	n.sureChecks, n.claims = 0, 0
	for range 12 * minutes {
		n.pass(5 * time.Second)
		for _, ask := range n.drain() {
			n.answer(ask, longest(ask, all))
			n.books.Ended(ask)
		}
	}
}

func longest(ask *accounts.Ask, all []news) contract.Answer {
	span := struct{ From, Before time.Time }{Before: dawn.Add(1000 * day)}
	_ = json.Unmarshal(ask.Args, &span)
	var best news
	for _, one := range all {
		if one.hours > best.hours && !dawn.Add(one.last).Before(span.From) && dawn.Add(one.first).Before(span.Before) {
			best = one
		}
	}
	if best.hours == 0 {
		return contract.NothingReported
	}
	return must(ask.Case.Template().ParseResult(fmt.Appendf(nil, `{"began":{"at_least":%s,"at_most":%s},"hours":%v}`, in(best.first), in(best.last), best.hours)))
}

func (n *newsroom) answer(ask *accounts.Ask, a contract.Answer) {
	if ask.Check {
		if ask.Sure {
			n.sureChecks++
		}
		n.books.Checked(ask, accounts.Finding{Answer: a, Sure: ask.Sure, Votes: []record.Vote{ask.Case.Template().PackVote(ask.Case.VoteOf(a))}})
		return
	}
	found := ruled(ask, a)
	n.books.Stands(ask, found)
	n.claims, n.paid = n.claims+1, n.paid+must(n.settleInTurns(ask, found)).Paid
	n.books.Fell(ask, found.Began.First)
}

// The page keeps changing, so the latest that its undated closure can have begun keeps moving.
func TestAnUndatedFindingCostsAWatchNothingAndHidesNoDatedOne(t *testing.T) {
	n := newNewsroom(t, closure)
	n.report(15, news{undated, 100 * day, 60})
	for quarter := range time.Duration(8) {
		if n.report(15, news{undated, 100*day + (quarter+1)*15*time.Minute, 60}); n.sureChecks+n.claims > 0 {
			t.Fatalf("the same undated report has cost %d sure checks and %d claims", n.sureChecks, n.claims)
		}
	}
	if n.report(2, news{50 * day, 50 * day, 60}); n.paid != 100 {
		t.Errorf("once the page gave the hour, the policy was paid %d", n.paid)
	}
}

// Each of the two is within the month, and the first began as that did.
func TestAWatchClaimsAMonthOnceAndThenEachLossThatIsDatedWithinIt(t *testing.T) {
	n, month := newNewsroom(t, closure), news{31 * day, 59*day - time.Second, 60}
	if n.report(120, month); n.claims != 1 || n.paid != 100 {
		t.Fatalf("%d claims on the month were paid %d", n.claims, n.paid)
	}
	for _, began := range []time.Duration{31 * day, 50 * day} {
		if n.report(2, news{began, began, 60}); n.claims != 1 {
			t.Errorf("the closure of day %d had %d claims", began/day, n.claims)
		}
	}
	if n.report(120, month); n.claims != 0 || n.paid != 200 {
		t.Errorf("the month had %d more claims, and the policy was paid %d", n.claims, n.paid)
	}
}

func TestAWatchLooksBehindAVagueFindingAndRests(t *testing.T) {
	for name, first := range map[string]time.Duration{"undated": undated, "a month": 31 * day} {
		n, all := newNewsroom(t, spannedClosure), []news{{first, 59 * day, 90}, {80 * day, 80 * day, 60}}
		n.report(120, all...)
		if want := map[string]int64{"undated": 100, "a month": 200}[name]; n.paid != want {
			t.Errorf("behind a finding that is %s, the policy was paid %d", name, n.paid)
		}
		before := n.claims
		if n.report(120, all...); 3*n.claims > before {
			t.Errorf("a finding that is %s had %d claims in two hours, and then %d", name, before, n.claims)
		}
	}
}

// The second is within the hours of the first, so it pays nothing. Its report is gone by the time that a loss from before both is found.
func TestAWatchClaimsALossThatPaysNothingYet(t *testing.T) {
	n := newNewsroom(t, closure)
	for _, began := range []time.Duration{60, 120, 0} {
		n.report(5, news{50*day + began*time.Hour, 50*day + began*time.Hour, 60})
	}
	if n.paid != 200 {
		t.Errorf("the policy was paid %d", n.paid)
	}
}

// Each lesser loss is within the hours of the greatest, and adds nothing by itself.
func TestAWatchFindsTwoLesserLossesThatAreApartFromEachOther(t *testing.T) {
	n, at := newNewsroom(t, spannedClosure), func(hour time.Duration, hours float64) news {
		return news{50*day + hour*time.Hour, 50*day + hour*time.Hour, hours}
	}
	if n.report(10, at(0, 50), at(30, 80), at(60, 90), at(85, 70)); n.paid != 200 {
		t.Errorf("the policy was paid %d", n.paid)
	}
}

// Each aftershock is a little weaker than the last, so each hides all that follow it.
func TestAWatchFindsARunOfHiddenLossesWithAFewClaimsForEach(t *testing.T) {
	const losses = 40
	var all []news
	for i := range time.Duration(losses) {
		all = append(all, news{50*day + 10*i*time.Hour, 50*day + 10*i*time.Hour, 99 - float64(i)})
	}
	n := newNewsroom(t, spannedClosure)
	n.report(60, all...)
	t.Logf("it took %d claims in an hour", n.claims)
	if n.paid != 500 || n.claims > 6*losses {
		t.Errorf("%d claims were paid %d", n.claims, n.paid)
	}
}

// The owner has entered so many losses within a day that a look behind them cannot sift its stretches.
func TestAHeavyLedgerHidesNoLossFromAWatch(t *testing.T) {
	n := newNewsroom(t, spannedClosure)
	for i := range time.Duration(400) {
		n.carry(0, n.request("insurer", record.Ask, "p", "{}"))
		for _, ask := range n.drain() {
			n.answer(ask, longest(ask, []news{{50*day + i*time.Minute, 50*day + i*time.Minute, 60}}))
			n.books.Ended(ask)
		}
	}
	if n.report(2, news{50 * day, 50 * day, 60}, news{30 * day, 30 * day, 50}); n.paid != 200 || n.books.Peek("p").Ledger.Weight() != 400 {
		t.Errorf("the policy was paid %d, with a ledger of %d", n.paid, n.books.Peek("p").Ledger.Weight())
	}
}
