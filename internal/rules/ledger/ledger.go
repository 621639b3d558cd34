package ledger

import (
	"math/bits"
	"slices"
)

// A Ledger is one policy's, opened under its terms as they stand. It reads only the storms that it needs,
// and changes nothing on its shelf: whoever means to keep what it has entered stores its Account and its [Ledger.Changes].
type Ledger struct {
	Account
	chooser
	storms
	hasSupposed bool // some entries that Paid and Owed do not yet allow for
}

// An Account is what a ledger keeps beside its storms. Only Paid and Carried are facts. The rest follows from the entries.
type Account struct {
	_          struct{} `cbor:",toarray"`
	Paid, Owed int64
	Parts      []part // by version, up to the last that has any loss
	Longest    int    // the most entries that a storm has had
	Entries    int    // in all its storms
	Carried    *carried
	Latest     int   // the last version that any entry has
	Period     int   // that the sum had reached,
	Used       int64 // and what a further loss would find used of that period's limit, by the choice that suits it best
}

// A part sums up the storms that begin under one version.
type part struct {
	_        struct{} `cbor:",toarray"`
	Plain    wideSum  // the worth of those that have no other version. Together they pay as one loss of that sum would
	Mixed    int      // the entries of the one that has later versions too, if there is one,
	MixedEnd int64    // and its Hi
}

// A wideSum has 128 bits, so that what was added to it can always be taken off again.
type wideSum struct {
	_         struct{} `cbor:",toarray"`
	High, Low uint64
}

func (s *wideSum) add(n int64) {
	var carry uint64
	s.Low, carry = bits.Add64(s.Low, uint64(n), 0)
	s.High += carry + uint64(n>>63)
}

func (s wideSum) capped() int64 {
	if s.High > 0 {
		return NoLimit
	}
	return int64(min(s.Low, NoLimit))
}

// Open returns a ledger that has so far come to an account. A new policy's is zero, and needs no shelf.
func Open(terms []Terms, hours int64, account Account, shelf Shelf) *Ledger {
	account.Parts = slices.Clone(account.Parts)
	return &Ledger{Account: account, chooser: chooser{terms: account.Carried.cut(terms), hours: hours}, storms: storms{shelf: shelf}}
}

// Steps counts the work that the ledger has done since it was opened. A step is a look at one entry or one choice.
func (l *Ledger) Steps() int { return l.steps }

// Terms returns those that it pays by.
func (l *Ledger) Terms() []Terms { return l.terms }

// Weight is the most entries that one claim may have to go through.
func (a *Account) Weight() int { return a.Longest + a.Mixed() }

// Mixed counts the entries of the storms that reach across a change of terms. A claim may have to follow a choice for each.
func (a *Account) Mixed() (entries int) {
	for _, p := range a.Parts {
		entries += p.Mixed
	}
	return entries
}

// A Payment is what one claim comes to.
type Payment struct {
	Paid    int64
	Owed    int64 // by the policy in all, with this claim
	Before  int64 // what the policy had paid
	Worth   int64 // of its greatest entry
	Due     int64 // what the claim adds to the awards of the losses that are apart
	IsNew   bool  // it added an entry
	InDoubt bool  // it might have been paid more, if its own beginning and those near it were known exactly
}

// Claim enters a finding, and pays it. That is never more than it is worth, and only after an upgrade does that bound bite.
func (l *Ledger) Claim(f Finding) Payment {
	if len(f.Values) == 0 {
		return Payment{Owed: l.Owed, Before: l.Paid}
	}
	l.prepareFor(f.Lo)
	entries, most := l.EntriesOf(f), Value{}
	if l.hasSurplusBefore(f.Hi) && l.wouldAdd(entries) { // It may be a later loss. If it bore the surplus, no better date could bring that back.
		l.forgive()
	}
	for _, e := range entries {
		most = most.orMore(e.Value)
	}
	hoped, owed := l.mostIfExact(f), l.Owed
	p := Payment{Before: l.Paid, Worth: most.Worth}
	if entries = l.lacking(entries); len(entries) > 0 {
		p.Due, p.IsNew = min(l.enter(entries), most.Award), true
		l.sumUp()
	}
	p.Owed, p.InDoubt = l.Owed, hoped > l.Owed-owed || f.Throughout != nil // A later edition may give it more.
	p.Paid = max(min(l.Owed-l.Paid, most.Worth), 0)
	l.Paid += p.Paid
	return p
}

// prepareFor readies the ledger for a loss that began at some time. What is owed is worked out
// again, since a policy that the rules no longer take may have been given other limits in a move.
func (l *Ledger) prepareFor(began int64) {
	before := l.Owed
	l.sumUp()
	if l.hasSupposed {
		l.Paid, l.hasSupposed = plus(l.Paid, l.Owed-before), false
	}
	if l.hasSurplusBefore(began) {
		l.forgive()
	}
}

