package certificate

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Lacks are the sites for which a hearing's seats have excused themselves. They can lengthen a wait, and decide no answer.
//
// Of each site only one account is kept, by the Boyer-Moore vote: if most excuses give the same, or none, that is it.
// So liars can neither fill a record nor, unless they are most of those who are excused, choose what it says. A value never changes.
type Lacks struct {
	_       struct{} `cbor:",toarray"`
	Excuses int
	Sites   []Lack // in the order of their voices
}

// A Lack is the account of one site that leads.
type Lack struct {
	_    struct{} `cbor:",toarray"`
	Gap  record.Gap
	Lead int
}

// With returns the lacks with one more seat's excuse counted.
func (l *Lacks) With(gaps []record.Gap) *Lacks {
	l = cmp.Or(l, new(Lacks))
	next := &Lacks{Excuses: l.Excuses + 1, Sites: slices.Clone(l.Sites)}
	for _, gap := range gaps {
		i, known := slices.BinarySearchFunc(next.Sites, gap.Site, func(lack Lack, site uint8) int { return cmp.Compare(lack.Gap.Site, site) })
		if !known {
			next.Sites = slices.Insert(next.Sites, i, Lack{Gap: record.Gap{Site: gap.Site}, Lead: l.Excuses})
		}
	}
	for i := range next.Sites {
		lack := &next.Sites[i]
		switch said := record.GapOf(lack.Gap.Site, gaps); {
		case lack.Lead == 0:
			lack.Gap, lack.Lead = said, 1
		case said.Cause == lack.Gap.Cause && said.Address == lack.Gap.Address:
			lack.Lead++
		default:
			lack.Lead--
		}
	}
	return next
}

// Stale returns the same lacks, for the next excuse to replace.
func (l *Lacks) Stale() *Lacks {
	var sites []Lack
	for _, gap := range l.Gaps() {
		sites = append(sites, Lack{Gap: gap})
	}
	if sites == nil {
		return nil
	}
	return &Lacks{Sites: sites}
}

// Gaps returns the leading accounts.
func (l *Lacks) Gaps() (gaps []record.Gap) {
	for _, lack := range cmp.Or(l, new(Lacks)).Sites {
		if lack.Gap.Cause != record.NoGap {
			gaps = append(gaps, lack.Gap)
		}
	}
	return gaps
}

// Witnessed returns the accounts that lead by more than could be liars, or by over half of a hearing's seats.
// Seats that are down give no excuse, so one liar may be all who have.
func (l *Lacks) Witnessed(seats, validators int) (gaps []record.Gap) {
	for _, lack := range cmp.Or(l, new(Lacks)).Sites {
		if lack.Gap.Cause != record.NoGap && lack.Lead >= witnessesAmong(seats, validators) {
			gaps = append(gaps, lack.Gap)
		}
	}
	return gaps
}

func witnessesAmong(seats, validators int) int { return 1 + min(seats/2, ballot.Liars(validators)) }

// Unheard returns the sites that as many seats have voted without. A seat's explanation may be a lie, so its address must be one of the brief's.
func (h *Hearing) Unheard(t *contract.Template, brief *contract.Brief, validators int) (gaps []record.Gap) {
	giving, known := map[record.Gap]int{}, slices.Concat(brief.Sources, brief.Links)
	for seat := range h.Revealed().All {
		vote, _ := t.UnpackVote(h.Vote(seat)) // It was taken.
		for site, voice := range vote.Voices[:min(len(vote.Voices), len(brief.Voices))] {
			gap := record.Gap{Site: uint8(site), Cause: record.Cause(voice.Cause)}
			if voice.Kind != contract.Unheard || gap.Cause.Trouble() == record.Well {
				continue
			}
			giving[gap]++
			if giving[gap] == witnessesAmong(len(h.Seats), validators) {
				gap.Address = cmp.Or(h.addressOf(gap, known), record.GapText(brief.AddressOf(site)))
				gaps = append(gaps, gap)
			}
		}
	}
	return gaps
}

func (h *Hearing) addressOf(voted record.Gap, known []string) string {
	for _, a := range h.Accounts {
		if given := record.GapOf(voted.Site, a.Explanation.Gaps); given.Cause == voted.Cause && slices.ContainsFunc(known, given.IsAt) {
			return given.Address
		}
	}
	return ""
}

// OnlyGone reports whether all that the seats lack may have expired: pages that their sites deny, or the entries of a list.
func (l *Lacks) OnlyGone() bool {
	gaps := l.Gaps()
	return gaps != nil && !slices.ContainsFunc(gaps, func(gap record.Gap) bool { return !IsGone(gap) })
}

// IsGone reports whether what a site lacks may have expired.
func IsGone(gap record.Gap) bool {
	return gap.Cause == record.PageMissing || gap.Cause == record.ListShort
}

// Explained gives a vote's gap the address and the words of the first agreeing seat that has explained the same.
func (r *Round) Explained(voted record.Gap, leader int) record.Gap {
	for _, seat := range slices.AppendSeq([]int{leader}, r.Count.Agreed.All) {
		given := record.GapOf(voted.Site, cmp.Or(r.Hearing.Explanation(seat), new(record.Explanation)).Gaps)
		if given.Address != "" && given.Cause == cmp.Or(voted.Cause, given.Cause) {
			return given
		}
	}
	return voted
}
