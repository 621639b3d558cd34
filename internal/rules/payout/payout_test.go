package payout

import (
	"math/rand/v2"
	"slices"
	"testing"
)

var inFull = Terms{Pay: func(_ []byte, due int64) (int64, error) { return due, nil }}

func after(awarded, paid int64) Basis {
	return Basis{Had: Tally{Awarded: awarded, Owed: awarded, Paid: paid}}
}

func TestWhatAnAwardIsPaid(t *testing.T) {
	raised := []Version{{Limit: 100}, {Limit: 1000, Paid: 950}}
	for name, c := range map[string]struct {
		basis Basis
		once  bool
		want  Payment
	}{
		"with no limit":                     {Basis{}, false, Payment{300, 300, 300, 300, ""}},
		"again":                             {after(300, 300), false, Payment{0, 0, 300, 0, AlreadyPaid}},
		"after a smaller award":             {after(100, 100), false, Payment{200, 200, 300, 200, Difference}},
		"after a sole payment":              {after(100, 100), true, Payment{Note: AlreadyPaid}},
		"after another period's payment":    {after(0, 100), false, Payment{300, 300, 300, 200, Difference}},
		"after another limit's payment":     {after(900, 100), false, Payment{0, 0, 300, 200, Difference}},
		"a raise does not reach backward":   {Basis{Versions: []Version{{Limit: 100}, {Limit: 1000}}}, false, Payment{300, 300, 300, 100, ""}},
		"nor does a cut":                    {Basis{Versions: []Version{{Limit: 1000}, {Limit: 0}}}, false, Payment{300, 300, 300, 300, ""}},
		"a cut holds for what comes after":  {Basis{Versions: []Version{{Limit: 1000, Paid: 300}, {Limit: 200}}, Own: 1}, false, Payment{300, 300, 300, 0, ""}},
		"a late claim fits the later limit": {Basis{Versions: raised}, false, Payment{300, 300, 300, 50, ""}},
	} {
		if got, err := Settle(300, c.basis, Terms{Once: c.once, Pay: inFull.Pay}); got != c.want || err != nil {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestNoTemplateCanPayMoreThanIsDue(t *testing.T) {
	for pays, stateful := range map[int64]bool{-1: false, -2: true, 201: true, 301: false} {
		if got, err := Settle(300, after(100, 100), Terms{Stateful: stateful, Pay: func([]byte, int64) (int64, error) { return pays, nil }}); err == nil {
			t.Errorf("a pay of %d gives %+v", pays, got)
		}
	}
}

func TestClaimsInAnyOrderKeepEveryLimitAndLoseNothing(t *testing.T) {
	type claim struct {
		version int
		award   int64
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		versions := make([]Version, 1+random.IntN(5))
		var claims []claim
		var inOrder int64
		for i := range versions {
			versions[i].Limit = random.Int64N(12)
			for range random.IntN(4) {
				claims = append(claims, claim{i, random.Int64N(6)})
				inOrder += min(claims[len(claims)-1].award, max(versions[i].Limit-inOrder, 0))
			}
		}
		random.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
		for _, c := range claims {
			p, _ := Settle(c.award, Basis{Versions: slices.Clone(versions), Own: c.version}, inFull)
			versions[c.version].Paid += p.Paid
		}
		var paid, highest int64
		for _, v := range versions {
			paid, highest = paid+v.Paid, max(highest, v.Limit)
			if paid > highest || v.Paid > v.Limit {
				t.Fatalf("%v passed a limit: %v", claims, versions)
			}
		}
		if paid < inOrder {
			t.Fatalf("%v were paid %d, and in order %d: %v", claims, paid, inOrder, versions)
		}
	}
}
