package order

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A turncoat is one member that has stopped its node, and speaks on the gossip
// links by hand. It has its own key and no other, and the honest members stay connected.
type turncoat struct {
	*cluster
	self   int
	honest []int
	links  map[int]*mesh.Link

	// Of its turn at proposing. Every member knows as much.
	height int64
	state  sm.State
	last   *types.Commit
	stamp  []byte
}

// dialAsTurncoat stops a member's node, and opens gossip links in its name.
func dialAsTurncoat(c *cluster, self int, to ...int) *turncoat {
	c.t.Helper()
	c.stop(self)
	l := &turncoat{cluster: c, self: self, honest: to, links: map[int]*mesh.Link{}}
	m, err := mesh.ListenOn(virtual.Net(c.t), "127.0.0.1:0", c.configs[self].Key)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { m.Close() })
	for _, i := range to {
		link, err := m.DialAnyone(c.t.Context(), c.configs[i].Members[i].Addr, "gossip/"+c.configs[i].LogID())
		if err != nil {
			c.t.Fatal(err)
		}
		l.links[i] = link
		go func() {
			for err := error(nil); err == nil; {
				_, err = link.Read(maxDecidedBytes+frameHeaderBytes, 0)
			}
		}()
	}
	return l
}

// turncoatAtItsTurn runs a log of four, and returns at the start of a height whose proposer is the turncoat.
func turncoatAtItsTurn(t *testing.T) *turncoat {
	c := newCluster(t, 4)
	for i := range c.configs {
		c.configs[i].Pace = time.Second // so that the test need not hurry
	}
	c.wire()
	c.run()
	height := int64(c.nodes[0].Head()) + 2
	c.await("the turn", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *Comet) bool { return n.progress.get().height < height })
	})
	self := c.nodes[0].chain.latest().proposer(position{height: height}.turn())
	l := dialAsTurncoat(c, self, slices.Delete(c.all(), self, self+1)...)
	rollbackGuard := c.nodes[l.honest[0]]
	l.height, l.state, l.last = height, rollbackGuard.consensus.GetState(), rollbackGuard.blocks.LoadSeenCommit(height-1)
	l.stamp = stampTx(time.Now().Add(time.Second))
	return l
}

// A turncoatOffer is a block as it is cut into parts, and signed.
type turncoatOffer struct {
	id     types.BlockID
	frames [][]byte
}

func (l *turncoat) address() []byte {
	return cmted.PubKey(l.configs[l.self].Key.Public().(ed25519.PublicKey)).Address()
}

// These encode a block. All three give the same hash.
func encodePlainly(b *cmtproto.Block) []byte { return encode(b) }

func encodeHeaderLast(b *cmtproto.Block) []byte {
	raw := encode(b)
	_, _, header := protowire.ConsumeField(raw)
	return slices.Concat(raw[header:], raw[:header])
}

func encodeAnotherRound(b *cmtproto.Block) []byte {
	b.LastCommit.Round++ // The hash covers only the signatures.
	return encode(b)
}

// offer makes a valid block, and encodes it.
func (l *turncoat) offer(entry string, encoding func(*cmtproto.Block) []byte) turncoatOffer {
	block, err := l.state.MakeBlock(l.height, types.Txs{l.stamp, entryTx([]byte(entry))}, l.last, nil, l.address())
	if err != nil {
		l.t.Fatal(err)
	}
	message, _ := block.ToProto()
	parts := types.NewPartSetFromData(encoding(message), types.BlockPartSizeBytes)
	o, at := turncoatOffer{id: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}, position{height: l.height}
	p := types.NewProposal(l.height, 0, -1, o.id).ToProto()
	p.Signature = ed25519.Sign(l.configs[l.self].Key, types.ProposalSignBytes(l.state.ChainID, p))
	part, _ := parts.GetPart(0).ToProto()
	o.frames = [][]byte{newFrame(kindProposal, at, encode(p)), newFrame(kindPart, at, encode(part))}
	return o
}

func (l *turncoat) ballot(step cmtproto.SignedMsgType, id types.BlockID) []byte {
	index, _ := l.state.Validators.GetByAddress(l.address())
	v := (&types.Vote{Type: step, Height: l.height, BlockID: id, Timestamp: time.Now().UTC(), ValidatorAddress: l.address(), ValidatorIndex: index}).ToProto()
	v.Signature = ed25519.Sign(l.configs[l.self].Key, types.VoteSignBytes(l.state.ChainID, v))
	return newFrame(kindVote, position{height: l.height}, encode(v))
}

// say sends the first honest member one thing, and the other two another, at once.
// The honest members' links are slow for that moment, so that what they pass on comes second.
func (l *turncoat) say(toVictim, toOthers [][]byte) {
	l.wires.mu.Lock()
	defer l.wires.mu.Unlock()
	var sending sync.WaitGroup
	for n, i := range l.honest {
		frames := toOthers
		if n == 0 {
			frames = toVictim
		}
		sending.Go(func() { _ = l.links[i].Write(frames...) })
	}
	sending.Wait()
	time.Sleep(200 * time.Millisecond)
}

