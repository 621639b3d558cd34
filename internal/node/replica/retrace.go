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
	// Untaken counts, by height, the receipts whose requests the books would not take again.
	Untaken map[uint64]int `json:"untaken_requests,omitempty"`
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
	vouched   uint64            // the height that has the checkpoint's leaf
	waiting   []*record.Request // from the last block
	refused   []*record.Request
	taken     map[record.Digest]bool
}

// Retrace brings a replica that has just been opened up to its store's last seal. It needs the log from the checkpoint's own block,
// and goes on through a height, if that is later. It changes nothing on the disk. The replica can then be read, but takes no block.
func (r *Replica) Retrace(block func(height uint64) (order.Block, error), through uint64) (Retraced, error) {
	label, err := labelOf(r.store)
	if err != nil {
		return Retraced{}, err
	}
	return r.retrace(block, label.Proof.Height, through, through)
}

// retrace reads no block above lastRead, and leaves the hall at the height end.
func (r *Replica) retrace(read func(uint64) (order.Block, error), vouched, lastRead, end uint64) (Retraced, error) {
	sealed, err := r.store.LastSealed()
	if err != nil {
		return Retraced{}, err
	}
	from, at := r.hall.Now().Height, time.UnixMilli(r.hall.Now().Unix)
	t := &retracer{Replica: r, retracing: r.hall.Retrace(), vouched: vouched, taken: map[record.Digest]bool{}}
	r.applying = new(Block)
	for height := max(from, 1); height <= lastRead; height++ {
		raw, err := read(height)
		if err != nil {
			return t.Retraced, fmt.Errorf("read block %d of the log: %w", height, err)
		}
		next := raw
		if height < lastRead {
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
		} else if err := t.take(block, next.Time, height <= sealed); err != nil {
			return t.Retraced, fmt.Errorf("at block %d: %w", height, err)
		}
		at = raw.Time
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
	t.retracing.Reach(max(end, from), at, nil)
	t.retracing.Finish()
	r.applying = nil
	r.latest.Store(nothingPending(r.hall.Now().Height))
	return t.Retraced, r.store.Err()
}

func requestsOf(block *Block) (requests []*record.Request) {
	for _, batch := range block.Batches {
		for i := range batch.Requests {
			requests = append(requests, &batch.Requests[i])
		}
	}
	return requests
}

// take gives the hall what a block has sealed. next is the time of the block after it.
func (t *retracer) take(block *Block, next time.Time, isSealed bool) (err error) {
	var change *hall.Change
	if block.Epoch != t.Epoch() {
		if change, err = t.begin(block.Epoch); err != nil {
			return err
		}
		t.epoch.Store(block.Epoch)
	}
	t.retracing.Reach(block.Height, block.Time, change)
	var level store.Level
	if isSealed {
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
	t.takeRequests(block, next, t.receiptsIn(level, len(results)))
	for _, result := range results {
		if err := t.takeResult(result); err != nil {
			return err
		}
	}
	return nil
}

// receipts counts the leaves that have yet to be matched with requests.
type receipts map[record.Digest]int

// receiptsIn goes by the order of [Replica.state]. The leaf of a later checkpoint, which was not saved, passes for a receipt.
func (t *retracer) receiptsIn(level store.Level, results int) receipts {
	const before = 2     // the link and the total
	after := results + 1 // and the tree of open questions
	if level.Height == t.vouched {
		after++
	}
	found := receipts{}
	for i := before; i < len(level.Leaves)-after; i++ {
		found[level.Leaves[i]]++
	}
	return found
}

// takeRequests goes in the order of the [lobby]: first those that waited from the last block.
func (t *retracer) takeRequests(block *Block, next time.Time, left receipts) {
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
	t.refused = append(t.refused, others(t.waiting, block.Time)...)
	t.waiting = others(requestsOf(block), next)
	if len(left) > 0 {
		if t.Untaken == nil {
			t.Untaken = map[uint64]int{}
		}
		t.Untaken[block.Height] = len(left)
	}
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
