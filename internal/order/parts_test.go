package order

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/crypto/merkle"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Votes name a block by its parts, and a node that catches up or restarts cuts the block into parts
// afresh. CometBFT lets the last one be empty, and nobody could ever prove a block that was cut so.
func TestABlockWithAnEmptyLastPartGetsNoVote(t *testing.T) {
	virtual.Parallel(t, testABlockWithAnEmptyLastPartGetsNoVote)
}

func testABlockWithAnEmptyLastPartGetsNoVote(t *testing.T) {
	l := newLiar(t)
	size := int(types.BlockPartSizeBytes)
	parts, _ := l.makeBlock(strings.Repeat("x", size/2))
	parts, id := l.makeBlock(strings.Repeat("x", size/2+size-int(parts.ByteSize())))
	if parts.ByteSize() != int64(size) {
		t.Fatalf("the block has %d bytes", parts.ByteSize())
	}

	pieces := [][]byte{slices.Clone(parts.GetPart(0).Bytes), {}}
	root, proofs := merkle.ProofsFromByteSlices(pieces)
	id.PartSetHeader = types.PartSetHeader{Total: 2, Hash: root}
	at := position{height: 1}
	if err := l.tell(kindProposal, at, l.proposal(id)); err != nil {
		t.Fatal(err)
	}
	var refusal error
	for i, piece := range pieces {
		part, _ := (&types.Part{Index: uint32(i), Bytes: piece, Proof: *proofs[i]}).ToProto()
		refusal = l.tell(kindPart, at, encode(part))
	}
	if !errors.Is(refusal, errJunk) {
		t.Error("the empty part was taken")
	}
}
