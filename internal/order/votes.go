package order

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// A validator sends its own vote as CometBFT encodes it. Those who pass votes on pack
// them: a kindVotes frame names a choice once, and then has a row for each voter.

const (
	// A choice is a step, and a block's count of parts and two hashes. Those are zero for no block.
	choiceBytes = 1 + 4 + 2*sha256.Size
	// A row is a voter's place among the validators, its time in seconds and nanoseconds, and its signature.
	rowBytes = 2 + 8 + 4 + ed25519.SignatureSize
)

// A packedVote is the only packing of its vote, so a repeat is known by its bytes.
type packedVote struct {
	voteHead
	row [rowBytes]byte
}

// A voteHead is what the votes in one frame share.
type voteHead struct {
	at     position
	choice [choiceBytes]byte
}

func (h voteHead) isForNothing() bool { return h.choice == [choiceBytes]byte{h.choice[0]} }

// packVote takes a vote that is well formed.
func packVote(v *types.Vote) (p packedVote) {
	p.at = position{v.Height, v.Round}
	choice := binary.BigEndian.AppendUint32(append(p.choice[:0], byte(v.Type)), v.BlockID.PartSetHeader.Total)
	copy(p.choice[len(choice):], v.BlockID.Hash)
	copy(p.choice[len(choice)+sha256.Size:], v.BlockID.PartSetHeader.Hash)
	row := binary.BigEndian.AppendUint16(p.row[:0], uint16(v.ValidatorIndex))
	row = binary.BigEndian.AppendUint64(row, uint64(v.Timestamp.Unix()))
	row = binary.BigEndian.AppendUint32(row, uint32(v.Timestamp.Nanosecond()))
	copy(p.row[len(row):], v.Signature)
	return p
}

// unpackVote returns a well-formed vote.
func (r *roster) unpackVote(p packedVote) (*types.Vote, error) {
	place := int(binary.BigEndian.Uint16(p.row[:]))
	when := timestamppb.Timestamp{Seconds: int64(binary.BigEndian.Uint64(p.row[2:])), Nanos: int32(binary.BigEndian.Uint32(p.row[10:]))}
	if place >= r.size() || !when.IsValid() {
		return nil, errMalformed
	}
	v := &types.Vote{
		Type: cmtproto.SignedMsgType(p.choice[0]), Height: p.at.height, Round: p.at.round, Timestamp: time.Unix(when.Seconds, int64(when.Nanos)).UTC(),
		ValidatorAddress: r.set.Validators[place].Address, ValidatorIndex: int32(place), Signature: p.row[rowBytes-ed25519.SignatureSize:],
	}
	if !p.isForNothing() {
		hashes := p.choice[choiceBytes-2*sha256.Size:]
		v.BlockID.Hash = slices.Clip(hashes[:sha256.Size])
		v.BlockID.PartSetHeader = types.PartSetHeader{Total: binary.BigEndian.Uint32(p.choice[1:]), Hash: hashes[sha256.Size:]}
	}
	if err := v.ValidateBasic(); err != nil {
		return nil, junk(err)
	}
	return v, nil
}

// votesIn returns those of a kindVote or kindVotes frame. It may overwrite room.
func votesIn(f frame, room []packedVote) ([]packedVote, error) {
	if f.kind() == kindVote {
		v, err := decodeVote(f)
		if err != nil {
			return nil, err
		}
		return append(room[:0], packVote(v)), nil
	}
	return rowsIn(f.at(), f.body(), room)
}

// rowsIn is votesIn for the body of a kindVotes.
func rowsIn(at position, body []byte, room []packedVote) ([]packedVote, error) {
	if len(body) <= choiceBytes || (len(body)-choiceBytes)%rowBytes != 0 {
		return nil, errMalformed
	}
	head, votes := voteHead{at, [choiceBytes]byte(body)}, room[:0]
	for row := range slices.Chunk(body[choiceBytes:], rowBytes) {
		votes = append(votes, packedVote{head, [rowBytes]byte(row)})
	}
	return votes, nil
}

func decodeVote(f frame) (*types.Vote, error) {
	var message cmtproto.Vote
	if err := message.Unmarshal(f.body()); err != nil {
		return nil, junk(err)
	}
	v, err := types.VoteFromProto(&message)
	if err != nil {
		return nil, junk(err)
	}
	if (position{v.Height, v.Round}) != f.at() || !wellFormed(v) {
		return nil, errMalformed
	}
	return v, nil
}

func wellFormed(v *types.Vote) bool {
	return len(v.Signature) == ed25519.SignatureSize && v.ValidateBasic() == nil && len(v.Extension)+len(v.ExtensionSignature) == 0
}

// voteFrames packs votes into one frame for each choice.
func voteFrames(votes []*packedVote) (frames [][]byte) {
	places := map[voteHead]int{}
	for i, v := range votes {
		place, begun := places[v.voteHead]
		if !begun {
			place = len(frames)
			places[v.voteHead], frames = place, append(frames, newFrame(kindVotes, v.at, v.choice[:]))
		}
		if i == 0 { // Most often they are all alike.
			frames[place] = slices.Grow(frames[place], len(votes)*rowBytes)
		}
		frames[place] = append(frames[place], v.row[:]...)
	}
	return frames
}
