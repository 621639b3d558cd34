package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A watch claims the deadline's answer only if no report has settled the matter otherwise. A finding belongs to a subject, and
// many policies share it. But a policy can leave the subject, and an appeal binds only its own policy. So each keeps its own note.

// A report is the latest that a policy's watches have found, if its template has a deadline. It lives
// on the shelf from when the policy's schedule changes, or an appeal refutes it, and gives way to any later one.
type report struct {
	_       struct{} `cbor:",toarray"`
	Answer  []byte   // as JSON
	Subject [16]byte
	Args    []byte
	Moves   int   // before the edition under which it was found
	Refuted int64 // when an appeal overturned it, or 0
}

func (f *finding) isReport() bool { return f.Answer != nil && (!f.Lapsed || len(f.Votes) > 0) }

// latestReport returns a policy's, or nil.
func (b *Books) latestReport(c *Contract) *report {
	kept := shelving.Decode[report](b.host.Shelf.Get(reportSection.key(c.ID)))
	if c.Watch == nil {
		return kept
	}
	f := b.findingOf(c.Owner, c.Watch.Subject)
	if !f.isReport() || kept != nil && kept.Subject == c.Watch.Subject && kept.Refuted > f.Reported {
		return kept
	}
	return &report{Answer: f.Answer, Subject: c.Watch.Subject, Args: c.Watch.Args, Moves: len(c.Moves)}
}

// keepReport takes a policy that may be about to leave its watch.
func (b *Books) keepReport(c *Contract) {
	if c.Watch == nil || !b.Template(c.Template).parsed.HasDeadline() {
		return
	}
	if r := b.latestReport(c); r != nil {
		b.put(reportSection.key(c.ID), r)
	}
}

// Overturned takes the answer that an appeal has brought, and those that sure counts had given the question before. All are JSON.
func (b *Books) Overturned(ask *Ask, answer []byte, earlier [][]byte) {
	if record.IsOneOff(ask.Contract) {
		return
	}
	c := b.Peek(ask.Contract)
	r := b.latestReport(c)
	if r == nil || !b.Template(c.Template).parsed.HasDeadline() {
		return
	}
	args, _ := ask.judged()
	found, asked := b.caseAtDeadline(c, r.Moves, r.Args), b.caseAtDeadline(c, ask.Edition.Moves, args)
	if found == nil || asked == nil || !asked.FindsAs(found) {
		return
	}
	isTheReport := func(doc []byte) bool {
		reported, _ := found.Template().ParseResult(r.Answer) // A watch wrote it.
		other, err := found.Template().ParseResult(doc)
		return err == nil && found.Alike(reported, other)
	}
	switch {
	case isTheReport(answer):
		r.Refuted = 0
	case slices.ContainsFunc(earlier, isTheReport):
		r.Refuted = b.Now.Unix
		b.recheck(c.Owner, r.Subject)
	default:
		return
	}
	b.put(reportSection.key(c.ID), r)
	b.reconsider(c)
}

// recheck has the next answer on a subject heard surely, though it may only repeat the finding.
func (b *Books) recheck(owner string, key [16]byte) {
	u := b.subject(key)
	if own := u.sharer(owner); own != nil {
		own.Recheck = b.Now.Unix
		b.keepSubject(u)
	}
}

// caseAtDeadline returns a question under one edition's latest terms, whatever its cover, once silence is an answer. It is nil if those fail.
func (b *Books) caseAtDeadline(c *Contract, moves int, args []byte) *contract.Case {
	under := c.Under(c.Edition(moves))
	terms, err := b.Template(under.Template).parsed.Rebind(under.Params(len(c.History) - 1))
	if err != nil {
		return nil
	}
	cover := contract.Cover{{Terms: terms}}
	asCase, err := cover.Ask(args, time.UnixMilli(b.Now.Unix))
	if err == nil && !asCase.PastDeadline() {
		asCase, _ = cover.Ask(args, asCase.Deadline()) // It has just taken them.
	}
	return asCase
}

// worthOfSilence is [Books.worth] for a finding that has lapsed.
func (b *Books) worthOfSilence(c watched, f finding, asOf int64) (p prospect) {
	r := b.latestReport(c.Contract)
	isOwn := r != nil && r.Subject == c.Watch.Subject
	f.isRefuted = isOwn && r.Refuted != 0
	if r == nil || r.Refuted != 0 || isOwn && f.isReport() || !b.barsSilence(c, r) {
		p = b.worthUnder(c.under(), &f, &Ask{Submission: record.Submission{Args: c.Watch.Args}, AsOf: asOf})
	}
	p.plain, p.work = false, p.work+2*shelfWork
	if r != nil {
		p.work += 2 * b.Template(c.Template).parsed.Work.Policy
	}
	return p
}

// barsSilence reports whether what an earlier watch found still tells against the deadline's answer. It does
// unless the policy now asks about something else, or has replaced the sources or the question for all incidents.
func (b *Books) barsSilence(c watched, r *report) bool {
	was, is := b.caseAtDeadline(c.Contract, r.Moves, r.Args), b.caseAtDeadline(c.Contract, len(c.Moves), c.Watch.Args)
	if was == nil || is == nil || is.IsAboutAnother(was) || c.Withdrawn(c.Edition(r.Moves)) && !is.FindsAs(was) {
		return false
	}
	answer, err := was.Template().ParseResult(r.Answer)
	return err == nil && contradictsSilence(was, answer)
}

// contradictsSilence reports whether an answer settles a question, and otherwise than silence would.
func contradictsSilence(asCase *contract.Case, answer contract.Answer) bool {
	differs, _ := asCase.Differs(answer, asCase.Resolve(contract.NothingReported))
	return differs != "" && asCase.Resolve(answer) != contract.TooEarly
}
