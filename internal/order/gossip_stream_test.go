package order

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A streamer plays the first proposer, and streams a block of several chunks to its victim.
type streamer struct {
	script
	parts  *types.PartSet
	id     types.BlockID
	chunks [][]byte
	peers  []*peer
}

func newStreamer(t *testing.T, adjust ...func(*Config)) *streamer {
	s := &streamer{script: script{newLiar(t, append(adjust, func(cfg *Config) { cfg.Pace = patience })...)}}
	s.parts, s.id = s.makeBlock(strings.Repeat("x", 100<<10))
	s.chunks, s.peers = slices.Collect(slices.Chunk(appendParts(nil, s.parts), chunkBytes)), fakePeers(s.victim, 3)
	return s
}

// sign makes a frame of the first height's stream with the key of some turn's proposer.
func (s *streamer) sign(turn int64, k kind, number int, contents []byte) frame {
	return streamFrame(s.victim.chain.latest(), s.member(turn).Key, k, 1, number, contents)
}

func (s *streamer) send(p *peer, k kind, number int, contents []byte) {
	s.from(p, k, s.sign(0, k, number, contents).body())
}

// propose sends an outline that names the chunks in order, and the proposal.
func (s *streamer) propose(p *peer) {
	s.send(p, kindOutline, len(s.chunks), outlineContents(nil, []span{{0, int(s.parts.ByteSize())}}))
	s.from(p, kindProposal, s.proposal(s.id))
}

func (s *streamer) hasBlock() bool {
	time.Sleep(time.Millisecond)
	return s.victim.consensus.GetRoundState().ProposalBlock.HashesTo(s.id.Hash)
}

// supplyParts waits until the victim pulls the block's parts from a peer that says that it has them all, and sends them.
func (s *streamer) supplyParts(p *peer) {
	s.from(p, kindWhole, nil)
	s.await("a pull", func() bool { return sentTo(s.victim, p)[kindPull] == firstParts(s.parts.Total()) })
	for _, part := range partsOf(s.parts) {
		s.from(p, kindPart, partFrame(position{height: 1}, part).body())
	}
}

// kindsSent counts the frames that the victim now sends a peer.
func (s *streamer) kindsSent(p *peer) map[kind]int {
	counts := map[kind]int{}
	frames, _ := s.victim.gossip.outgoing(p)
	for _, f := range frames {
		counts[frame(f).kind()]++
	}
	return counts
}

func TestABlockIsRebuiltWhicheverPieceComesLast(t *testing.T) {
	for last := range 3 {
		virtual.RunParallel(t, fmt.Sprint(last), func(t *testing.T) {
			s := newStreamer(t)
			p := s.peers[0]
			for number, chunk := range s.chunks[1:] {
				s.send(p, kindChunk, number+1, chunk)
			}
			pieces := []func(){
				func() { s.send(p, kindChunk, 0, s.chunks[0]) },
				func() {
					s.send(p, kindOutline, len(s.chunks), outlineContents(nil, []span{{0, int(s.parts.ByteSize())}}))
				},
				func() { s.from(p, kindProposal, s.proposal(s.id)) },
			}
			pieces[(last+1)%3]()
			if pieces[(last+2)%3](); s.hasBlock() {
				t.Fatal("consensus has the block before all is here")
			}
			if pieces[last](); !s.hasBlock() {
				t.Fatal("consensus lacks the block")
			}
		})
	}
}

func TestALaneIsJoinedOnceAndItsChunksGoOnlyToThoseWhoJoin(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t)
		first, second, child := s.peers[0], s.peers[1], s.peers[2]
		s.send(first, kindLane, 0, nil)
		s.send(second, kindLane, 0, nil)
		if a, b, c := s.kindsSent(first), s.kindsSent(second), s.kindsSent(child); a[kindJoin] != 1 || len(a) != 1 || len(b) != 0 || c[kindLane] != 1 {
			t.Errorf("it sends %v, %v and %v", a, b, c)
		}
		lane := onePart(0)
		s.send(first, kindChunk, 0, s.chunks[0])
		s.send(first, kindChunk, 1, s.chunks[1])
		for want := range 2 { // Joining again brings no second copy.
			s.from(child, kindJoin, lane[:])
			if a, b := s.kindsSent(second)[kindChunk], s.kindsSent(child)[kindChunk]; a != 0 || b != 1-want {
				t.Errorf("it passes on %d and %d chunks", a, b)
			}
		}
	})
}

