package order

import (
	"bytes"
	"os"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/events"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Each of these fails if an upgrade of CometBFT changes something that comet_seam.go
// leans on. Those of stopping it by a panic are in close_test.go.

func TestSeamConsensusWritesToOurNotebookBeforeItSigns(t *testing.T) {
	virtual.Parallel(t, testSeamConsensusWritesToOurNotebookBeforeItSigns)
}

func testSeamConsensusWritesToOurNotebookBeforeItSigns(t *testing.T) {
	l := newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour })
	l.victim.signer.clearAbove(0)
	parts, id := l.makeBlock("an entry for the notes")
	if err := l.show(position{height: 1}, -1, id.Hash, appendParts(nil, parts)); err != nil {
		t.Fatal(err)
	}
	l.ownVote()
	s := script{l}
	s.hear(0, prevote, id, turnL, turnB)
	s.await("its precommit", func() bool { return s.precommitted(0, id) != nil })
	if notes, err := l.victim.disk.readNotes(); !bytes.Contains(notes, []byte("an entry for the notes")) {
		t.Errorf("the block that it is locked on is not in its durable notes: %v", err)
	}
}

// A first prevote waits for no notes, so the sign state alone must bar a second one, and bring back the first.
func TestSeamAFirstPrevoteOutlastsItsNotes(t *testing.T) {
	virtual.Parallel(t, testSeamAFirstPrevoteOutlastsItsNotes)
}

func testSeamAFirstPrevoteOutlastsItsNotes(t *testing.T) {
	s := newScript(t)
	s.victim.signer.clearAbove(0)
	x := s.propose(0, "x")
	s.ownVote()
	s.cutPower(s.victim.cfg.Self)
	s.restart()
	s.propose(0, "y")
	s.reach(0, cstypes.RoundStepPrevote)
	if vote := s.ownVote(); !vote.BlockID.Equals(x) {
		t.Fatalf("it prevoted %v, and then %v", x, vote.BlockID)
	}
	s.hear(0, prevote, nothing, turnL, turnC)
	s.await("its precommit, which takes its own prevote", func() bool { return s.precommitted(0, nothing) != nil })
}

// A node that came back in an earlier round would belie its stand.
func TestSeamAPrevoteAfterTheFirstRoundWaitsForItsNotes(t *testing.T) {
	virtual.Parallel(t, testSeamAPrevoteAfterTheFirstRoundWaitsForItsNotes)
}

func testSeamAPrevoteAfterTheFirstRoundWaitsForItsNotes(t *testing.T) {
	s := newScript(t)
	s.victim.signer.clearAbove(0)
	s.propose(0, "the first block")
	s.reach(0, cstypes.RoundStepPrevote)
	s.hear(1, prevote, nothing, turnL, turnB, turnC)
	s.propose(1, "the second block")
	s.reach(1, cstypes.RoundStepPrevote)
	if notes, err := s.victim.disk.readNotes(); !bytes.Contains(notes, []byte("the first block")) {
		t.Errorf("what led to its vote is not in its durable notes: %v", err)
	}
}

func TestSeamStepsAndVotesAreHeardAsTheyHappen(t *testing.T) {
	virtual.Parallel(t, testSeamStepsAndVotesAreHeardAsTheyHappen)
}

func testSeamStepsAndVotesAreHeardAsTheyHappen(t *testing.T) {
	l := newLiar(t)
	if err := l.tell(kindVote, position{height: 1}, encode(l.vote(0, cmtproto.PrevoteType, types.BlockID{}).ToProto())); err != nil {
		t.Fatal(err)
	}
	l.await("the vote to be cached", func() bool {
		l.victim.gossip.mu.Lock()
		defer l.victim.gossip.mu.Unlock()
		return len(l.victim.gossip.open.items) > 0
	})
	if err := l.tell(kindDecided, position{height: 1}, encodeDecided(l.decide("entry"))); err != nil || l.victim.progress.get().height != 2 {
		t.Errorf("after a fetched block it is at %v: %v", l.victim.progress.get().position, err)
	}
}

