package hall_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Reports leave their sources long before a window closes. So the network asks while they are there, and settling pays each loss once.

const (
	longWindow = "appeal_window: 5m\n"
	twoTiers   = `{"feed":"http://agency.example/week.json","tiers":[{"magnitude":6,"payout":1000},{"magnitude":7,"payout":50000}]}`
)

// watchedQuakes returns a hall with the policy "p" on earthquake_cover, with more lines in that.
func watchedQuakes(t *testing.T, more, cover string) *stage {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", more+string(examples.Source("earthquake_cover")))
	l.create("earthquake_cover", "p", twoTiers, `"watch":{"every":"5s"}`, `"cover":{`+cover+`}`)
	return l
}

func (s *stage) feedFrom(at time.Duration, shocks ...any) {
	s.feed(shocks...)
	s.skipTo(at)
	s.pass(time.Minute)
}

// wantPaidInTheEnd lets every window close, with nothing reported any more.
func (s *stage) wantPaidInTheEnd(want int64) {
	s.t.Helper()
	s.must("payer", record.Watch, "p", "null")
	s.mind = func(kernel.Duty) conduct { return conduct{answer: "nothing"} }
	for i := 0; i < 1000 && s.hall.Open() > 0; i++ {
		s.pass(10 * time.Second)
	}
	if s.paidOn("p") != want || s.hall.Open() > 0 {
		s.t.Errorf("%d claims were paid %d, want %d; %d are open", len(s.final), s.paidOn("p"), want, s.hall.Open())
	}
}

func TestAWatchClaimsAMainShockWhileItsForeshockIsInItsWindow(t *testing.T) {
	foreshock, main := feedShock(time.Hour, 6.2), feedShock(25*time.Hour, 7.2)
	for name, seenFirst := range map[string][]any{"the foreshock was found": {foreshock}, "it is hidden": nil} {
		t.Run(name, func(t *testing.T) {
			l := watchedQuakes(t, longWindow, `"until":`+insuredAt(ledgerDay))
			l.feedFrom(2*time.Hour, seenFirst...)
			l.alone = false
			l.feedFrom(26*time.Hour, foreshock, main)
			l.alone = true
			l.wantPaidInTheEnd(50000)
		})
	}
}

func TestAWatchClaimsAgainWhileAClaimThatFellShortIsInItsWindow(t *testing.T) {
	for _, pays := range []string{"", "pays: once\n"} {
		t.Run(pays, func(t *testing.T) {
			l := watchedQuakes(t, pays+longWindow, "")
			l.feed(feedShock(time.Hour, 6.2))
			sees, first := l.mind, record.QuestionID{}
			l.mind = func(d kernel.Duty) conduct {
				if first == (record.QuestionID{}) && !d.Asker.Limits.Check {
					first = d.Asker.ID
				}
				if d.Asker.ID == first {
					return conduct{answer: "nothing"}
				}
				return sees(d)
			}
			l.skipTo(2 * time.Hour)
			l.pass(2 * time.Minute)
			if l.wantPaidInTheEnd(1000); l.claimsOnFindings() != 2 {
				t.Errorf("it took %d claims", l.claimsOnFindings())
			}
		})
	}
}

func TestAWatchClaimsAgainOnceItsClaimIsOverturned(t *testing.T) {
	l := watchedQuakes(t, longWindow, "")
	l.feedFrom(2*time.Hour, feedShock(time.Hour, 6.2))
	sees := l.mind
	l.mind = func(d kernel.Duty) conduct {
		if d.Appeal {
			return conduct{answer: insuredShock(time.Hour, 5)}
		}
		return sees(d)
	}
	l.must("payer", record.Appeal, l.onlyClaim().String(), "")
	l.pass(time.Minute)
	l.wantPaidInTheEnd(1000)
}

// onlyClaim returns the one open claim that is no look behind a finding.
func (s *stage) onlyClaim() record.QuestionID {
	var ids []record.QuestionID
	for _, q := range openIn(s.hall) {
		if !q.Limits.Check && !looksBehind(q) {
			ids = append(ids, q.ID)
		}
	}
	if len(ids) != 1 {
		s.t.Fatalf("%d claims are open", len(ids))
	}
	return ids[0]
}

func looksBehind(q *certificate.Question) bool {
	return bytes.Contains(q.Submission.Args, []byte(`"before"`))
}

// claimsOnFindings counts the final ones that are no look behind.
func (s *stage) claimsOnFindings() (n int) {
	for _, q := range s.final {
		if !looksBehind(q) {
			n++
		}
	}
	return n
}

func TestAWatchLooksBehindOnAPolicyThatPaysOnce(t *testing.T) {
	l := watchedQuakes(t, "pays: once\n", "")
	l.feedFrom(2*time.Hour, feedShock(-time.Hour, 7), feedShock(time.Hour, 6.5))
	l.wantPaidInTheEnd(1000)
}

func TestAnAppealSeesACorrectionBehindALaterShockHoweverAPolicyPays(t *testing.T) {
	for _, pays := range []string{"pays: once\n", everyTime} {
		l := newLedgerHall(t, 4)
		l.must("payer", record.Publish, "", pays+longWindow+string(examples.Source("earthquake_cover")))
		l.create("earthquake_cover", "p", twoTiers)
		l.feedFrom(2*time.Hour, feedShock(time.Hour, 6.2))
		claim := l.must("claimant", record.Ask, "p", "{}")
		l.pass(10 * time.Second)
		l.feedFrom(4*time.Hour, feedShock(time.Hour, 5), feedShock(3*time.Hour, 7.2))
		l.must("payer", record.Appeal, claim.String(), "")
		l.pass(time.Minute)
		l.wantPaidInTheEnd(0)
	}
}

