package api

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// Blocks wait while the shelf is read, so it is read in pieces: of so many questions, or of so many entries in an index.
const (
	questionsAtOnce = 200
	stubsAtOnce     = 5000
)

// An openPage gathers the first open questions that follow a place. The hall is let go between pieces
// of the shelf, and questions move on and off it meanwhile. So memory is read both before and after.
type openPage struct {
	*listing
	after place
	first least[*listed]
	met   map[record.QuestionID]bool
}

// openAfter returns the first n open questions that follow a place. Nothing is known of what lies past the horizon.
func (s *server) openAfter(ctx context.Context, l *listing, after place, n int) (_ []*listed, horizon *place, _ error) {
	if !l.wantsOpen() || after.rank >= endedRank {
		return nil, nil, nil
	}
	p := &openPage{l, after, least[*listed]{n: n, compare: compareListed}, map[record.QuestionID]bool{}}
	var shelved bool
	addInMemory := func(h *hall.Hall) {
		shelved = h.Census().Shelved > 0
		for q := range h.InMemory {
			p.consider(h, q)
		}
	}
	if err := s.scan(ctx, addInMemory); err != nil || !shelved {
		return p.first.sorted(), nil, err
	}
	addShelved := s.addNewestShelved
	if l.Key != "" {
		addShelved = s.addShelvedUnderKey
	} else if l.isFew {
		addShelved = s.addShelvedOnContracts
	}
	horizon, err := addShelved(ctx, p)
	if err == nil {
		err = s.scan(ctx, addInMemory)
	}
	return p.first.sorted(), horizon, err
}

func (p *openPage) consider(h *hall.Hall, open *certificate.Question) {
	if open.Limits.Check || p.met[open.ID] || !matches(p.contract, open.Contract) || !p.mayPass(open) ||
		!p.who.seesQuestionIn(h, open.Contract, open.Owner, open.Submission.App) {
		return
	}
	candidate := &listed{place: place{p.rank(open), open.ID.String()}}
	if candidate.place.compare(p.after) <= 0 || !p.first.wants(candidate) {
		return
	}
	p.met[open.ID] = true
	candidate.Question = view.Question(h, h.Question(open.ID))
	if p.passes(&candidate.Question) {
		p.first.offer(candidate)
	}
}

func (s *server) addShelvedUnderKey(ctx context.Context, p *openPage) (horizon *place, err error) {
	var ids []record.QuestionID
	err = s.scan(ctx, func(h *hall.Hall) { ids = slices.AppendSeq(p.idsUnderKey(h), h.ShelvedUnder(p.Key)) })
	for some := range slices.Chunk(ids, questionsAtOnce) {
		if err != nil {
			break
		}
		err = s.scan(ctx, func(h *hall.Hall) { p.considerEach(h, some) })
	}
	return nil, err
}

func (p *openPage) considerEach(h *hall.Hall, ids []record.QuestionID) {
	for _, id := range ids {
		if q := h.Look(id); q != nil && !h.IsUndated(id) {
			p.consider(h, q)
		}
	}
}

func (p *openPage) mayWant(h *hall.Hall) func(*kernel.Class, *kernel.Sum) bool {
	return func(c *kernel.Class, sum *kernel.Sum) bool { return p.matchOpen(c, sum, h.Now()) != sums.None }
}

// addNewestShelved reads the classes that it may want, in the list's own order. It gives up only between two heights.
func (s *server) addNewestShelved(ctx context.Context, p *openPage) (horizon *place, err error) {
	effort, done, prefix := newEffort(), p.after, ""
	if limit := p.who.key.Limit; limit != nil {
		prefix = limit.Prefix
	}
	for more := true; more && err == nil; {
		more = false
		err = s.scan(ctx, func(h *hall.Hall) {
			work := 0
			h.Search(kernel.Search{From: openRank - min(done.rank, openRank), Enters: p.mayWant(h), Visit: func(height uint64, questions []kernel.Shelved) bool {
				for _, q := range questions {
					at := place{openRank - height, q.ID.String()}
					if more = work >= stubsAtOnce; more || !p.first.wants(&listed{place: at}) {
						return false
					} else if at.compare(done) <= 0 {
						continue
					}
					done, work, effort.passed = at, work+1, effort.passed+1
					if !q.Mentions(p.App) || !q.Mentions(prefix) {
						continue
					}
					work += stubsAtOnce / questionsAtOnce
					offered := p.first.offered
					p.consider(h, h.Decode(q).Question)
					effort.passed -= p.first.offered - offered
				}
				if done.rank == openRank-height && effort.isSpent() {
					horizon = &place{done.rank, horizonID}
				}
				return horizon == nil
			}})
		})
	}
	return horizon, err
}

// addShelvedOnContracts picks from each contract's index, and then reads only those that it has picked.
func (s *server) addShelvedOnContracts(ctx context.Context, p *openPage) (horizon *place, err error) {
	type pick struct {
		rank uint64
		id   record.QuestionID
	}
	next := least[pick]{n: maxScanned, compare: func(a, b pick) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), bytes.Compare(a.id[:], b.id[:]))
	}}
	first := p.after.rank
	if p.after.id == horizonID {
		first++
	}
	var from kernel.Stub
	for left := p.contracts; len(left) > 0 && err == nil; {
		err = s.scan(ctx, func(h *hall.Hall) {
			const contractWork = 20 // as much as so many entries
			var ranked certificate.Question
			isWanted := h.InClasses(p.mayWant(h))
			for work := 0; len(left) > 0 && work < stubsAtOnce; left, from, work = left[1:], (kernel.Stub{}), work+contractWork {
				for from = range h.ShelvedOn(left[0], from) {
					work++
					if work >= stubsAtOnce {
						return
					}
					ranked.Position, ranked.Asked.Height = from.Position, from.Asked
					if candidate := (pick{p.rank(&ranked), from.ID}); candidate.rank >= first && isWanted(from) && next.wants(candidate) {
						next.offer(candidate)
					}
				}
			}
		})
	}
	picks := next.sorted()
	for some := range slices.Chunk(picks, questionsAtOnce) {
		if err != nil || !p.first.wants(&listed{place: place{rank: some[0].rank}}) {
			return nil, err
		}
		ids := make([]record.QuestionID, len(some))
		for i, picked := range some {
			ids[i] = picked.id
		}
		err = s.scan(ctx, func(h *hall.Hall) { p.considerEach(h, ids) })
	}
	if len(picks) == maxScanned {
		return &place{max(picks[len(picks)-1].rank-1, first), horizonID}, err // The last rank may have more.
	}
	return nil, err
}

// least keeps the n smallest of the values that it is offered.
type least[T any] struct {
	n       int
	compare func(a, b T) int
	kept    []T
	offered int
	full    bool // kept[n-1] is then the most that can still matter
}

// wants reports whether v could be among them.
func (l *least[T]) wants(v T) bool { return !l.full || l.compare(v, l.kept[l.n-1]) < 0 }

func (l *least[T]) offer(v T) {
	l.kept, l.offered = append(l.kept, v), l.offered+1
	if len(l.kept) == 2*l.n || l.offered == l.n {
		l.kept, l.full = l.sorted(), true
	}
}

func (l *least[T]) sorted() []T {
	slices.SortFunc(l.kept, l.compare)
	return l.kept[:min(len(l.kept), l.n)]
}
