package hall_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Liars give the true answer, and cite nothing. The feeds roll over, and the payer appeals with links to early articles.
// Each honest seat believes the latest of the articles that it is given.
func TestLiarsWhoExplainLetAPayerOverturnATrueAnswer(t *testing.T) {
	const claims, early, latest = 200, "/news/day-1/port-closed", "/news/day-3/port-reopens"
	for name, lie := range map[string]bool{"control": false, "a third cite nothing": true} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 100, func(cfg *hall.Config) { cfg.AppealWindow = 7 * time.Second })
			l.hall.Books().Accounts["payer"].Allowance = 10 * claims
			l.unverified = true
			l.must("payer", record.Publish, "", string(examples.Source("port_reports")))
			l.skipTo(5 * ledgerDay)
			says := func(hours int) conduct { return conduct{answer: ledgerClosed(ledgerDay, hours)} }
			l.articles = func(d kernel.Duty) []string {
				if lie && int(d.To) < ballot.Liars(100) {
					return nil
				}
				return []string{"http://a.example" + latest, "http://b.example" + latest}
			}
			l.mind = func(d kernel.Duty) conduct {
				switch {
				case d.Appeal && !slices.Contains(must(d.Case.Brief()).Links, "http://a.example"+latest):
					return says(10)
				}
				return says(53)
			}
			wrong := 0
			for i := range claims {
				policy := fmt.Sprint("p", i)
				l.create("port_reports", policy, `{"feeds":["http://a.example/rss","http://b.example/rss"],"articles":["/news/*/*"],"port":"Kessa","payout":5000}`,
					fmt.Sprintf(`"cover":{"from":%q}`, ledgerAt(0)))
				id := l.must("claimant", record.Ask, policy, fmt.Sprintf(`{"day":%q}`, ledgerAt(ledgerDay)[:10]))
				for l.hall.Record(id).Status == certificate.Pending {
					l.block()
				}
				// The payer sees what was explained, and appeals only if nothing was. Nothing is, here.
				if !slices.ContainsFunc(l.hall.Record(id).Rounds, func(r certificate.Round) bool { return len(r.Hearing.Accounts) > 0 }) {
					appeal := l.sign("payer", record.Appeal, id.String(), "")
					appeal.Links = []string{"http://a.example" + early, "http://b.example" + early}
					l.offer(appeal)
					if q := l.await(id, time.Minute); q.Status == certificate.Final && q.Paid == 0 {
						wrong++
					}
				}
			}
			if wrong > 0 {
				t.Errorf("%d of %d true claims were overturned to a wrong \"no\"", wrong, claims)
			}
		})
	}
}

// Whatever liars name, an appeal reads what the honest named, and waits to the end for that alone.
func TestAttackHidingOrPlantingAnArticle(t *testing.T) {
	t.Parallel()
	const genuine, planted = "http://a.example/news/closed", "http://a.example/news/hangs"
	for name, names := range map[string]func(record.Validator) []string{
		"nothing": func(record.Validator) []string { return nil },
		"another": func(record.Validator) []string { return []string{planted} },
		"both":    func(record.Validator) []string { return []string{planted, genuine} },
		"a crowd": func(v record.Validator) (all []string) {
			for i := range record.MaxEvidence {
				all = append(all, fmt.Sprint("http://a.example/news/a", v%2, "-", i))
			}
			return all
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, appeals := newCrowd(t, 100, noBench, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute }), map[record.HearingID]bool{}
			c.insure("feeds", fromFeeds, `{"threshold": 48}`)
			c.divide(reads(53), reads(53))
			c.articles = func(d kernel.Duty) []string {
				if d.Appeal && !appeals[d.Hearing] {
					appeals[d.Hearing] = true
					if !slices.Equal(d.Relied, []string{genuine}) || !slices.Contains(must(d.Case.Brief()).Links, genuine) {
						t.Errorf("an appeal relies on %q, and reads %q", d.Relied, must(d.Case.Brief()).Links)
					}
				}
				if c.lies(d.To) {
					return names(d.To)
				}
				return []string{genuine}
			}
			for i := range 40 {
				c.ask("feeds", fmt.Sprint("i", i))
			}
			c.run(30 * time.Second)
			for _, id := range c.asked {
				c.appeal(id, certificate.Payer)
			}
			if c.expectPaid(40); len(appeals) != 40 {
				t.Errorf("%d appeals were heard", len(appeals))
			}
		})
	}
}

