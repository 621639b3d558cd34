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
	if !l.wantsOpen() || after.rank >= 1<<63 {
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
	addShelved := s.addShelvedOnContract
	if l.contract == "" {
		addShelved = s.addNewestShelved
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

// addNewestShelved reads the shelf in the list's own order. It gives up only between two heights.
func (s *server) addNewestShelved(ctx context.Context, p *openPage) (horizon *place, err error) {
	height := openRank - min(p.after.rank, openRank)
	from, _ := record.ParseQuestionID(p.after.id) // or else the first
	if p.after.id == horizonID && height > 0 {
		height--
	}
	for scanned, more := 0, true; more && err == nil; {
		more = false
		err = s.scan(ctx, func(h *hall.Hall) {
			for q := range h.Shelved(height, from) {
				if scanned >= maxScanned && q.Asked.Height < height {
					horizon = &place{openRank - height, horizonID}
					return
				}
				height, from, scanned = q.Asked.Height, q.ID, scanned+1
				if scanned%questionsAtOnce == 0 {
					more = true
					return
				} else if !p.first.wants(&listed{place: place{p.rank(q), q.ID.String()}}) {
					return
				}
				p.consider(h, q)
			}
		})
	}
	return horizon, err
}

// addShelvedOnContract picks from the contract's index, and then reads only those that it has picked.
func (s *server) addShelvedOnContract(ctx context.Context, p *openPage) (horizon *place, err error) {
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
	for scanned, more := 0, true; more && err == nil; {
		more = false
		err = s.scan(ctx, func(h *hall.Hall) {
			var ranked certificate.Question
			for from = range h.ShelvedOn(p.contract, from) {
				scanned++
				if scanned%stubsAtOnce == 0 {
					more = true
					return
				}
				ranked.Position, ranked.Asked.Height = from.Position, from.Asked
				if candidate := (pick{p.rank(&ranked), from.ID}); candidate.rank >= first && next.wants(candidate) {
					next.offer(candidate)
				}
			}
		})
	}
	picks := next.sorted()
	for some := range slices.Chunk(picks, questionsAtOnce) {
		if err != nil || !p.first.wants(&listed{place: place{rank: some[0].rank}}) {
			return nil, err
		}
		err = s.scan(ctx, func(h *hall.Hall) {
			for _, picked := range some {
				if q := h.Record(picked.id); q != nil {
					p.consider(h, q)
				}
			}
		})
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
	full    bool // kept[n-1] is then the most that can still matter
}

// wants reports whether v could be among them.
func (l *least[T]) wants(v T) bool { return !l.full || l.compare(v, l.kept[l.n-1]) < 0 }

func (l *least[T]) offer(v T) {
	l.kept = append(l.kept, v)
	if len(l.kept) == 2*l.n {
		l.kept, l.full = l.sorted(), true
	}
}

func (l *least[T]) sorted() []T {
	slices.SortFunc(l.kept, l.compare)
	return l.kept[:min(len(l.kept), l.n)]
}
