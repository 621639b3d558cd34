package founding

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/drand/kyber"
	"github.com/drand/kyber/encrypt/ecies"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A founder that was absent could not complain, so a cheat can leave it without
// a share. Any majority of the others can then mend it: its share is a weighted
// sum of theirs. Each helper sends its term under masks, one for each other
// helper, which that helper subtracts. Only the sum means anything, so the holder
// learns its own share and nobody else's, and it is safe to help whoever asks.

// Mend returns the founder's term of another's share.
func (f *Founder) Mend(c *Ceremony, holder string, helpers []string) ([]byte, error) {
	self, keys, err := f.Keys(c)
	if err != nil {
		return nil, err
	}
	seats, err := c.seats(append([]string{holder}, helpers...))
	if err != nil {
		return nil, err
	}
	to, team := seats[0], slices.Compact(slices.Sorted(slices.Values(seats[1:])))
	if !c.canMend(team, to) || !slices.Contains(team, self) {
		return nil, fmt.Errorf("the helpers must be exactly %d validators, with %s and without %s", c.Charter.threshold(), f.Card.Name, holder)
	}

	m := &message{From: self, After: c.after, Helpers: team, Commitments: make([][]byte, len(team))}
	nodes, term := c.nodes(), g2{}.Scalar().Mul(weight(self, team, to), scalarOf(keys.Seal))
	for i, other := range team {
		mask := g2{}.Scalar()
		if other != self {
			shared := keyOf(new(point).Mul(f.exchange(), nodes[other].Public))
			seed := record.Hash("mask", c.after[:], record.Number(to), record.Encode(team), shared[:])
			if mask.Pick(g2{}.XOF(seed[:])); other < self {
				mask.Neg(mask)
			}
		}
		term.Add(term, mask)
		commitment := secretOf(mask).Public()
		m.Commitments[i] = commitment[:]
	}
	plain := secretOf(term)
	sealed, err := ecies.Encrypt(g2{}, nodes[to].Public, plain[:], sha256.New)
	m.Pieces = [][]byte{sealed}
	return m.sign(f.signing()), err
}

func (c *Ceremony) seats(names []string) (seats []record.Validator, _ error) {
	for _, name := range names {
		v, ok := slices.BinarySearchFunc(c.Charter.Cards, Card{Name: name}, byName)
		if !ok {
			return nil, fmt.Errorf("the charter names no validator %q", name)
		}
		seats = append(seats, record.Validator(v))
	}
	return seats, nil
}

func (c *Ceremony) canMend(team []record.Validator, holder record.Validator) bool {
	for i, v := range team {
		if v == holder || int(v) >= len(c.Charter.Cards) || i > 0 && v <= team[i-1] {
			return false
		}
	}
	return len(team) == c.Charter.threshold()
}

// weight is a helper's coefficient in Lagrange's formula for the holder's share.
func weight(helper record.Validator, team []record.Validator, holder record.Validator) kyber.Scalar {
	gap := func(a, b record.Validator) kyber.Scalar { return g2{}.Scalar().SetInt64(int64(a) - int64(b)) }
	above, below := g2{}.Scalar().One(), g2{}.Scalar().One()
	for _, other := range team {
		if other != helper {
			above.Mul(above, gap(holder, other))
			below.Mul(below, gap(helper, other))
		}
	}
	return g2{}.Scalar().Div(above, below)
}

// mendFile is where a helper's term of a holder's share belongs.
func (f *Folder) mendFile(holder, helper string) string {
	return filepath.Join(f.dir, "mend."+holder+"+"+helper)
}

// mended returns the founder's share, if a whole team has posted true terms.
func (f *Founder) mended(folder *Folder, self record.Validator) (seal.Secret, error) {
	teams := map[string][]*message{}
	for v, card := range folder.Charter.Cards {
		signed, _ := read(folder.mendFile(f.Card.Name, card.Name), folder.maxMessage())
		m, err := folder.open(signed)
		if err == nil && int(m.From) == v && folder.canMend(m.Helpers, self) && slices.Contains(m.Helpers, m.From) {
			team := string(record.Encode(m.Helpers))
			teams[team] = append(teams[team], m)
		}
	}
	for _, posts := range teams {
		if len(posts) < folder.Charter.threshold() { // only one team can have a majority
			continue
		}
		sum, terms := g2{}.Scalar(), make([]kyber.Scalar, len(posts))
		for i, m := range posts {
			plain, _ := ecies.Decrypt(g2{}, f.exchange(), slices.Concat(m.Pieces...), sha256.New)
			terms[i] = g2{}.Scalar().SetBytes(plain)
			sum.Add(sum, terms[i])
		}
		if secret := secretOf(sum); secret.Public() == folder.outcome.members[self] {
			return secret, nil
		}
		return seal.Secret{}, folder.blame(posts, terms, self)
	}
	return seal.Secret{}, fmt.Errorf("ask %d other validators to run: tallyhall found mend", folder.Charter.threshold())
}

// blame finds why a team's terms do not add up. Each must fit its sender's key
// and masks, and two helpers must have opposite masks for each other.
func (c *Ceremony) blame(posts []*message, terms []kyber.Scalar, holder record.Validator) error {
	name := func(i int) string { return c.Charter.Cards[posts[i].From].Name }
	masks := make([][]point, len(posts))
	for i, m := range posts {
		want := new(point)
		sound := len(m.Commitments) == len(posts) && want.UnmarshalBinary(c.outcome.members[m.From][:]) == nil
		want.Mul(weight(m.From, m.Helpers, holder), want)
		masks[i] = make([]point, len(posts))
		for j := 0; sound && j < len(posts); j++ {
			sound = masks[i][j].UnmarshalBinary(m.Commitments[j]) == nil
			want.Add(want, &masks[i][j])
		}
		if !sound || !want.Equal(new(point).Mul(terms[i], nil)) || !masks[i][i].Equal(new(point)) {
			return fmt.Errorf("%s gave false help; ask again, with another helper in its place", name(i))
		}
		for j := range i {
			if !masks[i][j].Equal(new(point).Neg(&masks[j][i])) {
				return fmt.Errorf("%s or %s gave false help; ask again, without one and then the other", name(j), name(i))
			}
		}
	}
	return errors.New("the help does not add up")
}
