package order

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A liar holds the other members' keys, and is the only peer of one honest node.
type liar struct {
	*cluster
	victim *Comet
	self   int
	mesh   *mesh.Mesh
	link   *mesh.Link
	state  sm.State
	stamp  []byte // of its blocks
	banned <-chan int
}

// newLiar plays the first proposer, and picks the last as its victim.
func newLiar(t testing.TB, adjust ...func(victim *Config)) *liar {
	return newLiarAmong(t, 4, adjust...)
}

func newLiarAmong(t testing.TB, size int, adjust ...func(victim *Config)) *liar {
	c := newCluster(t, size)
	r := newRoster(c.configs[0])
	victim, banned := r.proposer(3), bans{told: make(chan int, 16)}
	c.configs[victim].Watch = banned
	now := time.Now() // Its clock hardly moves, so a block is timely however long a test takes to show it.
	c.configs[victim].Clock = func() time.Time { return now.Add(time.Since(now) / 1000) }
	for _, change := range adjust {
		change(&c.configs[victim])
	}
	c.start(victim)
	l := &liar{cluster: c, victim: c.nodes[victim], self: r.proposer(0), state: c.nodes[victim].consensus.GetState(), banned: banned.told}
	l.stamp = stampTx(now.Add(timeStep))
	l.listen()
	return l
}

// listen gives the liar a mesh from which to call its victim.
func (l *liar) listen() {
	var err error
	if l.mesh, err = mesh.ListenOn(virtual.Net(l.t), "127.0.0.1:0", l.configs[l.self].Key); err != nil {
		l.t.Fatal(err)
	}
	l.mesh.SetMembers([]mesh.Member{{Number: l.victim.cfg.Self, Key: l.victim.public(), Addr: l.victim.cfg.Listen}})
	l.t.Cleanup(func() { l.mesh.Close() })
}

type bans struct {
	unwatched
	told chan int
}

func (b bans) Banned(member int) { b.told <- member }

// tell hands the victim a frame as if it came over a link.
func (l *liar) tell(k kind, at position, body []byte) error {
	if l.link == nil {
		l.link = &mesh.Link{Member: l.self}
	}
	_, err := l.victim.gossip.receive(&peer{link: l.link}, newFrame(k, at, body))
	return err
}

func (l *liar) makeBlock(entry string) (*types.PartSet, types.BlockID) {
	proposer := l.victim.chain.latest().keys[l.self].Address()
	block, _ := l.state.MakeBlock(1, types.Txs{l.stamp, entryTx([]byte(entry))}, &types.Commit{}, nil, proposer)
	parts, _ := block.MakePartSet(types.BlockPartSizeBytes)
	return parts, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
}

func (l *liar) vote(turn int64, step cmtproto.SignedMsgType, block types.BlockID) *types.Vote {
	key := l.configs[l.victim.chain.latest().proposer(turn)].Key
	address := cmted.PubKey(key.Public().(ed25519.PublicKey)).Address()
	index, _ := l.state.Validators.GetByAddress(address)
	v := &types.Vote{Type: step, Height: 1, BlockID: block, Timestamp: time.Now().UTC(), ValidatorAddress: address, ValidatorIndex: index}
	v.Signature = ed25519.Sign(key, types.VoteSignBytes(l.state.ChainID, v.ToProto()))
	return v
}

// votes returns the votes of the first few proposers.
func (l *liar) votes(voters int64, step cmtproto.SignedMsgType, block types.BlockID) *types.VoteSet {
	set := types.NewVoteSet(l.state.ChainID, 1, 0, step, l.state.Validators)
	for turn := range voters {
		if _, err := set.AddVote(l.vote(turn, step, block)); err != nil {
			l.t.Fatal(err)
		}
	}
	return set
}

func (l *liar) decide(entry string) (*types.PartSet, *types.Commit) {
	parts, id := l.makeBlock(entry)
	return parts, l.votes(3, cmtproto.PrecommitType, id).MakeExtendedCommit(types.ABCIParams{}).ToCommit()
}

