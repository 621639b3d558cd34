package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// In these tests a pile of questions can all go on at once, on a log that makes ten blocks a second. Work is
// counted by its price, against the hall's clock. The template of [hoard] is costly, so that a small pile is seconds of work.

const (
	quickBlock = 100 * time.Millisecond
	pileWork   = 3 * time.Second

	// What the documents allow: a burst, and then a share of the time.
	pileBurst, pileShare = 300 * time.Millisecond, 0.7
)

// A pile is a stage with the costly contract "hoard", and a neighbour who has the plain contract "own".
type pile struct {
	*stage
	price time.Duration // of one costly question
	size  int           // how many of those make pileWork
}

func newPile(t *testing.T, more string) pile {
	s := hoardHeldBy(t, hall.DefaultConfig(make([]hall.Member, 4)), more, nil)
	s.pages = map[string]string{}
	s.mind = func(d kernel.Duty) conduct { return conduct{answer: s.page(d)} }
	ledgerOwnPolicy(s, "")
	price := s.hall.Case(s.hall.Record(s.must("payer", record.Ask, "hoard", `{"incident":"head"}`))).Template().Work.Question
	return pile{s, price, int(pileWork / price)}
}

func (s *stage) quickBlock() hall.Effects {
	s.now = s.now.Add(quickBlock - blockTime)
	return s.block()
}

// quicken lets the hall learn that blocks are quick. A slow log's blocks may each do more.
func (s *stage) quicken() {
	for range 20 {
		s.quickBlock()
	}
}

// fill asks a pile's worth on one incident, as fast as the ration for asking allows.
func (p pile) fill(incident string) {
	p.t.Helper()
	for range 10 {
		for range p.size/10 + 1 {
			p.request(p.sign("payer", record.Ask, "hoard", fmt.Sprintf(`{"incident":%q}`, incident)))
		}
		p.mustTake()
	}
}

func (p pile) head() record.QuestionID {
	for q := range p.hall.OnDocket("hoard") {
		return q.ID
	}
	panic("the docket is empty")
}

// A measure counts the questions of one kind of work in a block.
type measure func(hall.Effects) int

func endedOfPayer(effects hall.Effects) (n int) {
	for _, q := range effects.Ended {
		if q.Owner == "payer" {
			n++
		}
	}
	return n
}

func noticesOfPayer(kind kernel.NoticeKind) measure {
	return func(effects hall.Effects) (n int) {
		for _, notice := range effects.Notices {
			if notice.Kind == kind && notice.Question.Owner == "payer" {
				n++
			}
		}
		return n
	}
}

// letOut runs until a pile's worth of some work is done, and holds every stretch of blocks to the throttle, but for some slack.
// The neighbour asks in each block, and its answers must be final as their windows end. One block in 20 is also given to a restored hall.
func (p pile) letOut(done measure, slack time.Duration) {
	p.t.Helper()
	var ahead time.Duration // of the share, in the worst stretch that ends with this block
	total, blocks, busy := 0, 0, 0
	for ; total < p.size && blocks < 3000; blocks++ {
		p.request(p.sign("claimant", record.Ask, "own", `{"incident":"storm"}`))
		before := p.hall.Now().Clock
		p.alone = total == 0 || blocks%20 > 0
		effects := p.quickBlock()
		n := done(effects)
		total, busy = total+n, busy+min(total, 1)
		ahead = max(ahead-time.Duration(pileShare*float64(effects.Now.Clock-before)), 0) + time.Duration(n)*p.price
		if ahead > pileBurst+slack+2*p.price {
			p.t.Fatalf("with %d of %d done, %d of them in this block, the work is %v ahead of its share of the time", total, p.size, n, ahead)
		}
		p.wantNeighbourServed(effects)
	}
	if took := time.Duration(busy) * quickBlock; total < p.size || took > 5*pileWork {
		p.t.Errorf("%d of %d were done, in %v", total, p.size, took)
	}
	p.alone = true
}

func (p pile) wantNeighbourServed(effects hall.Effects) {
	p.t.Helper()
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			p.t.Fatalf("a request got %v", reply.Refusal)
		}
	}
	for q := range p.hall.OnDocket("own") {
		if late := effects.Now.Clock - q.Accepted.Clock - q.Limits.Window; q.Status == certificate.Accepted && late > 2*quickBlock {
			p.t.Fatalf("the neighbour's answer is still open %v after its window", late)
		}
		return
	}
}

func (p pile) wantAllFinal() {
	p.t.Helper()
	for i := 0; i < 1000 && p.hall.Open() > 0; i++ {
		p.block()
	}
	if p.hall.Open() > 0 || len(p.final) != len(p.ended) {
		p.t.Errorf("%d are open, and %d of the %d that ended are final", p.hall.Open(), len(p.final), len(p.ended))
	}
}

