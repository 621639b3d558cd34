package hall_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// ledgerReveal reveals with an explanation, if one is asked for. The stage itself never gives one.
func ledgerReveal(l *ledgerHall, d kernel.Duty, explanation *record.Explanation) conduct {
	reveal := record.Reveal{Hearing: d.Hearing, Salt: record.Salt{byte(d.To)}}
	if d.Explain {
		reveal.Explanation = explanation
	}
	l.say(0, d.To, record.Records{Reveals: []record.Reveal{reveal}})
	return conduct{answer: "withhold"} // so that the stage adds nothing
}

// One seat's explanation is copied into every question on its hearing, and nobody is charged for the copies.
func TestOneExplanationIsKeptOnceForEveryQuestionThatSharesIt(t *testing.T) {
	known.Bug(t, "Y3")
	longest := &record.Explanation{Evidence: slices.Repeat([]record.Evidence{{
		Address: "http://a.example/" + strings.Repeat("a", record.MaxAddress-17), Passage: strings.Repeat("b", record.MaxPassage),
	}}, record.MaxEvidence)}
	usual := &record.Explanation{Evidence: []record.Evidence{{Passage: "The port was closed for 53 hours."}}}
	for name, liars := range map[string]int{"control": 0, "five liars of sixteen": 5} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 16)
			l.unverified = true
			l.mind = func(d kernel.Duty) conduct {
				switch {
				case d.Kind == kernel.Sit:
					return conduct{answer: `{"hours":53}`}
				case int(d.To) < liars:
					return ledgerReveal(l, d, longest)
				}
				return ledgerReveal(l, d, usual)
			}
			// 2,000 claims a second on one story, for four seconds. All of one block share a hearing.
			for range 8 {
				requests := make([]record.Request, 1000)
				for i := range requests {
					requests[i] = l.sign("payer", record.Ask, "over-48", "{}")
				}
				l.say(0, 0, record.Records{Requests: requests})
				l.step()
			}
			for l.hall.Census().Pending > 0 {
				l.step()
			}
			size, open := 0, l.hall.Open()
			for piece := range l.hall.Freeze() {
				size += len(piece)
			}
			refusal := l.hall.Vet(new(l.sign("payer", record.Ask, "over-48", "{}")))
			if each := size / max(open, 1); each > 8<<10 || open == 0 {
				t.Errorf("a checkpoint with %d open questions takes %d MB, or %d kB each. They are charged as %d MB, and the next question gets the refusal %v",
					open, size>>20, each>>10, l.hall.Books().Accounts["payer"].OpenBytes>>20, refusal)
			}
		})
	}
}

// Liars give the true answer, and cite nothing. The feeds roll over, and the payer appeals with links to early articles.
// Each honest seat believes the latest of the articles that it is given.
func TestLiarsWhoExplainLetAPayerOverturnATrueAnswer(t *testing.T) {
	known.Bug(t, "X3")
	const claims, early, latest = 200, "/news/day-1/port-closed", "/news/day-3/port-reopens"
	for name, lie := range map[string]bool{"control": false, "a third cite nothing": true} {
		t.Run(name, func(t *testing.T) {
			l := newLedgerHall(t, 100, func(cfg *hall.Config) { cfg.AppealWindow = 7 * time.Second })
			l.unverified = true
			l.must("payer", record.Publish, "", string(examples.Source("port_reports")))
			l.skipTo(5 * ledgerDay)
			says := func(hours int) conduct { return conduct{answer: ledgerClosed(ledgerDay, hours)} }
			cites := &record.Explanation{Evidence: []record.Evidence{{Address: "http://a.example" + latest}, {Source: 1, Address: "http://b.example" + latest}}}
			l.mind = func(d kernel.Duty) conduct {
				switch {
				case d.Kind == kernel.Reveal && lie && int(d.To) < ballot.Liars(100):
					return ledgerReveal(l, d, nil)
				case d.Kind == kernel.Reveal:
					return ledgerReveal(l, d, cites)
				case d.Appeal && !slices.Contains(must(d.Case.Brief()).Links, "http://a.example"+latest):
					return says(10)
				}
				return says(53)
			}
			wrong := 0
			for i := range claims {
				policy := fmt.Sprint("p", i)
				l.create("port_reports", policy, `{"feeds":["http://a.example/rss","http://b.example/rss"],"articles":["/news/*/*"],"port":"Kessa","payout":5000}`,
					fmt.Sprintf(`,"cover":{"from":%q}`, ledgerAt(0)))
				id := l.must("claimant", record.Ask, policy, fmt.Sprintf(`{"day":%q}`, ledgerAt(ledgerDay)[:10]))
				for l.hall.Record(id).Status == certificate.Pending {
					l.step()
				}
				// The payer sees what was cited, and appeals only if nothing was.
				if !slices.ContainsFunc(l.hall.Record(id).Rounds, func(r certificate.Round) bool { return len(r.Hearing.Accounts) > 0 }) {
					appeal := l.sign("payer", record.Appeal, id.String(), "")
					appeal.Links = []string{"http://a.example" + early, "http://b.example" + early}
					l.offer(appeal)
					if q := l.await(id, time.Minute); q.Status == certificate.Final && q.Paid == 0 {
						wrong++
					}
				}
			}
			if wrong > claims/25 {
				t.Errorf("%d of %d true claims were overturned to a wrong \"no\", where 2%% is promised", wrong, claims)
			}
		})
	}
}

