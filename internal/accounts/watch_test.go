package accounts_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

const everyMinute = `"watch":{"every":"1m"}`

// report is what the sources say, for a watch's checks: a closure that began a day after dawn.
type report struct {
	hours, sureHours float64 // as an ordinary count finds it, and a sure one; 0 for nothing reported
}

func steady(hours float64) report { return report{hours, hours} }

// watchFor answers every check for some minutes, and returns the claims that were opened.
func (s *stage) watchFor(minutes int, r report) (checks int, claims []*accounts.Ask) {
	s.t.Helper()
	for range 12 * minutes {
		s.pass(5 * time.Second)
		for _, ask := range s.drain() {
			if !ask.Check {
				claims = append(claims, ask)
				continue
			}
			found, hours := accounts.Finding{Answer: contract.NothingReported, Sure: ask.Sure}, r.hours
			if ask.Sure {
				hours = r.sureHours
			}
			if hours > 0 {
				found.Answer = closed(ask, day, hours)
			}
			checks++
			s.books.Checked(ask, found)
			s.books.Ended(ask)
		}
	}
	return checks, claims
}

func (s *stage) wantClaims(want string, minutes int, r report) []*accounts.Ask {
	s.t.Helper()
	_, claims := s.watchFor(minutes, r)
	slices.SortStableFunc(claims, func(a, b *accounts.Ask) int { return strings.Compare(a.Contract, b.Contract) })
	var ids []string
	for _, claim := range claims {
		ids = append(ids, claim.Contract)
		if !claim.Sure {
			s.t.Error("a watch's claim would settle for an ordinary count")
		}
	}
	if got := strings.Join(ids, " "); got != want {
		s.t.Fatalf("on %+v the watch claimed for %q, want %q", r, got, want)
	}
	return claims
}

func watchedStage(t *testing.T) *stage {
	s := newStage(t)
	s.create("high", everyMinute+`,"params":{"place":"kessa","threshold":72}`)
	s.create("low", everyMinute)
	s.create("unwatched", "")
	s.pass(2 * day)
	s.create("late", everyMinute)
	return s
}

func TestAWatchClaimsForEachCoveredPolicyOnce(t *testing.T) {
	s := watchedStage(t)
	before := string(record.Encode(s.books.Contract("low")))
	if checks, claims := s.watchFor(5, steady(0)); checks < 5 || checks > 6 || claims != nil || string(record.Encode(s.books.Contract("low"))) != before {
		t.Fatalf("three policies with no news had %d checks and %d claims in five minutes", checks, len(claims))
	}
	s.wantClaims("", 3, steady(30))
	first := s.wantClaims("low", 3, steady(53))
	s.wantClaims("", 3, steady(60)) // its claim is still in its window
	s.wantClaims("high", 3, steady(80))
	s.wantClaims("", 3, steady(0))
	s.wantClaims("", 3, steady(80))
	second := s.wantClaims("high low", 3, steady(120))
	if a, b := s.settle(first[0], day, 53), s.settle(second[1], day, 120); a.Paid != 100 || b.Paid != 100 {
		t.Errorf("the two tiers were paid %+v and %+v", a, b)
	}

	s.create("loaded", everyMinute+`,"cover":{"from":`+in(0)+`}`)
	s.wantClaims("loaded", 3, steady(120))
}

func TestAClaimThatWasDeniedByACorrectionIsOpenedAgainIfThatIsUndone(t *testing.T) {
	s := watchedStage(t)
	first := s.wantClaims("low", 3, steady(53))[0]
	s.wantClaims("", 3, steady(31))
	s.wantClaims("", 3, steady(53)) // the first is still in its window
	s.settle(first, day, 31)
	second := s.wantClaims("low", 3, steady(53))[0]
	s.settle(second, day, 31)
	s.create("joins", everyMinute)     // so all are held against the finding again
	s.wantClaims("", 2, steady(53))    // It rests after a second miss,
	s.wantClaims("low", 4, steady(53)) // and does not give up.
}

