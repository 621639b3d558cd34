package runner_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/model"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A page that failed has no date, so it is sorted last, and never reached once an older page has reported.
func TestOutageIsPassedOverForAnOlderReport(t *testing.T) {
	correction := article(tuesday, says31)
	t.Run("control: the feeds are up", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.expect(hearing{links: s.corrected(correction), appeal: true}, notPaid)
	})
	for name, appeal := range map[string]bool{"the feeds are down, and a claimant links Monday's report": false, "the feeds are down, and an appeal reads what was cited": true} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			links := s.corrected(correction)
			for _, site := range twoPapers {
				s.serve(site+"/feed", down)
			}
			s.expect(hearing{links: links, appeal: appeal}, waits)
		})
	}
	t.Run("the correction is down, and its list gives no dates", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(down)
		for _, site := range twoPapers {
			s.feed(site, item{correctionItem.link, correctionItem.title, ""}, item{reportItem.link, reportItem.title, ""})
		}
		s.expect(hearing{}, waits)
	})
	t.Run("the primary site's own page is down, and a claimant links its old notice", func(t *testing.T) {
		s := newSeat(t, byPrimary)
		s.serve("maritime/kessa", down)
		s.expect(hearing{links: []string{s.serve("maritime/news/closed", article(monday, says53))}}, waits)
	})
}

// In an appeal "nothing reported" counts for the answer that stands, so either vote pays the old answer.
func TestAppealDoesNotWaitForALinkThatIsDown(t *testing.T) {
	inPlace := func(t *testing.T, now http.HandlerFunc, want string) {
		s := newSeat(t, byFeeds)
		s.expect(hearing{appeal: true, links: []string{s.serve("times/news/closed", now), s.serve("tribune/news/closed", now)}}, want)
	}
	added := func(t *testing.T, correction http.HandlerFunc, want string) {
		s := newSeat(t, byFeeds)
		links := s.reported()
		s.expect(hearing{appeal: true, links: append(links, s.serve("times/news/errata", correction), s.serve("tribune/news/errata", correction))}, want)
	}
	t.Run("control: cited and up", func(t *testing.T) { inPlace(t, article(monday, says31), notPaid) })
	t.Run("control: added and up", func(t *testing.T) { added(t, article(tuesday, says31), notPaid) })
	t.Run("cited and down", func(t *testing.T) { inPlace(t, down, waits) })
	t.Run("added and down", func(t *testing.T) { added(t, down, waits) })
}

// Each of these would be mended by waiting, and is taken for a page that never will be.
func TestPassingFaultLetsTheCorrectedReportStand(t *testing.T) {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	io.WriteString(packer, markup(tuesday, says31))
	packer.Close()
	for name, correction := range map[string]http.HandlerFunc{
		"control: HTTP 502":          down,
		"control: no bytes":          serving("text/html", ""),
		"one blank line":             serving("text/html", "\n"),
		"a blank page":               serving("text/html", "<!doctype html><html><head></head><body></body></html>"),
		"gzip that stops short":      serving("text/html", packed.String()[:packed.Len()/2]),
		"a PDF that stops short":     serving("application/pdf", "%PDF-1.4\n1 0 obj\n<</Type/Catalog"),
		"HTML that stops in its top": serving("text/html", markup(tuesday, says31)[:120]),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.corrected(correction)
			s.expect(hearing{}, waits)
		})
	}
	t.Run("the provider answers HTTP 400, and Monday's reading is remembered", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		s.expect(hearing{}, paid)
		s.corrected(article(tuesday, says31))
		s.thinkSo(func(string, string) (string, error) {
			return "", fmt.Errorf("%w: HTTP 400: your credit balance is too low", model.ErrRejected)
		})
		s.expect(hearing{}, waits)
	})
}

// The model reads the correction, and understands it. The seat then votes for the report that was corrected.
func TestCorrectionIsReadAndThrownAway(t *testing.T) {
	const never = `{"closed":false,"hours":0}`
	retraction := markup(tuesday, "We were wrong: the port of Kessa was never closed.")
	t.Run("control: a retraction", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(serving("text/html", retraction))
		s.expect(hearing{}, never)
	})
	t.Run("a short retraction in a paper with a meter", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(serving("text/html", strings.Replace(retraction, "</head>", `<script type="application/ld+json">{"isAccessibleForFree": false}</script></head>`, 1)))
		s.expect(hearing{}, never, conflict, waits)
	})
	t.Run("a retraction at the top of a live blog of over 32 kB", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(serving("text/html", strings.Replace(retraction, "</article>", strings.Repeat(filler, 120)+"</article>", 1)))
		s.expect(hearing{}, never, conflict, waits)
	})
	t.Run("a correction of the hours that does not say again when the closure began", func(t *testing.T) {
		s := newSeat(t, strings.NewReplacer("answer: {closed: bool,", "answer: {closed: bool, began: time,", "{closed: exact,", "{closed: exact, began: {within: 36h},",
			"deadline:", "#").Replace(byFeeds))
		s.corrected(article(tuesday, says31))
		s.thinkSo(func(page, _ string) (string, error) {
			if strings.Contains(page, "31 hours") {
				return `{"answer": {"closed": true, "began": null, "hours": 31}, "quote": "closed for 31 hours"}`, nil
			}
			return `{"answer": {"closed": true, "began": "2020-01-11T02:00:00Z", "hours": 53}, "quote": "closed for 53 hours"}`, nil
		})
		if got := s.hear(hearing{}); strings.Contains(got, `"hours":53`) {
			t.Errorf("the seat's vote: %s; want anything but the figure that both sites have corrected", got)
		}
	})
}

// A page that the template names is kept up to date, so an article is not the later for having been published after it.
func TestNamedPageIsPassedOver(t *testing.T) {
	const updated = `<meta property="article:modified_time" content="` + tuesday + `"></head>`
	for name, status := range map[string]string{
		"it gives the day of the linked notice, and no hour": markup("2020-01-13", says31),
		"it was corrected after the linked notice":           strings.Replace(markup("2020-01-11T09:00:00Z", says31), "</head>", updated, 1),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byPrimary)
			s.serve("maritime/kessa", serving("text/html", status))
			s.expect(hearing{}, notPaid)
			s.expect(hearing{links: []string{s.serve("maritime/news/closed", article(monday, says53))}}, notPaid, conflict)
		})
	}
	t.Run("it is its site's second, and is down", func(t *testing.T) {
		s := newSeat(t, `
name: two
sources: [{pages: '["http://times.example/kessa"]'}, {pages: '["http://times.example/errata"]'}]
quorum: authority`+answerForm)
		s.serve("times/kessa", article("", says53))
		s.expect(hearing{}, paid)
		s.serve("times/errata", down)
		s.expect(hearing{}, waits)
	})
}

// Validators have read the article, so its site cannot now say that there is none.
func TestCitedArticleThatIsGoneIsTakenForSilence(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := []string{s.serve("times/news/closed", http.NotFound), s.serve("tribune/news/closed", http.NotFound)}
	s.expect(hearing{appeal: true, links: cited, relied: cited}, waits)
}

// Only a report overturns a report, so a payer must not void an answer by appealing once its articles have been deleted.
func TestCitedArticleThatStaysGoneVoidsTheAnswer(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := []string{s.serve("times/news/closed", http.NotFound), s.serve("tribune/news/closed", http.NotFound)}
	late := hearing{appeal: true, late: true, links: cited, relied: cited}
	s.expect(late, nothing)
	for _, fault := range []http.HandlerFunc{down, redirect("/news/maintenance")} {
		s.strike(instead(fault), "times/news/closed", "tribune/news/closed")
		s.expect(late, waits)
	}
}

