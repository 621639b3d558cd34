package hall_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
	"github.com/tallyhall/tallyhall/internal/record"
)

const usualLives = 12

var (
	livesFrom = flag.Uint64("lives-from", usualLives, "the first seed of TestManyMoreLivesLeaveARestoredHallAlike")
	moreLives = flag.Uint64("lives", 36, "how many seeds it tries")
)

// The stage gives the verdict: its twin must not differ, and each record must verify.
func TestRandomLivesLeaveARestoredHallAlike(t *testing.T) { liveMany(t, 0, usualLives) }

func TestManyMoreLivesLeaveARestoredHallAlike(t *testing.T) {
	known.Long(t)
	liveMany(t, *livesFrom, *moreLives)
}

// eventsOfALife must each have happened in some life, or the lives have stopped reaching that part of the hall.
var eventsOfALife = []string{
	"a review", "an appeal behind a review", "an overturn", "a second reading", "a hold", "articles", "a move", "a ruling", "a watch's claim", "a one-off", "the shelf", "a payment",
}

func liveMany(t *testing.T, from, count uint64) {
	t.Parallel()
	var mu sync.Mutex
	met, lived := map[string]int{}, uint64(0)
	t.Cleanup(func() {
		t.Log(met)
		for _, event := range eventsOfALife {
			if met[event] == 0 && lived == count && count >= usualLives {
				t.Errorf("no life has met %s", event)
			}
		}
	})
	for seed := from; seed < from+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLife(t, seed)
			l.live()
			mu.Lock()
			defer mu.Unlock()
			lived++
			for event := range l.met {
				met[event]++
			}
		})
	}
}

// lifelike has named pages and takes links. Its answer has a field of each kind that a vote can spell in more than one way.
const lifelike = `
name: %s
params: {sites: {type: list, of: url, min: 2}, threshold: {type: number, default: 48}}
args: {incident: {type: slug, default: gale}}
sources: params.sites.map(site, site + "/port/" + args.incident)
articles: {pattern: '"/news/*"', from: 'timestamp("2027-01-01T00:00:00Z")'}
quorum: 2
prompt: Was it closed in the {{ args.incident }}?
answer: {port: text, closed: bool, began: {type: time, only_if: closed}, hours: number, delay: duration}
equivalence: {port: normalised, closed: exact, began: {within: 12h}, hours: {within: 2}, delay: exact}
award: 'answer.hours > params.threshold || answer.delay > duration("3h") ? 1000 : 0'
%s
`

// A life is a few minutes of a court in which parties, sites, models and one liar do things at random.
type life struct {
	*court
	random    *rand.Rand
	favourite string // the policy that gets most claims, so that they meet
	met       map[string]bool

	restartOneIn uint64 // blocks, for its twin
}

var lifesPolicies, lifesIncidents = []string{"by-incident", "once", "every-time", "by-feeds"}, []string{"gale", "fog"}

func newLife(t *testing.T, seed uint64) *life {
	random := rand.New(rand.NewPCG(seed, 0))
	validators := []int{4, 16, 7}[seed%3]
	l := &life{random: random, favourite: lifesPolicies[seed%4], restartOneIn: 1, met: map[string]bool{}}
	l.court = newCourt(t, validators, func(cfg *hall.Config) {
		cfg.AppealWindow = oneOf(random, 15*time.Second, 40*time.Second) // The longer is waited out on the shelf.
		cfg.MaxAppeals, cfg.MaxAge = oneOf(random, 1, 2), oneOf(random, 0, 10*time.Second)
		cfg.Patience, cfg.LinkHold = 40*time.Second, 40*time.Second
		cfg.Applications = []record.Application{{Name: "surveyor"}}
	})
	l.twin, l.lag = l.newTwin(snapshotOf(l.hall)), map[int]time.Duration{}
	if seed%5 == 4 {
		l.restartOneIn = 16
	}
	liar := record.Validator(random.IntN(validators))
	l.tamper = func(block *hall.Block) { twin.Garble(block, liar, random) }

	create := func(id, template, source, params string) {
		parties := `"askers": ["claimant"], "appellants": ["claimant"], "cover": {"from": "2026-06-01T00:00:00Z"}`
		if id != "every-time" {
			parties += `, "adjuster": "surveyor"`
		}
		l.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(source)},
			record.Request{Kind: record.Create, App: "payer", Subject: template, Body: fmt.Appendf(nil, `[{"id": %q, "params": %s, %s}]`, id, params, parties)})
	}
	for i, pays := range []string{"incident: {began: began, within: 72h}\nlimit: '2500'", "pays: once", everyTime} {
		name := "life-" + lifesPolicies[i]
		create(lifesPolicies[i], name, fmt.Sprintf(lifelike, name, pays), `{"sites": `+addressList("a b c", "")+`}`)
	}
	create("by-feeds", "port_reports", exampleText("port_reports"), `{"port": "Kessa", "payout": 1000, "articles": ["/news/*"], "feeds": `+addressList("a b c", "feed")+`}`)
	l.rewrite("a b c d", "gale", l.story(55))
	l.rewrite("a b c d", "fog", l.story(12))
	l.report("a b c", "1", l.story(55))
	return l
}

