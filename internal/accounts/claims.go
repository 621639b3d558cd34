package accounts

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A watch has one rule for claims: if its finding would bring a policy anything, and no claim for as much is
// open, it opens one. A policy is held against that rule whenever the outcome may have changed:
// in a pass over them all when there is a finding, and by itself when it joins, is changed or
// has an answer accepted or settled, and when time alone may tell. What the finding may hide counts too: see [contract.Case.Behind].

const (
	// retryAfter is how long work waits when its application has no room.
	retryAfter = time.Second
	// passYield keeps an application's claims from shutting out its checks, and the questions that it asks itself.
	passYield Yield = 50
)

func (m *member) hasClaimed(found prospect) bool {
	return m.Plain && found.plain && m.Began == found.incident.Began && m.Award >= found.award
}

// review leaves a policy to a pass if there is no room, since a pass waits with one entry on the agenda for them all.
func (b *Books) review(s *shift, name string, at int64) {
	_, id, _ := strings.Cut(name, "\x00")
	c := b.fetch(s, id)
	m := b.member(c)
	if m == nil || m.Review != at {
		return
	}
	m.Review = 0
	p := b.beginPass(s, b.watchOf(c))
	if b.claimOn(p, &appraisal{policy: c}, m) != nil {
		b.startPass(p.watch)
	}
	b.put(c.memberKey(), m)
	b.endPass(p)
}

// claimOn holds a policy against the finding, and opens a claim if one is due. A refusal means that there is no room yet.
// Its caller stores the member.
func (b *Books) claimOn(p *pass, a *appraisal, m *member) *Refusal {
	c := a.policy
	if p.subject.Finding.Answer == nil {
		return nil
	}
	if b.Held(c.ID) {
		b.planReview(c, m, p.subject.slot(m.Every, b.Now.Unix)+m.Every.Milliseconds())
		return nil
	}
	owner := b.Accounts[c.Owner]
	if asking.less(passYield).exhausted(owner.Asking, b.Now.Clock) {
		return rationed
	}
	found := b.prospectOf(p, a)
	work := policyWork + found.work
	p.work, owner.Asking = p.work+work, asking.charge(owner.Asking, b.Now.Clock, work)
	if found.plain {
		p.class, p.plain = c.Watch.Class, found
	}
	m.Plain = m.hasClaimed(found)
	if !found.changes.IsZero() {
		b.planReview(c, m, max(found.changes.UnixMilli(), b.nextLook(c, m)))
	}
	next, isWanted := p.nextClaim(*m, found)
	if !isWanted {
		return nil
	}
	key := c.ID + "/" + strconv.FormatUint(b.Now.Height, 10)
	ask := &Ask{Submission: record.Submission{App: Watcher, Key: key, Args: c.Watch.Args}, Sure: true}
	if found.due {
		ask.MayShare, ask.draft = true, a.draft
	} else {
		ask.Args = merge(ask.Args, found.behind[len(found.behind)-1-next.Unasked])
	}
	switch refusal := b.open(p.shift, c, ask); {
	case refusal == nil:
	case refusal.Code == Invalid: // Waiting would not mend it, and would hold up every policy after this one.
		return nil
	default:
		return refusal
	}
	*m, m.Question = next, ask.ID
	p.watch.Claims.Opened, p.watch.Claims.Latest = p.watch.Claims.Opened+1, b.Now.Unix
	return nil
}

// nextClaim reports whether a member is to have a claim now, and returns it as it would then be.
func (p *pass) nextClaim(m member, found prospect) (_ member, isWanted bool) {
	open := m.Question != record.QuestionID{}
	switch in := found.incident; {
	case !found.due && found.behind == nil:
		return m, false
	case !open && m.Rested == 0, max(in.Began-m.Began, m.Began-in.Began) > in.Within, found.due && found.award > m.Award:
		m.Award, m.Misses, m.Unasked = 0, 0, 0 // no claim has been for as much
	case open:
		return m, false
	case found.behind != nil && found.sought > m.Sought+in.Tolerance:
		m.Misses, m.Unasked = 0, 0 // no claim has been on that stretch
	case m.Unasked > 0:
	case p.subject.Finding.At <= m.Rested:
		p.recheck = min(p.recheck, m.Rested)
		return m, false
	}
	if found.due {
		m.Award, m.Unasked = found.award, 0
	} else { // The award stays, or a finding that wavers would seem new each time, and never rest.
		m.Unasked = min(cmp.Or(m.Unasked, len(found.behind)), len(found.behind)) - 1
		m.Sought = max(m.Sought, found.sought)
	}
	m.Began, m.Rested, m.Plain = found.incident.Began, 0, found.plain
	return m, true
}

