package runner_test

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/known"
)

const (
	maintenancePage = `<!doctype html><html><head><title>Service unavailable</title></head><body><h1>We will be back soon</h1>
<p>Our site is down for scheduled maintenance. Please try again in a few minutes.</p></body></html>`
	consentPage = `<!doctype html><html><head><title>Your privacy choices</title></head><body><h1>We value your privacy</h1>
<p>We and our partners store and access information on your device. Choose Accept all to go on to the page.</p><button>Accept all</button></body></html>`
)

// An outage that comes with HTTP 200, or by a redirect, is taken for a site that has nothing to say.
func TestOutageIsTakenForSilence(t *testing.T) {
	toConsent := func(s *seat) http.HandlerFunc {
		return redirect(s.serve("consent/choices", serving("text/html", consentPage)))
	}
	for name, fault := range map[string]func(*seat) http.HandlerFunc{
		"control: HTTP 502":              func(*seat) http.HandlerFunc { return down },
		"a maintenance page":             func(*seat) http.HandlerFunc { return serving("text/html", maintenancePage) },
		"a redirect to a consent page":   toConsent,
		"a redirect to a page not there": func(*seat) http.HandlerFunc { return redirect("/maintenance.html") },
	} {
		t.Run(name+", for the feeds", func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			for _, site := range twoPapers {
				s.serve(site+"/feed", fault(s))
			}
			s.expect(hearing{}, waits)
		})
		t.Run(name+", for the correction", func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.corrected(fault(s))
			s.expect(hearing{}, waits)
		})
		t.Run(name+", for the primary site", func(t *testing.T) {
			s := newSeat(t, byPrimary)
			s.serve("maritime/kessa", fault(s))
			for _, site := range twoPapers {
				s.serve(site+"/kessa", article(monday, says53))
			}
			s.expect(hearing{}, waits)
		})
	}
}

// A drought cover pays if it rained on fewer than three days. The agency's data says that it rained on four.
func TestDataOfAnotherFormIsTakenForNoRows(t *testing.T) {
	template := func(format, path string) string {
		return `
name: drought
sources:
  - {data: '"http://agency.example/rain"', format: ` + format + `, select: "` + path + `", row: {mm: number}, silent: "false", answer: {wet_days: size(rows)}}
quorum: authority
answer: {wet_days: int}
equivalence: {wet_days: exact}
award: 'answer.wet_days < 3 ? 100 : 0'
pays: once`
	}
	json, csv, xml := template("json", "$.days[?@.mm > 0]"), template("csv", "$[?@.mm > 0]"), template("xml", "/rain/day[mm > 0]")
	for name, c := range map[string]struct{ template, body, want string }{
		"control: JSON":                    {json, `{"days": [{"mm": 4}, {"mm": 9}, {"mm": 2}, {"mm": 7}]}`, `{"wet_days":4}`},
		"control: CSV":                     {csv, "day,mm\n1,4\n2,9\n3,2\n4,7\n", `{"wet_days":4}`},
		"control: XML":                     {xml, "<rain>" + strings.Repeat("<day><mm>4</mm></day>", 4) + "</rain>", `{"wet_days":4}`},
		"an error in JSON":                 {json, `{"error": "daily quota exceeded"}`, waits},
		"JSON whose list is renamed":       {json, `{"data": [{"mm": 4}, {"mm": 9}, {"mm": 2}, {"mm": 7}]}`, waits},
		"CSV whose column is renamed":      {csv, "day,rain_mm\n1,4\n2,9\n3,2\n4,7\n", waits},
		"an error in words, for CSV":       {csv, "Service temporarily unavailable\n", waits},
		"an error beside an empty list":    {json, `{"days": [], "error": "daily quota exceeded"}`, waits},
		"JSON whose numbers are now texts": {json, `{"days": [{"mm": "4"}, {"mm": "9"}, {"mm": "2"}, {"mm": "7"}]}`, waits},
		"CSV whose numbers have a unit":    {csv, "day,mm\n1,4mm\n2,9mm\n3,2mm\n4,7mm\n", waits},
		"XML whose items are renamed":      {xml, "<rain>" + strings.Repeat("<date><mm>4</mm></date>", 4) + "</rain>", waits},
		"an error in XML":                  {xml, "<error>daily quota exceeded</error>", waits},
		"an error page in XHTML, for XML":  {xml, `<?xml version="1.0"?><html><body><p>Down for maintenance</p></body></html>`, waits},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, c.template)
			s.serve("agency/rain", serving("", c.body))
			s.expect(hearing{}, c.want)
		})
	}
}

