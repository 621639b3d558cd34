package ruling

import (
	"math"
	"slices"
)

// Unbounded is the most that a statement can be worth, where no sum can be put on that.
const Unbounded = unknown - 1

// unknown is the most that a site can be worth when it says nothing of the event.
const unknown = math.MaxInt64

// Terms are one policy's part in a ruling.
type Terms struct {
	Awards func(Statement) Sums // all over its bounds, with cover applied; from 0 to [Unbounded]
	TopsUp bool                 // a later claim can get the difference, so a part may be paid now
	Dates  bool                 // the beginning of an answer that pays is kept, and decides which later claims are the same incident
}

// A Note says how a ruling came out. Only the first three pay.
type Note uint8

const (
	Exact       Note = iota // Low is the award
	SourcesGone             // so it is, though too few sites still report to make a quorum
	AtLeast                 // Low is owed, and up to High may be

	AcrossThreshold // up to High may be owed, and nothing changes
	Waits           // for a site that is unheard
	Conflict
	Nothing // too few sites report
)

// A Ruling is what one vote means for one policy.
//
// Invariant: 0 <= Low <= High. A majority and a quorum of the sites vouch for Low, whatever their doubts
// and bounds really mean, and as many vouch that no more than High is owed.
type Ruling struct {
	Low, High int64
	Note      Note
	Refuted   bool      // it is under appeal, and other evidence has gone against it, so silence does not keep it
	Answer    Statement // what seats compare; see [Ruling.Answers]
}

// Answers reports whether the ruling has an answer.
func (r Ruling) Answers() bool { return r.Note <= AcrossThreshold }

func without(why Note) Ruling { return Ruling{High: Unbounded, Note: why} }

// A hearing is the part of a ruling that reads no terms.
type hearing struct {
	Form
	old    *Ruling
	left   []Voice // the sites that are not silent
	filled []Voice // those again, and in an appeal the silent ones too, each giving the old answer
	quorum int     // among filled
	event  Statement
	backed bool // by enough of filled
}

// usualSites is how many there is room for on the stack.
const usualSites = 8

// hear appends the sites that are not silent to left, which is empty.
func (f Form) hear(vote []Voice, old *Ruling, left []Voice) hearing {
	h := hearing{Form: f, old: old, quorum: f.Quorum, left: left}
	if old != nil || slices.ContainsFunc(vote, f.hasVagueDoubt) {
		vote = slices.Clone(vote)
	}
	for i, v := range vote {
		if f.hasVagueDoubt(v) {
			vote[i] = f.datingDoubts(v)
		}
		if old != nil && v.Kind == Speaks && !f.beganNear(v.Statements[0], old.Answer) {
			vote[i] = Voice{Kind: Unclear} // It may correct the date, or tell of the next incident.
		}
		if v.Kind != Silent {
			h.left = append(h.left, vote[i])
		}
	}
	switch {
	case f.Primary == NoPrimary:
	case vote[f.Primary].Kind != Silent:
		vote, h.quorum = vote[f.Primary:][:1], 1
		h.left = vote
	case old != nil:
		vote, h.quorum = vote[f.Primary:][:1], 1
	}
	h.filled = h.left
	if old != nil {
		h.filled = fill(vote, old.Answer)
	}
	event, backers := f.event(h.filled)
	h.event, h.backed = event, backers >= needed(len(h.filled), h.quorum)
	return h
}

func fill(vote []Voice, old Statement) []Voice {
	old.stands = true
	filled := slices.Clone(vote)
	for i, v := range filled {
		if v.Kind == Silent {
			filled[i] = Voice{Speaks, []Statement{old}}
		}
	}
	return filled
}

// undecided is why there is no answer, when enough sites are not silent.
func (h hearing) undecided() Note {
	if slices.ContainsFunc(h.left, isUnheard) {
		return Waits
	}
	return Conflict
}

// Rule returns the ruling on a vote. old is the one that stands, in an appeal against a report that a sure count has seen,
// and otherwise nil. If it is not patient it waits only where it could not even bound the award.
func Rule(vote []Voice, form Form, terms Terms, old *Ruling, patient bool) Ruling {
	if old != nil && form.anyReports(vote, form.vaguerThan(old.Answer)) {
		return ruleVaguer(vote, form, terms, old, patient)
	}
	return rule(vote, form, terms, old, patient)
}

