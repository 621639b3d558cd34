package liar

import (
	"maps"
	"slices"
	"time"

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

// reverseRequests gives each request another place in its block, and so its hearing another number.
func (l *Liar) reverseRequests(entries []Entry) []Entry {
	var places []int
	for i, e := range entries {
		if e.Batch != nil && len(e.Batch.Requests) > 0 {
			places = append(places, i)
		}
	}
	block := slices.Clone(entries)
	for i, place := range places {
		block[place] = entries[places[len(places)-1-i]]
	}
	l.Acts.Add(int64(len(places) / 2))
	return block
}

// mostSkew is a little under what the voters let a proposer's clock differ by.
const mostSkew = 1800 * time.Millisecond

// Skew returns how far the liar puts its clock on, as it dates a block. It goes by turns to either end of what the voters allow.
func (l *Liar) Skew(now time.Duration) time.Duration {
	switch {
	case l.scenario.Faults.Tactic != scenario.Misdate || now < 0:
		return 0
	case now/time.Second%2 == 0:
		return mostSkew
	}
	return -mostSkew
}
