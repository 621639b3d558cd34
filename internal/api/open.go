package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	shelfPiece = 1000             // questions that are read from the disk while blocks wait
	shelfLimit = 15 * time.Second // for all of them
)

// openAfter returns the first n open questions that follow a place.
func (s *server) openAfter(ctx context.Context, l *listing, after place, n int) ([]*listed, error) {
	if !l.wantsOpen() || after.rank >= 1<<63 {
		return nil, nil
	}
	first := least[*listed]{n: n, compare: compareListed}
	err := s.eachOpen(ctx, func(h *hall.Hall, open *certificate.Question) {
		if !matches(l.contract, open.Contract) || !l.mayPass(open) || l.who.app != open.Owner && !l.who.seesIn(h, open.Contract) {
			return
		}
		candidate := &listed{place: place{l.rank(open), open.ID.String()}}
		if candidate.place.compare(after) <= 0 || !first.wants(candidate) {
			return
		}
		candidate.Question = view.Question(h, h.Question(open.ID))
		if l.passes(&candidate.Question) {
			first.offer(candidate)
		}
	})
	return first.sorted(), err
}

// eachOpen visits the open questions. It lets go of the hall between pieces of the
// shelf, so one that is just then coming off it may be missed, but none comes twice.
func (s *server) eachOpen(ctx context.Context, visit func(*hall.Hall, *certificate.Question)) error {
	met, shelved := map[record.QuestionID]bool{}, false
	inMemory := func(h *hall.Hall) {
		shelved = h.Census().Shelved > 0
		for q := range h.InMemory {
			if shelved {
				met[q.ID] = true
			}
			if !q.Limits.Check {
				visit(h, q)
			}
		}
	}
	if err := s.scan(ctx, inMemory); err != nil || !shelved {
		return err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return err
	}
	defer done()
	for from, more, began := (record.QuestionID{}), true, time.Now(); more; {
		if ctx.Err() != nil || time.Since(began) > shelfLimit {
			return unsure(errors.New("too many questions are open to list them; filter for those that have ended, or follow the events"))
		}
		s.backend.Read(func(h *hall.Hall) {
			read := 0
			for q := range h.Shelved(from) {
				read++
				if read > shelfPiece {
					from = q.ID
					break
				} else if !met[q.ID] && !q.Limits.Check {
					visit(h, q)
				}
			}
			more = read > shelfPiece
		})
	}
	return nil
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
