package contract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/index"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// surveyOf sorts out a list of a.example, as its site serves it.
func surveyOf(body string) Listing {
	list := must(index.Parse([]byte(body), source.Request{URL: "http://a.example/feed"}))
	list.URL = "http://a.example/feed"
	return must(newsCase().Brief()).Articles.Survey(&list)
}

func stampOfJanuary(day int) string { return inJanuary(day).Format("2006-01-02T15:04:05Z") }

func TestAnEntryLeadsToItsOwnPage(t *testing.T) {
	const own, title = "/news/port-kessa-shut", "<title>Port Kessa shut</title>"
	for _, body := range []string{
		`<urlset><url><loc>` + own + `</loc><xhtml:link rel="alternate" media="handheld" href="/m` + own + `"/></url></urlset>`,
		`<urlset><url><xhtml:link rel="alternate" href="android-app://example.a/1"/><loc>` + own + `</loc></url></urlset>`,
		`<feed><entry>` + title + `<link rel="alternate" type="audio/mpeg" href="/1.mp3"/><link type="text/html; charset=utf-8" href="` + own + `"/></entry></feed>`,
		`<feed><entry>` + title + `<link href="news-app://1"/><link hreflang="de" href="/de/1"/><link href="` + own + `"/></entry></feed>`,
		`<feed><entry>` + title + `<id>http://a.example/id/1</id><link type="application/pdf" href="` + own + `"/></entry></feed>`,
		`<rss><channel><item>` + title + `<atom:link media="handheld" href="/m/1"/><link>` + own + `</link><geo:loc>Kessa</geo:loc></item></channel></rss>`,
	} {
		if got := surveyOf(body).Picked; len(got) != 1 || got[0].URL != "http://a.example"+own {
			t.Errorf("of %s, %v are read", body, got)
		}
	}
}

func TestASitemapReachesBackOnlyByItsArticles(t *testing.T) {
	entries := func(form string, days ...int) (all string) {
		for _, day := range days {
			all += fmt.Sprintf(form, len(all), stampOfJanuary(day))
		}
		return all
	}
	const (
		plain   = "<url><loc>/news/cup-%d</loc><lastmod>%s</lastmod></url>"
		page    = "<url><loc>/about/%d</loc><lastmod>%s</lastmod></url>"
		news    = "<url><loc>/news/%d</loc><news:news><news:publication_date>%s</news:publication_date><news:title>Cup</news:title></news:news></url>"
		revived = "<url><loc>/news/%d</loc><lastmod>2027-01-08T13:00:00Z</lastmod><news:news><news:publication_date>%s</news:publication_date></news:news></url>"
	)
	for name, c := range map[string]struct {
		urls     string
		isSilent bool
	}{
		"news, with one old article among it":  {entries(news, 9, 9, -90, 8, 8, 8), false},
		"news, with one old article last":      {entries(news, 9, 9, 8, 8, 8, -90), false},
		"news, with old articles just changed": {entries(news, 9, 9, 8) + entries(revived, -90, -91, -92, -93, -94), false},
		"many old pages that are no articles":  {entries(plain, 9, 9, 8) + entries(page, -90, -91, -92, -93, -94, -95), false},
		"no address that fits":                 {entries(page, 9, 8, 7, -90, -91, -92, -93, -94), false},
		"control: a whole sitemap":             {entries(plain, 9, -90, 8, 8, 8), true},
		"control: one that marks its news":     {entries(news, 9, 8) + entries(plain, -90, -91, -92, -93, -94), true},
		"control: news of every day":           {entries(news, 9, 8, 7, 6, 5, 4, 3, 2, 1, 0, -1, -2), true},
	} {
		if got := surveyOf("<urlset>" + c.urls + "</urlset>").Reach; got.ShowsSilence() != c.isSilent {
			t.Errorf("%s: its reach is %v", name, got)
		}
	}
}

func TestAFeedInOrderOfChangeReachesBackOnlyToItsOldestChange(t *testing.T) {
	for lastChange, want := range map[int]Reach{7: RolledOver, -80: ReachesBack} {
		feed := "<feed>"
		for i, days := range [][2]int{{9, 9}, {8, 8}, {-90, lastChange}} {
			feed += fmt.Sprintf(`<entry><title>Cup</title><link href="/news/%d"/><published>%s</published><updated>%s</updated></entry>`, i, stampOfJanuary(days[0]), stampOfJanuary(days[1]))
		}
		if got := surveyOf(feed + "</feed>").Reach; got != want {
			t.Errorf("with a change on day %d, its reach is %v", lastChange, got)
		}
	}
}

func TestAWordStartsWhereTheScriptChanges(t *testing.T) {
	for word, texts := range map[string]string{
		"Skua":        "新型ロケットSkua、打ち上げ|新型Ｓｋｕａ号|ракетаSkua|จรวดSkua|🚀Skua|#Skua|𝐒𝐤𝐮𝐚 flies",
		"ロケットSkua":    "新型ロケットSkua|新型ロケット Skua|ﾛｹｯﾄSkua",
		"Ｓｋｕａ rocket": "The Skua rocket",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			if !(&Articles{Words: []string{word}}).Mentions(text) {
				t.Errorf("%q is not found in %q", word, text)
			}
		}
	}
	for word, text := range map[string]string{"port": "A report, aéroport, sŋport", "5": "1.5 and 25"} {
		if (&Articles{Words: []string{word}}).Mentions(text) {
			t.Errorf("%q is found in %q", word, text)
		}
	}
}