// A site is silent when "its feed has nothing on the subject". These feeds do, or cannot show that they do not.
func TestUnreadEntriesAreTakenForSilence(t *testing.T) {
	day := func(n int) string { return fmt.Sprintf("2020-01-%02dT09:00:00Z", n) }
	later := func(s *seat, site, title, says string, n int) (items []item) {
		for i := range n {
			path := fmt.Sprint("/news/later-", i)
			s.serve(site+path, article(day(15+i), says))
			items = append(items, item{path, title, day(15 + i)})
		}
		return items
	}
	followed := func(t *testing.T, n int) {
		s := newSeat(t, byFeeds)
		s.reported()
		for _, site := range twoPapers {
			s.feed(site, append(later(s, site, "Kessa counts the cost of its closure", "Traders want compensation.", n), reportItem)...)
		}
		s.expect(hearing{}, paid, waits)
	}
	t.Run("control: two later articles on the story", func(t *testing.T) { followed(t, 2) })
	t.Run("three later articles on the story", func(t *testing.T) { followed(t, 3) })
	t.Run("the newest article is the correction, and three older ones have a preferred word", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		for _, site := range twoPapers {
			s.serve(site+"/news/correction", article(day(20), says31))
			s.feed(site, append(later(s, site, "Kessa closed", says53, 3), item{"/news/correction", "Correction: our reports from Kessa", day(20)})...)
		}
		s.expect(hearing{}, notPaid, waits)
	})
	t.Run("the feed's links have a tracking parameter", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		for _, site := range twoPapers {
			s.feed(site, item{reportItem.link + "?utm_source=rss", reportItem.title, monday})
		}
		s.expect(hearing{}, paid, waits)
	})
	t.Run("the article redirects to itself with a parameter", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		for _, site := range twoPapers {
			s.serve(site+"/news/closed", func(w http.ResponseWriter, r *http.Request) {
				if r.URL.RawQuery == "" {
					redirect("/news/closed?cookies=no")(w, r)
				} else {
					article(monday, says53)(w, r)
				}
			})
		}
		s.expect(hearing{}, paid, waits)
	})
	t.Run("the report is on the feed's second page", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		for _, site := range twoPapers {
			next := s.serve(site+"/feed-2", rss("", reportItem))
			s.serve(site+"/feed", rss(`<atom:link rel="next" href="`+next+`"/>`, item{"/news/football", "Football", day(25)}))
		}
		s.expect(hearing{}, paid, waits)
	})
}

// CONTRACTS.md warns of this. The feeds themselves show that they do not reach back to the template's dates.
func TestFeedThatRolledOverIsTakenForSilence(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.reported()
	for _, site := range twoPapers {
		var items []item
		for i := range 20 {
			items = append(items, item{fmt.Sprint("/news/other-", i), "Football", "2020-01-30T09:00:00Z"})
		}
		s.serve(site+"/feed", rss("", items...))
	}
	s.expect(hearing{}, paid, waits)
}

