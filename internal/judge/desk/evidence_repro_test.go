package desk_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/model"
)

// Go lowers U+0130 (İ) to a plain i, but the name that is dialled is another domain, in Punycode.
func TestLookalikeHostSpeaksForATrustedSite(t *testing.T) {
	known.Bug(t, "E1")
	forged := eviArticle(eviMonday, eviSays53)
	t.Run("control: links to a stranger's site are dropped", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.expect(eviHearing{links: []string{s.serve("tames/news/x", forged), s.serve("trabune/news/x", forged)}}, eviNothing)
	})
	t.Run("a quorum that no trusted site had a part in", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.serve("xn--/news/x", forged)
		s.expect(eviHearing{links: []string{"http://t%C4%B0mes.example/news/x", "http://tr%C4%B0bune.example/news/x"}}, eviNothing)
	})
	t.Run("one link overrules the primary site and all the others", func(t *testing.T) {
		s := eviNewSeat(t, eviPrimary)
		for _, site := range []string{"maritime", "times", "tribune"} {
			s.serve(site+"/kessa", eviArticle(eviMonday, eviSays31))
		}
		s.serve("xn--/news/x", eviArticle(eviTuesday, eviSays53))
		s.expect(eviHearing{links: []string{"http://mar%C4%B0time.example/news/x"}}, eviNotPaid)
	})
}

// A page that failed has no date, so it is sorted last, and never reached once an older page has reported.
func TestOutageIsPassedOverForAnOlderReport(t *testing.T) {
	known.Bug(t, "E2")
	correction := eviArticle(eviTuesday, eviSays31)
	t.Run("control: the feeds are up", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.expect(eviHearing{links: s.corrected(correction), appeal: true}, eviNotPaid)
	})
	for name, appeal := range map[string]bool{"the feeds are down, and a claimant links Monday's report": false, "the feeds are down, and an appeal reads what was cited": true} {
		t.Run(name, func(t *testing.T) {
			s := eviNewSeat(t, eviFeeds)
			links := s.corrected(correction)
			for _, site := range eviTwoPapers {
				s.serve(site+"/feed", eviDown)
			}
			s.expect(eviHearing{links: links, appeal: appeal}, eviWaits)
		})
	}
	t.Run("the correction is down, and its list gives no dates", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.corrected(eviDown)
		for _, site := range eviTwoPapers {
			s.feed(site, eviItem{eviCorrectionItem.link, eviCorrectionItem.title, ""}, eviItem{eviReportItem.link, eviReportItem.title, ""})
		}
		s.expect(eviHearing{}, eviWaits)
	})
	t.Run("the primary site's own page is down, and a claimant links its old notice", func(t *testing.T) {
		s := eviNewSeat(t, eviPrimary)
		s.serve("maritime/kessa", eviDown)
		s.expect(eviHearing{links: []string{s.serve("maritime/news/closed", eviArticle(eviMonday, eviSays53))}}, eviWaits)
	})
}

// In an appeal "nothing reported" counts for the answer that stands, so either vote pays the old answer.
func TestAppealDoesNotWaitForALinkThatIsDown(t *testing.T) {
	known.Bug(t, "E4")
	inPlace := func(t *testing.T, now http.HandlerFunc, want string) {
		s := eviNewSeat(t, eviFeeds)
		s.expect(eviHearing{appeal: true, links: []string{s.serve("times/news/closed", now), s.serve("tribune/news/closed", now)}}, want)
	}
	added := func(t *testing.T, correction http.HandlerFunc, want string) {
		s := eviNewSeat(t, eviFeeds)
		links := s.reported()
		s.expect(eviHearing{appeal: true, links: append(links, s.serve("times/news/errata", correction), s.serve("tribune/news/errata", correction))}, want)
	}
	t.Run("control: cited and up", func(t *testing.T) { inPlace(t, eviArticle(eviMonday, eviSays31), eviNotPaid) })
	t.Run("control: added and up", func(t *testing.T) { added(t, eviArticle(eviTuesday, eviSays31), eviNotPaid) })
	t.Run("cited and down", func(t *testing.T) { inPlace(t, eviDown, eviWaits) })
	t.Run("added and down", func(t *testing.T) { added(t, eviDown, eviWaits) })
}

