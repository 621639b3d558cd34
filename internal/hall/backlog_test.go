package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An application pays for its questions at a steady rate, and those that wait on disk take no
// room. In these attacks it lets them pile up for as long as it likes, and then lets them all go.

// hoard makes the contract "hoard". A template that is costly, by its price, keeps the numbers small.
func hoard(t *testing.T, cfg hall.Config, more string) *stage {
	s := newStage(t, cfg)
	s.alone = true
	list := "[" + strings.Repeat("1,", 49) + "1]"
	loop := "'{{ false && " + list + ".all(a, " + list + ".all(b, a > 0)) }}'"
	source := strings.Replace(fmt.Sprintf(template, "hoard", "", "", everyTime+more), "How long was it closed?", loop, 1)
	s.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(source)},
		record.Request{Kind: record.Create, App: "payer", Subject: "hoard", Body: fmt.Appendf(nil, `[{"id":"hoard","params":{"threshold":1},"holder":"%x"}]`, fuzzHolder)})
	s.allAnswer(`{"hours":53}`)
	return s
}

// askMany asks about one incident in one block, and returns how many were taken.
func (s *stage) askMany(n int, incident string) (taken int) {
	for i := range n {
		s.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(incident, "-", i), Subject: "hoard", Body: []byte(`{"incident":"` + incident + `"}`)})
	}
	for _, reply := range s.block().Replies {
		if reply.Refusal == nil {
			taken++
		}
	}
	return taken
}

func (s *stage) pass(d time.Duration) {
	for range d / blockTime {
		s.block()
	}
}

func TestAttackLettingALongDocketGoAtOnce(t *testing.T) {
	s := hoard(t, hall.DefaultConfig(make([]hall.Member, 4)), "order: submission")
	s.mind = func(duty kernel.Duty) conduct {
		return conduct{answer: map[bool]string{true: "no-pages", false: `{"hours":53}`}[duty.Hearing == 1]}
	}
	asked := s.askMany(1, "head")
	for i := range 60 {
		asked += s.askMany(100, fmt.Sprint("behind-", i))
	}
	s.pass(5 * time.Second)

	s.mind = nil
	mostAccepted, mostEnded := 0, 0
	for i := 0; i < 200 && s.hall.Open() > 0; i++ {
		effects, accepted := s.block(), 0
		for _, notice := range effects.Notices {
			if notice.Kind == kernel.Accepted {
				accepted++
			}
		}
		mostAccepted, mostEnded = max(mostAccepted, accepted), max(mostEnded, len(effects.Ended))
	}
	if asked < 4000 || len(s.ended) != asked || max(mostAccepted, mostEnded) > asked/2 {
		t.Errorf("of %d, %d ended; one block accepted %d, and one ended %d", asked, len(s.ended), mostAccepted, mostEnded)
	}
}

func TestAttackBringingBackMoreThanFitsInMemory(t *testing.T) {
	cfg := hall.DefaultConfig(make([]hall.Member, 4))
	cfg.MaxOpen = 100
	s, asked := hoard(t, cfg, ""), 0
	s.allAnswer("no-model")
	for i := range 20 {
		asked += s.askMany(40, fmt.Sprint("parked-", i))
		s.pass(2 * time.Second)
	}

	s.allAnswer(`{"hours":53}`)
	most := 0
	for i := 0; i < 1000 && s.hall.Open() > 0; i++ {
		s.block()
		most = max(most, s.hall.Open()-s.hall.Census().Shelved)
	}
	if asked < 600 || len(s.ended) != asked || most > 2*cfg.MaxOpen {
		t.Errorf("of %d, %d ended, and %d were in memory at once", asked, len(s.ended), most)
	}
}

// A holder's appeal needs no allowance, and a payer can be the holder of its own policies.
func TestAttackAppealingEverythingAtOnce(t *testing.T) {
	cfg := hall.DefaultConfig(make([]hall.Member, 4))
	cfg.Steering.MostLive = 5
	s := hoard(t, cfg, "appeal_window: 5m")
	asked := s.askMany(400, "x")
	s.pass(10 * time.Second)
	for _, q := range openIn(s.hall) {
		s.request(record.Request{Kind: record.Appeal, App: record.HolderName(fuzzHolder), Key: "k", Subject: q.ID.String()})
	}
	most := 0
	for i := 0; i < 3000 && s.hall.Open() > 0; i++ {
		s.block()
		most = max(most, s.hall.Pulse().Hearings)
	}
	heard := 0
	for _, q := range s.ended {
		if len(q.Appeals) == 1 && q.Appeals[0].Result == certificate.Lost {
			heard++
		}
	}
	if heard != asked || most > asked/4 {
		t.Errorf("of %d appeals %d were heard, and %d at once", asked, heard, most)
	}
}

// Anyone who may read a contract has its docket walked while blocks wait.
func TestAttackADocketOfGaps(t *testing.T) {
	s := newStage(t, hall.DefaultConfig(make([]hall.Member, 4)))
	s.alone = true
	s.mustTake(record.Request{Kind: record.Publish, App: "payer", Body: []byte(rich + "order: submission")},
		record.Request{Kind: record.Create, App: "payer", Subject: "rich", Body: []byte(`[{"id":"gaps"}]`)})
	s.allAnswer("silent")
	const gaps = 5000
	for i := range gaps + 2 { // With a share of 0, one ends as soon as it has its position.
		s.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(i), Subject: "gaps", Body: fmt.Appendf(nil, `{"share":%d}`, max(1-i, i-gaps, 0))})
	}
	s.mustTake()
	for q := range s.hall.OnDocket("gaps") {
		if q.Position > gaps {
			t.Errorf("it was walked as far as position %d", q.Position)
		}
	}
}

// The application's own site tells every seat something else. A count then takes a hundred times
// a question's price, and any number of questions can share the hearing, each with a count of its own.
func TestAttackSharingAHearingThatIsCostlyToCount(t *testing.T) {
	s := newStage(t, hall.DefaultConfig(make([]hall.Member, 120)))
	s.alone = true
	s.mind = func(duty kernel.Duty) conduct {
		if duty.Asker.Submission.App == "claimant" {
			return conduct{answer: `{"hours":53,"cause":"fog"}`}
		}
		return conduct{answer: fmt.Sprintf(`{"hours":%d,"cause":"%s"}`, 100+10*int(duty.To), strings.Repeat("𐍈", 490))}
	}
	s.mustTake(record.Request{Kind: record.Create, App: "claimant", Subject: "worded", Body: []byte(`[{"id":"other","params":{"threshold":1}}]`)})
	const asked = 3000
	for i := range asked {
		s.request(record.Request{Kind: record.Ask, App: "payer", Key: fmt.Sprint(i), Subject: "worded", Body: []byte("{}")})
	}
	s.unverified = true
	most, other := 0, record.QuestionFor("claimant", "k")
	for i := 0; i < 1000 && len(s.ended) <= asked; i++ {
		most = max(most, len(s.block().Ended))
		if i == 8 {
			s.request(record.Request{Kind: record.Ask, App: "claimant", Key: "k", Subject: "other", Body: []byte(`{"incident":"x"}`)})
		}
	}
	if len(s.ended) <= asked || most == asked || s.ended[other].Status != certificate.Final {
		t.Errorf("%d ended, %d of them in one block", len(s.ended), most)
	}
}
