package liar

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// ownVote returns what a validator would have answered, had it been honest.
func (s *sitting) ownVote(v record.Validator) record.Vote {
	own := s.claims[0].Opinion(int(v))
	return s.voteOf(v, lie{own, own})
}

// lastMomentFor returns when to send a record that usually takes so long, for it to reach the log just in time.
func (l *Liar) lastMomentFor(usual time.Duration) time.Duration {
	deadline := usual * time.Duration(steering.Defaults().Deadline) / 100
	return l.now + deadline - 2*l.news.pulse.Step
}

// catchUp takes the steps that the liar has put off, once their time has come. A hearing
// that has been decided is kept only while some seat is not yet overdue, so there it hurries.
func (l *Liar) catchUp() {
	var ready []record.HearingID
	for id, s := range l.seats {
		owes := s.closed || s.deed == dawdles && !s.committed
		if owes && (l.news.decided[id] || s.deed == dawdles && l.now >= s.due) {
			ready = append(ready, id)
		}
	}
	slices.Sort(ready)
	for _, id := range ready {
		if s := l.seats[id]; !s.committed {
			l.commit(s, s.ownVote(l.self))
			continue
		}
		l.lies.Reveals = append(l.lies.Reveals, record.Reveal{Hearing: id, Salt: l.salt(id)})
		delete(l.seats, id)
	}
}
