package contract

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/index"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func inJanuary(day int) time.Time { return time.Date(2027, 1, day, 12, 0, 0, 0, time.UTC) }

// surveyed sorts out a list of a.example, whose entries' addresses follow /news/.
func surveyed(list source.Page, entries ...source.Entry) Listing {
	for _, e := range entries {
		e.URL = "http://a.example/news/" + e.URL
		list.Entries = append(list.Entries, e)
	}
	if list.URL == "" {
		list.URL = "http://a.example/feed"
	}
	return must(newsCase().Brief()).Articles.Survey(&list)
}

func TestAnEntryIsRuledOutOnlyByWhatItsListStates(t *testing.T) {
	for name, c := range map[string]struct {
		list    source.Page
		entries []source.Entry
		read    string
	}{
		"a date":                      {entries: []source.Entry{{URL: "1", Date: inJanuary(-5)}, {URL: "2", Date: inJanuary(20)}}},
		"a title":                     {entries: []source.Entry{{URL: "1", Title: "Football"}}},
		"a summary that was cut":      {entries: []source.Entry{{URL: "1", Title: "Football", Cut: true}}, read: "1"},
		"a name of its own":           {entries: []source.Entry{{URL: "48213-cup-final-replayed.html"}}},
		"a lone section's name":       {entries: []source.Entry{{URL: "world-us-canada-48213.html"}}, read: "world-us-canada-48213.html"},
		"a later change":              {entries: []source.Entry{{URL: "1", Date: inJanuary(20), Changed: true}}, read: "1"},
		"too few words":               {entries: []source.Entry{{URL: "48213"}, {URL: "world-news-c4gz8.html"}}, read: "48213 world-news-c4gz8.html"},
		"a section's name":            {entries: []source.Entry{{URL: "world-us-canada-1"}, {URL: "world-us-canada-2"}}, read: "world-us-canada-1 world-us-canada-2"},
		"a name in another script":    {entries: []source.Entry{{URL: "порт-кесса-закрыт"}}, read: "порт-кесса-закрыт"},
		"a title that is damaged":     {entries: []source.Entry{{URL: "1", Title: "Port K\ufffdssa shut"}}, read: "1"},
		"a link that is no title":     {list: source.Page{Loose: true}, entries: []source.Entry{{URL: "1", Title: "Read more"}}, read: "1"},
		"an odd address":              {entries: []source.Entry{{URL: "port-kessa-shut%3F?utm_source=rss"}}, read: "port-kessa-shut%3F"},
		"one that another site lists": {list: source.Page{URL: "http://b.example/feed"}, entries: []source.Entry{{URL: "x;q=port-kessa-shut"}}},
		"queries that tell two apart": {entries: []source.Entry{{URL: "show?id=1"}, {URL: "show?id=2"}}, read: "show?id=1 show?id=2"},
	} {
		var read []string
		l := surveyed(c.list, c.entries...)
		for _, e := range l.Picked {
			read = append(read, strings.TrimPrefix(e.URL, "http://a.example/news/"))
		}
		if got := strings.Join(read, " "); got != c.read {
			t.Errorf("%s: %q are read, want %q", name, got, c.read)
		}
	}
}

func TestOneCandidateTooManyIsAGap(t *testing.T) {
	var entries []source.Entry
	for i := range maxCandidates + 1 {
		entries = append(entries, source.Entry{URL: fmt.Sprint(i)})
	}
	if all, more := surveyed(source.Page{}, entries[1:]...), surveyed(source.Page{}, entries...); all.Reach.HasGap() || !more.Reach.HasGap() {
		t.Errorf("their reaches are %v and %v", all.Reach, more.Reach)
	}
}

func TestOnlyAListWithTitlesSaysSinceWhenItIsWhole(t *testing.T) {
	entry := func(day int, title string) source.Entry {
		return source.Entry{URL: fmt.Sprint(day), Title: title, Date: inJanuary(day)}
	}
	feed := source.Page{Rolls: true}
	if got := surveyed(feed, entry(2, "Pinned"), entry(8, "Cup"), entry(5, "Fish")).Since; !got.Equal(inJanuary(5)) {
		t.Errorf("a feed is whole since %v", got)
	}
	if got := surveyed(feed, entry(8, "Cup"), entry(5, "")).Since; !got.IsZero() {
		t.Errorf("a sitemap is whole since %v", got)
	}
}

func TestOneOldEntryDoesNotMakeAFeedReachBack(t *testing.T) {
	feedOf := func(days ...int) *source.Page {
		feed := &source.Page{URL: "http://a.example/feed", Rolls: true}
		for i, day := range days {
			feed.Entries = append(feed.Entries, source.Entry{URL: fmt.Sprint("http://a.example/news/", i), Title: "Cup", Date: inJanuary(day)})
		}
		return feed
	}
	standing := feedOf(9, 9, 8, 8, -90)
	standing.Entries[4].URL = "http://a.example/app"
	for i, c := range []struct {
		feed *source.Page
		want Reach
	}{
		{feedOf(9, 9, -90, 8, 8), RolledOver}, {feedOf(9, 8, 9, 8, -90), RolledOver}, {standing, RolledOver},
		{feedOf(9, 8, -90), ReachesBack}, {feedOf(-90, 8, 9), ReachesBack}, {feedOf(9, 7, 8, -2, -1, -5, -9, -20), ReachesBack},
	} {
		got := must(newsCase().Brief()).Articles.Survey(c.feed)
		if got.Reach != c.want || c.want == RolledOver && !got.Since.Equal(inJanuary(8)) {
			t.Errorf("feed %d has the reach %v, since %v", i, got.Reach, got.Since)
		}
	}
}

func TestEveryEntryOfAFeedIsJudged(t *testing.T) {
	survey := func(link string) Listing {
		feed := must(index.Parse([]byte(`<rss><channel>
			<item><title>Council to raise its parking charges</title><link>/news/live#2</link><pubDate>2027-01-08T12:00:00Z</pubDate></item>
			<item><title>Port Kessa shut</title>`+link+`<pubDate>2027-01-06T12:00:00Z</pubDate></item></channel></rss>`), source.Request{URL: "http://a.example/feed"}))
		feed.URL = "http://a.example/feed"
		return must(newsCase().Brief()).Articles.Survey(&feed)
	}
	if got := survey("<link>/news/live#1</link>").Picked; len(got) != 1 || !got[0].First.Equal(inJanuary(6)) || !got[0].Date.Equal(inJanuary(8)) {
		t.Errorf("of entries that share a page, %v are read", got)
	}
	if got := survey("<link>/news/notice?utm_source=x&amp;id=71</link>").Picked; len(got) != 1 || got[0].URL != "http://a.example/news/notice?id=71" {
		t.Errorf("for an address with a query, %v are read", got)
	}
	if got := survey(""); len(got.Barred) != 1 {
		t.Errorf("an entry with no link leaves no gap: %+v", got)
	}
}
