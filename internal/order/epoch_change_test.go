package order

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// All these tests also fail if any key signs twice. See watchVotes.

func TestANewcomerWaitsForItsEpochAndThenVotes(t *testing.T) {
	virtual.Parallel(t, testANewcomerWaitsForItsEpochAndThenVotes)
}

func testANewcomerWaitsForItsEpochAndThenVotes(t *testing.T) {
	c := newCluster(t, 4).run()
	c.start(c.recruit(4))
	c.order(0, 1)
	if c.nodes[4].Head() > 0 || c.nodes[4].Voting() {
		t.Fatal("a stranger follows the log")
	}
	epoch := c.cross(0, c.decree(1, 0, 1, 2, 3, 4))
	c.awaitVoting(4)
	c.stop(0) // Now nothing is decided without the newcomer.
	c.order(4)
	c.await("the newcomer's turn", func() bool { c.flow(1, 1); return c.block(1, c.nodes[1].Head()).Proposer == 4 })
	c.agreeOnEpochs(1, 4, 1, 2, 3)
	if err := c.nodes[1].Change(epoch.Document); err != nil {
		t.Errorf("handing in the same document again: %v", err)
	}
}

func TestThoseWhoAreRemovedAreToldAndNotMissed(t *testing.T) {
	virtual.Parallel(t, testThoseWhoAreRemovedAreToldAndNotMissed)
}

func testThoseWhoAreRemovedAreToldAndNotMissed(t *testing.T) {
	c := newCluster(t, 6).run()
	c.stop(0)
	c.cross(2, c.decree(1, 2, 3, 4, 5))
	c.awaitRemoval(1)
	c.stop(2) // Three of the old six are a supermajority of the new four.
	c.order(3, 4, 5)
	c.agreeOnEpochs(1, 3, 4, 5)

	c.wipe(1)
	c.start(0, 1) // One slept through it, and one has forgotten.
	c.awaitRemoval(0, 1)
}

func TestAReplacedKeyIsShutOut(t *testing.T) {
	for name, sameDisk := range map[string]bool{"a new machine": false, "the same disk and address": true} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			old, heir := c.nodes[3], c.recruit(3)
			if sameDisk {
				c.configs[heir].Dir, c.configs[heir].Listen, c.disks[heir] = old.cfg.Dir, old.cfg.Listen, c.disks[3]
			}
			c.cross(0, c.decree(1, 0, 1, 2, heir))
			c.awaitRemoval(3)
			if link, err := old.mesh.Dial(t.Context(), 0, newPeers(old).service()); err == nil {
				if _, err := readFrame(link, statusLimits, patience); err == nil {
					t.Error("the old key was told the node's status")
				}
			}
			c.start(heir)
			c.awaitVoting(heir)
			c.stop(1)
			c.order(heir, 0)
			c.agreeOnEpochs(1, heir, 0, 2)
		})
	}
}

func TestAMemberMoves(t *testing.T) {
	virtual.Parallel(t, testAMemberMoves)
}

func testAMemberMoves(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(0)
	c.configs[0].Listen = freeAddr(t)
	c.cross(1, c.decree(1, c.all()...))
	c.start(0)
	c.awaitVoting(0)
	if link, err := c.nodes[1].Call(t.Context(), 0); err != nil || link.Member != 0 {
		t.Errorf("calling the new address: %v", err)
	}
	c.flow(1, 4)
}

// Without the founding sign state, the newcomer would wait for its nonce, and the nonce for its vote.
func TestANewcomerThatIsNeededAtOnceRevivesTheLog(t *testing.T) {
	virtual.Parallel(t, testANewcomerThatIsNeededAtOnceRevivesTheLog)
}

func testANewcomerThatIsNeededAtOnceRevivesTheLog(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(3)
	epoch := c.change(0, c.decree(1, 0, 1, 2, 3, c.recruit(4)))
	c.block(0, epoch.First-1)
	c.start(4)
	c.order(4)
	c.agreeOnEpochs(1, 4, 0, 1, 2)
}

