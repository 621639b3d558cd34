package order

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/known"
)

// reboot stops nodes, and empties their machines' memory.
func (c *cluster) reboot(nodes ...int) {
	c.stop(nodes...)
	for _, i := range nodes {
		_ = os.Remove(witnessOf(c.configs[i].Mark).file) // It may have none.
	}
}

// standStill expects nodes to wait for their operators, and to sign nothing meanwhile.
func (c *cluster) standStill(nodes ...int) {
	c.t.Helper()
	marks := func() (last []slot) {
		for _, i := range nodes {
			m, _ := readMark(c.configs[i])
			last = append(last, m.Last)
		}
		return last
	}
	before := marks()
	for _, i := range nodes {
		c.await("a node to say why it waits", func() bool { return c.nodes[i].Unconfirmed() || c.nodes[i].Barred() != nil })
	}
	time.Sleep(2 * time.Second) // for the roll call
	if !slices.Equal(marks(), before) {
		c.t.Fatalf("they have signed\n%s", c)
	}
}

func TestAfterARebootALogRestartsWithEveryMemberOrOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
	for name, rebooted := range map[string]bool{"on rebooted machines": true, "on the same machines": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(c.all()...)
			images, marks := []vfs.FS{c.image(0), c.image(1)}, []string{c.copyMark(0), c.copyMark(1)}
			c.start(0, 1, 2)
			c.order(0, 1, 2)
			c.flow(2, 3)
			history := c.agree(2)
			c.stop(0, 1, 2)
			for i := range images {
				c.restore(i, images[i])
				if err := os.Rename(marks[i], c.configs[i].Mark); err != nil {
					t.Fatal(err)
				}
				if rebooted {
					c.reboot(i)
				}
			}
			c.start(0, 1, 3)
			c.standStill(0, 1)
			if !rebooted && c.nodes[0].Vouch() == nil {
				t.Error("an operator's word overruled a witness that knows better")
			}
			c.stop(0, 1)
			c.start(2)
			c.keeps(3, history)
		})
	}
}

// As above, but node 2 is there, with old data. Its mark shows that the log went further, so not every member is at that height.
func TestANodeThatKnowsOfLaterBlocksDoesNotCompleteARollCall(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	images, marks := []vfs.FS{c.image(0), c.image(1), c.image(2)}, []string{c.copyMark(0), c.copyMark(1)}
	c.start(0, 1, 2)
	c.flow(2, 4)
	c.reboot(0, 1, 2)
	for i, image := range images {
		c.restore(i, image)
	}
	c.configs[0].Mark, c.configs[1].Mark = marks[0], marks[1]
	c.start(c.all()...)
	c.standStill(0, 1)
}

// A mark that shows no vote is that of a founding or a recovery, and so is every image that was made just then.
func TestAWitnessBarsAMarkFromBeforeTheFirstVote(t *testing.T) {
	t.Parallel()
	for name, past := range map[string]recoveries{"of a founding": nil, "of a recovery": {{Height: 4, Time: time.Now().UTC()}}} {
		restart := restarts(t)
		s, first := restart(), int64(1+4*len(past))
		s.onRecovery(past)
		image, err := os.ReadFile(s.cfg.Mark)
		s.clearAbove(0)
		expect(t, s, voteFor(prevote, 9, "a"), nil)
		if err = cmp.Or(err, os.WriteFile(s.cfg.Mark, image, 0o600)); err != nil {
			t.Fatal(err)
		}
		if restart().doubt(first, 1) == nil {
			t.Errorf("with the mark %s, it may sign at height %d again", name, first)
		}
	}
}

// Another user ran the recovery, or the directory was founded elsewhere and then took the place of another network's.
func TestAWitnessOfAnotherHistoryBarsNobody(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]mark{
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
func TestAWitnessOutlastsItsDirectoryAndWritesInNobodyElses(t *testing.T) {
	t.Parallel()
	dir, keys := filepath.Join(t.TempDir(), "memory"), filepath.Join(t.TempDir(), "keys.json")
	s := restarts(t)()
	s.witness.file = filepath.Join(dir, "witness")
	s.clearAbove(0)
	expect(t, s, voteFor(prevote, 1, "a"), nil)
	if !s.witness.hear().confirms(s.mark) {
		t.Error("the witness did not come back after its directory was removed")
	}

	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.Chmod(dir, 0o777), os.WriteFile(keys, []byte("secret"), 0o600), os.Symlink(keys, s.witness.file)); err != nil {
		t.Fatal(err)
	}
	expect(t, s, voteFor(prevote, 2, "a"), nil)
	if left, _ := os.ReadFile(keys); string(left) != "secret" {
		t.Errorf("the validator's keys are now %q", left)
	}
}

// rollBackALock has A, of the script in lock_test.go, prevote and precommit X in round 0. B does so too, and L
// keeps its own precommit, with which it can prove X decided. A then goes back to an image from between its two votes,
// and hears only C and L. If it goes on with them, the three can decide another block.
func rollBackALock(t *testing.T, withMemory bool) {
	s := newScript(t)
	self, witness := s.victim.cfg.Self, s.victim.signer.witness.file
	x := s.propose(0, "x")
	s.await("its prevote", func() bool { return s.hasSigned(self) })
	image, mark := s.image(self), s.copyMark(self)
	memory, err := os.ReadFile(witness)
	s.must(err)
	s.hear(0, prevote, x, turnL, turnB)
	s.await("its precommit of X", func() bool { return s.precommitted(0, x) != nil })

	s.reboot(self)
	s.restore(self, image)
	s.must(os.Rename(mark, s.configs[self].Mark))
	if withMemory {
		s.must(os.WriteFile(witness, memory, 0o600))
	} else {
		answerRollCalls(t, s.member(turnB)) // B has yet to see L's precommit.
	}
	s.restart()
	s.hear(0, precommit, nothing, turnL, turnC)
	s.hear(0, prevote, nothing, turnL, turnC)
	s.await("it to sign, or a minute to pass", func() bool {
		return s.precommitted(0, nothing) != nil || time.Since(s.victim.progress.get().heightSince) > time.Minute
	})
	if s.precommitted(0, nothing) != nil {
		t.Error("it has precommitted both X and nothing in round 0, and is no longer locked")
	}
}

func TestAMachineThatIsRolledBackWithItsMemoryKeepsItsLock(t *testing.T) {
	known.Bug(t, "ST-7")
	rollBackALock(t, true)
}

func TestAnImageFromTheHeightOfAHaltKeepsItsLock(t *testing.T) {
	known.Bug(t, "ST-7")
	rollBackALock(t, false)
}
