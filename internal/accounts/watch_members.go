package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// mostMisses keeps the rest between claims from overflowing. It is years by then.
const mostMisses = 12

// A member is what a watch knows of one policy: above all, the last claim that it opened there.
type member struct {
	_           struct{}          `cbor:",toarray"`
	Every       time.Duration     // its pace, which is that of its schedule until well after its cover
	Question    record.QuestionID // zero once it has ended, or has an answer from which the watch goes on: see watch_standing.go
	Began       contract.Span     // by the last finding that was due, if the policy pays by the incident
	Award       int64             // by that finding
	IsBehind    bool              // the claim was for what a finding may hide
	Due, Behind effort            // apart, since most claims behind a finding find nothing
	Round       round
	Review      int64 // when the policy is next looked at by itself, or 0

	// Plain means that the claim is open or has brought Award, and that no finding since could bring more. See [prospect].
	Plain bool

	Held   int64         `since:"8"` // it has been held against the findings that were told by then, or has joined since
	Leaves time.Duration `since:"8"` // when its last look is given up, by the hall's clock; 0 until that begins
}

// An effort is a run of claims for one thing.
type effort struct {
	_      struct{}      `cbor:",toarray"`
	Sought contract.Span // from the earliest beginning that they were for to the latest
	Misses int           // those that have been heard, if another is still wanted
	Rested int64         // another needs a finding from after this; 0 until one has ended
}

// widen takes in more beginnings, and reports whether any is new. Those that were sought before are not, so a finding that wavers still rests.
func (e *effort) widen(sought contract.Span, tolerance int64) (isNew bool) {
	isNew = !e.Sought.Holds(sought, tolerance)
	e.Sought = e.Sought.Join(sought)
	return isNew
}

func (m *member) effort(isBehind bool) *effort {
	if isBehind {
		return &m.Behind
	}
	return &m.Due
}

// A class names all of a policy that a ruling reads. A watch keeps its members by class, so that one ruling
// serves them all. A policy that has been changed has its own. It can be short: whoever made two collide would only fool itself.
type class [8]byte

func (c watched) class() class {
	first := &c.History[0]
	times, own := appendTime(appendTime(appendTime(nil, first.From), first.Until), int64(c.Waiting)), c.ID
	if c.isAsMade() {
		own = ""
	}
	digest := record.Hash("class", times, first.Params, c.Watch.Args, []byte(own))
	return class(digest[:])
}

func (c *Contract) isAsMade() bool { return len(c.History) == 1 && len(c.Moves) == 0 }

func (c watched) memberKey() []byte {
	return slices.Concat(memberSection.key(watchName(c.Owner, c.Watch.Subject)), c.Watch.Class[:], []byte(c.ID))
}

// cutMember takes the end of a member's key apart.
func cutMember(key []byte) (_ class, id string) { return class(key), string(key[len(class{}):]) }

func (b *Books) member(c watched) *member {
	if c.Watch == nil || c.Watch.Class == (class{}) {
		return nil
	}
	return shelving.Decode[member](b.host.Shelf.Get(c.memberKey()))
}

// Members returns the ids of a few of the policies that share a watch.
func (b *Books) Members(w *Watch, most int) []string {
	return slices.Compact(slices.Sorted(slices.Values(b.members(w.Owner, w.Subject, most))))
}

func (b *Books) members(owner string, subject [16]byte, most int) (ids []string) {
	for _, member := range b.page(memberSection.key(watchName(owner, subject)), "", most) {
		_, id := cutMember(member.Key)
		ids = append(ids, id)
	}
	return ids
}

// storeWatched stores a contract that is new or has changed, and has it checked on its schedule, if it asks for one.
// Each schedule must have the class under which it is a member, if it is one.
func (b *Books) storeWatched(policy *Contract) {
	all := policy.asWatched()
	members := make([]*member, len(all))
	for i, c := range all {
		members[i] = b.member(c)
		if members[i] != nil {
			b.host.Shelf.Delete(c.memberKey())
		}
		c.Watch.Class = c.class()
	}
	b.store(policy)
	for i, c := range all {
		b.rejoin(c, members[i])
	}
}

// rejoin takes what its watch knew of a policy that has been stored, or nil.
func (b *Books) rejoin(c watched, m *member) {
	isOnSchedule := b.isOnSchedule(c)
	switch {
	case m != nil:
		if isOnSchedule {
			b.setPace(c, m, c.Watch.Every)
			m.Leaves = 0
		}
		m.Plain = false
		b.planReview(c, m, b.Now.Unix)
		b.put(c.memberKey(), m)
	case isOnSchedule || c.isOlder():
		b.enter(c, &member{Every: c.Watch.Every})
	}
}

// enter makes a policy a member of its watch.
func (b *Books) enter(c watched, m *member) {
	w := b.watchOf(c)
	if w == nil {
		w = &watch{Owner: c.Owner, Subject: c.Watch.Subject}
	}
	b.recount(w, m.Every, +1)
	m.Held = b.Now.Unix - 1
	if w.HasFinding || b.hasMoments(c) { // Its cover may reach back to a finding.
		b.planReview(c, m, b.Now.Unix)
	}
	b.put(c.memberKey(), m)
}

