package upgrade

import (
	"crypto/ed25519"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
)

// Its sender may have been told of its refusal, though no share of a seal has reached the log.
func TestARequestAfterTheLastSealCounts(t *testing.T) {
	public := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	only := new(epoch.Epoch)
	only.Validators = []epoch.Validator{{Key: public}}
	cancel, err := os.ReadFile("legacy/testdata/cancel-entry-6.bin") // Format 5 packed it alike.
	if err != nil {
		t.Fatal(err)
	}

	old := &source{Checkpoint: new(legacy.Checkpoint), format: legacy.Format5, epoch: only, link: record.Link{Height: 14}}
	after := aftermath{source: old, signers: map[uint64]validators{14: {0: true}}, carriers: validators{}}
	after.read(order.Block{Height: 20, Entries: [][]byte{cancel}})
	if len(old.untaken) != 1 || !strings.Contains(after.unstored(), "block 20") {
		t.Errorf("it notes %v, and says %q", old.untaken, after.unstored())
	}
	if old.format = legacy.Format4; after.unstored() != "" {
		t.Errorf("rules 2 sealed no refusal, and yet %s", after.unstored())
	}
}

func TestOnlyANewVoteToOpenSpoilsTheStopOfAClosedNetwork(t *testing.T) {
	old := &source{format: legacy.Format6, Checkpoint: new(legacy.Checkpoint)}
	old.Head.Closures = 1
	vote := record.OrderBody{Validator: 2, Action: record.Reopen, Target: record.WholeNetwork, Serial: 1}
	voting := legacy.Entry{From: 2, Requests: []record.Request{{Kind: record.Order, Body: vote.Encode()}}}
	_, key, _ := ed25519.GenerateKey(nil)
	voting.Requests[0].Sign(record.Network{}, key)
	if old.callsForSeal(legacy.Entry{From: 2, Reads: true, Requests: []record.Request{{Kind: record.Cancel, Until: 1}}}) {
		t.Error("a liar spoils it with what a closed network passes over")
	}
	if !old.callsForSeal(voting) {
		t.Error("a vote to open the network goes unnoticed")
	}
	if old.Votes = []record.OrderBody{vote}; old.callsForSeal(voting) {
		t.Error("a liar spoils it by voting again")
	}
}

// Rules 5 may have served the seal of its result, though no share of that has reached the log.
func TestAVoteOnAClaimAfterTheLastSealCounts(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	only := new(epoch.Epoch)
	only.Validators = []epoch.Validator{{Key: key.Public().(ed25519.PublicKey)}}
	excuse := record.Batch{Height: 19, Records: record.Records{Excuses: []record.Excuse{{Hearing: 1, Trouble: record.NoPages}}}}

	for _, isHearing := range []bool{true, false} { // Otherwise the vote is for a watch's check.
		old := &source{Checkpoint: &legacy.Checkpoint{IsHearing: isHearing}, format: legacy.Format7, epoch: only, link: record.Link{Height: 14}}
		old.Head.Closures = 1
		after := aftermath{source: old, signers: map[uint64]validators{14: {0: true}}, carriers: validators{}}
		after.read(order.Block{Height: 20, Entries: [][]byte{excuse.Sign(record.Network{}, key)}})
		if strings.Contains(after.unstored(), "block 20") != isHearing {
			t.Errorf("with a claim being heard: %v, it says %q", isHearing, after.unstored())
		}
	}
}

func TestANetworkOfRules5MustHaveBeenClosed(t *testing.T) {
	old := &source{Checkpoint: new(legacy.Checkpoint), format: legacy.Format7}
	if err := old.checkQuiet(nil, order.Config{}, 0, nil); !errors.Is(err, ErrNotQuiet) {
		t.Errorf("got %v", err)
	}
}
