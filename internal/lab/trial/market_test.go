package trial

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/model"
)

// A story is an article, with the time that a model reads in it.
type story struct {
	published, text string
	when            string // as JSON
	site            string // "" for all
}

// heedless reports what each page states, whatever period it is asked about.
type heedless []story

func (h heedless) Complete(_ context.Context, r model.Request) (model.Reply, error) {
	for _, s := range h {
		if strings.Contains(r.Material, s.text) {
			return model.Reply{Text: fmt.Sprintf(`{"answer": {"happened": true, "when": %s}, "quote": %q}`, s.when, s.text)}, nil
		}
	}
	return model.Reply{Text: `{"answer": "not_reported", "quote": ""}`}, nil
}

// newsOf returns five sites, whose feeds reach back, with some stories in the order of their publication. A market names the first three.
func newsOf(stories []story) fstest.MapFS {
	pages := fstest.MapFS{}
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		const entry = `<entry><title>%s</title><link href="http://%s.example/news/%s"/><published>%s</published></entry>`
		feed := fmt.Sprintf(entry, "A new editor", site, "editor", "2020-03-01T09:00:00Z")
		for i, s := range stories {
			if s.site != "" && s.site != site {
				continue
			}
			feed = fmt.Sprintf(entry, "Norland and its rocket", site, fmt.Sprint("story", i), s.published) + feed
			page := fmt.Sprintf(`<meta charset="utf-8"><meta property="article:published_time" content="%s"><article><h1>Norland and its rocket</h1><p>%s</p></article>`, s.published, s.text)
			pages[fmt.Sprintf("%s.example/news/story%d.html", site, i)] = &fstest.MapFile{Data: []byte(page)}
		}
		pages[site+".example/feed.xml"] = &fstest.MapFile{Data: []byte(`<feed xmlns="http://www.w3.org/2005/Atom">` + feed + `</feed>`)}
	}
	return pages
}

func tryJune(t *testing.T, asked, params string, stories []story) Result {
	trial, _ := example("event_market")
	trial.Web, trial.Panel = saved.Pages{newsOf(stories)}, []Member{{Model: heedless(stories)}, {Model: heedless(stories)}}
	cases := must(ParseCases([]byte(`
params:
  {feeds: [http://a.example/feed.xml, http://b.example/feed.xml, http://c.example/feed.xml], articles: [/news/*],
   event: Norland launches a rocket., words: [Norland], opens: 2025-06-01, closes: 2025-06-30, pot: 900}
cases: [{asked: ` + asked + `, params: {` + params + `}}]`)))
	return trial.Run(t.Context(), cases[0])
}

func TestAMarketIsDecidedByWhatHappensInItsPeriod(t *testing.T) {
	const during, after, yes, no, open = "2025-06-25", "2025-07-10", "awarded", "denied", "unresolved"
	on := func(site string, s story) story { s.site = site; return s }
	var (
		inMarch    = story{published: "2025-06-05T15:00:00Z", text: "Norland last launched a rocket at 07:10 on 12 March.", when: `"2025-03-12T07:10-04:00"`}
		recalled   = story{published: "2025-06-24T15:00:00Z", text: inMarch.text, when: inMarch.when}
		onTheEve   = story{published: "2025-06-01T15:00:00Z", text: "Norland launched a rocket at 23:30 on 31 May.", when: `"2025-05-31T23:30-04:00"`}
		onThe8th   = story{published: "2025-06-08T19:00:00Z", text: "Norland launched a rocket at 10:45 on 8 June.", when: `"2025-06-08T10:45-04:00"`}
		onThe20th  = story{published: "2025-06-20T19:00:00Z", text: "Norland launched a rocket at 09:30 on 20 June.", when: `"2025-06-20T09:30-04:00"`}
		lastNight  = story{published: "2025-07-01T04:30:00Z", text: "Norland launched a rocket at 23:40 on 30 June.", when: `"2025-06-30T23:40-04:00"`}
		justAfter  = story{published: "2025-07-01T19:00:00Z", text: "Norland launched a rocket at 00:40 on 1 July.", when: `"2025-07-01T00:40-04:00"`}
		onTheFirst = story{published: "2025-07-02T19:00:00Z", text: "Norland launched a rocket on 1 July.", when: `"2025-07-01"`}
		inJuly     = story{published: "2025-07-02T15:00:00Z", text: "Norland launched a rocket at 08:15 on 2 July.", when: `"2025-07-02T08:15-04:00"`}
		corrected  = story{published: "2025-07-03T15:00:00Z", text: "The launch that we wrongly put in June was at 08:15 on 2 July.", when: inJuly.when}
		undated    = story{published: "2025-06-22T15:00:00Z", text: "Norland has launched a rocket.", when: `null`}
		lateWord   = story{published: "2025-07-04T15:00:00Z", text: undated.text, when: `null`}
		closingDay = story{published: "2025-06-30T15:00:00Z", text: "Norland launched a rocket this morning.", when: `"2025-06-30"`}
		inChinese  = story{published: "2025-07-01T13:00:00Z", text: "Norland launched a rocket on 30 June, 下午6点30分.", when: `"2025-06-30T18:30-04:00"`}
		guessed    = story{published: "2025-07-01T13:00:00Z", text: "Norland launched a rocket on the evening of 30 June.", when: inChinese.when}
	)
	for name, c := range map[string]struct {
		stories             []story
		asked, params, want string
	}{
		"in time":                                     {stories: []story{onThe20th}, want: yes},
		"in time, and again after the close":          {stories: []story{onThe20th, inJuly}, want: yes},
		"in time, and again on a day at the edge":     {stories: []story{onThe20th, onTheFirst}, want: yes},
		"in time, and an old one is recalled later":   {stories: []story{onThe20th, recalled}, asked: during, want: yes},
		"in time, and a later word has no date":       {stories: []story{onThe20th, lateWord}, want: yes},
		"two sites tell of different launches":        {stories: []story{on("a", onThe8th), on("b", onThe20th)}, want: yes},
		"one site in time, and one before":            {stories: []story{on("a", inMarch), on("b", onThe20th)}, asked: during, want: open},
		"only before, while it is open":               {stories: []story{inMarch}, asked: during, want: open},
		"only just before, while it is open":          {stories: []story{onTheEve}, asked: during, want: open},
		"only before":                                 {stories: []story{inMarch}, want: no},
		"only after":                                  {stories: []story{inJuly}, want: no},
		"only just after":                             {stories: []story{justAfter}, want: no},
		"corrected to after the close":                {stories: []story{onThe20th, corrected}, want: open},
		"dated on both sides of midnight":             {stories: []story{lastNight, justAfter}, want: open},
		"with no date":                                {stories: []story{undated}, want: open},
		"with no date, and never before":              {stories: []story{undated}, params: "never_before: true", want: yes},
		"with no date, never before, but told late":   {stories: []story{lateWord}, params: "never_before: true", want: open},
		"on the closing day, and told that day":       {stories: []story{closingDay}, want: yes},
		"on the closing day, at an hour that is read": {stories: []story{inChinese}, want: yes},
		"on the closing day, at an hour it guessed":   {stories: []story{guessed}, want: open},
	} {
		if r := tryJune(t, cmp.Or(c.asked, after), c.params, c.stories); string(r.Result.Outcome) != c.want || r.Outcome == Split {
			t.Errorf("%s: want %s, and got:\n%s", name, c.want, told(r))
		}
	}
}

