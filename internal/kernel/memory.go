package kernel

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A policy's memory keeps a correction from being forgotten with its question, or hidden by a short 404. It holds only
// addresses, which later seats fetch afresh, so it can freeze no answer. A check serves many policies, and has none.
const (
	pagesTable    = "kn" // contract → the marks of the named pages that were there, the newest first
	recalledTable = "km" // contract → articles, as [trimmed] leaves them
)

const (
	markBytes = len(contract.PageMark{})
	mostPages = 2 * record.MaxSources
)

func (q *Question) keyIn(table string) []byte {
	return q.appendKey(make([]byte, 0, len(table)+len(q.state.Record.Contract)), table)
}

func (q *Question) appendKey(to []byte, table string) []byte {
	return append(append(to, table...), q.state.Record.Contract...)
}

func (k *View) recalledBy(q *Question) []Recalled {
	if all := shelving.Decode[[]Recalled](k.host.Shelf.Get(q.keyIn(recalledTable))); all != nil {
		return *all
	}
	return nil
}

// pagesOf returns the row of a question's contract in the [pagesTable]. The question must be in memory.
func (k *Kernel) pagesOf(q *Question) []byte {
	f := q.folder
	if !f.hasPages {
		k.sought = q.appendKey(k.sought[:0], pagesTable)
		f.pages, f.hasPages = k.host.Shelf.Get(k.sought), true
	}
	return f.pages
}

// sourcesOf returns those of a subject's sources that are among some marks.
func sourcesOf(subject *contract.MarkedSubject, marks []byte) (sources record.Sources) {
	owned := subject.Marks[:]
	for len(marks) > 0 && len(owned) > 0 && owned[len(owned)-1] == (contract.PageMark{}) { // Most subjects have only a few.
		owned = owned[:len(owned)-1]
	}
	for mark := range slices.Chunk(marks, markBytes) {
		for source, own := range owned {
			if own == contract.PageMark(mark) {
				sources |= 1 << source
			}
		}
	}
	return sources
}

// recall gives a question what its policy knows of its pages and its articles.
func (k *Kernel) recall(q *Question, subject *contract.MarkedSubject) {
	q.state.Known, q.state.Recalled = 0, k.articlesFor(q)
	if !q.state.Record.Limits.Check {
		q.state.Known = sourcesOf(subject, k.pagesOf(q))
	}
}

// articlesFor returns those of its policy's articles that may fall within a question's dates.
func (k *View) articlesFor(q *Question) (recalled []Recalled) {
	if t := q.asked.Template(); q.state.Record.Limits.Check || !t.TakesLinks() && !t.HasPrimary() {
		return nil
	}
	brief, _ := q.asked.Brief() // It has a subject.
	weighed := q.state.Record.Weighed()
	known := k.recalledBy(q)
	if len(known) > 0 {
		latest := slices.MaxFunc(known, func(a, b Recalled) int { return cmp.Compare(a.Unix, b.Unix) })
		known = append(known, k.archived(q, brief.Articles, latest.Unix)...)
	}
	for _, a := range known {
		isLater := a.Moves > q.state.Record.Edition.Moves
		matters := a.IsPrimary || brief.Articles.Fits(a.Address) && !brief.Articles.Early(time.UnixMilli(a.Unix))
		if a.IsForgotten() {
			matters = brief.Articles != nil && !brief.Articles.Early(time.UnixMilli(a.Unix)) && (!a.ByOwner || q.isOwners()) && !isLater
		}
		a.Opposes = a.Opposes || a.Pays && a.Spoke && a.Answered(brief.Prompt) // Whatever the policy, it bounds the same question.
		binds := a.Opposes && q.mayRise() || a.Overturns && q.state.Record.InReview()
		mayExpire := !binds && slices.Contains(weighed, a.Address)
		if matters && !mayExpire && !slices.Contains(brief.Sources, a.Address) {
			recalled = onceWith(recalled, a)
		}
	}
	return recalled
}

// mayRise reports whether the articles that an appealed answer rests on are what keeps its award down.
// That is so if the claimant appeals it, or if the payer won it. Otherwise they keep it up, and must void nothing by expiring.
func (q *Question) mayRise() bool {
	r := &q.state.Record
	return r.Stage() == 0 || r.Appeals[r.Stage()-1].Side == certificate.Claimant || q.payerWon()
}

