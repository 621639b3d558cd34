package hall_test

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerFlood has the application "payer" ask so many questions in the next block, each on a subject of its own.
func ledgerFlood(l *stage, policy string, n int) {
	requests := make([]record.Request, n)
	for i := range requests {
		requests[i] = l.sign("payer", record.Ask, policy, fmt.Sprintf(`{"incident":"flood-%d"}`, l.keys))
	}
	l.say(0, 0, record.Records{Requests: requests})
}

// ledgerOutage has every model down while something is done, and for five seconds either side.
func ledgerOutage(l *stage, meanwhile func()) {
	mind := l.mind
	l.mind = nil
	l.allAnswer("no-model")
	l.pass(5 * time.Second)
	meanwhile()
	l.pass(5 * time.Second)
	l.mind = mind
	for v := range record.Validator(len(l.down)) {
		l.behave(v, conduct{})
	}
}

// Room for a hearing is freed in the middle of a block, and that block's new questions take it. Those
// that are parked get only what is left when the next begins. All settings are the defaults, and nobody lies.
func TestNewQuestionsTakeAllTheRoomFromParkedOnes(t *testing.T) {
	t.Parallel()
	const patience = 20 * time.Second
	for name, perBlock := range map[string]int{"control": 50, "600 questions a second": 300} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, fmt.Sprint("patience: ", patience))
			for range 20 {
				ledgerFlood(l, "over-48", perBlock)
				l.block()
			}
			// Another application asks once in each of ten blocks.
			var asked []record.QuestionID
			for range 10 {
				ledgerFlood(l, "over-48", perBlock)
				r := l.sign("claimant", record.Ask, "own", `{"incident":"storm"}`)
				l.request(r)
				if replies := l.block().Replies; replies[len(replies)-1].Refusal == nil {
					asked = append(asked, record.QuestionFor(r.App, r.Key))
				}
			}
			before, since := len(l.ended), l.hall.Now()
			for range 6 * patience / blockTime {
				ledgerFlood(l, "over-48", perBlock)
				l.block()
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
	t.Parallel()
	for name, held := range map[string]int{"control": 20, "400 questions in quarantine": 400} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4)
			l.unverified = true
			ledgerOwnPolicy(l, "")
			ledgerFlood(l, "over-48", held)
			l.block()
			l.order(record.Quarantine, "over-48")
			l.pass(time.Minute)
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
	t.Parallel()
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

// All applications' parked hearings are tried again from one line, at one pace, and an application may park any number.
func TestOneApplicationsDeadSitesHoldUpAnothersQuestion(t *testing.T) {
	t.Parallel()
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
				l.block()
			}
			l.pass(time.Minute)
			l.pages["storm"] = "no-pages"
			id := l.ask("own", "storm")
			l.pass(5 * time.Second)
			l.pages["storm"] = `{"hours":53}`
			asked := l.hall.Record(id).Asked.Clock
			if q := l.await(id, time.Hour); l.hall.Now().Clock-asked > patience {
				t.Errorf("a question whose page was down for 5 s, with a patience of %v, is %s after %v",
					patience, ledgerTell(q), l.hall.Now().Clock-asked)
			}
		})
	}
}

// A hangingSites plays honest validators for whom all sites of the application "claimant" hang.
// As in a real judge, a seat gives up after three fetches of 5 s, and has used no model meanwhile.
type hangingSites struct {
	*crowd
	trying map[hangingSeat]certificate.Clock // until when
}

type hangingSeat struct {
	hearing record.HearingID
	v       record.Validator
}

func newHangingSites(t *testing.T, patience string) *hangingSites {
	h := &hangingSites{crowd: newCrowd(t, 4, func(cfg *hall.Config) { cfg.Patience = 2 * time.Minute }), trying: map[hangingSeat]certificate.Clock{}}
	h.unverified = true
	h.mind = func(d kernel.Duty) conduct {
		if d.Asker.Owner == "claimant" {
			return conduct{answer: "silent"}
		}
		return reads(60)
	}
	h.mustTake(record.Request{Kind: record.Publish, App: "claimant", Body: fmt.Appendf(nil, template, "hanging", "", "", everyTime+"patience: "+patience)},
		record.Request{Kind: record.Create, App: "claimant", Subject: "hanging", Body: []byte(`[{"id":"hangs","params":{"threshold":1}}]`)})
	return h
}

