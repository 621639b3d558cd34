package runner_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
)

// These stories are about the times that a page and its feed state of it.

const (
	beforeTheDates, saturday = "2020-01-05T09:00:00Z", "2020-01-18T09:00:00Z"

	rssItem  = `<item><title>Kessa</title><link>%s</link><pubDate>%s</pubDate><atom:updated>%s</atom:updated></item>`
	atomItem = `<entry><title>Kessa</title><link href="%s"/><published>%s</published><updated>%s</updated></entry>`
	newsItem = `<url><loc>%s</loc><lastmod>%[3]s</lastmod><news:news><news:publication_date>%[2]s</news:publication_date><news:title>Kessa</news:title></news:news></url>`
	jsonItem = `{"title": "Kessa", "url": %q, "date_published": %q, "date_modified": %q},`
)

// listOf takes the form of an entry, and each one's address, publication and change. It ends with old news on another subject.
func listOf(form string, entries ...[3]string) http.HandlerFunc {
	var body string
	for _, e := range entries {
		body += fmt.Sprintf(form, e[0], e[1], e[2])
	}
	body += fmt.Sprintf(strings.Replace(form, "Kessa", "The budget", 1), "/news/budget", "2020-01-02T09:00:00Z", "2020-01-02T09:00:00Z")
	return serving("", map[string]string{
		rssItem: "<rss><channel>" + body + "</channel></rss>", atomItem: "<feed>" + body + "</feed>", newsItem: "<urlset>" + body + "</urlset>",
		jsonItem: `{"version": "https://jsonfeed.org/version/1.1", "items": [` + strings.TrimSuffix(body, ",") + "]}",
	}[form])
}

func changedArticle(published, changed, says string) http.HandlerFunc {
	return serving("text/html", strings.Replace(markup(published, says), "</head>", `<meta property="article:modified_time" content="`+changed+`"></head>`, 1))
}

func TestACorrectionThatOnlyTheListDatesIsRead(t *testing.T) {
	for _, form := range []string{rssItem, atomItem, newsItem, jsonItem} {
		for changed, want := range map[string]string{saturday: conflict, monday: paid} {
			s := newSeat(t, byFeeds)
			for _, site := range twoPapers {
				s.serve(site+"/news/first", article(monday, "The port of Kessa was closed for 31 hours."))
				s.serve(site+"/news/second", article(tuesday, says53))
				s.serve(site+"/feed", listOf(form, [3]string{"/news/second", tuesday, tuesday}, [3]string{"/news/first", monday, changed}))
			}
			s.expect(hearing{}, want)
		}
	}
}

func TestALastChangeAfterTheDatesStillWidensASpan(t *testing.T) {
	s := newSeat(t, strings.Replace(byFeeds, "from:", `until: '"2020-01-15"', from:`, 1))
	for _, site := range twoPapers {
		s.serve(site+reportPath, article(tuesday, says53))
		s.serve(site+correctionPath, article(monday, "The port of Kessa was closed for 31 hours."))
		s.serve(site+"/feed", touched(tuesday, saturday))
	}
	s.expect(hearing{}, conflict)
}

func TestAFeedThatStampsEveryEntryWithItsBuildStatesNoChange(t *testing.T) {
	s := newSeat(t, byFeeds)
	for _, site := range twoPapers {
		s.serve(site+"/news/first", article(monday, "The port of Kessa was closed for 31 hours."))
		s.serve(site+"/news/second", article(tuesday, says53))
		s.serve(site+"/feed", serving("", "<feed>"+fmt.Sprintf(atomItem+atomItem+atomItem,
			"/news/second", tuesday, saturday, "/news/first", monday, saturday, "/about", beforeTheDates, saturday)+"</feed>"))
	}
	s.expect(hearing{}, paid)
}

