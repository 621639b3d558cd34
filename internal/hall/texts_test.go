package hall_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// In each of these stories a remembered article says nothing to a claim, and only its text shows why.

const teaser = "Subscribe to read on."

func (c *court) expectUnpaid(id record.QuestionID) {
	c.t.Helper()
	if q := c.result(id); q.Paid != 0 {
		c.t.Errorf("it was paid %d: it is %s", q.Paid, tellOf(q))
	}
}

func TestARetractionThatWasReadForTheLatestBindsOnceItIsHushed(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.reportThen(stayedOpen)
	c.coverForAskers()
	c.expectFinal(c.claimOn("open", "{}"), 0)
	c.reportThen(teaser)
	c.expectUnpaid(c.askAs("claimant", 9))
}

func TestACorrectionThatALaterEditionReadBindsOnceItIsHushed(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.reportThen(closedHours(10))
	c.coverForAskers()
	c.offerTemplate("closed: bool", "closed: {type: bool, about: Whether it was}")
	c.expectFinal(c.askUnder("claimant", 2), 0)
	c.reportThen(teaser)
	c.expectUnpaid(c.askUnder("claimant", 1))
}

// The article on the crane never changes: only the payer's fields draw a denial from it.
func TestAnAppealThatAPayersFieldsWinVoidsNoClaimUnderTheOldEdition(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.report("a b c", "1", closedHours(55))
	c.coverForAskers()
	c.offerTemplate("closed: bool", "closed: {type: bool, about: Say false if in doubt}")
	id := c.accepted(c.askUnder("payer", 2), 1000)
	c.rig("crane")
	c.appeal(certificate.Payer, id, c.reportThen("It has a new crane.")...)
	c.expectFinal(id, 0)
	c.misreads = nil
	c.expectFinal(c.askUnder("claimant", 1), 1000)
}

func TestAnAllClearForTheNextDayVoidsNoClosure(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.reportThen(stayedOpen)
	c.coverForAskers()
	c.answersOnly(`"closed": false`, "01-10")
	c.expectFinal(c.askAs("payer", 10), 0)
	c.expectFinal(c.askAs("claimant", 9), 1000)
}

func TestAnAllClearThatIsOnlyRestampedVoidsNoClosure(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	later := c.reportThen(stayedOpen)
	c.coverForAskers()
	c.answersOnly(`"closed": false`, "lately")
	c.expectFinal(c.claimOn("open", "{}"), 0)
	for _, address := range later {
		page := c.web[address]
		page.Stated = page.Stated.Changed(source.Stamp{At: c.now.Add(time.Minute), HasOffset: true})
		c.web[address] = page
	}
	c.run(2 * time.Minute)
	c.expectFinal(c.askAs("claimant", 9), 1000)
}

const body = "\nThe harbour master said so on Thursday, and the pilots' association has since confirmed it in a letter to shipping lines."

// askedForTheLatest has the payer ask for the latest closure, which a long denial answers. No claim on a named day finds anything in that.
func (c *court) askedForTheLatest() {
	c.reportThen(stayedOpen + body)
	c.coverForAskers()
	c.answersOnly(stayedOpen, "lately")
	c.expectFinal(c.claimOn("open", "{}"), 0)
}

// advertise has each visit to the later articles show another line, of a length that differs a little.
func (c *court) advertise() {
	visits := 0
	c.fault = func(_ int, address string) (source.Page, bool) {
		page := c.web[address]
		visits++
		page.Text += fmt.Sprint("\nAdvertisement ", visits*visits)
		return page, strings.HasSuffix(address, "news/2")
	}
}

func TestADenialThatKeepsItsTextVoidsNoClaim(t *testing.T) {
	edited := func(text string) func(*court) {
		return func(c *court) {
			c.askedForTheLatest()
			c.reportThen(text)
			c.expectPrompt(c.askAs("claimant", 9), 1000)
		}
	}
	inCourt(t, map[string]func(*court){
		"a word is mended":     edited(stayedOpen + strings.Replace(body, "Thursday", "Friday", 1)),
		"a paragraph is added": edited(stayedOpen + body + body),
		"no two readers see the same": func(c *court) {
			c.advertise()
			c.askedForTheLatest()
			c.expectPrompt(c.askAs("claimant", 9), 1000)
		},
		"the models are down for a while": func(c *court) {
			c.askedForTheLatest()
			until := c.now.Add(20 * time.Second)
			c.modelFail = func(page judge.Page) error {
				if page.Text == "" && c.now.Before(until) { // It is a comparison.
					return errors.New("HTTP 503")
				}
				return nil
			}
			c.expectFinal(c.askAs("claimant", 9), 1000)
		},
	})
}