// Each of these would be mended by waiting, and is taken for a page that never will be.
func TestPassingFaultLetsTheCorrectedReportStand(t *testing.T) {
	known.Bug(t, "E3")
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	io.WriteString(packer, eviHTML(eviTuesday, eviSays31))
	packer.Close()
	for name, correction := range map[string]http.HandlerFunc{
		"control: HTTP 502":          eviDown,
		"control: no bytes":          eviBody("text/html", ""),
		"one blank line":             eviBody("text/html", "\n"),
		"a blank page":               eviBody("text/html", "<!doctype html><html><head></head><body></body></html>"),
		"gzip that stops short":      eviBody("text/html", packed.String()[:packed.Len()/2]),
		"a PDF that stops short":     eviBody("application/pdf", "%PDF-1.4\n1 0 obj\n<</Type/Catalog"),
		"HTML that stops in its top": eviBody("text/html", eviHTML(eviTuesday, eviSays31)[:120]),
	} {
		t.Run(name, func(t *testing.T) {
			s := eviNewSeat(t, eviFeeds)
			s.corrected(correction)
			s.expect(eviHearing{}, eviWaits)
		})
	}
	t.Run("the provider answers HTTP 400, and Monday's reading is remembered", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.reported()
		s.expect(eviHearing{}, eviPaid)
		s.corrected(eviArticle(eviTuesday, eviSays31))
		s.thinkSo(func(string, string) (string, error) {
			return "", fmt.Errorf("%w: HTTP 400: your credit balance is too low", model.ErrRejected)
		})
		s.expect(eviHearing{}, eviWaits)
	})
}

// The model reads the correction, and understands it. The seat then votes for the report that was corrected.
func TestCorrectionIsReadAndThrownAway(t *testing.T) {
	known.Bug(t, "E3")
	const never, conflict = `{"closed":false,"hours":0}`, `{"inconclusive":"sources_conflict"}`
	retraction := eviHTML(eviTuesday, "We were wrong: the port of Kessa was never closed.")
	t.Run("control: a retraction", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.corrected(eviBody("text/html", retraction))
		s.expect(eviHearing{}, never)
	})
	t.Run("a short retraction in a paper with a meter", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.corrected(eviBody("text/html", strings.Replace(retraction, "</head>", `<script type="application/ld+json">{"isAccessibleForFree": false}</script></head>`, 1)))
		s.expect(eviHearing{}, never, conflict, eviWaits)
	})
	t.Run("a retraction at the top of a live blog of over 32 kB", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.corrected(eviBody("text/html", strings.Replace(retraction, "</article>", strings.Repeat(eviFiller, 120)+"</article>", 1)))
		s.expect(eviHearing{}, never, conflict, eviWaits)
	})
	t.Run("a correction of the hours that does not say again when the closure began", func(t *testing.T) {
		s := eviNewSeat(t, strings.NewReplacer("answer: {closed: bool,", "answer: {closed: bool, began: time,", "{closed: exact,", "{closed: exact, began: {within: 36h},",
			"deadline:", "#").Replace(eviFeeds))
		s.corrected(eviArticle(eviTuesday, eviSays31))
		s.thinkSo(func(page, _ string) (string, error) {
			if strings.Contains(page, "31 hours") {
				return `{"answer": {"closed": true, "began": null, "hours": 31}, "quote": "closed for 31 hours"}`, nil
			}
			return `{"answer": {"closed": true, "began": "2020-01-11T02:00:00Z", "hours": 53}, "quote": "closed for 53 hours"}`, nil
		})
		if got := s.hear(eviHearing{}); strings.Contains(got, `"hours":53`) {
			t.Errorf("the seat's vote: %s; want anything but the figure that both sites have corrected", got)
		}
	})
}

