package hall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// FuzzSteering has validators change their conduct at random, among questions, appeals, halts and epochs, and then
// all turn honest. The stage checks each certificate, and until then a restored twin. Every question must end.
func FuzzSteering(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCrowd(t, oneOf(random, 4, 7, 10, 16), func(cfg *hall.Config) {
			cfg.Patience, cfg.MaxAge = oneOf(random, 20*time.Second, time.Hour), oneOf(random, 0, 10*time.Second)
			cfg.AppealWindow = oneOf(random, 5*time.Second, time.Minute)
		})
		c.random, c.alone = random, false
		c.turnHonest()
		for range 100 {
			c.surprise()
			c.block()
		}
		c.turnHonest()
		c.alone = true
		c.finish()
	})
}

func oneOf[T any](random *rand.Rand, from ...T) T { return from[random.IntN(len(from))] }

func withCause(hours int, cause string) string {
	return fmt.Sprintf(`{"hours": %d, "cause": %q}`, hours, cause)
}

func (c *crowd) turnHonest() {
	for v := range c.down {
		c.behave(record.Validator(v), conduct{answer: withCause(53, "gale")})
	}
}

func (c *crowd) surprise() {
	v := record.Validator(c.random.IntN(len(c.down)))
	switch roll := c.random.IntN(100); {
	case roll < 20:
		c.ask(oneOf(c.random, "over-48", "over-60", "in-order", "worded", "once-48"), oneOf(c.random, "gale", "strike"))
	case roll < 50 && len(c.asked) > 0:
		c.appeal(oneOf(c.random, c.asked...), oneOf(c.random, certificate.Sides[:]...))
	case roll < 65:
		c.behave(v, conduct{answer: oneOf(c.random, "down", "silent", "withhold", "junk", "no-model", "no-pages", "swamped", "nothing")})
	case roll < 90:
		c.behave(v, conduct{answer: withCause(oneOf(c.random, 53, 53, 53, 31, 49), oneOf(c.random, "gale", "strike")), mixed: roll%4 == 0})
	case roll < 93:
		c.now = c.now.Add(time.Hour)
	case roll < 96:
		c.replace(v)
	}
}

// replace begins an epoch in which a validator has left, or has new keys.
func (c *crowd) replace(v record.Validator) {
	next := c.hall.Config()
	next.Members = slices.Clone(next.Members)
	switch {
	case next.Members[v].Gone:
	case next.Size() > 4 && c.random.IntN(2) == 0:
		next.Members[v].Gone = true
		c.change = &hall.Change{Config: next}
	default:
		c.change = &hall.Change{Config: next, NewKeys: []record.Validator{v}}
	}
}
