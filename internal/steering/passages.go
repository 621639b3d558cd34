package steering

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// mostExplainers bounds the seats that are asked at once, since explanations are most of a small hearing's bytes.
const mostExplainers = 6

// close asks some seats to explain. Until one that agrees has, they are more than
// the count could do without, so that whatever passes usually has a passage to show.
func (s *Steering) close(h *kernel.Hearing, p *plan) {
	if h.OnWordings() || !h.Awaited() {
		s.k.Close(h, 0)
		return
	}
	t, explainers := p.tally(h.Waiting()[0]), 1+oneIf(h.Seats() > s.k.Roster().Committee)
	for _, r := range t.Needs {
		if r.Seats <= h.Seats() && !h.Explained(t.Agreed) {
			restarted := oneIf(r.Seats == h.Validators()) // It has forgotten its passages, and nobody can stand in for it.
			explainers = max(explainers, r.Seats-r.Bar+1+restarted)
		}
	}
	s.k.Close(h, max(min(explainers, mostExplainers), h.LacksTexts(t.Agreed)))
}

// mostRecalled is so many seats that a third of liars hold them all less than once in 10^11 draws.
const mostRecalled = 24

// seeksPassage holds back a count that has passed while no seat that agrees has given a passage, and reports whether it does.
// It asks those seats again, and then calls more, since a few may all be liars. It waits no longer than an honest seat may need.
func (s *Steering) seeksPassage(h *kernel.Hearing, p *plan) bool {
	waiting := h.Waiting()
	i := slices.IndexFunc(waiting, func(q *kernel.Question) bool { return s.lacksPassage(h, q) })
	if i < 0 {
		return false
	}
	if p.Bare.IsZero() {
		p.Bare = s.now
	}
	widens := p.Bare.Clock + s.timeToReveal()
	ends := widens + s.lastChance()
	if s.now.Clock >= ends {
		return false
	}
	agreed := slices.Collect(waiting[i].Tally().Agreed.All)
	for _, seat := range agreed[:min(len(agreed), mostRecalled)] {
		s.k.Recall(h, seat)
	}
	s.k.Close(h, mostExplainers)
	p.Alarm = widens
	if s.now.Clock >= widens && s.is.Budget.Credit > 0 { // It has too little time to wait for a turn.
		s.callSeats(h, min(mostRecalled, h.Validators()), 0)
		p.Alarm = ends
	}
	return true
}

func (s *Steering) lacksPassage(h *kernel.Hearing, q *kernel.Question) bool {
	if s.k.Held(q) || q.Aside() || q.IsCheck() {
		return false
	}
	t := q.Tally()
	return t.State == count.Passed && !h.Explained(t.Agreed) && h.Reported(t.Leader)
}
