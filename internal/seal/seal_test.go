package seal

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/tallyhall/tallyhall/internal/record"
)

var (
	network   = record.Network{1}
	trueRoot  = record.Digest{2}
	otherRoot = record.Digest{3}
)

type signers struct {
	testing.TB
	group   Group
	secrets []Secret
}

func deal(t testing.TB, validators int) signers {
	group, secrets, err := Deal(validators, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	return signers{t, group, secrets}
}

// collector expects trueRoot at each of the heights.
func (s signers) collector(heights ...uint64) *Collector {
	c, err := NewCollector(network, s.group)
	if err != nil {
		s.Fatal(err)
	}
	for _, height := range heights {
		c.Expect(height, trueRoot)
	}
	return c
}

func (s signers) sign(c *Collector, height uint64, root record.Digest, validators ...record.Validator) {
	for _, v := range validators {
		c.Add(v, s.secrets[v].Sign(network, height, root))
	}
}

func (s signers) combine(c *Collector, block uint64, wantSeals int, wantBlamed ...record.Validator) []Seal {
	s.Helper()
	seals, blamed, err := c.Combine(block)
	if slices.Sort(blamed); err != nil || len(seals) != wantSeals || !slices.Equal(blamed, wantBlamed) {
		s.Fatalf("got %d seals, blamed %v, error %v; want %d seals, blamed %v", len(seals), blamed, err, wantSeals, wantBlamed)
	}
	return seals
}

func span(from, to int) (validators []record.Validator) {
	for v := from; v < to; v++ {
		validators = append(validators, record.Validator(v))
	}
	return validators
}

func TestEveryMajorityMakesTheSameSeal(t *testing.T) {
	s := deal(t, 8)
	a, b := s.collector(1, 2), s.collector(1)
	s.sign(a, 1, trueRoot, 0, 1, 2, 3, 3, 3)
	s.combine(a, 3, 0) // half is too few, however often one of them signs
	s.sign(a, 2, trueRoot, 0, 1, 2, 3, 4)
	s.combine(a, 4, 0) // height 2 waits for height 1
	s.sign(a, 1, trueRoot, 4)
	s.sign(b, 1, trueRoot, 7, 6, 5, 1, 3)
	first, second := s.combine(a, 5, 2), s.combine(b, 5, 1)
	if first[0] != second[0] {
		t.Error("two majorities made different seals")
	}
	if first[0].Signature.Seed() == first[1].Signature.Seed() {
		t.Error("one root gave the same seed at two heights")
	}
}

func TestFalseSharesAreBlamedOnceAndStallNothing(t *testing.T) {
	s := deal(t, 19)
	c := s.collector(1, 2)
	s.sign(c, 1, otherRoot, 0)
	c.Add(1, record.Share{Height: 1, Signature: []byte("junk")})
	c.Add(2, s.secrets[3].Sign(network, 1, trueRoot)) // a copy of another's
	c.Add(3, s.secrets[3].Sign(record.Network{9}, 1, trueRoot))
	c.Add(4, outsideSubgroup(s.secrets[4].Sign(network, 1, trueRoot)))
	c.Add(500, record.Share{Height: 1})
	s.sign(c, 7, otherRoot, 5) // nobody awaits that height
	s.sign(c, 1, trueRoot, span(5, 15)...)
	s.combine(c, 3, 1, span(0, 5)...)

	s.sign(c, 2, otherRoot, span(0, 5)...)
	s.sign(c, 2, trueRoot, span(5, 15)...)
	s.combine(c, 4, 1)

	s.combine(c, 3+disgrace, 0)
	c.Expect(3+disgrace, trueRoot)
	s.sign(c, 3+disgrace, trueRoot, span(0, 10)...)
	s.combine(c, 4+disgrace, 1) // they count again
}

func TestHalvingFindsLiarsWhereverTheyStand(t *testing.T) {
	s := deal(t, 70)
	c, liars := s.collector(1), []record.Validator{0, 34, 35, 69}
	for v := range record.Validator(70) {
		if slices.Contains(liars, v) {
			s.sign(c, 1, otherRoot, v)
		}
		s.sign(c, 1, trueRoot, v) // a second share counts for nothing
	}
	s.combine(c, 2, 1, liars...)
}

// outsideSubgroup adds a point that a pairing does not notice.
func outsideSubgroup(share record.Share) record.Share {
	stray := bls.GeneratePointNotInG1(fp.NewElement(7))
	point, _ := decompress(Signature(share.Signature))
	spoiled := new(bls.G1Affine).FromJacobian(stray.AddMixed(&point)).Bytes()
	return record.Share{Height: share.Height, Signature: spoiled[:]}
}

func TestANodeWithAnotherRootKnowsThatItIsAtFault(t *testing.T) {
	s := deal(t, 7)
	c := s.collector(1)
	s.sign(c, 1, trueRoot, 0, 1) // liars humour it
	s.sign(c, 1, otherRoot, 2, 3)
	s.combine(c, 2, 0, 2, 3)
	s.sign(c, 1, otherRoot, 4, 5)
	if _, _, err := c.Combine(3); !errors.Is(err, ErrDiverged) {
		t.Fatalf("got %v, want ErrDiverged", err)
	}
}

func TestARestoredCollectorCarriesOnAlike(t *testing.T) {
	s := deal(t, 7)
	c, restored := s.collector(1), s.collector()
	s.sign(c, 1, otherRoot, 0)
	s.sign(c, 1, trueRoot, 1, 2, 3)
	s.combine(c, 2, 0, 0)
	if err := restored.Restore(c.Snapshot()); err != nil {
		t.Fatal(err)
	}
	for _, c := range []*Collector{c, restored} {
		s.sign(c, 1, otherRoot, 0)
		s.sign(c, 1, trueRoot, 4)
		s.combine(c, 3, 1)
	}
	if !bytes.Equal(c.Snapshot(), restored.Snapshot()) {
		t.Error("their snapshots differ")
	}
}

// proofs seals a height with this many receipts.
func (s signers) proofs(count int) (*Verifier, []Proof) {
	var statements [][]byte
	var leaves []record.Digest
	for i := range count {
		statements = append(statements, record.Encode(record.Statement{Receipt: &record.Digest{byte(i)}}))
		leaves = append(leaves, Leaf(statements[i]))
	}
	tree, c := NewTree(leaves), s.collector()
	c.Expect(1, tree.Root())
	s.sign(c, 1, tree.Root(), span(0, len(s.secrets))...)
	signature := s.combine(c, 2, 1)[0].Signature
	proofs := make([]Proof, count)
	for i := range proofs {
		proofs[i] = tree.Prove(1, signature, i, statements[i])
	}
	verifier, err := NewVerifier(network, s.group.Key)
	if err != nil {
		s.Fatal(err)
	}
	return verifier, proofs
}

func TestEveryLeafHasAProof(t *testing.T) {
	for count := 1; count <= 9; count++ {
		verifier, proofs := deal(t, 4).proofs(count)
		for i, proof := range proofs {
			if statement, err := verifier.Verify(proof); err != nil || statement.Receipt[0] != byte(i) {
				t.Errorf("leaf %d of %d: got %+v, %v", i, count, statement, err)
			}
		}
	}
}

func TestATamperedProofFails(t *testing.T) {
	s := deal(t, 4)
	verifier, proofs := s.proofs(5)
	if _, err := verifier.Verify(proofs[4]); err != nil { // and now its seal is remembered
		t.Fatal(err)
	}
	for name, tamper := range map[string]func(*Proof){
		"height":         func(p *Proof) { p.Height++ },
		"index":          func(p *Proof) { p.Index++ },
		"index too high": func(p *Proof) { p.Index += 8 },
		"negative index": func(p *Proof) { p.Index -= 8 },
		"statement":      func(p *Proof) { p.Statement = proofs[0].Statement },
		"short path":     func(p *Proof) { p.Path = p.Path[1:] },
		"no seal":        func(p *Proof) { p.Signature = nil },
		"one share": func(p *Proof) {
			root, _ := p.Root()
			p.Signature = s.secrets[0].Sign(network, 1, root).Signature
		},
		"outside the subgroup": func(p *Proof) { p.Signature = outsideSubgroup(record.Share{Signature: p.Signature}).Signature },
	} {
		proof := proofs[4]
		tamper(&proof)
		if _, err := verifier.Verify(proof); !errors.Is(err, ErrBadProof) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	elsewhere, _ := NewVerifier(record.Network{9}, s.group.Key)
	if _, err := elsewhere.Verify(proofs[4]); err == nil {
		t.Error("a proof was good on another network")
	}
}

func FuzzVerify(f *testing.F) {
	verifier, proofs := deal(f, 4).proofs(3)
	seed, _ := json.Marshal(proofs[1])
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var proof Proof
		if json.Unmarshal(text, &proof) != nil {
			return
		}
		if _, err := verifier.Verify(proof); err == nil && (proof.Index > 2 || !bytes.Equal(proof.Statement, proofs[proof.Index].Statement)) {
			t.Fatalf("proved %x", proof.Statement)
		}
	})
}

