package hall_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

const sitesPatience = 4 * time.Minute

// A newsroom is a stage on which every seat weighs the same sites.
type newsroom struct {
	*stage
	sites []string
}

func newNewsroom(t *testing.T, validators int) *newsroom {
	cfg := hall.DefaultConfig(make([]hall.Member, validators))
	cfg.Patience, cfg.MaxAge = sitesPatience, time.Minute
	n := &newsroom{stage: newStage(t, cfg)}
	n.alone = validators > 7
	n.mind = func(kernel.Duty) conduct { return conduct{sites: n.sites} }
	return n
}

// say has each site report so many hours, or be down if that is 0.
func (n *newsroom) say(hours ...float64) {
	n.sites = make([]string, len(hours))
	for i, h := range hours {
		if h > 0 {
			n.sites[i] = fmt.Sprintf(`{"hours": %v}`, h)
		}
	}
}

func (n *newsroom) claimOn(policy string) record.QuestionID {
	return n.must("payer", record.Ask, policy, `{"incident": "gale"}`)
}

// accept runs until a question is accepted.
func (n *newsroom) accept(id record.QuestionID) {
	for q := n.hall.Question(id); q == nil || q.Status == certificate.Pending; q = n.hall.Question(id) {
		if q == nil {
			n.t.Fatalf("it ended with no answer: %s", n.ended[id].Reason)
		}
		n.block()
	}
}

// end runs until a question has ended, which must not take longer than this.
func (n *newsroom) end(id record.QuestionID, most time.Duration) *certificate.Question {
	n.t.Helper()
	q := n.await(id, most)
	if q == nil {
		n.t.Fatalf("among %d, it has not ended: %+v", len(n.down), n.hall.Question(id))
	}
	return q
}

func endedByTheSources(q *certificate.Question) bool {
	return q.Cause == certificate.Fault && strings.HasPrefix(q.Reason, record.NoPages.String())
}

// Two claims share a hearing. The sites that can be read lie on either side of one's threshold, and far from the other's.
func TestASiteThatStaysDownCostsOnlyTheClaimsThatItCouldDecide(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 7, 40, 100} {
		n := newNewsroom(t, validators)
		n.say(59.5, 61, 0)
		far, near := n.claimOn("over-48"), n.claimOn("over-60")
		if q := n.end(far, 2*sitesPatience); q.Paid != 100 {
			t.Errorf("among %d, the clear claim ended %v: %s", validators, q.Status, q.Reason)
		}
		if q := n.end(near, sitesPatience); !endedByTheSources(q) {
			t.Errorf("among %d, the close one ended %v: %s", validators, q.Status, q.Reason)
		}
	}
}

// Seats do without the site when the earlier claim's patience is over. It is back within the later one's.
func TestAClaimThatNeedsASiteKeepsItsWholePatience(t *testing.T) {
	t.Parallel()
	n := newNewsroom(t, 7)
	n.say(59.5, 61, 0)
	far, earlier := n.claimOn("over-48"), n.claimOn("over-60")
	n.run(50 * time.Second)
	if q := n.ended[far]; q == nil || q.Paid != 100 {
		t.Error("a claim that does not need the site has waited for it")
	}
	near := n.claimOn("over-60")
	if q := n.end(earlier, sitesPatience); !endedByTheSources(q) {
		t.Errorf("the earlier one is %s", tellOf(q))
	}
	n.say(59.5, 61, 61)
	if q := n.end(near, sitesPatience); q.Paid != 100 {
		t.Errorf("it ended %v: %s", q.Status, q.Reason)
	}
}

// These seats vote without the site in every reading, and so use up the rounds.
func TestVotesThatAllWaitAreNoDisagreement(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 7, func(cfg *hall.Config) { cfg.Patience = sitesPatience })
	c.mind = func(d kernel.Duty) conduct {
		template := d.Case.Template()
		return c.commit(d, template.PackVote(d.Case.VoteOf(reportOf(template, reads(47).answer), reportOf(template, reads(49).answer), reportOf(template, ""))))
	}
	if q := c.end(c.ask("over-48", "gale")); !endedByTheSources(q) {
		t.Errorf("it is %s", tellOf(q))
	}
}

func TestAPayerGainsNothingByAppealingWhileASiteIsDown(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{4, 40, 100} {
		for policy, clear := range map[string]bool{"over-48": true, "over-60": false} {
			n := newNewsroom(t, validators)
			n.say(59.5, 61, 61)
			id := n.claimOn(policy)
			n.accept(id)
			n.say(59.5, 61, 0)
			n.must("payer", record.Appeal, id.String(), "")
			if q := n.end(id, 3*sitesPatience); clear && q.Paid != 100 || !clear && !endedByTheSources(q) {
				t.Errorf("among %d, on %s it ended %v: %s", validators, policy, q.Status, q.Reason)
			}
		}
	}
}