// Every check finds just over the threshold, and every claim just under it.
func TestACloseCallIsClaimedLessAndLessOften(t *testing.T) {
	s, opened := watchedStage(t), 0
	s.forgetful = false
	for range 24 * 60 {
		_, claims := s.watchFor(1, steady(48.1))
		for _, claim := range claims {
			opened++
			s.settle(claim, day, 47.9)
		}
	}
	if opened != 7 {
		t.Errorf("it was claimed %d times in a day", opened)
	}
}

// No three checks running agree, and none gives the finding.
func TestAWatchFollowsASmallCorrectionThroughNoise(t *testing.T) {
	s := watchedStage(t)
	s.wantClaims("", 2, steady(47.9))
	for i := range 40 {
		if _, claims := s.watchFor(1, steady(49+float64(i%2)/2)); claims != nil {
			return
		}
	}
	t.Error("it never claimed")
}

func TestAWatchStaysWithAnIncidentThatOutlastsItsCoverByMonths(t *testing.T) {
	s := newStage(t)
	s.create("p", everyMinute+`,"params":{"place":"kessa","threshold":99},"cover":{"until":`+in(2*day)+`}`)
	for hours := 20.0; hours < 99; hours += 20 {
		s.pass(20 * day)
		s.wantClaims("", 3, steady(hours))
	}
	s.wantClaims("p", 3, steady(100))
}

func TestASuspendedApplicationsWatchesTakeNoRoom(t *testing.T) {
	s := watchedStage(t)
	before := s.books.Checks
	if s.order(record.Suspend, "insurer", 0, 1, 2, 3, 4); s.books.Checks != 0 {
		t.Errorf("%d checks a day are counted while none is made", s.books.Checks)
	}
	if s.order(record.Resume, "insurer", 0, 1, 2, 3, 4); s.books.Checks != before {
		t.Errorf("%d checks a day are counted, want %d", s.books.Checks, before)
	}
}

func TestAWatchPassesOverWhatWasClaimedByHand(t *testing.T) {
	s := watchedStage(t)
	s.pays(100, "low", day, 53)
	s.wantClaims("", 3, steady(53))
}

func TestOnlyASureCountSettlesAWatch(t *testing.T) {
	s := watchedStage(t)
	s.wantClaims("", 5, report{hours: 90, sureHours: 0})
	s.wantClaims("low", 2, report{hours: 12, sureHours: 53})
}

func TestACloseCallDoesNotPayByLuck(t *testing.T) {
	s := watchedStage(t)
	s.wantClaims("", 2, steady(47.5))
	for i := range 20 { // a sure count would sometimes pay, if it were called for
		s.wantClaims("", 1, report{hours: 47 + float64(i%3)*0.7, sureHours: 48.1})
	}
	s.wantClaims("low", 4, steady(49)) // a correction, though within the tolerance
}

func TestAWatchSaysWhenItCannotRead(t *testing.T) {
	s := watchedStage(t)
	s.watchFor(1, steady(0))
	s.pass(time.Minute)
	check := s.drain()[0]
	s.pass(time.Minute)
	if len(s.drain()) != 0 {
		t.Error("a second check began while the first was waiting")
	}
	s.books.Checked(check, accounts.Finding{Trouble: "a.example is down"})
	if w := s.books.WatchOf(s.books.Contract("low")); w.Trouble != "a.example is down" {
		t.Errorf("the watch is %+v", w)
	}
	s.watchFor(2, steady(0))
	if w := s.books.WatchOf(s.books.Contract("low")); w.Trouble != "" {
		t.Errorf("the watch is still %+v", w)
	}
}

