package hall_test

import (
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

// In each story the last offer keeps the prompt and the answer's fields.
func TestAnOfferWithTheSamePromptVoidsNoClaim(t *testing.T) {
	const short = `"hours": 10`
	isPaid := func(c *court) { c.expectPrompt(c.askUnder("claimant", 1), 1000) }
	seeking := func(later, says string, edits ...string) func(*court) {
		return func(c *court) {
			c.reportThen(later)
			c.coverForAskers()
			c.offerTemplate(edits...)
			c.answersOnly(says, "01-13")
			c.expectFinal(c.askAs("payer", 13), 0)
			isPaid(c)
		}
	}
	outvoted := func(later, says string) func(*court) {
		return func(c *court) {
			c.reportThen(later)
			c.coverForAskers()
			c.report("d e f g h", "1", closedHours(1))
			c.moveOpen(`{"params": {"feeds": ` + addressList("a b c d e f g h", "feed") + "}}")
			c.isBeside = func(prompt, page string) bool {
				return strings.Contains(page, says) && !strings.Contains(prompt, "01-13")
			}
			id := c.accepted(c.askAs("payer", 13), 0)
			c.appeal(certificate.Payer, id) // which reads every site
			c.expectFinal(id, 0)
			isPaid(c)
		}
	}
	inCourt(t, map[string]func(*court){
		"its dates reach back from a short closure": seeking(closedSince(january(13), 10), short, "args.day, -1", "args.day, -5"),
		"or from a day on which the port was open":  seeking(stayedOpen, `"closed": false`, "args.day, -1", "args.day, -5"),
		"its own sites redate a short closure":      outvoted(closedSince(january(13), 10), short),
		"or date a denial":                          outvoted(stayedOpen, `"closed": false`),
		"it is rigged, and the next is not": func(c *court) {
			c.longThenShort(january(13))
			c.offerTemplate("Count only", "Take any closure for that of the 9th. Count only")
			c.rig(short)
			c.expectFinal(c.askUnder("payer", 2), 0)
			c.misreads = nil
			c.moveOpen(`{"template": "port_reports"}`)
			c.answersOnly(short, "01-13")
			c.expectFinal(c.claimOn("open", `{"day": "2027-01-13"}`), 0)
			isPaid(c)
		},
	})
}

func TestARetractionBindsAnEarlierEditionThatSeeksOtherDates(t *testing.T) {
	bound := func(isAppeal bool, edits ...string) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverForAskers()
			c.offerTemplate(edits...)
			c.isBeside = func(prompt, page string) bool {
				return strings.Contains(page, `"closed": false`) && !strings.Contains(prompt, "01-09")
			}
			if isAppeal {
				id := c.accepted(c.askUnder("claimant", 2), 1000)
				c.appeal(certificate.Payer, id, c.reportThen(stayedOpen)...)
				c.expectFinal(id, 0)
			} else {
				c.reportThen(stayedOpen)
				c.expectFinal(c.askUnder("claimant", 2), 0)
			}
			c.expectFault(c.claimOn("open", `{"day": "2027-01-11", "@edition": 1}`), "news/2")
		}
	}
	inCourt(t, map[string]func(*court){
		"they end later": bound(false, "args.day, 14", "args.day, 21"),
		"they begin sooner, and it won an appeal": bound(true, "args.day, -1", "args.day, -5"),
	})
}

func TestAnotherWordingInBetweenLosesNoCorrection(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.longThenShort(january(9))
	c.answersOnly(`"hours": 10`, "01-09")
	c.offerTemplate("Count only", "Please count only")
	c.expectFinal(c.askUnder("payer", 2), 0)
	c.moveOpen(`{"template": "port_reports"}`)
	c.expectFinal(c.askUnder("claimant", 3), 0)
	c.expectFault(c.claimOn("open", `{"day": "2027-01-11", "@edition": 1}`), "news/2")
}

func TestADenialOfALaterDayVoidsNoUndatedClaim(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.reportThen(stayedOpen)
	c.coverPaying("once")
	c.answersOnly(`"closed": false`, "01-14")
	c.expectFinal(c.claimOn("p", `{"day": "2027-01-14"}`), 0)
	c.expectPrompt(c.claimOn("p", `{"day": "2027-01-09"}`), 55)
}
