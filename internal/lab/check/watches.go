package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// afterEveryIncident stands for the time of asking, which a result does not give.
var afterEveryIncident = world.LatestDay.AddDate(1, 0, 0)

// closeReceived checks the claims that watches opened, given by contract. A payer receives all of a contract's
// results, so one checker can replay them. They are far too many to hand on, and most have no record here.
func (c *Checker) closeReceived(claims map[string][]string) {
	for _, contract := range slices.Sorted(maps.Keys(claims)) {
		policy, known := c.setup.policy(contract)
		var docket []*Outcome
		for _, id := range claims[contract] {
			o, result := c.traces[id].outcome(id), c.traces[id].result
			if o.Final = result.Status == Final; o.Final && known {
				o.Began = c.setup.checkAward(&c.verdict, id, policy, traffic.Final{Answer: []byte(result.Answer), Award: o.Award}, afterEveryIncident, false)
			}
			docket = append(docket, &o)
		}
		slices.SortStableFunc(docket, func(a, b *Outcome) int { return cmp.Compare(a.Position, b.Position) })
		var ahead uint64
		for _, o := range docket {
			if o.Final && o.Position != ahead+1 {
				c.verdict.add(InOrder, "contract "+contract, fmt.Sprintf("%v is final, and its payer received %d results ahead of it", o, ahead))
			}
			ahead += min(o.Position, 1)
		}
		if known {
			replay(&c.verdict, "contract "+contract, docket, policy)
		}
	}
}
