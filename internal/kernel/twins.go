package kernel

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Twins are a policy's questions on one loss: all of them if it pays once, those on one incident if it pays for
// each, and otherwise those with one prompt. When one loses an appeal, the others that stand as it did are reviewed.
// A claimant could otherwise ask many times, and be paid on whichever the payer failed to appeal.
//
// Invariant: no answer is settled while a verdict outdates it, unless it has had all of its reviews. Even then, none is settled
// that would pay more than a verdict on its own report.
const verdictsTable = "kv" // contract, and the prompt's mark if twins go by that → verdicts, each edition's newest first

const (
	mostVerdicts = 8   // under one key and edition. The last stands for all before it too.
	sweepPace    = 256 // positions of one docket in a block
)

// A verdict is what an appeal put in the place of an answer.
type verdict struct {
	_       struct{}         `cbor:",toarray"`
	Hearing record.HearingID // the latest that had been called by then
	Edition record.Edition   // that it was reached under,
	Version int              // and of the terms
	Spoke   []int            // the sites that did
	Fell    contract.Span    // when the old answer's incident began
	Report  report           // that it rested on
	Began   contract.Span
	Rulings []contract.Ruling // see [rulingsOf]
	Answer  [8]byte           // its mark,
	Args    [8]byte           // and that of its [contract.Case.AwardArgs]

	TookNothing bool // it awards as much as the old answer did, so it bars no ruling that pays
}

// refutes reports whether a twin's answer would pay more, pay for another beginning, or close the policy otherwise.
func (v *verdict) refutes(asked *contract.Case, r *certificate.Round) bool {
	return v.denies(asked, r) || r.Began != v.Began && paysAny(r)
}

// denies leaves out another beginning. Twins that were reviewed together may each have found one of its own, and must not void one another.
func (v *verdict) denies(asked *contract.Case, r *certificate.Round) bool {
	t, differs := asked.Template(), markOf(string(r.Answer)) != v.Answer
	if t.Sole() && differs && r.Ruled(t).Answer.Inconclusive() == "" {
		return true
	}
	if markOf(asked.AwardArgs()) != v.Args { // Any other answer may then be worth less to it.
		return differs && paysAny(r)
	}
	return v.awardsLessThan(r)
}

func (v *verdict) awardsLessThan(r *certificate.Round) bool {
	return slices.ContainsFunc(rulingsOf(r), func(twin contract.Ruling) bool { return twin.Award > v.awardUnder(twin.Terms) })
}

func paysAny(r *certificate.Round) bool {
	return slices.ContainsFunc(rulingsOf(r), func(under contract.Ruling) bool { return under.Award > 0 })
}

// with returns one that stands for an older one too. It refutes whatever either does.
func (v *verdict) with(older *verdict) verdict {
	both := verdict{Hearing: v.Hearing, Edition: v.Edition, Version: v.Version, Spoke: v.Spoke, Fell: v.Fell.Join(older.Fell), Report: v.Report.with(&older.Report)}
	both.TookNothing = v.TookNothing && older.TookNothing
	if len(older.Spoke) > 0 {
		both.Version, both.Spoke = older.Version, older.Spoke
	}
	if slices.Equal(v.Rulings, older.Rulings) {
		both.Rulings = v.Rulings
	}
	if v.Answer == older.Answer {
		both.Answer = v.Answer
	}
	if v.Args == older.Args {
		both.Args = v.Args
	}
	return both
}

// rulingsOf returns a round's under all the terms that may turn out to apply, with those of its own beginning last.
func rulingsOf(r *certificate.Round) []contract.Ruling {
	if len(r.Rulings) == 0 {
		return []contract.Ruling{r.Ruling}
	}
	return slices.Insert(slices.Clone(r.Rulings), len(r.Rulings)-1, r.Each...)
}

// awardUnder returns the verdict's under one version of the terms, or else under its own.
func (v *verdict) awardUnder(terms int) (award int64) {
	for _, ruling := range v.Rulings {
		award = ruling.Award
		if ruling.Terms == terms {
			break
		}
	}
	return award
}

