package hall_test

// This file drives an honest hall through random histories of one policy, and holds what is paid against
// rules that are taken from docs/POLICIES.md and docs/CONTRACTS.md. It shares no logic with package accounts.
// Where the documents allow several outcomes, it accepts any. Each rule is a subtest. When one is broken,
// the history is shrunk until no step can be left out, and printed.
//
//	TALLYHALL_LONG=1 go test ./internal/hall -run TestLedgerModel                                  # the usual seeds
//	TALLYHALL_LONG=1 go test ./internal/hall -run TestLedgerModel -ledger.from 1000 -ledger.n 5000 # others

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

var (
	ledgerFrom  = flag.Int("ledger.from", 0, "the first seed of the model of payments")
	ledgerSeeds = flag.Int("ledger.n", 2000, "how many histories the model of payments tries")
	ledgerShown = flag.Int("ledger.show", 1, "how many histories to shrink and print for each broken rule")
)

// The rules, and the words that they come from.
const (
	// "An acknowledged question ends final or explicitly undetermined", and here nobody lies and nothing is down.
	ledgerEnds = "every_claim_becomes_final"
	// "another, under a new key or another name | 0 | already_paid"
	ledgerRepeat = "a_repeated_claim_pays_nothing"
	// No loss is counted twice, so all that is paid is within the sum of each closure's highest award.
	ledgerHighest = "closures_get_no_more_than_their_highest_awards"
	// "`pays: once` pays once in the life of the contract"
	ledgerOnce = "once_is_once"
	// "We pay no more than the aggregate limit in all", and "a renewal adds a period of cover with a fresh state".
	ledgerLimit = "a_period_pays_no_more_than_its_limit"
	// "A policy pays for an incident that began during its cover", and "An incident is judged by the terms in force when it began."
	ledgerTermsRule = "an_incident_is_awarded_by_the_terms_of_its_beginning"
	// The same, for what is paid: one that is far from all others gets its award, less what it has had, as far as the limit goes.
	ledgerApart = "an_incident_apart_is_paid_in_full"
	// "Each claim is paid what the policy now owes in all, less all that it has paid", by the best choice of losses that are over 72 hours apart.
	ledgerOneSum = "a_claim_is_paid_what_is_owed_less_what_was_paid"
	// "Nothing changes backward": a later part of an incident that has been awarded is not judged by worse terms.
	ledgerBegun = "an_incident_that_has_begun_keeps_its_terms"
	// "A watched policy needs no claims."
	ledgerWatch = "a_watch_leaves_nothing_to_claim_by_hand"
	// The same, once a closure has crept up to a threshold and over it, by steps within the tolerance.
	ledgerCreep = "a_watch_follows_a_closure_over_a_threshold"
	// "The watch goes on after the cover has ended."
	ledgerLinger = "a_watch_outlasts_the_cover"
)

var ledgerRules = []string{
	ledgerEnds, ledgerRepeat, ledgerHighest, ledgerOnce, ledgerLimit, ledgerTermsRule, ledgerApart, ledgerOneSum, ledgerBegun, ledgerWatch,
	ledgerCreep, ledgerLinger,
}

const (
	ledgerWithin    = 72 * time.Hour
	ledgerTolerance = 12 * time.Hour

	ledgerTiered = `
name: tiered
about: For tests.
params: {threshold: int, payout: int, cover: int}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: When did the closure begin, and how long has it lasted?
answer: {began: time, hours: int}
equivalence: {began: {within: 12h}, hours: {within: 2}}
award: >-
  answer.hours > 3 * params.threshold ? 4 * params.payout :
  answer.hours > 2 * params.threshold ? 2 * params.payout :
  answer.hours > params.threshold ? params.payout : 0
state: {paid_so_far: {type: int, initial: 0}}
settle:
  pay: math.least(award, math.greatest(params.cover - state.paid_so_far, 0))
  state: {paid_so_far: state.paid_so_far + paid}
`
	ledgerByIncident = ledgerTiered + "incident: {began: began, within: 72h}\n"
	ledgerPaysOnce   = ledgerTiered + "pays: once\n"
)

