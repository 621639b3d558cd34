package order

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
)

// A roster is what every validator derives alike for an epoch: the members, the
// order in which they propose, and who is whose neighbour. It never changes.
//
// Both are shuffled by the network's name and genesis time, which the founder
// picks once the members are fixed. Keys and documents play no part, so choosing
// one buys neither a run of blocks nor a place around a victim. A newcomer's
// number slots it in, and the others keep their order.
type roster struct {
	seed    [sha256.Size]byte
	chainID string

	epoch    int64
	first    int64  // the first height at which it votes
	document []byte // nil for the genesis
	digest   []byte // of all documents so far, with their heights

	members []Member            // by number, with holes
	keys    []cmted.PubKey      // likewise
	index   map[string]int      // of members, by their CometBFT address
	turns   []int               // members, in the order in which they propose
	set     *types.ValidatorSet // for checking commits; it knows no proposer
}

// newRoster returns the roster of the genesis.
func newRoster(cfg Config) *roster {
	r := &roster{first: 1, seed: cfg.seed(), chainID: cfg.LogID()}
	return r.with(cfg.Members)
}

// next returns the roster that follows r by a document decided at a height.
func (r *roster) next(decided int64, document []byte, members []Member) *roster {
	next := &roster{
		seed: r.seed, chainID: r.chainID, epoch: r.epoch + 1, first: decided + epochDelay,
		document: bytes.Clone(document), digest: r.digestAfter(decided, document),
	}
	return next.with(members)
}

func (r *roster) digestAfter(decided int64, document []byte) []byte {
	digest := sha256.Sum256(fmt.Appendf(nil, "%x %d %x", r.digest, decided, sha256.Sum256(document)))
	return digest[:]
}

func (r *roster) with(members []Member) *roster {
	const power = 1 << 20
	var list []*types.Validator
	r.members, r.keys, r.index = members, make([]cmted.PubKey, len(members)), map[string]int{}
	for i, m := range members {
		if r.has(i) {
			key := cmted.PubKey(m.Key)
			r.keys[i], r.index[string(key.Address())] = key, i
			list = append(list, types.NewValidator(key, power))
		}
	}
	r.turns, r.set = r.shuffle("proposers"), types.NewValidatorSet(list)
	return r
}

func (r *roster) size() int { return len(r.turns) }

// supermajority is the least number of members that is over two thirds of them.
func (r *roster) supermajority() int { return 2*r.size()/3 + 1 }

func (r *roster) has(member int) bool {
	return member < len(r.members) && len(r.members[member].Key) > 0
}

func (r *roster) holds(member int, key ed25519.PublicKey) bool {
	return r.has(member) && bytes.Equal(r.members[member].Key, key)
}

func (r *roster) hasKey(key ed25519.PublicKey) bool {
	return r.set.HasAddress(cmted.PubKey(key).Address())
}

func (r *roster) shuffle(purpose string) (members []int) {
	lots := make([][sha256.Size]byte, len(r.members))
	for i := range r.members {
		if r.has(i) {
			members, lots[i] = append(members, i), sha256.Sum256(fmt.Appendf(nil, "%x %s %d", r.seed, purpose, i))
		}
	}
	slices.SortFunc(members, func(a, b int) int { return slices.Compare(lots[a][:], lots[b][:]) })
	return members
}

// verify checks that over two thirds of the members signed a commit.
func (r *roster) verify(commit *types.Commit) error {
	if err := r.set.VerifyCommit(r.chainID, commit.BlockID, commit.Height, commit); err != nil {
		return err
	}
	// Addresses are not signed, and consensus panics at a wrong one.
	for i, s := range commit.Signatures {
		if s.BlockIDFlag != types.BlockIDFlagAbsent && !bytes.Equal(s.ValidatorAddress, r.set.Validators[i].Address) {
			return errMalformed
		}
	}
	return nil
}

// turn counts proposers from genesis. The next height and the next round fall
// to the same proposer, so it is known who is next whichever way a round ends.
func (p position) turn() int64 { return p.height - 1 + int64(p.round) }

func (r *roster) proposer(turn int64) int { return r.turns[turn%int64(r.size())] }

// validators returns CometBFT's validator set for a height.
//
// All have the same power. CometBFT would then rotate them by address, but
// first priorities that differ by less than that power break every tie our
// way, and priorities play no part in a supermajority.
func (r *roster) validators(height int64) *types.ValidatorSet {
	set := r.set.Copy()
	for _, v := range set.Validators {
		v.ProposerPriority = -int64(slices.Index(r.turns, r.index[string(v.Address)]))
	}
	set.IncrementProposerPriority(int32((height-1)%int64(r.size())) + 1)
	return set
}

// neighbours returns the members that self calls, and those that call it.
//
// The graph is a union of shuffled rings. One ring makes it connected, and a
// few make it very likely to stay so, with short paths, when a third are gone.
func (r *roster) neighbours(self, degree int) (calls, callers []int) {
	if !r.has(self) {
		return nil, nil
	}
	linked := map[int]bool{}
	if r.size() <= degree+1 {
		for _, member := range r.turns {
			linked[member] = true
		}
	}
	for i := range (degree + 1) / 2 {
		ring := r.shuffle(fmt.Sprint("ring ", i))
		at := slices.Index(ring, self) + len(ring)
		linked[ring[(at-1)%len(ring)]], linked[ring[(at+1)%len(ring)]] = true, true
	}
	for member := range r.members {
		switch {
		case linked[member] && member < self:
			calls = append(calls, member)
		case linked[member] && member > self:
			callers = append(callers, member)
		}
	}
	return calls, callers
}
