// Package replica is one node's copy of the network's state: the hall, the
// seals, and the archive of what has ended.
//
// All that it holds follows from the blocks that it is given, so two replicas
// of one log agree to the byte, whenever and however often either restarted.
// It neither speaks nor knows the time.
//
//	before a block  inspect.go rehearse.go responses.go replay.go
//	applying it     replica.go lobby.go statements.go epoch.go jam.go checkpoint.go
//	readers         archive.go wait.go
//	checking it     scrub.go fork.go
package replica

import (
	"cmp"
	"crypto/ed25519"
	"errors"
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
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// recentTrees is how many heights can be proved without rebuilding their trees.
const recentTrees = 128

// A Replica is safe for concurrent use, except that Rehearse, Apply, Rest and
// Unsealed belong to one goroutine.
type Replica struct {
	*Inspector
	// Listener, if set before the first block, hears from within Apply.
	Listener Listener
	// Cold, if set as early, is where to look for the vote records that the store has let go.
	Cold *store.Cold

	genesis  *home.Genesis
	store    *store.Store
	verifier *seal.Verifier
	trees    *lru.Cache[uint64, *seal.Tree]
	waiters  *waiters

	ended, logBytes atomic.Uint64 // since the genesis

	// storing is held from when the hall forgets a block's questions until the
	// store has them, so that a reader finds every question in one or the other.
	// It is taken under mu.
	storing sync.RWMutex
	mu      sync.RWMutex
	hall    *hall.Hall
	epoch   atomic.Pointer[Epoch]

	collector *seal.Collector
	link      record.Link   // the last height that needed a seal
	noticed   record.Digest // the chain of the notices since then
	lobby     lobby
	applying  *Block
	due       bool                            // a checkpoint is to be taken before the next block
	last      struct{ logBytes, size uint64 } // of the latest checkpoint taken
	taken     *draft                          // until its statement is a leaf
	stated    *draft                          // from then until it is sealed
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
	r := &Replica{Inspector: NewInspector(network, genesis), Listener: deaf{}, genesis: genesis, store: s, waiters: newWaiters()}
	r.epoch.Store(r.ahead.Load())
	r.trees, _ = lru.New[uint64, *seal.Tree](recentTrees) // fails only for a size below 1
	host := hall.Host{
		Archive: archive{r},
		Serves:  func(v record.Validator) bool { return v == self },
		Host: accounts.Host{
			Shelf: s.Shelf,
			Signed: func(request *record.Request, key ed25519.PublicKey) bool {
				return r.signed(r.applying, r.lobby, request, key)
			},
		},
	}
	var err error
	if r.collector, err = seal.NewCollector(network, genesis.Seal); err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	if r.verifier, err = seal.NewVerifier(network, genesis.Seal.Key); err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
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
	if err == nil {
		r.seeds = r.hall.Seeds()
	}
	return r, err
}

// Apply takes the next block. After an error the replica must not be used.
func (r *Replica) Apply(block *Block) (Applied, error) {
	r.Rest()
	r.Rehearse(block)
	applied := Applied{Block: block.Block}
	written := store.Block{Level: store.Level{Height: block.Height}}
	var err error
	if block.Epoch != r.Epoch() {
		if applied.Block.Change, err = r.begin(block.Epoch); err != nil {
			return Applied{}, err
		}
		r.lobby.dismiss(applied.Block.Change.NewKeys)
	}
	if err := r.collect(block, &applied.Block, &written); err != nil {
		return Applied{}, err
	}
	var next lobby
	applied.Block.Batches, next = r.lobby.pass(block)
	jammed := r.jammed()
	if jammed {
		applied.Block.Batches, applied.Block.Votes = r.onlyAppeals(applied.Block.Batches), nil
	}
	before, draft := r.hall.Now(), r.dueDraft()

	r.mu.Lock() // a panic leaves it held, so that nobody reads half a block
	r.applying = block
	r.epoch.Store(block.Epoch)
	applied.Effects = r.hall.Apply(applied.Block)
	r.applying = nil
	block.Votes.Release()
	block.Votes, applied.Block.Votes = nil, nil
	r.storing.Lock()
	r.mu.Unlock()
	receipts, err := r.keep(block, &applied, &written, draft)
	r.storing.Unlock()
	if err != nil {
		return Applied{}, err
	}

	r.learn(block.Height, r.lobby.prechecks)
	r.lobby = next
	r.waiters.notify(applied, receipts)
	if applied.Checkpoint, err = r.sealedCheckpoint(written.Seals); err != nil {
		return Applied{}, err
	}
	if draft != nil {
		r.stated = draft
	}
	r.due = r.taken == nil && !jammed && r.checkpointDue(before, applied.Effects.Now)
	return applied, nil
}

// keep stores what the hall has decided, and returns the leaf of each reply that
// took its request. The listener hears first, so that no duty waits for the disk.
func (r *Replica) keep(block *Block, applied *Applied, written *store.Block, d *draft) (receipts []int, _ error) {
	heard := r.Listener.Decided(block, *applied)
	r.logBytes.Add(uint64(block.Bytes))
	written.Notices = store.Notices{Ended: r.ended.Load(), Height: block.Height, List: view.Notices(r.hall, applied.Effects)}
	for notice := range written.Notices.All {
		r.noticed = record.ChainNotice(r.noticed, notice.Digest())
	}
	if d != nil || applied.Effects.NeedsSeal {
		receipts = r.state(statements{written}, *applied, d, block)
		if err := r.store.Err(); err != nil {
			return nil, err // The statements rest on what it could not read.
		}
		tree := seal.NewTree(written.Level.Leaves)
		r.trees.Add(block.Height, tree)
		r.link = record.Link{Height: block.Height, Root: tree.Root()}
		r.collector.Expect(r.link.Height, r.link.Root)
		if applied.Sign = new(r.link); heard == nil {
			r.Listener.Rooted(r.link)
		}
	} else {
		r.responses.noneNeeded(block.Height)
	}
	if block.stored != nil {
		if !slices.Equal(written.Level.Leaves, block.stored) {
			return nil, r.store.Fail(errors.New("replaying a block gave another root than the store has"))
		}
		return receipts, heard
	}
	written.Spotless = !block.blemished.Load() && len(applied.Block.BadShares) == 0
	return receipts, cmp.Or(r.store.Write(*written), heard)
}

// collect turns the block's shares into seals, for the hall and for the store.
func (r *Replica) collect(block *Block, heard *hall.Block, written *store.Block) error {
	for from, share := range block.shares {
		r.collector.Add(from, share)
	}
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