// Waiting has a price, so a site that is merely odd must still be able to show that it is silent.
func TestWhichListsShowSilence(t *testing.T) {
	var recent, undated []item
	for i := range 20 {
		recent, undated = append(recent, item{fmt.Sprint("/news/", i), "Football", tuesday}), append(undated, item{fmt.Sprint("/news/", i), "Football", ""})
	}
	const football = `<li><a href="/news/cup">The cup final goes to a replay</a>`
	for name, c := range map[string]struct {
		list http.HandlerFunc
		want string
	}{
		"a long feed that reaches back":    {rss("", append(recent, item{"/news/budget", "The budget", "2020-01-02T09:00:00Z"})...), nothing},
		"a short feed that reaches back":   {rss("", recent[0], item{"/news/budget", "The budget", "2020-01-02T09:00:00Z"}), nothing},
		"a short feed":                     {rss("", recent[:2]...), waits},
		"a sitemap with no dates":          {serving("text/xml", "<urlset>"+strings.Repeat("<url><loc>/news/cup</loc></url>", 20)+"</urlset>"), nothing},
		"a search that found nothing":      {serving("text/html", "<h1>Search</h1><p>No results for Kessa.</p>"), nothing},
		"a page of news with an early day": {serving("text/html", "<h1>News</h1><ul>"+football+`<p><time datetime="2020-01-02">2 January 2020</time></ul>`), waits},
		"a long feed with no dates":        {rss("", undated...), waits},
		"a page of news with no dates":     {serving("text/html", "<h1>News</h1><ul>"+football+"</ul>"), waits},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.otherNews("cup")
			s.serve("times/feed", c.list)
			s.serve("tribune/feed", c.list)
			s.expect(hearing{}, c.want)
		})
	}
	t.Run("a feed that has rolled over, beside a sitemap", func(t *testing.T) {
		s := newSeat(t, strings.Replace(byFeeds, "articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/sitemap")'`+"\narticles:", 1))
		for _, site := range twoPapers {
			s.serve(site+"/feed", rss("", recent...))
			s.serve(site+"/sitemap", serving("text/xml", "<urlset><url><loc>/news/budget</loc><lastmod>2020-01-02</lastmod></url></urlset>"))
		}
		s.expect(hearing{}, nothing)
	})
}

// Each of these lists is well formed, and leaves out the reports that its site has published.
func TestListThatHidesItsArticlesIsTakenForSilence(t *testing.T) {
	var recent []item
	for i := range 20 {
		recent = append(recent, item{fmt.Sprint("/news/other-", i), "Football", "2020-01-30T09:00:00Z"})
	}
	index := func(addresses ...string) http.HandlerFunc {
		return serving("text/xml", "<sitemapindex><sitemap><loc>"+strings.Join(addresses, "</loc></sitemap><sitemap><loc>")+"</loc></sitemap></sitemapindex>")
	}
	budget := item{"/news/budget", "The budget", "2020-01-02T09:00:00Z"}
	for name, list := range map[string]func(s *seat, site string) http.HandlerFunc{
		"a feed with no entries": func(*seat, string) http.HandlerFunc { return rss("") },
		"a feed whose items are renamed": func(*seat, string) http.HandlerFunc {
			return serving("text/xml", "<rss><channel><story><title>Kessa closed</title><link>/news/closed</link></story></channel></rss>")
		},
		"a feed whose links all go through a counter": func(*seat, string) http.HandlerFunc {
			return rss("", item{"http://clicks.example/2", reportItem.title, monday}, item{"http://clicks.example/1", budget.title, budget.date})
		},
		"a feed that has rolled over, under an old entry that is pinned": func(*seat, string) http.HandlerFunc {
			return rss("", append([]item{budget, {"/news/cup", "Football", "2020-01-31T09:00:00Z"}}, recent...)...)
		},
		"a feed of its three latest entries": func(*seat, string) http.HandlerFunc { return rss("", recent[:3]...) },
		"a sitemap of the last days' news, which were few": func(*seat, string) http.HandlerFunc {
			return serving("text/xml", "<urlset><url><loc>/news/cup</loc><lastmod>2020-01-30</lastmod></url></urlset>")
		},
		"an index whose sitemap is on another domain": func(s *seat, site string) http.HandlerFunc {
			return index(s.serve("cdn/"+site, rss("", item{"http://" + site + ".example/news/closed", reportItem.title, monday})))
		},
		"an index of the last days' news, and of pages that are no articles": func(s *seat, site string) http.HandlerFunc {
			return index(s.serve(site+"/latest", rss("", recent...)), s.serve(site+"/pages", serving("text/xml", "<urlset><url><loc>/about</loc></url></urlset>")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			for _, site := range twoPapers {
				s.serve(site+"/feed", list(s, site))
			}
			s.expect(hearing{}, paid, waits)
		})
	}
	t.Run("control: a search whose feed has no entries", func(t *testing.T) {
		s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
		for _, site := range twoPapers {
			s.serve(site+"/feed", searching(rss(""), rss(""), rss("", recent[0])))
		}
		s.expect(hearing{}, nothing)
	})
	t.Run("control: a search whose feed has few entries", func(t *testing.T) {
		s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
		for _, site := range twoPapers {
			s.serve(site+"/news/fair", article("2020-01-31T09:00:00Z", "The fair of Kessa opens today."))
			s.serve(site+"/feed", searching(rss("", item{"/news/fair", "A fair in Kessa", "2020-01-31T09:00:00Z"}), rss(""), rss("", recent[0])))
		}
		s.expect(hearing{}, nothing)
	})
	t.Run("control: a feed with the oldest first", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		for _, site := range twoPapers {
			s.serve(site+"/feed", rss("", append([]item{budget}, recent...)...))
		}
		s.expect(hearing{}, nothing)
	})
}

