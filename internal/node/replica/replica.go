// Package replica is one node's copy of the network's state: the hall, the
// seals, and the archive of what has ended.
//
// All that it holds follows from the blocks that it is given, so two replicas
// of one log agree to the byte, whenever and however often either restarted.
// It neither speaks nor knows the time.
//
//	before a block  inspect.go rehearse.go responses.go replay.go spare.go
//	deciding it     replica.go lobby.go statements.go epoch.go jam.go closed.go
//	keeping it      keep.go checkpoint.go
//	readers         archive.go wait.go early.go
//	checking it     scrub.go scrub_heights.go examine.go fork.go
//	without replay  load.go retrace.go
package replica

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/opentree"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// recentTrees is how many heights can be proved without rebuilding their trees.
const recentTrees = 128

// A Replica is safe for concurrent use, except that Rehearse, Decide, Rest and
// Unsealed belong to one goroutine, and Keep to the same or to one other.
type Replica struct {
	*Inspector
	// Listener, if set before the first block, hears from within Decide.
	Listener Listener
	// Cold, if set as early, is where to look for the vote records that the store has let go.
	Cold *store.Cold

	genesis    *home.Genesis
	store      *store.Store
	verifier   *seal.Verifier
	lastSealed atomic.Pointer[sealedResult]
	trees      *lru.Cache[uint64, *seal.Tree]
	waiters    *waiters
	early      early
	openTree   *opentree.Tree
	statements spares[statements]

	ended, logBytes atomic.Uint64 // since the genesis
	saving          atomic.Bool   // a checkpoint
	stalled         atomic.Bool   // see [Replica.SealsStalled]

	latest atomic.Pointer[pending] // changes under mu, so that a reader finds every question in the hall or the store
	mu     sync.RWMutex
	hall   *hall.Hall
	epoch  atomic.Pointer[Epoch]

	hadApplied  uint64 // the highest height of which the store had anything, when it was opened
	collector   *seal.Collector
	link        record.Link       // the last height that needed a seal
	noticed     record.Digest     // the chain of the notices since then
	ids         ids.Sum           // of all results that have been kept
	lastOf      map[string]uint64 // the seq of each owner's last result
	lobby       lobby
	applying    *Block
	endedBefore uint64                          // the seq of the last result before the block whose root is being worked out
	due         bool                            // a checkpoint is to be taken before the next block
	last        struct{ logBytes, size uint64 } // of the latest checkpoint taken,
	lastTaken   certificate.Clock               // and when that was
	taken       *draft                          // until its statement is a leaf
	stated      *draft                          // from then until it is sealed
}

// A Listener hears what a validator must act on as soon as it is known, which is
// well before the block is stored. It may call Read, but not look in the archive.
type Listener interface {
	// Decided follows the hall. Only the block and its effects are known so far.
	Decided(*Block, Applied) error
	// Rooted follows, if the height needs a seal.
	Rooted(record.Link)
}

type deaf struct{}

func (deaf) Decided(*Block, Applied) error { return nil }
func (deaf) Rooted(record.Link)            {}

// Applied is what came of one block.
type Applied struct {
	Block   hall.Block
	Effects hall.Effects
	// Sign is the root to sign a share of, if this height needs a seal.
	Sign *record.Link
	// Checkpoint, if not nil, has just been sealed, and should be saved. Skipping
	// one costs a longer replay, and keeps the shelf's changes in memory until the next.
	Checkpoint *Checkpoint
}

// Open returns the replica as of the store's checkpoint. It reports the duties of self.
// The store must just have been opened, since the replica takes over its shelf.
func Open(network record.Network, genesis *home.Genesis, self record.Validator, s *store.Store) (*Replica, error) {
	r := &Replica{Inspector: NewInspector(network, genesis), Listener: deaf{}, genesis: genesis, store: s, waiters: newWaiters(), lastOf: map[string]uint64{}}
	r.statements = make(spares[statements], blocksUnderWay)
	r.openTree = opentree.New(opentree.Depth, r.archived)
	r.epoch.Store(r.ahead.Load())
	r.latest.Store(nothingPending(0))
	r.trees, _ = lru.New[uint64, *seal.Tree](recentTrees) // fails only for a size below 1
	host := r.host(self)
	var err error
	if r.collector, err = seal.NewCollector(network, genesis.Seal); err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	r.verifier, r.Forerunner.Combined = r.collector.Verifier, r.onCombined
	r.early.heights, r.early.news = map[uint64]*earlyHeight{}, make(chan struct{}, 1)
	if r.hadApplied, err = s.LastApplied(); err != nil {
		return nil, err
	}
	saved, err := s.Checkpoint()
	switch {
	case err != nil:
	case saved == nil:
		r.hall, err = hall.New(genesis.Hall, host)
		err = cmp.Or(err, r.checkShelf(Label{}))
	default:
		err = r.restore(saved, host)
	}
	return r, err
}

func (r *Replica) host(self record.Validator) hall.Host {
	return hall.Host{
		Archive: archive{r},
		Serves:  func(v record.Validator) bool { return v == self },
		Host: accounts.Host{
			Shelf: r.store.Shelf, Spread: onEveryCore,
			Signed: func(request *record.Request, key ed25519.PublicKey) bool {
				return r.signed(r.applying, request, key)
			},
		},
	}
}

// Apply decides the next block and keeps it. After an error the replica must not be used.
func (r *Replica) Apply(block *Block) (Applied, error) {
	decision, err := r.Decide(block)
	if err != nil {
		return Applied{}, err
	}
	return r.Keep(decision)
}

