package founding

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// OutageWarning says whose provider could stop every answer by going down, and how to arrange the families so that none could.
// It returns "" if there is none. Validators of one model family are taken to share a provider.
func (c *Ceremony) OutageWarning() string {
	if c.Change != nil {
		return outageWarning(c.Draft.Hall.Members)
	}
	var members []hall.Member
	for _, card := range c.Charter.Cards {
		members = append(members, card.Member)
	}
	return outageWarning(members)
}

func outageWarning(members []hall.Member) string {
	sizes, among := groupSizes(members, func(m hall.Member) string { return m.Family })
	needed := ballot.Strictness{}.Floor(among)
	var fatal []string
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if among-sizes[name] < needed || len(sizes) == 2 {
			fatal = append(fatal, fmt.Sprintf("%s (%d of %d validators)", name, sizes[name], among))
		}
	}
	if fatal == nil {
		return ""
	}
	needs := fmt.Sprintf("%d validators", needed)
	if len(sizes) == 2 {
		needs += " and two families"
	}
	most := ballot.Liars(among) // which leaves the two thirds that the strictest contracts need
	return fmt.Sprintf("All answers stop while the provider of the model family %s is down, since an answer needs %s. "+
		"To prevent that, use at least %d families, and give none more than %d of the validators. Or else give each a fallback at another provider.",
		strings.Join(fatal, " or "), needs, (among+most-1)/max(most, 1), most)
}