// split reports whether each honest member took the proposal that it was sent, and not one that a peer passed on.
func (l *turncoat) split(victim, others turncoatOffer) bool {
	for n, i := range l.honest {
		want := others.id
		if n == 0 {
			want = victim.id
		}
		if rs := l.nodes[i].consensus.GetRoundState(); rs.Height != l.height || rs.Proposal == nil || !rs.Proposal.BlockID.Equals(want) {
			return false
		}
	}
	return true
}

// goesOn reports whether all the honest members get past the turncoat's height, and a few more.
func (l *turncoat) goesOn(within time.Duration) bool {
	for deadline := time.Now().Add(within); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if !slices.ContainsFunc(l.honest, func(i int) bool { return int64(l.nodes[i].Head()) < l.height+2 }) {
			return true
		}
	}
	return false
}

// The proposer sends one member another encoding of its block than the rest, with the same hash, and votes like them.
func TestOneBlockInTwoEncodingsStopsNoHonestNode(t *testing.T) {
	t.Parallel()
	t.Run("control, one encoding", func(t *testing.T) { proposeTwoEncodings(t, encodePlainly) })
	t.Run("the header last", func(t *testing.T) { proposeTwoEncodings(t, encodeHeaderLast) })
	t.Run("another round in the last commit", func(t *testing.T) { proposeTwoEncodings(t, encodeAnotherRound) })
}

func proposeTwoEncodings(t *testing.T, forVictim func(*cmtproto.Block) []byte) {
	for try := range 30 { // A try ends early only if a relayed proposal overtook the liar's own.
		l := turncoatAtItsTurn(t)
		plain, other := l.offer("entry", encodePlainly), l.offer("entry", forVictim)
		if !l.sayIfItSplits(other, plain) {
			t.Log("try", try, "did not split the members")
			l.stop(l.all()...)
			continue
		}
		votes := [][]byte{l.ballot(cmtproto.PrevoteType, plain.id), l.ballot(cmtproto.PrecommitType, plain.id)}
		l.say(votes, votes)
		time.Sleep(2 * time.Second)
		victim := l.honest[0]
		if err := l.nodes[victim].Err(); err != nil {
			t.Errorf("an honest node has stopped: %v", err)
			for start := range 3 {
				l.stop(victim)
				if err := l.tryToStart(victim); err != nil {
					t.Errorf("start %d after that: %v", start+1, err)
				}
			}
			return
		}
		if !l.goesOn(30 * time.Second) {
			t.Errorf("the log has halted\n%s", l.cluster)
		}
		return
	}
	t.Fatal("the members were never split")
}

func (l *turncoat) sayIfItSplits(victim, others turncoatOffer) bool {
	l.say(victim.frames[:1], others.frames[:1])
	if !l.split(victim, others) {
		return false
	}
	l.say(victim.frames[1:], others.frames[1:])
	return true
}

// tryToStart starts a node as a new process would, on a copy of what the last one left.
func (l *turncoat) tryToStart(i int) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	cfg := l.configs[i]
	cfg.Listen = freeAddr(l.t) // A panic leaves the last one open.
	node, err := open(cfg, l.image(i))
	if err != nil {
		return err
	}
	time.Sleep(time.Second)
	defer node.Close()
	return node.Err()
}

// The proposer gives one member block Y and the other two block X, and prevotes X. It shows its
// precommit of X only to the member that lacks X, gives the others a nil one, and falls silent.
// Three of four are honest, running and connected throughout.
func TestOneLiarCannotLeaveAMemberWaitingForACommittedBlock(t *testing.T) {
	t.Parallel()
	for name, twoFaced := range map[string]bool{"control, one precommit": false, "two precommits": true} {
		t.Run(name, func(t *testing.T) {
			for try := range 30 { // A try ends early only if a relayed message overtook the liar's own.
				l := turncoatAtItsTurn(t)
				x, y := l.offer("x", encodePlainly), l.offer("y", encodePlainly)
				forX := l.ballot(cmtproto.PrecommitType, x.id)
				toOthers := forX
				if twoFaced {
					toOthers = l.ballot(cmtproto.PrecommitType, types.BlockID{})
				}
				l.say([][]byte{forX}, [][]byte{toOthers})
				if twoFaced && !l.precommitsAreSplit() || !l.sayIfItSplits(y, x) {
					t.Log("try", try, "did not split the members")
					l.stop(l.all()...)
					continue
				}
				prevote := [][]byte{l.ballot(cmtproto.PrevoteType, x.id)}
				l.say(prevote, prevote)
				if !l.goesOn(60 * time.Second) {
					t.Errorf("no block for 60 s after height %d; the liar is node %d\n%s", l.height-1, l.self, l.cluster)
				}
				return
			}
			t.Fatal("the members were never split")
		})
	}
}

func (l *turncoat) precommitsAreSplit() bool {
	for n, i := range l.honest {
		v := l.nodes[i].consensus.GetRoundState().Votes.Precommits(0).GetByAddress(l.address())
		if v == nil || v.BlockID.IsZero() != (n > 0) {
			return false
		}
	}
	return true
}
