package accounts

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

const (
	// So many members are read from the shelf at a time, and so many are appraised in one job.
	membersAtOnce, membersInAJob = 192, 32
	// justOpened is for how long after a claim another pass is taken to be for a correction.
	justOpened = 2 * time.Minute
	// afterEveryID sorts after any policy's.
	afterEveryID = "\xff"
)

// progress is how far a watch has got in holding its policies against its finding.
type progress struct {
	_      struct{} `cbor:",toarray"`
	Since  int64    // when this pass began; 0 if none is under way
	Cursor []byte   // the last member that it has dealt with
	Again  bool     // another pass is to follow this one
	Opened uint64   // claims, in all,
	Latest int64    // and when the last was
}

// A pass is one turn at holding a watch's policies against its finding.
type pass struct {
	*shift
	watch   *watch
	subject *subject
	finding *finding
	recheck int64         // when the finding is first wanted again, or never
	price   time.Duration // of the last policy that it read

	// The last prospect that was plain, and the class for all of which it holds.
	class class
	plain prospect

	pattern atomic.Pointer[contract.Draft] // that has the subject worked out
}

func (b *Books) beginPass(s *shift, w *watch) *pass {
	p := &pass{shift: s, watch: w, subject: b.subject(w.Subject), finding: b.findingOf(w.Owner, w.Subject), recheck: never}
	s.work += p.subject.work()
	return p
}

func (b *Books) endPass(p *pass) {
	b.keepWatch(p.watch)
	if own := p.subject.sharer(p.watch.Owner); p.recheck < cmp.Or(own.Recheck, never) {
		own.Recheck = p.recheck
		b.keepSubject(p.subject)
	}
}

// startPass lets a pass that is under way finish first, or the end of a large book might never be reached.
func (b *Books) startPass(w *watch) {
	if w.Claims.Since != 0 {
		w.Claims.Again = w.Claims.Cursor != nil
		return
	}
	w.Claims.Since, w.Claims.Again = b.Now.Unix, false
	what := claimChore
	if b.Now.Unix < w.Claims.Latest+justOpened.Milliseconds() {
		what = repeatChore
	}
	b.schedule(b.Now.Unix, what, w.name())
}

// openClaims goes on with a pass. Each claim is then a question like any other.
func (b *Books) openClaims(s *shift, e entry) {
	w := b.watch(e.name)
	if w == nil || w.Claims.Since == 0 {
		return
	}
	p := b.beginPass(s, w)
	defer b.endPass(p)
	for more := true; more; {
		members := b.page(memberSection.key(e.name), string(w.Claims.Cursor), membersAtOnce)
		more = len(members) == membersAtOnce
		var ready []appraisal
		for i, member := range members {
			if len(ready) == 0 {
				ready = b.appraiseAhead(p, members[i:])
			}
			if b.passOver(p, member, &ready[0]) != nil {
				b.putOff(s, e.what, e.name)
				return
			}
			ready = ready[1:]
			if isLast := !more && i == len(members)-1; s.over() && !isLast {
				b.schedule(b.Now.Unix, e.what, e.name)
				return
			}
		}
	}
	w.Claims.Since, w.Claims.Cursor = 0, nil
	if w.Claims.Again {
		b.startPass(w)
	}
}

// passOver deals with one member, and moves the cursor on. It reads its policy only if what is known of its class does not settle the matter.
func (b *Books) passOver(p *pass, r row, a *appraisal) *Refusal {
	p.work += lookupWork
	class, _ := cutMember(r.Key)
	if class == p.class && p.plain.award == 0 {
		return nil
	}
	if m := shelving.Decode[member](r.Value); class != p.class || !m.hasClaimed(p.plain) {
		began, before := p.work, *m
		if a.policy.Contract == nil {
			a.policy, a.bytes = b.loadMember(r)
		}
		p.noteFetch(a.bytes)
		refusal := b.claimOn(p, a, m)
		if *m != before {
			b.put(a.policy.memberKey(), m)
		}
		if refusal != nil {
			return refusal
		}
		p.price = p.work - began
	}
	p.watch.Claims.Cursor = r.Key
	if class == p.class && p.plain.award == 0 {
		p.watch.Claims.Cursor = append(class[:], afterEveryID...)
	}
	return nil
}

func (b *Books) loadMember(member row) (_ watched, bytes int) {
	class, id := cutMember(member.Key)
	c, bytes := b.load(id)
	return c.asMember(class), bytes
}

// An appraisal is what has been worked out ahead for one member. Any part may be missing. It changes only how long a pass takes.
type appraisal struct {
	policy watched
	bytes  int
	found  *prospect
	draft  *contract.Draft // of its claim

	isDue bool // as [Books.claimOn] has found
}

// appraiseAhead returns one for each of the first members, about as many as the turn has time for. They are worked out side by
// side: first those that begin a class, and then the others, if what was found for their class leaves them in question.
func (b *Books) appraiseAhead(p *pass, members []row) []appraisal {
	if p.price == 0 {
		return make([]appraisal, 1)
	}
	ready := make([]appraisal, min(1+int((p.until-p.work)/p.price), len(members)))
	var firsts, others []int
	for i, last := 0, p.class; i < len(ready); i, last = i+1, class(members[i].Key) {
		if class(members[i].Key) != last {
			firsts = append(firsts, i)
		}
	}
	b.sideBySide(firsts, func(i int) { ready[i] = b.appraise(p, members[i], true) })
	known := &p.plain
	for i := range ready {
		switch {
		case len(firsts) > 0 && firsts[0] == i:
			known, firsts = cmp.Or(ready[i].found, new(prospect)), firsts[1:]
		case known.plain && known.award == 0:
		case !shelving.Decode[member](members[i].Value).hasClaimed(*known):
			others = append(others, i)
		}
	}
	b.sideBySide(others, func(i int) { ready[i] = b.appraise(p, members[i], false) })
	return ready
}

func (b *Books) sideBySide(members []int, do func(i int)) {
	b.host.Spread((len(members)+membersInAJob-1)/membersInAJob, func(job int) {
		for _, i := range members[job*membersInAJob : min((job+1)*membersInAJob, len(members))] {
			do(i)
		}
	})
}

// appraise only reads the books. Nobody has been charged for it yet, so it leaves a large policy alone.
func (b *Books) appraise(p *pass, r row, isFirstOfClass bool) (a appraisal) {
	a.policy, a.bytes = b.loadMember(r)
	if a.bytes > maxRecentBytes {
		return a
	}
	if isFirstOfClass {
		asOf := b.dateOfClaim(a.policy, shelving.Decode[member](r.Value), p.finding)
		a.found = new(b.worth(a.policy, p.finding, asOf, b.draftFor(p, a.policy)))
	}
	if a.found == nil || a.found.due {
		a.draft = b.draftFor(p, a.policy)
	}
	return a
}

// draftFor returns nil for a policy that has been changed. The others joined their watch by their present terms, and so all have one subject.
func (b *Books) draftFor(p *pass, c watched) *contract.Draft {
	if !c.isAsMade() || c.stand(b.Template(c.Template), 1) != nil {
		return nil
	}
	now := time.UnixMilli(b.Now.Unix)
	if p.pattern.Load() == nil {
		p.pattern.Store(c.termsCache.cover.Draft(c.Watch.Args, now))
	}
	return c.termsCache.cover.DraftLike(p.pattern.Load(), c.Watch.Args, now)
}
