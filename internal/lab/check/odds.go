package check

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
)

// What promise 6 assumes.
const honestMistakes = 0.05

// falsePass is the chance that a false answer passes a hearing's sure bars by the rung of
// a tally, if just under a third of all validators lie, and none of them is drawn last.
// It is 1 for a tally that reaches no such bar.
func (c *Checker) falsePass(roster *certificate.Roster, h *certificate.Hearing, ladders *ballot.Ladders, t tally) float64 {
	known, ok := c.odds.Load(ladders)
	if !ok {
		size, last := roster.Size(), h.Draw.Last.Len()
		known, _ = c.odds.LoadOrStore(ladders, sync.OnceValue(func() []float64 { return oddsByRung(size, last, ladders.Sure) }))
	}
	for i, odds := range known.(func() []float64)() {
		if rung := ladders.Sure[i]; rung.Seats == t.seats && t.agree >= rung.Bar {
			return odds
		}
	}
	return 1
}

// oddsByRung seats one validator after another, and adds up the chances of passing at each rung but the last.
func oddsByRung(validators, drawnLast int, ladder ballot.Ladder) (byRung []float64) {
	pool, liars := validators-drawnLast, (validators-1)/3
	open := make([][]float64, liars+2) // by the liars seated, and then by the honest seats that are fooled
	for i := range open {
		open[i] = make([]float64, validators+2)
	}
	open[0][0] = 1
	seats, odds := 0, 0.0
	for _, rung := range ladder[:len(ladder)-1] {
		for ; seats < rung.Seats; seats++ {
			for seated := min(liars, seats); seated >= 0; seated-- {
				lies := min(float64(liars-seated)/float64(max(pool-seats, 1)), 1)
				for fooled := seats - seated; fooled >= 0; fooled-- {
					chance := open[seated][fooled]
					if chance < negligible {
						continue
					}
					open[seated+1][fooled] += chance * lies
					open[seated][fooled+1] += chance * (1 - lies) * honestMistakes
					open[seated][fooled] = chance * (1 - lies) * (1 - honestMistakes)
				}
			}
		}
		for seated, row := range open {
			for fooled := max(rung.Bar-seated, 0); fooled < len(row); fooled++ {
				odds, row[fooled] = odds+row[fooled], 0
			}
		}
		byRung = append(byRung, odds)
	}
	return byRung
}

const negligible = 1e-100