// The payer names the appellants, and all of them share the holder's two appeals.
func TestAPayersAccompliceUsesUpTheHoldersAppeals(t *testing.T) {
	known.Bug(t, "Y8")
	holder := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	asHolder := func(l *ledgerHall, kind record.Kind, subject, body string) record.Request {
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
			l.runFor(5 * time.Second)
			for range appeals {
				l.must("claimant", record.Appeal, id.String(), "")
				l.runFor(5 * time.Second)
			}
			l.pages["latest"] = `{"hours":53}` // the report is corrected, well within the holder's first window
			refusal := l.offer(asHolder(l, record.Appeal, id.String(), ""))
			if q := l.await(id, 5*time.Minute); refusal != nil || q.Paid == 0 {
				t.Errorf("the holder's first appeal gets %q, and the claim is %s", refusal, ledgerTell(q))
			}
		})
	}
}

// Verify is to recompute all of a record. These are records that no hall would write.
func TestVerifyPassesRecordsThatBreakTheRules(t *testing.T) {
	known.Bug(t, "Y14")
	l := newLedgerHall(t, 16)
	l.pages["latest"] = `{"hours":53}`
	plain := l.await(l.must("payer", record.Ask, "over-48", "{}"), time.Minute)
	id := l.must("payer", record.Ask, "over-48", "{}")
	l.runFor(4 * time.Second)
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
	check("a unanimous payout is called a fault, seconds into a patience of an hour", plain, false, func(q *certificate.Question) {
		r := &q.Rounds[0]
		r.Count.Verdict, r.Answer, r.Ranges, r.Ruling.Award = certificate.Short, nil, nil, 0
		*q = certificate.Question{
			ID: q.ID, Request: q.Request, Contract: q.Contract, Owner: q.Owner, Version: q.Version, Submission: q.Submission, Limits: q.Limits,
			Status: certificate.Undetermined, Cause: certificate.Fault, Rounds: q.Rounds, Asked: q.Asked, Ended: r.Decided,
		}
	})
	check("an appeal is heard after its window", appealed, false, func(q *certificate.Question) {
		const late = 24 * time.Hour
		for _, m := range []*certificate.Moment{&q.Appeals[0].Filed, &q.Appeals[0].Decided, &q.Rounds[1].Hearing.Called, &q.Rounds[1].Decided, &q.Windows[certificate.Payer], &q.Ended} {
			m.Clock += late
		}
	})
}

// With a predicate, the median tries only 16 answers. Liars who fill those cost seats, and not the claim. This passes.
func TestControlLiarsWhoFillTheMediansTriesCostOnlySeats(t *testing.T) {
	l := newLedgerHall(t, 100, func(cfg *hall.Config) { cfg.Steering.BenchShare = 0 })
	l.must("payer", record.Publish, "", fmt.Sprintf(template, "named", ", ship: text", `, ship: {predicate: 'proposed.startsWith("MV") == own.startsWith("MV") && (own.startsWith("MV") || proposed == own)'}`, everyTime))
	l.create("named", "p", `{"threshold":48}`, "")
	l.mind = func(d kernel.Duty) conduct {
		if int(d.To) < ballot.Liars(100) {
			return conduct{answer: fmt.Sprintf(`{"hours":53,"ship":"other %d"}`, d.To)}
		}
		return conduct{answer: fmt.Sprintf(`{"hours":53,"ship":"MV Kessa %d"}`, d.To)}
	}
	var late []record.Verified // The honest reveal a block after the liars.
	l.tamper = func(b *hall.Block) {
		now := late
		late = nil
		for _, batch := range b.Batches {
			if len(batch.Reveals) > 0 && int(batch.From) >= ballot.Liars(100) {
				late = append(late, batch)
			} else {
				now = append(now, batch)
			}
		}
		b.Batches = now
	}
	for i := range 30 {
		if q := l.await(l.ask("p", fmt.Sprint("i", i)), 5*time.Minute); q == nil || q.Paid != 100 {
			t.Fatalf("claim %d is %s", i, ledgerTell(q))
		}
	}
}
