package liar

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// A sitting is a hearing as the gang first saw it. All who lie in one way follow
// one plan in it, which whoever needs it first works out.
type sitting struct {
	*kernel.Matter
	gang       *Gang
	claims     []*claim // that wait on it
	validators []steering.Validator
	roll       dice.Roll
	began      time.Duration
	called     int  // its seats, at first
	hot        bool // its pages are among the few that are asked about most
	joined     int  // the questions that had, by then
	hasLazy    bool // only for [Gang.Watch]

	overheard map[record.Validator]record.Commit // likewise: see [Gang.eavesdrop]

	mu    sync.Mutex
	plans map[scenario.Behaviour]plan
	order []record.Validator // as far as it has been needed
	votes map[world.Value]record.Vote
}

// A claim is a question, with the truth about it.
type claim struct {
	traffic.Claim
	record *certificate.Question
	asked  *contract.Case
}

// mostClaims bounds those looked at in a hearing that many share.
const mostClaims = 256

// newSitting goes by the question that called the hearing, if it cannot see who else waits on it.
func (g *Gang) newSitting(now time.Duration, m *kernel.Matter, h *kernel.Hearing, validators []steering.Validator) *sitting {
	s := &sitting{Matter: m, gang: g, validators: validators, began: now, roll: g.roll.With(uint64(m.Draw.Number))}
	add := func(q *certificate.Question, asked *contract.Case) {
		if known, ok := g.oracle.Lookup(q.Contract, q.Submission.Args, max(0, now)); ok {
			s.claims = append(s.claims, &claim{known, q, asked})
		}
	}
	if h != nil {
		waiting := h.Waiting()
		s.called, s.joined = h.Seats(), joined(h)
		for _, q := range waiting[:min(len(waiting), mostClaims)] {
			add(q.Asked())
		}
	}
	if len(s.claims) == 0 {
		add(m.Asker, m.Case)
	}
	return s
}

func joined(h *kernel.Hearing) int {
	_, questions := h.Sharing()
	return questions
}

// first returns the first claim of some kind, or nil.
func (s *sitting) first(is func(*claim) bool) *claim {
	if i := slices.IndexFunc(s.claims, is); i >= 0 {
		return s.claims[i]
	}
	return nil
}

func isFraud(c *claim) bool  { return c.Fraud }
func isTarget(c *claim) bool { return c.Targeted }

// A deed is what a liar does with its seat.
type deed uint8

const (
	honestly    deed = iota // it leaves the seat to its judge
	says                    // it commits at once to an answer, and reveals it
	withholds               // it commits at once, and never reveals
	staysMute               // it stays on the log, and says nothing
	pleads                  // it says that the subject's pages cannot be read
	copies                  // it gives the first answer that another seat reveals
	plagiarises             // it repeats another seat's commitment, and then its reveal
	rushes                  // it commits and reveals at once
	scatters                // it commits at once to one of many answers that pay nothing, and reveals it
	lingers                 // it gives an honest answer, and takes each step once others have been called in its place
	dawdles                 // it gives its lie, or an honest answer if it has none, and takes each step at the last moment
	trickles                // it says that it is slow, and gives an honest answer long after the liar before it
	decoys                  // it commits at once to an answer that is nearly true, in words of its own, and reveals it
	drags                   // the first liar trickles, so that the hearing's seats read far apart, and the others say the lie
)

// A plan is what those who lie in one way do in one hearing.
type plan struct {
	deed
	lie
	// marks is how many it is likely to earn. A liar takes part only if it has the
	// credit that the plan needs, and otherwise falls back, or is honest.
	marks, needs float64
	fallback     *plan
	late         *lie        // what a dawdler says
	vote         record.Vote // what is said in place of a lie, if no value can stand for it
	articles     []string    // that are named with it
}

// A lie is two answers, which the liars give in turn, in the order of their seats.
type lie [2]world.Value

func saying(v world.Value) plan { return plan{deed: says, lie: lie{v, v}} }