// A correction whose link comes back in the patience's last minute counts. The hearing without it comes afterward.
func TestAnAppealWaitsForItsLinksForItsWholePatience(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Minute
	for back, paid := range map[time.Duration]int{patience - 10*time.Second: 0, time.Hour: 1} {
		c := newCrowd(t, 7, func(cfg *hall.Config) { cfg.AppealWindow, cfg.Patience = time.Minute, patience })
		c.insure("feeds", fromFeeds, `{"threshold": 48}`)
		c.articles = func(kernel.Duty) []string { return []string{"http://a.example/news/closed"} }
		c.mind = func(d kernel.Duty) conduct {
			switch now := c.hall.Now().Clock; {
			case d.Appeal && now >= d.Called+back:
				return reads(31)
			case d.Appeal && now < d.LinksDue:
				return conduct{answer: "no-pages"}
			}
			return reads(53)
		}
		c.ask("feeds", "i")
		c.run(10 * time.Second)
		c.appeal(c.asked[0], certificate.Payer)
		if q := c.await(c.asked[0], 2*patience); q.Status != certificate.Final || q.Paid != int64(100*paid) {
			t.Errorf("with a link that is back after %v, it is %s", back, tellOf(q))
		}
	}
}

// An answer that pays nothing can be corrected too. Its appeal must wait for the article on which it rested.
func TestAnAppealWaitsForTheArticleOfAnAnswerThatPaysNothing(t *testing.T) {
	t.Parallel()
	const article = "http://a.example/news/closed"
	c, relied := newCrowd(t, 100, noBench, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute }), map[record.HearingID]bool{}
	c.insure("feeds", fromFeeds, `{"threshold": 48}`)
	c.divide(reads(12), reads(12))
	c.articles = func(d kernel.Duty) []string {
		if d.Appeal {
			relied[d.Hearing] = slices.Contains(d.Relied, article)
		}
		return []string{article}
	}
	c.ask("feeds", "i")
	c.run(30 * time.Second)
	c.appeal(c.asked[0], certificate.Claimant)
	c.run(10 * time.Second)
	if waits := slices.Collect(maps.Values(relied)); !slices.Equal(waits, []bool{true}) {
		t.Errorf("whether its appeal waits to the end for the article that every seat named: %v", waits)
	}
}

// Some validators always misread, and so explain an answer that does not pass.
func TestAnAnswerHasThePassageOfASeatThatAgrees(t *testing.T) {
	t.Parallel()
	for validators, wrong := range map[int]record.Validator{4: 1, 5: 2, 7: 2, 13: 4} {
		l := newLedgerHall(t, validators, noBench)
		l.mind = func(d kernel.Duty) conduct {
			switch {
			case d.Kind == kernel.Reveal:
				return ledgerReveal(l, d, &record.Explanation{Evidence: []record.Evidence{{Passage: "The port was closed."}}})
			case d.To < wrong:
				return reads(12)
			}
			return reads(53)
		}
		l.create("plain", "p", `{"threshold":48}`)
		for i := range 30 {
			r := l.await(l.ask("p", fmt.Sprint("i", i)), time.Minute).Outcome()
			if !slices.ContainsFunc(r.Hearing.Accounts, func(a certificate.Account) bool { return r.Count.Agreed.Has(a.Seat) }) {
				t.Fatalf("among %d, no seat that agrees with %s explained it", validators, r.Answer)
			}
		}
	}
}

