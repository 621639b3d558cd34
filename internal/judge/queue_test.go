package judge_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func busyStage() *stage { return newStage(string(must(os.ReadFile("testdata/three.yaml"))), 100_000) }

func (s *stage) seat(app, place string) {
	m := s.matter(command{args: []datadriven.CmdArg{
		{Key: fmt.Sprint("h", len(s.matters)+1)}, {Key: "app", Vals: []string{app}}, {Key: "place", Vals: []string{place}},
	}})
	s.matters[m.Hearing], s.duties = m, append(s.duties, kernel.Duty{Kind: kernel.Sit, Matter: m})
}

// flood gives the judge so many of an application's questions, each about another
// place, and returns the fetches that it begins. They hang until they are ended.
func (s *stage) flood(app string, n int) []*judge.Fetch {
	for i := range n {
		s.seat(app, fmt.Sprint(app, "-", i))
	}
	return s.begin()
}

func (s *stage) begin() []*judge.Fetch {
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	s.duties = nil
	return s.judge.Ready().Fetches
}

func (s *stage) timeOut(fetches []*judge.Fetch) {
	for _, f := range fetches {
		s.judge.OnFetched(s.now(), f, new(source.Failed(f.URL, source.Unreachable, "")))
	}
}

func count(fetches []*judge.Fetch, app string) (n int) {
	for _, f := range fetches {
		if strings.Contains(f.URL, app) {
			n++
		}
	}
	return n
}

func TestSitesThatHangHoldUpOnlyTheirOwnApplication(t *testing.T) {
	s := busyStage()
	hanging := s.flood("hog", 1000)
	if len(hanging) > 1024 {
		t.Errorf("alone, an application has %d fetches in flight", len(hanging))
	}
	if got := s.flood("modest", 10); count(got, "modest") != 30 || len(got) != 30 {
		t.Errorf("behind a flood, %d fetches begin, and %d of another's 30", len(got), count(got, "modest"))
	}
	s.seat("hog", "shared")
	s.seat("modest", "shared")
	if len(s.begin()) != 3 {
		t.Error("a shared page waits in the flood's line")
	}

	// When both flood, they come to have as many in flight as each other.
	inFlight := s.flood("rival", 1000)
	s.timeOut(hanging)
	inFlight = append(inFlight, s.begin()...)
	if hog, rival := count(inFlight, "hog"), count(inFlight, "rival"); hog < 500 || max(hog-rival, rival-hog) > 1 {
		t.Errorf("one flood has %d fetches in flight, and the other %d", hog, rival)
	}
}

// A payer's older hearings take all of its turns at a site, and perhaps all of its fetches. Other
// applications wait on its newest hearing: from the start, or only once the seat is at work.
func TestAPayersOlderWorkHoldsUpNoGuestOfItsHearing(t *testing.T) {
	for _, older := range []int{10, 1000} {
		for _, joinsLater := range []bool{false, true} {
			s := busyStage()
			inFlight := s.flood("payer", older)
			s.seat("payer", "claimed")
			sit := s.duties[0]
			sit.Asker.Asked.Clock++
			if joinsLater {
				inFlight = append(inFlight, s.begin()...)
			}
			sit.Guests = []string{"accomplice", "claimant"}
			s.duties = []kernel.Duty{sit}
			sent := map[string]bool{}
			for range 4 {
				noTurn := append(inFlight, s.begin()...)
				for _, f := range noTurn {
					if f.For() == "claimant" {
						sent[f.URL] = true
					}
					page := source.Failed(f.URL, source.AskedToWait, "")
					page.RetryAt, page.NoTurn = s.now(), true
					s.judge.OnFetched(s.now(), f, new(page))
				}
				s.judge.OnTick(s.now())
				inFlight = nil
			}
			if len(sent) != 3 {
				t.Errorf("behind %d hearings, %d of 3 pages were asked for in the claimant's name (it joined later: %v)", older, len(sent), joinsLater)
			}
		}
	}
}

// A fetch that a site puts off is tried in each guest's name, and the whole judge waits while it is passed on.
func TestPassingAFetchOnCostsNoMoreThanItsGuests(t *testing.T) {
	quickestTry := func(guests int) time.Duration {
		s := busyStage()
		s.seat("payer", "claimed")
		for i := range guests {
			s.duties[0].Guests = append(s.duties[0].Guests, fmt.Sprint("guest-", i))
		}
		quickest, fetches := time.Hour, s.begin()
		tries := 3000 / guests // in each sample, so that both do as much work
		for range 20 {
			took := known.CPU(func() {
				for range tries {
					for _, f := range fetches {
						page := source.Failed(f.URL, source.AskedToWait, "")
						page.RetryAt = s.now().Add(time.Second)
						s.judge.OnFetched(s.now(), f, new(page))
					}
					fetches = s.begin()
				}
			})
			quickest = min(quickest, took/time.Duration(tries))
		}
		return quickest
	}
	if few, many := quickestTry(300), quickestTry(3000); many > 30*few {
		t.Errorf("one try takes %v with 300 guests, and %v with ten times as many", few, many)
	}
}

