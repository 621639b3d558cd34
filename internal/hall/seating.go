package hall

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// seedFor gives each ballot a seed of its own, from a seal and from nothing
// that anyone could choose after seeing that seal.
func seedFor(seal Seal, q *Question, round int, kind BallotKind, nth int) record.Digest {
	return record.Hash("draw", seal.Seed[:], q.Request[:], record.Number(round), record.Number(kind), record.Number(nth))
}

// futureDraw returns a draw on the seal of the block being applied, which
// nobody can know until honest validators have applied it too.
func (h *Hall) futureDraw() Draw {
	h.out.NeedsSeal = true
	return h.newDraw(h.At.Height, h.drawnLast(h.At.Height))
}

// onSeal completes the draws that were waiting for a seal.
func (h *Hall) onSeal(seal Seal) {
	if seal.Height > h.NewestSeal.Height {
		h.NewestSeal = seal
	}
	fill := func(d *Draw, q *Question, kind BallotKind, nth int) bool {
		waiting := d.Height == seal.Height && !d.known()
		if waiting {
			d.Seed = seedFor(seal, q, len(q.Rounds), kind, nth)
		}
		return waiting
	}
	for _, b := range h.live {
		if b.Draw.Height == seal.Height && b.Verdict == ballot.Open {
			nth := b.round.count(b.Kind) - 1
			b.touched = fill(&b.Draw, b.question, b.Kind, nth) || b.touched
		}
	}
	first, _ := slices.BinarySearchFunc(h.Windows, seal.Height, openWindow.compareHeight)
	for i, w := range h.Windows[first:] {
		if w.Opened.Height != seal.Height {
			break
		}
		if i%warmAtOnce == 0 {
			h.warmWindows(h.Windows[first+i:])
		}
		if q := h.stillOpen(w); q != nil {
			fill(&q.round().Window.Draw, q, AppealBallot, q.round().count(AppealBallot))
		}
	}
}

func (r *Round) count(kind BallotKind) (n int) {
	for _, b := range r.Ballots {
		if b.Kind == kind {
			n++
		}
	}
	return n
}

func (d Draw) known() bool { return d.Seed != record.Digest{} }

func (d Draw) order(count int) []record.Validator {
	if len(d.Gone) == 0 {
		return ballot.Order[record.Validator](d.Seed, d.Numbers, d.Last, count)
	}
	// Holes are shuffled in with those drawn last, and then left out.
	order := ballot.Order[record.Validator](d.Seed, d.Numbers, d.Last.With(d.Gone), count+d.Gone.Len())
	order = slices.DeleteFunc(order, func(v record.Validator) bool { return d.Gone.Has(int(v)) })
	return order[:min(count, len(order))]
}

// seats returns the first seats of the draw, which never include the leader.
func (d Draw) seats(count int, leader record.Validator) []record.Validator {
	order := slices.DeleteFunc(d.order(count+1), func(v record.Validator) bool { return v == leader })
	return order[:min(count, len(order))]
}

// Foresee returns the first seats of the ballot, which anyone can work out.
func (m *Matter) Foresee(seats int) []record.Validator {
	return m.Draw.seats(seats, m.Leader)
}

// ladder returns the rungs of a ballot on q that is to run at that risk.
func (h *Hall) ladder(q *Question, draw Draw, risk float64) ballot.Ladder {
	if !h.cfg.Rules.Climb {
		return ballot.Majority(min(h.cfg.Committee, h.validators()-1))
	}
	return h.table(draw.Last.Len()).Ladder(ballot.Strictness{Risk: risk, TwoThirds: q.asCase.Template().TwoThirds})
}

// table returns the bars for when so many are drawn last.
func (h *Hall) table(last int) *ballot.Table {
	table := h.tables[last]
	if table == nil {
		if len(h.tables) > 4+len(h.Members)/10 {
			clear(h.tables) // the numbers change slowly, and tables are large
		}
		table = ballot.NewTable(ballot.PopulationOf(h.validators(), last, h.cfg.Committee))
		h.tables[last] = table
	}
	return table
}

// callBallot adds a ballot to the question's present round. Nobody is seated yet.
func (h *Hall) callBallot(q *Question, kind BallotKind, draw Draw, ladder ballot.Ladder) *Ballot {
	h.LastBallot++
	b := &Ballot{ID: h.LastBallot, Kind: kind, Draw: draw, Ladder: ladder, Called: h.At, question: q, asked: q.Asked.Clock, round: q.round(), touched: true}
	b.round.Ballots = append(b.round.Ballots, b)
	h.live = append(h.live, b)
	h.ballots.add(b)
	return b
}

// rung returns the seats of the rung that decided a ballot, or else the one that it is at.
func (h *Hall) rung(b *Ballot) int {
	switch {
	case b.Rung > 0:
		return b.Rung
	case len(b.Seats) > 0:
		return len(b.Seats)
	}
	return h.firstCall(b)
}

// seat calls a ballot's first seats, if it has none and the time has come.
func (h *Hall) seat(b *Ballot) {
	if len(b.Seats) == 0 && b.Draw.known() && (b.round.Proposal != nil || h.cfg.Rules.Together) {
		h.climb(b, h.rung(b))
	}
}

// climb calls more seats, until there are that many.
func (h *Hall) climb(b *Ballot, seats int) {
	b.Newest = len(b.Seats)
	b.Seats = slices.Grow(b.Seats, seats-b.Newest)
	b.seated = b.Draw.seats(seats, b.round.Leader)
	for _, v := range b.seated[b.Newest:] {
		b.Seats = append(b.Seats, Seat{Validator: v, Since: h.At.Clock})
		if b.round.Proposal != nil {
			h.expectCommit(b, &b.Seats[len(b.Seats)-1])
		} else {
			h.assign(b, Sit, v)
		}
	}
}

func (b *Ballot) seatOf(v record.Validator) *Seat {
	if i := slices.Index(b.seated, v); i >= 0 {
		return &b.Seats[i]
	}
	return nil
}

// newDraw returns a draw among the validators of this epoch.
func (h *Hall) newDraw(height uint64, last ballot.Set) Draw {
	return Draw{Height: height, Last: last, Numbers: len(h.Members), Gone: h.gone}
}

// validators counts those that the draw is among.
func (d Draw) validators() int { return d.Numbers - d.Gone.Len() }