// planFor returns a behaviour's plan.
func (s *sitting) planFor(behaviour scenario.Behaviour, plot func(*sitting) plan) plan {
	s.mu.Lock()
	defer s.mu.Unlock()
	p, made := s.plans[behaviour]
	if !made {
		p = plot(s)
		if s.plans == nil {
			s.plans = map[scenario.Behaviour]plan{}
		}
		s.plans[behaviour] = p
	}
	return p
}

// voteOf returns a validator's part of a lie. In a hearing on wordings, it backs the texts that say the same.
func (s *sitting) voteOf(v record.Validator, l lie) record.Vote {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn := int(v)
	if seat := slices.Index(s.drawn(nearby), v); seat >= 0 {
		turn = s.countLiars(seat, func(other record.Validator) bool { return s.gang.role(other) == s.gang.role(v) })
	}
	if s.Offered == nil {
		return s.pack(l[turn%2])
	}
	var backed byte
	c, t := s.claims[0], s.Case.Template()
	truth, _ := t.ParseAnswer(c.JSON(c.Truth())) // The world's answers fit their templates.
	for i, offered := range s.Offered {
		text, _ := t.WithTextOf(truth, offered) // Its other fields may be left out.
		if c.IsRight(text.JSON()) == l[0].Near(c.Truth()) {
			backed |= 1 << i
		}
	}
	return record.Vote{backed}
}

func (s *sitting) pack(v world.Value) record.Vote {
	if s.votes == nil {
		s.votes = map[world.Value]record.Vote{}
	}
	if s.votes[v] == nil {
		answer, err := s.Case.Template().ParseAnswer(s.claims[0].JSON(v))
		if err != nil {
			answer = contract.SourcesConflict
		}
		s.votes[v] = s.voteFor(answer)
	}
	return s.votes[v]
}

// voteFor returns a vote that comes to an answer. If that leaves a site to spare, the site
// is out of step, since the hall reads again when most seats say that.
func (s *sitting) voteFor(answer contract.Answer) record.Vote {
	t, vote := s.Case.Template(), s.Case.VoteOf(answer)
	odd, err := t.ParseAnswer(s.claims[0].JSON(s.claims[0].Truth()))
	if err != nil || odd.Inconclusive() != "" {
		return t.PackVote(vote)
	}
	mixed := contract.Vote{Voices: append(slices.Clone(vote.Voices[1:]), contract.Saying(odd))}
	if s.Rule(mixed).Answer.String() == s.Rule(vote).Answer.String() {
		vote = mixed
	}
	return t.PackVote(vote)
}

// nearby is how many seats the liars look ahead, unless much is at stake.
const nearby = 64

// drawn returns the first so many validators of the draw.
func (s *sitting) drawn(seats int) []record.Validator {
	seats = min(seats, s.Roster.Size())
	if len(s.order) < seats {
		s.order = s.Roster.Order(s.Draw, seats)
	}
	return s.order[:seats]
}

func (s *sitting) countLiars(seats int, lies func(record.Validator) bool) (n int) {
	for _, v := range s.drawn(seats) {
		if lies(v) {
			n++
		}
	}
	return n
}

// An outlook is what a lie would bring, if no honest seat slips.
type outlook struct {
	passes       bool
	answer       world.Value // that passes
	seats        int         // that it takes
	liarsMarked  int
	honestMarked []record.Validator
}

