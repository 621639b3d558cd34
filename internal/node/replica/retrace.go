package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/opentree"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// When a replay does not come to the roots that were sealed, the seals still say what matters. Their leaves
// show which of the log's requests were acknowledged, and the store has each result. See [hall.Retracing].

// Retraced is what could not be carried over, from the blocks after a checkpoint.
type Retraced struct {
	// Unheard are the acknowledged appeals of answers that came after the checkpoint, and are not final. Those questions are heard afresh.
	Unheard []UnheardAppeal `json:"unheard_appeals,omitempty"`
	// Untaken are the heights with a receipt whose request the books would not take again.
	Untaken []uint64 `json:"untaken_in_blocks,omitempty"`
}

// An UnheardAppeal is one that its application may want to file again.
type UnheardAppeal struct {
	App      string `json:"app"`
	Question string `json:"question"`
}

// retracer is the state of [Replica.Retrace].
type retracer struct {
	*Replica
	Retraced
	retracing *hall.Retracing
	forgotten bool   // see [Loader.Retrace]
	sealed    uint64 // the store's last
	last      store.Level
	vouching  record.Digest     // the checkpoint's leaf
	waiting   []*record.Request // from the last block
	refused   []*record.Request
	taken     map[record.Digest]bool
}

// Retrace brings a replica that has just been opened up to its store's last seal, and on to the height of last. It needs the log
// from the checkpoint's own block to there. If last has leaves, which the store lacks, the requests that those acknowledge are taken too.
// It changes nothing on the disk. The replica can then be read, but takes no block.
func (r *Replica) Retrace(read func(height uint64) (order.Block, error), last store.Level) (Retraced, error) {
	return r.retrace(r.store, read, last, false)
}

// retrace is given the store that has the checkpoint which the hall was made from.
func (r *Replica) retrace(source *store.Store, read func(uint64) (order.Block, error), last store.Level, forgotten bool) (Retraced, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	sealed, err := r.store.LastSealed()
	if err != nil {
		return Retraced{}, err
	}
	from := r.hall.Now().Height
	t := &retracer{Replica: r, retracing: r.hall.Retrace(), sealed: sealed, forgotten: forgotten, last: last, taken: map[record.Digest]bool{}}
	label, err := labelOf(source)
	if err != nil {
		return Retraced{}, err
	}
	t.vouching, r.applying = seal.Leaf(label.Proof.Statement), new(Block)
	for height := max(from, 1); height <= last.Height; height++ {
		raw, err := read(height)
		if err != nil {
			return t.Retraced, fmt.Errorf("read block %d of the log: %w", height, err)
		}
		next := raw
		if height < last.Height {
			next, err = read(height + 1)
		}
		if raw.Epoch != nil && height > from {
			err = cmp.Or(err, r.Begin(raw.Epoch, height))
		}
		if err != nil {
			return t.Retraced, fmt.Errorf("at block %d of the log: %w", height, err)
		}
		if block := r.Inspect(raw); height == from {
			t.waiting = requestsOf(block)
		} else if err := t.take(block, next.Time); err != nil {
			return t.Retraced, fmt.Errorf("at block %d: %w", height, err)
		}
	}
	for _, request := range slices.Concat(t.refused, t.waiting) {
		if !t.taken[request.Digest()] {
			t.retracing.Spend(request)
		}
	}
	t.Unheard = slices.DeleteFunc(t.Unheard, func(a UnheardAppeal) bool {
		id, _ := record.ParseQuestionID(a.Question) // It had a receipt.
		return !t.retracing.IsOpen(id)
	})
	t.retracing.Finish()
	r.applying = nil
	r.latest.Store(nothingPending(r.hall.Now().Height))
	return t.Retraced, r.store.Err()
}

// OpenLoader is [NewLoader] for a store that has its state in this program's format. It is given no entries.
func OpenLoader(network record.Network, genesis *home.Genesis, s *store.Store) (*Loader, error) {
	r, err := Open(network, genesis, 0, s)
	if err != nil {
		return nil, err
	}
	return &Loader{replica: r, hall: &hall.Loader{Hall: r.hall}}, nil
}

// Retrace is [Replica.Retrace], after which the loader's checkpoint will link to the store's last seal, and await no other.
// source is the store whose checkpoint has been loaded. If the network has forgotten blocks that it sealed after
// that store's last, nothing tells which of their requests it took. Then each is taken that the books would take now.
func (l *Loader) Retrace(source *store.Store, read func(height uint64) (order.Block, error), last store.Level, forgotten bool) (Retraced, error) {
	r := l.replica
	retraced, err := r.retrace(source, read, last, forgotten)
	if err != nil {
		return retraced, err
	}
	if r.link, _, err = sealedBefore(r.store, last.Height); err != nil {
		return retraced, err
	}
	r.noticed, r.lobby, r.openTree = record.Digest{}, lobby{}, opentree.New(opentree.Depth, r.archived)
	if r.ids, err = r.store.SumIDs(r.ended.Load(), func() error { return nil }); err != nil {
		return retraced, err
	}
	r.collector, err = seal.NewCollector(r.network, r.Epoch().Seal)
	return retraced, err
}

