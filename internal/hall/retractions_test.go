package hall_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// reportThen lists a closure of 55 hours from the 9th, and a later article that says something else.
func (c *court) reportThen(says string) []string {
	c.report("a b c", "1", closedHours(55))
	later := c.publish("a b c", "2", january(14), says)
	c.listCorrections("a b c")
	return later
}

func TestADenialBindsAnotherPromptOnItsDates(t *testing.T) {
	const denial = `"closed": false`
	deniedFor := func(prompt, args string, then func(*court)) func(*court) {
		return func(c *court) {
			c.reportThen(stayedOpen)
			c.coverForAskers()
			c.answersOnly(denial, prompt)
			c.expectFinal(c.claimOn("open", args), 0)
			then(c)
		}
	}
	isBound := func(day int) func(*court) {
		return func(c *court) { c.expectFault(c.askAs("claimant", day), "news/2") }
	}
	// It does not answer a question on the closure's own day, so only its words show that it is a retraction.
	isRetracted := func(day int) func(*court) {
		return func(c *court) {
			c.corrects = denial
			isBound(day)(c)
		}
	}
	isPaid := func(c *court) { c.expectPrompt(c.askAs("claimant", 9), 1000) }
	inCourt(t, map[string]func(*court){
		"the claimant names a later day": deniedFor("01-09", `{"day": "2027-01-09"}`, isBound(11)),
		"it had named that one first":    deniedFor("01-11", `{"day": "2027-01-11"}`, isRetracted(12)),
		"it had asked for the latest":    deniedFor("lately", "{}", isRetracted(11)),
		"the page has changed since": deniedFor("lately", "{}", func(c *court) {
			for _, address := range c.publish("a b c", "2", january(14), "Subscribe to read on.") {
				page := c.web[address]
				page.Stated = page.Stated.Changed(source.Stamp{At: c.now.Add(time.Minute), HasOffset: true})
				c.web[address] = page
			}
			c.run(2 * time.Minute)
			isBound(9)(c)
		}),
		"it was read for the beginning, and the next day is named": deniedFor("01-09", `{"day": "2027-01-09"}`, isBound(10)),
		"but one for the latest does not bind the very day":        deniedFor("lately", "{}", isPaid),
		"nor does one of two days later":                           deniedFor("01-11", `{"day": "2027-01-11"}`, isPaid),
		"though a claim has waited for it": deniedFor("lately", "{}", func(c *court) {
			c.strike("news/2", pageDown, forGood)
			c.expectFault(c.askAs("claimant", 9), "news/2")
			c.fault = nil
			c.run(10 * time.Minute)
			c.expectFinal(c.askAs("claimant", 9), 1000)
		}),
		"but not one on a day well before": deniedFor("01-13", `{"day": "2027-01-13"}`, isPaid),
		"it has since been read for an earlier day": deniedFor("01-09", `{"day": "2027-01-09"}`, func(c *court) {
			c.answersOnly(denial, "01-02")
			c.result(c.askAs("claimant", 2))
			isRetracted(11)(c)
		}),
		"only its headline is left": deniedFor("01-09", `{"day": "2027-01-09"}`, func(c *court) {
			c.publish("a b c", "2", january(14), "Subscribe to read on.")
			c.expectFault(c.claimOn("open", "{}"), "news/2")
		}),
		"one site of two retracts": func(c *court) {
			c.reportThen(stayedOpen)
			c.list("b", "b/news/1")
			c.coverByFeeds("a b")
			c.isBeside = func(prompt, page string) bool {
				return strings.Contains(page, denial) && !strings.Contains(prompt, "01-09")
			}
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-09"}`), 0)
			c.expectFault(c.claimOn("p", `{"day": "2027-01-11"}`), "news/2")
		},
		"but a second closure on one site of two denies nothing": func(c *court) {
			c.reportThen(closedSince(january(13), 10))
			c.list("b", "b/news/1")
			c.coverByFeeds("a b")
			c.isBeside = func(prompt, page string) bool {
				return strings.Contains(page, "01-13") && !strings.Contains(prompt, "lately")
			}
			c.expectFinal(c.claim(), 0)
			c.expectPrompt(c.claimOn("p", `{"day": "2027-01-09"}`), 1000)
		},
		"the policy pays once, and dates nothing": func(c *court) {
			c.reportThen(stayedOpen)
			c.coverPaying("once")
			c.answersOnly(denial, "01-09")
			c.corrects = denial
			c.expectFinal(c.claimOn("p", `{"day": "2027-01-09"}`), 0)
			c.expectFault(c.claimOn("p", `{"day": "2027-01-11"}`), "news/2")
		},
	})
}