// Closures that begin within 30 s are one incident. Two sites put the first at 10 s and 14 s, so they differ on whether one at 42 s is another.
func TestOneSiteOfTwoCannotHaveAnIncidentPaidTwice(t *testing.T) {
	t.Parallel()
	for _, validators := range []int{7, 100} {
		n := newNewsroom(t, validators)
		n.run(100 * time.Second)
		for i, claim := range []struct {
			a, b    time.Duration
			paid    int64
			inDoubt bool
		}{{10, 14, 100, false}, {10, 14, 0, false}, {42, 42, 0, true}, {14, 14, 0, false}, {42, 42, 0, false}, {30, 33, 0, false}, {80, 83, 100, false}} {
			n.sites = []string{began(claim.a*time.Second, "gale").answer, began(claim.b*time.Second, "gale").answer}
			n.run(time.Minute)
			q := n.end(n.claimOn("dated"), time.Minute)
			if q.Paid != claim.paid || isInDoubt(q) != claim.inDoubt {
				t.Errorf("among %d, claim %d was paid %d: %s", validators, i, q.Paid, q.Reason)
			}
		}
	}
}

// Liars give the honest beginning, and sites that would leave it in doubt. Or they hide that the sites do.
func TestLiarsNeitherPlantNorHideADoubtBetweenSites(t *testing.T) {
	t.Parallel()
	at := func(a, b time.Duration) conduct {
		return conduct{sites: []string{began(a*time.Second, "gale").answer, began(b*time.Second, "gale").answer}}
	}
	for later, minds := range map[int64][2]conduct{0: {at(10, 10), at(10, 14)}, 4: {at(10, 14), at(10, 10)}} {
		c := newCrowd(t, 100, noBench)
		c.run(40 * time.Second)
		c.mind = func(d kernel.Duty) conduct { return minds[map[bool]int{true: 1}[c.lies(d.To)]] }
		for i := range 100 {
			c.ask("dated", fmt.Sprint("i", i))
		}
		c.finish()
		if n := c.count(func(q *certificate.Question) bool {
			return awarded(q) && q.Outcome().Began.Last-q.Outcome().Began.First == later
		}); n != 100 {
			t.Errorf("%d of 100 were awarded with a doubt of %d s", n, later)
		}
	}
}

// The sites never change. Their middle would pay, but only one of them would, since the third dates the closure before the cover.
func TestAWatchOpensNoClaimsThatMostSitesWouldDeny(t *testing.T) {
	t.Parallel()
	n := newLedgerHall(t, 16)
	n.publishExample("port_closure")
	n.create("port_closure", "p", insuredPort, insuredWatch)
	n.skipTo(5 * ledgerDay)
	n.mind = func(kernel.Duty) conduct {
		return conduct{sites: []string{insuredClosure(ledgerDay, 47.5), insuredClosure(ledgerDay, 49), insuredClosure(-20*ledgerDay, 49)}}
	}
	n.run(10 * time.Minute)
	claims := 0
	for _, q := range n.ended {
		if q.Submission.App == accounts.Watcher && q.Paid == 0 {
			claims++
		}
	}
	if claims > 1 {
		t.Errorf("%d claims were paid nothing", claims)
	}
}

// insureOnSites makes the policies wide-48 and wide-60, which read so many sites.
func (s *stage) insureOnSites(sites int) {
	more := ""
	for i := range sites - 3 {
		more += fmt.Sprintf(`"http://site%d.example/", `, i)
	}
	s.must("payer", record.Publish, "", strings.Replace(fmt.Sprintf(template, "wide", "", "", everyTime), `sources: '[`, `sources: '[`+more, 1))
	s.create("wide", "wide-48", `{"threshold": 48}`)
	s.create("wide", "wide-60", `{"threshold": 60}`)
}

// fullOfReports has just under a third of the validators vote a report from each of so many sites.
func fullOfReports(t *testing.T, sites int) *newsroom {
	n := newNewsroom(t, 40)
	n.insureOnSites(16)
	n.mind = func(d kernel.Duty) conduct {
		if d.To%3 != 1 {
			return conduct{answer: `{"hours": 55}`}
		}
		var lie conduct
		for i := range sites {
			lie.sites = append(lie.sites, fmt.Sprintf(`{"hours": %v}`, 55+float64(d.To)/64+float64(i)/32))
		}
		lie.sites[0] = `{"hours": 5}`
		return lie
	}
	return n
}

// crowdedClaims has many claims share such a hearing. It returns how many were decided at each height.
func crowdedClaims(n *newsroom, claims int, ownTerms bool) map[uint64]int {
	t := n.t
	n.unverified = true
	policies := slices.Repeat([]string{"wide-48"}, claims)
	if ownTerms {
		for i := range policies {
			policies[i] = fmt.Sprint("own-", i)
			policy := fmt.Sprintf(`[{"id": %q, "params": {"threshold": %v}}]`, policies[i], 48+float64(i)/float64(claims))
			n.request(n.sign("payer", record.Create, "wide", policy))
		}
	}
	for i, policy := range policies {
		n.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(i), Subject: policy, Body: []byte("{}")})
	}
	for i := 0; i < 1000 && len(n.ended) < claims; i++ {
		n.block()
	}
	decided := map[uint64]int{}
	for _, q := range n.ended {
		if q.Status != certificate.Final {
			t.Fatalf("a claim is void: %s", q.Reason)
		}
		decided[q.Rounds[0].Decided.Height]++
	}
	if len(n.ended) < claims {
		t.Fatalf("%d claims ended", len(n.ended))
	}
	return decided
}