// flood applies one block with so many questions on those sites, and returns how many of them were refused.
// Until the other application has asked so many claims, one of them is somewhere among those questions.
func (h *hangingSites) flood(n, claims int) (refused int) {
	place := h.random.IntN(n)
	for i := range n {
		if i == place && len(h.asked) < claims {
			h.ask("over-48", fmt.Sprint("i", len(h.asked)))
		}
		key := fmt.Sprint("h", h.hall.Now().Height, "-", i)
		h.request(record.Request{Kind: record.Ask, App: "claimant", Key: key, Subject: "hangs", Body: fmt.Appendf(nil, `{"incident": %q}`, key)})
	}
	effects := h.block()
	for _, d := range effects.Duties {
		switch seat := (hangingSeat{d.Hearing, d.To}); {
		case d.Kind == kernel.Release:
			delete(h.trying, seat)
		case d.Asker.Owner == "claimant":
			h.trying[seat] = effects.Now.Clock + 15*time.Second
		}
	}
	for seat, until := range h.trying {
		if effects.Now.Clock >= until {
			h.say(0, seat.v, record.Records{Excuses: []record.Excuse{{Hearing: seat.hearing, Trouble: record.NoPages}}})
			delete(h.trying, seat)
		}
	}
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			refused++
		}
	}
	return refused
}

// One application asks 60 questions a second about sites that hang, far within its ration. Another then asks clear
// claims, which take ten seconds on their own. All four validators are honest, and their models are idle.
func TestSitesThatHangDelayOnlyTheirOwnApplication(t *testing.T) {
	t.Parallel()
	const claims = 40
	for name, flood := range map[string]struct {
		each     int // in a block
		patience string
	}{
		"control, 10 a second":     {5, "1s"},
		"60 a second, patience 1s": {30, "1s"},
		"60 a second, patience 2m": {30, "2m"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, refused := newHangingSites(t, flood.patience), 0
			for range 2 * time.Minute / blockTime {
				refused += h.flood(flood.each, 0)
			}
			began := h.hall.Now().Clock
			for h.hall.Now().Clock < began+10*time.Minute {
				refused += h.flood(flood.each, claims)
			}
			open, late := 0, 0
			for _, id := range h.asked {
				if q := h.ended[id]; h.hall.Record(id) != nil {
					open++
				} else if q == nil || !paid(q) || q.Ended.Clock-q.Asked.Clock > 30*time.Second {
					late++
				}
			}
			if open+late > 0 {
				t.Errorf("of the other application's %d claims, whose patience is 2m, %d are still open after 10m and %d were late or refused; %d questions were refused, and %d are parked",
					claims, open, late, refused, h.hall.Census().Parked)
			}
		})
	}
}

// heldJunk makes a real policy, and so much later junk that its payer holds under another key. Each call of flood asks ten questions that hang.
func heldJunk(t *testing.T, junk int, later time.Duration) (l *stage, flood func()) {
	l = newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
	mask := ed25519.NewKeyFromSeed(slices.Repeat([]byte{7}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	policies := []string{fmt.Sprintf(`{"id":"real","params":{"threshold":48},"holder":"%x"}`, fuzzHolder)}
	if later > 0 {
		l.must("payer", record.Create, "plain", "["+policies[0]+"]")
		l.pass(later)
		policies = nil
	}
	for i := range junk {
		policies = append(policies, fmt.Sprintf(`{"id":"j%d","params":{"threshold":48},"holder":"%x"}`, i, mask))
	}
	l.must("payer", record.Create, "plain", "["+strings.Join(policies, ",")+"]")
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Contract == "real" {
			return conduct{answer: `{"hours":53}`}
		}
		l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: record.Slow}}})
		return conduct{answer: "silent"}
	}
	return l, func() {
		for range 10 {
			l.request(l.sign(record.HolderName(mask), record.Ask, fmt.Sprint("j", l.keys%junk), fmt.Sprintf(`{"incident":"hangs-%d"}`, l.keys)))
		}
	}
}

// The junk is as old as the real policy, and has been saved.
func TestAPayerDelaysItsHolderWithQuestionsThatHang(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 1000, 0)
	for range time.Minute / blockTime {
		flood()
		l.block()
	}
	if q := l.await(l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}"), 5*time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("after five minutes the claim is %s, though its own sites work", ledgerTell(q))
	}
}

func TestAPayerThatGoesOnAskingDelaysItsHolder(t *testing.T) {
	known.Bug(t, "M10", "minutes, though its own sites work")
	if claimAmidJunk(t, 0, 30*time.Minute) == nil {
		t.Error("the claim has no answer after 30 minutes, though its own sites work")
	}
}

func TestAHolderPassesNewerPoliciesThatGoOnAsking(t *testing.T) {
	t.Parallel()
	if q := claimAmidJunk(t, time.Second, 5*time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("after five minutes the claim is %s", ledgerTell(q))
	}
}

// The claim waits for a turn of each, and a ninth as many for later ones, which is several times its patience.
func TestAClaimBehindQuestionsThatHangIsPaidInTheEnd(t *testing.T) {
	t.Parallel()
	if q := claimAmidJunk(t, 0, 5*time.Hour); q == nil || q.Paid != 100 {
		t.Errorf("after five hours the claim is %s", ledgerTell(q))
	}
}