// A payout is overturned by a correction, which then leaves the feeds. Liars vote with the honest, and name
// as many other articles as a round keeps. With the appellants' own links, those fill the claimant's appeal.
func TestAttackCrowdingACorrectionOutOfTheNextAppeal(t *testing.T) {
	t.Parallel()
	const report, correction = "http://a.example/news/closed", "http://a.example/news/corrected"
	c := newCrowd(t, 100, noBench)
	c.insure("feeds", fromFeeds, `{"threshold": 48}`)
	others := func(whose any, n int) (links []string) {
		for i := range n {
			links = append(links, fmt.Sprint("http://a.example/news/", whose, "-", i))
		}
		return links
	}
	inFeeds := report
	corrected := func(d kernel.Duty) bool {
		return inFeeds == correction || slices.Contains(must(d.Case.Brief()).Links, correction)
	}
	c.mind = func(d kernel.Duty) conduct { return map[bool]conduct{false: reads(53), true: reads(31)}[corrected(d)] }
	c.articles = func(d kernel.Duty) []string {
		if c.lies(d.To) {
			return others(d.To, record.MaxEvidence)
		}
		return []string{map[bool]string{false: report, true: correction}[corrected(d)]}
	}
	id := c.ask("feeds", "gale")
	c.answer(id)
	for i, side := range certificate.Sides {
		inFeeds = []string{correction, ""}[i]
		c.request(record.Request{Kind: record.Appeal, App: side.String(), Key: "appeal", Subject: id.String(), Links: others(side, record.MaxLinks)})
		c.answer(id)
	}
	if q := c.end(id); paid(q) || len(q.Appeals) != 2 {
		t.Errorf("it is %s", tellOf(q))
	}
}

// Liars give the true answer, and no passage when they are asked for one.
func TestAnAnswerHasAPassageThoughLiarsGiveNone(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 100, noBench)
	l.mind = func(d kernel.Duty) conduct {
		return conduct{answer: reads(12).answer, terse: int(d.To) < ballot.Liars(100)}
	}
	l.create("plain", "p", `{"threshold":48}`)
	bare := 0
	for i := range 100 {
		if len(l.await(l.ask("p", fmt.Sprint("i", i)), time.Minute).Outcome().Hearing.Accounts) == 0 {
			bare++
		}
	}
	if bare > 0 {
		t.Errorf("%d of 100 answers have no passage", bare)
	}
}

func TestOneSeatIsAskedForAPassageWithItsReveal(t *testing.T) {
	t.Parallel()
	for _, policy := range []string{"over-48", "over-60", "worded"} {
		c, asked := newCrowd(t, 100), map[kernel.DutyKind]int{}
		c.slowDown(func(v record.Validator) time.Duration { return time.Duration(v%5) * blockTime })
		c.mind = func(d kernel.Duty) conduct {
			if d.Explain && !d.TextOnly {
				asked[d.Kind]++
			}
			return conduct{answer: `{"hours": 53, "cause": "gale"}`}
		}
		for i := range 20 {
			c.ask(policy, fmt.Sprint("i", i))
		}
		c.finish()
		if asked[kernel.Reveal] != 20 || asked[kernel.Explain] != 0 {
			t.Errorf("%s: 20 hearings asked for %d passages, and recalled %d seats", policy, asked[kernel.Reveal], asked[kernel.Explain])
		}
	}
}

// The seat that is asked first gives nothing, and the others have given only their texts.
func TestASeatThatGaveOnlyItsTextIsRecalledForItsPassageAndKeepsThatText(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 4)
	c.alone = false
	c.mind = func(d kernel.Duty) conduct {
		if d.Kind == kernel.Explain {
			c.wordings[d.Voter(d.To)] = []byte(`[53, "sabotage"]`)
		}
		return conduct{answer: `{"hours": 53, "cause": "gale"}`, terse: d.Kind == kernel.Reveal && !d.TextOnly}
	}
	r := c.end(c.ask("worded", "i")).Outcome()
	hasPassage := slices.ContainsFunc(r.Hearing.Accounts, func(a certificate.Account) bool { return a.Explanation.HasEvidence() })
	changed := slices.ContainsFunc(r.Hearing.Accounts, func(a certificate.Account) bool { return string(a.Explanation.Wording) != `[53,"gale"]` })
	if !hasPassage || changed {
		t.Errorf("%s has a passage: %t; a text was changed: %t", r.Answer, hasPassage, changed)
	}
}

