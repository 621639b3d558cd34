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

// Promise 1. Nobody lies, and every setting is the default. Six policies each have one appeal parked, because the pages
// of that incident are down. Later claims on them are accepted, and wait in memory, until the application is full.
// A parked hearing is resumed only if its application is not full, and only that hearing can make room.
func TestAParkedAppealIsNeverResumedOnceThoseBehindItFillTheHall(t *testing.T) {
	for name, claims := range map[string]int{"control, with room left": 12_000, "full": 24_000} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 7)
			c.unverified = true
			const policies = 6
			var heads []record.QuestionID
			for p := range policies {
				c.mustTake(record.Request{Kind: record.Create, App: "payer", Subject: "plain",
					Body: fmt.Appendf(nil, `[{"id": "p%d", "params": {"threshold": 48}, "appellants": ["claimant"]}]`, p)})
			}
			agrAll(c, `{"hours": 31}`)
			for p := range policies {
				heads = append(heads, c.ask(fmt.Sprint("p", p), "gale"))
			}
			agrAwait(c, heads[0])
			c.mind = func(d kernel.Duty) conduct {
				if d.Appeal {
					return conduct{answer: "no-pages"}
				}
				return reads(31)
			}
			for _, id := range heads {
				c.appeal(id, certificate.Claimant)
			}
			for block := range claims / 600 { // 1,200 claims a second
				for i := range 600 {
					c.ask(fmt.Sprint("p", i%policies), fmt.Sprint("later-", block))
				}
				c.block()
			}
			acknowledged := c.hall.Open()

			agrAll(c, `{"hours": 31}`) // The pages are back, after under a minute.
			for i := 0; i < int(3*time.Hour/blockTime) && c.hall.Open() > 0; i++ {
				c.block()
			}
			if open := c.hall.Open(); open > 0 {
				c.ask("over-48", "elsewhere")
				t.Errorf("three hours after the outage, with a patience of %v, %d of %d acknowledged questions have not ended: %+v.\nA claim on another policy gets: %v",
					c.cfg.Patience, open, acknowledged, c.hall.Census(), c.block().Replies[0].Refusal)
			}
		})
	}
}

// The timed line is not looked at while most models are down, so what is parked there outlives its patience.
func TestAQuestionOutlivesItsPatienceWhileTheModelsAreDown(t *testing.T) {
	known.Bug(t, "H17")
	c := newCrowd(t, 40)
	c.allAnswer("no-pages")
	before := c.ask("over-48", "gale")
	c.run(2 * time.Minute)
	c.allAnswer("no-model")
	c.run(5 * time.Second)
	control := c.ask("over-60", "fog")
	c.run(3 * time.Hour)
	if c.ended[control] == nil {
		t.Fatal("the control did not end")
	}
	if c.ended[before] == nil {
		t.Errorf("with a patience of %v, the later question ended after %v, and the earlier is still %s after 3h",
			c.cfg.Patience, c.ended[control].Ended.Clock-c.ended[control].Asked.Clock, c.hall.Record(before).Status)
	}
}

// Resume asks only whether the first question on a hearing has room. So an application that keeps itself
// full also keeps parked the questions of other applications that share the hearing.
func TestAFullApplicationKeepsAnothersQuestionParked(t *testing.T) {
	for name, fills := range map[string]bool{"control": false, "full": true} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 7, func(cfg *hall.Config) { cfg.MaxOpen, cfg.Patience = 100, time.Minute })
			c.unverified = true
			c.mustTake(record.Request{Kind: record.Create, App: "claimant", Subject: "plain", Body: []byte(`[{"id": "own", "params": {"threshold": 48}}]`)})
			agrAll(c, "no-pages")
			c.ask("over-48", "gale")
			c.request(record.Request{Kind: record.Ask, App: "claimant", Key: "k", Subject: "own", Body: []byte(`{"incident": "gale"}`)})
			c.run(10 * time.Second)
			agrAll(c, `{"hours": 60}`)
			for range 10 * time.Minute / blockTime {
				for i := 0; i < 100 && fills; i++ { // Most are refused. They come before Resume, so they take any room.
					c.ask("over-60", "fog")
				}
				c.block()
			}
			if id := record.QuestionFor("claimant", "k"); c.ended[id] == nil {
				t.Errorf("an application with one question open has it %s ten minutes after the outage, with a patience of a minute", c.hall.Record(id).Status)
			}
		})
	}
}