// payerWon reports whether the answer that stands was found on the payer's appeal.
func (q *Question) payerWon() bool {
	won := q.state.Record.Outcome().Appeal
	return won > 0 && q.state.Record.Appeals[won-1].Side == certificate.Payer
}

// memorisePages notes the named pages that a round has read, as [Hearing.read] gives them, and forgets those that it has waited for in vain.
// Two liars can leave that in doubt in a small count. A page is then kept unless the round found only silence: one that they made up costs a wait at most.
func (k *Kernel) memorisePages(q *Question, h *Hearing, r *certificate.Round, maybe, read record.Sources) {
	if q.state.Record.Limits.Check {
		return
	}
	if maybe&^read&^q.state.Known != 0 && h.foundReports(r) {
		read = maybe
	}
	var gone record.Sources
	if k.hasWaited(h, r) && !h.OnWordings() {
		gone = q.state.Known &^ maybe
	}
	if read&^q.state.Known == 0 && gone == 0 {
		return
	}
	subject, _ := q.asked.MarkedSubject() // It has one.
	key, before := q.keyIn(pagesTable), k.pagesOf(q)
	marks := make([]byte, 0, len(before)+markBytes*bits.OnesCount16(uint16(read)))
	for source := range subject.Marks {
		if read.Has(source) {
			marks = append(marks, subject.Marks[source][:]...)
		}
	}
	replaced := make([]contract.PageMark, 0, record.MaxSources)
	for source, mark := range &subject.Marks {
		if (read | gone).Has(source) {
			replaced = append(replaced, mark)
		}
	}
	for mark := range slices.Chunk(before, markBytes) {
		if !slices.Contains(replaced, contract.PageMark(mark)) && len(marks) < mostPages*markBytes {
			marks = append(marks, mark...)
		}
	}
	if q.folder.pages = marks; len(marks) == 0 {
		k.host.Shelf.Delete(key)
	} else {
		k.host.Shelf.Put(key, marks)
	}
	if primary := h.primaryPages(read, k.state.Now.Unix); primary != nil {
		k.keepRecalled(q, withRecalled(k.recalledBy(q), primary))
	}
}

// foundReports reports whether a round has passed an answer that enough sites gave, or on which they conflict.
func (h *Hearing) foundReports(r *certificate.Round) bool {
	if r.Count.Verdict != certificate.Passed || h.OnWordings() {
		return false
	}
	answer := h.answer(h.voteOf(r.Count.Leader))
	return answer != contract.NothingReported && answer != contract.TooEarly
}

// memoriseArticles does the same for articles, once the round has its ruling. One that opposes is not forgotten for having gone.
func (k *Kernel) memoriseArticles(q *Question, h *Hearing, r *certificate.Round) {
	if q.state.Record.Limits.Check || len(r.Articles)+len(q.state.Recalled) == 0 {
		return
	}
	known := k.recalledBy(q)
	if k.hasWaited(h, r) {
		known = slices.DeleteFunc(known, func(a Recalled) bool {
			isAwaited := func(given Recalled) bool { return given.Address == a.Address && !given.Opposes && a.Unix <= given.Unix }
			return !a.Opposes && slices.ContainsFunc(q.state.Recalled, isAwaited)
		})
	}
	brief, _ := q.asked.Brief() // It has a subject.
	each := q.recollection(r, &brief)
	var unrefuted []string
	if r.Appeal > 0 && !r.LeavesAnswer() && !k.hasEvidence(q, r) {
		unrefuted = q.state.Record.Weighed()
	}
	var read []Recalled
	for i, named := range slices.Concat(r.Articles, q.state.Seen) {
		if !named.Relied || named.Address == "" {
			continue
		}
		a := each
		a.Address, a.Unix, a.Spoke, a.Text = named.Address, k.state.Now.Unix, named.Spoke, named.Text
		if from := datesOf(brief.Articles).First; named.Published != 0 && from < named.Published {
			a.Superseded = contract.Span{First: from, Last: named.Published - 1}
		}
		isBehindAnswer := i < len(r.Articles) && r.LeavesAnswer()
		if !isBehindAnswer && (!named.Spoke || slices.Contains(unrefuted, a.Address)) { // It was only awaited, or an outage ended its appeal.
			a.Opposes, a.Overturns = false, false
		}
		read = append(read, a)
	}
	k.keepRecalled(q, withRecalled(known, read))
}

