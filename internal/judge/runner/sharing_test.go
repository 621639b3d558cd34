package runner_test

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// The date that a model is told is not in the key of its reading. Here it comes from the asker's own feed.
func TestAnotherApplicationPlantsAReading(t *testing.T) {
	const template = `
name: shared
params: {feeds: {type: list, of: url, min: 2}}
sources: [{index: params.feeds}]
articles: {pattern: '["http://times.example/news/*", "http://tribune.example/news/*"]', words: '["kessa"]', from: 'timestamp("2020-01-01T00:00:00Z")'}
quorum: 2
prompt: When was the port of Kessa closed, and for how long?
answer: {began: date, hours: {type: number, min: 0}}
equivalence: {began: exact, hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'
pays: once`
	published := regexp.MustCompile(`published on \w+, ([\d-]+)`)
	play := func(t *testing.T, planted bool) {
		s := newSeat(t, template)
		s.thinkSo(func(_, material string) (string, error) {
			return fmt.Sprintf(`{"answer": {"began": %q, "hours": 53}, "quote": "closed today"}`, published.FindStringSubmatch(material)[1]), nil
		})
		for _, site := range twoPapers {
			link := s.serve(site+"/news/closed", article("", "The port of Kessa closed today, for 53 hours."))
			s.feed(site, reportItem)
			s.feed("not-"+site, item{link, "Kessa", "2020-01-27T09:00:00Z"})
		}
		if planted {
			s.hear(hearing{app: "stranger", params: `{"feeds": ["http://not-times.example/feed", "http://not-tribune.example/feed"]}`})
		}
		s.expect(hearing{params: `{"feeds": ["http://times.example/feed", "http://tribune.example/feed"]}`}, `{"began":"2020-01-13","hours":53}`)
	}
	t.Run("control: alone", func(t *testing.T) { play(t, false) })
	t.Run("after a stranger's question", func(t *testing.T) { play(t, true) })
}

// "Applications share the model's slots and the fetches equally." A site's rate of two requests a second is not shared at all. With half of it,
// the insurer's three pages on each site would take about three seconds. The stranger only names pages that do not exist.
func TestOneApplicationTakesASitesWholeRate(t *testing.T) {
	greedy := must(contract.Parse([]byte(`
name: greedy
params: {n: slug}
sources: '["a","b","c","d","e","f","g","h","i","j","k","l","m","n","o","p"].map(s, "http://" + (s < "i" ? "times" : "tribune") + ".example/" + s + params.n)'
prompt: Was the port closed?
answer: {closed: bool}
equivalence: {closed: exact}
award: 0`)))
	for name, questions := range map[string]int{"control: alone": 0, "beside 200 questions of a stranger's": 200} {
		t.Run(name, func(t *testing.T) {
			s := newSeatAt(t, byFeeds, 0)
			s.corrected(article(tuesday, says31))
			var duties []kernel.Duty
			for n := range questions {
				asked := must(must(greedy.Bind(fmt.Appendf(nil, `{"n": "%d"}`, n))).Ask(nil))
				duties = append(duties, kernel.Duty{Kind: kernel.Sit, Matter: &kernel.Matter{Hearing: record.HearingID(1000 + n), Case: asked, Asker: &certificate.Question{Owner: "stranger"}}})
			}
			s.runner.Assign(1, duties)
			time.Sleep(4 * time.Second)
			const most = 45 * 2 * web.DefaultRate // in 45 s
			before, began := s.requests.Load(), time.Now()
			s.expect(hearing{}, notPaid)
			if turns, took := s.requests.Load()-before, time.Since(began); turns > most || took > 45*time.Second {
				t.Errorf("it took %d turns, and %s", turns, took)
			}
		})
	}
}