// ledgerTerms are a policy's params. In a change, 0 means "as before".
type ledgerTerms struct {
	Threshold int64 `json:"threshold,omitempty"`
	Payout    int64 `json:"payout,omitempty"`
	Cover     int64 `json:"cover,omitempty"`
}

func (t ledgerTerms) String() string { return string(must(json.Marshal(t))) }

func (t ledgerTerms) with(change ledgerTerms) ledgerTerms {
	_ = json.Unmarshal([]byte(change.String()), &t)
	return t
}

func (t ledgerTerms) award(hours int64) int64 {
	return t.Payout * []int64{0, 1, 2, 4}[min(max(hours-1, 0)/t.Threshold, 3)]
}

// A ledgerStep is one thing that happens. Its times are in hours from when it does, so any can be left out.
type ledgerStep struct {
	Do          string
	Wait        int  // before it
	Closure     int  // which one it is about
	Began       int  // of a new closure, or by how much a report is off; for claims on all closures or a flurry, it is a seed
	Hours       int  // that a report gives
	From, Until int  // of a change; 0 leaves it out
	Hurry       bool // the next step does not wait for this one's claims
	Terms       ledgerTerms
}

type ledgerHistory struct {
	Once bool
	// Reports of one closure begin within Blur hours of its true beginning, and so within the tolerance of each other. True
	// beginnings are far enough apart that no report of one closure is within the tolerance of a report of another.
	Blur                 int
	From, Until, Waiting int // hours; 0 leaves it out
	Terms                ledgerTerms
	Steps                []ledgerStep
}

func ledgerRandomHistory(seed int) ledgerHistory {
	r := rand.New(rand.NewPCG(uint64(seed), 1))
	one := func(choices ...int) int { return choices[r.IntN(len(choices))] }
	terms := func() ledgerTerms {
		return ledgerTerms{int64(one(0, 0, 24, 48, 60)), int64(one(0, 1000, 3000, 7000)), int64(one(0, 0, 5000, 12000, 1000000))}
	}
	h := ledgerHistory{
		Once: r.IntN(8) == 0, Blur: one(1, 5), From: one(0, 0, -500, -500, 100, 400), Until: one(0, 600, 600, 1500), Waiting: one(0, 0, 0, 50, 150),
		Terms: ledgerTerms{48, 1000, int64(one(5000, 12000, 1000000, 1000000))},
	}
	// Each history leaves out some kinds of step, so that the others meet more often.
	var kinds []string
	for _, group := range [][]string{
		{"report", "report", "report"}, {"redate"}, {"amend", "amend"}, {"renew", "renew", "cancel", "cancel"},
		{"watch", "watch", "watch", "unwatch", "audit"}, {"flicker"}, {"flurry"}, {"sweep"}, {"appeal"},
	} {
		if r.IntN(2) == 0 {
			kinds = append(kinds, group...)
		}
	}
	kinds = append(kinds, "closure", "closure", "closure", "claim", "claim", "claims", "claims")
	closures, crowded := 0, r.IntN(2) == 0
	for range 8 + r.IntN(28) {
		s := ledgerStep{Do: kinds[r.IntN(len(kinds))], Wait: one(0, 0, 0, 7, 20, 33, 45, 200), Closure: max(closures-one(0, 0, 1, 1, 2, 3, 5), 1)}
		if crowded {
			s.Wait = 0
		}
		hours := one(10, 30, 53, 53, 70, 100, 130, 150, 200)
		switch s.Do {
		case "closure":
			closures++
			s.Closure, s.Began, s.Hours, s.Wait = closures, -h.Blur-1-r.IntN(12), hours, one(18, 36)+r.IntN(30)
		case "report":
			s.Hours = hours
		case "flurry":
			s.Closure, s.Began = max(closures, 1), r.IntN(1000)
		case "redate":
			s.Began = one(-h.Blur, h.Blur)
		case "appeal":
			s.Hours = one(0, hours)
		case "claims":
			s.Began = r.IntN(1000)
		case "claim", "sweep":
			s.Hurry = r.IntN(4) == 0
		case "amend":
			s.From, s.Until, s.Terms = one(0, 0, 0, 40, 200), one(0, 0, 0, 100, 700), terms()
		case "renew":
			s.From, s.Until = one(0, 0, 0, 0, 30, 700), one(200, 900, 2000)
			if r.IntN(2) == 0 {
				s.Terms = terms()
			}
		case "cancel":
			s.From = one(0, 0, 40, 200)
		}
		h.Steps = append(h.Steps, s)
	}
	switch ending := r.IntN(3); {
	case !slices.Contains(kinds, "watch"):
	case ending == 0:
		h.Steps = append(h.Steps, ledgerStep{Do: "creep", Closure: closures, Hours: one(48, 60, 96, 120, 144)})
	case ending == 1: // a closure begins, the owner cancels, and the closure goes on
		h.Steps = append(h.Steps,
			ledgerStep{Do: "closure", Closure: closures + 1, Began: -h.Blur - 1, Hours: 10, Wait: one(36, 100)},
			ledgerStep{Do: "cancel"},
			ledgerStep{Do: "report", Closure: closures + 1, Hours: one(53, 130), Wait: one(45, 600, 1600)})
	}
	return h
}

