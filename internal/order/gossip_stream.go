package order

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
)

// Most of a block's bytes reach its proposer before it can be made, while the last block is voted on and applied.
// So the proposer of a height's first round sends them on at once, as one stream of signed chunks. Its proposal then comes
// with a short outline, from which each node puts the block together. This file passes streams on. See gossip_draft.go for
// how one is written, and gossip_outline.go for how a block is rebuilt.
//
// The chunks take turns among a few lanes, and each lane spreads by a tree of its own, as a stripe does. A node joins a
// lane at the first peer that offers it, and then offers it to the rest. After that each chunk crosses a link unasked.
//
// A stream is trusted with nothing but time. It binds its proposer to nothing, no sender takes it for a receipt, and
// consensus sees only a block whose parts have the hash in the proposal. A node whose chunks stop coming
// asks for them at a peer that has the block, and in the end at all. If it still cannot rebuild the block, it pulls the parts.

const (
	// There is a lane for each of a proposer's peers. Three took half the offers, but a tenth longer on narrow uplinks.
	lanes      = usualPeers
	chunkBytes = 48 << 10
	// earlyBytes is how much a proposer sends before it has chosen. Under a backlog, more might be chosen against.
	earlyBytes = MaxBlockBytes * 3 / 4
	// maxChunks leaves room for a block that uses none of those. So a lying proposer can make a node hold about 8 MB.
	maxChunks = (earlyBytes+maxDecidedBytes)/chunkBytes + 1
)

// A stream is what a node holds of one height's. The gossip's mutex guards it.
type stream struct {
	height   int64
	offers   [lanes]frame // of the lanes that this node has joined
	chunks   [maxChunks]frame
	outline  outline // nil until it has come
	outlined time.Time
	rejoined bool // whether it has asked all its peers for the missing chunks
	tried    bool // whether all its chunks have come, and been put together
}

// A tap is a stream's dealings with one peer.
type tap struct {
	height       int64
	joined, told stripe // the lanes that the peer is to be sent, and those that it need not be offered
	sent         [maxChunks]bool
}

func laneOf(chunk int) uint32 { return uint32(chunk % lanes) }

// A node keeps the streams of the last height, the open one and the next.
const keptStreams = 3

type streams [keptStreams]*stream

func (ss *streams) at(height int64) *stream {
	if s := ss[height%keptStreams]; s != nil && s.height == height {
		return s
	}
	return nil
}

// openStream returns the stream of the open height or the next, whose proposers are certain, and otherwise nil. The caller holds mu.
func (g *gossip) openStream(at position) *stream {
	if at.round != 0 || at.height != g.at.height && at.height != g.at.height+1 {
		return nil
	}
	if g.streams.at(at.height) == nil {
		g.streams[at.height%keptStreams] = &stream{height: at.height}
	}
	return g.streams.at(at.height)
}

// with returns a peer's tap. The peer holds it, so a member that calls again and again leaves nothing behind.
func (s *stream) with(p *peer) *tap {
	t := &p.taps[s.height%keptStreams]
	if t.height != s.height {
		*t = tap{height: s.height}
	}
	return t
}

// passable returns how many of a stream's chunks may go from a node to a peer, given where each is. Chunks for the next height wait
// until this one's block is here, and none go once they can be of no use. So a liar cannot fill the links with junk while another's block is on them.
func (s *stream) passable(now moment, peer position) int {
	hasVoted := now.step >= cstypes.RoundStepPrevote
	awaited := now.position == position{height: s.height} && !hasVoted
	switch {
	case peer != position{height: s.height} && peer.height != s.height-1:
		return 0
	case s.outline != nil && (s.tried || awaited):
		return frame(s.outline).number()
	case awaited:
		return maxChunks
	case now.height == s.height-1 && hasVoted:
		return earlyBytes / chunkBytes // which is all that an honest proposer sends so early
	}
	return 0
}

// untoldOfStreams returns the offers and the chunks that are due to a peer. The caller holds mu.
func (g *gossip) untoldOfStreams(p *peer) (frames [][]byte) {
	now := g.progress.get()
	for _, s := range g.streams {
		if s == nil || s.passable(now, p.at) == 0 {
			continue
		}
		t := s.with(p)
		for lane, offer := range s.offers {
			if offer != nil && !t.told.has(uint32(lane)) {
				frames, t.told = append(frames, offer), t.told.with(onePart(uint32(lane)))
			}
		}
		for number, chunk := range s.chunks[:s.passable(now, p.at)] {
			if chunk != nil && !t.sent[number] && t.joined.has(laneOf(number)) {
				frames, t.sent[number] = append(frames, chunk), true
			}
		}
	}
	return frames
}

// The body of a kindLane, a kindChunk or a kindOutline is its proposer's signature, a number, and any contents.
const streamHeaderBytes = ed25519.SignatureSize + 1

func signedForStream(r *roster, k kind, height int64, numberAndContents []byte) []byte {
	return fmt.Appendf(nil, "tallyhall stream %s %d %d %x", r.chainID, height, k, sha256.Sum256(numberAndContents))
}