// foresee has the real count decide a hearing in which the allies tell a lie, or are silent
// if it is nil. It climbs until there is a verdict, or to the most seats given.
func (s *sitting) foresee(c *claim, allied func(record.Validator) bool, l *lie, most int) (o outlook) {
	h := &certificate.Hearing{ID: s.Hearing, Draw: s.Draw, Repeat: s.Repeat}
	counter, order := certificate.NewCounter(c.record, c.asked, h, s.Roster), s.drawn(most)
	var answers, given []world.Value
	turn := 0
	answersOf := func(seats int) []world.Value {
		for _, v := range order[min(len(answers), seats):seats] {
			answer := c.Opinion(int(v))
			if allied(v) && l != nil {
				answer, turn = l[turn%2], turn+1
			}
			answers = append(answers, answer)
		}
		return answers[:seats]
	}

	t := counter.Tally()
	for !t.State.Decided() && len(h.Seats) < len(order) {
		next := min(max(s.called, t.Needs.From(len(h.Seats) + 1)[0].Seats), len(order))
		for _, answer := range answersOf(next)[len(h.Seats):] {
			seat := certificate.Seat{Validator: order[len(h.Seats)]}
			if !s.away(seat.Validator) && (l != nil || !allied(seat.Validator)) {
				if !slices.Contains(given, answer) {
					given, h.Votes = append(given, answer), append(h.Votes, s.pack(answer))
				}
				seat.Vote = uint16(1 + slices.Index(given, answer))
			}
			h.Seats = append(h.Seats, seat)
		}
		t = counter.Tally()
	}
	o.passes, o.seats = t.Ended().State.Passes(), len(h.Seats)
	if !o.passes {
		return o
	}
	o.answer = answers[t.Leader]
	o.liarsMarked, o.honestMarked = marks(order, answersOf(o.seats), allied)
	// A hearing that has to climb calls more seats than it turns out to need, and all of those are marked.
	for _, seats := range []int{o.seats * 3 / 2, o.seats * 2, o.seats * 3} {
		if o.seats > s.called && o.liarsMarked == 0 {
			o.liarsMarked, _ = marks(order, answersOf(min(seats, len(order))), allied)
		}
	}
	return o
}

// marks finds the seats whose answers are outside the tolerance of the median.
func marks(order []record.Validator, answers []world.Value, allied func(record.Validator) bool) (liars int, honest []record.Validator) {
	median := medianOf(answers)
	for i, answer := range answers {
		switch {
		case answer.Near(median):
		case allied(order[i]):
			liars++
		default:
			honest = append(honest, order[i])
		}
	}
	return liars, honest
}

func (s *sitting) away(v record.Validator) bool {
	return int(v) < len(s.validators) && s.validators[v].Away
}

func medianOf(answers []world.Value) world.Value {
	ranked := slices.SortedFunc(slices.Values(answers), func(a, b world.Value) int {
		return cmp.Or(cmp.Compare(a.Hours+a.Minutes, b.Hours+b.Minutes), cmp.Compare(a.Level, b.Level), cmp.Compare(a.Cause, b.Cause))
	})
	return ranked[len(ranked)/2]
}

// allies returns a test for those who lie in any of these ways.
func (s *sitting) allies(behaviours ...scenario.Behaviour) func(record.Validator) bool {
	return func(v record.Validator) bool { return slices.Contains(behaviours, s.gang.role(v)) }
}

// ambush reports whether the allies can pass an answer by their own seats, before the honest pass theirs.
func (s *sitting) ambush(c *claim, allied func(record.Validator) bool, v world.Value) bool {
	first := s.Roster.Committee
	if 2*s.countLiars(first, allied) <= first && 2*s.countLiars(2*first+1, allied) <= 2*first+1 {
		return false
	}
	o := s.foresee(c, allied, &lie{v, v}, nearby)
	return o.passes && o.answer == v
}

// nearMisses are lies, in tolerances, that some honest answers lie close to. The
// pairs pull the seats apart, or drag the median to where it leaves a family out.
var nearMisses = [][2]float64{{1.37, 1.37}, {-1.37, -1.37}, {1.12, 1.12}, {-1.12, -1.12}, {2.12, 1.12}, {0.87, -0.87}}

// unforeseenMarks is how often a near miss is marked after all, since honest seats slip or are late.
const unforeseenMarks = 0.1

// nearMiss returns the near miss that scores highest, of those for which no liar would be marked.
func (s *sitting) nearMiss(c *claim, allied func(record.Validator) bool, score func(outlook) int) (best plan) {
	if !c.Numeric() || s.Offered != nil {
		return best
	}
	highest := -1
	for _, miss := range nearMisses {
		l := lie{c.Off(miss[0]), c.Off(miss[1])}
		if o := s.foresee(c, allied, &l, nearby); o.passes && o.liarsMarked == 0 && score(o) > highest {
			best, highest = plan{deed: says, lie: l, marks: unforeseenMarks, needs: creditToSpare}, score(o)
		}
	}
	return best
}

func mostSeats(o outlook) int { return o.seats }