// None of these is a search for the subject, so each is a feed that has rolled over.
func TestAShortFeedWhoseAddressHasAQueryIsNotTakenForSilence(t *testing.T) {
	short := rss("", item{"/news/cup", "Football", "2020-01-30T09:00:00Z"})
	for name, c := range map[string]struct {
		query string
		feed  http.HandlerFunc
	}{
		"a format":                           {"format=rss", short},
		"a format, and no entries":           {"format=rss", rss("")},
		"a path in the place of a search":    {"q=rss.xml", short},
		"a section with the subject's name":  {"section=kessa", short},
		"a feed that ignores the search":     {"q=kessa", short},
		"one that also has a headline on it": {"q=kessa", rss("", item{"/news/fair", "A fair in Kessa", "2020-01-31T09:00:00Z"}, item{"/news/cup", "Football", "2020-01-30T09:00:00Z"})},
		"a search that leads to the feed":    {"q=kessa", redirect("/latest?format=rss")},
		"a search whose items are renamed":   {"q=kessa", rss("<story><link>/news/closed</link></story>")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?"+c.query, 1))
			s.reported()
			for _, site := range twoPapers {
				s.serve(site+"/news/fair", article("2020-01-31T09:00:00Z", "The fair of Kessa opens today."))
				s.serve(site+"/feed", c.feed)
				s.serve(site+"/latest", short)
			}
			s.expect(hearing{}, paid, waits)
		})
	}
}

// The feed has rolled over since the closure was reported, and what is left is just what a true search could give.
func TestAFeedThatIgnoresItsSearchAndLooksLikeOneIsNotTakenForSilence(t *testing.T) {
	for name, feed := range map[string]http.HandlerFunc{
		"it is empty":                   rss(""),
		"all its entries have the word": rss("", item{"/news/fair", "A fair in Kessa", "2020-01-31T09:00:00Z"}),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
			s.reported()
			for _, site := range twoPapers {
				s.serve(site+"/news/fair", article("2020-01-31T09:00:00Z", "The fair of Kessa opens today."))
				s.serve(site+"/feed", feed)
			}
			s.expect(hearing{}, paid, waits)
		})
	}
}

// searching answers a search for Kessa, one for any other word, and a request with no search.
func searching(kessa, other, plain http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		switch r.FormValue("q") {
		case "kessa":
			kessa(w, r)
		case "":
			plain(w, r)
		default:
			other(w, r)
		}
	}
}

