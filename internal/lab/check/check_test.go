package check

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

const deceiver = 99

// A run is a small true story, in which a test plants one lie. Its questions
// are on one policy, whose cover pays the first in full and the second in half.
type run struct {
	setup   Setup
	records []*certificate.Question
	events  []Event
	held    [3][]*client.Question // by each of three honest nodes
	crashed bool
}

// The events of each question, in order.
const (
	submitted = iota
	seenAccepted
	appealed
	seenFinal
	seenAgain
	eventsEach
)

func cleanRun(questions int) *run {
	r := &run{setup: Setup{
		MaxRounds: 12, Limits: &limits, Deadline: 1000 * time.Hour, Grounds: grounds,
		Liars:    map[int]scenario.Behaviour{1: scenario.Cheat, deceiver: scenario.Deceive},
		Policies: func(id string) (Policy, bool) { return Policy{"port_closure", []byte(params), coverFrom}, id == "port" },
	}}
	for i := range questions {
		q := cleanRecord(i)
		r.records, r.events = append(r.records, q), append(r.events, eventsOf(i, q)...)
		for node := range r.held {
			r.held[node] = append(r.held[node], &client.Question{
				ID: q.ID.String(), Contract: "port", Status: client.Final, Position: q.Position, Answer: q.Outcome().Answer, Award: 100, Paid: q.Paid, Rounds: 2,
			})
		}
	}
	return r
}

// cleanRecord is of a closure of its own, whose payout the payer appeals in vain.
func cleanRecord(i int) *certificate.Question {
	long := all(closure(i, 53))
	return ask(i).hear(long).accept(i+1).appeal("lab", certificate.Payer).hear(long).final(int64(min(100, max(0, 150-100*i))))
}

func eventsOf(i int, r *certificate.Question) []Event {
	events := make([]Event, eventsEach)
	for step := range events {
		sent := time.Duration(20*i+3*step) * time.Second
		events[step] = Event{Op: Read, Question: r.ID.String(), Node: step + 2, Sent: sent, Got: sent + time.Second, Code: 200, Status: Accepted, Position: r.Position, Answer: r.Outcome().Answer, Award: 100, Rounds: 2}
		if step >= seenFinal {
			events[step].Status, events[step].Paid = Final, r.Paid
		}
	}
	first := events[submitted]
	events[submitted] = Event{Op: Submit, Question: r.ID.String(), Key: fmt.Sprint("key-", i), Contract: "port", Sent: first.Sent, Got: first.Got, Code: 202, Status: Pending}
	events[appealed].Op, events[appealed].Code, events[appealed].Request = Appeal, 202, r.Appeals[0].Request.String()
	return events
}

func (r *run) event(question, step int) *Event { return &r.events[question*eventsEach+step] }
func (r *run) round() *certificate.Round       { return &r.records[0].Rounds[0] }
func (r *run) seats() certificate.Seats        { return r.round().Hearing.Seats }

// add takes the record of a third question, which no client followed.
func (r *run) add(q *certificate.Question) { r.records = append(r.records, q) }

// corrupt makes liars of some of a round's seats.
func (r *run) corrupt(seats certificate.Seats) {
	for _, seat := range seats {
		r.setup.Liars[int(seat.Validator)] = scenario.Bribed
	}
}

// read adds a read of a question, in the given second.
func (r *run) read(question int, second time.Duration, code int, status string) *Event {
	e := Event{Op: Read, Question: r.records[question].ID.String(), Node: 7, Sent: second * time.Second, Got: (second + 1) * time.Second, Code: code, Status: status}
	if status == Accepted {
		e.Position = r.records[question].Position
	}
	r.events = append(r.events, e)
	return &r.events[len(r.events)-1]
}

// delay makes the first question's client slow to see anything from step on.
func (r *run) delay(step int, by time.Duration) {
	for ; step < eventsEach; step++ {
		r.event(0, step).Sent += by
		r.event(0, step).Got += by
	}
}