// outdates reports whether a question is a twin whose answer it refutes, and no review or won appeal has begun since.
func (v *verdict) outdates(asked *contract.Case, q *Question) bool {
	t, stands := asked.Template(), q.state.Record.Outcome()
	isTwin := !t.PaysByIncident() || t.SpansMayJoin(stands.Began, v.Fell)
	return q.state.Informed <= v.Hearing && isTwin && v.refutes(asked, stands)
}

// noteFreshAnswer follows an appeal that has been won. If a quorum spoke, the new answer owes nothing to silence, and no earlier verdict outdates it.
func (q *Question) noteFreshAnswer() {
	brief, _ := q.asked.Brief() // It has had a subject.
	if len(q.state.Record.Outcome().Speaking(q.asked.Template())) >= brief.Quorum {
		q.state.Informed = q.state.Preceded
	}
}

// isOnReportOf reports whether what fell was a twin's own report. One of another part of the incident shows nothing
// about that. Nor does what only another edition's sources or prompt have given, since the payer alone may have chosen those.
func (k *View) isOnReportOf(v *verdict, q *Question, asked *contract.Case, isOne func(*report, *contract.Template, *report) bool) bool {
	twin, ids := q.state.Record, asked.IDs(q.state.Beside)
	if v.Edition.Moves != twin.Edition.Moves {
		twin.Edition, twin.Version = v.Edition, v.Version
		other, err := k.host.Books.TryCase(&twin)
		if err != nil || !asked.HearsAsOwn(other, v.Spoke) {
			return false
		}
		asked = other
	}
	own := reportOf(&twin, asked, ids)
	own.Beside = q.state.Beside
	return isOne(&own, asked.Template(), &v.Report)
}

func verdictsKey(q *Question, asked *contract.Case) []byte {
	key := append(q.keyIn(verdictsTable), 0)
	if t := asked.Template(); t.Sole() || t.PaysByIncident() {
		return key
	}
	brief, _ := asked.Brief() // It has had a subject.
	mark := markOf(brief.Prompt)
	return append(key, mark[:]...)
}

func (k *View) verdicts(key []byte) []verdict {
	if all := shelving.Decode[[]verdict](k.host.Shelf.Get(key)); all != nil {
		return *all
	}
	return nil
}

func (k *Kernel) keepVerdict(q *Question, v verdict) {
	key := verdictsKey(q, q.asked)
	own, others := []verdict{v}, []verdict(nil)
	for _, kept := range k.verdicts(key) {
		if kept.Edition.Moves == v.Edition.Moves {
			own = append(own, kept)
		} else {
			others = append(others, kept)
		}
	}
	if len(own) > mostVerdicts {
		own = append(own[:mostVerdicts-1], own[mostVerdicts-1].with(&own[mostVerdicts]))
	}
	k.host.Shelf.Put(key, record.Encode(append(own, others...)))
}

// needsReview reports whether a question that has had fewer than so many is due another.
func (k *View) needsReview(q *Question, most int) bool {
	return q.state.Record.MayReview() && q.state.Record.Reviews() < most && k.isOutdated(q)
}

// needsLastReview reports whether a question that would be settled now must first have its pages read once more. If a policy pays once and
// dates nothing, as a bounty does, any claim's fall may concern it or not. Nobody can use this review up, since no window follows unless it changes the answer.
func (k *View) needsLastReview(q *Question) bool {
	if !q.state.Record.MayReview() {
		return false
	}
	against, asked := k.outdating(q)
	return slices.ContainsFunc(against, func(v verdict) bool {
		return isOpenToAll(asked.Template()) && v.denies(asked, q.state.Record.Outcome())
	})
}

// isOpenToAll reports whether a template's twins may be on anything.
func isOpenToAll(t *contract.Template) bool { return t.Sole() && !t.Dated() }

func (k *View) isOutdated(q *Question) bool { return k.dueReview(q) != nil }

// dueReview returns the one that the verdicts call for, or nil.
func (k *View) dueReview(q *Question) *certificate.Appeal {
	against, asked := k.outdating(q)
	if len(against) == 0 {
		return nil
	}
	return new(q.state.Record.NextReview(slices.ContainsFunc(against, func(v verdict) bool { return k.isOnReportOf(&v, q, asked, (*report).mayBe) })))
}

