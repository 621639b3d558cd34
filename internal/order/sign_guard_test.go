package order

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// reboot stops nodes, and empties their machines' memory.
func (c *cluster) reboot(nodes ...int) {
	c.stop(nodes...)
	for _, i := range nodes {
		_ = os.Remove(rollbackGuardOf(c.configs[i].SignStateFile).file) // It may have none.
	}
}

// standStill expects nodes to wait for their operators, and to sign nothing meanwhile.
func (c *cluster) standStill(nodes ...int) {
	c.t.Helper()
	signStates := func() (last []slot) {
		for _, i := range nodes {
			m, _ := readSignState(c.configs[i])
			last = append(last, m.Last)
		}
		return last
	}
	before := signStates()
	for _, i := range nodes {
		c.await("a node to say why it waits", func() bool { return c.nodes[i].Unconfirmed() || c.nodes[i].Barred() != nil })
	}
	time.Sleep(2 * time.Second) // for the roll call
	if !slices.Equal(signStates(), before) {
		c.t.Fatalf("they have signed\n%s", c)
	}
}

// moveAndReturn moves nodes 0 and 1 to other machines, which are lost after a block that node 2 lacks.
// They are left stopped in their old directories, whose machines have not rebooted, and node 3 is away.
func moveAndReturn(t *testing.T) (c *cluster, decided Block) {
	c = newCluster(t, 4).run()
	c.order(c.all()...)
	old, disks := slices.Clone(c.configs), slices.Clone(c.disks)
	for i := range 2 {
		c.wipe(i)
		c.start(i)
		c.awaitVoting(i)
		c.order(c.all()...)
	}
	c.stop(2)
	c.order(0, 1, 3)
	decided = c.find(3, c.append(3))
	c.stop(0, 1, 3)
	c.configs, c.disks = old, disks
	return c, decided
}

func TestARestoreIntoTheDirectoryThatAValidatorLeftForksNothing(t *testing.T) {
	virtual.Parallel(t, testARestoreIntoTheDirectoryThatAValidatorLeftForksNothing)
}

func testARestoreIntoTheDirectoryThatAValidatorLeftForksNothing(t *testing.T) {
	c, _ := moveAndReturn(t)
	for i := range 2 {
		if err := Unconfirm(c.configs[i].SignStateFile); err != nil {
			t.Fatal(err)
		}
	}
	c.start(0, 1, 2)
	c.standStill(0, 1)
}

// Nobody has deleted their sign states, or run a restore.
func TestStartingTheDirectoryThatAValidatorLeftForksNothing(t *testing.T) {
	virtual.Parallel(t, testStartingTheDirectoryThatAValidatorLeftForksNothing)
}

func testStartingTheDirectoryThatAValidatorLeftForksNothing(t *testing.T) {
	c, decided := moveAndReturn(t)
	c.start(0, 1, 2)
	if c.goesOn(2) && !c.block(2, decided.Height).Time.Equal(decided.Time) {
		t.Errorf("there are two blocks at height %d", decided.Height)
	}
}

// What they have seen outlasts a restart, and an operator's word. With every member there, the log goes on all the same.
func TestTheDirectoryThatAValidatorLeftWaitsForEveryMember(t *testing.T) {
	virtual.Parallel(t, testTheDirectoryThatAValidatorLeftWaitsForEveryMember)
}

func testTheDirectoryThatAValidatorLeftWaitsForEveryMember(t *testing.T) {
	c, decided := moveAndReturn(t)
	c.start(0, 1, 2)
	c.standStill(0, 1)
	c.stop(0, 1)
	c.start(0, 1)
	c.standStill(0, 1)
	if c.nodes[0].Vouch() == nil {
		t.Error("an operator's word overruled the blocks")
	}
	c.start(3)
	c.resume()
	c.keeps(0, []Block{decided})
	c.order(c.all()...)

	c.stop(c.all()...) // Their sign states are current again.
	c.start(0, 1, 2)
	c.order(0, 1, 2)
}

