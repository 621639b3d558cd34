package traffic

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/record"
)

// The applications that a scenario's clients act for. Further payers are payer-2, payer-3 and so on.
const (
	Payer     = "lab"       // it has the largest book, and publishes the templates
	Neighbour = "neighbour" // it takes its share from all the others' books
	Claimant  = "claimant"  // it is named on every policy
)

// Payers names the applications that own policies. The first is [Payer].
func Payers(s *scenario.Scenario) []string {
	names := []string{Payer}
	for len(names) < s.Policies.Payers {
		names = append(names, fmt.Sprint("payer-", len(names)+1))
	}
	if s.Policies.Neighbour > 0 {
		names = append(names, Neighbour)
	}
	return names
}

// zipf returns an urn with weights of 1, 1/2, 1/3 and so on.
func zipf(n int) (u urn) {
	for i := range n {
		u.add(i, 1/float64(i+1))
	}
	return u
}

func (t *Traffic) ownerOf(rank int) string {
	roll := t.roll.For("owners").Nth(rank)
	if roll.Chance(t.scenario.Policies.Neighbour) {
		return Neighbour
	}
	return t.payers[t.books.draw(roll.Nth(0))]
}

func kindOf(section world.Section) string {
	return scenario.Kinds[slices.Index(world.Sections, section)]
}

// A Lot is policies that one request can create.
type Lot struct {
	Owner, Template string
	ranks           []int // the watched policies follow all the others
}

// Lots divides the policies into lots of at most a size: first the unwatched ones, and then the watched.
// Each payer's lots are spread evenly among the others', so that all can load at once.
func (t *Traffic) Lots(size int) (unwatched, watched []*Lot) {
	filling := map[[2]string]*Lot{}
	add := func(lots *[]*Lot, owner, template string, rank int) {
		lot := filling[[2]string{owner, template}]
		if lot == nil || len(lot.ranks) == size {
			lot = &Lot{Owner: owner, Template: template}
			filling[[2]string{owner, template}], *lots = lot, append(*lots, lot)
		}
		lot.ranks = append(lot.ranks, rank)
	}
	for rank := range t.Policies {
		add(&unwatched, t.Policies[rank].Owner, t.Policies[rank].Template, rank)
	}
	clear(filling)
	for n := range t.Watched() {
		add(&watched, t.ownerOfWatched(n), kindOf(t.placeOfWatched(n).incident.Section), len(t.Policies)+n)
	}
	return unwatched, watched
}

// Requests returns a lot's policies as their payer asks for them.
func (t *Traffic) Requests(lot *Lot) (policies []record.Policy) {
	for _, rank := range lot.ranks {
		if rank < len(t.Policies) {
			policies = append(policies, t.Policies[rank].Request())
		} else {
			policies = append(policies, t.watchedPolicy(rank-len(t.Policies)).Request())
		}
	}
	return policies
}