func TestAPreviewThatBecameTheReportIsNoSilence(t *testing.T) {
	for name, c := range map[string]struct {
		page, list http.HandlerFunc
		want       string
	}{
		"the page and its feed say so": {changedArticle(beforeTheDates, monday, says53), listOf(atomItem, [3]string{"/news/kessa", beforeTheDates, monday}), conflict},
		"only the feed does":           {article(beforeTheDates, says53), listOf(jsonItem, [3]string{"/news/kessa", beforeTheDates, monday}), conflict},
		"a sitemap does":               {article(beforeTheDates, says53), urlset("/news/kessa "+monday, "/news/the-old-budget 2019-01-01"), conflict},
		"control: it is still a preview": {
			changedArticle(beforeTheDates, monday, "A storm is nearing Kessa."), listOf(atomItem, [3]string{"/news/kessa", beforeTheDates, monday}), nothing,
		},
		"control: it was changed before the dates": {
			changedArticle("2020-01-03T09:00:00Z", beforeTheDates, says53), listOf(atomItem, [3]string{"/news/kessa", "2020-01-03T09:00:00Z", beforeTheDates}), nothing,
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			s.serve("tribune/news/kessa", c.page)
			s.serve("tribune/feed", c.list)
			s.expect(hearing{}, c.want)
		})
	}
}

func TestArticlesAreReadFromAllOfAPeriod(t *testing.T) {
	for zone, moment := range map[string]string{"Australia/Sydney": "2020-01-13T07:30:00+11:00", "America/Los_Angeles": "2020-01-19T22:30:00-08:00"} {
		s := newSeat(t, `
name: market
sources: [index: '["times", "tribune", "post"].map(s, "http://" + s + ".example/feed")']
articles: {pattern: '"/news/*"', words: '["kessa"]', from: '"2020-01-13"', until: '"2020-01-19"'}
period: {of: when, from: '"2020-01-13"', until: '"2020-01-19"', zone: '"`+zone+`"'}
quorum: 2
prompt: Was the port of Kessa closed?
answer: {closed: bool, when: {type: time, only_if: closed}}
equivalence: {closed: exact, when: {within: 24h}}
award: 'answer.closed ? 100 : 0'
pays: once`)
		says := "The port of Kessa was closed at " + moment[11:16] + "."
		s.thinkSo(func(string, string) (string, error) {
			return fmt.Sprintf(`{"answer": {"closed": true, "when": %q}, "quote": %q}`, moment, says), nil
		})
		for _, site := range twoPapers {
			s.serve(site+"/news/closed", article(moment, says))
			s.feed(site, item{"/news/closed", "Kessa closed", moment})
		}
		if got := s.hear(hearing{}); !strings.Contains(got, `"closed":true`) {
			t.Errorf("in %s the seat's vote is %s", zone, got)
		}
	}
}

func TestTheModelIsToldAPagesTimesAsTheyWereWritten(t *testing.T) {
	const evening = "2020-01-13T19:00:00-05:00" // which is midnight in UTC
	for _, c := range []struct{ published, changed, listed, relisted, want string }{
		{monday, monday, monday, monday, "published on Monday, 2020-01-13 at 09:00 +00:00.\n"},
		{monday, "2020-01-13", "2020-01-13", monday, "published on Monday, 2020-01-13 at 09:00 +00:00.\n"},
		{monday, "2020-01-16T10:30:00-05:00", monday, monday, "last changed on Thursday, 2020-01-16 at 10:30 -05:00"},
		{monday, monday, monday, saturday, "last changed on Saturday, 2020-01-18 at 09:00 +00:00"},
		{evening, evening, evening, evening, "published on Monday, 2020-01-13 at 19:00 -05:00 (which may only stand for the next day).\n"},
		{"", "", evening, evening, "published on Monday, 2020-01-13 at 19:00 -05:00"},
		{"2020-01-13T18:10:00", "", "2020-01-13T18:10:00+09:00", "", "published on Monday, 2020-01-13 at 18:10, in a zone that it does not name.\n"},
	} {
		s := newSeat(t, byFeeds)
		var told sync.Map
		s.thinkSo(func(page, material string) (string, error) {
			told.Store("material", material)
			return readTruly(page, material)
		})
		for _, site := range twoPapers {
			s.serve(site+"/news/closed", changedArticle(c.published, c.changed, says53))
			s.serve(site+"/feed", listOf(atomItem, [3]string{"/news/closed", c.listed, c.relisted}))
		}
		s.expect(hearing{}, paid)
		if material, _ := told.Load("material"); !strings.Contains(fmt.Sprint(material), c.want) {
			t.Errorf("the model is not told %q:\n%.400s", c.want, material)
		}
	}
}
