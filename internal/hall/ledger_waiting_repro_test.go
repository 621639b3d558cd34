package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerOwnPolicy gives the application "claimant" a template and a policy of its own, both named "own".
func ledgerOwnPolicy(l *ledgerHall, more string) {
	l.must("claimant", record.Publish, "", fmt.Sprintf(template, "own", "", "", everyTime+more))
	l.must("claimant", record.Create, "own", `[{"id":"own","params":{"threshold":48}}]`)
	l.pages["storm"] = `{"hours":53}`
}

// ledgerFlood has the application "payer" ask so many questions in the next block, each on a subject of its own.
func ledgerFlood(l *ledgerHall, policy string, n int) {
	requests := make([]record.Request, n)
	for i := range requests {
		requests[i] = l.sign("payer", record.Ask, policy, fmt.Sprintf(`{"incident":"flood-%d"}`, l.keys))
	}
	l.say(0, 0, record.Records{Requests: requests})
}

// ledgerOutage has every model down while something is done, and for five seconds either side.
func ledgerOutage(l *ledgerHall, meanwhile func()) {
	mind := l.mind
	l.mind = nil
	l.allAnswer("no-model")
	l.runFor(5 * time.Second)
	meanwhile()
	l.runFor(5 * time.Second)
	l.mind = mind
	for v := range record.Validator(len(l.down)) {
		l.behave(v, conduct{})
	}
}

// Room for a hearing is freed in the middle of a block, and that block's new questions take it. Those
// that are parked get only what is left when the next begins. All settings are the defaults, and nobody lies.
func TestNewQuestionsTakeAllTheRoomFromParkedOnes(t *testing.T) {
	const patience = 20 * time.Second
	for name, perBlock := range map[string]int{"control": 50, "600 questions a second": 300} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, fmt.Sprint("patience: ", patience))
			for range 20 {
				ledgerFlood(l, "over-48", perBlock)
				l.step()
			}
			// Another application asks once in each of ten blocks.
			var asked []record.QuestionID
			for range 10 {
				ledgerFlood(l, "over-48", perBlock)
				r := l.sign("claimant", record.Ask, "own", `{"incident":"storm"}`)
				l.request(r)
				if replies := l.step().Replies; replies[len(replies)-1].Refusal == nil {
					asked = append(asked, record.QuestionFor(r.App, r.Key))
				}
			}
			before, since := len(l.ended), l.hall.Now()
			for range 6 * patience / blockTime {
				ledgerFlood(l, "over-48", perBlock)
				l.step()
			}
			open, later := 0, 0
			for _, id := range asked {
				if l.ended[id] == nil {
					open++
				}
			}
			for _, q := range l.ended {
				if q.Asked.Height > since.Height {
					later++
				}
			}
			if open > 0 || len(asked) == 0 {
				t.Errorf("with a patience of %v, %d of the other application's %d acknowledged questions are open after %v. Meanwhile %d ended, of which %d were asked later: %+v",
					patience, open, len(asked), l.hall.Now().Clock-since.Clock, len(l.ended)-before, later, l.hall.Census())
			}
		})
	}
}

// The hearings of a quarantined contract are brought back and parked again every five seconds, ahead of the queue.
func TestAQuarantineKeepsOtherQuestionsParked(t *testing.T) {
	for name, held := range map[string]int{"control": 20, "400 questions in quarantine": 400} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, "")
			ledgerFlood(l, "over-48", held)
			l.step()
			l.order(record.Quarantine, "over-48")
			l.runFor(time.Minute)
			var id record.QuestionID
			ledgerOutage(l, func() { id = l.ask("own", "storm") })
			back := l.hall.Now().Clock
			later := l.await(l.ask("own", "storm"), time.Minute)
			q := l.await(id, 2*time.Hour)
			if q == nil || q.Ended.Clock-back > 2*time.Minute {
				t.Errorf("after an outage of ten seconds, on an idle network, a question that was asked during it waited for another %v. One that was asked after it took %v",
					l.hall.Now().Clock-back, later.Ended.Clock-later.Asked.Clock)
			}
		})
	}
}

