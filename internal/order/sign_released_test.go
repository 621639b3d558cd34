package order

import (
	"crypto/ed25519"
	"testing"
	"time"

	cmted "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// The validator that was left out still holds a vote that is dated too late to be void, and shows it to its signer.
func TestAVoteThatARecoveryReleasedDoesNotStopItsSigner(t *testing.T) {
	virtual.Parallel(t, testAVoteThatARecoveryReleasedDoesNotStopItsSigner)
}

func testAVoteThatARecoveryReleasedDoesNotStopItsSigner(t *testing.T) {
	tomorrow := time.Now().Add(24 * time.Hour)
	c, signed := recoveredPastAVote(t, tomorrow)
	older, last := signed(1, tomorrow.Add(-time.Minute)), signed(9, tomorrow)
	signer := c.nodes[0].signer
	for _, v := range []*types.Vote{older, last} {
		if signer.hasNotSigned(v) {
			t.Errorf("its own vote of round %d is taken for a stranger's", v.Round)
		}
	}
	for _, v := range []*types.Vote{signed(9, time.Now()), signed(10, tomorrow)} {
		if !signer.hasNotSigned(v) {
			t.Errorf("a twin's vote of round %d is taken for its own", v.Round)
		}
	}
	c.order(0, 1, 2)
}

// True time has passed the date of the older vote, which the sign state no longer holds.
func TestAnOlderVoteThatARecoveryReleasedDoesNotStopItsSigner(t *testing.T) {
	known.Bug(t, "LEFT8", "taken for a stranger's")
	c, signed := recoveredPastAVote(t, time.Now().Add(24*time.Hour))
	if c.nodes[0].signer.hasNotSigned(signed(1, time.Now())) {
		t.Error("its own vote of round 1 is taken for a stranger's")
	}
}

// recoveredPastAVote recovers three of four, of which the first had last voted in round 9. It also returns a maker of that one's votes.
func recoveredPastAVote(t *testing.T, dated time.Time) (*cluster, func(round int32, at time.Time) *types.Vote) {
	c := newCluster(t, 4).run()
	c.order(c.all()...)
	c.stop(c.all()...)
	_, r := c.survey(0, 1, 2)
	key := cmted.PrivKey(c.configs[0].Key)
	signed := func(round int32, at time.Time) *types.Vote {
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: r.Height + 1, Round: round, Timestamp: at.UTC(), ValidatorAddress: key.PubKey().Address()}
		vote.Signature = ed25519.Sign(c.configs[0].Key, types.VoteSignBytes(c.configs[0].LogID(), vote))
		v, _ := types.VoteFromProto(vote)
		return v
	}
	last := signed(9, dated)
	was, _ := readSignState(c.configs[0])
	if err := was.after(slot{last.Height, last.Round, last.Type}, last.ToProto()).begin(c.configs[0].SignStateFile); err != nil {
		t.Fatal(err)
	}
	c.recover(0, 1, 2)
	return c, signed
}