// Four of five are a supermajority, so until the newcomer votes the log can spare nobody.
// One faulty member need only see the epoch begin, and then stop.
func TestANewcomerThatIsNeededLaterRevivesTheLog(t *testing.T) {
	virtual.Parallel(t, testANewcomerThatIsNeededLaterRevivesTheLog)
}

func testANewcomerThatIsNeededLaterRevivesTheLog(t *testing.T) {
	c := newCluster(t, 4).run()
	c.cross(0, c.decree(1, 0, 1, 2, 3, c.recruit(4)))
	c.stop(3)
	c.await("the halt", func() bool { return c.nodes[0].progress.get().halted() })
	c.start(4)
	c.order(4)
	c.agreeOnEpochs(1, 4, 0, 1, 2)
}

func TestAWipedNewcomerCannotReviveTheLog(t *testing.T) {
	virtual.Parallel(t, testAWipedNewcomerCannotReviveTheLog)
}

func testAWipedNewcomerCannotReviveTheLog(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(3)
	c.wipe(c.recruit(4))
	epoch := c.change(0, c.decree(1, c.all()...))
	c.block(0, epoch.First-1) // or its nonce might still get into a block
	c.start(4)
	c.await("the halt", func() bool { return c.nodes[4].Head() == epoch.First-1 && c.nodes[4].progress.get().halted() })
	c.expectBarred(4)
	c.start(3)
	c.awaitVoting(3, 4)
}

// The one who leaves is the only node with the last blocks of its epoch.
func TestALeaverStaysUntilTheNewSetHasDecidedABlock(t *testing.T) {
	virtual.Parallel(t, testALeaverStaysUntilTheNewSetHasDecidedABlock)
}

func testALeaverStaysUntilTheNewSetHasDecidedABlock(t *testing.T) {
	c := newCluster(t, 1).run()
	epoch := c.change(0, c.decree(1, c.recruit(1)))
	c.block(0, epoch.First-1)
	c.stop(0)
	c.start(0)
	c.await("the halt", func() bool { return c.nodes[0].progress.get().halted() })
	c.start(1)
	c.awaitRemoval(0)
	c.order(1)
}

func TestChangesInARowUntilNoFounderIsLeft(t *testing.T) {
	virtual.Parallel(t, testChangesInARowUntilNoFounderIsLeft)
}

func testChangesInARowUntilNoFounderIsLeft(t *testing.T) {
	c := newCluster(t, 4).run()
	for member := 4; member < 8; member++ {
		c.start(c.recruit(member))
	}
	// Each is handed in as soon as the one before is decided, and before it begins.
	c.change(3, c.decree(1, 1, 2, 3, 4))
	c.change(3, c.decree(2, 2, 3, 4, 5))
	c.awaitRemoval(0, 1)
	c.awaitVoting(4, 5)
	c.change(4, c.decree(3, 3, 4, 5, 6))
	c.awaitVoting(6)
	c.cross(4, c.decree(4, 4, 5, 6, 7))
	c.awaitRemoval(2, 3)

	c.wipe(7)
	c.configs[7].Contacts = []string{freeAddr(t), c.configs[5].Listen}
	c.start(7)
	c.awaitVoting(7)
	c.stop(4)
	c.order(7)
	c.agreeOnEpochs(4, 7, 5, 6)
}

func TestOneOfTwoRivalDocumentsWinsEverywhere(t *testing.T) {
	virtual.Parallel(t, testOneOfTwoRivalDocumentsWinsEverywhere)
}

