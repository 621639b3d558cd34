package liar

import (
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// contrarian wants every answer wrong. It proposes one that misses by so little
// that some honest model families endorse it, or one that pays a fraudulent
// claim, and it votes for whatever is wrong and against whatever is right.
func contrarian(l *Liar) conduct {
	return conduct{
		propose: func(m *hall.Matter) []byte {
			switch claim, known := l.claim(m); {
			case !known:
				return nil
			case claim.Fraud:
				return claim.Paying()
			default:
				return claim.NearMiss()
			}
		},
		vote: func(m *hall.Matter) record.Vote {
			if l.role(m.Leader) == scenario.Contrarian {
				return record.Agree
			}
			return l.falseVote(m)
		},
	}
}

// falseVote is the opposite of what the proposal deserves.
func (l *Liar) falseVote(m *hall.Matter) record.Vote {
	if claim, known := l.claim(m); known && !claim.IsRight(m.Proposal.Answer) {
		return record.Agree
	}
	return against
}