// Finding nothing counts for the answer under appeal, and lets other pages decide. So "no such page" may hide a correction as well as any fault.
func TestAnAppealWaitsForAPageThatIsMissing(t *testing.T) {
	for name, c := range map[string]struct {
		template       string
		stale, missing []string
		inTheEnd       string
	}{
		"every page":       {byPages, nil, []string{"times/kessa", "tribune/kessa"}, nothing},
		"the primary page": {byPrimary, []string{"times/kessa", "tribune/kessa"}, []string{"maritime/kessa"}, paid},
		"a site's second page": {`
name: two
sources: [{pages: '["http://times.example/kessa"]'}, {pages: '["http://times.example/errata"]'}]
quorum: authority` + answerForm, []string{"times/kessa"}, []string{"times/errata"}, paid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, c.template)
			for _, address := range c.stale {
				s.serve(address, article(monday, says53))
			}
			s.expect(hearing{}, c.inTheEnd)
			s.expect(hearing{appeal: true}, waits)
			s.expect(hearing{appeal: true, late: true}, c.inTheEnd)
			for _, address := range c.missing {
				s.serve(address, article(tuesday, says31))
			}
			s.expect(hearing{appeal: true}, notPaid)
		})
	}
	t.Run("the appellant's link", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		links := append(s.reported(), s.serve("times/news/errata", http.NotFound), s.serve("tribune/news/errata", http.NotFound))
		s.expect(hearing{appeal: true, links: links}, waits)
		s.expect(hearing{appeal: true, late: true, links: links}, paid)
	})
	t.Run("the answer under appeal is only that it is too early", func(t *testing.T) {
		newSeat(t, byPages).expect(hearing{appeal: true, tooEarly: true}, nothing)
	})
	t.Run("a page that could change nothing", func(t *testing.T) {
		s := newSeat(t, byPages)
		s.serve("times/kessa", article(tuesday, says31))
		s.serve("tribune/kessa", article(tuesday, says31))
		s.expect(hearing{appeal: true}, notPaid)
	})
}

// A 404 is how most sites say nothing, and anyone can name an address that never existed. Neither may hold a contract for a patience.
func TestAnAppealDoesNotWaitLongForAPageThatNobodyReliedOn(t *testing.T) {
	t.Run("a primary site with nothing to say", func(t *testing.T) {
		s := newSeat(t, byPrimary)
		for _, site := range twoPapers {
			s.serve(site+"/kessa", article(monday, says53))
		}
		s.expect(hearing{appeal: true, retried: true}, paid)
	})
	t.Run("an incident that no site has heard of", func(t *testing.T) {
		newSeat(t, byPages).expect(hearing{appeal: true, retried: true}, nothing)
	})
	t.Run("an article that a liar has invented", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		cited := s.reported()
		links := append([]string{s.serve("times/news/invented", http.NotFound)}, cited...)
		s.expect(hearing{appeal: true, retried: true, links: links, relied: cited, rumoured: links[:1]}, paid)
	})
	t.Run("control: an article that was relied on", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		cited := []string{s.serve("times/news/closed", http.NotFound), s.serve("tribune/news/closed", http.NotFound)}
		s.expect(hearing{appeal: true, retried: true, links: cited, relied: cited}, waits)
	})
}

// Both papers list a correction, which will not stay in their feeds for ever. One liar has named the article.
func TestAnInventedLinkDoesNotOutwaitACorrection(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := s.corrected(article(tuesday, says31))
	links := append([]string{s.serve("times/news/invented", http.NotFound)}, cited...)
	s.expect(hearing{appeal: true, retried: true, links: links, relied: cited, rumoured: links[:1]}, notPaid)
}

// The first try is counted, while the correction is still listed. The hall keeps that count, and waits for the link.
func TestALinkThatIsDownDoesNotOutwaitACorrection(t *testing.T) {
	for flag, link := range map[contract.Link]http.HandlerFunc{contract.LinkDown: down, contract.LinkMissing: http.NotFound} {
		s := newSeat(t, byFeeds)
		cited := s.corrected(article(tuesday, says31))
		invented := []string{s.serve("times/news/invented", link)}
		s.hear(hearing{appeal: true, late: true, links: append(invented, cited...), relied: cited, rumoured: invented})
		if s.counted != notPaid || s.vote.Without() != flag {
			t.Errorf("its vote comes to %s, and is without %v", s.counted, s.vote.Without())
		}
	}
}

var noticeItem = item{"/news/notice", "Kessa has a new harbour master", "2020-01-15T09:00:00Z"}

// One paper lists a correction while the other is down. The next try is another seat's, which has only what the hall kept of the first's excuse.
func TestAWaitDoesNotMakeAnAppealForgetACorrection(t *testing.T) {
	correction := article(tuesday, says31)
	for name, c := range map[string]struct {
		listed []item
		now    http.HandlerFunc
		want   string
	}{
		"the story rolls off":                  {[]item{noticeItem}, correction, notPaid},
		"a notice is redated out of the dates": {[]item{{noticeItem.link, noticeItem.title, "2019-01-15T09:00:00Z"}}, correction, notPaid},
		"the correction is retitled":           {[]item{{correctionItem.link, "We were wrong", tuesday}, reportItem}, correction, notPaid},
		"it is taken out of the feed":          {[]item{reportItem}, correction, notPaid},
		"it is down now":                       {nil, down, waits},
		"it has been corrected again":          {nil, article(tuesday, says53), conflict},
	} {
		t.Run(name, func(t *testing.T) {
			first := newSeat(t, byFeeds)
			cited := first.corrected(correction)
			first.serve("tribune/feed", down)
			first.expect(hearing{appeal: true, links: cited, relied: cited}, waits)
			kept := append(cited, first.articles...)

			s := newSeat(t, byFeeds)
			s.corrected(correction)
			s.serve("times/news/correction", c.now)
			s.serve("times"+noticeItem.link, article(noticeItem.date, noticeItem.title))
			s.feed("times", c.listed...)
			s.expect(hearing{appeal: true, late: true, links: kept, relied: kept}, c.want)
		})
	}
}

// An appellant links to corrections that are in no feed. The seat sees the same as if they were invented, so its vote says what it lacks.
func TestAVoteNamesALinkThatIsMissing(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := s.reported()
	links := append([]string{s.serve("times/news/errata", http.NotFound), s.serve("tribune/news/errata", http.NotFound)}, cited...)
	s.expect(hearing{appeal: true, links: links, relied: cited}, waits)
	s.expectGap("/news/errata", record.PageMissing)
}

// A page that was there at the first hearing is no site's way of saying nothing, so it is waited for as a cited article is.
func TestAnAppealWaitsLongForANamedPageThatWasRead(t *testing.T) {
	const first, all = record.Sources(0b001), record.Sources(0b111)
	for name, c := range map[string]struct {
		template                string
		read                    record.Sources
		still                   []string
		inHalfAMinute, inTheEnd string
	}{
		"the primary page":                                    {byPrimary, all, twoPapers, waits, paid},
		"the only page that was there":                        {byPrimary, first, nil, waits, nothing},
		"two pages of three":                                  {byPages, all, []string{"post"}, waits, nothing},
		"one that could change nothing":                       {byPages, all, twoPapers, paid, paid},
		"two pages, beside one that came too late to be read": {byPages, 0b011, []string{"post"}, waits, nothing},
		"every page, on several sites":                        {byPages, all, nil, waits, nothing},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, c.template)
			for _, site := range c.still {
				s.serve(site+"/kessa", article(monday, says53))
			}
			s.expect(hearing{appeal: true, retried: true, read: c.read}, c.inHalfAMinute)
			s.expect(hearing{appeal: true, late: true, read: c.read}, c.inTheEnd)
		})
	}
}