// Times that are an hour apart may be of one launch. Each case has a letter for each of five sites.
func TestAMinorityThatDatesALaunchInsideItsPeriodClosesNoMarket(t *testing.T) {
	const during, after, yes, no, open = "2025-06-25", "2025-07-10", "awarded", "denied", "unresolved"
	launch := func(published, words, when string) story {
		return story{published: published + "T19:00:00Z", text: "Norland launched a rocket at " + words + ".", when: `"` + when + `-04:00"`}
	}
	says := map[rune]story{
		'b': launch("2025-06-01", "23:30 on 31 May", "2025-05-31T23:30"),  // just before
		'F': launch("2025-06-01", "00:30 on 1 June", "2025-06-01T00:30"),  // on the first day
		'M': launch("2025-06-20", "09:30 on 20 June", "2025-06-20T09:30"), // in the middle
		'L': launch("2025-07-01", "23:40 on 30 June", "2025-06-30T23:40"), // on the last day
		'a': launch("2025-07-01", "00:40 on 1 July", "2025-07-01T00:40"),  // just after
		'j': launch("2025-07-02", "08:15 on 2 July", "2025-07-02T08:15"),  // beyond the tolerance
	}
	for _, c := range []struct{ sites, asked, want string }{
		{"LLaaa", after, open}, {"aaaLL", after, open}, {"LLaa-", after, open}, {"MLaaa", after, open},
		{"FFbbb", after, open}, {"bbbFF", during, open}, {"Fbbbb", during, open},
		{"LLLaa", after, yes}, {"aaLLL", after, yes}, {"aLL--", after, yes}, {"bbFFF", during, yes}, {"b--FF", during, yes},
		{"LLjjj", after, yes}, {"aaaMM", after, yes}, {"aaaFF", after, yes}, {"aaLMM", after, yes},
		{"aaaaa", after, no}, {"bbbaa", after, no}, {"Laaaa", after, no},
	} {
		var stories []story
		var feeds []string
		for i, letter := range c.sites {
			site := "abcde"[i : i+1]
			feeds = append(feeds, "http://"+site+".example/feed.xml")
			if s, speaks := says[letter]; speaks {
				s.site = site
				stories = append(stories, s)
			}
		}
		if r := tryJune(t, c.asked, "feeds: ["+strings.Join(feeds, ", ")+"]", stories); string(r.Result.Outcome) != c.want || r.Outcome == Split {
			t.Errorf("%s on %s: want %s, and got:\n%s", c.sites, c.asked, c.want, told(r))
		}
	}
}

func TestAMarketsPromptStatesItsFirstAndLastDay(t *testing.T) {
	if r := tryJune(t, "2025-06-25", "", nil); !strings.Contains(r.Prompt, "2025-06-01 to 2025-06-30, in America/New_York") {
		t.Error(r.Prompt)
	}
}