// A ledgerPiece is a stretch of cover under one set of terms. Times are since the founding.
type ledgerPiece struct {
	from, until time.Duration
	terms       ledgerTerms
	period      int // which aggregate limit it counts against
	version     int // of the policy, from 0
}

const ledgerForever = time.Duration(1 << 62)

// A ledgerCover is what the documents say that a policy covers, in order of time.
type ledgerCover struct {
	pieces  []ledgerPiece
	waiting time.Duration
	periods int
	changes int
}

// cut ends the cover, and all that was booked for later.
func (c *ledgerCover) cut(at time.Duration) {
	c.pieces = slices.DeleteFunc(c.pieces, func(p ledgerPiece) bool { return p.from >= at })
	if n := len(c.pieces); n > 0 {
		c.pieces[n-1].until = min(c.pieces[n-1].until, at)
	}
}

func (c *ledgerCover) amend(from, until time.Duration, change ledgerTerms) {
	var pieces []ledgerPiece
	if n := len(c.pieces); n > 0 && until != 0 {
		c.pieces[n-1].until = max(c.pieces[n-1].until, until)
	}
	for _, p := range c.pieces {
		if p.from < from {
			pieces = append(pieces, ledgerPiece{p.from, min(p.until, from), p.terms, p.period, p.version})
		}
		if p.until > from {
			pieces = append(pieces, ledgerPiece{max(p.from, from), p.until, p.terms.with(change), p.period, c.changes})
		}
	}
	if c.pieces = pieces; until != 0 {
		c.cut(until)
	}
}

func (c *ledgerCover) end() time.Duration {
	if len(c.pieces) == 0 {
		return -ledgerForever
	}
	return c.pieces[len(c.pieces)-1].until
}

// at returns the piece that covers a beginning, or nil. The waiting period runs from the start, and again after each gap.
func (c *ledgerCover) at(t time.Duration) *ledgerPiece {
	var start time.Duration
	for i, p := range c.pieces {
		if i == 0 || p.from > c.pieces[i-1].until {
			start = p.from
		}
		if p.from <= t && t < p.until && t >= start+c.waiting {
			return &p
		}
	}
	return nil
}

type ledgerClosure struct {
	truly, began time.Duration
	hours        int
	redated      bool
}

// A ledgerResult is a final claim that found a closure.
type ledgerResult struct {
	closure     int
	began       time.Duration
	hours       int64
	award, paid int64
	own, piece  *ledgerPiece // the terms of its own beginning, and those that judged it
	isLimited   bool         // a limit left some of it unpaid
}

// A ledgerRun is one history on its way through a hall.
type ledgerRun struct {
	*stage
	history  ledgerHistory
	cover    ledgerCover
	ends     time.Duration // the end that the latest change gave to the cover
	closures map[int]*ledgerClosure
	latest   int
	watched  bool
	crept    bool
	flicker  bool          // the page is to show too few hours while the watch's next claim is heard
	wrongTil time.Duration // it does until then
	seen     int           // results that have been judged
	results  []ledgerResult
	ways     []ledgerWay
	story    []string
	broken   map[string]string
}

