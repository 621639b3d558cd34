package record

import (
	"slices"
	"strings"
)

// A Gap says why a seat has neither a report nor silence from one site. It is for people, and decides nothing.
type Gap struct {
	_       struct{} `cbor:",toarray"`
	Site    uint8    // the index of its voice in a vote
	Cause   Cause
	Address string // of the page at fault
	Detail  string // in the words of the site, the model or the reader
}

// A Cause is the reason for a gap. Results keep its number, so new ones go last.
type Cause uint8

const (
	NoGap Cause = iota

	NotNeeded   // the other sites had settled the answer
	PageDown    // it could not be fetched, or made into text
	PageMissing // its site has listed it or served it, and now denies it
	PageMoved   // its address leads to something else
	PageCut     // it reports nothing, but a part was not read
	ListShort   // the site's lists do not show all that it has published
	OtherForm   // the data or the page is not as the template declares

	ModelDown
	ModelRefused
	ModelNonsense
	ModelSawNotice

	Disputed
	OnlyObjections
	ManyStatements
	MostlyRest

	TooLong   // the vote had no room for what it says
	Forgotten // the policy had none for an article that opposed

	Causes // how many there are
)

var causes = [Causes + 1]struct{ code, words string }{
	NoGap:          {"none", "it was heard"},
	NotNeeded:      {"not_needed", "it was not waited for"},
	PageDown:       {"page_down", "the page could not be read"},
	PageMissing:    {"page_missing", "the page is missing"},
	PageMoved:      {"page_moved", "the address leads to another page, or to one that says less than it did"},
	PageCut:        {"page_cut", "only a part of the page could be read"},
	ListShort:      {"list_short", "the list does not show all that the site has published within the dates"},
	OtherForm:      {"other_form", "the source is not as the template declares"},
	ModelDown:      {"model_down", "the model could not be reached"},
	ModelRefused:   {"model_refused", "the model refused the page, or could not take all of it"},
	ModelNonsense:  {"model_nonsense", "the model's replies about the page made no sense"},
	ModelSawNotice: {"model_saw_notice", "the page loaded, but the model took it for an error notice"},
	Disputed:       {"disputed", "the page withdraws or disputes the report"},
	OnlyObjections: {"only_objections", "the answer is stated only where it cannot count as the site's report"},
	ManyStatements: {"many_statements", "the site gives more than three different answers"},
	MostlyRest:     {"mostly_rest", "most of the page could not be told from other people's text"},
	TooLong:        {"too_long", "its answer is too long to fit in a vote beside the others"},
	Forgotten:      {"forgotten", "the policy has relied on more articles than it can remember, and one may have corrected this report"},
	Causes:         {"unknown", "unknown"},
}

// Code names the cause for programs.
func (c Cause) Code() string { return causes[min(c, Causes)].code }

func (c Cause) String() string { return causes[min(c, Causes)].words }

// Lasts reports whether waiting would not mend it. The site is then unclear, and otherwise unheard.
func (c Cause) Lasts() bool { return Disputed <= c && c <= MostlyRest }

// Trouble returns what a seat that must wait for it says is wrong.
func (c Cause) Trouble() Trouble {
	switch c {
	case NoGap, NotNeeded:
		return Well
	case ModelDown:
		return NoModel
	case ModelRefused, ModelNonsense, ModelSawNotice:
		return Nonsense
	}
	return NoPages
}

// The most that an excuse or an explanation may say of gaps. They are copied into the record of each question on a hearing.
const (
	MaxGaps    = 2 * MaxSources // as many as there may be sites
	MaxGapText = 250            // bytes, of an address or a detail
)

// GapsFit reports whether gaps are within the bounds.
func GapsFit(gaps []Gap) bool {
	return len(gaps) <= MaxGaps && !slices.ContainsFunc(gaps, func(gap Gap) bool {
		return gap.Site >= MaxGaps || max(len(gap.Address), len(gap.Detail)) > MaxGapText
	})
}

// GapOf returns a site's gap, whose cause is [NoGap] if it has none.
func GapOf(site uint8, gaps []Gap) Gap {
	if i := slices.IndexFunc(gaps, func(gap Gap) bool { return gap.Site == site }); i >= 0 {
		return gaps[i]
	}
	return Gap{Site: site}
}

func (p *packer) gaps(gaps []Gap) {
	packList(p, gaps, leastRecord, func(gap *Gap) {
		p.fixed(gap.Site, byte(gap.Cause))
		p.text(gap.Address)
		p.text(gap.Detail)
	})
}

func (u *unpacker) gaps() []Gap {
	return unpackList(u, leastRecord, func(gap *Gap) {
		*gap = Gap{Site: u.byte(), Cause: Cause(u.byte()), Address: u.text(), Detail: u.text()}
	})
}

// GapText returns as much of an address or a detail as a gap holds.
func GapText(text string) string { return strings.ToValidUTF8(text[:min(len(text), MaxGapText)], "") }

// IsAt reports whether a gap gives an address.
func (g Gap) IsAt(address string) bool { return g.Address == GapText(address) }