// claimAmidJunk claims after a thousand questions that hang. More of those follow, as fast as the latest get turns.
func claimAmidJunk(t *testing.T, newer, within time.Duration) *certificate.Question {
	l, flood := heldJunk(t, 2000, newer)
	for range 100 {
		flood()
		l.block()
	}
	id, asked := l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}"), l.now
	for l.ended[id] == nil && l.now.Sub(asked) < within {
		flood()
		l.await(id, min(4*time.Minute, within-l.now.Sub(asked)))
	}
	t.Log("it waited for", l.now.Sub(asked))
	return l.ended[id]
}

// The sites have asked the payer to wait, so seats can read them only in another name.
func TestAPayerHasASitePutOffItsHolder(t *testing.T) {
	l, _ := heldJunk(t, 0, 0)
	l.mind = func(d kernel.Duty) conduct {
		if len(d.Guests) == 0 {
			return conduct{answer: "no-pages"}
		}
		return conduct{answer: `{"hours":53}`}
	}
	if q := l.await(l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}"), 10*time.Minute); q == nil || q.Paid != 100 {
		t.Error("the claim is not paid, though its sites would answer anyone else")
	}
}

// The same junk is no matter to a holder that asks in the name of an application.
func TestAPayerCannotDelayAHolderThatHasASponsor(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 1000, 0)
	for range time.Minute / blockTime {
		flood()
		l.block()
	}
	l.must("claimant", record.AddKey, "", string(must(json.Marshal(record.Key{Public: fuzzHolder, Scopes: record.ScopeAsk}))))
	claim := l.sign("claimant", record.Ask, "real", "{}")
	claim.Signer = record.KeyIDOf(fuzzHolder)
	if refusal := l.offer(claim); refusal != nil {
		t.Fatal(refusal)
	}
	if q := l.await(record.QuestionFor(claim.App, claim.Key), 30*time.Second); q == nil || q.Paid != 100 {
		t.Errorf("after 30 seconds the claim is %s", ledgerTell(q))
	}
}

// The claim is heard at once, but its sites are down then. Its next try is due later, when all the junk has long been.
func TestAPayerDelaysItsHoldersSecondTry(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 1000, time.Second)
	for range time.Minute / blockTime {
		flood()
		l.block()
	}
	usual, tried := l.mind, record.HearingID(0)
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Contract != "real" {
			return usual(d)
		}
		tried = d.Hearing
		l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: record.NoPages}}})
		return conduct{answer: "silent"}
	}
	id := l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}")
	l.pass(5 * time.Minute)
	if l.mind = usual; tried == 0 || l.await(id, 10*time.Minute) == nil {
		t.Error("the claim has no answer ten minutes after its sites came back")
	}
}

// The junk is a second newer than the real policy. The claim waits for room, and for none of the line.
func TestAHolderPassesPoliciesThatAreNewer(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 1000, time.Second)
	for range time.Minute / blockTime {
		flood()
		l.block()
	}
	if q := l.await(l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}"), 5*time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("after five minutes the claim is %s", ledgerTell(q))
	}
}

// The payer has saved up accepted answers on newer junk. As their holder it appeals one each second, and those appeals hang.
func TestAppealsOnNewerPoliciesDoNotPassAHolder(t *testing.T) {
	t.Parallel()
	const junk = 600
	l, _ := heldJunk(t, 1, time.Second)
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "slow", "", "", everyTime+"appeal_window: 24h"))
	var policies []string
	for i := range junk {
		policies = append(policies, fmt.Sprintf(`{"id":"s%d","params":{"threshold":48},"holder":"%x"}`, i, fuzzHolder))
	}
	l.must("payer", record.Create, "slow", "["+strings.Join(policies, ",")+"]")
	hanging, holder := l.mind, record.HolderName(fuzzHolder)
	l.mind = func(kernel.Duty) conduct { return conduct{answer: `{"hours":53}`} }
	var saved []record.QuestionID
	for i := range junk {
		saved = append(saved, l.must(holder, record.Ask, fmt.Sprint("s", i), "{}"))
	}
	l.pass(time.Minute)
	l.mind = hanging
	for i, id := range saved {
		if i == 60 {
			l.must(holder, record.Ask, "real", `{"incident":"real"}`)
		}
		l.must(holder, record.Appeal, id.String(), "")
		l.block()
	}
	if l.paidOn("real") != 100 {
		t.Error("the claim is not paid after nine minutes")
	}
}

