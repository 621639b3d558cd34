package order

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/types"
)

// A roster is what every validator derives alike from the configuration: the
// members, the order in which they propose, and who is whose neighbour.
//
// Both are shuffled by the network's name and genesis time, which the founder
// picks once the members are fixed. Keys play no part, so choosing a key buys
// neither a run of blocks nor a place around a victim.
type roster struct {
	seed    [sha256.Size]byte
	chainID string
	keys    []cmted.PubKey
	index   map[string]int // of members, by their CometBFT address
	turns   []int          // members, in the order in which they propose
}

func newRoster(cfg Config) *roster {
	r := &roster{index: map[string]int{}}
	r.seed = sha256.Sum256(fmt.Appendf(nil, "tallyhall log %q %d", cfg.Network, cfg.Genesis.UnixNano()))
	r.chainID = hex.EncodeToString(r.seed[:12])
	for i, m := range cfg.Members {
		key := cmted.PubKey(m.Key)
		r.keys = append(r.keys, key)
		r.index[string(key.Address())] = i
	}
	r.turns = r.shuffle("proposers")
	return r
}

func (r *roster) size() int { return len(r.keys) }

// quorum is the least number of members that is over two thirds of them.
func (r *roster) quorum() int { return 2*r.size()/3 + 1 }

func (r *roster) shuffle(purpose string) []int {
	members, lots := make([]int, r.size()), make([][sha256.Size]byte, r.size())
	for i := range members {
		members[i], lots[i] = i, sha256.Sum256(fmt.Appendf(nil, "%x %s %d", r.seed, purpose, i))
	}
	slices.SortFunc(members, func(a, b int) int { return slices.Compare(lots[a][:], lots[b][:]) })
	return members
}

// turn counts proposers from genesis. The next height and the next round fall
// to the same proposer, so it is known who is next whichever way a round ends.
func (p position) turn() int64 { return p.height - 1 + int64(p.round) }

func (r *roster) proposer(turn int64) int { return r.turns[turn%int64(r.size())] }

// validators returns CometBFT's validator set for a height.
//
// All have the same power. CometBFT would then rotate them by address, but
// first priorities that differ by less than that power break every tie our
// way, and priorities play no part in a quorum.
func (r *roster) validators(height int64) *types.ValidatorSet {
	const power = 1 << 20
	var list []*types.Validator
	for _, key := range r.keys {
		list = append(list, types.NewValidator(key, power))
	}
	set := types.NewValidatorSet(list)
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
	linked := map[int]bool{}
	if r.size() <= degree+1 {
		for member := range r.size() {
			linked[member] = true
		}
	}
	for i := range (degree + 1) / 2 {
		ring := r.shuffle(fmt.Sprint("ring ", i))
		at := slices.Index(ring, self) + len(ring)
		linked[ring[(at-1)%len(ring)]], linked[ring[(at+1)%len(ring)]] = true, true
	}
	for member := range r.size() {
		switch {
		case linked[member] && member < self:
			calls = append(calls, member)
		case linked[member] && member > self:
			callers = append(callers, member)
		}
	}
	return calls, callers
}
