package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Sites that had not reported when a later edition accepted a claim deny it in the payer's appeal.
func TestALateDenialBindsAnEarlierEditionOnceItIsHushed(t *testing.T) {
	const old, all = "a b c d e", "a b c d e f g"
	after := func(early string, began time.Time, then func(*court)) func(*court) {
		return func(c *court) {
			for site := range strings.FieldsSeq(all) {
				c.list(site)
			}
			c.report(early, "1", closedSince(began, 55))
			c.coverByFeeds(old)
			c.moveParams(`{"feeds": `+addressList(all, "feed")+"}", record.Offer)
			id := c.accepted(c.claimOn("p", `{"@edition": 2}`), 1000)
			c.report(all, "1", closedHours(55))
			denials := c.publish(all, "2", january(14), stayedOpen)
			c.listCorrections(all)
			c.appeal(certificate.Payer, id, denials...)
			c.expectFinal(id, 0)
			then(c)
		}
	}
	claim := func(c *court) record.QuestionID { return c.claimOn("p", `{"day": "2027-01-09", "@edition": 1}`) }
	isBound := func(c *court) {
		c.publish(all, "2", january(14), teaser)
		c.expectFault(claim(c), "news/2")
	}
	isPaid := func(c *court) { // Only the later edition finds anything in them.
		c.isBeside = func(_, page string) bool { return strings.Contains(page, stayedOpen) }
		c.expectFinal(claim(c), 1000)
	}
	stories := map[string]func(*court){}
	for name, then := range map[string]func(*court){"and the denials are hushed": isBound, "and they are unchanged": isPaid} {
		stories["two of its sites had reported, "+name] = after("a b", january(9), then)
		stories["one had, beside an added site, "+name] = after("a f", january(9), then)
		stories["only the added sites had, "+name] = after("f g", january(9), then)
		stories["its sites had told of another day, "+name] = after("a b", january(5), then)
	}
	inCourt(t, stories)
}

func TestADayAFortnightAgoIsStillANamedDay(t *testing.T) {
	after := func(first, prompt, claim string, then func(*court, record.QuestionID)) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedSince(january(1).Add(12*time.Hour), 55))
			c.publish("a b c", "2", january(14), stayedOpen)
			c.listCorrections("a b c")
			c.coverForAskers()
			c.answersOnly(`"closed": false`, prompt)
			c.expectFinal(c.claimOn("open", first), 0)
			then(c, c.claimOn("open", claim))
		}
	}
	const first, second = `{"day": "2027-01-01"}`, `{"day": "2027-01-02"}` // It is the 15th.
	isBound := func(c *court, id record.QuestionID) { c.expectFault(id, "news/2") }
	inCourt(t, map[string]func(*court){
		"an all-clear for the latest does not bind it": after("{}", "lately", first, func(c *court, id record.QuestionID) { c.expectFinal(id, 1000) }),
		"its retraction binds the next day":            after(first, "01-01", second, isBound),
		"and a claim for the latest":                   after(first, "01-01", "{}", isBound),
		"the next day's retraction binds it": func(c *court) {
			c.corrects = stayedOpen
			after(second, "01-02", first, isBound)(c)
		},
	})
}
