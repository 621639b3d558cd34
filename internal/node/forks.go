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

	"github.com/tallyhall/tallyhall/internal/node/custody"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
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

// A showing is one side of an exchange. All but its proofs is its sender's word, which can only get those passed over.
type showing struct {
	_          struct{} `cbor:",toarray"`
	Proofs     []seal.Proof
	Unix       int64          // of the last block that it has applied
	Recoveries []recoveryDate // that may have given blocks up
}

type recoveryDate struct {
	_            struct{} `cbor:",toarray"`
	Height, Unix int64    // in milliseconds
}

// isGivenUp reports whether the sender's history ended before a recovery that left it. Its seals then show
// only what the operators have agreed to. A history that has run on beside the recovered one is a true fork.
func (s showing) isGivenUp(by []recoveryDate) bool {
	recoveries := make([]order.Recovery, len(by))
	for i, r := range by {
		recoveries[i] = order.Recovery{Height: r.Height, Time: time.UnixMilli(r.Unix)}
	}
	return len(s.Proofs) == 1 && custody.IsGivenUp(replica.Reach{Applied: s.Proofs[0].Height, At: time.UnixMilli(s.Unix)}, recoveries)
}

// mayCompare reports whether a contradiction between two nodes' newest seals would be news.
func mayCompare(ours, theirs showing) bool {
	known := slices.Concat(ours.Recoveries, theirs.Recoveries)
	return !ours.isGivenUp(known) && !theirs.isGivenUp(known)
}

// standing is this node's showing, with its newest seal.
func (n *node) standing() showing {
	s := showing{Unix: n.replica.Now().Unix}
	if newest, _ := n.replica.Newest(); newest != nil {
		s.Proofs = []seal.Proof{*newest}
	}
	for _, r := range n.log.Recoveries() {
		if !r.Planned {
			s.Recoveries = append(s.Recoveries, recoveryDate{Height: r.Height, Unix: r.Time.UnixMilli()})
		}
	}
	return s
}

// showSeals sends the evidence of a fork, or else the newest seal. Errors are
// ignored here: a peer may be down, and if the store has failed the node is stopping.
func (n *node) showSeals(peer *mesh.Link) {
	ours := n.standing()
	if fork := n.fork.Load(); fork != nil {
		ours.Proofs = []seal.Proof{fork.One, fork.Other}
	}
	_ = peer.Write(record.Encode(ours))
}

func (n *node) hearSeals(peer *mesh.Link) {
	var theirs showing
	frame, err := peer.Read(maxProofBytes, comparisonCap)
	if err != nil || record.Decode(frame, &theirs) != nil {
		return
	}
	if len(theirs.Proofs) == 2 || len(theirs.Proofs) == 1 && mayCompare(n.standing(), theirs) {
		n.compare(theirs.Proofs...)
		n.noteProof(theirs.Proofs[0])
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
