package ledger

// Suppose enters the entries of one finding that is not final. The next claim takes what they add
// as paid, and no sum is worked out until then. The ledger must not be stored afterward.
func (l *Ledger) Suppose(entries []Entry) {
	if entries = l.lacking(entries); len(entries) > 0 {
		l.enter(entries)
		l.hasSupposed = true
	}
}

// SupposeAll is [Ledger.Suppose] for any number of findings, in one pass. It gives the same sums, but keeps entries that others cover.
func (l *Ledger) SupposeAll(entries []Entry) {
	if len(entries) > 0 {
		l.join(entries, nil)
		l.hasSupposed = true
	}
}
