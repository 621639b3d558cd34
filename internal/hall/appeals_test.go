package hall_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// priceReached is the recipe "A price at any moment" of docs/RECIPES.md, with a plain source.
const priceReached = `
name: price
params: {end: time, target: number}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: What was the highest price?
answer: {highest: number}
equivalence: {highest: {within: 0.1%}}
too_early_if: answer.highest < params.target && asked <= params.end + minutes(1)
max_age: 0s
award: "answer.highest >= params.target ? 100 : 0"
pays: once
audit: all
`

// "An appeal is as of the appeal, so a correction counts." Nobody lies. A mistaken report is accepted, the sources
// correct it, and the payer appeals twice. Every seat reads the correction and reveals it, and is counted for the payout.
func TestEverySeatReadsTheCorrectionAndTheOldAnswerIsPaid(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ name, contract, end, first, corrected string }{
		{"control, asked after the end", "price", afterFounding(-time.Hour), `{"highest": 3100}`, `{"highest": 2500}`},
		{"too_early_if", "price", afterFounding(240 * time.Hour), `{"highest": 3100}`, `{"highest": 2500}`},
		{"control, a plain number", "over-48", afterFounding(0), `{"hours": 53}`, `{"hours": 31}`},
		{"corrected to a bound", "over-48", afterFounding(0), `{"hours": 53}`, `{"hours": {"under": 50}}`},
		{"one of two sites has corrected", "over-48", afterFounding(0), `{"hours": 53}`, `{"inconclusive": "sources_conflict"}`},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newCrowd(t, 100)
			c.insure("price", priceReached, fmt.Sprintf(`{"end": %q, "target": 3000}`, test.end))
			c.agreeOn(test.first)
			id := c.ask(test.contract, "x")
			c.answer(id)
			c.agreeOn(test.corrected)
			for range 2 {
				c.appeal(id, certificate.Payer)
				c.answer(id)
			}
			if q := c.end(id); q.Paid > 0 {
				last := q.Rounds[len(q.Rounds)-1]
				t.Errorf("all %d seats that answered the last appeal said %s, and it is %s", last.Count.Agreed.Len(), test.corrected, tellOf(q))
			}
		})
	}
}

const staysOpen = `
name: closes
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: How long was it closed?
answer: {hours: number}
equivalence: {hours: {within: 2}}
award: 'answer.hours > params.threshold ? 100 : 0'
pays: once
`

// firstWordCloses closes on its first conclusive outcome, as examples/event_market.yaml does.
const firstWordCloses = staysOpen + `state: {resolved: {type: bool, initial: false}}
settle: {pay: 'state.resolved ? 0 : award', state: {resolved: true}}
`

func TestLiarsWhoHoldACommitteeCloseNoMarket(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100)
	c.insure("closes", firstWordCloses, `{"threshold": 48}`)
	c.mind = func(d kernel.Duty) conduct {
		if slices.Contains(d.Roster.Order(d.Draw, 5), d.To) {
			return reads(3)
		}
		return conduct{answer: "nothing"}
	}
	first := c.ask("closes", "early")
	c.finish()
	c.agreeOn(`{"hours": 60}`)
	if later := c.end(c.ask("closes", "real")); later.Paid != 100 {
		t.Errorf("the first is %s, and the real closure is %s", tellOf(c.end(first)), tellOf(later))
	}
}

// Promise 7: a wrong "no" survives the claimant's last appeal with probability at most risk. Nothing has been reported
// yet. The payer asks until liars hold a committee, and they make up a report. No honest validator ever sees one.
func TestAMadeUpNoSurvivesBothAppeals(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 400)
	c.insure("closes", staysOpen, `{"threshold": 48}`)
	c.mind = func(d kernel.Duty) conduct { // The draw is public, so liars lie only where they hold it.
		if c.lies(d.To) && !d.Appeal && !slices.ContainsFunc(d.Roster.Order(d.Draw, 5), func(v record.Validator) bool { return !c.lies(v) }) {
			return reads(3)
		}
		return conduct{answer: "nothing"}
	}
	var id record.QuestionID
	for id == (record.QuestionID{}) {
		if len(c.asked) > 5000 {
			t.Fatal("liars never held a committee")
		}
		for range 5 {
			c.ask("closes", fmt.Sprint("i", len(c.asked)))
		}
		for _, n := range c.block().Notices {
			if n.Kind == kernel.Accepted && string(n.Question.Outcome().Answer) == `{"hours":3}` {
				id = n.Question.ID
			}
		}
	}
	tries := len(c.asked)
	c.agreeOn("nothing") // From here on, everyone is honest.
	for range 2 {
		c.appeal(id, certificate.Claimant)
		c.answer(id)
	}
	q := c.end(id)
	c.finish()
	c.agreeOn(`{"hours": 60}`)
	later := c.end(c.ask("closes", "real"))
	if q.Status == certificate.Final && string(q.Outcome().Answer) == `{"hours":3}` || later.Paid != 100 {
		t.Errorf("within %d questions, a report that five liars made up is %s, sure=%v.\nThe real closure is then %s", tries, tellOf(q), q.Sure, tellOf(later))
	}
}

