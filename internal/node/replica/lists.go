package replica

import (
	"cmp"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/sums"
)

// Sums returns the index of results by class.
func (r *Replica) Sums() *sums.View { return r.stored().Sums() }

// Among visits the results with some rising seqs, sealed or not.
func (r *Replica) Among(seqs []uint64, visit func(seq uint64, result *record.Result) bool) (err error) {
	scanErr := r.stored().ForClients().Among(seqs, decoding(&err, visit))
	return cmp.Or(scanErr, err)
}

// SeqsOfApp returns those of the first so many results on an application's contracts, and of what it asked. A few others may be among them.
func (r *Replica) SeqsOfApp(app string, most int) ([]uint64, error) {
	return r.stored().ForClients().SeqsOfApp(app, 0, most)
}

// SeqsOnContract returns those of the first so many of a contract's results.
func (r *Replica) SeqsOnContract(contract string, most int) ([]uint64, error) {
	return r.stored().ForClients().SeqsOnContract(contract, most)
}

// EndedBy returns the seq of the last result up to a height that the hall has reached.
func (r *Replica) EndedBy(height uint64) (uint64, error) {
	return r.stored().ForClients().EndedBy(height)
}
