package kernel

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A policy keeps so many articles. If it pays a loss only once, it has more room for those that oppose, and notes any that it must forget.
const (
	mostRecalled, mostRecalledBytes = 24, record.MaxArticles
	roomToOppose                    = 4  // times as much
	mostForgotten                   = 32 // notes, for each room
	editionsWithRooms               = 4  // any before the latest few share theirs
)

// Recalled is an article that one of a policy's hearings relied on.
type Recalled struct {
	_         struct{} `cbor:",toarray"`
	Address   string   // or "", if it stands for some opposing ones that had no room
	IsPrimary bool     // it is no article, but a page of the primary's, which other args would not name
	Opposes   bool     // it speaks against paying more than that hearing did, and so never becomes silence
	Pays      bool     // that hearing paid something
	Overturns bool     // it paid less than the one before it, which no claimant can bring about just by asking
	Spoke     bool     // its own text is known to have said something,
	Prompt    [8]byte  // in answer to this,
	Words     string   // and was sought by these, one to a line
	Moves     int      // before the edition that relied on it. It is kept once for each. A payer may have made one up, so once forgotten it binds none before.
	ByOwner   bool     // only questions that the owner has brought about have relied on it, so once forgotten it binds nobody else
	Unix      int64    // when that hearing ended, in milliseconds

	Manner contract.Manner // in which it was read

	// What it is about:
	Began      contract.Span // the incidents that its hearings found,
	Told       contract.Span // or that its own site did, where a later edition's other sites may have outvoted that,
	Asked      contract.Span // in answer to questions that named these dates,
	Dates      contract.Span // the dates of the questions whose hearings found none,
	Denied     contract.Span // the beginnings that those asked about, if its site denied any,
	Superseded contract.Span // and whatever its site published in this span, which those hearings did not read
}

// keepSure leaves what a later edition has found only as far as an earlier one would have found the same.
// The payer alone may have chosen the later one, whose manner can make any page say anything, and of any dates.
// But what has won an appeal on the same prompt stays, whatever the answer's fields: that edition had first found a loss to pay.
func (a *Recalled) keepSure(earlier contract.Manner) {
	var none contract.Span
	switch {
	case a.Manner.Wording != earlier.Wording, a.Manner.Reading != earlier.Reading && !a.Overturns:
		a.Spoke, a.Told, a.Denied, a.Asked = false, none, none, none
	case a.Manner.From != earlier.From:
		a.Denied, a.Asked = none, none
	case a.Manner.Until != earlier.Until:
		a.Asked = none
	}
}

// IsForgotten reports whether it stands for articles whose addresses are no longer known.
func (a *Recalled) IsForgotten() bool { return a.Address == "" }

// Answered reports whether it was read for a prompt.
func (a *Recalled) Answered(prompt string) bool { return a.Prompt == markOf(prompt) }

// IsStillOn reports whether a text has the words by which it was sought.
func (a *Recalled) IsStillOn(text string) bool {
	return a.Words == "" || (&contract.Articles{Words: strings.Split(a.Words, "\n")}).Mentions(text)
}

// SoughtBy reports whether it was read for a subject with the same words.
func (a *Recalled) SoughtBy(articles *contract.Articles) bool {
	words := wordsOf(articles)
	return a.Words == words || a.Words == carriedWords(markOf(strings.ReplaceAll(words, "\n", " ")))
}

func wordsOf(articles *contract.Articles) string {
	if articles == nil {
		return ""
	}
	return strings.ToLower(strings.Join(articles.Words, "\n"))
}

// Supersedes reports whether it took the place of what its site had published at some time. It may have given that another beginning.
func (a *Recalled) Supersedes(published time.Time) bool {
	return a.Superseded.Meets(contract.Span{First: published.Unix(), Last: published.Unix()})
}

func markOf(prompt string) [8]byte {
	digest := record.Hash("prompt", []byte(prompt))
	return [8]byte(digest[:])
}

