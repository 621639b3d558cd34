package replica

import (
	"bytes"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/ids"
)

// A block is known two rounds of voting before it is decided, and a node has
// little to do meanwhile. So it inspects the proposal, and then rehearses it:
// it does all of the work that changes nothing. If another block is decided,
// only that time is lost.

// A preview is a proposal that has been inspected, or soon will have been.
type preview struct {
	raw   order.Block
	epoch *Epoch
	block func() *Block
}

func (p *preview) shows(raw order.Block, e *Epoch) bool {
	return p != nil && p.epoch == e && p.raw.History == raw.History && p.raw.Height == raw.Height && p.raw.Proposer == raw.Proposer &&
		p.raw.Time.Equal(raw.Time) && p.raw.Lag == raw.Lag && slices.EqualFunc(p.raw.Entries, raw.Entries, bytes.Equal)
}

// Preview inspects a block that is only proposed, so that [Inspector.Inspect]
// need not. It takes one core, and leaves the rest to the vote.
func (in *Inspector) Preview(raw order.Block) *Block {
	p := &preview{raw: raw, epoch: in.ahead.Load()}
	b := in.newBlock(raw, p.epoch)
	b.holders.Add(1) // for this caller, as well as that of Inspect
	p.block = sync.OnceValue(func() *Block { return in.inspect(b, raw.Entries, 1) })
	in.preview.Store(p)
	return p.block()
}

// A rehearsal holds for one block, after the block before it.
type rehearsal struct {
	done     bool
	seals    []seal.Seal
	archived map[record.QuestionID]ids.Value // the questions that it asks or appeals; zero for one that has not ended
}

// Rehearse readies a block for Apply, if it is the next one.
func (r *Replica) Rehearse(block *Block) {
	if block.rehearsal.done || block.Height != r.hall.Now().Height+1 || block.Epoch != r.Epoch() {
		return
	}
	block.rehearsal.done = true
	taken := slices.Concat(r.lobby.batches, r.passageOf(block).taken)
	var parts sync.WaitGroup
	parts.Go(func() { block.rehearsal.seals = r.sealsOf(block) })
	parts.Go(func() { block.rehearsal.archived = r.lookUp(taken) })
	if block.Votes != nil {
		parts.Go(func() { r.hall.Rehearse(block.Votes, onEveryCore) })
	}
	var keepShelf func()
	parts.Go(func() { keepShelf = r.hall.ReadShelf(block.Block, onManyGoroutines) })
	isSuspect := func(batch record.Verified) bool {
		return len(batch.Requests) == 0 || block.Height <= r.wary[batch.From].Load()
	}
	r.hall.Books().ReadAhead(slices.DeleteFunc(slices.Clone(taken), isSuspect))
	parts.Wait()
	keepShelf()
}

// onEveryCore does some jobs. Each core takes the next when it is free, since some may have other work.
func onEveryCore(jobs int, do func(job int)) { onGoroutines(runtime.GOMAXPROCS(0), jobs, do) }

// onManyGoroutines is for jobs that may wait for the disk, which serves many reads at once.
func onManyGoroutines(jobs int, do func(job int)) {
	const most, jobsEach = 32, 16
	onGoroutines(min(most, 1+jobs/jobsEach), jobs, do)
}

func onGoroutines(goroutines, jobs int, do func(job int)) {
	var taken atomic.Int64
	work := func() {
		for job := int(taken.Add(1)); job <= jobs; job = int(taken.Add(1)) {
			do(job - 1)
		}
	}
	var others sync.WaitGroup
	for range min(goroutines, jobs) - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}

func (b *Block) shares(yield func(record.Validator, record.Share) bool) {
	for _, batch := range b.Batches {
		for _, share := range b.Epoch.sharesIn(batch) {
			if !yield(batch.From, share) {
				return
			}
		}
	}
}

// brought returns the seals that the block's proposer has combined. Only it may make nodes check one.
func (b *Block) brought() (seals []record.Share) {
	for _, batch := range b.Batches {
		if batch.From == b.Proposer {
			seals = append(seals, batch.Seals...)
		}
	}
	return seals
}

func (r *Replica) sealsOf(block *Block) []seal.Seal {
	if block.stored != nil {
		return r.storedSeals()
	}
	return r.collector.Rehearse(block.shares, block.brought()...)
}

func (r *Replica) lookUp(batches []record.Verified) map[record.QuestionID]ids.Value {
	var asked []record.QuestionID
	for _, batch := range batches {
		for i := 0; i < len(batch.Requests) && len(asked) < maxAhead; i++ {
			switch request := &batch.Requests[i]; request.Kind {
			case record.Ask:
				asked = append(asked, record.QuestionFor(request.App, request.Key))
			case record.Appeal:
				id, _ := record.ParseQuestionID(request.Subject) // the hall refuses a bad one
				asked = append(asked, id)
			}
		}
	}
	values, err := r.store.Locate(asked...)
	if err != nil {
		return nil // The hall will find out.
	}
	archived := make(map[record.QuestionID]ids.Value, len(asked))
	for i, id := range asked {
		archived[id] = values[i]
	}
	latest := r.latest.Load()
	for i, q := range latest.ended { // The store may not have these yet.
		if _, isAsked := archived[q.ID]; isAsked {
			archived[q.ID] = latest.indexed(i)
		}
	}
	return archived
}