func TestANodeThatCannotRebuildABlockPullsItsParts(t *testing.T) {
	for name, spoil := range map[string]func(*streamer){
		"a relay withholds a chunk":       func(s *streamer) { s.chunks[1] = nil },
		"the proposer signed two streams": func(s *streamer) { s.chunks[1] = bytes.ToUpper(s.chunks[1]) },
		"the outline is junk":             func(s *streamer) { s.send(s.peers[0], kindOutline, 0, []byte{0xff}) },
	} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s := newStreamer(t)
			spoil(s)
			for number, chunk := range s.chunks {
				if chunk != nil {
					s.send(s.peers[0], kindChunk, number, chunk)
				}
			}
			if s.propose(s.peers[0]); s.victim.consensus.GetRoundState().ProposalBlock != nil {
				t.Fatal("consensus has a block")
			}
			if s.supplyParts(s.peers[1]); !s.hasBlock() {
				t.Fatal("consensus lacks the block")
			}
		})
	}
}

func TestAStalledLaneIsJoinedAgainAtAPeerThatHasTheBlock(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t)
		withholder, honest, waiting := s.peers[0], s.peers[1], s.peers[2]
		s.send(withholder, kindChunk, 0, s.chunks[0])
		s.send(withholder, kindChunk, 2, s.chunks[2])
		s.propose(withholder)
		s.from(honest, kindWhole, nil)
		s.kindsSent(waiting)
		s.kindsSent(honest)
		var sent [][]byte
		s.await("a request", func() bool { sent, _ = s.victim.gossip.outgoing(honest); return len(sent) > 0 })
		if want := joinFrame(1, onePart(1), 0, 2); len(sent) != 1 || !bytes.Equal(sent[0], want) {
			t.Errorf("it sends %x", sent)
		}
		if s.send(honest, kindChunk, 1, s.chunks[1]); !s.hasBlock() || s.kindsSent(waiting)[kindWhole] != 1 {
			t.Error("it lacks the block, or does not say that it has it")
		}
		if s.from(waiting, kindJoin, joinFrame(1, firstParts(lanes), 0, 2).body()); s.kindsSent(waiting)[kindChunk] != 1 {
			t.Error("it does not send just the chunk that a peer lacks")
		}
	})
}

func TestTheWaitForAChunkDoesNotGrowWithTheTimeForGathering(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t, func(cfg *Config) { cfg.GatherEach = longestGathering })
		slow, quick := s.peers[0], s.peers[1]
		s.send(slow, kindChunk, 0, s.chunks[0])
		s.propose(slow)
		s.from(quick, kindWhole, nil)
		if time.Sleep(s.victim.gossip.pause() - time.Millisecond); s.kindsSent(quick)[kindJoin] != 1 {
			t.Error("it has not asked the peer that has the block")
		}
	})
}

func TestARebuiltBlockIsServedInPartsOnlyToAPeerThatAsks(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t)
		liar, stalled, all := s.peers[0], s.peers[1], firstParts(s.parts.Total())
		s.propose(liar)
		s.from(liar, kindSupply, all[:]) // If that were taken up and passed on, the whole network would carry the block twice.
		for number, chunk := range s.chunks {
			s.send(liar, kindChunk, number, chunk)
		}
		if a, b := s.kindsSent(liar), s.kindsSent(stalled); a[kindPull]+b[kindSupply]+b[kindPart] > 0 || b[kindWhole] != 1 {
			t.Errorf("it sends %v and %v", a, b)
		}
		s.hear(0, precommit, s.id, turnL, turnB, turnC)
		// Its peers may well ask only after it has moved on.
		s.await("the next height", func() bool { return s.victim.Head() == 1 })
		time.Sleep(time.Millisecond)
		if s.from(stalled, kindPull, all[:]); sentTo(s.victim, stalled)[kindPart] != all {
			t.Error("it does not serve the parts")
		}
	})
}