func streamFrame(r *roster, key ed25519.PrivateKey, k kind, height int64, number int, contents []byte) frame {
	f := newFrame(k, position{height: height}, make([]byte, streamHeaderBytes))
	f[len(f)-1] = byte(number)
	f = append(f, contents...)
	copy(f.body(), ed25519.Sign(key, signedForStream(r, k, height, f.body()[ed25519.SignatureSize:])))
	return f
}

func (f frame) number() int      { return int(f.body()[ed25519.SignatureSize]) }
func (f frame) contents() []byte { return f.body()[streamHeaderBytes:] }

// admitSigned keeps a stream's frame if that is wanted, and its proposer has signed it. It calls both functions under mu.
func (g *gossip) admitSigned(f frame, numbers int, wanted func(*stream) bool, keep func(*stream)) (news bool, err error) {
	if len(f.body()) < streamHeaderBytes || f.number() >= numbers {
		return false, errMalformed
	}
	at := f.at()
	g.mu.Lock()
	s := g.openStream(at)
	news = s != nil && wanted(s)
	g.mu.Unlock()
	if !news {
		return false, nil
	}
	r, signature, signed := g.chain.at(at.height), f.body()[:ed25519.SignatureSize], f.body()[ed25519.SignatureSize:]
	if !r.keys[r.proposer(at.turn())].VerifySignature(signedForStream(r, f.kind(), at.height, signed), signature) {
		return false, errForged
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if news = wanted(s); news {
		keep(s)
	}
	return news, nil
}

// admitLane takes an offer. It bears the proposer's signature, or one liar could offer every lane first, and be the root of all.
func (g *gossip) admitLane(p *peer, f frame) (news bool, err error) {
	return g.admitSigned(f, lanes, func(s *stream) bool {
		s.with(p).told = s.with(p).told.with(onePart(uint32(f.number())))
		return s.offers[f.number()] == nil
	}, func(s *stream) {
		g.preferNear(p, func() { g.join(s, p, f) })
	})
}

// join takes up an offer, unless another has been. The caller holds mu.
func (g *gossip) join(s *stream, p *peer, offer frame) {
	if s.offers[offer.number()] != nil {
		return
	}
	s.offers[offer.number()] = offer
	p.request(joinFrame(s.height, onePart(uint32(offer.number()))))
	g.wakePeers()
}

// unfinished returns the stream from which this round's block may yet be rebuilt, or else nil. The caller holds mu.
func (g *gossip) unfinished() *stream {
	if s := g.streams.at(g.at.height); g.at.round == 0 && s != nil && s.outline != nil && !s.tried {
		return s
	}
	return nil
}

// rejoin asks another peer for the chunks that are missing. The block's parts would be a whole second copy, on links that
// may be slow for having too much to carry. The caller holds the gossip's mutex.
func (s *stream) rejoin(p *peer) {
	var held []int
	for number, chunk := range s.chunks {
		if chunk != nil {
			held = append(held, number)
		}
	}
	p.request(joinFrame(s.height, s.missingLanes(), held...))
}

// joinFrame names some lanes, and then has a byte for each chunk that is not wanted.
func joinFrame(height int64, lanes stripe, held ...int) frame {
	f := newFrame(kindJoin, position{height: height}, lanes[:])
	for _, number := range held {
		f = append(f, byte(number))
	}
	return f
}

func (g *gossip) onJoin(p *peer, f frame) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.streams.at(f.at().height)
	if s == nil || len(f.body()) < len(stripe{}) {
		return
	}
	t := s.with(p)
	t.joined = t.joined.with(stripeIn(f))
	for _, number := range f.body()[len(stripe{}):] {
		if int(number) < maxChunks {
			t.sent[number] = true
		}
	}
	signal(p.wake)
}

func (g *gossip) admitChunk(f frame) (news bool, err error) {
	news, err = g.admitSigned(f, maxChunks, func(s *stream) bool { return s.chunks[f.number()] == nil }, func(s *stream) { g.keepChunk(s, f) })
	if !news {
		return false, err
	}
	return true, g.rebuild(f.at())
}

// keepChunk passes a chunk on to those who have joined its lane. The caller holds mu.
func (g *gossip) keepChunk(s *stream, f frame) {
	s.chunks[f.number()], g.spreadAt(f.at()).stirred = f, time.Now()
	for _, p := range g.peers {
		if s.with(p).joined.has(laneOf(f.number())) {
			signal(p.wake)
		}
	}
}

// isStreaming reports whether a block is on its way as a stream, so that its parts would be a second copy. The caller holds mu.
func (g *gossip) isStreaming(at position) bool {
	return at == g.at && g.unfinished() != nil && time.Since(g.spreadAt(at).stirred) < g.pause()/2
}

// missingLanes returns those of the chunks that the outline needs, and that are not here.
func (s *stream) missingLanes() (missing stripe) {
	for number, chunk := range s.chunks[:frame(s.outline).number()] {
		if chunk == nil {
			missing = missing.with(onePart(laneOf(number)))
		}
	}
	return missing
}
