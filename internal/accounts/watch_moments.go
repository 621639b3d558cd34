package accounts

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// What a claim is worth can turn on its date. So a watch does not go by its schedule alone: it also checks at a policy's not_before and
// deadline, and it takes a last look when cover that goes by the time of asking ends. And a claim that has had to wait keeps its date.

const (
	// lastLookFor is how long the network runs before a last look is given up. Sources that stay down longer say little about the cover.
	lastLookFor = time.Hour
	// lastDayLead is how long before its cover ends a policy that asks about today is checked. The last look may be about the next day.
	lastDayLead = time.Minute
)

// asksUntil returns when a claim comes too late for a policy's cover, whatever it finds.
func (b *Books) asksUntil(c watched) int64 {
	if b.Template(c.template()).parsed.Dated() {
		return never
	}
	return c.end()
}

// goesByDate reports whether the date of a claim may change what it is asked or awarded, for a loss that came before.
func (b *Books) goesByDate(c watched) bool {
	t := b.Template(c.template()).parsed
	return !t.Dated() || t.AsksAboutToday() || t.AwardReadsClock()
}

// dateOfClaim returns the time as of which a member is held against a finding: at first that of the finding's check, and then the present.
// Neither is later than the last moment of its cover.
func (b *Books) dateOfClaim(c watched, m *member, f *finding) int64 {
	if !b.goesByDate(c) {
		return b.Now.Unix
	}
	date, moves := b.Now.Unix, len(c.Moves)
	if m.Held < f.Told {
		date = cmp.Or(f.Asked, date)
	}
	if c.isOlder() {
		moves = c.Watch.Edition - 1
	}
	return c.notBeforeEdition(moves, min(date, b.asksUntil(c)-1))
}

func (b *Books) noteHeld(c watched, m *member, f *finding) {
	if b.goesByDate(c) {
		m.Held = max(m.Held, f.Told)
	}
}

// hasMoments reports whether a policy may need a check at some moment within its cover.
func (b *Books) hasMoments(c watched) bool {
	t := b.Template(c.template()).parsed
	return t.NamesMoments() || t.AsksAboutToday() && !t.Dated()
}

// awaitMoments plans the checks of a policy that earlier rules checked only on its schedule.
func (b *Books) awaitMoments(policy *Contract) {
	if slices.ContainsFunc(policy.asWatched(), b.hasMoments) {
		b.reconsider(policy)
	}
}

// IsCheckedOffSchedule reports whether a policy's watch will check at some moment besides those of its schedule.
func (b *Books) IsCheckedOffSchedule(policy *Contract) bool {
	return slices.ContainsFunc(policy.asWatched(), func(c watched) bool {
		return b.member(c) != nil && (b.hasMoments(c) || b.asksUntil(c) != never)
	})
}

// momentsOf returns those at which a policy needs a check.
func (b *Books) momentsOf(c watched) (moments []int64) {
	under := c.under()
	template := b.Template(under.Template)
	ask := &Ask{Submission: record.Submission{Args: c.Watch.Args}, Unix: b.Now.Unix, Version: len(c.History)}
	if asCase, _, err := under.caseOf(template, ask); err == nil { // Otherwise it can have no claim.
		moments = append(moments, asCase.Earliest().UnixMilli(), asCase.Deadline().UnixMilli())
	}
	if end := b.asksUntil(c); end != never && template.parsed.AsksAboutToday() {
		moments = append(moments, end-lastDayLead.Milliseconds())
	}
	return moments
}

// followMoments calls for a check if one of a policy's moments has passed without any, and has it reviewed at the next. Its caller stores the member.
func (b *Books) followMoments(p *pass, c watched, m *member) {
	if !b.hasMoments(c) {
		return
	}
	own := p.subject.sharer(c.Owner)
	p.work += b.Template(c.template()).parsed.Work.Question
	for _, moment := range b.momentsOf(c) {
		switch {
		case moment >= b.asksUntil(c):
		case moment > b.Now.Unix:
			b.planReview(c, m, moment)
		case moment > max(own.Joined, own.Looked):
			b.wantCheck(p.subject, own, moment)
		}
	}
}

// beginLastLook keeps a policy in its watch past the end of its cover, unless it has had its one award.
func (b *Books) beginLastLook(c watched, m *member) {
	if c.hasAwards() {
		b.leave(c)
		return
	}
	m.Leaves = cmp.Or(m.Leaves, b.Now.Clock+lastLookFor)
	b.planReview(c, m, b.Now.Unix)
	b.put(c.memberKey(), m)
}

// followLastLook takes a member that has just been reviewed. It reports whether a check has begun since
// its cover ended, and has left nothing to claim. If not, it sees to another review. Its caller stores the member.
func (b *Books) followLastLook(p *pass, a *appraisal, m *member, hasNoRoom bool) (isDone bool) {
	c := a.policy
	switch own := p.subject.sharer(c.Owner); {
	case m.hasOpenClaim(): // Its end brings a review.
		return false
	case hasNoRoom:
	case b.Now.Clock > m.Leaves:
		return true
	case own.Looked < c.end():
		b.wantCheck(p.subject, own, c.end())
	case a.isDue: // A claim has fallen short, and the next needs the finding again.
		b.wantCheck(p.subject, own, b.Now.Unix)
	case m.Review == 0:
		return true
	}
	waited := b.Now.Clock - (m.Leaves - lastLookFor)
	b.planReview(c, m, b.Now.Unix+min(max(waited, MinEvery), maxCheckPatience).Milliseconds())
	return false
}

// wantCheck calls for a check that begins at or after a moment which has passed. One will do for all the policies that have that moment.
func (b *Books) wantCheck(u *subject, own *sharer, since int64) {
	if own.Wants < since || !own.isWaiting() {
		own.Wants = b.Now.Unix + 1
	}
	if at := max(b.Now.Unix+1, u.Rests); at < u.Due {
		b.scheduleCheck(u, at)
	}
	b.keepSubject(u)
}

// isWaiting reports whether the check that a sharer wants has neither answered nor failed.
func (own *sharer) isWaiting() bool { return own.Wants > max(own.Looked, own.Failed) }

// nextTry returns when to see to the checks that are wanted, or never. One may find no room, or another under way. The wait doubles each time.
func (u *subject) nextTry(now int64) int64 {
	next := int64(never)
	for i := range u.Sharers {
		if own := &u.Sharers[i]; own.isWaiting() {
			next = min(next, now+max(now-own.Wants, retryAfter.Milliseconds()))
		}
	}
	return max(next, u.Rests)
}
