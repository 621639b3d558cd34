package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
)

func TestALinkThatBoreAClaimOutVoidsNothingByExpiringInAHold(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	id := c.reportedClaim()
	links := c.publish("a b c", "2", january(14), closedHours(55))
	c.appeal(certificate.Payer, id, append(links, "a/news/9", "b/news/9", "c/news/9")...)
	c.run(time.Minute)
	for _, site := range []string{"a", "b", "c"} {
		delete(c.web, site+"/news/2")
	}
	c.expectFinal(id, 1000)
}

func TestALinkThatMayBeACorrectionDoesNotExpireInAHold(t *testing.T) {
	expire := func(c *court, sites string) {
		for site := range strings.FieldsSeq(sites) {
			delete(c.web, site+"/news/2")
		}
	}
	inCourt(t, map[string]func(*court){
		"one site had corrected itself, and a second does once that has gone": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, append(c.correct("a"), "b/news/9")...)
			c.run(time.Minute)
			expire(c, "a")
			c.publish("b", "9", january(14), closedHours(31))
			c.expectUnpaid(id)
		},
		"the links are corrected in place first": func(c *court) {
			id := c.reportedClaim()
			c.appeal(certificate.Payer, id, append(c.publish("a b c", "2", january(14), closedHours(55)), "a/news/9", "b/news/9", "c/news/9")...)
			c.run(time.Minute)
			c.correct("a b c")
			c.run(time.Minute)
			expire(c, "a b c")
			c.expectUnpaid(id)
		},
	})
}