// Concerns reports whether it may be about a report's incident. If that has no beginning, the question's dates stand in for it.
func (a *Recalled) Concerns(t *contract.Template, report contract.Answer, dates *contract.Articles) bool {
	isUndated := t.Span(report) == contract.Span{}
	return a.Dates.Meets(datesOf(dates)) || t.MayJoin(report, a.Began) || isUndated && a.Began.Meets(datesOf(dates))
}

func datesOf(a *contract.Articles) contract.Span {
	switch {
	case a == nil:
		return contract.Span{First: math.MinInt64, Last: math.MaxInt64}
	case a.Until.IsZero():
		return contract.Span{First: a.From.Unix(), Last: math.MaxInt64}
	}
	return contract.Span{First: a.From.Unix(), Last: a.Until.Unix() - 1}
}

// NamedDates returns a question's, unless they run until whatever day it is asked on. It then asks for whatever is the latest.
func NamedDates(brief *contract.Brief) contract.Span {
	dates := datesOf(brief.Articles)
	if dates.Last == math.MaxInt64 || brief.UntilToday {
		return contract.Span{}
	}
	return dates
}

// askedAbout returns the beginnings that a question seeks. Articles come later than what they tell of, so if it names its dates, that is at their start.
// If the template dates nothing, they are those of its articles.
func askedAbout(t *contract.Template, brief *contract.Brief) contract.Span {
	dates := datesOf(brief.Articles)
	if brief.Articles == nil {
		return contract.Span{}
	} else if !t.Dated() {
		return dates
	}
	in := t.IncidentAt(dates.First)
	if NamedDates(brief) != (contract.Span{}) {
		dates.Last = min(dates.Last, dates.First+in.Within)
	}
	dates.First -= in.Tolerance
	return dates
}

// weight says which articles are kept when there is no room for all.
func (a *Recalled) weight() int {
	switch {
	case a.IsForgotten(): // It needs none.
		return -1
	case a.Overturns:
		return 3
	case a.Opposes && !a.Pays:
		return 2
	case a.Opposes:
		return 1
	}
	return 0
}

func (a *Recalled) widen(other *Recalled) {
	a.Told, a.Asked, a.Denied = a.Told.Join(other.Told), a.Asked.Join(other.Asked), a.Denied.Join(other.Denied)
	a.Began, a.Dates, a.Superseded = a.Began.Join(other.Began), a.Dates.Join(other.Dates), a.Superseded.Join(other.Superseded)
}

// share notes another question that has relied on the same article.
func (a *Recalled) share(other *Recalled) {
	a.widen(other)
	a.ByOwner = a.ByOwner && other.ByOwner
	if other.Spoke || !a.Spoke {
		a.Moves = min(a.Moves, other.Moves)
	}
}

// merge takes in another reading of the same article. That only widens what it is about, unless it weighs more, which merge reports.
func (a *Recalled) merge(read Recalled) (weighsMore bool) {
	if a.weight() >= read.weight() {
		a.share(&read)
		a.Spoke = a.Spoke || read.Spoke && read.Prompt == a.Prompt
		if read.Opposes { // It may have been corrected in place.
			a.Unix = read.Unix
		}
		return false
	}
	read.share(a)
	if a.Spoke && !read.Spoke {
		read.Spoke, read.Prompt, read.Words, read.Moves = true, a.Prompt, a.Words, a.Moves
	}
	*a = read
	return true
}

// withRecalled adds the articles that a hearing has read.
func withRecalled(known, read []Recalled) []Recalled {
	for _, a := range slices.Backward(read) {
		if i := slices.IndexFunc(known, func(old Recalled) bool {
			return old.Address == a.Address && old.Moves == a.Moves && old.Manner == a.Manner
		}); i >= 0 {
			weighsMore := known[i].merge(a)
			if !weighsMore {
				continue
			}
			a = known[i]
			known = slices.Delete(known, i, i+1)
		}
		known = slices.Insert(known, 0, a)
	}
	return known
}

