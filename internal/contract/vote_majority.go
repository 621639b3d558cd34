package contract

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/rules/ruling"
)

// A majority is a statement that over half of a vote's sites give, and give alone. Silent sites are not counted.
//
// Those sites hold the middle of every ranking, whatever the others say. So if they are also a quorum, the vote comes to just what their
// statement is worth, and nothing has to be ranked. For example, "53 hours" from two sites of three is ruled on as 53 hours, whether
// the third says 49 or is unheard. Nearly every vote has a majority.
//
// Invariant: it is only a shortcut. Where it gives a ruling, package ruling would give the same.
type majority struct {
	statement Answer // zero if the vote has none, or must be ranked even so
	sites     int8   // that give it
	isSilent  bool   // some site is
}

// majorityOf leaves out the votes in which another site could still lend a date, a figure or a wording.
func (t *Template) majorityOf(vote Vote) (m majority) {
	statements := vote.statements()
	isMixed := len(statements) > 1
	if t.combines || isMixed && t.hasPredicates {
		return m
	}
	for _, a := range statements {
		isVague := slices.ContainsFunc(a.body.figures, func(f plainSpan) bool { return ruling.IsVague(ruling.Bounds{Least: f.low, Most: f.high}) })
		hasLooseFigure := a.body.bounded != 0 && (t.began < 0 || a.body.bounded != 1<<t.began)
		if isVague || isMixed && hasLooseFigure {
			return m
		}
	}
	for _, a := range statements {
		giving, heard := 0, 0
		for _, voice := range vote.Voices {
			if voice.Kind != Silent {
				heard++
			}
			if len(voice.Statements) == 1 && sameStated(voice.Statements[0], a) {
				giving++
			}
		}
		if 2*giving > heard {
			return majority{a, int8(giving), heard < len(vote.Voices)}
		}
	}
	return m
}

// rankByMajority is [Case.rank] for a vote whose majority is enough, and reports whether it is.
func (c *Case) rankByMajority(vote Vote, p panel, old *Ruled, period int, found *ranked) bool {
	if vote.unpacked == nil || vote.unpacked.template != c.template {
		return false
	}
	m := &vote.unpacked.majority
	if m.statement.IsZero() || int(m.sites) < p.quorum() || p.primary() != ruling.NoPrimary {
		return false
	}
	// In an appeal, a silent site stands in for the old answer, and a site that gives another beginning is unclear.
	if old != nil && (m.isSilent || m.statement.body.dated && !c.template.MayBeOne(m.statement.body.began, old.Began)) {
		return false
	}
	found.worth = c.worthIn(period, m.statement)
	found.Sums, found.note, found.answer, found.shown = found.worth.Sums, ruling.Exact, m.statement, m.statement
	return found.Least == found.Most
}
