package accounts

import (
	"cmp"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A prospect is what a claim on one policy would come to, if it bore out the finding.
type prospect struct {
	incident contract.Incident
	began    contract.Span // by the finding, if the policy pays by the incident
	award    int64
	due      bool           // it would add to the policy's ledger, bring more than the policy has had, or close a market
	behind   stretches      // if not, where the finding may hide a loss
	asCase   *contract.Case // that found those
	sought   contract.Span  // from the finding's beginning to the latest fresh start among those
	changes  time.Time      // when that may be otherwise; zero if never
	work     time.Duration  // that it took to find

	// In a plain prospect, the award for the incident is all that can be due, whatever the policy's state and ledger, and for good.
	plain bool
}

// prospectOf rules on a policy only if it must. One that has had no award is due just what its class is worth.
func (b *Books) prospectOf(p *pass, a *appraisal, asOf int64) prospect {
	switch c := a.policy; {
	case c.Watch.Class == p.class && !c.hasAwards():
		return prospect{incident: p.plain.incident, began: p.plain.began, award: p.plain.award, due: p.plain.award > 0, plain: true}
	case a.found != nil:
		return *a.found
	default:
		return b.worth(c, p.finding, asOf, nil)
	}
}

// worth tries a claim on a policy, under the edition that its schedule follows, and changes nothing that is stored of it.
func (b *Books) worth(c watched, f *finding, asOf int64, draft *contract.Draft) prospect {
	if c.isOlder() {
		return b.worthAsOlder(c, f, asOf)
	}
	if f.Lapsed {
		return b.worthOfSilence(c, *f, asOf)
	}
	return b.worthUnder(c.under(), f, &Ask{Submission: record.Submission{Args: c.Watch.Args}, AsOf: asOf, draft: draft})
}

// worthPast is [Books.worth] for all but the finding's own beginning. A finding stays due
// if it is a close call. That may last for good, and must not hide every other loss.
func (b *Books) worthPast(c watched, f finding, asOf int64) prospect {
	f.isPassed = true
	return b.worth(c, &f, asOf, nil)
}

// changesBy notes a moment from which the prospect may be otherwise.
func (p *prospect) changesBy(moment time.Time) {
	if p.changes.IsZero() || moment.Before(p.changes) {
		p.changes = moment
	}
}

// worthUnder takes a policy as one edition has it. Nothing is due if its contract fails, or cannot hold the finding.
func (b *Books) worthUnder(c *Contract, f *finding, ask *Ask) (p prospect) {
	template, v := b.Template(c.Template), new(requestState)
	ask.Unix, ask.Version = cmp.Or(ask.AsOf, b.Now.Unix), len(c.History)
	if template.parsed.Dated() {
		ask.Begun = b.begun(v, c, template.parsed)
	}
	p.work = v.work + template.parsed.Work.Question
	asCase, _, err := c.caseOf(template, ask)
	if err != nil {
		return p
	}
	answer, err := template.parsed.ParseResult(f.Answer)
	if err != nil {
		return p
	}
	votes := f.Votes
	if f.Lapsed { // A claim would get the deadline's answer, which is owed only if no report has settled the matter otherwise.
		if !f.isRefuted && contradictsSilence(asCase, answer) {
			return p
		}
		answer, votes = asCase.Resolve(contract.NothingReported), unanimous(asCase, contract.NothingReported)
	}
	if votes == nil { // It was found under earlier rules.
		votes = unanimous(asCase, answer)
	}
	found, work := votes.rule(asCase)
	ask.Contract, ask.Edition, ask.Case = c.ID, b.Peek(c.ID).Edition(len(c.Moves)), asCase
	p.incident, p.award, p.work, p.changes = template.parsed.IncidentOf(found), found.Ruling.Award, p.work+work, asCase.NextChange(answer)
	if template.parsed.PaysByIncident() {
		p.began = found.Began
	}
	hasOneRuling := found.Earlier == nil && found.Each == nil && len(c.History) == 1
	p.plain = hasOneRuling && p.changes.IsZero() && !p.incident.Sole && !template.parsed.Spans()
	switch {
	case p.plain && (p.award == 0 || !c.hasAwards()):
		p.due = p.award > 0
	case p.incident.Sole && c.hasAwards():
		refined := b.refined(c, asCase, found.Ruling, found.Shown)
		return prospect{incident: p.incident, award: p.award, due: refined > 0 && p.award > refined, work: p.work}
	case p.incident.Sole:
		isKept := found.Began.First != 0 && b.Peek(c.ID).isAfterKeep(ask, found.Began.First)
		p.due = p.award > 0 && !isKept || new(c.copy()).changesState(asCase, found.Ruling, asCase.Resolve(found.Shown))
	case found.Pays() && !f.isPassed:
		b.holdAgainstLedger(c, ask, found, &p)
	}
	if !p.due && template.parsed.Spans() {
		b.lookBehind(c, ask, answer, &p)
	}
	return p
}

// holdAgainstLedger says whether a finding is due on a policy that pays by the incident, and for how much.
func (b *Books) holdAgainstLedger(c *Contract, ask *Ask, found contract.Ruled, p *prospect) {
	loss, work, _ := b.lossOf(ask, found) // Terms that fail add nothing.
	o := b.outlookOf(c, found.Began)
	p.award = rulingFor(o.EntriesOf(loss), found).Award
	p.due = o.wants(loss)
	p.work += work + o.work()
}
