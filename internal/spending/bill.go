package spending

import "github.com/tallyhall/tallyhall/internal/record"

// mostOfASeat bounds a seat's report, for a hearing in which nearly all are liars.
var mostOfASeat = record.Tokens{Input: 250_000, Output: 50_000}

// A Bill is what one hearing has cost. A copy stays as it is while the hearing goes on.
type Bill struct {
	_     struct{} `cbor:",toarray"`
	Payer string   // the application for which seats were last called

	Seats   int
	Reports []record.Tokens // as they came
	Taken   record.Tokens   // by the questions that have been decided
	TakenAt int             // the number of seats and reports then
}

// Call notes that so many more seats have been called, for an application.
func (b *Bill) Call(payer string, seats int) { b.Payer, b.Seats = payer, b.Seats+seats }

// Note takes a seat's report.
func (b *Bill) Note(spent record.Tokens) { b.Reports = append(b.Reports, spent.AtMost(mostOfASeat)) }

// Take returns what the hearing has cost since a question last took any, so that
// questions which share it count each token once.
//
// Seats that have yet to report are reading too, and are taken to spend what the others
// did. A few seats may well be mostly liars, so four fifths of the reports are doubted.
func (b *Bill) Take() record.Tokens {
	if len(b.Reports) == 0 || b.TakenAt == b.Seats+len(b.Reports) {
		return record.Tokens{}
	}
	var sum record.Tokens
	most := ceiling(b.Reports, 4*len(b.Reports)/5)
	for _, report := range b.Reports {
		sum = sum.Plus(report.AtMost(most))
	}
	more := scaled(sum, uint64(b.Seats), uint64(len(b.Reports))).Over(b.Taken)
	b.Taken, b.TakenAt = b.Taken.Plus(more), b.Seats+len(b.Reports)
	return more
}
