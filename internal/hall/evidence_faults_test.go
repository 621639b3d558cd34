package hall_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var plots = flag.Int("plots", 150, "how many stories TestAFaultNeverRaisesWhatIsPaid plays")

// A plot is a claim, what the sites then change, an appeal, and the same claim again. A mishap may begin with any of those three.
type plot struct {
	byFeeds, hasPrimary bool
	first, then         []string // what each site says; "" if nothing, or nothing new
	how                 []string // it publishes that: in place, listed or linked

	mishap     string
	act        int
	struck     []bool // by site
	validators int    // of four, who meet it
	lasts      time.Duration
}

func newPlot(seed int) (p plot) {
	random := rand.New(rand.NewPCG(uint64(seed), 58))
	oneOf := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	p.byFeeds, p.hasPrimary, p.act, p.validators = random.IntN(2) == 0, random.IntN(4) == 0, random.IntN(3), []int{1, 2, 3, 4, 4, 4}[random.IntN(6)]
	for range 3 + random.IntN(3) {
		p.first = append(p.first, oneOf(closedHours(55), closedHours(55), closedHours(56), closedHours(31), stayedOpen, ""))
		p.then = append(p.then, oneOf("", closedHours(31), closedHours(31), stayedOpen, closedHours(55)))
		p.how, p.struck = append(p.how, oneOf("in place", "listed", "linked")), append(p.struck, random.IntN(2) == 0)
	}
	p.mishap = oneOf("down", "missing", "redirected", "slow", "rolled")
	p.lasts = time.Duration(1+random.IntN(int(courtPatience/2/time.Second))) * time.Second
	if p.mishap == "missing" && !p.byFeeds { // A page that nobody has read, and that stays missing, is how a site says nothing.
		p.lasts = min(p.lasts, certificate.MissingFor-5*time.Second)
	}
	return p
}

func (p plot) befall(c *court) {
	until := c.now.Add(p.lasts)
	isStruck := func(address string) bool { return p.struck[address[0]-'a'] && c.now.Before(until) }
	for address := range c.web {
		if p.mishap == "slow" && isStruck(address) {
			c.slow[address] = 4 * time.Second
		}
	}
	c.fault = func(v int, address string) (source.Page, bool) {
		wall := source.Page{URL: longAddress(address[:1] + "/consent"), Outcome: source.Read, Headline: "Cookies", Text: "We use cookies."}
		instead := map[string]source.Page{"down": pageDown, "missing": pageGone, "redirected": wall}
		if strings.HasSuffix(address, "/feed") {
			wall.Loose = true
			instead["redirected"], instead["rolled"] = wall, rolledFeed(address[:1])
		}
		page, differs := instead[p.mishap]
		return page, differs && v < p.validators && isStruck(address)
	}
}

// play returns what each of the two claims is paid.
func (p plot) play(t *testing.T, withMishap bool) (paid [2]int64) {
	c, sites := newCourt(t, 4), "a b c d e"[:2*len(p.first)-1]
	begin := func(act int) {
		if withMishap && act == p.act {
			p.befall(c)
		}
	}
	for i, site := range strings.Fields(sites) {
		c.list(site)
		p.say(c, site, p.first[i], "in place")
	}
	if p.byFeeds {
		c.coverByFeedsAs(exampleText("port_reports")+map[bool]string{true: "primary: params.feeds[0]"}[p.hasPrimary], sites, `["/news/*"]`)
	} else {
		c.coverByPages(sites, map[bool]string{true: withPrimary}[p.hasPrimary])
	}
	begin(0)
	id := c.claim()
	c.runUntil(func() bool { return c.ended[id] != nil || c.hall.Record(id).Status == certificate.Accepted })
	var links []string
	for i, site := range strings.Fields(sites) {
		links = append(links, p.say(c, site, p.then[i], p.how[i])...)
	}
	if begin(1); c.ended[id] == nil {
		c.appeal(certificate.Payer, id, links...)
	}
	paid[0] = c.result(id).Paid
	begin(2)
	paid[1] = c.result(c.claim()).Paid
	return paid
}

// say returns the links that an appellant gives. A correction that leaves its feed before any seat has looked can be found in no other way.
func (p plot) say(c *court, site, says, how string) (links []string) {
	switch {
	case says == "":
	case !p.byFeeds:
		c.post(site+"/port/kessa/latest", january(12), says)
	case how == "in place":
		links = c.report(site, "1", says)
	default:
		links = c.publish(site, "2", january(14), says)
		if feed := c.web[site+"/feed"]; how == "listed" {
			feed.Entries = append([]source.Entry{{URL: longAddress(links[0]), Title: "Kessa", Date: january(14)}}, feed.Entries...)
			c.web[site+"/feed"] = feed
		}
	}
	if how != "linked" && p.mishap != "rolled" {
		return nil
	}
	return links
}

// Each mishap ends within the patience, so it may change nothing.
func TestAFaultNeverRaisesWhatIsPaid(t *testing.T) {
	t.Parallel()
	for seed := range *plots {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newPlot(seed)
			calm, struck := p.play(t, false), p.play(t, true)
			if struck != calm {
				t.Errorf("the claims are paid %v, and %v with no fault: %+v", struck, calm, p)
			}
			if p.lasts = forGood; p.mishap == "missing" && !p.byFeeds || p.byFeeds && p.act < 2 { // A link that never loads looks invented.
				return
			}
			if struck = p.play(t, true); struck[0]+struck[1] > calm[0]+calm[1] {
				t.Errorf("the claims are paid %v, and %v with no fault: %+v", struck, calm, p)
			}
		})
	}
}
