package order

import (
	"bytes"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

var (
	liesFor  = flag.Duration("lies", 15*time.Second, "how long TestRandomLiesNeitherCrashNorHaltNorForkTheLog goes on")
	liesSeed = flag.Uint64("lies-seed", 1, "the seed of its choices")
)

// As many members as may be faulty tell well-formed lies, with their own keys and no others, in bouts of about a second.
// Honest nodes are held up, restart and lose power meanwhile. After each bout the liars fall silent, and the
// honest must go on alone from wherever they were left. The seed fixes the choices, but not the timing.
func TestRandomLiesNeitherCrashNorHaltNorForkTheLog(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			g := newGang(t, size)
			bouts := 0
			for end := time.Now().Add(*liesFor); time.Now().Before(end) && !t.Failed(); bouts++ {
				g.bout()
				g.check()
			}
			t.Logf("seed %d: %d bouts, %d blocks, of which %d were the liars'; %d restarts", *liesSeed, bouts, g.checked, g.theirs, g.restarts)
		})
	}
}

// A gang is the liars of a cluster. It sees into every honest node, and speaks to them over real links.
type gang struct {
	*cluster
	*rand.Rand
	liars, honest []int
	roster        *roster
	meshes        map[int]*mesh.Mesh    // by liar
	links         map[[2]int]*mesh.Link // by liar and victim
	made          map[position][]madeBlock
	holding       sync.WaitGroup

	mu    sync.Mutex
	heard []frame // lately, from honest nodes

	checked          uint64
	theirs, restarts int
}

type madeBlock struct {
	id    types.BlockID
	parts *types.PartSet
}

