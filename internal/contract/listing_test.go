package contract

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
