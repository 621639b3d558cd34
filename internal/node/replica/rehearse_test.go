package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// falseShares are validator 0's, for all that is unsealed, under another's secret.
func (s *story) falseShares() []byte {
	var records record.Records
	for _, link := range s.Unsealed() {
		records.Shares = append(records.Shares, s.secrets[1].Sign(s.network, link.Height, link.Root))
	}
	return s.entry(0, records)
}

func TestProposalsThatLoseLeaveNoTrace(t *testing.T) {
	s := begin(t)
	other := s.open(vfs.NewMem())
	s.block(s.carry(s.ask("first"))) // so that each block below has a root
	for _, block := range s.log {
		_, err := other.Apply(other.Inspect(block))
		s.must(err)
	}
	for i := 0; s.EndedCount() < 4; i++ {
		winner := append(s.shares(), s.carry(s.ask(fmt.Sprint(i))))
		other.Rehearse(other.Preview(s.next(append([][]byte{s.falseShares()}, winner...)...)))
		other.Rehearse(other.Preview(s.next(append(s.shares(), s.carry(s.ask("lost")))...)))
		if i%2 == 0 {
			other.Rehearse(other.Preview(s.next(winner...)))
		}
		want := s.block(winner...)
		got, err := other.Apply(other.Inspect(s.log[len(s.log)-1]))
		if s.must(err); *got.Sign != *want.Sign || len(got.Block.BadShares) > 0 || other.digest() != s.digest() {
			t.Fatalf("block %d came out differently", got.Block.Height)
		}
	}
}

func TestABlockKeepsItsVotesUntilAllHaveReleasedIt(t *testing.T) {
	s := begin(t)
	voting := func(hearing record.HearingID) order.Block {
		return s.next(s.entry(1, record.Records{Reveals: []record.Reveal{{Hearing: hearing}}}))
	}
	s.Inspect(voting(1)).Release() // Its room now has memory.
	raw := voting(2)
	proposed := s.Preview(raw)
	s.Inspect(raw).Release()
	s.Inspect(voting(3)).Release()
	reveals := proposed.Batches[0].Reveals
	if len(reveals) != 1 || reveals[0].Hearing != 2 {
		t.Fatalf("the proposal has %v", reveals)
	}
	proposed.Release()
	if left := proposed.Batches[0].Reveals; left != nil {
		t.Errorf("it still has %v", left)
	}
	s.Inspect(voting(4))
	s.Inspect(voting(4))
	if reveals[0].Hearing != 4 {
		t.Error("no later block got its memory")
	}
}

func TestAReplayBlamesAFalseShareAgain(t *testing.T) {
	s := begin(t)
	s.block(s.carry(s.ask("first")))
	if blamed := s.block(append(s.shares()[1:], s.carry(s.ask("a")))...).Block.BadShares; len(blamed) > 0 {
		t.Fatalf("blamed %v", blamed)
	}
	s.block(append([][]byte{s.falseShares(), s.carry(s.ask("b"))}, s.shares()[1:]...)...)
	s.must(s.store.Flush())
	r := s.open(s.disk.CrashClone(vfs.CrashCloneCfg{}))
	var applied Applied
	for _, raw := range s.log {
		block, err := r.InspectLate(raw)
		s.must(err)
		applied, err = r.Apply(block)
		s.must(err)
	}
	if len(applied.Block.BadShares) != 1 || r.digest() != s.digest() {
		t.Errorf("blamed %v", applied.Block.BadShares)
	}
}

func TestAProposerWaitsOnlyForThoseWhoWereKeepingUp(t *testing.T) {
	s := begin(t)
	s.block(s.carry(s.ask("k")))
	s.block(s.shares()[:3]...)
	height, answers := s.Now().Height, s.shares()
	if s.must(s.Check(answers[1])); s.Turnout(height, 0) != order.TooFew {
		t.Error("it did not wait for validator 2")
	}
	if s.must(s.Check(answers[2])); s.Turnout(height, 0) != order.NearlyAll {
		t.Error("it waited for validator 3, or for itself")
	}
}

func TestOnlyItsProposerBringsABlocksSeals(t *testing.T) {
	for bringer := range 2 {
		s := begin(t)
		s.enter(s.carry(s.ask("k")))
		shares := s.shares()[1:]
		for _, entry := range shares {
			s.must(s.Check(entry))
		}
		seals := s.entry(bringer, record.Records{Seals: s.Forerunner.Take()})
		block := s.block(append([][]byte{s.falseShares(), seals}, shares...)...).Block
		if examined := len(block.BadShares) > 0; len(block.Seals) == 0 || examined == (bringer == int(block.Proposer)) {
			t.Errorf("validator %d brought seals: %d counted, and %v were blamed", bringer, len(block.Seals), block.BadShares)
		}
	}
}
