package order

import (
	"slices"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"
)

// maxHandoverBytes leaves room for a commit beside the largest document.
const maxHandoverBytes = MaxEntryBytes + 512<<10

// A handover proves that the log decided a change, and at which height.
//
// A document's own signatures cannot: operators may sign several for one epoch.
// But validators vote only for a block whose change is the valid next one, so
// any change in a decided block is the one that won. The handover shows it under
// that block's header, and nothing else of the block, so strangers may have it.
type handover struct {
	header *types.SignedHeader
	change types.TxProof
}

// handoverOf returns the handover that a decided block holds, if it holds one.
func handoverOf(block *types.Block, commit *types.Commit) (h handover, ok bool) {
	i := slices.IndexFunc(block.Txs, func(tx types.Tx) bool { return isChange(tx) })
	if i < 0 {
		return h, false
	}
	return handover{&types.SignedHeader{Header: &block.Header, Commit: commit}, block.Txs.Proof(i)}, true
}

func (h handover) document() []byte { return h.change.Data[1:] }

func (h handover) encode() []byte {
	header, change := encode(h.header.ToProto()), h.change.ToProto()
	return pair(header, encode(&change))
}

func decodeHandover(data []byte) (h handover, err error) {
	header, rest, err := splitPair(data)
	if err != nil {
		return h, err
	}
	if h.header, err = decodeHeader(header); err != nil {
		return h, err
	}
	if !cheapProof(rest) {
		return h, errMalformed
	}
	var change cmtproto.TxProof
	if err := change.Unmarshal(rest); err != nil {
		return h, err
	}
	if !isChange(change.Data) {
		return h, errMalformed
	}
	h.change, err = types.TxProofFromProto(change)
	return h, err
}

// cheapProof refuses a Merkle proof with more steps than any block calls for.
func cheapProof(encoded []byte) bool {
	const pathField, maxSteps = 3, 64
	return eachField(encoded, maxSteps, func(number protowire.Number, path []byte) bool {
		return number != pathField || countFields(path) <= maxSteps
	})
}

func decodeHeader(data []byte) (*types.SignedHeader, error) {
	if !cheapToDecode(data) { // It is laid out like a block.
		return nil, errMalformed
	}
	var header cmtproto.SignedHeader
	if err := header.Unmarshal(data); err != nil {
		return nil, err
	}
	if header.Header == nil || header.Commit == nil {
		return nil, errMalformed
	}
	return types.SignedHeaderFromProto(&header)
}
