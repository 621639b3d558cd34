package kernel

import (
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Recorded returns a seat's record.
func (h *Hearing) Recorded(seat int) certificate.Seat { return h.state.Record.Seats[seat] }

// Voter lets a test commit for a validator that has been given no duty.
func (h *Hearing) Voter(v record.Validator) record.Voter { return h.state.Record.Voter(v) }

// Commit, Reveal and Excuse each have the kernel take one vote.
func (k *Kernel) Commit(from record.Validator, c record.Commit) {
	k.takeBatch(record.Batch{From: from, Records: record.Records{Commits: []record.Commit{c}}})
}

func (k *Kernel) Reveal(from record.Validator, r record.Reveal) {
	k.takeBatch(record.Batch{From: from, Records: record.Records{Reveals: []record.Reveal{r}}})
}

func (k *Kernel) Excuse(from record.Validator, e record.Excuse, asOf uint64) {
	k.takeBatch(record.Batch{From: from, Height: asOf, Records: record.Records{Excuses: []record.Excuse{e}}})
}

// TakeRehearsed takes votes as if they had been rehearsed before their block began.
func (k *Kernel) TakeRehearsed(votes *Votes) {
	k.rehearse(votes, k.state.Now.Height, InTurn)
	k.Take(votes)
}

// takeBatch first rehearses every other validator's votes in vain.
func (k *Kernel) takeBatch(b record.Batch) {
	votes := ReadVotes([]record.Verified{{Batch: &b}})
	if b.From%2 == 0 {
		k.Rehearse(votes, InTurn) // for the next height
	}
	k.Take(votes)
	votes.Release()
}

// FromOverfullArchive returns what a claim is given from an archive with one more article than it may search.
func FromOverfullArchive(s shelving.Shelf) []Recalled {
	k, q := new(Kernel), new(Question)
	k.host.Shelf = s
	for n := range mostSearched + 1 {
		k.archive(q, Recalled{Address: strconv.Itoa(n), Opposes: true, Unix: 5000, Began: contract.Span{First: 1, Last: 1}})
	}
	return k.archived(q, &contract.Articles{From: time.Unix(0, 0)}, 5000)
}
