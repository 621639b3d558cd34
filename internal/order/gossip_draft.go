package order

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// draftInterval is how often the next proposer looks whether it has another chunk's worth.
const draftInterval = 2 * time.Millisecond

// The fields of a block's encoding, and of its data.
const dataField, lastCommitField, txField = 2, 4, 1

// A draft is the stream of this node's own next block, while it is being written. It holds fields just as the block's encoding
// will. What is in it has no claim on the block: the proposer chooses as if there were no draft, and then adds what is missing.
type draft struct {
	*gossip
	at position

	writing sync.Mutex      // is taken before the gossip's mutex
	places  map[uint64]span // of each field, by the hash of its value
	chunks  int             // that have left
	unsent  []byte          // which starts the next
	chosen  bool            // the block's transactions are all in it

	// Consensus's goroutine holds these back until the outline can go with them.
	proposal *types.Proposal
	parts    []*types.Part
}

// beginDraft starts a stream if this node proposes after a block that is being voted on or has been decided, and that one is large.
// Where all are each other's peers, a block takes one hop anyway. It runs on consensus's goroutine.
func (g *gossip) beginDraft(height int64, txs [][]byte) {
	at, size := position{height: height + 1}, 0
	for _, tx := range txs {
		size += len(tx)
	}
	r := g.chain.at(at.height)
	if size < chunkBytes || !r.hasAggregators() || r.proposer(at.turn()) != g.cfg.Self || g.draftAt(at) != nil {
		return
	}
	if d := (&draft{gossip: g, at: at, places: map[uint64]span{}}); d.openLanes() {
		g.draft = d
		go d.follow()
	}
}

// draftAt returns nil unless a round's block is being streamed. It runs on consensus's goroutine.
func (g *gossip) draftAt(at position) *draft {
	if g.draft == nil || g.draft.at != at {
		return nil
	}
	return g.draft
}

func (d *draft) sign(k kind, number int, contents []byte) frame {
	return streamFrame(d.chain.at(d.at.height), d.cfg.Key, k, d.at.height, number, contents)
}

// openLanes deals the lanes among the peers, if any is ready. Those are sent their chunks without having to join.
func (d *draft) openLanes() bool {
	var offers [lanes]frame
	for lane := range lanes {
		offers[lane] = d.sign(kindLane, lane, nil)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	s, hands := d.openStream(d.at), d.hands(d.at.height-1, d.at.height, lanes)
	if s == nil || len(hands) == 0 {
		return false
	}
	*s = stream{height: s.height, offers: offers} // An earlier run may have begun another.
	for _, p := range d.peers {
		*s.with(p) = tap{height: s.height, joined: hands[p], told: firstParts(lanes).without(hands[p])}
	}
	d.wakePeers()
	return true
}

// follow adds what is offered, until the block is chosen or its round is over.
func (d *draft) follow() {
	for seen := -chunkBytes; sleep(d.ctx, draftInterval); {
		if now := d.progress.get(); now.height >= d.at.height && now.position != d.at {
			return
		}
		d.writing.Lock()
		chosen := d.chosen
		if added := d.pool.bytesAdded(); !chosen && len(d.unsent)+added-seen >= chunkBytes {
			seen = added
			d.addOffered()
		}
		d.writing.Unlock()
		if chosen {
			return
		}
	}
}

// addOffered leaves out what the last block is about to take. The caller holds writing.
func (d *draft) addOffered() {
	voted := d.txForwarder.promising.Load()
	for _, tx := range d.pool.take(earlyBytes) {
		if d.size()+len(tx) <= earlyBytes && (voted == nil || !voted.holds(voted.at, tx)) {
			d.addField(txField, tx)
		}
	}
}

// addLastCommit sends what a proposer has as soon as its turn has come.
func (d *draft) addLastCommit(commit *types.Commit) {
	d.writing.Lock()
	defer d.writing.Unlock()
	d.addField(lastCommitField, encode(commit.ToProto()))
}

// finish sends the rest of a block's transactions. They travel while the block is made and signed.
func (d *draft) finish(txs [][]byte) {
	d.writing.Lock()
	defer d.writing.Unlock()
	if d.chosen = true; len(txs) > maxSpans {
		d.gossip.draft = nil
		return
	}
	for _, tx := range txs {
		d.addField(txField, tx)
	}
	if len(d.unsent) > 0 {
		d.sendChunk()
	}
}

func (d *draft) size() int { return d.chunks*chunkBytes + len(d.unsent) }

// addField returns where a field lies in the stream, and adds it if need be. The caller holds writing.
func (d *draft) addField(number protowire.Number, value []byte) span {
	id := maphash.Bytes(d.seed, value)
	if _, added := d.places[id]; !added {
		head := d.add(fieldHead(number, value))
		d.places[id] = span{head.start, head.size + d.add(value).size}
	}
	return d.places[id]
}

func fieldHead(number protowire.Number, value []byte) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.BytesType), uint64(len(value)))
}