func (r *ledgerRun) clock() time.Duration { return r.now.Sub(founded) }

func (r *ledgerRun) blur() time.Duration { return time.Duration(r.history.Blur) * time.Hour }

func ledgerHours(d time.Duration) string { return fmt.Sprintf("%.0fh", d.Hours()) }

func (r *ledgerRun) tell(format string, args ...any) {
	r.story = append(r.story, fmt.Sprintf("%6s  %s", ledgerHours(r.clock()), fmt.Sprintf(format, args...)))
}

func (r *ledgerRun) breaks(rule, format string, args ...any) {
	if r.broken[rule] == "" {
		r.broken[rule] = strings.Join(r.story, "\n") + "\n   so:  " + fmt.Sprintf(format, args...)
	}
}

func ledgerPlay(t testing.TB, h ledgerHistory) map[string]string {
	r := &ledgerRun{
		stage: newLedgerHall(t, 4), history: h, closures: map[int]*ledgerClosure{},
		broken: map[string]string{},
	}
	r.mind = r.read
	r.must("payer", record.Publish, "", map[bool]string{false: ledgerByIncident, true: ledgerPaysOnce}[h.Once])
	r.skipTo(1000 * time.Hour)
	first := ledgerPiece{from: r.hence(h.From), until: ledgerForever, terms: h.Terms}
	cover := map[string]string{"from": ledgerAt(first.from), "waiting": fmt.Sprint(h.Waiting, "h")}
	if h.Until != 0 {
		first.until = r.hence(h.Until)
		cover["until"] = ledgerAt(first.until)
	}
	r.cover, r.ends = ledgerCover{pieces: []ledgerPiece{first}, waiting: time.Duration(h.Waiting) * time.Hour}, first.until
	r.create("tiered", "p", h.Terms.String(), `"cover":`+string(must(json.Marshal(cover))))
	r.tell("a policy %v%s, with cover from %s%s and a waiting period of %dh", h.Terms, map[bool]string{true: " that pays once"}[h.Once],
		ledgerHours(first.from), map[bool]string{true: " until " + ledgerHours(first.until)}[h.Until != 0], h.Waiting)
	for _, s := range h.Steps {
		if s.Wait > 0 {
			r.rest()
			r.skipTo((r.clock() + time.Duration(s.Wait)*time.Hour).Truncate(time.Hour))
			r.block()
		}
		if r.do(s); !s.Hurry {
			r.rest()
		}
	}
	r.do(ledgerStep{Do: "audit"})
	r.rest()
	return r.broken
}

// hence returns a time so many hours from the next block. Booked times are whole hours, closures
// begin on the half hour, and all else happens in the minutes after a whole hour, so nothing is a near thing.
func (r *ledgerRun) hence(hours int) time.Duration {
	return (r.clock() + blockTime).Truncate(time.Hour) + time.Duration(hours)*time.Hour
}

func (r *ledgerRun) read(d kernel.Duty) conduct {
	n := r.latest
	if _, err := fmt.Sscanf(ledgerIncident(d.Asker), "c%d", &n); err != nil && r.flicker && d.Asker.Submission.App == accounts.Watcher && !d.Asker.Limits.Check {
		r.flicker, r.wrongTil = false, r.clock()+2*time.Second
		r.tell("for two seconds, the page on the latest closure says 1 hour")
	}
	c := r.closures[n]
	if c == nil {
		return conduct{answer: "nothing"}
	}
	hours := c.hours
	if ledgerIncident(d.Asker) == "latest" && r.clock() < r.wrongTil {
		hours = 1
	}
	return conduct{answer: fmt.Sprintf(`{"began":%q,"hours":%d}`, ledgerAt(c.began), hours)}
}

