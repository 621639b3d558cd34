package hall

import (
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/record"
)

// spread knows which validators could fail or err together.
type spread struct {
	members             []Member
	operators, families bool // whether the network has enough of each to insist on two
}

func spreadOf(cfg Config) spread {
	// If all outside the largest group could be faulty, they could hold up everything.
	varied := func(group func(Member) string) bool {
		sizes, largest := make(map[string]int), 0
		for _, m := range cfg.Members {
			if !m.Gone {
				sizes[group(m)]++
				largest = max(largest, sizes[group(m)])
			}
		}
		return cfg.Size()-largest > ballot.Liars(cfg.Size())
	}
	return spread{
		members:   cfg.Members,
		operators: varied(func(m Member) string { return m.Operator }),
		families:  varied(func(m Member) string { return m.Family }),
	}
}

// spans reports whether the leader and those who agree among the first seats
// are of at least two operators and two model families.
func (s spread) spans(b *Ballot, seats int) bool {
	leader := s.members[b.round.Leader]
	operators, families := !s.operators, !s.families
	for i := range seats {
		if seat := &b.Seats[i]; seat.Vote == record.Agree {
			operators = operators || s.members[seat.Validator].Operator != leader.Operator
			families = families || s.members[seat.Validator].Family != leader.Family
		}
	}
	return operators && families
}