func TestSeamAFetchedBlockIsIngestedOnce(t *testing.T) {
	virtual.Parallel(t, testSeamAFetchedBlockIsIngestedOnce)
}

func testSeamAFetchedBlockIsIngestedOnce(t *testing.T) {
	l := newLiar(t)
	d, _ := decodeDecided(encodeDecided(l.decide("entry")))
	for _, want := range []bool{true, false} {
		if news, err := ingestBlock(l.victim.consensus, l.victim.executor, l.state, d); news != want || err != nil {
			t.Fatalf("got %v, %v; want %v", news, err, want)
		}
	}
	l.find(l.victim.cfg.Self, "entry")
}

func TestSeamStatisticsNeverBlockConsensus(t *testing.T) {
	virtual.Parallel(t, testSeamStatisticsNeverBlockConsensus)
}

func testSeamStatisticsNeverBlockConsensus(t *testing.T) {
	l := newLiar(t)
	queue := private(l.victim.consensus, "statsMsgQueue")
	_ = finish(t, "filling the queue twice over", func() error {
		for range 2 * queue.Cap() {
			queue.Send(reflect.Zero(queue.Type().Elem()))
		}
		return nil
	})
}

func TestSeamPrevotesCountWithoutTheirBitmap(t *testing.T) {
	virtual.Parallel(t, testSeamPrevotesCountWithoutTheirBitmap)
}

func testSeamPrevotesCountWithoutTheirBitmap(t *testing.T) {
	l := newLiar(t)
	prevotes := l.votes(1, cmtproto.PrevoteType, types.BlockID{})
	discardBitmap(prevotes)
	for turn := range int64(2) {
		if _, err := prevotes.AddVote(l.vote(turn+1, cmtproto.PrevoteType, types.BlockID{})); err != nil {
			t.Fatal(err)
		}
	}
	if !prevotes.HasTwoThirdsMajority() || prevotes.BitArray() != nil || prevotes.StringShort() == "" {
		t.Errorf("the prevotes are %v", prevotes)
	}
}

func TestSeamTheAppSeesTheRoundAndItsBlock(t *testing.T) {
	virtual.Parallel(t, testSeamTheAppSeesTheRoundAndItsBlock)
}

func testSeamTheAppSeesTheRoundAndItsBlock(t *testing.T) {
	c := newCluster(t, 1)
	var node atomic.Pointer[Comet]
	var seen atomic.Bool
	c.configs[0].Proposed = func(b Block) {
		if a := (&app{Comet: node.Load()}); a.Comet != nil {
			held := a.heldBlocks()[1]
			if held == nil || uint64(held.Height) != b.Height || !bytes.Equal(held.ProposerAddress, a.proposer()) || a.prevotes(a.round()) == nil {
				t.Errorf("while block %d is proposed, consensus holds %v", b.Height, held)
			}
			seen.Store(true)
		}
	}
	node.Store(c.run().nodes[0])
	c.await("a proposal", seen.Load)
}

func TestSeamConsensusGoesOnWithTheValidatorsThatWeSave(t *testing.T) {
	virtual.Parallel(t, testSeamConsensusGoesOnWithTheValidatorsThatWeSave)
}

func testSeamConsensusGoesOnWithTheValidatorsThatWeSave(t *testing.T) {
	c := newCluster(t, 4).run()
	c.cross(0, c.decree(1, 0, 1, 2))
	state := c.nodes[0].consensus.GetState()
	height := state.LastBlockHeight + 1
	if want := c.nodes[0].chain.at(height).validators(height); !reflect.DeepEqual(state.Validators.Validators, want.Validators) {
		t.Errorf("at height %d it has %v, want %v", height, state.Validators, want)
	}
}

func TestSeamAPanicOfConsensusEndsTheLogWithItsReason(t *testing.T) {
	virtual.Parallel(t, testSeamAPanicOfConsensusEndsTheLogWithItsReason)
}

