package accounts

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

const (
	// policiesAtOnce is how many policies are read from the shelf at a time.
	policiesAtOnce = 1000
	// retryAfter is how long work waits when its application has no room.
	retryAfter = time.Second
)

// progress is how far a watch has got in holding its policies against its finding.
type progress struct {
	Since  int64  // when this pass began; 0 if none is under way
	Cursor string // the last policy that it has dealt with
	Again  bool   // another pass is wanted, since a policy has joined or was passed over
	Opened uint64 // claims, in all
}

// A claim is the last one that a watch opened on a policy. An award reaches the
// policy's events only when it is final, and a window may be days long.
type claim struct {
	_            struct{}          `cbor:",toarray"`
	Found        int64             // when the finding that it is for was
	Question     record.QuestionID // zero once it has ended
	Began, Award int64             // the same
}

func (b *Books) startClaims(w *Watch) {
	if w.Claims.Since == 0 {
		b.schedule(b.Now.Unix, claimChore, w.name())
	}
	w.Claims = progress{Since: b.Now.Unix, Opened: w.Claims.Opened}
}

// openClaims opens a claim on each policy that the finding would pay more than it has
// had. Those of one block share a hearing. Each is then a question like any other.
func (b *Books) openClaims(s *shift, name string) {
	w := b.watch(name)
	if w == nil || w.Claims.Since == 0 {
		return
	}
	defer b.keepWatch(w)
	members := b.page(memberSection.key(name), w.Claims.Cursor, policiesAtOnce)
	s.work += time.Duration(len(members)) * lookupWork
	for _, member := range members {
		if s.over() {
			b.schedule(b.Now.Unix, claimChore, name)
			return
		}
		id := string(member.Key)
		s.work += lookupWork
		if b.Held(id) {
			w.Claims.Again = true
		} else if b.claimOn(s, w, b.fetch(s, id), shelving.Decode[claim](member.Value)) != nil {
			b.schedule(b.Now.Unix+retryAfter.Milliseconds(), claimChore, name)
			return
		}
		w.Claims.Cursor = id
	}
	if len(members) == policiesAtOnce {
		b.schedule(b.Now.Unix, claimChore, name)
		return
	}
	w.Claims.Since, w.Claims.Cursor = 0, ""
}

// claimOn opens a policy's claim, if one is due. A refusal means that there is no room yet.
func (b *Books) claimOn(s *shift, w *Watch, c *Contract, last *claim) *Refusal {
	if last.Found == w.Found {
		return nil
	}
	template, owner := b.Template(c.Template), b.Accounts[c.Owner]
	if asking.exhausted(owner.Asking, b.Now.Clock) {
		return rationed
	}
	work := policyWork + template.parsed.Work.Question
	s.work, owner.Asking = s.work+work, asking.charge(owner.Asking, b.Now.Clock, work)

	ask := &Ask{
		Submission: record.Submission{App: Watcher, Key: fmt.Sprintf("%s/%d", c.ID, b.Now.Height), Args: c.Watch.Args},
		Unix:       b.Now.Unix, Version: len(c.History), Sure: true,
	}
	incident, award, closes := c.worth(template, ask, w.Finding)
	likeOpenClaim := max(incident.Began-last.Began, last.Began-incident.Began) <= incident.Within
	earlier := b.eventOf(c.ID, incident)
	if earlier.owes(incident, award) == 0 && !closes || last.Question != (record.QuestionID{}) && likeOpenClaim && award <= last.Award {
		return nil
	}
	if refusal := b.open(s, c, ask); refusal != nil {
		return refusal
	}
	b.put(c.memberKey(), claim{Found: w.Found, Question: ask.ID, Began: incident.Began, Award: award})
	w.Claims.Opened++
	return nil
}

// worth returns what a finding would be awarded on a policy: nothing if its contract fails.
// It also says whether a finding that is awarded nothing would close a market.
func (c *Contract) worth(template *Template, ask *Ask, finding []byte) (incident contract.Incident, award int64, closes bool) {
	asCase, _, err := c.caseOf(template, ask)
	if err != nil {
		return incident, 0, false
	}
	answer, err := template.parsed.ParseResult(finding)
	if err != nil {
		return incident, 0, false
	}
	ruling, err := asCase.Rule(answer)
	if err != nil {
		return incident, 0, false
	}
	incident, _ = asCase.Incident(answer)
	if incident.Sole && ruling.Award == 0 {
		state, _, err := asCase.Settle(c.State(ruling.Terms), answer, 0)
		closes = err == nil && !bytes.Equal(state, c.State(ruling.Terms))
	}
	return incident, ruling.Award, closes
}

// Undetermined takes the news that a question has ended with no answer. If it was a
// watch's claim and a fault ended it, the watch opens another, since nobody else would.
func (b *Books) Undetermined(ask *Ask, byFault bool) { b.claimEnded(ask, byFault) }

// claimEnded leaves it to the policy's events to say what it has had. The claim's own
// hearing may have found less than the watch did, and a later finding deserves another.
func (b *Books) claimEnded(ask *Ask, retry bool) {
	if ask.App != Watcher {
		return
	}
	c := b.Contract(ask.Contract)
	w := b.WatchOf(c)
	if w == nil {
		return
	}
	last := shelving.Decode[claim](b.host.Shelf.Get(c.memberKey()))
	if last.Question != ask.ID {
		return
	}
	if retry {
		last.Found = 0
	}
	b.put(c.memberKey(), claim{Found: last.Found})
	if last.Found != w.Found {
		w.Claims.Again = true
		b.keepWatch(w)
	}
}
