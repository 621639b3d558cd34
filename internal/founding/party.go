package founding

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A partyID numbers the parties to one ceremony. Those who will hold shares come
// first, in the order of their validators' numbers.
type partyID uint16

// A party is one signing key in a ceremony. A founder both deals and holds. In a
// change, one who leaves only deals, and a newcomer only holds; a validator
// whose keys are replaced is one of each.
type party struct {
	name   string
	number record.Validator
	key    ed25519.PublicKey

	// exchange is the key to which its pieces are encrypted: a card's, or for one
	// of the old set, its old share's. So whoever destroys an old share can no
	// longer get it back from the folders, which are public and stay.
	exchange seal.PublicKey

	deals, holds bool
}

func (p party) speaksIn(round Round) bool {
	switch round {
	case Dealing, Answering:
		return p.deals
	case Signing:
		return true
	default:
		return p.holds
	}
}

func (c *Ceremony) addParty(p party) {
	c.parties = append(c.parties, p)
	if p.deals {
		c.dealers++
	}
	if p.holds {
		c.holders++
	}
}

func (c *Ceremony) partyWith(key ed25519.PublicKey) (partyID, bool) {
	s := slices.IndexFunc(c.parties, func(p party) bool { return p.key.Equal(key) })
	return partyID(s), s >= 0
}

func (c *Ceremony) holdersNamed(names []string) (ids []partyID, _ error) {
	for _, name := range names {
		s := slices.IndexFunc(c.parties[:c.holders], func(p party) bool { return p.name == name })
		if s < 0 {
			return nil, fmt.Errorf("the charter names no validator %q", name)
		}
		ids = append(ids, partyID(s))
	}
	return ids, nil
}

// threshold is how many of the new shares will make a seal.
func (c *Ceremony) threshold() int { return seal.Threshold(c.holders) }

// enoughSpoke checks that over two thirds of each set that has a say have spoken,
// and in the check round about five sixths.
func (c *Ceremony) enoughSpoke(spoke func(s int) bool) error {
	for _, set := range []struct {
		name string
		like party
		size int
	}{{"old validators", party{deals: true}, c.dealers}, {"new validators", party{holds: true}, c.holders}} {
		count, need := 0, 2*set.size/3+1
		for s, p := range c.parties {
			if spoke(s) && (p.deals && set.like.deals || p.holds && set.like.holds) {
				count++
			}
		}
		if c.Change == nil {
			set.name = "founders"
		}
		if count < need && set.like.speaksIn(c.Round()) {
			return fmt.Errorf("only %d of %d %s have spoken, and the round needs %d", count, set.size, set.name, need)
		}
	}
	if c.Round() == Checking {
		return c.enoughChecked(spoke)
	}
	return nil
}
