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

// A holder that was absent could not complain, so a cheat can leave it without
// a share. Any majority of the others can then mend it: its share is a weighted
// sum of theirs. Each helper sends its summand under masks, one for each other
// helper, which that helper subtracts. Only the sum means anything, so the holder
// learns its own share and nobody else's, and it is safe to help whoever asks.

// mend returns the summand that a helper, who has this new share, gives of another's.
func (s *speaker) mend(own seal.Secret, holder string, helpers []string) ([]byte, error) {
	ids, err := s.holdersNamed(append([]string{holder}, helpers...))
	if err != nil {
		return nil, err
	}
	to, team := ids[0], slices.Compact(slices.Sorted(slices.Values(ids[1:])))
	if !s.canMend(team, to) || !slices.Contains(team, s.self) {
		return nil, fmt.Errorf("the helpers must be exactly %d validators, with %s and without %s", s.threshold(), s.name, holder)
	}

	m := &message{From: s.self, After: s.after, Helpers: team, Commitments: make([][]byte, len(team))}
	summand := g2{}.Scalar().Mul(s.weight(s.self, team, int(s.parties[to].number)), scalarOf(own))
	for i, other := range team {
		mask := g2{}.Scalar()
		if other != s.self {
			shared := keyOf(new(point).Mul(scalarOf(own), s.newShareKey(other)))
			seed := record.Hash("mask", s.after[:], record.Number(to), record.Encode(team), shared[:])
			if mask.Pick(g2{}.XOF(seed[:])); other < s.self {
				mask.Neg(mask)
			}
		}
		summand.Add(summand, mask)
		commitment := secretOf(mask).Public()
		m.Commitments[i] = commitment[:]
	}
	plain := secretOf(summand)
	sealed, err := ecies.Encrypt(g2{}, s.exchangeKey(to), plain[:], sha256.New)
	m.Pieces = [][]byte{sealed}
	return m.sign(s.signing), err
}

func (c *Ceremony) newShareKey(holder partyID) kyber.Point {
	return pointOf(c.conclusion.members[c.parties[holder].number])
}

func (c *Ceremony) canMend(team []partyID, holder partyID) bool {
	for i, v := range team {
		if v == holder || int(v) >= c.holders || i > 0 && v <= team[i-1] {
			return false
		}
	}
	return len(team) == c.threshold()
}

// mendFile is where a helper's summand of a holder's share belongs.
func (f *Folder) mendFile(holder, helper string) string {
	return filepath.Join(f.Dir, "mend."+holder+"+"+helper)
}

// mended returns the holder's share, if a whole team has posted true summands.
func (s *speaker) mended(folder *Folder) (seal.Secret, error) {
	teams := map[string][]*message{}
	for from, helper := range s.parties[:s.holders] {
		signed, _ := read(folder.mendFile(s.name, helper.name), folder.maxMessage())
		m, err := folder.open(signed)
		if err == nil && int(m.From) == from && folder.canMend(m.Helpers, s.self) && slices.Contains(m.Helpers, m.From) {
			team := string(record.Encode(m.Helpers))
			teams[team] = append(teams[team], m)
		}
	}
	for _, posts := range teams {
		if len(posts) < s.threshold() { // only one team can have a majority
			continue
		}
		sum, summands := g2{}.Scalar(), make([]kyber.Scalar, len(posts))
		for i, m := range posts {
			summands[i] = s.decrypt(slices.Concat(m.Pieces...))
			sum.Add(sum, summands[i])
		}
		if secret := secretOf(sum); secret.Public() == folder.conclusion.members[s.number] {
			return secret, nil
		}
		return seal.Secret{}, folder.blame(posts, summands, s.self)
	}
	return seal.Secret{}, fmt.Errorf("ask %d other validators to run mend for it", s.threshold())
}

// blame finds why a team's summands do not add up. Each must fit its sender's key
// and masks, and two helpers must have opposite masks for each other.
func (c *Ceremony) blame(posts []*message, summands []kyber.Scalar, holder partyID) error {
	name := func(i int) string { return c.parties[posts[i].From].name }
	masks := make([][]point, len(posts))
	for i, m := range posts {
		want := new(point).Mul(c.weight(m.From, m.Helpers, int(c.parties[holder].number)), c.newShareKey(m.From))
		sound := len(m.Commitments) == len(posts)
		masks[i] = make([]point, len(posts))
		for j := 0; sound && j < len(posts); j++ {
			sound = masks[i][j].UnmarshalBinary(m.Commitments[j]) == nil
			want.Add(want, &masks[i][j])
		}
		if !sound || !want.Equal(new(point).Mul(summands[i], nil)) || !masks[i][i].Equal(new(point)) {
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

// Mend posts, for the validator in dir, its summand of another's share.
func Mend(dir string, folder *Folder, holder string, helpers []string) error {
	o, err := attend(dir, folder)
	if err != nil {
		return err
	} else if folder.Round() != Done || !o.holds {
		return errors.New("only one who has a new share can help, and only once the last round is closed")
	}
	secret, err := o.ownShare()
	if err != nil {
		return err
	}
	message, err := o.mend(secret, holder, helpers)
	if err != nil {
		return err
	}
	return publish(folder.mendFile(holder, o.name), message)
}