// isRefuted reports whether a question has no review left, and a verdict on its own report denies it. Anyone can use up the reviews with slight corrections.
//
// One that its last review has just borne out is refuted only by what is surely its own report, which fell while that was heard.
func (k *View) isRefuted(q *Question) bool {
	r, isOne := &q.state.Record, (*report).mayBe
	if r.Reviews() < certificate.UsualReviews {
		return false
	}
	if r.Reviews() == certificate.MostReviews && r.Appeals[len(r.Appeals)-1].IsReview() && r.Outcome().Appeal < len(r.Appeals) {
		isOne = func(own *report, _ *contract.Template, fell *report) bool { return own.sharesSigns(fell) }
	}
	against, asked := k.outdating(q)
	return slices.ContainsFunc(against, func(v verdict) bool { return v.denies(asked, r.Outcome()) && k.isOnReportOf(&v, q, asked, isOne) })
}

// outdating returns the verdicts that outdate a question, and its case if there may be any. The question is accepted, and may be on the shelf.
func (k *View) outdating(q *Question) ([]verdict, *contract.Case) {
	if !k.precedesOverturn(q.state.Informed, q) {
		return nil, nil
	}
	asked := q.asked
	if asked == nil {
		asked = k.host.Books.Case(&q.state.Record)
	}
	return slices.DeleteFunc(k.verdicts(verdictsKey(q, asked)), func(v verdict) bool { return !v.outdates(asked, q) }), asked
}

// A sweep goes along a docket after a verdict, and reviews the twins while what won can still be read. Empty claims
// between them could otherwise put a review off until the pages had gone. It leaves each its second review, for when one is about to be settled.
//
// Snapshots share it, so it is replaced and never changed.
type sweep struct {
	_           struct{} `cbor:",toarray"`
	Next, Until uint64   // the positions that it has yet to look at
	Again       bool     // another must follow it. To start over would let verdict after verdict keep it from the rest.
}

// callForSweep has a docket swept from the end of this block on.
func (k *Kernel) callForSweep(f *folder) {
	d, s := k.loadDocket(f), sweep{}
	if d.Sweep != nil {
		s = *d.Sweep
	}
	s.Again, d.Sweep = true, &s
	k.setTimer(f, k.state.Now.Clock)
}

// sweepOn reports whether the next block must go on with a docket's sweep.
func (k *Kernel) sweepOn(f *folder, d *docket) (unfinished bool) {
	if d.Sweep == nil {
		return false
	}
	s := *d.Sweep
	if s.Next == 0 || s.Next > s.Until {
		s = sweep{Next: d.Head, Until: d.Admitted}
	}
	s.Next = max(s.Next, d.Head)
	s.Next = k.review(f, s.Next, min(s.Next+sweepPace-1, s.Until), certificate.UsualReviews-1)
	if s.Next > s.Until && !s.Again {
		d.Sweep = nil
		return false
	}
	d.Sweep = &s
	return true
}

// reviewBehind goes on with [docket.Behind], and reports whether it ran out of time.
func (k *Kernel) reviewBehind(f *folder, d *docket) (unfinished bool) {
	if d.Behind == nil {
		return false
	}
	rest := sweep{Next: k.review(f, max(d.Behind.Next, d.Head), d.Behind.Until, certificate.UsualReviews), Until: d.Behind.Until}
	d.Behind = nil
	if rest.Next <= rest.Until {
		d.Behind = &rest
	}
	return d.Behind != nil
}

// review files those that are due from one position to another, on questions that have had fewer than so many.
// It returns the first position that it has had no time for, or that follows the last.
func (k *Kernel) review(f *folder, position, last uint64, most int) uint64 {
	told := len(k.touched)
	for ; position <= last && !k.pace.settling.over(); position++ {
		k.pace.settling.spent += work(leastWork)
		if q := k.peekAt(f, position); q != nil && k.needsReview(q, most) {
			k.file(q, *k.dueReview(q))
			k.pace.settling.spent += q.work()
		}
	}
	for _, h := range k.touched[told:] { // Steering has had its look, and a restored kernel would not tell it of these before their seal.
		h.touched = false
	}
	k.touched = k.touched[:told]
	return position
}
