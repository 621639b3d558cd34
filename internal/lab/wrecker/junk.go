package wrecker

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"sync"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// emptySignatures is a commit of millions of them, which takes gigabytes to decode.
var emptySignatures = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0x22, 0}, largest/2-headerBytes) })

// junk returns frames that no honest peer sends.
func (w *Wrecker) junk(height int64) (frames [][]byte) {
	kinds := []byte{kindStatus, kindProposal, kindPart, kindVote, kindPolka, kindDecided, math.MaxUint8}
	kind := kinds[rand.N(len(kinds))]
	switch rand.N(5) {
	case 0:
		return [][]byte{frame(kind, height, emptySignatures())}
	case 1: // as large as a decided block may be
		return [][]byte{frame(kindDecided, height, append([]byte{0, 0x40, 0, 0}, emptySignatures()[:4<<20+2]...))}
	case 2:
		return [][]byte{frame(kind, height, noise(1+rand.N(400)))}
	case 3:
		return [][]byte{noise(rand.N(headerBytes))}
	}
	for range 10 * len(w.cfg.Members) {
		forged := w.vote(cmtproto.PrevoteType, height, madeUpBlock())
		forged.Signature = noise(len(forged.Signature))
		frames = append(frames, frame(kindVote, height, encode(forged)))
	}
	return frames
}

// offerJunk attacks the link on which a member takes entries.
func (w *Wrecker) offerJunk(ctx context.Context, member int, height int64) {
	link, err := w.mesh.Dial(ctx, member, w.cfg.Service("offers"))
	if err != nil {
		return
	}
	defer link.Close()
	_ = w.send(&victim{link: link}, frame(kindOffer, height, emptySignatures()[:rand.N(2<<20)])) // It is meant to fail.
}

// useless returns frames that an honest peer might send too, though not so many.
func useless(height int64) [][]byte {
	frames := [][]byte{
		frame(kindWant, max(1, height-8), nil),
		frame(kindDecided, height-1, emptySignatures()[:256<<10]),
		frame(kindStatus, math.MaxInt64, []byte{1}),
	}
	for range 50 {
		frames = append(frames, frame(kindPull, height, nil))
	}
	return frames
}

func noise(size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(rand.Uint32())
	}
	return data
}
