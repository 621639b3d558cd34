package order

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"
)

// An outline is a kindOutline frame. It says how a stream makes up the encoding of a block.
//
// Its number is how many chunks there are. Its contents are the length of one more chunk, that chunk, and then
// the start and the size of each span of the block, all as varints. Chunk n starts at n times chunkBytes, however short the last was.
type outline frame

const (
	// maxSpans is of an honest proposer. One with more transactions than this sends its block in parts.
	maxSpans        = 1 << 12
	maxOutlineBytes = chunkBytes + 8*(maxSpans+8) // with room for the header's spans
)

// A span is some bytes of a stream.
type span struct{ start, size int }

func outlineContents(last []byte, spans []span) []byte {
	contents := append(binary.AppendUvarint(nil, uint64(len(last))), last...)
	for _, s := range spans {
		contents = binary.AppendUvarint(binary.AppendUvarint(contents, uint64(s.start)), uint64(s.size))
	}
	return contents
}

// expand returns the bytes that an outline stands for, or nil unless those are all in the chunks, and no more than a block.
func (o outline) expand(chunks [][]byte) []byte {
	rest := frame(o).contents()
	next := func() int { // or else -1
		n, length := binary.Uvarint(rest)
		if length <= 0 || n > uint64(maxChunks*chunkBytes) {
			return -1
		}
		rest = rest[length:]
		return int(n)
	}
	last := next()
	if last < 0 || last > len(rest) {
		return nil
	}
	chunks, rest = append(chunks, rest[:last]), rest[last:]
	var pieces [][]byte
	for total := 0; len(rest) > 0; {
		s := span{next(), next()}
		if total += s.size; s.start < 0 || s.size <= 0 || total > maxEncodedBlockBytes {
			return nil
		}
		for s.size > 0 {
			number, from := s.start/chunkBytes, s.start%chunkBytes
			size := min(s.size, chunkBytes-from)
			if number >= len(chunks) || from+size > len(chunks[number]) {
				return nil
			}
			pieces, s = append(pieces, chunks[number][from:from+size]), span{s.start + size, s.size - size}
		}
	}
	return slices.Concat(pieces...)
}

// admitOutline passes on the first outline of the open height.
func (g *gossip) admitOutline(p *peer, f frame) (news bool, err error) {
	if fresh, err := g.note(p, f); !fresh {
		return false, err
	}
	news, err = g.admitSigned(f, maxChunks, func(s *stream) bool { return s.outline == nil }, func(s *stream) { g.keepOutline(s, f) })
	if !news {
		return false, err
	}
	return true, g.rebuild(f.at())
}

// keepOutline wakes no peer unless the proposal is here. That comes just behind, and the two then share a packet. The caller holds mu.
func (g *gossip) keepOutline(s *stream, f frame) {
	s.outline, s.outlined = outline(f), time.Now()
	if it := g.makePlace(s.height, g.idOf(f)); it != nil {
		g.open.fill(it, f)
	}
	if g.open.blocks[0] != nil {
		g.wakePeers()
	}
}

// rebuild gives consensus a round's block, once its proposal, its outline and its chunks are all here.
func (g *gossip) rebuild(at position) error {
	block, o, chunks := g.ingredients(at)
	if block == nil {
		return nil
	}
	g.relayFirst()
	g.intake.Lock()
	defer g.intake.Unlock()
	if block.parts.IsComplete() {
		return nil
	}
	raw := o.expand(chunks)
	if len(raw) == 0 {
		return nil
	}
	// A proposer that signed two streams causes a wrong block, so that blames no peer.
	parts := types.NewPartSetFromData(raw, types.BlockPartSizeBytes)
	if !parts.HasHeader(block.parts.Header()) {
		return nil
	}
	block.parts = parts
	err := g.handOver(at, parts, raw)
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := g.streams.at(at.height); s != nil && time.Since(s.outlined) > min(g.pause()/2, g.progress.get().stallLimit) {
		g.spreadAt(at).late = true
		g.wakePeers()
	}
	g.holdWhole(at, partsOf(parts))
	g.cfg.Watch.Rebuilt()
	return err
}

// ingredients returns all that it takes to rebuild a block, the first time that it is all here.
func (g *gossip) ingredients(at position) (_ *proposed, _ outline, chunks [][]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.unfinished()
	if at != g.at || s == nil || g.open.blocks[0] == nil || !s.missingLanes().empty() {
		return nil, nil, nil
	}
	s.tried = true
	for _, chunk := range s.chunks[:frame(s.outline).number()] {
		chunks = append(chunks, chunk.contents())
	}
	return g.open.blocks[0], s.outline, chunks
}

func partsOf(set *types.PartSet) (parts []*types.Part) {
	for i := range int(set.Total()) {
		parts = append(parts, set.GetPart(i))
	}
	return parts
}
