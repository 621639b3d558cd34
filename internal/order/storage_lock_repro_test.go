package order

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// Of four members, A is a real node, and the test speaks for the rest. Only L lies.
//
//	round 0  L proposes X. A, B and L precommit it, so B decides X, and is then cut off. C got the block too late.
//	round 1  A, C and L get nowhere.
//	         A loses data/, and keeps its mark. It hears rounds 0 and 1 again from C, and is rightly barred.
//	         Its operator restarts it.
//	round 2  C, which is not locked, proposes Y.
//
// A must not vote for Y: with C and L, that decides a second block at this height.
func TestARestartDoesNotMakeANodeWithOldDataForgetItsLock(t *testing.T) {
	known.Bug(t, "ST-4")
	for name, restarts := range map[string]bool{"control, it is left running": false, "it is restarted once more": true} {
		t.Run(name, func(t *testing.T) {
			const L, B, C = 0, 1, 2 // by their turns
			const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
			l := newLiar(t, func(cfg *Config) { cfg.Pace = time.Second })
			a, roster, none := l.victim.cfg.Self, l.victim.chain.latest(), types.BlockID{}
			for _, turn := range []int64{L, C} {
				answerRollCalls(t, l.configs[roster.proposer(turn)], l.victim.cfg)
			}
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			signed := func(turn int64, round int32, step cmtproto.SignedMsgType, id types.BlockID) *types.Vote {
				v := l.vote(turn, step, id)
				v.Round = round
				v.Signature = ed25519.Sign(l.configs[roster.proposer(turn)].Key, types.VoteSignBytes(l.state.ChainID, v.ToProto()))
				return v
			}
			hear := func(round int32, step cmtproto.SignedMsgType, id types.BlockID, turns ...int64) {
				for _, turn := range turns {
					must(l.tell(kindVote, position{1, round}, encode(signed(turn, round, step, id).ToProto())))
				}
			}
			propose := func(round int32, entry string) types.BlockID {
				key := l.configs[roster.proposer(int64(round))].Key
				block, _ := l.state.MakeBlock(1, types.Txs{entryTx([]byte(entry))}, &types.Commit{}, nil, cmted.PubKey(key.Public().(ed25519.PublicKey)).Address())
				parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
				id := types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
				p := types.NewProposal(1, round, -1, id).ToProto()
				p.Signature = ed25519.Sign(key, types.ProposalSignBytes(l.state.ChainID, p))
				part, _ := parts.GetPart(0).ToProto()
				must(l.tell(kindProposal, position{1, round}, encode(p)))
				must(l.tell(kindPart, position{1, round}, encode(part)))
				return id
			}
			reach := func(round int32, step cstypes.RoundStepType) {
				l.await("a step", func() bool { now := l.victim.progress.get(); return now.round == round && now.step >= step })
			}
			precommitted := func(round int32, id types.BlockID) *types.Vote {
				_, votes := l.victim.signer.signed()
				i := slices.IndexFunc(votes, func(v *cmtproto.Vote) bool {
					return v.Type == precommit && v.Round == round && slices.Equal(v.BlockID.Hash, id.Hash)
				})
				if i < 0 {
					return nil
				}
				v, _ := types.VoteFromProto(votes[i])
				return v
			}
			restart := func() {
				l.stop(a)
				l.start(a)
				l.victim = l.nodes[a]
			}

			x := propose(0, "x")
			hear(0, prevote, x, L, B)
			l.await("its precommit of X", func() bool { return precommitted(0, x) != nil })
			forX := precommitted(0, x)
			hear(0, precommit, none, L, C)
			reach(1, cstypes.RoundStepPrevote)
			hear(1, prevote, none, L, C)
			l.await("its precommit of round 1", func() bool { return precommitted(1, none) != nil })

			l.restore(a, vfs.NewCrashableMem())
			restart()
			propose(0, "x") // C passes on all that it has: the block, which came too late for it, and the first vote of each member.
			hear(0, prevote, none, L, C)
			hear(0, prevote, x, B)
			hear(0, precommit, none, L, C)
			reach(1, cstypes.RoundStepPrevote)
			hear(1, prevote, none, L, C)
			reach(1, cstypes.RoundStepPrecommit)
			l.await("it to be barred", func() bool { return l.victim.Barred() != nil })
			t.Log("barred:", l.victim.Barred())
			if restarts {
				restart()
			}

			time.Sleep(4 * time.Second) // for the roll call
			hear(1, precommit, none, L, C)
			reach(2, cstypes.RoundStepNewRound)
			y := propose(2, "y")
			hear(2, prevote, y, L, C)
			time.Sleep(3 * time.Second)
			forY := precommitted(2, y)
			if forY == nil {
				return
			}
			proves := func(own *types.Vote, others ...int64) bool {
				set := types.NewVoteSet(l.state.ChainID, 1, own.Round, precommit, l.state.Validators)
				_, _ = set.AddVote(own)
				for _, turn := range others {
					_, _ = set.AddVote(signed(turn, own.Round, precommit, own.BlockID))
				}
				return roster.verify(set.MakeExtendedCommit(types.ABCIParams{}).ToCommit()) == nil
			}
			t.Errorf("it precommitted X in round 0, and Y in round 2, which had no polka but for its own prevote. X is decided by A, B and L: %v. Y is decided by A, C and L: %v",
				proves(forX, B, L), proves(forY, C, L))
		})
	}
}

// answerRollCalls has a member say, whenever it is asked, that it is at height 1.
func answerRollCalls(t *testing.T, member, asker Config) {
	m, err := mesh.Listen(member.Members[member.Self].Addr, member.Key)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	m.SetMembers([]mesh.Member{{Number: asker.Self, Key: asker.Members[asker.Self].Key}})
	go m.Serve(t.Context(), mesh.Service{Name: "offers/" + member.LogID(), Serve: func(link *mesh.Link) {
		for {
			f, err := readFrame(link, offerLimits, 0)
			if err != nil || f.kind() == kindAsk && link.Write(statusFrame(moment{position: position{height: 1}})) != nil {
				return
			}
		}
	}})
}
