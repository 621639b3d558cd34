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
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	maxScanned = 20_000 // questions on disk, open or ended, that one page may pass over
	horizonID  = "~"    // in a place, after every id

	// A page also ends once it has passed over leastScanned questions, and has taken pageTime.
	leastScanned, pageTime = 500, 200 * time.Millisecond

	// openRank is above every position, and below the ranks that ended
	// questions get from their sequence numbers.
	openRank  = 1 << 62
	endedRank = 1 << 63
)

// Paging is the part of a query that every list has.
type Paging struct {
	Cursor string `query:"cursor" maxLength:"128" doc:"The next of the page before, from any node."`
	Limit  int    `query:"limit" default:"100" minimum:"1" maximum:"1000" doc:"The most that a page holds."`
}

// pageOf cuts a page from a short list that is in order of name.
func pageOf[T any](all []T, p Paging, name func(T) string) (page []T, next string) {
	page = slices.DeleteFunc(append([]T{}, all...), func(item T) bool { return name(item) <= p.Cursor })
	if len(page) <= p.Limit {
		return page, ""
	}
	return page[:p.Limit], name(page[p.Limit-1])
}

// A listing is open questions from the hall and ended ones from the archive,
// merged by rank.
type listing struct {
	Filter
	reach
	who      *reader
	contract string // "" for all
	rank     func(open *certificate.Question) uint64
	ended    func(after uint64, visit func(rank uint64, r *record.Result) bool) error // nil to leave those out
}

// newestFirst lists the open questions and then the ended, each newest first.
func (s *server) newestFirst(ctx context.Context, f Filter, contract string) (*listing, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	} else if err := s.sync(ctx); err != nil { // A cursor may come from a node that is further on.
		return nil, err
	}
	return s.newestFor(ctx, who, f, contract)
}

// newestFor is [server.newestFirst] for a caller that has synced. It takes the reader over.
func (s *server) newestFor(ctx context.Context, who *reader, f Filter, contract string) (*listing, error) {
	who.named = f.Named || f.ToRule
	f.Owner = who.focus(f.Owner, contract)
	l := &listing{Filter: f, who: who, contract: contract}
	l.rank = func(q *certificate.Question) uint64 { return openRank - q.Asked.Height }
	l.ended = func(after uint64, visit func(uint64, *record.Result) bool) error {
		if contract != "" {
			return s.newestOn(l, after, visit)
		}
		return s.walkEnded(&endedWalk{listing: l, before: math.MaxUint64 - after, visit: func(seq uint64, r *record.Result) bool { return visit(math.MaxUint64-seq, r) }})
	}
	return l, s.scan(ctx, l.findReach)
}

// newestOn visits one contract's results by its own index: those that never had
// a position, and then the others from the last position down.
func (s *server) newestOn(l *listing, after uint64, visit func(uint64, *record.Result) bool) error {
	// A contract's ranks are a position, or else 1<<63 and a seq. Halving the
	// gap between the two keeps their order, and leaves room for open questions.
	const gap = 1 << 62
	below := math.MaxUint64 - max(after, openRank)
	if below > gap {
		below += gap
	}
	return s.onContract(l, below, true, func(rank uint64, r *record.Result) bool {
		if rank > gap {
			rank -= gap
		}
		return visit(math.MaxUint64-rank, r)
	})
}

// settledRank returns the rank in [server.newestFirst] from which on a contract has only questions that have already ended.
func (s *server) settledRank(contract string) uint64 {
	var ended uint64 // the last position, as they end in order
	s.backend.Read(func(h *hall.Hall) {
		if c := h.Books().Contract(contract); c != nil {
			ended = c.Positions
		}
		for q := range h.OnDocket(contract) {
			ended = q.Position - 1
			break
		}
	})
	return math.MaxUint64 - ended
}

// firstEndedFrom returns the seq of the first question to end at or after a time.
func (s *server) firstEndedFrom(at time.Time) (seq uint64, err error) {
	if at.IsZero() {
		return math.MaxUint64, nil
	}
	low, high := uint64(1), s.backend.Health().Ended+1
	for low < high && err == nil {
		middle := low + (high-low)/2
		earlier := true
		err = s.backend.Before("", middle+1, func(_ uint64, r *record.Result) bool {
			earlier = time.UnixMilli(r.EndedAt).Before(at)
			return false
		})
		if earlier {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, err
}

// byPosition lists a contract's questions by position, then the pending, and then
// those that ended without a position.
func (s *server) byPosition(ctx context.Context, f Filter, contract string) (*listing, error) {
	who, err := s.reader(ctx)
	if err == nil {
		f.Owner, err = who.focus(f.Owner, contract), s.sync(ctx)
	}
	if err == nil {
		err = who.permit(ctx, contract)
	}
	l := &listing{Filter: f, who: who, contract: contract}
	l.rank = func(q *certificate.Question) uint64 { return cmp.Or(q.Position, openRank+q.Asked.Height) }
	l.ended = func(after uint64, visit func(uint64, *record.Result) bool) error {
		return s.onContract(l, after, false, visit)
	}
	if err == nil {
		err = s.scan(ctx, l.findReach)
	}
	return l, err
}

// A place is a point in a list, and as text a cursor. Only open questions can
// share a rank.
type place struct {
	rank uint64
	id   string
}

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.rank, q.rank), strings.Compare(p.id, q.id))
}

