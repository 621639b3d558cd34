package order

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cometbft/cometbft/crypto"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/store/pebblefs"
)

var (
	errSignedAlready = errors.New("already signed at this step or a later one")
	errNotCleared    = errors.New("not cleared to sign at this height")
)

// A signer holds the key for consensus. It uses slots in increasing order, and
// only at heights for which it was cleared, because its sign state may be old. See clearance.
type signer struct {
	cfg           Config
	disk          vfs.FS // of the sign state
	voter         voter
	rollbackGuard rollbackGuard
	fail          func(error)

	mu          sync.Mutex
	signState   signState
	confirmed   bool  // the sign state is known to be the newest: by its rollback guard, its operator, or a block that was decided in this run
	noted       int   // signatures in this run
	from, until int64 // the heights cleared
	cleared     int64 // the sign state's Cleared, from its next signature on
	forgotten   int64 // a height at which the key signed something that the sign state lacks
	// rejoined is the first round in which it may sign with a sign state that is not confirmed. See stand.
	rejoined position
	// unheld is the sign state's lock, until consensus shows that it holds it too, by asking
	// for that very precommit while it replays its notes. Asking for a later vote shows
	// nothing: notes that were made after the data was lost lead there as well.
	unheld    *types.Vote
	replaying bool
	// withheld are the votes at the newest height that were refused for want of clearance. Consensus
	// asks for a vote only once, so a halted log needs these to move again.
	withheld []cmtproto.Vote
}

// A voter hears of each vote, on consensus's goroutine, and gives it its time.
type voter interface {
	onVoting(*cmtproto.Vote) time.Time
}

func newSigner(cfg Config, m signState, v voter, fail func(error)) *signer {
	s := &signer{cfg: cfg, disk: pebblefs.Patient(vfs.Default), voter: v, rollbackGuard: rollbackGuardOf(cfg.SignStateFile), fail: fail, signState: m, cleared: m.Cleared, unheld: m.lock(), replaying: true}
	if misplacedGuard() {
		cfg.Logger.Warn(guardDirVariable + " names no directory in memory, and is not used: every restart counts as a reboot")
	}
	switch heard := s.rollbackGuard.hear(); {
	case heard.confirms(m):
		if err := s.confirm(); err != nil {
			fail(err)
		}
	case heard.outdates(guardNoteOf(cfg.LogID(), m)):
		s.forgotten = heard.last.Height
	}
	return s
}

// confirm takes the sign state for the newest, in this run and in the next.
func (s *signer) confirm() error {
	s.confirmed = true
	return s.updateGuard()
}

// updateGuard brings the rollback guard up to date. It confirms no sign state that this run is unsure of.
func (s *signer) updateGuard() error {
	t := guardNoteOf(s.cfg.LogID(), s.signState)
	if !s.confirmed {
		t.sum = ""
	}
	return s.rollbackGuard.note(t)
}

// replaceGuard puts back one that has been cleared away, as systemd does when a user logs out.
func (s *signer) replaceGuard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.confirmed || s.rollbackGuard.hear() != (guardNote{}) {
		return
	}
	if err := s.updateGuard(); err != nil {
		s.fail(err)
	}
}

// onDecided confirms a sign state that has rejoined at this height. The block must hold this run's nonce, or
// an earlier run may have seen it decided, and have signed at the next height.
func (s *signer) onDecided(height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rejoined.height != height {
		return
	}
	if err := s.confirm(); err != nil {
		s.fail(err)
	}
}

func (s *signer) hasRejoined(height int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rejoined.height == height
}

// vouch is confirm on an operator's word.
func (s *signer) vouch() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isOutdated() {
		return errOutdated
	}
	return s.confirm()
}

func (s *signer) isConfirmed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmed
}

// endReplay must be called before any peer is heard.
func (s *signer) endReplay() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replaying = false
}

func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return cmted.PubKey(s.cfg.Key.Public().(ed25519.PublicKey)), nil
}

