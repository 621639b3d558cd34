package ledger

// Suppose enters the entries of one finding that is not final, and takes what they add as paid. The ledger must not be stored afterward.
func (l *Ledger) Suppose(entries []Entry) {
	if entries = l.lacking(entries); len(entries) > 0 {
		l.enter(entries)
		owed := l.owedWith(0, 0)
		l.Paid, l.Owed = plus(l.Paid, owed-l.Owed), owed
	}
}
