package seal

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
)

func TestSealsThatCannotBeOfOneHistory(t *testing.T) {
	var network record.Network
	_, secrets, _ := Deal(4, rand.NewChaCha8([32]byte{}))
	key := secrets[0] // as if it were the whole
	prove := func(height uint64, leaf int, statements ...record.Statement) Proof {
		var leaves []record.Digest
		for _, s := range statements {
			leaves = append(leaves, Leaf(record.Encode(s)))
		}
		tree := NewTree(leaves)
		return tree.Prove(height, Signature(key.Sign(network, height, tree.Root()).Signature), leaf, record.Encode(statements[leaf]))
	}
	result := func(key string, seq uint64) record.Statement {
		return record.Statement{Result: &record.Result{Question: record.QuestionFor("app", key)}, Seq: seq}
	}
	link := func(height uint64, root record.Digest) record.Statement {
		return record.Statement{Link: &record.Link{Height: height, Root: root}}
	}
	first := prove(7, 0, result("a", 1), result("b", 2))
	root, _ := first.Root()
	forged := prove(7, 0, result("a", 1))
	forged.Signature = first.Signature

	for name, c := range map[string]struct {
		second            Proof
		forked, witnessed bool
	}{
		"the same proof":               {first, false, false},
		"its neighbour":                {prove(7, 1, result("a", 1), result("b", 2)), false, false},
		"the next height":              {prove(9, 0, link(7, root)), false, false},
		"a forgery":                    {forged, false, false},
		"another root for its height":  {prove(7, 0, result("c", 3)), true, true},
		"another end for its question": {prove(8, 0, result("a", 3)), true, true},
		"another result in its place":  {prove(8, 0, result("c", 1)), true, true},
		"a link to another root":       {prove(9, 0, link(7, record.Digest{1})), true, true},
		"a link that passes it over":   {prove(9, 0, link(6, record.Digest{1})), true, false},
	} {
		verifier, _ := NewVerifier(network, key.Public())
		if verifier.Forked(Fork{first, c.second}) != c.forked || verifier.Forked(Fork{c.second, first}) != c.forked {
			t.Errorf("%s: want forked to be %v", name, c.forked)
		}
		witness := NewWitness(verifier)
		witness.Verify(first)
		witness.Verify(c.second)
		_, err := witness.Verify(first)
		if fork, alarmed := errors.AsType[*Fork](err); alarmed != c.witnessed || alarmed && !verifier.Forked(*fork) {
			t.Errorf("%s: the witness then says %v", name, err)
		}
	}
}
