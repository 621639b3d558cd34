package kernel

import "github.com/tallyhall/tallyhall/internal/record"

// Voter lets a test commit for a validator that has been given no duty.
func (h *Hearing) Voter(v record.Validator) record.Voter { return h.is.Record.Voter(v) }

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

// takeBatch reads every other validator's votes as if before their draw was known, and rehearses every third one's.
func (k *Kernel) takeBatch(b record.Batch) {
	votes := ReadVotes([]record.Verified{{Batch: &b}}, []*Seeds{k.seeds, nil}[b.From%2])
	if b.From%3 == 0 {
		k.Rehearse(votes)
	}
	k.Take(votes)
	votes.Release()
}
