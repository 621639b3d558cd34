package certificate

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/count"
)

// Seats agree on an answer, and not on which sites gave it. But a later count must know that, to tell a withdrawal
// or a lost correction from a site that never spoke. It believes most of the seats, and [Counter.DelayVoices] sees that those are not all liars.

// Quiet returns the sites, by their voices, that a round found silent. They have nothing to withdraw.
func (r *Round) Quiet(t *contract.Template) []int { return r.mostly(t, isSilent) }

// Speaking returns the sites that most of its seats heard say something.
func (r *Round) Speaking(t *contract.Template) []int { return r.mostly(t, speaks) }

// Told returns the beginning that each site gave, by most of the seats that heard it speak. That is zero for a denial or a withdrawal.
// A seat reads only the sites that it needs, so those may be few.
func (r *Round) Told(t *contract.Template) map[int]contract.Span {
	if r.Carried {
		return nil
	}
	all, told := voicesOf(r.Hearing, t), map[int]contract.Span{}
	for site := range all.sites {
		switch said, heard := all.beginnings(t, site), all.giving(site, speaks).Len(); {
		case 2*len(said) > heard:
			told[site] = middleOf(said)
		case heard > 0:
			told[site] = contract.Span{}
		}
	}
	return told
}

func isDated(t *contract.Template, v contract.Voice) bool {
	return len(v.Statements) > 0 && t.Span(v.Statements[0]) != contract.Span{}
}

func isSilent(v contract.Voice) bool { return v.Kind == contract.Silent }

// speaks includes a site that only withdraws its report.
func speaks(v contract.Voice) bool { return v.Kind == contract.Speaks || v.Kind == contract.Unclear }

// mostly returns the sites that most seats gave some kind of voice.
func (r *Round) mostly(t *contract.Template, is func(contract.Voice) bool) (sites []int) {
	if r.Carried {
		return nil
	}
	all, revealed := voicesOf(r.Hearing, t), r.Hearing.Revealed().Len()
	for site := range all.sites {
		if 2*all.giving(site, is).Len() > revealed {
			sites = append(sites, site)
		}
	}
	return sites
}

// Beginning returns the one that a round's sites gave, whatever the count made of it. That is the middle
// one, by seats and then by sites. It is zero unless most of the sites that spoke gave one, to most of the seats.
func (r *Round) Beginning(t *contract.Template) contract.Span {
	all, speaking := voicesOf(r.Hearing, t), r.Speaking(t)
	var given []contract.Span
	for _, site := range speaking {
		if said := all.beginnings(t, site); 2*len(said) > r.Hearing.Revealed().Len() {
			given = append(given, middleOf(said))
		}
	}
	if 2*len(given) <= len(speaking) {
		return contract.Span{}
	}
	return middleOf(given)
}

func middleOf(spans []contract.Span) contract.Span {
	slices.SortFunc(spans, func(a, b contract.Span) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(a.Last, b.Last))
	})
	return spans[len(spans)/2]
}

// DelayVoices holds open a count on whose sites a later one may rest, while its seats differ on whether one spoke, and either side could be liars.
// The counter must not be ahead of its hearing.
func (k *Counter) DelayVoices(t *count.Tally) {
	if len(k.votes) < 2 || t.Revealed > 2*ballot.Liars(k.roster.Size()) || !k.keepsVoices(t) {
		return
	}
	all := voicesOf(k.h, k.asCase.Template())
	isMissed := func(v contract.Voice) bool { return !speaks(v) && record.Cause(v.Cause) != record.NotNeeded }
	for site := range all.sites {
		hearing, missing := all.giving(site, speaks), all.giving(site, isMissed)
		if most := hearing.Larger(missing); min(hearing.Len(), missing.Len()) > 0 && !k.roster.beyondLiars(most, t.Ladders.Sure) {
			t.Await(count.Naming, most)
			return
		}
	}
}

// keepsVoices reports whether a count ends a try, begins a hold, or makes a sure answer of data.
func (k *Counter) keepsVoices(t *count.Tally) bool {
	if k.q.Held() != nil {
		return t.State.Passes() || t.State == count.Unheard
	}
	if t.State != count.Passed {
		return false
	}
	lacksLink := func(v ruledVote) bool { return v.lacks != contract.NoLink }
	return t.Sure && k.asCase.Template().ReadsData || slices.ContainsFunc(k.votes, lacksLink)
}

// voices are a hearing's votes, site by site. [Hearing.Said] may not show that.
type voices struct {
	seats []Seat
	votes []contract.Vote
	sites int
}

func voicesOf(h *Hearing, t *contract.Template) voices {
	all := voices{seats: h.Seats, votes: make([]contract.Vote, len(h.Votes))}
	for i, packed := range h.Votes {
		all.votes[i], _ = t.UnpackVote(packed) // It was taken.
		all.sites = max(all.sites, len(all.votes[i].Voices))
	}
	return all
}

func (all voices) giving(site int, is func(contract.Voice) bool) ballot.Set {
	return ballot.SetOf(len(all.seats), func(seat int) bool {
		place := all.seats[seat].Vote
		return place > 0 && site < len(all.votes[place-1].Voices) && is(all.votes[place-1].Voices[site])
	})
}

// beginnings returns that of a site's first statement, for each seat that heard one.
func (all voices) beginnings(t *contract.Template, site int) (said []contract.Span) {
	for seat := range all.giving(site, func(v contract.Voice) bool { return isDated(t, v) }).All {
		said = append(said, t.Span(all.votes[all.seats[seat].Vote-1].Voices[site].Statements[0]))
	}
	return said
}