// onceWith adds an article to those of a question, which has each only once.
func onceWith(all []Recalled, a Recalled) []Recalled {
	i := slices.IndexFunc(all, func(own Recalled) bool { return own.Address == a.Address })
	if i < 0 || a.IsForgotten() {
		return append(all, a)
	}
	if a.Spoke && !all[i].Spoke {
		all[i].Spoke, all[i].Prompt, all[i].Words = true, a.Prompt, a.Words
	}
	a.Unix = max(a.Unix, all[i].Unix)
	all[i].Unix = a.Unix
	all[i].merge(a)
	return all
}

// trimmed returns the articles that there is room for. Where a loss is paid once, those that oppose on the
// owner's questions have a room of their own, so that neither party can push out the other's. Nor can one edition push out another's.
func trimmed(all []Recalled, paysOnce bool) []Recalled {
	rank := func(a *Recalled) int {
		if paysOnce && a.weight() == 1 { // Or old denials would leave a new loss no room for its own reports.
			return 2
		}
		return a.weight()
	}
	slices.SortStableFunc(all, func(a, b Recalled) int { return cmp.Or(rank(&b)-rank(&a), cmp.Compare(b.Unix, a.Unix)) })
	var kept []Recalled
	for _, edition := range byEdition(all) {
		var owners, others []Recalled
		for _, a := range edition {
			if paysOnce && a.Opposes && a.ByOwner {
				owners = append(owners, a)
			} else {
				others = append(others, a)
			}
		}
		kept = slices.Concat(kept, fitted(owners, paysOnce), fitted(others, paysOnce))
	}
	return kept
}

// byEdition divides articles among at most [editionsWithRooms], the earliest first.
func byEdition(all []Recalled) [][]Recalled {
	moves := make([]int, len(all))
	for i := range all {
		moves[i] = all[i].Moves
	}
	slices.Sort(moves)
	moves = slices.Compact(moves)
	moves = moves[max(len(moves)-editionsWithRooms, 0):]
	editions := make([][]Recalled, len(moves))
	for _, a := range all {
		i, _ := slices.BinarySearch(moves, a.Moves)
		editions[i] = append(editions[i], a)
	}
	return editions
}

// fitted fills one room. Where a loss is paid once, a claimant would gain by having a correction pushed out, so that leaves a mark.
func fitted(all []Recalled, paysOnce bool) (kept []Recalled) {
	var forgotten []Recalled
	size := 0
	for _, a := range all {
		room, binds, needs := 1, paysOnce && a.Opposes, len(a.Address)+len(a.Words)
		if binds {
			room = roomToOppose
		}
		switch {
		case !a.IsForgotten() && len(kept) < room*mostRecalled && size+needs <= room*mostRecalledBytes:
			kept, size = append(kept, a), size+needs
		case binds:
			forgotten = append(forgotten, Recalled{Opposes: true, ByOwner: a.ByOwner, Moves: a.Moves, Unix: a.Unix, Began: a.Began, Dates: a.Dates, Superseded: a.Superseded})
		}
	}
	return append(kept, merged(forgotten)...)
}

// merged joins the marks that are of one time, and then the nearest, until there is room for them.
func merged(marks []Recalled) []Recalled {
	start := func(a *Recalled) int64 { return cmp.Or(a.Began, a.Dates).First }
	slices.SortStableFunc(marks, func(a, b Recalled) int { return cmp.Compare(start(&a), start(&b)) })
	gapAfter := func(i int) uint64 { return uint64(start(&marks[i+1]) - start(&marks[i])) }
	for len(marks) > 1 {
		nearest := 0
		for i := range len(marks) - 1 {
			if gapAfter(i) < gapAfter(nearest) {
				nearest = i
			}
		}
		if gapAfter(nearest) > 0 && len(marks) <= mostForgotten {
			break
		}
		marks[nearest].share(&marks[nearest+1])
		marks[nearest].Unix = max(marks[nearest].Unix, marks[nearest+1].Unix)
		marks = slices.Delete(marks, nearest+1, nearest+2)
	}
	return marks
}

// Recalls returns an article as an earlier hearing on the policy read it, or nil.
func (m *Matter) Recalls(address string) *Recalled {
	if i := slices.IndexFunc(m.Recalled, func(a Recalled) bool { return a.Address == address }); i >= 0 {
		return &m.Recalled[i]
	}
	return nil
}