// The junk is older, keeps the line full for many times the appeal's patience, and is asked again as soon as it may be.
func TestAnAppealOutlastsALineThatIsAheadOfIt(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 200, 0)
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"appeal_window: 1m\npatience: 2m"))
	l.must("payer", record.Create, "brief", fmt.Sprintf(`[{"id":"new","params":{"threshold":48},"holder":"%x"}]`, fuzzHolder))
	hanging, holder, hours := l.mind, record.HolderName(fuzzHolder), 10
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Contract != "new" {
			return hanging(d)
		}
		return conduct{answer: fmt.Sprintf(`{"hours":%d}`, hours)}
	}
	id := l.must(holder, record.Ask, "new", "{}")
	l.pass(10 * time.Second)
	for range 20 {
		flood()
		l.block()
	}
	hours = 53
	l.must(holder, record.Appeal, id.String(), "")
	filed := l.now
	for l.ended[id] == nil && l.now.Sub(filed) < time.Hour {
		flood()
		l.pass(5 * time.Second)
	}
	if took := l.now.Sub(filed); l.paidOn("new") != 100 || took < 10*time.Minute {
		t.Errorf("after %v the claim is %s", took, ledgerTell(l.ended[id]))
	}
}

// The junk is as old as the real policy, but each has had its question since. The payer asks again as soon as it may.
func TestJunkPassesAHolderOnlyOnce(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 200, 0)
	run := func(d time.Duration) {
		for range d / (5 * time.Second) {
			flood()
			l.pass(5 * time.Second)
		}
	}
	run(time.Hour)
	l.must(record.HolderName(fuzzHolder), record.Ask, "real", "{}")
	if run(5 * time.Minute); l.paidOn("real") != 100 {
		t.Error("the claim is not paid after five minutes")
	}
}

// A payer holds junk policies itself, and asks about sites that hang. That takes little of its holders' time, but fills their line.
func TestAPayerKeepsItsHolderOutByFillingTheHoldersLine(t *testing.T) {
	t.Parallel()
	l, flood := heldJunk(t, 2000, 0)
	claim := l.sign(record.HolderName(fuzzHolder), record.Ask, "real", "{}")
	for block := range 20 * time.Minute / blockTime {
		flood()
		if l.block(); block > 10*time.Minute/blockTime && l.hall.Vet(&claim) == nil {
			id, second := l.must(claim.App, record.Ask, "real", "{}"), l.hall.Vet(&claim)
			if q := l.await(id, ledgerDay); q == nil || q.Paid != 100 || second == nil || l.hall.Vet(&claim) != nil {
				t.Errorf("the claim is %s. Another got %v meanwhile, and gets %v now", ledgerTell(q), second, l.hall.Vet(&claim))
			}
			return
		}
	}
	t.Errorf("for ten minutes, the holder's claim was refused after every block: %v", l.hall.Vet(&claim))
}

// A payer keeps its own line long, with questions on sites that hang. A check has little patience, and would be refused for that.
func TestAPayersOwnQuestionsDoNotBlindItsWatches(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
	l.create("dated", "watched", `{"threshold":48}`, `"watch":{"every":"1m"}`)
	l.mind = func(d kernel.Duty) conduct {
		if d.Asker.Contract == "watched" {
			return conduct{answer: l.page(d)}
		}
		l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: record.Slow}}})
		return conduct{answer: "silent"}
	}
	flood := func(d time.Duration) {
		for range d / blockTime {
			ledgerFlood(l, "over-48", 1)
			l.block()
		}
	}
	flood(5 * time.Minute)
	l.pages["latest"], l.alone = fmt.Sprintf(`{"hours":53,"began":%q}`, ledgerAt(time.Minute)), false
	flood(90 * time.Second)
	if l.alone = true; l.paidOn("watched") == 0 {
		flood(time.Hour)
		t.Errorf("the watch was slow to claim. An hour after the news it has brought %d, and says: %s", l.paidOn("watched"), l.hall.Books().WatchOf(l.hall.Books().Contract("watched")).Trouble)
	}
}

// An insurer watches 300 subjects on sites that hang, and ten on sites that answer. Half of those hang too, at first.
func TestWatchesThatHangDoNotCrowdOutThoseThatWork(t *testing.T) {
	t.Parallel()
	const junk, sound = 300, 10
	l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
	var policies []string
	for i := range junk + sound {
		policies = append(policies, fmt.Sprintf(`{"id":"p%d","params":{"threshold":48},"watch":{"every":"1m","args":{"incident":"%d"}}}`, i, i))
	}
	l.must("payer", record.Create, "dated", "["+strings.Join(policies, ",")+"]")
	page, answering := "nothing", sound/2
	l.mind = func(d kernel.Duty) conduct {
		if must(strconv.Atoi(ledgerIncident(d.Asker))) < answering {
			return conduct{answer: page}
		}
		l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: record.Slow}}})
		return conduct{answer: "silent"}
	}
	l.pass(30 * time.Minute)
	page = fmt.Sprintf(`{"hours":53,"began":%q}`, ledgerAt(time.Minute))
	if l.pass(5 * time.Minute); len(l.final) != answering {
		t.Errorf("five minutes after the news, %d of %d are paid", len(l.final), answering)
	}
	answering = sound
	if l.pass(45 * time.Minute); len(l.final) != sound {
		t.Errorf("45 minutes after their sites came back, %d of %d are paid", len(l.final), sound)
	}
}

