package ballot

import (
	"fmt"
	"math"
	"strings"
	"testing"
)

func TestHalfRungsMatchTheDocuments(t *testing.T) {
	for risk, want := range map[float64]string{OrdinaryRisk: "7/8 13/17 18/27 25/39 0/295", 1e-9: "25/27 34/40 0/295"} {
		var got []string
		for _, r := range NewTable(PopulationOf(400, 0, 5)).Ladder(Strictness{Risk: risk}) {
			if r.Half {
				got = append(got, fmt.Sprintf("%d/%d", r.Pass, r.Seats))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("risk %g: half rungs %v, want %s", risk, got, want)
		}
	}
}

// liarsPass follows a draw one seat at a time, and shares no arithmetic with [Table.Bound].
func liarsPass(p Population, l Ladder) (passed float64) {
	type draw struct{ liars, endorsed int }
	open := map[draw]float64{{}: 1}
	for seats := 1; seats <= l.Top().Seats; seats++ {
		next := map[draw]float64{}
		for d, chance := range open {
			lies := float64(p.Liars-d.liars) / float64(p.Pool-seats+1)
			next[draw{d.liars + 1, d.endorsed + 1}] += chance * lies
			next[draw{d.liars, d.endorsed + 1}] += chance * (1 - lies) * 0.05
			next[d] += chance * (1 - lies) * 0.95
		}
		for d, chance := range next {
			if r := l.At(seats); r.Seats == seats && reaches(d.endorsed, r.Pass) {
				passed += chance
				delete(next, d)
			}
		}
		open = next
	}
	return passed
}

func TestTheBoundIsTheChanceOfPassingAtAnyRung(t *testing.T) {
	for _, p := range []Population{PopulationOf(400, 0, 5), PopulationOf(400, 20, 5), PopulationOf(100, 33, 5), PopulationOf(64, 2, 3)} {
		table := NewTable(p)
		for _, risk := range []float64{OrdinaryRisk, 1e-9} {
			l := table.Ladder(Strictness{Risk: risk})
			l = l[:len(l)-len(l.Above(narrow))]
			if got, want := table.Bound(l), liarsPass(p, l); math.Abs(got-want) > 1e-9*want || want > risk {
				t.Errorf("%+v, risk %g: the bound is %g, and the chance %g", p, risk, got, want)
			}
		}
	}
}
