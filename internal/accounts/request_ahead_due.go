package accounts

import (
	"sync"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// DueContracts are those that the next block will settle claims on, and that have left memory during their windows.
type DueContracts struct {
	books *Books
	mu    sync.Mutex
	read  map[string]*decoded
}

// ReadDue begins with none.
func (b *Books) ReadDue() *DueContracts { return &DueContracts{books: b, read: map[string]*decoded{}} }

// Case is [Books.Case], and keeps the contract if it had to decode that. It may run beside itself, beside the
// methods that only read, and beside [Books.ReadAhead].
func (due *DueContracts) Case(ask *Ask) (*contract.Case, error) {
	b := due.books
	due.mu.Lock()
	d := due.read[ask.Contract]
	due.mu.Unlock()
	if recent := b.recent.find(ask.Contract); record.IsOneOff(ask.Contract) || recent != nil && recent.bytes > 0 {
		return b.Case(ask)
	}
	if d == nil {
		encoded := b.stored(ask.Contract)
		if len(encoded) > maxRecentBytes {
			return b.Case(ask)
		}
		d = newDecoded(b.decodeContract(ask.Contract, encoded), len(encoded))
		_ = d.stand(b.Template(d.Template), len(d.History)) // If it fails, it has no cover.
		due.mu.Lock()
		due.read[d.ID] = d
		due.mu.Unlock()
	}
	return d.Case(b.Template(d.Under(ask.Edition).Template).parsed, ask)
}

// Keep gives the contracts to the books for the next block. It must follow [Books.ReadAhead].
func (due *DueContracts) Keep() {
	for id, d := range due.read {
		if due.books.ahead.contracts[id] == nil {
			due.books.ahead.contracts[id] = d
		}
	}
}
