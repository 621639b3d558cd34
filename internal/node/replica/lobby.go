package replica

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A lobby holds a block's requests until the next block, which dates them.
//
// A faulty proposer can date its own block a few seconds back, and so a cancellation to before
// the news that prompted it. But no block is dated before the last was decided.
//
// To the hall it is as if each carrier had sent its requests one block later. Appeals do not
// wait: nothing turns on their dates, and a window must not close on one that is in the log.
type lobby struct {
	entries   [][]byte          // that have such requests, as a checkpoint keeps them
	batches   []record.Verified // with those requests alone
	prechecks map[signedRequest]*precheck
}

func waits(r record.Request) bool { return r.Kind != record.Appeal }

// pass returns what the hall takes with a block, and the lobby that follows it.
func (l lobby) pass(block *Block) (taken []record.Verified, next lobby) {
	taken, next.prechecks = slices.Clone(l.batches), block.prechecks
	for i, batch := range block.Batches {
		if slices.ContainsFunc(batch.Requests, waits) {
			batch.Batch = next.admit(block.Entries[i], *batch.Batch)
		}
		taken = append(taken, batch)
	}
	return taken, next
}

// admit takes the requests that wait out of a batch, and returns the rest of it.
func (l *lobby) admit(entry []byte, batch record.Batch) *record.Batch {
	later := record.Batch{From: batch.From, Height: batch.Height}
	later.Nonces = batch.Nonces // The hall tells a batch from a replay by these too.
	requests := batch.Requests
	batch.Requests = nil
	if !slices.ContainsFunc(requests, func(r record.Request) bool { return !waits(r) }) {
		later.Requests, requests = requests, nil
	}
	for _, request := range requests {
		if waits(request) {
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
func (l *lobby) restore(entries [][]byte) error {
	for _, entry := range entries {
		batch, err := record.Peek(entry)
		if err != nil {
			return err
		}
		l.admit(entry, *batch)
	}
	return nil
}
