package hall_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

const courtPatience, courtHold = 3 * time.Minute, 8 * time.Minute

// A court is a hall whose seats are real judges. Its web is a table, and its model reads the last line of a page as JSON.
// Addresses are short, as in a/news/1. It is the 15th of January, and the closure began on the 9th.
type court struct {
	*stage
	judges    []*judge.Judge
	web       map[string]source.Page
	files     map[string]string                               // JSON, which is read as each request asks
	fault     func(v int, address string) (source.Page, bool) // what a validator gets in a page's place
	slow      map[string]time.Duration
	lag       map[int]time.Duration // that each validator's model takes
	modelFail func(judge.Page) error
	isBeside  func(prompt, page string) bool // whether the model finds a page to be on something else
	corrects  string                         // if set, the model finds that a page with this text contradicts any report
	misreads  func(*judge.Call) string       // what it takes a page to say, in place of the page's text
	under     []delivery
	requests  int
}

type delivery struct {
	due time.Time
	do  func()
}

func newCourt(t *testing.T, validators int, changes ...func(*hall.Config)) *court {
	cfg := hall.DefaultConfig(make([]hall.Member, validators))
	noBench(&cfg)
	cfg.AppealWindow, cfg.Patience, cfg.LinkHold = 20*time.Second, courtPatience, courtHold
	for _, change := range changes {
		change(&cfg)
	}
	c := &court{stage: newStage(t, cfg), web: map[string]source.Page{}, slow: map[string]time.Duration{}}
	for v := range validators {
		c.judges = append(c.judges, judge.New(judge.Config{Self: record.Validator(v), Secret: [32]byte{byte(v)}, Slots: 64}))
	}
	c.alone, c.seats = true, c.sitAll
	return c
}

func (c *court) sitAll(effects hall.Effects) {
	under := c.under
	c.under = nil
	for _, d := range under {
		if d.due.After(c.now) {
			c.under = append(c.under, d)
		} else {
			d.do()
		}
	}
	for v, j := range c.judges {
		var duties []kernel.Duty
		for _, d := range effects.Duties {
			if int(d.To) == v {
				duties = append(duties, d)
			}
		}
		j.OnDuties(c.now, effects.Now.Clock, duties)
		j.OnTick(c.now)
		c.work(v, j)
	}
}

func (c *court) work(v int, j *judge.Judge) {
	work := j.Ready()
	for _, f := range work.Fetches {
		c.under = append(c.under, delivery{c.now.Add(c.slow[shortAddress(f.URL)]), func() { j.OnFetched(c.now, f, new(c.serve(v, f.Request))) }})
	}
	for _, call := range work.Calls {
		reply, err := c.think(call)
		c.under = append(c.under, delivery{c.now.Add(c.lag[v]), func() { j.OnAnswered(c.now, call, reply, err) }})
	}
	for _, chore := range work.Chores {
		chore.Do()
		j.OnDone(c.now, chore)
	}
	c.say(0, record.Validator(v), work.Records)
}

func longAddress(short string) string {
	site, path, _ := strings.Cut(short, "/")
	if !strings.Contains(site, ".") {
		site += ".example"
	}
	return "http://" + site + "/" + path
}

func shortAddress(url string) string {
	return strings.Replace(strings.TrimPrefix(url, "http://"), ".example", "", 1)
}

var pageGone, pageDown = source.Page{Outcome: source.Missing}, source.Failed("", source.Unreachable, "")

func (c *court) serve(v int, request source.Request) source.Page {
	url := request.URL
	page, isThere := c.web[shortAddress(url)]
	if body, isFile := c.files[shortAddress(url)]; isFile {
		page = web.Parse(request, []byte(body), "application/json")
	} else if !isThere {
		page = pageGone
	}
	if c.fault != nil {
		if other, isStruck := c.fault(v, shortAddress(url)); isStruck {
			page = other
		}
	}
	if page.URL == "" {
		page.URL = url
	}
	return page
}

