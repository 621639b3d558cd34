package founding

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// A dominance is the largest operator or family of a lopsided roster: one in which all the others could be
// faulty. Every answer needs two operators and two families, so those few could then stop every answer.
type dominance struct {
	name        string
	size, among int
}

// dominanceIn returns the zero value unless the members are lopsided. A roster that has only one group is not, since nobody else is needed.
func dominanceIn(members []hall.Member, groupOf func(hall.Member) string) dominance {
	sizes, among := groupSizes(members, groupOf)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if others := among - sizes[name]; others > 0 && others <= ballot.Liars(among) {
			return dominance{name, sizes[name], among}
		}
	}
	return dominance{}
}

func groupSizes(members []hall.Member, groupOf func(hall.Member) string) (sizes map[string]int, among int) {
	sizes = map[string]int{}
	for _, m := range members {
		if !m.Gone {
			sizes[groupOf(m)]++
			among++
		}
	}
	return sizes, among
}

// checkBalance refuses a roster that new cards make lopsided, or more so than those who stay would be without them.
// So a validator can always be removed, or be given new keys.
func checkBalance(staying, members []hall.Member) error {
	kinds := []struct {
		name    string
		groupOf func(hall.Member) string
	}{
		{"operator", func(m hall.Member) string { return m.Operator }},
		{"model family", func(m hall.Member) string { return m.Family }},
	}
	for _, kind := range kinds {
		was, is := dominanceIn(staying, kind.groupOf), dominanceIn(members, kind.groupOf)
		if is.size*max(was.among, 1) > was.size*is.among {
			return fmt.Errorf("the %s %s would have %d of %d validators, and every answer needs one of the other %d, who could all be faulty; give it two thirds at most",
				kind.name, is.name, is.size, is.among, is.among-is.size)
		}
	}
	return nil
}

// checkBalance is for a change that has been drafted.
func (c *Ceremony) checkBalance() error {
	staying := slices.Clone(c.History.Chain.Last().Hall.Members)
	for v := range staying {
		staying[v].Gone = c.Draft.Hall.Members[v].Gone
	}
	return checkBalance(staying, c.Draft.Hall.Members)
}