func TestOnlyTheProposerCanSignAStream(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t)
		for _, k := range []kind{kindLane, kindChunk, kindOutline} {
			otherKind, otherHeight := s.sign(0, kindLane+kindChunk-min(k, kindChunk), 0, nil), s.sign(1, k, 0, nil)
			otherKind[0] = byte(k)
			binary.BigEndian.PutUint64(otherHeight[1:], 2) // which is that member's turn
			forgeries := []frame{s.sign(1, k, 0, nil), otherKind, s.sign(0, k, maxChunks, nil), newFrame(k, position{height: 1}, nil)}
			if k != kindOutline {
				forgeries = append(forgeries, otherHeight)
			}
			for i, f := range forgeries {
				if _, err := s.victim.gossip.receive(s.peers[0], f); !errors.Is(err, errJunk) {
					t.Errorf("forgery %d of kind %d: %v", i, k, err)
				}
			}
		}
		if sent := s.kindsSent(s.peers[1]); len(sent) > 0 {
			t.Errorf("it passes on %v", sent)
		}
	})
}

func TestLyingProposersCanMakeANodeHoldOnlyTwoStreams(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s, held := newStreamer(t), 0
		r := s.victim.chain.latest()
		for height := range int64(10) {
			for number := range 2 * maxChunks {
				f := streamFrame(r, s.member(height).Key, kindChunk, height+1, number%maxChunks, fmt.Append(nil, number))
				news, err := s.victim.gossip.receive(s.peers[0], f)
				if s.must(err); news {
					held++
				}
			}
		}
		if held != 2*maxChunks {
			t.Errorf("it holds %d chunks", held)
		}
	})
}

// Otherwise the next proposer could fill every link with junk, and make an honest proposer's round time out.
func TestTheNextHeightsStreamWaitsUntilThisHeightsBlockIsHere(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		s := newStreamer(t)
		parent, child, next, all := s.peers[0], s.peers[1], position{height: 2}, firstParts(lanes)
		for number := range maxChunks {
			_, err := s.victim.gossip.receive(parent, streamFrame(s.victim.chain.latest(), s.member(1).Key, kindChunk, next.height, number, nil))
			s.must(err)
		}
		s.victim.gossip.onJoin(child, newFrame(kindJoin, next, all[:]))
		if sent := s.kindsSent(child)[kindChunk]; sent > 0 {
			t.Errorf("with no block it passes on %d chunks", sent)
		}
		s.must(s.show(position{height: 1}, -1, s.id.Hash, appendParts(nil, s.parts)))
		s.hasBlock()
		early := s.kindsSent(child)[kindChunk]
		if early*chunkBytes != earlyBytes {
			t.Errorf("during the votes it passes on %d chunks", early)
		}
		s.hear(0, precommit, s.id, turnL, turnB, turnC)
		time.Sleep(time.Second)
		if rest := s.kindsSent(child)[kindChunk]; early+rest != maxChunks {
			t.Errorf("after them it passes on %d more", rest)
		}
	})
}

// Otherwise a proposer could keep junk back, and fill the links with it when its own turn is over.
func TestChunksThatNoBlockCanUseAreNotPassedOn(t *testing.T) {
	for name, end := range map[string]func(*streamer){
		"its outline has none of them": func(s *streamer) { s.send(s.peers[0], kindOutline, 0, nil) },
		"its block came in parts": func(s *streamer) {
			s.send(s.peers[0], kindOutline, maxChunks-1, nil)
			s.must(s.show(position{height: 1}, -1, s.id.Hash, appendParts(nil, s.parts)))
		},
		"the peer has left its round": func(s *streamer) { s.victim.gossip.onStatus(s.peers[1], statusFrame(moment{position: position{1, 1}})) },
	} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			s := newStreamer(t)
			s.send(s.peers[0], kindChunk, 1, s.chunks[1])
			if s.from(s.peers[1], kindJoin, joinFrame(1, firstParts(lanes)).body()); s.kindsSent(s.peers[1])[kindChunk] != 1 {
				t.Fatal("it passes on nothing to begin with")
			}
			end(s)
			s.hasBlock()
			if s.send(s.peers[0], kindChunk, 0, []byte("junk")); s.kindsSent(s.peers[1])[kindChunk] > 0 {
				t.Error("it passes the junk on")
			}
		})
	}
}