// leave returns what its watch knew of a policy, or nil if it was no member.
func (b *Books) leave(c watched) *member {
	m := b.member(c)
	if m != nil {
		b.host.Shelf.Delete(c.memberKey())
		b.recount(b.watchOf(c), m.Every, -1)
	}
	return m
}

// reschedule follows a policy to new schedules. It stays a member where one has the same subject, and is for the same edition or for the newest again.
func (b *Books) reschedule(before, c *Contract) {
	b.keepReport(before)
	all := c.asWatched()
	for _, was := range before.asWatched() {
		heir := slices.IndexFunc(all, func(is watched) bool {
			hasEnded := !was.isOlder() && is.Watch.Edition == len(before.Moves)+1
			return is.Watch.Subject == was.Watch.Subject && (is.Watch.Edition == was.Watch.Edition || hasEnded)
		})
		if heir < 0 {
			b.leave(was)
		} else {
			all[heir].Watch.Class = was.Watch.Class
		}
	}
}

// setPace leaves it to its caller to store the member.
func (b *Books) setPace(c watched, m *member, every time.Duration) {
	if m.Every != every {
		w := b.watchOf(c)
		b.recount(w, every, +1)
		b.recount(w, m.Every, -1)
		m.Every = every
	}
}

// reconsider has a policy held against its watches' findings in one of the next blocks.
func (b *Books) reconsider(policy *Contract) {
	b.reconsiderWhere(policy, func(*member) bool { return true })
}

func (m *member) mayBeDueMore() bool { return !m.Plain }

func (b *Books) reconsiderWhere(policy *Contract, isWanted func(*member) bool) {
	for _, c := range policy.asWatched() {
		if m := b.member(c); m != nil && isWanted(m) {
			b.planReview(c, m, b.Now.Unix)
			b.put(c.memberKey(), m)
		}
	}
}

// planReview has a policy held against the finding at some time, unless it will be before then. Its caller stores the member.
func (b *Books) planReview(c watched, m *member, at int64) {
	at = max(at, b.Now.Unix+1)
	if m.Review == 0 || at < m.Review {
		m.Review = at
		b.schedule(at, reviewChore, c.Owner+"\x00"+c.ID)
	}
}

// An ending is how a question ended.
type ending int

const (
	answered ending = iota
	undecided
	faulted
)

// Undetermined takes the news that a question has ended with no answer.
func (b *Books) Undetermined(ask *Ask, byFault bool) {
	if byFault {
		b.claimEnded(ask, faulted)
	} else {
		b.claimEnded(ask, undecided)
	}
}

// claimant returns the member whose latest claim a question is, or nil.
func (b *Books) claimant(ask *Ask) (watched, *member) {
	if ask.App != Watcher {
		return watched{}, nil
	}
	for _, c := range b.Peek(ask.Contract).asWatched() {
		if m := b.member(c); m != nil && m.Question == ask.ID {
			return c, m
		}
	}
	return watched{}, nil
}

// claimEnded leaves it to the policy's ledger to say what it has had.
func (b *Books) claimEnded(ask *Ask, how ending) {
	if c, m := b.claimant(ask); m != nil {
		b.endClaim(c, m, how)
	}
}

func (b *Books) endClaim(c watched, m *member, how ending) {
	m.Plain = false
	m.rest(how, b.Now.Unix, c.Watch.Every)
	b.planReview(c, m, b.Now.Unix)
	b.put(c.memberKey(), m)
}

// fulfil ends a plain claim that has been awarded all that it was opened for, which leaves nothing to review. It reports whether this was one.
func (b *Books) fulfil(ask *Ask, began contract.Span, award int64) bool {
	c, m := b.claimant(ask)
	if m == nil || !m.Plain || award < m.Award || !m.isFor(ask.Case.Template().IncidentOf(contract.Ruled{Began: began}), began) {
		return false
	}
	m.rest(answered, b.Now.Unix, c.Watch.Every)
	b.put(c.memberKey(), m)
	return true
}

// isFor reports whether an incident is the one that the member's claim was opened for, and is dated as well.
func (m *member) isFor(in contract.Incident, began contract.Span) bool {
	return in.Began == 0 || m.Began.Holds(began, in.Tolerance)
}

// rest follows the end of a claim, whose hearing may have found less than the watch did. Then another is opened, but only once a sure
// count has found the same again. So that a close call is not heard until luck pays it, the watch rests first, four times
// as long after each miss. A fault is no miss, and a first answer that differs may be a passing mistake, so those need no rest.
func (m *member) rest(how ending, now int64, every time.Duration) {
	e := m.effort(m.IsBehind)
	m.Question, e.Rested = record.QuestionID{}, now
	if how == undecided {
		e.Misses = max(e.Misses, 1)
	}
	if how != faulted && !(m.IsBehind && m.Round.HasMore) {
		e.Rested += every.Milliseconds() * (1<<(2*e.Misses) - 1)
		e.Misses = min(e.Misses+1, mostMisses)
	}
}
