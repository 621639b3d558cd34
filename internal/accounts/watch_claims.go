package accounts

import (
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A watch has one rule for claims: if its finding is a loss that a policy's ledger lacks, or would bring the policy
// anything, and no claim for as much is open, it opens one. A policy is held against that rule whenever the outcome may have changed:
// in a pass over them all when there is a finding, and by itself when it joins, is changed or
// has an answer accepted or settled, and when time alone may tell. What the finding may hide counts too: see watch_behind.go.

const (
	// retryAfter is how long work waits when its application has no room.
	retryAfter = time.Second
	// passYield keeps an application's claims from shutting out its checks, and the questions that it asks itself.
	passYield Yield = 50
)

func (m *member) hasClaimed(found prospect) bool {
	return m.Plain && found.plain && m.Began == found.began && m.Award >= found.award
}

// restsFrom reports whether a finding is still due after claims that were no passing mistake.
// That is only for a policy that pays by the incident: one that pays once must not take a lesser loss instead.
func (m *member) restsFrom(found prospect) bool {
	return found.due && found.incident.Began != 0 && m.Due.Rested != 0 && m.Due.Misses > 1
}

// review leaves a policy to a pass if there is no room, since a pass waits with one entry on the agenda for them all.
func (b *Books) review(s *shift, name string, at int64) {
	_, id, _ := strings.Cut(name, "\x00")
	for _, c := range b.fetch(s, id).asWatched() {
		b.reviewMember(s, c, at)
	}
}

func (b *Books) reviewMember(s *shift, c watched, at int64) {
	m := b.member(c)
	if m == nil || m.Review != at {
		return
	}
	m.Review = 0
	p, a := b.beginPass(s, b.watchOf(c)), &appraisal{policy: c}
	hasNoRoom := b.claimOn(p, a, m) != nil
	if hasNoRoom {
		b.startPass(p.watch)
	}
	b.followMoments(p, c, m)
	isDone := m.Leaves != 0 && b.followLastLook(p, a, m, hasNoRoom)
	b.put(c.memberKey(), m)
	b.endPass(p)
	if isDone {
		b.leave(c)
	}
}

// claimOn holds a policy against the finding, and opens a claim if one is due. A refusal means that there is no room yet.
// Its caller stores the member.
func (b *Books) claimOn(p *pass, a *appraisal, m *member) *Refusal {
	c := a.policy
	if p.finding.Answer == nil || p.finding.After >= b.asksUntil(c) {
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
	asOf := b.dateOfClaim(c, m, p.finding)
	found := b.prospectOf(p, a, asOf)
	work := policyWork + found.work
	if _, isWanted := p.nextClaim(*m, found); !isWanted && m.restsFrom(found) && b.Template(c.template()).parsed.Spans() {
		found = b.worthPast(c, *p.finding, asOf)
		work += found.work
	}
	p.work, owner.Asking = p.work+work, asking.charge(owner.Asking, b.Now.Clock, work)
	if found.plain {
		p.class, p.plain = c.Watch.Class, found
	}
	m.Plain, a.isDue = m.hasClaimed(found), found.due
	if !found.changes.IsZero() && found.changes.UnixMilli() < b.asksUntil(c) {
		b.planReview(c, m, max(found.changes.UnixMilli(), b.nextLook(c, m)))
	}
	next, isWanted := p.nextClaim(*m, found)
	if !isWanted {
		b.noteHeld(c, m, p.finding)
		return nil
	}
	key := c.ID + "/" + strconv.FormatUint(b.Now.Height, 10)
	if c.isOlder() {
		key = editionKey(key, c.Watch.Edition)
	}
	ask := &Ask{Submission: record.Submission{App: Watcher, Key: key, Args: c.Watch.Args}, Sure: true}
	if found.due {
		ask.MayShare, ask.AsOf, ask.draft = true, asOf, a.draft
	} else {
		ask.Args = merge(ask.Args, next.Round.args(found.asCase))
	}
	switch refusal := b.open(p.shift, c.Contract, ask); {
	case refusal == nil:
	case refusal.Code == Invalid: // Waiting would not mend it, and would hold up every policy after this one.
		return nil
	default:
		return refusal
	}
	*m, m.Question = next, ask.ID
	b.noteHeld(c, m, p.finding)
	p.watch.Claims.Opened, p.watch.Claims.Latest = p.watch.Claims.Opened+1, b.Now.Unix
	return nil
}

// nextClaim reports whether a member is to have a claim now, and returns it as it would then be.
func (p *pass) nextClaim(m member, found prospect) (_ member, isWanted bool) {
	switch {
	case found.due:
		isWanted = p.claimsFinding(&m, found)
	case len(found.behind) > 0:
		isWanted = p.claimsBehind(&m, found)
	}
	m.IsBehind, m.Plain, m.effort(!found.due).Rested = !found.due, found.plain, 0
	return m, isWanted
}

func (m *member) hasOpenClaim() bool { return m.Question != record.QuestionID{} }

func (p *pass) claimsFinding(m *member, found prospect) bool {
	in, was := found.incident, m.Began
	isAsWide := found.began.Holds(was, in.Tolerance)
	isSame, isBetterDated := isAsWide && m.isFor(in, found.began), !isAsWide && was.Vague()
	if found.award > m.Award || isBetterDated || max(in.Began-was.First, was.First-in.Began) > in.Within { // No claim has been for as much.
		m.Due, m.Behind, m.Round, isSame = effort{}, effort{}, round{}, false
	}
	m.Began, m.Award = found.began, found.award
	switch isNew := m.Due.widen(contract.Span{First: in.Began, Last: in.Began}, in.Tolerance); {
	case isSame && m.hasOpenClaim() && !m.IsBehind:
		return false
	case isNew:
		m.Due.Misses = 0
		return true
	}
	return p.hasRested(m.Due)
}

// hasRested reports whether a sure count has found the same again since an effort's rest. If not, it asks for one.
func (p *pass) hasRested(e effort) bool {
	if p.finding.At <= e.Rested {
		p.recheck = min(p.recheck, e.Rested)
	}
	return p.finding.At > e.Rested
}

// nextLook returns the soonest that time alone has a policy reconsidered. One whose watch has slowed
// keeps to that pace, or every policy that has ever ended would use its owner's ration for good.
func (b *Books) nextLook(c watched, m *member) int64 {
	if m.Every > c.Watch.Every {
		return b.Now.Unix + m.Every.Milliseconds()
	}
	return b.Now.Unix
}