// rest waits until no question is open, and a watch has had time for seven checks. Then it judges what has ended.
func (r *ledgerRun) rest() {
	enough := time.Second
	if r.watched {
		enough = 8 * r.pace()
	}
	for quiet, all := time.Duration(0), time.Duration(0); quiet < enough; all += blockTime {
		for _, q := range r.block().Ended {
			if q.Status != certificate.Final {
				r.breaks(ledgerEnds, "a claim is %s", ledgerTell(q))
			}
		}
		if quiet += blockTime; r.hall.Open() > 0 {
			quiet = 0
		}
		if all > 10*time.Minute*max(enough/(40*time.Second), 1) {
			r.breaks(ledgerEnds, "questions are still open, or keep being opened, after ten minutes at full pace")
			break
		}
	}
	for ; r.seen < len(r.final); r.seen++ {
		r.judge(r.final[r.seen])
	}
}

func (r *ledgerRun) do(s ledgerStep) {
	c, name := r.closures[s.Closure], fmt.Sprint("c", s.Closure)
	switch s.Do {
	case "closure":
		began := r.hence(s.Began) - 30*time.Minute
		for _, other := range r.closures {
			if (began - other.truly).Abs() <= ledgerTolerance+2*r.blur() {
				return
			}
		}
		r.rest()
		r.closures[s.Closure], r.latest = &ledgerClosure{truly: began, began: began, hours: s.Hours}, s.Closure
		r.tell("%s is reported: it began at %.1fh, and lasted %d hours", name, began.Hours(), s.Hours)
	case "report":
		if c != nil && c.hours != s.Hours {
			r.rest()
			c.hours = s.Hours
			r.tell("%s is now said to have lasted %d hours", name, s.Hours)
		}
	case "flurry": // The page changes every few seconds, while checks and claims are under way.
		random := rand.New(rand.NewPCG(uint64(s.Began), 3))
		for i := 0; c != nil && i < 4; i++ {
			c.hours = []int{10, 53, 100, 150}[random.IntN(4)]
			lasts := time.Duration(1+random.IntN(24)) * blockTime
			r.tell("%s is now said to have lasted %d hours, and %v pass", name, c.hours, lasts)
			r.pass(lasts)
		}
	case "creep": // The page counts the hours as they pass, and stops just over what may be a threshold.
		for hours := s.Hours - 3; c != nil && hours <= s.Hours+1; hours++ {
			r.rest()
			c.hours, r.crept = hours, true
			r.tell("%s is now said to have lasted %d hours", name, hours)
		}
	case "redate": // only once, so that its reports stay within the tolerance of each other
		if c != nil && !c.redated {
			r.rest()
			c.began, c.redated = c.truly+time.Duration(s.Began)*time.Hour, true
			r.tell("%s is now said to have begun at %.1fh", name, c.began.Hours())
		}
	case "claim":
		if c != nil {
			r.ask("p", name)
			r.tell("a claim on %s", name)
		}
	case "claims": // on every closure, in some order
		numbers := slices.Sorted(maps.Keys(r.closures))
		for _, i := range rand.New(rand.NewPCG(uint64(s.Began), 2)).Perm(len(numbers)) {
			r.do(ledgerStep{Do: "claim", Closure: numbers[i]})
		}
	case "sweep":
		if c != nil {
			r.must("payer", record.AskAll, "p", fmt.Sprintf(`{"incident":%q}`, name))
			r.tell("a sweep on %s", name)
		}
	case "appeal":
		if c != nil {
			r.appeal(c, name, s.Hours)
		}
	case "amend", "renew", "cancel":
		r.change(s)
	case "watch", "unwatch":
		body := map[string]string{"watch": `{"every":"5s"}`, "unwatch": "null"}[s.Do]
		if r.offer(r.sign("payer", record.Watch, "p", body)) == nil {
			r.watched = s.Do == "watch"
			r.tell("%s", s.Do)
		}
	case "flicker":
		r.flicker = true
	case "audit":
		r.audit()
	}
}

func (r *ledgerRun) appeal(c *ledgerClosure, name string, hours int) {
	r.rest()
	id := r.ask("p", name)
	for i := 0; i < 100 && r.hall.Record(id) != nil && r.hall.Record(id).Status == certificate.Pending; i++ {
		r.block()
	}
	side := "payer"
	if hours > c.hours {
		side = "claimant"
	}
	if hours != 0 {
		c.hours = hours
	}
	r.offer(r.sign(side, record.Appeal, id.String(), ""))
	r.tell("a claim on %s, which the %s appeals when the page says %d hours", name, side, c.hours)
}