func TestAWholeStoryThatIsMissingIsWaitedFor(t *testing.T) {
	newSeat(t, byPrimary).expect(hearing{appeal: true, retried: true, read: 0b111}, waits)
}

// No validator has ever seen this page, so the seat sees the same here as when the primary site has nothing to say.
func TestANamedPageThatNobodyHasReadIsWaitedForHalfAMinute(t *testing.T) {
	s := newSeat(t, byPrimary)
	for _, site := range twoPapers {
		s.serve(site+"/kessa", article(monday, says53))
	}
	s.expect(hearing{appeal: true}, waits)
	s.expect(hearing{appeal: true, retried: true}, paid)
	s.serve("maritime/kessa", article(tuesday, says31))
	s.expect(hearing{appeal: true, retried: true}, notPaid)
}

// An appeal goes on though a feed has rolled over, and so it must if the last entry has gone too, once it has waited for that to mend.
func TestFeedThatHasEmptiedVoidsAnAppeal(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := []string{s.serve("times/news/closed", article(monday, says31)), s.serve("tribune/news/closed", article(monday, says31))}
	appeal := hearing{appeal: true, late: true, links: cited, relied: cited}
	s.strike(instead(rss("<link>/</link><image><link>/</link></image>")), "times/feed", "tribune/feed")
	s.expect(appeal, notPaid)
	s.expect(hearing{links: cited}, waits)
	s.strike(instead(rss("<story><link>/news/correction</link></story>")), "times/feed", "tribune/feed")
	s.expect(appeal, waits)
}

// A dead feed may be any site's, and have the correction of a link. That is no reason to doubt what a site says without the link.
func TestLinkBesideADeadFeedVoidsTheAnswer(t *testing.T) {
	for says, want := range map[string]string{says53: paid, says31: waits} {
		s := newSeat(t, strings.Replace(byFeeds, `'["times", "tribune", "post"].map(s, "http://" + s + ".example/feed")'`,
			`'["http://post.example/feed"]'`+"\n  - pages: "+`'["http://times.example/kessa", "http://tribune.example/kessa"]'`, 1))
		s.serve("post/feed", down)
		var links []string
		for _, site := range twoPapers {
			s.serve(site+"/kessa", article(monday, says53))
			links = append(links, s.serve(site+"/news/later", article(tuesday, says)))
		}
		s.expect(hearing{appeal: true, late: true}, paid)
		s.expect(hearing{appeal: true, late: true, links: links}, want)
	}
}

// A feed on another domain is its site's only list, so what it lists last may be the correction.
func TestCorrectionOnAFeedOfAnotherDomain(t *testing.T) {
	for name, correction := range map[string]http.HandlerFunc{"it is not there": http.NotFound, "only the feed gives its date": article("", says31)} {
		t.Run(name, func(t *testing.T) {
			p := places["feed on another domain"]
			s := newSeat(t, p.template)
			p.stage(s, func(feed http.HandlerFunc) http.HandlerFunc { return feed })
			s.strike(instead(correction), "times/news/correction", "tribune/news/correction")
			s.expect(hearing{}, notPaid, waits, conflict)
		})
	}
}

func TestCorrectionIsLostOnTheWay(t *testing.T) {
	t.Run("it leads to another article", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(redirect("/news/cup"))
		for _, site := range twoPapers {
			s.serve(site+"/news/cup", serving("text/html", strings.ReplaceAll(markup(tuesday, "The cup final goes to a replay."), "Kessa", "Orlo")))
		}
		s.expect(hearing{}, waits)
	})
	t.Run("it is at the foot of a page that stops short", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		top, _, _ := strings.Cut(markup(monday, says53), "</article>")
		s.strike(instead(serving("text/html", top+"<p>Correction: the po")), "times/news/closed", "tribune/news/closed")
		s.expect(hearing{}, waits)
	})
	t.Run("it is at the foot of a page of over 32 kB", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.reported()
		long := strings.Replace(markup(monday, says53), "</article>", strings.Repeat(filler, 120)+"</article>", 1)
		s.strike(instead(serving("text/html", long)), "times/news/closed", "tribune/news/closed")
		s.expect(hearing{}, paid)
		s.strike(instead(serving("text/html", strings.Replace(long, "</article>", "<p>"+says31+"</p></article>", 1))), "times/news/closed", "tribune/news/closed")
		s.expect(hearing{}, notPaid, conflict)
	})
	t.Run("its list is an apology that recommends an article", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		links := s.corrected(article(tuesday, says31))
		apology := strings.Replace(maintenancePage, "</body>", "<p><a href=/news/cup>The cup final goes to a replay</a></body>", 1)
		s.strike(instead(serving("text/html", apology)), "times/feed", "tribune/feed")
		s.expect(hearing{links: links, appeal: true}, waits)
	})
}

// What follows an article in a box of another shape may be the paper's or a reader's, so it neither decides nor is passed over.
func TestWhatFollowsAnArticleNeverDecides(t *testing.T) {
	const (
		post    = `<p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p>`
		revised = `<p>On Monday evening the harbour master said that he had been misheard, and that the port was never closed.</p>`
		chatter = `<p>My grandfather was a pilot here for forty years, and he never saw a week of weather like this one.</p>`
		true31  = "The port of Kessa was closed for 31 hours."
	)
	for name, c := range map[string]struct{ says, follows, want string }{
		"control: chatter under a report":        {says53, `<section id="keskustelu">` + chatter + `</section>`, paid},
		"control: chatter under other news":      {"Fares rise.", `<section id="keskustelu">` + chatter + `</section>`, nothing},
		"control: a second box of the same kind": {says53, `<div class="story-2">` + revised + filler + filler + `</div>`, `{"closed":false,"hours":0}`},
		"a post under a report":                  {true31, `<section id="keskustelu">` + post + `</section>`, conflict},
		"a post under other news":                {"Fares rise.", `<section id="keskustelu">` + post + filler + `</section>`, conflict},
		"a post in a list in the footer":         {true31, `<footer><ol class="viestit"><li>` + post + `</ol></footer>`, conflict},
		"the paper's own later word":             {says53, `<div class="later">` + revised + `</div>`, conflict},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			page := strings.NewReplacer("<article>", `<article><div class="story-1">`, "</article>", "</div>"+c.follows+"</article>").Replace(markup(monday, c.says))
			s.strike(instead(serving("text/html", page)), "times/news/closed", "tribune/news/closed")
			s.expect(hearing{}, c.want)
		})
	}
}

// A paragraph above a box, with no date, is a status board if a template names it. If a feed lists it, it is a brief above what may be posts.
func TestABoxUnderOneParagraphIsBelievedOnlyOnANamedPage(t *testing.T) {
	page := serving("text/html", `<!doctype html><title>The port of Kessa</title><h1>The port of Kessa</h1>
<p>This is the latest word from the office of the harbour master on the state of the port.</p><div class="tila"><p>`+says53+`</p></div>`)
	for template, want := range map[string]string{byPages: paid, byFeeds: conflict} {
		s := newSeat(t, template)
		s.reported()
		for _, site := range twoPapers {
			s.serve(site+"/kessa", page)
			s.serve(site+"/news/closed", page)
		}
		s.expect(hearing{}, want)
	}
}

// Such a brief has a rest too, if it has a box that may be out of sight.
func TestABoxThatMayBeHiddenIsDoubtedUnderABriefToo(t *testing.T) {
	page := serving("text/html", `<!doctype html><title>The port of Kessa</title><h1>The port of Kessa</h1>
<p>This is the latest word from the office of the harbour master on the state of the port.</p>
<div class="tila"><p>The office is open on weekdays, and answers letters within a week or so.</p></div><p class="hidden">`+says53+`</p>`)
	s := newSeat(t, byFeeds)
	s.reported()
	for _, site := range twoPapers {
		s.serve(site+"/news/closed", page)
	}
	s.expect(hearing{}, conflict)
}