// repeat changes how the first question ended, for every witness alike.
func (r *run) repeat(award, paid int64) {
	r.round().Ruling.Award, r.records[0].Paid = award, paid
	r.records[0].Basis.Versions[0].Limit = paid
	for _, step := range []int{seenFinal, seenAgain} {
		r.event(0, step).Award, r.event(0, step).Paid = award, paid
	}
	for _, held := range r.held {
		held[0].Award, held[0].Paid = award, paid
	}
}

func silence(seats certificate.Seats) {
	for i := range seats {
		seats[i].Vote = 0
	}
}

// check passes the history through its file format, as the check command does.
func (r *run) check(t testing.TB) Verdict {
	var file bytes.Buffer
	history, c := NewHistory(&file), New(r.setup)
	for _, e := range r.events {
		history.Add(e)
	}
	if err := errors.Join(history.Flush(), EachLine(&file, func(e *Event) { c.Observe(*e) })); err != nil {
		t.Fatal(err)
	}
	for _, rec := range r.records {
		c.Record(rec, seals)
	}
	for node, held := range r.held {
		c.Ledger(node, 0, func(yield func(*client.Question, error) bool) {
			for _, q := range held {
				if q == nil {
					yield(nil, errors.New("503"))
				}
				if q == nil || !yield(q, nil) {
					return
				}
			}
		})
	}
	if r.crashed {
		c.Crashed(3, "panic: an invariant broke")
	}
	return Conclude(r.setup, c.Findings())
}

func halves(seat int) record.Vote { return closure(2, 20+60*(seat%2)) }

func deniedTwice() *certificate.Question {
	short := all(closure(2, 20))
	return ask(2).hear(short).accept(3).appeal("holder", certificate.Claimant).hear(short).appeal("holder", certificate.Claimant).hear(short).final(0)
}

