package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A request is known before it is taken, if only from the proposal of its block, and validators wait for their duties while it is.
// So a node works out beforehand all that it can. That is no part of the state, and changes only how long taking it takes.
type ahead struct {
	batches   map[*record.Batch]readBatch
	contracts map[string]*decoded // that are not recent
}

type readBatch struct {
	id       batchID
	requests []readRequest
}

type readRequest struct {
	digest   record.Digest
	question record.QuestionID // that it asks or names, if any
	draft    *contract.Draft   // may be nil
}

func read(r *record.Request) readRequest {
	return readRequest{digest: r.Digest(), question: questionOf(r)}
}

// Nobody has been charged for drafts yet, so these bound them: by the prices of a block's, and by the bytes of one's args.
const maxDraftWork, maxDraftArgs = 400 * time.Millisecond, 256

// ReadAhead readies the books to take some batches in the next block. It may run beside the methods that only read.
func (b *Books) ReadAhead(batches []record.Verified) {
	b.ahead = ahead{make(map[*record.Batch]readBatch, len(batches)), map[string]*decoded{}}
	var asks []*record.Request
	var drafts []**contract.Draft
	for _, batch := range batches {
		known := b.readBatch(batch.Batch)
		for i := range batch.Requests {
			if r := &batch.Requests[i]; r.Kind == record.Ask && len(r.Body) <= maxDraftArgs && !record.IsOneOff(r.Subject) {
				asks, drafts = append(asks, r), append(drafts, &known.requests[i].draft)
			}
		}
		b.ahead.batches[batch.Batch] = known
	}
	var work time.Duration
	for i := 0; i < len(asks) && work < maxDraftWork; i++ {
		if i%prefetch.Group == 0 {
			b.fetchAsked(asks[i:min(i+prefetch.Group, len(asks))])
		}
		*drafts[i] = b.draft(asks[i], &work)
	}
}

func (b *Books) readBatch(batch *record.Batch) readBatch {
	known, isRead := b.ahead.batches[batch]
	if isRead {
		delete(b.ahead.batches, batch) // A draft serves once.
		return known
	}
	known = readBatch{b.idOf(batch), make([]readRequest, len(batch.Requests))}
	for i := range batch.Requests {
		known.requests[i] = read(&batch.Requests[i])
	}
	return known
}

func (b *Books) draft(ask *record.Request, work *time.Duration) *contract.Draft {
	cover := b.coverAhead(ask.Subject)
	if len(cover) == 0 {
		*work += leastQuestionWork
		return nil
	}
	*work += max(cover[0].Terms.Template().Work.Question, leastQuestionWork)
	return cover.Draft(ask.Body, time.UnixMilli(b.Now.Unix))
}

// coverAhead returns that of a small contract, or none. It changes none that a reader could see.
func (b *Books) coverAhead(id string) contract.Cover {
	if d := b.recent.find(id); d != nil && d.bytes > 0 {
		return d.termsCache.cover
	} else if d := b.ahead.contracts[id]; d != nil {
		return d.termsCache.cover
	}
	encoded := b.stored(id)
	if encoded == nil || len(encoded) > maxRecentBytes {
		return nil
	}
	d := newDecoded(b.decodeContract(id, encoded), len(encoded))
	_ = d.stand(b.Template(d.Template), len(d.History)) // If it fails, it has no cover.
	b.compact(d)
	b.ahead.contracts[d.ID] = d
	return d.termsCache.cover
}

// compact leaves the collector two things to trace in a contract that has just been decoded, and not five. Nobody else may have seen it yet.
func (b *Books) compact(d *decoded) {
	first, packed := &d.History[0], ""
	if first.terms != nil {
		packed = first.terms.Packed()
	}
	parts := [...][]byte{[]byte(d.ID), []byte(packed), first.Params, first.State}
	record.Together(parts[:]...)
	d.ID, first.Params, first.State = record.AsString(parts[0]), parts[2], parts[3]
	d.termsCache.cover = append(d.firstPeriod[:0], d.termsCache.cover...)
	if terms := first.terms; terms != nil {
		d.firstTerms, first.terms = terms.HeldIn(record.AsString(parts[1])), &d.firstTerms
		for i := range d.termsCache.cover {
			if period := &d.termsCache.cover[i]; period.Terms == terms {
				period.Terms = first.terms
			}
		}
	}
	for _, names := range []*[]string{&d.Askers, &d.Appellants} {
		if len(*names) == 0 {
			continue
		}
		if !slices.Equal(*names, b.lastParties) {
			b.lastParties = slices.Clip(*names)
		}
		*names = b.lastParties
	}
}