// A key that goes on without one of its machines is a faulty validator: that machine cannot tell this from a restart.
// Node 0 comes back as it was before blocks that it helped to decide. Node 2 has been off since then, and node 3 is away.
func TestOneMachineOfFourThatLacksItsKeysVotesForksNothing(t *testing.T) {
	for name, leave := range map[string]func(c *cluster) (comeBack func()){
		"it is rolled back with its memory": func(c *cluster) func() { return c.snapshot(0) },
		"a copy of its sign state has run elsewhere": func(c *cluster) func() {
			disk, signState := c.disks[0], c.configs[0].SignStateFile
			c.disks[0], c.configs[0].SignStateFile = c.image(0), c.copySignState(0)
			return func() { c.disks[0], c.configs[0].SignStateFile = disk, signState }
		},
	} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(c.all()...)
			comeBack := leave(c)
			c.start(0, 1, 3)
			if err := c.nodes[0].Vouch(); err != nil {
				t.Fatal(err)
			}
			c.order(3, 1)
			history := c.agree(3)
			c.stop(0, 1, 3)
			comeBack()
			c.start(0)
			c.unwatchVotes(c.nodes[0])
			c.start(2)
			c.await("the halt", func() bool { return c.nodes[0].progress.get().halted() })
			c.start(1)
			c.keeps(2, history)
			c.start(3) // Node 0 has seen its key's later votes by now, and waits for every member.
			c.order(c.all()...)
			c.agree(c.all()...)
		})
	}
}

// snapshot returns how to put a stopped node's machine back as it is now, with its memory.
func (c *cluster) snapshot(node int) (rollBack func()) {
	image, signState, rollbackGuard := c.image(node), c.copySignState(node), rollbackGuardOf(c.configs[node].SignStateFile).file
	memory, err := os.ReadFile(rollbackGuard)
	return func() {
		c.restore(node, image)
		if err := errors.Join(err, os.Rename(signState, c.configs[node].SignStateFile), os.WriteFile(rollbackGuard, memory, 0o600)); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord(t *testing.T) {
	virtual.Parallel(t, testAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord)
}

func testAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.reboot(c.all()...)
	c.run().order(c.all()...)

	c.stop(c.all()...) // A killed process needs neither.
	c.start(0, 1, 2)
	c.order(0, 1, 2)

	c.reboot(c.all()...)
	c.start(0, 1, 2)
	c.standStill(0, 1, 2)
	for _, node := range c.nodes[:3] {
		if err := node.Vouch(); err != nil {
			t.Fatal(err)
		}
	}
	c.order(0, 1, 2)
}

// Nodes 0 and 1 come back on old images of their whole disks. Node 3 has been off since then, and node 2 is out of reach.
func TestOldImagesOfWholeDisksDoNotRestartAnOldLog(t *testing.T) {
	for name, rebooted := range map[string]bool{"on rebooted machines": true, "on the same machines": false} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(c.all()...)
			images, signStates := []vfs.FS{c.image(0), c.image(1)}, []string{c.copySignState(0), c.copySignState(1)}
			c.start(0, 1, 2)
			c.order(0, 1, 2)
			c.flow(2, 3)
			history := c.agree(2)
			c.stop(0, 1, 2)
			for i := range images {
				c.restore(i, images[i])
				if err := os.Rename(signStates[i], c.configs[i].SignStateFile); err != nil {
					t.Fatal(err)
				}
				if rebooted {
					c.reboot(i)
				}
			}
			c.start(0, 1, 3)
			c.standStill(0, 1)
			if !rebooted && c.nodes[0].Vouch() == nil {
				t.Error("an operator's word overruled a rollback guard that knows better")
			}
			c.stop(0, 1)
			c.start(2)
			c.keeps(3, history)
		})
	}
}

// As above, but node 2 is there, with old data. Its sign state shows that the log went further, so not every member is at that height.
func TestANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall(t *testing.T) {
	virtual.Parallel(t, testANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall)
}

func testANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall(t *testing.T) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	images, signStates := []vfs.FS{c.image(0), c.image(1), c.image(2)}, []string{c.copySignState(0), c.copySignState(1)}
	c.start(0, 1, 2)
	c.flow(2, 4)
	c.reboot(0, 1, 2)
	for i, image := range images {
		c.restore(i, image)
	}
	c.configs[0].SignStateFile, c.configs[1].SignStateFile = signStates[0], signStates[1]
	c.start(c.all()...)
	c.standStill(0, 1)
}