// While the middle validator has any queue to speak of, new questions are heard and parked ones are not.
func TestAShortQueueAtTheModelsKeepsAQuestionParked(t *testing.T) {
	for name, backlog := range map[string]time.Duration{"control": 0, "a queue of half a second": 500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			ledgerOwnPolicy(l, "")
			l.tamper = func(b *hall.Block) { // Each validator that can work reports its queue.
				for v := range record.Validator(len(l.down)) {
					if l.conduct[v].answer != "no-model" {
						batch := &record.Batch{From: v, Height: b.Height - 1, Records: record.Records{Health: []record.Health{{Backlog: backlog}}}}
						b.Batches = append(b.Batches, record.Verified{Batch: batch})
					}
				}
			}
			var id record.QuestionID
			ledgerOutage(l, func() { id = l.ask("own", "storm") })
			back, heard := l.hall.Now().Clock, 0
			for l.ended[id] == nil && l.hall.Now().Clock-back < 2*time.Hour {
				if q := l.await(l.ask("own", "storm"), time.Minute); q != nil && q.Status == certificate.Final {
					heard++
				}
			}
			if waited := l.hall.Now().Clock - back; waited > 2*time.Minute {
				t.Errorf("after an outage of ten seconds, a question that was asked during it waited for another %v. Meanwhile %d later ones on the same subject were paid", waited, heard)
			}
		})
	}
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

// A parked hearing's questions take no room, and all come back at once if there is room for one. Answers that wait behind
// a parked question stay in memory. So one application can take more than all of the room, and keep it. All settings are the defaults.
func TestOneApplicationShutsTheHallToAllOthers(t *testing.T) {
	for name, hidden := range map[string]int{"control": 0, "with 5,000 more on one parked hearing": 5000} {
		t.Run(name, func(t *testing.T) {
			const policies = 8
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, "")
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "hog", "", "", everyTime+"order: submission\npatience: 30d"))
			askAll := func(n int, incident string) {
				requests := make([]record.Request, n)
				for i := range requests {
					requests[i] = l.sign("payer", record.Ask, fmt.Sprint("hog-", i%policies), fmt.Sprintf(`{"incident":%q}`, incident))
				}
				l.say(0, 0, record.Records{Requests: requests})
				l.runFor(5 * time.Second)
			}
			for i := range policies {
				l.create("hog", fmt.Sprint("hog-", i), `{"threshold":48}`, "")
			}
			// The sites are the application's own. One page stays down, one is down for a while, and one is up.
			l.pages["first"], l.pages["hidden"], l.pages["plain"] = "no-pages", "no-pages", `{"hours":3}`
			askAll(policies, "first")
			askAll(hidden, "hidden")
			l.runFor(10 * time.Minute) // by now it is seldom tried again
			for range 4 {              // just short of its four fifths
				askAll(l.cfg.MaxOpen/5-10, "plain")
			}
			l.pages["hidden"] = `{"hours":3}`
			l.runFor(10 * time.Minute)
			l.order(record.Suspend, "payer")
			l.runFor(time.Hour)

			ask := l.sign("claimant", record.Ask, "own", `{"incident":"storm"}`)
			if refusal := l.offer(ask); refusal != nil {
				t.Errorf("an hour after it was suspended, it has %d questions in a hall for %d. Another application's only question gets %q",
					l.hall.Books().Accounts["payer"].Open, l.cfg.MaxOpen, refusal)
			}
		})
	}
}

// All applications' parked hearings are tried again from one line, at one pace, and an application may park any number.
func TestOneApplicationsDeadSitesHoldUpAnothersQuestion(t *testing.T) {
	const patience = time.Minute
	for name, perBlock := range map[string]int{"control": 1, "20,000 questions on dead sites": 50} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, fmt.Sprint("patience: ", patience))
			l.mind = func(d kernel.Duty) conduct {
				if d.Asker.Owner == "payer" {
					return conduct{answer: "no-pages"}
				}
				return conduct{answer: l.page(d)}
			}
			for range 400 {
				ledgerFlood(l, "over-48", perBlock)
				l.step()
			}
			l.runFor(time.Minute)
			l.pages["storm"] = "no-pages"
			id := l.ask("own", "storm")
			l.runFor(5 * time.Second)
			l.pages["storm"] = `{"hours":53}`
			asked := l.hall.Record(id).Asked.Clock
			if q := l.await(id, time.Hour); l.hall.Now().Clock-asked > patience {
				t.Errorf("a question whose page was down for 5 s, with a patience of %v, is %s after %v",
					patience, ledgerTell(q), l.hall.Now().Clock-asked)
			}
		})
	}
}
