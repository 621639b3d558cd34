package wrecker

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/consensus"
	bcproto "github.com/cometbft/cometbft/proto/tendermint/blocksync"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// emptySignatures is a commit of millions of them, which takes gigabytes to decode.
var emptySignatures = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0x22, 0}, 9<<19) })

// costlyCommit is as many of those as a block has room for, as a field of a block.
func costlyCommit() []byte { return field(4, emptySignatures()[:4<<20]) }

func field(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// junk returns messages that no honest peer sends.
func (w *Wrecker) junk(height int64) (messages []message) {
	channel := channels[rand.N(len(channels))]
	switch rand.N(5) {
	case 0:
		return []message{{channel, emptySignatures()}}
	case 1:
		return []message{{channel, emptySignatures()[:1<<(10+rand.N(10))]}}
	case 2:
		return []message{{blocksync.BlocksyncChannel, field(3, field(1, costlyCommit()))}}
	case 3:
		return []message{{channel, noise(1 + rand.N(400))}}
	}
	for range 10 * len(w.cfg.Members) {
		forged := w.vote(cmtproto.PrevoteType, height, madeUpBlock())
		forged.Signature = noise(len(forged.Signature))
		messages = append(messages, on(consensus.VoteChannel, &cmtcons.Vote{Vote: forged}))
	}
	return messages
}

// breakFrames attacks the links themselves, with a frame that is huge or malformed.
func (w *Wrecker) breakFrames(ctx context.Context, member int) {
	services := []string{"offers/", "gossip/", "epochs/", "calls/"}
	link, err := w.mesh.Dial(ctx, member, services[rand.N(len(services))]+w.cfg.LogID())
	if err != nil {
		return
	}
	defer link.Close()
	w.Acts.Add(1)
	_ = link.Write(append([]byte{byte(rand.N(8))}, emptySignatures()[:1<<rand.N(24)]...)) // It is meant to fail.
}

// useless returns messages that an honest peer might send too, though not so many.
func useless(height int64) []message {
	messages := []message{on(blocksync.BlocksyncChannel, &bcproto.StatusResponse{Base: 1, Height: math.MaxInt64})}
	for back := range int64(8) {
		messages = append(messages, on(blocksync.BlocksyncChannel, &bcproto.BlockRequest{Height: max(1, height-1-back)}))
	}
	for round := range int32(50) {
		messages = append(messages, on(consensus.StateChannel, &cmtcons.VoteSetMaj23{
			Height: height, Round: 2 + round, Type: cmtproto.PrecommitType, BlockID: cmtproto.BlockID{},
		}))
	}
	return messages
}

func noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}