// A sign state that shows no vote is that of a founding or a recovery, and so is every image that was made just then.
func TestARollbackGuardBarsASignStateFromBeforeTheFirstVote(t *testing.T) {
	virtual.Parallel(t, testARollbackGuardBarsASignStateFromBeforeTheFirstVote)
}

func testARollbackGuardBarsASignStateFromBeforeTheFirstVote(t *testing.T) {
	for name, past := range map[string]recoveries{"of a founding": nil, "of a recovery": {{Height: 4, Time: time.Now().UTC()}}} {
		restart := restarts(t)
		s, first := restart(), int64(1+4*len(past))
		s.onRecovery(past)
		image, err := os.ReadFile(s.cfg.SignStateFile)
		s.clearAbove(0)
		expect(t, s, voteFor(prevote, 9, "a"), nil)
		if err = cmp.Or(err, os.WriteFile(s.cfg.SignStateFile, image, 0o600)); err != nil {
			t.Fatal(err)
		}
		if restart().doubt(first, 1) == nil {
			t.Errorf("with the sign state %s, it may sign at height %d again", name, first)
		}
	}
}

// Another user ran the recovery, or the directory was founded elsewhere and then took the place of another network's.
func TestARollbackGuardOfAnotherHistoryBarsNobody(t *testing.T) {
	virtual.Parallel(t, testARollbackGuardOfAnotherHistoryBarsNobody)
}

func testARollbackGuardOfAnotherHistoryBarsNobody(t *testing.T) {
	for name, m := range map[string]signState{
		"recovered":           {Recoveries: recoveries{{Height: 4, Time: time.Now().UTC()}}},
		"recovered and voted": {Recoveries: recoveries{{Height: 4, Time: time.Now().UTC()}}, Last: slot{5, 0, prevote}},
		"another network":     {Last: slot{5, 0, prevote}},
	} {
		s := restarts(t)()
		s.clearAbove(0)
		expect(t, s, voteFor(prevote, 9, "a"), nil)
		cfg := s.cfg
		if m.Recoveries == nil {
			cfg.Network = name
		}
		s = newSigner(cfg, m, punctual{}, func(err error) { t.Error(err) })
		if doubt := s.doubt(5, 1); doubt != nil || s.isConfirmed() {
			t.Errorf("%s: confirmed is %v, and the doubt is: %v", name, s.isConfirmed(), doubt)
		}
	}
}

// By default, systemd empties /dev/shm of a user's files when that user logs out. Anyone can then take the name.
func TestARollbackGuardOutlastsItsDirectoryAndWritesInNobodyElses(t *testing.T) {
	virtual.Parallel(t, testARollbackGuardOutlastsItsDirectoryAndWritesInNobodyElses)
}

func testARollbackGuardOutlastsItsDirectoryAndWritesInNobodyElses(t *testing.T) {
	dir, keys := filepath.Join(t.TempDir(), "memory"), filepath.Join(t.TempDir(), "keys.json")
	s := restarts(t)()
	s.rollbackGuard.file = filepath.Join(dir, "witness")
	s.clearAbove(0)
	expect(t, s, voteFor(prevote, 1, "a"), nil)
	if !s.rollbackGuard.hear().confirms(s.signState) {
		t.Error("the rollback guard did not come back after its directory was removed")
	}

	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.Chmod(dir, 0o777), os.WriteFile(keys, []byte("secret"), 0o600), os.Symlink(keys, s.rollbackGuard.file)); err != nil {
		t.Fatal(err)
	}
	expect(t, s, voteFor(prevote, 2, "a"), nil)
	if left, _ := os.ReadFile(keys); string(left) != "secret" {
		t.Errorf("the validator's keys are now %q", left)
	}
}

