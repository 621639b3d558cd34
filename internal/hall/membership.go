package hall

import (
	"fmt"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Change is the start of an epoch: new members, new settings, or both.
//
// It comes before all else in its block. Ballots that are open keep their draws
// and their bars, and to them a validator who has left, or has new keys, is a
// seat that is away. Every ballot called from then on is drawn from the new set.
type Change struct {
	Config  Config             // must pass [Config.Check], and keep the rules and every member's number
	NewKeys []record.Validator // those who stay, but whose keys were replaced
}

// Config returns the members and settings that are now in force.
func (h *Hall) Config() Config { return h.cfg }

// validators counts those of this epoch. Their numbers may run higher.
func (h *Hall) validators() int { return len(h.Members) - h.gone.Len() }

// adopt sets all that follows from a config alone.
func (h *Hall) adopt(cfg Config) {
	h.cfg, h.spread, h.tables = cfg, spreadOf(cfg), make(map[int]*ballot.Table)
	h.gone = ballot.SetOf(len(cfg.Members), func(v int) bool { return cfg.Members[v].Gone })
}

func (h *Hall) onChange(c *Change) {
	old := h.cfg
	if err := c.Config.Check(); err != nil || len(c.Config.Members) < len(old.Members) || c.Config.Rules != old.Rules {
		panic(fmt.Sprintf("hall: a change must be sound, and keep the rules and the numbers: %v", err))
	}
	h.adopt(c.Config)
	h.admitMembers(c.NewKeys)
	h.books.Adopt(h.cfg.accounts())
	h.Turns = nil // a window must now span enough of the new set's proposers
	if old.AppealWindow > h.cfg.AppealWindow {
		for _, q := range h.Questions {
			q.Promised = max(q.Promised, old.AppealWindow)
		}
	}
	for _, b := range h.live {
		b.touched = true
		for _, v := range c.NewKeys {
			h.vacate(b, v)
		}
	}
}

// admitMembers brings the standings in line with the members. New keys are a new start,
// since the old ones may have been in a thief's hands.
func (h *Hall) admitMembers(newKeys []record.Validator) {
	newcomer := Standing{Joining: true, Benched: true, Absent: true}
	for _, v := range newKeys {
		h.Members[v] = newcomer
		h.Members[v].Rekeyed = h.At.Height
	}
	for len(h.Members) < len(h.cfg.Members) {
		h.Members = append(h.Members, newcomer)
	}
	for v := range h.Members {
		if h.gone.Has(v) {
			h.Members[v] = Standing{Absent: true, Rekeyed: h.Members[v].Rekeyed}
		}
	}
	// The bench still holds a third at most, and newcomers have first call on it.
	room := ballot.Liars(h.validators())
	for _, joining := range []bool{true, false} {
		for v := len(h.Members) - 1; v >= 0; v-- {
			if s := &h.Members[v]; s.Benched && s.Joining == joining {
				s.Benched, room = room > 0, room-1
			}
		}
	}
	h.Bench = h.benched()
	h.Rolls = []roll{{Last: h.Bench}}
}

// rekeyedSince reports whether a validator's keys came in after a ballot was
// called. They have no say in it. Each set may hold a third of liars, and if the
// old set's voted before the boundary and the new set's after, they would be half.
func (h *Hall) rekeyedSince(b *Ballot, v record.Validator) bool {
	return h.Members[v].Rekeyed > b.Called.Height
}

// vacate strikes out what replaced keys still owed, lest the new ones be blamed for it.
func (h *Hall) vacate(b *Ballot, v record.Validator) {
	if seat := b.seatOf(v); b.Verdict == ballot.Open && seat != nil && seat.Revealed == 0 {
		*seat = Seat{Validator: v, Since: h.At.Clock}
	}
}

// outdated reports whether validators have come or gone since a draw was fixed.
func (h *Hall) outdated(d Draw) bool {
	return d.Numbers != len(h.Members) || !slices.Equal(d.Gone, h.gone)
}

// deserted reports whether a ballot lacks the vote of a seat that has left. If
// it can only wait, then, a new round among the new set will be quicker.
func (h *Hall) deserted(b *Ballot) bool {
	return slices.ContainsFunc(b.Seats, func(s Seat) bool {
		return s.Vote == 0 && (h.gone.Has(int(s.Validator)) || h.rekeyedSince(b, s.Validator))
	})
}
