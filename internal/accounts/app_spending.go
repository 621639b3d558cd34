package accounts

import (
	"fmt"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// settledAtOnce is how many accounts a block settles. Each takes a sort of all the validators' reports.
const settledAtOnce = 64

// A budget is what an application has spent on models, and what it lets itself spend.
type budget struct {
	Meter spending.Meter
	Cap   record.Cap
}

// Spending is a budget as its application sees it.
type Spending struct {
	spending.Totals
	Cap record.Cap
	// Until is when a cap that has been reached lifts by itself, in Unix milliseconds; 0 if none has been.
	Until int64
}

// Spending returns what an enrolled application has spent.
func (b *Books) Spending(app string) Spending {
	a := b.Accounts[app]
	if a == nil {
		return Spending{}
	}
	return Spending{Totals: a.Meter.On(b.today()), Cap: a.Cap, Until: b.cappedUntil(a, 0)}
}

// SpentBy returns all that a validator says it has spent, for every application. Only it knows if that is true.
func (b *Books) SpentBy(v record.Validator) record.Tokens { return b.Reported[v] }

func (b *Books) today() spending.Day { return spending.DayOf(b.Now.Unix) }

// meterOf returns an account's meter, ready to be changed today.
func (b *Books) meterOf(a *account) *spending.Meter {
	if b.today() > a.Meter.Day {
		a.Meter.Settle(b.isMember, b.liars())
		if end := a.Meter.Day.MonthEnd(); end <= b.Now.Unix && len(a.Meter.Readings) > 0 {
			b.put(sharesKey(a.Name, end), a.Meter.Shares(b.isMember, b.liars()))
		}
		a.Meter.Turn(b.today())
	}
	return &a.Meter
}

// liars returns the most validators that may be faulty.
func (b *Books) liars() int { return (b.validators - 1) / 3 }

// Hire notes that validators have been called to work for an application, or else
// for a holder or a watch on an owner's contract. It returns which of the two pays.
func (b *Books) Hire(app, owner string, called []record.Validator) (payer string) {
	a := b.payerOf(&Ask{Submission: record.Submission{App: app}, Owner: owner})
	b.meterOf(a).Call(called)
	return a.Name
}

// readMeters takes a validator's reports of what it has spent.
func (b *Books) readMeters(batch *record.Batch) {
	for _, report := range batch.Spent {
		a := b.Accounts[report.App]
		if a == nil || report.Since > b.Now.Clock { // A total from the future would shut out all later ones.
			continue
		}
		more := b.meterOf(a).Read(batch.From, report)
		if more.Sum() == 0 {
			continue
		}
		b.Reported[batch.From] = b.Reported[batch.From].Plus(more).AtMost(mostReported)
		work := b.Timesheet.Of(batch.From)
		work.Reported = work.Reported.Plus(more).AtMost(mostReported)
		b.unsettle(a)
	}
}

// unsettle has an account's totals worked out afresh, in one of the next blocks.
func (b *Books) unsettle(a *account) {
	if !a.Unsettled {
		a.Unsettled, b.Unsettled = true, append(b.Unsettled, a.Name)
	}
}

// mostReported keeps a liar's total within what JSON can show exactly.
var mostReported = record.Tokens{Input: maxCap, Output: maxCap}

func (b *Books) settleAccounts() {
	n := min(len(b.Unsettled), settledAtOnce)
	for _, app := range b.Unsettled[:n] {
		a := b.Accounts[app]
		a.Meter.Settle(b.isMember, b.liars())
		b.settleBulk(&a.share)
		b.settleBulk(&a.Holders)
		a.Unsettled = false
	}
	b.Unsettled = b.Unsettled[n:]
	if len(b.Unsettled) == 0 {
		b.Unsettled = nil // as it is after a restore
	}
}

// cappedUntil returns when an application's caps lift, if it would be at one after spending some more.
func (b *Books) cappedUntil(a *account, more uint64) int64 {
	switch spent := a.Meter.On(b.today()); {
	case a.Cap.Monthly > 0 && spent.Month.Sum()+more >= a.Cap.Monthly:
		return b.today().MonthEnd()
	case a.Cap.Daily > 0 && spent.Today.Sum()+more >= a.Cap.Daily:
		return b.today().End()
	}
	return 0
}

// withinCap refuses new work that an application asks for itself. Tokens are reported seconds after
// they are spent, so the questions that it has open count too, or one burst could pass any cap.
//
// A cap is never held against an appeal, a holder, a watch's claim, or what has been acknowledged.
func (b *Books) withinCap(a *account) *Refusal {
	if a.Cap.Daily == 0 && a.Cap.Monthly == 0 {
		return nil
	}
	if refusal := b.atCap(a); refusal != nil {
		return refusal
	}
	if open := a.Open + a.Watching.Open; b.cappedUntil(a, a.Meter.Expected(uint64(open))) != 0 {
		return refusal(Full, "application", "its %d open questions may use up its spending cap; retry when some have ended", open)
	}
	return nil
}

func (b *Books) atCap(a *account) *Refusal {
	until := b.cappedUntil(a, 0)
	if until == 0 {
		return nil
	}
	return &Refusal{
		Code: Capped, Field: "application", RetryAfter: time.Duration(until-b.Now.Unix) * time.Millisecond,
		Detail: fmt.Sprintf("it has spent the tokens that its cap allows; raise the cap, or wait until %s", timeText(until)),
	}
}

// maxCap is the largest whole number that every JSON parser reads exactly.
const maxCap = 1<<53 - 1

func (b *Books) considerCap(v *requestState) (Action, *Refusal) {
	if refusal := b.mayBuild(v.account); refusal != nil {
		return nil, refusal
	}
	var wanted record.Cap
	if err := strictjson.Unmarshal(v.Body, &wanted); err != nil || max(wanted.Daily, wanted.Monthly) > maxCap {
		return Refuse(Invalid, "body", `send whole numbers of tokens, like {"daily": 5000000}, or {} for no cap`)
	}
	return func() { v.account.Cap = wanted }, nil
}
