package check

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"go/build"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	deceiver = 99
	answer   = `{"closed":true,"hours":53,"summary":"Wind & waves"}`
)

// A run is a small true story, in which a test plants one lie. Its questions
// are on one policy, whose cover pays the first in full and the second in half.
type run struct {
	setup   Setup
	records []*client.Record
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

// The ballots of each question.
const committee, audit, appeal = 0, 1, 2

func cleanRun(questions int) *run {
	r := &run{setup: Setup{
		Validators: 100, Committee: 5, MaxRounds: 12, MaxAppeals: 2, AppealWindow: 5 * time.Second, Deadline: 1000 * time.Hour,
		Liars:     map[int]scenario.Behaviour{1: scenario.Cheat, deceiver: scenario.Deceive},
		Contracts: map[string]Policy{"port": {"port_closure", json.RawMessage(`{"threshold_hours":48,"payout":100,"cover":150}`)}},
	}}
	for i := range questions {
		rec := cleanRecord(i)
		r.records, r.events = append(r.records, rec), append(r.events, eventsOf(i, rec)...)
		for node := range r.held {
			r.held[node] = append(r.held[node], &client.Question{
				ID: rec.ID, Contract: "port", Status: client.Final, Position: rec.Position, Answer: []byte(answer), Award: 100, Paid: rec.Paid, Rounds: 1,
			})
		}
	}
	return r
}

// cleanRecord makes its commitments with the log's own code, so a clean run
// also shows that the checker's restatement of it is right.
func cleanRecord(i int) *client.Record {
	id, base := record.QuestionFor("lab", fmt.Sprint("key-", i)), uint64(20*i)
	at := func(height uint64) client.Moment {
		return client.Moment{Height: base + height, Clock: time.Duration(base+height) * time.Second}
	}
	ballot := func(number uint64, kind string, seats, pass int, called uint64) client.Ballot {
		b := client.Ballot{ID: base + number, Kind: kind, Draw: client.Draw{Numbers: 100}, Verdict: "passed", Rung: seats, Ladder: []client.Rung{{Seats: seats, Pass: pass}}, Decided: at(called + 2)}
		for v := 1; v <= seats; v++ {
			salt := record.Salt{byte(v)}
			c := record.CommitmentFor(record.BallotID(b.ID), record.ProposalDigest(id, []byte(answer)), record.Validator(v), record.Agree, salt)
			b.Seats = append(b.Seats, client.Seat{
				Validator: v, Committed: base + called + 1, Closed: base + called + 1, Revealed: base + called + 2,
				Vote: "agree", Salt: hex.EncodeToString(salt[:]), Commitment: hex.EncodeToString(c[:]),
			})
		}
		return b
	}
	return &client.Record{
		ID: id.String(), Contract: "port", Status: client.Final, Standing: 1, Position: uint64(i + 1), Paid: int64(min(100, max(0, 150-100*i))),
		Asked: at(1), Accepted: at(4), Ended: at(15),
		Rounds: []client.Round{{
			Proposal: &client.Proposal{AnswerBytes: []byte(answer), Award: 100, At: at(2)}, Accepted: at(4),
			Ballots: []client.Ballot{ballot(1, "committee", 5, 5, 2), ballot(2, "audit", 23, 23, 4), ballot(3, "appeal", 11, 9, 6)},
			Appeals: []client.Appeal{{Request: "look again", Filed: at(6), Ballot: base + 3}},
		}},
	}
}

func eventsOf(i int, r *client.Record) []Event {
	events := make([]Event, eventsEach)
	for step := range events {
		sent := time.Duration(20*i+3*step) * time.Second
		events[step] = Event{Op: Read, Question: r.ID, Node: step + 2, Sent: sent, Got: sent + time.Second, Code: 200, Status: Accepted, Position: r.Position, Answer: []byte(answer), Award: 100, Rounds: 1}
		if step >= seenFinal {
			events[step].Status, events[step].Paid = Final, r.Paid
		}
	}
	first := events[submitted]
	events[submitted] = Event{Op: Submit, Question: r.ID, Key: fmt.Sprint("key-", i), Contract: "port", Sent: first.Sent, Got: first.Got, Code: 202, Status: Pending}
	events[appealed].Op, events[appealed].Code, events[appealed].Request = Appeal, 202, "look again"
	return events
}

func (r *run) event(question, step int) *Event { return &r.events[question*eventsEach+step] }
func (r *run) round() *client.Round            { return &r.records[0].Rounds[0] }
func (r *run) ballot(i int) *client.Ballot     { return &r.round().Ballots[i] }

// read adds a read of a question, in the given second.
func (r *run) read(question int, second time.Duration, code int, status string) *Event {
	e := Event{Op: Read, Question: r.records[question].ID, Node: 7, Sent: second * time.Second, Got: (second + 1) * time.Second, Code: code, Status: status}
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
	r.round().Proposal.Award, r.records[0].Paid = award, paid
	for _, step := range []int{seenFinal, seenAgain} {
		r.event(0, step).Award, r.event(0, step).Paid = award, paid
	}
	for _, held := range r.held {
		held[0].Award, held[0].Paid = award, paid
	}
}

func silence(seats []client.Seat) {
	for i := range seats {
		seats[i].Vote = ""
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
		c.Record(rec)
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
		r.records = append(r.records, &client.Record{ID: "open", Status: client.Pending})
		r.events = append(r.events, Event{Op: Submit, Question: "open", Code: 202})
	}},
	{"an end after the drain", Ends, func(r *run) { r.setup.Deadline = 25 * time.Second }},
	{"undetermined without a reason", Ends, func(r *run) { r.records = append(r.records, &client.Record{ID: "mute", Status: client.Undetermined}) }},
	{"too many rounds", BoundedRounds, func(r *run) {
		r.records = append(r.records, &client.Record{ID: "long", Status: client.Pending, Rounds: make([]client.Round, 13)})
	}},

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
		r.records = append(r.records, &client.Record{ID: "twin", Contract: "port", Status: client.Accepted, Position: 2})
	}},
	{"final out of turn on the log", InOrder, func(r *run) { r.records[0].Ended.Height = 90 }},
	{"final out of turn for clients", InOrder, func(r *run) { r.delay(seenFinal, time.Minute); r.read(0, 40, 200, Accepted) }},
	{"accepted out of turn for clients", InOrder, func(r *run) { r.delay(seenAccepted, time.Minute); r.read(0, 25, 200, Pending) }},
	{"a client that is merely slow", "", func(r *run) { r.delay(seenFinal, time.Minute) }},

	{"a pass under the ladder's bar", HadItsBar, func(r *run) { silence(r.ballot(committee).Seats[:1]) }},
	{"a ladder with a low bar", HadItsBar, func(r *run) { r.ballot(appeal).Ladder[0].Pass = 6; silence(r.ballot(appeal).Seats[:5]) }},
	{"a pass at no rung", HadItsBar, func(r *run) { r.ballot(committee).Rung = 4 }},
	{"a vote revealed after the verdict", HadItsBar, func(r *run) { r.ballot(appeal).Decided.Height-- }},
	{"one validator in two seats", HadItsBar, func(r *run) { r.ballot(audit).Seats[1] = r.ballot(audit).Seats[0] }},
	{"a leader that votes", HadItsBar, func(r *run) { r.round().Leader = 3 }},
	{"liars and too few honest seats", HadItsBar, func(r *run) {
		r.setup.Plain, r.setup.Liars[2], r.setup.Liars[3] = true, scenario.Cheat, scenario.Cheat
		b := r.ballot(appeal)
		b.Kind, b.Ladder[0].Pass, r.round().Appeals, r.event(0, appealed).Op = "committee", 6, nil, Read
		silence(b.Seats[6:])
	}},
	{"accepted before its committee", HadItsBar, func(r *run) { r.round().Accepted.Height = 3 }},
	{"accepted before its committee decided", HadItsBar, func(r *run) { r.ballot(committee).Decided.Height = 9 }},
	{"final though its audit fell", HadItsBar, func(r *run) { r.setup.Plain, r.ballot(audit).Verdict = true, "fell" }},
	{"a payout with no audit", Audited, func(r *run) { r.ballot(audit).Verdict = "moot" }},
	{"a payout with no audit, under plain rules", "", func(r *run) { r.setup.Plain, r.ballot(audit).Verdict = true, "moot" }},
	{"an audit that liars could pass", Audited, func(r *run) { r.ballot(audit).Ladder[0].Pass = 16; silence(r.ballot(audit).Seats[:7]) }},
	{"an audit whose bar is low, though all agreed", Audited, func(r *run) { r.ballot(audit).Ladder[0].Pass = 16 }},
	{"an audit that liars could have passed a rung lower", Audited, func(r *run) {
		r.ballot(audit).Ladder = []client.Rung{{Seats: 11, Pass: 11}, {Seats: 23, Pass: 23}}
	}},
	{"an audit of 22 in 23", "", func(r *run) { r.ballot(audit).Ladder[0].Pass = 22 }},
	{"an audit of 22 in 23, with a third drawn last", Audited, func(r *run) {
		b := r.ballot(audit)
		for b.Ladder[0].Pass = 22; len(b.Draw.Benched) < 33; {
			b.Draw.Benched = append(b.Draw.Benched, 99-len(b.Draw.Benched))
		}
	}},

	{"one key, two questions", SettledOnce, func(r *run) { r.event(1, submitted).Key = "key-0" }},
	{"one question, two records", SettledOnce, func(r *run) { r.records = append(r.records, r.records[0]) }},
	{"a result that nobody asked for", SettledOnce, func(r *run) {
		for node := range r.held {
			r.held[node] = append(r.held[node], &client.Question{ID: "ab", Status: client.Final})
		}
	}},
	{"a payment that is short", Payouts, func(r *run) { r.repeat(100, 90) }},
	{"an award that the terms do not give", Payouts, func(r *run) { r.repeat(0, 0) }},

	{"an appeal that is dropped", AppealsHeard, func(r *run) { r.round().Appeals = nil }},
	{"an appeal that is never decided", AppealsHeard, func(r *run) { r.ballot(appeal).Verdict = "moot" }},
	{"an appeal that missing votes could have won", AppealsHeard, func(r *run) {
		b := r.ballot(appeal)
		b.Verdict, b.Ladder[0].Fall = "split", 7
		silence(b.Seats[:7])
	}},
	{"a window that is cut short", AppealsHeard, func(r *run) {
		r.round().Appeals, r.event(0, appealed).Code, r.records[0].Ended.Clock = nil, 409, 6*time.Second
	}},
	{"a vote that was changed", VotesOpen, func(r *run) { r.ballot(appeal).Seats[0].Vote = "differs" }},
	{"a copied commitment", VotesOpen, func(r *run) { s := r.ballot(appeal).Seats; s[0].Commitment, s[0].Salt = s[1].Commitment, s[1].Salt }},
	{"a reveal with its commitment", VotesOpen, func(r *run) { s := &r.ballot(appeal).Seats[0]; s.Revealed = s.Committed }},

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
				checker.Record(r.records[i])
				for _, e := range r.events {
					if e.Question == r.records[i].ID {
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

func TestSharesNoDecidingCode(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"hall", "ballot", "contract", "record"} {
		if slices.Contains(pkg.Imports, "github.com/tallyhall/tallyhall/internal/"+name) {
			t.Errorf("the checker imports %s", name)
		}
	}
}

// BenchmarkQuestion checks one question of 5 events and 39 votes.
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
		c.Record(r)
	}
	Conclude(setup, c.Findings())
}