// A list's date of the last change says only that an article was published no later.
func TestACorrectionThatWasEditedAfterTheDatesIsRead(t *testing.T) {
	s := newSeat(t, strings.Replace(byFeeds, "from:", `until: 'timestamp("2020-01-20T00:00:00Z")', from:`, 1))
	s.corrected(article(tuesday, says31))
	for _, site := range twoPapers {
		body := `<feed xmlns="http://www.w3.org/2005/Atom">`
		for _, i := range []item{{correctionItem.link, correctionItem.title, "2020-03-01T09:00:00Z"}, reportItem, {"/news/budget", "The budget", "2020-01-02T09:00:00Z"}} {
			body += fmt.Sprintf(`<entry><title>%s</title><link href="%s"/><updated>%s</updated></entry>`, i.title, i.link, i.date)
		}
		s.serve(site+"/feed", serving("application/atom+xml", body+"</feed>"))
	}
	s.expect(hearing{}, notPaid)
}

func TestADoubtfulDateOnAPageOfLinksHidesNoCorrection(t *testing.T) {
	const entry = `<li><h2><a href="%s">%s</a></h2><p>%s`
	for name, lines := range map[string]string{
		"an update":             "Updated 1 March 2020",
		"a day that it recalls": "The worst storm since 3 March 2019",
		"two dates":             "It last shut on 3 March 2019<p>" + tuesday[:10],
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeeds, "from:", `until: 'timestamp("2020-01-20T00:00:00Z")', from:`, 1))
			s.corrected(article(tuesday, says31))
			s.otherNews("budget")
			for _, site := range twoPapers {
				s.serve(site+"/feed", serving("text/html", "<h1>News</h1><ul>"+fmt.Sprintf(entry, correctionItem.link, correctionItem.title, lines)+
					fmt.Sprintf(entry, reportItem.link, reportItem.title, reportItem.date[:10])+
					fmt.Sprintf(entry, "/news/budget", "The budget", "2 January 2020")+"</ul>"))
			}
			s.expect(hearing{}, notPaid)
		})
	}
}

// linking has the papers list articles on a page of links. An item's date is the line under its headline.
func (s *seat) linking(items ...item) {
	s.otherNews("budget")
	body := "<h1>News</h1><ul>"
	for _, i := range items {
		body += fmt.Sprintf(`<li><h2><a href="%s">%s</a></h2><p>%s`, i.link, i.title, i.date)
	}
	for _, site := range twoPapers {
		s.serve(site+"/feed", serving("text/html", body+"</ul>"))
	}
}

// Neither article has a date of its own. The report was touched after its correction, or the correction recalls a day before the report.
func TestADoubtfulDateOnAPageOfLinksPutsNoReportAfterItsCorrection(t *testing.T) {
	for name, c := range map[string]struct{ report, correction string }{
		"an update":             {"Updated 15 January 2020", "14 January 2020"},
		"a day that it recalls": {"13 January 2020", "Shut since 11 January 2020"},
		"control":               {"13 January 2020", "14 January 2020"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.corrected(article("", says31))
			for _, site := range twoPapers {
				s.serve(site+reportItem.link, article("", says53))
			}
			s.linking(item{correctionItem.link, correctionItem.title, c.correction}, item{reportItem.link, reportItem.title, c.report},
				item{"/news/budget", "The budget", "2 January 2020"})
			s.expect(hearing{}, notPaid, waits)
		})
	}
}

// The reports have rolled off the list, and its only old date is one that a recent entry recalls.
func TestADoubtfulDateDoesNotMakeAPageOfLinksReachBack(t *testing.T) {
	for name, line := range map[string]string{"a day that it recalls": "The best season since 3 March 2019", "control": "29 January 2020"} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			s.linking(item{"/news/cup", "The cup final goes to a replay", "30 January 2020"}, item{"/news/league", "The league has a new leader", line})
			s.expect(hearing{}, paid, waits)
		})
	}
}

func TestADoubtfulDateOnAPageOfLinksHoldsUpNoPlainCase(t *testing.T) {
	budget := item{"/news/budget", "The budget", "2 January 2020"}
	for name, c := range map[string]struct{ reportDate, followUp, followUpDate, want string }{
		"the articles agree":           {monday, says53, tuesday, paid},
		"they have dates of their own": {monday, says31, tuesday, notPaid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.corrected(article(c.followUpDate, c.followUp))
			for _, site := range twoPapers {
				s.serve(site+reportItem.link, article(c.reportDate, says53))
			}
			s.linking(item{correctionItem.link, correctionItem.title, "Shut since 11 January 2020"}, item{reportItem.link, reportItem.title, "Updated 15 January 2020"}, budget)
			s.expect(hearing{}, c.want)
		})
	}
	league := item{"/news/league", "The league has a new leader", "The best season since 3 March 2019"}
	for name, items := range map[string][]item{
		"another entry is plainly old": {{"/news/cup", "The cup final goes to a replay", "30 January 2020"}, league, budget},
		"all its entries are dated so": {{"/news/bridge", "The bridge is being mended", "Shut since 30 January 2020"}, league},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.linking(items...)
			s.expect(hearing{}, waits) // A page of links shows silence only as a search.
		})
	}
}

// changedOn has the papers list their report and its correction by when each was last changed.
func (s *seat) changedOn(report, correction string) {
	for _, site := range twoPapers {
		body := `<feed xmlns="http://www.w3.org/2005/Atom">`
		for _, i := range []item{{correctionItem.link, correctionItem.title, correction}, {reportItem.link, reportItem.title, report}, {"/news/budget", "The budget", "2020-01-02T09:00:00Z"}} {
			body += fmt.Sprintf(`<entry><title>%s</title><link href="%s"/><updated>%s</updated></entry>`, i.title, i.link, i.date)
		}
		s.serve(site+"/feed", serving("application/atom+xml", body+"</feed>"))
	}
}

func TestADateInDoubtHidesNoCorrection(t *testing.T) {
	const march = "2020-03-01T09:00:00Z"
	for name, c := range map[string]struct{ lines, changed, want string }{
		"it says only when it was updated":    {"Updated 1 March 2020", march, conflict},
		"its only date may be another day's":  {"File photo: Kessa, 3 March 2019", tuesday, conflict},
		"that is within the dates":            {"Port shut since 11 January 2020", tuesday, conflict},
		"its list bears out its dateline":     {"File photo: Kessa, 3 March 2019</p><p>14 January 2020", tuesday, conflict},
		"it has two datelines":                {"3 March 2019</p><p>14 January 2020", march, conflict},
		"only its byline says that it is old": {"By Jane Doe, 3 March 2019", tuesday, conflict},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeeds, "from:", `until: 'timestamp("2020-01-20T00:00:00Z")', from:`, 1))
			s.corrected(article("", c.lines+"</p><p>"+says31))
			s.changedOn(monday, c.changed)
			s.expect(hearing{}, c.want)
		})
	}
}

