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

func isDated(t *contract.Template, v contract.Voice) bool {
	return len(v.Statements) > 0 && t.Span(v.Statements[0]) != contract.Span{}
}

func isSilent(v contract.Voice) bool { return v.Kind == contract.Silent }

// speaks includes a site that only withdraws its report.
func speaks(v contract.Voice) bool { return v.Kind == contract.Speaks || v.Kind == contract.Unclear }

// BearingOut returns the articles of the sites that said, to most of a round's seats, just what an answer does.
func (r *Round) BearingOut(c *contract.Case, answer contract.Answer) []Article {
	brief, _ := c.Brief() // It had a subject.
	sites := r.mostly(c.Template(), repeating(c, answer))
	return slices.DeleteFunc(slices.Clone(r.Articles), func(a Article) bool {
		return !a.Spoke || !slices.Contains(sites, slices.Index(brief.Voices, brief.VoiceOf(contract.SiteOf(a.Address))))
	})
}

// repeating returns whether a voice gives an answer's award, and nothing that differs from the answer.
func repeating(c *contract.Case, answer contract.Answer) func(contract.Voice) bool {
	differs := func(said contract.Answer) bool {
		field, err := c.Differs(answer, said)
		return field != "" || err != nil
	}
	return func(v contract.Voice) bool {
		return v.Kind == contract.Speaks && !slices.ContainsFunc(v.Statements, differs)
	}
}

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
		hearing := all.giving(site, speaks)
		sides := [][2]ballot.Set{{hearing, all.giving(site, isMissed)}}
		if k.against != nil && k.q.Held() == nil && slices.ContainsFunc(k.votes, lacksLink) { // for [Round.BearingOut]
			repeats := repeating(k.asCase, k.against.Answer)
			sides = append(sides, [2]ballot.Set{all.giving(site, repeats), all.giving(site, func(v contract.Voice) bool { return speaks(v) && !repeats(v) })})
		}
		for _, side := range sides {
			if most := side[0].Larger(side[1]); min(side[0].Len(), side[1].Len()) > 0 && !k.roster.beyondLiars(most, t.Ladders.Sure) {
				t.Await(count.Naming, most)
				return
			}
		}
	}
}

func lacksLink(v ruledVote) bool { return v.lacks != contract.NoLink }

// keepsVoices reports whether a count ends a try, begins a hold, or makes a sure answer of data.
func (k *Counter) keepsVoices(t *count.Tally) bool {
	if k.q.Held() != nil {
		return t.State.Passes() || t.State == count.Unheard
	}
	if t.State != count.Passed {
		return false
	}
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