// recollection returns what a round shows of every article that it relied on.
func (q *Question) recollection(r *certificate.Round, brief *contract.Brief) Recalled {
	old, t := q.state.Record.Outcome(), q.asked.Template()
	upholds := r.Count.Upholds && old != nil
	isRepeated := r.Count.Verdict == certificate.Repeated
	if upholds {
		r = old
	}
	isTooEarly := string(r.Answer) == contract.TooEarly.String()
	overturns := old != nil && r.Ruling.Award < old.Ruling.Award
	pays := r.Ruling.Award > 0
	bounds := !pays && !isTooEarly || overturns || pays && (t.PaysOnce() || upholds && q.payerWon()) // A later claim could get the rest.
	a := Recalled{Pays: pays, Opposes: bounds && !isRepeated, Prompt: markOf(brief.Prompt), Words: wordsOf(brief.Articles), Began: r.Began}
	if len(brief.Prompt) <= longestQuestion {
		a.Question = brief.Prompt
	}
	a.ByOwner, a.Moves = q.isOwners() || q.state.ForOwner, q.state.Record.Edition.Moves
	a.Overturns = a.Opposes && overturns
	if old != nil {
		a.Began = a.Began.Join(old.Began)
	}
	// A beginning that the question did not ask about, or that is not covered, may be what the articles corrected.
	mayBeRedated := r.Began != contract.Span{} && (!r.Began.Meets(datesOf(brief.Articles)) || q.asked.Uncovered(q.ruled(r).Answer) != contract.Gap{})
	if a.Began == (contract.Span{}) || mayBeRedated || !t.PaysByIncident() {
		a.Dates = datesOf(brief.Articles)
	}
	return a
}

func (q *Question) isOwners() bool { return q.state.Record.Submission.App == q.state.Record.Owner }

func (k *Kernel) hasWaited(h *Hearing, r *certificate.Round) bool {
	return r.LeavesAnswer() && k.state.Now.Clock >= h.state.Origin.LinksDue
}

func (k *Kernel) keepRecalled(q *Question, all []Recalled) {
	kept, spilled := trimmed(all, q.asked.Template().PaysOnce())
	k.host.Shelf.Put(q.keyIn(recalledTable), record.Encode(kept))
	for _, a := range spilled {
		k.archive(q, a)
	}
}

func (h *Hearing) primaryPages(among record.Sources, unix int64) (pages []Recalled) {
	if !h.template.HasPrimary() || !h.template.Dated() {
		return nil
	}
	brief, _ := h.asked.Brief() // It has a subject.
	for source, address := range brief.Sources {
		if among.Has(source) && brief.IsPrimaryPage(source) {
			pages = append(pages, Recalled{Address: address, IsPrimary: true, Unix: unix})
		}
	}
	return pages
}

// shareKey tells apart the hearings on one subject that recall different articles. Those may be links, which one policy must not put before another's seats.
func shareKey(subject [16]byte, recalled []Recalled) [16]byte {
	if len(recalled) == 0 {
		return subject
	}
	recalled = slices.Clone(recalled)
	for i := range recalled {
		recalled[i].ByOwner, recalled[i].Moves = false, 0
		if a := &recalled[i]; a.weight() <= 1 && !a.IsForgotten() { // So policies that were paid on one day can still share.
			a.Unix, a.Spoke, a.Text = time.UnixMilli(a.Unix).Truncate(24*time.Hour).UnixMilli(), false, record.TextMark{}
		}
	}
	key := record.Hash("recalling", subject[:], record.Encode(recalled))
	return [16]byte(key[:])
}

func (h *Hearing) shareKey() [16]byte {
	return shareKey(h.state.Record.Subject, h.state.Origin.Recalled)
}

// sharedWith returns the hearing that a new question joins, or nil. That is the latest, if it is recent enough and waits for every page that the policy knows.
// If only the latter fails, heeded are the pages that the one which takes its place must wait for too. Or policies would displace each other's for ever.
func (k *Kernel) sharedWith(q *Question, subject contract.Subject) (_ *Hearing, heeded record.Sources) {
	r, h, plain := &q.state.Record, k.shared[shareKey(subject.Key, q.state.Recalled)], k.shared[subject.Key]
	if h == nil || k.state.Now.Age(h.Called()) > r.Limits.MaxAge || plain != nil && plain.Called().Height > h.Called().Height {
		return nil, 0
	}
	if k.precedesOverturn(h.ID(), q) || q.state.Known&^h.state.Origin.Read != 0 {
		return nil, h.state.Origin.Read
	}
	return h, 0
}
