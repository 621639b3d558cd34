package replica

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/prefetch"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

// statements gathers what one height's seal will vouch for.
type statements struct {
	block    store.Block
	next     record.Statement // is encoded from here, so that none needs memory of its own
	encoded  record.Arena
	endings  []ending
	encoders []*encoder // one for each core
}

// reset is for when the store has had the block. Nothing then refers to its encodings, which take megabytes, but its leaves outlast that.
func (s *statements) reset() {
	s.block = store.Block{Results: emptied(s.block.Results), Notices: store.Notices{List: emptied(s.block.Notices.List)}}
	s.encoded, s.endings = s.encoded[:0], emptied(s.endings)
	for _, e := range s.encoders {
		e.records.Reset()
		e.encoded = e.encoded[:0]
	}
}

func emptied[T any](list []T) []T { return slices.Delete(list, 0, len(list)) }

// state lists what a block's seal will vouch for, and returns the leaf of each
// reply that took its request. Snapshots rely on the link and the total coming first.
func (r *Replica) state(leaves *statements, applied Applied, d *draft, block *Block) (receipts []int) {
	level, ended, stored := &leaves.block.Level, applied.Effects.Ended, block.stored
	r.completePeriods(applied.Effects.Replies)
	var skipped uint64
	if len(ended) > 0 {
		skipped = block.spentSeqs - min(block.spentSeqs, r.ended.Load())
	}
	level.Total = record.Total{Ended: r.ended.Add(skipped + uint64(len(ended))), Unix: applied.Block.Time.UnixMilli()}
	const others = 4 // the link, the total, a checkpoint and the tree of open questions
	level.Leaves = make([]record.Digest, 0, len(applied.Effects.Replies)+len(ended)+others)
	leaves.add(record.Statement{Link: &r.link})
	level.Notices, r.noticed = r.noticed, record.Digest{}
	leaves.add(level.Summary())
	receipts = leaves.addReceipts(applied.Effects.Replies)
	from := len(level.Leaves)
	leaves.endings = r.number(leaves.endings, ended, level.Total.Ended, skipped)
	if len(stored) >= from+len(ended) {
		level.Leaves = append(level.Leaves, stored[from:from+len(ended)]...)
	} else {
		leaves.addResults(r.hall, leaves.endings)
	}
	latest := r.latest.Load()
	latest.leaves, latest.last = level.Leaves[from:], level.Total.Ended
	if d != nil {
		d.height = level.Height
		d.leaf, _ = leaves.add(d.Statement())
	}
	return receipts
}

// completePeriods gives each period that is to be sealed its owner's last result, which the hall has forgotten.
func (r *Replica) completePeriods(replies []accounts.Reply) {
	for i := range replies {
		if p := replies[i].Period; p != nil {
			p.Last = r.lastOf[p.Owner]
		}
	}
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

// An ending is a question with the numbers of its [record.Statement].
type ending struct {
	question               *certificate.Question
	seq, skipped, previous uint64
}

// number appends an ending for each of a block's questions, given the seq of the last.
func (r *Replica) number(endings []ending, ended []*certificate.Question, last, skipped uint64) []ending {
	for i, q := range ended {
		seq := last - uint64(len(ended)-1-i)
		endings = append(endings, ending{q, seq, skipped, r.lastOf[q.Owner]})
		r.lastOf[q.Owner], skipped = seq, 0
	}
	return endings
}

// An encoder makes all that is sealed and stored of one ending after another, while that is in its core's caches.
type encoder struct {
	records  certificate.Encoder
	digester dossier.Digester
	encoded  record.Arena

	// These are encoded from here, so that none needs memory of its own.
	statement record.Statement
	result    record.Result
	grounds   record.Digest
}

func (s *statements) addResults(h *hall.Hall, endings []ending) {
	cores, level := runtime.GOMAXPROCS(0), &s.block.Level
	for len(s.encoders) < cores {
		s.encoders = append(s.encoders, new(encoder))
	}
	firstLeaf := len(level.Leaves)
	s.endings, level.Leaves = endings, append(level.Leaves, make([]record.Digest, len(endings))...)
	s.block.Results = slices.Grow(s.block.Results, len(endings))[:len(endings)]
	var taken atomic.Int64
	inGroups(endings, cores, func(share []ending) []struct{} {
		own := s.encoders[taken.Add(1)-1]
		ended := func(n int) *certificate.Question { return share[n].question }
		h.Show(len(share), ended, func(n int, _ *certificate.Question) {
			if n%prefetch.Group == 0 {
				fetchHearings(share[n:min(n+prefetch.Group, len(share))])
			}
			i := int(share[n].seq - endings[0].seq)
			s.block.Results[i] = own.encode(h, share[n], level.Height, firstLeaf+i)
			level.Leaves[firstLeaf+i] = s.block.Results[i].Digest
		})
		return nil
	})
}

// fetchHearings spares an encoder most waits for memory. Nothing has read a question's first hearing since its window opened.
func fetchHearings(group []ending) {
	hearings := make([]*certificate.Hearing, 0, prefetch.Group)
	for _, e := range group {
		if rounds := e.question.Rounds; len(rounds) > 0 && rounds[0].Hearing != nil {
			hearings = append(hearings, rounds[0].Hearing)
		}
	}
	for _, h := range hearings {
		prefetch.List(h.Seats)
		prefetch.List(h.Votes)
		prefetch.List(h.Accounts)
	}
	for _, h := range hearings {
		for _, vote := range h.Votes {
			prefetch.List(vote)
		}
		for _, a := range h.Accounts {
			prefetch.Value(a.Explanation)
		}
	}
}

func (own *encoder) encode(h *hall.Hall, e ending, height uint64, leaf int) store.Result {
	head, parts := own.records.Encode(e.question)
	own.result, own.grounds = view.Result(e.question, record.RecordDigest(head)), own.digester.Digest(h, e.question)
	own.statement = record.Statement{Result: &own.result, Seq: e.seq, Skipped: e.skipped, Previous: e.previous, Grounds: &own.grounds}
	if record.IsOneOff(e.question.Contract) {
		own.statement.Quotes = view.Quotes(e.question, h.Case(e.question))
	}
	stored := store.NewResult(&own.result, e.seq, height, leaf, own.encoded.Encode(&own.statement))
	stored.Record, stored.Parts, stored.Digest = head, parts, seal.Leaf(stored.Statement)
	return stored
}
