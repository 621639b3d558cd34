package kernel

import (
	"math"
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
	recalledTable = "km" // contract → articles: the weightiest first, and then the newest
)

const (
	markBytes                       = len(contract.PageMark{})
	mostPages                       = 2 * record.MaxSources
	mostRecalled, mostRecalledBytes = 24, record.MaxArticles
)

// Recalled is an article that one of a policy's hearings relied on.
type Recalled struct {
	_         struct{} `cbor:",toarray"`
	Address   string
	IsPrimary bool  // it is no article, but a page of the primary's, which other args would not name
	Opposes   bool  // that hearing paid nothing, or less than the one before it
	Overturns bool  // it was the latter, which no claimant can bring about just by asking
	Unix      int64 // the end of that hearing's day, in milliseconds; so policies that read it on one day can still share

	From, Until int64 // span the dates of the questions that relied on it, in milliseconds
}

// weight says which articles are kept when there is no room for all.
func (a *Recalled) weight() int {
	switch {
	case a.Overturns:
		return 2
	case a.Opposes:
		return 1
	}
	return 0
}

// Meets reports whether a question's dates meet those for which the article was relied on.
func (a *Recalled) Meets(dates *contract.Articles) bool {
	from, until := datesOf(dates)
	return from < a.Until && a.From < until
}

func datesOf(a *contract.Articles) (from, until int64) {
	switch {
	case a == nil:
		return math.MinInt64, math.MaxInt64
	case a.Until.IsZero():
		return a.From.UnixMilli(), math.MaxInt64
	}
	return a.From.UnixMilli(), a.Until.UnixMilli()
}

func (q *Question) keyIn(table string) []byte {
	policy := q.is.Record.Contract
	return append(append(make([]byte, 0, len(table)+len(policy)), table...), policy...)
}

func (k *View) recalledBy(q *Question) []Recalled {
	if all := shelving.Decode[[]Recalled](k.host.Shelf.Get(q.keyIn(recalledTable))); all != nil {
		return *all
	}
	return nil
}

// sourcesOf returns those of a subject's sources that are among some marks.
func sourcesOf(subject *contract.Subject, marks []byte) (sources record.Sources) {
	for mark := range slices.Chunk(marks, markBytes) {
		for source, own := range &subject.Marks {
			if own == contract.PageMark(mark) {
				sources |= 1 << source
			}
		}
	}
	return sources
}

// recall gives a question what its policy knows of its pages, and the articles that may fall within its dates.
func (k *Kernel) recall(q *Question, subject *contract.Subject) {
	q.is.Known, q.is.Recalled = 0, nil
	if q.is.Record.Limits.Check {
		return
	}
	q.is.Known = sourcesOf(subject, k.host.Shelf.Get(q.keyIn(pagesTable)))
	if t := q.asked.Template(); !t.TakesLinks() && !t.HasPrimary() {
		return
	}
	brief, _ := q.asked.Brief() // It has a subject.
	weighed := q.is.Record.Weighed()
	for _, a := range k.recalledBy(q) {
		matters := a.IsPrimary || brief.Articles.Fits(a.Address) && !brief.Articles.Early(time.UnixMilli(a.Unix))
		if matters && !slices.Contains(weighed, a.Address) && !slices.Contains(brief.Sources, a.Address) {
			q.is.Recalled = append(q.is.Recalled, a)
		}
	}
}

// memorisePages notes the named pages that a round has read, and forgets those that it has waited for in vain.
func (k *Kernel) memorisePages(q *Question, h *Hearing, r *certificate.Round) {
	maybe, surely := h.read(r.Count.Sure)
	var gone record.Sources
	if k.hasWaited(h, r) && !h.OnWordings() {
		gone = q.is.Known &^ maybe
	}
	if q.is.Record.Limits.Check || surely&^q.is.Known == 0 && gone == 0 {
		return
	}
	subject, _ := q.asked.Subject() // It has one.
	key := q.keyIn(pagesTable)
	before := k.host.Shelf.Get(key)
	marks := make([]byte, 0, len(before)+markBytes*bits.OnesCount16(uint16(surely)))
	for source := range subject.Marks {
		if surely.Has(source) {
			marks = append(marks, subject.Marks[source][:]...)
		}
	}
	for mark := range slices.Chunk(before, markBytes) {
		if sourcesOf(&subject, mark)&(surely|gone) == 0 && len(marks) < mostPages*markBytes {
			marks = append(marks, mark...)
		}
	}
	if len(marks) == 0 {
		k.host.Shelf.Delete(key)
	} else {
		k.host.Shelf.Put(key, marks)
	}
	if primary := h.primaryPages(surely); primary != nil {
		k.keepRecalled(q, withRecalled(k.recalledBy(q), primary, Recalled{IsPrimary: true, Unix: k.endOfDay()}))
	}
}

