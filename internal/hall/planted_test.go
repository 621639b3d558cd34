package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestLiarsCannotKeepAPageOutOfAPolicysMemory(t *testing.T) {
	t.Parallel()
	c, told := newCrowd(t, 10, noBench), map[record.QuestionID]bool{}
	c.mind = func(d kernel.Duty) conduct {
		told[d.Asker.ID] = d.Read.Has(0)
		if c.lies(d.To) {
			return reads(12)
		}
		return conduct{answer: reads(12).answer, read: 0b1}
	}
	for i := range 20 {
		c.await(c.ask("over-48", fmt.Sprint("i", i)), time.Minute)
		again := c.ask("over-48", fmt.Sprint("i", i))
		if c.await(again, time.Minute); !told[again] {
			t.Errorf("claim %d is made again, and its seats are not told of the page that every honest one read", i)
		}
	}
}

func TestAPageThatLiarsMakeUpDelaysNoQuestionThatFindsOnlySilence(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 10, noBench)
	c.mind = func(d kernel.Duty) conduct {
		if d.Read != 0 {
			t.Error("seats are told to wait for a page that no honest one has read")
		}
		if c.lies(d.To) {
			return conduct{answer: "nothing", read: 0b1}
		}
		return conduct{answer: "nothing"}
	}
	for range 20 {
		if q := c.await(c.ask("over-48", "i"), time.Minute); q.Status != certificate.Final {
			t.Fatalf("it is %s", tellOf(q))
		}
	}
}

// The liars and one honest seat are the quickest, in first hearings and in appeals.
func TestLiarsAndASlipNeitherPlantNorHideAnArticleThatSpoke(t *testing.T) {
	t.Parallel()
	const report, crane = "http://a.example/news/closed", "http://a.example/news/crane"
	for name, named := range map[string]struct{ byLiars, byOne []string }{
		"it misreads another":         {[]string{crane}, []string{crane}},
		"it skips the site":           {[]string{crane}, []string{record.ArticleName{Address: crane}.String()}},
		"it finds nothing in the one": {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 10, noBench, func(cfg *hall.Config) { cfg.AppealWindow = 10 * time.Second })
			c.insure("feeds", fromFeeds, `{"threshold": 48}`)
			odd := record.Validator(slices.IndexFunc([]record.Validator{0, 1, 2, 3}, func(v record.Validator) bool { return !c.lies(v) }))
			c.mind = func(d kernel.Duty) conduct {
				if c.lies(d.To) || d.To == odd {
					return reads(12)
				}
				return conduct{answer: reads(12).answer, late: 3 * int(d.To)}
			}
			c.articles = func(d kernel.Duty) []string {
				switch {
				case c.lies(d.To):
					return named.byLiars
				case d.To == odd:
					return named.byOne
				}
				return []string{report}
			}
			for i := range 20 {
				id := c.ask("feeds", fmt.Sprint("i", i))
				for c.block(); c.hall.Record(id).Status == certificate.Pending; {
					c.block()
				}
				c.appeal(id, certificate.Payer)
				for _, r := range c.await(id, time.Minute).Rounds {
					spoke := slices.DeleteFunc(slices.Clone(r.Articles), func(a certificate.Article) bool { return !a.Spoke })
					if len(spoke) != 1 || spoke[0].Address != report {
						t.Errorf("claim %d, at stage %d, rests on %v", i, r.Appeal, r.Articles)
					}
				}
			}
		})
	}
}

func TestLiarsCannotHaveAClaimJoinAHearingThatDoesNotWaitForItsPage(t *testing.T) {
	t.Parallel()
	c, waits := newCrowd(t, 40, noBench), map[record.HearingID]bool{}
	c.request(record.Request{Kind: record.Publish, App: "payer", Body: []byte(sharing)})
	c.request(record.Request{Kind: record.Create, App: "payer", Subject: "sharing", Body: []byte(`[{"id": "old", "params": {}}, {"id": "new", "params": {}}]`)})
	c.mind = func(kernel.Duty) conduct { return conduct{answer: reads(12).answer, read: 0b1} }
	c.await(c.ask("old", "i"), time.Minute)
	c.run(time.Minute)
	c.mind = func(d kernel.Duty) conduct { // The page is now missing.
		waits[d.Hearing] = d.Read.Has(0)
		if c.lies(d.To) {
			return conduct{answer: reads(53).answer, read: 0b1}
		}
		return conduct{answer: reads(53).answer, late: 60}
	}
	c.ask("new", "i")
	revealed := func() int { return c.hall.Hearings()[len(c.hall.Hearings())-1].Waiting()[0].Tally().Revealed }
	for c.run(time.Second); revealed() < 5; {
		c.block()
	}
	if q := c.await(c.ask("old", "i"), time.Minute); !waits[q.Outcome().Hearing.ID] {
		t.Errorf("with no wait for the page, it is %s", tellOf(q))
	}
}

const sharing = `
name: sharing
about: For tests.
args: {incident: slug}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: How long was it closed?
answer: {hours: number}
equivalence: {hours: {within: 2}}
award: 'answer.hours > 48 ? 100 : 0'
pays: every_time
max_age: 30s
audit: all
`

// The liars are the quickest, so they can be most of the first seats that give a text.
func TestLiarsCannotChooseTheTextThatAPolicyRemembers(t *testing.T) {
	t.Parallel()
	const address = "http://a.example/news/open"
	whole := record.MarkOf(strings.Repeat("The port stayed open. ", 20))
	for name, planted := range map[string]record.TextMark{"a teaser": record.MarkOf(teaser), "a longer one": {Length: 200}} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 10, noBench)
			c.insure("feeds", fromFeeds, `{"threshold": 48}`)
			c.mind = func(d kernel.Duty) conduct {
				if c.lies(d.To) {
					return reads(12)
				}
				return conduct{answer: reads(12).answer, late: 3 * int(d.To)}
			}
			c.articles = func(d kernel.Duty) []string {
				named := record.ArticleName{Address: address, Spoke: true, Text: whole}
				if c.lies(d.To) {
					named.Text = planted
				}
				return []string{named.String()}
			}
			for i := range 20 {
				if got := c.await(c.ask("feeds", fmt.Sprint("i", i)), time.Minute).Outcome().Articles; len(got) != 1 || got[0].Text != whole {
					t.Errorf("claim %d rests on %v", i, got)
				}
			}
		})
	}
}
