package accounts

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A prospect is what a claim on one policy would come to, if it bore out the finding.
type prospect struct {
	incident contract.Incident
	began    int64 // by the finding, even if the policy pays once in all
	award    int64
	due      bool          // it would bring more than the policy has had, or close a market
	behind   [][]byte      // if not, the args of claims for what the finding may hide
	sought   int64         // when what is due began, or else the last stretch that those ask about, in Unix seconds
	changes  time.Time     // when that may be otherwise; zero if never
	work     time.Duration // that it took to find

	// In a plain prospect, the award for the incident is all that can be due, whatever the policy's state and events, and for good.
	plain bool
}

// prospectOf rules on a policy only if it must. One that has had no award is due just what its class is worth.
func (b *Books) prospectOf(p *pass, a *appraisal) prospect {
	switch c := a.policy; {
	case c.Watch.Class == p.class && !c.hasAwards():
		return prospect{incident: p.plain.incident, award: p.plain.award, due: p.plain.award > 0, plain: true}
	case a.found != nil:
		return *a.found
	default:
		return b.worth(c, p.finding, nil)
	}
}

// worth tries a claim on a policy, and changes nothing that is stored of it. The claim would be asked under any edition that may have kept its incident too.
func (b *Books) worth(c watched, f *finding, draft *contract.Draft) prospect {
	if c.isOlder() {
		return b.worthAsOlder(c, f)
	}
	p, _ := b.worthUnder(c.Under(c.Newest()), f, &Ask{Submission: record.Submission{Args: c.Watch.Args}, draft: draft})
	for moves, move := range slices.Backward(c.Moves) {
		template := b.Template(move.Template).parsed
		hidden := p.began - int64(contract.HidesFor/time.Second)
		if move.Earlier == record.Replace || p.began == 0 || !template.PaysOnce() || !move.mayJudge(template, hidden) {
			break
		} else if move.Earlier != record.Keep {
			continue
		}
		ask := &Ask{Submission: record.Submission{Args: template.CarryArgs(c.Watch.Args)}}
		kept, isKnown := b.worthUnder(c.Under(c.Edition(moves)), &finding{Answer: f.Answer, isPassed: f.isPassed}, ask)
		kept.due = kept.due || !isKnown && move.mayJudge(template, p.began)
		p.add(kept)
	}
	if p.due {
		p.sought = p.incident.Began
	}
	return p
}

// worthPast is [Books.worth] for all but the finding's own beginning. A finding stays due if it is a close call, or if settling
// holds back what a doubt leaves open. That may last for good, and must not hide every other loss.
func (b *Books) worthPast(c watched, f finding) prospect {
	f.isPassed = true
	return b.worth(c, &f, nil)
}

// add takes what the same claim would come to under another edition.
func (p *prospect) add(other prospect) {
	if other.due {
		p.due, p.award = true, max(p.award, other.award)
	}
	p.plain, p.work = false, p.work+other.work
	p.addBehind(other.behind, other.sought, other.changes)
}

func (p *prospect) addBehind(stretches [][]byte, latest int64, next time.Time) {
	for _, args := range stretches {
		if !slices.ContainsFunc(p.behind, func(known []byte) bool { return bytes.Equal(known, args) }) {
			p.behind, p.sought = append(p.behind, args), max(p.sought, latest)
		}
	}
	if !next.IsZero() && (p.changes.IsZero() || next.Before(p.changes)) {
		p.changes = next
	}
}

// worthUnder takes a policy as one edition has it. Nothing is known if its contract fails, or cannot hold the finding.
func (b *Books) worthUnder(c *Contract, f *finding, ask *Ask) (p prospect, isKnown bool) {
	template, v := b.Template(c.Template), new(visit)
	ask.Unix, ask.Version = b.Now.Unix, len(c.History)
	if template.parsed.Dated() {
		ask.Begun = b.begun(v, c, template.parsed)
	}
	p.work = v.work + template.parsed.Work.Question
	asCase, _, err := c.caseOf(template, ask)
	if err != nil {
		return p, false
	}
	answer, err := template.parsed.ParseResult(f.Answer)
	if err != nil {
		return p, false
	}
	votes := f.Votes
	if f.Lapsed { // A claim would get the deadline's answer, which is owed only if no report has settled the matter otherwise.
		silence := asCase.Resolve(contract.NothingReported)
		if differs, _ := asCase.Differs(answer, silence); differs != "" && asCase.Resolve(answer) != contract.TooEarly {
			return p, true
		}
		answer, votes = silence, unanimous(asCase, contract.NothingReported)
	}
	if votes == nil { // It was found under earlier rules.
		votes = unanimous(asCase, answer)
	}
	found, work := votes.rule(asCase)
	ask.Contract, ask.Edition, ask.Case = c.ID, b.Peek(c.ID).Edition(len(c.Moves)), asCase
	ruling := b.Rule(ask, found)
	p.incident, p.award, p.work, p.changes = template.parsed.IncidentOf(found), ruling.Award, p.work+work, asCase.NextChange(answer)
	p.began = found.Began.First
	p.plain = found.Earlier == nil && len(c.History) == 1 && p.changes.IsZero() && !p.incident.Sole && !template.parsed.Spans()
	if p.plain && p.award == 0 {
		return p, true
	}
	if p.incident.Sole && c.hasAwards() {
		refined := b.refined(c, asCase, ruling, found.Shown)
		return prospect{incident: p.incident, award: p.award, due: refined > 0 && p.award > refined, work: p.work}, true
	}
	p.due = ruling.Award > 0 && (p.began == 0 || !b.Peek(c.ID).isAfterKeep(ask, p.began))
	if ruling.Award > 0 && !p.incident.Sole && (c.hasAwards() || !p.plain) {
		l := b.ledgerOf(c)
		loss, work, _ := b.lossOf(ask, found) // Terms that fail add nothing.
		p.due = len(l.Lacks(loss)) > 0
		p.work += work + ledgerWork(l)
	}
	if p.incident.Sole && !p.due {
		p.due = new(c.copy()).changesState(asCase, ruling, asCase.Resolve(found.Shown))
	}
	if p.due && !p.plain && !p.incident.Sole {
		p.due, p.work = ruling.Award > b.standingAward(c.ID, p.incident), p.work+shelfWork
	}
	var passed []contract.Awarded
	if p.due && f.isPassed {
		own := found.Began.Join(contract.Span{First: found.Began.Last - p.incident.Tolerance, Last: found.Began.First + p.incident.Tolerance})
		p.due, passed = false, []contract.Awarded{{Span: own, Began: p.began, Award: func(contract.Ruling) int64 { return math.MaxInt64 }}}
	}
	if !p.due && template.parsed.Spans() {
		b.lookBehind(c, asCase, answer, passed, &p)
	}
	return p, true
}

// lookBehind adds to a prospect what its finding may hide, beyond what the policy has had and what it is to be taken to have had.
func (b *Books) lookBehind(c *Contract, asCase *contract.Case, answer contract.Answer, had []contract.Awarded, p *prospect) {
	if p.incident.Began != 0 {
		had, p.work = append(had, b.awardedAround(c, p.incident)...), p.work+2*shelfWork
	}
	hidden := asCase.Behind(answer, had)
	p.work += hidden.Work
	p.addBehind(hidden.Args, hidden.Latest.Unix(), hidden.Next)
}