// nextLook returns the soonest that time alone has a policy reconsidered. One whose watch has slowed
// keeps to that pace, or every policy that has ever ended would use its owner's ration for good.
func (b *Books) nextLook(c *Contract, m *member) int64 {
	if m.Every > c.Watch.Every {
		return b.Now.Unix + m.Every.Milliseconds()
	}
	return b.Now.Unix
}

// A prospect is what a claim on one policy would come to, if it bore out the finding.
type prospect struct {
	incident contract.Incident
	award    int64
	due      bool          // it would bring more than the policy has had, or close a market
	behind   [][]byte      // if not, the args of claims for what the finding may hide
	sought   int64         // when the last stretch of cover that those ask about began, in Unix seconds
	changes  time.Time     // when that may be otherwise; zero if never
	work     time.Duration // that it took to find

	// In a plain prospect, the award for the incident is all that can be due, whatever the policy's state and events, and for good.
	plain bool
}

// prospectOf rules on a policy only if it must. One that has had no award is due just what its class is worth.
func (b *Books) prospectOf(p *pass, a *appraisal) prospect {
	switch c := a.policy; {
	case c.Watch.Class == p.class && !c.hasEvents():
		return prospect{incident: p.plain.incident, award: p.plain.award, due: p.plain.award > 0, plain: true}
	case a.found != nil:
		return *a.found
	default:
		return b.worth(c, &p.subject.Finding, nil)
	}
}

func (c *Contract) hasEvents() bool { return c.mayHaveEventsFrom(math.MinInt64) }

// worth tries a claim on a policy, and changes nothing that is stored of it. Nothing is due if its contract fails.
func (b *Books) worth(c *Contract, f *finding, draft *contract.Draft) (p prospect) {
	template := b.Template(c.Template)
	c, p.work = c.Under(c.Newest()), template.parsed.Work.Question
	asCase, _, err := c.caseOf(template, &Ask{Submission: record.Submission{Args: c.Watch.Args}, Unix: b.Now.Unix, Version: len(c.History), draft: draft})
	if err != nil {
		return p
	}
	answer, err := template.parsed.ParseResult(f.Answer)
	if err != nil {
		return p
	}
	votes := f.Votes
	if f.Lapsed { // A claim would get the deadline's answer, which is owed only if no report has settled the matter otherwise.
		silence := asCase.Resolve(contract.NothingReported)
		if differs, _ := asCase.Differs(answer, silence); differs != "" && asCase.Resolve(answer) != contract.TooEarly {
			return p
		}
		answer, votes = silence, unanimous(asCase, contract.NothingReported)
	}
	if votes == nil { // It was found under earlier rules.
		votes = unanimous(asCase, answer)
	}
	found, work := votes.rule(asCase)
	ruling := b.expected(c.ID, asCase, found)
	p.incident, p.award, p.work, p.changes = template.parsed.IncidentOf(found), ruling.Award, p.work+work, asCase.NextChange(answer)
	p.plain = found.Earlier == nil && len(c.History) == 1 && p.changes.IsZero() && !p.incident.Sole && !template.parsed.Spans()
	if p.plain && p.award == 0 {
		return p
	}
	var earlier event
	if c.hasEvents() {
		earlier = b.eventOf(c.ID, p.incident, ruling.Terms)
	}
	if p.incident.Sole && earlier.Award > 0 {
		refined := b.refined(c, asCase, ruling, found.Shown)
		return prospect{incident: p.incident, award: p.award, due: refined > 0 && p.award > refined, work: p.work}
	}
	p.due = earlier.owes(p.incident, ruling.Award) > 0
	if p.incident.Sole && !p.due {
		p.due = new(c.copy()).changesState(asCase, ruling, asCase.Resolve(found.Shown))
	}
	if p.due && !p.plain && !p.incident.Sole {
		p.due, p.work = ruling.Award > b.standingAward(c.ID, p.incident), p.work+shelfWork
	}
	if !p.due && template.parsed.Spans() {
		b.lookBehind(c, asCase, answer, ruling, &p)
	}
	return p
}

// lookBehind adds to a prospect what its finding may hide.
func (b *Books) lookBehind(c *Contract, asCase *contract.Case, answer contract.Answer, ruling contract.Ruling, p *prospect) {
	var had []contract.Awarded
	if in := p.incident; in.Began != 0 {
		// What came before the finding's own hours was in plain view until then, if the policy was there to see it.
		seen := contract.Span{First: c.History[0].At / 1000, Last: in.Began - in.Within}
		had, p.work = append(b.awardedAround(c.ID, in, ruling.Terms), contract.Awarded{Span: seen, Award: ruling.Award}), p.work+2*shelfWork
	}
	hidden := asCase.Behind(answer, had)
	p.behind, p.sought, p.work = hidden.Args, hidden.Latest.Unix(), p.work+hidden.Work
	if !hidden.Next.IsZero() && (p.changes.IsZero() || hidden.Next.Before(p.changes)) {
		p.changes = hidden.Next
	}
}
