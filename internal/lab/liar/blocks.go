package liar

import (
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

// shunnedShare is of the honest validators. They are few, so that they stand out from the middle one.
const shunnedShare = 0.2

// shun leaves out all that a few honest validators send, in the hope of having them benched.
func (l *Liar) shun(entries []Entry) []Entry {
	honest := l.members[scenario.Honest]
	shunned := honest[:int(shunnedShare*float64(len(honest)))]
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Batch != nil && slices.Contains(shunned, e.Batch.From) })
}

// replayTrouble adds to a block the batch in which each honest validator once reported its
// worst health. The signatures are genuine, and the log does not know what it has held before.
func (g *Gang) replayTrouble(entries []Entry) []Entry {
	g.watching.Lock()
	defer g.watching.Unlock()
	for _, e := range entries {
		if e.Batch == nil || g.role(e.Batch.From) != scenario.Honest {
			continue
		}
		health, worst := healthIn(e), healthIn(g.stale[e.Batch.From])
		if health.Trouble > worst.Trouble || health.Trouble == worst.Trouble && health.Backlog > worst.Backlog {
			g.stale[e.Batch.From] = e
		}
	}
	block := slices.Clone(entries)
	for _, v := range slices.Sorted(maps.Keys(g.stale)) {
		block = append(block, g.stale[v])
	}
	return block
}

func healthIn(e Entry) record.Health {
	if e.Batch == nil || len(e.Batch.Health) == 0 {
		return record.Health{}
	}
	return e.Batch.Health[len(e.Batch.Health)-1]
}
