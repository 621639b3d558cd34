package order

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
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
	virtual.Parallel(t, testAStrandedNodeJoinsAtAnAnchorAndVotes)
}

func testAStrandedNodeJoinsAtAnAnchorAndVotes(t *testing.T) {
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
	virtual.Parallel(t, testAForgedAnchorIsRefused)
}

func testAForgedAnchorIsRefused(t *testing.T) {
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

// A liar has kept the blocks that all the others have pruned, and hands a node with an empty
// disk one of them every second and a half. The log adds several in that time.
func TestOldBlocksByTheDropDoNotKeepANodeFromItsSnapshot(t *testing.T) {
	for name, drips := range map[string]bool{"control, a silent liar": false, "a dripping liar": true} {
		virtual.Run(t, name, func(t *testing.T) {
			c := newCluster(t, 7).run()
			const victim, liar = 0, 1
			c.wipe(victim)
			for c.nodes[2].Head() < 60 {
				c.order(2)
			}
			var kept [][]byte
			for height := range uint64(50) {
				c.block(liar, height+1)
				block, err := c.nodes[liar].Anchor(height + 1)
				if err != nil {
					t.Fatal(err)
				}
				kept = append(kept, block)
			}
			c.stop(liar)
			for _, node := range c.nodes[2:] {
				if err := node.Prune(node.Head(), 0); err != nil {
					t.Fatal(err)
				}
			}
			c.start(victim)
			l, node := dialAsTurncoat(c, liar, victim), c.nodes[victim]
			gap := c.nodes[2].Head() - node.Head()
			for _, block := range kept[:20] {
				if drips {
					_ = l.links[victim].Write(newFrame(kindDecided, position{height: int64(node.Head()) + 1}, block))
				}
				for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
					if node.Stranded() { // as often as a node's rescue looks
						return
					}
					c.append(2)
				}
			}
			t.Errorf("after 30 s it has never seen that it needs a snapshot. Five honest peers begin at height %d, and it is at %d; it was %d blocks behind, and is now %d",
				c.nodes[2].Base(), node.Head(), gap, c.nodes[2].Head()-node.Head())
		})
	}
}

// A peer that claims to be far ahead hands over blocks just fast enough to be listened to, and never ends its answer.
func TestOnePeerCannotHoldALaggardsEar(t *testing.T) {
	virtual.Parallel(t, testOnePeerCannotHoldALaggardsEar)
}

func testOnePeerCannotHoldALaggardsEar(t *testing.T) {
	l := newLiar(t)
	g := l.victim.gossip
	link := l.gossipLink()
	defer link.Close()
	fetched := make(chan bool, 1)
	go func() { fetched <- g.fetch(&peer{link: link}) }()
	z := &target{liar: l, at: position{height: 1}, last: &types.Commit{}}
	for ; len(fetched) == 0; time.Sleep(servePatience / 10) {
		if z.advance(t); z.at.height > 2*maxServedBlocks {
			t.Fatal("it is still waiting for that peer")
		}
	}
}

func TestAFloodIsPrunedBeforeItsTime(t *testing.T) {
	virtual.Parallel(t, testAFloodIsPrunedBeforeItsTime)
}

func testAFloodIsPrunedBeforeItsTime(t *testing.T) {
	const keep, entryBytes = time.Second, 400_000
	c := newCluster(t, 1)
	c.configs[0].Clock = func() time.Time { return c.configs[0].Genesis } // so that no block grows old
	c.configs[0].Select = func([][]byte) [][]byte { return [][]byte{make([]byte, entryBytes)} }
	node := c.run().nodes[0]
	c.flow(0, 12)
	head := node.Head()
	if err := node.Prune(head, keep); err != nil {
		t.Fatal(err)
	}
	if kept := (head - node.Base() + 1) * entryBytes; kept > 13_000_000_000/3600 { // The guide says 13 GB an hour.
		t.Errorf("it keeps %d bytes", kept)
	}
}

// The log waits at a boundary for the new key of member 0, since another member is down. Its neighbours
// still talk to the old key, so it has only its own scouts, and those to the one that is down push the others out.
func TestANodeWhoseLinksAreAllBriefSeesThatItIsStranded(t *testing.T) {
	virtual.Parallel(t, testANodeWhoseLinksAreAllBriefSeesThatItIsStranded)
}

func testANodeWhoseLinksAreAllBriefSeesThatItIsStranded(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(3)
	fresh := c.recruit(0)
	epoch := c.change(1, c.decree(1, fresh, 1, 2, 3))
	for _, node := range c.nodes[:3] {
		c.block(node.cfg.Self, epoch.First-1)
		if err := node.Prune(node.Head(), 0); err != nil {
			t.Fatal(err)
		}
	}
	c.start(fresh)
	c.await("it to see that it needs a snapshot", c.nodes[fresh].Stranded)
}
