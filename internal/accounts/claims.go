package accounts

import (
	"cmp"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A watch has one rule for claims: if its finding would bring a policy anything, and no claim for as much is
// open, it opens one. A policy is held against that rule whenever the outcome may have changed:
// in a pass over them all when there is a finding, and by itself when it joins, is changed or
// has something settled, and when time alone may tell. What the finding may hide counts too: see [contract.Case.Behind].

const (
	// membersAtOnce is how many are read from the shelf at a time.
	membersAtOnce = 128
	// retryAfter is how long work waits when its application has no room.
	retryAfter = time.Second
	// passYield keeps an application's claims from shutting out its checks, and the questions that it asks itself.
	passYield Yield = 50
	// afterEveryID sorts after any policy's.
	afterEveryID = "\xff"
)

// progress is how far a watch has got in holding its policies against its finding.
type progress struct {
	_      struct{} `cbor:",toarray"`
	Since  int64    // when this pass began; 0 if none is under way
	Cursor []byte   // the last member that it has dealt with
	Again  bool     // another pass is to follow this one
	Opened uint64   // claims, in all
}

// A pass is one turn at holding a watch's policies against its finding.
type pass struct {
	*shift
	watch   *watch
	subject *subject
	recheck int64 // when the finding is first wanted again, or never

	// The last prospect that was plain, and the class for all of which it holds.
	class class
	plain prospect
}

func (b *Books) beginPass(s *shift, w *watch) *pass {
	p := &pass{shift: s, watch: w, subject: b.subject(w.Subject), recheck: never}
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
	w.Claims = progress{Since: b.Now.Unix, Opened: w.Claims.Opened}
	b.schedule(b.Now.Unix, claimChore, w.name())
}

// openClaims goes on with a pass. Each claim is then a question like any other.
func (b *Books) openClaims(s *shift, name string) {
	w := b.watch(name)
	if w == nil || w.Claims.Since == 0 {
		return
	}
	p := b.beginPass(s, w)
	defer b.endPass(p)
	for more := true; more; {
		members := b.page(memberSection.key(name), string(w.Claims.Cursor), membersAtOnce)
		more = len(members) == membersAtOnce
		for i, member := range members {
			if b.passOver(p, member) != nil {
				b.putOff(s, claimChore, name)
				return
			}
			if isLast := !more && i == len(members)-1; s.over() && !isLast {
				b.schedule(b.Now.Unix, claimChore, name)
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
func (b *Books) passOver(p *pass, r row) *Refusal {
	p.work += lookupWork
	class, id := cutMember(r.Key)
	if class == p.class && p.plain.award == 0 {
		return nil
	}
	if m := shelving.Decode[member](r.Value); class != p.class || !m.hasClaimed(p.plain) {
		c, before := b.fetch(p.shift, id), *m
		refusal := b.claimOn(p, c, m)
		if *m != before {
			b.put(c.memberKey(), m)
		}
		if refusal != nil {
			return refusal
		}
	}
	p.watch.Claims.Cursor = r.Key
	if class == p.class && p.plain.award == 0 {
		p.watch.Claims.Cursor = append(class[:], afterEveryID...)
	}
	return nil
}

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
	if b.claimOn(p, c, m) != nil {
		b.startPass(p.watch)
	}
	b.put(c.memberKey(), m)
	b.endPass(p)
}

// claimOn holds a policy against the finding, and opens a claim if one is due. A refusal means that there is no room yet.
// Its caller stores the member.
func (b *Books) claimOn(p *pass, c *Contract, m *member) *Refusal {
	if p.subject.Finding.Answer == nil {
		return nil
	}
	if b.Held(c.ID) {
		b.planReview(c, m, p.subject.slot(m.Every, b.Now.Unix)+m.Every.Milliseconds())
		return nil
	}
	template, owner := b.Template(c.Template), b.Accounts[c.Owner]
	if asking.less(passYield).exhausted(owner.Asking, b.Now.Clock) {
		return rationed
	}
	ask := &Ask{
		Submission: record.Submission{App: Watcher, Key: c.ID + "/" + strconv.FormatUint(b.Now.Height, 10), Args: c.Watch.Args},
		Unix:       b.Now.Unix, Version: len(c.History), Edition: c.Newest(), Sure: true,
	}
	found := b.worth(c.Under(ask.Edition), template, ask, &p.subject.Finding)
	work := policyWork + template.parsed.Work.Question + found.work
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
	ask.MayShare = found.due
	if !found.due {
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
	p.watch.Claims.Opened++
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
	case m.Unasked > 0:
	case p.subject.Finding.At <= m.Rested:
		p.recheck = min(p.recheck, m.Rested)
		return m, false
	}
	if found.due {
		m.Award, m.Unasked = found.award, 0
	} else { // The award stays, or a finding that wavers would seem new each time, and never rest.
		m.Unasked = min(cmp.Or(m.Unasked, len(found.behind)), len(found.behind)) - 1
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
	changes  time.Time     // when that may be otherwise; zero if never
	work     time.Duration // that it took to rule on the votes, and to look behind

	// In a plain prospect, the award for the incident is all that can be due, whatever the policy's state and events, and for good.
	plain bool
}

// worth tries a claim on a policy, and changes nothing that is stored of it. Nothing is due if its contract fails.
func (b *Books) worth(c *Contract, template *Template, ask *Ask, f *finding) (p prospect) {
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
	ruling := b.Rule(c.ID, asCase, found)
	p.incident, p.award, p.work, p.changes = template.parsed.IncidentOf(found), ruling.Award, work, asCase.NextChange(answer)
	p.plain = found.Earlier == nil && len(c.History) == 1 && p.changes.IsZero() && !p.incident.Sole && !template.parsed.Spans()
	if p.plain && p.award == 0 {
		return p
	}
	earlier := b.eventOf(c.ID, p.incident, ruling.Terms)
	if p.incident.Sole && earlier.Award > 0 {
		return prospect{work: work}
	}
	p.due = earlier.owes(p.incident, ruling.Award) > 0
	if p.incident.Sole && !p.due {
		p.due = new(c.copy()).changesState(asCase, ruling, asCase.Resolve(found.Shown))
	}
	if !p.due {
		p.behind, work = asCase.Behind(answer, max(ruling.Award, earlier.Award))
		p.work += work
	}
	return p
}