// story is what a page says. Each template takes the fields that it has.
func (l *life) story(hours int) string {
	began := january(oneOf(l.random, 9, 9, 9, 10, 3)).Format(time.RFC3339)
	return fmt.Sprintf(`{"port": "Kessa Port", "closed": true, "began": %q, "hours": %d, "delay": "3h", "value": %t}`, began, hours, hours > 48)
}

func (l *life) anyStory() string {
	if l.random.IntN(8) == 0 {
		return "There is no news."
	}
	return l.story(oneOf(l.random, 55, 55, 70, 31, 31, 12))
}

func (l *life) rewrite(sites, incident, says string) {
	for site := range strings.FieldsSeq(sites) {
		l.post(site+"/port/"+incident, january(12), says)
	}
}

func (l *life) live() {
	const blocks, drain = 160, 4 * time.Minute
	steps := []func(){
		l.anyClaim, l.anyClaim, l.anyClaim, l.anyClaim, l.anyAppeal, l.anyAppeal, l.retract, l.retract,
		l.anyNews, l.anyFault, l.anyChange, l.anyChange, l.anyOneOff, l.anyUpset,
	}
	for range blocks {
		if l.random.IntN(3) == 0 {
			oneOf(l.random, steps...)()
		}
		l.appealInReview()
		l.pass()
	}
	l.restartOneIn, l.fault, l.modelFail = 16, nil, nil
	for i := time.Duration(0); i < drain/blockTime && l.hall.Open()+len(l.coming[0]) > 0; i++ {
		l.pass()
	}
	l.check(l.twin.Compare())
}

// pass applies a block, and notes what it has met.
func (l *life) pass() {
	effects := l.block()
	if effects.Now.Height%l.restartOneIn == 0 {
		l.check(l.twin.Restart())
	}
	meet := func(event string, isSo bool) {
		if isSo {
			l.met[event] = true
		}
	}
	meet("the shelf", l.hall.Census().Shelved > 0)
	for _, q := range effects.Ended {
		l.mayRule(q)
		meet("a review", q.Reviews() > 0)
		meet("an overturn", q.Overturns() > 0)
		meet("a payment", q.Paid > 0)
		meet("a move", q.Edition.Moves > 0)
		meet("a ruling", q.Submission.App == "surveyor")
		meet("a watch's claim", q.Submission.App == accounts.Watcher)
		meet("a one-off", record.IsOneOff(q.Contract))
		for _, r := range q.Rounds {
			meet("a second reading", r.Count.Verdict == certificate.Repeated)
			meet("articles", len(r.Articles) > 0)
		}
		for i, a := range q.Appeals {
			meet("a hold", !a.Hold.Since.IsZero())
			meet("an appeal behind a review", i > 0 && q.Appeals[i-1].IsReview() && a.Filed.Height <= q.Appeals[i-1].Decided.Height)
		}
	}
}

// try sends a request, which may well be refused. One with no subject is a one-off.
func (l *life) try(app string, kind record.Kind, subject, body string, links ...string) {
	l.requests++
	r := record.Request{Kind: kind, App: app, Key: fmt.Sprint("k", l.requests), Subject: subject, Body: []byte(body)}
	for _, link := range links {
		r.Links = append(r.Links, longAddress(link))
	}
	if subject == "" {
		r.Subject = record.OneOffContract(record.QuestionFor(app, r.Key))
	}
	l.hall.Vet(&r) // as a node's door does
	if kind == record.Appeal {
		l.hall.ForeseeAppeal(&r)
	}
	l.request(r)
}

func (l *life) anyPolicy() string {
	return oneOf(l.random, l.favourite, l.favourite, oneOf(l.random, lifesPolicies...))
}

// anyLinks posts articles, which may be slow to load or be down for a while.
func (l *life) anyLinks(says string) []string {
	name := fmt.Sprint(100 + l.requests)
	links := l.publish(oneOf(l.random, "a b c", "a b c", "a"), name, january(13+l.random.IntN(2)), says)
	switch l.random.IntN(4) {
	case 0:
		l.strike("news/"+name, oneOf(l.random, pageDown, pageGone), oneOf(l.random, 5*time.Second, 20*time.Second))
	case 1:
		for _, link := range links {
			l.slow[link] = 8 * time.Second
		}
	}
	return links
}

func (l *life) anyClaim() {
	policy, args := l.anyPolicy(), fmt.Sprintf(`{"incident": %q}`, oneOf(l.random, lifesIncidents...))
	if policy == "by-feeds" {
		args = oneOf(l.random, "{}", `{"day": "2027-01-09"}`)
	}
	var links []string
	if l.random.IntN(3) == 0 {
		links = l.anyLinks(l.story(55))
	}
	l.try(oneOf(l.random, "payer", "claimant"), record.Ask, policy, args, links...)
}