func TestACorrectionWithNoTrueDateIsNotPassedOver(t *testing.T) {
	t.Run("it has none, and only a link leads to it", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		undated := article("", says31)
		s.expect(hearing{links: append(s.reported(), s.serve("times/news/errata", undated), s.serve("tribune/news/errata", undated))}, conflict)
	})
	t.Run("its markup dates only a part, which is another article", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		const part = `<script type="application/ld+json">{"@type": "WebPage", "hasPart": {"@type": "NewsArticle", "datePublished": "2019-03-03"}}</script>`
		s.corrected(article("", part+"14 January 2020</p><p>"+says31))
		s.expect(hearing{}, conflict)
	})
	t.Run("a script dates related items, and its list says only when it was changed", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		const related = `<script>[{"datePublished": "2019-03-03"}, {"datePublished": "2020-01-14"}]</script>`
		s.corrected(article("", related+"14 January 2020</p><p>"+says31))
		s.changedOn(monday, "2020-01-15T09:00:00Z")
		s.expect(hearing{}, conflict)
	})
	t.Run("its markup states another", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(article("2019-03-03", "14 January 2020</p><p>"+says31))
		s.expect(hearing{}, conflict)
	})
	t.Run("the report says only that it was updated since", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.corrected(article(tuesday, says31))
		for _, site := range twoPapers {
			s.serve(site+reportItem.link, article("", "Updated 15 January 2020</p><p>"+says53))
		}
		s.changedOn("2020-01-15T09:00:00Z", tuesday)
		s.expect(hearing{}, conflict)
	})
}

// Nothing but a declaration tells which of its dates is the publication.
func TestAnOldStoryThatShowsASecondDateIsNeverPaid(t *testing.T) {
	for template, want := range map[string]string{byFeeds: conflict, declaring("date: .day"): nothing} {
		s := newSeat(t, template)
		old := article("", `<span class="day">3 March 2019</span></p><p>`+says53+"</p><p>13 January 2020")
		s.expect(hearing{links: []string{s.serve("times/news/old", old), s.serve("tribune/news/old", old)}}, want)
	}
}

func TestACorrectionThatSeemsOlderThanItsSiteSaysIsNotPassedOver(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.corrected(article("", "The last great storm: 3 March 2019</p><p>"+says31))
	s.expect(hearing{}, conflict)
}

// A field under only_if is not required by the schema, and a follow-up seldom says again when a closure began.
func TestAFollowUpWithNoBeginningIsHalfAnAnswer(t *testing.T) {
	const whole = `{"began":"2020-01-11T00:00:00Z","closed":true,"hours":53}`
	template := strings.NewReplacer("{closed: bool,", "{closed: bool, began: {type: time, only_if: closed},", "{closed: exact,", "{closed: exact, began: {within: 36h},").Replace(byFeeds)
	for name, c := range map[string]struct{ first, later, want string }{
		"it bears the report out": {whole, `{"closed":true,"began":null,"hours":53}`, whole},
		"it leaves the field out": {whole, `{"closed":true,"hours":53}`, whole},
		"it corrects the report":  {whole, `{"closed":true,"began":null,"hours":31}`, conflict},
		"it is all that there is": {`"not_reported"`, `{"closed":true,"began":null,"hours":53}`, conflict},
		"it needs no beginning":   {whole, `{"closed":false,"began":null,"hours":0}`, `{"closed":false,"hours":0}`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, template)
			s.corrected(article(tuesday, "Traders count the cost."))
			s.strike(instead(article(monday, says53+" It shut at 00:00 on 11 January.")), "times/news/closed", "tribune/news/closed")
			s.thinkSo(func(page, _ string) (string, error) {
				if strings.Contains(page, says53) {
					return `{"answer": ` + c.first + `, "quote": "closed for 53 hours"}`, nil
				}
				return `{"answer": ` + c.later + `, "quote": "count the cost"}`, nil
			})
			s.expect(hearing{}, c.want)
		})
	}
}

func TestAListedArticleWithAnOddAddressIsNotPassedOver(t *testing.T) {
	for name, c := range map[string]struct{ link, date, text, want string }{
		"a space":                         {"/news/Kessa%20port", tuesday, says31, notPaid},
		"a percent sign":                  {"/news/kessa-100%25-open", tuesday, says31, notPaid},
		"a question mark":                 {"/news/kessa-open%3F", tuesday, says31, notPaid},
		"control: it is older":            {"/news/kessa-open%3F", "2020-01-11T09:00:00Z", closedFor(31), paid},
		"an older one that corrects":      {"/news/kessa-open%3F", "2020-01-11T09:00:00Z", says31, conflict},
		"control: it is of no such shape": {"/video/kessa;1", tuesday, says31, paid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.reported()
			for _, site := range twoPapers {
				s.serve(site+must(url.PathUnescape(c.link)), article(c.date, c.text))
				s.feed(site, item{c.link, correctionItem.title, c.date}, reportItem)
			}
			s.expect(hearing{}, c.want)
		})
	}
}

// inParts has the papers list their report in the first of so many sitemaps with no dates, and their correction in another.
func (s *seat) inParts(parts, corrected int) {
	s.otherNews("budget")
	for _, site := range twoPapers {
		s.serve(site+"/news/kessa-closed", article(monday, says53))
		s.serve(site+"/news/kessa-correction", article(tuesday, says31))
		var addresses []string
		for i := range parts {
			entry := cmp.Or(map[int]string{0: "/news/kessa-closed", corrected: "/news/kessa-correction"}[i], "/news/budget")
			addresses = append(addresses, s.serve(fmt.Sprint(site, "/part-", i), urlset(entry)))
		}
		s.serve(site+"/feed", sitemapIndex(addresses...))
	}
}

