package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	errata                  = "http://a.example/news/errata"
	holdPatience, shortHold = 2 * time.Minute, 20 * time.Minute
)

// A linkCase is a payout that has been accepted, and is to be appealed with a link.
type linkCase struct {
	*crowd
	id record.QuestionID
}

func newLinkCase(t *testing.T, validators int, settings ...func(*hall.Config)) linkCase {
	usual := func(cfg *hall.Config) {
		cfg.AppealWindow, cfg.Patience, cfg.LinkHold = time.Minute, holdPatience, shortHold
	}
	c := newCrowd(t, validators, append([]func(*hall.Config){noBench, usual}, settings...)...)
	c.alone = validators > 4
	c.insure("feeds", fromFeeds, `{"threshold": 48}`)
	c.divide(reads(53), reads(53))
	id := c.ask("feeds", "gale")
	c.answer(id)
	return linkCase{c, id}
}

func (c linkCase) appealWith(side certificate.Side, links ...string) {
	c.mustTake(record.Request{Kind: record.Appeal, App: side.String(), Key: fmt.Sprint(c.hall.Now().Height), Subject: c.id.String(), Links: links})
}

func (c linkCase) all(do conduct) { c.divide(do, do) }

func without(link contract.Link, hours float64) conduct {
	return conduct{answer: reads(hours).answer, without: link}
}

func (c linkCase) expect(paid int64, appeals ...certificate.AppealResult) *certificate.Question {
	c.t.Helper()
	q := c.ended[c.id]
	if q == nil {
		q = c.end(c.id)
	}
	asWanted := slices.EqualFunc(q.Appeals, appeals, func(a certificate.Appeal, want certificate.AppealResult) bool { return a.Result == want })
	if q.Status != certificate.Final || q.Paid != paid || !asWanted {
		c.t.Fatalf("it is %s", tellOf(q))
	}
	return q
}

func (c linkCase) expectHeldFor(q *certificate.Question, want time.Duration) {
	c.t.Helper()
	var held time.Duration
	for _, a := range q.Appeals {
		if !a.Hold.Since.IsZero() {
			held += a.Decided.Clock - a.Hold.Since.Clock
		}
	}
	if held < want || held > want+min(want, 10*time.Second) {
		c.t.Errorf("it was held for %v, want %v and one try", held, want)
	}
}

func TestALinkThatComesBackLongAfterThePatienceIsRead(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 40} {
		for _, outage := range []time.Duration{10 * time.Second, 3 * holdPatience, shortHold - 5*time.Second} {
			c := newLinkCase(t, validators)
			c.all(without(contract.LinkDown, 53))
			c.appealWith(certificate.Payer, errata)
			c.run(outage)
			c.divide(reads(53), reads(31))
			if q := c.expect(0, certificate.Won); len(q.Rounds) != 2 || !q.Sure || q.Reason != "" {
				t.Errorf("after %v it has %d rounds, sure is %v, and it says %q", outage, len(q.Rounds), q.Sure, q.Reason)
			}
		}
	}
}

// A link that never loads cannot be told from an invented one.
func TestATryThatLearnsNothingReplacesNoKeptCount(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4, func(cfg *hall.Config) { cfg.LinkHold = holdPatience })
	c.all(without(contract.LinkDown, 53))
	c.appealWith(certificate.Payer, errata)
	if q := c.expect(100, certificate.Lost); q.Appeals[0].Hold.Kept != nil {
		t.Error("the hold ended in a try that had not read the link")
	}
}

