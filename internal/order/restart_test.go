package order

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	cstypes "github.com/cometbft/cometbft/consensus/types"

	"github.com/tallyhall/tallyhall/internal/known"
)

// All these tests also fail if any key signs twice. See watchVotes.

// busy keeps the nodes voting for a moment, and returns mid-height.
func (c *cluster) busy(nodes ...int) {
	for end := time.Now().Add(rand.N(150 * time.Millisecond)); time.Now().Before(end); time.Sleep(time.Millisecond) {
		c.append(nodes[rand.N(len(nodes))])
	}
}

// restartForgetful restarts a node after lose has changed its disk, and checks
// that it then signs at no height that it had reached.
func (c *cluster) restartForgetful(node int, lose func()) {
	c.t.Helper()
	signed := c.nodes[node].Head()
	c.stop(node)
	lose()
	c.start(node)
	c.awaitVoting(node)
	if from := c.nodes[node].clearance.heldAt + 1; from <= int64(signed) {
		c.t.Errorf("signs from height %d, having reached %d before", from, signed)
	}
}

func TestWhatWasReadSurvivesAPowerLossEverywhere(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Pace = time.Nanosecond // So that the power fails amid the votes.
	}
	c.run()
	for range 5 {
		c.busy(c.all()...)
		before := c.agree(0)
		c.cutPower(c.all()...)
		restarted := time.Now()
		c.run().order(1)
		t.Log("resumed after", time.Since(restarted))
		for _, b := range before {
			if after := c.block(2, b.Height); !after.Time.Equal(b.Time) || len(after.Entries) != len(b.Entries) {
				t.Fatalf("block %+v became %+v", b, after)
			}
		}
	}
	c.agree(c.all()...)
}

func TestAnyNodesMayLosePower(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	for count := range 4 {
		down := rand.Perm(4)[:1+count%3]
		c.busy(c.all()...)
		c.cutPower(down...)
		c.start(down...)
		c.awaitVoting(down...)
	}
	c.order(c.all()...)
	c.agree(c.all()...)
}

func TestAnOldOrEmptyDiskSignsOnlyAboveItsNonce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	founding, foundingMark := c.image(0), c.copyMark(0)
	c.run().order(0)
	old, oldMark := c.image(0), c.copyMark(0)
	for _, lose := range []func(){
		func() { c.restore(0, c.image(0)) },
		func() { c.restore(0, old); c.configs[0].Mark = oldMark },
		func() { c.restore(0, founding); c.configs[0].Mark = foundingMark },
		func() { c.wipe(0) },
	} {
		c.order(c.all()...)
		c.restartForgetful(0, lose)
	}
	c.stop(1) // Now nothing is decided without node 0.
	c.order(0)
	c.agree(0, 2, 3)
}

func TestAnEmptyDiskCannotReviveAHaltedLog(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]func(*cluster){
		"wiped":       func(c *cluster) { c.wipe(0) },
		"as it began": func(c *cluster) { c.wipe(0); _ = Found(c.configs[0].Mark) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			c.stop(0, 1)
			empty(c)
			c.start(0)
			entry := c.append(2)
			c.await("the halt", func() bool {
				return c.nodes[0].Head() == c.nodes[2].Head() && c.nodes[0].progress.get().halted()
			})
			time.Sleep(time.Second)
			if c.hasSigned(0) {
				t.Fatal("an empty disk signed without its nonce on the log")
			}
			c.start(1) // An intact disk can.
			c.find(0, entry)
			c.awaitVoting(0, 1)
		})
	}
}

func TestANodeFarBehindCanReviveTheLog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(0)
	for c.nodes[1].Head() < maxServedBlocks+10 {
		c.order(1)
	}
	c.stop(1)
	c.start(0)
	c.order(0)
	c.agree(0, 2, 3)
}

func TestTheNewerTwinTakesOverAndTheOlderStops(t *testing.T) {
	t.Parallel()
	for name, disk := range map[string]func(*cluster) vfs.FS{
		"copied disk": func(c *cluster) vfs.FS { return c.image(0) },
		"empty disk":  func(*cluster) vfs.FS { return vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4).run()
			c.order(c.all()...)
			twin := c.configs[0]
			twin.Listen, twin.Mark = freeAddr(t), c.copyMark(0)
			c.configs, c.disks, c.nodes = append(c.configs, twin), append(c.disks, disk(c)), append(c.nodes, nil)
			c.start(4)
			c.await("the takeover", func() bool {
				c.busy(1, 2, 3)
				return c.nodes[4].Voting() && c.nodes[0].Err() != nil
			})
			if err := c.nodes[0].Err(); !errors.Is(err, ErrDisplaced) {
				t.Errorf("the older twin says %v", err)
			}
			older := c.nodes[0]
			c.stop(0, 1)
			if last, from := older.signer.mark.Last.Height, c.nodes[4].clearance.heldAt+1; last >= from {
				t.Errorf("one twin signed at height %d, and the other may from %d", last, from)
			}
			c.order(4)
			c.agree(4, 2, 3)
		})
	}
}

