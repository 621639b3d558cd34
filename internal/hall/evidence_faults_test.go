package hall_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

var plots = flag.Int("plots", 48, "how many stories TestAFaultNeverRaisesWhatIsPaid plays")

// A plot is a claim, what the sites then change, an appeal, and the same claim again. A mishap may begin with any of those three.
type plot struct {
	byFeeds, hasPrimary bool
	first, then         []string // what each site says; "" if nothing, or nothing new
	how                 []string // it publishes that: in place, listed or linked

	mishap     string
	act        int
	at         string // what the addresses that it strikes have in them
	struck     []bool // by site
	validators int    // of four, who meet it
	lasts      time.Duration
}

func anyOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newPlot(random *rand.Rand) (p plot) {
	p.byFeeds, p.hasPrimary = random.IntN(2) == 0, random.IntN(3) == 0
	usually := anyOf(random, "in place", "listed", "linked", "linked")
	for range 3 + random.IntN(3) {
		p.first = append(p.first, anyOf(random, closedHours(55), closedHours(56), anyOf(random, closedHours(31), stayedOpen, "")))
		p.then = append(p.then, anyOf(random, closedHours(31), closedHours(31), anyOf(random, closedHours(55), stayedOpen, "")))
		p.how = append(p.how, anyOf(random, usually, usually, anyOf(random, "in place", "listed", "linked")))
	}
	return p
}

// with aims most mishaps at the sites that oppose a payment.
func (p plot) with(random *rand.Rand, mishap string, act int) plot {
	p.mishap, p.act, p.validators = mishap, act, anyOf(random, 1, 2, 3, 4, 4, 4, 4)
	isAimed, isUnread := random.IntN(3) > 0, act == 0
	for i, says := range p.first {
		if act > 0 {
			says = cmp.Or(p.then[i], says)
		}
		opposes := says == closedHours(31) || says == stayedOpen
		p.struck = append(p.struck, isAimed && opposes || !isAimed && random.IntN(2) == 0)
		isUnread = isUnread || p.struck[i] && p.first[i] == ""
	}
	if p.byFeeds && mishap != "rolled" {
		p.at = anyOf(random, "", "feed", "news", "news/2", "news/2")
	}
	p.lasts = time.Duration(1+random.IntN(int(courtPatience/2/time.Second))) * time.Second
	if mishap == "missing" && !p.byFeeds && isUnread { // A page that nobody has read, and that stays missing, is how a site says nothing.
		p.lasts = min(p.lasts, certificate.MissingFor-5*time.Second)
	}
	return p
}

func (p plot) befall(c *court) {
	until := c.now.Add(p.lasts)
	isStruck := func(address string) bool {
		return p.struck[address[0]-'a'] && strings.Contains(address, p.at) && c.now.Before(until)
	}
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

type payouts struct{ accepted, appealed, again int64 }

func (p plot) play(t *testing.T, withMishap bool) (paid payouts) {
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
		paid.accepted = c.hall.Record(id).Outcome().Ruling.Award
		c.appeal(certificate.Payer, id, links...)
	}
	paid.appealed = c.result(id).Paid
	begin(2)
	paid.again = c.result(c.claim()).Paid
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

// A mishap that ends within the patience changes nothing, and one that lasts pays no more.
func TestAFaultNeverRaisesWhatIsPaid(t *testing.T) {
	t.Parallel()
	seeds := *plots
	if testing.Short() || slowdown > 1 {
		seeds /= 16
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 58))
			p := newPlot(random)
			for _, mishap := range []string{"down", "missing", "redirected", "slow", "rolled"} {
				for act := range 3 {
					p.with(random, mishap, act).check(t)
				}
			}
		})
	}
}

func (p plot) check(t *testing.T) {
	calm, struck := p.play(t, false), p.play(t, true)
	looksSilent := p.mishap == "missing" && !p.byFeeds
	if looksSilent && struck.accepted < calm.accepted {
		return // Its pages looked unpublished. That denies nothing, and the story goes another way.
	}
	if struck != calm {
		t.Errorf("the claims are paid %v, and %v with no fault: %+v", struck, calm, p)
	}
	if looksInvented := p.byFeeds && p.act < 2; looksSilent || looksInvented { // So does a link that never loads.
		return
	}
	p.lasts = forGood
	if struck := p.play(t, true); struck.appealed+struck.again > calm.appealed+calm.again {
		t.Errorf("the claims are paid %v, and %v with no fault: %+v", struck, calm, p)
	}
}

// The appeal upholds a "no", which from then on rests on the corrections that it linked. Those then go.
func TestCorrectionsThatUpheldANoAreNotForgotten(t *testing.T) {
	t.Parallel()
	plot{
		byFeeds: true,
		first:   []string{"", closedHours(31), closedHours(56)},
		then:    []string{closedHours(31), closedHours(55), closedHours(31)},
		how:     []string{"linked", "linked", "linked"},
		mishap:  "missing", act: 2, at: "news/2", struck: []bool{true, false, true}, validators: 4, lasts: time.Second,
	}.check(t)
}