// Five seats may have made the report up, or its pages may have vanished. An appeal sees the same, so it decides nothing.
func TestAnOrdinaryNoWhosePagesVanishBecomesTooEarly(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100)
	c.agreeOn(`{"hours": 3}`)
	id := c.accept()
	c.agreeOn("nothing")
	c.appeal(id, certificate.Claimant)
	if q := c.end(id); q.Status != certificate.Final || string(q.Outcome().Answer) != `{"inconclusive":"too_early"}` || paid(q) {
		t.Errorf("it is %s", tellOf(q))
	}
}

// The policy pays if nothing was reported by its deadline, which has passed.
func TestAReportAfterTheDeadlineOutlivesItsPages(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 100)
	c.agreeOn(`{"hours": 3}`)
	id := c.ask("unproven", "gale")
	c.answer(id)
	c.agreeOn("nothing")
	c.appeal(id, certificate.Claimant)
	if q := c.end(id); q.Status != certificate.Final || string(q.Outcome().Answer) != `{"hours":3}` || paid(q) {
		t.Errorf("every seat read the report, and once it has vanished the claim is %s", tellOf(q))
	}
}

// Promises 4 and 8. A mistaken report is corrected, and no honest validator gives the old answer any more. They differ
// on the new number, one in six, and neither pays. The liars alone bear the old answer out, since a split counts only those who have answered.
func TestLiarsAloneBearOutAPayoutInASplit(t *testing.T) {
	t.Parallel()
	for _, missing := range []string{"control, with nobody missing", "no-model", "slow"} {
		t.Run(missing, func(t *testing.T) {
			c := newCrowd(t, 400)
			c.agreeOn(`{"hours": 53}`)
			id := c.ask("over-48", "gale")
			c.answer(id)
			late := func(v record.Validator) bool { return v >= 328 } // 72 of 400
			c.mind = func(d kernel.Duty) conduct {
				switch {
				case c.lies(d.To):
					return reads(53)
				case d.To%6 == 0:
					return reads(12)
				}
				return reads(31)
			}
			if missing == "slow" {
				c.slowDown(func(v record.Validator) time.Duration { return map[bool]time.Duration{true: 15 * time.Second}[late(v)] })
			} else if missing == "no-model" {
				mind := c.mind
				c.mind = func(d kernel.Duty) conduct {
					if late(d.To) {
						return conduct{answer: "no-model"}
					}
					return mind(d)
				}
				for v := record.Validator(328); v < 400; v++ {
					c.conduct[v].answer = "no-model"
				}
			}
			for i := 0; i < 2 && c.ended[id] == nil; i++ {
				c.appeal(id, certificate.Payer)
				c.answer(id)
			}
			if q := c.end(id); q.Paid > 0 {
				last, honest, liars := q.Rounds[len(q.Rounds)-1], 0, 0
				for i, seat := range last.Hearing.Seats {
					if slices.Equal(last.Hearing.Vote(i), q.Outcome().Hearing.Vote(q.Outcome().Count.Leader)) {
						honest, liars = honest+map[bool]int{false: 1}[c.lies(seat.Validator)], liars+map[bool]int{true: 1}[c.lies(seat.Validator)]
					}
				}
				t.Errorf("in the last appeal, a %s, %d liars and %d honest seats gave the old answer, and it is %s, %v after it was asked",
					last.Count.Verdict, liars, honest, tellOf(q), q.Ended.Clock-q.Asked.Clock)
			}
		})
	}
}