// The payer has a question of its own at the head of a policy, which hangs until it has used up its patience, a try at a time. Waiting for
// a turn uses up none, and the payer keeps its own line full.
func TestAPayersOwnLineHoldsUpItsClaimantsDocket(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ order, claimant string }{
		"its appeal, ahead of a holder":            {"acceptance", record.HolderName(fuzzHolder)},
		"its question, in the order of submission": {"submission", "claimant"},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"appeal_window: 10s\npatience: 5m\norder: "+c.order))
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", everyTime+"patience: 24h"))
			l.create("brief", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
			l.create("patient", "junk", `{"threshold":48}`)
			l.mind = func(d kernel.Duty) conduct {
				trouble := record.Slow
				if d.Appeal || ledgerIncident(d.Asker) == "submission" {
					trouble = record.NoPages
				} else if d.Asker.Contract == "real" {
					return conduct{answer: `{"hours":53}`}
				}
				l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: trouble}}})
				return conduct{answer: "silent"}
			}
			decoy := l.must("payer", record.Ask, "real", fmt.Sprintf(`{"incident":%q}`, c.order))
			l.pass(5 * time.Second)
			l.offer(l.sign("payer", record.Appeal, decoy.String(), ""))
			id := l.must(c.claimant, record.Ask, "real", `{"incident":"storm"}`)
			for i := time.Duration(0); l.ended[id] == nil && i < time.Hour; i += blockTime {
				ledgerFlood(l, "junk", 2)
				l.block()
			}
			if q := l.ended[id]; q == nil || q.Paid != 100 {
				t.Errorf("after an hour the claim is %s", ledgerTell(q))
			}
		})
	}
}

// ledgerStock has one application ask 300 questions that are accepted, and another appeal them all, which is more than its
// allowance. Appeals hang, except on the policy "real". Before they are filed, meanwhile is called.
func ledgerStock(t *testing.T, asker, appellant string, meanwhile func(*stage)) *stage {
	l := newLedgerHall(t, 4, func(cfg *hall.Config) {
		cfg.Steering.MostLive, cfg.Applications = 5, []record.Application{{Name: "broker", Allowance: 100}}
	})
	l.hall.Books().Accounts[appellant].Allowance = 2
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"appeal_window: 10s\npatience: 5m"))
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", everyTime+"appeal_window: 1h\npatience: 1m"))
	l.create("brief", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
	l.create("patient", "junk", `{"threshold":48}`)
	l.mind = func(d kernel.Duty) conduct {
		if d.Appeal && d.Asker.Contract == "junk" {
			return conduct{answer: "silent"}
		}
		return conduct{answer: `{"hours":53}`}
	}
	var appeals []record.Request
	for i := range 300 {
		id := l.must(asker, record.Ask, "junk", fmt.Sprintf(`{"incident":"j%d"}`, i))
		appeals = append(appeals, l.sign(appellant, record.Appeal, id.String(), ""))
	}
	l.pass(time.Minute)
	meanwhile(l)
	l.say(0, 0, record.Records{Requests: appeals})
	l.pass(2 * time.Second)
	if n := l.hall.Books().Accounts[appellant].Appealing[asker]; n != len(appeals) {
		t.Fatalf("%d appeals are undecided", n)
	}
	return l
}

func TestAppealsInAnyNumberDoNotFillTheLineOfWhoeverAsked(t *testing.T) {
	t.Parallel()
	for asker, appellant := range map[string]string{"claimant": "payer", "payer": "claimant"} {
		t.Run(appellant, func(t *testing.T) {
			l := ledgerStock(t, asker, appellant, func(*stage) {})
			id := l.must(asker, record.Ask, "real", `{"incident":"storm"}`)
			if q := l.await(id, 30*time.Second); q == nil || q.Paid != 100 {
				t.Errorf("after half a minute the %s's new question is %s", asker, ledgerTell(q))
			}
		})
	}
}

// The payer has appealed all of the claimant's stock. Those appeals have a line apart, so others do not wait behind them.
func TestAppealsOfOneApplicationsClaimsDoNotHoldUpOtherAppeals(t *testing.T) {
	t.Parallel()
	l := ledgerStock(t, "claimant", "payer", func(*stage) {})
	id := l.must("payer", record.Ask, "real", `{"incident":"storm"}`)
	l.pass(3 * time.Second)
	l.must("payer", record.Appeal, id.String(), "")
	if q := l.await(id, 30*time.Second); q == nil || q.Paid != 100 {
		t.Errorf("after half a minute the question is %s", ledgerTell(q))
	}
}

