package order

import (
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func packed(votes ...*types.Vote) frame {
	var all []*packedVote
	for _, v := range votes {
		all = append(all, new(packVote(v)))
	}
	return voteFrames(all)[0]
}

func (s script) counted(v *types.Vote) bool {
	held := s.victim.consensus.GetRoundState().Votes.Prevotes(v.Round).GetByIndex(v.ValidatorIndex)
	return held != nil && slices.Equal(held.Signature, v.Signature)
}

func TestAVoteIsUnpackedAsItWasSigned(t *testing.T) {
	virtual.Parallel(t, testAVoteIsUnpackedAsItWasSigned)
}

func testAVoteIsUnpackedAsItWasSigned(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("entry")
	zeros := types.BlockID{Hash: make([]byte, 32), PartSetHeader: types.PartSetHeader{Total: 1, Hash: make([]byte, 32)}}
	for _, choice := range []types.BlockID{block, zeros, nothing} {
		for _, when := range []time.Time{{}, time.Unix(0, 0).UTC(), time.Now().Round(0).UTC(), endOfTime} {
			v := l.vote(1, precommit, choice)
			v.Timestamp = when
			votes, err := votesIn(packed(v), nil)
			if err != nil {
				t.Fatal(err)
			}
			if got, err := l.victim.chain.latest().unpackVote(votes[0]); !reflect.DeepEqual(got, v) {
				t.Errorf("%v became %v: %v", v, got, err)
			}
		}
	}
}

// shift adds to the second half of a signature. Two opposite shifts would cancel in a sum without weights.
func shift(v *types.Vote, by *scalar.Scalar) {
	s, _ := scalar.NewFromCanonicalBytes(v.Signature[32:])
	_ = s.Add(s, by).ToBytes(v.Signature[32:])
}

func TestAForgeryInAGroupNeitherPassesNorSinksTheRest(t *testing.T) {
	virtual.Parallel(t, testAForgeryInAGroupNeitherPassesNorSinksTheRest)
}

func testAForgeryInAGroupNeitherPassesNorSinksTheRest(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("entry")
	forgeries := []func(a, b *types.Vote){
		func(a, _ *types.Vote) { a.Signature[known.Below(t, 64)] ^= 1 << known.Below(t, 8) },
		func(a, _ *types.Vote) { clear(a.Signature) },
		func(a, _ *types.Vote) { a.Timestamp = a.Timestamp.Add(1) },
		func(a, _ *types.Vote) { a.BlockID = nothing },
		func(a, _ *types.Vote) { a.Type = precommit },
		func(a, _ *types.Vote) { a.ValidatorIndex = (a.ValidatorIndex + 1) % 4 },
		func(a, b *types.Vote) { a.Signature, b.Signature = b.Signature, a.Signature },
		func(a, b *types.Vote) { shift(a, scalar.One()); shift(b, scalar.New().Neg(scalar.One())) },
	}
	for _, size := range []int{1, 2, 7, 64, 300} { // The library sums large groups another way.
		for i, forge := range forgeries {
			votes, memory := make([]*types.Vote, size), newChecked()
			for j := range votes {
				votes[j] = l.vote(int64(j), prevote, block)
			}
			forge(votes[known.Below(t, size)], votes[known.Below(t, size)])
			lent := memory.lend(l.state.Validators)
			for j, passed := range memory.check(l.victim.chain, votes...) {
				v := votes[j]
				key, message := lent.Validators[v.ValidatorIndex].PubKey, types.VoteSignBytes(l.state.ChainID, v.ToProto())
				if want := ed25519.Verify(key.Bytes(), message, v.Signature); passed != want || key.VerifySignature(message, v.Signature) != want {
					t.Errorf("forgery %d among %d: vote %d should have got %v", i, size, j, want)
				}
			}
		}
	}
}

func TestACheckedSignatureIsGoodForNoOtherKeyOrMessage(t *testing.T) {
	virtual.Parallel(t, testACheckedSignatureIsGoodForNoOtherKeyOrMessage)
}

func testACheckedSignatureIsGoodForNoOtherKeyOrMessage(t *testing.T) {
	l, memory := newLiar(t), newChecked()
	v := l.vote(0, prevote, nothing)
	memory.check(l.victim.chain, v)
	message := types.VoteSignBytes(l.state.ChainID, v.ToProto())
	for i, validator := range memory.lend(l.state.Validators).Validators {
		if key := validator.PubKey; key.VerifySignature(message, v.Signature) != (i == int(v.ValidatorIndex)) || key.VerifySignature(message[1:], v.Signature) {
			t.Errorf("the key in place %d misjudges a vote from place %d", i, v.ValidatorIndex)
		}
	}
}

func TestAPeerThatPassesOnAForgeryIsBannedAndTheTrueVotesCount(t *testing.T) {
	virtual.Parallel(t, testAPeerThatPassesOnAForgeryIsBannedAndTheTrueVotesCount)
}

func testAPeerThatPassesOnAForgeryIsBannedAndTheTrueVotesCount(t *testing.T) {
	s := newScript(t)
	s.victim.conduct.halted = func() bool { return false } // It has no peers to make blocks with.
	good, hidden := s.vote(turnB, prevote, nothing), s.vote(turnC, prevote, nothing)
	forged := hidden.Copy()
	forged.Signature = good.Signature
	s.await("the ban", func() bool {
		if link := s.dial(newPeers(s.victim).service(), packed(forged, good)); link != nil {
			s.t.Cleanup(link.Close)
		}
		return len(s.banned) > 0
	})
	s.must(s.tell(kindVotes, position{height: 1}, packed(hidden).body()))
	s.await("both true votes", func() bool { return s.counted(good) && s.counted(hidden) })
}

func TestJunkAfterATrueVoteDoesNotHideIt(t *testing.T) {
	virtual.Parallel(t, testJunkAfterATrueVoteDoesNotHideIt)
}

func testJunkAfterATrueVoteDoesNotHideIt(t *testing.T) {
	s := newScript(t)
	before, after := s.vote(turnB, prevote, nothing), s.vote(turnC, prevote, nothing)
	stranger := before.Copy()
	stranger.ValidatorIndex = 4
	if err := s.tell(kindVotes, position{height: 1}, packed(before, stranger, after).body()); !errors.Is(err, errJunk) {
		t.Errorf("a vote from a fifth place of four got %v", err)
	}
	s.must(s.tell(kindVotes, position{height: 1}, packed(before, after).body()))
	s.await("both true votes", func() bool { return s.counted(before) && s.counted(after) })
}

// Or a liar could have an honest node banned for flooding.
func TestOnlyOneOfAValidatorsVotesInAStepIsPassedOn(t *testing.T) {
	virtual.Parallel(t, testOnlyOneOfAValidatorsVotesInAStepIsPassedOn)
}

func testOnlyOneOfAValidatorsVotesInAStepIsPassedOn(t *testing.T) {
	s := newScript(t)
	for _, entry := range []string{"one", "two", "three"} {
		_, block := s.makeBlock(entry)
		s.must(s.tell(kindVotes, position{height: 1}, packed(s.vote(turnL, prevote, block), s.vote(turnL, prevote, block)).body()))
	}
	last := s.vote(turnB, prevote, nothing)
	s.must(s.tell(kindVotes, position{height: 1}, packed(last).body()))
	s.await("the last vote", func() bool { return s.counted(last) })
	frames, _ := s.victim.gossip.outgoing(&peer{at: position{height: 1}})
	var passed []packedVote
	for _, f := range frames {
		votes, _ := votesIn(f, nil)
		passed = append(passed, votes...)
	}
	if len(passed) != 2 {
		t.Errorf("%d votes of two validators were passed on", len(passed))
	}
	if !s.victim.gossip.voteVerifier.wary.Load() {
		t.Error("the verifier would still keep spare votes waiting")
	}
}

func TestSpareVotesWaitOnlyWhileAllGoesWell(t *testing.T) {
	virtual.Test(t, testSpareVotesWaitOnlyWhileAllGoesWell)
}

func testSpareVotesWaitOnlyWhileAllGoesWell(t *testing.T) {
	const validators, supermajority = 400, 267
	first := moment{position: position{height: 1}, proposeLimit: time.Hour}
	for name, c := range map[string]struct {
		then func(*voteVerifier, *moment)
		due  bool
	}{
		"nothing happens":    {func(*voteVerifier, *moment) {}, false},
		"the height ends":    {func(_ *voteVerifier, m *moment) { m.height++ }, false},
		"the round fails":    {func(_ *voteVerifier, m *moment) { m.round++ }, true},
		"time passes":        {func(_ *voteVerifier, m *moment) { m.proposeLimit = 0 }, true},
		"a validator cheats": {func(s *voteVerifier, _ *moment) { s.beWary() }, true},
	} {
		s, now := &voteVerifier{taken: map[voteHead]int{}}, first
		for range validators {
			s.add(brought{voteHead: voteHead{at: now.position}, votes: make([]*types.Vote, 1), when: time.Now()})
		}
		s.add(brought{voteHead: voteHead{now.position, [choiceBytes]byte{1}}, votes: make([]*types.Vote, 1), when: time.Now()})
		needed, _, _ := s.take(now, supermajority)
		c.then(s, &now)
		spare, _, _ := s.take(now, supermajority)
		if all := len(needed)+len(spare) == validators+1; len(needed) != supermajority+spareAfter+1 || all != c.due {
			t.Errorf("%s: %d votes were taken, and then %d", name, len(needed), len(spare))
		}
	}
}

// The test plants a false memory, which nothing else can, to see whom consensus asks.
func TestSeamConsensusAsksOurKeysAboutEveryVote(t *testing.T) {
	virtual.Parallel(t, testSeamConsensusAsksOurKeysAboutEveryVote)
}

func testSeamConsensusAsksOurKeysAboutEveryVote(t *testing.T) {
	s := newScript(t)
	for round := range int32(2) {
		unknown, remembered := s.signed(turnL, round, prevote, nothing), s.signed(turnB, round, prevote, nothing)
		unknown.Signature[0]++
		remembered.Signature[0]++
		memory := s.victim.gossip.checked
		memory.mu.Lock()
		memory.good[[64]byte(remembered.Signature)] = keyAndMessage{
			cmted.PubKey(s.member(turnB).Key.Public().(ed25519.PublicKey)), types.VoteSignBytes(s.state.ChainID, remembered.ToProto()),
		}
		memory.mu.Unlock()
		for _, v := range []*types.Vote{unknown, remembered} {
			_, _ = s.victim.consensus.AddVote(v, fromPeer)
		}
		s.await("the vote that is remembered", func() bool { return s.counted(remembered) })
		if s.counted(unknown) {
			t.Errorf("in round %d, consensus counted a forgery", round)
		}
	}
}

func TestSeamALastCommitIsStillCheckedWhole(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	parts, commit := s.decide("entry")
	s.must(s.tell(kindDecided, position{height: 1}, encodeDecided(parts, commit)))
	s.victim.gossip.checked.checkAhead(s.victim.chain, commit)
	state := s.victim.consensus.GetState()
	if _, lent := state.LastValidators.Validators[0].PubKey.(checkedKey); !lent {
		t.Fatal("the last validators have their own keys")
	}
	a, b := s.vote(turnL, precommit, nothing).ValidatorIndex, s.vote(turnB, precommit, nothing).ValidatorIndex
	for name, forge := range map[string]func(all []types.CommitSig){
		"":                    func([]types.CommitSig) {},
		"another's signature": func(all []types.CommitSig) { all[a].Signature, all[a].Timestamp = all[b].Signature, all[b].Timestamp },
		"one voter twice":     func(all []types.CommitSig) { all[a] = all[b] },
		"another's address":   func(all []types.CommitSig) { all[a].ValidatorAddress = all[b].ValidatorAddress },
		"another time":        func(all []types.CommitSig) { all[a].Timestamp = all[a].Timestamp.Add(1) },
		"no true signature":   func(all []types.CommitSig) { all[a].Signature = make([]byte, 64) },
		"too few":             func(all []types.CommitSig) { all[a] = types.NewCommitSigAbsent() },
	} {
		last := &types.Commit{Height: 1, BlockID: commit.BlockID, Signatures: slices.Clone(commit.Signatures)}
		forge(last.Signatures)
		block, err := state.MakeBlock(2, nil, last, nil, state.Validators.GetProposer().Address)
		s.must(err)
		s.victim.gossip.checked.checkAhead(s.victim.chain, last)
		if err := s.victim.executor.ValidateBlock(state, block); (err == nil) != (name == "") {
			t.Errorf("a commit with the fault %q gets %v", name, err)
		}
	}
}