const fromFeeds = `
name: feeds
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: [{index: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'}]
articles: {pattern: '"/news/*"', from: 'add_days(today, -14)'}
prompt: How long was it closed?
answer: {hours: number}
equivalence: {hours: {within: 2}}
award: 'answer.hours > params.threshold ? 100 : 0'
pays: every_time
`

// Nobody lies. An appeal meets a correction on its way through the sites, cites the new article, and is read again.
func TestVerifyRejectsATrueRecordWhoseAppealWasReadAgain(t *testing.T) {
	t.Parallel()
	for name, article := range map[string]string{"control, with the same article": "closed", "a new article": "correction"} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 100)
			c.unverified = true
			c.insure("feeds", fromFeeds, `{"threshold": 48}`)
			cited := "closed"
			c.articles = func(kernel.Duty) []string { return []string{"http://a.example/news/" + cited} }
			c.agreeOn(`{"hours": 53}`)
			id := c.ask("feeds", "gale")
			c.answer(id)
			cited = article
			c.mind = func(d kernel.Duty) conduct {
				if !d.Repeat && d.To%2 == 0 {
					return conduct{answer: `{"hours": 53}`, mixed: true}
				}
				return conduct{answer: `{"hours": 31}`, mixed: !d.Repeat}
			}
			c.appeal(id, certificate.Payer)
			q := c.end(id)
			if len(q.Rounds) != 3 || q.Rounds[1].Count.Verdict != certificate.Repeated {
				t.Fatalf("the appeal was not read again: %s", tellOf(q))
			}
			if err := certificate.Verify(q, certificate.Context{Case: c.hall.Case(q), Roster: c.hall.RosterOf, Seal: sealOf}); err != nil {
				t.Errorf("the kernel's own record, %s, fails: %v", tellOf(q), err)
			}
		})
	}
}

// Promise 9: neither side can use up the other's appeals. An impatient claimant sends two appeals while its claim is pending, and both
// are refused. A validator that works for the payer keeps them, and carries them when they can do no good. Then the report is corrected.
func TestRefusedAppealsAreCarriedLaterAndUseUpTheClaimants(t *testing.T) {
	t.Parallel()
	for name, carried := range map[string]bool{"control": false, "carried again": true} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 40, func(cfg *hall.Config) { cfg.AppealWindow = 10 * time.Minute })
			c.agreeOn(`{"hours": 31}`)
			id := c.ask("over-48", "gale")
			c.block()
			var refused []record.Request
			until := c.hall.Now().Unix + record.SignatureLife.Milliseconds()
			for i := range 2 {
				refused = append(refused, record.Request{Kind: record.Appeal, App: "claimant", Key: fmt.Sprint("early-", i), Subject: id.String(), Until: until})
				if c.request(refused[i]); c.block().Replies[0].Refusal == nil {
					t.Fatal("an early appeal was taken")
				}
			}
			c.answer(id)
			for i := 0; i < 2 && carried; i++ {
				c.say(0, 0, record.Records{Requests: refused[i : i+1]})
				c.answer(id)
			}
			c.agreeOn(`{"hours": 53}`)
			c.appeal(id, certificate.Claimant)
			if refusal := c.block().Replies[0].Refusal; refusal != nil {
				t.Errorf("the first appeal that the claimant sends after acceptance gets %q, and the claim is %s", refusal.Detail, tellOf(c.end(id)))
			}
		})
	}
}

// The payer names the appellants, and all of them share the holder's two appeals.
func TestAPayersAccompliceUsesUpTheHoldersAppeals(t *testing.T) {
	t.Parallel()
	holder := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	asHolder := func(l *stage, kind record.Kind, subject, body string) record.Request {
		r := l.sign(record.HolderName(holder), kind, subject, body)
		r.Signer = record.KeyIDOf(holder)
		return r
	}
	for name, appeals := range map[string]int{"control": 0, "the accomplice appeals twice": 2} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute })
			// The application that the stage calls "claimant" is the payer's own second one.
			l.must("payer", record.Create, "plain", fmt.Sprintf(`[{"id":"p","params":{"threshold":48},"holder":"%x","appellants":["claimant"]}]`, holder))
			l.pages["latest"] = `{"hours":31}`
			ask := asHolder(l, record.Ask, "p", "{}")
			id := record.QuestionFor(ask.App, ask.Key)
			l.offer(ask)
			l.pass(5 * time.Second)
			for range appeals {
				l.must("claimant", record.Appeal, id.String(), "")
				l.pass(5 * time.Second)
			}
			l.pages["latest"] = `{"hours":53}` // the report is corrected, well within the holder's first window
			refusal := l.offer(asHolder(l, record.Appeal, id.String(), ""))
			if q := l.await(id, 5*time.Minute); refusal != nil || q.Paid == 0 {
				t.Errorf("the holder's first appeal gets %q, and the claim is %s", refusal, ledgerTell(q))
			}
		})
	}
}

