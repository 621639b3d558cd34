package seal

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tallyhall/tallyhall/internal/record"
)

// reshared deals the key of [deal] afresh to seven validators, of whom 0 then leaves.
func reshared(t *testing.T) signers {
	sameKey := io.LimitReader(rand.NewChaCha8([32]byte{}), 2*fr.Bytes)
	group, secrets, err := Deal(7, io.MultiReader(sameKey, rand.NewChaCha8([32]byte{1})))
	if err != nil {
		t.Fatal(err)
	}
	group.Members[0] = PublicKey{}
	return signers{t, group, secrets}
}

func TestWaitingHeightsGoToTheNewGroup(t *testing.T) {
	before, after := deal(t, 4), reshared(t)
	c := before.collector(1)
	before.sign(c, 1, trueRoot, 0, 1)
	if err := c.Rekey(after.group); err != nil {
		t.Fatal(err)
	}
	after.sign(c, 1, trueRoot, 0, 4, 5, 6) // validator 0 has no say, and the old shares are gone
	after.combine(c, 3, 0)

	restored := after.collector()
	if err := restored.Restore(c.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Collector{c, restored} {
		before.sign(c, 1, trueRoot, 1)
		after.combine(c, 4, 0, record.Validator(1))
		after.sign(c, 1, trueRoot, 2)
		after.combine(c, 5, 1)
	}
	if !bytes.Equal(c.Snapshot(), restored.Snapshot()) {
		t.Error("the collectors did not end alike")
	}
}

func TestTheKeyCannotChange(t *testing.T) {
	group := reshared(t).group
	group.Key = group.Members[1]
	if deal(t, 4).collector().Rekey(group) == nil {
		t.Error("it took another key")
	}
}
