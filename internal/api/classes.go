package api

import (
	"iter"
	"math"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// The store adds results up by class, and the kernel does so for the questions on its shelf. This file says whether
// a list wants none of a class, all of it, or some. Only in the last case must anybody read the questions to find out.

// A class is what those two have in common. A single question has one too.
type class struct {
	owner, asker, template, cause        string // the asker may be [sums.Holders]
	status                               client.Status
	outcome                              client.Outcome // so far
	inconclusive, paid, disputed, parked bool
}

func classOf(q *client.Question) class {
	c := class{
		owner: q.Owner, asker: q.App, template: q.Template, cause: q.Cause, status: q.Status, outcome: q.Outcome,
		inconclusive: client.IsInconclusive(q.Answer), paid: q.Paid > 0, disputed: q.Disputed, parked: q.Parked != nil,
	}
	if q.Status == client.Accepted {
		c.outcome = client.OutcomeOf(q.Answer, q.Award, q.Paid, q.Note)
	}
	return c
}

func endedClass(of *sums.Class) class {
	c := class{
		owner: of.Owner, asker: of.Asker, template: of.Template, cause: of.Cause, status: client.Undetermined, outcome: of.Outcome,
		inconclusive: of.Inconclusive, paid: of.Paid,
	}
	if of.Final {
		c.status = client.Final
	}
	return c
}

func openClass(of *kernel.Class) class {
	c := class{owner: of.Owner, asker: of.Asker, template: of.Template, status: client.Pending, inconclusive: of.Inconclusive, disputed: of.Disputed, parked: of.Parked}
	if of.Asker == "" {
		c.asker = sums.Holders
	}
	var award int64 // Nothing has been paid, so its size does not matter.
	if of.Awarded {
		award = 1
	}
	if of.Accepted {
		c.status, c.outcome = client.Accepted, client.OutcomeOf([]byte("{}"), award, 0, of.Note)
	}
	if of.Inconclusive {
		c.outcome = client.OutcomeUnresolved
	}
	return c
}

// fewContracts is the most that a list takes one by one, if its reader can see no others.
const fewContracts = 1000

// A reach is what the books say of where a list's questions can be.
type reach struct {
	sharing        map[string]bool // the owners that let the reader see some of their contracts
	templatesMoved bool            // see [accounts.Books.HasChangedTemplates]
	quarantined    map[string]bool // the owners of contracts in quarantine, whose questions are parked whatever their class
	contractsOwner string          // if the list is of one contract
	contracts      []string        // all that the list can be on,
	isFew          bool            // if they are known
}

func (l *listing) findReach(h *hall.Hall) {
	books, who := h.Books(), l.who
	r := reach{sharing: who.sharers(h), quarantined: map[string]bool{}}
	for _, id := range books.Quarantined() {
		if c := books.Peek(id); c != nil {
			r.quarantined[c.Owner] = true
		}
	}
	holder, limit := record.HolderKey(who.app), who.key.Limit
	r.templatesMoved = limit != nil && books.HasChangedTemplates(who.app)
	switch {
	case l.contract != "":
		r.contracts, r.isFew = []string{l.contract}, true
		if c := books.Peek(l.contract); c != nil {
			r.contractsOwner = c.Owner
		}
	case holder != nil && who.narrow:
		r.contracts, r.isFew = fewWithPrefix(idsOf(books.HeldBy(holder, "")), "")
	case limit != nil && limit.Prefix != "":
		r.contracts, r.isFew = fewWithPrefix(books.OwnedBy(who.app, limit.Prefix), limit.Prefix)
	}
	l.reach = r
}

func fewWithPrefix(ids iter.Seq[string], prefix string) (few []string, isAll bool) {
	for id := range ids {
		if !strings.HasPrefix(id, prefix) {
			break
		} else if len(few) == fewContracts {
			return nil, false
		}
		few = append(few, id)
	}
	return few, true
}

// sharers returns the other owners whose contracts may belong in the reader's lists, but for those that a holder holds.
func (r *reader) sharers(h *hall.Hall) map[string]bool {
	owners := map[string]bool{}
	add := func(reader string) {
		for owner := range h.Books().SharingWith(reader) {
			owners[owner] = true
		}
	}
	if r.key.Limit == nil && !r.narrow {
		add(accounts.Everyone)
	}
	if r.key.Limit == nil && r.app != "" && (!r.narrow || r.named) {
		add(r.app)
		add(accounts.Crowd)
	}
	return owners
}

// visible is [reader.sees] for a class.
func (l *listing) visible(owner, asker, template string) sums.Match {
	who, limit := l.who, l.who.key.Limit
	switch {
	case who.owns(owner, asker):
		return sums.All
	case limit == nil:
		mayHold := record.IsHolder(who.app) && (!who.narrow || who.named || asker == sums.Holders)
		return someIf(mayHold || l.sharing[owner])
	case owner != who.app:
		return sums.None
	case l.templatesMoved:
		return sums.Some
	case !limit.Admits(limit.Prefix, template):
		return someIf(template == record.OneOffTemplate)
	case limit.Prefix != "" || template == record.OneOffTemplate:
		return sums.Some
	}
	return sums.All
}

func someIf(may bool) sums.Match {
	if may {
		return sums.Some
	}
	return sums.None
}

func (l *listing) match(c class) sums.Match {
	match := min(l.picks(c), l.visible(c.owner, c.asker, c.template))
	if l.contract != "" {
		return min(match, someIf(matches(l.contractsOwner, c.owner)))
	} else if l.Key != "" || l.ToRetry || l.ToRule {
		return min(match, sums.Some)
	}
	return match
}

func (l *listing) matchEnded(c *sums.Class) sums.Match {
	if c.Mixed {
		return someIf(matches(l.Owner, c.Owner))
	}
	return l.match(endedClass(c))
}

func (l *listing) matchEndedSum(s *sums.Sum) sums.Match {
	return min(spanWithin(s.Asked, l.AskedAfter, l.AskedBefore), spanWithin(s.Ended, l.EndedAfter, l.EndedBefore))
}

// matchOpen is for some questions of a class, at a moment.
func (l *listing) matchOpen(of *kernel.Class, s *kernel.Sum, now certificate.Moment) sums.Match {
	c, most := openClass(of), spanWithin(sums.Span{First: s.FirstAsked, Last: s.LastAsked}, l.AskedAfter, l.AskedBefore)
	if l.quarantined[c.owner] && !c.parked {
		c.parked, most = true, min(most, sums.Some)
	}
	for _, before := range []time.Time{l.AppealableBefore, l.WindowEndsBefore} {
		if before.IsZero() {
			continue
		}
		most = min(most, someIf(s.Closes < math.MaxInt64 && now.Unix+(s.Closes-now.Clock).Milliseconds() <= before.UnixMilli()))
	}
	return min(most, l.match(c))
}
