package accounts

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A loss from before a move may be reported only by the old sources, and at any time. So the policy stays a member of their watch too,
// which follows the old edition as it would a cover that has ended, and claims under it.

// An old edition's finding waits for offered sources that are failing for so many of their turns, or for [longestRest] if that is less.
// They may never answer, and the old report may roll off meanwhile.
const turnsForOffer = 4

// A watched is a policy with one of its schedules, which hides that of the policy itself.
type watched struct {
	*Contract
	Watch *Schedule
}

// asNewest has no schedule if the policy has none.
func (c *Contract) asNewest() watched { return watched{c, c.Watch} }

func (c *Contract) asOlder() (older []watched) {
	for i := 0; c.Watch != nil && i < len(c.Watch.Older); i++ {
		older = append(older, watched{c, &c.Watch.Older[i]})
	}
	return older
}

// asWatched returns a policy with each of its schedules, the newest first.
func (c *Contract) asWatched() []watched {
	if c.Watch == nil {
		return nil
	}
	return append([]watched{c.asNewest()}, c.asOlder()...)
}

// asMember returns a policy with the schedule by which it is a member of some class. Their args differ, so no two have the same.
func (c *Contract) asMember(of class) watched {
	for _, older := range c.asOlder() {
		if older.Watch.Class == of {
			return older
		}
	}
	return c.asNewest()
}

// scheduleOn returns the newest of a policy's schedules that has some subject, or nil.
func (c *Contract) scheduleOn(subject [16]byte) *Schedule {
	for _, each := range c.asWatched() {
		if each.Watch.Subject == subject {
			return each.Watch
		}
	}
	return nil
}

func (c watched) isOlder() bool { return c.Watch.Edition > 0 }

// end returns when the cover ends that its schedule follows.
func (c watched) end() int64 {
	if c.isOlder() {
		return min(c.End(), c.Moves[c.Watch.Edition-1].Ends())
	}
	return c.End()
}

func (c watched) template() string {
	if c.isOlder() {
		return c.Moves[c.Watch.Edition-1].Template
	}
	return c.Template
}

// watchOlder gives a policy's new schedule those of its earlier editions. It is costly.
func (b *Books) watchOlder(v *requestState, c *Contract) {
	for moves := len(c.Moves) - 1; moves >= 0; moves-- {
		move := &c.Moves[moves]
		if move.Earlier == record.Replace || move.Ends() <= c.Start() {
			return
		}
		template, under := b.Template(move.Template), c.Under(c.Edition(moves))
		v.work += time.Duration(len(c.History)) * lookupWork
		terms, err := v.bind(template, under.Params(len(c.History)-1))
		if err != nil || !template.parsed.Dated() || b.NeedsMove(under) != "" {
			continue
		}
		s, refused := v.scheduleOf(&record.Schedule{Every: c.Watch.Every.String(), Args: template.parsed.CarryArgs(c.Watch.Args)}, template, terms)
		if refused != nil {
			continue
		}
		s.Edition, s.Args = moves+1, withEdition(s.Args, moves+1)
		s.Class = watched{c, s}.class()
		c.Watch.Older = append(c.Watch.Older, *s)
	}
}

func (b *Books) slowOlder(c *Contract) {
	for _, older := range c.asOlder() {
		b.slow(older)
	}
}

// worthAsOlder is [Books.worth] under an earlier edition. A policy that pays once makes up no difference,
// so that edition must neither close it with nothing, nor with less than the newest would give, for this finding or for its own.
func (b *Books) worthAsOlder(c watched, f *finding, asOf int64) prospect {
	p := b.worthUnder(c.under(), f, &Ask{Submission: record.Submission{Args: c.Watch.Args}, AsOf: asOf})
	if b.Template(c.template()).parsed.Sole() {
		offered := b.worthUnder(c.Under(c.Newest()), &finding{Answer: f.Answer}, &Ask{Submission: record.Submission{Args: c.Contract.Watch.Args}})
		p.due, p.behind, p.work = p.due && p.award > 0 && p.award >= offered.award && !f.Lapsed, nil, p.work+offered.work
		if p.due && b.awaitsOffer(c, f, &p) {
			p.due = false
			p.changesBy(time.UnixMilli(b.Now.Unix).Add(c.Watch.Every))
		}
	}
	p.plain = false
	return p
}

// awaitsOffer reports whether an edition that has since been offered has found more than a prospect, or may soon have its first answer since that finding.
func (b *Books) awaitsOffer(c watched, f *finding, p *prospect) bool {
	if c.Moves[c.Watch.Edition-1].Earlier == record.Keep {
		return false
	}
	for _, later := range c.asWatched() {
		own := b.subject(later.Watch.Subject).sharer(c.Owner)
		if own == nil || later.isOlder() && later.Watch.Edition <= c.Watch.Edition {
			continue
		}
		found := b.findingOf(c.Owner, later.Watch.Subject)
		hasFailed := own.Trouble != "" && b.Now.Unix > f.Told+min(turnsForOffer*own.Every, longestRest).Milliseconds()
		if !hasFailed && (max(own.Checked, found.Told) < f.Told || own.Awaits) {
			return true
		}
		offered := b.worthUnder(later.under(), found, &Ask{Submission: record.Submission{Args: later.Watch.Args}})
		p.work += offered.work + 2*shelfWork
		if offered.due && offered.award > p.award {
			return true
		}
	}
	return false
}

// under returns the policy as its schedule's edition has it.
func (c watched) under() *Contract {
	if c.isOlder() {
		return c.Under(c.Edition(c.Watch.Edition - 1))
	}
	return c.Under(c.Newest())
}