// Link returns the last seal before the loader's own.
func (l *Loader) Link() record.Link { return l.replica.link }

func requestsOf(block *Block) (requests []*record.Request) {
	for _, batch := range block.Batches {
		for i := range batch.Requests {
			requests = append(requests, &batch.Requests[i])
		}
	}
	return requests
}

// take gives the hall what a block has sealed. next is the time of the block after it.
func (t *retracer) take(block *Block, next time.Time) (err error) {
	if block.Epoch != t.Epoch() {
		if block.Change, err = t.begin(block.Epoch); err != nil {
			return err
		}
		t.epoch.Store(block.Epoch)
	}
	t.retracing.Reach(block.Block)
	if t.forgotten && block.Height > t.sealed {
		t.takeUnproved(block)
		return nil
	}
	var level store.Level
	if block.Height <= t.sealed {
		if level, err = t.store.Level(block.Height); err != nil && !errors.Is(err, store.ErrNoLevel) {
			return err
		}
	}
	var results []store.Result
	if level.Total.Ended > t.ended.Load() {
		err := t.store.After(t.ended.Load(), func(result store.Result) bool {
			results = append(results, result)
			return result.Location.Seq < level.Total.Ended
		})
		if err != nil {
			return err
		}
	}
	if block.Height > t.sealed && block.Height == t.last.Height {
		t.takeRequests(block, next, receiptsIn(t.last, nil))
		return nil
	}
	left := receiptsIn(level, results)
	delete(left, t.vouching)
	if others := t.takeRequests(block, next, left); min(len(left), others) > 0 {
		t.Untaken = append(t.Untaken, block.Height)
	}
	for _, result := range results {
		if err := t.takeResult(result); err != nil {
			return err
		}
	}
	return nil
}

// takeUnproved takes the requests of the block before, since this one dates them.
func (t *retracer) takeUnproved(block *Block) {
	for _, request := range t.waiting {
		if t.retracing.Retake(request, block.Time, func(accounts.Reply) bool { return true }) {
			t.taken[request.Digest()] = true
		} else {
			t.refused = append(t.refused, request)
		}
	}
	t.waiting = requestsOf(block)
}

// receipts counts the leaves that have yet to be matched with requests.
type receipts map[record.Digest]int

// receiptsIn goes by the order of [Replica.state]. In a level with no results, a checkpoint's leaf passes for a receipt.
func receiptsIn(level store.Level, results []store.Result) receipts {
	const first = 2              // after the link and the total
	end := len(level.Leaves) - 1 // which is the tree of open questions
	if len(results) > 0 {
		end = results[0].Leaf
	}
	found := receipts{}
	for i := first; i < end; i++ {
		found[level.Leaves[i]]++
	}
	return found
}

// takeRequests goes in the order of the [lobby]: first those that waited from the last block. It returns how many it has not taken.
func (t *retracer) takeRequests(block *Block, next time.Time, left receipts) int {
	isSealed := func(reply accounts.Reply) bool {
		if reply.Period != nil {
			reply.Period.Last = t.lastOf[reply.Period.Owner]
		}
		leaf := seal.Leaf(record.Encode(reply.Receipt()))
		if left[leaf] == 0 {
			return false
		} else if left[leaf]--; left[leaf] == 0 {
			delete(left, leaf)
		}
		return true
	}
	others := func(requests []*record.Request, date time.Time) []*record.Request {
		return slices.DeleteFunc(requests, func(request *record.Request) bool {
			if len(left) == 0 {
				return false
			} else if !t.retracing.Retake(request, date, isSealed) {
				if !t.retracing.Answered(request, isSealed) {
					return false
				} else if request.Kind == record.Appeal {
					t.Unheard = append(t.Unheard, UnheardAppeal{request.App, request.Subject})
				}
			}
			t.taken[request.Digest()] = true
			return true
		})
	}
	refused := others(t.waiting, block.Time)
	t.refused, t.waiting = append(t.refused, refused...), others(requestsOf(block), next)
	return len(refused) + len(t.waiting)
}

func (t *retracer) takeResult(result store.Result) error {
	encoded, err := t.store.Record(result)
	if err != nil {
		return err
	} else if encoded == nil {
		return fmt.Errorf("this store lacks the vote record of question %s", result.ID)
	}
	q, _, err := dossier.Decode(encoded)
	if err != nil {
		return err
	}
	t.ended.Store(result.Location.Seq)
	t.lastOf[q.Owner] = result.Location.Seq
	return t.retracing.End(q)
}
