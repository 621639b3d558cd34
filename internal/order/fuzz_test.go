package order

import (
	"errors"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// These fuzzers play against one running node, and hold all the other keys, so
// that whatever they make gets past the signatures. The node syncs its files at
// each height, so they are quickest with TMPDIR on a disk in memory.

// survive waits until the victim has dealt with all that it was told: a vote that
// is sent last has been counted. It then has the victim take a true block.
func (l *liar) survive(t *testing.T) {
	last := l.sign(1, &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: l.height(), Timestamp: time.Now().UTC()})
	err := l.tellVote(last)
	for err == nil && l.victim.engine.consensus.GetRoundState().Votes.Precommits(0).GetByIndex(last.ValidatorIndex) == nil {
		runtime.Gosched()
		err = l.victim.Err()
	}
	if err == nil {
		err = ingest(l.victim, l.decide(l.block()))
	}
	if err = errors.Join(err, l.victim.Err()); err != nil {
		t.Fatalf("%.300v", err)
	}
	l.state, l.last = l.victim.engine.consensus.GetState(), l.victim.newest.Load().Commit
	if l.height()%1024 == 0 {
		_ = l.victim.Prune(l.victim.Head(), 0) // The disk is in memory.
	}
}

// surviveSometimes lets many messages share one height. A failure may then be that of an earlier input.
func (l *liar) surviveSometimes(t *testing.T) {
	l.serial++
	if l.serial%64 == 0 || l.serial < 64 || l.victim.Err() != nil {
		l.survive(t)
	}
	l.victim.conduct.mu.Lock()
	defer l.victim.conduct.mu.Unlock()
	clear(l.victim.conduct.accounts) // or it would be read ever more slowly
}

// FuzzMessages sends any bytes on any channel, as of the open height.
func FuzzMessages(f *testing.F) {
	l := newLiar(f)
	id := idOfBlock(l.block())
	for channel, messages := range [][]p2p.Wrapper{
		{&cmtcons.NewRoundStep{Height: 1, Step: 1, LastCommitRound: -1}, &cmtcons.VoteSetMaj23{Type: cmtproto.PrevoteType, BlockID: id.ToProto()}},
		{&cmtcons.BlockPart{}, &cmtcons.ProposalPOL{}},
		{&cmtcons.Vote{Vote: l.vote(0, cmtproto.PrevoteType, id)}},
		{&cmtcons.VoteSetBits{Type: cmtproto.PrecommitType, BlockID: id.ToProto()}},
	} {
		for _, message := range messages {
			f.Add(byte(channel), encode(message.Wrap().(*cmtcons.Message)))
		}
	}
	f.Fuzz(func(t *testing.T, channel byte, data []byte) {
		cheapSyncMessage(data)
		_, _ = decodeHandover(data)
		var wrapped cmtcons.Message
		if wrapped.Unmarshal(data) != nil || wrapped.Sum == nil {
			return
		}
		message, _ := wrapped.Unwrap()
		if height := reflect.ValueOf(message).Elem().FieldByName("Height"); height.IsValid() {
			height.SetInt(l.height())
		}
		_ = l.tell(consensus.StateChannel+channel%4, message.(p2p.Wrapper)) // It may well be junk.
		l.surviveSometimes(t)
	})
}

// FuzzSignedVotes has one member sign any vote at all.
func FuzzSignedVotes(f *testing.F) {
	l := newLiar(f)
	for _, when := range []time.Time{{}, time.Now(), endOfTime} {
		id := idOfBlock(l.block())
		f.Add(encode(&cmtproto.Vote{Type: cmtproto.PrevoteType, Timestamp: when}))
		f.Add(encode(&cmtproto.Vote{Type: cmtproto.PrecommitType, Round: 1, Timestamp: when, BlockID: id.ToProto()}))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var v cmtproto.Vote
		if v.Unmarshal(data) != nil {
			return
		}
		if _, err := types.BlockIDFromProto(&v.BlockID); err == nil { // or else there is nothing to sign
			v.Height = l.height() - v.Height&1
			l.sign(0, &v)
		}
		_ = l.tellVote(&v)
		l.surviveSometimes(t)
	})
}

// FuzzSignedBlocks has the rightful proposer sign any block at all. Each begins
// as a valid one, and the fuzzer's bytes are laid over its header and its end.
func FuzzSignedBlocks(f *testing.F) {
	l := newLiar(f)
	f.Add([]byte("\x01entry"), []byte{}, []byte{}, int32(-1))
	f.Add([]byte("\x03{}"), []byte{}, []byte{0x22, 2, 0x08, 1}, int32(0))
	f.Add([]byte("\x01late"), encode(&cmtproto.Header{Time: endOfTime}), []byte{}, int32(-1))
	f.Fuzz(func(t *testing.T, tx, header, tail []byte, polRound int32) {
		valid, block := l.block(tx), &cmtproto.Block{}
		if block.Unmarshal(encodeBlock(valid)) != nil || block.Header.Unmarshal(header) != nil {
			return
		}
		hash := valid.Hash()
		if changed, err := types.HeaderFromProto(&block.Header); err == nil {
			hash = changed.Hash()
		}
		_ = l.propose(polRound, hash, append(encode(block), tail...))
		l.survive(t)
	})
}