// change follows the receipts: whatever the hall refuses has not happened.
func (r *ledgerRun) change(s ledgerStep) {
	r.rest()
	body, now := map[string]any{}, r.clock()+blockTime
	from, until, told := now, time.Duration(0), s.Do
	if s.Do == "renew" {
		from = max(now, r.ends) // "from the end of its cover"
		if len(r.cover.pieces) == 0 {
			s.Terms = r.history.Terms.with(s.Terms) // No terms were ever in force, so the documents name none to inherit.
		}
	}
	if s.From != 0 {
		from = r.hence(s.From)
		body["from"], told = ledgerAt(from), told+" from "+ledgerHours(from)
	}
	if s.Until != 0 {
		until = r.hence(s.Until)
		body["until"], told = ledgerAt(until), told+" until "+ledgerHours(until)
	}
	if s.Terms != (ledgerTerms{}) {
		body["params"], told = s.Terms, told+" "+s.Terms.String()
	}
	kind := map[string]record.Kind{"amend": record.Amend, "renew": record.Renew, "cancel": record.Cancel}[s.Do]
	if r.offer(r.sign("payer", kind, "p", string(must(json.Marshal(body))))) != nil {
		return
	}
	r.tell("%s", told)
	from = max(from, r.soonestChange(now))
	if until != 0 {
		until = max(until, r.soonestChange(now))
	}
	r.cover.changes++
	switch s.Do {
	case "amend":
		if r.cover.amend(from, until, s.Terms); until != 0 {
			r.ends = until
		}
	case "cancel":
		r.cover.cut(from)
		r.ends = from
	case "renew":
		terms := s.Terms
		if n := len(r.cover.pieces); n > 0 {
			terms = r.cover.pieces[n-1].terms.with(s.Terms)
		}
		r.cover.periods++
		r.cover.pieces, r.ends = append(r.cover.pieces, ledgerPiece{from, until, terms, r.cover.periods, r.cover.changes}), until
	}
}

// soonestChange is "when today is over everywhere" for cover that is running: noon in UTC, 26 to 50 hours on.
func (r *ledgerRun) soonestChange(now time.Duration) time.Duration {
	if !slices.ContainsFunc(r.cover.pieces, func(p ledgerPiece) bool { return p.from <= now && now < p.until }) || r.history.Once {
		return now
	}
	noon := founded.Add(now + 38*time.Hour).Truncate(ledgerDay).Add(12 * time.Hour)
	return min(noon.Sub(founded), r.ends)
}

// pace is how far apart the watch's checks may be by now: twice as far for each 30 days since the cover.
func (r *ledgerRun) pace() time.Duration {
	return 5 * time.Second << max((r.clock()+time.Hour-r.ends)/(30*ledgerDay), 0)
}

// audit makes by hand the claim that a watch makes needless.
func (r *ledgerRun) audit() {
	r.flicker = false
	if r.rest(); !r.watched || r.latest == 0 || r.history.Once && r.ends < r.clock()+time.Hour { // Without `incident`, the watch stops with the cover.
		return
	}
	rule := ledgerWatch
	if r.crept {
		rule = ledgerCreep
	} else if r.cover.end() < r.clock()+time.Hour {
		rule = ledgerLinger
	}
	id := r.ask("p", "latest")
	r.tell("a claim by hand on the latest closure")
	r.rest()
	if q := r.ended[id]; q != nil && q.Paid > 0 {
		r.breaks(rule, "the watch had left %d unclaimed", q.Paid)
	}
}

