package ledger

import (
	"maps"
	"slices"
)

// mostIfExact returns the most that a finding might add to what is owed, if its beginning and those near it were known exactly.
// It is 0 if nothing turns on that. It decides only a note and no money, so it errs toward doubt, which leaves the claim open to a better date.
func (l *Ledger) mostIfExact(f Finding) (most int64) {
	first, last, isWhole := l.versionsDuring(f.Lo, f.Hi)
	isVague := f.Lo < f.Hi && (!isWhole || first != last || !f.judges(f.Lo, f.Hi))
	possible := map[int]bool{}
	for v, terms := range l.terms {
		if lo, hi := max(f.Lo, terms.From), min(f.Hi, terms.Until-1); lo <= hi && (f.judges(lo, lo) || f.judges(hi, hi)) {
			possible[v] = true
		}
	}
	isSurelyNear := func(x Entry) bool { return max(f.end()-x.Lo, x.Hi-f.Lo) <= l.hours }
	for _, x := range l.Near(f.Lo, f.end()) {
		if x.Joined {
			continue
		}
		isVague = isVague || !isSurelyNear(x) || x.First != x.Last
		for v := x.First; v <= x.Last && x.Lo <= f.Hi && f.judges(x.Lo, x.Hi); v++ {
			possible[v] = true
		}
	}
	if !isVague {
		return 0
	}
	var counted int64 // what the entries add that it could never be paid beside
	for _, s := range l.stormsNear(f.Lo, f.end()) {
		counted = plus(counted, s.Hull.Value.Worth-l.mostApart(slices.DeleteFunc(slices.Clone(s.Entries), isSurelyNear)).Worth)
	}
	for _, v := range slices.Sorted(maps.Keys(possible)) {
		if extra := f.Values[v].Worth - counted; extra > most {
			most = max(most, l.owedWith(v, extra)-l.Owed)
		}
	}
	return most
}