var planted = []struct {
	name  string
	rule  Rule // "" if it is no violation
	plant func(*run)
}{
	{"nothing", "", func(*run) {}},
	{"not found after the acknowledgement", NeverLost, func(r *run) { r.read(0, 2, 404, "") }},
	{"not found while the submission is in flight", "", func(r *run) { r.read(0, 0, 404, "") }},
	{"a node that is not sure", "", func(r *run) { r.read(0, 50, 503, "") }},
	{"acknowledged, with no record", NeverLost, func(r *run) { r.events = append(r.events, Event{Op: Submit, Question: "lost", Code: 202}) }},
	{"acknowledged, and still open", Ends, func(r *run) {
		r.records = append(r.records, ask(2).Question)
		r.events = append(r.events, Event{Op: Submit, Question: ask(2).ID.String(), Code: 202})
	}},
	{"an end after the drain", Ends, func(r *run) { r.setup.Deadline = 25 * time.Second }},
	{"undetermined without a reason", Ends, func(r *run) { r.add(&certificate.Question{Status: certificate.Undetermined}) }},
	{"too many rounds", BoundedRounds, func(r *run) { r.setup.MaxRounds = 1 }},

	{"two answers", OneResult, func(r *run) { r.event(0, seenAgain).Answer = []byte(`{"closed":false}`) }},
	{"final, then undetermined", OneResult, func(r *run) { r.event(0, seenAgain).Status = Undetermined }},
	{"a record that differs from the replies", OneResult, func(r *run) { r.records[1].Paid = 7 }},
	{"a node with other votes", NodesAgree, func(r *run) { r.held[0][1].RecordDigest = "other" }},
	{"a node that lacks a result", NodesAgree, func(r *run) { r.held[2] = r.held[2][:1] }},
	{"a node that never recovers", NodesAgree, func(r *run) { r.held[2][0] = nil }},
	{"a node that crashes", KeepsRunning, func(r *run) { r.crashed = true }},

	{"pending after accepted", NeverBackward, func(r *run) { r.read(0, 5, 200, Pending) }},
	{"accepted after final", NeverBackward, func(r *run) { r.read(0, 11, 200, Accepted) }},
	{"accepted while final is in flight", "", func(r *run) { r.read(0, 9, 200, Accepted) }},
	{"a position that moves", InOrder, func(r *run) { r.event(0, appealed).Position = 9 }},
	{"a position used twice", InOrder, func(r *run) {
		r.add(&certificate.Question{Contract: "port", Status: certificate.Accepted, Position: 2})
	}},
	{"final out of turn on the log", InOrder, func(r *run) { r.records[0].Ended.Height = 90 }},
	{"final out of turn for clients", InOrder, func(r *run) { r.delay(seenFinal, time.Minute); r.read(0, 40, 200, Accepted) }},
	{"accepted out of turn for clients", InOrder, func(r *run) { r.delay(seenAccepted, time.Minute); r.read(0, 25, 200, Pending) }},
	{"a client that is merely slow", "", func(r *run) { r.delay(seenFinal, time.Minute) }},

	{"a pass under its bar", HadItsBar, func(r *run) { silence(r.seats()[:1]) }},
	{"a bar under 60%", HadItsBar, func(r *run) { r.round().Count.Bar = 2; silence(r.seats()[2:]) }},
	{"a pass at fewer seats than a committee", HadItsBar, func(r *run) { r.round().Count.Seats, r.round().Count.Bar = 4, 4 }},
	{"liars and too few honest seats", HadItsBar, func(r *run) {
		r.round().Count.Seats, r.round().Count.Bar = 5, 3
		r.corrupt(r.seats()[:1])
		silence(r.seats()[2:])
	}},
	{"final, though its count fell short", HadItsBar, func(r *run) { r.round().Count.Verdict = certificate.Short }},
	{"a payout with no sure count", Audited, func(r *run) { r.round().Count.Sure = false }},
	{"a count of five that is called sure", Audited, func(r *run) { r.round().Count.Seats, r.round().Count.Bar = 5, 5 }},
	{"a sure count that forgets who was drawn last", Audited, func(r *run) {
		r.round().Hearing.Draw.Last = ballot.SetOf(validators, func(v int) bool { return v < 33 })
	}},
	{"sure bars that liars could pass", Audited, func(r *run) {
		count, weak := &r.round().Count, *roster
		weak.Toy = &ballot.Ladders{Sure: ballot.Ladder{{Seats: 8, Bar: 8}, {Seats: count.Seats, Bar: count.Bar}, {Seats: validators, Bar: 60}}}
		weak.Toy.Plain = weak.Toy.Sure
		r.setup.Grounds.Roster = func(uint64) *certificate.Roster { return &weak }
	}},

	{"one validator in two seats", Verifies, func(r *run) { r.seats()[1] = r.seats()[0] }},
	{"a draw from another seal", Verifies, func(r *run) { r.round().Hearing.Draw.Seed[0]++ }},
	{"a vote that was changed", Verifies, func(r *run) { r.round().Hearing.Votes[0] = closure(0, 54) }},
	{"a copied commitment", Verifies, func(r *run) { s := r.seats(); s[0].Commitment, s[0].Salt = s[1].Commitment, s[1].Salt }},
	{"a reveal with its commitment", Verifies, func(r *run) { r.seats()[0].Revealed = r.seats()[0].Committed }},
	{"a vote revealed after the count", Verifies, func(r *run) { r.seats()[0].Revealed++ }},
	{"accepted before its count", Verifies, func(r *run) { r.records[0].Accepted.Height-- }},
	{"a round without a hearing", Verifies, func(r *run) { r.round().Hearing = nil }},

	{"honest validators who disagree", "", func(r *run) { r.add(ask(2).hear(halves).undetermined(certificate.Disagreement, 0)) }},
	{"a disagreement that only liars made", NotStopped, func(r *run) {
		q := ask(2).hear(halves).undetermined(certificate.Disagreement, 0)
		for i := 1; i < len(q.Rounds[0].Hearing.Seats); i += 2 {
			r.corrupt(q.Rounds[0].Hearing.Seats[i:][:1])
		}
		r.add(q)
	}},
	{"a no that survives two appeals", "", func(r *run) { r.add(deniedTwice()) }},
	{"a no that survives the last appeal without a sure count", NotStopped, func(r *run) { r.add(deniedTwice()); r.records[2].Sure = false }},
	{"a last appeal that only liars heard", NotStopped, func(r *run) { r.add(deniedTwice()); r.corrupt(r.records[2].Rounds[2].Hearing.Seats) }},
	{"a fault that outlasts the patience", "", func(r *run) { r.add(ask(2).hear(all(nil)).undetermined(certificate.Fault, time.Minute)) }},
	{"a question that far outlives its patience", EndsInTime, func(r *run) {
		q := ask(2).hear(all(nil)).undetermined(certificate.Fault, 5*time.Minute)
		q.Rounds[0].Decided = q.Ended
		r.add(q)
	}},
	{"a fault that never was", TrueCause, func(r *run) {
		r.setup.Faults = new(time.Second)
		r.add(ask(2).hear(all(nil)).undetermined(certificate.Fault, time.Minute))
	}},
	{"an honest validator that is said to withhold", TrueCause, func(r *run) {
		r.add(ask(2).hear(all(nil)).undetermined(certificate.Fault, time.Minute))
		r.records[2].Reason = "these withheld their answers: v1 v2"
	}},
	{"a fault that is not waited out", TrueCause, func(r *run) { r.add(ask(2).hear(all(nil)).undetermined(certificate.Fault, time.Second)) }},
	{"a fault that is called disagreement", TrueCause, func(r *run) { r.add(ask(2).hear(all(nil)).undetermined(certificate.Disagreement, 0)) }},
	{"a sound contract that is blamed", TrueCause, func(r *run) { r.add(ask(2).undetermined(certificate.ContractFailed, 0)) }},
	{"a window that is cut short", WholeWindow, func(r *run) { r.records[0].Ended.Clock = r.records[0].Accepted.Clock + time.Second }},
	{"no new window after an appeal", WholeWindow, func(r *run) { r.records[0].Ended.Clock = r.records[0].Appeals[0].Decided.Clock + 4*time.Second }},
	{"a shorter window than the network's", WholeWindow, func(r *run) { r.records[0].Limits.Window-- }},
	{"the payer spends a claimant's appeal", WholeWindow, func(r *run) { r.records[0].Appeals[0].Side = certificate.Claimant }},

	{"one key, two questions", SettledOnce, func(r *run) { r.event(1, submitted).Key = "key-0" }},
	{"one question, two records", SettledOnce, func(r *run) { r.records = append(r.records, r.records[0]) }},
	{"a result that nobody asked for", SettledOnce, func(r *run) {
		for node := range r.held {
			r.held[node] = append(r.held[node], &client.Question{ID: "ab", Status: client.Final})
		}
	}},
	{"a payment that is short", Payouts, func(r *run) { r.repeat(100, 90) }},
	{"an award that the terms do not give", Payouts, func(r *run) { r.repeat(0, 0) }},

	{"one incident paid twice", Payouts, func(r *run) { r.records[1] = ask(1).hear(all(closure(0, 53))).accept(2).final(50) }},
	{"a payout for what began before the cover", Payouts, func(r *run) {
		r.setup.Policies = func(string) (Policy, bool) { return Policy{"port_closure", []byte(params), today}, true }
	}},

	{"an appeal that is dropped", AppealsHeard, func(r *run) { r.event(0, appealed).Request = record.Digest{}.String() }},
	{"an appeal that is never decided", AppealsHeard, func(r *run) { r.records[0].Appeals[0].Result = certificate.Undecided }},

	{"a deceiver's unproved word", "", func(r *run) { r.read(0, 50, 200, Pending).Node = deceiver; r.read(0, 50, 404, "").Node = deceiver }},
	{"a deceiver's result that is rejected", "", func(r *run) { e := r.read(0, 50, 200, Final); e.Node, e.Rejected = deceiver, true }},
	{"a deceiver's result that is believed", OneResult, func(r *run) { e := r.read(0, 50, 200, Final); e.Node = deceiver }},
	{"a deceiver's acknowledgement that is believed", NeverLost, func(r *run) {
		r.events = append(r.events, Event{Op: Submit, Question: "dropped", Node: deceiver, Code: 202, Status: Pending})
	}},
	{"an honest node's reply that is rejected", HonestProofs, func(r *run) { r.read(0, 50, 200, Final).Rejected = true }},
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	for _, p := range planted {
		t.Run(p.name, func(t *testing.T) {
			r := cleanRun(2)
			p.plant(r)
			verdict := r.check(t)
			var text strings.Builder
			verdict.Print(&text)
			t.Log(text.String())
			if p.rule == "" && verdict.Total() > 0 || p.rule != "" && verdict.Counts[p.rule] == 0 {
				t.Errorf("want %q", p.rule)
			}
			slices.Reverse(r.events)
			if reversed := r.check(t); (reversed.Counts[p.rule] > 0) != (verdict.Counts[p.rule] > 0) {
				t.Errorf("the order of the history matters: %v", reversed.Counts)
			}
		})
	}
}