func encodeDecided(parts *types.PartSet, commit *types.Commit) []byte {
	return slices.Concat(decidedPieces(parts, commit)...)
}

func TestALaggardTakesOnlyProvenBlocks(t *testing.T) {
	virtual.Parallel(t, testALaggardTakesOnlyProvenBlocks)
}

func testALaggardTakesOnlyProvenBlocks(t *testing.T) {
	l := newLiar(t)
	parts, commit := l.decide("true")
	forged, _ := l.makeBlock("false")
	short := commit.Clone()
	short.Signatures = append([]types.CommitSig(nil), commit.Signatures...)
	short.Signatures[l.vote(0, cmtproto.PrecommitType, commit.BlockID).ValidatorIndex] = types.NewCommitSigAbsent()
	for _, lie := range [][]byte{encodeDecided(forged, commit), encodeDecided(parts, short)} {
		if l.tell(kindDecided, position{height: 1}, lie) == nil || l.victim.Head() != 0 {
			t.Fatal("a block without proof was taken")
		}
	}
	if err := l.tell(kindDecided, position{height: 1}, encodeDecided(parts, commit)); err != nil {
		t.Fatal(err)
	}
	l.find(l.victim.cfg.Self, "true")
}

func (l *liar) proposal(block types.BlockID) []byte {
	p := types.NewProposal(1, 0, -1, block).ToProto()
	p.Signature = ed25519.Sign(l.configs[l.self].Key, types.ProposalSignBytes(l.state.ChainID, p))
	return encode(p)
}

func TestABlockThatOnePeerWithholdsIsPulledFromAnother(t *testing.T) {
	virtual.Parallel(t, testABlockThatOnePeerWithholdsIsPulledFromAnother)
}

func testABlockThatOnePeerWithholdsIsPulledFromAnother(t *testing.T) {
	l := newLiar(t)
	other, g := &peer{link: &mesh.Link{}}, l.victim.gossip
	g.mu.Lock()
	g.peers = append(g.peers, other)
	g.mu.Unlock()
	_, block := l.makeBlock("withheld")
	if err := l.tell(kindProposal, position{height: 1}, l.proposal(block)); err != nil {
		t.Fatal(err)
	}
	l.await("the pull", func() bool {
		frames, _ := g.outgoing(other)
		return len(frames) == 1 && frame(frames[0]).kind() == kindPull
	})
}

func TestABlockMustNameItsRealProposer(t *testing.T) {
	virtual.Parallel(t, testABlockMustNameItsRealProposer)
}

func testABlockMustNameItsRealProposer(t *testing.T) {
	l := newLiar(t)
	l.stop(l.victim.cfg.Self) // The app may then read consensus from here.
	for member, key := range l.victim.chain.latest().keys {
		answer, _ := (&app{Comet: l.victim}).ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 1, ProposerAddress: key.Address(), Txs: [][]byte{l.stamp}})
		if answer.IsAccepted() != (member == l.self) {
			t.Errorf("in the turn of %d, a block naming %d gets %v", l.self, member, answer.Status)
		}
	}
}

func TestADoubleVoterCannotHideAPolka(t *testing.T) {
	virtual.Parallel(t, testADoubleVoterCannotHideAPolka)
}

func testADoubleVoterCannotHideAPolka(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("locked elsewhere")
	at := position{height: 1}
	err := errors.Join(
		l.tell(kindVote, at, encode(l.vote(0, cmtproto.PrevoteType, types.BlockID{}).ToProto())),
		l.tell(kindPolka, at, majorityFrame(kindPolka, l.votes(3, cmtproto.PrevoteType, block)).body()))
	if err != nil {
		t.Fatal(err)
	}
	l.await("the polka", func() bool {
		return l.victim.consensus.GetRoundState().Votes.Prevotes(0).HasTwoThirdsMajority()
	})
}

