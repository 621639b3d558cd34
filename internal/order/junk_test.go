package order

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

var endOfTime = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)

// show proposes an encoded block to the victim, in the turn of whoever is due.
func (l *liar) show(at position, polRound int32, hash, raw []byte) error {
	parts := types.NewPartSetFromData(raw, types.BlockPartSizeBytes)
	p := types.NewProposal(at.height, at.round, polRound, types.BlockID{Hash: hash, PartSetHeader: parts.Header()}).ToProto()
	key := l.configs[l.victim.chain.latest().proposer(at.turn())].Key
	p.Signature = ed25519.Sign(key, types.ProposalSignBytes(l.state.ChainID, p))
	err := l.tell(kindProposal, at, encode(p))
	for i := 0; i < int(parts.Total()) && err == nil; i++ {
		part, _ := parts.GetPart(i).ToProto()
		err = l.tell(kindPart, at, encode(part))
	}
	return err
}

// ownVote returns the victim's prevote at the first height, once it has one.
func (l *liar) ownVote() (vote *types.Vote) {
	address := l.victim.chain.latest().keys[l.victim.cfg.Self].Address()
	l.await("the victim's vote", func() bool {
		if err := l.victim.Err(); err != nil {
			l.t.Fatalf("%.200v", err)
		}
		vote = l.victim.consensus.GetRoundState().Votes.Prevotes(0).GetByAddress(address)
		return vote != nil
	})
	return vote
}

func TestABlockAtTheEndOfTimeSetsNoClock(t *testing.T) {
	virtual.Parallel(t, testABlockAtTheEndOfTimeSetsNoClock)
}

func testABlockAtTheEndOfTimeSetsNoClock(t *testing.T) {
	l := newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour }) // It votes only once it has the block.
	l.victim.signer.clearAbove(0)
	block, _ := l.state.MakeBlock(1, types.Txs{l.stamp}, &types.Commit{}, nil, l.victim.chain.latest().keys[l.self].Address())
	block.Time = endOfTime
	raw, _ := block.ToProto()
	if err := l.show(position{height: 1}, -1, block.Hash(), encode(raw)); err != nil {
		t.Fatal(err)
	}
	if vote := l.ownVote(); !vote.BlockID.IsZero() || vote.Timestamp.After(time.Now()) {
		t.Errorf("the victim's vote is %v", vote)
	}
}

// dial calls the victim over a real link, and returns nil if it is turned away.
func (l *liar) dial(service string, greeting frame) *mesh.Link {
	link, err := l.mesh.Dial(l.t.Context(), l.victim.cfg.Self, service)
	if err != nil {
		return nil
	}
	_ = link.Write(greeting) // The read tells.
	if _, err := readFrame(link, statusLimits, patience); err != nil {
		return nil
	}
	return link
}

// gossipLink dials again if it must, as a peer does: a busy machine can outlast a dial's one second.
func (l *liar) gossipLink() (link *mesh.Link) {
	l.await("a link", func() bool {
		link = l.dial(newPeers(l.victim).service(), statusFrame(moment{}))
		return link != nil
	})
	return link
}

func TestJunkGetsItsSenderBanned(t *testing.T) {
	t.Parallel()
	at, bomb := position{height: 1}, bytes.Repeat([]byte{0x22, 0}, 4<<20)
	for name, junk := range map[string]frame{
		"a polka of empty signatures": newFrame(kindPolka, at, bomb),
		"a huge vote":                 newFrame(kindVote, at, bomb[:1<<10]),
		"a huge proposal":             newFrame(kindProposal, at, bomb[:1<<10]),
		"a huge part":                 newFrame(kindPart, at, bomb[:1<<20]),
		"a huge decided block":        newFrame(kindDecided, at, bomb),
		"a commit of empty ones":      newFrame(kindDecided, at, pair(bomb[:4<<20], nil)),
		"a request with a body":       newFrame(kindWant, at, []byte{0}),
		"a frame for another service": newFrame(kindOffer, at, nil),
		"half a header":               frame{byte(kindVote), 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			silence := silences{slog.DiscardHandler, make(chan struct{}, 1)}
			l := newLiar(t, func(cfg *Config) { cfg.Logger = slog.New(silence) })
			l.victim.conduct.halted = func() bool { return false } // It has no peers to make blocks with.
			l.victim.gossip.intake.Lock()                          // Junk is refused without it.
			defer l.victim.gossip.intake.Unlock()
			for deadline := time.After(patience); ; {
				_ = l.gossipLink().Write(junk) // The victim may hang up halfway.
				select {
				case member := <-l.banned:
					if member != l.self {
						t.Errorf("member %d was banned for what %d sent", member, l.self)
					}
					return
				case <-silence.heard: // The machine stalled, and the victim hung up before it had read the junk.
				case <-deadline:
					t.Fatal("nobody was banned")
				}
			}
		})
	}
}

// silences is a log that tells when its node drops a peer for having sent nothing.
type silences struct {
	slog.Handler
	heard chan struct{}
}

func (silences) Enabled(context.Context, slog.Level) bool { return true }

func (s silences) Handle(_ context.Context, r slog.Record) error {
	for attr := range r.Attrs {
		if err, ok := attr.Value.Any().(error); ok && r.Message == "lost a peer" && errors.Is(err, os.ErrDeadlineExceeded) {
			signal(s.heard)
		}
	}
	return nil
}

func TestABanHoldsOnlyWhileTheLogMoves(t *testing.T) {
	virtual.Parallel(t, testABanHoldsOnlyWhileTheLogMoves)
}

