package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	maxScanned = 10_000 // ended questions that one page may pass over

	// openRank is above every position, and below the ranks that ended
	// questions get from their sequence numbers.
	openRank = 1 << 62
)

// Paging is the part of a query that every list has.
type Paging struct {
	Cursor string `query:"cursor" maxLength:"128" doc:"The next of the page before, from any node."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
}

// A Filter picks questions for a list.
type Filter struct {
	Status   string `query:"status" enum:"open,pending,accepted,ended,final,undetermined" doc:"open is pending or accepted; ended is final or undetermined."`
	Disputed bool   `query:"disputed" doc:"Only those in dispute now."`
	Paid     bool   `query:"paid" doc:"Only those that have paid something."`
}

func (f Filter) wantsOpen() bool {
	return !f.Paid && (f.Status == "" || f.Status == "open" || f.Status == "pending" || f.Status == "accepted")
}

func (f Filter) wantsEnded() bool {
	return !f.Disputed && (f.Status == "" || f.Status == "ended" || client.Status(f.Status).Ended())
}

func (f Filter) passesOpen(q *hall.Question) bool {
	return (f.Status == "" || f.Status == "open" || f.Status == q.Status.String()) && (!f.Disputed || q.Disputed())
}

func (f Filter) passesEnded(r *record.Result) bool {
	return (f.Status == "" || f.Status == "ended" || r.Final == (f.Status == "final")) && (!f.Paid || r.Paid > 0)
}

// A listing is open questions from the hall and ended ones from the archive,
// merged by rank.
type listing struct {
	Paging
	Filter
	contract string // "" for all
	rank     func(open *hall.Question) uint64
	ended    func(after uint64, visit func(rank uint64, r *record.Result) bool) error
}

type questionsInput struct {
	Paging
	Filter
	Contract string `query:"contract" maxLength:"128"`
}

// questions lists the open ones and then the ended, each newest first.
func (s *server) questions(ctx context.Context, in *questionsInput) (*client.QuestionList, error) {
	if in.wantsOpen() {
		if err := s.sync(ctx); err != nil {
			return nil, err
		}
	}
	return s.list(ctx, listing{
		Paging: in.Paging, Filter: in.Filter, contract: in.Contract,
		rank: func(q *hall.Question) uint64 { return openRank - q.Asked.Height },
		ended: func(after uint64, visit func(uint64, *record.Result) bool) error {
			return s.backend.Before(math.MaxUint64-after, func(seq uint64, r *record.Result) bool { return visit(math.MaxUint64-seq, r) })
		},
	})
}

type claimsInput struct {
	Paging
	Filter
	Contract string `path:"id" maxLength:"128" doc:"The contract."`
}

// claims lists a contract's questions by position, then the pending, and then
// those that ended without a position.
func (s *server) claims(ctx context.Context, in *claimsInput) (*client.QuestionList, error) {
	if _, err := s.contract(ctx, &contractInput{ID: in.Contract}); err != nil { // It syncs.
		return nil, err
	}
	return s.list(ctx, listing{
		Paging: in.Paging, Filter: in.Filter, contract: in.Contract,
		rank: func(q *hall.Question) uint64 { return cmp.Or(q.Position, openRank+q.Asked.Height) },
		ended: func(after uint64, visit func(uint64, *record.Result) bool) error {
			return s.backend.OnContract(in.Contract, after, visit)
		},
	})
}

// A place is a point in a list, and as text a cursor. Only open questions can
// share a rank.
type place struct {
	rank uint64
	id   record.QuestionID
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.rank, q.rank), slices.Compare(p.id[:], q.id[:]))
}

func (p place) String() string { return fmt.Sprintf("%x.%s", p.rank, p.id) }

func parsePlace(cursor string) (place, error) {
	if cursor == "" {
		return place{}, nil
	}
	rankText, idText, _ := strings.Cut(cursor, ".")
	rank, rankErr := strconv.ParseUint(rankText, 16, 64)
	id, idErr := record.ParseQuestionID(idText)
	if rankErr != nil || idErr != nil {
		return place{}, refuse(http.StatusUnprocessableEntity, "query.cursor", "it is not a cursor; pass the next of the page before")
	}
	return place{rank, id}, nil
}

// list reads the hall before the archive, since that is the way that questions
// move. One that is found in both is shown as it ended.
func (s *server) list(ctx context.Context, l listing) (*client.QuestionList, error) {
	if err := s.whole(); err != nil {
		return nil, err
	}
	after, err := parsePlace(l.Cursor)
	if err != nil {
		return nil, err
	}
	var (
		shown   = map[record.QuestionID]client.Question{}
		places  []place
		horizon *place // nothing is known of what lies past it
	)
	if l.wantsOpen() {
		err := s.scan(ctx, func(h *hall.Hall) {
			first := least[place]{n: l.Limit + 1, compare: place.compare}
			for _, q := range h.Questions {
				if p := (place{l.rank(q), q.ID}); (l.contract == "" || q.Contract == l.contract) && p.compare(after) > 0 && l.passesOpen(q) {
					first.offer(p)
				}
			}
			places = first.sorted()
			for _, p := range places {
				shown[p.id] = view.Question(h.Question(p.id))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if l.wantsEnded() {
		done, err := s.costly(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
		scanned, found := 0, 0
		err = l.ended(after.rank, func(rank uint64, r *record.Result) bool {
			p := place{rank, r.Question}
			if _, wasOpen := shown[p.id]; wasOpen {
				shown[p.id] = view.Result(*r)
			} else if (l.contract == "" || r.Contract == l.contract) && l.passesEnded(r) {
				shown[p.id], places, found = view.Result(*r), append(places, p), found+1
			}
			if scanned++; scanned == maxScanned {
				horizon = &p
			}
			return found <= l.Limit && horizon == nil
		})
		if err != nil {
			return nil, unsure(err)
		}
	}

	slices.SortFunc(places, place.compare)
	page := &client.QuestionList{Questions: []client.Question{}}
	if horizon != nil {
		places = slices.DeleteFunc(places, func(p place) bool { return p.compare(*horizon) > 0 })
		page.Next = horizon.String()
	}
	if len(places) > l.Limit {
		places, page.Next = places[:l.Limit], places[l.Limit-1].String()
	}
	for _, p := range places {
		page.Questions = append(page.Questions, shown[p.id])
	}
	return page, nil
}

// least keeps the n smallest of the values that it is offered.
type least[T any] struct {
	n       int
	compare func(a, b T) int
	kept    []T
	full    bool // kept[n-1] is then the most that can still matter
}

func (l *least[T]) offer(v T) {
	if l.full && l.compare(v, l.kept[l.n-1]) > 0 {
		return
	}
	if l.kept = append(l.kept, v); len(l.kept) == 2*l.n {
		l.kept, l.full = l.sorted(), true
	}
}

func (l *least[T]) sorted() []T {
	slices.SortFunc(l.kept, l.compare)
	return l.kept[:min(len(l.kept), l.n)]
}
