package replica

import (
	"maps"
	"sync"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// A seal is flooded beside the log as soon as it exists, and readers need not wait for the block that carries it.
// Nothing here reaches the hall or the store. Those take every seal from the log, so all nodes do so in the same block.
//
// A seal shows only that over half of the validators have its block. A recovery counts on a third of the disks, and could
// give that block up. So a proof is served only once the log has shown that over two thirds have it: see [Replica.Lasts].

// early holds what is known of the heights whose seals the log has yet to bring.
type early struct {
	mu       sync.Mutex
	heights  map[uint64]*earlyHeight
	logged   uint64        // the highest whose seal the store has, of those that came in this run
	lasting  uint64        // the highest that over two thirds hold
	unsealed []record.Link // as of the last block kept
	served   uint64        // the highest that is proved from here
	news     chan struct{}
}

type earlyHeight struct {
	root     *record.Digest   // this node's own, once it has decided the block
	combined *seal.Signature  // by this node, and not checked yet
	flooded  *seal.SignedRoot // checked against the network's key. Its root may be of another history.
	told     bool             // to [Replica.EarlySeals]
	served   bool
}

func (h *earlyHeight) isSealed() bool {
	return h != nil && h.root != nil && h.flooded != nil && h.flooded.Root == *h.root
}

// earlyReach bounds how many heights are remembered, on either side of the last block decided.
const earlyReach = 64

// noteEarly changes what is known of a height, unless that is of no more use.
func (r *Replica) noteEarly(height uint64, note func(*earlyHeight)) {
	e, now := &r.early, r.Height()
	e.mu.Lock()
	defer e.mu.Unlock()
	if height <= e.logged || height+earlyReach < now || height > now+earlyReach {
		return
	}
	if e.heights[height] == nil {
		e.heights[height] = new(earlyHeight)
	}
	h := e.heights[height]
	if note(h); h.root != nil && (h.combined != nil || h.flooded != nil) {
		offer([]chan struct{}{e.news}, struct{}{})
	}
}

// CheckSeal implements [order.Config.CheckSeal].
func (r *Replica) CheckSeal(height uint64, flooded []byte) error {
	signed, err := r.verifier.Open(height, flooded)
	if err == nil {
		r.noteEarly(height, func(h *earlyHeight) {
			if !h.isSealed() {
				h.flooded = &signed
			}
		})
	}
	return err
}

func (r *Replica) onCombined(combined record.Share) {
	r.noteEarly(combined.Height, func(h *earlyHeight) { h.combined = new(seal.Signature(combined.Signature)) })
}

// Lasts says that over two thirds of the validators have every block up to a height on their disks. It does not wait.
func (r *Replica) Lasts(height uint64) {
	e := &r.early
	e.mu.Lock()
	defer e.mu.Unlock()
	if height > e.lasting {
		e.lasting = height
		offer([]chan struct{}{e.news}, struct{}{})
	}
}

// EarlyNews receives when [Replica.EarlySeals] may have something to do.
func (r *Replica) EarlyNews() <-chan struct{} { return r.early.news }

// EarlySeals wakes the readers who can now be served. It returns, once each, the seals that have come ahead of the log and are of this node's own roots.
func (r *Replica) EarlySeals() (seals []seal.SignedRoot) {
	for _, s := range r.early.takeCombined() {
		_ = r.CheckSeal(s.Height, s.Bytes()) // If one share was false, so is this, and the log will find the culprit.
	}
	r.serveEarly()

	e := &r.early
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, h := range e.heights {
		if h.isSealed() && !h.told {
			seals, h.told = append(seals, *h.flooded), true
		}
	}
	return seals
}

func (e *early) takeCombined() (seals []seal.SignedRoot) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for height, h := range e.heights {
		if h.root != nil && h.combined != nil {
			seals, h.combined = append(seals, seal.SignedRoot{Height: height, Root: *h.root, Signature: *h.combined}), nil
		}
	}
	return seals
}

// serveEarly goes in order, so that a result that is proved never follows one that is not.
func (r *Replica) serveEarly() {
	var heights []uint64
	e := &r.early
	e.mu.Lock()
	for _, link := range e.unsealed {
		h := e.heights[link.Height]
		if link.Height > e.lasting || !h.isSealed() {
			break
		} else if !h.served {
			heights, h.served, e.served = append(heights, link.Height), true, link.Height
		}
	}
	e.mu.Unlock()
	r.waiters.notifySealed(heights)
}

// keep follows the store. Another block has come, so the one before it lasts.
func (e *early) keep(d *Decision) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.unsealed, e.lasting = d.unsealed, max(e.lasting, d.Block.Height-1)
	for _, s := range d.Block.Seals {
		e.logged = s.Height
	}
	maps.DeleteFunc(e.heights, func(height uint64, h *earlyHeight) bool {
		return height <= e.logged || !h.served && height+earlyReach < d.Block.Height
	})
}

// sealOf returns nil if nothing of a height may be proved yet. It asks the store last, since that is the way that seals move.
func (r *Replica) sealOf(from *store.Store, height uint64) ([]byte, error) {
	e := &r.early
	e.mu.Lock()
	var signature []byte
	if h := e.heights[height]; h != nil && h.served {
		signature = h.flooded.Signature[:]
	}
	e.mu.Unlock()
	if signature != nil {
		return signature, nil
	}
	return from.Seal(height)
}

// lastProved returns the highest height that [Replica.sealOf] has, or 0.
func (r *Replica) lastProved() (uint64, error) {
	r.early.mu.Lock()
	served := r.early.served
	r.early.mu.Unlock()
	stored, err := r.stored().LastSealed()
	return max(served, stored), err
}