func (c *court) think(call *judge.Call) (judge.Reply, error) {
	if c.modelFail != nil && c.modelFail(call.Page) != nil {
		return judge.Reply{}, c.modelFail(call.Page)
	}
	if !call.Reads() {
		return judge.Reply{Yes: c.corrects == "" || !strings.Contains(call.Judgment.Proposed, c.corrects)}, nil
	}
	said := regexp.MustCompile(`\{.*\}`).FindString(call.Page.Text)
	if c.misreads != nil {
		said = cmp.Or(c.misreads(call), said)
	}
	if said == "" || c.isBeside != nil && c.isBeside(call.Prompt, call.Page.Text) {
		return judge.Reply{Answer: contract.NothingReported, Disputed: strings.Contains(call.Page.Text, "We withdraw")}, nil
	}
	if strings.Contains(said, `"vague"`) {
		return vagueReply(call, said), nil
	}
	answer, err := call.Template.ParseAnswer([]byte(said))
	if err != nil {
		return judge.Reply{}, judge.ErrMalformed
	}
	return judge.Reply{Answer: answer, Passage: said}, nil
}

// strike serves another page for a while, at each address that has some text.
func (c *court) strike(part string, instead source.Page, lasts time.Duration) {
	until := c.now.Add(lasts)
	c.fault = func(_ int, address string) (source.Page, bool) {
		return instead, strings.Contains(address, part) && c.now.Before(until)
	}
}

func (c *court) stopModel(lasts time.Duration) {
	until := c.now.Add(lasts)
	c.modelFail = func(judge.Page) error {
		if c.now.Before(until) {
			return errors.New("HTTP 503")
		}
		return nil
	}
}

func january(day int) time.Time { return time.Date(2027, time.January, day, 6, 0, 0, 0, time.UTC) }

const stayedOpen = `{"closed": false, "hours": 0}`

func closedSince(began time.Time, hours any) string {
	return fmt.Sprintf(`{"closed": true, "began": %q, "hours": %v}`, began.Format(time.RFC3339), hours)
}

func closedHours(hours any) string { return closedSince(january(9), hours) }

func (c *court) post(address string, published time.Time, says string) {
	c.web[address] = source.Page{Outcome: source.Read, Headline: "Kessa", Text: "Kessa\n" + says, Stated: source.Span{}.Published(source.Stamp{At: published, HasOffset: true})}
}

// list sets a site's feed, which reaches back to last year.
func (c *court) list(site string, addresses ...string) {
	feed := source.Page{Outcome: source.Read, Rolls: true}
	for _, address := range addresses {
		feed.Entries = append(feed.Entries, source.Entry{URL: longAddress(address), Title: "Kessa", Date: c.web[address].Stated.From.At})
	}
	feed.Entries = append(feed.Entries, source.Entry{URL: longAddress(site + "/news/0"), Title: "The budget", Date: january(-60)})
	c.web[site+"/feed"] = feed
}

func rolledFeed(site string) source.Page {
	return source.Page{Outcome: source.Read, Rolls: true, Entries: []source.Entry{{URL: longAddress(site + "/news/99"), Title: "Apples are dear", Date: january(15)}}}
}

func (c *court) roll(sites string) {
	for site := range strings.FieldsSeq(sites) {
		c.web[site+"/feed"] = rolledFeed(site)
	}
}

// publish has some sites post an article that no feed lists, and returns the addresses.
func (c *court) publish(sites, name string, published time.Time, says string) (addresses []string) {
	for site := range strings.FieldsSeq(sites) {
		addresses = append(addresses, site+"/news/"+name)
		c.post(site+"/news/"+name, published, says)
	}
	return addresses
}

// report has them list one, of the 12th.
func (c *court) report(sites, name, says string) []string {
	addresses := c.publish(sites, name, january(12), says)
	for i, site := range strings.Fields(sites) {
		c.list(site, addresses[i])
	}
	return addresses
}

// board sets the named pages of the sites a, b and so on.
func (c *court) board(says ...string) {
	for i, said := range says {
		c.post(string(rune('a'+i))+"/port/kessa/latest", january(12), said)
	}
}

func exampleText(name string) string {
	return string(must(os.ReadFile("../../examples/" + name + ".yaml")))
}

func addressList(sites, path string) string {
	var quoted []string
	for site := range strings.FieldsSeq(sites) {
		quoted = append(quoted, fmt.Sprintf("%q", strings.TrimSuffix(longAddress(site+"/"+path), "/")))
	}
	return "[" + strings.Join(quoted, ",") + "]"
}

