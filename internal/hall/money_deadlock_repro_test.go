package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An appeal is parked because its sites are down, and later claims on its policy are accepted and wait behind it, in
// memory. Once those fill the application's room, the appeal is never taken up again: that needs room, and only it can free any.
// Its patience is not looked at either. Everyone is honest, and the settings are the defaults.
func TestClaimsBehindAParkedAppealNeverEnd(t *testing.T) {
	for name, each := range map[string]int{"control": 3600, "the application's room fills": 3700} {
		t.Run(name, func(t *testing.T) {
			n := newInsurance(t)
			n.unverified = true
			n.publishExample("port_closure")
			const policies = 7 // the room of one application among 16 validators is 25,600 questions
			for p := range policies {
				n.policy("port_closure", fmt.Sprint("p", p), insuredPort)
			}
			n.skipTo(5 * insuredDay)
			closure := insuredClosure(insuredDay, 60)
			n.mind = func(duty kernel.Duty) conduct {
				return conduct{answer: map[bool]string{true: "no-pages", false: closure}[duty.Appeal]}
			}
			var heads []record.QuestionID
			for p := range policies {
				r := n.signed("payer", record.Ask, fmt.Sprint("p", p), `{"incident":"gale"}`)
				n.request(r)
				heads = append(heads, record.QuestionFor(r.App, r.Key))
			}
			n.pass(4 * time.Second)
			for _, id := range heads {
				n.send(record.Appeal, id.String(), "")
			}
			n.pass(time.Minute)
			for range each / 100 { // 1,400 claims a second; any that are refused are not sent again
				for i := range 100 * policies {
					n.request(n.signed("payer", record.Ask, fmt.Sprint("p", i%policies), "{}"))
				}
				n.block()
			}
			n.pass(10 * time.Second)

			n.mind = nil // the sites are back
			n.allAnswer(closure)
			for i := 0; i < int(3*n.cfg.Patience/blockTime) && n.hall.Open() > 0; i++ {
				n.block()
			}
			if n.hall.Open() > 0 {
				r := n.signed("payer", record.Ask, "over-48", "{}")
				t.Errorf("three times the patience after the sites came back, %d acknowledged questions are open and %d have ended: %+v. A question on another contract gets: %v",
					n.hall.Open(), len(n.ended), n.hall.Census(), n.hall.Vet(&r))
			}
		})
	}
}