func TestALinkThatNeverLoadsHoldsAnAnswerForThreeDays(t *testing.T) {
	t.Parallel()
	c, tries := newLinkCase(t, 4, func(cfg *hall.Config) { cfg.LinkHold = 0 }), map[record.HearingID]bool{}
	c.alone = true
	c.mind = func(d kernel.Duty) conduct {
		tries[d.Hearing] = true
		return without(contract.LinkDown, 53)
	}
	c.appealWith(certificate.Payer, errata)
	c.run(71 * time.Hour)
	shown := view.Question(c.hall, c.hall.Question(c.id))
	if p := shown.Parked; shown.Position != 1 || shown.Award != 100 || p.Until.Sub(p.Since) != 72*time.Hour || len(p.Gaps) != 1 || p.Gaps[0].URL != errata {
		t.Errorf("it shows %+v, and waits for %+v", shown, p)
	}
	q := c.expect(100, certificate.Lost)
	c.expectHeldFor(q, 72*time.Hour)
	if result := view.Result(q, record.Digest{}); result.Note != "link_unread" || !strings.Contains(result.Reason, errata) || result.Rounds != 2 {
		t.Errorf("its result has %d rounds, the note %q and the reason %q", result.Rounds, result.Note, result.Reason)
	}
	if len(tries) > 32 || q.AppealsLeft(certificate.Payer) != 1 {
		t.Errorf("it took %d hearings, and left the payer %d appeals", len(tries), q.AppealsLeft(certificate.Payer))
	}
}

func TestALinkThatIsMissingHoldsForHalfAMinute(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4)
	c.all(without(contract.LinkMissing, 53))
	c.appealWith(certificate.Payer, errata)
	c.expectHeldFor(c.expect(100, certificate.Lost), certificate.MissingFor)

	c = newLinkCase(t, 4)
	c.all(without(contract.LinkMissing, 53))
	c.appealWith(certificate.Payer, errata)
	c.run(certificate.MissingFor)
	c.all(reads(31))
	c.expect(0, certificate.Won)
}

func TestALinkThatCannotChangeThePaymentHoldsNothing(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4)
	c.insure("three", strings.NewReplacer("name: feeds", "name: three", `"http://b.example/"`, `"http://c.example/", "http://b.example/"`).Replace(fromFeeds), `{"threshold": 48}`)
	c.id = c.ask("three", "gale")
	c.answer(c.id)
	c.mind = func(d kernel.Duty) conduct {
		vote := d.Case.VoteOf(reportOf(d.Case.Template(), reads(53).answer))
		vote.Voices[0].Without = contract.LinkDown
		return c.commit(d, d.Case.Template().PackVote(vote))
	}
	c.appealWith(certificate.Payer, errata)
	c.expectHeldFor(c.expect(100, certificate.Lost), 0)
}

// The claimant cannot use the hold up with a missing link, nor the payer renew it.
func TestALinkThatIsGivenAgainGetsOnlyAPatienceMore(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4)
	c.all(without(contract.LinkMissing, 53))
	c.appealWith(certificate.Claimant, "http://a.example/news/invented")
	c.answer(c.id)
	c.all(without(contract.LinkDown, 53))
	for range 2 {
		c.appealWith(certificate.Payer, errata)
		c.answer(c.id)
	}
	q := c.expect(100, certificate.Lost, certificate.Lost, certificate.Lost)
	if c.expectHeldFor(q, certificate.MissingFor+shortHold+holdPatience); !strings.Contains(q.Reason, errata) {
		t.Errorf("its reason is %q", q.Reason)
	}
}

func TestNoAppealUsesUpTheHoldOfALaterOnesLink(t *testing.T) {
	t.Parallel()
	for link, outage := range map[string]time.Duration{"http://a.example/news/invented": shortHold / 2, errata: holdPatience / 2} {
		c := newLinkCase(t, 4, func(cfg *hall.Config) { cfg.AppealWindow = 2 * shortHold })
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Claimant, link)
		c.answer(c.id)
		c.appealWith(certificate.Payer, errata)
		c.run(outage)
		c.all(reads(31))
		c.expect(0, certificate.Lost, certificate.Won)
	}
}