// Sites that hang would otherwise build a queue that outlives its questions.
func TestFetchesThatNobodyWantsAreNeverMade(t *testing.T) {
	s := busyStage()
	hanging := s.flood("hog", 1000)
	for _, m := range s.matters {
		s.duties = append(s.duties, kernel.Duty{Kind: kernel.Release, Matter: m})
	}
	s.begin()
	s.timeOut(hanging)
	if n := count(s.begin(), "hog"); n > 0 {
		t.Errorf("%d fetches begin for hearings that are over", n)
	}
}

func TestDroppedTasksFetchNothing(t *testing.T) {
	s := busyStage()
	hanging := s.flood("hog", 1000)
	s.judge.DropTasks()
	s.timeOut(hanging)
	if n := count(s.begin(), "hog"); n > 0 {
		t.Errorf("%d fetches begin for tasks that were dropped", n)
	}
	if count(s.flood("hog", 1000), "hog") == 0 {
		t.Error("no fetch begins for the tasks that follow")
	}
}

// ask seats the judge on so many hearings of one application, each about another place. Appeals are of claims long past.
func (s *stage) ask(t *testing.T, kind string, n int) {
	for range n {
		h := len(s.matters) + 1
		line := fmt.Sprintf("sit h%d place=%s-%d", h, kind, h)
		if kind == "appeal" {
			line += " appeal ago=50s"
		}
		for _, site := range []string{"a", "b", "c"} {
			address := fmt.Sprintf("%s/%s-%d", site, kind, h)
			s.pages[address] = pageOf(address, "53")
		}
		verb, args, _ := datadriven.ParseLine(line)
		s.run(t, command{verb, args})
	}
}

func (s *stage) slotsOf(kind string) (n int) {
	for _, calls := range s.calls {
		for _, c := range calls {
			if strings.Contains(c.Page.URL, kind) {
				n++
			}
		}
	}
	return n
}

func TestAFloodOfAppealsStarvesNobody(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 10)
	s.ask(t, "appeal", 200)
	s.advance(2500 * time.Millisecond)
	if got := s.slotsOf("appeal"); got != 10 {
		t.Errorf("with no other work, appeals hold %d of 10 slots", got)
	}

	s.ask(t, "question", 200)
	s.advance(2 * latency)
	for range 5 {
		if questions, appeals := s.slotsOf("question"), s.slotsOf("appeal"); questions+appeals != 10 || questions < 6 || appeals < 1 {
			t.Errorf("new questions hold %d slots, and appeals %d", questions, appeals)
		}
		s.advance(latency)
	}
}

// After an outage, the questions that waited are older than any appeal. Even a single slot is shared.
func TestABacklogOfOlderQuestionsStarvesNoAppeal(t *testing.T) {
	s := newStage(string(must(os.ReadFile("testdata/three.yaml"))), 1)
	s.ask(t, "question", 200)
	s.advance(time.Minute)
	s.ask(t, "appeal", 1)
	s.advance(10 * latency)
	if !strings.Contains(s.out.String(), "h201 commits") {
		t.Error("the appeal still waits")
	}
}

// The insurer must wait a second, as for the operator's rate. The stranger, in whose name the fetch is tried next, is held for a day.
func TestAnothersLongHoldFailsNoFetchThatNeedOnlyRest(t *testing.T) {
	s := busyStage()
	s.seat("insurer", "shared")
	s.seat("stranger", "shared")
	waits := map[string]time.Duration{"insurer": time.Second, "stranger": 24 * time.Hour}
	for fetches := s.begin(); len(fetches) > 0; fetches = s.begin() {
		for _, f := range fetches {
			page := source.Failed(f.URL, source.AskedToWait, "")
			page.RetryAt = s.now().Add(waits[f.For()])
			s.judge.OnFetched(s.now(), f, new(page))
		}
	}
	s.judge.OnTick(s.now().Add(time.Second))
	if again := s.judge.Ready().Fetches; len(again) != 3 {
		t.Errorf("after the insurer's wait, %d of its 3 pages are fetched again", len(again))
	}
}