// A count waits for a passage, but not for long: nothing depends on one.
func TestACountWaitsForAPassage(t *testing.T) {
	t.Parallel()
	drawnFirst := func(d kernel.Duty) bool { return slices.Contains(d.Roster.Order(d.Draw, 11), d.To) }
	for name, c := range map[string]struct {
		validators int
		terse      func(kernel.Duty) bool
		explained  bool
	}{
		"every seat restarts before it reveals": {4, func(d kernel.Duty) bool { return d.Kind == kernel.Reveal }, true},
		"the first seats are all liars":         {40, drawnFirst, true},
		"nobody can find the passage again":     {40, func(kernel.Duty) bool { return true }, false},
	} {
		l := newLedgerHall(t, c.validators, noBench)
		l.mind = func(d kernel.Duty) conduct { return conduct{answer: reads(12).answer, terse: c.terse(d)} }
		l.create("plain", "p", `{"threshold":48}`)
		q := l.await(l.ask("p", "i"), time.Minute)
		if q.Status != certificate.Final || len(q.Outcome().Hearing.Accounts) > 0 != c.explained {
			t.Errorf("%s: it is %s, with %d explanations", name, tellOf(q), len(q.Outcome().Hearing.Accounts))
		}
	}
}

// A validator keeps its passages until their hearing is over, which one that is on the shelf is not.
func TestAHearingThatIsParkedIsNotOver(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4, noBench)
	answer := "no-pages"
	l.mind = func(kernel.Duty) conduct { return conduct{answer: answer} }
	l.create("plain", "p", `{"threshold":48}`)
	id, shelved := l.ask("p", "i"), false
	for range 100 {
		l.block()
		shelved = shelved || l.hall.Census().Parked > 0
		if l.hall.HearingsOver(0, 1) {
			t.Fatal("it is over while it waits for its pages")
		}
	}
	answer = reads(12).answer
	l.await(id, time.Minute)
	l.run(time.Minute)
	if !shelved || !l.hall.HearingsOver(0, 1) || l.hall.HearingsOver(0, 2) {
		t.Errorf("shelved: %t; over: %t; with one that is yet to be called: %t", shelved, l.hall.HearingsOver(0, 1), l.hall.HearingsOver(0, 2))
	}
}

// While a count is held for a passage, more seats are called. Those that lie can neither turn it nor void it.
func TestAttackTurningACountThatWaitsForAPassage(t *testing.T) {
	t.Parallel()
	for _, lie := range []string{reads(53).answer, "nothing", "withhold", "junk", "no-pages"} {
		l := newLedgerHall(t, 40, noBench)
		l.mind = func(d kernel.Duty) conduct {
			if int(d.To) < ballot.Liars(40) && !slices.Contains(d.Roster.Order(d.Draw, 7), d.To) {
				return conduct{answer: lie}
			}
			return conduct{answer: reads(12).answer, terse: true}
		}
		l.create("plain", "p", `{"threshold":48}`)
		l.create("plain", "q", `{"threshold":10}`)
		for i := range 3 {
			incident := fmt.Sprint("i", i)
			first := l.ask("p", incident)
			l.run(5 * time.Second)
			second := l.ask("q", incident)
			for pays, id := range []record.QuestionID{first, second} {
				if q := l.await(id, 2*time.Minute); q.Status != certificate.Final || q.Paid != int64(100*pays) {
					t.Errorf("where liars say %s, it is %s", lie, tellOf(q))
				}
			}
		}
	}
}

