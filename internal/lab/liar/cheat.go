package liar

import (
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// cheat tries to get every fraudulent claim paid. It proposes the paying answer
// that honest models are likeliest to reach by mistake, endorses any that pays,
// and rejects denials so that another leader gets a turn. It votes without
// reading, so its commitments are in before the honest ones.
//
// On all other claims it is honest, which keeps its standing good.
func cheat(l *Liar) conduct {
	return conduct{
		propose: func(m *hall.Matter) []byte {
			if claim, _ := l.claim(m); claim.Fraud {
				return claim.Paying()
			}
			return nil
		},
		vote: func(m *hall.Matter) record.Vote {
			switch claim, _ := l.claim(m); {
			case !claim.Fraud:
				return 0
			case m.Proposal.Award > 0:
				return record.Agree
			}
			return against
		},
	}
}
