//go:build linux

package order

import (
	"context"
	"crypto/ed25519"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	abciclient "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/mempool"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// wave is the time that one step's votes take.
const wave = 80 * time.Millisecond

// A crowd plays all the members but one, as that one sees them. It plays only first
// rounds in which it proposes, so a run must end before the real node's turn.
type crowd struct {
	abci.BaseApplication
	keys    []ed25519.PrivateKey
	self    int // the real node
	chain   *chain
	state   sm.State
	blocks  *blockStore
	reached atomic.Int64 // the real node's height

	mu         sync.Mutex
	neighbours []*neighbour
	offers     [][]byte
	taken      map[txID]bool
	parts      []frame // of the open height's block
	watch      stopwatch
}

// A stopwatch times the real node's replies to tallies, and prints each time with its unit for the parent process.
type stopwatch struct {
	mu      sync.Mutex
	sent    slot
	since   time.Time
	stopped map[string]bool
}

// start takes a frame that is about to leave.
func (w *stopwatch) start(f frame) {
	if f.kind() != kindTally {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if step := (slot{f.at().height, 0, cmtproto.SignedMsgType(f.body()[tallyHeaderBytes])}); step != w.sent {
		w.sent, w.since, w.stopped = step, time.Now(), map[string]bool{}
	}
}

// stop takes the first reply of its kind to a step's tally.
func (w *stopwatch) stop(unit string, step slot) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if step == w.sent && !w.stopped[unit] {
		w.stopped[unit] = true
		fmt.Println(unit, time.Since(w.since).Seconds()*1e3)
	}
}

func newCrowd(cfg Config, keys []ed25519.PrivateKey) *crowd {
	sure(0, cfg.complete())
	disk := sure(openDisk(cfg, vfs.NewMem()))
	c := &crowd{keys: keys, self: cfg.Self, chain: sure(openChain(cfg, disk, nil)), taken: map[txID]bool{}}
	c.state, c.blocks, _ = resume(cfg, c.chain, disk) // An empty disk cannot fail it.

	ctx, real := context.Background(), cfg.Members[cfg.Self]
	calls, callers := c.chain.latest().neighbours(cfg.Self, cfg.Peers)
	var linked sync.WaitGroup
	for i, member := range cfg.Members {
		if i == cfg.Self {
			continue
		}
		n, onLink := &neighbour{}, func() {}
		if slices.Contains(calls, i) || slices.Contains(callers, i) {
			linked.Add(1)
			c.neighbours, onLink = append(c.neighbours, n), sync.OnceFunc(linked.Done)
		}
		gossip := func(link *mesh.Link) {
			defer link.Close()
			onLink()
			go n.speak(link, &c.watch)
			c.listen(link, n)
		}
		m := sure(mesh.Listen(member.Addr, keys[i]))
		m.SetMembers([]mesh.Member{{Number: cfg.Self, Key: real.Key, Addr: real.Addr}})
		go m.Serve(ctx, mesh.Service{Name: cfg.Service("gossip"), Serve: gossip}, mesh.Service{Name: cfg.Service("offers"), Serve: c.takeOffers})
		go func() {
			for slices.Contains(callers, i) && sleep(ctx, redialInterval) {
				if link, err := m.Dial(ctx, cfg.Self, cfg.Service("gossip")); err == nil {
					gossip(link)
				}
			}
		}()
	}
	linked.Wait()
	return c
}

func (c *crowd) FinalizeBlock(_ context.Context, r *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: emptyResults(len(r.Txs)), AppHash: c.chain.past(r.Height + 1)}, nil
}

func (c *crowd) listen(link *mesh.Link, n *neighbour) {
	for {
		f, err := readFrame(link, gossipLimits(len(c.keys)), 0)
		if err != nil {
			return
		}
		switch f.kind() {
		case kindTally:
			c.watch.stop("relay-ms", slot{f.at().height, 0, prevote})
		case kindStatus:
			c.watch.stop("commit-ms", slot{f.at().height - 1, 0, precommit})
			c.reached.Store(max(c.reached.Load(), f.at().height))
			n.send(newFrame(kindStatus, f.at(), []byte{0}))
		case kindPull:
			c.mu.Lock()
			for i, part := range c.parts {
				if stripeIn(f).has(uint32(i)) {
					n.send(part)
				}
			}
			c.mu.Unlock()
		default:
		}
	}
}

func (c *crowd) takeOffers(link *mesh.Link) {
	for {
		f, err := readFrame(link, offerLimits, 0)
		if err != nil {
			return
		}
		if f.kind() == kindAsk {
			_ = link.Write(newFrame(kindStand, position{}, nil)) // The next read tells.
			continue
		}
		if f.kind() == kindVote && sure(decodeVote(f)).Type == precommit {
			c.watch.stop("precommit-ms", slot{f.at().height, 0, prevote})
		}
		c.mu.Lock()
		if id := idOf(f.body()); f.kind() != kindVote && !c.taken[id] {
			c.taken[id], c.offers = true, append(c.offers, f.body())
		}
		c.mu.Unlock()
	}
}

