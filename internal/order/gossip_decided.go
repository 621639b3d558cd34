package order

import (
	"encoding/binary"
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// A decided block comes with the commit that proves it.
type decided struct {
	block  *types.Block
	commit *types.Commit
	raw    []byte // the proposer's own encoding of the block, which votes name
}

// decidedPieces together are the encoding of a decided block. None is empty.
func decidedPieces(parts *types.PartSet, commit *types.Commit) [][]byte {
	pieces := [][]byte{pair(encode(commit.ToProto()), nil)}
	for i := range int(parts.Total()) {
		pieces = append(pieces, parts.GetPart(i).Bytes)
	}
	return pieces
}

func appendParts(data []byte, parts *types.PartSet) []byte {
	data = slices.Grow(data, int(parts.ByteSize()))
	for i := range int(parts.Total()) {
		data = append(data, parts.GetPart(i).Bytes...)
	}
	return data
}

// pair joins two encodings, such as a commit's and its block's, so that they can be split again.
func pair(first, second []byte) []byte {
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(first))), first, second)
}

func splitPair(data []byte) (first, second []byte, err error) {
	if len(data) < 4 || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-4) {
		return nil, nil, errMalformed
	}
	end := 4 + binary.BigEndian.Uint32(data)
	return data[4:end], data[end:], nil
}

func decodeDecided(data []byte) (d decided, err error) {
	proof, raw, err := splitPair(data)
	if err != nil {
		return d, err
	}
	if countFields(proof) > maxFields || !cheapToDecode(raw) {
		return d, errMalformed
	}
	var commit cmtproto.Commit
	if err := commit.Unmarshal(proof); err != nil {
		return d, err
	}
	if d.commit, err = types.CommitFromProto(&commit); err != nil {
		return d, err
	}
	var block cmtproto.Block
	if err := block.Unmarshal(raw); err != nil {
		return d, err
	}
	d.raw = raw
	d.block, err = types.BlockFromProto(&block)
	return d, err
}

// maxFields is more than an honest block has of entries and signatures together.
const maxFields = 2 * maxBlockEntries

// cheapToDecode refuses an encoded block made of millions of tiny pieces, which
// would cost every node far more to decode and hash than its size suggests.
func cheapToDecode(block []byte) bool {
	const evidenceField, maxSections = 3, 4
	fields := 0
	return eachField(block, maxSections, func(number protowire.Number, section []byte) bool {
		fields += countFields(section)
		return fields <= maxFields && (number != evidenceField || len(section) == 0)
	})
}

// hollowOut returns a copy of a message in which the first field of some number is empty, and what that held,
// uncopied. It returns the message as it is unless there is such a field, of bytes, in its shortest encoding.
func hollowOut(message []byte, number protowire.Number) (hollow, contents []byte) {
	for rest := message; len(rest) > 0; {
		found, _, n := protowire.ConsumeField(rest)
		if n < 0 {
			break
		}
		if value, plain := plainBytes(rest[:n], number); plain {
			empty := protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), nil)
			return slices.Concat(message[:len(message)-len(rest)], empty, rest[n:]), value
		} else if found == number {
			break
		}
		rest = rest[n:]
	}
	return message, nil
}

// plainBytes returns what one whole field holds, if that is bytes under some number, in their shortest encoding.
func plainBytes(field []byte, number protowire.Number) (value []byte, ok bool) {
	found, wireType, n := protowire.ConsumeTag(field)
	if found != number || wireType != protowire.BytesType {
		return nil, false
	}
	value, _ = protowire.ConsumeBytes(field[n:])
	return slices.Clip(value), len(field) == protowire.SizeTag(number)+protowire.SizeBytes(len(value))
}

// isPlainList reports whether a block's transactions are encoded as CometBFT would encode them.
func isPlainList(txs []byte) bool {
	for len(txs) > 0 {
		_, _, n := protowire.ConsumeField(txs)
		if n < 0 {
			return false
		}
		if _, plain := plainBytes(txs[:n], txField); !plain {
			return false
		}
		txs = txs[n:]
	}
	return true
}

// eachField reports whether a message has at most so many fields, all of bytes, and all good.
func eachField(message []byte, most int, good func(protowire.Number, []byte) bool) bool {
	for ; len(message) > 0; most-- {
		number, wireType, n := protowire.ConsumeTag(message)
		if most == 0 || n < 0 || wireType != protowire.BytesType {
			return false
		}
		value, m := protowire.ConsumeBytes(message[n:])
		if m < 0 || !good(number, value) {
			return false
		}
		message = message[n+m:]
	}
	return true
}

// countFields counts a message's fields, up to one too many. Junk counts as too many.
func countFields(message []byte) (count int) {
	for ; len(message) > 0 && count <= maxFields; count++ {
		_, _, n := protowire.ConsumeField(message)
		if n < 0 {
			return maxFields + 1
		}
		message = message[n:]
	}
	return count
}
