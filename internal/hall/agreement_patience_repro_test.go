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

// Promise 8. Nobody lies, the patience is an hour, and a reading takes 8 s. The question's pages are down for well under an hour.
// The pause has grown so long that the next try is at the very end of the patience, and that try is cut off after 15 s.
func TestAnOutageShorterThanThePatienceCostsTheAnswer(t *testing.T) {
	for _, outage := range []time.Duration{20 * time.Minute, 30 * time.Minute, 45 * time.Minute, 50 * time.Minute, 55 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 100)
			agrSlow(c, func(record.Validator) time.Duration { return 8 * time.Second })
			agrAll(c, `{"hours": 60}`)
			for range 10 { // Steering learns how long a reading takes.
				c.claim(1, 1)
				c.finish()
			}
			agrAll(c, "no-pages")
			id := c.ask("over-48", "gale")
			c.run(outage)
			agrAll(c, `{"hours": 60}`)
			if q := agrEnd(c, id); q.Paid == 0 {
				t.Errorf("the pages were back after %v, and after %v it is %s", outage, q.Ended.Clock-q.Asked.Clock, agrTell(q))
			}
		})
	}
}

// Promises 7 and 8. A claim is pending when its contract is quarantined for two hours. Nothing else is wrong, except that in one
// case a reading takes 8 s, and in another a third withhold their reveals. Without the quarantine, each is paid.
func TestAQuarantineUsesUpThePatience(t *testing.T) {
	for _, test := range []struct {
		name       string
		quarantine time.Duration
		reading    time.Duration
		liar       conduct
	}{
		{"control, slow and a short quarantine", time.Minute, 8 * time.Second, reads(60)},
		{"slow", 2 * time.Hour, 8 * time.Second, reads(60)},
		{"control, withheld and a short quarantine", time.Minute, 3 * time.Second, conduct{answer: "withhold"}},
		{"withheld", 2 * time.Hour, 3 * time.Second, conduct{answer: "withhold"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			c := newCrowd(t, 100)
			agrSlow(c, func(record.Validator) time.Duration { return test.reading })
			agrAll(c, `{"hours": 60}`)
			for range 10 {
				c.claim(1, 1)
				c.finish()
			}
			c.divide(test.liar, reads(60))
			id := c.ask("over-48", "gale")
			c.block()
			agrOrder(c, record.Quarantine, "over-48")
			c.run(test.quarantine)
			agrOrder(c, record.Release, "over-48")
			released := c.hall.Now().Clock
			if q := agrEnd(c, id); q.Paid == 0 {
				t.Errorf("%v after its release it is %s", q.Ended.Clock-released, agrTell(q))
			}
		})
	}
}

// agrExcludesStrikes has an award that reads a text which models compare.
const agrExcludesStrikes = `
name: excludes
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: How long was it closed, from when, and why?
answer: {hours: number, began: time, cause: text}
equivalence: {hours: {within: 2}, began: {within: 5s}, cause: {principle: They name the same cause.}}
incident: {began: began, within: 30s}
award: 'answer.hours > params.threshold && !answer.cause.contains("strike") ? 100 : 0'
`

// Promises 7 and 8. A count has passed, and its text is being weighed when an epoch removes 12 honest validators of 100.
// Under a third of either set lie. A hearing on the subject would be drawn afresh, but one on wordings is not.
func TestAnEpochDuringWordingsVoidsAClearClaim(t *testing.T) {
	known.Bug(t, "H14")
	for name, onWordings := range map[string]bool{"control, during the first hearing": false, "during the wordings": true} {
		t.Run(name, func(t *testing.T) {
			c := newCrowd(t, 100)
			c.run(40 * time.Second)
			agrPolicy(c, "excludes", agrExcludesStrikes, `{"threshold": 48}`)
			c.run(20 * time.Second)
			changed := false
			c.mind = func(d kernel.Duty) conduct {
				if (d.Offered != nil) == onWordings && !changed {
					next := c.hall.Config()
					next.Members = slices.Clone(next.Members)
					for v := 88; v < 100; v++ {
						next.Members[v].Gone = true
					}
					c.change, changed = &hall.Change{Config: next}, true
				}
				if d.To < 29 && changed { // the most liars that 88 validators allow
					return conduct{answer: "withhold"}
				}
				return began(50*time.Second, "gale")
			}
			id := record.QuestionFor("payer", "q")
			c.mustTake(record.Request{Kind: record.Ask, App: "payer", Key: "q", Subject: "excludes", Body: []byte("{}")})
			if q := agrEnd(c, id); q.Status != certificate.Final {
				t.Errorf("every honest validator agrees, and it is undetermined (%s): %s", q.Cause, q.Reason)
			}
		})
	}
}