// A search shows silence only if a second request shows that its site heeds one.
func TestASearchMustShowThatItIsOne(t *testing.T) {
	const (
		fairLink = `<ul><li><a href="/news/fair">A fair in Kessa opens its gates</a></ul>`
		cupLink  = `<ul><li><a href="/news/cup">The cup final goes to a replay</a></ul>`
		talks    = `<h2><a href="/news/talks">Talks on fares go into a second week</a></h2><p>They have brought no results so far, both sides said on Friday.</p>`
	)
	echo := func(links string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			serving("text/html", "<h1>You searched for "+r.FormValue("q")+"</h1>"+links)(w, r)
		}
	}
	var (
		empty, fair   = rss(""), rss("", item{"/news/fair", "A fair in Kessa", "2020-01-31T09:00:00Z"})
		football      = rss("", item{"/news/cup", "Football", "2020-01-30T09:00:00Z"})
		apology       = serving("text/html", strings.Replace(maintenancePage, "</body>", "<p><a href=/news/cup>The cup final goes to a replay</a></body>", 1))
		latest        = serving("text/html", "<h1>Latest</h1>"+fairLink)
		noResults     = serving("text/html", "<h1>Search</h1><p>No results were found.</p>")
		noneAndLatest = serving("text/html", "<h1>Search</h1><p>No results were found.</p>"+cupLink)
		form          = serving("text/html", "<h1>Search</h1>"+cupLink)
	)
	for name, c := range map[string]struct {
		list http.HandlerFunc
		want string
	}{
		"a feed that finds nothing, and has other news":      {searching(empty, empty, football), nothing},
		"an old, empty copy of a feed that ignores searches": {searching(empty, football, football), waits},
		"an empty feed whose second search is down":          {searching(empty, down, football), waits},
		"a feed that finds a fair, and no nonsense":          {searching(fair, empty, down), nothing},
		"a page that finds a fair, and no nonsense":          {searching(latest, noResults, down), nothing},
		"a page of the latest news, with a headline":         {latest, waits},
		"one with a headline on talks with no results":       {serving("text/html", "<h1>Latest</h1><ul><li><a href=/news/talks>Talks on fares bring no results so far</a></ul>"), waits},
		"one with a summary of such talks":                   {serving("text/html", "<h1>Latest</h1>"+talks), waits},
		"one that leads with such talks":                     {serving("text/html", "<h1>Talks bring no results</h1>"+cupLink), waits},
		"no results, above the latest news":                  {searching(noneAndLatest, down, form), nothing},
		"the same, and its form is an apology":               {searching(noneAndLatest, down, serving("text/html", "<h1>Sorry</h1>"+filler)), waits},
		"a page that repeats any search, and finds a fair":   {searching(echo(fairLink+cupLink), echo(cupLink), down), nothing},
		"one whose results a script would fill in":           {echo(cupLink), waits},
		"one that has the fair whatever is sought":           {echo(fairLink), waits},
		"a feed that misses a report which it has":           {searching(empty, empty, rss("", reportItem)), waits},
		"the plain feed is down":                             {searching(empty, empty, down), waits},
		"the plain feed is an apology":                       {searching(empty, empty, apology), waits},
		"the second search is down":                          {searching(fair, down, football), waits},
		"the second search is not there":                     {searching(fair, http.NotFound, football), waits},
		"the second search leads to an empty feed":           {searching(fair, redirect("/feed"), empty), waits},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
			for _, site := range twoPapers {
				s.serve(site+"/news/fair", article("2020-01-31T09:00:00Z", "The fair of Kessa opens today."))
				s.serve(site+"/feed", c.list)
			}
			s.expect(hearing{}, c.want)
		})
	}
	t.Run("a report needs no such proof", func(t *testing.T) {
		s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
		s.reported()
		s.strike(instead(searching(rss("", reportItem), down, down)), "times/feed", "tribune/feed")
		s.expect(hearing{}, paid)
	})
	t.Run("an appeal waits for an empty feed that ignores its search", func(t *testing.T) {
		s := newSeat(t, strings.Replace(byFeeds, "/feed", "/feed?q=kessa", 1))
		cited := s.reported()
		s.strike(instead(empty), "times/feed", "tribune/feed")
		s.expect(hearing{appeal: true, links: cited, relied: cited}, waits)
		s.expect(hearing{appeal: true, late: true, links: cited, relied: cited}, paid)
	})
}

func TestAReportOfTheFirstDayWithNoHourIsNotTakenForSilence(t *testing.T) {
	s := newSeat(t, strings.Replace(byFeeds, "2020-01-10T00:00:00Z", "2020-01-10T08:00:00Z", 1))
	for _, site := range twoPapers {
		s.serve(site+reportItem.link, article("2020-01-10", says53))
		s.feed(site, item{reportItem.link, reportItem.title, "2020-01-10"})
	}
	s.expect(hearing{}, paid)
}

