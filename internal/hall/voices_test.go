package hall_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Liars who answer first are often most of those who have, when a count of a few of a hundred passes.

func briefly(cfg *hall.Config) {
	cfg.LinkHold, cfg.Patience, cfg.AppealWindow = 30*time.Second, 20*time.Second, 5*time.Second
}

// outrun is [crowd.divide], with the honest seats coming one by one.
func (c *crowd) outrun(liar, honest conduct) {
	c.mind = func(d kernel.Duty) conduct {
		if c.lies(d.To) {
			return liar
		}
		honest.late = 1 + int(d.To)%16
		return honest
	}
}

const twoGauges = `
name: gauges
args: {incident: slug}
sources:
  - data: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
    format: json
    select: $[*]
    row: {hours: {type: number, at: hours}}
    answer: {hours: 'rows[0].hours'}
quorum: 1
answer: {hours: number}
equivalence: {hours: {within: 2}}
award: 'answer.hours > 48 ? 100 : 0'
pays: every_time
`

// An appeal takes a quiet site's withdrawal for silence, which upholds a payout.
func TestLiarsCannotChooseWhichSitesWereQuiet(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100, noBench, briefly)
	c.insure("gauges", twoGauges, "{}")
	c.outrun(conduct{sites: []string{"nothing", reads(53).answer}}, conduct{sites: []string{reads(53).answer, "nothing"}})
	for i := range 60 {
		q := c.answer(c.ask("gauges", fmt.Sprint("i", i)))
		if quiet := q.Outcome().Quiet(c.hall.Case(q).Template()); !slices.Equal(quiet, []int{1}) {
			t.Errorf("in claim %d, the quiet sites are %v", i, quiet)
		}
	}
}

// The reports are corrected during a hold, and then go. Liars say that they are back as they were.
func TestLiarsCannotMakeSilenceUndoACorrectionInAHold(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 100, briefly)
	for i := range 40 {
		c.all(reads(53))
		c.id = c.ask("feeds", fmt.Sprint("i", i))
		c.answer(c.id)
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Payer, errata)
		c.run(3 * time.Second)
		c.all(without(contract.LinkDown, 31))
		c.run(7 * time.Second)
		c.outrun(without(contract.LinkDown, 53), conduct{answer: "nothing", without: contract.LinkDown})
		c.expect(0, certificate.Won)
	}
}

func TestADeadLinkHelpsLiarsAndASlipPlantNoArticle(t *testing.T) {
	t.Parallel()
	const report = "http://a.example/news/closed"
	for crane, firstNamed := range map[string]int{"http://a.example/news/crane": 1, "http://b.example/news/crane": 0} {
		c := newLinkCase(t, 10, briefly)
		c.articles = func(d kernel.Duty) []string {
			if c.lies(d.To) && d.Stage >= firstNamed || d.To == 3 && d.Appeal {
				return []string{crane}
			}
			return []string{report}
		}
		c.id = c.ask("feeds", "fog")
		c.answer(c.id)
		c.all(conduct{answer: reads(53).answer, without: contract.LinkDown, whole: 1})
		c.appealWith(certificate.Payer, errata)
		last := c.expect(100, certificate.Lost).Rounds[1]
		if slices.ContainsFunc(last.Articles, func(a certificate.Article) bool { return a.Spoke != (a.Address == report) }) {
			t.Errorf("it rests on %v", last.Articles)
		}
	}
}

// A correction is within the tolerance, so liars agree with it and still give the old figure. Here they lead every third check.
func TestLiarsWhoLeadSomeChecksHideNoCorrectionFromAWatch(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", `{name: span, params: {}, sources: '["http://a.example", "http://b.example"]', prompt: "How long?", pays: once,
 answer: {hours: int}, equivalence: {hours: {within: 2}}, award: 'answer.hours > 48 ? 5000 : 0'}`)
	l.create("span", "p", "{}", `"watch":{"every":"5s"}`)
	l.reportFor(time.Minute, reads(47).answer)
	l.mind = func(d kernel.Duty) conduct {
		if d.Hearing%3 == 0 && !d.Asker.Limits.Sure {
			return reads(47)
		}
		return reads(49)
	}
	if l.pass(10 * time.Minute); l.paidOn("p") != 5000 {
		t.Errorf("it has been paid %d, with %s", l.paidOn("p"), l.findingOf("p"))
	}
}

// Three liars of ten cite an article on other news, and one honest seat misreads it in the appeal. Its invented link is on the same site.
func TestADeadLinkOnItsOwnSiteHelpsLiarsAndASlipPlantNoArticle(t *testing.T) {
	t.Parallel()
	const crane = "a/news/crane"
	c, misreading := newCourt(t, 10), 3
	c.report("a b", "1", closedHours(55))
	c.post(crane, january(13), "Kessa has a new crane.")
	c.post("misread/crane", january(13), closedHours(55))
	feed := c.web["a/feed"]
	c.list("a", crane, "a/news/1")
	c.web["liars/feed"], c.web["a/feed"] = c.web["a/feed"], feed
	c.fault = func(v int, address string) (source.Page, bool) {
		if address == "a/feed" {
			return c.web["liars/feed"], v < 3
		}
		return c.web["misread/crane"], address == crane && v < misreading
	}
	c.coverByFeeds("a b")
	id := c.accepted(c.claim(), 1000)
	c.run(5 * time.Second)
	misreading++
	c.appeal(certificate.Payer, id, "a/news/9")
	last := c.expectFinal(id, 1000).Rounds[1]
	i := slices.IndexFunc(last.Articles, func(a certificate.Article) bool { return a.Address == longAddress(crane) })
	if i < 0 || last.Articles[i].Spoke || last.Without == contract.NoLink {
		t.Errorf("it rests on %v, and lacks the link %v", last.Articles, last.Without)
	}
}