func (r *ledgerRun) judge(q *certificate.Question) {
	var answer struct {
		Began time.Time
		Hours int64
	}
	if _ = json.Unmarshal(q.Outcome().Answer, &answer); answer.Began.IsZero() {
		if q.Paid != 0 {
			r.breaks(ledgerTermsRule, "a claim that found nothing is %s", ledgerTell(q))
		}
		return
	}
	n := ledgerResult{began: answer.Began.Sub(founded), hours: answer.Hours, award: q.Outcome().Ruling.Award, paid: q.Paid}
	for number, c := range r.closures {
		if (c.truly - n.began).Abs() <= r.blur() {
			n.closure = number
		}
	}
	r.tell("    final%s: c%d at %d hours, award %d, paid %d %s%s", map[bool]string{true: " (the watch's)"}[q.Submission.App == accounts.Watcher],
		n.closure, n.hours, n.award, n.paid, q.Outcome().Ruling.Note, q.Note)
	if r.history.Once { // "Without `incident`… cover and terms go by when the question was asked."
		n.began = time.UnixMilli(q.Asked.Unix).Sub(founded)
	}
	n.own = r.cover.at(n.began)
	var due int64
	if n.piece = r.termsOf(n, q.Outcome().Ruling); n.piece != nil {
		due = n.piece.terms.award(n.hours)
	}
	if r.history.Once {
		r.judgeOnce(n, due)
	} else {
		n.isLimited = r.judgeIncident(n, due)
	}
	r.results = append(r.results, n)
}

// termsOf returns the terms that a result says it was judged by, if it may be. "A later part of an incident is judged by
// the terms under which the incident began", so any but its own are those of an earlier beginning that was awarded something.
func (r *ledgerRun) termsOf(n ledgerResult, ruling contract.Ruling) *ledgerPiece {
	if !ruling.Notes(contract.EarlierTerms) {
		return n.own
	}
	for _, e := range r.results {
		if e.award > 0 && e.began < n.began && n.began-e.began <= ledgerWithin && e.own != nil && e.own.version == ruling.Terms {
			return e.own
		}
	}
	r.breaks(ledgerTermsRule, "no earlier part began under version %d", ruling.Terms+1)
	return n.own
}

func (r *ledgerRun) judgeOnce(n ledgerResult, due int64) {
	awarded := slices.ContainsFunc(r.results, func(e ledgerResult) bool { return e.award > 0 })
	paid := slices.ContainsFunc(r.results, func(e ledgerResult) bool { return e.paid > 0 })
	var left int64
	if n.piece != nil {
		left = n.piece.terms.Cover
	}
	switch {
	case n.award != due:
		r.breaks(ledgerTermsRule, "the award is %d by the documents", due)
	case paid && n.paid > 0:
		r.breaks(ledgerOnce, "it has paid twice")
	case n.paid > left:
		r.breaks(ledgerLimit, "only %d was left of the limit", left)
	case !awarded && n.paid != min(due, left):
		r.breaks(ledgerApart, "%d is due", min(due, left))
	}
}

func (r *ledgerRun) judgeIncident(n ledgerResult, due int64) (isLimited bool) {
	paid, highest := n.paid, map[int]int64{n.closure: n.award} // in all, and by closure
	var near []ledgerResult
	byAward := func(a, b ledgerResult) int { return int(a.award - b.award) }
	for _, e := range r.results {
		gap := (e.began - n.began).Abs()
		paid, highest[e.closure] = paid+e.paid, max(highest[e.closure], e.award)
		if e.began == n.began && e.hours == n.hours && n.paid > 0 && e.award == n.award && !e.isLimited {
			r.breaks(ledgerRepeat, "the very same finding was final before")
		}
		// A beginning within the tolerance of the hours is a close call, and one closure's reports differ by up to another tolerance.
		if e.award > 0 && gap <= ledgerWithin+2*ledgerTolerance {
			near = append(near, e)
		}
	}
	var awarded int64
	for _, award := range highest {
		awarded += award
	}
	if paid > awarded {
		r.breaks(ledgerHighest, "%d has been paid, and the highest awards come to %d", paid, awarded)
	}
	if n.award != due {
		r.breaks(ledgerTermsRule, "the award is %d by the documents", due)
	}
	if r.broken[ledgerTermsRule] != "" { // Whatever follows from wrong terms is the same fault.
		return false
	}
	if len(near) > 0 && (near[0].began-n.began).Abs() < ledgerWithin-ledgerTolerance && near[0].began < n.began && near[0].closure != n.closure &&
		!slices.ContainsFunc(r.results, func(e ledgerResult) bool { return e.award > 0 && e.closure != n.closure && e.began != near[0].began }) {
		if first := near[0].piece.terms.award(n.hours); first > max(n.award, slices.MaxFunc(near, byAward).award) {
			r.breaks(ledgerBegun, "it is part of the incident that began with c%d, under whose terms its award is %d", near[0].closure, first)
		}
	}
	r.addWays(n)
	owed, unlimited := ledgerOwed(r.ways, true), ledgerOwed(r.ways, false)
	if due := owed - (paid - n.paid); n.paid != due || n.paid > n.award {
		r.breaks(ledgerOneSum, "%d is owed in all, so %d is due", owed, due)
	}
	if limits := ledgerLimits(r.ways); paid > limits {
		r.breaks(ledgerLimit, "%d has been paid, and the periods' highest limits come to %d", paid, limits)
	}
	if len(near) == 0 && owed == unlimited && n.paid != n.award {
		r.breaks(ledgerApart, "no other closure is near, and %d is due", n.award)
	}
	return owed < unlimited
}

