package order

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/order/mesh"
)

// A kind says what a frame's body is.
type kind byte

const (
	kindStatus   kind = iota + 1 // where the sender is; the body is one byte, 1 if its round has begun
	kindProposal                 // a signed proposal
	kindPart                     // one part of the proposed block
	kindPull                     // asks for the parts of this round's block
	kindVote                     // a prevote or precommit
	kindPolka                    // prevotes of two thirds for one block
	kindWant                     // asks for decided blocks from this height on
	kindDecided                  // a block and its commit
	kindServed                   // ends the answer to a kindWant
	kindOffer                    // a transaction for the receiver to propose
	kindAsk                      // asks for a kindStatus
	kindPruned                   // answers a kindWant for a height that the sender no longer has
	kindInquiry                  // asks for the handovers from an epoch on, whose number stands for the height
	kindHandover                 // one of them
	kindNewest                   // ends the answer to a kindInquiry with the sender's newest header and its commit
)

// A position is a round of a height.
type position struct {
	height int64
	round  int32
}

// A frame is what travels on a link: a kind, a position and a body.
type frame []byte

const frameHeaderBytes = 1 + 8 + 4

var errMalformed = errors.New("malformed frame")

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

func readFrame(link *mesh.Link, maxBody int, patience time.Duration) (frame, error) {
	data, err := link.Read(frameHeaderBytes+maxBody, patience)
	if err != nil {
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