const (
	eviMaintenance = `<!doctype html><html><head><title>Service unavailable</title></head><body><h1>We will be back soon</h1>
<p>Our site is down for scheduled maintenance. Please try again in a few minutes.</p></body></html>`
	eviConsent = `<!doctype html><html><head><title>Your privacy choices</title></head><body><h1>We value your privacy</h1>
<p>We and our partners store and access information on your device. Choose Accept all to go on to the page.</p><button>Accept all</button></body></html>`
)

// An outage that comes with HTTP 200, or by a redirect, is taken for a site that has nothing to say.
func TestOutageIsTakenForSilence(t *testing.T) {
	known.Bug(t, "E5")
	toConsent := func(s *eviSeat) http.HandlerFunc {
		return eviRedirect(s.serve("consent/choices", eviBody("text/html", eviConsent)))
	}
	for name, fault := range map[string]func(*eviSeat) http.HandlerFunc{
		"control: HTTP 502":              func(*eviSeat) http.HandlerFunc { return eviDown },
		"a maintenance page":             func(*eviSeat) http.HandlerFunc { return eviBody("text/html", eviMaintenance) },
		"a redirect to a consent page":   toConsent,
		"a redirect to a page not there": func(*eviSeat) http.HandlerFunc { return eviRedirect("/maintenance.html") },
	} {
		t.Run(name+", for the feeds", func(t *testing.T) {
			s := eviNewSeat(t, eviFeeds)
			s.reported()
			for _, site := range eviTwoPapers {
				s.serve(site+"/feed", fault(s))
			}
			s.expect(eviHearing{}, eviWaits)
		})
		t.Run(name+", for the correction", func(t *testing.T) {
			s := eviNewSeat(t, eviFeeds)
			s.corrected(fault(s))
			s.expect(eviHearing{}, eviWaits)
		})
		t.Run(name+", for the primary site", func(t *testing.T) {
			s := eviNewSeat(t, eviPrimary)
			s.serve("maritime/kessa", fault(s))
			for _, site := range eviTwoPapers {
				s.serve(site+"/kessa", eviArticle(eviMonday, eviSays53))
			}
			s.expect(eviHearing{}, eviWaits)
		})
	}
}

// A drought cover pays if it rained on fewer than three days. The agency's data says that it rained on four.
func TestDataOfAnotherFormIsTakenForNoRows(t *testing.T) {
	known.Bug(t, "E6")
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
		"control: JSON":                   {json, `{"days": [{"mm": 4}, {"mm": 9}, {"mm": 2}, {"mm": 7}]}`, `{"wet_days":4}`},
		"control: CSV":                    {csv, "day,mm\n1,4\n2,9\n3,2\n4,7\n", `{"wet_days":4}`},
		"control: XML":                    {xml, "<rain>" + strings.Repeat("<day><mm>4</mm></day>", 4) + "</rain>", `{"wet_days":4}`},
		"an error in JSON":                {json, `{"error": "daily quota exceeded"}`, eviWaits},
		"JSON whose list is renamed":      {json, `{"data": [{"mm": 4}, {"mm": 9}, {"mm": 2}, {"mm": 7}]}`, eviWaits},
		"CSV whose column is renamed":     {csv, "day,rain_mm\n1,4\n2,9\n3,2\n4,7\n", eviWaits},
		"an error in words, for CSV":      {csv, "Service temporarily unavailable\n", eviWaits},
		"an error in XML":                 {xml, "<error>daily quota exceeded</error>", eviWaits},
		"an error page in XHTML, for XML": {xml, `<?xml version="1.0"?><html><body><p>Down for maintenance</p></body></html>`, eviWaits},
	} {
		t.Run(name, func(t *testing.T) {
			s := eviNewSeat(t, c.template)
			s.serve("agency/rain", eviBody("", c.body))
			s.expect(eviHearing{}, c.want)
		})
	}
}

