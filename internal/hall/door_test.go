package hall_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// newDoor has four validators that report a health in every block, and never finish a reading.
func newDoor(t *testing.T, health *record.Health) *stage {
	s := newStage(t, hall.DefaultConfig(make([]hall.Member, 4)))
	s.alone, s.unverified = true, true
	s.allAnswer("silent")
	s.mustTake(record.Request{Kind: record.Create, App: "claimant", Subject: "plain", Body: []byte(`[{"id":"other","params":{"threshold":1}}]`)})
	s.tamper = func(b *hall.Block) {
		for v := range record.Validator(4) {
			b.Batches = append(b.Batches, record.Verified{Batch: &record.Batch{From: v, Height: b.Height - 1, Records: record.Records{Health: []record.Health{*health}}}})
		}
	}
	s.run(time.Second)
	return s
}

// burst applies a block with so many questions, each on a subject of its own.
func (s *stage) burst(app, contract string, questions int) (taken int) {
	for range questions {
		s.keys++
		s.request(record.Request{Kind: record.Ask, App: app, Key: fmt.Sprint("k", s.keys), Subject: contract, Body: fmt.Appendf(nil, `{"incident": "i%d"}`, s.keys)})
	}
	for _, reply := range s.block().Replies {
		if reply.Refusal == nil {
			taken++
		}
	}
	return taken
}

func TestOneApplicationsBacklogShutsOutNoOther(t *testing.T) {
	t.Parallel()
	health := record.Health{Slots: 256}
	s := newDoor(t, &health)
	s.burst("payer", "over-48", 100)
	s.run(2 * time.Second)
	health.Backlog = time.Minute
	s.run(2 * time.Second)
	for range 5 {
		if own, other := s.burst("payer", "over-48", 1), s.burst("claimant", "other", 1); own != 0 || other != 1 {
			t.Fatalf("it took %d of the application that has the backlog, and %d of the other", own, other)
		}
	}
}

// At the usual two pages a second, 1,200 take ten minutes. A block's questions count only from the next.
func TestIdleModelsDoNotOpenTheDoorPastWhatSitesAllow(t *testing.T) {
	t.Parallel()
	s, taken := newDoor(t, &record.Health{Slots: 256, Backlog: record.Labouring}), 0
	for range 30 {
		taken += s.burst("payer", "over-48", 100)
	}
	if taken < 1100 || taken > 1400 {
		t.Errorf("it took %d questions, though none has ended", taken)
	}
}

func TestASlowTemplateThatIsNoLongerAskedLoosensNoLimit(t *testing.T) {
	t.Parallel()
	health := record.Health{Slots: 256, Backlog: record.Labouring}
	s := newDoor(t, &health)
	var slow hall.Effects
	s.mind = func(d kernel.Duty) conduct {
		slow.Duties = append(slow.Duties, d)
		return conduct{answer: "silent"}
	}
	for range 10 {
		s.burst("payer", "once-48", 1)
	}
	s.run(time.Minute)
	s.mind = nil
	s.allAnswer(`{"hours":3}`)
	for _, d := range slow.Duties {
		late := hall.Effects{}
		late.Now, late.Duties = s.hall.Now(), []kernel.Duty{d}
		s.act(late)
		s.block()
	}
	for _, wantShut := range []bool{false, true} {
		health.Backlog = time.Minute
		s.run(2 * time.Second)
		if s.hall.Shut() != wantShut {
			t.Errorf("at %v, a backlog of a minute shuts the door: %t", s.hall.Now().Clock, !wantShut)
		}
		health.Backlog = 0
		s.run(11 * time.Minute)
	}
}