// The stranger's own documents use up its share of the workers, so a page that is fetched in its name finds none.
func TestAnothersWantOfWorkersFailsNoFetchThatItShares(t *testing.T) {
	for name, insurers := range map[string]time.Duration{"the insurer may go at once": 0, "the insurer must wait a second": time.Second} {
		s := busyStage()
		s.seat("stranger", "shared")
		s.seat("insurer", "shared")
		until, read := s.now().Add(insurers), 0
		for _, now := range []time.Time{s.now(), s.now().Add(time.Second)} {
			s.judge.OnTick(now)
			for fetches := s.begin(); len(fetches) > 0; fetches = s.begin() {
				for _, f := range fetches {
					page := source.Failed(f.URL, source.Busy, "")
					switch {
					case f.For() == "stranger":
					case now.Before(until):
						page.Reason, page.RetryAt = source.AskedToWait, until
					default:
						page, read = source.Page{URL: f.URL, Outcome: source.Read, Text: "53"}, read+1
					}
					s.judge.OnFetched(now, f, new(page))
				}
			}
		}
		if read != 3 {
			t.Errorf("%s: %d of its 3 pages are read", name, read)
		}
	}
}

// A payer's questions hang, and come back for another try. All of them were asked before its holder's claim.
func TestALaterTurnDoesNotPassAHearingThatIsUnderWay(t *testing.T) {
	s := busyStage()
	stamp := func(asked, resumed uint64) {
		for _, d := range s.duties {
			d.Asker.Asked, d.Resumed = certificate.Moment{Height: asked, Clock: time.Duration(asked) * time.Second}, resumed
		}
		s.begin()
	}
	hanging := s.flood("payer", 220)
	s.seat("payer", "real")
	stamp(2, 0)
	for i := range 1000 {
		s.seat("payer", fmt.Sprint("again-", i))
	}
	stamp(1, 3)
	for _, f := range hanging {
		s.judge.OnFetched(s.now(), f, new(source.Failed(f.URL, source.Paywall, "")))
	}
	if got := count(s.begin(), "real"); got != 3 {
		t.Errorf("%d of the claim's 3 fetches begin", got)
	}
}

func TestAFetchNamesTheOldestHearingThatWantsIt(t *testing.T) {
	s := busyStage()
	for _, place := range []string{"kessa", "tarn", "tarn", "kessa"} {
		s.seat("insurer", place)
	}
	fetches := s.begin()
	for _, f := range fetches {
		if f.Oldest != 1 && f.Oldest != 2 || strings.Contains(f.URL, "kessa") != (f.Oldest == 1) {
			t.Errorf("%s is fetched for hearing %d", f.URL, f.Oldest)
		}
	}
	if len(fetches) != 6 {
		t.Errorf("it began %d fetches", len(fetches))
	}
}

// The site holds a stranger for a day. It asks for the page for which the insurer stands in line.
func TestAHeldApplicationTakesNoPlaceInALineFromAnother(t *testing.T) {
	s := busyStage()
	s.seat("stranger", "kessa")
	s.seat("insurer", "kessa")
	s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
	for ; s.clock < 3*time.Minute; s.clock += step {
		s.judge.OnTick(s.now())
		work := s.judge.Ready()
		for _, f := range work.Fetches {
			page := source.Page{URL: f.URL, Reason: source.AskedToWait, NoTurn: true}
			if f.For() == "stranger" {
				page.NoTurn, page.RetryAt = false, s.now().Add(24*time.Hour)
			}
			s.judge.OnFetched(s.now(), f, new(page))
		}
		s.tell(work.Records)
	}
	if said := s.out.String(); strings.Contains(said, "could not be read") || strings.Contains(said, "backlog: 1ms") || !strings.Contains(said, "backlog: 2ms") {
		t.Error(said)
	}
}

// A site that asks for a moment on several pages fills its own line with the retries, so that some of them find no turn.
func TestASiteThatAsksForTimeKeepsNoSeatForEverThoughItHasALine(t *testing.T) {
	for _, applications := range [][]string{{"stranger"}, {"stranger", "accomplice"}} {
		s, tries := busyStage(), map[string]int{}
		for _, app := range applications {
			s.seat(app, "kessa")
		}
		s.judge.OnDuties(s.now(), s.hallClock(), s.duties)
		for ; s.clock < 2*time.Minute; s.clock += step {
			s.judge.OnTick(s.now())
			work := s.judge.Ready()
			for _, f := range work.Fetches {
				tries[f.URL]++
				s.judge.OnFetched(s.now(), f, &source.Page{URL: f.URL, Reason: source.AskedToWait, NoTurn: tries[f.URL]%7 == 0})
			}
			s.tell(work.Records)
		}
		if said := s.out.String(); strings.Count(said, "could not be read") != len(applications) {
			t.Errorf("%s: %s", applications, said)
		}
	}
}
