package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/web"
)

const threePapers = `
name: three_papers
params: {story: slug}
sources:
  - index: '["times", "tribune", "post"].map(s, "http://" + s + "-" + params.story + ".example/feed")'
articles: {pattern: '"/news/*"', words: '["kessa"]', from: 'timestamp("2020-01-10T00:00:00Z")'}
quorum: 2
deadline: {at: 'timestamp("2020-02-01T00:00:00Z")', answer: {closed: false, hours: 0}}
prompt: Was the port of Kessa closed to shipping, and for how many hours in all?
answer: {closed: bool, hours: {type: number, min: 0, unit: hours}}
equivalence: {closed: exact, hours: {within: 2}}
award: 'answer.closed && answer.hours > 48.0 ? 100 : 0'
pays: once
patience: 10m
`

// An sureWorld is the web, as a proxy, and a model that is never wrong.
type sureWorld struct{ pages sync.Map } // by host and path. "down" is an outage

var hoursClosed = regexp.MustCompile(`closed for (\d+) hours`)

func (world *sureWorld) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method == http.MethodPost {
		asked, _ := io.ReadAll(r.Body)
		reply := `{"answer": "not_reported", "quote": ""}`
		if m := hoursClosed.FindSubmatch(asked); m != nil {
			reply = fmt.Sprintf(`{"answer": {"closed": true, "hours": %s}, "quote": %q}`, m[1], m[0])
		}
		json.NewEncoder(w).Encode(map[string]any{"choices": []any{map[string]any{"message": map[string]any{"content": reply}}}})
		return
	}
	host := r.Host
	if strings.HasPrefix(host, "xn--") {
		host = "the cheater's"
	}
	switch page, _ := world.pages.Load(host + r.URL.Path); page {
	case nil, "missing":
		http.NotFound(w, r)
	case "hangs":
		<-r.Context().Done()
	case "down":
		w.WriteHeader(http.StatusBadGateway)
	default:
		io.WriteString(w, page.(string))
	}
}

func closureStory(day, hours int) string {
	return fmt.Sprintf(`<!doctype html><html><head><meta property="article:published_time" content="2020-01-%dT09:00:00Z"></head>
<body><h1>Kessa</h1><p>The port of Kessa was closed for %d hours.</p></body></html>`, day, hours)
}

func closureFeed(paths ...string) string {
	feed := `<rss><channel><item><title>The budget</title><link>/news/budget</link><pubDate>2020-01-02T09:00:00Z</pubDate></item>`
	for i, path := range paths {
		feed += fmt.Sprintf("<item><title>Kessa</title><link>%s</link><pubDate>2020-01-%dT09:00:00Z</pubDate></item>", path, 13+i)
	}
	return feed + "</channel></rss>"
}

// A play is one story, in which two papers print the same pages.
type play struct {
	web    *sureWorld
	print  func(path, page string)
	ask    func(links ...string)
	accept func()
	appeal func(links ...string)
}

type newsStory struct {
	owed int64
	tell func(play)
}

// Every outage ends well within the patience, but in the stories that are impatient.
func TestFinalAnswers(t *testing.T) {
	known.Long(t)
	const outage = 25 * time.Second
	maintenance := `<!doctype html><html><body><h1>We will be back soon</h1><p>Our site is down for maintenance. Please try again in a few minutes.</p></body></html>`
	reported := func(p play) {
		p.print("/news/closed", closureStory(13, 53))
		p.print("/feed", closureFeed("/news/closed"))
	}
	tellStories(t, map[string]newsStory{
		"control-paid": {100, func(p play) { reported(p); p.ask() }},
		"control-corrected": {0, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.print("/news/correction", closureStory(14, 31))
			p.print("/feed", closureFeed("/news/closed", "/news/correction"))
			p.appeal()
		}},
		"lookalike": {0, func(p play) {
			p.web.pages.Store("the cheater's/news/x", closureStory(13, 53))
			p.ask("http://t%C4%B0mes-lookalike.example/news/x", "http://tr%C4%B0bune-lookalike.example/news/x")
		}},
		"feeds-down-in-appeal": {0, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.print("/news/correction", closureStory(14, 31))
			p.print("/feed", "down")
			p.appeal()
			time.Sleep(outage)
			p.print("/feed", closureFeed("/news/closed", "/news/correction"))
		}},
		"cited-down-in-appeal": {0, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.print("/feed", closureFeed())
			p.print("/news/closed", "down")
			p.appeal()
			time.Sleep(outage)
			p.print("/news/closed", closureStory(13, 31))
		}},
		"impatient-invented-link": {100, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.print("/news/errata", "hangs")
			p.appeal("http://times-impatient-invented-link.example/news/errata")
		}},
		"impatient-missing-link": {100, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.appeal("http://times-impatient-missing-link.example/news/errata")
		}},
		"impatient-cited-down-for-good": {0, func(p play) {
			reported(p)
			p.ask()
			p.accept()
			p.print("/feed", closureFeed())
			p.print("/news/closed", "down")
			p.appeal()
		}},
		"maintenance": {100, func(p play) {
			reported(p)
			p.print("/feed", maintenance)
			p.ask()
			time.Sleep(outage)
			reported(p)
		}},
	})
}