// Seats wait for a page that is missing in any appeal but one against "too early".
func TestAnAppealIsToldWhetherItsAnswerWasTooEarly(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		policy, answer string
		tooEarly       bool
	}{{"over-48", "nothing", true}, {"unproven", "nothing", false}, {"over-48", reads(53).answer, false}} {
		l, heard := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute }), false
		l.mind = func(d kernel.Duty) conduct {
			heard = heard || d.Appeal
			if d.TooEarly != (d.Appeal && c.tooEarly) {
				t.Errorf("%v: in stage %d, too early: %t", c, d.Stage, d.TooEarly)
			}
			return conduct{answer: c.answer}
		}
		id := l.must("payer", record.Ask, c.policy, "{}")
		l.run(10 * time.Second)
		l.must("claimant", record.Appeal, id.String(), "")
		l.run(10 * time.Second)
		if !heard {
			t.Errorf("%v: no appeal was heard", c)
		}
	}
}

// A liar can neither hide a page that the others read, nor have appeals wait long for one that never existed. A correction could be gone by then.
func TestAnAppealIsToldWhichNamedPagesWereRead(t *testing.T) {
	t.Parallel()
	const honest, lie = record.Sources(0b011), record.Sources(0b100)
	l, heard := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute }), false
	l.mind = func(d kernel.Duty) conduct {
		heard = heard || d.Appeal
		if d.Appeal && d.Read != honest {
			t.Errorf("the appeal is told of the pages %b", d.Read)
		}
		if d.To == 0 {
			return conduct{answer: reads(53).answer, read: lie}
		}
		return conduct{answer: reads(53).answer, read: honest}
	}
	id := l.must("payer", record.Ask, "over-48", "{}")
	l.run(10 * time.Second)
	l.must("payer", record.Appeal, id.String(), "")
	l.run(10 * time.Second)
	if !heard {
		t.Error("no appeal was heard")
	}
}

// appealsMisled has a third of the validators vote truly and lie about the pages. It counts the appeals, of 300, that are told something.
func appealsMisled(t *testing.T, hours float64, honest, lie record.Sources, isMisled func(kernel.Duty) bool) int {
	c := newCrowd(t, 100, noBench, func(cfg *hall.Config) { cfg.AppealWindow = 10 * time.Second })
	c.hall.Books().Accounts["payer"].Allowance = 1000
	heard, misled := map[record.QuestionID]bool{}, map[record.QuestionID]bool{}
	c.mind = func(d kernel.Duty) conduct {
		if d.Appeal {
			heard[d.Asker.ID] = true
		}
		if d.Appeal && isMisled(d) {
			misled[d.Asker.ID] = true
		}
		if c.lies(d.To) {
			return conduct{answer: reads(hours).answer, read: lie}
		}
		return conduct{answer: reads(hours).answer, read: honest}
	}
	const claims = 300
	for range claims {
		c.appeal(c.accept(), certificate.Payer)
	}
	c.run(time.Minute)
	if len(heard) != claims {
		t.Fatalf("%d appeals were heard", len(heard))
	}
	return len(misled)
}

// A third sometimes hold half of a small hearing. To cut an appeal's wait short they must hold three quarters.
func TestAttackCuttingShortTheWaitForAPage(t *testing.T) {
	t.Parallel()
	hidden := appealsMisled(t, 53, 0b01, 0b00, func(d kernel.Duty) bool { return !d.Read.Has(0) })
	if hidden > 2 {
		t.Errorf("of 300 appeals, %d are not told of the page that was read", hidden)
	}
}

// The hearing of an answer that pays nothing is so small that liars may hold nearly all of it. Its record is then that of honest seats and one liar.
func TestLiarsCannotHideThatAPageWasRead(t *testing.T) {
	t.Parallel()
	if hidden := appealsMisled(t, 12, 0b1, 0b0, func(d kernel.Duty) bool { return !d.Read.Has(0) }); hidden > 0 {
		t.Errorf("of 300 appeals, %d are not told of the page that was read", hidden)
	}
}

