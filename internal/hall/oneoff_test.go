package hall_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/dossier"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

func oneOffStage(t *testing.T) *stage {
	return newStage(t, hall.DefaultConfig(make([]hall.Member, 10)))
}

// askOneOff gives the question a page of its own, and returns once it has been taken.
func (s *stage) askOneOff(asked record.OneOff) record.QuestionID {
	s.t.Helper()
	s.keys++
	key := fmt.Sprint("one-off-", s.keys)
	asked.Question, asked.Sources = key+"?", append(asked.Sources, "http://a.example/"+key)
	id := record.QuestionFor("payer", key)
	s.mustTake(record.Request{Kind: record.Ask, App: "payer", Key: key, Subject: record.OneOffContract(id), Body: must(asked.Args())})
	return id
}

// allRead has every seat find the first source, and give an answer.
func (s *stage) allRead(answer string) {
	s.mind = func(kernel.Duty) conduct { return conduct{answer: answer, read: 1} }
}

func (s *stage) runOneOff(id record.QuestionID, until func(*certificate.Question) bool) *certificate.Question {
	s.t.Helper()
	for range 5 * time.Minute / blockTime {
		if q := s.ended[id]; q != nil {
			return q
		} else if q := s.hall.Record(id); until != nil && until(q) {
			return q
		}
		s.block()
	}
	s.t.Fatalf("%s is still open", id)
	return nil
}

func isAccepted(q *certificate.Question) bool { return q.Status == certificate.Accepted }

func (s *stage) rowsByTable() map[string]int {
	rows := map[string]int{}
	for key := range s.hall.Books().Shelf().From(nil) {
		rows[string(key[:2])]++
	}
	return rows
}

func TestAOneOffsOutcomeSaysWhatItsSourcesSettle(t *testing.T) {
	choice := record.OneOff{Answer: "choice", Choices: []string{"open", "shut"}}
	for _, c := range []struct {
		asked        record.OneOff
		said, answer string
		want         client.Outcome
	}{
		{record.OneOff{Answer: "bool"}, `{"value":true}`, `{"value":true}`, client.OutcomeAwarded},
		{record.OneOff{Answer: "bool"}, `{"value":false}`, `{"value":false}`, client.OutcomeDenied},
		{record.OneOff{Answer: "number"}, `{"value":0}`, `{"value":0}`, client.OutcomeAwarded},
		{record.OneOff{Answer: "number"}, `{"value":{"over":48}}`, `{"value":{"over":48}}`, client.OutcomeAwarded},
		{choice, `{"value":"shut"}`, `{"value":"shut"}`, client.OutcomeAwarded},
		{record.OneOff{Answer: "bool"}, "nothing", `{"inconclusive":"too_early"}`, client.OutcomeUnresolved},
		{choice, "conflict", `{"inconclusive":"sources_conflict"}`, client.OutcomeUnresolved},
		{record.OneOff{Answer: "bool"}, "no-pages", "", client.OutcomeUnresolved},
	} {
		s := oneOffStage(t)
		s.allRead(c.said)
		q := s.runOneOff(s.askOneOff(c.asked), nil)
		got := client.Sealed(new(view.Result(q, record.Digest{})))
		if got.Outcome != c.want || string(got.Answer) != c.answer || got.Paid != 0 || got.Template != record.OneOffTemplate {
			t.Errorf("on %s: got %+v; want %s", c.said, got, c.want)
		} else if c.answer != "" && !q.Sure {
			t.Errorf("on %s: it had no sure count", c.said)
		}
	}
}