// Position 2 is seen final at 30 s, and a read sent at 31 s finds position 1 open.
func TestOnlyDifferentClocksGetTheAllowance(t *testing.T) {
	for _, c := range []struct {
		checkers   int
		allowance  time.Duration
		violations int
	}{{1, 2 * time.Second, 1}, {2, 2 * time.Second, 0}, {2, time.Second / 2, 1}} {
		r := cleanRun(2)
		r.delay(seenFinal, time.Minute)
		r.read(0, 31, 200, Accepted)
		r.setup.ClockAllowance = c.allowance
		findings := make([]Findings, c.checkers)
		for shard := range findings {
			checker := New(r.setup)
			for i := shard; i < len(r.records); i += c.checkers {
				checker.Record(r.records[i], seals)
				for _, e := range r.events {
					if e.Question == r.records[i].ID.String() {
						checker.Observe(e)
					}
				}
			}
			findings[shard] = checker.Findings()
		}
		if verdict := Conclude(r.setup, findings...); verdict.Total() != c.violations {
			t.Errorf("%+v: found %v", c, verdict.Examples)
		}
	}
}

func TestLedgersLocateTheirDifference(t *testing.T) {
	r := cleanRun(markEvery + 20)
	r.held[1][markEvery+3].RecordDigest = "other"
	want := "[promises 2 and 5: every honest node holds the same results\n  nodes 1 and 2\n    they first differ among results 513 to 532]"
	if got := fmt.Sprint(r.check(t).Examples); got != want && got != strings.Replace(want, "and 2", "and 0", 1) {
		t.Errorf("got %s", got)
	}
}

