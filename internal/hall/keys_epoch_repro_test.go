package hall_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// keysSwap begins an epoch in which these validators have left, and as many have joined.
func keysSwap(s *stage, newcomers conduct, leavers ...record.Validator) {
	next := s.hall.Config()
	next.Members = slices.Clone(next.Members)
	for _, v := range leavers {
		next.Members = append(next.Members, hall.Member{})
		next.Members[v].Gone = true
	}
	s.change = &hall.Change{Config: next}
	s.block()
	for range leavers {
		s.down, s.conduct = append(s.down, false), append(s.conduct, conduct{})
		s.behave(record.Validator(len(s.down)-1), newcomers)
	}
}

func keysAllBehave(s *stage, c conduct) {
	for v := range s.conduct {
		s.behave(record.Validator(v), c)
	}
}

func keysRun(s *stage, d time.Duration) {
	for range d / blockTime {
		s.block()
	}
}

// A hearing on wordings is by the draw of its count, and is never drawn afresh. If validators
// leave before it has passed, a claim whose award reads text can no longer get an answer.
func TestAClaimWhoseTextMattersOutlastsAChange(t *testing.T) {
	known.Bug(t, "H14")
	honest, outage := conduct{answer: `{"hours": 53, "cause": "strike"}`}, conduct{answer: "no-model"}
	for _, contract := range []string{"worded", "blamed"} { // The award of the first reads no text: it is the control.
		ask := func(s *stage) record.QuestionID {
			s.alone = true
			s.mustTake(record.Request{Kind: record.Ask, App: "payer", Key: "q", Subject: contract, Body: []byte("{}")})
			return record.QuestionFor("payer", "q")
		}
		counted := func(s *stage, id record.QuestionID) bool { return len(s.hall.Question(id).Rounds[0].Wordings) > 0 }
		expectPaid := func(s *stage, id record.QuestionID) {
			for s.ended[id] == nil {
				s.block()
			}
			if q := s.ended[id]; q.Status != certificate.Final || q.Paid != 100 {
				s.t.Errorf("every honest validator gives one answer, and at %v the claim is %s: %s", q.Ended.Clock, q.Status, q.Reason)
			}
		}

		// Nobody lies. The models go out just as the count passes, and are back after a minute and two changes.
		t.Run("two changes in an outage/"+contract, func(t *testing.T) {
			s := newStage(t, hall.DefaultConfig(make([]hall.Member, 10)))
			s.allAnswer(honest.answer)
			s.mind = func(duty kernel.Duty) conduct {
				return map[bool]conduct{true: honest, false: outage}[duty.Offered == nil]
			}
			id := ask(s)
			for !counted(s, id) {
				s.block()
			}
			s.mind = nil
			keysAllBehave(s, outage)
			for _, leavers := range [][]record.Validator{{0, 1, 2}, {3, 4, 5}} {
				keysRun(s, 30*time.Second)
				keysSwap(s, outage, leavers...)
			}
			keysAllBehave(s, honest)
			expectPaid(s, id)
		})

		// There is no outage. Thirteen of forty are silent liars, and four honest ones are swapped just after the count.
		t.Run("a tenth replaced/"+contract, func(t *testing.T) {
			s := newStage(t, hall.DefaultConfig(make([]hall.Member, 40)))
			s.allAnswer(honest.answer)
			for v := range 13 {
				s.conduct[v].answer = "silent"
			}
			id := ask(s)
			for !counted(s, id) {
				s.block()
			}
			keysSwap(s, honest, 13, 14, 15, 16)
			expectPaid(s, id)
		})
	}
}

// A quarantine is an order, and no fault: "its open ones wait". But their patience runs out meanwhile, so once
// they are released the first trouble, however short, ends them as a fault that outlasted the patience.
func TestAQuarantineDoesNotUseUpThePatience(t *testing.T) {
	honest := conduct{answer: `{"hours": 53}`}
	for _, held := range []time.Duration{time.Minute, 2 * time.Hour} { // The patience is an hour, so the first is the control.
		t.Run(held.String(), func(t *testing.T) {
			s := newStage(t, hall.DefaultConfig(make([]hall.Member, 7)))
			s.alone = true
			s.allAnswer(honest.answer)
			order := func(action record.OrderAction, serial uint64) {
				for v := range record.Validator(5) {
					body := record.OrderBody{Validator: v, Action: action, Target: "over-48", Serial: serial}
					s.say(0, v, record.Records{Requests: []record.Request{{Kind: record.Order, Body: body.Encode()}}})
				}
			}
			s.mustTake(record.Request{Kind: record.Ask, App: "payer", Key: "q", Subject: "over-48", Body: []byte("{}")})
			order(record.Quarantine, 0)
			keysRun(s, held)
			order(record.Release, 1)
			keysAllBehave(s, conduct{answer: "no-pages"}) // The sites are down for ten seconds.
			keysRun(s, 10*time.Second)
			keysAllBehave(s, honest)
			id := record.QuestionFor("payer", "q")
			for s.ended[id] == nil {
				s.block()
			}
			if q := s.ended[id]; q.Status != certificate.Final {
				t.Errorf("after a fault of ten seconds the claim is %s: %s", q.Status, q.Reason)
			}
		})
	}
}