func TestASubjectThatSplitsTheValidatorsIsCheckedLessAndLessOften(t *testing.T) {
	s, checks := watchedStage(t), 0
	for range 3 * 60 {
		for _, ask := range s.drain() {
			checks++
			s.books.Checked(ask, accounts.Finding{Split: true, Trouble: "the validators disagreed"})
		}
		s.pass(time.Minute)
	}
	if checks > 10 {
		t.Errorf("it was checked %d times in three hours", checks)
	}
	s.wantClaims("low", 62, steady(53))
}

func TestAClaimThatAFaultOrAQuarantineStoppedIsOpenedLater(t *testing.T) {
	s := watchedStage(t)
	s.order(record.Quarantine, "high", 0, 1, 2, 3, 4)
	lost := s.wantClaims("low", 3, steady(80))[0]
	s.books.Undetermined(lost, true)
	again := s.wantClaims("low", 3, steady(80))[0]
	s.books.Undetermined(again, false)
	s.order(record.Release, "high", 0, 1, 2, 3, 4)
	s.wantClaims("high", 3, steady(80))
}

func TestAQuarantineThatHoldsACheckDoesNotBlindTheOtherPolicies(t *testing.T) {
	s := watchedStage(t)
	s.watchFor(1, steady(0))
	s.pass(time.Minute)
	held := s.drain()[0].Contract
	s.order(record.Quarantine, held, 0, 1, 2, 3, 4)
	s.wantClaims(map[string]string{"high": "low", "low": "high", "late": "high low"}[held], 3, steady(80))
}

func TestAWatchSlowsAfterItsCoverAndReturnsWithARenewal(t *testing.T) {
	s := newStage(t)
	s.create("p", everyMinute+`,"cover":{"until":`+in(5*time.Minute)+`}`)
	s.pass(30*day - time.Second)
	s.books.Checked(s.drain()[0], accounts.Finding{Answer: contract.NothingReported})
	for _, step := range []struct {
		then   record.Request
		checks int
	}{
		{s.request("insurer", record.Renew, "p", `{"until":`+in(31*day)+`}`), 8},
		{s.request("insurer", record.Watch, "p", `{"every":"5m"}`), 10},
		{s.request("insurer", record.Watch, "p", `null`), 2},
		{s.request("insurer", record.Cancel, "p", `{}`), 0},
	} {
		if checks, _ := s.watchFor(10, steady(0)); checks < step.checks-1 || checks > step.checks {
			t.Errorf("before %s %s there were %d checks, want %d", step.then.Kind, step.then.Body, checks, step.checks)
		}
		s.want(taken, step.then)
	}
	if s.books.Checks != 0 {
		t.Errorf("%d checks a day are still counted", s.books.Checks)
	}
}

// Ten years after its cover, a policy has had few checks and takes no room. A report then is still claimed.
func TestAWatchNeverLetsAPolicyGo(t *testing.T) {
	s, checks := newStage(t), 0
	s.create("p", `"watch":{"every":"24h"},"cover":{"until":`+in(2*day)+`}`)
	claimsIn := func(days int, hours float64) (claims int) {
		for range days {
			s.pass(day)
			for _, ask := range s.drain() {
				found := accounts.Finding{Answer: contract.NothingReported, Sure: true}
				if hours > 0 {
					found.Answer = closed(ask, day, hours)
				}
				if !ask.Check {
					claims++
					continue
				}
				checks++
				s.books.Checked(ask, found)
				s.books.Ended(ask)
			}
		}
		return claims
	}
	if claimsIn(10*365, 0); checks < 60 || checks > 70 || s.books.Checks != 0 {
		t.Errorf("it had %d checks, and %d a day are counted", checks, s.books.Checks)
	}
	if claims := claimsIn(5*365, 53); claims != 1 {
		t.Errorf("the report brought %d claims", claims)
	}
}