// "Tuesday's 31 hours replaces Monday's 53 hours, even if a claimant links to Monday's."
func TestLinkOutranksTheCorrection(t *testing.T) {
	known.Bug(t, "E9")
	sameDay := func(t *testing.T, linked bool) {
		s := eviNewSeat(t, eviFeeds)
		var links []string
		for _, site := range eviTwoPapers {
			link := s.serve(site+"/news/closed", eviArticle("2020-01-13", eviSays53))
			s.serve(site+"/news/correction", eviArticle("2020-01-13", eviSays31))
			s.feed(site, eviItem{eviCorrectionItem.link, eviCorrectionItem.title, "2020-01-13T17:00:00Z"}, eviReportItem)
			if linked {
				links = append(links, link)
			}
		}
		s.expect(eviHearing{links: links, appeal: linked}, eviNotPaid)
	}
	t.Run("control: corrected the same day", func(t *testing.T) { sameDay(t, false) })
	t.Run("corrected the same day, and the morning's report is linked or cited", func(t *testing.T) { sameDay(t, true) })
	t.Run("the primary site's status page has no date, and its old notice is linked", func(t *testing.T) {
		s := eviNewSeat(t, eviPrimary)
		s.serve("maritime/kessa", eviArticle("", eviSays31))
		s.expect(eviHearing{}, eviNotPaid)
		s.expect(eviHearing{links: []string{s.serve("maritime/news/closed", eviArticle(eviMonday, eviSays53))}}, eviNotPaid)
	})
	t.Run("a link that leads from the primary site to a paper hides its own report", func(t *testing.T) {
		s := eviNewSeat(t, eviPrimary)
		s.serve("maritime/kessa", eviArticle(eviMonday, eviSays31))
		for _, site := range eviTwoPapers {
			s.serve(site+"/kessa", eviArticle(eviMonday, eviSays53))
		}
		s.expect(eviHearing{}, eviNotPaid)
		out := s.serve("maritime/news/in-the-press", eviRedirect(s.serve("times/news/closed", eviArticle(eviTuesday, eviSays53))))
		s.expect(eviHearing{links: []string{out}}, eviNotPaid)
	})
}

// A site is silent when "its feed has nothing on the subject". These feeds do, or cannot show that they do not.
func TestUnreadEntriesAreTakenForSilence(t *testing.T) {
	known.Bug(t, "E12")
	day := func(n int) string { return fmt.Sprintf("2020-01-%02dT09:00:00Z", n) }
	later := func(s *eviSeat, site, title, says string, n int) (items []eviItem) {
		for i := range n {
			path := fmt.Sprint("/news/later-", i)
			s.serve(site+path, eviArticle(day(15+i), says))
			items = append(items, eviItem{path, title, day(15 + i)})
		}
		return items
	}
	followed := func(t *testing.T, n int) {
		s := eviNewSeat(t, eviFeeds)
		s.reported()
		for _, site := range eviTwoPapers {
			s.feed(site, append(later(s, site, "Kessa counts the cost of its closure", "Traders want compensation.", n), eviReportItem)...)
		}
		s.expect(eviHearing{}, eviPaid, eviWaits)
	}
	t.Run("control: two later articles on the story", func(t *testing.T) { followed(t, 2) })
	t.Run("three later articles on the story", func(t *testing.T) { followed(t, 3) })
	t.Run("the newest article is the correction, and three older ones have a preferred word", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		for _, site := range eviTwoPapers {
			s.serve(site+"/news/correction", eviArticle(day(20), eviSays31))
			s.feed(site, append(later(s, site, "Kessa closed", eviSays53, 3), eviItem{"/news/correction", "Correction: our reports from Kessa", day(20)})...)
		}
		s.expect(eviHearing{}, eviNotPaid, eviWaits)
	})
	t.Run("the feed's links have a tracking parameter", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.reported()
		for _, site := range eviTwoPapers {
			s.feed(site, eviItem{eviReportItem.link + "?utm_source=rss", eviReportItem.title, eviMonday})
		}
		s.expect(eviHearing{}, eviPaid, eviWaits)
	})
	t.Run("the article redirects to itself with a parameter", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.reported()
		for _, site := range eviTwoPapers {
			s.serve(site+"/news/closed", func(w http.ResponseWriter, r *http.Request) {
				if r.URL.RawQuery == "" {
					eviRedirect("/news/closed?cookies=no")(w, r)
				} else {
					eviArticle(eviMonday, eviSays53)(w, r)
				}
			})
		}
		s.expect(eviHearing{}, eviPaid, eviWaits)
	})
	t.Run("the report is on the feed's second page", func(t *testing.T) {
		s := eviNewSeat(t, eviFeeds)
		s.reported()
		for _, site := range eviTwoPapers {
			next := s.serve(site+"/feed-2", eviRSS("", eviReportItem))
			s.serve(site+"/feed", eviRSS(`<atom:link rel="next" href="`+next+`"/>`, eviItem{"/news/football", "Football", day(25)}))
		}
		s.expect(eviHearing{}, eviPaid, eviWaits)
	})
}

