package traffic

import (
	"fmt"
	"math"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// Watched policies come by the million, so none is kept. They are numbered from 0, place by place, and each is drawn from its number.

// A watchedPlace has the policies from the end of the one before it, up to its own.
type watchedPlace struct {
	incident world.Incident
	end      int
	struck   time.Duration
	payable  float64
	values   []world.Value // as first reported, and as corrected; none if nothing strikes it
}

// addWatchedPlaces spreads a catastrophe's policies by Zipf's law, and the others evenly.
func (t *Traffic) addWatchedPlaces() {
	for _, region := range t.world.Regions() {
		first, weights := t.Watched(), zipf(len(region.Incidents))
		for i, incident := range region.Incidents {
			place := watchedPlace{incident: incident, end: first + region.Policies*(i+1)/len(region.Incidents)}
			if c := region.Catastrophe; c != nil {
				place.end = first + int(math.Round(float64(region.Policies)*weights.sums[i]/weights.total()))
				place.struck, place.payable = c.At, c.Payable
			}
			for _, at := range t.world.Corrections(incident, 0, math.MaxInt64) {
				place.values = append(place.values, t.world.Truth(incident, at).Value)
			}
			t.watched = append(t.watched, place)
		}
	}
}

// Watched returns the number of watched policies.
func (t *Traffic) Watched() int {
	if len(t.watched) == 0 {
		return 0
	}
	return t.watched[len(t.watched)-1].end
}

func (t *Traffic) placeOfWatched(n int) *watchedPlace {
	return &t.watched[sort.Search(len(t.watched), func(i int) bool { return t.watched[i].end > n })]
}

// watchedTerms draws terms that are clearly owed or clearly not, and the same sum after a correction.
func (t *Traffic) watchedTerms(n int, place *watchedPlace) terms {
	roll := t.roll.For("watched").Nth(n)
	owed := roll.Chance(place.payable)
	for try := 0; ; try++ {
		terms, fits := drawTerms(place.incident.Section, roll.Nth(try)), true
		for _, v := range place.values {
			award := terms.award(v)
			fits = fits && terms.margin(v) > 2 && (award > 0) == owed && award == terms.award(place.values[0])
		}
		if fits {
			return terms
		}
	}
}

func (t *Traffic) ownerOfWatched(n int) string { return t.ownerOf(len(t.Policies) + n) }

func (t *Traffic) watchedPolicy(n int) *Policy {
	place := t.placeOfWatched(n)
	p := t.newPolicy(len(t.Policies)+n, place.incident.Place, t.watchedTerms(n, place))
	p.ID, p.Every = t.watchedID(n), t.scenario.Policies.WatchEvery
	return &p
}

// A watched policy's id is its number, scrambled in a way that the lab can undo.
const (
	watchedPrefix = "watched-"
	idMask        = 1<<48 - 1
	scramble      = 0x9e3779b97f4a7c15
	unscramble    = 0xf1de83e19937733d // times scramble is 1
)

func (t *Traffic) watchedID(n int) string {
	return fmt.Sprintf("%s%012x", watchedPrefix, (uint64(n)+uint64(t.roll.For("ids")))*scramble&idMask)
}

func (t *Traffic) watchedNumber(id string) (n int, ok bool) {
	digits, ok := strings.CutPrefix(id, watchedPrefix)
	if !ok {
		return 0, false
	}
	scrambled, err := strconv.ParseUint(digits, 16, 48)
	n = int((scrambled*unscramble - uint64(t.roll.For("ids"))) & idMask)
	return n, err == nil && n < t.Watched()
}

// IsWatched reports whether an id is that of one of the scenario's watched policies.
func (t *Traffic) IsWatched(id string) bool {
	_, ok := t.watchedNumber(id)
	return ok
}

// auditedPolicies is about how many of the catastrophes' policies have their claims' records counted again.
// Thousands of those share each hearing, and a record takes milliseconds.
const auditedPolicies = 3000

// Audited reports whether the records of a watched policy's claims are to be checked, besides their proved results.
func (t *Traffic) Audited(id string) bool {
	n, ok := t.watchedNumber(id)
	if !ok || t.placeOfWatched(n).values == nil {
		return true
	}
	return t.roll.For("audits").Nth(n).Below(t.Struck()) < auditedPolicies
}

// Struck returns the number of watched policies that a catastrophe strikes, whether or not it owes them anything.
func (t *Traffic) Struck() (policies int) {
	for _, region := range t.world.Regions() {
		if region.Catastrophe != nil {
			policies += region.Policies
		}
	}
	return policies
}

// A Debt is what a catastrophe owes one policy.
type Debt struct {
	Sum   int64
	Since time.Duration
}

// Debts returns, by policy, all that the catastrophes owe on one payer's book.
func (t *Traffic) Debts(payer string) map[string]Debt {
	debts := map[string]Debt{}
	for n := range t.Struck() {
		if t.ownerOfWatched(n) != payer {
			continue
		}
		place := t.placeOfWatched(n)
		if terms := t.watchedTerms(n, place); terms.award(place.values[0]) > 0 {
			debts[t.watchedID(n)] = Debt{terms.award(place.values[0]), place.struck}
		}
	}
	return debts
}
