package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/evidence"
	"github.com/tallyhall/tallyhall/internal/record"
)

// dissent makes a silent site unclear if it dates just outside the question's period what another dates inside.
// The two may tell of one event, so that site counts against a majority, and vouches for nothing. It reports whether any site changed.
//
// Such sites stay silent if too few report from inside the period to make a quorum, so that a lone site cannot stop a
// deadline's answer. They do too if a quorum report what nobody disputes, since any occurrence in the period will do.
func (t *task) dissent(sites []*site, quorum int) (changed bool) {
	if !slices.ContainsFunc(sites, func(s *site) bool { return s.voice.outlying != nil }) {
		return false
	}
	if t.isInside(t.Report) {
		return false // [evidence.Within] has kept what may redate the report under appeal. A dispute over another occurrence must not void it.
	}
	inside, undisputed, against := 0, 0, make([]*statement, len(sites))
	for _, s := range sites {
		if s.voice.state != reports || !t.isInside(s.voice.statements[0].answer) {
			continue
		}
		isDisputed := len(s.voice.statements) > 1
		for i, other := range sites {
			if said := t.redating(other, s.voice.statements[0].answer); said != nil {
				against[i], isDisputed = said, true
			}
		}
		inside++
		if !isDisputed {
			undisputed++
		}
	}
	if inside < quorum || undisputed >= quorum {
		return false
	}
	for i, said := range against {
		if v := &sites[i].voice; said != nil {
			v.fail(said.page, evidence.Fault{Cause: record.Disputed, Detail: said.passage})
			v.stating, changed = []*page{said.page}, true
		}
	}
	return changed
}

// isInside reports whether there is a report, and it lies wholly within the question's period.
func (t *task) isInside(report contract.Answer) bool {
	period := t.brief.Period
	period.NeverBefore = false // A site's report already has what follows from that.
	_, where := t.Case.Template().Place(report, period)
	return where == contract.Inside && !report.IsZero() && report.Inconclusive() == ""
}

// redating returns what a silent site itself dates outside the period, and within the tolerance of a report, or nil.
func (t *task) redating(s *site, report contract.Answer) *statement {
	for i, said := range s.voice.outlying {
		if s.voice.state == silent && t.ownerOf(said.page) == s.name && !t.Case.Template().DatedApart(report, said.answer) {
			return &s.voice.outlying[i]
		}
	}
	return nil
}
