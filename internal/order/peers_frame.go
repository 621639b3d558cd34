package order

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A kind says what a frame's body is.
type kind byte

const (
	kindStatus   kind = iota + 1 // where the sender is; the body is one byte, 1 if its round has begun
	kindProposal                 // a signed proposal
	kindPart                     // one part of the proposed block
	kindPull                     // asks for a stripe of this round's block; see gossip_stripes.go
	kindVote                     // a prevote or precommit
	kindPolka                    // prevotes of two thirds for one block
	kindWant                     // asks for decided blocks from this height on
	kindDecided                  // a block and its commit
	kindServed                   // ends the answer to a kindWant
	kindOffer                    // a transaction for the receiver to propose
	kindAsk                      // asks for a kindStand; in a roll call, it says where the sender stands
	kindPruned                   // answers a kindWant for a height that the sender no longer has, with the first that it has
	kindInquiry                  // asks for the handovers from an epoch on, whose number stands for the height; it lists the recoveries known
	kindHandover                 // one of them
	kindNewest                   // ends the answer to a kindInquiry with the sender's newest header and its commit; see [recoverySync] for the height
	kindCommit                   // precommits of two thirds for one block, from a node that lacks it
	kindStand                    // answers a roll call; see stand
	kindDemand                   // a signed entry that the next height's block must hold, unless this one's does; see pool_demand.go
	kindUrgent                   // a kindOffer that goes ahead of its sender's others
	kindVotes                    // several validators' votes for one choice; see votes.go
	kindSupply                   // a stripe that the sender has, or is being sent
	kindWhole                    // says that the sender has all of this round's block
	kindTally                    // a kindVotes under the signature of one of its round's aggregators; see votes_aggregator.go
	kindPing                     // asks for a kindPong; see peers_distance.go
	kindPong
	kindLane    // offers one lane of a height's stream; see gossip_stream.go
	kindJoin    // asks for a stream's chunks in some lanes
	kindChunk   // some bytes of a stream
	kindOutline // says how a stream makes up the proposed block; see gossip_outline.go
	kindSeal    // of the height given; see gossip_beside.go
)

// A position is a round of a height.
type position struct {
	height int64
	round  int32
}

// A frame is what travels on a link: a kind, a position and a body.
type frame []byte

const frameHeaderBytes = 1 + 8 + 4

var errMalformed = fmt.Errorf("%w: a malformed frame", errJunk)

// limits are the kinds of frame that a link may carry, and the largest body of each.
type limits map[kind]int

const (
	// maxSignedBytes is twice the size of a vote or a proposal.
	maxSignedBytes = 512
	// maxPartBytes leaves room for the proof that a part belongs to its block.
	maxPartBytes = int(types.BlockPartSizeBytes) + 1<<10
	// maxDecidedBytes leaves room for a commit beside the largest block.
	maxDecidedBytes = maxEncodedBlockBytes + 512<<10
)

var (
	offerLimits   = limits{kindAsk: 0, kindVote: maxSignedBytes, kindOffer: 1 + MaxEntryBytes, kindUrgent: 1 + MaxEntryBytes}
	standLimits   = limits{kindStand: lockBytes}
	inquiryLimits = limits{kindInquiry: 1000 * listedBytes}
	epochLimits   = limits{kindHandover: maxHandoverBytes, kindNewest: maxHandoverBytes}
)

// commitBytes bounds an encoded commit of so many validators.
func commitBytes(validators int) int {
	const signatureBytes = 128 // with its address and time
	return maxSignedBytes + validators*signatureBytes
}

// gossipLimits are for a network with so many members' numbers.
func gossipLimits(numbers int) limits {
	majorityBytes := commitBytes(numbers)
	return limits{
		kindStatus: 1, kindPull: len(stripe{}), kindSupply: len(stripe{}), kindWhole: 0, kindWant: 0, kindServed: 0, kindPruned: 0, kindPing: 0, kindPong: 0,
		kindProposal: maxSignedBytes, kindVote: maxSignedBytes, kindPolka: majorityBytes, kindCommit: majorityBytes,
		kindVotes: choiceBytes + numbers*rowBytes, kindTally: tallyHeaderBytes + choiceBytes + numbers*rowBytes,
		kindLane: streamHeaderBytes, kindJoin: len(stripe{}) + maxChunks, kindChunk: streamHeaderBytes + chunkBytes, kindOutline: streamHeaderBytes + maxOutlineBytes,
		kindSeal: MaxSealBytes,
		kindPart: maxPartBytes, kindDecided: maxDecidedBytes, kindDemand: demandHeaderBytes + maxDemanded,
	}
}

// of returns the size of the largest frame that begins with this byte.
func (l limits) of(first byte) int {
	if body, ok := l[kind(first)]; ok {
		return frameHeaderBytes + body
	}
	return 0
}

func newFrame(k kind, at position, body []byte) frame {
	f := append(make([]byte, 0, frameHeaderBytes+len(body)), byte(k))
	f = binary.BigEndian.AppendUint64(f, uint64(at.height))
	f = binary.BigEndian.AppendUint32(f, uint32(at.round))
	return append(f, body...)
}

func parseFrame(data []byte) (frame, error) {
	f := frame(data)
	if len(f) < frameHeaderBytes || f.at().height < 0 || f.at().round < 0 {
		return nil, errMalformed
	}
	return f, nil
}

func (f frame) kind() kind   { return kind(f[0]) }
func (f frame) body() []byte { return f[frameHeaderBytes:] }

func (f frame) at() position {
	return position{int64(binary.BigEndian.Uint64(f[1:])), int32(binary.BigEndian.Uint32(f[9:]))}
}

// encode marshals a message that this node made or has already decoded.
func encode(message interface{ Marshal() ([]byte, error) }) []byte {
	data, err := message.Marshal()
	if err != nil {
		panic(fmt.Sprintf("a valid %T must encode: %v", message, err))
	}
	return data
}

// readFrame refuses a frame that is too large for its kind before reading its body.
func readFrame(link *mesh.Link, allowed limits, patience time.Duration) (frame, error) {
	data, err := link.ReadKind(allowed.of, patience)
	if errors.Is(err, mesh.ErrFrameSize) {
		return nil, junk(err)
	} else if err != nil {
		return nil, err
	}
	return parseFrame(data)
}

func statusFrame(m moment) frame {
	if m.begun() {
		return newFrame(kindStatus, m.position, []byte{1})
	}
	return newFrame(kindStatus, m.position, []byte{0})
}
