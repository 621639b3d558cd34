package steering

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// A passage takes as much of the log as five votes, and a result shows only one. So one seat is asked for it, with
// its reveal. If that seat is late, differs or gives none, the next commitments to be closed bring another. Only
// a count that passes before then takes a further step: see [Steering.seeksPassage].

// close closes a hearing's commitments, and asks for the passage and the texts that it lacks.
func (s *Steering) close(h *kernel.Hearing, p *plan) {
	if h.OnWordings() || !h.Awaited() {
		s.k.Close(h, p.Unopened, 0, 0)
		return
	}
	t := h.Waiting()[0].Tally()
	explainers := s.lacksPassages(h, p, &t)
	if explainers > 0 {
		p.Explainer = 1 + firstUnclosed(h, p)
	}
	s.k.Close(h, p.Unopened, explainers, h.LacksTexts(t.Agreed))
}

// lacksPassages returns how many of the next seats to be closed should be asked for theirs.
func (s *Steering) lacksPassages(h *kernel.Hearing, p *plan, t *count.Tally) int {
	switch {
	case h.Explained(t.Agreed) || s.expectsPassage(h, p):
		return 0
	case t.Revealed > t.Agreed.Len(): // One more seat might differ too.
		return few
	}
	return 1
}

// closesPlainly returns until when [Steering.close] would ask no seat of a hearing for anything but its reveal, if nothing new is revealed.
func (s *Steering) closesPlainly(h *kernel.Hearing, p *plan) Clock {
	switch agreed := h.Waiting()[0].Tally().Agreed; {
	case h.OnWordings():
		return never
	case h.LacksTexts(agreed) > 0:
		return 0
	case h.Explained(agreed):
		return never
	case s.expectsPassage(h, p):
		return h.Seat(p.Explainer-1).Since + s.timeToExplain()
	}
	return 0
}

// firstUnclosed returns the first seat whose commitment is about to be closed, or -1.
func firstUnclosed(h *kernel.Hearing, p *plan) int {
	for i := range h.EachUnrevealed {
		if h.Seat(i).Stage == kernel.Committed && !p.Unopened.Has(i) {
			return i
		}
	}
	return -1
}

// expectsPassage reports whether the seat that was last asked for one should still be about to reveal.
func (s *Steering) expectsPassage(h *kernel.Hearing, p *plan) bool {
	if p.Explainer == 0 {
		return false
	}
	seat := h.Seat(p.Explainer - 1)
	return !seat.Revealed() && s.now.Clock < seat.Since+s.timeToExplain()
}

// timeToExplain is far shorter than the time to reveal, since asking another seat too soon costs only bytes.
func (s *Steering) timeToExplain() Clock { return s.is.Step.Usual * 3 / 2 }

const (
	few = 3
	// mostRecalled is so many seats that a third of liars hold them all less than once in 10^11 draws.
	mostRecalled = 24
)

// seeksPassage holds back a count that has passed while no seat that agrees has given a passage, and reports whether it does.
// It asks one of those seats, then a few, and then all and more, since a few may all be liars. It waits no longer than an honest seat may need.
func (s *Steering) seeksPassage(h *kernel.Hearing, p *plan) bool {
	agreed := s.unexplained(h)
	if agreed == nil {
		return false
	}
	if p.Bare.IsZero() && s.expectsPassage(h, p) {
		p.Alarm = h.Seat(p.Explainer-1).Since + s.timeToExplain()
		return true
	}
	if p.Bare.IsZero() {
		p.Bare = s.now
	}
	second := p.Bare.Clock + s.timeToExplain()
	third := second + s.timeToReveal()
	recalled := 1
	switch now := s.now.Clock; {
	case now < second:
		p.Alarm = second
	case now < third:
		p.Alarm, recalled = third, 1+few
	case now < third+s.lastChance():
		p.Alarm, recalled = third, mostRecalled
		s.k.Close(h, nil, few, 0)
		if s.is.Budget.Credit > 0 { // It has too little time to wait for a turn.
			s.callSeats(h, min(mostRecalled, h.Validators()), 0)
			p.Alarm += s.lastChance()
		}
	default:
		return false
	}
	for seat := range agreed.All {
		if isLastResort := seat == p.Explainer-1 && s.now.Clock < third; recalled > 0 && !isLastResort {
			s.k.Recall(h, seat)
			recalled--
		}
	}
	return true
}

// unexplained returns the seats that agree in a count which has passed, if none of them has explained it.
func (s *Steering) unexplained(h *kernel.Hearing) ballot.Set {
	for _, q := range h.Waiting() {
		if h.OnWordings() || s.k.Held(q) || q.Aside() || q.IsCheck() {
			continue
		}
		if t := q.Tally(); t.State == count.Passed && !h.Explained(t.Agreed) {
			return t.Agreed
		}
	}
	return nil
}