// The payer has appealed a stock of an accomplice's questions, and then more of another's claims than its allowance.
func TestAppealsOfAnAccomplicesQuestionsDoNotHoldUpThoseOfAnothersClaims(t *testing.T) {
	t.Parallel()
	l := ledgerStock(t, "claimant", "payer", func(l *stage) {
		l.must("payer", record.Create, "brief", `[{"id":"brokered","askers":["broker"],"params":{"threshold":48}}]`)
	})
	var ids []record.QuestionID
	for i := range 5 {
		ids = append(ids, l.must("broker", record.Ask, "brokered", fmt.Sprintf(`{"incident":"storm%d"}`, i)))
	}
	l.pass(3 * time.Second)
	for _, id := range ids {
		l.must("payer", record.Appeal, id.String(), "")
	}
	if q := l.await(ids[len(ids)-1], time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("after a minute the last claim is %s", ledgerTell(q))
	}
}

// Three appeals wait for pages. Within the allowance they stand at the front of their asker's line. Past it they are
// at the rear, and in a line apart if the appellant is another application.
func TestAppealsStandAtTheFrontOnlyWithinTheAllowance(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		asker     string
		allowance int
		want      kernel.Line
	}{
		{"payer", 3, kernel.Line{Payer: "payer", Rank: kernel.Front}},
		{"payer", 2, kernel.Line{Payer: "payer"}},
		{"claimant", 3, kernel.Line{Payer: "claimant", Rank: kernel.Front}},
		{"claimant", 2, kernel.Line{Payer: "payer/claimant/appeals"}},
	} {
		l := newLedgerHall(t, 4)
		l.hall.Books().Accounts["payer"].Allowance = c.allowance
		l.must("payer", record.Publish, "", fmt.Sprintf(template, "slow", "", "", everyTime+"appeal_window: 1h"))
		l.create("slow", "p", `{"threshold":48}`)
		l.mind = func(d kernel.Duty) conduct {
			if d.Appeal {
				return conduct{answer: "no-pages"}
			}
			return conduct{answer: `{"hours":53}`}
		}
		var appeals []record.Request
		for i := range 3 {
			id := l.must(c.asker, record.Ask, "p", fmt.Sprintf(`{"incident":"storm%d"}`, i))
			appeals = append(appeals, l.sign("payer", record.Appeal, id.String(), ""))
		}
		l.pass(10 * time.Second)
		l.say(0, 0, record.Records{Requests: appeals})
		for i := 0; i < 100 && l.hall.Census().Parked < len(appeals); i++ {
			l.block()
		}
		if got := l.hall.Lines(); !slices.Equal(got, []kernel.Line{c.want}) {
			t.Errorf("with an allowance of %d, appeals of the %s's questions wait in %+v, want %+v", c.allowance, c.asker, got, c.want)
		}
	}
}

// claimBehindAParkedAppeal has the payer appeal a question of its own, behind a stock of other appeals. Only then does a claim come.
func claimBehindAParkedAppeal(t *testing.T, claimant string) {
	var decoy record.QuestionID
	l := ledgerStock(t, "payer", "payer", func(l *stage) {
		decoy = l.must("payer", record.Ask, "real", `{"incident":"decoy"}`)
		l.pass(3 * time.Second)
	})
	l.must("payer", record.Appeal, decoy.String(), "")
	l.pass(2 * time.Second)
	id := l.must(claimant, record.Ask, "real", `{"incident":"storm"}`)
	if q := l.await(id, 2*time.Minute); q == nil || q.Paid != 100 {
		t.Errorf("after two minutes the claim is %s", ledgerTell(q))
	}
}

func TestAParkedAppealGoesToTheFrontWhenAClaimComesBehindIt(t *testing.T) {
	t.Parallel()
	claimBehindAParkedAppeal(t, "claimant")
}

func TestAPayersAppealsHoldUpAHolderThatHasNoSponsor(t *testing.T) {
	t.Parallel()
	claimBehindAParkedAppeal(t, record.HolderName(fuzzHolder))
}

