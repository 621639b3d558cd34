package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// Each side of a fork follows its own log, and would never see the other's seals.
// So nodes keep showing each other their newest. Whoever is ahead can tell whether
// the two are of one history, and if not, it tells everyone, and halts.

const (
	compareEvery  = 5 * time.Second
	comparisonCap = 3 * time.Second // for one call
	maxProofBytes = 256 << 10       // two of them
)

// What a peer calls for is its first frame.
const (
	callSnapshot = "snapshot"
	callCompare  = "compare"
	callKeeper   = "keeper"
)

// answerCall serves a link that a peer opened.
func (n *node) answerCall(peer *mesh.Link) {
	purpose, err := peer.Read(len(callSnapshot), comparisonCap)
	switch {
	case err != nil:
	case string(purpose) == callSnapshot:
		n.donate(peer)
	case string(purpose) == callKeeper && n.working.Load() != nil:
		n.keeper.Serve(peer.Context(), peer)
	case string(purpose) == callCompare && n.comparisons.allow(peer.Member):
		var proofs []seal.Proof
		frame, err := peer.Read(maxProofBytes, comparisonCap)
		if err == nil && record.Decode(frame, &proofs) == nil && len(proofs) <= 2 {
			n.compare(proofs...)
		}
	}
}

func (n *node) call(ctx context.Context, member int, purpose string) (*mesh.Link, error) {
	link, err := n.log.Call(ctx, member)
	if err != nil {
		return nil, err
	}
	if err := link.Write([]byte(purpose)); err != nil {
		link.Close()
		return nil, err
	}
	return link, nil
}

// compare raises the alarm if proofs from elsewhere show a fork, and reports whether they do.
func (n *node) compare(proofs ...seal.Proof) bool {
	fork, _ := n.replica.Contradict(proofs...) // if the store has failed, the node is stopping
	if fork == nil || n.home.Settings.Excuses(fork) {
		return false
	}
	select {
	case n.forks <- fork:
	default: // one is enough
	}
	return true
}

// watchForForks ends the node's life with the first fork that is found.
func (n *node) watchForForks(ctx context.Context) error {
	for {
		select {
		case <-time.After(compareEvery):
			peers := n.peers()
			if newest, _ := n.replica.Newest(); newest != nil && len(peers) > 0 {
				go n.show(ctx, peers[rand.N(len(peers))], *newest)
			}
		case fork := <-n.forks:
			return errors.Join(fork, n.home.KeepFork(fork))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// spread shows a fork to every peer. It follows the end of all other work.
func (n *node) spread(ctx context.Context, fork *seal.Fork) {
	var calls sync.WaitGroup
	for _, peer := range n.peers() {
		calls.Go(func() { n.show(ctx, peer, fork.One, fork.Other) })
	}
	calls.Wait()
}

func (n *node) show(ctx context.Context, peer int, proofs ...seal.Proof) {
	ctx, cancel := context.WithTimeout(ctx, comparisonCap)
	defer cancel()
	link, err := n.call(ctx, peer, callCompare)
	if err != nil {
		return
	}
	defer link.Close()
	if link.Write(record.Encode(proofs)) == nil {
		_, _ = link.Read(0, comparisonCap) // It hangs up once it has read them.
	}
}

func (n *node) peers() (peers []int) {
	for _, v := range n.replica.Epoch().Members() {
		if v != n.home.Settings.Self {
			peers = append(peers, int(v))
		}
	}
	return peers
}

// A peerLimiter bounds the seals that any one peer can have a node check.
type peerLimiter struct{ limiters sync.Map }

func (p *peerLimiter) allow(peer int) bool {
	limiter, _ := p.limiters.LoadOrStore(peer, rate.NewLimiter(rate.Every(compareEvery/2), 3))
	return limiter.(*rate.Limiter).Allow()
}
