package order

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

var (
	errSignedAlready = errors.New("already signed at this step or a later one")
	errNotCleared    = errors.New("not cleared to sign at this height")
)

// A slot is a place for one signature. Signing two things in a slot is the
// fault that could fork the log.
type slot struct {
	Height int64
	Round  int32
	Step   cmtproto.SignedMsgType // 0 for a proposal, then prevote and precommit
}

func (s slot) compare(t slot) int {
	return cmp.Or(cmp.Compare(s.Height, t.Height), cmp.Compare(s.Round, t.Round), cmp.Compare(s.Step, t.Step))
}

// A signature is the disk's record of the last slot used.
type signature struct {
	Slot  slot
	Block []byte
	Time  time.Time
	Bytes []byte
}

// A signer holds the key for consensus. It uses slots in increasing order, and
// only at heights for which it was cleared, because an old disk does not know
// the last slot used. See clearance.
type signer struct {
	key   ed25519.PrivateKey
	disk  *disk
	stamp func(*cmtproto.Vote) time.Time

	mu          sync.Mutex
	last        signature
	from, until int64 // the heights cleared
	forgotten   int64 // a height at which the key signed something that the disk lacks
	// withheld are the newest votes refused for want of clearance. Consensus
	// asks for a vote only once, so a halted log needs these to move again.
	withheld []cmtproto.Vote
}

func newSigner(key ed25519.PrivateKey, d *disk, stamp func(*cmtproto.Vote) time.Time) (*signer, error) {
	s := &signer{key: key, disk: d, stamp: stamp}
	record, err := d.lastSigned()
	if record != nil {
		err = json.Unmarshal(record, &s.last)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the last signature: %w", err)
	}
	return s, nil
}

func (s *signer) GetPubKey() (crypto.PubKey, error) {
	return cmted.PubKey(s.key.Public().(ed25519.PublicKey)), nil
}

func (s *signer) SignProposal(chainID string, p *cmtproto.Proposal) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.Signature, err = s.sign(slot{p.Height, p.Round, 0}, p.BlockID, p.Timestamp, types.ProposalSignBytes(chainID, p))
	return err
}

func (s *signer) SignVote(chainID string, v *cmtproto.Vote) error {
	v.Timestamp = s.stamp(v)
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.signVote(chainID, v)
	if errors.Is(err, errNotCleared) {
		const kept = 4 // two rounds
		s.withheld = append(s.withheld[max(0, len(s.withheld)-kept+1):], *v)
	}
	return err
}

func (s *signer) signVote(chainID string, v *cmtproto.Vote) (err error) {
	at := slot{v.Height, v.Round, v.Type}
	if at == s.last.Slot && bytes.Equal(encode(&v.BlockID), s.last.Block) {
		// A replay after a crash asks again, and gets the very same vote.
		v.Timestamp, v.Signature = s.last.Time, s.last.Bytes
		return nil
	}
	v.Signature, err = s.sign(at, v.BlockID, v.Timestamp, types.VoteSignBytes(chainID, v))
	return err
}

func (s *signer) sign(at slot, block cmtproto.BlockID, t time.Time, message []byte) ([]byte, error) {
	if at.compare(s.last.Slot) <= 0 {
		return nil, errSignedAlready
	}
	if at.Height < s.from || at.Height > s.until || at.Height == s.forgotten {
		return nil, errNotCleared
	}
	next := signature{at, encode(&block), t, ed25519.Sign(s.key, message)}
	record, err := json.Marshal(next)
	if err != nil {
		return nil, err
	}
	s.last = next
	s.disk.setSigned(record)
	return next.Bytes, nil
}

// clearAbove allows every height above this one.
func (s *signer) clearAbove(height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from, s.until = height+1, math.MaxInt64
}

// revoke allows no height at all.
func (s *signer) revoke() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.from, s.until = math.MaxInt64, 0
}

// clearOnly allows one height, unless a later one is or was allowed, and
// returns the votes withheld at it.
func (s *signer) clearOnly(chainID string, height int64) (votes []*types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height <= s.from || height <= s.until {
		return nil
	}
	s.from, s.until = height, height
	for _, v := range s.withheld {
		if v.Height != height || s.signVote(chainID, &v) != nil {
			continue
		}
		if vote, err := types.VoteFromProto(&v); err == nil {
			votes = append(votes, vote)
		}
	}
	s.withheld = nil
	return votes
}

// hasSigned is false for a disk that is new or was wiped.
func (s *signer) hasSigned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.last.Bytes != nil
}

// witness looks at a valid vote under this key. One beyond the last slot used
// proves that the disk was rolled back, or that the key runs elsewhere too.
func (s *signer) witness(v *types.Vote) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if (slot{v.Height, v.Round, v.Type}).compare(s.last.Slot) > 0 {
		s.forgotten = v.Height
	}
}
