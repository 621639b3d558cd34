package order

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A script speaks for three members of four, round by round, at the first height. They are named by their turns.
type script struct{ *liar }

const (
	turnL, turnB, turnC = 0, 1, 2
	prevote, precommit  = cmtproto.PrevoteType, cmtproto.PrecommitType
)

var nothing types.BlockID

func newScript(t *testing.T) script {
	s := script{newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour })} // Round 0 waits for its block.
	for _, turn := range []int64{turnL, turnC} {
		answerRollCalls(t, s.member(turn))
	}
	return s
}

func (s script) member(turn int64) Config { return s.configs[s.victim.chain.latest().proposer(turn)] }

func (s script) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s script) signed(turn int64, round int32, step cmtproto.SignedMsgType, id types.BlockID) *types.Vote {
	v := s.vote(turn, step, id)
	v.Round = round
	v.Signature = ed25519.Sign(s.member(turn).Key, types.VoteSignBytes(s.state.ChainID, v.ToProto()))
	return v
}

func (s script) hear(round int32, step cmtproto.SignedMsgType, id types.BlockID, turns ...int64) {
	for _, turn := range turns {
		s.must(s.tell(kindVote, position{1, round}, encode(s.signed(turn, round, step, id).ToProto())))
	}
}

// block returns what a round's proposer makes of an entry.
func (s script) block(round int32, entry string) (*types.PartSet, types.BlockID) {
	r := s.victim.chain.latest()
	block, _ := s.state.MakeBlock(1, types.Txs{s.stamp, entryTx([]byte(entry))}, &types.Commit{}, nil, r.keys[r.proposer(int64(round))].Address())
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	return parts, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
}

func (s script) propose(round int32, entry string) types.BlockID {
	parts, id := s.block(round, entry)
	s.must(s.show(position{1, round}, -1, id.Hash, appendParts(nil, parts)))
	return id
}

func (s script) reach(round int32, step cstypes.RoundStepType) {
	s.await("a step", func() bool { now := s.victim.progress.get(); return now.round == round && now.step >= step })
}

// precommitted returns the victim's precommit of a block, or nil.
func (s script) precommitted(round int32, id types.BlockID) *types.Vote {
	_, votes := s.victim.signer.signed()
	i := slices.IndexFunc(votes, func(v *cmtproto.Vote) bool {
		return v.Type == precommit && v.Round == round && slices.Equal(v.BlockID.Hash, id.Hash)
	})
	if i < 0 {
		return nil
	}
	v, _ := types.VoteFromProto(votes[i])
	return v
}

func (s script) restart() {
	self := s.victim.cfg.Self
	s.stop(self)
	s.start(self)
	s.victim = s.nodes[self]
}

// call has members call the victim where it listens, as they call its address while the log stands still.
func (s script) call(turns ...int64) {
	cfg := s.victim.cfg
	for _, turn := range turns {
		caller, err := mesh.ListenOn(virtual.Net(s.t), freeAddr(s.t), s.member(turn).Key)
		s.must(err)
		s.t.Cleanup(func() { caller.Close() })
		caller.SetMembers([]mesh.Member{{Number: cfg.Self, Key: s.victim.public(), Addr: cfg.Listen}})
		s.await("a call to get through", func() bool {
			if link, err := caller.Dial(s.t.Context(), cfg.Self, newInquiries(s.victim).service()); err == nil {
				link.Close()
			}
			return s.victim.mesh.Callers()[mesh.Key(s.member(turn).Key.Public().(ed25519.PublicKey))]
		})
	}
}