// anyStanding returns one of the accepted questions that pass a test, or nil.
func (l *life) anyStanding(test func(*certificate.Question) bool) *certificate.Question {
	standing := slices.DeleteFunc(openIn(l.hall), func(q *certificate.Question) bool { return q.Status != certificate.Accepted || !test(q) })
	if len(standing) == 0 {
		return nil
	}
	slices.SortFunc(standing, func(a, b *certificate.Question) int { return slices.Compare(a.ID[:], b.ID[:]) })
	return oneOf(l.random, standing...)
}

func (l *life) anyAppeal() {
	q := l.anyStanding(func(*certificate.Question) bool { return true })
	if q == nil {
		return
	}
	var links []string
	if l.random.IntN(2) == 0 {
		links = l.anyLinks(l.anyStory())
	}
	l.try(oneOf(l.random, "payer", "claimant"), record.Appeal, q.ID.String(), "", links...)
}

// appealInReview has a party appeal while the network's own appeal is heard. That is too short for chance to hit often.
func (l *life) appealInReview() {
	if q := l.anyStanding((*certificate.Question).InReview); q != nil && l.random.IntN(3) == 0 {
		l.try(oneOf(l.random, "payer", "payer", "claimant"), record.Appeal, q.ID.String(), "")
	}
}

// retract has the sites take back what a claim would be paid on, and the payer appeal. If there is no such claim, they report a loss.
func (l *life) retract() {
	q := l.anyStanding(func(q *certificate.Question) bool { return q.Outcome().Ruling.Award > 0 && !q.Disputed() })
	if q == nil {
		l.rewrite("a b c d", "gale", l.story(55))
		return
	}
	corrected := l.story(31)
	l.rewrite("a b c d", "gale", corrected)
	l.try("payer", record.Appeal, q.ID.String(), "", l.anyLinks(corrected)...)
}

func (l *life) anyNews() {
	switch sites := oneOf(l.random, "a b c d", "a b c d", "a", "b d"); l.random.IntN(4) {
	case 0:
		l.report(sites, fmt.Sprint(1+l.random.IntN(3)), l.anyStory())
	case 1:
		l.roll(sites)
	default:
		l.rewrite(sites, oneOf(l.random, lifesIncidents...), l.anyStory())
	}
}

func (l *life) anyFault() {
	switch lasts := oneOf(l.random, 3*time.Second, 15*time.Second); l.random.IntN(4) {
	case 0:
		l.stopModel(lasts)
	case 1:
		l.strike(oneOf(l.random, "a/", "b/", "port/", "news/", "feed"), oneOf(l.random, pageDown, pageGone), lasts)
	default:
		l.lag[l.random.IntN(len(l.judges))] = oneOf(l.random, 0, time.Second, 4*time.Second)
	}
}

func (l *life) anyChange() {
	switch policy := l.anyPolicy(); l.random.IntN(5) {
	case 0, 1:
		sites, earlier := addressList(oneOf(l.random, "a b c", "a b d", "b c d"), ""), oneOf(l.random, "keep", "offer", "replace")
		move := fmt.Sprintf(`"params": {"sites": %s}, "earlier": %q}`, sites, earlier)
		if policy == "by-feeds" {
			move = `"params": {"feeds": ` + addressList("a b d", "feed") + "}}"
		}
		l.try("payer", record.Move, policy, `{"propose": true, `+move)
		l.try("claimant", record.Move, policy, "{"+move)
	case 2:
		l.try("payer", record.Amend, policy, fmt.Sprintf(`{"params": {"threshold": %d}}`, oneOf(l.random, 24, 48, 60)))
	default:
		l.try("payer", record.Watch, policy, oneOf(l.random, `{"every": "10s"}`, `{"every": "10s"}`, "null"))
	}
}

// mayRule has the adjuster give an answer, half of the time, for a claim that has just ended without one.
func (l *life) mayRule(claim *certificate.Question) {
	if resultOf(claim).Outcome != client.OutcomeUnresolved || record.IsOneOff(claim.Contract) || l.random.IntN(2) == 0 {
		return
	}
	answer := closedHours(oneOf(l.random, 60, 60, 20))
	if claim.Contract != "by-feeds" {
		answer = `{"port": "kessa port", "delay": "1h", ` + answer[1:]
	}
	l.try("surveyor", record.Ask, claim.Contract, rulingOn(claim, answer))
}

func (l *life) anyOneOff() {
	asked := record.OneOff{Question: "Was it closed for long?", Answer: "bool", Sources: []string{longAddress("a/port/" + oneOf(l.random, lifesIncidents...))}}
	l.try("payer", record.Ask, "", string(must(asked.Args())))
}

// anyUpset is to the network itself.
func (l *life) anyUpset() {
	switch l.random.IntN(4) {
	case 0:
		l.change = &hall.Change{Config: l.hall.Config(), NewKeys: []record.Validator{record.Validator(l.random.IntN(len(l.judges)))}}
	case 1:
		l.now = l.now.Add(time.Minute)
	default:
		action := record.Quarantine
		if l.hall.Books().Held(l.favourite) {
			action = record.Release
		} else if l.random.IntN(4) > 0 {
			return
		}
		(&script{stage: l.stage}).order(action, l.favourite)
	}
}