func (v Value) orMore(o Value) Value {
	return Value{Award: max(v.Award, o.Award), Worth: max(v.Worth, o.Worth)}
}

// Left returns what one more loss under a version would add, however great it was, if it began apart from all others.
// It forgives a surplus as that loss would, so the ledger must not be stored afterward.
// Any reader may ask this, so for the latest terms it goes by the account, and reads no storm.
func (l *Ledger) Left(version int) int64 {
	terms := l.terms[version]
	if version < l.Latest || terms.Limit > NoLimit-terms.Deductible || l.hasSurplusBefore(NoLimit) {
		l.prepareFor(NoLimit)
		return l.owedWith(version, NoLimit) - l.Owed
	}
	if terms.Period == l.Period {
		terms.Limit = max(terms.Limit-l.Used, 0)
	}
	return min(terms.Limit, NoLimit-l.Owed)
}

// sumUp works out what is owed, and what [Ledger.Left] needs.
func (l *Ledger) sumUp() {
	tallies := l.talliesWith(0, 0)
	l.Owed, l.Period, l.Used = best(tallies), tallies[0].period, NoLimit
	for _, t := range tallies {
		l.Used = min(l.Used, plus(t.paid, l.Owed-t.total))
	}
}

// owedWith is [Owed] of all the entries, and of one more loss under some version that is apart from them all.
func (l *Ledger) owedWith(version int, worth int64) int64 { return best(l.talliesWith(version, worth)) }

func (l *Ledger) talliesWith(version int, worth int64) []tally {
	tallies := []tally{{}}
	for v := range max(len(l.Parts), version+1) {
		var p part
		if v < len(l.Parts) {
			p = l.Parts[v]
		}
		if v == version {
			p.Plain.add(worth)
		}
		if sum := p.Plain.capped(); sum > 0 {
			tallies = l.advance(tallies, []Entry{{First: v, Last: v, Value: Value{Worth: sum}}})
		}
		if p.Mixed > 0 {
			tallies = l.advance(tallies, l.stormsNear(p.MixedEnd, p.MixedEnd)[0].Entries)
		}
	}
	return tallies
}

// enter joins some entries, which overlap, with the storms near them. It returns what that adds to the awards.
func (l *Ledger) enter(entries []Entry) (due int64) { return l.join(entries, entries) }

// join makes one storm of some entries and all that are near or between them. It drops the old entries that any of covering covers.
func (l *Ledger) join(entries, covering []Entry) (due int64) {
	hull := hullOf(entries)
	near := l.stormsNear(hull.Lo, hull.Hi)
	var all []Entry
	var awarded int64
	for _, s := range near {
		l.count(s, -1)
		all, awarded = append(all, s.Entries...), plus(awarded, s.Hull.Value.Award)
	}
	all = slices.DeleteFunc(all, func(x Entry) bool {
		l.spend(len(covering))
		return isCovered(x, covering)
	})
	all = append(all, entries...)
	slices.SortStableFunc(all, byEnd)
	joined := &Storm{Hull: hullOf(all), Entries: all}
	for _, s := range near { // It keeps the time of an entry that has been dropped, so that storms only ever grow.
		joined.Hull = hullOf([]Entry{joined.Hull, s.Hull})
	}
	joined.Hull.Value = l.mostApart(all)
	l.count(joined, +1)
	l.replace(near, joined)
	l.Longest = max(l.Longest, len(all))
	return joined.Hull.Value.Award - awarded
}

// count adds a storm to the part of its first version, or takes it off.
func (l *Ledger) count(s *Storm, sign int) {
	for len(l.Parts) <= s.Hull.First {
		l.Parts = append(l.Parts, part{})
	}
	l.Entries, l.Latest = l.Entries+sign*len(s.Entries), max(l.Latest, s.Hull.Last)
	if p := &l.Parts[s.Hull.First]; s.Hull.First == s.Hull.Last {
		p.Plain.add(int64(sign) * s.Hull.Value.Worth)
	} else {
		p.Mixed, p.MixedEnd = p.Mixed+sign*len(s.Entries), s.Hull.Hi
	}
}

// mostApart returns the greatest award, and the greatest worth, that any choice of some entries adds up to.
func (l *Ledger) mostApart(entries []Entry) Value {
	after := make([]Value, len(entries)+1)
	for i, e := range entries {
		before := after[apartFrom(e, entries[:i], l.hours)]
		after[i+1] = after[i].orMore(Value{Award: plus(before.Award, e.Value.Award), Worth: plus(before.Worth, e.Value.Worth)})
		l.spend(1)
	}
	return after[len(entries)]
}

func hullOf(entries []Entry) Entry {
	hull := entries[0]
	for _, e := range entries {
		hull = Entry{Lo: min(hull.Lo, e.Lo), Hi: max(hull.Hi, e.Hi), First: min(hull.First, e.First), Last: max(hull.Last, e.Last)}
	}
	return hull
}