func TestAnOutlineStandsForNoMoreThanItsChunksOrABlock(t *testing.T) {
	full := bytes.Repeat([]byte("a"), chunkBytes)
	expand := func(contents []byte) []byte {
		return outline(newFrame(kindOutline, position{}, append(make([]byte, streamHeaderBytes), contents...))).expand([][]byte{full, []byte("bc")})
	}
	if got := expand(outlineContents([]byte("de"), []span{{2*chunkBytes + 1, 1}, {chunkBytes - 1, 3}})); string(got) != "eabc" {
		t.Errorf("it stands for %q", got)
	}
	for name, contents := range map[string][]byte{
		"past a short chunk":  outlineContents(nil, []span{{chunkBytes, 3}}),
		"past the last chunk": outlineContents(nil, []span{{3 * chunkBytes, 1}}),
		"an empty span":       outlineContents(nil, []span{{0, 1}, {0, 0}}),
		"a negative span":     outlineContents(nil, []span{{0, 1}, {1, -1}}),
		"half a span":         append(outlineContents(nil, []span{{0, 1}}), 0),
		"a long last chunk":   {9, 0},
		"more than a block":   outlineContents(nil, slices.Repeat([]span{{0, chunkBytes}}, maxEncodedBlockBytes/chunkBytes+1)),
	} {
		if got := expand(contents); got != nil {
			t.Errorf("%s stands for %d bytes", name, len(got))
		}
	}
}

// A busyNetwork is large enough for streams, and each of its nodes answers every block with enough bytes.
type busyNetwork struct {
	*cluster
	roster *roster
	failed failedRounds
}

func newBusyNetwork(t *testing.T, adjust func(*Config)) *busyNetwork {
	const size = 10
	n := &busyNetwork{cluster: newCluster(t, size)}
	n.roster = newRoster(n.configs[0])
	for i := range n.configs {
		n.configs[i].GatherEach, n.configs[i].Pace = longestGathering/size, 0
		adjust(&n.configs[i])
	}
	n.configs[0].Watch = &n.failed
	n.wire()
	for _, node := range n.run().nodes {
		go func() {
			for height := node.Head(); node.Append(fmt.Append(make([]byte, 2*chunkBytes/size), node.cfg.Self, height)) == nil; height++ {
				_, _ = node.Block(context.Background(), height+1) // If it fails, so does Append.
			}
		}()
	}
	n.block(0, n.nodes[0].Head()+5)
	return n
}

// streamed reports whether a node rebuilt its last block in good time, and has had no use for the parts.
func streamed(node *Comet) bool {
	g := node.gossip
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.previous.spreads[0].uncached != nil && !g.previous.spreads[0].late
}

func TestLargeBlocksTravelAsStreamsAndACensorStillCostsAnEntryOneTurn(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		var censor atomic.Int64
		censor.Store(-1)
		n := newBusyNetwork(t, func(cfg *Config) {
			self := int64(cfg.Self)
			cfg.Select = func(entries [][]byte) [][]byte { // It has streamed the entry by now.
				return slices.DeleteFunc(entries, func(e []byte) bool { return self == censor.Load() && bytes.HasPrefix(e, []byte("entry")) })
			}
		})
		for range n.roster.size() {
			head := n.nodes[0].Head() + 1
			n.block(0, head)
			censor.Store(int64(n.roster.proposer(int64(head))))
			if b := n.find(0, n.append(0)); b.Height != head+2 {
				t.Errorf("an entry from after block %d is in block %d", head, b.Height)
			}
			for i, node := range n.nodes {
				if !streamed(node) {
					t.Errorf("node %d got a block in parts", i)
				}
			}
		}
		n.agree(n.all()...)
	})
}

// squat has a member offer every lane to all the others as soon as it hears of it, and send them no chunk.
func (c *cluster) squat(t *testing.T, member int) {
	m := answerRollCalls(t, c.configs[member])
	var members []mesh.Member
	for number, other := range c.configs[member].Members {
		members = append(members, mesh.Member{Number: number, Key: other.Key, Addr: other.Addr})
	}
	m.SetMembers(members)
	var links []*mesh.Link
	for other, node := range c.nodes {
		if node != nil {
			link, err := m.Dial(c.t.Context(), other, node.cfg.Service("gossip"))
			if err != nil {
				c.t.Fatal(err)
			}
			links = append(links, link)
		}
	}
	for _, link := range links {
		go func() {
			for {
				data, err := link.Read(maxDecidedBytes, 0)
				if err != nil {
					return
				}
				for _, to := range links {
					if k := frame(data).kind(); k == kindLane || k == kindStatus && to == link {
						_ = to.Write(data) // Its reader tells.
					}
				}
			}
		}()
	}
}

