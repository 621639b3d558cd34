package accounts_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A telling is one claim on a true loss, under the old edition or the offered one.
type telling struct {
	edition, at, size int
	byDay             bool
}

// tell plays some claims on a policy that has been moved to a mirror.
func tell(t *testing.T, settle string, claims ...telling) *play {
	p := life{Settle: settle, Steps: []step{{At: 2000, Do: "move", Agreed: true}}}.play(t, manner{})
	for _, c := range claims {
		p.losses = []step{{At: c.at, Size: c.size, ByDay: c.byDay}}
		p.send("claimant", record.Ask, "p", fmt.Sprintf(`%s,"@edition":%d}`, lossArgs(c.at), c.edition))
		before, log := p.paid, p.log
		p.finish()
		p.log = append(log, fmt.Sprintf("    %v is paid %d", c, p.paid-before))
	}
	return p
}

func TestAnOfferedLossIsPaidOnceBesideOneThatIsKnownByItsDay(t *testing.T) {
	midnight := 240 - dawn.Hour() + 1
	for name, c := range map[string]struct {
		claims []telling
		total  int64
	}{
		"a repeated day takes none of it": {[]telling{{1, 21, 3, false}, {1, 101, 3, false}, {2, 200, 50, false}, {1, 101, 3, true}, {2, 200, 50, false}}, 5600},
		"a small loss takes only its own": {[]telling{{2, 125, 50, true}, {1, 21, 3, true}, {1, 125, 50, false}}, 5300},
		"a later part takes none of it":   {[]telling{{1, 21, 50, false}, {2, 173, 50, true}, {1, 84, 50, false}, {1, 173, 50, false}}, 10000},
		"an idle offer does not hide it":  {[]telling{{2, 13, 50, true}, {2, 13, 50, false}, {1, 105, 3, false}, {1, 13, 50, false}}, 5300},
	} {
		for i := range c.claims {
			c.claims[i].at += midnight
		}
		t.Run(name, func(t *testing.T) { tell(t, "", c.claims...).wantPaid(c.total) })
	}
}

// Storms are claimed in any order, by the day or the hour, under either edition. At last each part is claimed exactly, under the old one.
func TestTrueOffersAndDaysNeverPayTooMuch(t *testing.T) {
	for seed := range *hindsightSeeds {
		r := rand.New(rand.NewPCG(uint64(seed), 9))
		var parts, claims []telling
		var awards int64
		for storms, at := 1+r.IntN(3), 100+r.IntN(24); storms > 0; storms-- {
			first, later := telling{edition: 1, at: at, size: 4 << r.IntN(4)}, telling{edition: 1, at: at + r.IntN(2)*r.IntN(72), size: 4 << r.IntN(4)}
			parts, at, awards = append(parts, first, later), later.at+86+r.IntN(40), awards+100*int64(max(first.size, later.size))
		}
		for range 2 + r.IntN(6) {
			c := parts[r.IntN(len(parts))]
			claims = append(claims, telling{1 + r.IntN(2), c.at, c.size, r.IntN(2) == 0})
		}
		for _, i := range r.Perm(len(parts)) {
			claims = append(claims, parts[i])
		}
		settle := []string{"", "half", "deductible"}[seed%3]
		owed := map[string]int64{"": awards, "half": awards / 2, "deductible": awards - 400}[settle]
		if p := tell(t, settle, append(claims, parts...)...); p.paid > owed {
			t.Error(p.tell(true, "seed %d %s paid %d of %d", seed, settle, p.paid, owed))
		}
	}
}

func TestALossThatIsDatedBetterNoLongerCutsTheNext(t *testing.T) {
	first := 242 - dawn.Hour()
	day, exact, next := telling{1, first, 40, true}, telling{1, first, 40, false}, telling{1, first + 97, 50, false}
	tell(t, "", day, exact, next, day, exact, next).wantPaid(9000)
	tell(t, "", day, next, exact, next, day, exact).wantPaid(9000)
}

// The offer is known by its day, and may be one incident with either of two losses that are surely apart.
func TestAnOfferCountsAgainstOneOfTwoLosses(t *testing.T) {
	midnight := 240 - dawn.Hour() + 1
	before, after := telling{1, midnight - 60, 8, false}, telling{2, midnight + 40, 8, false}
	offered := func(size int) telling { return telling{2, midnight + 12, size, true} }
	for name, c := range map[string]struct {
		claims []telling
		total  int64
	}{
		"the other loss is paid":           {[]telling{offered(8), before, after}, 1600},
		"it has what was not lent":         {[]telling{offered(12), before, after}, 1600},
		"a great offer covers both":        {[]telling{offered(50), before, after}, 5000},
		"if it came first, it is repaid":   {[]telling{offered(8), after, before, after}, 1600},
		"one that is 80 hours on is apart": {[]telling{offered(8), before, {2, before.at + 80, 8, false}}, 1600},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, "", c.claims...).wantPaid(c.total)
			tell(t, "", slices.Concat(c.claims, c.claims)...).wantPaid(c.total)
			tell(t, "half", slices.Concat(c.claims, c.claims)...).wantPaid(c.total / 2)
		})
	}
}

func TestALossThatAnOfferCoveredIsPaidOnceAnEarlierOneHasTakenThatOver(t *testing.T) {
	midnight := 240 - dawn.Hour() + 1
	tell(t, "", telling{2, midnight + 12, 8, true}, telling{2, midnight + 40, 8, false}, telling{1, midnight - 60, 8, false}).wantPaid(1600)
}
