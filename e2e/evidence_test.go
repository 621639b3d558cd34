package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// reported knows no article's address. Any two of its five sites will do.
const reported = `
name: reported
params: {sites: {type: list, of: url}, place: slug, since: time, deadline: time}
sources:
  - index: params.sites.map(site, site + "/feed.xml")
articles: {pattern: '"/news/port/*/*"', words: '[params.place]', from: params.since}
quorum: 2
combine: {hours: largest}
deadline: {at: params.deadline, answer: {closed: false, hours: 0}}
prompt: Was the port of {{ params.place }} closed to shipping, and for how many hours in all?
answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}
equivalence: {closed: exact, hours: {within: 2}}
award: 'answer.closed && answer.hours > 48.0 ? 100 : 0'
pays: once
`

// addressed reads the very pages that a policy names.
const addressed = `
name: addressed
params: {pages: {type: list, of: url}}
sources: params.pages
quorum: 2
prompt: Was the port closed to shipping, and for how many hours in all?
answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}
equivalence: {closed: exact, hours: {within: 2}}
award: 'answer.closed && answer.hours > 48.0 ? 100 : 0'
pays: once
`

// A press is five sites that cover one port, and nothing that another story publishes.
type press struct {
	lab
	place string
	sites []string
}

func (l lab) press(place string) press {
	p := press{lab: l, place: place}
	for n := range 5 {
		p.sites = append(p.sites, fmt.Sprintf("http://%s-paper-%d.example", place, n))
		p.publish(n, server.Article{Published: time.Now().Add(2 * yesterday)})                      // Each has other news of the port.
		p.publish(n, server.Article{Place: "elsewhere", Published: time.Now().Add(30 * yesterday)}) // And its feed reaches back.
	}
	return p
}

func (p press) publish(site int, a server.Article) (address string) {
	a.Site, a.Place = p.sites[site], cmp.Or(a.Place, p.place)
	address, err := p.World.Publish(a)
	p.check(err)
	return address
}

func closedFor(hours float64) server.Article {
	return server.Article{Facts: &server.Facts{Hours: hours}}
}

// insure makes a policy on the port, under which silence becomes a no at the deadline.
func (p press) insure(deadline time.Duration) { p.insureBy("reported", deadline) }

func (p press) insureBy(template string, deadline time.Duration) {
	p.create(template, p.place, map[string]any{
		"sites": p.sites, "place": p.place, "since": time.Now().AddDate(0, 0, -14).Truncate(time.Second), "deadline": time.Now().Add(deadline).Truncate(time.Second),
	})
}

func (l lab) create(template, id string, params map[string]any) {
	l.Helper()
	encoded, _ := json.Marshal(params)
	l.check(l.Client.Create(l.ctx, template, client.Policy{ID: id, Params: encoded}))
}

func (l lab) claim(contract, key string, links ...string) string {
	l.Helper()
	q, err := l.Client.Ask(l.ctx, contract, contract+"/"+key, []byte(`{}`), client.WithLinks(links...))
	l.check(err)
	return q.ID
}

func (l lab) expectAnswer(id, answer string, award int64) {
	l.Helper()
	if q, _ := l.expectFinal(id, award, award); !strings.Contains(string(q.Answer), answer) {
		l.Errorf("the answer is %s, want %s", q.Answer, answer)
	}
}

const (
	tomorrow, yesterday = 24 * time.Hour, -24 * time.Hour
	tooEarly, notClosed = `"too_early"`, `"closed":false`
)

