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

// Promise 9: neither side can use up the other's appeals. An impatient claimant sends two appeals while its claim is pending, and both
// are refused. A validator that works for the payer keeps them, and carries them when they can do no good. Then the report is corrected.
func TestRefusedAppealsAreCarriedLaterAndUseUpTheClaimants(t *testing.T) {
	known.Bug(t, "D8")
	for name, carried := range map[string]bool{"control": false, "carried again": true} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 40, func(cfg *hall.Config) { cfg.AppealWindow = 10 * time.Minute })
			agrAll(c, `{"hours": 31}`)
			id := c.ask("over-48", "gale")
			c.block()
			var refused []record.Request
			for i := range 2 {
				refused = append(refused, record.Request{Kind: record.Appeal, App: "claimant", Key: fmt.Sprint("early-", i), Subject: id.String()})
				if c.request(refused[i]); c.block().Replies[0].Refusal == nil {
					t.Fatal("an early appeal was taken")
				}
			}
			agrAwait(c, id)
			for i := 0; i < 2 && carried; i++ {
				c.say(0, 0, record.Records{Requests: refused[i : i+1]})
				agrAwait(c, id)
			}
			agrAll(c, `{"hours": 53}`)
			c.appeal(id, certificate.Claimant)
			if refusal := c.block().Replies[0].Refusal; refusal != nil {
				t.Errorf("the first appeal that the claimant sends after acceptance gets %q, and the claim is %s", refusal.Detail, agrTell(agrEnd(c, id)))
			}
		})
	}
}