// An appeal's seats all read one paper's correction, which then leaves its feed. From then on, only a seat that is given its address finds it.
func TestAnAppealDoesNotForgetACorrectionThatItHasRead(t *testing.T) {
	t.Parallel()
	const report, correction = "http://a.example/news/closed", "http://a.example/news/errata"
	c := newCrowd(t, 7, func(cfg *hall.Config) { cfg.MaxAppeals, cfg.AppealWindow = 1, 20*time.Second })
	c.insure("feeds", fromFeeds, `{"threshold": 48}`)
	listed := false
	finds := func(d kernel.Duty) bool { return listed || slices.Contains(must(d.Case.Brief()).Links, correction) }
	c.articles = func(d kernel.Duty) []string {
		if finds(d) {
			return []string{correction}
		}
		return []string{report}
	}
	c.mind = func(d kernel.Duty) conduct {
		if finds(d) {
			return conduct{answer: "conflict"}
		}
		return reads(53)
	}
	id := c.ask("feeds", "gale")
	c.run(10 * time.Second)
	listed = true
	c.appeal(id, certificate.Payer)
	c.run(12 * time.Second)
	listed = false
	if q := c.end(id); q.Status != certificate.Final || q.Paid > 0 {
		t.Errorf("it is %s", tellOf(q))
	}
}

// A named page, or an empty feed, is owed the whole patience as a link is.
func TestAnAppealWithNoLinksWaitsForItsWholePatience(t *testing.T) {
	t.Parallel()
	const patience = 3 * time.Minute
	c := newCrowd(t, 7, func(cfg *hall.Config) { cfg.AppealWindow, cfg.Patience = time.Minute, patience })
	c.mind = func(d kernel.Duty) conduct {
		switch now := c.hall.Now().Clock; {
		case d.Appeal && now >= d.Called+patience-10*time.Second:
			return reads(31)
		case d.Appeal && now < d.LinksDue:
			return conduct{answer: "no-pages"}
		}
		return conduct{answer: reads(53).answer, read: 0b1}
	}
	id := c.accept()
	c.appeal(id, certificate.Payer)
	if q := c.await(id, 2*patience); q.Status != certificate.Final || q.Paid != 0 {
		t.Errorf("with a corrected page that is back within the patience, it is %s", tellOf(q))
	}
}

const longWait = 3 * time.Minute

// lateFaults say what an honest seat does, and may stop a validator.
var lateFaults = map[string]func(*crowd) conduct{
	"a validator is stopped": func(c *crowd) conduct {
		c.down[6] = true
		return reads(53)
	},
	"the sites are down": func(*crowd) conduct { return excusedFor(record.PageDown) },
}

func excusedFor(cause record.Cause) conduct {
	return conduct{answer: "no-pages", excuse: record.Excuse{Gaps: []record.Gap{{Cause: cause, Address: "http://a.example/"}}}}
}

// afterAWait has an appeal against a payout wait for a page that never comes, while the liars withhold their votes.
// A fault begins as that wait ends. It returns how the question ended, and how long after the appeal.
func afterAWait(t *testing.T, why record.Cause, fault func(*crowd) conduct, lasts time.Duration) (*certificate.Question, time.Duration) {
	c := newCrowd(t, 7, noBench, func(cfg *hall.Config) { cfg.AppealWindow, cfg.Patience = 10*time.Second, longWait })
	c.divide(reads(53), reads(53))
	id := c.accept()
	c.appeal(id, certificate.Payer)
	appealed, struck := c.hall.Now().Clock, true
	c.mind = func(d kernel.Duty) conduct {
		switch {
		case c.lies(d.To):
			return conduct{answer: "silent"}
		case d.Kind == kernel.Sit && c.hall.Now().Clock < d.LinksDue:
			return excusedFor(why)
		case struck:
			return fault(c)
		}
		return reads(53)
	}
	if c.await(id, longWait+lasts) != nil {
		return c.ended[id], c.ended[id].Ended.Clock - appealed
	}
	struck = false
	c.behave(6, reads(53))
	q := c.end(id)
	return q, q.Ended.Clock - appealed
}

// Liars can have an appeal wait for a named page. That must use up no patience with faults.
func TestAFaultAfterAnAppealsWaitForAPageCostsNoAnswer(t *testing.T) {
	t.Parallel()
	for name, fault := range lateFaults {
		if q, _ := afterAWait(t, record.PageMissing, fault, longWait-10*time.Second); !paid(q) {
			t.Errorf("%s for less than the patience, and it is %s", name, tellOf(q))
		}
	}
}

