package order

import (
	"crypto/ed25519"
	"errors"
	"os"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func precommitOf(s *signer, height int64, at time.Time) *types.Vote {
	hash := make([]byte, 32)
	v := &types.Vote{
		Type: precommit, Height: height, Timestamp: at, BlockID: types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}},
		ValidatorAddress: cmted.PubKey(s.cfg.Key.Public().(ed25519.PublicKey)).Address(),
	}
	v.Signature = ed25519.Sign(s.cfg.Key, types.VoteSignBytes(s.cfg.LogID(), v.ToProto()))
	return v
}

func commitOf(v *types.Vote) *types.Commit {
	return &types.Commit{Height: v.Height, BlockID: v.BlockID, Signatures: []types.CommitSig{v.CommitSig()}}
}

func nonceOf(s *signer, line uint64, seen int64, history recoveries) []byte {
	c := &clearance{key: s.cfg.Key, line: line, chain: &chain{id: s.cfg.LogID()}, history: history.list(), pool: newPool(0, 1, 1)}
	c.offerNonce(seen)
	return c.nonce
}

// The key's first sign state, of line 0, was lost. With this one it was cleared by block 10, and has voted at height 20.
func TestOnlyWhatASignStateCannotAccountForOutdatesIt(t *testing.T) {
	virtual.Parallel(t, testOnlyWhatASignStateCannotAccountForOutdatesIt)
}

func testOnlyWhatASignStateCannotAccountForOutdatesIt(t *testing.T) {
	none, now := &types.Commit{}, time.Now().UTC()
	after := now.Add(time.Hour)
	recovery := recoveries{{Height: 15, Time: now.Add(time.Minute)}}
	type sign func(*signer) error
	block := func(height int64, last *types.Commit, txs ...types.Tx) *types.Block {
		return &types.Block{Header: types.Header{Height: height}, Data: types.Data{Txs: txs}, LastCommit: last}
	}
	vote := func(height int64, at time.Time) sign {
		return func(s *signer) error { return s.inspect(block(height, none), commitOf(precommitOf(s, height, at))) }
	}
	stray := func(height int64, at time.Time) sign {
		return func(s *signer) error { s.onStrayVote(precommitOf(s, height, at)); return nil }
	}
	nonce := func(seen int64, history recoveries) sign {
		return func(s *signer) error { return s.inspect(block(30, none, nonceOf(s, 0, seen, history)), none) }
	}
	for name, c := range map[string]struct {
		shown     sign
		recovered bool
		outdates  bool
	}{
		"a later vote in a commit": {shown: vote(21, now), outdates: true},
		"a later vote from a peer": {shown: stray(21, now), outdates: true},
		"a later vote in the next block": {outdates: true, shown: func(s *signer) error {
			return s.inspect(block(22, commitOf(precommitOf(s, 21, now))), none)
		}},
		"its last vote": {shown: vote(20, now)},
		"a forged vote": {shown: func(s *signer) error {
			v := precommitOf(s, 20, now)
			v.Height++
			return s.inspect(block(21, none), commitOf(v))
		}},
		"the first sign state's nonce, made since":  {shown: nonce(10, nil), outdates: true},
		"the first sign state's nonce, made before": {shown: nonce(9, nil)},
		"the nonce of a run that was killed": {shown: func(s *signer) error {
			return s.inspect(block(30, none, nonceOf(s, s.signState.Line, 25, nil)), none)
		}},
		"a forged nonce": {shown: func(s *signer) error {
			tx := nonceOf(s, s.signState.Line, 25, nil)
			tx[9]++
			return s.inspect(block(30, none, tx), none)
		}},
		"a vote that a recovery kept":                   {recovered: true, shown: vote(15, now)},
		"a vote that a recovery kept, by a peer":        {recovered: true, shown: stray(15, now)},
		"a vote that a recovery gave up":                {recovered: true, shown: stray(16, now)},
		"a vote since a recovery":                       {recovered: true, shown: vote(16, after), outdates: true},
		"a nonce that a recovery gave up":               {recovered: true, shown: nonce(18, nil)},
		"the first sign state's nonce since a recovery": {recovered: true, shown: nonce(1, recovery), outdates: true},
	} {
		restart := restarts(t)
		if err := os.Remove(restart().cfg.SignStateFile); err != nil {
			t.Fatal(err)
		}
		s := restart()
		s.clearAbove(10)
		expect(t, s, voteFor(precommit, 20, "a"), nil)
		if c.recovered {
			s.onRecovery(recovery)
		}
		s = restart()
		if err := c.shown(s); err != nil {
			t.Fatal(err)
		}
		for _, s := range []*signer{s, restart()} {
			if s.isConfirmed() == c.outdates || errors.Is(s.vouch(), errOutdated) != c.outdates {
				t.Errorf("after %s, confirmed is %v, and vouching gives: %v", name, s.isConfirmed(), s.vouch())
			}
		}
	}
}

// The roll call may have ended just before the block came.
func TestAnOutdatedSignStateSignsOnlyOnceItsNonceIsInABlock(t *testing.T) {
	virtual.Parallel(t, testAnOutdatedSignStateSignsOnlyOnceItsNonceIsInABlock)
}

func testAnOutdatedSignStateSignsOnlyOnceItsNonceIsInABlock(t *testing.T) {
	restart := restarts(t)
	s := restart()
	if err := s.inspect(&types.Block{LastCommit: &types.Commit{}}, commitOf(precommitOf(s, 5, time.Now()))); err != nil {
		t.Fatal(err)
	}
	s.clearOnly("test", 5)
	expect(t, s, voteFor(prevote, 5, "a"), errNotCleared)
	s.clearAbove(8)
	expect(t, s, voteFor(prevote, 9, "a"), nil)
	if s = restart(); !s.isConfirmed() || s.vouch() != nil {
		t.Error("its sign state is still in doubt, though it has signed above its nonce")
	}
}