// ledgerShrink leaves out steps and details for as long as the history still breaks a rule, and returns its story.
func ledgerShrink(t testing.TB, h ledgerHistory, rule string) string {
	story := ledgerPlay(t, h)[rule]
	try := func(edit func(*ledgerHistory)) bool {
		simpler := h
		simpler.Steps = slices.Clone(h.Steps)
		edit(&simpler)
		if fmt.Sprint(simpler) == fmt.Sprint(h) {
			return false
		}
		told := ledgerPlay(t, simpler)[rule]
		if told != "" {
			h, story = simpler, told
		}
		return told != ""
	}
	for shrunk := true; shrunk; {
		shrunk = false
		for i := len(h.Steps) - 1; i >= 0; i-- {
			shrunk = try(func(h *ledgerHistory) { h.Steps = slices.Delete(h.Steps, i, i+1) }) || try(func(h *ledgerHistory) {
				if i+1 < len(h.Steps) { // keep the times of those that follow
					h.Steps[i+1].Wait += h.Steps[i].Wait
					h.Steps = slices.Delete(h.Steps, i, i+1)
				}
			}) || try(func(h *ledgerHistory) {
				if s := h.Steps[i]; s.Do == "claims" { // one by one, so that some can go
					var each []ledgerStep
					var numbers []int
					for _, earlier := range h.Steps[:i] {
						if earlier.Do == "closure" {
							numbers = append(numbers, earlier.Closure)
						}
					}
					for n, j := range rand.New(rand.NewPCG(uint64(s.Began), 2)).Perm(len(numbers)) {
						each = append(each, ledgerStep{Do: "claim", Closure: numbers[j], Wait: s.Wait * (1 - min(n, 1))})
					}
					h.Steps = slices.Replace(h.Steps, i, i+1, each...)
				}
			}) || shrunk
		}
	}
	try(func(h *ledgerHistory) { h.Waiting = 0 })
	try(func(h *ledgerHistory) { h.Until = 0 })
	try(func(h *ledgerHistory) { h.From = -500 })
	try(func(h *ledgerHistory) { h.Terms.Cover = 1000000 })
	for i := range h.Steps {
		try(func(h *ledgerHistory) { h.Steps[i].Hurry = false })
		try(func(h *ledgerHistory) { h.Steps[i].Terms = ledgerTerms{} })
	}
	return story
}

func TestLedgerModel(t *testing.T) {
	known.Long(t)
	broken := make([]map[string]string, *ledgerSeeds)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(broken); i = int(next.Add(1)) - 1 {
				broken[i] = ledgerPlay(t, ledgerRandomHistory(*ledgerFrom+i))
			}
		})
	}
	workers.Wait()
	for _, rule := range ledgerRules {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			var seeds []int
			for i := range broken {
				if broken[i][rule] != "" {
					seeds = append(seeds, *ledgerFrom+i)
				}
			}
			for _, seed := range seeds[:min(len(seeds), *ledgerShown)] {
				t.Logf("seed %d, shrunk:\n%s", seed, ledgerShrink(t, ledgerRandomHistory(seed), rule))
			}
			if len(seeds) > 0 {
				t.Errorf("%d of %d histories break this rule", len(seeds), len(broken))
			}
		})
	}
}
