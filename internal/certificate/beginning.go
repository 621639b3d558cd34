package certificate

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
)

// An incident's beginning decides whether it has been paid for already, which no ruling can know. Liars
// are most of a sure count about one time in twenty, and could then move it within its tolerance. So a
// count that pays is held open until its beginning is sure too, or honest validators are seen to differ on it.

// beginnings are each seat's, or 0 for one that has not given the ruling in question.
type beginnings []int64

// beginnings hears every seat with some answer's ruling. One that differs on a number still knows when the incident began.
func (k *Counter) beginnings(of *position) beginnings {
	if of.began == 0 {
		return nil
	}
	all := make(beginnings, len(k.h.Seats))
	for seat := range all {
		if k.h.Seats[seat].Vote > 0 && k.voteOf(seat).sameRuling(of) {
			all[seat] = k.voteOf(seat).began
		}
	}
	return all
}

func (all beginnings) median() int64 {
	given := slices.DeleteFunc(slices.Sorted(slices.Values(all)), func(began int64) bool { return began == 0 })
	if len(given) == 0 {
		return 0
	}
	return given[len(given)/2]
}

func (all beginnings) commonest() (commonest int64) {
	given := map[int64]int{}
	for _, began := range all {
		if began != 0 {
			given[began]++
		}
		if given[began] > given[commonest] {
			commonest = began
		}
	}
	return commonest
}

// outvote reports whether most of them are one beginning, other than this.
func (all beginnings) outvote(own int64) bool {
	commonest, lead := all.commonest(), 0
	for _, began := range all {
		if began == commonest {
			lead++
		} else if began != 0 {
			lead--
		}
	}
	return lead > 0 && own != commonest
}

// dated takes a count that has passed around an answer with the median beginning instead, if its own leader lacks that and one passes.
func (k *Counter) dated(t Tally, weights []int) Tally {
	leader := k.voteOf(t.Leader)
	began := k.beginnings(leader).median()
	if leader.began == began {
		return t
	}
	eligible := func(p *position) bool { return p.began == began && p.sameRuling(leader) }
	first := slices.IndexFunc(k.votes, func(p position) bool { return eligible(&p) })
	if other := k.around(&k.votes[k.widest(weights, first, eligible)]); other.Verdict == Passed {
		return other
	}
	return t
}

// Firm is [Counter.Tally], except that a count is still open while liars could have chosen its
// beginning. That is while some other beginning could be the one that all the honest share.
// It is for a hearing that is over, and so takes the missing to be the faulty, if they are few enough.
func (k *Counter) Firm() Tally { return k.firm(0) }

// SoFar is [Counter.Firm], for a hearing that goes on. Liars need no model, so the missing may all be honest seats that are still reading.
func (k *Counter) SoFar() Tally {
	missing := k.roster.Size()
	for _, weight := range k.weights(func(int) bool { return true }) {
		missing -= weight
	}
	return k.firm(missing)
}

// firm allows that so many more seats may yet give one beginning.
func (k *Counter) firm(coming int) Tally {
	t := k.Tally()
	if t.Verdict != Passed || t.Upholds || k.voteOf(t.Leader).began == 0 {
		return t
	}
	all, liars := k.beginnings(k.voteOf(t.Leader)), ballot.Liars(k.roster.Size())
	// Liars and one slip are more than a third. So that many will do only where the honest would have outvoted them.
	fair := k.roster.Size()-t.Revealed <= liars && !all.outvote(all[t.Leader])
	var fewest ballot.Set
	margin, stands := 0, true // by how many those outnumber their rival's seats, and whether it passes if no more come
	for _, rival := range all.rivals(all[t.Leader]) {
		against := ballot.SetOf(len(all), func(seat int) bool { return all[seat] != 0 && all[seat] != rival })
		lead := against.Len() - ballot.SetOf(len(all), func(seat int) bool { return all[seat] != 0 && all[seat] == rival }).Len()
		sure, bare := reaches(against, k.ladders.Sure) || against.Len() >= k.ladders.Backing, fair && against.Len() > liars
		stands = stands && (sure || bare)
		if refuted := sure || bare && lead >= coming; !refuted && (fewest == nil || against.Len() < fewest.Len()) {
			fewest, margin = against, lead
		}
	}
	if fewest == nil {
		return t
	}
	t.Count, t.Hopeless, t.Stands = Count{Agreed: fewest}, false, stands
	if margin >= 0 && len(all) == k.roster.Size() { // Those who are away are waited for, if they could outvote it.
		t.waitFor(margin + 1)
	}
	return t
}

// rivals returns the beginnings other than one. Among them is 0, which stands for any that nobody has given yet.
func (all beginnings) rivals(own int64) []int64 {
	rivals := slices.DeleteFunc(append(slices.Clone(all), 0), func(began int64) bool { return began == own })
	slices.Sort(rivals)
	return slices.Compact(rivals)
}

// reaches reports whether some seats reach the bar on a rung of a ladder.
func reaches(seats ballot.Set, ladder ballot.Ladder) bool {
	return slices.ContainsFunc(ladder, func(rung ballot.Rung) bool { return seats.Below(rung.Seats) >= rung.Bar })
}

func larger(a, b ballot.Set) ballot.Set {
	if b.Len() > a.Len() {
		return b
	}
	return a
}

// Last is [Counter.Firm], for a hearing whose missing seats withhold their answers. If those are few enough to
// be liars, every honest seat has spoken. A beginning that they all share would then outvote any other.
func (k *Counter) Last() Tally {
	t, validators := k.Tally(), k.roster.Size()
	heard := len(k.h.Seats) == validators && validators-t.Revealed <= ballot.Liars(validators)
	if t.Verdict == Passed && heard && !k.beginnings(k.voteOf(t.Leader)).outvote(k.voteOf(t.Leader).began) {
		return t
	}
	return k.Firm()
}
