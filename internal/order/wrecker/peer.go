package wrecker

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/p2p/conn"
	p2pproto "github.com/cometbft/cometbft/proto/tendermint/p2p"
	"github.com/cometbft/cometbft/version"
	"github.com/cosmos/gogoproto/proto"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

var channels = []byte{
	consensus.StateChannel, consensus.DataChannel, consensus.VoteChannel, consensus.VoteSetBitsChannel, blocksync.BlocksyncChannel,
}

const chunkBytes = 64 << 10

// A peer is a connection to a member's CometBFT, through a tunnel.
type peer struct {
	link *mesh.Link
	conn *conn.MConnection
}

// A message is any bytes on a channel.
type message struct {
	channel byte
	data    []byte
}

func on(channel byte, m p2p.Wrapper) message {
	data, _ := proto.Marshal(m.Wrap()) // What cannot be encoded goes out as junk.
	return message{channel, data}
}

// call connects to a member until ctx ends, and gives hear all that it says.
func (w *Wrecker) call(ctx context.Context, member int, hear func(message)) (*peer, error) {
	link, err := w.mesh.Dial(ctx, member, "gossip/"+w.cfg.LogID())
	if err != nil {
		return nil, err
	}
	secret, err := w.shakeHands(link)
	if err != nil {
		link.Close()
		return nil, err
	}
	var described []*conn.ChannelDescriptor
	for _, id := range channels {
		described = append(described, &conn.ChannelDescriptor{ID: id, Priority: 1, SendQueueCapacity: 100})
	}
	config := conn.DefaultMConnConfig()
	config.SendRate, config.RecvRate, config.FlushThrottle, config.MaxPacketMsgPayloadSize = 1<<30, 1<<30, time.Millisecond, chunkBytes/2
	p := &peer{link, conn.NewMConnectionWithConfig(secret, described,
		func(channel byte, data []byte) { hear(message{channel, data}) }, func(any) { link.Close() }, config)}
	p.conn.SetLogger(cmtlog.NewNopLogger())
	err = p.conn.Start()
	context.AfterFunc(link.Context(), func() { _ = p.conn.Stop() }) // It may have stopped by itself.
	return p, err
}

// shakeHands greets the tunnel, and then CometBFT behind it.
func (w *Wrecker) shakeHands(link *mesh.Link) (net.Conn, error) {
	public, private, _ := ed25519.GenerateKey(nil)
	claim := append([]byte("tallyhall log peer "), w.cfg.Members[w.cfg.Self].Key...)
	err := link.Write(append(public[:len(public):len(public)], ed25519.Sign(private, claim)...))
	if _, unread := link.Read(chunkBytes, time.Second); err != nil || unread != nil {
		return nil, errors.Join(err, unread)
	}
	secret, err := conn.MakeSecretConnection(stream(link), cmted.PrivKey(private))
	if err != nil {
		return nil, err
	}
	info := p2p.DefaultNodeInfo{
		ProtocolVersion: p2p.NewProtocolVersion(version.P2PProtocol, version.BlockProtocol, 0), Version: version.TMCoreSemVer,
		DefaultNodeID: p2p.PubKeyToID(cmted.PubKey(public)), ListenAddr: "127.0.0.1:1", Network: w.cfg.LogID(), Channels: channels, Moniker: "wrecker",
	}
	if _, err := protoio.NewDelimitedWriter(secret).WriteMsg(info.ToProto()); err != nil {
		return nil, err
	}
	_, err = protoio.NewDelimitedReader(secret, p2p.MaxNodeInfoSize()).ReadMsg(&p2pproto.DefaultNodeInfo{})
	return secret, err
}

// stream presents a link as a connection.
func stream(link *mesh.Link) net.Conn {
	near, far := net.Pipe()
	context.AfterFunc(link.Context(), func() { far.Close() })
	go func() {
		defer link.Close()
		for chunk, err := []byte(nil), error(nil); err == nil; chunk, err = link.Read(chunkBytes, 0) {
			if len(chunk) > 0 {
				_, _ = far.Write(chunk) // If it fails, so does the next read.
			}
		}
	}()
	go func() {
		defer link.Close()
		for chunk := make([]byte, chunkBytes); ; {
			n, err := far.Read(chunk)
			if err != nil || link.Write(chunk[:n]) != nil {
				return
			}
		}
	}()
	return near
}

func (p *peer) send(messages ...message) {
	for _, m := range messages {
		if p.link.Context().Err() != nil || !p.conn.Send(m.channel, m.data) {
			p.link.Close()
			return
		}
	}
}