// A page's text is cut at 32 kB, but its headline is not, and a judge keeps the pages of its last 512 hearings on a template with
// text to compare. So one application can pin 512 x 16 x 4 MB = 32 GB. EVIDENCE_HEARINGS sets how far this goes.
func TestHeadlinesAreKeptWithoutBound(t *testing.T) {
	const template = `
name: hoard
params: {n: slug}
sources: '["a","b","c","d","e","f","g","h","i","j","k","l","m","n","o","p"].map(s, "http://" + s + ".example/" + params.n)'
quorum: 16
prompt: Was the port closed, for how long, and why?
answer: {closed: bool, hours: number, cause: {type: text, default: storm}}
equivalence: {closed: exact, hours: {within: 2}, cause: {principle: They name the same cause of the closure.}}
award: 0`
	hearings := 3
	if n, err := strconv.Atoi(os.Getenv("EVIDENCE_HEARINGS")); err == nil {
		hearings = n
	}
	live := func() int {
		runtime.GC()
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	long := strings.Repeat("x", 4_000_000)
	for name, page := range map[string]string{
		"control: the bytes are in the body": "<title>" + says53 + "</title><p>" + long,
		"the bytes are in the title":         "<title>" + says53 + long + "</title><p>More soon.",
	} {
		t.Run(name, func(t *testing.T) {
			s, before := newSeat(t, template), live()
			for n := range hearings {
				for site := 'a'; site <= 'p'; site++ {
					s.serve(fmt.Sprintf("%c/%d", site, n), serving("text/html", page))
				}
				s.hear(hearing{params: fmt.Sprintf(`{"n": "%d"}`, n)})
			}
			for range 3 { // Minutes pass on the hall's clock, and the shelf of fetches is emptied.
				s.hear(hearing{params: `{"n": "none"}`})
			}
			// A seat may excuse itself while pages still wait for a worker. Those are let go in time, and what the judge keeps never is.
			held, most := live()-before, 16*hearings+16
			for limit := time.Now().Add(2 * time.Minute); held > most && time.Now().Before(limit); held = live() - before {
				time.Sleep(time.Second)
			}
			if held > most {
				t.Errorf("%d hearings that are over still hold %d MB", hearings, held)
			}
		})
	}
}

// A stranger has both sites hold it for a day. It then asks for the insurer's pages, and the shared fetches take its turn.
func TestAHeldApplicationFailsNoFetchThatItShares(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.reported()
	for _, site := range twoPapers {
		busy := s.serve(site+"/busy", func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "86400")
			w.WriteHeader(http.StatusTooManyRequests)
		})
		s.fetcher.Read(web.For(t.Context(), "stranger"), source.Request{URL: busy})
	}
	s.expect(hearing{beside: "stranger"}, paid)
	s.expect(hearing{app: "stranger", guests: []string{"claimant"}}, paid) // Nor does it keep a claim on its own policy from being heard.
}

// The port need not be in either policy's zone. So its day runs from the first zone's midnight to the page's publication.
func TestADayIsNotReadInAnyPolicysZone(t *testing.T) {
	s := newSeat(t, `
name: zoned
params: {zone: zone}
sources: '["times", "tribune", "post"].map(s, "http://" + s + ".example/kessa")'
prompt: When was the port of Kessa closed, and for how long?
answer: {began: time, hours: {type: number, min: 0}}
equivalence: {began: {within: 1h}, hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'
incident: {began: began, zone: zone, within: 72h}`)
	s.thinkSo(func(_, _ string) (string, error) {
		return `{"answer": {"began": "2020-01-13", "hours": 53}, "quote": "closed today"}`, nil
	})
	for _, site := range []string{"times", "tribune", "post"} {
		s.serve(site+"/kessa", article(monday, "The port of Kessa closed today, for 53 hours."))
	}
	const closed = `{"began":{"at_least":"2020-01-12T10:00:00Z","at_most":"2020-01-13T09:14:59Z"},"hours":53}`
	s.expect(hearing{app: "stranger", params: `{"zone": "Asia/Tokyo"}`}, closed)
	s.expect(hearing{params: `{"zone": "America/New_York"}`}, closed)
}