func testOneOfTwoRivalDocumentsWinsEverywhere(t *testing.T) {
	c := newCluster(t, 4)
	first, second := c.recruit(4), c.recruit(4)
	rivals := [][]byte{c.decree(1, 0, 1, 2, 3, first), c.decree(1, 0, 1, 2, 3, second)}
	c.start(0, 1)
	if err := errors.Join(c.nodes[0].Change(rivals[0]), c.nodes[1].Change(rivals[1])); err != nil {
		t.Fatal(err)
	}
	c.start(2, 3, first, second)
	c.await("a winner", func() bool { return len(c.nodes[0].Epochs()) > 1 })
	if bytes.Equal(c.nodes[0].Epochs()[1].Document, rivals[1]) {
		first, second, rivals[1] = second, first, rivals[0]
	}
	c.awaitVoting(first)
	c.flow(0, 10)
	c.agreeOnEpochs(1, 0, 1, 2, 3, first)
	if err := c.nodes[0].Change(rivals[1]); !errors.Is(err, errNotNext) {
		t.Errorf("the loser gets %v", err)
	}
	c.await("the loser to hear", func() bool { return len(c.nodes[second].Epochs()) > 1 })
	if c.nodes[second].Head() > 0 {
		t.Error("the loser's newcomer follows the log")
	}
}

func TestAProposerCannotSlipInAForgedOrReplayedChange(t *testing.T) {
	virtual.Parallel(t, testAProposerCannotSlipInAForgedOrReplayedChange)
}

func testAProposerCannotSlipInAForgedOrReplayedChange(t *testing.T) {
	c := newCluster(t, 4).run()
	won := c.cross(0, c.decree(1, c.all()...)).Document
	forged := c.decree(2, 0, 1, 3)
	forged[0]++
	liar := c.nodes[3]
	for _, lie := range [][]byte{forged, won, c.decree(1, 0, 1, 3), c.decree(3, 0, 1, 3)} {
		c.flow(3, 1)
		tx := append([]byte{tagChange}, lie...)
		liar.motion.Store(&motion{liar.chain.latest(), waiting{id: idOf(tx), tx: tx}, true})
		c.flow(0, 5) // Its turn comes.
	}
	c.agreeOnEpochs(1, c.all()...)
}

func TestANodeStopsAtAnEpochThatItCannotFollow(t *testing.T) {
	virtual.Parallel(t, testANodeStopsAtAnEpochThatItCannotFollow)
}

func testANodeStopsAtAnEpochThatItCannotFollow(t *testing.T) {
	c := newCluster(t, 4)
	errOld := errors.New("this release does not know those rules")
	var upgraded atomic.Bool
	c.configs[3].Follow = func(earlier [][]byte, document []byte) ([]Member, error) {
		if !upgraded.Load() {
			return nil, errOld
		}
		return followDecree(earlier, document)
	}
	c.run().cross(0, c.decree(1, c.all()...))
	for range 2 { // A restart does not help.
		c.await("the stop", func() bool { return c.nodes[3].Err() != nil })
		if err := c.nodes[3].Err(); !errors.Is(err, errOld) {
			t.Fatalf("it says %v", err)
		}
		c.stop(3)
		c.start(3)
	}
	c.stop(3)
	upgraded.Store(true)
	c.start(3)
	c.awaitVoting(3)
}

// Alone, a node has its own votes for a block on disk before it saves the block.
// If it cannot, each restart decides that block again while the log is opening.
func TestARestartThatDecidesABlockItCannotSaveStopsWithTheReason(t *testing.T) {
	virtual.Parallel(t, testARestartThatDecidesABlockItCannotSaveStopsWithTheReason)
}

func testARestartThatDecidesABlockItCannotSaveStopsWithTheReason(t *testing.T) {
	c := newCluster(t, 1)
	errOld := errors.New("this release does not know those rules")
	var asked atomic.Int32
	c.configs[0].Follow = func(earlier [][]byte, document []byte) ([]Member, error) {
		if asked.Add(1) > 2 { // It takes the document, and votes for it.
			return nil, errOld
		}
		return followDecree(earlier, document)
	}
	document := c.decree(1, 0)
	if err := c.run().nodes[0].Change(document); err != nil {
		t.Fatal(err)
	}
	c.await("the stop", func() bool { return c.nodes[0].Err() != nil })
	head := c.nodes[0].Head()
	for range 2 {
		c.stop(0)
		c.start(0)
		if node := c.nodes[0]; !errors.Is(node.Err(), errOld) || node.Head() != head {
			t.Fatalf("it stopped at height %d, and opens at %d with %v", head, node.Head(), node.Err())
		}
	}

	c.stop(0)
	c.configs[0].Follow = followDecree
	c.start(0)
	if b := c.block(0, head+1+epochDelay); !bytes.Equal(b.Epoch, document) {
		t.Errorf("the block that it had voted for was lost: %+v", b)
	}
}