func newGang(t *testing.T, size int) *gang {
	g := &gang{
		cluster: newCluster(t, size), Rand: rand.New(rand.NewPCG(*liesSeed, uint64(size))),
		meshes: map[int]*mesh.Mesh{}, links: map[[2]int]*mesh.Link{},
	}
	g.roster = newRoster(g.configs[0])
	g.liars, g.honest = g.all()[:(size-1)/3], g.all()[(size-1)/3:]
	for _, i := range g.honest {
		g.configs[i].Watch = fairBans{t: t, liars: g.liars}
		g.configs[i].Logger = slog.New(slog.NewTextHandler(noPanics{t}, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	for _, i := range g.liars {
		g.meshes[i] = answerRollCalls(t, g.configs[i]) // or its turns are hardly waited for
	}
	g.start(g.honest...)
	g.awaitVoting(g.honest...)
	return g
}

type fairBans struct {
	unwatched
	t     *testing.T
	liars []int
}

func (b fairBans) Banned(member int) {
	if !slices.Contains(b.liars, member) {
		b.t.Errorf("honest member %d was banned", member)
	}
}

// noPanics reads a node's log for the panics that it has outlived.
type noPanics struct{ t *testing.T }

func (n noPanics) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("caused a panic")) || bytes.Contains(line, []byte("notes are damaged")) {
		n.t.Errorf("%s", line)
	}
	return len(line), nil
}

func pick[T any](g *gang, from ...T) T { return from[g.IntN(len(from))] }

// mostly returns the usual five times in six, since a lie gets far only among things that are true.
func mostly[T any](g *gang, usual T, others ...T) T {
	if g.IntN(6) > 0 {
		return usual
	}
	return pick(g, others...)
}

func (g *gang) bout() {
	g.made = map[position][]madeBlock{}
	ticks := 100 + g.IntN(500)
	restartAt := g.IntN(5 * ticks)
	for tick := 0; tick < ticks; tick++ {
		if tick == restartAt {
			g.restartSome()
		}
		if g.IntN(300) == 0 {
			g.holdUp(g.nodes[pick(g, g.honest...)])
		}
		if tick%10 == 0 {
			g.append(pick(g, g.honest...))
		}
		for _, victim := range g.honest {
			rs := g.nodes[victim].consensus.GetRoundState()
			if awkward(rs) && g.IntN(2) == 0 {
				ticks = 0
				break
			}
			lie := pick(g, g.vote, g.vote, g.vote, g.majority, g.decide, g.replay, g.edge, g.status, g.status, g.status)
			g.say(pick(g, g.liars...), victim, append(g.propose(victim, rs), lie(rs)...))
		}
		time.Sleep(time.Millisecond)
	}
	g.holding.Wait()
	for _, link := range g.links {
		link.Close()
	}
}

// awkward reports whether a node is at a good moment to be left in the lurch: it waits for a committed block, or is locked on an old one.
func awkward(rs *cstypes.RoundState) bool {
	return rs.Step == cstypes.RoundStepCommit || rs.LockedBlock != nil && rs.LockedRound < rs.Round
}

// check has every honest node get past the open height unaided, and compares what they have added since the last time.
func (g *gang) check() {
	var goal uint64
	for _, i := range g.honest {
		goal = max(goal, g.nodes[i].Head()+1)
	}
	g.append(g.honest[0])
	for _, i := range g.honest {
		g.block(i, goal)
	}
	for ; g.checked < goal; g.checked++ {
		want := g.block(g.honest[0], g.checked+1)
		for _, i := range g.honest {
			if got := g.block(i, want.Height); fmt.Sprint(got) != fmt.Sprint(want) || time.Until(got.Time) > maxSkew {
				g.t.Fatalf("node %d has %+v, and node %d has %+v", i, got, g.honest[0], want)
			}
		}
		if slices.Contains(g.liars, want.Proposer) {
			g.theirs++
		}
	}
}

// holdUp keeps blocks from a node for a while, so that the honest split in honest members' turns too.
func (g *gang) holdUp(node *Comet) {
	delay := time.Duration(g.IntN(500)) * time.Millisecond
	g.holding.Go(func() {
		node.gossip.intake.Lock()
		defer node.gossip.intake.Unlock()
		time.Sleep(delay)
	})
}

func (g *gang) restartSome() {
	some := slices.Clone(g.honest)
	g.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
	some = some[:pick(g, 1, 1, 1, 2, len(some))]
	for _, i := range some {
		if err := g.nodes[i].Err(); err != nil {
			g.t.Fatalf("node %d has stopped: %v", i, err)
		}
	}
	pick(g, g.stop, g.cutPower)(some...)
	g.start(some...)
	g.restarts += len(some)
}

// say gets round any ban, so that no lie goes unheard for an earlier one.
func (g *gang) say(liar, victim int, frames [][]byte) {
	pair := [2]int{liar, victim}
	if link := g.links[pair]; link == nil || link.Context().Err() != nil {
		g.nodes[victim].mesh.Pardon()
		link, err := g.meshes[liar].DialAnyone(g.t.Context(), g.nodes[victim].cfg.Listen, "gossip/"+g.roster.chainID)
		if err != nil {
			return
		}
		g.links[pair] = link
		go g.eavesdrop(link)
	}
	if g.links[pair].Write(frames...) != nil {
		g.links[pair].Close()
	}
}

func (g *gang) eavesdrop(link *mesh.Link) {
	defer link.Close()
	for {
		f, err := link.Read(maxDecidedBytes, 0)
		if err != nil {
			return
		}
		g.mu.Lock()
		g.heard = append(g.heard[max(0, len(g.heard)-200):], f)
		g.mu.Unlock()
	}
}

// propose gives a victim one of a few blocks, if it is in a liar's turn and has none yet.
func (g *gang) propose(victim int, rs *cstypes.RoundState) (frames [][]byte) {
	at, node := position{rs.Height, rs.Round}, g.nodes[victim]
	liar := g.roster.proposer(at.turn())
	state, newest := node.consensus.GetState(), node.blocks.newest.Load()
	if !slices.Contains(g.liars, liar) || rs.Proposal != nil || newest == nil || newest.Height+1 != at.height || state.LastBlockHeight != newest.Height {
		return nil
	}
	for stamp := stampTx(time.Now()); len(g.made[at]) < 3; {
		first := mostly(g, stamp, stampTx(endOfTime), stampTx(time.Unix(0, 0)), []byte{tagStamp})
		entry := entryTx(bytes.Repeat([]byte{byte(g.IntN(3))}, pick(g, 1, 1, 1, 100<<10)))
		block, _ := state.MakeBlock(at.height, types.Txs{first, entry}, newest.Commit.Clone(), nil, g.roster.keys[liar].Address())
		message, _ := block.ToProto()
		encoding := mostly(g, encodePlainly, encodeHeaderLast, encodeAnotherRound, encodeWideFlag)
		parts := types.NewPartSetFromData(encoding(message), types.BlockPartSizeBytes)
		g.made[at] = append(g.made[at], madeBlock{types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}, parts})
	}
	b := g.made[at][pick(g, 0, 0, 0, 0, 1, 2)]
	p := types.NewProposal(at.height, at.round, mostly(g, -1, at.round-1, at.round, math.MaxInt32), b.id).ToProto()
	p.Timestamp = g.anyTime()
	p.Signature = ed25519.Sign(g.configs[liar].Key, types.ProposalSignBytes(g.roster.chainID, p))
	frames = append(frames, newFrame(kindProposal, at, encode(p)))
	for i := range int(b.parts.Total()) - mostly(g, 0, 1) {
		part, _ := b.parts.GetPart(i).ToProto()
		frames = append(frames, newFrame(kindPart, at, encode(part)))
	}
	return frames
}