// behindAnAppeal returns a pile whose windows have all passed. The appeal at its head goes on once the page "head" is back.
func behindAnAppeal(t *testing.T) pile {
	p := newPile(t, "")
	p.pass(3 * time.Second)
	p.pages["head"] = "no-pages"
	p.must("payer", record.Appeal, p.head().String(), "")
	p.fill("behind")
	p.pass(10 * time.Second)
	return p
}

func TestAPileBehindAnAppealIsLetOutAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := behindAnAppeal(t)
	delete(p.pages, "head")
	p.letOut(endedOfPayer, 0)
	p.wantAllFinal()
}

// The validators are far slower than the prices suppose, so the log goes on and no seal comes.
func TestAPileWaitsForTheSeals(t *testing.T) {
	t.Parallel()
	p := behindAnAppeal(t)
	delete(p.pages, "head")
	ended := 0
	for i := 0; i < 3000 && ended == 0; i++ {
		ended = endedOfPayer(p.quickBlock())
	}
	p.tamper = func(block *hall.Block) { block.Seals = nil }
	for range 30 {
		ended += endedOfPayer(p.quickBlock())
	}
	if work := time.Duration(ended) * p.price; ended == 0 || work > 400*time.Millisecond+p.price {
		t.Errorf("%d ended ahead of the seals, which is %v of work", ended, work)
	}
}

// Each validator takes eight times the price. A node refuses its clients once it is 12 blocks behind the log.
func TestSlowValidatorsKeepUpWithTheLogWhileAPileIsLetOut(t *testing.T) {
	t.Parallel()
	const slowness, settlingIn = 8, 50
	p := behindAnAppeal(t)
	delete(p.pages, "head")
	var unsealed []hall.Seal
	applied := map[uint64]time.Time{} // when the validators have done a block's work
	p.tamper = func(block *hall.Block) {
		unsealed, block.Seals = append(unsealed, block.Seals...), nil
		for len(unsealed) > 0 && !applied[unsealed[0].Height].After(block.Time) {
			block.Seals, unsealed = append(block.Seals, unsealed[0]), unsealed[1:]
		}
	}
	var free time.Time
	for i, busy := 0, 0; i < 3000 && p.hall.Open() > 0; i++ {
		effects := p.quickBlock()
		if free.Before(p.now) {
			free = p.now
		}
		free = free.Add(slowness * p.price * time.Duration(endedOfPayer(effects)))
		applied[effects.Now.Height], busy = free, busy+min(len(p.ended), 1)
		if behind := free.Sub(p.now) / quickBlock; busy > settlingIn && behind >= 12 {
			t.Fatalf("%d blocks into the release, the validators are %d behind", busy, int(behind))
		}
	}
	p.wantAllFinal()
}

func TestAPileBehindAnUnansweredQuestionIsAcceptedAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := newPile(t, "order: submission\nappeal_window: 1m")
	p.pages["head"] = "no-pages"
	p.fill("behind")
	p.pass(5 * time.Second)
	delete(p.pages, "head")
	p.letOut(noticesOfPayer(kernel.Accepted), p.price)
	p.wantAllFinal()
}

func TestAPileInQuarantineIsLetOutAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := newPile(t, "appeal_window: 30s")
	p.fill("behind")
	p.pass(5 * time.Second)
	p.order(record.Quarantine, "hoard")
	p.pass(time.Minute)
	if len(p.ended) > 0 {
		t.Fatalf("%d ended in quarantine", len(p.ended))
	}
	p.quicken()
	p.order(record.Release, "hoard")
	p.size -= len(p.ended) // in the block of the release
	p.letOut(endedOfPayer, 0)
	p.wantAllFinal()
}

// carried returns a pile that an upgrade has carried over, each question on a policy of its own.
func carried(t *testing.T, asAccepted bool) pile {
	p := newPile(t, "")
	p.pass(10 * time.Second)
	p.quicken()
	p.unverified = true
	is := p.hall.Now()
	now := stream.Moment{Height: is.Height, Clock: is.Clock, Unix: is.Unix}
	for i := range p.size {
		id := fmt.Sprint("old-", i)
		policy := &stream.Policy{ID: id, Template: "hoard", Owner: "payer", Questions: 1, History: []stream.Revision{oldRevision(record.Create, 0, endless, `{"threshold":1}`, "{}")}}
		q := &stream.Question{
			ID: record.QuestionFor("payer", id), Contract: id, Owner: "payer", Version: 1, Status: "pending", Asked: now,
			Submission: record.Submission{App: "payer", Key: id, Args: []byte("{}")}, Limits: stream.Limits{Window: 25 * time.Second, Appeals: 2, Patience: time.Hour},
		}
		if asAccepted {
			q.Rounds = []stream.Round{{Hearing: stream.Hearing{Count: stream.Count{Verdict: "passed", Sure: true}}, Decided: now, Answer: []byte(`{"hours":53}`), Ruling: stream.Ruling{Award: 100}}}
			q.Status, q.Position, q.Standing, q.Sure, q.Accepted, q.Since, q.Windows, policy.Positions = "accepted", 1, 1, true, now, now, [2]stream.Moment{now, now}, 1
		}
		removal{p.stage}.carry(policy, q)
	}
	p.unsealed = append(p.unsealed, is.Height)
	return p
}

func TestAnUpgradesFreshWindowsEndAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := carried(t, true)
	p.letOut(endedOfPayer, 0)
	p.wantAllFinal()
}

// woken measures how many of the payer's questions have come into memory. Those that leave it in the same block have been accepted.
func (p pile) woken() measure {
	seen := map[record.QuestionID]bool{}
	return func(effects hall.Effects) int {
		before := len(seen)
		for q := range p.hall.InMemory {
			if q.Owner == "payer" && q.Status == certificate.Pending {
				seen[q.ID] = true
			}
		}
		for _, notice := range effects.Notices {
			if notice.Kind == kernel.Accepted && notice.Question.Owner == "payer" {
				seen[notice.Question.ID] = true
			}
		}
		return len(seen) - before
	}
}

func TestTheHearingsThatAnUpgradeBrokeOffAreCalledAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := carried(t, false)
	p.letOut(p.woken(), 0)
	p.wantAllFinal()
}

// A ticket is not divided, and holds up to 120 ms of work.
func TestParkedClaimsWakeAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := newPile(t, "")
	p.pass(10 * time.Second)
	p.pages["parked"] = "no-pages"
	p.fill("parked")
	p.order(record.Quarantine, "hoard")
	p.pass(time.Minute)
	if parked := p.hall.Census().Parked; parked < p.size {
		t.Fatalf("%d of %d are parked", parked, p.size)
	}
	delete(p.pages, "parked")
	p.quicken()
	p.order(record.Release, "hoard")
	woken := p.woken()
	p.size -= woken(hall.Effects{}) // in the block of the release
	p.letOut(woken, 120*time.Millisecond)
	p.wantAllFinal()
}

// The head is overturned, and all behind it are its twins. They share one window after their reviews.
func TestTheSweepAfterAVerdictReviewsAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := newPile(t, "appeal_window: 1m")
	p.fill("head")
	p.pass(5 * time.Second)
	p.pages["head"] = `{"hours":0}`
	p.must("payer", record.Appeal, p.head().String(), "")
	p.letOut(noticesOfPayer(kernel.Appealed), 0)
	p.wantAllFinal()
	if paid := p.paidOn("hoard"); paid > 0 {
		t.Errorf("the twins were paid %d", paid)
	}
}

func TestASweepOfABookIsAskedAndEndedAtABoundedRate(t *testing.T) {
	t.Parallel()
	p := newPile(t, "appeal_window: 30s")
	policies := make([]string, p.size)
	for i := range policies {
		policies[i] = fmt.Sprintf(`{"id":"p%d","params":{"threshold":1}}`, i)
	}
	p.must("payer", record.Create, "hoard", "["+strings.Join(policies, ",")+"]")
	p.pass(time.Minute)
	p.must("payer", record.AskAll, "hoard", `{"incident":"all"}`)
	p.letOut(p.woken(), 0)
	p.letOut(endedOfPayer, 0)
	p.wantAllFinal()
}

func TestOrdinaryLoadIsNotThrottled(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		each, blocks int
		window       string
	}{
		"a long window ends, long after 5,000 a second were asked": {500, 15, "25s"},
		"10,000 a second go on being asked":                        {1000, 15, "200ms"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLedgerHall(t, 4)
			s.unverified = true
			ledgerOwnPolicy(s, "appeal_window: "+c.window)
			for i := 0; i < 1000 && (i < c.blocks || s.hall.Open() > 0); i++ {
				for j := 0; j < c.each && i < c.blocks; j++ {
					s.request(s.sign("claimant", record.Ask, "own", `{"incident":"storm"}`))
				}
				s.quickBlock()
			}
			var latest time.Duration
			for _, q := range s.final {
				latest = max(latest, q.Ended.Clock-q.Accepted.Clock-q.Limits.Window)
			}
			if len(s.final) != c.each*c.blocks || latest > 3*quickBlock {
				t.Errorf("%d are final, and one was %v after its window", len(s.final), latest)
			}
		})
	}
}
