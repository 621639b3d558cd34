package judge

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// spokenFor is several times a question's usual lifetime.
const spokenFor = 5 * time.Minute

// spoken holds the ballots on which a judge has lately proposed or committed.
//
// A node that fell behind is handed again all that the log still lacks of it,
// including what is on its way there. A second reading might differ from the
// first, and the two would convict it.
type spoken struct {
	newer, older map[record.BallotID]bool
	since        hall.Clock
}

func (s *spoken) has(b record.BallotID) bool { return s.newer[b] || s.older[b] }

func (s *spoken) add(b record.BallotID) {
	if s.newer == nil {
		s.newer = map[record.BallotID]bool{}
	}
	s.newer[b] = true
}

func (s *spoken) age(now hall.Clock) {
	if now-s.since > spokenFor {
		*s = spoken{older: s.newer, since: now}
	}
}