// Of four members, A is a real node, and the test speaks for the rest. Only L lies.
//
//	round 0  L proposes X. A, B and L precommit it, so B decides X, and is then cut off. C got the block too late.
//	round 1  A, C and L get nowhere.
//	         A loses data/, and keeps its sign state. It hears rounds 0 and 1 again from C, and is rightly barred.
//	         Its operator restarts it.
//	round 2  C, which is not locked, proposes Y.
//
// A must not vote for Y: with C and L, that decides a second block at this height.
func TestARestartDoesNotMakeANodeWithOldDataForgetItsLock(t *testing.T) {
	for name, restarts := range map[string]bool{"control, it is left running": false, "it is restarted once more": true} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s := newScript(t)
			x := s.propose(0, "x")
			s.hear(0, prevote, x, turnL, turnB)
			s.await("its precommit of X", func() bool { return s.precommitted(0, x) != nil })
			forX := s.precommitted(0, x)
			s.hear(0, precommit, nothing, turnL, turnC)
			s.reach(1, cstypes.RoundStepPrevote)
			s.hear(1, prevote, nothing, turnL, turnC)
			s.await("its precommit of round 1", func() bool { return s.precommitted(1, nothing) != nil })

			s.restore(s.victim.cfg.Self, vfs.NewCrashableMem())
			s.restart()
			s.propose(0, "x") // C passes on all that it has: the block, which came too late for it, and the first vote of each member.
			s.hear(0, prevote, nothing, turnL, turnC)
			s.hear(0, prevote, x, turnB)
			s.hear(0, precommit, nothing, turnL, turnC)
			s.reach(1, cstypes.RoundStepPrevote)
			s.hear(1, prevote, nothing, turnL, turnC)
			s.reach(1, cstypes.RoundStepPrecommit)
			s.await("it to be barred", func() bool { return s.victim.Barred() != nil })
			t.Log("barred:", s.victim.Barred())
			if restarts {
				s.restart()
			}

			time.Sleep(4 * time.Second) // for the roll call
			s.hear(1, precommit, nothing, turnL, turnC)
			s.reach(2, cstypes.RoundStepNewRound)
			y := s.propose(2, "y")
			s.hear(2, prevote, y, turnL, turnC)
			time.Sleep(3 * time.Second)
			forY := s.precommitted(2, y)
			if forY == nil {
				return
			}
			proves := func(own *types.Vote, others ...int64) bool {
				set := types.NewVoteSet(s.state.ChainID, 1, own.Round, precommit, s.state.Validators)
				_, _ = set.AddVote(own)
				for _, turn := range others {
					_, _ = set.AddVote(s.signed(turn, own.Round, precommit, own.BlockID))
				}
				return s.victim.chain.latest().verify(set.MakeExtendedCommit(types.ABCIParams{}).ToCommit()) == nil
			}
			t.Errorf("it precommitted X in round 0, and Y in round 2, which had no polka but for its own prevote. X is decided by A, B and L: %v. Y is decided by A, C and L: %v",
				proves(forX, turnB, turnL), proves(forY, turnC, turnL))
		})
	}
}

// lockedScript is one whose victim has precommitted block X in round 0, and waits for nothing but the script.
func lockedScript(t *testing.T, polka func(s script, x types.BlockID)) (script, types.BlockID) {
	s := script{newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour })}
	s.victim.signer.clearAbove(0)
	x := s.propose(0, "x")
	polka(s, x)
	s.await("its precommit of X", func() bool { return s.precommitted(0, x) != nil })
	return s, x
}

func plainPolka(s script, x types.BlockID) { s.hear(0, prevote, x, turnL, turnB) }

// L prevotes twice, so A locks only because it is shown the polka whole. Its notes do not say that it was.
func TestAPlainRestartKeepsALockThatADoubleVoterHid(t *testing.T) {
	virtual.Parallel(t, testAPlainRestartKeepsALockThatADoubleVoterHid)
}

func testAPlainRestartKeepsALockThatADoubleVoterHid(t *testing.T) {
	s, _ := lockedScript(t, func(s script, x types.BlockID) {
		s.hear(0, prevote, nothing, turnL)
		polka := s.votes(2, prevote, x)
		_, err := polka.AddVote(s.ownVote())
		s.must(errors.Join(err, s.tell(kindPolka, position{height: 1}, majorityFrame(kindPolka, polka).body())))
	})
	s.restart()
	if doubt := s.victim.signer.doubt(1, 1); doubt != nil {
		t.Errorf("after a plain restart it may not help to restart the log: %v", doubt)
	}
}

