package order

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// Every vote is encoded twice on its way to consensus: as it was signed, and as a note. CometBFT's encoders make
// a dozen allocations for each, so these write the same bytes by hand. FuzzVotesAreEncodedAsCometBFTDoes holds them to that.

// appendSignedVote appends [types.VoteSignBytes] of a well-formed vote.
func appendSignedVote(to []byte, chainID string, v *types.Vote) []byte {
	var room [256]byte
	m := appendNumber(room[:0], 1, int64(v.Type))
	for i, n := range [...]int64{v.Height, int64(v.Round)} {
		if n != 0 {
			m = protowire.AppendFixed64(protowire.AppendTag(m, protowire.Number(2+i), protowire.Fixed64Type), uint64(n))
		}
	}
	if !v.BlockID.IsZero() {
		m = appendBlockID(m, 4, v.BlockID)
	}
	m = appendVoteTime(m, 5, v)
	m = protowire.AppendString(protowire.AppendTag(m, 6, protowire.BytesType), chainID)
	return protowire.AppendBytes(to, m)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendVoteNote appends what consensus's own encoder would write for a well-formed vote from a peer.
func appendVoteNote(to []byte, v *types.Vote) []byte {
	var room [256]byte
	vote := appendNumber(appendNumber(appendNumber(room[:0], 1, int64(v.Type)), 2, v.Height), 3, int64(v.Round))
	vote = appendVoteTime(appendBlockID(vote, 4, v.BlockID), 5, v)
	vote = appendField(appendNumber(appendField(vote, 6, v.ValidatorAddress), 7, int64(v.ValidatorIndex)), 8, v.Signature)

	// The vote lies four messages deep: in a Vote, in a Message, in a MsgInfo beside the peer's name, in a WALMessage.
	inMessage := fieldBytes(len(vote))
	inInfo := fieldBytes(inMessage)
	info := fieldBytes(inInfo) + fieldBytes(len(fromPeer))
	start := len(to)
	to = append(append(to, make([]byte, 8)...), zeroTimeField...)
	to = beginField(beginField(beginField(beginField(to, 2, fieldBytes(info)), 2, info), 1, inInfo), 6, inMessage)
	to = appendField(appendField(to, 1, vote), 2, []byte(fromPeer))

	note := to[start+8:]
	binary.BigEndian.PutUint32(to[start:], crc32.Checksum(note, castagnoli))
	binary.BigEndian.PutUint32(to[start+4:], uint32(len(note)))
	return to
}

// zeroTimeField begins every note, since a replay does not ask when one was written.
const zeroTimeField = "\x0a\x0b\x08\x80\x92\xb8\xc3\x98\xfe\xff\xff\xff\x01"

func appendBlockID(to []byte, number protowire.Number, id types.BlockID) []byte {
	var partsRoom, room [96]byte
	parts := appendUnlessEmpty(appendNumber(partsRoom[:0], 1, int64(id.PartSetHeader.Total)), 2, id.PartSetHeader.Hash)
	return appendField(to, number, appendField(appendUnlessEmpty(room[:0], 1, id.Hash), 2, parts))
}

func appendVoteTime(to []byte, number protowire.Number, v *types.Vote) []byte {
	var room [24]byte
	return appendField(to, number, appendNumber(appendNumber(room[:0], 1, v.Timestamp.Unix()), 2, int64(v.Timestamp.Nanosecond())))
}

// appendNumber leaves out a zero, as Protocol Buffers do.
func appendNumber(to []byte, number protowire.Number, n int64) []byte {
	if n == 0 {
		return to
	}
	return protowire.AppendVarint(protowire.AppendTag(to, number, protowire.VarintType), uint64(n))
}

func appendUnlessEmpty(to []byte, number protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return to
	}
	return appendField(to, number, value)
}

func appendField(to []byte, number protowire.Number, value []byte) []byte {
	return append(beginField(to, number, len(value)), value...)
}

func beginField(to []byte, number protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(to, number, protowire.BytesType), uint64(size))
}

// fieldBytes is the length of a field that holds so many bytes, under a number below 16.
func fieldBytes(size int) int { return 1 + protowire.SizeBytes(size) }
