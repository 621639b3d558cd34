package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// TestSlowSeatsAreLetFinish has only honest validators, and no fault. One subject takes each
// of them 6 s that cannot be remembered, as when sites conflict and are waited for and fetched again.
// Each says that it is slow as soon as that is unusual, and drops its work when it is released, as a judge does.
func TestSlowSeatsAreLetFinish(t *testing.T) {
	const takes = 6 * time.Second
	for _, validators := range []int{15, 17, 40, 400} { // The first is the control.
		t.Run(fmt.Sprint(validators), func(t *testing.T) {
			cfg := hall.DefaultConfig(make([]hall.Member, validators))
			cfg.Patience = 10 * time.Minute
			s := newStage(t, cfg)
			s.alone = true
			s.allAnswer("silent") // so the stage only reveals for them
			s.request(record.Request{Kind: record.Ask, App: "payer", Key: "q", Subject: "over-60", Body: []byte(`{"incident": "gale"}`)})

			type work struct {
				duty kernel.Duty
				done time.Time
			}
			id, asked, working, dropped := record.QuestionFor("payer", "q"), s.now, map[record.Validator]work{}, 0
			for s.ended[id] == nil && s.now.Sub(asked) < time.Hour {
				for _, duty := range s.block().Duties {
					_, busy := working[duty.To]
					switch {
					case duty.Kind == kernel.Sit && !busy:
						working[duty.To] = work{duty, s.now.Add(takes)}
						s.say(0, duty.To, record.Records{Excuses: []record.Excuse{{Hearing: duty.Hearing, Trouble: record.Slow}}})
					case duty.Kind == kernel.Release && busy:
						delete(working, duty.To)
						dropped++
					}
				}
				for v := range record.Validator(validators) {
					if w, busy := working[v]; busy && !s.now.Before(w.done) {
						delete(working, v)
						s.sit(w.duty, conduct{answer: `{"hours": 53}`}, record.Salt{byte(v)})
					}
				}
			}
			q := s.ended[id]
			if took := s.now.Sub(asked); q == nil || q.Status != certificate.Final || took > time.Minute {
				t.Fatalf("every seat would answer in %v, but the question took %v, and %d seats were made to drop their work; it ended %v %q", takes, took, dropped, q.Status, q.Reason)
			}
		})
	}
}
