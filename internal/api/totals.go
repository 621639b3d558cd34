package api

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// Most totals come from sums by class, and take no time. Others read each question, and give a cursor once they have read
// leastScanned of them and their time is up. That is short for a first request, and long for a reader who has shown that it wants the rest.
const firstTotalsLimit, totalsLimit = 200 * time.Millisecond, 10 * time.Second

type totalsInput struct {
	Filter
	Contract string `query:"contract" maxLength:"128" doc:"Only this contract's."`
	Cursor   string `query:"cursor" maxLength:"128" doc:"The next of the totals before."`
}

// A total is being added up.
type total struct {
	client.Totals
	until time.Time // when it should give a cursor
}

func noTotals() client.Totals { return client.Totals{Awarded: new(big.Int), Paid: new(big.Int)} }

func (s *server) totals(ctx context.Context, in *totalsInput) (*client.Totals, error) {
	at, err := parsePlace(in.Cursor)
	if err != nil {
		return nil, err
	}
	l, err := s.newestFirst(ctx, in.Filter, in.Contract)
	if err != nil {
		return nil, err
	}
	t := &total{noTotals(), time.Now().Add(firstTotalsLimit)}
	if in.Cursor != "" {
		t.until = time.Now().Add(totalsLimit)
	}
	if in.Contract != "" {
		return &t.Totals, s.totalOnContract(ctx, t, &walk{listing: l, cursor: in.Cursor, size: fewResults})
	}
	before := math.MaxUint64 - at.rank
	if at.rank < endedRank {
		if before, err = s.totalOpen(ctx, t, l, in.Cursor); err != nil {
			return nil, err
		}
	}
	return &t.Totals, s.totalEnded(ctx, t, l, before)
}

func (s *server) totalOnContract(ctx context.Context, t *total, w *walk) error {
	defer w.end()
	settled := s.settledRank(w.contract)
	for {
		if err := s.totalPage(ctx, t, w); err != nil {
			return err
		}
		// A cursor remembers nothing, so there is none while a question that was counted open may lie ahead.
		at, _ := parsePlace(w.cursor)
		if w.cursor == "" || time.Now().After(t.until) && (len(w.open) == 0 || at.rank >= settled) {
			t.Next = w.cursor
			return nil
		}
	}
}

func (s *server) totalPage(ctx context.Context, t *total, w *walk) error {
	questions, err := s.next(ctx, w)
	for i := range questions {
		t.addQuestion(&questions[i])
	}
	return err
}

// totalOpen returns a seq. It counts each question once that is open or has ended from there on, and none that has ended before.
func (s *server) totalOpen(ctx context.Context, t *total, l *listing, cursor string) (before uint64, err error) {
	if !l.wantsOpen() {
		return math.MaxUint64, nil
	}
	if cursor == "" && l.Key == "" && !l.isFew {
		var height uint64
		var isWhole bool
		if err := s.scan(ctx, func(h *hall.Hall) { height, isWhole = h.Now().Height, l.totalAtOnce(h, t) }); err != nil {
			return 0, err
		}
		if isWhole {
			last, err := s.backend.EndedBy(height)
			return last + 1, unsureIf(err)
		}
		t.Totals = noTotals()
	}
	return s.totalOpenByPages(ctx, t, l, cursor)
}