// If a template reads the clock, time alone may make a finding pay. That is looked into no more often than the watch checks.
func TestAnEndedPolicyIsReviewedEverMoreRarely(t *testing.T) {
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", closure+"too_early_if: asked < answer.began + duration('48h')\n"))
	s.create("p", `"watch":{"every":"24h"},"cover":{"until":`+in(2*day)+`}`)
	s.pass(4 * day)
	s.watchFor(1, steady(10))
	s.pass(365 * day)
	s.watchFor(1, steady(10))
	wakes := 0
	for end := s.now.Unix + (30 * day).Milliseconds(); s.books.NextDue < end; wakes++ {
		s.pass(time.Duration(s.books.NextDue-s.now.Unix) * time.Millisecond)
	}
	if w := s.books.WatchOf(s.books.Contract("p")); w.Finding == nil || wakes > 3 {
		t.Errorf("a year after its cover, it was looked at %d times in a month, for the finding %s", wakes, w.Finding)
	}
}

// The award has a waiting period, which ends when the watch has slowed to a check in four or eight days.
func TestASlowedWatchStillClaimsWhatTimeBrings(t *testing.T) {
	s := bareStage(t)
	waiting := strings.Replace(closure, "award: '", `award: 'asked < answer.began + duration("2400h") ? 0 : `, 1)
	s.want(taken, s.request("insurer", record.Publish, "", waiting))
	s.create("p", `"watch":{"every":"24h"},"cover":{"until":`+in(2*day)+`}`)
	s.pass(4 * day)
	for days := 4; days < 112; days++ {
		if _, claims := s.watchFor(1, steady(60)); len(claims) > 0 {
			return
		}
		s.pass(day)
	}
	t.Error("ten days after the waiting period, there is no claim")
}

func book(n, places int, more string) string {
	list := make([]string, n)
	for i := range list {
		list[i] = fmt.Sprintf(`{"id":"p%d","params":{"place":"port-%d"}%s}`, i, i%places, more)
	}
	return "[" + strings.Join(list, ",") + "]"
}

func TestAScheduleThatWouldFloodTheNetworkIsRefused(t *testing.T) {
	s := newStage(t)
	s.want(accounts.Invalid, s.request("insurer", record.Create, "closure", book(600, 600, `,"watch":{"every":"5s"}`)))
	if s.charged() != 0 {
		t.Error("some were made")
	}
	s.want(taken, s.request("insurer", record.Create, "closure", book(600, 6, `,"watch":{"every":"5s"}`)))
}

func TestOneRequestAsksEveryPolicyOnASubject(t *testing.T) {
	s := newStage(t)
	policies := strings.SplitAfter(strings.Trim(book(3000, 2, ""), "[]"), "}},")
	for i := 0; i < len(policies); i += 1000 {
		s.want(taken, s.request("insurer", record.Create, "closure", "["+strings.TrimSuffix(strings.Join(policies[i:i+1000], ""), ",")+"]"))
	}
	s.want(taken, s.request("stranger", record.Create, "closure", `[{"id":"theirs","params":{"place":"port-0"}}]`))
	s.want(accounts.Forbidden, s.request("stranger", record.AskAll, "p0", "{}"))
	s.want(accounts.Invalid, s.request("insurer", record.AskAll, "p0", `{"incident":7}`))
	all := s.request("insurer", record.AskAll, "p0", `{"incident":"storm"}`)
	for range 10 {
		s.want(taken, all)
	}
	asked := s.drain()
	if sweep := s.books.Sweep("insurer", all.Key); len(asked) != 1500 || !sweep.Done || sweep.Asked != 1500 {
		t.Fatalf("%d were asked, and the sweep is %+v", len(asked), sweep)
	}
	if ask := s.asked[record.QuestionFor("insurer", all.Key+"/p2")]; ask == nil || ask.Contract != "p2" {
		t.Errorf("its question on p2 is %+v", ask)
	}
}