func TestLiarsMayPassOnlyAFewFirstAnswers(t *testing.T) {
	for captured, want := range map[int]int{200: 0, 300: 1} {
		outcomes := make([]Outcome, 10_000)
		for i := range captured {
			outcomes[i].Captured = true
		}
		if verdict := Conclude(Setup{}, Findings{Outcomes: outcomes}); verdict.Counts[NotStopped] != want {
			t.Errorf("%d of 10,000: %v", captured, verdict.Counts)
		}
	}
}

// BenchmarkQuestion checks one question of 5 events, a sure count and an appeal.
func BenchmarkQuestion(b *testing.B) {
	setup := cleanRun(0).setup
	c := New(setup)
	for i := range b.N {
		b.StopTimer()
		r := cleanRecord(i)
		events := eventsOf(i, r)
		b.StartTimer()
		for _, e := range events {
			c.Observe(e)
		}
		c.Record(r, seals)
	}
	Conclude(setup, c.Findings())
}

func TestARefutedClaimNeedsATwinThatFellSinceItsLastReview(t *testing.T) {
	for fell, want := range map[uint64]int{9: 1, 10: 0, 20: 0, 21: 1} {
		refuted := &certificate.Question{Cause: certificate.Refuted, Appeals: []certificate.Appeal{new(certificate.Question).NextReview(true)}}
		refuted.Appeals[0].Filed.Height = 10
		twin := &certificate.Question{Appeals: []certificate.Appeal{
			{Result: certificate.Won, Decided: certificate.Moment{Height: fell}}, {Result: certificate.Lost, Decided: certificate.Moment{Height: 15}},
		}}
		outcomes := []Outcome{{Position: 1, EndedAt: 20, Falls: fallsOf(refuted)}, {Position: 2, EndedAt: 30, Falls: fallsOf(twin)}}
		if verdict := Conclude(Setup{}, Findings{Outcomes: outcomes}); verdict.Counts[NotStopped] != want {
			t.Errorf("if the twin fell at height %d: %v", fell, verdict.Counts)
		}
	}
}