// encodeWideFlag also gives the same hash, since only a flag's lowest byte is read.
func encodeWideFlag(b *cmtproto.Block) []byte {
	b.LastCommit.Signatures[0].BlockIdFlag += 256
	return encode(b)
}

func (g *gang) anyTime() time.Time {
	return pick(g, time.Now().UTC(), time.Now().UTC(), time.Time{}, time.Unix(0, 0).UTC(), endOfTime)
}

// anyBlock returns no block, or one that some honest node has been proposed at that height.
func (g *gang) anyBlock(height int64) types.BlockID {
	if rs := g.nodes[pick(g, g.honest...)].consensus.GetRoundState(); rs.Height == height && rs.Proposal != nil && g.IntN(4) > 0 {
		return rs.Proposal.BlockID
	}
	return nothing
}

func (g *gang) signed(liar int, at position, step cmtproto.SignedMsgType, block types.BlockID) *types.Vote {
	address := g.roster.keys[liar].Address()
	index, _ := g.roster.set.GetByAddress(address)
	v := &types.Vote{Type: step, Height: at.height, Round: at.round, BlockID: block, Timestamp: g.anyTime(), ValidatorAddress: address, ValidatorIndex: index}
	v.Signature = ed25519.Sign(g.configs[liar].Key, types.VoteSignBytes(g.roster.chainID, v.ToProto()))
	return v
}

func (g *gang) status(rs *cstypes.RoundState) [][]byte {
	return [][]byte{statusFrame(moment{position: position{rs.Height + mostly[int64](g, 0, 5), rs.Round}})}
}

// vote casts precommits for nothing freely, and so hides the majorities that it later completes.
func (g *gang) vote(rs *cstypes.RoundState) [][]byte {
	at, block := position{rs.Height, max(0, rs.Round+mostly[int32](g, 0, -1, 1))}, g.anyBlock(rs.Height)
	step := pick(g, prevote, precommit)
	if block.IsZero() {
		step = mostly(g, precommit, prevote)
	}
	return [][]byte{newFrame(kindVote, at, encode(g.signed(pick(g, g.liars...), at, step, block).ToProto()))}
}

// tip adds the liars' votes to the honest ones for some block, and returns nil unless that makes a majority.
func (g *gang) tip(at position, step cmtproto.SignedMsgType) *types.VoteSet {
	block, rs := g.anyBlock(at.height), g.nodes[pick(g, g.honest...)].consensus.GetRoundState()
	if block.IsZero() || rs.Height != at.height {
		return nil
	}
	heard := map[cmtproto.SignedMsgType]*types.VoteSet{prevote: rs.Votes.Prevotes(at.round), precommit: rs.Votes.Precommits(at.round)}[step]
	set := types.NewVoteSet(g.roster.chainID, at.height, at.round, step, g.roster.set)
	for _, liar := range g.liars {
		_, _ = set.AddVote(g.signed(liar, at, step, block))
	}
	for i := range int32(heard.Size()) {
		if v := heard.GetByIndex(i); v != nil && v.BlockID.Equals(block) {
			_, _ = set.AddVote(v) // It may be a liar's again.
		}
	}
	if !set.HasTwoThirdsMajority() {
		return nil
	}
	return set
}

