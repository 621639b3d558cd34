package accounts_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

const bare = "name: bare\nprompt: p\n" + plainEnd

func TestAttackAPolicyWithNoParams(t *testing.T) {
	s := newStage(t)
	s.want(taken, s.request("stranger", record.Publish, "", bare))
	s.want(taken, s.request("stranger", record.Create, "bare", `[{"id":"p"}]`))
	s.want(taken, s.request("stranger", record.Ask, "p", "{}"))
	s.want(taken, s.request("stranger", record.Amend, "p", `{"params":{}}`))
}

// A node that waits for a request hears of every copy's refusal, unless that is Unsigned.
func TestAttackSpoilingARequestWithoutChangingItsDigest(t *testing.T) {
	s, _ := trusting(t)
	spoiled := s.request("insurer", record.Ask, "kessa", "{}")
	digest := spoiled.Digest()
	spoiled.Links = []string{""}
	if reply := s.carry(3, spoiled)[0]; reply.Request == digest && codeOf(reply.Refusal) != accounts.Unsigned {
		t.Errorf("the true request was refused: %v", reply.Refusal)
	}
}

// Questions that end at once take no room, so only their price holds them back.
func TestAttackAFloodOfTheCheapestQuestions(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.request("stranger", record.Publish, "", bare))
	s.want(taken, s.request("stranger", record.Create, "bare", blanks(1)))
	if codes := s.flood(50_000, asks("stranger", "p0", "{}")); codes[taken] > 41_000 {
		t.Errorf("%d were taken in one block", codes[taken])
	}
}

func TestAttackAFloodOfVotesForOrders(t *testing.T) {
	s, _ := trusting(t)
	if codes := s.flood(30_000, func(int) record.Request { return voteOf(3, record.Quarantine, "kessa", 0) }); codes[taken] > 20_000 {
		t.Errorf("%d earned receipts in one block", codes[taken])
	}
	if refusal := s.carry(2, voteOf(2, record.Quarantine, "kessa", 0))[0].Refusal; refusal != nil {
		t.Errorf("another validator's vote was refused: %v", refusal)
	}
}

// A sweep passes over policies that ended long ago, but has to read each of them first.
func TestAttackSweepingOverLargePolicies(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.request("stranger", record.Publish, "", bare))
	askers := must(json.Marshal(slices.Repeat([]string{strings.Repeat("a", 120)}, 2000)))
	for i := range 250 {
		policy := fmt.Sprintf(`[{"id":"p%d","params":{},"askers":%s,"cover":{"from":%s,"until":%s}}]`, i, askers, in(-99*day), in(-90*day))
		s.want(taken, s.request("stranger", record.Create, "bare", policy))
	}
	sweep := s.request("stranger", record.AskAll, "p0", "{}")
	s.want(taken, sweep)
	s.pass(time.Second)
	if read := s.books.Sweep("stranger", sweep.Key).Skipped; read == 250 {
		t.Errorf("one block read %d MB of policies", read/4)
	}
}

// Whoever has seen a request that was taken sends it to all validators but one, again and again.
func TestAttackSpendingAnothersRationOnRepeats(t *testing.T) {
	s, _ := trusting(t)
	s.want(taken, s.request("stranger", record.Publish, "", bare))
	old := s.request("stranger", record.Create, "bare", blanks(1)+strings.Repeat(" ", 250_000))
	s.want(taken, old)
	for carrier := range record.Validator(6) {
		s.carry(carrier, slices.Repeat([]record.Request{old}, 200)...)
	}
	if refusal := s.carry(6, s.request("stranger", record.Cancel, "p0", "{}"))[0].Refusal; refusal != nil {
		t.Errorf("the policy could not be cancelled: %v", refusal)
	}
}

func TestAttackDelayingAnothersWatchWithSweeps(t *testing.T) {
	s := newStage(t)
	s.forgetful = false
	s.create("watched", `"watch":{"every":"5s"}`)
	s.want(taken, s.request("stranger", record.Create, "closure", book(1000, 1, "")))
	var sweeps []record.Request
	for range 100 {
		sweeps = append(sweeps, s.request("stranger", record.AskAll, "p0", "{}"))
	}
	s.carry(0, sweeps...)
	for _, ask := range s.drain() {
		s.books.Checked(ask, accounts.Finding{Answer: contract.NothingReported})
	}
	s.pass(5 * time.Second)
	opened := s.drain()
	if len(opened) < 100 || !slices.ContainsFunc(opened, func(ask *accounts.Ask) bool { return ask.Check }) {
		t.Errorf("the block in which the watch was due should have had its check, among %d questions", len(opened))
	}
}