// rollBackALock has A, of the script in lock_test.go, prevote and precommit X in round 0. B does so too, and L
// keeps its own precommit, with which it can prove X decided. A then goes back to an image from between its two votes,
// and hears only C and L. If it goes on with them, the three can decide another block. It returns X and its polka.
func (s *script) rollBackALock() (types.BlockID, frame) {
	self := s.victim.cfg.Self
	x := s.propose(0, "x")
	s.await("its prevote", func() bool { return s.hasSigned(self) })
	image, signState := s.image(self), s.copySignState(self)
	polka := s.votes(2, prevote, x)
	_, refused := polka.AddVote(s.ownVote())
	s.must(refused)
	s.hear(0, prevote, x, turnL, turnB)
	s.await("its precommit of X", func() bool { return s.precommitted(0, x) != nil })

	s.reboot(self)
	s.restore(self, image)
	s.must(os.Rename(signState, s.configs[self].SignStateFile))
	s.cluster.votes.Clear() // Its callers judge what it signs.
	s.start(self)
	s.victim = s.nodes[self]
	s.call(turnL, turnC)
	s.hear(0, precommit, nothing, turnL, turnC)
	s.hear(0, prevote, nothing, turnL, turnC)
	return x, majorityFrame(kindPolka, polka)
}

// voteAfter waits for the victim to sign in a later round, and returns the first such vote.
func (s script) voteAfter(round int32) (first *cmtproto.Vote) {
	s.await("its vote", func() bool {
		_, votes := s.victim.signer.signed()
		if i := slices.IndexFunc(votes, func(v *cmtproto.Vote) bool { return v.Round > round }); i >= 0 {
			first = votes[i]
		}
		return first != nil
	})
	return first
}

// Nobody who answers is locked. A precommit of nothing in round 0 would fork no log, but be a second
// signature. So might any vote in round 1, which A could have reached by the precommits of round 0.
func TestAnImageFromTheHeightOfAHaltSignsNoSlotTwice(t *testing.T) {
	virtual.Parallel(t, testAnImageFromTheHeightOfAHaltSignsNoSlotTwice)
}

func testAnImageFromTheHeightOfAHaltSignsNoSlotTwice(t *testing.T) {
	s := newScript(t)
	answerRollCalls(t, s.member(turnB))
	s.rollBackALock()
	if first := s.voteAfter(0); first.Round < 2 || s.precommitted(0, nothing) != nil {
		t.Errorf("it has voted in round %d, and its second precommit of round 0 is %v", first.Round, s.precommitted(0, nothing))
	}
}

// Every member answers A's roll calls, since B has yet to see L's precommit. Any prevote of A's
// but one for X would make a polka with those of C and L, and free B from its lock too.
func TestAnImageFromTheHeightOfAHaltKeepsItsLock(t *testing.T) {
	for name, late := range map[string]bool{"B is locked when it answers": false, "B locks after its first answer": true} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s := newScript(t)
			var ofB atomic.Pointer[stand]
			say := func(round int32, held lock) { ofB.Store(&stand{position{1, round}, true, held}) }
			say(0, lock{})
			takeStands(t, s.member(turnB), func(int32) stand { return *ofB.Load() })
			last := slot{1, 0, prevote}
			waitsIn := func(round int32, why string) {
				s.reach(round, cstypes.RoundStepPrevote)
				s.await("it to wait", s.victim.Unconfirmed)
				time.Sleep(time.Second) // for the roll call
				if m, _ := readSignState(s.victim.cfg); m.Last != last || s.victim.progress.get().round != round {
					t.Fatalf("it has signed at %v, and is at %v, though %s", m.Last, s.victim.progress.get().position, why)
				}
			}
			_, id := s.block(0, "x")
			onX, held := lock{0, [32]byte(id.Hash)}, lock{}
			if !late {
				held = onX
				say(0, held)
			}
			x, polka := s.rollBackALock()
			showPolka := func() { s.must(s.tell(kindPolka, polka.at(), polka.body())) }
			votesForX := func(round int32) {
				v := s.voteAfter(last.Round)
				if last = (slot{1, v.Round, v.Type}); v.Round != round || !bytes.Equal(v.BlockID.Hash, x.Hash) {
					t.Fatalf("X may be decided, and in round %d it has voted for %x", v.Round, v.BlockID.Hash)
				}
			}
			if !late {
				waitsIn(0, "B is locked by a polka that it has not seen")
				showPolka()
			}

			waitsIn(1, "B may yet precommit in round 0")
			say(1, held)
			waitsIn(2, "B may yet precommit in round 1")
			ofB.Store(&stand{position: position{1, 2}})
			waitsIn(2, "B's stand is not firm, and tells nothing of its lock")
			if say(2, onX); late {
				waitsIn(2, "B is locked by a polka that it has not seen")
			}
			showPolka()
			votesForX(2)

			s.restart() // Having signed makes it no surer.
			s.call(turnL, turnC)
			showPolka() // L has prevoted twice, so the notes do not show it.
			waitsIn(3, "B may yet precommit in round 2")
			say(3, onX)
			s.reach(4, cstypes.RoundStepPrevote)
			say(4, onX)
			votesForX(4)
		})
	}
}

