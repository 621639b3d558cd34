package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Sites that had not reported when a later edition accepted a claim deny it in the payer's appeal.
func TestOnlyAnEarlierEditionsSitesDateALateDenial(t *testing.T) {
	const old, all = "a b c d e", "a b c d e f g"
	after := func(early string, began time.Time, then func(*court, record.QuestionID)) func(*court) {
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
			c.publish(all, "2", january(14), "It has a new crane.")
			then(c, c.claimOn("p", `{"day": "2027-01-09", "@edition": 1}`))
		}
	}
	isBound := func(c *court, id record.QuestionID) { c.expectFault(id, "news/2") }
	isPaid := func(c *court, id record.QuestionID) { c.expectFinal(id, 1000) }
	inCourt(t, map[string]func(*court){
		"two of its sites had reported":     after("a b", january(9), isBound),
		"one had, beside an added site":     after("a f", january(9), isBound),
		"only the added sites had":          after("f g", january(9), isPaid),
		"its sites had told of another day": after("a b", january(5), isPaid),
	})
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
		"the next day's retraction binds it":           after(second, "01-02", first, isBound),
	})
}