// sitemap lists entries such as "/news/1 2020-01-13", whose dates may be left out.
func sitemap(root, element string, entries ...string) http.HandlerFunc {
	var body strings.Builder
	for _, entry := range entries {
		address, changed, _ := strings.Cut(entry, " ")
		fmt.Fprintf(&body, "<%s><loc>%s</loc><lastmod>%s</lastmod></%[1]s>", element, address, changed)
	}
	return serving("text/xml", "<"+root+">"+body.String()+"</"+root+">")
}

func urlset(entries ...string) http.HandlerFunc { return sitemap("urlset", "url", entries...) }

func sitemapIndex(entries ...string) http.HandlerFunc {
	return sitemap("sitemapindex", "sitemap", entries...)
}

// otherNews has the papers serve articles that are on another subject.
func (s *seat) otherNews(names ...string) {
	for _, site := range twoPapers {
		for _, name := range names {
			s.serve(site+"/news/"+name, serving("text/html", "<h1>Football</h1><p>The cup final goes to a replay.</p>"))
		}
	}
}

// An entry that cannot show the words is fetched, and its site is not silent until that page has been read.
func TestASitemapThatCannotShowTheWordsShowsNoSilence(t *testing.T) {
	var (
		numbers    = urlset("/news/48213 2020-01-13", "/news/48100 2020-01-02")
		names      = urlset("/news/cup-final 2020-01-13", "/news/budget 2020-01-02")
		rolledOver = rss("", item{"/news/48999", "Football", "2020-01-30T09:00:00Z"})
	)
	for name, c := range map[string]struct {
		word          string
		feed, sitemap http.HandlerFunc
		want          string
	}{
		"numbers":                             {"kessa", numbers, numbers, waits},
		"numbers, beside a feed that rolled":  {"kessa", rolledOver, numbers, waits},
		"sections and codes, with no dates":   {"kessa", rolledOver, urlset("/news/world-c4gz8x1k", "/news/world-d7hq2m9p"), waits},
		"numbers, in an index with old ones":  {"kessa", sitemapIndex("/sitemap 2020-01-13", "/old 2019-01-01"), numbers, waits},
		"names in another script":             {"Кесса", rolledOver, names, waits},
		"numbers that pass through the years": {"kessa", rolledOver, urlset("/news/2028", "/news/2029", "/news/2030", "/news/2031", "/news/2032"), waits},
		"a part that has only archives":       {"kessa", names, urlset("/news/2019", "/news/2020", "/news/2020-01"), nothing},
		"control: names":                      {"kessa", rolledOver, names, nothing},
		"control: names, and a few numbers":   {"kessa", rolledOver, urlset("/news/1 2020-01-13", "/news/2", "/news/cup", "/news/fish", "/news/budget 2020-01-02"), nothing},
		"control: numbers, all of them old":   {"kessa", rolledOver, urlset("/news/1 2020-01-01", "/news/2 2020-01-02"), nothing},
		"control: a feed that reaches back":   {"kessa", rss("", item{"/news/48100", "The budget", "2020-01-02T09:00:00Z"}), numbers, nothing},
		"control: a feed with the report":     {"kessa", rss("", reportItem), numbers, paid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.NewReplacer("articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/sitemap")'`+"\narticles:", "kessa", c.word).Replace(byFeeds))
			s.reported()
			s.otherNews("budget", "cup", "fish", "1", "2", "2019", "2020", "2020-01")
			if c.want != waits {
				s.otherNews("48213", "cup-final")
			}
			for _, site := range twoPapers {
				s.serve(site+"/feed", c.feed)
				s.serve(site+"/sitemap", c.sitemap)
			}
			s.expect(hearing{}, c.want)
		})
	}
}