// Those that were only killed must leave the rounds too, though too few have voted there.
func TestALogGoesOnWhenSomeOfItsMachinesHaveRebooted(t *testing.T) {
	virtual.Parallel(t, testALogGoesOnWhenSomeOfItsMachinesHaveRebooted)
}

func testALogGoesOnWhenSomeOfItsMachinesHaveRebooted(t *testing.T) {
	c := newCluster(t, 5).run()
	for rebooted := range 3 {
		c.order(c.all()...)
		c.stop(c.all()...)
		c.reboot(c.all()[:1+rebooted]...)
		c.run()
	}
	c.order(c.all()...)
	c.agree(c.all()...)
}

// Its first round comes by the roll call alone, so the others must get its votes in the rounds that it has left.
func TestANodeThatIsVouchedForAfterLeavingRoundsCastsItsVotesThere(t *testing.T) {
	virtual.Parallel(t, testANodeThatIsVouchedForAfterLeavingRoundsCastsItsVotesThere)
}

func testANodeThatIsVouchedForAfterLeavingRoundsCastsItsVotesThere(t *testing.T) {
	s := newScript(t)
	takeStands(t, s.member(turnB), func(round int32) stand { return stand{position: position{1, min(round, 1)}, firm: true} })
	s.rollBackALock()
	s.reach(2, cstypes.RoundStepPrevote)
	s.must(s.victim.Vouch())
	s.await("its precommits", func() bool {
		votes, own := s.victim.consensus.GetRoundState().Votes, s.victim.chain.latest().keys[s.victim.cfg.Self].Address()
		return votes.Precommits(0).GetByAddress(own) != nil && votes.Precommits(1).GetByAddress(own) != nil
	})
}

func TestANodeLeavesARoundOnlyAfterMoreThanTheLiars(t *testing.T) {
	virtual.Parallel(t, testANodeLeavesARoundOnlyAfterMoreThanTheLiars)
}

func testANodeLeavesARoundOnlyAfterMoreThanTheLiars(t *testing.T) {
	s, _ := lockedScript(t, plainPolka)
	ask := func(turn int64) {
		cfg := s.member(turn)
		s.victim.txForwarder.followRollCalls(&mesh.Link{Member: cfg.Self, Key: mesh.Key(cfg.Members[cfg.Self].Key)}, position{1, 1})
	}
	ask(turnL)
	ask(turnL)
	time.Sleep(time.Second)
	if round := s.victim.progress.get().round; round > 0 {
		t.Fatalf("one liar has taken it to round %d", round)
	}
	ask(turnB)
	s.reach(1, cstypes.RoundStepNewRound)
	s.restart()
	if now := s.victim.progress.get(); now.round != 1 || now.lock == (lock{}) {
		t.Errorf("after a restart it is at %v, with the lock %v", now.position, now.lock)
	}
}

// A member claims a lock that no polka bears out, and later answers truly. Its turn is far off, so nothing but the roll call asks it.
func TestALieInARollCallDoesNotOutlastItsLiar(t *testing.T) {
	virtual.Parallel(t, testALieInARollCallDoesNotOutlastItsLiar)
}