func TestAWatchLooksBehindAShockForALaterEvent(t *testing.T) {
	for name, c := range map[string]struct {
		main time.Duration
		paid int64
	}{"before the cover": {-ledgerDay, 2000}, "within it": {time.Hour, 51000}} {
		t.Run(name, func(t *testing.T) {
			l := watchedQuakes(t, "", "")
			main, aftershock := feedShock(c.main, 7), feedShock(ledgerDay, 6.2)
			l.feedFrom(2*ledgerDay, main, aftershock)
			l.feedFrom(13*ledgerDay, main, aftershock, feedShock(12*ledgerDay, 6.1))
			l.wantPaidInTheEnd(c.paid)
		})
	}
}

func TestAWatchLooksBehindAShockForAnEventFromBeforeItsPolicyWasMade(t *testing.T) {
	l := watchedQuakes(t, "", `"from":`+insuredAt(-20*ledgerDay))
	l.feedFrom(time.Hour, feedShock(-15*ledgerDay, 6.2), feedShock(-ledgerDay, 7))
	l.wantPaidInTheEnd(51000)
}

func TestAWatchLooksBehindAsCoverStarts(t *testing.T) {
	for name, cover := range map[string]string{"after waiting": `"waiting":"1d"`, "later": `"from":` + insuredAt(ledgerDay)} {
		t.Run(name, func(t *testing.T) {
			l := watchedQuakes(t, "", cover)
			l.feedFrom(time.Hour, feedShock(-time.Hour, 7))
			l.feedFrom(26*time.Hour, feedShock(-time.Hour, 7), feedShock(25*time.Hour, 6.5))
			l.wantPaidInTheEnd(1000)
		})
	}
}

func TestAnOldEditionIsAskedWhileItsReportIsThere(t *testing.T) {
	for name, c := range map[string]struct {
		after   time.Duration
		newFeed string
	}{"which the new feed lacks": {ledgerDay, "nothing"}, "while the new feed is down": {ledgerDay, "no-pages"}, "a year later": {365 * ledgerDay, strikeOn(710, 1)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newLedgerHall(t, 4)
			l.must("payer", record.Publish, "", "patience: 10m\n"+longWindow+strike)
			l.create("strike", "p", oldTerms)
			l.skipTo(30 * ledgerDay)
			l.must("payer", record.Move, "p", `{"params":{"feed":"own"}}`)
			l.skipTo(30*ledgerDay + c.after)
			l.mind = func(d kernel.Duty) conduct {
				return conduct{answer: []string{strikeAt(710), c.newFeed}[d.Asker.Edition.Moves]}
			}
			l.ask("p", "x")
			l.pass(time.Minute)
			if l.wantPaidInTheEnd(1000); len(l.ended) != 2 {
				t.Errorf("it took %d questions", len(l.ended))
			}
		})
	}
}

// The middle of each field is the same before the correction and after it.
func TestAWatchFollowsACorrectionThatLeavesTheMiddleAnswer(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", `{name: span, params: {}, sources: '["http://a.example", "http://b.example", "http://c.example"]', prompt: "When?", pays: once,
 answer: {from: int, to: int}, equivalence: {from: {within: 3}, to: {within: 3}}, award: 'answer.to - answer.from > 48 ? 5000 : 0'}`)
	l.create("span", "p", "{}", `"watch":{"every":"5s"}`)
	for _, c := range [][2]int64{{47, 0}, {49, 5000}} {
		l.mind = func(kernel.Duty) conduct {
			return conduct{sites: []string{`{"from":0,"to":49}`, fmt.Sprintf(`{"from":0,"to":%d}`, c[0]), `{"from":2,"to":49}`}}
		}
		if l.pass(time.Minute); l.paidOn("p") != c[1] {
			t.Errorf("once a site says %d, it has been paid %d, with %s", c[0], l.paidOn("p"), l.findingOf("p"))
		}
	}
}

// A seat remembers what its model made of a page for each opinion. Here one of those is a misreading at every validator.
func TestNoOneReadingPassesTwoOfAWatchsCounts(t *testing.T) {
	t.Parallel()
	for misread := range 3 {
		l := newLedgerHall(t, 7)
		l.must("payer", record.Publish, "", "max_age: 1m\n"+strike)
		l.create("strike", "p", oldTerms, `"watch":{"every":"5s"}`, `"cover":{"from":`+insuredAt(-9*ledgerDay)+`}`)
		remembered := map[certificate.Clock]string{}
		l.mind = func(d kernel.Duty) conduct {
			if remembered[d.Opinion()] == "" {
				remembered[d.Opinion()] = strikeOn(-99, map[bool]int{true: 55, false: 31}[len(remembered) <= misread])
			}
			return conduct{answer: remembered[d.Opinion()]}
		}
		l.pass(20 * accounts.MinEvery)
		if isPaid := l.paidOn("p") > 0; isPaid != (misread == 2) || len(remembered) != min(misread+2, 3) {
			t.Errorf("with %d misreadings among %d, it was paid %d", misread+1, len(remembered), l.paidOn("p"))
		}
	}
}
