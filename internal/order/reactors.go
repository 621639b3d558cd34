package order

import (
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	bcproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// These are CometBFT's own reactors with the guard before them. Each message is
// limited in size before it is decoded, and is checked and charged to its
// sender on that sender's goroutine, so that junk holds up one link alone.

const (
	// maxSignedBytes is twice the size of a vote or a proposal.
	maxSignedBytes = 512
	// maxBitmapBytes leaves room for a bit for each of as many validators as CometBFT allows.
	maxBitmapBytes = maxSignedBytes + types.MaxVotesCount/6
	// maxPartBytes leaves room for the proof that a part belongs to its block.
	maxPartBytes = int(types.BlockPartSizeBytes) + 1<<10
	// maxDecidedBytes leaves room for a commit beside the largest block.
	maxDecidedBytes = maxEncodedBlockBytes + 512<<10
)

var channelLimits = map[byte]int{
	consensus.StateChannel: maxBitmapBytes, consensus.VoteSetBitsChannel: maxBitmapBytes,
	consensus.VoteChannel: maxSignedBytes, consensus.DataChannel: maxPartBytes,
}

// What a message costs its sender, in bytes of its allowance, besides its size.
const (
	noteCost      = 64       // for one that sets a bit
	signatureCost = 2 << 10  // for one that is checked, or answered
	requestCost   = 64 << 10 // for a block, which is served only after the whole state is read
)

// syncWindow is how far ahead a peer is believed to be. Block sync keeps a busy
// goroutine for each height that any peer claims. Peers repeat their claims each
// second, in which it takes in twenty blocks.
const syncWindow = 32

const linkKey = "link"

var errNoTunnel = errors.New("the peer came through no tunnel")

// linkOf returns a peer's link, or nil.
func linkOf(peer p2p.Peer) *mesh.Link {
	link, _ := peer.Get(linkKey).(*mesh.Link)
	return link
}

// screen deals with the sender of a message, and reports whether it may go on.
func (g *guard) screen(peer p2p.Peer, cost int, err error) error {
	link := linkOf(peer)
	switch {
	case link == nil:
		return errNoTunnel
	case errors.Is(err, errJunk):
		g.conduct.judge(link, err)
		link.Close()
	case err == nil:
		return g.conduct.charge(link, cost)
	}
	return err
}

type guardedConsensus struct {
	*consensus.Reactor
	guard *guard
}

func (r guardedConsensus) InitPeer(peer p2p.Peer) p2p.Peer {
	peer.Set(linkKey, r.guard.tunnels.linkTo(peer))
	return r.Reactor.InitPeer(peer)
}

// FilterMsgBytes sees a message before CometBFT decodes it. An error ends the connection.
func (r guardedConsensus) FilterMsgBytes(channel byte, from p2p.Peer, data []byte) error {
	if len(data) > channelLimits[channel] {
		return r.guard.screen(from, 0, junk(fmt.Errorf("a message of %d bytes on channel %#x", len(data), channel)))
	}
	var message cmtcons.Message
	if message.Unmarshal(data) != nil || message.Sum == nil {
		return r.guard.screen(from, 0, errMalformed)
	}
	if message.GetHasVote() != nil {
		return r.guard.screen(from, len(data)+noteCost, nil)
	}
	return r.guard.screen(from, len(data)+signatureCost, nil)
}

func (r guardedConsensus) Receive(e p2p.Envelope) {
	if err := r.guard.admit(linkOf(e.Src), e.Message); err != nil {
		_ = r.guard.screen(e.Src, 0, err) // It is dropped in any case.
		return
	}
	r.Reactor.Receive(e)
}

type guardedSync struct {
	*blocksync.Reactor
	guard *guard
}

func (r guardedSync) GetChannels() []*p2p.ChannelDescriptor {
	channels := r.Reactor.GetChannels()
	// A peer that asks for blocks and does not read them could otherwise hold a thousand in memory.
	channels[0].RecvMessageCapacity, channels[0].SendQueueCapacity = maxDecidedBytes, syncWindow
	return channels
}

func (r guardedSync) FilterMsgBytes(channel byte, from p2p.Peer, data []byte) error {
	if !cheapSyncMessage(data) {
		return r.guard.screen(from, 0, errMalformed)
	}
	if err := r.guard.screen(from, len(data)/4+signatureCost, nil); err != nil {
		return err
	}
	return r.Reactor.FilterMsgBytes(channel, from, data)
}

// cheapSyncMessage allows a small message, or one that holds a block and nothing else.
func cheapSyncMessage(data []byte) bool {
	const responseField, blockField = 3, 1
	return eachField(data, 1, func(number protowire.Number, body []byte) bool {
		if number != responseField {
			return len(body) <= maxSignedBytes
		}
		return eachField(body, 1, func(number protowire.Number, block []byte) bool { return number == blockField && cheapToDecode(block) })
	})
}

func (r guardedSync) Receive(e p2p.Envelope) {
	g := r.guard
	switch m := e.Message.(type) {
	case *bcproto.StatusResponse:
		open := g.disk.height() + 1
		if m.Base > open {
			g.missing.Store(open)
			return
		}
		m.Height = min(m.Height, open+syncWindow)
	case *bcproto.BlockRequest:
		if meta := g.disk.blocks.LoadBlockMeta(m.Height); meta != nil && g.conduct.chargeServed(linkOf(e.Src), meta.BlockSize+requestCost) != nil {
			return
		}
	case *bcproto.BlockResponse:
		// A block's commit of the one before is what proves that one.
		if m.Block != nil && m.Block.LastCommit != nil && g.chain.recoveries.undo(m.Block.LastCommit) {
			return
		}
	}
	r.Reactor.Receive(e)
}
