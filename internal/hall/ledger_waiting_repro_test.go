package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerOwnPolicy gives the application "claimant" a template and a policy of its own, both named "own".
func ledgerOwnPolicy(l *ledgerHall, more string) {
	l.must("claimant", record.Publish, "", fmt.Sprintf(template, "own", "", "", everyTime+more))
	l.must("claimant", record.Create, "own", `[{"id":"own","params":{"threshold":48}}]`)
	l.pages["storm"] = `{"hours":53}`
}

// The block that accepts an answer asks for no seal, so the network's clock does not wait for anyone to have applied it.
func TestAWindowPassesBeforeAnyValidatorHasSeenIt(t *testing.T) {
	known.Bug(t, "Y12")
	for name, alsoAsked := range map[string]bool{"control": true, "on a quiet log": false} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			ledgerOwnPolicy(l, "")
			id := l.ask("own", "storm")
			for l.hall.Record(id).Status == certificate.Pending {
				if alsoAsked { // A receipt in the same block does need a seal.
					l.request(l.sign("payer", record.Ask, "over-48", "{}"))
				}
				l.step()
			}
			// No hall has applied that block: nobody signs, answers or carries a request. Consensus goes on with empty blocks.
			accepted, height := l.hall.Now(), l.hall.Now().Height
			for range 20 * time.Second / blockTime {
				height, l.now = height+1, l.now.Add(blockTime)
				for _, q := range l.hall.Apply(hall.Block{Height: height, Time: l.now, Proposer: record.Validator(height % 16)}).Ended {
					if q.ID == id {
						t.Errorf("the answer is final after %v, and no validator has shown that it had applied the block which accepted it", q.Ended.Clock-accepted.Clock)
					}
				}
			}
		})
	}
}
