package payout

import (
	"math/rand/v2"
	"slices"
	"testing"
)

var inFull = Terms{Pay: func(_ []byte, due int64) (int64, error) { return due, nil }}

func after(awarded, paid int64) Basis {
	return Basis{Had: &Tally{Awarded: awarded, Owed: awarded, Paid: paid}}
}

func owing(owed, paid, due int64) Basis {
	return Basis{Ledger: &Sums{Owed: owed, Paid: paid, Worth: 300, Due: due}}
}

func TestWhatAnAwardIsPaid(t *testing.T) {
	raised := []Version{{Limit: 100}, {Limit: 1000, Paid: 950}}
	for name, c := range map[string]struct {
		basis Basis
		want  Payment
	}{
		"with no limit":                     {Basis{}, Payment{300, 300, 300, ""}},
		"in doubt":                          {Basis{Note: InDoubt}, Payment{Note: InDoubt}},
		"after a sole payment":              {after(100, 100), Payment{Note: AlreadyPaid}},
		"after a sole award was withheld":   {after(100, 0), Payment{Paid: 100, Note: Difference}},
		"a raise does not reach backward":   {Basis{Versions: []Version{{Limit: 100}, {Limit: 1000}}}, Payment{300, 300, 100, ""}},
		"nor does a cut":                    {Basis{Versions: []Version{{Limit: 1000}, {Limit: 0}}}, Payment{300, 300, 300, ""}},
		"a cut holds for what comes after":  {Basis{Versions: []Version{{Limit: 1000, Paid: 300}, {Limit: 200}}, Own: 1}, Payment{300, 300, 0, ""}},
		"a late claim fits the later limit": {Basis{Versions: raised}, Payment{300, 300, 50, ""}},
		"a new loss in a ledger":            {owing(800, 500, 300), Payment{Due: 300, Paid: 300}},
		"one that meets its limit":          {owing(600, 500, 300), Payment{Due: 300, Paid: 100}},
		"the same again":                    {owing(800, 800, 0), Payment{Note: AlreadyPaid}},
		"after a smaller award":             {owing(300, 100, 200), Payment{Due: 200, Paid: 200, Note: Difference}},
		"after an upgrade found more owed":  {owing(9000, 100, 0), Payment{Paid: 300, Note: Difference}},
		"or more paid":                      {owing(300, 9000, 300), Payment{Due: 300}},
	} {
		if got, err := Settle(300, c.basis, inFull); got != c.want || err != nil {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestNoTemplateCanPayMoreThanIsDue(t *testing.T) {
	for pays, basis := range map[int64]Basis{-1: {}, -2: owing(300, 100, 200), 201: owing(300, 100, 200), 301: {}} {
		if got, err := Settle(300, basis, Terms{Rations: true, Pay: func([]byte, int64) (int64, error) { return pays, nil }}); err == nil {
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
