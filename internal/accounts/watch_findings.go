package accounts

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// An answer within the tolerance of the finding is noise, or a small correction. It is heard surely once nearStreak
// checks running have given it, or farStreak more have differed from the finding than have given it. Each such hearing
// that finds something else doubles both, or noise would have a close call heard all the time. A [drift] is heard whatever those have come to.
const nearStreak, farStreak = 3, 30

// A finding is what a sure count last settled about a subject.
type finding struct {
	_      struct{} `cbor:",toarray"`
	Answer []byte   // as JSON; nil if there is none yet
	Votes  sample   // that gave it, unless it is a deadline's
	At     int64
	Told   int64 // when a watch got this copy of it
	Lapsed bool  // it found only silence, past the deadline. That leaves a report that was found before as the answer.

	Asked    int64 `since:"8"` // when the check began by which a watch got this copy
	After    int64 `since:"8"` // a check that began then had yet to find it
	Reported int64 `since:"8"` // when a sure count last found a report, and not just silence

	isPassed  bool // by one policy, while it rests from claims that have left the finding due: see [Books.worthPast]
	isRefuted bool // by an appeal on one policy: see watch_reports.go
}

// A doubt follows the answers that differ from a finding, until a sure count has spoken.
type doubt struct {
	_       struct{} `cbor:",toarray"`
	Answer  []byte   // packed, with the gist of its votes
	Streak  int      // checks running that gave it, or left the finding
	Unlike  int      // by how many the checks that did not give the finding lead those that did
	Tries   int      // sure hearings that did not bear a small correction out
	Splits  int      // checks running on which the validators disagreed
	Confirm int64    // from when a check with a sure count is due, or 0
}

// weigh lets only a sure count change a finding, since nobody is there to appeal its "no".
func (b *Books) weigh(u *subject, asCase *contract.Case, found Finding) {
	answer, lapsed := found.Answer, found.Lapsed
	if answer.Inconclusive() != "" {
		u.Doubt.Confirm = 0
		return
	}
	template := asCase.Template()
	settled, err := template.ParseResult(u.Finding.Answer)
	recheck := slices.ContainsFunc(u.Sharers, b.wantsRecheck)
	isAlike, votes := err == nil && asCase.Alike(settled, answer), sampleOf(found.Votes)
	isBetterDated, isOnlyVaguer := template.CompareDating(answer, settled)
	switch {
	case lapsed && err != nil:
		votes = u.Finding.Votes
	case lapsed, // Pages vanish, so not even at the deadline does silence undo a report.
		isAlike && isOnlyVaguer && !recheck: // An undated report grows vaguer whenever its page changes, and that is no news.
		answer, votes, isAlike, isBetterDated = settled, u.Finding.Votes, true, false
	}
	// Claims go by what each site states, and a correction there can leave the middle answer as it was.
	is, was := votes.essence(asCase), u.Finding.Votes.essence(asCase)
	packed := slices.Concat(template.Pack(answer), is.gist())
	far := !isAlike || isBetterDated || lapsed != u.Finding.Lapsed
	differs := far || !bytes.Equal(packed, slices.Concat(template.Pack(settled), was.gist()))
	hasDrifted := differs && !lapsed && !found.Sure && u.Drift.follow(votes.figures(asCase))
	switch d := &u.Doubt; {
	case found.Sure && (far || recheck || d.Confirm != 0):
		tries := min(d.Tries+1, maxDoublings)
		if far {
			tries, u.Drift = 0, drift{}
		} else if recheck || bytes.Equal(packed, d.Answer) {
			tries = d.Tries
		}
		*d = doubt{Tries: tries}
		if differs || recheck {
			u.Finding.renew(answer, votes, lapsed, b.Now.Unix)
		}
		if differs {
			u.News, u.Finding.After = u.News+1, u.Settled
		}
		for i, own := range u.Sharers {
			if b.wantsRecheck(own) {
				b.tell(u, &u.Sharers[i], b.Now.Unix)
			}
		}
	case far || recheck || d.persists(packed, differs, is.leaves(was)) || hasDrifted || differs && slices.ContainsFunc(u.Sharers, u.needsExactly):
		d.Confirm = b.Now.Unix + 1
		b.scheduleCheck(u, d.Confirm)
	}
}

func (f *finding) renew(answer contract.Answer, votes sample, lapsed bool, now int64) {
	f.Answer, f.Votes, f.At, f.Lapsed = answer.JSON(), votes, now, lapsed
	if !lapsed {
		f.Reported = now
	}
}

func (b *Books) wantsRecheck(own sharer) bool {
	return own.Awaits && own.Recheck != 0 && own.Recheck < b.Now.Unix
}

// owesNews reports whether a sharer is about to be told a finding from another's checks. That must be just what its own check has read.
func (u *subject) owesNews(own sharer) bool { return own.Awaits && own.News != u.News }

// needsExactly reports whether a sharer cannot wait for further checks to bear a small correction out.
func (u *subject) needsExactly(own sharer) bool {
	return u.owesNews(own) || own.Awaits && own.Wants > own.Looked
}

// tellNews ends the wait of those whose check has left no doubt. One that found no report tells them nothing.
func (b *Books) tellNews(u *subject, isReport bool) {
	for i := range u.Sharers {
		own := &u.Sharers[i]
		if isReport && u.owesNews(*own) {
			b.tell(u, own, b.Now.Unix)
		}
		if own.Awaits {
			own.Awaits, own.Looked = false, u.Settled
		}
	}
}

// tell gives a sharer the subject's finding, and holds its policies against that.
func (b *Books) tell(u *subject, own *sharer, at int64) {
	w, told := b.watch(watchName(own.Owner, u.Key)), u.Finding
	own.News, own.Recheck, w.HasFinding, told.Told, told.Asked = u.News, 0, true, at, u.Served
	if w.Claims.Since != 0 { // A policy whose cover has ended may still be waiting for its claim on the last finding.
		told.After = min(told.After, b.findingOf(own.Owner, u.Key).After)
	}
	b.put(findingSection.key(w.name()), &told)
	b.startPass(w)
	b.keepWatch(w)
}

// findingOf returns the one that an application was last told of a subject. It may have no answer.
func (b *Books) findingOf(owner string, subject [16]byte) *finding {
	return cmp.Or(shelving.Decode[finding](b.host.Shelf.Get(findingSection.key(watchName(owner, subject)))), new(finding))
}

// persists takes an answer that is within the tolerance of the finding, and reports whether it is time to hear that surely.
// Honest models differ a little, so that checks may never agree exactly. One whose seats have left the finding's votes agrees that it is wrong.
func (d *doubt) persists(packed []byte, differs, hasLeft bool) bool {
	if !differs {
		*d = doubt{Tries: d.Tries, Unlike: max(d.Unlike-1, 0)} // Liars lead some checks, and can have those give it.
		return false
	}
	if !hasLeft && !bytes.Equal(packed, d.Answer) {
		d.Streak = 0
	}
	d.Answer, d.Streak, d.Unlike = packed, d.Streak+1, d.Unlike+1
	return d.Streak >= nearStreak<<d.Tries || d.Unlike >= farStreak<<d.Tries
}