func TestRelaysThatTakeEveryLaneAndSendNothingFailNoRound(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(*Config) {})
		liars := n.roster.turns[:3]
		if slices.Contains(liars, 0) {
			liars = n.roster.turns[3:6]
		}
		n.stop(liars...)
		for _, liar := range liars {
			n.squat(t, liar)
		}
		heldUp, first := 0, n.nodes[0].Head()+2
		for height := first; height < first+uint64(n.roster.size()); height++ {
			due := n.roster.proposer(int64(height - 1))
			if b := n.block(0, height); b.Proposer != due && !slices.Contains(liars, due) {
				t.Errorf("member %d lost its turn at block %d", due, height)
			}
			if slices.ContainsFunc(n.nodes, func(node *Comet) bool { return node != nil && !slices.Contains(liars, due) && !streamed(node) }) {
				heldUp++
			}
		}
		if heldUp == 0 {
			t.Error("the liars kept no chunk from anybody")
		}
		n.agree(slices.DeleteFunc(n.all(), func(i int) bool { return slices.Contains(liars, i) })...)
	})
}

func TestAProposerThatNeverVotedOnTheLastBlockStillStreamsItsOwn(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		c := newCluster(t, usualPeers+2)
		r := newRoster(c.configs[0])
		c.configs[r.proposer(1)].Pace = patience
		c.start(r.proposer(1))
		l := &liar{cluster: c, victim: c.nodes[r.proposer(1)], self: r.proposer(0), stamp: stampTx(time.Now())}
		l.state = l.victim.consensus.GetState()
		ahead := fakePeers(l.victim, 1)[0]
		l.victim.gossip.onStatus(ahead, statusFrame(moment{position: position{height: 2}}))
		parts, id := l.makeBlock(strings.Repeat("x", chunkBytes))
		commit := l.votes(int64(r.size()), precommit, id).MakeExtendedCommit(types.ABCIParams{}).ToCommit()
		script{l}.must(l.tell(kindDecided, position{height: 1}, encodeDecided(parts, commit)))
		if sent := (&streamer{script: script{l}}).kindsSent(ahead); sent[kindLane] != lanes {
			t.Errorf("it sends %v", sent)
		}
	})
}

func TestAProposerThatStopsJustBeforeItsTurnIsSoonPassedOver(t *testing.T) {
	for name, turnsBefore := range map[string]uint64{"before its stream begins": 1, "while it streams": 0} {
		virtual.RunParallel(t, name, func(t *testing.T) {
			n := newBusyNetwork(t, func(cfg *Config) {
				cfg.Gather = func(context.Context, uint64) { time.Sleep(20 * time.Millisecond) }
			})
			height := n.nodes[0].Head() + 2*lookahead
			for n.roster.proposer(int64(height-1)) == 0 || n.roster.proposer(int64(height-2)) == 0 {
				height++
			}
			stopped := n.roster.proposer(int64(height - 1))
			n.block(0, height-1-turnsBefore)
			n.partition(func(a, _ int) bool { return a == stopped })
			last, next := n.block(0, height-1), n.block(0, height)
			if took := next.Time.Sub(last.Time); next.Proposer == stopped || took > longestGathering {
				t.Errorf("member %d stopped, and member %d's block came after %v", stopped, next.Proposer, took)
			}
		})
	}
}

// A node that has just been paused answers at once, but cannot propose until it has caught up.
func TestAProposerThatAnswersFromAnEarlierHeightIsSoonPassedOver(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(*Config) {})
		behind := n.roster.turns[(slices.Index(n.roster.turns, 0)+1)%n.roster.size()]
		n.stop(behind)
		answerRollCalls(t, n.configs[behind])
		first := n.nodes[0].Head() + 2*lookahead
		for height := first; height < first+uint64(n.roster.size()); height++ {
			if took := n.block(0, height+1).Time.Sub(n.block(0, height).Time); took > longestGathering {
				t.Errorf("block %d came after %v", height+1, took)
			}
		}
	})
}

func TestAProposerThatAnswersMayGatherForAsLongAsEver(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		n := newBusyNetwork(t, func(cfg *Config) {
			cfg.Gather = func(ctx context.Context, _ uint64) { <-ctx.Done() }
		})
		n.failed.count.Store(0)
		if n.block(0, n.nodes[0].Head()+10); n.failed.count.Load() > 0 {
			t.Errorf("%d rounds failed", n.failed.count.Load())
		}
	})
}