func testALieInARollCallDoesNotOutlastItsLiar(t *testing.T) {
	c := newCluster(t, 7)
	liar := newRoster(c.configs[0]).proposer(position{height: 1}.turn() + lookahead + 2)
	honest := slices.Delete(c.all(), liar, liar+1)
	c.reboot(honest...)
	c.start(honest...)
	var lies atomic.Int32
	var mended atomic.Bool
	first := c.nodes[honest[0]]
	takeStands(t, c.configs[liar], func(int32) stand {
		s := stand{position: first.progress.get().position, firm: true}
		if !mended.Load() {
			s.lock.block[0] = 1
			lies.Add(1)
		}
		return s
	})
	c.await("the lies", func() bool { return int(lies.Load()) >= len(honest) })
	mended.Store(true)
	c.order(honest[0])
}

// Two nodes finish their first roll call a round late, and so may not vote in the round in which the other four do. Those are
// too few without the last member, which answers but never votes. And the two are too few to be followed on their word.
func TestRebootedNodesFollowTwoThatMustSkipTheirRound(t *testing.T) {
	virtual.Parallel(t, testRebootedNodesFollowTwoThatMustSkipTheirRound)
}

func testRebootedNodesFollowTwoThatMustSkipTheirRound(t *testing.T) {
	c := newCluster(t, 7)
	proposer := func(round int32) int { return newRoster(c.configs[0]).proposer(position{1, round}.turn()) }
	mute, late := proposer(2), []int{proposer(0), proposer(1)} // Those whose turns are coming are asked anyway.
	honest := slices.Delete(c.all(), mute, mute+1)
	c.reboot(honest...)
	c.start(honest...)
	for _, i := range honest {
		if !slices.Contains(late, i) {
			c.nodes[i].signer.rejoin(position{1, 2}) // as a roll call in the first round has it
		}
	}
	takeStandsByAsker(t, c.configs[mute], func(asker int, round int32) stand {
		return stand{position: position{1, round}, firm: round > 0 || !slices.Contains(late, asker)}
	})
	c.order(honest[0])
}

// The question that follows may be lost, and the roll call asks again only those of whom it has no stand.
func TestAStandThatWasLeftCountsNoLonger(t *testing.T) {
	virtual.Parallel(t, testAStandThatWasLeftCountsNoLonger)
}

func testAStandThatWasLeftCountsNoLonger(t *testing.T) {
	c := newCluster(t, 4)
	c.start(0)
	txForwarder, here := c.nodes[0].txForwarder, position{height: 1}
	caller := &mesh.Link{Member: 1, Key: mesh.Key(c.configs[0].Members[1].Key)}
	r := txForwarder.route(caller.Member)
	r.mu.Lock()
	r.stand, r.answered, r.answerer = stand{position: here, firm: true}, time.Now(), caller
	r.mu.Unlock()
	present := func() int { return len(txForwarder.rollCall(here, time.Time{}, func(stand) bool { return true })) }
	before := present()
	if txForwarder.followRollCalls(caller, position{1, 5}); before != 1 || present() != 0 {
		t.Errorf("%d stood there, and %d still do", before, present())
	}
}

// It may have signed anything in the rounds before.
func TestARebootedNodeSignsNothingBeforeItsFreshRound(t *testing.T) {
	virtual.Parallel(t, testARebootedNodeSignsNothingBeforeItsFreshRound)
}

func testARebootedNodeSignsNothingBeforeItsFreshRound(t *testing.T) {
	restart := restarts(t)
	os.Remove(restart().rollbackGuard.file)
	s := restart()
	s.rejoin(position{5, 2})
	s.rejoin(position{5, 9}) // by a liar's word
	for round, want := range []int{0, 0, 1} {
		v := voteFor(precommit, 5, "a")
		v.Round = int32(round)
		proposed := s.SignProposal("test", &cmtproto.Proposal{Height: 5, Round: v.Round}) == nil
		expect(t, s, v, errNotCleared)
		if votes := s.clearRound("test", position{5, v.Round}, nothing); len(votes) != want || proposed != (want > 0) {
			t.Errorf("in round %d it casts %v, and proposes: %v", round, votes, proposed)
		}
	}
	if restart().isConfirmed() {
		t.Error("its sign state is confirmed while the height is open")
	}
	if s.onDecided(5); !restart().isConfirmed() {
		t.Error("its sign state is not confirmed once the height is decided")
	}
}