func TestAFloodOfForgedVotesIsCutShort(t *testing.T) {
	t.Parallel()
	l := newLiar(t)
	for range 1000 {
		v := l.vote(1, cmtproto.PrevoteType, types.BlockID{})
		v.Signature[known.Below(t, 32)]++
		if errors.Is(l.tell(kindVote, position{height: 1}, encode(v.ToProto())), errFlooding) {
			return
		}
	}
	t.Error("the flood went on")
}

func TestAStrangerGetsNoLink(t *testing.T) {
	virtual.Parallel(t, testAStrangerGetsNoLink)
}

func testAStrangerGetsNoLink(t *testing.T) {
	l := newLiar(t)
	_, key, _ := ed25519.GenerateKey(nil)
	cfg := l.victim.cfg
	stranger, err := mesh.ListenOn(virtual.Net(t), "127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	defer stranger.Close()
	service := newPeers(l.victim).service()
	if link, err := stranger.DialAnyone(t.Context(), cfg.Listen, service); err == nil {
		if _, err := readFrame(link, statusLimits, patience); err == nil {
			t.Error("a stranger was told the node's status")
		}
	}
	var link *mesh.Link
	l.await("a member's link", func() bool { // A busy machine can outlast a dial's one second.
		link, err = l.mesh.Dial(t.Context(), cfg.Self, service)
		return err == nil
	})
	if _, err := readFrame(link, statusLimits, patience); err != nil {
		t.Errorf("a member got %v", err)
	}
}

// Each block that is said to have a majority lets every liar vote once more.
func TestAMajorityThatIsNoneIsJunk(t *testing.T) {
	virtual.Parallel(t, testAMajorityThatIsNoneIsJunk)
}

func testAMajorityThatIsNoneIsJunk(t *testing.T) {
	l := newLiar(t)
	_, block := l.makeBlock("unloved")
	var packed cmtproto.Commit
	_ = packed.Unmarshal(majorityFrame(kindPolka, l.votes(3, cmtproto.PrevoteType, block)).body())
	packed.Signatures[l.vote(0, cmtproto.PrevoteType, block).ValidatorIndex] = cmtproto.CommitSig{}
	if err := l.tell(kindPolka, position{height: 1}, encode(&packed)); !errors.Is(err, errJunk) {
		t.Errorf("two prevotes of four: %v", err)
	}
}

// The proposer's block has two parts, and a second encoding. Consensus must not get one
// part before a restart and the other after it, and so a block that nobody has checked.
func TestARestartLetsNoUncheckedBlockThrough(t *testing.T) {
	virtual.Parallel(t, testARestartLetsNoUncheckedBlockThrough)
}

func testARestartLetsNoUncheckedBlockThrough(t *testing.T) {
	s := script{newLiar(t, func(cfg *Config) { cfg.Pace = time.Hour })}
	parts, id := s.makeBlock(strings.Repeat("x", int(types.BlockPartSizeBytes)))
	var block cmtproto.Block
	s.must(block.Unmarshal(appendParts(nil, parts)))
	parts = types.NewPartSetFromData(encodeHeaderLast(&block), types.BlockPartSizeBytes)
	id.PartSetHeader = parts.Header()
	for i := range 2 {
		part, _ := parts.GetPart(i).ToProto()
		s.must(errors.Join(s.tell(kindProposal, position{height: 1}, s.proposal(id)), s.tell(kindPart, position{height: 1}, encode(part))))
		s.hear(0, prevote, nothing, int64(i))
		voter := s.vote(int64(i), prevote, nothing).ValidatorIndex
		s.await("the vote that follows the part", func() bool { return s.victim.consensus.GetRoundState().Votes.Prevotes(0).GetByIndex(voter) != nil })
		s.restart()
	}
	if s.victim.consensus.GetRoundState().ProposalBlock != nil {
		t.Error("consensus holds the block")
	}
}

// statusLimits are for a test that reads the first frame of a link, in which a node says where it is.
var statusLimits = limits{kindStatus: 1, kindStand: lockBytes}