func TestOneLiarCannotPutAnotherFaultDownToALink(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 40} {
		c := newLinkCase(t, validators)
		c.divide(without(contract.LinkDown, 53), conduct{answer: "no-pages"})
		c.appealWith(certificate.Payer, errata)
		q := c.end(c.id)
		if waited := q.Ended.Clock - q.Appeals[0].Filed.Clock; waited > 3*holdPatience || strings.Contains(q.Reason, "link") {
			t.Errorf("among %d, it is %s after %v", validators, tellOf(q), waited)
		}
	}
}

// The claimant appeals its own win with a link that hangs. A correction is then in the feeds for ten seconds, and the payer appeals.
func TestAHoldDoesNotKeepAnotherAppealWaiting(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 45*time.Second; after += 3 * blockTime {
		c := newLinkCase(t, 4, func(cfg *hall.Config) { cfg.LinkHold = holdPatience })
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Claimant, errata)
		c.run(after)
		c.mind = func(d kernel.Duty) conduct { return without(contract.LinkDown, [...]float64{1: 53, 2: 31}[d.Stage]) }
		const correction = "http://b.example/news/correction"
		c.articles = func(d kernel.Duty) []string { return [...][]string{2: {correction}}[d.Stage] }
		c.appealWith(certificate.Payer)
		c.run(10 * time.Second)
		c.mind = func(d kernel.Duty) conduct { // Only a seat that is given its address finds it now.
			return without(contract.LinkDown, map[bool]float64{false: 53, true: 31}[slices.Contains(d.Relied, correction)])
		}
		c.expectHeldFor(c.expect(0, certificate.Lost, certificate.Won), holdPatience)
	}
}

// Each strike lasts to the end, so no seat says that the link is still down.
func TestAKeptCountFallsOnlyToReadersOrToALastingFault(t *testing.T) {
	t.Parallel()
	for name, row := range map[string]struct {
		strike func(linkCase)
		fall   []float64 // by the hours that are kept
	}{
		"the sites go down": {func(c linkCase) { c.agreeOn("no-pages") }, []float64{53, 31}},
		"the pages go":      {func(c linkCase) { c.agreeOn("nothing") }, nil},
		"half are silent":   {func(c linkCase) { c.divideAt(2, conduct{answer: "silent"}, reads(10)) }, []float64{53}},
		"the seats split":   {func(c linkCase) { c.divideAt(2, reads(90), reads(10)) }, []float64{53, 31}},
		"both halves pay":   {func(c linkCase) { c.divideAt(2, reads(90), reads(70)) }, []float64{31}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for hours, paid := range map[float64]int64{53: 100, 31: 0} {
				c := newLinkCase(t, 4)
				c.all(without(contract.LinkDown, hours))
				c.appealWith(certificate.Payer, errata)
				c.run(20 * time.Second)
				row.strike(c)
				q := c.await(c.id, shortHold+holdPatience+2*time.Minute)
				if q == nil {
					t.Fatalf("with %v hours kept, it has not ended", hours)
				}
				isRight := q.Status == certificate.Final && q.Paid == paid && string(q.Outcome().Answer) == fmt.Sprintf(`{"hours":%v}`, hours)
				if slices.Contains(row.fall, hours) {
					isRight = q.Status == certificate.Undetermined && q.Ended.Clock >= q.Appeals[0].Hold.Until+holdPatience
				}
				if !isRight {
					t.Errorf("with %v hours kept, it is %s", hours, ledgerTell(q))
				}
			}
		})
	}
}

// The link comes back in the hold's last seconds, and a fault then lasts for most of a patience.
func TestAFaultAtTheEndOfAHoldDoesNotHideALinkThatIsBack(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{true, false} {
		c := newLinkCase(t, 7)
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Payer, errata)
		c.run(shortHold - 5*time.Second)
		c.agreeOn("no-pages")
		if c.down[6] = down; down {
			c.divide(conduct{answer: "silent"}, reads(31))
		}
		c.run(holdPatience - 10*time.Second)
		c.divide(conduct{answer: "silent"}, reads(31))
		c.behave(6, conduct{})
		c.expect(0, certificate.Won)
	}
}

