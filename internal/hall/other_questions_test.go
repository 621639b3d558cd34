package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// answersOnly has the model read the pages with some text only for the prompts with another, and those prompts from no other page.
func (c *court) answersOnly(page, prompt string) {
	c.isBeside = func(asked, text string) bool { return strings.Contains(text, page) != strings.Contains(asked, prompt) }
}

func (c *court) moveOpen(body string) {
	c.send(record.Request{Kind: record.Move, App: "payer", Subject: "open", Body: []byte(body)}, nil)
}

func (c *court) askUnder(app string, edition int) record.QuestionID {
	return c.send(record.Request{Kind: record.Ask, App: app, Subject: "open", Body: fmt.Appendf(nil, `{"day": "2027-01-09", "@edition": %d}`, edition)}, nil)
}

// longThenShort lists a closure of 55 hours from the 9th, and a later article on one of 10 hours.
func (c *court) longThenShort(began time.Time) []string {
	c.report("a b c", "1", closedHours(55))
	short := c.publish("a b c", "2", january(14), closedSince(began, 10))
	c.listCorrections("a b c")
	c.coverForAskers()
	return short
}

func (c *court) retitle(addresses []string, port string) {
	for _, address := range addresses {
		c.web[address] = apology(strings.ReplaceAll(c.web[address].Text, "Kessa", port), january(14))
	}
}

func TestWhatAnsweredAnotherQuestionVoidsNoClaim(t *testing.T) {
	const short = `"hours": 10`
	askedOfOrvik := func(c *court) {
		links := c.longThenShort(january(9).Add(time.Hour))
		c.cover("ports", strings.NewReplacer("name: port_reports", "name: ports", "params.port", "args.port", "\nargs:\n", "\nargs:\n  port: slug\n").Replace(exampleText("port_reports")),
			`{"port": "any", "payout": 1000, "articles": ["/news/*"], "feeds": `+addressList("a b c", "feed")+`}`)
		c.retitle(links, "Orvik")
		c.answersOnly(short, "orvik")
		c.expectFinal(c.claimOn("ports", `{"port": "orvik"}`, links...), 0)
	}
	inCourt(t, map[string]func(*court){
		"a short closure follows within the incident's hours": func(c *court) {
			c.longThenShort(january(13))
			c.answersOnly(short, "01-13")
			c.expectFinal(c.askAs("claimant", 13), 0)
			c.expectPrompt(c.askAs("claimant", 9), 1000)
		},
		"the payer asks for the latest closure": func(c *court) {
			c.longThenShort(january(13))
			c.answersOnly(short, "lately")
			c.expectFinal(c.claimOn("open", "{}"), 0)
			c.expectPrompt(c.askAs("claimant", 9), 1000)
		},
		"the payer asks of it, and then appeals": func(c *court) {
			c.longThenShort(january(13))
			c.answersOnly(short, "01-13")
			id := c.accepted(c.askAs("claimant", 9), 1000)
			c.accepted(c.askAs("payer", 13), 0)
			c.appeal(certificate.Payer, id)
			c.expectFinal(id, 1000)
		},
		"another port closed in the same storm": func(c *court) {
			askedOfOrvik(c)
			c.expectPrompt(c.claimOn("ports", `{"port": "kessa"}`), 1000)
		},
		"the payer offers an edition with a prompt of its own": func(c *court) {
			c.longThenShort(january(9))
			c.answersOnly(short, "KESSA")
			c.moveOpen(`{"params": {"port": "KESSA"}}`)
			c.expectFinal(c.askUnder("payer", 2), 0)
			c.expectPrompt(c.askUnder("claimant", 1), 1000)
		},
		"but a correction binds a claim on a day that it no longer covers": func(c *court) {
			c.longThenShort(january(9))
			c.answersOnly(short, "01-09")
			c.expectFinal(c.askAs("claimant", 9), 0)
			c.expectFault(c.askAs("claimant", 10), "news/2")
		},
		"also if it moved the beginning beyond the tolerance": func(c *court) {
			c.longThenShort(january(13))
			c.answersOnly(short, "01-09")
			c.expectFinal(c.askAs("claimant", 9), 0)
			c.expectFault(c.askAs("claimant", 10), "news/2")
		},
		"and an apology in its place binds one by other words": func(c *court) {
			askedOfOrvik(c)
			c.strike("news/2", apology("Sorry", january(14)), forGood)
			c.expectFault(c.claimOn("ports", `{"port": "kessa"}`), "news/2")
		},
	})
}

func TestAPayerCannotFillItsClaimantsRoom(t *testing.T) {
	feedsOf := func(c *court, sites string) string {
		c.report(sites, "1", closedHours(10))
		return `"params": {"feeds": ` + addressList(sites, "feed") + "}"
	}
	filled := func(app, earlier string) func(*court) {
		return func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverForAskers()
			c.moveOpen("{" + feedsOf(c, "d e f") + "}")
			if earlier == "keep" {
				c.moveOpen("{" + feedsOf(c, "g h i") + `, "earlier": "keep"}`)
			}
			for n := range 14 {
				var links []string
				for alias := range 3 {
					links = append(links, c.publish("d e f", fmt.Sprint(n, "-", alias), january(12).Add(time.Duration(1+n)*time.Hour), closedHours(10))...)
				}
				for i, site := range strings.Fields("d e f") {
					c.list(site, links[i], links[i+3], links[i+6])
				}
				if app == "payer" {
					c.result(c.askAs(app, 9))
				} else {
					c.result(c.askUnder(app, 2))
				}
			}
			c.expectPrompt(c.askUnder("claimant", 1), 1000)
		}
	}
	inCourt(t, map[string]func(*court){
		"the network asks again for it":             filled("payer", "keep"),
		"the claimant asks under the payer's offer": filled("claimant", "offer"),
		"it asks again under the claimant's own edition": func(c *court) {
			c.report("a b c", "1", closedHours(55))
			c.coverForAskers()
			c.moveOpen(`{"params": {"articles": ["/news/*", "/more/*"]}, "earlier": "keep"}`)
			c.answersOnly(`"hours": 5}`, "01-13")
			c.overfill("payer", 13)
			c.expectPrompt(c.askUnder("claimant", 1), 1000)
		},
	})
}
