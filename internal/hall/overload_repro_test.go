package hall_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A hangingSites plays honest validators for whom all sites of the application "claimant" hang.
// As in a real judge, a seat gives up after three fetches of 5 s, and has used no model meanwhile.
type hangingSites struct {
	*crowd
	trying map[hangingSeat]certificate.Clock // until when
}

type hangingSeat struct {
	hearing record.HearingID
	v       record.Validator
}

func newHangingSites(t *testing.T, patience string) *hangingSites {
	h := &hangingSites{crowd: newCrowd(t, 4, func(cfg *hall.Config) { cfg.Patience = 2 * time.Minute }), trying: map[hangingSeat]certificate.Clock{}}
	h.unverified = true
	h.mind = func(d kernel.Duty) conduct {
		if d.Asker.Owner == "claimant" {
			return conduct{answer: "silent"}
		}
		return reads(60)
	}
	h.mustTake(record.Request{Kind: record.Publish, App: "claimant", Body: fmt.Appendf(nil, template, "hanging", "", "", everyTime+"patience: "+patience)},
		record.Request{Kind: record.Create, App: "claimant", Subject: "hanging", Body: []byte(`[{"id":"hangs","params":{"threshold":1}}]`)})
	return h
}

// flood applies one block with so many questions on those sites, and returns how many of them were refused.
// Until the other application has asked so many claims, one of them is somewhere among those questions.
func (h *hangingSites) flood(n, claims int) (refused int) {
	place := h.random.IntN(n)
	for i := range n {
		if i == place && len(h.asked) < claims {
			h.ask("over-48", fmt.Sprint("i", len(h.asked)))
		}
		key := fmt.Sprint("h", h.hall.Now().Height, "-", i)
		h.request(record.Request{Kind: record.Ask, App: "claimant", Key: key, Subject: "hangs", Body: fmt.Appendf(nil, `{"incident": %q}`, key)})
	}
	effects := h.block()
	for _, d := range effects.Duties {
		switch seat := (hangingSeat{d.Hearing, d.To}); {
		case d.Kind == kernel.Release:
			delete(h.trying, seat)
		case d.Asker.Owner == "claimant":
			h.trying[seat] = effects.Now.Clock + 15*time.Second
		}
	}
	for seat, until := range h.trying {
		if effects.Now.Clock >= until {
			h.say(0, seat.v, record.Records{Excuses: []record.Excuse{{Hearing: seat.hearing, Trouble: record.NoPages}}})
			delete(h.trying, seat)
		}
	}
	for _, reply := range effects.Replies {
		if reply.Refusal != nil {
			refused++
		}
	}
	return refused
}

// One application asks 60 questions a second about sites that hang, far within its ration. Another then asks clear
// claims, which take ten seconds on their own. All four validators are honest, and their models are idle.
func TestSitesThatHangDelayOnlyTheirOwnApplication(t *testing.T) {
	t.Parallel()
	const claims = 40
	for name, flood := range map[string]struct {
		each     int // in a block
		patience string
	}{
		"control, 10 a second":     {5, "1s"},
		"60 a second, patience 1s": {30, "1s"},
		"60 a second, patience 2m": {30, "2m"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, refused := newHangingSites(t, flood.patience), 0
			for range 2 * time.Minute / blockTime {
				refused += h.flood(flood.each, 0)
			}
			began := h.hall.Now().Clock
			for h.hall.Now().Clock < began+10*time.Minute {
				refused += h.flood(flood.each, claims)
			}
			open, late := 0, 0
			for _, id := range h.asked {
				if q := h.ended[id]; h.hall.Record(id) != nil {
					open++
				} else if q == nil || !paid(q) || q.Ended.Clock-q.Asked.Clock > 30*time.Second {
					late++
				}
			}
			if open+late > 0 {
				t.Errorf("of the other application's %d claims, whose patience is 2m, %d are still open after 10m and %d were late or refused; %d questions were refused, and %d are parked",
					claims, open, late, refused, h.hall.Census().Parked)
			}
		})
	}
}

// Of ten validators, three liars commit and never reveal, two honest ones slip, and one honest one cannot vote,
// which the hall knows. The reason, which is sealed with the result, accuses that one with the liars.
func TestOnlyThoseWhoWithheldAreNamed(t *testing.T) {
	known.Bug(t, "V4")
	t.Parallel()
	const unable = 8
	for _, trouble := range []string{"down", "no-model", "no-pages"} {
		t.Run(trouble, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 10)
			for v := range record.Validator(10) {
				switch {
				case c.lies(v):
					c.behave(v, conduct{answer: "withhold"})
				case v == unable:
					c.behave(v, conduct{answer: trouble})
				case v < 5:
					c.behave(v, reads(80))
				default:
					c.behave(v, reads(60))
				}
			}
			id := c.ask("over-48", "kessa")
			c.finish()
			_, named, found := strings.Cut(c.ended[id].Reason, "withheld their answers:")
			if !found || strings.Contains(named, fmt.Sprint("v", unable)) {
				t.Errorf("v%d is honest and %s, and the reason is: %s", unable, trouble, c.ended[id].Reason)
			}
		})
	}
}

// A report is corrected from 60 hours to 70 while a hearing climbs. Both pay the same. All 40 validators are honest
// and read without a slip: most of those called first see the old pages, and the rest the new, each with its sites in step.
func TestACorrectionBetweenTwoCallsIsReadAgain(t *testing.T) {
	known.Bug(t, "V5")
	t.Parallel()
	for name, oldPages := range map[string]int{"control, it comes early": 5, "it comes halfway": 22} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, read := newCrowd(t, 40), 0
			c.mind = func(d kernel.Duty) conduct {
				if d.Kind == kernel.Sit {
					read++
				}
				if read <= oldPages && read%7 != 0 { // One in seven is late to read.
					return reads(60)
				}
				return reads(70)
			}
			id := c.ask("over-48", "kessa")
			c.finish()
			if q := c.ended[id]; !paid(q) {
				t.Errorf("every validator found that it pays, and it ended after %d of its %d rounds: %s", len(q.Rounds), certificate.FirstRounds, q.Reason)
			}
		})
	}
}