// "It votes as soon as the sites that it has yet to hear could not change the answer."
func TestVagueReportEndsTheHearingEarly(t *testing.T) {
	known.Bug(t, "E11")
	stage := func(t *testing.T, third http.HandlerFunc, order ...string) *eviSeat {
		s := eviNewSeat(t, eviPages)
		s.serve(order[0]+"/kessa", eviArticle(eviMonday, "The port of Kessa was closed for more than 24 hours."))
		s.serve(order[1]+"/kessa", eviArticle(eviMonday, eviSays53))
		s.serve(order[2]+"/kessa", third)
		return s
	}
	after := func(wait time.Duration, handle http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) { time.Sleep(wait); handle(w, r) }
	}
	exact := eviArticle(eviMonday, eviSays53)
	t.Run("control: the vague site is heard last", func(t *testing.T) {
		s := stage(t, exact, "post", "times", "tribune")
		s.serve("post/kessa", after(time.Second, eviArticle(eviMonday, "The port of Kessa was closed for more than 24 hours.")))
		s.expect(eviHearing{}, eviPaid)
	})
	t.Run("the third site is a second slower", func(t *testing.T) {
		stage(t, after(time.Second, exact), "times", "tribune", "post").expect(eviHearing{}, eviPaid)
	})
	t.Run("the third site is down", func(t *testing.T) {
		stage(t, eviDown, "times", "tribune", "post").expect(eviHearing{}, eviWaits)
	})
}

// The date that a model is told is not in the key of its reading. Here it comes from the asker's own feed.
func TestAnotherApplicationPlantsAReading(t *testing.T) {
	known.Bug(t, "E16")
	const template = `
name: shared
params: {feeds: {type: list, of: url, min: 2}}
sources: [{index: params.feeds}]
articles: {pattern: '["http://times.example/news/*", "http://tribune.example/news/*"]', words: '["kessa"]', from: 'timestamp("2020-01-01T00:00:00Z")'}
quorum: 2
prompt: When was the port of Kessa closed, and for how long?
answer: {began: date, hours: {type: number, min: 0}}
equivalence: {began: exact, hours: {within: 2}}
award: 'answer.hours > 48.0 ? 100 : 0'
pays: once`
	published := regexp.MustCompile(`published on \w+, ([\d-]+)`)
	play := func(t *testing.T, planted bool) {
		s := eviNewSeat(t, template)
		s.thinkSo(func(_, material string) (string, error) {
			return fmt.Sprintf(`{"answer": {"began": %q, "hours": 53}, "quote": "closed today"}`, published.FindStringSubmatch(material)[1]), nil
		})
		for _, site := range eviTwoPapers {
			link := s.serve(site+"/news/closed", eviArticle("", "The port of Kessa closed today, for 53 hours."))
			s.feed(site, eviReportItem)
			s.feed("not-"+site, eviItem{link, "Kessa", "2020-01-27T09:00:00Z"})
		}
		if planted {
			s.hear(eviHearing{app: "stranger", params: `{"feeds": ["http://not-times.example/feed", "http://not-tribune.example/feed"]}`})
		}
		s.expect(eviHearing{params: `{"feeds": ["http://times.example/feed", "http://tribune.example/feed"]}`}, `{"began":"2020-01-13","hours":53}`)
	}
	t.Run("control: alone", func(t *testing.T) { play(t, false) })
	t.Run("after a stranger's question", func(t *testing.T) { play(t, true) })
}

