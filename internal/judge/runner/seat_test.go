package runner_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web"
)

const answerForm = `
prompt: Was the port of Kessa closed to shipping, and for how many hours in all?
answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}
equivalence: {closed: exact, hours: {within: 2}}
deadline: {at: 'timestamp("2020-02-01T00:00:00Z")', answer: {closed: false, hours: 0}}
award: 'answer.closed && answer.hours > 48.0 ? 100 : 0'
pays: once
`

// byFeeds is examples/port_reports.yaml in small: any two of three papers, found through their feeds.
const byFeeds = `
name: feeds
sources:
  - index: '["times", "tribune", "post"].map(s, "http://" + s + ".example/feed")'
articles: {pattern: '"/news/*"', words: '["kessa"]', prefer: '["clos", "shut", "reopen"]', from: 'timestamp("2020-01-10T00:00:00Z")'}
quorum: 2` + answerForm

// declaring returns byFeeds with one more key for its sources.
func declaring(line string) string {
	return strings.Replace(byFeeds, "articles:", "    "+line+"\narticles:", 1)
}

var byFeedsDates = declaring("date: feed")

// byPages is examples/port_closure.yaml in small.
const byPages = `
name: pages
sources: '["times", "tribune", "post"].map(s, "http://" + s + ".example/kessa")'` + answerForm

// byPrimary has the harbour's own status page before the papers.
const byPrimary = `
name: primary
sources: '["maritime", "times", "tribune"].map(s, "http://" + s + ".example/kessa")'
primary: '"http://maritime.example"'
articles: {pattern: '"/news/*"', from: 'timestamp("2020-01-10T00:00:00Z")'}` + answerForm

const (
	paid     = `{"closed":true,"hours":53}`
	notPaid  = `{"closed":true,"hours":31}`
	nothing  = `{"inconclusive":"nothing_reported"}` // After the deadline this is the template's final "no".
	conflict = `{"inconclusive":"sources_conflict"}` // or their figures lie across the threshold. Neither pays nor denies anything.
	waits    = "no vote"                             // The seat excused itself, or is still waiting.

	monday, tuesday = "2020-01-13T09:00:00Z", "2020-01-14T09:00:00Z"
	says53, says31  = "The port of Kessa was closed for 53 hours.", "Correction: the port of Kessa was closed for 31 hours."
)

var twoPapers = []string{"times", "tribune"}

// A seat is one honest seat, whole: the real judge, runner, fetcher and reader. Its web is a proxy on the loopback, and
// its model never errs. So whatever it gets wrong here, every honest validator gets wrong alike.
type seat struct {
	t        *testing.T
	template *contract.Template
	runner   *runner.Runner
	fetcher  *web.Fetcher
	sent     chan record.Records
	hearings record.HearingID
	gaps     []record.Gap  // that went with its last vote or excuse
	articles []string      // that its last excuse named
	vote     contract.Vote // its last,
	counted  string        // and what that comes to without the links that it lacks
	notebook *runner.Notebook
	requests atomic.Int64 // that its sites have had

	mu     sync.Mutex
	routes map[string]http.HandlerFunc // by host and path, such as times.example/feed
	think  func(page, material string) (string, error)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newSeat(t *testing.T, template string) *seat { return newSeatAt(t, template, 1e6) }

// newSeatAt takes the operator's rate for a site, or 0 for the default.
func newSeatAt(t *testing.T, template string, rate float64) *seat {
	s := &seat{
		t: t, template: must(contract.Parse([]byte(template))), sent: make(chan record.Records, 1<<14),
		routes: map[string]http.HandlerFunc{}, think: readTruly,
	}
	proxy := httptest.NewServer(s)
	s.fetcher = must(web.New(web.Config{Proxy: proxy.URL, Rate: rate}))
	s.notebook = runner.NewNotebook(t.TempDir(), 4, slog.New(slog.DiscardHandler))
	s.runner = runner.New(judge.Config{Slots: 16}, s.fetcher, s, s.notebook, func(r record.Records) { s.sent <- r })
	ctx, stop := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() { s.runner.Run(ctx); close(stopped) }()
	t.Cleanup(func() { stop(); <-stopped; s.fetcher.Close(); proxy.Close() })
	for _, site := range []string{"times", "tribune", "post"} {
		s.feed(site)
	}
	return s
}

// ServeHTTP gives every name in Punycode the pages of "xn--", as if one stranger had registered them all.
func (s *seat) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.requests.Add(1)
	host := r.Host
	if strings.HasPrefix(host, "xn--") {
		host = "xn--.example"
	}
	s.mu.Lock()
	handle := s.routes[host+r.URL.Path]
	s.mu.Unlock()
	if handle == nil {
		handle = http.NotFound
	}
	handle(w, r)
}

