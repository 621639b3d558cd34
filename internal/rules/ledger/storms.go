package ledger

import (
	"iter"
	"slices"
	"sort"
)

// A Storm is a run of entries, which is more than the hours away from every other. A choice within one rules out nothing in another.
type Storm struct {
	_       struct{} `cbor:",toarray"`
	Hull    Entry    // holds them all. Its Value is what their best choice adds up to, with no deductible or limit
	Entries []Entry  // in order of their ends
}

// A Shelf yields, in order, the Hi of each stored storm from some time on, and a way to read that storm.
type Shelf func(from int64) iter.Seq2[int64, func() *Storm]

// storms are those of a ledger that are in memory.
type storms struct {
	shelf  Shelf
	known  [2]int64         // a stretch of time in which the shelf has no storm that has not been read
	held   []*Storm         // in order
	stored map[int64]*Storm // each that has been read from the shelf, by its Hi, even if another has since taken it in
}

// Near returns the entries that may have begun within the hours of some time.
func (l *Ledger) Near(lo, hi int64) (entries []Entry) {
	for _, s := range l.stormsNear(lo, hi) {
		l.spend(len(s.Entries))
		for _, e := range s.Entries {
			if e.Hi+l.hours >= lo && e.Lo-l.hours <= hi {
				entries = append(entries, e)
			}
		}
	}
	return entries
}

// stormsNear returns the storms that are within the hours of some time.
func (l *Ledger) stormsNear(lo, hi int64) []*Storm {
	lo, hi = lo-l.hours, hi+l.hours
	if l.shelf != nil && (l.stored == nil || lo < l.known[0] || hi > l.known[1]) {
		l.read(lo, hi)
	}
	end := sort.Search(len(l.held), func(i int) bool { return l.held[i].Hull.Lo > hi })
	return l.held[l.firstFrom(lo):end]
}

// read takes from the shelf every storm that reaches into some time.
func (l *Ledger) read(lo, hi int64) {
	if l.stored == nil {
		l.stored = map[int64]*Storm{}
	}
	for from := lo; from <= hi; {
		var steps int
		from, steps = l.readSome(from, hi)
		l.spend(steps)
	}
	l.known = [2]int64{lo, hi}
}

const (
	stormSteps  = 8    // to find a storm on the shelf, beside one for each entry that is read
	stepsInLook = 4096 // after which a look at the shelf ends, since the work cannot pause within one
)

// readSome makes one look at the shelf. It returns where the next must begin, which is after hi if none is needed.
func (l *Ledger) readSome(from, hi int64) (next int64, steps int) {
	for end, storm := range l.shelf(from) {
		if steps += stormSteps; l.stored[end] == nil {
			steps += l.take(storm())
		}
		if end >= hi || steps >= stepsInLook {
			return end + 1, steps
		}
	}
	return hi + 1, steps
}

func (s *storms) firstFrom(hi int64) int {
	return sort.Search(len(s.held), func(i int) bool { return s.held[i].Hull.Hi >= hi })
}

// take holds a storm that has been read from the shelf.
func (s *storms) take(read *Storm) (entries int) {
	s.stored[read.Hull.Hi] = read
	s.held = slices.Insert(s.held, s.firstFrom(read.Hull.Hi), read)
	return len(read.Entries)
}

// replace puts a storm in the place of those that it has taken in.
func (s *storms) replace(old []*Storm, joined *Storm) {
	i := s.firstFrom(joined.Hull.Lo)
	s.held = slices.Replace(s.held, i, i+len(old), joined)
}

// Changes returns the Hi of each storm that is to be taken off the shelf, and those that are then to be put there. Both are in order.
func (l *Ledger) Changes() (gone []int64, made []*Storm) {
	for hi, s := range l.stored {
		if l.held[l.firstFrom(hi)] != s {
			gone = append(gone, hi)
		}
	}
	slices.Sort(gone)
	return gone, slices.DeleteFunc(slices.Clone(l.held), func(s *Storm) bool { return l.stored[s.Hull.Hi] == s })
}