// memoriseArticles does the same for articles, once the round has its ruling. One that opposes is not forgotten for having gone.
func (k *Kernel) memoriseArticles(q *Question, h *Hearing, r *certificate.Round) {
	if q.is.Record.Limits.Check || len(r.Articles)+len(q.is.Recalled) == 0 {
		return
	}
	known := k.recalledBy(q)
	if k.hasWaited(h, r) {
		known = slices.DeleteFunc(known, func(a Recalled) bool { return !a.Opposes && slices.Contains(q.is.Recalled, a) })
	}
	var relied []string
	for _, a := range slices.Concat(r.Articles, q.is.Seen) {
		if a.Relied {
			relied = append(relied, a.Address)
		}
	}
	old := q.is.Record.Outcome()
	isTooEarly := string(r.Answer) == contract.TooEarly.String()
	overturns := old != nil && r.Ruling.Award < old.Ruling.Award
	lowers := r.Ruling.Award == 0 && !isTooEarly || overturns
	read := Recalled{Opposes: lowers && !r.Count.Upholds && r.Count.Verdict != certificate.Repeated, Unix: k.endOfDay()}
	read.Overturns = read.Opposes && overturns
	brief, _ := q.asked.Brief() // It has a subject.
	read.From, read.Until = datesOf(brief.Articles)
	k.keepRecalled(q, withRecalled(known, relied, read))
}

func (k *Kernel) hasWaited(h *Hearing, r *certificate.Round) bool {
	return r.LeavesAnswer() && k.is.Now.Clock >= h.is.Origin.LinksDue
}

func (k *Kernel) keepRecalled(q *Question, all []Recalled) {
	k.host.Shelf.Put(q.keyIn(recalledTable), record.Encode(all))
}

func (k *Kernel) endOfDay() int64 {
	const day = 24 * time.Hour
	return time.UnixMilli(k.is.Now.Unix).Truncate(day).Add(day).UnixMilli() - 1
}

// withRecalled adds some addresses, which are otherwise alike. Reading one again only widens its dates, unless it now weighs more.
func withRecalled(known []Recalled, addresses []string, read Recalled) (kept []Recalled) {
	var all []Recalled
	for _, read.Address = range addresses {
		a := read
		if i := slices.IndexFunc(known, func(old Recalled) bool { return old.Address == a.Address }); i >= 0 {
			old := &known[i]
			a.From, a.Until = min(a.From, old.From), max(a.Until, old.Until)
			if old.weight() >= a.weight() {
				old.From, old.Until = a.From, a.Until
				continue
			}
		}
		all = append(all, a)
	}
	size := 0
	all = append(all, known...)
	slices.SortStableFunc(all, func(a, b Recalled) int { return b.weight() - a.weight() })
	for _, a := range all {
		isKept := slices.ContainsFunc(kept, func(other Recalled) bool { return other.Address == a.Address })
		if !isKept && len(kept) < mostRecalled && size+len(a.Address) <= mostRecalledBytes {
			kept, size = append(kept, a), size+len(a.Address)
		}
	}
	return kept
}

func (h *Hearing) primaryPages(among record.Sources) (addresses []string) {
	if !h.template.HasPrimary() || !h.template.Dated() {
		return nil
	}
	brief, _ := h.matter.Case.Brief() // It has a subject.
	for source, address := range brief.Sources {
		if among.Has(source) && brief.IsPrimaryPage(source) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// shareKey tells apart the hearings on one subject that recall different articles. Those may be links, which one policy must not put before another's seats.
func shareKey(subject [16]byte, recalled []Recalled) [16]byte {
	if len(recalled) == 0 {
		return subject
	}
	key := record.Hash("recalling", subject[:], record.Encode(recalled))
	return [16]byte(key[:])
}

func (h *Hearing) shareKey() [16]byte { return shareKey(h.is.Record.Subject, h.is.Origin.Recalled) }

// sharedWith returns the hearing that a new question joins, or nil. That is the latest, if it is recent enough and takes no page that the policy knows for silence.
// If only the latter fails, heeded are the pages that the one which takes its place must wait for too. Or policies would displace each other's for ever.
func (k *Kernel) sharedWith(q *Question, subject contract.Subject) (_ *Hearing, heeded record.Sources) {
	r, h, plain := &q.is.Record, k.shared[shareKey(subject.Key, q.is.Recalled)], k.shared[subject.Key]
	if h == nil || k.is.Now.Age(h.Called()) > r.Limits.MaxAge || plain != nil && plain.Called().Height > h.Called().Height {
		return nil, 0
	}
	if unheeded := q.is.Known &^ h.is.Origin.Read; unheeded != 0 {
		if _, surely := h.read(true); unheeded&^surely != 0 || h.revealed < min(h.roster.Committee, h.Validators()) {
			return nil, h.is.Origin.Read
		}
	}
	return h, 0
}

// Recalls returns an article as an earlier question on the policy read it, or nil.
func (m *Matter) Recalls(address string) *Recalled {
	if i := slices.IndexFunc(m.Recalled, func(a Recalled) bool { return a.Address == address }); i >= 0 {
		return &m.Recalled[i]
	}
	return nil
}
