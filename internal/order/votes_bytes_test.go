package order

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	walproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/types/known/timestamppb"
)

func FuzzVotesAreEncodedAsCometBFTDoes(f *testing.F) {
	f.Add(false, int64(1), int32(0), uint32(0), int64(0), int32(0), uint16(0), "log")
	f.Add(true, int64(70_000), int32(0), uint32(22), int64(1_800_000_000), int32(999_999_999), uint16(399), "a log with a longer name, of some fifty characters")
	f.Add(true, int64(math.MaxInt64), int32(math.MaxInt32), uint32(math.MaxUint32), time.Time{}.Unix(), int32(1), uint16(math.MaxUint16), "x")
	f.Add(false, int64(2), int32(3), uint32(1), endOfTime.Unix(), int32(0), uint16(128), "x")
	f.Fuzz(func(t *testing.T, late bool, height int64, round int32, parts uint32, seconds int64, nanos int32, place uint16, chainID string) {
		v := &types.Vote{
			Type: prevote, Height: height, Round: round, Timestamp: time.Unix(seconds, int64(nanos)).UTC(),
			ValidatorAddress: bytes.Repeat([]byte{1}, 20), ValidatorIndex: int32(place), Signature: bytes.Repeat([]byte{2}, ed25519.SignatureSize),
		}
		if late {
			v.Type = precommit
		}
		if parts > 0 {
			v.BlockID = types.BlockID{Hash: bytes.Repeat([]byte{3}, 32), PartSetHeader: types.PartSetHeader{Total: parts, Hash: make([]byte, 32)}}
		}
		if !wellFormed(v) || !timestamppb.New(v.Timestamp).IsValid() || chainID == "" {
			t.Skip()
		}
		if got, want := appendSignedVote([]byte("x"), chainID, v)[1:], types.VoteSignBytes(chainID, v.ToProto()); !bytes.Equal(got, want) {
			t.Errorf("%v is signed as\n%x, and not as\n%x", v, want, got)
		}

		var want bytes.Buffer
		if err := consensus.NewWALEncoder(&want).Encode(&consensus.TimedWALMessage{Msg: noteOf(t, v.ToProto())}); err != nil {
			t.Fatal(err)
		}
		if got := appendVoteNote([]byte("x"), v)[1:]; !bytes.Equal(got, want.Bytes()) {
			t.Errorf("%v is noted as\n%x, and not as\n%x", v, want.Bytes(), got)
		}
	})
}

// noteOf returns what consensus gives its notebook for a vote from a peer. The type of that is private.
func noteOf(t *testing.T, v *cmtproto.Vote) consensus.WALMessage {
	message := walproto.Message{Sum: &walproto.Message_Vote{Vote: &walproto.Vote{Vote: v}}}
	note, err := consensus.WALFromProto(&walproto.WALMessage{Sum: &walproto.WALMessage_MsgInfo{MsgInfo: &walproto.MsgInfo{Msg: message, PeerID: string(fromPeer)}}})
	if input, _ := inputOf(note); err != nil || reflect.TypeOf(input) != reflect.TypeFor[*consensus.VoteMessage]() {
		t.Fatalf("the note is %v: %v", note, err)
	}
	return note
}
