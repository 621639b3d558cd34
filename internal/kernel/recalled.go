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

// A policy keeps so many articles. If it pays a loss only once, it has more room for those that oppose, and an archive for the rest of those.
const (
	mostRecalled, mostRecalledBytes = 24, record.MaxArticles
	roomToOppose                    = 4 // times as much
	editionsWithRooms               = 4 // any before the latest few share theirs

	longestQuestion = 2 << 10 // bytes of a prompt that is kept
)

// Recalled is an article that one of a policy's hearings relied on.
type Recalled struct {
	_         struct{} `cbor:",toarray"`
	Address   string   // or "", if it is a placeholder for opposing ones that a question has no room for
	IsPrimary bool     // it is no article, but a page of the primary's, which other args would not name
	Opposes   bool     // it speaks against paying more than that hearing did, and so never becomes silence
	Pays      bool     // that hearing paid something
	Overturns bool     // it paid less than the one before it, which no claimant can bring about just by asking
	Spoke     bool     // its own text is known to have said something,
	Prompt    [8]byte  // in answer to this,
	Words     string   // and was sought by these, one to a line
	Moves     int      // before the edition that relied on it. It is kept once for each. A payer may have made one up, so once archived it binds none before.
	ByOwner   bool     // only questions that the owner has brought about have relied on it, so once archived it binds nobody else
	Unix      int64    // when that hearing ended, in milliseconds

	// By these a seat tells whether it still has what it said. Both are zero if earlier rules read it, and it is then taken not to.
	Text     record.TextMark
	Question string // the prompt itself, unless that is too long

	// What it is about:
	Began      contract.Span // the incidents that its hearings found,
	Dates      contract.Span // the dates of the questions whose hearings found none,
	Superseded contract.Span // and whatever its site published in this span, which those hearings did not read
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
	first, second := *a, read
	if read.Spoke && (!a.Spoke || read.Opposes && !a.Opposes) {
		first, second = read, *a
	}
	if weighsMore = read.weight() > a.weight(); weighsMore {
		*a, read = read, *a
	} else if read.Opposes { // It may have been corrected in place.
		a.Unix = read.Unix
	}
	a.share(&read)
	a.keepSaid(&first, &second)
	return weighsMore
}

// keepSaid keeps the question of the first reading in which it spoke against a payment, and the texts of both.
// A claimant could otherwise find a question that a teaser answers, and have that pass for the article.
func (a *Recalled) keepSaid(first, second *Recalled) {
	a.Spoke, a.Prompt, a.Words, a.Text, a.Question = first.Spoke, first.Prompt, first.Words, first.Text, first.Question
	switch {
	case !second.Spoke:
	case a.Prompt == second.Prompt:
		a.Text, a.Question = a.Text.Join(second.Text), cmp.Or(a.Question, second.Question)
	case a.Text != record.TextMark{}:
		a.Text = a.Text.Join(second.Text)
	}
}

// withRecalled adds the articles that a hearing has read.
func withRecalled(known, read []Recalled) []Recalled {
	for _, a := range slices.Backward(read) {
		if i := slices.IndexFunc(known, func(old Recalled) bool { return old.Address == a.Address && old.Moves == a.Moves }); i >= 0 {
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
	a.Unix = max(a.Unix, all[i].Unix)
	all[i].Unix = a.Unix
	all[i].merge(a)
	return all
}

// trimmed returns the articles that there is room for, and the others that must not be forgotten. Where a loss is paid once, those that oppose on the
// owner's questions have a room of their own, so that neither party can push out the other's. Nor can one edition push out another's.
func trimmed(all []Recalled, paysOnce bool) (kept, spilled []Recalled) {
	rank := func(a *Recalled) int {
		if paysOnce && a.weight() == 1 { // Or old denials would leave a new loss no room for its own reports.
			return 2
		}
		return a.weight()
	}
	slices.SortStableFunc(all, func(a, b Recalled) int { return cmp.Or(rank(&b)-rank(&a), cmp.Compare(b.Unix, a.Unix)) })
	for _, edition := range byEdition(all) {
		var owners, others []Recalled
		for _, a := range edition {
			if paysOnce && a.Opposes && a.ByOwner {
				owners = append(owners, a)
			} else {
				others = append(others, a)
			}
		}
		for _, room := range [][]Recalled{owners, others} {
			fit, spare := fitted(room, paysOnce)
			kept, spilled = append(kept, fit...), append(spilled, spare...)
		}
	}
	return kept, spilled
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

// fitted is [trimmed] for one room.
func fitted(all []Recalled, paysOnce bool) (kept, spilled []Recalled) {
	size := 0
	for _, a := range all {
		room, binds := 1, paysOnce && a.Opposes
		if binds {
			room = roomToOppose
		}
		switch {
		case !a.IsForgotten() && len(kept) < room*mostRecalled && size+a.size() <= room*mostRecalledBytes:
			kept, size = append(kept, a), size+a.size()
		case binds:
			spilled = append(spilled, a)
		}
	}
	return kept, spilled
}

func (a *Recalled) size() int { return len(a.Address) + len(a.Words) }

// Recalls returns an article as an earlier hearing on the policy read it, or nil.
func (m *Matter) Recalls(address string) *Recalled {
	if i := slices.IndexFunc(m.Recalled, func(a Recalled) bool { return a.Address == address }); i >= 0 {
		return &m.Recalled[i]
	}
	return nil
}