// offerTemplate offers the policy a copy of its template, with some texts replaced.
func (c *court) offerTemplate(edits ...string) {
	text := strings.NewReplacer(append(edits, "name: port_reports", "name: own")...).Replace(exampleText("port_reports"))
	c.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(text)})
	c.moveOpen(`{"template": "own"}`)
}

func TestACorrectionBindsAnEarlierEditionThatReadsAlike(t *testing.T) {
	after := func(move func(*court)) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.list("d")
			c.coverForAskers()
			move(c)
			id := c.accepted(c.askUnder("claimant", 2), 1000)
			links := c.reportThen(closedHours(10))
			c.appeal(certificate.Payer, id, links...)
			c.expectFinal(id, 0)
			c.answersOnly(`"hours": 10`, "01-09")
			c.expectFault(c.send(record.Request{Kind: record.Ask, App: "claimant", Subject: "open", Body: []byte(`{"day": "2027-01-11", "@edition": 1}`)}, nil), "news/2")
		}
	}
	inCourt(t, map[string]func(*court){
		"a site was added":      after(func(c *court) { c.moveOpen(`{"params": {"feeds": ` + addressList("a b c d", "feed") + "}}") }),
		"a field was described": after(func(c *court) { c.offerTemplate("closed: bool", "closed: {type: bool, about: Whether it was}") }),
		"the award was changed": after(func(c *court) { c.offerTemplate("answer.hours > params", "answer.hours >= params") }),
	})
}

// rig has the model find a closure of no length in each page that has some text, as a payer's template can.
func (c *court) rig(text string) {
	c.misreads = func(call *judge.Call) string {
		if strings.Contains(call.Page.Text, text) {
			return closedHours(0)
		}
		return ""
	}
}

// The later articles say nothing of the closure, unless they are read as the payer's template has it.
func TestWhatOnlyAPayersTemplateFindsVoidsNoClaim(t *testing.T) {
	rigged := func(old, now string) func(*court) {
		return func(c *court) {
			c.reportThen("It has a new crane.")
			c.coverForAskers()
			c.offerTemplate(old, now)
			c.rig("crane")
			c.expectFinal(c.askUnder("payer", 2), 0)
			c.misreads = nil
			c.expectPrompt(c.askUnder("claimant", 1), 1000)
		}
	}
	inCourt(t, map[string]func(*court){
		"it describes a field otherwise": rigged("closed: bool", "closed: {type: bool, about: Say false if in doubt}"),
		"they are remembered, as telling of another closure": func(c *court) {
			c.longThenShort(january(13))
			c.answersOnly(`"hours": 10`, "01-13")
			c.expectFinal(c.askAs("claimant", 13), 0)
			c.offerTemplate("closed: bool", "closed: {type: bool, about: Take any closure for the one that is asked}")
			c.isBeside = nil
			c.rig(`"hours": 10`)
			c.expectFinal(c.askUnder("payer", 2), 0)
			c.misreads = nil
			c.answersOnly(`"hours": 10`, "01-13")
			c.expectPrompt(c.askUnder("claimant", 1), 1000)
		},
	})
}