func TestASweepAsksAPolicyWhoseKeyWasUsedForAnotherQuestion(t *testing.T) {
	s := newStage(t)
	s.create("a", "")
	s.create("b", "")
	all, earlier := s.request("insurer", record.AskAll, "a", `{"incident":"storm"}`), s.request("insurer", record.Ask, "a", "{}")
	earlier.Key = all.Key + "/b"
	earlier.Sign(network, keyOf("insurer"))
	s.want(taken, earlier)
	s.drain()
	s.want(taken, all)
	s.pass(time.Second)
	asked := s.drain()
	if sweep := s.books.Sweep("insurer", all.Key); len(asked) != 2 || asked[1].Contract != "b" || !sweep.Done || sweep.Asked != 2 {
		t.Fatalf("%d were asked, and the sweep is %+v", len(asked), sweep)
	}
}

var spannedClosure = strings.NewReplacer("within: 72h}", "within: 72h, from: from, before: before}",
	"\nargs:\n", "\nargs:\n  from: {type: time, default: '1970-01-01T00:00:00Z'}\n  before: {type: time, default: '9999-01-01T00:00:00Z'}\n").Replace(closure)

// The finding is worth nothing under any period, so no claim is opened. It is ruled on under each all the same.
func TestALookBehindIsPaidForByThePeriod(t *testing.T) {
	owed := func(periods int) time.Duration {
		s := bareStage(t)
		s.want(taken, s.request("insurer", record.Publish, "", spannedClosure))
		s.create("p", everyMinute)
		for i := range periods {
			s.want(taken, s.request("insurer", record.Amend, "p", fmt.Sprintf(`{"from":%s,"params":{"payout":%d}}`, in(time.Duration(1+i)*time.Minute), i)))
		}
		s.pass(4 * day)
		s.wantClaims("", 2, steady(10))
		s.want(taken, s.request("insurer", record.Amend, "p", `{"params":{"payout":1000}}`))
		s.pass(time.Second)
		return s.books.Accounts["insurer"].Asking - s.now.Clock
	}
	if few, many := owed(1), owed(200); many < few+4*time.Millisecond {
		t.Errorf("the owner owes %v for a look behind one period, and %v for 200", few, many)
	}
}

// The finding wavers about the threshold. Under it, it may hide a closure under the policy's earlier terms.
func TestLooksBehindDoNotRenewACloseCallsLuck(t *testing.T) {
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", spannedClosure))
	s.create("p", everyMinute+`,"params":{"place":"kessa","threshold":10}`)
	s.want(taken, s.request("insurer", record.Amend, "p", `{"from":`+in(time.Hour)+`,"params":{"threshold":48}}`))
	s.pass(4 * day)
	hours, calls := 49.0, 0
	for range 24 * 60 {
		_, claims := s.watchFor(1, steady(hours))
		for _, claim := range claims {
			if s.settle(claim, day, 47); string(claim.Args) == "{}" {
				calls++
			}
			hours = 96 - hours
		}
	}
	if calls < 2 || calls > 7 {
		t.Errorf("the close call was claimed %d times in a day", calls)
	}
}

// Every check finds just over the threshold, and every claim just under it.
func TestAWatchLooksPastACloseCallAndStillRests(t *testing.T) {
	s := bareStage(t)
	s.want(taken, s.request("insurer", record.Publish, "", spannedClosure))
	s.create("p", everyMinute)
	s.pass(4 * day)
	calls, others := 0, 0
	for range 24 * 60 {
		_, claims := s.watchFor(1, steady(48.1))
		for _, claim := range claims {
			var span struct{ From, Before time.Time }
			_ = json.Unmarshal(claim.Args, &span)
			if began := dawn.Add(day); span.Before.IsZero() || !began.Before(span.From) && began.Before(span.Before) {
				calls++
			} else {
				others++
			}
			s.settle(claim, day, 47.9)
		}
	}
	if calls > 7 || others == 0 || others > 4*calls {
		t.Errorf("in a day the close call was claimed %d times, and the rest of the cover %d", calls, others)
	}
}
