package order

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"
)

// flow waits until a node's log has grown by some blocks.
func (c *cluster) flow(node int, blocks uint64) {
	c.t.Helper()
	for from, i := c.nodes[node].Head(), uint64(1); i <= blocks; i++ {
		c.append(node)
		c.block(node, from+i)
	}
}

func TestAStrandedNodeJoinsAtAnAnchorAndVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.wipe(3)
	c.flow(0, 2*recentBlocks)
	height := c.nodes[0].Head()
	for i, node := range c.nodes[:3] {
		c.block(i, height)
		if err := node.Prune(height, time.Hour); err != nil || node.Base() != 1 {
			t.Fatalf("keeping an hour: base %d, %v", node.Base(), err)
		}
		if err := node.Prune(height, 0); err != nil || node.Base() != height {
			t.Fatalf("keeping nothing before %d: base %d, %v", height, node.Base(), err)
		}
	}
	if _, err := c.nodes[0].Block(t.Context(), 1); !errors.Is(err, ErrPruned) {
		t.Errorf("block 1: got %v", err)
	}

	c.start(3)
	c.await("node 3 to find itself stranded", c.nodes[3].Stranded)
	anchor, _ := c.nodes[0].Anchor(height)
	c.stop(3)
	c.startFrom(3, height, anchor)
	c.stop(0)
	c.flow(3, 3)
}

// startFrom moves a stopped node to an anchor, starts it, and waits until it votes.
func (c *cluster) startFrom(node int, height uint64, anchor []byte) {
	c.t.Helper()
	if err := join(c.configs[node], c.disks[node], int64(height), anchor); err != nil {
		c.t.Fatal(err)
	}
	c.start(node)
	c.awaitVoting(node)
}

func TestAForgedAnchorIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.flow(0, 3)
	node := c.nodes[0]
	second, _ := node.Anchor(2)
	third, _ := node.Anchor(3)
	forge := func(block []byte, spoil func(*types.CommitSig)) []byte {
		d, _ := decodeDecided(second)
		for i := range d.commit.Signatures {
			if s := &d.commit.Signatures[i]; s.BlockIDFlag == types.BlockIDFlagCommit {
				spoil(s)
			}
		}
		_, block, _ = splitPair(block)
		commit := encode(d.commit.ToProto())
		return pair(commit, block)
	}
	if err := node.CheckAnchor(2, forge(second, func(*types.CommitSig) {})); err != nil {
		t.Fatal(err)
	}
	for name, anchor := range map[string][]byte{
		"nothing":          nil,
		"another height":   third,
		"another block":    forge(third, func(*types.CommitSig) {}),
		"false signature":  forge(second, func(s *types.CommitSig) { s.Signature = make([]byte, 64) }),
		"false address":    forge(second, func(s *types.CommitSig) { s.ValidatorAddress = bytes.Repeat([]byte{1}, 20) }),
		"no supermajority": forge(second, func(s *types.CommitSig) { *s = types.NewCommitSigAbsent() }),
	} {
		if node.CheckAnchor(2, anchor) == nil {
			t.Errorf("%s passed", name)
		}
	}
}