// serve sets the page at an address such as times/news/closed, and returns its URL.
func (s *seat) serve(address string, handle http.HandlerFunc) string {
	address = strings.Replace(address, "/", ".example/", 1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.routes[address] = handle
	return "http://" + address
}

func serving(contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		io.WriteString(w, body)
	}
}

func down(w http.ResponseWriter, _ *http.Request) { http.Error(w, "down", http.StatusBadGateway) }

func redirect(to string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, to, http.StatusFound) }
}

const filler = `<p>The harbour is the largest on this coast, and handles most of the grain and timber that the region sells abroad.</p>
<p>Shipping agents said that they were watching the weather, and would tell their customers as soon as they knew more.</p>
<p>The harbour master thanked the pilots and the crews of the tugs for their work during a difficult week.</p>`

func markup(published, says string) string {
	if published != "" {
		published = `<meta property="article:published_time" content="` + published + `">`
	}
	return `<!doctype html><html><head><title>News from the port of Kessa</title>` + published +
		`</head><body><article><h1>News from the port of Kessa</h1><p>` + says + `</p>` + filler + `</article></body></html>`
}

func article(published, says string) http.HandlerFunc {
	return serving("text/html", markup(published, says))
}

type item struct{ link, title, date string }

func rss(head string, items ...item) http.HandlerFunc {
	body := `<rss version="2.0" xmlns:atom="http://www.w3.org/2005/Atom"><channel><title>News</title>` + head
	for _, i := range items {
		body += fmt.Sprintf("<item><title>%s</title><link>%s</link><pubDate>%s</pubDate></item>", i.title, i.link, i.date)
	}
	return serving("application/rss+xml", body+"</channel></rss>")
}

// feed has a site list some items, and one of other news from before the template's dates.
func (s *seat) feed(site string, items ...item) {
	s.serve(site+"/feed", rss("", append(items, item{"/news/budget", "The budget", "2020-01-02T09:00:00Z"})...))
}

var (
	reportItem     = item{"/news/closed", "Kessa closed by storm", monday}
	correctionItem = item{"/news/correction", "Kessa closure was shorter", tuesday}
)

// reported has two papers say 53 hours on Monday. It returns the addresses of those reports.
func (s *seat) reported() (links []string) {
	for _, site := range twoPapers {
		links = append(links, s.serve(site+"/news/closed", article(monday, says53)))
		s.feed(site, reportItem)
	}
	return links
}

// corrected has the same two then list a correction on Tuesday, which is served so.
func (s *seat) corrected(correction http.HandlerFunc) (links []string) {
	links = s.reported()
	for _, site := range twoPapers {
		s.serve(site+"/news/correction", correction)
		s.feed(site, correctionItem, reportItem)
	}
	return links
}

var (
	pageInPrompt   = regexp.MustCompile(`(?s)<page-\w+>\n(.*)</page-`)
	correctionForm = regexp.MustCompile(`Correction: .*? (closed for (more than \d+|\d+) hours)`)
	reportForm     = regexp.MustCompile(`(closed for (more than \d+|\d+) hours)`)
)

// readTruly is a model that is always right, and prefers a page's correction to the rest of it.
func readTruly(page, _ string) (string, error) {
	if strings.Contains(page, "was never closed") {
		return `{"answer": {"closed": false, "hours": 0}, "quote": "was never closed"}`, nil
	}
	if strings.Contains(page, "We have withdrawn") {
		return `{"answer": "disputed", "quote": "We have withdrawn"}`, nil
	}
	if strings.Contains(page, "So far") {
		return `{"answer": {"closed": true, "hours": "at least 20"}, "quote": "closed for 20 hours"}`, nil
	}
	if strings.Contains(page, "Palaamme pian") {
		return `{"answer": "site_error", "quote": ""}`, nil
	}
	for _, form := range []*regexp.Regexp{correctionForm, reportForm} {
		if m := form.FindStringSubmatch(page); m != nil {
			return fmt.Sprintf(`{"answer": {"closed": true, "hours": %q}, "quote": %q}`, m[2], m[1]), nil
		}
	}
	return `{"answer": "not_reported", "quote": ""}`, nil
}

