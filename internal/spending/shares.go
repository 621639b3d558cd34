package spending

import "github.com/tallyhall/tallyhall/internal/record"

// A Share is one validator's part of what an application cost in a month.
type Share struct {
	_     struct{} `cbor:",toarray"`
	Seats uint64   // to which it was called
	// Billed is what the application was charged for it: its report, unless that is over the [ceiling].
	Billed, Reported record.Tokens
}

// Shares returns each validator's share of the meter's month so far.
func (m *Meter) Shares(member Members, liars int) []Share {
	most, shares := m.ceiling(member, liars, monthOf), make([]Share, len(m.Readings))
	for v, r := range m.Readings {
		shares[v] = Share{Billed: r.Month.AtMost(most), Reported: r.Month}
	}
	for v, seats := range m.Seats {
		shares[v].Seats = seats
	}
	return shares
}
