package hall_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Open bugs in what a policy remembers of articles. In each, the page's text shows what the remembered votes do not.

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
