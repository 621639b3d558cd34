package ballot

import "testing"

// passAnywhere is the chance that a false proposal passes at any rung, the last
// included. It deals the seats one by one, the benched after the pool.
func passAnywhere(p Population, l Ladder) (passed float64) {
	open := make([][]float64, p.Liars+2) // by liars seated, and then by honest seats fooled
	for i := range open {
		open[i] = make([]float64, p.Everyone+2)
	}
	open[0][0] = 1
	for seats := 1; len(l) > 0; seats++ {
		for liars := p.Liars; liars >= 0; liars-- {
			lies := float64(p.Liars-liars) / float64(max(p.Pool-seats+1, 1))
			for fooled := seats - 1 - liars; fooled >= 0; fooled-- {
				chance := open[liars][fooled]
				open[liars+1][fooled] += chance * lies
				open[liars][fooled+1] += chance * (1 - lies) * 0.05
				open[liars][fooled] = chance * (1 - lies) * 0.95
			}
		}
		if l[0].Seats > seats {
			continue
		}
		for liars, row := range open {
			for fooled := range row {
				if reaches(liars+fooled, l[0].Pass) {
					passed, row[fooled] = passed+row[fooled], 0
				}
			}
		}
		l = l[1:]
	}
	return passed
}

// A network that reports some least risk must keep every risk above it, and must
// not understate the others. The hall only ever takes rungs away, which is safer.
func TestEveryRiskWithinReachIsKept(t *testing.T) {
	const rounding = 1 + 1e-9
	sizes := []int{100, 400}
	for n := 4; n <= 64; n++ {
		sizes = append(sizes, n)
	}
	for _, n := range sizes {
		reach := Reach(n, 5)
		for _, last := range []int{0, Liars(n) / 4, Liars(n) / 2, Liars(n)} {
			p := PopulationOf(n, last, 5)
			table := NewTable(p)
			for _, risk := range []float64{OrdinaryRisk, 1e-6, 1e-9, min(1.1*reach, 1e-3)} {
				l := table.Ladder(Strictness{Risk: risk})
				chance := passAnywhere(p, l)
				if chance > table.Bound(l)*rounding || reach <= risk && chance > risk*rounding || chance > (reach+risk)*rounding {
					t.Errorf("%+v, risk %g: liars pass with chance %g, the bound is %g, and the reach %g", p, risk, chance, table.Bound(l), reach)
				}
			}
		}
	}
}
