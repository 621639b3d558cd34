package order

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
)

// rosterByAddress lists members in the order in which CometBFT would rotate them.
func rosterByAddress(size int, network string) *roster {
	members := make([]Member, size)
	for i := range members {
		members[i].Key, _, _ = ed25519.GenerateKey(nil)
	}
	slices.SortFunc(members, func(a, b Member) int {
		return bytes.Compare(cmted.PubKey(a.Key).Address(), cmted.PubKey(b.Key).Address())
	})
	return newRoster(Config{Network: network, Genesis: time.Unix(1, 0), Members: members})
}

func TestLiarsWhoChooseTheirKeysGetNoRunOfBlocks(t *testing.T) {
	const liars = 133 // They hold the lowest addresses and the lowest indices.
	r := rosterByAddress(400, "test")
	set, run, longest := r.validators(1), 0, 0
	for turn := range int64(3 * r.size()) {
		proposer := r.index[string(set.GetProposer().Address)]
		if proposer != r.proposer(turn) {
			t.Fatalf("turn %d: CometBFT picks %d, and the roster %d", turn, proposer, r.proposer(turn))
		}
		if run++; proposer >= liars {
			run = 0
		}
		longest = max(longest, run)
		set.IncrementProposerPriority(1)
	}
	if longest > 10 {
		t.Errorf("the liars propose %d blocks in a row", longest)
	}
}

func TestTheShuffleMovesNoSupermajorityAndSurvivesARestart(t *testing.T) {
	for size := 1; size <= 12; size++ {
		r := rosterByAddress(size, "test")
		running := r.validators(1)
		for height := int64(1); height < 40; height++ {
			for i, v := range r.validators(height).Validators {
				if v.VotingPower*int64(size) != running.TotalVotingPower() || v.ProposerPriority != running.Validators[i].ProposerPriority {
					t.Fatalf("height %d of %d members: %v, but a running node has %v", height, size, v, running.Validators[i])
				}
			}
			running.IncrementProposerPriority(1)
		}
	}
}

func TestTheGraphHasShortPathsWithAThirdGone(t *testing.T) {
	r := rosterByAddress(400, "test")
	graph := make([][]int, r.size())
	for member := range graph {
		calls, callers := r.neighbours(member, 6)
		graph[member] = slices.Concat(calls, callers)
	}
	for gone, want := range map[int]int{0: 400, 133: 260} {
		hops := map[int]int{399: 0}
		for queue := []int{399}; len(queue) > 0; queue = queue[1:] {
			for _, next := range graph[queue[0]] {
				if !slices.Contains(graph[next], queue[0]) {
					t.Fatalf("%d and %d disagree about being neighbours", next, queue[0])
				}
				if _, seen := hops[next]; !seen && next >= gone && hops[queue[0]] < 7 {
					hops[next], queue = hops[queue[0]]+1, append(queue, next)
				}
			}
		}
		if len(hops) < want {
			t.Errorf("with %d gone, seven hops reach only %d", gone, len(hops))
		}
	}
}
