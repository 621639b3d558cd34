package replica

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A lobby holds a block's requests until the next block, which dates them.
//
// A faulty proposer can date its own block a few seconds back, and so a cancellation to before
// the news that prompted it. But no block is dated before the last was decided.
//
// To the hall it is as if each carrier had sent its requests one block later. Appeals do not
// wait: nothing turns on their dates, and a window must not close on one that is in the log.
// Nor do most questions. The hall takes those at once, and gives them the next block's date when that comes.
type lobby struct {
	entries   []lobbyEntry      // that have requests here, as a checkpoint keeps them
	batches   []record.Verified // with those requests alone
	prechecks []precheck
}

type lobbyEntry struct {
	_     struct{} `cbor:",toarray"`
	Entry []byte
	First int // of its requests that wait. All that follow do too, unless they are appeals.
}

// A question whose signature or key has less than expiryMargin left waits for its date, which says whether that had run out.
// A proposer can date a block back by more only once a dozen rounds have failed, which takes minutes. So in a block that
// comes over that margin after the last, every question waits that could expire at all.
const expiryMargin = 30 * time.Second

// A passage is a block, divided.
type passage struct {
	taken []record.Verified // by the hall, with that block
	next  lobby
}

// passageOf goes by the hall as it is before the block.
func (r *Replica) passageOf(block *Block) *passage {
	if block.passage != nil {
		return block.passage
	}
	books, horizon := r.hall.Books(), block.Time.Add(expiryMargin).UnixMilli()
	followsStall := block.Time.UnixMilli()-r.hall.Now().Unix > expiryMargin.Milliseconds()
	outlasts := func(expiry int64) bool { return expiry == 0 || expiry > horizon && !followsStall }
	waits := func(request record.Request) bool {
		if request.Kind != record.Ask {
			return request.Kind != record.Appeal
		}
		key, isLive := books.Key(request.App, request.Signer)
		return !isLive || !outlasts(key.Expires) || !outlasts(request.Until)
	}
	p := &passage{taken: slices.Clone(block.Batches), next: lobby{prechecks: block.prechecks}}
	for i, batch := range block.Batches {
		if first := slices.IndexFunc(batch.Requests, waits); first >= 0 {
			p.taken[i].Batch = p.next.admit(lobbyEntry{Entry: block.Entries[i], First: first}, *batch.Batch)
		}
	}
	block.passage = p
	return p
}

// admit takes the requests that wait out of a batch, and returns the rest of it.
func (l *lobby) admit(entry lobbyEntry, batch record.Batch) *record.Batch {
	later := record.Batch{From: batch.From, Height: batch.Height}
	later.Nonces = batch.Nonces // The hall tells a batch from a replay by these too.
	requests := batch.Requests[entry.First:]
	batch.Requests = slices.Clip(batch.Requests[:entry.First])
	if !slices.ContainsFunc(requests, func(r record.Request) bool { return r.Kind == record.Appeal }) {
		later.Requests, requests = requests, nil
	}
	for _, request := range requests {
		if request.Kind != record.Appeal {
			later.Requests = append(later.Requests, request)
		} else {
			batch.Requests = append(batch.Requests, request)
		}
	}
	l.entries, l.batches = append(l.entries, entry), append(l.batches, record.Verified{Batch: &later})
	return &batch
}

// dismiss drops what these validators carried. Their keys have been replaced, and may have been stolen.
func (l *lobby) dismiss(carriers []record.Validator) {
	l.batches = slices.DeleteFunc(l.batches, func(b record.Verified) bool { return slices.Contains(carriers, b.From) })
}

// restore takes the entries of a sealed checkpoint, whose signatures were checked when they came.
func (l *lobby) restore(entries []lobbyEntry) error {
	for _, entry := range entries {
		batch, err := record.Peek(entry.Entry)
		if err != nil {
			return err
		}
		l.admit(entry, *batch)
	}
	return nil
}