// totalAtOnce counts the open questions as of one block. It gives up if that takes a look at too many of them.
func (l *listing) totalAtOnce(h *hall.Hall, t *total) (isWhole bool) {
	byClass, looks := map[kernel.Class]*kernel.Sum{}, 0
	// takes reports false if it needs the questions themselves.
	takes := func(c *kernel.Class, sum *kernel.Sum) bool {
		match := l.matchOpen(c, sum, h.Now())
		if match == sums.All && byClass[*c] == nil {
			byClass[*c] = new(*sum)
		} else if match == sums.All {
			byClass[*c].Add(sum)
		}
		return match != sums.Some
	}
	take := func(q kernel.Classed) {
		if takes(&q.Class, &q.Sum) || !l.who.seesQuestionIn(h, q.Contract, q.Owner, q.Submission.App) {
			return
		}
		looks++
		if shown := view.Question(h, h.Question(q.ID)); l.passes(&shown) {
			t.addQuestion(&shown)
		}
	}
	for q := range h.ClassedInMemory {
		if take(q); looks > fewResults {
			return false
		}
	}
	decoded := 0
	h.Search(kernel.Search{
		From: math.MaxUint64, Enters: func(c *kernel.Class, sum *kernel.Sum) bool { return !takes(c, sum) },
		Visit: func(_ uint64, questions []kernel.Shelved) bool {
			decoded += len(questions)
			for i := 0; i < len(questions) && decoded <= stubsAtOnce && looks <= fewResults; i++ {
				take(h.Decode(questions[i]))
			}
			return decoded <= stubsAtOnce && looks <= fewResults
		},
	})
	for c, sum := range byClass {
		t.add(openClass(&c), c.Currency, &sums.Sum{Count: uint64(sum.Count), Awarded: sum.Awarded, Tokens: sum.Tokens})
	}
	return decoded <= stubsAtOnce && looks <= fewResults
}

// totalOpenByPages lets blocks be applied meanwhile, and so then looks at the questions that ended in those.
func (s *server) totalOpenByPages(ctx context.Context, t *total, l *listing, cursor string) (before uint64, _ error) {
	open := *l
	open.ended = nil
	w, last := &walk{listing: &open, cursor: cursor}, s.backend.Health().Ended
	defer w.end()
	for first := true; first || w.cursor != ""; first = false {
		if err := s.totalPage(ctx, t, w); err != nil {
			return 0, err
		}
	}
	var unread error
	if now := s.backend.Health().Ended; now > last && l.wantsEnded() {
		unread = s.backend.Before(l.Owner, now+1, func(seq uint64, r *record.Result) bool {
			if q := client.Sealed(r); seq > last && !w.open[q.ID] && l.passes(&q) && l.who.sees(&q) {
				t.addQuestion(&q)
			}
			return seq > last && ctx.Err() == nil
		})
	}
	return last + 1, unsureIf(cmp.Or(unread, ctx.Err()))
}

func (s *server) totalEnded(ctx context.Context, t *total, l *listing, before uint64) error {
	if !l.wantsEnded() {
		return nil
	}
	done, err := s.costly(ctx)
	if err != nil {
		return err
	}
	defer done()
	var read int
	var unread error
	w := &endedWalk{listing: l, before: before}
	w.count = func(c *sums.Class, sum *sums.Sum) { t.add(endedClass(c), c.Currency, sum) }
	w.visit = func(_ uint64, r *record.Result) bool {
		q := client.Sealed(r)
		isPicked, err := l.picksEnded(&q)
		if isPicked {
			t.addQuestion(&q)
		}
		read, unread = read+1, cmp.Or(unread, err, ctx.Err())
		return unread == nil && (read < leastScanned || time.Now().Before(t.until))
	}
	err = s.walkEnded(w)
	if w.stoppedAt > 0 {
		t.Next = place{math.MaxUint64 - w.stoppedAt, horizonID}.String()
	}
	return unsureIf(cmp.Or(err, unread))
}

func unsureIf(err error) error {
	if err != nil {
		return unsure(err)
	}
	return nil
}

func (t *total) addQuestion(q *client.Question) {
	tokens := record.Tokens{Input: q.Tokens.Input, Output: q.Tokens.Output}
	t.add(classOf(q), q.Currency, &sums.Sum{Count: 1, Awarded: record.AmountOf(q.Award), Paid: record.AmountOf(q.Paid), Tokens: tokens})
}

func (t *total) add(c class, currency string, sum *sums.Sum) {
	count := int(sum.Count)
	t.Count, t.Tokens = t.Count+count, t.Tokens.Plus(client.TokensOf(sum.Tokens))
	t.AddSums(currency, sum.Awarded.Int(), sum.Paid.Int())
	switch c.status {
	case client.Pending:
		t.Pending += count
	case client.Accepted:
		t.Accepted += count
	case client.Final:
		t.Final += count
	case client.Undetermined:
		t.Undetermined += count
	}
	if c.disputed {
		t.Disputed += count
	}
	if c.parked {
		t.Parked += count
	}
}