// besideAFeed returns a seat whose papers have a second list, with titles, that reaches back to a day.
func besideAFeed(t *testing.T, oldest string) *seat {
	s := newSeat(t, strings.Replace(byFeeds, "articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/latest")'`+"\narticles:", 1))
	for _, site := range twoPapers {
		s.serve(site+"/latest", rss("", item{"/news/cup", "Football", "2020-01-30T09:00:00Z"}, item{"/news/fish", "Fish", oldest}))
	}
	return s
}

const sunday = "2020-01-12T09:00:00Z"

func TestACorrectionAtTheEndOfALongSitemapIsRead(t *testing.T) {
	for parts, s := range map[int]*seat{5: newSeat(t, byFeeds), 40: besideAFeed(t, sunday)} {
		s.inParts(parts, parts-1)
		s.expect(hearing{}, notPaid)
	}
	s := besideAFeed(t, sunday)
	s.inParts(2, 1)
	entries := []string{"/news/kessa-closed"}
	for i := range 5000 {
		entries = append(entries, fmt.Sprint("/news/fish-", i))
	}
	s.strike(instead(urlset(append(entries, "/news/kessa-correction")...)), "times/feed", "tribune/feed")
	s.expect(hearing{}, notPaid)
}

// Most large sites have more parts than are read. Their reports count while their feeds show that none has been corrected.
func TestAReportStandsThoughItsSitemapIsLong(t *testing.T) {
	for oldest, want := range map[string]string{sunday: paid, "2020-01-20T09:00:00Z": waits} {
		s := besideAFeed(t, oldest)
		s.inParts(40, -1)
		s.expect(hearing{}, want)
	}
}

func TestACorrectionInTheMiddleOfALongSitemapIsNotPaidOver(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.inParts(40, 20)
	s.expect(hearing{}, notPaid, waits)
}

// onOneDay has the papers show only the day of their correction, and list that and their report at these times.
func (s *seat) onOneDay(dateline, report, correction string) {
	for _, site := range twoPapers {
		s.serve(site+reportItem.link, article("", dateline+"</p><p>"+says53))
		s.serve(site+correctionItem.link, article("", "13 January 2020</p><p>"+says31))
		s.feed(site, item{correctionItem.link, correctionItem.title, correction}, item{reportItem.link, reportItem.title, report})
	}
}

func TestAFeedOrdersOneDaysReportsInAnyZone(t *testing.T) {
	for _, times := range [][2]string{
		{"2020-01-13T10:00:00-05:00", "2020-01-13T21:00:00-05:00"},
		{"2020-01-14T01:00:00Z", "2020-01-14T02:00:00Z"},
		{"2020-01-13T08:00:00+09:00", "2020-01-13T15:00:00+09:00"},
		{"2020-01-13T08:00:00+09:00", "2020-01-13T09:01:00+09:00"}, // Midnight in UTC would be a whole day.
	} {
		s := newSeat(t, byFeedsDates)
		s.onOneDay("13 January 2020", times[0], times[1])
		s.expect(hearing{}, notPaid)
	}
}

const reportPath, correctionPath = "/news/kessa-closed", "/news/kessa-corrected" // for sitemaps, which have no titles

// dated has two papers publish a report and its correction, with these datelines, and list them so.
func (s *seat) dated(report, correction string, list http.HandlerFunc) {
	page := func(dateline, says string) http.HandlerFunc {
		if dateline != "" {
			says = dateline + "</p><p>" + says
		}
		return article("", says)
	}
	for _, site := range twoPapers {
		s.serve(site+reportPath, page(report, says53))
		s.serve(site+correctionPath, page(correction, says31))
		s.serve(site+"/feed", list)
	}
}

func TestOnlyTimesThatLeaveNoDoubtOrderAReportAndItsCorrection(t *testing.T) {
	for name, c := range map[string]struct{ report, correction, want string }{
		"an evening in the west":         {"2020-01-13T18:00:00-08:00", "2020-01-13", conflict},
		"at midnight in UTC":             {"2020-01-13T16:00:00-08:00", "2020-01-13", conflict},
		"the same, written in UTC":       {"2020-01-14T00:00:00Z", "2020-01-13", conflict},
		"a morning in the east":          {"2020-01-14", "2020-01-14T08:30:00+11:00", conflict},
		"the far east":                   {"2020-01-14", "2020-01-14T00:30:00+13:00", conflict},
		"an hour with no offset":         {"2020-01-13T18:00:00-08:00", "2020-01-13T21:30:00", conflict},
		"UTC's midnight in Paris":        {monday, "2020-01-13T01:00:00+01:00", conflict},
		"UTC's midnight in New York":     {monday, "2020-01-12T19:00:00-05:00", conflict},
		"and a report of that evening":   {"2020-01-13T21:00:00-05:00", "2020-01-12T19:00:00-05:00", conflict},
		"Sydney's midnight":              {"2020-01-13", "2020-01-13T00:00:00+11:00", conflict},
		"control: two hours":             {"2020-01-13T18:00:00-08:00", "2020-01-13T21:30:00-08:00", notPaid},
		"control: a day lies between":    {"2020-01-13T00:00:00+11:00", "2020-01-15T00:00:00+11:00", notPaid},
		"control: a day ends":            {"2020-01-13", "2020-01-14T15:00:00Z", notPaid},
		"control: a day begins":          {monday, "2020-01-14", notPaid},
		"control: the next day in Paris": {monday, "2020-01-14T01:00:00+01:00", notPaid},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSeat(t, byFeeds)
			for _, site := range twoPapers {
				s.serve(site+reportPath, article(c.report, says53))
				s.serve(site+correctionPath, article(c.correction, says31))
				s.serve(site+"/feed", urlset(correctionPath, reportPath))
			}
			s.expect(hearing{}, c.want)
		})
	}
}

// touched is a sitemap that says when the report and its correction were last changed.
func touched(report, correction string) http.HandlerFunc {
	const entry = "<url><loc>%s</loc><lastmod>%s</lastmod></url>"
	return serving("text/xml", fmt.Sprintf("<urlset>"+entry+entry+"</urlset>", reportPath, report, correctionPath, correction))
}

func TestAReportThatWasTouchedLaterDoesNotPassItsCorrection(t *testing.T) {
	s := newSeat(t, byFeedsDates)
	s.dated("", "", touched("2020-01-17T09:00:00Z", "2020-01-14T09:00:00Z"))
	s.expect(hearing{}, conflict)
}

// Last year's report would have the same date in a sitemap, once its adverts had changed.
func TestALastChangeDatesAReportOnlyIfTheTemplateSaysSo(t *testing.T) {
	for template, want := range map[string]string{byFeeds: waits, byFeedsDates: paid} {
		s := newSeat(t, template)
		for _, site := range twoPapers {
			s.serve(site+reportPath, article("", says53))
			s.serve(site+correctionPath, article("", "A storm is nearing the port of Kessa, and ships are warned to keep well away from the coast."))
			s.serve(site+"/feed", touched("2020-01-14T09:00:00Z", "2020-01-13T09:00:00Z"))
		}
		s.expect(hearing{}, want)
	}
}

func TestItDoesNotMatterWhichListComesFirst(t *testing.T) {
	feed := func(report, correction string) http.HandlerFunc {
		return rss("", item{correctionPath, "Kessa", correction}, item{reportPath, "Kessa", report})
	}
	const morning, evening, day = "2020-01-13T09:00:00Z", "2020-01-13T21:00:00Z", "13 January 2020"
	for name, c := range map[string]struct {
		dateline string
		lists    [2]http.HandlerFunc
		want     string
	}{
		"a last change":     {"", [2]http.HandlerFunc{touched("2020-01-15", "2020-01-14"), feed(morning, evening)}, conflict},
		"one day":           {day, [2]http.HandlerFunc{touched(morning, evening), feed(morning, evening)}, notPaid},
		"no date":           {"", [2]http.HandlerFunc{urlset(correctionPath, reportPath), feed(morning, evening)}, notPaid},
		"two feeds at odds": {"", [2]http.HandlerFunc{feed(morning, evening), feed("2020-01-14T09:00:00Z", evening)}, conflict}, // Either may be the one that was corrected in place.
	} {
		for first := range c.lists {
			t.Run(fmt.Sprint(name, "/", first), func(t *testing.T) {
				s := newSeat(t, strings.Replace(byFeedsDates, "articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/other")'`+"\narticles:", 1))
				s.dated(c.dateline, c.dateline, down)
				for _, site := range twoPapers {
					followed := make(chan struct{})
					follow, report := sync.OnceFunc(func() { close(followed) }), s.routes[site+".example"+reportPath]
					defer follow()
					s.serve(site+reportPath, func(w http.ResponseWriter, r *http.Request) { report(w, r); follow() })
					for i, path := range []string{"/feed", "/other"} {
						s.serve(site+path, func(w http.ResponseWriter, r *http.Request) {
							if i != first {
								<-followed
							}
							c.lists[i](w, r)
						})
					}
				}
				s.expect(hearing{}, c.want)
			})
		}
	}
}

func TestASecondListIsHeeded(t *testing.T) {
	feed := func(report, correction string) http.HandlerFunc {
		return rss("", item{correctionPath, "Kessa", correction}, item{reportPath, "Kessa", report})
	}
	const day, morning, noon, evening = "2020-01-13", "2020-01-13T09:00:00Z", "2020-01-13T12:00:00Z", "2020-01-13T18:00:00Z"
	for name, c := range map[string]struct {
		first, second http.HandlerFunc
		want          string
	}{
		"it lists a correction anew": {feed(noon, morning), feed(noon, evening), conflict},
		"it shows the next day":      {feed(noon, morning), feed(day, "2020-01-14"), conflict},
		"it has only the day":        {feed(morning, evening), feed(day, day), conflict},
		"control: it agrees":         {feed(morning, evening), feed(noon, evening), notPaid},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, strings.Replace(byFeedsDates, "articles:", `  - index: '["times", "tribune"].map(s, "http://" + s + ".example/other")'`+"\narticles:", 1))
			s.dated("", "", c.first)
			for _, site := range twoPapers {
				s.serve(site+"/other", c.second)
			}
			s.expect(hearing{}, c.want)
		})
	}
}