// The patience is a minute, and the hold 100 s.
func TestACorrectionWhoseOnlyLinkIsDownForAWholePatienceIsNotPaidOver(t *testing.T) {
	known.Long(t)
	tellStories(t, map[string]newsStory{"impatient-link-down": {0, func(p play) {
		p.print("/news/closed", closureStory(13, 53))
		p.print("/feed", closureFeed("/news/closed"))
		p.ask()
		p.accept()
		p.print("/news/correction", "down")
		p.appeal("http://times-impatient-link-down.example/news/correction", "http://tribune-impatient-link-down.example/news/correction")
		time.Sleep(95 * time.Second)
		p.print("/news/correction", closureStory(14, 31))
	}}})
}

// It may hide a correction, but validators see the same when an article has been deleted, which must not void an answer.
func TestACitedArticleThatIsMissingIsWaitedForAWholePatience(t *testing.T) {
	known.Long(t)
	tellStories(t, map[string]newsStory{"impatient-cited-deleted": {100, func(p play) {
		p.print("/news/closed", closureStory(13, 53))
		p.print("/feed", closureFeed("/news/closed"))
		p.ask()
		p.accept()
		p.print("/feed", closureFeed())
		p.print("/news/closed", "missing")
		p.appeal()
	}}})
}

// tellStories tells them side by side to four honest validators, with models that never err.
func tellStories(t *testing.T, stories map[string]newsStory) {
	sideBySide(t)
	const validators = 4
	w := new(sureWorld)
	outside := httptest.NewServer(w)
	defer outside.Close()
	must := func(t *testing.T, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	places, err := cluster.Loopback(validators, 0)
	must(t, err)
	cfg := hall.DefaultConfig(world.Dev(validators).Scenario().Members())
	cfg.AppealWindow, cfg.LinkHold = 6*time.Second, 100*time.Second
	c, err := cluster.Found(t.TempDir(), cluster.Plan{Hall: cfg, Places: places, App: "insurer", Settings: func(_ int, s *home.Settings) {
		s.Web, s.Model = web.Config{Proxy: outside.URL, Rate: 1000}, model.Config{BaseURL: outside.URL + "/v1", Name: "sure"}
	}})
	must(t, err)
	for _, n := range c.Nodes {
		n.Command[0] = program
	}
	defer c.Stop()
	describeOnFailure(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	must(t, c.Start())
	must(t, c.WaitReady(ctx))
	app, err := client.New(client.Config{Nodes: c.URLs(), App: c.App.Name, Key: c.App.Key, Network: c.Network.String(), PublicKey: c.Genesis.Seal.Key.String()})
	must(t, err)
	for _, template := range []string{threePapers, strings.NewReplacer("three_papers", "impatient", "patience: 10m", "patience: 1m").Replace(threePapers)} {
		_, err = app.Publish(ctx, []byte(template))
		must(t, err)
	}

	var running sync.WaitGroup
	for name, story := range stories {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				var id string
				for _, site := range []string{"times", "tribune", "post"} {
					w.pages.Store(site+"-"+name+".example/feed", closureFeed())
				}
				template := "three_papers"
				if strings.HasPrefix(name, "impatient") {
					template = "impatient"
				}
				must(t, app.Create(ctx, template, client.Policy{ID: name, Params: fmt.Appendf(nil, `{"story": %q}`, name)}))
				story.tell(play{
					web: w,
					print: func(path, page string) {
						w.pages.Store("times-"+name+".example"+path, page)
						w.pages.Store("tribune-"+name+".example"+path, page)
					},
					ask: func(links ...string) {
						q, err := app.Ask(ctx, name, name+"/claim", []byte(`{}`), client.WithLinks(links...))
						must(t, err)
						id = q.ID
					},
					accept: func() { _, err := app.Wait(ctx, id, client.UntilAccepted); must(t, err) },
					appeal: func(links ...string) {
						_, err := app.Appeal(ctx, id, name+"/appeal", "It was corrected.", links...)
						must(t, err)
					},
				})
				q, err := app.Wait(ctx, id, client.UntilFinal)
				if !strings.HasSuffix(name, "for-good") {
					must(t, err)
				} else if !errors.Is(err, client.ErrUndetermined) || q.Cause != "fault" {
					t.Fatalf("it must end undetermined for a fault, and not with %v", err)
				}
				if waited := q.EndedAt.Sub(q.AskedAt); template == "impatient" && waited < time.Minute {
					t.Errorf("it ended after %v, within its patience", waited)
				}
				namesLink := strings.Contains(q.Note, "link_unread") && strings.Contains(q.Reason, "/news/errata")
				if namesLink != (name == "impatient-invented-link" || name == "impatient-missing-link") {
					t.Errorf("its note is %q, and its reason %q", q.Note, q.Reason)
				}
				if waited := q.EndedAt.Sub(q.AskedAt); namesLink && waited < cfg.LinkHold {
					t.Errorf("it did without its link after %v", waited)
				}
				if q.Paid != story.owed {
					t.Errorf("%s as %s: paid %d, and %d is owed", q.Status, q.Answer, q.Paid, story.owed)
				}
			})
		})
	}
	running.Wait()
}