func (s *signer) SignProposal(chainID string, p *cmtproto.Proposal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := slot{p.Height, p.Round, 0}
	if err := s.allows(at); err != nil {
		return err
	}
	p.Signature = ed25519.Sign(s.cfg.Key, types.ProposalSignBytes(chainID, p))
	return s.note(at, nil)
}

func (s *signer) SignVote(chainID string, v *cmtproto.Vote) error {
	v.Timestamp = s.voter.onVoting(v)
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.signVote(chainID, v)
	if errors.Is(err, errNotCleared) {
		s.withheld = append(slices.DeleteFunc(s.withheld, func(old cmtproto.Vote) bool { return old.Height < v.Height }), *v)
	}
	return err
}

func (s *signer) signVote(chainID string, v *cmtproto.Vote) error {
	at := slot{v.Height, v.Round, v.Type}
	if at.compare(s.signState.Last) <= 0 {
		return s.repeat(at, v)
	}
	if err := s.allows(at); err != nil {
		return err
	}
	return s.sign(chainID, at, v)
}

func (s *signer) sign(chainID string, at slot, v *cmtproto.Vote) error {
	v.Signature = ed25519.Sign(s.cfg.Key, types.VoteSignBytes(chainID, v))
	return s.note(at, v)
}

// repeat gives a vote that is asked for again the very signature that it had.
func (s *signer) repeat(at slot, v *cmtproto.Vote) error {
	if lock := s.unheld; s.replaying && lock != nil && at == (slot{lock.Height, lock.Round, lock.Type}) && bytes.Equal(lock.BlockID.Hash, v.BlockID.Hash) {
		s.unheld = nil
	}
	for _, old := range s.signState.votes() {
		if (slot{old.Height, old.Round, old.Type}) == at && bytes.Equal(encode(&old.BlockID), encode(&v.BlockID)) {
			v.Timestamp, v.Signature = old.Timestamp, old.Signature
			return nil
		}
	}
	return errSignedAlready
}

func (s *signer) allows(at slot) error {
	switch {
	case at.compare(s.signState.Last) <= 0:
		return errSignedAlready
	case at.Height == s.forgotten:
		return errNotCleared
	case at.Height >= s.from && at.Height <= s.until:
		return nil
	case at.Height > s.from && at.Height == s.rejoined.height && at.Round >= s.rejoined.round && at.Step == 0:
		return nil // A proposal decides nothing, and consensus asks for it before any roll call could end.
	}
	return errNotCleared
}

// note makes a slot's use durable. If it fails, the signature must not leave.
func (s *signer) note(at slot, vote *cmtproto.Vote) error {
	defer func(began time.Time) { s.cfg.Watch.Wrote(time.Since(began), true) }(time.Now())
	s.signState, s.unheld = s.signState.after(at, vote), nil
	s.signState.Cleared = s.cleared
	const rewriteEvery = 256 // and at the first, which drops a line that a crash has torn
	write := s.signState.add
	if s.noted%rewriteEvery == 0 {
		write = s.signState.save
	}
	s.noted++
	var err error
	confirms := !s.confirmed && at.Height != s.rejoined.height
	if confirms {
		err = s.rollbackGuard.expect(s.signState)
	}
	if err == nil {
		err = write(s.disk, s.cfg.SignStateFile)
	}
	if err == nil {
		s.confirmed = s.confirmed || confirms
		err = s.updateGuard()
	}
	if err != nil {
		s.signState.Votes = nil
		s.fail(err)
	}
	return err
}

// clearAbove allows every height above this one.
func (s *signer) clearAbove(height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cleared, s.from, s.until = height, height+1, math.MaxInt64
}

// revoke allows no height at all.
func (s *signer) revoke() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from, s.until = math.MaxInt64, 0
}

// clearOnly allows one height, unless a later one is or was allowed, and
// returns the votes withheld at it.
func (s *signer) clearOnly(chainID string, height int64) (votes []*cmtproto.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height <= s.from || height <= s.until || s.isOutdated() {
		return nil
	}
	s.from, s.until = height, height
	for _, v := range s.withheld {
		if v.Height == height && s.signVote(chainID, &v) == nil {
			votes = append(votes, &v)
		}
	}
	s.withheld = nil
	return votes
}