// Decide gives the next block to the hall, and works out its root. The listener hears before that, so that no duty waits.
// The root cannot be left for Keep, since the next block's seals are signatures of it.
func (r *Replica) Decide(block *Block) (*Decision, error) {
	r.Rest()
	r.Rehearse(block)
	d := r.newDecision(block)
	var err error
	if block.Epoch != r.Epoch() {
		if d.Block.Change, err = r.begin(block.Epoch); err != nil {
			return nil, err
		}
		r.lobby.dismiss(d.Block.Change.NewKeys)
	}
	if err := r.collect(block, &d.Block, &d.leaves.block); err != nil {
		return nil, err
	}
	passage := r.passageOf(block)
	d.Block.Batches, d.Block.Undated = slices.Concat(r.lobby.batches, passage.taken), len(passage.taken)
	r.noteStall(block.Height)
	jammed := r.jammed()
	if jammed {
		d.Block.Batches, d.Block.Votes = only(d.Block.Batches, r.isNewAppeal), nil
	}
	if books := r.hall.Books(); books.IsClosed() {
		d.Block.Batches, d.Block.Votes = only(d.Block.Batches, books.IsVoteToOpen), nil
	}
	before := r.hall.Now()

	r.mu.Lock() // a panic leaves it held, so that nobody reads half a block
	r.applying = block
	r.epoch.Store(block.Epoch)
	d.Effects = r.hall.Apply(d.Block)
	r.applying = nil
	block.Votes.Release()
	block.Votes, d.Block.Votes = nil, nil
	d.endings = &pending{height: block.Height, ended: d.Effects.Ended, kept: d.kept, ids: d.ids}
	earlier := r.latest.Swap(d.endings)
	r.mu.Unlock()

	heard := r.Listener.Decided(block, d.Applied)
	d.draft = r.dueDraft(before)
	<-earlier.kept
	if err := cmp.Or(r.root(block, d), heard); err != nil {
		_, _ = r.Keep(d) // Readers then find the block's results, or that the store has failed.
		return nil, err
	}
	if d.Sign != nil {
		r.Listener.Rooted(*d.Sign)
		r.noteEarly(block.Height, func(h *earlyHeight) { h.root = &d.Sign.Root })
	}
	d.unsealed = r.collector.Unsealed()
	r.learn(block.Height, r.lobby.prechecks)
	r.lobby = passage.next
	r.due = r.taken == nil && !jammed && r.checkpointDue(before, d.Effects.Now)
	return d, nil
}

// root encodes and hashes what the hall has decided.
func (r *Replica) root(block *Block, d *Decision) error {
	needsSeal := d.draft != nil || d.Effects.NeedsSeal || opentree.NeedsSeal(d.Block.Batches, &d.Effects)
	page := make(chan *opentree.Page, 1)
	r.endedBefore = r.ended.Load()
	if needsSeal {
		go func() { page <- r.openTree.Turn(r.hall, d.Block.Batches, &d.Effects) }()
	}
	written := &d.leaves.block
	written.Spotless = !block.blemished.Load() && len(d.Block.BadShares) == 0
	r.logBytes.Add(uint64(block.Bytes))
	written.Notices = store.Notices{Ended: r.ended.Load(), Height: block.Height, List: view.AppendNotices(written.Notices.List, r.hall, d.Effects)}
	written.Notices.Encode(&d.leaves.encoded)
	r.noticed = written.Notices.Chain(r.noticed)
	if needsSeal {
		d.receipts = r.state(d.leaves, d.Applied, d.draft, block)
		written.Level.Leaves = append(written.Level.Leaves, (<-page).Root)
		if err := r.store.Err(); err != nil {
			return err // The statements rest on what it could not read.
		}
	}
	if err := r.holdToStore(block, d); err != nil {
		return err
	}
	if needsSeal {
		tree := seal.NewTree(written.Level.Leaves)
		r.trees.Add(block.Height, tree)
		r.link = record.Link{Height: block.Height, Root: tree.Root()}
		r.collector.Expect(r.link.Height, r.link.Root)
		d.Sign = new(r.link)
	} else {
		r.responses.noneNeeded(block.Height)
	}
	return nil
}

// collect turns the block's shares into seals, for the hall and for the store.
func (r *Replica) collect(block *Block, heard *hall.Block, written *store.Block) error {
	for from, share := range block.shares {
		r.collector.Add(from, share)
	}
	r.collector.Bring(block.brought())
	seals, blamed, err := r.collector.Combine(block.Height, block.rehearsal.seals...)
	heard.BadShares, written.Seals = blamed, map[uint64][]byte{}
	for _, s := range seals {
		heard.Seals = append(heard.Seals, hall.Seal{Height: s.Height, Seed: s.Signature.Seed()})
		written.Seals[s.Height] = s.Signature[:]
	}
	return err
}

// Unsealed returns the roots that still await their seals.
func (r *Replica) Unsealed() []record.Link { return r.collector.Unsealed() }

// Read lends the hall, and keeps it still until read returns.
func (r *Replica) Read(read func(*hall.Hall)) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	read(r.hall)
}

// LogBytes returns the size of all entries applied since the genesis.
func (r *Replica) LogBytes() uint64 { return r.logBytes.Load() }

// Now returns the moment of the last block applied.
func (r *Replica) Now() (now certificate.Moment) {
	r.Read(func(h *hall.Hall) { now = h.Now() })
	return now
}