// The correction that the kept count read has left its feed by the time that the claimant's link loads.
func TestATryReadsTheArticlesOfTheKeptCount(t *testing.T) {
	t.Parallel()
	const correction = "http://b.example/news/correction"
	c, listed := newLinkCase(t, 4), true
	c.articles = func(kernel.Duty) []string { return []string{correction} }
	c.mind = func(d kernel.Duty) conduct {
		switch {
		case listed:
			return without(contract.LinkDown, 31)
		case slices.Contains(d.Relied, correction):
			return reads(31)
		}
		return reads(53)
	}
	c.appealWith(certificate.Claimant, errata)
	c.run(5 * time.Minute)
	listed = false
	c.expect(0, certificate.Won)
}

func TestLiarsNeitherCauseNorPreventNorResizeAHold(t *testing.T) {
	t.Parallel()
	lengths := map[contract.Link]time.Duration{contract.NoLink: 0, contract.LinkMissing: certificate.MissingFor, contract.LinkDown: holdPatience}
	for _, validators := range []int{4, 7, 16, 100} {
		for truth, length := range lengths {
			for lie := range lengths {
				t.Run(fmt.Sprint(validators, truth, lie), func(t *testing.T) {
					c := newLinkCase(t, validators, func(cfg *hall.Config) { cfg.LinkHold = holdPatience })
					c.divide(without(lie, 53), without(truth, 53))
					c.appealWith(certificate.Payer, errata)
					c.expectHeldFor(c.expect(100, certificate.Lost), length)
				})
			}
		}
	}
}

func TestAnArticleThatOnlyLiarsNamedHoldsForOnePatience(t *testing.T) {
	t.Parallel()
	c := newLinkCase(t, 4)
	c.all(without(contract.LinkDown, 53))
	c.appealWith(certificate.Payer)
	c.expectHeldFor(c.expect(100, certificate.Lost), holdPatience)
}

func TestVerifyChecksAHold(t *testing.T) {
	t.Parallel()
	for _, back := range []bool{true, false} {
		c := newLinkCase(t, 4)
		c.all(without(contract.LinkDown, 53))
		c.appealWith(certificate.Payer, errata)
		if c.run(time.Minute); back {
			c.all(reads(53))
		}
		genuine := c.expect(100, certificate.Lost)
		for name, forge := range map[string]func(*certificate.Question, *certificate.Hold){
			"no hold":        func(_ *certificate.Question, h *certificate.Hold) { *h = certificate.Hold{} },
			"a shorter one":  func(_ *certificate.Question, h *certificate.Hold) { h.Until -= time.Minute },
			"no unread link": func(q *certificate.Question, h *certificate.Hold) { q.Rounds[1].Without, *h = 0, certificate.Hold{} },
			"another count":  func(q *certificate.Question, h *certificate.Hold) { h.Kept = &q.Rounds[1] },
			"an early end": func(q *certificate.Question, h *certificate.Hold) {
				q.Limits.Hold, h.Until, h.Kept = q.Limits.Hold+time.Hour, h.Until+time.Hour, nil
			},
		} {
			q := *genuine
			q.Rounds, q.Appeals = slices.Clone(q.Rounds), slices.Clone(q.Appeals)
			forge(&q, &q.Appeals[0].Hold)
			if certificate.Verify(&q, certificate.Context{Case: c.hall.Case(&q), Roster: c.hall.RosterOf, Seal: sealOf}) == nil {
				t.Errorf("a record with %s verifies (the link came back: %v)", name, back)
			}
		}
	}
}

func TestAHoldOutlivesItsValidatorsAndAQuarantine(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(linkCase){
		"two validators are replaced": func(c linkCase) {
			c.swapValidators(conduct{}, 0)
			c.swapValidators(conduct{}, 1)
		},
		"a quarantine outlasts it": func(c linkCase) {
			c.order(record.Quarantine, "feeds")
			c.run(shortHold + 2*holdPatience)
			c.all(reads(31))
			c.order(record.Release, "feeds")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLinkCase(t, 4)
			c.all(without(contract.LinkDown, 53))
			c.appealWith(certificate.Payer, errata)
			c.run(time.Minute)
			upset(c)
			c.run(time.Minute)
			c.all(reads(31))
			c.expect(0, certificate.Won)
		})
	}
}

