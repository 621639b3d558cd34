package runner_test

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// Go lowers U+0130 (İ) to a plain i, but the name that is dialled is another domain, in Punycode.
func TestLookalikeHostSpeaksForATrustedSite(t *testing.T) {
	forged := article(monday, says53)
	t.Run("control: links to a stranger's site are dropped", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.expect(hearing{links: []string{s.serve("tames/news/x", forged), s.serve("trabune/news/x", forged)}}, nothing)
	})
	t.Run("a quorum that no trusted site had a part in", func(t *testing.T) {
		s := newSeat(t, byFeeds)
		s.serve("xn--/news/x", forged)
		s.expect(hearing{links: []string{"http://t%C4%B0mes.example/news/x", "http://tr%C4%B0bune.example/news/x"}}, nothing)
	})
	t.Run("one link overrules the primary site and all the others", func(t *testing.T) {
		s := newSeat(t, byPrimary)
		for _, site := range []string{"maritime", "times", "tribune"} {
			s.serve(site+"/kessa", article(monday, says31))
		}
		s.serve("xn--/news/x", article(tuesday, says53))
		s.expect(hearing{links: []string{"http://mar%C4%B0time.example/news/x"}}, notPaid)
	})
}

// "Tuesday's 31 hours replaces Monday's 53 hours, even if a claimant links to Monday's."
func TestLinkOutranksTheCorrection(t *testing.T) {
	sameDay := func(t *testing.T, linked bool) {
		s := newSeat(t, byFeedsDates)
		var links []string
		for _, site := range twoPapers {
			link := s.serve(site+"/news/closed", article("2020-01-13", says53))
			s.serve(site+"/news/correction", article("2020-01-13", says31))
			s.feed(site, item{correctionItem.link, correctionItem.title, "2020-01-13T17:00:00Z"}, reportItem)
			if linked {
				links = append(links, link)
			}
		}
		s.expect(hearing{links: links, appeal: linked}, notPaid)
	}
	t.Run("control: corrected the same day", func(t *testing.T) { sameDay(t, false) })
	t.Run("corrected the same day, and the morning's report is linked or cited", func(t *testing.T) { sameDay(t, true) })
	t.Run("the primary site's status page has no date, and its old notice is linked", func(t *testing.T) {
		s := newSeat(t, byPrimary)
		s.serve("maritime/kessa", article("", says31))
		s.expect(hearing{}, notPaid)
		s.expect(hearing{links: []string{s.serve("maritime/news/closed", article(monday, says53))}}, conflict)
	})
	t.Run("a link that leads from the primary site to a paper hides its own report", func(t *testing.T) {
		s := newSeat(t, byPrimary)
		s.serve("maritime/kessa", article(monday, says31))
		for _, site := range twoPapers {
			s.serve(site+"/kessa", article(monday, says53))
		}
		s.expect(hearing{}, notPaid)
		out := s.serve("maritime/news/in-the-press", redirect(s.serve("times/news/closed", article(tuesday, says53))))
		s.expect(hearing{links: []string{out}}, notPaid)
	})
}

// "It votes as soon as the sites that it has yet to hear could not change the answer."
func TestVagueReportEndsTheHearingEarly(t *testing.T) {
	stage := func(t *testing.T, third http.HandlerFunc, order ...string) *seat {
		s := newSeat(t, byPages)
		s.serve(order[0]+"/kessa", article(monday, "The port of Kessa was closed for more than 24 hours."))
		s.serve(order[1]+"/kessa", article(monday, says53))
		s.serve(order[2]+"/kessa", third)
		return s
	}
	after := func(wait time.Duration, handle http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) { time.Sleep(wait); handle(w, r) }
	}
	exact := article(monday, says53)
	t.Run("control: the vague site is heard last", func(t *testing.T) {
		s := stage(t, exact, "post", "times", "tribune")
		s.serve("post/kessa", after(time.Second, article(monday, "The port of Kessa was closed for more than 24 hours.")))
		s.expect(hearing{}, paid)
	})
	t.Run("the third site is a second slower", func(t *testing.T) {
		stage(t, after(time.Second, exact), "times", "tribune", "post").expect(hearing{}, paid)
	})
	t.Run("the third site is down", func(t *testing.T) {
		stage(t, down, "times", "tribune", "post").expect(hearing{}, waits)
	})
}

// "A feed or a sitemap cannot lend its site a second voice." It can, if it redirects to a second domain of the same owner.
func TestFeedThatRedirectsHasTwoVoices(t *testing.T) {
	play := func(t *testing.T, redirects bool) {
		s := newSeat(t, byFeeds)
		invented := s.serve("post/news/invented", article(monday, says53))
		longAgo := s.serve("times/news/long-ago", article("", says53))
		feed := rss("", item{invented, "Kessa closed", monday}, item{longAgo, "Kessa closed", monday})
		s.serve("post/feed", feed)
		if redirects {
			s.serve("post/feed", redirect(s.serve("post-feeds/feed", feed)))
		}
		s.expect(hearing{}, nothing)
	}
	t.Run("control: no redirect", func(t *testing.T) { play(t, false) })
	t.Run("the feed redirects", func(t *testing.T) { play(t, true) })
}

// A site that redirects gives up its own voice, but takes another's: a named page may lead to any page at all of that other site.
func TestRedirectReplacesAnotherSitesReport(t *testing.T) {
	play := func(t *testing.T, redirects bool) {
		s := newSeat(t, strings.Replace(byPages, `["times", "tribune", "post"]`, `["liar", "cheat", "times", "tribune", "post"]`, 1)+"quorum: 2")
		for _, site := range []string{"times", "tribune", "post"} {
			s.serve(site+"/kessa", func(w http.ResponseWriter, r *http.Request) {
				time.Sleep(100 * time.Millisecond)
				article(monday, says31)(w, r)
			})
		}
		for liar, honest := range map[string]string{"liar": "times", "cheat": "tribune"} {
			s.serve(liar+"/kessa", article(tuesday, says53))
			if redirects {
				s.serve(liar+"/kessa", redirect(s.serve(honest+"/forum/post-7", article(tuesday, says53))))
			}
		}
		s.expect(hearing{}, map[bool]string{false: notPaid, true: conflict}[redirects]) // The site's own correction would look the same.
	}
	t.Run("control: two sites of five lie", func(t *testing.T) { play(t, false) })
	t.Run("they redirect to posts of their own on two honest sites' forums", func(t *testing.T) { play(t, true) })
}
