package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func budgetOf(seats int) func(*hall.Config) {
	return func(cfg *hall.Config) { cfg.Steering.MostSeats = seats }
}

func TestAThirdKeepsTheBudgetWithinWhatTheHonestState(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		paces []uint32
		want  int
	}{
		"all are honest":       {[]uint32{900, 900, 1000, 1100, 1200, 1300, 1400}, 550},
		"two understate":       {[]uint32{1, 1, 1000, 1100, 1200, 1300, 1400}, 550},
		"two overstate":        {[]uint32{1e9, 1e9, 1000, 1100, 1200, 1300, 1400}, 650},
		"two speak first":      {[]uint32{1, 1, 1000}, 5000},
		"all pass the ceiling": {[]uint32{1e6, 1e6, 1e6, 1e6, 1e6, 1e6, 1e6}, 5000},
	} {
		s := newLedgerHall(t, 7, budgetOf(5000))
		for v, pace := range c.paces {
			s.say(0, record.Validator(v), record.Records{Health: []record.Health{{Pace: pace}}})
		}
		if s.run(time.Minute); s.hall.Pulse().Budget != c.want {
			t.Errorf("%s: the budget is %d, want %d", name, s.hall.Pulse().Budget, c.want)
		}
	}
}

// A third never answer, so each hearing calls again and again, and all that takes many times the patience.
func TestSeatsKeepToTheBudgetAndTheWaitUsesNoPatience(t *testing.T) {
	t.Parallel()
	const validators, budget, asked, patience = 16, 4, 40, 20 * time.Second
	s := newLedgerHall(t, validators, budgetOf(budget), func(cfg *hall.Config) { cfg.Patience = patience })
	s.alone = false
	for v := range validators / 3 {
		s.conduct[v].answer = "silent"
	}
	ledgerFlood(s, "over-48", asked)
	began, called := s.hall.Now().Clock, 0
	for i := 0; i < 1000 && len(s.ended) < asked; i++ {
		for _, duty := range s.block().Duties {
			if duty.Kind == kernel.Sit {
				called++
			}
		}
		if seconds := (s.hall.Now().Clock - began).Seconds(); float64(called) > budget*(seconds+1)+validators {
			t.Fatalf("%d seats were called in %v s", called, seconds)
		}
	}
	if took := s.hall.Now().Clock - began; len(s.final) < asked || took < 3*patience {
		t.Errorf("%d of %d are final after %v", len(s.final), asked, took)
	}
}

func TestApplicationsShareTheBudgetEqually(t *testing.T) {
	t.Parallel()
	s := newLedgerHall(t, 4, budgetOf(20))
	ledgerOwnPolicy(s, "")
	ledgerFlood(s, "over-48", 2000)
	s.pass(5 * time.Second)
	for i := range 200 {
		s.request(s.sign("claimant", record.Ask, "own", fmt.Sprintf(`{"incident":"own-%d"}`, i)))
	}
	s.pass(15 * time.Second)
	s.final = nil
	s.pass(time.Minute)
	ended := map[string]int{}
	for _, q := range s.final {
		ended[q.Submission.App]++
	}
	if min(ended["payer"], ended["claimant"]) < 145 {
		t.Errorf("a minute pays for 300 questions, and these ended: %v", ended)
	}
}

func TestTheDoorRefusesOnlyTheApplicationThatWouldWaitTooLongForCredit(t *testing.T) {
	t.Parallel()
	s := newLedgerHall(t, 4, budgetOf(20), func(cfg *hall.Config) { cfg.Patience = 50 * time.Second })
	ledgerOwnPolicy(s, "")
	ask := func(app, policy string) *accounts.Refusal { return s.offer(s.sign(app, record.Ask, policy, "{}")) }
	ledgerFlood(s, "over-48", 100)
	s.pass(2 * time.Second)
	if refusal := ask("payer", "over-48"); refusal == nil || refusal.Code != accounts.Full {
		t.Errorf("behind 17 s of its own questions, an application gets %v", refusal)
	}
	if refusal := ask("claimant", "own"); refusal != nil {
		t.Errorf("another gets %v", refusal)
	}
	s.pass(10 * time.Second)
	if s.hall.Vet(new(s.sign("payer", record.Ask, "over-48", "{}"))) == nil {
		t.Error("behind 7 s of them, a node would carry another to the log")
	}
	if refusal := ask("payer", "over-48"); refusal != nil {
		t.Errorf("one that was on its way gets %v", refusal)
	}
}

func TestTheDoorRefusesAShareOfQuestionsOnlyWhileStepsAreLongAndFull(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		block       time.Duration
		asked       int // in each
		least, most int // refused, of 200
	}{
		"quick and full": {blockTime, 300, 0, 0},
		"long and light": {2500 * time.Millisecond, 20, 0, 0},
		"long and full":  {2500 * time.Millisecond, 300, 25, 75},
	} {
		s := newLedgerHall(t, 4, func(cfg *hall.Config) { cfg.Steering.MostLive = 1000 })
		ledgerOwnPolicy(s, "")
		for block := range 40 {
			for i := range c.asked {
				s.request(s.sign("payer", record.Ask, "over-48", fmt.Sprintf(`{"incident":"i-%d-%d"}`, block, i)))
			}
			s.now = s.now.Add(c.block - blockTime)
			s.block()
		}
		refused := map[string]int{}
		for range 200 {
			for app, policy := range map[string]string{"payer": "over-48", "claimant": "own"} {
				if s.hall.Vet(new(s.sign(app, record.Ask, policy, "{}"))) != nil {
					refused[app]++
				}
			}
		}
		if refused["payer"] < c.least || refused["payer"] > c.most || refused["claimant"] > 0 {
			t.Errorf("%s: at a step of %v, these are refused of 200: %v", name, s.hall.Pulse().Step, refused)
		}
	}
}

// Each round of 600 hearings takes three seconds.
func TestABacklogDrainsAsFastAsThereIsRoomAndCredit(t *testing.T) {
	t.Parallel()
	s := newLedgerHall(t, 4)
	s.unverified = true
	ledgerFlood(s, "over-48", 3000)
	if s.pass(25 * time.Second); len(s.final) < 3000 {
		t.Errorf("%d of 3000 are final", len(s.final))
	}
}

// Three of seven apply each block half a minute late, for three times the patience.
func TestValidatorsThatAreOnlySlowAreNotOffline(t *testing.T) {
	t.Parallel()
	const patience, slow, lag = 20 * time.Second, 3, 60
	s := newLedgerHall(t, 7, func(cfg *hall.Config) { cfg.Patience = patience })
	since := s.hall.Now().Height
	s.tamper = func(block *hall.Block) {
		for _, batch := range block.Batches {
			if batch.From < slow {
				batch.Height = max(since+(batch.Height-since)/4, max(batch.Height, lag)-lag)
			}
		}
	}
	for v := range slow {
		s.conduct[v].answer = "silent"
	}
	id := s.must("payer", record.Ask, "over-48", "{}")
	if q := s.await(id, 3*patience); q != nil {
		t.Fatalf("it ended: %s", q.Reason)
	}
	if trouble := s.hall.Validators()[0].Trouble().String(); !strings.Contains(trouble, "slow") {
		t.Errorf("the trouble is that %s", trouble)
	}
	s.tamper = nil
	s.allBehave(conduct{})
	if s.await(id, patience); len(s.final) != 1 {
		t.Error("it has no answer, though all have caught up")
	}
}