// The link is back only for the last try, and two models misread it there.
func TestALastTryThatIsDividedIsMadeAgain(t *testing.T) {
	t.Parallel()
	c, tries := newLinkCase(t, 4), map[record.HearingID]bool{}
	c.all(without(contract.LinkDown, 53))
	c.appealWith(certificate.Payer, errata)
	c.run(shortHold - 5*time.Second)
	c.mind = func(d kernel.Duty) conduct {
		tries[d.Hearing] = true
		if len(tries) == 1 && d.To < 2 {
			return reads(13)
		}
		return reads(31)
	}
	c.expect(0, certificate.Won)
}

// appealWithPatchyLink has a correction's link load for only some seats, so that neither answer has a bar.
func (c linkCase) appealWithPatchyLink() {
	c.mind = func(d kernel.Duty) conduct {
		if d.To%2 == 0 {
			return reads(31)
		}
		return without(contract.LinkDown, 53)
	}
	c.appealWith(certificate.Payer, errata)
}

func TestALinkThatLoadsForOnlySomeSeatsIsWaitedFor(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 7, 40} {
		for _, outage := range []time.Duration{10 * time.Second, holdPatience / 2, holdPatience - 5*time.Second, shortHold - 5*time.Second} {
			c := newLinkCase(t, validators)
			c.appealWithPatchyLink()
			c.run(outage)
			c.all(reads(31))
			c.expect(0, certificate.Won)
		}
	}
}

func TestALinkThatNeverLoadsForSomeSeatsIsNoDisagreement(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 7, 40} {
		c := newLinkCase(t, validators)
		c.appealWithPatchyLink()
		q := c.end(c.id)
		if waited := q.Ended.Clock - q.Appeals[0].Filed.Clock; q.Cause != certificate.Fault || waited < shortHold || !strings.Contains(q.Reason, errata) {
			t.Errorf("among %d, it is %s after %v", validators, tellOf(q), waited)
		}
	}
}

func TestALinkThatLoadsForOnlySomeSeatsOutlastsThePatience(t *testing.T) {
	c := newLinkCase(t, 7)
	c.appealWithPatchyLink()
	c.run(3 * holdPatience)
	c.all(reads(31))
	c.expect(0, certificate.Won)
}

func TestAnAppealThatALinkDividesShowsItAndGivesWay(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, 3 * holdPatience} {
		c := newLinkCase(t, 7, func(cfg *hall.Config) { cfg.AppealWindow = 4 * holdPatience })
		c.appealWithPatchyLink()
		c.run(after)
		c.appealWith(certificate.Claimant)
		c.run(2 * holdPatience)
		shown := view.Question(c.hall, c.hall.Question(c.id))
		if p := shown.Parked; shown.Award != 100 || len(p.Gaps) != 1 || p.Gaps[0].URL != errata {
			t.Errorf("it shows %+v, and waits for %+v", shown, p)
		}
		c.all(reads(31))
		c.expect(0, certificate.Lapsed, certificate.Won)
	}
}

// Once the link has loaded for all, their models read it differently.
func TestADisagreementIsNotHeldForALinkThatHasLoaded(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 7, 40} {
		c := newLinkCase(t, validators)
		c.appealWithPatchyLink()
		c.run(20 * time.Second)
		c.mind = func(d kernel.Duty) conduct { return reads([...]float64{31, 90}[d.To%2]) }
		q := c.end(c.id)
		if waited := q.Ended.Clock - q.Appeals[0].Filed.Clock; q.Cause != certificate.Disagreement || waited > holdPatience {
			t.Errorf("among %d, it is %s after %v", validators, tellOf(q), waited)
		}
	}
}
