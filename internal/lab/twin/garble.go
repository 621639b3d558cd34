package twin

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Garble makes a liar of one validator, by changing one bit in each vote that it commits to in a block. A vote is hidden by
// a pad, so its salt then reveals the changed one. That may be malformed, another vote, or the same in bytes that are not canonical.
func Garble(block *hall.Block, liar record.Validator, random *rand.Rand) {
	const checkBytes, letterCase = 8, 0x20
	block.Batches = slices.Clone(block.Batches)
	for i, batch := range block.Batches {
		if batch.From != liar || len(batch.Commits) == 0 {
			continue
		}
		lie := *batch.Batch
		lie.Commits = slices.Clone(lie.Commits)
		for j, commit := range lie.Commits {
			if len(commit.Hidden) <= checkBytes {
				continue
			}
			bit := byte(1) << random.IntN(8)
			if random.IntN(2) == 0 { // Of all changes to a text, this is the likeliest to leave its meaning.
				bit = letterCase
			}
			lie.Commits[j].Hidden = bytes.Clone(commit.Hidden)
			lie.Commits[j].Hidden[random.IntN(len(commit.Hidden)-checkBytes)] ^= bit
		}
		block.Batches[i].Batch = &lie
	}
}