// majority shows one victim a majority that the others may never see.
func (g *gang) majority(rs *cstypes.RoundState) [][]byte {
	k := pick(g, kindPolka, kindCommit)
	set := g.tip(position{rs.Height, max(0, rs.Round-g.Int32N(2))}, map[kind]cmtproto.SignedMsgType{kindPolka: prevote, kindCommit: precommit}[k])
	if set == nil {
		return nil
	}
	return [][]byte{majorityFrame(k, set)}
}

// decide gives one victim a block of the liars', with a commit that only they can make.
func (g *gang) decide(rs *cstypes.RoundState) (frames [][]byte) {
	at := position{rs.Height, max(0, rs.Round-g.Int32N(2))}
	if set := g.tip(at, precommit); set != nil && len(g.made[at]) > 0 {
		commit := set.MakeExtendedCommit(types.ABCIParams{}).ToCommit()
		frames = append(frames, newFrame(kindDecided, position{height: at.height}, encodeDecided(pick(g, g.made[at]...).parts, commit)))
	}
	return frames
}

// replay says again what an honest node has said, where it was said or where the victim is now.
func (g *gang) replay(rs *cstypes.RoundState) [][]byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.heard) == 0 {
		return nil
	}
	f := pick(g, g.heard...)
	return [][]byte{newFrame(f.kind(), pick(g, f.at(), f.at(), f.at(), position{rs.Height, rs.Round}), f.body())}
}

// edge signs extreme values, but seldom: most end the link, and a new one takes time.
func (g *gang) edge(rs *cstypes.RoundState) [][]byte {
	if g.IntN(4) > 0 {
		return nil
	}
	at := position{pick(g, rs.Height, rs.Height, 0, 1, rs.Height-1, rs.Height+1, math.MaxInt64), pick(g, rs.Round, rs.Round, rs.Round+2, math.MaxInt32)}
	hash := bytes.Repeat([]byte{1}, 32)
	block := types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: pick[uint32](g, 0, 1, maxParts, math.MaxUint32), Hash: hash}}
	liar := pick(g, g.liars...)
	vote := g.signed(liar, at, pick(g, prevote, precommit, 0, cmtproto.ProposalType), block).ToProto()
	vote.ValidatorIndex = pick(g, vote.ValidatorIndex, vote.ValidatorIndex, -1, int32(len(g.nodes)), math.MaxInt32)
	proposal := types.NewProposal(at.height, at.round, pick[int32](g, -1, -2, math.MaxInt32), block).ToProto()
	proposal.Signature = ed25519.Sign(g.configs[liar].Key, types.ProposalSignBytes(g.roster.chainID, proposal))
	part := &cmtproto.Part{Index: pick[uint32](g, 0, math.MaxUint32), Bytes: hash}
	part.Proof.Total, part.Proof.Index, part.Proof.LeafHash = pick[int64](g, 0, 1, math.MaxInt64), int64(part.Index), hash
	commit := &cmtproto.Commit{Height: at.height, BlockID: block.ToProto(), Signatures: make([]cmtproto.CommitSig, pick(g, 0, len(g.nodes)))}
	return [][]byte{pick(g,
		newFrame(kindVote, at, encode(vote)), newFrame(kindProposal, at, encode(proposal)), newFrame(kindPart, at, encode(part)),
		newFrame(pick(g, kindPolka, kindCommit), at, encode(commit)), newFrame(kindDecided, at, pair(encode(commit), nil)),
		newFrame(pick(g, kindStatus, kindWant, kindPull, kindPruned, kindServed), at, nil),
	)}
}