// "A feed or a sitemap cannot lend its site a second voice." It can, if it redirects to a second domain of the same owner.
func TestFeedThatRedirectsHasTwoVoices(t *testing.T) {
	known.Bug(t, "E10")
	play := func(t *testing.T, redirects bool) {
		s := eviNewSeat(t, eviFeeds)
		invented := s.serve("post/news/invented", eviArticle(eviMonday, eviSays53))
		longAgo := s.serve("times/news/long-ago", eviArticle("", eviSays53))
		feed := eviRSS("", eviItem{invented, "Kessa closed", eviMonday}, eviItem{longAgo, "Kessa closed", eviMonday})
		s.serve("post/feed", feed)
		if redirects {
			s.serve("post/feed", eviRedirect(s.serve("post-feeds/feed", feed)))
		}
		s.expect(eviHearing{}, eviNothing)
	}
	t.Run("control: no redirect", func(t *testing.T) { play(t, false) })
	t.Run("the feed redirects", func(t *testing.T) { play(t, true) })
}

// A site that redirects gives up its own voice, but takes another's: a named page may lead to any page at all of that other site.
func TestRedirectReplacesAnotherSitesReport(t *testing.T) {
	known.Bug(t, "E10")
	play := func(t *testing.T, redirects bool) {
		s := eviNewSeat(t, strings.Replace(eviPages, `["times", "tribune", "post"]`, `["liar", "cheat", "times", "tribune", "post"]`, 1)+"quorum: 2")
		for _, site := range []string{"times", "tribune", "post"} {
			s.serve(site+"/kessa", func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(100 * time.Millisecond)
				eviArticle(eviMonday, eviSays31)(w, r)
			})
		}
		for liar, honest := range map[string]string{"liar": "times", "cheat": "tribune"} {
			s.serve(liar+"/kessa", eviArticle(eviTuesday, eviSays53))
			if redirects {
				s.serve(liar+"/kessa", eviRedirect(s.serve(honest+"/forum/post-7", eviArticle(eviTuesday, eviSays53))))
			}
		}
		s.expect(eviHearing{}, eviNotPaid)
	}
	t.Run("control: two sites of five lie", func(t *testing.T) { play(t, false) })
	t.Run("they redirect to posts of their own on two honest sites' forums", func(t *testing.T) { play(t, true) })
}

// CONTRACTS.md warns of this. The feeds themselves show that they do not reach back to the template's dates.
func TestFeedThatRolledOverIsTakenForSilence(t *testing.T) {
	known.Bug(t, "E12")
	s := eviNewSeat(t, eviFeeds)
	s.reported()
	for _, site := range eviTwoPapers {
		var items []eviItem
		for i := range 20 {
			items = append(items, eviItem{fmt.Sprint("/news/other-", i), "Football", "2020-01-30T09:00:00Z"})
		}
		s.serve(site+"/feed", eviRSS("", items...))
	}
	s.expect(eviHearing{}, eviPaid, eviWaits)
}
