package node

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Each side of a fork follows its own log, and would never see the other's seals.
// So nodes keep exchanging their newest. Whoever is ahead can tell whether the two
// are of one history, and if not, it shows everyone the evidence, and halts.

const (
	compareEvery  = 5 * time.Second
	comparisonCap = 3 * time.Second // for one exchange
	maxProofBytes = 256 << 10       // two of them
	// severalPeers are asked when a fork is likeliest: at a start, and when the node fails.
	severalPeers = 4
)

// showSeals sends the evidence of a fork, or else the newest seal. Errors are
// ignored here: a peer may be down, and if the store has failed the node is stopping.
func (n *node) showSeals(peer *mesh.Link) {
	var proofs []seal.Proof
	if fork := n.fork.Load(); fork != nil {
		proofs = []seal.Proof{fork.One, fork.Other}
	} else if newest, _ := n.replica.Newest(); newest != nil {
		proofs = []seal.Proof{*newest}
	}
	_ = peer.Write(record.Encode(proofs))
}

func (n *node) hearSeals(peer *mesh.Link) {
	var proofs []seal.Proof
	frame, err := peer.Read(maxProofBytes, comparisonCap)
	if err == nil && record.Decode(frame, &proofs) == nil && len(proofs) <= 2 {
		n.compare(proofs...)
	}
}

// compare raises the alarm if proofs from elsewhere show a fork, and reports whether they do.
func (n *node) compare(proofs ...seal.Proof) bool {
	fork, _ := n.replica.Contradict(proofs...)
	if fork == nil || n.home.Settings.Excuses(fork) {
		return false
	}
	if n.fork.CompareAndSwap(nil, fork) {
		close(n.forked)
	}
	return true
}

// exchangeSeals compares with up to this many peers at once, chosen at random.
func (n *node) exchangeSeals(ctx context.Context, most int) {
	ctx, cancel := context.WithTimeout(ctx, comparisonCap)
	defer cancel()
	members := n.replica.Epoch().Members()
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	peers := slices.DeleteFunc(members, func(v record.Validator) bool { return v == n.home.Settings.Self })
	var calls sync.WaitGroup
	for _, v := range peers[:min(most, len(peers))] {
		calls.Go(func() {
			if peer, err := n.call(ctx, int(v), callCompare); err == nil {
				defer peer.Close()
				n.showSeals(peer)
				n.hearSeals(peer)
			}
		})
	}
	calls.Wait()
}

// watchForForks ends the node's life with the first fork that is found.
func (n *node) watchForForks(ctx context.Context) error {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for peers := severalPeers; ; peers = 1 {
		exchanges.Go(func() { n.exchangeSeals(ctx, peers) })
		select {
		case <-time.After(compareEvery):
		case <-n.forked:
			return n.fork.Load()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// blameFork follows the end of all other work. A fork may first show as some other
// failure, such as a block that does not fit, so it asks peers before it believes that
// cause. If there is a fork, it keeps the evidence and shows it to everyone.
func (n *node) blameFork(ctx context.Context, cause error) error {
	if n.fork.Load() == nil {
		n.exchangeSeals(ctx, severalPeers)
	}
	fork := n.fork.Load()
	if fork == nil {
		return cause
	}
	err := n.home.KeepFork(fork)
	n.exchangeSeals(ctx, math.MaxInt)
	return errors.Join(fork, err)
}

// A peerLimiter bounds the seals that any one peer can have a node check.
type peerLimiter struct{ limiters sync.Map }

func (p *peerLimiter) allow(peer int) bool {
	const burst = 4
	limiter, _ := p.limiters.LoadOrStore(peer, rate.NewLimiter(rate.Every(compareEvery/2), burst))
	return limiter.(*rate.Limiter).Allow()
}