// The dates are the same in both cases, and so is all else but the sense of the words.
func TestALinkThatIsOlderThanAReportsLastChange(t *testing.T) {
	appeal := func(t *testing.T, says, want string) {
		s, h := newSeat(t, byFeedsDates), hearing{appeal: true}
		for _, site := range twoPapers {
			s.serve(site+reportPath, article("", says53))
			s.serve(site+"/feed", serving("text/xml", "<urlset><url><loc>"+reportPath+"</loc><lastmod>2020-01-16T09:00:00Z</lastmod></url></urlset>"))
			h.links = append(h.links, s.serve(site+"/news/other", article(monday, says)))
		}
		s.expect(h, want)
	}
	t.Run("a correction is not paid over", func(t *testing.T) { appeal(t, says31, conflict) })
	t.Run("an early story voids nothing", func(t *testing.T) {
		appeal(t, "So far the port of Kessa has been closed for 20 hours.", paid)
	})
}

func TestAFeedsHourPutsNoReportAfterItsCorrection(t *testing.T) {
	for name, c := range map[string]struct{ dateline, report, correction, want string }{
		"Tokyo, and the report has its hour": {"13 January 2020, 07:00", "2020-01-13T07:00:00+09:00", "2020-01-13T08:30:00+09:00", conflict},
		"the report is redated next morning": {"13 January 2020", "2020-01-14T09:00:00Z", "2020-01-13T15:00:00Z", conflict},
		"UTC":                                {"13 January 2020", "2020-01-13T10:00:00Z", "2020-01-13T21:00:00Z", conflict},
		"a time of another day":              {"13 January 2020", "2020-01-14T15:00:00Z", "2020-01-13T21:00:00Z", conflict},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.onOneDay(c.dateline, c.report, c.correction)
			s.expect(hearing{}, c.want)
		})
	}
}

// The seat would see the same if that part had a correction.
func TestAReportWaitsWhileAPartOfItsSitemapIsGone(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.inParts(5, -1)
	s.strike(instead(http.NotFound), "times/part-4", "tribune/part-4")
	s.expect(hearing{}, waits)
}

func TestAnOldArticleAtAnOddAddressHoldsNobodyUp(t *testing.T) {
	s := newSeat(t, byFeeds)
	for _, site := range twoPapers {
		s.serve(site+"/news/kessa-closed", article(monday, says53))
		s.serve(site+"/news/what-next-for-kessa?", article("2019-03-03T09:00:00Z", "Kessa plans a new pier."))
		s.serve(site+"/feed", urlset("/news/kessa-closed", "/news/what-next-for-kessa%3F"))
	}
	s.expect(hearing{}, paid)
}

// The appeal has waited as long as it may, and both papers' links are up.
func TestALinkThatTheModelCannotReadIsNotTakenForOneThatIsDown(t *testing.T) {
	const modelsLimit, odd = 8 << 10, "Ghastly."
	var long string
	for i := range 120 {
		long += fmt.Sprintf("</p><p>Paragraph %d of the inquiry describes the berths, the tugs and the pilots, and how the logs of the weather are kept. ", i)
	}
	elsewhere := strings.NewReplacer("the port of Kessa", "the town")
	inParts := map[string]string{
		"a long correction": conflict, "a correction at the foot": conflict, "a long retraction": conflict, "a long correction without the name": conflict,
		"a long article that may be one": paid,
	}
	for name, c := range map[string]struct{ page, want string }{
		"a long correction":                  {markup(tuesday, says31+long), waits},
		"a correction at the foot":           {markup(tuesday, says53+long+says31), waits},
		"a long retraction":                  {markup(tuesday, long+"The port of Kessa was never closed."), waits},
		"an odd correction":                  {markup(tuesday, says31+" "+odd), waits},
		"a long correction with an odd part": {markup(tuesday, long+says31+" "+odd), waits},
		"a long correction without the name": {elsewhere.Replace(markup(tuesday, says31+long)), waits},
		"control: a short correction":        {markup(tuesday, says31), notPaid},
		"a long article that may be one":     {markup(tuesday, "Traders count the cost."+long), waits},
		"control: an odd one from before":    {markup("2020-01-11T09:00:00Z", odd), paid},
	} {
		for what, fail := range modelFaults {
			if what == "down" {
				continue // Nothing is passed over then.
			}
			want := c.want
			if what == "rejects" {
				want = cmp.Or(inParts[name], want)
			}
			t.Run(name+", and a model that "+what, func(t *testing.T) {
				s := newSeat(t, byFeeds)
				s.thinkSo(func(page, material string) (string, error) {
					if len(page) > modelsLimit || strings.Contains(page, odd) {
						return fail()
					}
					return readTruly(page, material)
				})
				cited, page := s.reported(), serving("text/html", c.page)
				links := append([]string{s.serve("times/news/errata", page), s.serve("tribune/news/errata", page)}, cited...)
				s.expect(hearing{appeal: true, late: true, links: links, relied: cited}, want)
			})
		}
	}
}

// The seat would see the same if a party had linked other news that trips the provider's filter.
func TestAnOddCorrectionWithoutTheTemplatesWordsIsNotPaidOver(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.thinkSo(func(page, material string) (string, error) {
		if strings.Contains(page, "31 hours") {
			return "", model.ErrRejected
		}
		return readTruly(page, material)
	})
	cited, page := s.reported(), serving("text/html", strings.ReplaceAll(markup(tuesday, says31), "the port of Kessa", "the town"))
	links := append([]string{s.serve("times/news/errata", page), s.serve("tribune/news/errata", page)}, cited...)
	s.expect(hearing{appeal: true, late: true, links: links, relied: cited}, notPaid, waits)
}

// The appeal has waited as long as it may. The papers' links load, and the model takes 12 kB.
func TestALinkThatLoadsIsNotPassedOverIfItMayCorrect(t *testing.T) {
	const modelsLimit = 12 << 10
	says := func(hours int) string { return fmt.Sprintf("The port of Kessa was closed for %d hours.", hours) }
	corrects := func(hours int) string { return "Correction: " + says(hours) }
	paragraphs := func(n int) (text string) {
		for i := range n {
			text += fmt.Sprintf("</p><p>Paragraph %d of the inquiry describes the berths, the tugs and the pilots, and how the logs of the weather are kept.", i)
		}
		return text + "</p><p>"
	}
	long, tooLong := paragraphs(130), paragraphs(330)
	const paid49 = `{"closed":true,"hours":49}`
	for name, c := range map[string]struct {
		article, box string
		hasLimit     bool
		want         string
	}{
		"a correction in a box":                    {says(49), corrects(31), false, conflict},
		"that is within the tolerance":             {says(49), corrects(47), false, conflict},
		"under an article that is too long":        {says(49) + long, corrects(31), true, conflict},
		"or that is silent":                        {"Kessa counts the cost.", corrects(31), false, conflict},
		"a correction above a claimant's post":     {says(31), corrects(49), false, conflict},
		"at the foot of a page that is cut":        {says(49) + tooLong + corrects(31), "", false, conflict},
		"and that is otherwise silent":             {"Kessa counts the cost." + tooLong + corrects(31), "", false, conflict},
		"a long one that only crosses the line":    {corrects(47) + long, "", true, conflict},
		"a long one that recalls the old figure":   {corrects(31) + long + says(49), "", true, conflict},
		"control: one that stays on the same side": {says(50) + long, "", false, `{"closed":true,"hours":50}`},
		"control: a box that agrees":               {"Kessa counts the cost.", says(49), false, paid49},
		"control: a page that is cut, and silent":  {"Kessa counts the cost." + tooLong, "", false, paid49},
		"a live blog that ends on the same figure": {says(20) + long + corrects(49), "", false, paid49},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeat(t, byFeeds)
			s.thinkSo(func(page, material string) (string, error) {
				if c.hasLimit && len(page) > modelsLimit {
					return "", model.ErrRejected
				}
				return readTruly(page, material)
			})
			cited, page := s.reported(), markup(tuesday, c.article)
			s.strike(instead(article(monday, says(49))), "times/news/closed", "tribune/news/closed")
			if c.box != "" {
				page = strings.NewReplacer("<article>", `<article><div class="story-1">`, "</article>", `</div><div class="later"><p>On Tuesday evening the harbour master spoke again. `+c.box+"</p></div></article>").Replace(page)
			}
			links := append([]string{s.serve("times/news/errata", serving("text/html", page)), s.serve("tribune/news/errata", serving("text/html", page))}, cited...)
			s.expect(hearing{appeal: true, late: true, links: links, relied: cited}, c.want)
		})
	}
}

