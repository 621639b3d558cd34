package replica

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// statements gathers what one height's seal will vouch for.
type statements struct {
	block    *store.Block
	next     record.Statement // is encoded from here, so that none needs memory of its own
	encoded  record.Arena
	endings  []ending
	encoders []*encoder // one for each core
}

// A block's encodings take megabytes, and nothing refers to them once the store has had them. Its leaves outlast that.
var spareStatements = sync.Pool{New: func() any { return &statements{block: new(store.Block)} }}

func (s *statements) release() {
	*s.block = store.Block{Results: emptied(s.block.Results), Notices: store.Notices{List: emptied(s.block.Notices.List)}}
	s.encoded, s.endings = s.encoded[:0], emptied(s.endings)
	for _, e := range s.encoders {
		e.records.Reset()
	}
	spareStatements.Put(s)
}

func emptied[T any](list []T) []T { return slices.Delete(list, 0, len(list)) }

// state lists what a block's seal will vouch for, and returns the leaf of each
// reply that took its request. Snapshots rely on the link and the total coming first.
func (r *Replica) state(leaves *statements, applied Applied, d *draft, block *Block) (receipts []int) {
	level, ended, stored := &leaves.block.Level, applied.Effects.Ended, block.stored
	var skipped uint64
	if len(ended) > 0 {
		skipped = block.spentSeqs - min(block.spentSeqs, r.ended.Load())
	}
	level.Total = record.Total{Ended: r.ended.Add(skipped + uint64(len(ended))), Unix: applied.Block.Time.UnixMilli()}
	const others = 4 // the link, the total, a checkpoint and the register
	level.Leaves = make([]record.Digest, 0, len(applied.Effects.Replies)+len(ended)+others)
	leaves.add(record.Statement{Link: &r.link})
	level.Notices, r.noticed = r.noticed, record.Digest{}
	leaves.add(level.Summary())
	receipts = leaves.addReceipts(applied.Effects.Replies)
	if from := len(level.Leaves); len(stored) >= from+len(ended) {
		level.Leaves, ended = append(level.Leaves, stored[from:from+len(ended)]...), nil
	}
	leaves.block.Results = slices.Grow(leaves.block.Results, len(ended))
	latest := map[string]uint64{} // by owner
	endings := leaves.encodeAll(r.hall, ended)
	for i := range endings {
		e := &endings[i]
		seq, owner := level.Total.Ended-uint64(len(ended)-1-i), e.result.Owner
		if latest[owner] == 0 {
			latest[owner] = r.previous(owner, seq)
		}
		leaves.addResult(e, seq, skipped, latest[owner])
		latest[owner], skipped = seq, 0
	}
	if d != nil {
		d.height = level.Height
		d.leaf, _ = leaves.add(d.Statement())
	}
	return receipts
}

// previous returns the seq of an owner's last result before the given one, or 0.
// The caller must then look at the store's Err.
func (r *Replica) previous(owner string, seq uint64) (previous uint64) {
	_ = r.store.OfOwner(owner, seq, func(found uint64) bool {
		previous = found
		return false
	})
	return previous
}

func (s *statements) add(statement record.Statement) (leaf int, encoded []byte) {
	s.next = statement
	encoded = s.encoded.Encode(&s.next)
	level := &s.block.Level
	level.Leaves = append(level.Leaves, seal.Leaf(encoded))
	return len(level.Leaves) - 1, encoded
}

// addReceipts returns the leaf of each reply that took its request.
func (s *statements) addReceipts(replies []accounts.Reply) []int {
	leaves := make([]int, len(replies))
	for i := range replies {
		if replies[i].Refusal == nil {
			leaves[i], _ = s.add(replies[i].Receipt())
		}
	}
	return leaves
}

// An ending is a question's vote record, and the result that sums it up.
type ending struct {
	question *certificate.Question
	head     []byte
	parts    []record.Part
	result   record.Result
	grounds  record.Digest
}

type encoder struct {
	records certificate.Encoder
	grounds dossier.Digester
}

func (s *statements) encodeAll(h *hall.Hall, ended []*certificate.Question) []ending {
	cores := runtime.GOMAXPROCS(0)
	for len(s.encoders) < cores {
		s.encoders = append(s.encoders, new(encoder))
	}
	for _, q := range ended {
		s.endings = append(s.endings, ending{question: q})
	}
	var taken atomic.Int64
	inGroups(s.endings, cores, func(group []ending) []struct{} {
		own := s.encoders[taken.Add(1)-1]
		for i := range group {
			e, q := &group[i], group[i].question
			e.head, e.parts = own.records.Encode(q)
			e.result, e.grounds = view.Result(q, record.RecordDigest(e.head)), own.grounds.Digest(h, q)
		}
		return nil
	})
	return s.endings
}

func (s *statements) addResult(e *ending, seq, skipped, previous uint64) {
	leaf, statement := s.add(record.Statement{Result: &e.result, Seq: seq, Skipped: skipped, Previous: previous, Grounds: &e.grounds})
	stored := store.NewResult(&e.result, seq, s.block.Level.Height, leaf, statement)
	stored.Record, stored.Parts = e.head, e.parts
	s.block.Results = append(s.block.Results, stored)
}