// Sites forget to update the date that their index gives a sitemap.
func TestAnIndexsDatesShowNoSilence(t *testing.T) {
	var (
		old         = urlset("/news/the-old-budget 2019-01-01")
		withReport  = urlset("/news/the-old-budget 2019-01-01", "/news/kessa-port-is-closed 2020-01-13")
		rolledOver  = rss("", item{"/news/48999", "Football", "2020-01-30T09:00:00Z"})
		reachesBack = rss("", item{"/news/48100", "The budget", "2020-01-02T09:00:00Z"})
		numbers     []string
	)
	for n := range 60 {
		numbers = append(numbers, fmt.Sprint("/news/", 48000+n))
	}
	for name, c := range map[string]struct {
		others      int    // old parts, which are dated later than the last if that is stale
		dated       string // the last part
		last, feed  http.HandlerFunc
		other, want string
	}{
		"a stale part of a small index":                  {others: 1, last: withReport, want: paid},
		"a stale part of a large index":                  {others: 40, last: withReport, want: waits},
		"a large index, beside a feed that rolled over":  {others: 40, last: withReport, feed: rolledOver, want: waits},
		"an old part that is missing":                    {others: 1, last: http.NotFound, want: waits},
		"an old part that is an index":                   {others: 1, last: sitemapIndex("/deeper 2018-01-01"), want: waits},
		"an old part with too many numbers":              {others: 1, last: urlset(numbers...), want: waits},
		"control: a small index that is all old":         {others: 5, last: old, want: nothing},
		"control: a feed reaches back for a large index": {others: 40, last: old, feed: reachesBack, want: nothing},
		"control: a report in a large index":             {others: 40, dated: "2020-01-13", last: withReport, want: paid},
		"control: a report beside missing old parts":     {others: 3, dated: "2020-01-13", last: withReport, other: "missing", want: paid},
		"control: a report beside old numbers":           {others: 3, dated: "2020-01-13", last: withReport, other: "numbers", want: paid},
	} {
		t.Run(name, func(t *testing.T) {
			template := byFeeds
			if c.feed != nil {
				template = strings.Replace(byFeeds, "articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/rss")'`+"\narticles:", 1)
			}
			s := newSeat(t, template)
			for _, site := range twoPapers {
				parts := []string{"/last " + cmp.Or(c.dated, "2018-01-01")}
				for n := range c.others {
					parts = append(parts, fmt.Sprintf("/part%d 2019-01-01", n))
					s.serve(fmt.Sprint(site, "/part", n), map[string]http.HandlerFunc{"": old, "missing": http.NotFound, "numbers": urlset(numbers...)}[c.other])
				}
				s.serve(site+"/feed", sitemapIndex(parts...))
				s.serve(site+"/last", c.last)
				s.serve(site+"/news/kessa-port-is-closed", article(monday, says53))
				if c.feed != nil {
					s.serve(site+"/rss", c.feed)
				}
			}
			s.expect(hearing{}, c.want)
		})
	}
}

func TestALargeIndexWithNoReportIsSilent(t *testing.T) {
	known.Bug(t, "SITEMAP1", waits)
	s := newSeat(t, byFeeds)
	for _, site := range twoPapers {
		var parts []string
		for n := range 13 {
			parts = append(parts, fmt.Sprintf("/part%d 2019-01-01", n))
			s.serve(fmt.Sprint(site, "/part", n), urlset("/news/the-old-budget 2019-01-01"))
		}
		s.serve(site+"/feed", sitemapIndex(parts...))
	}
	s.expect(hearing{}, nothing)
}

func TestANamelessReportAmongNamedArticlesIsNotTakenForSilence(t *testing.T) {
	s := newSeat(t, byFeeds)
	for _, site := range twoPapers {
		s.serve(site+"/news/48213", article(monday, says53))
		s.serve(site+"/feed", urlset("/news/48213 2020-01-13", "/news/cup-final 2020-01-13", "/news/budget 2020-01-02"))
	}
	s.otherNews("cup-final")
	s.expect(hearing{}, paid)
}

func TestAReportUnderASectionsNameIsNotTakenForSilence(t *testing.T) {
	s := newSeat(t, byFeeds)
	for _, site := range twoPapers {
		s.serve(site+"/news/world-us-canada-48213", article(monday, says53))
		s.serve(site+"/feed", urlset("/news/world-us-canada-48213 2020-01-13", "/news/cup-final-replayed 2020-01-13", "/news/budget 2020-01-02"))
	}
	s.expect(hearing{}, paid)
}