// twinOfAVoter returns a script whose victim is a copy of a node that still runs, and has prevoted
// another block than the copy would. The log stands still, and every other member answers roll calls.
func twinOfAVoter(t *testing.T) (s script, twin int) {
	s = script{newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour })}
	for _, turn := range []int64{turnL, turnB, turnC} {
		answerRollCalls(t, s.member(turn))
	}
	self, twin := s.victim.cfg.Self, len(s.nodes)
	cfg := s.configs[self]
	cfg.Listen, cfg.Mark = freeAddr(t), s.copyMark(self)
	s.configs, s.disks, s.nodes = append(s.configs, cfg), append(s.disks, s.image(self)), append(s.nodes, nil)
	s.start(twin)
	s.call(turnL, turnC)
	s.propose(0, "x")
	s.await("the older's prevote", func() bool { return s.hasSigned(self) })

	s.victim = s.nodes[twin]
	s.propose(0, "y")
	s.reach(0, cstypes.RoundStepPrevote)
	return s, twin
}

// Only a liar calls the twin.
func TestATwinDoesNotVoteBesideTheOlderWhileTheLogStandsStill(t *testing.T) {
	t.Parallel()
	s, twin := twinOfAVoter(t)
	s.call(turnL)
	s.standStill(twin)
	if s.hasSigned(twin) {
		t.Error("both twins have voted in one round")
	}
}

// The host name now leads to the twin, so honest members call it. They do not hear the older, which has voted in round 0.
func TestATwinThatTakesTheAddressDoesNotVoteBesideTheOlder(t *testing.T) {
	t.Parallel()
	s, _ := twinOfAVoter(t)
	s.call(turnB, turnC)
	if first := s.voteAfter(-1); first.Round < 2 {
		t.Errorf("the twin has voted in round %d, which the older may have reached", first.Round)
	}
}

// The test is the twin of node 1, and calls node 0.
func TestAMemberThatHearsTheOlderDoesNotAnswerItsTwin(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2).run()
	twin := &liar{cluster: c, victim: c.nodes[0], self: 1}
	twin.listen()
	answers := func(atAHeight bool) func() bool {
		return func() bool {
			link, err := twin.mesh.Dial(t.Context(), 0, twin.victim.courier.service())
			if err != nil {
				return false
			}
			defer link.Close()
			_ = link.Write(newFrame(kindAsk, position{}, nil)) // The read tells.
			f, err := readFrame(link, standLimits, patience)
			return err == nil && f.at().height > 0 == atAHeight
		}
	}
	c.await("the refusal", answers(false))
	c.stop(1)
	c.await("an answer", answers(true))
}

// No honest member hears the older, and a liar shows it the votes of the twin's round.
func TestATwinDoesNotVoteBesideAnOlderThatOnlyALiarHears(t *testing.T) {
	known.Bug(t, "ST-28")
	s, _ := twinOfAVoter(t)
	s.call(turnB, turnC)
	first := s.voteAfter(-1)
	s.victim = s.nodes[s.victim.cfg.Self]
	for round := range first.Round {
		s.hear(round+1, prevote, nothing, turnL, turnB, turnC)
		s.reach(round+1, cstypes.RoundStepNewRound)
	}
	shown := time.Now()
	s.await("it to sign, or a minute to pass", func() bool {
		return s.victim.signer.hasSignedAfter(position{1, first.Round - 1}) || time.Since(shown) > time.Minute
	})
	if s.victim.signer.hasSignedAfter(position{1, first.Round - 1}) {
		t.Error("both twins have voted in one round")
	}
}

func TestAFailingDiskStopsItsNodeAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	var broken atomic.Bool
	c.disks[0] = errorfs.Wrap(c.disks[0], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			return errors.New("no space left on device")
		}
		return nil
	}))
	c.run()
	broken.Store(true)
	c.await("the failure", func() bool { return c.nodes[0].Err() != nil })
	if err := c.nodes[0].Err(); !strings.Contains(err.Error(), "no space left") {
		t.Errorf("the node says %v", err)
	}
	c.order(1, 2, 3)
	_ = c.nodes[0].Close() // It fails too, but returns.
	c.nodes[0] = nil
}
