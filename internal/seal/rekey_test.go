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

func TestEachHeightTakesTheSharesOfItsOwnGroup(t *testing.T) {
	before, after := deal(t, 4), reshared(t)
	c := before.collector(1)
	if err := c.Rekey(after.group); err != nil || c.Settled() {
		t.Fatalf("got %v, and settled is %v", err, c.Settled())
	}
	c.Expect(2, trueRoot)
	old, _ := c.KeyOf(1, 1)
	present, _ := c.KeyOf(2, 1)
	if _, stays := c.KeyOf(2, 0); stays || old != before.group.Members[1] || present != after.group.Members[1] {
		t.Error("a height names the wrong key")
	}

	after.sign(c, 1, trueRoot, 4, 5, 6) // newcomers have no say in the past
	after.sign(c, 2, trueRoot, 0, 4, 5, 6)
	before.sign(c, 1, trueRoot, 0, 1)
	before.combine(c, 3, 0)

	restored := before.collector()
	if err := restored.Restore(c.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Collector{c, restored} {
		before.sign(c, 1, trueRoot, 2)
		before.combine(c, 4, 1) // validator 0 has no say in height 2
		before.sign(c, 2, trueRoot, 1)
		after.combine(c, 5, 0, record.Validator(1))
		after.sign(c, 2, trueRoot, 2)
		after.combine(c, 6, 1)
	}
	if !c.Settled() || !bytes.Equal(c.Snapshot(), restored.Snapshot()) {
		t.Error("the collectors did not settle alike")
	}
}

func TestTheKeyCannotChange(t *testing.T) {
	group := reshared(t).group
	group.Key = group.Members[1]
	if deal(t, 4).collector().Rekey(group) == nil {
		t.Error("it took another key")
	}
}