func BenchmarkCombine400(b *testing.B) {
	s := deal(b, 400)
	for _, liars := range []int{0, 1, 133} {
		b.Run(fmt.Sprint(liars, "-false"), func(b *testing.B) {
			c := s.collector(1)
			for v := range record.Validator(400) {
				root := trueRoot
				if v%3 == 1 && int(v/3) < liars {
					root = otherRoot
				}
				s.sign(c, 1, root, v)
			}
			snapshot := c.Snapshot()
			for b.Loop() {
				c.checked.Purge()
				if err := c.Restore(snapshot); err != nil {
					b.Fatal(err)
				}
				if seals, blamed, _ := c.Combine(2); len(seals) != 1 || len(blamed) != liars {
					b.Fatalf("%d seals, %d blamed", len(seals), len(blamed))
				}
			}
		})
	}
}

func BenchmarkSign(b *testing.B) {
	secret := deal(b, 4).secrets[0]
	for b.Loop() {
		secret.Sign(network, 1, trueRoot)
	}
}

func BenchmarkVerify(b *testing.B) {
	verifier, proofs := deal(b, 4).proofs(3000)
	b.Run("new seal", func(b *testing.B) {
		for b.Loop() {
			verifier.checked.Purge()
			verifier.Verify(proofs[7])
		}
	})
	b.Run("known seal", func(b *testing.B) {
		for b.Loop() {
			verifier.Verify(proofs[7])
		}
	})
}

// Seals may stall while the log goes on, as when some validators lack their shares.
func TestTheSameLiarsDoNotAddUpToADivergence(t *testing.T) {
	s := deal(t, 7)
	c := s.collector(1)
	s.sign(c, 1, trueRoot, 0, 1, 2)
	for _, block := range []uint64{2, 3 + disgrace} {
		s.combine(c, block-1, 0)
		s.sign(c, 1, otherRoot, 5, 6)
		s.combine(c, block, 0, 5, 6)
	}
}