func (p place) String() string { return fmt.Sprintf("%x.%s", p.rank, p.id) }

func parsePlace(cursor string) (place, error) {
	if cursor == "" {
		return place{}, nil
	}
	rankText, id, cut := strings.Cut(cursor, ".")
	rank, err := strconv.ParseUint(rankText, 16, 64)
	if err != nil || !cut {
		return place{}, refuse(http.StatusUnprocessableEntity, "query.cursor", "it is not a cursor; pass the next of the page before")
	}
	return place{rank, id}, nil
}

// A listed question is one with its place.
type listed struct {
	place
	client.Question
}

func compareListed(a, b *listed) int { return a.place.compare(b.place) }

// page returns up to limit of the questions that follow a cursor, or about maxBytes of them. It reads the
// hall before the archive, since that is the way that questions move.
func (s *server) page(ctx context.Context, l *listing, cursor string, limit, maxBytes int) (*client.QuestionList, error) {
	after, err := parsePlace(cursor)
	if err != nil {
		return nil, err
	}
	done, err := s.costly(ctx) // one turn for the whole page, so that few are ever half made
	if err != nil {
		return nil, err
	}
	defer done()
	found, horizon, err := s.openAfter(ctx, l, after, limit+1)
	if err != nil {
		return nil, err
	}
	found, endedHorizon, err := l.addEnded(found, after, limit+1)
	if err != nil {
		return nil, err
	}

	if horizon == nil || endedHorizon != nil && endedHorizon.compare(*horizon) < 0 {
		horizon = endedHorizon
	}
	slices.SortFunc(found, compareListed)
	page := &client.QuestionList{Questions: []client.Question{}}
	if horizon != nil {
		found = slices.DeleteFunc(found, func(q *listed) bool { return q.place.compare(*horizon) > 0 })
		page.Next = place{rank: horizon.rank, id: horizonID}.String() // That question may be another party's.
	}
	if len(found) > limit {
		found, page.Next = found[:limit], found[limit-1].place.String()
	}
	size := 0
	for i, q := range found {
		if size > maxBytes {
			page.Next = found[i-1].place.String()
			break
		}
		page.Questions, size = append(page.Questions, q.Question), size+sizeOf(&q.Question)
	}
	return page, nil
}

// addEnded adds the first n ended questions that follow a place. One that was found open too
// is left as it was found, so that a result has only one place in a list. Nothing is known of what lies past the horizon.
func (l *listing) addEnded(found []*listed, after place, n int) (_ []*listed, horizon *place, _ error) {
	if !l.wantsEnded() || l.ended == nil {
		return found, nil, nil
	}
	wasOpen := map[string]bool{}
	for _, q := range found {
		wasOpen[q.ID] = true
	}
	effort := newEffort()
	var unread error
	err := l.ended(after.rank, func(rank uint64, r *record.Result) bool {
		q := client.Sealed(r)
		var isPicked bool
		isPicked, unread = l.picksEnded(&q)
		if isPicked && !wasOpen[q.ID] {
			found, n = append(found, &listed{place{rank, q.ID}, q}), n-1
			return n > 0 && unread == nil
		}
		effort.passed++
		if effort.isSpent() {
			horizon = &place{rank, q.ID}
		}
		return horizon == nil && unread == nil
	})
	if err = cmp.Or(err, unread); err != nil {
		return nil, nil, unsure(err)
	}
	return found, horizon, nil
}

func (l *listing) picksEnded(q *client.Question) (bool, error) {
	if !l.passes(q) || !l.who.sees(q) {
		return false, nil
	}
	if l.ToRule {
		if awaits, err := l.who.isToRule(q); !awaits || err != nil {
			return false, err
		}
	}
	if l.ToRetry {
		return l.who.isToRetry(q)
	}
	return true, nil
}

// An effort is what a page has spent on questions that it did not want.
type effort struct {
	passed int
	until  time.Time
}

func newEffort() effort { return effort{until: time.Now().Add(pageTime)} }

func (e *effort) isSpent() bool {
	return e.passed >= maxScanned || e.passed >= leastScanned && time.Now().After(e.until)
}
