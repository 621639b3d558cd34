package accounts_test

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

// report has some validators, who have all had seats, say how much each has spent for an application so far.
func (s *stage) report(app string, total uint64, validators ...record.Validator) {
	s.books.Hire(app, app, validators)
	for _, v := range validators {
		spent := record.Records{Spent: []record.Spent{{App: app, Tokens: record.Tokens{Input: total}}}}
		s.books.Take(record.Verified{Batch: &record.Batch{From: v, Records: spent}}, s)
	}
	s.pass(time.Second)
}

func (s *stage) setCap(body string) {
	s.t.Helper()
	s.want(taken, s.request("insurer", record.SetCap, "", body))
}

func TestACapStopsOnlyTheApplicationsOwnNewQuestions(t *testing.T) {
	s := newStage(t)
	holder := record.HolderName(publicOf("holder"))
	s.create("p", `"askers":["claimant"],"holder":"`+hex.EncodeToString(publicOf("holder"))+`"`)
	s.setCap(`{"daily":5000}`)
	first := s.request("insurer", record.Ask, "p", "{}")
	id := s.want(taken, first).Question.String()
	s.report("insurer", 1000, 0, 1, 2, 3, 4)

	refusal := s.want(accounts.Capped, s.request("insurer", record.Ask, "p", "{}")).Refusal
	if lifts := time.UnixMilli(s.now.Unix).Add(refusal.RetryAfter); !lifts.Equal(dawn.Add(day)) {
		t.Errorf("it is told to retry at %v", lifts)
	}
	s.want(accounts.Capped, s.request("insurer", record.AskAll, "p", "{}"))
	s.want(taken, first)
	s.want(taken, s.requestBy(holder, "holder", record.Ask, "p", "{}"))
	s.want(taken, s.request("claimant", record.Ask, "p", "{}"))
	s.want(taken, s.requestBy(holder, "holder", record.Appeal, id, ""))
	s.want(taken, s.request("insurer", record.Appeal, id, ""))
	for _, ask := range s.drain() {
		s.books.Ended(ask)
	}

	s.pass(day)
	s.books.Ended(s.ask("p"))
	s.setCap(`{"monthly":5000}`)
	s.want(accounts.Capped, s.request("insurer", record.Ask, "p", "{}"))
	s.setCap(`{}`)
	s.ask("p")
	s.want(accounts.Invalid, s.request("insurer", record.SetCap, "", `{"weekly":1}`))
	s.want(accounts.Forbidden, s.requestBy(holder, "holder", record.SetCap, "", `{"daily":1}`))
}

func TestABurstCannotOutrunACap(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.setCap(`{"daily":100000}`)
	var burst []record.Request
	for range 100 {
		burst = append(burst, s.request("insurer", record.Ask, "p", "{}"))
	}
	replies := s.carry(0, burst...)
	if opened := len(s.drain()); opened != 4 || codeOf(replies[99].Refusal) != accounts.Full {
		t.Errorf("%d were opened, and the last got %v", opened, replies[99].Refusal)
	}
}

func TestAttackRunningUpAnothersBill(t *testing.T) {
	s := newStage(t)
	s.create("p", "")
	s.setCap(`{"daily":1000000}`)
	s.report("insurer", 100_000, 2, 3, 4, 5, 6)
	s.report("insurer", 1<<40, 0, 1)
	if spent := s.books.Spending("insurer").Today.Input; spent != 732_000 {
		t.Errorf("seven seats of 100,000, two of them liars', came to %d", spent)
	}
	s.ask("p")
}

func TestWatchesGoOnAtTheCapUnlessTheirOwnerSaysNot(t *testing.T) {
	s := watchedStage(t)
	s.setCap(`{"monthly":1}`)
	s.report("insurer", 1000, 0)
	s.wantClaims("low", 3, steady(53))

	s.setCap(`{"monthly":1,"pause_watches":true}`)
	checks, _ := s.watchFor(3, steady(80))
	if trouble := s.books.WatchOf(s.books.Contract("high")).Trouble; checks > 0 || !strings.Contains(trouble, "cap") {
		t.Errorf("there were %d checks, and the trouble is %q", checks, trouble)
	}
	s.setCap(`{}`)
	s.wantClaims("high", 3, steady(80))
}