func testSeamAPanicOfConsensusEndsTheLogWithItsReason(t *testing.T) {
	c := newCluster(t, 1)
	c.configs[0].Proposed = func(Block) { panic("the reason") }
	c.start(0)
	c.await("the end", func() bool { return c.nodes[0].Err() != nil })
	if err := c.nodes[0].Err(); !strings.Contains(err.Error(), "the reason") {
		t.Errorf("it says %v", err)
	}
}

// Our notebook gives consensus no cause to say this, so its source must show it.
func TestSeamABadReplayIsStillLoggedInTheseWords(t *testing.T) {
	start := runtime.FuncForPC(reflect.ValueOf((*consensus.State).OnStart).Pointer())
	file, _ := start.FileLine(start.Entry())
	source, err := os.ReadFile(file)
	if err != nil {
		t.Skip("CometBFT's source is not at hand:", err)
	}
	if !bytes.Contains(source, []byte("Logger.Error("+strconv.Quote(saidOnBadReplay)+`, "err", err)`)) {
		t.Errorf("%s no longer logs %q", file, saidOnBadReplay)
	}
}

// Consensus times the start of a height by the wall clock. If that steps back an hour, the start lies an hour ahead.
// Another's proposal would end the wait, so the step comes in the node's own turn.
func TestSeamAHeightBeginsThoughTheClockStepsBack(t *testing.T) {
	virtual.Parallel(t, testSeamAHeightBeginsThoughTheClockStepsBack)
}

func testSeamAHeightBeginsThoughTheClockStepsBack(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(3)
	cs, key := c.nodes[0].consensus, c.nodes[0].public()
	var stepped atomic.Bool
	source := private(cs, "evsw").Interface().(events.EventSwitch)
	source.AddListenerForEvent("clock", types.EventNewRoundStep, func(events.EventData) {
		if cs.Step == cstypes.RoundStepNewHeight && !stepped.Load() && bytes.Equal(cs.Validators.GetProposer().PubKey.Bytes(), key) {
			cs.StartTime = cs.StartTime.Add(time.Hour)
			stepped.Store(true)
		}
	})
	c.append(0)
	c.await("the step", stepped.Load)
	c.block(1, c.nodes[1].Head()+3)
	c.order(0, 1, 2)
	c.agree(0, 1, 2)
}

type signingSyncs struct {
	unwatched
	count, ofLastBlock atomic.Int64
}

func (s *signingSyncs) Wrote(_ time.Duration, toSign bool) {
	if toSign {
		s.count.Add(1)
	} else {
		s.ofLastBlock.Store(s.count.Swap(0))
	}
}

// The sign state is synced for the proposal and both votes, and the notes only for the precommit.
func TestSeamAFirstProposalWaitsForNoNotes(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		c, syncs := newCluster(t, 1), new(signingSyncs)
		c.configs[0].Watch = syncs
		c.run().order(0, 0)
		if n := syncs.ofLastBlock.Load(); n != 4 {
			t.Errorf("a proposer waited for %d syncs to sign, and needs 4", n)
		}
	})
}

func TestSeamABlockThatGossipDecodedIsVotedOnUncopiedAndOutlastsARestart(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newScript(t)
		x := s.propose(0, strings.Repeat("x", 200<<10))
		s.reach(0, cstypes.RoundStepPrevote)
		if s.victim.consensus.GetRoundState().ProposalBlock != s.victim.notebook.ready.Load().block {
			t.Error("consensus has decoded the block again")
		}
		s.hear(0, prevote, x, turnL, turnB)
		s.await("its precommit", func() bool { return s.precommitted(0, x) != nil })
		s.restart()
		s.hear(0, precommit, x, turnL, turnB, turnC)
		if b := s.cluster.block(s.victim.cfg.Self, 1); len(b.Entries) != 1 || len(b.Entries[0]) != 200<<10 {
			t.Errorf("the block has %d entries", len(b.Entries))
		}
	})
}