func rule(vote []Voice, form Form, terms Terms, old *Ruling, patient bool) Ruling {
	h := form.hear(vote, old, make([]Voice, 0, usualSites))
	if len(h.filled) < h.quorum {
		return without(Nothing)
	}
	if !h.backed && old == nil {
		return without(h.undecided())
	}
	r := h.cautious(terms, anySum)
	if r.High == unknown {
		return without(h.undecided())
	}
	payable := r.Low > 0 && terms.TopsUp
	if patient && h.worthWaiting(r, terms, payable) {
		return without(Waits)
	}
	if old != nil && old.Refuted && len(h.left) < h.quorum {
		return without(Conflict)
	}
	r.High = max(r.High, terms.Awards(r.Answer).Least) // 71, 72 and 74 do not deny "72 to 73".
	r = r.Paying(terms.TopsUp)
	if r.Note == Exact && len(h.left) < h.quorum {
		r.Note = SourcesGone
	}
	return r
}

// Paying notes whether the two ends differ. If they do, the least is paid only where a later claim can get the rest.
func (r Ruling) Paying(topsUp bool) Ruling {
	switch {
	case r.Low == r.High:
		r.Note = Exact
	case r.Low > 0 && topsUp:
		r.Note = AtLeast
	default:
		r.Low, r.Note = 0, AcrossThreshold
	}
	return r
}

// cautious ranks the sites, with each that is unheard worth some sums. An appeal ranks them twice, since a page that
// is gone may have expired or have been withdrawn: with silent sites giving the old ruling, and without them.
func (h hearing) cautious(terms Terms, unheard Sums) Ruling {
	if h.old == nil {
		return h.rank(h.filled, h.quorum, terms, unheard)
	}
	filled := *h.old
	if h.backed {
		filled = h.rank(h.filled, h.quorum, terms, unheard)
	} else {
		h.event = h.old.Answer
	}
	if len(h.left) == 0 {
		return filled
	}
	left, least := h.rank(h.left, min(h.Quorum, len(h.left)), terms, unheard), filled
	if left.Low < filled.Low {
		least = left
	}
	least.High, least.Answer.Began = max(filled.High, left.High), filled.Answer.Began.join(left.Answer.Began)
	return least
}

// worthWaiting reports whether a site that is unheard could raise the payment, settle a claim that gets none, or narrow a beginning that is kept.
// It is never so of a vote that [Form.Foresee] calls settled, since seats skip the rest of the sites then.
func (h hearing) worthWaiting(r Ruling, terms Terms, payable bool) bool {
	if h.undecided() != Waits || len(h.left) <= len(h.filled) && h.pinned(len(h.filled)) {
		return false
	}
	if terms.Dates && r.Low > 0 && h.mayNarrow(r.Answer.Began) {
		return true
	}
	if r.Low == r.High {
		return r.Low == 0 && h.anyReports(h.filled, IsVague) && h.closerSitesMayPay(h.filled, h.quorum, terms, asWanted)
	}
	if h.combines() || !h.backed || slices.ContainsFunc(degrees[:], h.mayBeDated) {
		return true
	}
	hope := h.cautious(terms, asWanted)
	settles := hope.High < r.High && !payable
	return hope.Low > r.Low || settles
}

// mayNarrow reports whether a beginning is wider than its tolerance, and wider than the sites that are unheard could make it.
func (h hearing) mayNarrow(began Bounds) bool {
	asWanted := Bounds{Anything.Most, Anything.Least}
	hope := endsOf(h, h.filled, nil, Anything, asWanted, func(s Statement) Bounds { return s.Began }).middle(needed(len(h.filled), h.quorum))
	return began.Most-began.Least > h.BeganWithin && (hope.Least > began.Least || hope.Most < began.Most)
}

// Shown returns the answer that a result shows: the ruling's own, unless only some site's statement would earn the award.
func (r Ruling) Shown(vote []Voice, form Form, terms Terms) Statement {
	if terms.Awards(r.Answer) == (Sums{r.Low, r.High}) {
		return r.Answer
	}
	said := []Statement{r.Answer}
	for _, v := range vote {
		for _, s := range v.Statements {
			if s.Facts == r.Answer.Facts {
				said = append(said, form.combined(s, r.Answer.Numbers))
			}
		}
	}
	slices.SortFunc(said[1:], Statement.compare)
	earns := func(s Statement) bool {
		sums := terms.Awards(s)
		undecided := r.High == 0 && sums.Most == Unbounded
		return sums.Least == r.Low && !undecided
	}
	return said[max(slices.IndexFunc(said, earns), 0)]
}