// The payer names the appellants, so one of theirs must not keep the holder's appeal out, nor the other way round.
func TestAHolderAppealsWhileThePayersNomineeIsHeard(t *testing.T) {
	t.Parallel()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	holder := record.HolderName(key)
	for name, appellants := range map[string][]string{"the nominee first": {"claimant", holder}, "the holder first": {holder, "claimant"}} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16, func(cfg *hall.Config) { cfg.AppealWindow = time.Minute })
			l.must("payer", record.Create, "plain", fmt.Sprintf(`[{"id":"p","params":{"threshold":48},"holder":"%x","appellants":["claimant"]}]`, key))
			l.pages["latest"] = `{"hours":31}`
			id := l.must("payer", record.Ask, "p", "{}")
			l.pass(5 * time.Second)
			for range 2 { // Each has two, and may have one of them undecided.
				var appeals []record.Request
				for _, app := range []string{appellants[0], appellants[0], appellants[1], appellants[1]} {
					r := l.sign(app, record.Appeal, id.String(), "")
					if app == holder {
						r.Signer = record.KeyIDOf(key)
					}
					appeals = append(appeals, r)
				}
				l.say(0, 0, record.Records{Requests: appeals})
				l.pass(10 * time.Second)
			}
			var heard []string
			for _, a := range l.await(id, 5*time.Minute).Appeals {
				if a.Result == certificate.Lost {
					heard = append(heard, a.App)
				}
			}
			if !slices.Equal(heard, slices.Repeat(appellants, 2)) {
				t.Errorf("the appeals that were heard are those of %q", heard)
			}
		})
	}
}

// A holder that was told that its window had closed would give up an appeal that it still has.
func TestAHolderIsToldToWaitForALongAppealOnItsSide(t *testing.T) {
	t.Parallel()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	l := newLedgerHall(t, 16, func(cfg *hall.Config) { cfg.AppealWindow = 10 * time.Second })
	l.must("payer", record.Create, "plain", fmt.Sprintf(`[{"id":"p","params":{"threshold":48},"holder":"%x","appellants":["claimant"]}]`, key))
	l.pages["latest"] = `{"hours":31}`
	id := l.must("payer", record.Ask, "p", "{}")
	l.pass(5 * time.Second)
	l.order(record.Quarantine, "p")
	l.must("claimant", record.Appeal, id.String(), "")
	l.pass(30 * time.Second)
	for _, app := range []string{record.HolderName(key), "claimant"} {
		if err := l.hall.MayFile(l.hall.Record(id), certificate.Claimant, app); !strings.Contains(fmt.Sprint(err), "wait for its verdict") {
			t.Errorf("%s is told %v", app, err)
		}
	}
}

