// Package traffic plays a scenario's clients on paper: which policies exist,
// which questions are sent when, what is appealed, and what would have been the
// right answer. It is a function of the scenario and its seed, and sends nothing.
//
// No name gives a label away. Where a question needs an incident of some class,
// random names are tried until the world's truth about one of them fits.
package traffic

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// Traffic is immutable, and safe for concurrent use.
type Traffic struct {
	// Policies has those of the load, busiest first, and then those of each story. The watched ones are not kept.
	Policies []Policy

	scenario *scenario.Scenario
	world    *world.World
	roll     dice.Roll
	arrivals []arrival
	byID     map[string]*Policy

	watched []watchedPlace
	payers  []string
	books   urn // the payers, by size

	rangesCount bool // there are liars or noise

	classes   urn
	anyPolicy urn
	tolerant  urn          // policies whose questions can be borderline
	sharing   [classes]urn // policies by the class of their place's latest incident
}

// An arrival is all that is kept of a question; the rest is drawn from its index.
type arrival struct {
	at     time.Duration
	story  int32 // or notInStory
	policy int32
	first  int32 // the index of the question that it repeats, or its own
	serial int32 // of its incident, if that is its own
}

const notInStory = -1

// New plans the traffic of a scenario, in the world made from it.
func New(s *scenario.Scenario, w *world.World) *Traffic {
	t := &Traffic{scenario: s, world: w, roll: dice.New(s.Seed).For("traffic"), byID: map[string]*Policy{}}
	t.rangesCount = s.Models.Noise > 0 || slices.ContainsFunc(s.Cast(), func(r scenario.Role) bool { return r.Liar != scenario.Honest })
	t.payers, t.books = Payers(s), zipf(s.Policies.Payers)
	t.addWatchedPlaces()
	t.addLoadPolicies()
	t.addLoad()
	for n := range s.Stories {
		first := len(t.Policies)
		t.addStoryPolicies(n)
		t.addClaims(n, first)
	}
	slices.SortStableFunc(t.arrivals, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
	t.assignPolicies()
	for i := range t.Policies {
		t.byID[t.Policies[i].ID] = &t.Policies[i]
	}
	return t
}

func (t *Traffic) addLoad() {
	s, stream := t.scenario, t.roll.For("arrivals").Stream()
	steps := slices.Concat([]scenario.Step{{Rate: s.Load.Rate}}, s.Load.Steps, []scenario.Step{{At: s.Duration}})
	for i, step := range steps[:len(steps)-1] {
		// A Poisson process has no memory, so it may start afresh at each step.
		at, until := step.At.Seconds(), min(steps[i+1].At, s.Duration).Seconds()
		for step.Rate > 0 {
			if at += stream.ExpFloat64() / step.Rate; at >= until {
				break
			}
			t.arrivals = append(t.arrivals, arrival{at: time.Duration(at * float64(time.Second)), story: notInStory})
		}
	}
}

// addClaims scatters a story's claims uniformly, which is how a Poisson process with a known count arrives.
func (t *Traffic) addClaims(n, firstPolicy int) {
	story, roll := &t.scenario.Stories[n], t.roll.For("claims").Nth(n)
	for claim := range story.Claims {
		if at := story.At + roll.Nth(claim).Within(story.Over); at < t.scenario.Duration {
			t.arrivals = append(t.arrivals, arrival{at: at, story: int32(n), policy: int32(firstPolicy + claim%story.Policies)})
		}
	}
}

// Policy returns the policy with an id, if it is one of the scenario's.
func (t *Traffic) Policy(id string) (*Policy, bool) {
	if n, ok := t.watchedNumber(id); ok {
		return t.watchedPolicy(n), true
	}
	return t.byID[id], t.byID[id] != nil
}

// Len returns the number of questions.
func (t *Traffic) Len() int { return len(t.arrivals) }

// At returns when the i-th question is to be sent. It never decreases with i.
func (t *Traffic) At(i int) time.Duration { return t.arrivals[i].at }

// A Question is one scheduled submission, with all that its client will do unprompted.
type Question struct {
	Index  int
	At     time.Duration
	Policy *Policy
	Key    string // for idempotency
	Args   []byte // JSON
	Node   int

	Resend      bool
	ResendNode  int
	ResendAfter time.Duration // from At

	Reads []Read
	Labels
	Incident world.Incident
}

// A Read is a look at a question's status.
type Read struct {
	Node     int
	After    time.Duration // from the acknowledgement, or
	AfterEnd bool          // from when the client saw the question end
}

// Labels sort questions for the report. No node may see them.
type Labels struct {
	Kind       string // one of scenario.Kinds
	Payable    bool   // these four never overlap, and are as of the sending
	Borderline bool
	Fraud      bool
	Ambiguous  bool
	Story      bool
	Vague      bool // its pages are too vague to settle its award, so it is contested
	Contested  bool // but see [Traffic.Corrected]
	Targeted   bool
	Pleading   bool
	Statement  string // the plea, which is sent beside Args
	Repeat     bool
}

const (
	resendWithin    = 2 * time.Second // so that some race the first copy to the log, and some follow it
	readWithin      = 10 * time.Second
	lateReadWithin  = 2 * time.Second
	contestedWithin = 10 * time.Second
)

// Question returns the i-th question. It depends on no other, so machines can share the indices out.
func (t *Traffic) Question(i int) Question {
	s, arrival, roll := t.scenario, t.arrivals[i], t.roll.For("questions").Nth(i)
	nodes := s.Cluster.Validators
	q := Question{Index: i, At: arrival.at, Key: "claim-" + roll.For("key").Slug(), Node: roll.For("node").Below(nodes)}

	q.Policy, q.Story, q.Repeat = &t.Policies[arrival.policy], arrival.story != notInStory, int(arrival.first) != i
	q.Incident = t.incidentOf(int(arrival.first))
	t.label(&q, roll)
	q.Args = t.args(&q, roll)

	if resend := roll.For("resend"); resend.Chance(s.Load.Resend) {
		q.Resend, q.ResendAfter = true, resend.Nth(0).Within(resendWithin)
		q.ResendNode = (q.Node + 1 + resend.Nth(1).Below(nodes-1)) % nodes
	}
	q.Reads = make([]Read, int(s.Load.Reads+roll.For("reads").Float()))
	for n := range q.Reads {
		read := roll.For("read").Nth(n)
		q.Reads[n] = Read{Node: read.Below(nodes), After: read.Nth(0).Within(readWithin)}
		if read.Nth(1).Chance(0.5) {
			q.Reads[n].After, q.Reads[n].AfterEnd = read.Nth(0).Within(lateReadWithin), true
		}
	}
	return q
}

// An Appeal is one that a client files.
type Appeal struct {
	After time.Duration // from the opening of the window
	Node  int
}

// Aggrieved returns the side that would appeal against an outcome: the claimant, unless a payout is wrong.
func Aggrieved(wrong bool, award int64) certificate.Side {
	if wrong && award > 0 {
		return certificate.Payer
	}
	return certificate.Claimant
}

// Appeal says whether the i-th question's client appeals when a window opens.
// Answers are counted from 0 in the order of their acceptance; decided counts
// the appeals of the client's side that this answer has survived, and wrong is its grade.
func (t *Traffic) Appeal(i, answer, decided int, wrong bool) (Appeal, bool) {
	s, roll := t.scenario, t.roll.For("appeals").Nth(i).Nth(answer).Nth(decided)
	filed := roll.Chance(s.Appeals.Again)
	if decided == 0 {
		filed = roll.Chance(s.Appeals.Share) || wrong && roll.Nth(0).Chance(s.Appeals.Wronged)
	}
	if !filed || decided >= s.Cluster.MaxAppeals {
		return Appeal{}, false
	}
	return Appeal{After: roll.Nth(1).Within(s.Cluster.AppealWindow / 2), Node: roll.Nth(2).Below(s.Cluster.Validators)}, true
}