func testABanHoldsOnlyWhileTheLogMoves(t *testing.T) {
	c := newCluster(t, 4).run()
	c.stop(0)
	l := &liar{cluster: c, victim: c.nodes[1]}
	l.listen()
	ask, service := newFrame(kindAsk, position{}, nil), l.victim.txForwarder.service()
	l.await("the ban", func() bool {
		link := l.dial(service, ask)
		return link == nil || link.Write(newFrame(kindOffer, position{}, []byte("untagged"))) != nil
	})
	c.stop(2)
	l.await("the pardon", func() bool { return l.dial(service, ask) != nil })
}

func TestAForgerIsFoundOut(t *testing.T) {
	virtual.Parallel(t, testAForgerIsFoundOut)
}

func testAForgerIsFoundOut(t *testing.T) {
	l := newLiar(t)
	forged := l.vote(1, cmtproto.PrevoteType, types.BlockID{})
	forged.Signature[0]++
	if !errors.Is(l.tell(kindVote, position{height: 1}, encode(forged.ToProto())), errForged) {
		t.Error("the forgery was not noticed")
	}
}

func TestADoubleSignatureLeavesEvidence(t *testing.T) {
	virtual.Parallel(t, testADoubleSignatureLeavesEvidence)
}

func testADoubleSignatureLeavesEvidence(t *testing.T) {
	at := position{height: 1}
	for step, sign := range map[string]func(l *liar, block types.BlockID) error{
		"the proposal of height 1, round 0": func(l *liar, block types.BlockID) error {
			return l.tell(kindProposal, at, l.proposal(block))
		},
		"the precommit of height 1, round 0": func(l *liar, block types.BlockID) error {
			return l.tell(kindVote, at, encode(l.vote(0, cmtproto.PrecommitType, block).ToProto()))
		},
	} {
		found := make(chan DoubleSignature, 1)
		l := newLiar(t, func(cfg *Config) { cfg.SignedTwice = func(d DoubleSignature) { found <- d } })
		for _, entry := range []string{"one", "one", "two", "three"} {
			if _, block := l.makeBlock(entry); sign(l, block) != nil {
				t.Fatal("the peer was blamed for what it may only have relayed")
			}
		}
		l.await("the evidence", func() bool { return len(found) > 0 })
		var evidence DoubleSignature
		file, _ := json.Marshal(<-found)
		if err := json.Unmarshal(file, &evidence); err != nil {
			t.Fatal(err)
		}
		if got, err := evidence.Verify(); got != step || evidence.Member != l.self || !evidence.Key.Equal(l.configs[l.self].Key.Public()) {
			t.Errorf("evidence against member %d shows %q, %v; want %q", evidence.Member, got, err, step)
		}
	}
}

func TestAnHonestValidatorCannotBeFramed(t *testing.T) {
	virtual.Parallel(t, testAnHonestValidatorCannotBeFramed)
}

func testAnHonestValidatorCannotBeFramed(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("entry")
	signed := func(step cmtproto.SignedMsgType, block types.BlockID) SignedMessage {
		v := l.vote(0, step, block)
		return SignedMessage{types.VoteSignBytes(l.state.ChainID, v.ToProto()), v.Signature}
	}
	vote, against := signed(cmtproto.PrevoteType, block), signed(cmtproto.PrevoteType, types.BlockID{})
	for name, second := range map[string]SignedMessage{
		"the same vote at another time": signed(cmtproto.PrevoteType, block),
		"a vote at the next step":       signed(cmtproto.PrecommitType, types.BlockID{}),
		"a forged vote":                 {against.Bytes, vote.Signature},
		"a padded vote":                 {append(slices.Clone(against.Bytes), 0), against.Signature},
	} {
		evidence := DoubleSignature{Log: l.state.ChainID, Key: l.configs[0].Members[l.self].Key, Messages: [2]SignedMessage{vote, second}}
		if _, err := evidence.Verify(); err == nil {
			t.Errorf("%s passes for evidence", name)
		}
	}
	elsewhere := DoubleSignature{Log: "another", Key: l.configs[0].Members[l.self].Key, Messages: [2]SignedMessage{vote, against}}
	if _, err := elsewhere.Verify(); err == nil {
		t.Error("votes on one log pass for evidence on another")
	}
}

// A proposal for height 0 needs no valid signature. The node looks up the proposer of turn -1.
func TestAProposalForHeightZeroIsJunkAndNoPanic(t *testing.T) {
	virtual.Test(t, testAProposalForHeightZeroIsJunkAndNoPanic)
}

func testAProposalForHeightZeroIsJunkAndNoPanic(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("any")
	p := types.NewProposal(0, 0, -1, block).ToProto()
	p.Signature = []byte{1}
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("one unsigned frame from a member panics the link's goroutine, which ends the process: %v", cause)
		}
	}()
	if err := l.tell(kindProposal, position{}, encode(p)); !errors.Is(err, errJunk) {
		t.Errorf("got %v", err)
	}
}

func TestAPanicOnALinkIsItsPeersFault(t *testing.T) {
	virtual.Parallel(t, testAPanicOnALinkIsItsPeersFault)
}

func testAPanicOnALinkIsItsPeersFault(t *testing.T) {
	l := newLiar(t, func(cfg *Config) { cfg.Serve = func(*mesh.Link) { panic("at what it read") } })
	l.victim.conduct.halted = func() bool { return false } // It has no peers to make blocks with.
	l.dial(l.victim.callService(), statusFrame(moment{}))
	l.await("the ban", func() bool { return len(l.banned) > 0 })
}
