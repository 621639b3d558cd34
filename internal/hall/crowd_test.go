package hall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A choice is what a validator does about a duty. The zero choice is silence.
type choice struct {
	answer   string // to propose, or to give with a dissent
	vote     record.Vote
	withhold bool // it commits, and never reveals
	unable   record.Trouble
}

// A mind makes the choices of all validators.
type mind func(hall.Duty) choice

// reads is the choice of an honest validator that has read so many hours.
func reads(d hall.Duty, n float64) choice {
	c := choice{answer: hours(n), vote: record.Agree}
	if d.Proposal != nil {
		own := must(d.Case.Template().ParseAnswer([]byte(c.answer)))
		if comparison, err := d.Case.Compare(d.Proposal.Parsed(), own); err != nil || comparison.Differs != "" {
			c.vote = record.Differs
		}
	}
	return c
}

// A crowd is a stage on which validators do their duties unprompted, in the
// very next block.
type crowd struct {
	*stage
	mind    mind
	random  *rand.Rand
	secrets map[secret]record.Reveal
}

func newCrowd(s *stage) *crowd {
	c := &crowd{stage: s, random: rand.New(rand.NewPCG(1, 2)), secrets: make(map[secret]record.Reveal)}
	s.create("kessa", 1<<40, nil)
	s.onBlock = func(effects hall.Effects) { c.work(effects.Duties) }
	return c
}

// crowdOf returns a crowd of so many validators, under the rules that [configFor] names.
func crowdOf(t *testing.T, rules string, validators int) *crowd {
	return newCrowd(newStage(t, configFor(t, rules, validators)))
}

// lies picks out the most liars that the network tolerates.
func (c *crowd) lies(v record.Validator) bool {
	return v%3 == 0 && int(v/3) < ballot.Liars(len(c.cfg.Members))
}

// oneIn is true by chance.
func (c *crowd) oneIn(n int) bool { return c.random.IntN(n) == 0 }

func (c *crowd) work(duties []hall.Duty) {
	for _, d := range duties {
		key := secret{d.Ballot, d.To}
		switch d.Kind {
		case hall.Lead:
			if answer := c.mind(d).answer; answer != "" {
				c.propose(d.To, d.Ballot, answer)
			}
		case hall.Sit:
			c.sit(d, c.mind(d))
		case hall.Reveal:
			if r, ok := c.secrets[key]; ok {
				c.reveal(d.To, r)
			}
		}
	}
}

func (c *crowd) sit(d hall.Duty, choice choice) {
	if choice.unable != 0 {
		c.say(d.To, record.Records{Unables: []record.Unable{{Ballot: d.Ballot, Trouble: choice.unable}}})
	}
	if d.Proposal == nil || choice.vote == 0 {
		return
	}
	r := record.Reveal{Ballot: d.Ballot, Vote: choice.vote}
	if r.Vote.Dissents() {
		r.Dissent = &record.Dissent{Field: "hours", Answer: []byte(choice.answer)}
	}
	if !choice.withhold {
		c.secrets[secret{d.Ballot, d.To}] = r
	}
	c.commit(d.To, d.Ballot, record.CommitmentFor(d.Ballot, d.Proposal.Digest(), d.To, r.Vote, r.Salt))
}

// claim asks so many questions in each of so many blocks, all about different places.
func (c *crowd) claim(contract string, blocks, each int) {
	for range blocks {
		for i := range each {
			key := fmt.Sprintf("q%d-%d", c.hall.Now().Height, i)
			c.ask(key, contract, fmt.Sprintf(`{"place":%q}`, key))
		}
		c.step()
	}
}

// decide asks one question, and runs until it is no longer pending.
func (c *crowd) decide(key string) *hall.Question {
	c.ask(key, "kessa", "{}")
	c.step()
	q := c.question(key)
	for q.Status == hall.Pending {
		c.step()
	}
	return q
}

// holdDuties makes the validators wait. They do what has piled up at each call of work.
func (c *crowd) holdDuties() (work func()) {
	var duties []hall.Duty
	c.onBlock = func(effects hall.Effects) { duties = append(duties, effects.Duties...) }
	return func() {
		c.work(duties)
		duties = nil
	}
}

// appealEverything has the insurer appeal whenever a window is open.
func (c *crowd) appealEverything() {
	c.onBlock = func(effects hall.Effects) {
		c.work(effects.Duties)
		for _, q := range effects.Changed {
			if lastRound(q).Window != nil {
				c.request(appealOf("insurer", c.now.String(), q.ID))
			}
		}
	}
}

// finish runs until every question has ended.
func (c *crowd) finish() {
	c.t.Helper()
	for limit := c.now.Add(time.Hour); c.hall.Open() > 0; c.step() {
		if c.now.After(limit) {
			c.t.Fatalf("%d questions are still open after an hour", c.hall.Open())
		}
	}
}

func (c *crowd) count(holds func(*hall.Question) bool) (n int) {
	for _, q := range c.questions {
		if holds(q) {
			n++
		}
	}
	return n
}

func paid(q *hall.Question) bool { return q.Paid > 0 }

func overturned(q *hall.Question) bool {
	return slices.ContainsFunc(q.Rounds, func(r *hall.Round) bool { return r.End == hall.Overturned })
}

// expectPaid fails unless exactly so many of the questions were paid.
func (c *crowd) expectPaid(want int) {
	c.t.Helper()
	if got := c.count(paid); got != want {
		reasons := make(map[string]int)
		for _, q := range c.questions {
			reasons[q.Status.String()+" "+q.Reason]++
		}
		c.t.Errorf("%d claims were paid, want %d; they ended %v", got, want, reasons)
	}
}

func seatsOf(b *hall.Ballot) (seats []record.Validator) {
	for _, seat := range b.Seats {
		seats = append(seats, seat.Validator)
	}
	return seats
}