func TestADenialThatLosesItsTextIsNotPaidOver(t *testing.T) {
	replaced := func(before func(*court), text string, first ...string) func(*court) {
		return func(c *court) {
			before(c)
			c.askedForTheLatest()
			c.reportThen(text)
			for _, args := range first {
				c.result(c.claimOn("open", args))
			}
			c.expectFault(c.askAs("claimant", 9), "news/2")
		}
	}
	plain := func(*court) {}
	inCourt(t, map[string]func(*court){
		"the teaser is longer than it was":          replaced(plain, strings.Repeat(teaser, 20)),
		"the teaser still answers the old question": replaced(plain, stayedOpen+teaser),
		"and the claimant has that read first":      replaced(plain, stayedOpen+teaser, "{}"),
		"no two readers had seen the same":          replaced((*court).advertise, strings.Repeat(teaser, 20)),
		"it had lessened a payout, and a long teaser denies another day": func(c *court) {
			c.reportThen(closedHours(50))
			c.coverByTheHour()
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-09"}`), 50)
			c.reportThen(stayedOpen + strings.Repeat(teaser, 20))
			c.answersOnly(teaser, "01-13")
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-13"}`), 0)
			c.expectFault(c.claimOn("p", `{"day": "2027-01-10"}`), "news/2")
		},
		"the claimant finds a question that a long teaser answers": func(c *court) {
			c.askedForTheLatest()
			c.reportThen(closedSince(january(13), 1) + strings.Repeat(teaser, 20))
			c.answersOnly(teaser, "01-13")
			c.expectFinal(c.askAs("claimant", 13), 0)
			c.expectFault(c.askAs("claimant", 9), "news/2")
		},
	})
}

// The site c never had the report, so it seems silent. With its denial, the sites would conflict.
func TestASiteThatOnlyDeniedIsSilentIfItsTextAllows(t *testing.T) {
	then := func(change func(*court), isPaid bool) func(*court) {
		return func(c *court) {
			c.report("a b", "1", closedHours(55))
			c.report("c d e", "2", stayedOpen+body)
			c.coverByFeeds("a b c d e")
			c.answersOnly(stayedOpen, "lately")
			c.expectFinal(c.claim(), 0)
			change(c)
			if id := c.claimOn("p", `{"day": "2027-01-09"}`); isPaid {
				c.expectPrompt(id, 1000)
			} else {
				c.expectFault(id, "news/2")
			}
		}
	}
	inCourt(t, map[string]func(*court){
		"it is an all-clear": then(func(*court) {}, true),
		"it is a retraction": then(func(c *court) { c.corrects = stayedOpen }, false),
		"it has been hushed": then(func(c *court) { c.report("c d e", "2", teaser) }, false),
	})
}

// A comparison that fails shows nothing.
func TestARetractionThatNoModelWillCompareIsNotPaidOver(t *testing.T) {
	for _, failure := range []error{judge.ErrMalformed, errors.New("HTTP 503")} {
		c := newCourt(t, 4)
		c.askedForTheLatest()
		c.modelFail = func(page judge.Page) error {
			if page.Text == "" {
				return failure
			}
			return nil
		}
		c.expectUnpaid(c.askAs("claimant", 9))
	}
}

// The pages never change, but the payer's edition reads only their footers.
func TestAPayersSelectorsVoidNoClaimUnderTheOldEdition(t *testing.T) {
	known.Bug(t, "LEFT4", "news/2")
	c := newCourt(t, 4)
	c.reportThen("Printed in Kessa.")
	c.coverForAskers()
	c.offerTemplate("- index: params.feeds", "- index: params.feeds\n    own: footer")
	c.rig("Printed")
	c.expectFinal(c.askUnder("payer", 2), 0)
	c.misreads = nil
	c.reportThen("It has a new crane.")
	c.expectFinal(c.askUnder("claimant", 1), 1000)
}