func (c *crowd) run(entryBytes int) {
	connection := proxy.NewAppConnConsensus(abciclient.NewLocalClient(nil, c), proxy.NopMetrics())
	executor := sm.NewBlockExecutor(stateStore{chain: c.chain}, cmtlog.NewNopLogger(), connection, &mempool.NopMempool{}, sm.EmptyEvidencePool{}, c.blocks)
	r, last, decided := c.chain.latest(), &types.Commit{}, frame(nil)
	for at := (position{height: 1}); r.proposer(at.turn()) != c.self; at.height++ {
		c.await(at.height, decided)
		began := time.Now()
		c.mu.Lock()
		txs := append([][]byte{stampTx(began.Add(time.Millisecond))}, c.offers...)
		c.offers = nil
		c.mu.Unlock()
		for range r.size() - 1 {
			txs = append(txs, entryTx(noise(entryBytes)))
		}
		block := sure(c.state.MakeBlock(at.height, types.ToTxs(txs), last, nil, r.keys[r.proposer(at.turn())].Address()))
		parts := sure(block.MakePartSet(types.BlockPartSizeBytes))
		id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
		prevotes, precommits := c.sign(at, prevote, id, began), c.sign(at, precommit, id, began)

		const pace = 100 * time.Millisecond
		time.Sleep(time.Until(began.Add(pace + wave/2)))
		c.propose(at, id, parts)
		time.Sleep(wave)
		c.tally(at, prevotes)
		c.tally(at, precommits)

		last = &types.Commit{Height: at.height, BlockID: id, Signatures: slices.Repeat([]types.CommitSig{types.NewCommitSigAbsent()}, r.size())}
		for _, v := range precommits[:r.supermajority()] {
			last.Signatures[v.ValidatorIndex] = v.CommitSig()
		}
		decided = newFrame(kindDecided, at, encodeDecided(parts, last))
		c.state = sure(executor.ApplyVerifiedBlock(c.state, id, block))
	}
}

// await waits for the real node to reach a height. On a busy machine it may have left the first round, and need the last block.
func (c *crowd) await(height int64, last frame) {
	for since := time.Now(); c.reached.Load() < height; time.Sleep(time.Millisecond) {
		if last != nil && time.Since(since) > peerPatience {
			c.neighbours[0].send(last)
			since = time.Now()
		}
	}
}

// sign returns the crowd's votes, in a random order.
func (c *crowd) sign(at position, step cmtproto.SignedMsgType, block types.BlockID, now time.Time) (votes []*types.Vote) {
	r := c.chain.latest()
	var signing sync.WaitGroup
	for _, i := range rand.Perm(r.size()) {
		v := &types.Vote{
			Type: step, Height: at.height, BlockID: block, Timestamp: now.Add(time.Millisecond).Round(0).UTC(),
			ValidatorAddress: r.set.Validators[i].Address, ValidatorIndex: int32(i),
		}
		if member := r.index[string(v.ValidatorAddress)]; member != c.self {
			votes = append(votes, v)
			signing.Go(func() { v.Signature = ed25519.Sign(c.keys[member], types.VoteSignBytes(r.chainID, v.ToProto())) })
		}
	}
	signing.Wait()
	return votes
}

// propose has the real node get one copy of a block and pass one on, as a node does on average.
func (c *crowd) propose(at position, block types.BlockID, parts *types.PartSet) {
	p := types.NewProposal(at.height, 0, -1, block).ToProto()
	p.Signature = ed25519.Sign(c.keys[c.chain.latest().proposer(at.turn())], types.ProposalSignBytes(c.chain.id, p))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = nil
	for i := range int(parts.Total()) {
		c.parts = append(c.parts, newFrame(kindPart, at, encode(sure(parts.GetPart(i).ToProto()))))
	}
	stripes := make([]stripe, len(c.neighbours))
	for part := range parts.Total() {
		i := int(part) % len(stripes)
		stripes[i] = stripes[i].with(onePart(part))
	}
	for i, n := range c.neighbours {
		n.send(newFrame(kindStatus, at, []byte{1}), newFrame(kindProposal, at, encode(p)),
			newFrame(kindSupply, at, stripes[i][:]), newFrame(kindPull, at, stripes[(i+1)%len(stripes)][:]))
	}
}

// tally has a majority come from two neighbours, and leaves the rest to the real node, as a flood does on average.
func (c *crowd) tally(at position, votes []*types.Vote) {
	time.Sleep(wave)
	r := c.chain.latest()
	f := tallyFrame(r, at, r.proposer(at.turn()), c.keys[r.proposer(at.turn())], packed(votes[:r.supermajority()]...).body())
	for _, n := range c.neighbours[:2] {
		n.send(f)
	}
}

// A neighbour is one of the real node's gossip peers.
type neighbour struct {
	mu     sync.Mutex
	frames [][]byte
}

func (n *neighbour) send(frames ...frame) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range frames {
		n.frames = append(n.frames, f)
	}
}

func (n *neighbour) speak(link *mesh.Link, watch *stopwatch) {
	const rest = 10 * time.Millisecond
	for link.Write(n.takeDue(watch)...) == nil {
		time.Sleep(rest*3/4 + rand.N(rest/2))
	}
}

func (n *neighbour) takeDue(watch *stopwatch) (frames [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.frames {
		watch.start(f)
	}
	frames, n.frames = n.frames, nil
	return frames
}

func noise(n int) []byte {
	b := make([]byte, n)
	crand.Read(b)
	return b
}