// A is locked on X, and lags. It hears the polka for Y of round 1 before it enters that round, and leaves
// without voting in it. If it stays locked, it and the two that are locked on Y never agree again.
func TestALockEndsAtALaterPolkaInARoundThatWasSkipped(t *testing.T) {
	virtual.Parallel(t, testALockEndsAtALaterPolkaInARoundThatWasSkipped)
}

func testALockEndsAtALaterPolkaInARoundThatWasSkipped(t *testing.T) {
	s, _ := lockedScript(t, plainPolka)
	_, y := s.block(1, "y")
	s.hear(1, prevote, y, turnL, turnB, turnC)
	s.reach(1, cstypes.RoundStepPropose)
	s.hear(2, prevote, y, turnB, turnC)
	s.hear(2, prevote, nothing, turnL)
	s.reach(2, cstypes.RoundStepPropose)
	if rs := s.victim.consensus.GetRoundState(); rs.LockedBlock != nil {
		t.Errorf("it holds the polka of round 1, and is still locked since round %d", rs.LockedRound)
	}
}

// A locks on X again in round 1, whose proposal it never saw. Others may have locked on another block in between.
func TestEveryPolkaThatANodeHasActedOnIsShown(t *testing.T) {
	virtual.Parallel(t, testEveryPolkaThatANodeHasActedOnIsShown)
}

func testEveryPolkaThatANodeHasActedOnIsShown(t *testing.T) {
	s, x := lockedScript(t, plainPolka)
	s.hear(0, precommit, nothing, turnL, turnB, turnC)
	s.reach(1, cstypes.RoundStepPrevote)
	s.hear(1, prevote, x, turnL, turnB)
	s.await("its second precommit of X", func() bool { return s.precommitted(1, x) != nil })
	s.hear(1, precommit, nothing, turnL, turnB, turnC)
	s.reach(2, cstypes.RoundStepPropose)
	frames, _ := s.victim.gossip.outgoing(&peer{at: position{1, 2}})
	if !slices.ContainsFunc(frames, func(f []byte) bool { return frame(f).kind() == kindPolka && frame(f).at().round == 1 }) {
		t.Error("its peers are not shown the polka of round 1")
	}
}

// Replaying the notes panics, as it did for whatever put them there.
func TestNotesThatCannotBeReplayedAreDropped(t *testing.T) {
	virtual.Parallel(t, testNotesThatCannotBeReplayedAreDropped)
}

func testNotesThatCannotBeReplayedAreDropped(t *testing.T) {
	s, _ := lockedScript(t, plainPolka)
	s.configs[s.victim.cfg.Self].Proposed = func(Block) { panic("a poisoned note") }
	s.restart()
	if s.victim.Err() != nil || s.victim.signer.doubt(1, 1) == nil {
		t.Errorf("it should run, and know that it has forgotten its lock:\n%s", s.cluster)
	}
	s.must(s.tell(kindDecided, position{height: 1}, encodeDecided(s.decide("x"))))
	s.find(s.victim.cfg.Self, "x")
}

// answerRollCalls has a member say, whenever it is asked, that it is at height 1, in the asker's round.
func answerRollCalls(t *testing.T, member Config) *mesh.Mesh {
	return takeStands(t, member, func(round int32) stand { return stand{position: position{1, round}, firm: true} })
}

// takeStands has a member answer each roll call as it is told to.
func takeStands(t *testing.T, member Config, said func(askersRound int32) stand) *mesh.Mesh {
	return takeStandsByAsker(t, member, func(_ int, round int32) stand { return said(round) })
}

func takeStandsByAsker(t *testing.T, member Config, said func(asker int, round int32) stand) *mesh.Mesh {
	m, err := mesh.ListenOn(member.Sockets, member.Members[member.Self].Addr, member.Key)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	var members []mesh.Member
	for number, other := range member.Members {
		members = append(members, mesh.Member{Number: number, Key: other.Key})
	}
	m.SetMembers(members)
	go m.Serve(t.Context(), mesh.Service{Name: "offers/" + member.LogID(), Serve: func(link *mesh.Link) {
		for {
			f, err := readFrame(link, offerLimits, 0)
			if err != nil || f.kind() == kindAsk && link.Write(said(link.Member, f.at().round).frame()) != nil {
				return
			}
		}
	}})
	return m
}
