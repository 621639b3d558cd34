package replica

import (
	"errors"
	"testing"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// sealFor returns the network's seal of any root, as it is flooded.
func (s *story) sealFor(link record.Link) []byte {
	collector, err := seal.NewCollector(s.network, s.genesis.Seal)
	s.must(err)
	collector.Expect(link.Height, link.Root)
	for v, secret := range s.secrets {
		collector.Add(record.Validator(v), secret.Sign(s.network, link.Height, link.Root))
	}
	seals, _, err := collector.Combine(link.Height + 1)
	s.must(err)
	return seal.SignedRoot{Root: link.Root, Signature: seals[0].Signature}.Bytes()
}

// ended returns a story whose newest block, the only one that is unsealed, has ended a question.
func ended(t *testing.T) (s *story, isProved func() bool) {
	s = begin(t)
	s.block(s.carry(s.ask("k")))
	for len(s.block(s.shares()...).Effects.Ended) == 0 {
	}
	return s, func() bool {
		s.EarlySeals()
		result, err := s.Ended(record.QuestionFor("app", "k"), false)
		history, errHistory := s.History(0, 10, false)
		own, errOwn := s.HistoryOf("app", 0, 10)
		s.must(errors.Join(err, errHistory, errOwn))
		if isProved := result.Proof != nil; isProved != (len(history) == 1) || isProved != (len(own) > 0) {
			t.Fatalf("its proof is %v, and the histories have %d and %d results", result.Proof, len(history), len(own))
		}
		return result.Proof != nil && s.verify(*result.Proof).Result != nil
	}
}

func TestAFloodedSealProvesAResultOnceItsBlockLasts(t *testing.T) {
	s, isProved := ended(t)
	s.digest() // Each counts the shelf's rows that have changed since the last.
	link, state := s.Unsealed()[0], s.digest()
	changed, stop := s.Watch(record.QuestionFor("app", "k"))
	defer stop()
	s.Lasts(link.Height - 1)
	if s.must(s.CheckSeal(link.Height, s.sealFor(link))); isProved() || len(changed) > 0 {
		t.Fatal("a result was proved while a recovery could still give its block up")
	}
	if s.Lasts(link.Height); !isProved() || len(changed) == 0 {
		t.Fatal("the result waits for the log")
	}
	if s.digest() != state {
		t.Error("a flooded seal changed the state")
	}
	if s.block(); !isProved() {
		t.Error("a block without the seal took the proof away")
	}
	if seals := s.block(s.shares()...).Block.Seals; len(seals) != 1 || !isProved() || s.early.heights[link.Height] != nil {
		t.Errorf("the hall then got %d seals, and the flooded one is %+v", len(seals), s.early.heights[link.Height])
	}
}

func TestOnlyASealOfThisNodesOwnRootProvesAnything(t *testing.T) {
	s, isProved := ended(t)
	link := s.Unsealed()[0]
	s.Lasts(link.Height)
	forged := s.sealFor(record.Link{Height: link.Height + 1, Root: link.Root})
	for _, junk := range [][]byte{nil, forged[1:], forged, make([]byte, len(forged))} {
		if err := s.CheckSeal(link.Height, junk); !errors.Is(err, seal.ErrBadProof) || isProved() {
			t.Fatalf("%x gave %v", junk, err)
		}
	}
	// As of a history that a recovery has given up. Its sender may be honest.
	if s.must(s.CheckSeal(link.Height, s.sealFor(record.Link{Height: link.Height}))); len(s.EarlySeals()) > 0 || isProved() {
		t.Fatal("the seal of another root was used")
	}
	if s.must(s.CheckSeal(link.Height, s.sealFor(link))); !isProved() {
		t.Error("the true seal was not used")
	}
}

func TestFloodedSealsAreServedInOrder(t *testing.T) {
	s := begin(t)
	s.enter(s.carry(s.ask("k")))
	s.block()
	links := s.Unsealed()
	first, last := links[0], links[len(links)-1]
	isServed := func(link record.Link) bool {
		s.EarlySeals()
		proof, err := s.SealAt(link.Height)
		s.must(err)
		return proof != nil
	}
	if s.must(s.CheckSeal(last.Height, s.sealFor(last))); first == last || isServed(last) {
		t.Fatalf("of %v, the last was served first", links)
	}
	for _, link := range links {
		s.must(s.CheckSeal(link.Height, s.sealFor(link)))
	}
	if !isServed(first) || !isServed(last) {
		t.Error("the seals wait for the log")
	}
}

func TestANodeFloodsTheSealThatItHasCombinedUnlessAShareWasFalse(t *testing.T) {
	for _, hasFalse := range []bool{false, true} {
		s, _ := ended(t)
		offers := s.shares()
		if hasFalse {
			offers[0] = s.falseShares()
		}
		for _, entry := range offers {
			s.must(s.Check(entry))
		}
		seals := s.EarlySeals()
		if hasFalse == (len(seals) > 0) || len(seals) > 0 && string(seals[0].Bytes()) != string(s.sealFor(s.Unsealed()[0])) {
			t.Errorf("with a false share (%v), it floods %v", hasFalse, seals)
		}
		if again := s.EarlySeals(); len(again) > 0 {
			t.Errorf("it floods %v again", again)
		}
	}
}
