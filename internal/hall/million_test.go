//go:build !race

package hall_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

var frauds = flag.Int("frauds", fraudsPerHall, "how many fraudulent claims each case of TestManyFrauds makes")

const fraudsPerHall = 1000

// TestManyFrauds measures promise 6, with 133 liars among 400 validators. Each
// claim is granted a first committee that is all on its side, so each reaches an
// audit. From then on the liars endorse every false proposal and oppose every
// true one, to win another leader, and the honest are fooled one time in twenty.
//
//	go test ./internal/hall -run ManyFrauds -frauds 1000000 -v -timeout 0
func TestManyFrauds(t *testing.T) {
	t.Parallel()
	for _, rules := range []string{"ladder", "no-bench"} {
		for _, risk := range []float64{1e-9, 0.01} {
			t.Run(fmt.Sprint(rules, "/", risk), func(t *testing.T) {
				got := defraud(t, rules, risk)
				table := ballot.NewTable(ballot.PopulationOf(400, 0, 5))
				bound := table.Bound(table.Ladder(ballot.Strictness{Risk: risk}))
				t.Logf("%d claims, %d audits of a false answer, %d paid; the bound is %.3g an audit", got.claims, got.audits, got.paid, bound)
				if got.claims < *frauds || got.audits < got.claims {
					t.Error("some claims never reached an audit")
				}
				// These liars all but reach the bound, so a sample may pass it by its own noise.
				expected := bound * float64(got.audits)
				if float64(got.paid) > expected+3*math.Sqrt(expected) || float64(got.paid) > risk*float64(got.claims) {
					t.Error("more were paid than the risk allows")
				}
			})
		}
	}
}

// defrauds is friendlyCommittee, without the cost of comparing answers.
func (c *crowd) defrauds(d hall.Duty) choice {
	q := c.hall.Question(d.Question)
	closed := c.lies(d.To) || d.Class == hall.CommitteeBallot && q != nil && len(q.Rounds) == 1 || d.Kind == hall.Sit && c.oneIn(20)
	says := choice{answer: `{"hours":12}`, vote: record.Differs}
	if closed {
		says.answer = `{"hours":90}`
	}
	if d.Proposal != nil && d.Proposal.Award > 0 == closed {
		says.vote = record.Agree
	}
	return says
}

type haul struct{ claims, audits, paid int }

// defraud spreads the claims over many halls, each with seals of its own. So
// memory stays small, and the bench keeps being emptied.
func defraud(t *testing.T, rules string, risk float64) (total haul) {
	var adding sync.Mutex
	t.Run("halls", func(t *testing.T) {
		for i := range (*frauds + fraudsPerHall - 1) / fraudsPerHall {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				c := crowdOf(t, rules, 400)
				c.luck, c.random = i, rand.New(rand.NewPCG(uint64(i), 0))
				c.mind = c.defrauds
				c.create("target", 1<<40, map[string]string{"risk": fmt.Sprint(risk)})
				c.claim("target", 10, fraudsPerHall/10)
				c.finish()

				adding.Lock()
				defer adding.Unlock()
				total.claims, total.paid = total.claims+len(c.questions), total.paid+c.count(paid)
				for _, q := range c.questions {
					total.audits += audits(q)
				}
			})
		}
	})
	return total
}

// audits counts a question's audits that were held.
func audits(q *hall.Question) (n int) {
	for _, r := range q.Rounds {
		for _, b := range r.Ballots {
			if b.Kind == hall.AuditBallot && len(b.Seats) > 0 {
				n++
			}
		}
	}
	return n
}