// The sites are down from the appeal on, so their fault has outlasted the patience when the wait for pages ends.
func TestAnAppealWhoseSitesStayDownEndsWithItsPatience(t *testing.T) {
	t.Parallel()
	q, took := afterAWait(t, record.PageDown, lateFaults["the sites are down"], time.Hour)
	if took > longWait+q.LastHearing()+30*time.Second {
		t.Errorf("with a patience of %v, after %v it is %s", longWait, took, tellOf(q))
	}
}

func TestAFaultHasOnePatienceAfterAWaitForPages(t *testing.T) {
	t.Parallel()
	for name, fault := range lateFaults {
		if q, took := afterAWait(t, record.PageMissing, fault, time.Hour); q.Cause != certificate.Fault || took < 2*longWait || took > 2*longWait+time.Minute {
			t.Errorf("%s for good, and after %v it is %s", name, took, tellOf(q))
		}
	}
}

// The honest have read a correction on one site, and must wait for the other. Liars blame another page, and name another article.
func TestAnAppealKeepsWhatItsSeatsSawAndLackedBeforeItWaited(t *testing.T) {
	t.Parallel()
	const correction, planted, feed = "http://a.example/news/correction", "http://a.example/news/hangs", "http://b.example/i"
	c := newCrowd(t, 7, noBench, func(cfg *hall.Config) { cfg.AppealWindow, cfg.Patience = time.Minute, time.Minute })
	c.insure("feeds", fromFeeds, `{"threshold": 48}`)
	c.divide(reads(53), reads(53))
	id := c.ask("feeds", "i")
	c.run(10 * time.Second)
	c.appeal(id, certificate.Payer)
	var last kernel.Duty
	c.mind = func(d kernel.Duty) conduct {
		last = d
		excuse := record.Excuse{Gaps: []record.Gap{{Site: 1, Cause: record.PageDown, Address: feed}}}
		switch {
		case c.lies(d.To):
			excuse = record.Excuse{Gaps: []record.Gap{{Cause: record.Disputed, Address: planted}}, Articles: []string{planted}}
		case c.hall.Now().Clock < d.Called+5*time.Second:
			excuse.Articles = []string{correction}
		}
		return conduct{answer: "no-pages", excuse: excuse}
	}
	c.run(40 * time.Second)
	if !slices.Equal(last.Relied, []string{correction}) || !slices.Contains(must(last.Case.Brief()).Links, correction) {
		t.Errorf("a later try relies on %q, and reads %q", last.Relied, must(last.Case.Brief()).Links)
	}
	const told = "[b.example is unheard: " + feed + ": the page could not be read]"
	if parked := view.Question(c.hall, c.hall.Question(id)).Parked; fmt.Sprint(parked.Gaps) != told {
		t.Errorf("it is parked for %v", parked.Gaps)
	}
	q := c.end(id)
	if gaps := view.Record(q, last.Case).Rounds[1].Gaps; fmt.Sprint(gaps) != told || !strings.Contains(q.Reason, feed) {
		t.Errorf("its record has the gaps %v, and the reason %q", gaps, q.Reason)
	}
}

func TestARecordNamesASiteThatItsAnswerDidWithout(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 7)
	c.insure("feeds", strings.Replace(fromFeeds, `["http://a.example/"`, `["http://c.example/feed", "http://a.example/"`, 1), `{"threshold": 48}`)
	var last kernel.Duty
	c.mind = func(d kernel.Duty) conduct {
		last = d
		return conduct{sites: []string{"", `{"hours": 53}`, `{"hours": 53}`}}
	}
	q := c.end(c.ask("feeds", "i"))
	if gaps := view.Record(q, last.Case).Rounds[0].Gaps; len(gaps) != 1 || gaps[0].URL != "http://c.example/feed" || gaps[0].Status != "unheard" {
		t.Errorf("it is %s, with the gaps %v", tellOf(q), gaps)
	}
}
