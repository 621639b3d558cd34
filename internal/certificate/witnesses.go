package certificate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A namer is a seat that has named some article.
type namer struct {
	seat      int
	spoke     bool
	published int64
	text      record.TextMark
}

// witnesses are a hearing's seats, by what they say of one article.
type witnesses struct {
	roster  *Roster
	ladders *ballot.Ladders

	naming    ballot.Set
	hearing   ballot.Set // those of them to whom it spoke
	others    ballot.Set // those that have voted, and left it out,
	denying   ballot.Set // and those of them that no fault kept from it
	published int64

	text                     record.TextMark // see [Article.Text]
	otherLength, otherDigest ballot.Set      // the seats to which it spoke that differ from the middle one on that
}

// faultless returns the seats whose votes lack no page that they sought, but for links on other sites than one, which may be [noSite].
func (h *Hearing) faultless(t *contract.Template, site int) ballot.Set {
	if h.Offered != nil {
		return nil
	}
	votes := h.Said(t)
	isDown := func(v contract.Voice) bool {
		return v.Kind == contract.Unheard && record.Cause(v.Cause) != record.NotNeeded
	}
	return ballot.SetOf(len(h.Seats), func(seat int) bool {
		if h.Seats[seat].Vote == 0 {
			return false
		}
		voices := votes[h.Seats[seat].Vote-1].Voices
		lacksLink := site != noSite && site < len(voices) && voices[site].Without != contract.NoLink
		return !lacksLink && !slices.ContainsFunc(voices, isDown)
	})
}

const noSite = -1

// witnessesOf takes namers in the order of their seats, and uses up that list.
func witnessesOf(h *Hearing, roster *Roster, ladders *ballot.Ladders, faultless ballot.Set, namers []namer) witnesses {
	find := func(seat int) (int, bool) {
		return slices.BinarySearchFunc(namers, seat, func(n namer, seat int) int { return n.seat - seat })
	}
	w := witnesses{roster: roster, ladders: ladders}
	w.naming = ballot.SetOf(len(h.Seats), func(seat int) bool { _, names := find(seat); return names })
	w.hearing = ballot.SetOf(len(h.Seats), func(seat int) bool { i, names := find(seat); return names && namers[i].spoke })
	w.others = ballot.SetOf(len(h.Seats), func(seat int) bool { return h.Seats[seat].Vote > 0 && !w.naming.Has(seat) })
	w.denying = ballot.SetOf(len(h.Seats), func(seat int) bool { return w.others.Has(seat) && faultless.Has(seat) })
	hearers := slices.DeleteFunc(namers, func(n namer) bool { return !n.spoke })
	slices.SortFunc(hearers, func(a, b namer) int { return cmp.Compare(a.published, b.published) })
	if len(hearers) > 0 {
		w.published = hearers[len(hearers)/2].published
		w.compareTexts(hearers, len(h.Seats))
	}
	return w
}

// compareTexts finds the text that most of some seats have read. If there is one, it is the middle one in any order.
func (w *witnesses) compareTexts(hearers []namer, seats int) {
	slices.SortFunc(hearers, func(a, b namer) int {
		return cmp.Or(cmp.Compare(a.text.Length, b.text.Length), bytes.Compare(a.text.Digest[:], b.text.Digest[:]))
	})
	w.text = hearers[len(hearers)/2].text
	if hearers[0].text == hearers[len(hearers)-1].text {
		return
	}
	texts := map[int]record.TextMark{}
	for _, n := range hearers {
		texts[n.seat] = n.text
	}
	w.otherDigest = ballot.SetOf(seats, func(seat int) bool { return w.hearing.Has(seat) && texts[seat] != w.text })
	w.otherLength = ballot.SetOf(seats, func(seat int) bool {
		return w.hearing.Has(seat) && (texts[seat].IsShorterThan(w.text) || w.text.IsShorterThan(texts[seat]))
	})
	if 2*w.otherDigest.Len() >= len(hearers) {
		w.text = record.TextMark{Length: w.text.Length}
	}
}

// doubtOn returns the larger side, if some seats differ from the rest of those who name it, and either side could be liars.
func (w *witnesses) doubtOn(differing ballot.Set) ballot.Set {
	if differing.Len() == 0 || w.beyondLiars(differing) {
		return nil
	}
	rest := ballot.SetOf(w.roster.Size(), func(seat int) bool { return w.naming.Has(seat) && !differing.Has(seat) })
	if w.beyondLiars(rest) {
		return nil
	}
	return rest.Larger(differing)
}

func (w *witnesses) beyondLiars(seats ballot.Set) bool {
	return w.roster.beyondLiars(seats, w.ladders.Sure)
}

// article returns what they show. It spoke if it did to most who name it, or to more than could be liars. But honest seats
// also name what they have skipped or misread, so those who found nothing in it can outnumber that.
func (w *witnesses) article(address string) Article {
	a := Article{Address: address, Relied: w.beyondLiars(w.naming)}
	isDenied := w.denying.Len() > w.hearing.Len()
	if a.Relied && !isDenied && (2*w.hearing.Len() > w.naming.Len() || w.beyondLiars(w.hearing)) {
		a.Spoke, a.Published, a.Text = true, w.published, w.text
	}
	return a
}

// mayBeLiars reports whether those who name it could all be liars, and so could those who do not.
func (w *witnesses) mayBeLiars() bool { return !w.beyondLiars(w.naming) && !w.beyondLiars(w.others) }

// mayHaveSlipped reports whether seats differ on whether it spoke, either side could be liars and slips, and the missing could change what they show.
func (w *witnesses) mayHaveSlipped() bool {
	if w.hearing.Len() == 0 || w.denying.Len() == 0 || w.ladders.BeyondSlips(w.naming) || w.ladders.BeyondSlips(w.others) {
		return false
	}
	missing := w.roster.Size() - w.naming.Len() - w.others.Len()
	if w.article("").Spoke {
		return w.denying.Len()+missing > w.hearing.Len()
	}
	return missing > 0 && w.hearing.Len()+missing >= w.denying.Len()
}