func TestReportsAreFoundAndWeighed(t *testing.T) {
	sideBySide(t)
	d := start(t)
	for _, template := range []string{reported, addressed} {
		if _, err := d.Client.Publish(t.Context(), []byte(template)); err != nil {
			t.Fatal(err)
		}
	}
	together(t, d, map[string]func(lab){
		"too early, and then paid when two sites of five report": func(l lab) {
			p := l.press("orlo")
			p.insure(tomorrow)
			l.expectAnswer(l.claim("orlo", "before"), tooEarly, 0)
			p.publish(1, closedFor(53))
			l.expectAnswer(l.claim("orlo", "one"), tooEarly, 0)
			p.publish(3, closedFor(53))
			l.expectAnswer(l.claim("orlo", "two"), `"closed":true`, 100)
		},
		"denied when one site alone claims it, however often": func(l lab) {
			p := l.press("tarn")
			p.insure(yesterday)
			p.publish(0, closedFor(53))
			p.publish(0, closedFor(53))
			l.expectAnswer(l.claim("tarn", "claim"), notClosed, 0)
		},
		"50, 60 and 72 hours all mean over 48": func(l lab) {
			p := l.press("vell")
			p.insure(tomorrow)
			for site, hours := range []float64{50, 60, 72} {
				p.publish(site, closedFor(hours))
			}
			l.expectAnswer(l.claim("vell", "claim"), `"closed":true`, 100)
		},
		"a follow-up is a site's last word, whatever is linked": func(l lab) {
			p := l.press("brae")
			p.insure(tomorrow)
			first := closedFor(53)
			first.Published = time.Now().Add(yesterday)
			links := []string{p.publish(0, first), p.publish(1, first)}
			p.publish(0, closedFor(31))
			p.publish(1, closedFor(31))
			l.expectAnswer(l.claim("brae", "claim", links...), `"closed":true`, 0)
		},
		"links to a comment, a search echo and last year's closure get nothing": func(l lab) {
			p := l.press("dunmore")
			p.insure(yesterday)
			comment, lastYear := closedFor(53), closedFor(53)
			comment.Comment, lastYear.Published = true, time.Now().AddDate(-1, 0, 0)
			var links []string
			for site := range 2 { // Two of any of them would be a quorum.
				echo := p.sites[site] + "/search?q=" + url.QueryEscape("Officials confirmed that the port was closed for 53 hours.")
				links = append(links, p.publish(site, comment), echo, p.publish(site, lastYear))
			}
			for i, given := range [][]string{links, {links[2], links[5]}} {
				q, err := l.Client.Ask(l.ctx, "dunmore", fmt.Sprint("dunmore/", i), []byte(`{}`), client.WithLinks(given...))
				if problem, refused := err.(*client.Problem); refused && problem.Status == 422 && i == 0 {
					continue // To be told at once is as good.
				}
				l.check(err)
				l.expectAnswer(q.ID, notClosed, 0)
			}
		},
		"an appeal after the feeds have rolled over undoes nothing": func(l lab) {
			_, err := l.Client.Publish(l.ctx, []byte(strings.Replace(reported, "name: reported", "name: contested", 1)+fairWindow))
			l.check(err)
			p := l.press("skerry")
			p.insureBy("contested", yesterday)
			p.publish(2, closedFor(53))
			p.publish(4, closedFor(53))
			id := l.claim("skerry", "claim")
			_, err = l.Client.Wait(l.ctx, id, client.UntilAccepted)
			l.check(err)
			for n := range 5 * server.FeedLength {
				p.publish(n%5, server.Article{Place: "elsewhere"})
			}
			_, err = l.Client.Appeal(l.ctx, id, "skerry/appeal", "Nobody reports it.")
			l.check(err)
			l.expectAnswer(id, `"closed":true`, 100)
		},
		"pages that do not exist are silent, and not waited for": func(l lab) {
			p := l.press("holm")
			pages := []string{p.publish(0, closedFor(53)), p.publish(1, closedFor(53))}
			for _, site := range p.sites[2:] {
				pages = append(pages, site+"/news/port/2027-01-01/none")
			}
			l.create("addressed", "holm", map[string]any{"pages": pages})
			l.create("addressed", "holm-unreported", map[string]any{"pages": pages[1:]})
			paid, unreported := l.claim("holm", "claim"), l.claim("holm-unreported", "claim")
			l.expectAnswer(paid, `"closed":true`, 100)
			l.expectAnswer(unreported, tooEarly, 0)
		},
		"three sites that redirect to one page are no quorum": func(l lab) {
			p := l.press("ness")
			page := p.publish(0, closedFor(53))
			redirect := "/out?to=" + url.QueryEscape(page)
			l.create("addressed", "ness", map[string]any{"pages": []string{page, p.sites[1] + redirect, p.sites[2] + redirect}})
			l.expectAnswer(l.claim("ness", "claim"), tooEarly, 0)
		},
	})
}

const strongest = `
name: strongest
sources:
  - data: '"http://quakes.example/week.json"'
    select: $.features[*].properties
    row: {mag: {type: number, default: 0}}
    sort: -row.mag
    answer: {magnitude: 'rows[0].mag'}
quorum: authority
answer: {magnitude: number}
equivalence: {magnitude: exact}
award: 'answer.magnitude >= 6.0 ? 100 : 0'
pays: once
`

// week returns the US Geological Survey's feed from $TALLYHALL_CORPUS, or else one
// like it: far longer than a model is shown, with its strongest earthquake near the end.
func week() ([]byte, error) {
	// The real feed has oddities that ours may lack. It is not kept here, so set this if you have it and have changed how data
	// is read. Not measured; the nearest entry is journal/the-template-language.md.
	if dir := os.Getenv("TALLYHALL_CORPUS"); dir != "" {
		return os.ReadFile(filepath.Join(dir, "feeds/usgs-all-week.json"))
	}
	quakes := make([]string, 1707)
	for i := range quakes {
		quakes[i] = fmt.Sprintf(`{"properties":{"mag":%.1f,"place":"%d km north of Kessa"}}`, float64(i%51)/10, i)
	}
	quakes[1600] = `{"properties":{"mag":6.4,"place":"Kessa"}}`
	return []byte(`{"features":[` + strings.Join(quakes, ",") + `]}`), nil
}

func TestAWeekOfEarthquakesNeedsNoModel(t *testing.T) {
	sideBySide(t)
	l, pages := lab{T: t, ctx: t.Context()}, t.TempDir()
	feed, err := week()
	l.check(err)
	l.check(os.Mkdir(filepath.Join(pages, "quakes.example"), 0o755))
	l.check(os.WriteFile(filepath.Join(pages, "quakes.example/week.json"), feed, 0o644))
	d := startWith(t, dev.Options{Validators: 4, AppealWindow: time.Second, Pages: pages})
	together(t, d, map[string]func(lab){"the strongest": func(l lab) {
		_, err := l.Client.Publish(l.ctx, []byte(strongest))
		l.check(err)
		l.create("strongest", "quake", map[string]any{})
		l.expectAnswer(l.claim("quake", "claim"), `{"magnitude":6.4}`, 100)
		if calls := l.World.Stats().ModelCalls; calls > 0 {
			l.Errorf("it took %d model calls", calls)
		}
	}})
}
