package hall

import "github.com/tallyhall/tallyhall/internal/ballot"

// standBy has the seats of an appeal read before it comes, if many would wait for it.
func (h *Hall) standBy(q *Question) {
	r := q.round()
	if !h.cfg.Rules.Climb || len(q.docket.Docket) <= busyDocket {
		return
	}
	heard := h.cfg.Committee
	for _, b := range r.Ballots {
		heard = max(heard, b.size(h))
	}
	hearing := &Ballot{Kind: AppealBallot, Draw: r.Window.Draw, question: q, round: r}
	hearing.Ladder = h.ladder(q, hearing.Draw, ballot.OrdinaryRisk).Beyond(heard)
	if seats := hearing.Ladder[0].Seats; seats <= 4*h.cfg.Committee+3 {
		for _, v := range hearing.Draw.seats(seats, r.Leader) {
			h.assign(hearing, StandBy, v)
		}
	}
}
