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
	Words     [8]byte  // and was sought by these
	ByOwner   bool     // only the owner's own questions have relied on it, so once forgotten it binds nobody else
	Unix      int64    // when that hearing ended, in milliseconds

	// What it is about:
	Began      contract.Span // the incidents that its hearings found,
	Dates      contract.Span // the dates of the questions whose hearings found none,
	Superseded contract.Span // and whatever its site published in this span, which those hearings did not read
}

// IsForgotten reports whether it stands for articles whose addresses are no longer known.
func (a *Recalled) IsForgotten() bool { return a.Address == "" }

// Answered reports whether it was read for a prompt.
func (a *Recalled) Answered(prompt string) bool { return a.Prompt == markOf(prompt) }

// SoughtBy reports whether it was read for a subject with the same words.
func (a *Recalled) SoughtBy(articles *contract.Articles) bool { return a.Words == wordsOf(articles) }

func wordsOf(articles *contract.Articles) (mark [8]byte) {
	if articles == nil {
		return mark
	}
	return markOf(strings.ToLower(strings.Join(articles.Words, " ")))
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
	a.Began, a.Dates, a.Superseded = a.Began.Join(other.Began), a.Dates.Join(other.Dates), a.Superseded.Join(other.Superseded)
}

// withRecalled adds the articles that a hearing has read. Reading one again only widens what it is about, unless it now weighs more.
func withRecalled(known, read []Recalled) []Recalled {
	for _, a := range slices.Backward(read) {
		i := slices.IndexFunc(known, func(old Recalled) bool { return old.Address == a.Address })
		if i >= 0 && known[i].weight() >= a.weight() {
			known[i].widen(&a)
			known[i].ByOwner = known[i].ByOwner && a.ByOwner
			known[i].Spoke = known[i].Spoke || a.Spoke && a.Prompt == known[i].Prompt
			if a.Opposes { // It may have been corrected in place.
				known[i].Unix = a.Unix
			}
			continue
		}
		if i >= 0 {
			a.widen(&known[i])
			a.ByOwner = a.ByOwner && known[i].ByOwner
			if known[i].Spoke && !a.Spoke {
				a.Spoke, a.Prompt, a.Words = true, known[i].Prompt, known[i].Words
			}
			known = slices.Delete(known, i, i+1)
		}
		known = slices.Insert(known, 0, a)
	}
	return known
}

// trimmed returns the articles that there is room for. Where a loss is paid once, those that
// oppose on the owner's questions have a room of their own, so that neither party can push out the other's.
func trimmed(all []Recalled, paysOnce bool) []Recalled {
	rank := func(a *Recalled) int {
		if paysOnce && a.weight() == 1 { // Or old denials would leave a new loss no room for its own reports.
			return 2
		}
		return a.weight()
	}
	slices.SortStableFunc(all, func(a, b Recalled) int { return cmp.Or(rank(&b)-rank(&a), cmp.Compare(b.Unix, a.Unix)) })
	var owners, others []Recalled
	for _, a := range all {
		if paysOnce && a.Opposes && a.ByOwner {
			owners = append(owners, a)
		} else {
			others = append(others, a)
		}
	}
	return append(fitted(owners, paysOnce), fitted(others, paysOnce)...)
}

// fitted fills one room. Where a loss is paid once, a claimant would gain by having a correction pushed out, so that leaves a mark.
func fitted(all []Recalled, paysOnce bool) (kept []Recalled) {
	var forgotten []Recalled
	size := 0
	for _, a := range all {
		room, binds := 1, paysOnce && a.Opposes
		if binds {
			room = roomToOppose
		}
		switch {
		case !a.IsForgotten() && len(kept) < room*mostRecalled && size+len(a.Address) <= room*mostRecalledBytes:
			kept, size = append(kept, a), size+len(a.Address)
		case binds:
			forgotten = append(forgotten, Recalled{Opposes: true, ByOwner: a.ByOwner, Unix: a.Unix, Began: a.Began, Dates: a.Dates, Superseded: a.Superseded})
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
		marks[nearest].widen(&marks[nearest+1])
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