func (s *seat) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	page := pageInPrompt.FindStringSubmatch(r.Material)
	if page == nil {
		return model.Reply{Text: fmt.Sprintf(`{"answer": %t}`, !strings.Contains(r.Material, "after all"))}, nil
	}
	s.mu.Lock()
	think := s.think
	s.mu.Unlock()
	text, err := think(page[1], r.Material)
	return model.Reply{Text: text}, err
}

func (s *seat) thinkSo(think func(page, material string) (string, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.think = think
}

type hearing struct {
	links, relied   []string
	rumoured        []string       // those that no party gave
	read            record.Sources // by earlier hearings
	params, app     string
	beside          string   // another application, which has asked the same just before
	guests          []string // other applications, which wait on this hearing
	appeal, thrifty bool
	late            bool // the appeal has waited for its links as long as it may
	retried         bool // it was called half a minute ago
	tooEarly        bool // that is the answer under appeal
}

// hear calls the seat to a hearing, and returns what its vote comes to.
func (s *seat) hear(h hearing) string {
	s.hearings++
	id, clock := s.hearings, time.Duration(s.hearings)*time.Minute
	terms := must(s.template.Bind([]byte(cmp.Or(h.params, "{}"))))
	m := &kernel.Matter{
		Hearing: id, Case: must(terms.Ask([]byte("{}"))).WithLinks(h.links), Called: clock, Appeal: h.appeal, Thrifty: h.thrifty,
		Draw:  certificate.Draw{Number: id},
		Asker: &certificate.Question{Owner: cmp.Or(h.app, "insurer"), Limits: certificate.Limits{Patience: time.Hour}},
	}
	if h.appeal {
		m.Stage, m.LinksDue, m.Relied, m.Read, m.TooEarly = 1, clock+time.Hour, h.relied, h.read, h.tooEarly
		m.Rumoured = h.rumoured
	}
	m.Called -= 15 * time.Second // These seats run in real time, and need not wait for sites that conflict.
	if h.retried {
		m.Called = clock - 30*time.Second
	}
	if h.late {
		m.LinksDue = clock
	}
	duties := []kernel.Duty{{Kind: kernel.Sit, Matter: m, Guests: h.guests}}
	if h.beside != "" {
		other := &kernel.Matter{Hearing: 1000 + id, Case: m.Case, Called: clock, Asker: &certificate.Question{Owner: h.beside, Limits: m.Asker.Limits}}
		duties = append([]kernel.Duty{{Kind: kernel.Sit, Matter: other}}, duties...)
	}
	s.runner.Assign(clock, duties)
	defer s.runner.Assign(clock, []kernel.Duty{{Kind: kernel.Release, Matter: m}})
	for limit := time.After(90 * time.Second); ; {
		select {
		case r := <-s.sent:
			for _, c := range r.Commits {
				if c.Hearing == id {
					s.vote = must(s.template.UnpackVote(runner.Opened(c, m.Voter(0))))
					s.gaps = s.notebook.Find(id, c.Commitment()).Gaps
					return s.count(m.Case, h)
				}
			}
			for _, e := range r.Excuses {
				if e.Hearing == id && e.Trouble != record.Slow {
					s.gaps, s.articles = e.Gaps, nil
					for _, name := range e.Articles {
						s.articles = append(s.articles, record.ParseArticleName(name).Address)
					}
					return waits
				}
			}
			for _, health := range r.Health {
				if health.Trouble != record.Well {
					return waits
				}
			}
		case <-limit:
			s.t.Fatal("the seat neither voted nor excused itself in 90 s")
		}
	}
}

// count rules on the seat's vote. Like the hall, it waits a while for a link that could change the ruling.
func (s *seat) count(c *contract.Case, h hearing) string {
	s.counted = ruling(c, s.vote)
	hasWaited := h.retried && s.vote.Without() == contract.LinkMissing
	if !h.late && !hasWaited && s.vote.Without() != contract.NoLink && !c.Event(s.vote.LinksUnheard(contract.LinkMissing), true).Settled {
		return waits
	}
	return s.counted
}

func ruling(c *contract.Case, vote contract.Vote) string {
	ruled := must(c.RuleVote(vote, nil, true))
	switch {
	case ruled.Waits:
		return waits
	case ruled.Answer.Inconclusive() == "" && ruled.Ruling.Award == 0 && ruled.Ruling.High > 0:
		return conflict
	}
	return ruled.Shown.String()
}

// expect fails unless the seat's vote is one of those given.
func (s *seat) expect(h hearing, right ...string) {
	s.t.Helper()
	got := s.hear(h)
	for _, want := range right {
		if got == want {
			return
		}
	}
	s.t.Errorf("the seat's vote: %s; want %s", got, strings.Join(right, " or "))
}
