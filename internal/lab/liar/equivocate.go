package liar

import "github.com/tallyhall/tallyhall/internal/record"

// equivocate has a false twin for each proposal, commitment and reveal of its
// judge. The two travel in different batches, so proposers hear of them in
// different orders, and either may reach the log first.
func equivocate(l *Liar) conduct {
	return conduct{contradict: func(honest record.Records) (twins record.Records) {
		for _, p := range honest.Proposals {
			if m := l.matters[p.Ballot]; m != nil {
				if claim, known := l.claim(m); known {
					p.Answer = claim.Wrong()
					twins.Proposals = append(twins.Proposals, p)
				}
			}
		}
		for _, c := range honest.Commits {
			if m := l.matters[c.Ballot]; m != nil && m.Proposal != nil {
				twins.Commits = append(twins.Commits, l.commit(m, l.falseVote(m)))
			}
		}
		for _, r := range honest.Reveals {
			twin := record.Reveal{Ballot: r.Ballot, Vote: record.Agree, Salt: r.Salt}
			if r.Vote == record.Agree {
				twin.Vote = against
			}
			twins.Reveals = append(twins.Reveals, twin)
		}
		return twins
	}}
}