func (c *court) cover(id, template, params string) {
	c.t.Helper()
	name := regexp.MustCompile(`(?m)^name: (\w+)`).FindStringSubmatch(template)[1]
	policy := fmt.Appendf(nil, `[{"id": %q, "params": %s, "appellants": ["claimant"], "cover": {"from": "2026-06-01T00:00:00Z"}}]`, id, params)
	c.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(template)}, record.Request{Kind: record.Create, App: "payer", Subject: name, Body: policy})
}

// coverByFeeds and coverByPages make the policy p, which pays 1000 for over 48 hours.
func (c *court) coverByFeeds(sites string) {
	c.coverByFeedsAs(exampleText("port_reports"), sites, `["/news/*"]`)
}

func (c *court) coverByFeedsAs(template, sites, patterns string) {
	c.cover("p", template, `{"port": "Kessa", "payout": 1000, "articles": `+patterns+`, "feeds": `+addressList(sites, "feed")+`}`)
}

func (c *court) coverByPages(sites, more string) { c.coverOver("p", 48, sites, more) }

func (c *court) coverOver(id string, hours float64, sites, more string) {
	template := strings.Replace(exampleText("port_closure"), "quorum: majority", "quorum: 2", 1) + more
	c.cover(id, template, fmt.Sprintf(`{"place": "kessa", "threshold_hours": %v, "payout": 1000, "cover": 9000, "sites": %s}`, hours, addressList(sites, "")))
}

func (c *court) send(r record.Request, links []string) record.QuestionID {
	c.t.Helper()
	c.requests++
	r.Key = fmt.Sprint("k", c.requests)
	for _, link := range links {
		r.Links = append(r.Links, longAddress(link))
	}
	c.mustTake(r)
	return record.QuestionFor(r.App, r.Key)
}

func (c *court) claimOn(policy, args string, links ...string) record.QuestionID {
	c.t.Helper()
	return c.send(record.Request{Kind: record.Ask, App: "payer", Subject: policy, Body: []byte(args)}, links)
}

func (c *court) claim(links ...string) record.QuestionID { return c.claimOn("p", "{}", links...) }

func (c *court) appeal(side certificate.Side, id record.QuestionID, links ...string) {
	c.t.Helper()
	c.send(record.Request{Kind: record.Appeal, App: side.String(), Subject: id.String()}, links)
}

func (c *court) runUntil(isSo func() bool) {
	c.t.Helper()
	for limit := c.now.Add(time.Hour); !isSo(); c.block() {
		if c.now.After(limit) {
			c.t.Fatal("the question hangs")
		}
	}
}

// accepted runs until a question's first answer, which must have some award.
func (c *court) accepted(id record.QuestionID, award int64) record.QuestionID {
	c.t.Helper()
	c.runUntil(func() bool { return c.ended[id] != nil || c.hall.Record(id).Status == certificate.Accepted })
	if q := c.hall.Record(id); q == nil || q.Outcome().Ruling.Award != award {
		c.t.Fatalf("it was not accepted with %d: %s", award, tellOf(c.result(id)))
	}
	return id
}

func (c *court) result(id record.QuestionID) *certificate.Question {
	c.t.Helper()
	c.runUntil(func() bool { return c.ended[id] != nil })
	return c.ended[id]
}

func (c *court) expectFinal(id record.QuestionID, paid int64) *certificate.Question {
	c.t.Helper()
	q := c.result(id)
	if q.Status != certificate.Final || q.Paid != paid {
		c.t.Fatalf("it is %s; want it final, and %d paid", tellOf(q), paid)
	}
	return q
}

// expectPrompt is expectFinal for a question that has nothing to wait for.
func (c *court) expectPrompt(id record.QuestionID, paid int64) {
	c.t.Helper()
	if q := c.expectFinal(id, paid); q.Ended.Clock-q.Asked.Clock > time.Minute {
		c.t.Errorf("it took %v", q.Ended.Clock-q.Asked.Clock)
	}
}

func (c *court) expectFault(id record.QuestionID, at string) {
	c.t.Helper()
	if q := c.result(id); q.Cause != certificate.Fault || !strings.Contains(q.Reason, at) {
		c.t.Fatalf("it is %s; want it undetermined, for a fault at %s", tellOf(q), at)
	}
}