// The payer appeals a question of its own on each of 300 newer policies, and has a holder of its own claim behind each. Those appeals hang.
func TestAPayersOwnHoldersBringNoJunkAheadOfARealClaim(t *testing.T) {
	t.Parallel()
	for name, claimant := range map[string]string{"a holder's": record.HolderName(fuzzHolder), "an application's": "claimant"} {
		t.Run(name, func(t *testing.T) {
			const junk = 300
			l, holder := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 }), record.HolderName(fuzzHolder)
			l.hall.Books().Accounts["payer"].Allowance = 2
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "slow", "", "", everyTime+"appeal_window: 1h\npatience: 1m"))
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"appeal_window: 10s"))
			l.create("brief", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
			l.pass(time.Second)
			l.mind = func(d kernel.Duty) conduct {
				if d.Appeal && d.Asker.Contract != "real" {
					return conduct{answer: "silent"}
				}
				return conduct{answer: `{"hours":53}`}
			}
			var appeals []record.Request
			for i := range junk {
				policy := fmt.Sprint("j", i)
				l.create("slow", policy, `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
				appeals = append(appeals, l.sign("payer", record.Appeal, l.must("payer", record.Ask, policy, "{}").String(), ""))
			}
			l.pass(time.Minute)
			for i := range junk {
				l.must(holder, record.Ask, fmt.Sprint("j", i), "{}")
			}
			l.pass(time.Minute)
			decoy := l.must("payer", record.Ask, "real", `{"incident":"decoy"}`)
			l.pass(3 * time.Second)
			l.say(0, 0, record.Records{Requests: appeals})
			l.pass(2 * time.Second)
			l.must("payer", record.Appeal, decoy.String(), "")
			l.pass(2 * time.Second)
			if !slices.Contains(l.hall.Lines(), kernel.Line{Payer: "payer", Rank: kernel.Middle}) {
				t.Fatalf("the junk waits in %+v", l.hall.Lines())
			}
			if q := l.await(l.must(claimant, record.Ask, "real", `{"incident":"storm"}`), 2*time.Minute); q == nil || q.Paid != 100 {
				t.Errorf("after two minutes the claim is %s", ledgerTell(q))
			}
		})
	}
}

// A side that is losing a market has a question at its head, which hangs, and keeps its own line full.
func TestAClaimantsOwnLineHoldsUpAMarket(t *testing.T) {
	t.Parallel()
	for name, other := range map[string]string{"the owner": "payer", "the holder": record.HolderName(fuzzHolder)} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "market", "", "", "pays: once\nappeal_window: 10s\npatience: 5m"))
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", everyTime+"patience: 24h"))
			l.create("market", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
			l.create("patient", "junk", `{"threshold":48}`)
			l.mind = func(d kernel.Duty) conduct {
				trouble := record.Slow
				if ledgerIncident(d.Asker) == "decoy" {
					trouble = record.NoPages
				} else if d.Asker.Contract == "real" {
					return conduct{answer: `{"hours":53}`}
				}
				l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: trouble}}})
				return conduct{answer: "silent"}
			}
			l.ask("real", "decoy")
			id := l.must(other, record.Ask, "real", `{"incident":"storm"}`)
			for i := time.Duration(0); l.ended[id] == nil && i < time.Hour; i += blockTime {
				for j := range 2 {
					if r := l.sign("claimant", record.Ask, "junk", fmt.Sprintf(`{"incident":"j%d-%d"}`, i, j)); l.hall.Vet(&r) == nil {
						l.request(r)
					}
				}
				l.block()
			}
			if q := l.ended[id]; q == nil || q.Paid != 100 {
				t.Errorf("after an hour the question is %s", ledgerTell(q))
			}
		})
	}
}

// A question that is the payer's own doing hangs ahead of the holder's, and the payer fills the line in which it waits.
func TestAPayersOwnLineHoldsUpAHolderThatHasNoSponsor(t *testing.T) {
	t.Parallel()
	for name, terms := range map[string]string{"its question": everyTime + "order: submission", "its watch's claim": "pays: once"} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "market", "", "", terms+"\nappeal_window: 10s\npatience: 5m"))
			l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", "pays: once\npatience: 24h"))
			l.create("market", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
			l.create("patient", "junk", `{"threshold":48}`)
			l.mind = func(d kernel.Duty) conduct {
				trouble := record.Slow
				if d.Asker.Limits.Check || ledgerIncident(d.Asker) == "storm" {
					return conduct{answer: `{"hours":53}`}
				} else if ledgerIncident(d.Asker) == "decoy" {
					trouble = record.NoPages
				}
				l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: trouble}}})
				return conduct{answer: "silent"}
			}
			junk := func(key string) record.Request { return l.sign("payer", record.Ask, "junk", `{"incident":"`+key+`"}`) }
			if terms == "pays: once" {
				l.must("payer", record.Watch, "real", `{"every":"5s","args":{"incident":"decoy"}}`)
				l.pass(20 * time.Second)
				junk = func(key string) record.Request {
					return l.sign("payer", record.Create, "patient", `[{"id":"`+key+`","params":{"threshold":48},"watch":{"every":"1m","args":{"incident":"`+key+`"}}}]`)
				}
			} else {
				l.must("payer", record.Ask, "real", `{"incident":"decoy"}`)
			}
			id := l.must(record.HolderName(fuzzHolder), record.Ask, "real", `{"incident":"storm"}`)
			for i := time.Duration(0); l.ended[id] == nil && i < time.Hour; i += blockTime {
				if r := junk(fmt.Sprint("j", i.Milliseconds())); i < 10*time.Minute && l.hall.Vet(&r) == nil {
					l.request(r)
				}
				l.block()
			}
			if q := l.ended[id]; q == nil || q.Paid != 100 {
				t.Errorf("after an hour the holder's claim is %s", ledgerTell(q))
			}
		})
	}
}

// The payer offers ten questions ahead of the claim, which hang. For a holder they would come forward one at a time.
func TestAPayerPutsOnlyOneQuestionAheadOfAHolder(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"order: submission\nappeal_window: 10s\npatience: 5m"))
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", everyTime+"patience: 24h"))
	l.create("brief", "real", `{"threshold":48}`, fmt.Sprintf(`"holder":"%x"`, fuzzHolder))
	l.create("patient", "junk", `{"threshold":48}`)
	l.mind = func(d kernel.Duty) conduct {
		trouble := record.Slow
		if ledgerIncident(d.Asker) == "storm" {
			return conduct{answer: `{"hours":53}`}
		} else if d.Asker.Contract == "real" {
			trouble = record.NoPages
		}
		l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: trouble}}})
		return conduct{answer: "silent"}
	}
	ledgerFlood(l, "real", 10)
	id := l.must(record.HolderName(fuzzHolder), record.Ask, "real", `{"incident":"storm"}`)
	for i := time.Duration(0); l.ended[id] == nil && i < time.Hour; i += blockTime {
		ledgerFlood(l, "junk", 2)
		l.block()
	}
	if q := l.ended[id]; q == nil || q.Paid != 100 {
		t.Errorf("after an hour the claim is %s", ledgerTell(q))
	}
}

// The payer fills its line first, and the questions that it then asks are parked there before the claim comes. Some share a hearing with junk.
func TestAParkedQuestionComesForwardWhenAClaimComesBehindIt(t *testing.T) {
	t.Parallel()
	for _, claimant := range []string{record.HolderName(fuzzHolder), "claimant"} {
		l := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 5 })
		l.must("payer", record.Publish, "", fmt.Sprintf(template, "brief", "", "", everyTime+"order: submission\nappeal_window: 10s\npatience: 5m"))
		l.must("payer", record.Publish, "", fmt.Sprintf(template, "patient", "", "", everyTime+"patience: 24h"))
		holder, position := []string(nil), uint64(4)
		if claimant != "claimant" { // Then only the first of the payer's three is taken.
			holder, position = []string{fmt.Sprintf(`"holder":"%x"`, fuzzHolder)}, 2
		}
		l.create("brief", "real", `{"threshold":48}`, holder...)
		l.create("patient", "junk", `{"threshold":48}`)
		l.mind = func(d kernel.Duty) conduct {
			if d.Asker.Contract != "junk" {
				return conduct{answer: `{"hours":53}`}
			}
			l.say(0, d.To, record.Records{Excuses: []record.Excuse{{Hearing: d.Hearing, Trouble: record.Slow}}})
			return conduct{answer: "silent"}
		}
		ledgerFlood(l, "junk", 300)
		l.create("brief", "other", `{"threshold":48}`)
		l.say(0, 0, record.Records{Requests: []record.Request{
			l.sign("payer", record.Ask, "other", `{"incident":"decoy"}`), l.sign("payer", record.Ask, "real", `{"incident":"decoy"}`),
			l.sign("payer", record.Ask, "real", `{"incident":"decoy"}`), l.sign("payer", record.Ask, "real", `{"incident":"second"}`),
		}})
		l.pass(5 * time.Second)
		if q := l.await(l.must(claimant, record.Ask, "real", `{"incident":"storm"}`), 10*time.Minute); q == nil || q.Paid != 100 || q.Position != position {
			t.Errorf("after ten minutes the claim is %s", ledgerTell(q))
		}
	}
}

// A site may hold off a payer, by the payer's own doing. The payer has asked the claim's question just before it.
func TestSeatsLearnOfAnotherNameToFetchIn(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "shared", "", "", everyTime+"max_age: 1m"))
	l.create("shared", "p", `{"threshold":48}`)
	l.mind = func(d kernel.Duty) conduct {
		if !slices.Contains(d.Guests, "claimant") {
			return conduct{answer: "no-pages"}
		}
		return conduct{answer: `{"hours":53}`}
	}
	l.must("payer", record.Ask, "p", `{"incident":"storm"}`)
	if q := l.await(l.ask("p", "storm"), time.Minute); q == nil || q.Paid != 100 || q.Rounds[0].Hearing.Called.Height >= q.Asked.Height {
		t.Errorf("the claim is %s", ledgerTell(q))
	}
}

// The seats stand in the payer's own line at a site, and are still there when a claim joins the payer's hearing.
func TestSeatsThatAreAtWorkLearnOfAGuest(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 4)
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "shared", "", "", everyTime+"max_age: 1m"))
	l.create("shared", "p", `{"threshold":48}`)
	l.mind = func(d kernel.Duty) conduct {
		if !slices.Contains(d.Guests, "claimant") {
			return conduct{answer: "silent"}
		}
		return conduct{answer: `{"hours":53}`}
	}
	l.must("payer", record.Ask, "p", `{"incident":"storm"}`)
	l.run(2 * time.Second)
	if q := l.await(l.ask("p", "storm"), 15*time.Second); q == nil || q.Paid != 100 || q.Rounds[0].Hearing.Called.Height >= q.Asked.Height {
		t.Errorf("the claim is %s", ledgerTell(q))
	}
}