// add sends each chunk as it fills. The caller holds writing.
func (d *draft) add(data []byte) span {
	added := span{d.size(), len(data)}
	for len(data) > 0 {
		fits := min(len(data), chunkBytes-len(d.unsent))
		if d.unsent, data = append(d.unsent, data[:fits]...), data[fits:]; len(d.unsent) == chunkBytes {
			d.sendChunk()
		}
	}
	return added
}

func (d *draft) sendChunk() {
	f := d.sign(kindChunk, d.chunks, d.unsent)
	d.chunks, d.unsent = d.chunks+1, d.unsent[:0]
	d.mu.Lock()
	defer d.mu.Unlock()
	if s := d.openStream(d.at); s != nil {
		d.keepChunk(s, f)
	}
}

// takeOwn reports whether a message is the proposal or a part of a block that this node has streamed.
// With the last part it floods the outline and the proposal. It runs on consensus's goroutine.
func (g *gossip) takeOwn(own consensus.Message) bool {
	switch m := own.(type) {
	case *consensus.ProposalMessage:
		if d := g.draftAt(position{m.Proposal.Height, m.Proposal.Round}); d != nil && d.chosen {
			d.proposal = new(*m.Proposal) // a copy, since consensus writes to it
			return true
		}
	case *consensus.BlockPartMessage:
		if d := g.draftAt(position{m.Height, m.Round}); d != nil && d.proposal != nil {
			if d.parts = append(d.parts, m.Part); len(d.parts) == int(d.proposal.BlockID.PartSetHeader.Total) {
				d.propose()
			}
			return true
		}
	}
	return false
}

func (d *draft) propose() {
	var pieces [][]byte
	for _, part := range d.parts {
		pieces = append(pieces, part.Bytes)
	}
	f := d.outline(slices.Concat(pieces...))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gossip.draft = nil
	if s := d.openStream(d.at); s != nil {
		d.keepOutline(s, f)
		s.tried = true
	}
	d.tellMade()
	d.cache(newFrame(kindProposal, d.at, encode(d.proposal.ToProto())))
	d.holdWhole(d.at, d.parts)
}

// outline finds each field of a block in the stream. The header is not there yet, and goes in the outline itself.
func (d *draft) outline(raw []byte) frame {
	d.writing.Lock()
	defer d.writing.Unlock()
	var spans []span
	name := func(s span) {
		if last := len(spans) - 1; last >= 0 && spans[last].start+spans[last].size == s.start {
			spans[last].size += s.size
		} else {
			spans = append(spans, s)
		}
	}
	eachField(raw, len(raw), func(number protowire.Number, value []byte) bool {
		if number != dataField {
			name(d.addField(number, value))
			return true
		}
		name(d.add(fieldHead(number, value)))
		return eachField(value, len(value), func(number protowire.Number, tx []byte) bool {
			name(d.addField(number, tx))
			return true
		})
	})
	return d.sign(kindOutline, d.chunks, outlineContents(d.unsent, spans))
}