// rejoin takes a round that no earlier run can have reached, and returns the earliest that is known at its height.
func (s *signer) rejoin(fresh position) (round int32) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rejoined.height != fresh.height || fresh.round < s.rejoined.round {
		s.rejoined = fresh
	}
	return s.rejoined.round
}

// clearRound signs the votes withheld in one round, as a [stand] allows. Its prevote is for the given block, if any.
func (s *signer) clearRound(chainID string, at position, bound types.BlockID) (votes []*cmtproto.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at.height <= s.from || at.height == s.forgotten || at.height != s.rejoined.height || at.round < s.rejoined.round {
		return nil
	}
	for _, v := range s.withheld {
		next := slot{at.height, at.round, v.Type}
		if (position{v.Height, v.Round}) != at || next.compare(s.signState.Last) <= 0 {
			continue
		}
		if v.Type == cmtproto.PrevoteType && !bound.IsZero() {
			v.BlockID = bound.ToProto()
		}
		if s.sign(chainID, next, &v) == nil {
			votes = append(votes, &v)
		}
	}
	return votes
}

// doubt says why this node cannot be sure that signing at a height contradicts
// nothing that its key has signed, or returns nil. The key first served at from.
func (s *signer) doubt(height, from int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.signState
	switch {
	case m.Lost:
		return errors.New("the mark of how far its key has signed is lost")
	case s.forgotten >= height:
		return fmt.Errorf("its key has signed at height %d, and its mark is older than that", s.forgotten)
	case m.Last.Height > height:
		return fmt.Errorf("its key has signed at height %d, and no peer has given it the blocks after %d", m.Last.Height, height-1)
	case m.Last.Height == height && s.unheld != nil:
		return fmt.Errorf("its key has voted for a block at height %d, and its data is older than that vote", height)
	case m.Last.Height > 0:
		return nil
	case len(m.Recoveries) > len(m.Recoveries.below(from-1)):
		from = m.Recoveries[len(m.Recoveries)-1].Height + 1
	case from > 1:
		// Every newcomer starts behind the log, and meanwhile a single faulty
		// member could halt that for good.
		return nil
	}
	if height != from {
		return fmt.Errorf("its mark shows no vote since height %d, and may be a copy from then", from)
	}
	return nil
}

// forgottenLock returns the key's lock if consensus does not hold it.
func (s *signer) forgottenLock() *types.Vote {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unheld
}

// onRecovery notes recoveries in the sign state, which outlasts the data. They make void
// what the key had signed above them, as they do for those who took part.
func (s *signer) onRecovery(all recoveries) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next, news := s.signState.heeding(all)
	if !news {
		return
	}
	s.signState, s.cleared = next, 0
	if next.Lock == nil {
		s.unheld = nil
	}
	if s.signState.Lost {
		return // They are saved with its first signature.
	}
	err := s.signState.save(s.disk, s.cfg.SignStateFile)
	if err == nil && s.confirmed {
		err = s.updateGuard()
	}
	if err != nil {
		s.fail(err)
	}
}

// signed returns the height of the key's last signature, and the votes kept from there.
func (s *signer) signed() (height int64, votes []*cmtproto.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.signState.Last.Height, s.signState.votes()
}

// hasSignedAfter reports whether the key has signed in a later round.
func (s *signer) hasSignedAfter(at position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slot{at.height, at.round, cmtproto.PrecommitType}.compare(s.signState.Last) < 0
}

// hasNotSigned reports whether a vote is beyond the last slot used, and not from before a recovery.
func (s *signer) hasNotSigned(v *types.Vote) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.isUnaccounted(v)
}

// onStrayVote takes a valid vote under this key that it has not signed, which proves
// that the sign state was rolled back, or that the key runs elsewhere too.
func (s *signer) onStrayVote(v *types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgotten = max(s.forgotten, v.Height)
	if !s.lacks(v) {
		return
	}
	if err := s.outdate(); err != nil {
		s.fail(err)
	}
}
