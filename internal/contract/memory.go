package contract

import lru "github.com/hashicorp/golang-lru/v2"

// A Memory is what some templates remember to save time. Nearly all policies name the same sites, a hearing's seats
// give the same few statements, and its questions show the same wording. Each hall has its own, and it is safe for concurrent use.
//
// Invariant: what is kept under some bytes follows from those bytes alone. Nodes remember different things, and must compute alike.
// So the zero Memory, which keeps nothing, gives the same results. The tests run a hall with it beside one that remembers.
type Memory struct {
	awards       memo[int64]  // by all that the award reads, if it has no closure
	steadyStates memo[bool]   // whether an award of nothing leaves a state as it is, by that and the params that are read
	origins      memo[string] // the site of an address, by its scheme and host
	results      memo[Answer] // by their JSON
	wordings     memo[Answer] // by their abridged JSON
	rewordings   memo[Answer] // by both
	statements   statementTable
	starts       *lru.Cache[string, starts] // of a template's words, which are sought in each entry of a list
}

// How many values of each kind a memory has room for, roughly. Both are powers of two.
const (
	slotsForAHall     = 1 << 13
	slotsForATemplate = 1 << 6
)

// NewMemory returns one that is large enough for all the templates of a busy network. It takes about 2 MB.
func NewMemory() *Memory { return newMemory(slotsForAHall) }

func newMemory(slots int) *Memory {
	const mostStarts = 1024
	words, _ := lru.New[string, starts](mostStarts) // It fails only if it has no room.
	return &Memory{
		awards: newMemo[int64](slots, 63), steadyStates: newMemo[bool](slots, 256), origins: newMemo[string](slots, 63),
		results: newMemo[Answer](slots/4, 400), wordings: newMemo[Answer](slots/4, 400), rewordings: newMemo[Answer](slots, 500),
		statements: make(statementTable, 2*slots), starts: words,
	}
}