// The seat would see the same if the page were a correction.
func TestOddNewsOfTheSamePlaceIsNotPaidOver(t *testing.T) {
	s := newSeat(t, byFeeds)
	s.thinkSo(func(page, material string) (string, error) {
		if strings.Contains(page, "Ghastly") {
			return "", model.ErrRejected
		}
		return readTruly(page, material)
	})
	cited, page := s.reported(), article(tuesday, "Ghastly murder in Kessa.")
	links := append([]string{s.serve("times/news/murder", page), s.serve("tribune/news/murder", page)}, cited...)
	s.expect(hearing{appeal: true, late: true, links: links, relied: cited}, waits)
}

func closedFor(hours int) string {
	return fmt.Sprintf("The port of Kessa was closed for %d hours.", hours)
}

// boxed serves an article with a box after it. Its headline does not name the place.
func boxed(date, text, box string) http.HandlerFunc {
	page := strings.NewReplacer("Kessa", "Harbour", "kessa", "harbour").Replace(markup(date, "TEXT"))
	return serving("text/html", strings.NewReplacer("TEXT", text, "<article>", `<article><div class="story-1">`,
		"</article>", `</div><div class="later"><p>On Tuesday evening the harbour master spoke again. `+box+"</p></div></article>").Replace(page))
}

// appealWith has a party link a page on both papers, and the appeal wait as long as it may. The provider filters one word.
func appealWith(t *testing.T, template string, page http.HandlerFunc, want ...string) {
	s := newSeat(t, template)
	s.thinkSo(func(page, material string) (string, error) {
		if strings.Contains(page, "Ghastly") {
			return "", model.ErrRejected
		}
		return readTruly(page, material)
	})
	cited := s.reported()
	links := append([]string{s.serve("times/news/other", page), s.serve("tribune/news/other", page)}, cited...)
	s.expect(hearing{appeal: true, late: true, links: links, relied: cited}, want...)
}

func TestAFigureWithinTheToleranceUnderAReportVoidsNoAnswer(t *testing.T) {
	s := newSeat(t, byFeeds)
	cited := s.reported()
	s.strike(instead(boxed(monday, says53, "Correction: "+closedFor(52))), "times/news/closed", "tribune/news/closed")
	s.expect(hearing{appeal: true, late: true, links: cited, relied: cited}, `{"closed":true,"hours":{"at_least":52,"at_most":53}}`)
}

// The paper's own later word would look the same as each of these, so only a declaration can put them aside.
func TestAPostStopsAnAnswerUnlessItsBoxIsIgnored(t *testing.T) {
	for name, c := range map[string]struct{ text, post, want string }{
		"another figure":               {"Kessa counts the cost.", "I heard it was closed for 20 hours.", conflict},
		"a teaser under other news":    {"The flower show opened.", closedFor(20), conflict},
		"a post that trips the filter": {"Kessa counts the cost.", "Ghastly people.", waits},
	} {
		t.Run(name, func(t *testing.T) {
			appealWith(t, byFeeds, boxed(tuesday, c.text, c.post), c.want)
			appealWith(t, declaring("ignore: .later"), boxed(tuesday, c.text, c.post), paid)
		})
	}
}

// A teaser would look the same.
func TestACorrectionUnderOtherNewsIsNotPaidOver(t *testing.T) {
	appealWith(t, byFeeds, boxed(tuesday, "The flower show opened.", says31), notPaid, conflict)
}

// A reader's post would look the same.
func TestACorrectionInABoxThatTripsTheFilterIsNotPaidOver(t *testing.T) {
	appealWith(t, byFeeds, boxed(tuesday, "Kessa counts the cost.", "Ghastly error. "+says31), notPaid, waits)
}

// correctedWithin has both papers list a report and another page, which the model reads as it is told, if it is.
func correctedWithin(t *testing.T, template string, hours int, page http.HandlerFunc, reading string) (_ *seat, cited []string) {
	s := newSeat(t, template)
	s.thinkSo(func(page, material string) (string, error) {
		if reading != "" && strings.Contains(page, "Correction") {
			return reading, nil
		}
		return readTruly(page, material)
	})
	cited = s.corrected(page)
	s.strike(instead(article(monday, closedFor(hours))), "times/news/closed", "tribune/news/closed")
	return s, cited
}

func TestACorrectionAcrossTheThresholdIsNotPaidOver(t *testing.T) {
	for name, c := range map[string]struct {
		template      string
		page          http.HandlerFunc
		reading, want string
	}{
		"the dates do not say which is later": {byFeeds, article(monday, "Correction: "+closedFor(47)), "", conflict},
		"it gives only the hours": {byFeeds, article(tuesday, "Correction: the figure for Kessa is 47 hours."),
			`{"answer": {"closed": null, "hours": 47}, "quote": "is 47 hours"}`, conflict},
		"control: both figures pay": {byFeeds, article(tuesday, "Correction: the figure for Kessa is 50 hours."),
			`{"answer": {"closed": null, "hours": 50}, "quote": "is 50 hours"}`, `{"closed":true,"hours":{"at_least":49,"at_most":50}}`},
	} {
		t.Run(name, func(t *testing.T) {
			s, cited := correctedWithin(t, c.template, 49, c.page, c.reading)
			s.expect(hearing{appeal: true, late: true, links: cited, relied: cited}, c.want)
		})
	}
}

// A first hearing is shared by policies with other thresholds.
func TestAClaimantsLinkDoesNotBreakATieAcrossTheThreshold(t *testing.T) {
	s, stale := correctedWithin(t, byFeeds, 49, article(monday, "Correction: "+closedFor(47)), "")
	s.expect(hearing{links: stale}, `{"closed":true,"hours":47}`, conflict)
}

func TestACorrectionToALowerTierIsNotPaidOver(t *testing.T) {
	tiers := strings.Replace(byFeeds, "? 100", "? (answer.hours > 72.0 ? 500 : 100)", 1)
	s, cited := correctedWithin(t, tiers, 73, article(monday, "Correction: "+closedFor(71)), "")
	s.expect(hearing{appeal: true, late: true, links: cited, relied: cited}, `{"closed":true,"hours":71}`, conflict)
}

// The reading is moved to the only digits in its passage, as a model's slip would be.
func TestACorrectionInWordsBesideTheOldDigitsIsNotPaidOver(t *testing.T) {
	s, cited := correctedWithin(t, byFeeds, 49, article(monday, "Correction: Kessa was shut for forty-seven hours, not 49 as first stated."),
		`{"answer": {"closed": true, "hours": 47}, "quote": "forty-seven hours, not 49 as first stated"}`)
	s.expect(hearing{appeal: true, late: true, links: cited, relied: cited}, `{"closed":true,"hours":47}`, conflict)
}
