package hall_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A crowd is a stage for many claims, on which the first third of the validators may lie.
type crowd struct {
	*stage
	random *rand.Rand
	asked  []record.QuestionID
}

func newCrowd(t testing.TB, validators int, settings ...func(*hall.Config)) *crowd {
	cfg := hall.DefaultConfig(make([]hall.Member, validators))
	for _, set := range settings {
		set(&cfg)
	}
	c := &crowd{stage: newStage(t, cfg), random: rand.New(rand.NewPCG(1, 0))}
	c.alone = true
	return c
}

// noBench lets the liars keep their full strength throughout.
func noBench(cfg *hall.Config) { cfg.Steering.BenchShare = 0 }

func reads(hours float64) conduct { return conduct{answer: fmt.Sprintf(`{"hours": %v}`, hours)} }

func (c *crowd) lies(v record.Validator) bool { return int(v) < ballot.Liars(len(c.down)) }

// divide gives the liars one conduct, and the others another.
func (c *crowd) divide(liar, honest conduct) {
	c.mind = func(d kernel.Duty) conduct {
		if c.lies(d.To) {
			return liar
		}
		return honest
	}
}

func (c *crowd) ask(contract, incident string) record.QuestionID {
	key := fmt.Sprint("q", len(c.asked))
	c.request(record.Request{Kind: record.Ask, App: "payer", Key: key, Subject: contract, Body: fmt.Appendf(nil, `{"incident": %q}`, incident)})
	c.asked = append(c.asked, record.QuestionFor("payer", key))
	return c.asked[len(c.asked)-1]
}

// claim asks so many questions in each of so many blocks, each on an incident of its own.
func (c *crowd) claim(blocks, each int) {
	for range blocks {
		for range each {
			c.ask("over-48", fmt.Sprint("i", len(c.asked)))
		}
		c.block()
	}
}

// accept runs one claim until it has an answer.
func (c *crowd) accept() record.QuestionID {
	c.claim(1, 1)
	id := c.asked[len(c.asked)-1]
	for c.hall.Record(id).Status == certificate.Pending {
		c.block()
	}
	return id
}

func (c *crowd) appeal(id record.QuestionID, side certificate.Side) {
	c.request(record.Request{Kind: record.Appeal, App: side.String(), Key: fmt.Sprint(id, c.hall.Now().Height), Subject: id.String()})
}

func (c *crowd) run(d time.Duration) {
	for range d / blockTime {
		c.block()
	}
}

func (c *crowd) finish() {
	c.t.Helper()
	limit := c.hall.Now().Clock + 10*time.Minute
	for c.block(); c.hall.Open() > 0; c.block() {
		if c.hall.Now().Clock > limit {
			c.t.Fatalf("%d questions never ended", c.hall.Open())
		}
	}
}

func (c *crowd) count(holds func(*certificate.Question) bool) (n int) {
	for _, q := range c.ended {
		if holds(q) {
			n++
		}
	}
	return n
}

func paid(q *certificate.Question) bool { return q.Paid > 0 }

func (c *crowd) expectPaid(want int) {
	c.t.Helper()
	c.finish()
	if got := c.count(paid); got != want {
		c.t.Errorf("%d of %d claims were paid, want %d", got, len(c.asked), want)
	}
}

func (c *crowd) benched() (validators []int) {
	for v, seen := range c.hall.Validators() {
		if seen.Benched {
			validators = append(validators, v)
		}
	}
	return validators
}
