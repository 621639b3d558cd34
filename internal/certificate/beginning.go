package certificate

import (
	"iter"
	"slices"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// An incident's beginning decides whether it has been paid for already, which no ruling can know. Liars
// are most of a sure count about one time in twenty, and could then move it within its tolerance. So a
// count that pays is held open until its beginning is sure too, or honest validators are seen to differ on it.
// Whatever doubt is left then goes on record, and the policy pays only what is due whichever way it falls.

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

// SoFar is [Counter.Tally], except that a count is still open while some other beginning could be the one that
// all the honest share. Liars need no model, so the missing may all be honest seats that are still reading.
// An appeal's is also open while it could yet correct a figure.
func (k *Counter) SoFar() Tally {
	t := k.awaitBeginning(k.Tally())
	if t.Verdict == Passed {
		return k.awaitCorrection(t)
	}
	return t
}

func (k *Counter) awaitBeginning(t Tally) Tally {
	if t.Verdict != Passed || t.Upholds || k.voteOf(t.Leader).began == 0 {
		return t
	}
	all, liars, missing := k.beginnings(k.voteOf(t.Leader)), ballot.Liars(k.roster.Size()), k.roster.Size()-t.Revealed
	// Liars and one slip are more than a third. So that many will do only where the honest would have outvoted them.
	fair := missing <= liars && !all.outvote(all[t.Leader])
	var fewest ballot.Set
	margin := 0 // by how many those outnumber their rival's seats
	for _, rival := range all.rivals(all[t.Leader]) {
		against := all.against(rival)
		lead := 2*against.Len() - all.against(0).Len()
		if refuted := k.rulesOut(against) || fair && against.Len() > liars && lead >= missing; !refuted && (fewest == nil || against.Len() < fewest.Len()) {
			fewest, margin = against, lead
		}
	}
	if fewest == nil {
		return k.awaitCertainty(t, missing)
	}
	t.Count, t.Hopeless, t.Stands = Count{Agreed: fewest}, false, fair
	if margin >= 0 && len(all) == k.roster.Size() { // Those who are away are waited for, if they could outvote it.
		t.waitFor(margin + 1)
	}
	return t
}

// awaitCertainty holds a count open while the missing could remove a doubt about its beginning. That
// would stay with the incident for good, so a seat that is slow or away would cost some claim its answer.
// A doubt that a sure bar of seats find in their own sites is a true one, and more seats would only find it too.
func (k *Counter) awaitCertainty(t Tally, missing int) Tally {
	if missing == 0 {
		return t
	}
	for _, d := range k.doubted(k.voteOf(t.Leader)) {
		if lacking := max(k.ladders.Backing-d.against.Len(), 1); lacking <= missing && !k.rulesOut(d.sharing) {
			t.Count, t.Hopeless, t.Stands = Count{Agreed: larger(d.against, d.sharing)}, false, true
			t.waitFor(lacking)
			break
		}
	}
	return t
}

// Last is [Counter.SoFar], for a hearing that is over. If the missing are few enough to be liars, they must
// not stop the claim. They may be honest all the same, so no payment rests on a beginning that is in [Counter.doubt].
func (k *Counter) Last() Tally {
	if t := k.SoFar(); !t.Stands {
		return t
	}
	return k.Tally()
}

// doubt returns how far an answer's beginning may lie from one that all the honest share.
func (k *Counter) doubt(leader *position) (doubt contract.Doubt) {
	for off := range k.doubted(leader) {
		doubt.Earlier, doubt.Later = max(doubt.Earlier, -off), max(doubt.Later, off)
	}
	return doubt
}

// A division is the seats that rule out some beginning, and those whose own sites leave it open beside another.
type division struct{ against, sharing ballot.Set }

// doubted yields how much later each such beginning is, and how the seats divide on it. A sure bar of seats are within the answer's
// tolerance, which rules out whatever lies beyond. Every seat that dates the incident has a say, whatever else it found.
func (k *Counter) doubted(leader *position) iter.Seq2[int64, division] {
	return func(yield func(int64, division) bool) {
		if leader.began == 0 {
			return
		}
		seats := len(k.h.Seats)
		earliest, latest := make(beginnings, seats), make(beginnings, seats)
		for seat := range seats {
			if k.h.Seats[seat].Vote > 0 && !k.voteOf(seat).missed {
				earliest[seat], latest[seat] = k.voteOf(seat).earliest, k.voteOf(seat).latest
			}
		}
		for _, rival := range slices.Concat(earliest, latest).rivals(leader.began) {
			off := rival - leader.began
			if max(off, -off) > k.asCase.Template().IncidentAt(rival).Tolerance {
				continue
			}
			allows := func(seat int) bool { return earliest[seat] <= rival && rival <= latest[seat] }
			d := division{
				against: ballot.SetOf(seats, func(seat int) bool { return earliest[seat] != 0 && !allows(seat) }),
				sharing: ballot.SetOf(seats, func(seat int) bool { return earliest[seat] != latest[seat] && allows(seat) }),
			}
			if !k.rulesOut(d.against) && !yield(off, d) {
				return
			}
		}
	}
}

// rulesOut reports whether the seats against a beginning are more than liars and slips could be, and not all of one operator or family.
func (k *Counter) rulesOut(against ballot.Set) bool {
	return (reaches(against, k.ladders.Sure) || against.Len() >= k.ladders.Backing) && k.roster.spans(k.h, against, len(k.h.Seats))
}

// against returns the seats that give a beginning, and not this one.
func (all beginnings) against(rival int64) ballot.Set {
	return ballot.SetOf(len(all), func(seat int) bool { return all[seat] != 0 && all[seat] != rival })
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