func TestAllLosePowerAroundBoundaries(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5).run()
	members := c.all()
	// The power fails as a change is offered, then decided, about to begin, and begun.
	for stage := range 4 {
		if stage%2 == 0 {
			members = members[1:]
		} else {
			members = append(members, c.recruit(len(c.nodes)))
			c.start(len(c.nodes) - 1)
		}
		document, clerk := c.decree(stage+1, members...), members[0]
		if stage == 0 {
			_ = c.nodes[clerk].Change(document)
			time.Sleep(known.Below(t, 40*time.Millisecond))
		} else {
			c.block(clerk, c.change(clerk, document).First+uint64(stage)-3)
		}
		up := slices.DeleteFunc(c.all(), func(i int) bool { return c.nodes[i] == nil })
		c.cutPower(up...)
		c.start(up...)
		c.cross(clerk, document)
		c.awaitVoting(members...)
		c.awaitRemoval(slices.DeleteFunc(up, func(i int) bool { return slices.Contains(members, i) })...)
	}
	c.agreeOnEpochs(4, members...)
}

func TestAnOldDiskCatchesUpAcrossBoundariesAndSignsOnlyAboveItsNonce(t *testing.T) {
	virtual.Parallel(t, testAnOldDiskCatchesUpAcrossBoundariesAndSignsOnlyAboveItsNonce)
}

func testAnOldDiskCatchesUpAcrossBoundariesAndSignsOnlyAboveItsNonce(t *testing.T) {
	c := newCluster(t, 5).run()
	old := c.image(4)
	c.start(c.recruit(5))
	c.change(2, c.decree(1, 1, 2, 3, 4, 5))
	c.cross(2, c.decree(2, 2, 3, 4, 5))
	c.awaitRemoval(0, 1)
	c.awaitVoting(5)
	for _, lose := range []func(){func() { c.disks[4] = old }, func() { c.wipe(4) }} {
		c.order(4)
		c.restartForgetful(4, lose)
	}
	c.agreeOnEpochs(2, 4, 2, 3, 5)
}

func TestANewcomerJoinsALogThatIsPrunedPastItsBoundaries(t *testing.T) {
	virtual.Parallel(t, testANewcomerJoinsALogThatIsPrunedPastItsBoundaries)
}

func testANewcomerJoinsALogThatIsPrunedPastItsBoundaries(t *testing.T) {
	c := newCluster(t, 5).run()
	c.change(1, c.decree(1, 1, 2, 3, 4))
	c.cross(1, c.decree(2, 1, 2, 3, 4, c.recruit(5)))
	c.awaitRemoval(0)
	c.flow(1, 3)
	height := c.prune(1, 2, 3, 4)
	c.cutPower(1, 2, 3, 4)
	c.start(1, 2, 3, 4)
	c.block(1, height)
	anchor, _ := c.nodes[1].Anchor(height)
	if err := join(c.configs[5], c.disks[5], int64(height), anchor); !errors.Is(err, errUnknownEpoch) {
		t.Fatalf("joining before it knows the epochs: %v", err)
	}
	c.prune(1, 2, 3, 4) // in case the power loss undid it

	c.start(5)
	c.await("the newcomer to find itself stranded", c.nodes[5].Stranded)
	height = c.nodes[1].Head()
	anchor, _ = c.nodes[1].Anchor(height)
	c.await("it to learn the epochs", func() bool { return c.nodes[5].CheckAnchor(height, anchor) == nil })
	c.cutPower(5)
	c.startFrom(5, height, anchor)
	c.stop(1)
	c.flow(5, 6)
}