func TestALogGoesOnAfterEveryMachineLosesPowerAmidItsVotes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Pace = time.Millisecond
	}
	c.run()
	for range 4 {
		c.order(c.all()...)
		history := c.agree(0)
		c.append(known.Below(t, 4))
		time.Sleep(known.Below(t, 20*time.Millisecond))
		c.cutPower(c.all()...)
		c.reboot(c.all()...)
		c.run().keeps(1, history)
	}
	c.agree(c.all()...)
}

// Half of the machines come back on images from a moment before the power failed. The cluster watches for a second vote in any slot.
func TestImagesFromJustBeforeAHaltSignNothingTwice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Pace = time.Millisecond
	}
	c.run()
	for range *restores / 2 {
		c.order(c.all()...)
		history := c.agree(2)
		signStates, images := []string{c.copySignState(0), c.copySignState(1)}, []vfs.FS{c.image(0), c.image(1)}
		c.append(known.Below(t, 4))
		time.Sleep(known.Below(t, 20*time.Millisecond))
		c.cutPower(c.all()...)
		c.reboot(0, 1)
		for i, image := range images {
			c.restore(i, image)
			c.configs[i].SignStateFile = signStates[i]
		}
		c.start(c.all()...)
		voting := func() bool { return c.nodes[0].Voting() && c.nodes[1].Voting() }
		c.await("the log to go on, or a node to be shown a vote that it has forgotten", func() bool { return voting() || c.barred() > 0 })
		if !voting() {
			c.recover(c.all()...)
		}
		c.keeps(0, history)
		c.awaitVoting(c.all()...)
	}
	c.agree(c.all()...)
}

// A restored node may be killed at any step of writing its first sign state.
func TestAFirstSignStateIsNeverOnDiskWithoutItsRollbackGuard(t *testing.T) {
	virtual.Parallel(t, testAFirstSignStateIsNeverOnDiskWithoutItsRollbackGuard)
}

func testAFirstSignStateIsNeverOnDiskWithoutItsRollbackGuard(t *testing.T) {
	restart := restarts(t)
	if err := os.Remove(restart().cfg.SignStateFile); err != nil {
		t.Fatal(err)
	}
	s := restart()
	s.clearAbove(10)
	s.disk = vfs.WithLogging(s.disk, func(step string, _ ...any) {
		m, _ := readSignState(s.cfg)
		if heard := s.rollbackGuard.hear(); heard.confirms(m) == m.Lost || heard.outdates(guardNoteOf(s.cfg.LogID(), m)) {
			t.Errorf("at %q the sign state is %+v, and its rollback guard says %+v", step, m.Last, heard)
		}
	})
	expect(t, s, voteFor(precommit, 20, "a"), nil)
}

// A logout clears the rollback guards while the log has halted, so no vote brings them back.
func TestARunningNodePutsBackARollbackGuardThatWasClearedAway(t *testing.T) {
	virtual.Parallel(t, testARunningNodePutsBackARollbackGuardThatWasClearedAway)
}

func testARunningNodePutsBackARollbackGuardThatWasClearedAway(t *testing.T) {
	restart := restarts(t)
	s := restart()
	s.clearAbove(4)
	expect(t, s, voteFor(cmtproto.PrevoteType, 5, "a"), nil)
	os.Remove(s.rollbackGuard.file)
	s.replaceGuard()
	if !restart().isConfirmed() {
		t.Error("a restart counts as a reboot")
	}
	os.Remove(s.rollbackGuard.file)
	restart().replaceGuard()
	if restart().isConfirmed() {
		t.Error("a node has vouched for itself after a reboot")
	}

	c := newCluster(t, 4)
	c.start(0)
	w := rollbackGuardOf(c.configs[0].SignStateFile)
	for range 2 {
		os.Remove(w.file)
		c.await("the rollback guard of a node that cannot vote", func() bool { return w.hear().sum != "" })
	}
}