// Verify is to recompute all of a record. These are records that no hall would write.
func TestVerifyPassesRecordsThatBreakTheRules(t *testing.T) {
	t.Parallel()
	l := newLedgerHall(t, 16)
	l.pages["latest"] = `{"hours":53}`
	plain := l.await(l.must("payer", record.Ask, "over-48", "{}"), time.Minute)
	id := l.must("payer", record.Ask, "over-48", "{}")
	l.pass(4 * time.Second)
	l.must("payer", record.Appeal, id.String(), "")
	appealed := l.await(id, time.Minute)
	check := func(name string, honest *certificate.Question, sound bool, edit func(*certificate.Question)) {
		t.Run(name, func(t *testing.T) {
			q := new(certificate.Question)
			must(0, record.Decode(record.Encode(honest), q))
			edit(q)
			if err := certificate.Verify(q, certificate.Context{Case: l.hall.Case(q), Roster: l.hall.RosterOf, Seal: sealOf}); (err == nil) != sound {
				t.Errorf("Verify returns %v", err)
			}
		})
	}
	check("control", appealed, true, func(*certificate.Question) {})
	l.pages["brief"] = closureOf(12, 0, "gale").answer
	check("a denial that is left in doubt", l.await(l.must("payer", record.Ask, "dated-and-worded", `{"incident":"brief"}`), time.Minute), false, func(q *certificate.Question) {
		q.Status, q.Cause, q.Reason = certificate.Undetermined, certificate.BeginningInDoubt, "in doubt"
	})
	callFault := func(q *certificate.Question) {
		r := &q.Rounds[0]
		r.Count.Verdict, r.Answer, r.Ranges, r.Ruling.Award, r.Reported = certificate.Short, nil, nil, 0, false
		*q = certificate.Question{
			ID: q.ID, Request: q.Request, Contract: q.Contract, Owner: q.Owner, Version: q.Version, Submission: q.Submission, Limits: q.Limits,
			Status: certificate.Undetermined, Cause: certificate.Fault, Rounds: q.Rounds, Asked: q.Asked, Ended: r.Decided,
		}
	}
	check("a unanimous payout is called a fault, seconds into a patience of an hour", plain, false, callFault)
	check("it is called a fault once the patience is over", plain, false, func(q *certificate.Question) {
		q.Rounds[0].Decided.Clock += q.Limits.Patience
		callFault(q)
	})
	l.pages["calm"] = `{"hours":12}`
	refused := l.await(l.must("payer", record.Ask, "over-48", `{"incident":"calm"}`), time.Minute)
	check("a count that passed is read again", refused, false, func(q *certificate.Question) {
		first, again := q.Rounds[0], q.Rounds[0]
		first.Count.Verdict, first.Answer, first.Ranges, first.Reported = certificate.Repeated, nil, nil, false
		again.Hearing = first.Hearing.Clone()
		again.Hearing.Repeat, again.Hearing.Called, again.Decided.Height = true, first.Decided, first.Decided.Height+2
		for i := range again.Hearing.Seats {
			seat := &again.Hearing.Seats[i]
			seat.Committed, seat.Closed, seat.Revealed = first.Decided.Height+1, first.Decided.Height+1, again.Decided.Height
		}
		q.Rounds, q.Standing = []certificate.Round{first, again}, 2
		q.Accept(again.Decided)
		q.Status = certificate.Final
	})
	check("an appeal is heard after its window", appealed, false, func(q *certificate.Question) {
		const late = 24 * time.Hour
		for _, m := range []*certificate.Moment{&q.Appeals[0].Filed, &q.Appeals[0].Decided, &q.Rounds[1].Hearing.Called, &q.Rounds[1].Decided, &q.Windows[certificate.Payer], &q.Ended} {
			m.Clock += late
		}
	})
	check("an appeal is filed once its window has passed", appealed, false, func(q *certificate.Question) {
		filed := q.Appeals[0].Filed
		q.Appeals[0].Elapsed = certificate.Elapsed{Clock: filed.Clock + q.Limits.Window, Spanned: filed.Height, Sealed: filed.Height}
	})
}

// The block that accepts an answer asks for no seal, so the network's clock does not wait for anyone to have applied it.
func TestAWindowPassesBeforeAnyValidatorHasSeenIt(t *testing.T) {
	t.Parallel()
	for name, alsoAsked := range map[string]bool{"control": true, "on a quiet log": false} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			ledgerOwnPolicy(l, "")
			id := l.ask("own", "storm")
			for l.hall.Record(id).Status == certificate.Pending {
				if alsoAsked { // A receipt in the same block does need a seal.
					l.request(l.sign("payer", record.Ask, "over-48", "{}"))
				}
				l.block()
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

// A wrong "no" is appealed with 2 s of its window left. The next blocks are liars', and leave the appeal out.
// The log lets no more than one do that.
func TestCensorsOnlyDelayAnAppealWhileItsWindowLasts(t *testing.T) {
	t.Parallel()
	const censors = 3
	c := newCrowd(t, 40, noBench)
	c.run(time.Minute)
	c.agreeOn(reads(12).answer)
	id := c.accept()
	c.agreeOn(reads(60).answer)
	c.run(c.cfg.AppealWindow - 2*time.Second)
	c.appeal(id, certificate.Claimant)
	var held []record.Verified
	var next record.Validator
	c.tamper = func(b *hall.Block) {
		b.Batches, held = append(held, b.Batches...), nil
		if next < censors {
			b.Proposer, b.Batches, held = next, nil, b.Batches
			next++
		}
	}
	if q := c.end(id); !paid(q) {
		t.Errorf("after %d censors, the claim is %s", censors, tellOf(q))
	}
}
