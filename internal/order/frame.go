package order

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A kind says what a frame's body is.
type kind byte

const (
	kindAsk      kind = iota + 1 // asks for a kindStatus
	kindStatus                   // where the sender is
	kindOffer                    // a transaction for the receiver to propose
	kindInquiry                  // asks for the handovers from an epoch on, whose number stands for the height
	kindHandover                 // one of them
	kindNewest                   // ends the answer to a kindInquiry with the sender's newest header and its commit
)

// A position is a round of a height.
type position struct {
	height int64
	round  int32
}

// A frame is what travels on a link that is not a tunnel: a kind, a position and a body.
type frame []byte

const frameHeaderBytes = 1 + 8 + 4

var errMalformed = fmt.Errorf("%w: a malformed frame", errJunk)

// limits are the kinds of frame that a link may carry, and the largest body of each.
type limits map[kind]int

var (
	offerLimits   = limits{kindAsk: 0, kindOffer: 1 + MaxEntryBytes}
	statusLimits  = limits{kindStatus: 0}
	inquiryLimits = limits{kindInquiry: 0}
	epochLimits   = limits{kindHandover: maxHandoverBytes, kindNewest: maxHandoverBytes}
)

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
	if err != nil {
		return nil, err
	}
	return parseFrame(data)
}
