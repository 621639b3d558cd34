package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
)

// A rollback guard knows only its own machine, so it still confirms the sign state that a validator has moved
// away from. But a key with a new sign state signs only above a block that holds its nonce. So before the old
// sign state can come to a height at which the new one has signed, it is shown that nonce. A copy of a sign state
// makes the same nonces, and shows only by its votes.
//
// Either sign outdates the sign state. Its node then counts as rebooted, and takes no operator's word.
// Both are signatures of the key itself, which a liar can only repeat, and none counts that the sign state accounts for.

var errOutdated = errors.New("this node's key has run elsewhere, or its disk has gone back, since its mark was written: " +
	"it helps to restart the log only once every validator is running, or after a recovery")

// inspect outdates the sign state if a decided block shows that the key has gone on without it.
func (s *signer) inspect(block *types.Block, commit *types.Commit) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.signState.Lost || s.isOutdated() {
		return nil
	}
	strange := func(tx types.Tx) bool { return s.isAnothersNonce(block.Height, tx) }
	if s.lacksVoteIn(commit) || s.lacksVoteIn(block.LastCommit) || slices.ContainsFunc(block.Txs, strange) {
		return s.outdate()
	}
	return nil
}

// inspectNewest is for a block that came with a snapshot or a backup.
func (c *Comet) inspectNewest() error {
	height := c.disk.height()
	if height == 0 {
		return nil
	}
	data, err := c.disk.block(height)
	if err != nil {
		return err
	}
	newest, err := decodeDecided(data)
	if err != nil {
		return err
	}
	return c.signer.inspect(newest.block, newest.commit)
}

// isAnothersNonce reports whether a transaction may have cleared a run with another sign state since one
// with this sign state was cleared. An older nonce clears nobody, as [clearance] says.
func (s *signer) isAnothersNonce(height int64, tx []byte) bool {
	if !isNonce(tx) || s.isBeforeRecovery(height) {
		return false
	}
	seen, line := nonceSays(tx)
	return line != s.signState.Line && seen >= s.cleared &&
		ed25519.Verify(s.cfg.Key.Public().(ed25519.PublicKey), nonceMessage(s.cfg.LogID(), tx, s.signState.Recoveries.list()), tx[nonceSignedBytes:])
}

// lacksVoteIn checks the signature itself, since a commit can prove its block without that one.
func (s *signer) lacksVoteIn(commit *types.Commit) bool {
	key := cmted.PubKey(s.cfg.Key.Public().(ed25519.PublicKey))
	address := key.Address()
	i := slices.IndexFunc(commit.Signatures, func(sig types.CommitSig) bool { return bytes.Equal(sig.ValidatorAddress, address) })
	if i < 0 {
		return false
	}
	vote := commit.GetVote(int32(i))
	return s.lacks(vote) && vote.Verify(s.cfg.LogID(), key) == nil
}

// lacks reports whether the sign state would show a vote of its key, if it were the newest, and does not.
func (s *signer) lacks(v *types.Vote) bool {
	return s.isUnaccounted(v) && !s.isBeforeRecovery(v.Height) && !s.signState.Recoveries.void(v.Height, v.Timestamp)
}

// isBeforeRecovery reports whether a recovery may have wiped from the sign state what was signed at a height.
func (s *signer) isBeforeRecovery(height int64) bool {
	return height <= s.signState.Recoveries.last().Height
}

func (s *signer) isOutdated() bool { return s.signState.Outdated && !s.confirmed }

// outdate is durable, since the block that showed it is not inspected again.
func (s *signer) outdate() error {
	if s.signState.Lost || s.isOutdated() {
		return nil
	}
	s.signState, s.confirmed = s.signState.unconfirmed(), false
	s.signState.Outdated = true
	s.cfg.Logger.Warn("this key has run elsewhere, or its disk has gone back: the node counts as rebooted until it has voted again")
	return s.signState.save(s.disk, s.cfg.SignStateFile)
}
