package check

import (
	"fmt"

	"github.com/tallyhall/tallyhall/client"
)

// What promise 6 says, and what it assumes.
const (
	auditRisk      = 1e-9
	auditNeeds     = 51 // validators
	honestMistakes = 0.05
)

// falsePass is the chance that a lying leader's proposal passes at any of those
// rungs, if just under a third of all validators lie, and none is drawn last.
func (c *Checker) falsePass(validators, drawnLast int, rungs []client.Rung) (odds float64) {
	key := fmt.Sprint(validators, drawnLast, rungs)
	if odds, known := c.odds.Load(key); known {
		return odds.(float64)
	}
	pool, liars, most := validators-1-drawnLast, (validators-1)/3-1, rungs[len(rungs)-1].Seats
	open := make([][]float64, liars+2) // by the liars seated, and then by the honest seats that are fooled
	for i := range open {
		open[i] = make([]float64, most+2)
	}
	open[0][0] = 1
	seats := 0
	for _, rung := range rungs {
		for ; seats < rung.Seats; seats++ {
			for seated := min(liars, seats); seated >= 0; seated-- {
				lies := min(float64(liars-seated)/float64(max(pool-seats, 1)), 1)
				for fooled := seats - seated; fooled >= 0; fooled-- {
					chance := open[seated][fooled]
					open[seated+1][fooled] += chance * lies
					open[seated][fooled+1] += chance * (1 - lies) * honestMistakes
					open[seated][fooled] = chance * (1 - lies) * (1 - honestMistakes)
				}
			}
		}
		for seated, row := range open {
			for fooled := max(rung.Pass-seated, 0); rung.Pass > 0 && fooled < len(row); fooled++ {
				odds, row[fooled] = odds+row[fooled], 0
			}
		}
	}
	c.odds.Store(key, odds)
	return odds
}