// needingReports has four honest validators silent, so that the count needs the liars' votes.
func needingReports(t *testing.T, sites int) *newsroom {
	n := fullOfReports(t, sites)
	usual := n.mind
	n.mind = func(d kernel.Duty) conduct {
		if d.To%3 == 0 && d.To < 12 {
			return conduct{answer: "silent"}
		}
		return usual(d)
	}
	return n
}

// Nobody is charged for ruling on liars' reports, so only the block's own limit keeps them from stalling the log.
func TestAttackFillingVotesWithReports(t *testing.T) {
	t.Parallel()
	if decided := crowdedClaims(needingReports(t, 16), 6000, true); len(decided) < 2 {
		t.Errorf("all were counted in one block: %v", decided)
	}
}

func TestUnderLikeTermsEvenNeededReportsDelayNoClaim(t *testing.T) {
	t.Parallel()
	if decided := crowdedClaims(needingReports(t, 16), 6000, false); len(decided) > 1 {
		t.Errorf("they took more than one block: %v", decided)
	}
}

func TestNoClaimBorrowsARulingUnderOtherTerms(t *testing.T) {
	t.Parallel()
	n := fullOfReports(t, 16)
	for i, policy := range slices.Repeat([]string{"wide-48", "wide-60"}, 4) {
		n.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(i), Subject: policy, Body: []byte("{}")})
	}
	n.alone = false
	if n.run(time.Minute); len(n.final) != 8 || n.paidOn("wide-48") != 400 || n.paidOn("wide-60") != 0 {
		t.Errorf("%d are final, and the policies were paid %d and %d", len(n.final), n.paidOn("wide-48"), n.paidOn("wide-60"))
	}
}

// Claims under like terms share their rulings, so that limit does not make them wait.
func TestLiarsReportsDelayNoClaim(t *testing.T) {
	t.Parallel()
	wantNoDelayByReports(t, 6000, false)
}

// Policies whose thresholds or days of cover differ are each ruled on apart, so those votes are left unopened.
func TestLiarsReportsDelayNoClaimWithTermsOfItsOwn(t *testing.T) {
	t.Parallel()
	wantNoDelayByReports(t, 9000, true)
}

func TestLongVotesAreLeftUnopenedOnlyWhereManyWouldRuleOnThem(t *testing.T) {
	t.Parallel()
	for claims, opened := range map[int]bool{1: true, 100: false} {
		n := fullOfReports(t, 16)
		crowdedClaims(n, claims, true)
		for _, q := range n.ended {
			isOpened := func(seat certificate.Seat) bool { return seat.Validator%3 == 1 && seat.Vote > 0 }
			if slices.ContainsFunc(q.Rounds[0].Hearing.Seats, isOpened) != opened || q.Paid != 100 {
				t.Fatalf("one of %d was paid %d, by %+v", claims, q.Paid, q.Rounds[0].Hearing.Seats)
			}
		}
	}
}

func wantNoDelayByReports(t *testing.T, claims int, ownTerms bool) {
	if lying, plain := crowdedClaims(fullOfReports(t, 16), claims, ownTerms), crowdedClaims(fullOfReports(t, 1), claims, ownTerms); len(lying) > len(plain) {
		t.Errorf("they were decided at %v, and beside plain lies at %v", lying, plain)
	}
}

// Only the first five seats can read the pages, whose sites differ. That is too few to pay, and enough to say no. More
// claims wait for a payout than a block will count, and one behind them needs nothing more. Nobody lies.
func TestUndecidedClaimsKeepNoneBehindThemAside(t *testing.T) {
	t.Parallel()
	const crowd, patience = 3000, 30 * time.Second
	cfg := hall.DefaultConfig(make([]hall.Member, 40))
	cfg.Patience = patience
	s, readers := newStage(t, cfg), map[record.Validator]bool{}
	s.alone, s.unverified = true, true
	s.insureOnSites(16)
	s.mind = func(d kernel.Duty) (c conduct) {
		if !readers[d.To] && len(readers) == 5 {
			return conduct{answer: "no-pages"}
		}
		readers[d.To], c.sites = true, []string{`{"hours": 5}`}
		for i := range 15 {
			c.sites = append(c.sites, fmt.Sprintf(`{"hours": %v}`, 55+float64(d.To)/64+float64(i)/32))
		}
		return c
	}
	for i := range crowd {
		s.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(i), Subject: "wide-48", Body: []byte("{}")})
	}
	if q := s.await(s.must("payer", record.Ask, "wide-60", "{}"), patience/2); q == nil || q.Status != certificate.Final {
		t.Fatalf("the claim behind them is %s", ledgerTell(q))
	}
	s.run(3 * patience / 2)
	if len(s.ended) <= crowd { // Time on the shelf is a fault's, and is not excused.
		t.Errorf("only %d claims have ended, long after their patience", len(s.ended))
	}
}