func TestOneOffsLeaveNothingInTheHall(t *testing.T) {
	s := oneOffStage(t)
	before, kept := s.rowsByTable(), s.hall.Books().Accounts["payer"].Kept
	traces := []string{"furlongs"}
	for _, said := range []string{`{"value":1}`, "nothing", "no-pages"} {
		for _, window := range []string{"", "40s"} { // With the second, it waits on the shelf.
			s.allRead(said)
			q := s.runOneOff(s.askOneOff(record.OneOff{Answer: "number", Unit: traces[0], AppealWindow: window, Patience: "5s"}), nil)
			traces = append(traces, q.Contract, string(q.ID[:]), q.Submission.Key)
		}
	}
	s.run(2 * time.Minute)
	if after := s.rowsByTable(); !maps.Equal(before, after) {
		t.Errorf("the shelf had %v, and has %v", before, after)
	}
	if more := s.hall.Books().Accounts["payer"].Kept - kept; more != 0 {
		t.Errorf("the asker is charged for %d bytes more", more)
	}
	for _, trace := range traces {
		if bytes.Contains(snapshotOf(s.hall), []byte(trace)) {
			t.Errorf("the state still has %q", trace)
		}
	}
}

func TestAnAppealOverturnsAOneOffAndLeavesOnlyItsReceipt(t *testing.T) {
	s := oneOffStage(t)
	want := s.rowsByTable()
	want["aa"]++
	s.allRead(`{"value":"open"}`)
	id := s.askOneOff(record.OneOff{Answer: "choice", Choices: []string{"open", "shut"}, Appellants: []string{"claimant"}, AppealWindow: "40s"})
	s.runOneOff(id, isAccepted)
	s.allRead(`{"value":"shut"}`)
	s.mustTake(record.Request{Kind: record.Appeal, App: "claimant", Key: "appeal", Subject: id.String()})
	if q := s.runOneOff(id, nil); q.Status != certificate.Final || string(q.Outcome().Answer) != `{"value":"shut"}` {
		t.Errorf("it is %s, with %s", q.Status, q.Outcome().Answer)
	}
	s.run(time.Minute)
	if got := s.rowsByTable(); !maps.Equal(got, want) {
		t.Errorf("the shelf has %v; want %v", got, want)
	}
}

func TestAOneOffHasTheNetworksWindowOnlyIfOthersMayAppeal(t *testing.T) {
	cfg := hall.DefaultConfig(make([]hall.Member, 10))
	cfg.AppealWindow = 2 * time.Hour
	s := newStage(t, cfg)
	s.allRead(`{"value":true}`)
	for want, asked := range map[time.Duration]record.OneOff{
		time.Second:      {},
		2 * time.Hour:    {Appellants: []string{"claimant"}},
		10 * time.Second: {Appellants: []string{"claimant"}, AppealWindow: "10s"},
		24 * time.Hour:   {AppealWindow: "24h"},
	} {
		asked.Answer = "bool"
		if got := s.hall.Record(s.askOneOff(asked)).Limits.Window; got != want {
			t.Errorf("%+v has a window of %s; want %s", asked, got, want)
		}
	}
}

// Its contract is made in the block that takes it, and again for an export. Its date is that of the block between.
func TestAOneOffThatWasDatedLaterHasTheSameGroundsOnceItsContractHasGone(t *testing.T) {
	s := oneOffStage(t)
	s.tamper = func(b *hall.Block) { b.Undated = len(b.Batches) }
	s.allRead(`{"value":true}`)
	id := s.askOneOff(record.OneOff{Answer: "bool"})
	taken, stored := s.hall.Now().Unix, s.hall.Books().Contract(record.OneOffContract(id)).History[0]
	q := s.runOneOff(id, nil)
	s.run(time.Minute)
	if q.Asked.Unix == taken || s.hall.Books().Contract(q.Contract) != nil {
		t.Fatal("it was dated as it was taken, or its contract is still there")
	}
	want := dossier.Stretch{Kind: stored.Kind.String(), At: stored.At, From: stored.From, Until: stored.Until, Params: string(stored.Params)}
	if got := dossier.GroundsOf(s.hall, q).Terms.History[0]; got != want {
		t.Errorf("its export has %+v, and it was sealed with %+v", got, want)
	}
}
