package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// As with a bounty, answers have no beginning, and the first that pays closes the policy.
// Two claims lose appeals, and a third its last review. The good one has had both of its own by then.
func TestAnUndatedClaimIsRefutedOnlyByItsOwnPages(t *testing.T) {
	story := func(thirdsPage string, paid int64) func(*court) {
		return func(c *court) {
			c.expectReviews(c.outlastReviews(firstComeTemplate, thirdsPage), paid, certificate.MostReviews)
		}
	}
	inCourt(t, map[string]func(*court){
		"other pages are corrected": story("third", 1000),
		"its own are":               story("good", 0),
	})
}

func TestAnUndatedTwinWithNoReviewLeftIsNotPaidOverACorrectionOfItsOwnPage(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.expectUnpaid(c.outlastReviews(firstComeTemplate, "third", "good"))
}

func TestASourceThatAllSubmissionsShareRefutesNone(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.post("a/port/kessa/rules", january(1), "Entries close in May.")
	template := strings.Replace(firstComeTemplate, "+ args.page)", `+ args.page) + ["http://a.example/port/kessa/rules"]`, 1)
	c.expectFinal(c.outlastReviews(template, "third"), 1000)
}

// outlastReviews returns a claim on the page "good", whose reviews were used up before a third claim fell.
func (c *court) outlastReviews(template, thirdsPage string, alsoCorrected ...string) record.QuestionID {
	say := func(page string, hours int) {
		for site := range strings.FieldsSeq("a b c") {
			c.post(site+"/port/kessa/"+page, january(12), closedHours(hours))
		}
	}
	claim := func(page, by string) record.QuestionID {
		say(page, 55)
		return c.accepted(c.claimOn("p", fmt.Sprintf(`{"page": %q, "by": %q}`, page, by)), 1000)
	}
	c.alone = false
	c.cover("p", template, `{"sites": `+addressList("a b c", "")+`}`)
	head := claim("head", "ann")
	c.run(30 * time.Second)
	good, first, second, third := claim("good", "bob"), claim("first", "cy"), claim("second", "di"), claim(thirdsPage, "ed")
	say("first", 31)
	c.overturn(first)
	c.run(4 * time.Second)
	say("second", 30)
	c.overturn(second)
	say("head", 29)
	c.runUntil(func() bool {
		return c.hall.Record(head).Overturns() > 0 && c.hall.Record(good).Reviews() == certificate.UsualReviews && !c.hall.Record(good).Disputed()
	})
	for _, page := range append(alsoCorrected, thirdsPage) {
		say(page, 28)
	}
	c.overturn(third)
	return good
}

const firstComeTemplate = `name: first_come
params:
  sites: {type: list, of: url}
args: {page: slug, by: slug}
sources: params.sites.map(site, site + "/port/kessa/" + args.page)
prompt: For how long does {{ args.by }} say that the port of Kessa was closed?
answer: {closed: bool, hours: number}
equivalence: {closed: exact, hours: exact}
award: "answer.hours > 48.0 ? 1000 : 0"
order: submission
pays: once
appeal_window: 1m
`

// A review lowers the shock, and the agency then restores it. Its claimant wins an appeal, after which the row rolls off.
func TestAWonAppealAnswersTheVerdictsBeforeIt(t *testing.T) {
	story := func(reviews int) func(*court) {
		return func(c *court) {
			const day = 24 * time.Hour
			list := func(magnitude float64, moved time.Duration) {
				c.listShocks("a", namedShock(magnitude, 0, "main"), namedShock(6.1, day+moved*time.Second, "after"))
			}
			claimAftershock := func() record.QuestionID { return c.accepted(c.claimOn("p", `{"day": "2027-01-06"}`), 100) }
			c.alone = false
			list(7.1, 0)
			c.coverInTiersWith("appeal_window: 1m\n")
			main, after := c.accepted(c.claim(), 1000), claimAftershock()
			if reviews == certificate.UsualReviews {
				list(7.1, 1)
				c.overturn(after)
				c.run(4 * time.Second)
			}
			list(6.9, 2)
			c.overturn(after)
			c.runUntil(func() bool { return c.hall.Record(main).Overturns() > 0 })
			again := claimAftershock()
			list(6.9, 3)
			c.overturn(again)
			c.run(4 * time.Second)
			list(7.1, 3)
			c.appeal(certificate.Claimant, main)
			c.runUntil(func() bool { return c.hall.Record(main).Overturns() > 1 })
			c.listShocks("a", withIDs(quake(3, january(9), 139, "deleted"), "other"))
			c.expectReviews(main, 1000, reviews)
		}
	}
	inCourt(t, map[string]func(*court){"it has no review left": story(2), "it has one": story(1)})
}

// The same was asked of each, and no row has an id. But the aftershock was listed beside the shock, so it is not that redated.
func TestSilenceUpholdsAShockThatWasSeenBesideTheOneThatFell(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	c.listShocks("a", namelessShock(7.1, 0), namelessShock(6.1, 48*time.Hour))
	c.coverInTiers()
	main := c.accepted(c.claim(), 1000)
	c.listShocks("a", namelessShock(6.1, 48*time.Hour))
	after := c.accepted(c.claim(), 100)
	c.listShocks("a", namelessShock(5, 48*time.Hour))
	c.overturn(after)
	c.listShocks("a", []any{quake(3, january(9), 139, "deleted")})
	c.expectReviews(main, 1000, 1)
}

// The last review opens the windows again if it changes the answer. No review is then left, so the next fall may concern the claim.
func TestAClaimantCannotUseUpTheLastReview(t *testing.T) {
	t.Parallel()
	c := newCourt(t, 4)
	say := func(page string, hours int) {
		for site := range strings.FieldsSeq("a b c") {
			c.post(site+"/port/kessa/"+page, january(12), closedHours(hours))
		}
	}
	good := c.outlastReviews(firstComeTemplate, "third")
	say("good", 56)
	c.runUntil(func() bool { return c.hall.Record(good).Overturns() > 0 })
	say("late", 55)
	late := c.accepted(c.claimOn("p", `{"page": "late", "by": "flo"}`), 1000)
	say("good", 20)
	say("late", 20)
	c.overturn(late)
	if q := c.result(good); q.Cause != certificate.Refuted || q.Reviews() != certificate.MostReviews {
		t.Errorf("after %d reviews it is %s", q.Reviews(), tellOf(q))
	}
}
