package hall_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// settledByDetail pays by the hour, and once for each incident.
const settledByDetail = `
name: detail
params: {threshold: number}
args: {incident: {type: slug, default: latest}}
sources: '["http://a.example/" + args.incident, "http://b.example/" + args.incident]'
prompt: How long was it closed, from when, and why?
answer: {hours: number, began: time, cause: text}
equivalence: {hours: {within: 2}, began: {within: 10s}, cause: {principle: They name the same cause.}}
incident: {began: began, within: 40s}
award: 'answer.hours > params.threshold ? int(answer.hours - params.threshold) * 100 : 0'
`

// appealTwice has one closure paid, and a claim on a second accepted. The seats of the payer's appeals then have another mind.
func appealTwice(t *testing.T, validators int, first conduct, then func(*crowd)) *certificate.Question {
	c := newCrowd(t, validators, noBench)
	c.run(40 * time.Second)
	c.insure("detail", settledByDetail, `{"threshold": 48}`)
	c.run(time.Minute)
	c.agreeOn(closureOf(51, 50*time.Second, "gale").answer)
	c.end(c.ask("detail", "earlier"))
	c.agreeOn(first.answer)
	id := c.ask("detail", "x")
	c.answer(id)
	then(c)
	for range 2 {
		c.appeal(id, certificate.Payer)
		c.answer(id)
	}
	return c.end(id)
}

// Each correction is within the tolerances. An earlier closure began at 50 s.
func TestAnAppealTakesACorrectionWithinTheTolerances(t *testing.T) {
	t.Parallel()
	const apart, together = 94 * time.Second, 86 * time.Second
	for name, test := range map[string]struct {
		first, then conduct
		owed        int64
	}{
		"a text":                         {closureOf(51, apart, "gale"), closureOf(51, apart, "sabotage"), 300},
		"a beginning, against the claim": {closureOf(51, apart, "gale"), closureOf(51, together, "gale"), 0},
		"a beginning, for the claim":     {closureOf(51, together, "gale"), closureOf(51, apart, "gale"), 300},
		"a number":                       {closureOf(51, apart, "gale"), closureOf(49, apart, "gale"), 100},
		"all three":                      {closureOf(51, together, "sabotage"), closureOf(49, apart, "gale"), 100},
	} {
		for liars, liar := range map[string]conduct{"nobody lies": test.then, "liars keep the old": test.first, "liars find nothing": {answer: "nothing"}, "liars are down": {answer: "silent"}} {
			for _, validators := range []int{4, 100} {
				t.Run(fmt.Sprint(name, ", ", liars, ", of ", validators), func(t *testing.T) {
					t.Parallel()
					q := appealTwice(t, validators, test.first, func(c *crowd) {
						c.divide(liar, test.then)
						c.slowDown(func(v record.Validator) time.Duration { // Liars need no model.
							if c.lies(v) {
								return 0
							}
							return time.Duration(1+v%4) * time.Second
						})
					})
					if got, want := causeIn(q.Outcome().Answer), causeIn([]byte(test.then.answer)); got != want {
						t.Errorf("its cause is %q, and not %q", got, want)
					}
					if q.Status != certificate.Final || q.Paid != test.owed || q.Appeals[0].Result != certificate.Won || q.Appeals[1].Result != certificate.Lost {
						t.Errorf("%d was owed, and %d paid after %d overturns. It is %s", test.owed, q.Paid, q.Overturns(), tellOf(q))
					}
				})
			}
		}
	}
}

func causeIn(answer []byte) string {
	var fields struct{ Cause string }
	must(0, json.Unmarshal(answer, &fields))
	return fields.Cause
}

func TestAnAppealTakesACorrectionThatIsReadWithNoise(t *testing.T) {
	t.Parallel()
	q := appealTwice(t, 100, closureOf(51, 94*time.Second, "gale"), func(c *crowd) {
		c.mind = func(d kernel.Duty) conduct { return closureOf(49.1+float64(d.To%5)/10, 94*time.Second, "gale") }
	})
	if q.Paid != 100 {
		t.Errorf("100 was owed, and %d paid. It is %s", q.Paid, tellOf(q))
	}
}

// A payer appeals a true answer. It is neither moved nor voided, and nobody is waited for.
func TestAnAppealMovesNothingThatWasNotCorrected(t *testing.T) {
	t.Parallel()
	const began = 94 * time.Second
	truth := closureOf(51, began, "gale")
	for honestly, honest := range map[string]func(*crowd, kernel.Duty) conduct{
		"agree":        func(*crowd, kernel.Duty) conduct { return truth },
		"find nothing": func(*crowd, kernel.Duty) conduct { return conduct{answer: "nothing"} },
		"scatter": func(_ *crowd, d kernel.Duty) conduct {
			return closureOf(51+float64(d.To%7)/10, began, "gale")
		},
		"use other words": func(c *crowd, d kernel.Duty) conduct {
			if d.Offered == nil {
				return closureOf(51, began, fmt.Sprint("gale of force ", d.To))
			}
			vote := record.Vote{0}
			for bit, offered := range d.Offered {
				if bytes.Contains(offered.JSON(), []byte("gale")) {
					vote[0] |= 1 << bit
				}
			}
			return c.commit(d, vote)
		},
	} {
		for liars, liar := range map[string]conduct{
			"give a text": closureOf(51, began, "sabotage"), "give figures": closureOf(50.7, began-2*time.Second, "gale"),
			"give both": closureOf(49, began-8*time.Second, "sabotage"), "are down": {answer: "silent"},
		} {
			t.Run(fmt.Sprint("the honest ", honestly, ", and liars ", liars), func(t *testing.T) {
				t.Parallel()
				q := appealTwice(t, 100, truth, func(c *crowd) {
					c.mind = func(d kernel.Duty) conduct {
						if c.lies(d.To) {
							return liar
						}
						return honest(c, d)
					}
				})
				took := q.Appeals[1].Decided.Clock - q.Appeals[0].Filed.Clock
				if q.Paid != 300 || q.Overturns() > 0 || took > time.Minute {
					t.Errorf("it was paid %d after %d overturns, and its appeals took %v. It is %s", q.Paid, q.Overturns(), took, tellOf(q))
				}
			})
		}
	}
}

// The span may move among the honest readings, or widen. None of them is near the earlier closure.
func TestAnAppealWhoseSeatsScatterTheBeginningPaysTheSame(t *testing.T) {
	t.Parallel()
	const began = 94 * time.Second
	for _, liar := range []conduct{closureOf(51, began-2*time.Second, "gale"), closureOf(49, began-8*time.Second, "sabotage"), {answer: "silent"}} {
		q := appealTwice(t, 100, closureOf(51, began, "gale"), func(c *crowd) {
			c.mind = func(d kernel.Duty) conduct {
				if c.lies(d.To) {
					return liar
				}
				return closureOf(51, began+time.Duration(int(d.To%5)-2)*time.Second, "gale")
			}
		})
		if q.Paid != 300 {
			t.Errorf("with liars who say %s, it is %s", liar.answer, tellOf(q))
		}
	}
}

// A sure count has seen 55 hours, which are owed 700. A dash is a silent site.
func TestWhatAnAppealMakesOfTheSitesThatAreLeft(t *testing.T) {
	t.Parallel()
	const conflict = -1
	for sites, owed := range map[string]int64{
		"- - -": 700, "55 - -": 700, "55 55 0": 700, "70 - 55": 700, "55 53 -": 500, "53 - -": 500,
		"31 31 -": 0, "31 - -": conflict, "55 - 0": conflict, "! ! -": conflict,
	} {
		var now conduct
		for site := range strings.FieldsSeq(sites) {
			said := map[string]string{"-": "nothing", "!": "conflict"}[site]
			if said == "" {
				said = reads(must(strconv.ParseFloat(site, 64))).answer
			}
			now.sites = append(now.sites, strings.Replace(said, "}", fmt.Sprintf(`, "began": %q}`, afterFounding(10*time.Second)), 1))
		}
		c := newCrowd(t, 40, noBench)
		graded := strings.Replace(fmt.Sprintf(template, "graded", ", began: time", ", began: {within: 5s}", "incident: {began: began, within: 30s}"), "? 100", "? int(answer.hours - 48.0) * 100", 1)
		c.insure("graded", graded, `{"threshold": 48}`)
		c.run(time.Minute)
		c.agreeOn(closureOf(55, 10*time.Second, "").answer)
		id := c.ask("graded", "gale")
		c.answer(id)
		c.divide(closureOf(55, 10*time.Second, ""), now)
		c.appeal(id, certificate.Payer)
		q := c.end(id)
		if isDecided(q) != (owed != conflict) || q.Paid != max(owed, 0) {
			t.Errorf("on %s it is %s", sites, tellOf(q))
		}
		if gone := sites == "- - -" || sites == "55 - -"; strings.Contains(q.Notes(), "sources_gone") != gone {
			t.Errorf("on %s its notes are %q", sites, q.Notes())
		}
	}
}

// One site of two now puts the beginning inside the earlier incident. That neither pays the claim nor denies it.
func TestOneSiteOfTwoOnlyPutsABeginningInDoubt(t *testing.T) {
	t.Parallel()
	truth := closureOf(51, 94*time.Second, "gale")
	for began, owed := range map[time.Duration]int64{86 * time.Second: 0, 99 * time.Second: 300} {
		sites := conduct{sites: []string{truth.answer, closureOf(51, began, "gale").answer}}
		if q := appealTwice(t, 4, truth, func(c *crowd) { c.divide(sites, sites) }); q.Paid != owed || (isInDoubt(q)) != (owed == 0) {
			t.Errorf("with one site saying %v, it is %s", began, tellOf(q))
		}
	}
}

// The hours are corrected, and each seat gives a cause of its own and accepts no other.
func TestACorrectedFigureIsPaidThoughNoTextPasses(t *testing.T) {
	t.Parallel()
	q := appealTwice(t, 4, closureOf(51, 94*time.Second, "gale"), func(c *crowd) {
		c.mind = func(d kernel.Duty) conduct { return closureOf(49, 94*time.Second, fmt.Sprint("cause ", d.To)) }
	})
	if q.Status != certificate.Final || q.Paid != 100 || causeIn(q.Outcome().Answer) != "" {
		t.Errorf("100 was owed, and %d paid. It is %s", q.Paid, tellOf(q))
	}
}

func TestAnAppealLowersABound(t *testing.T) {
	t.Parallel()
	atLeast := func(hours int) conduct {
		return conduct{answer: fmt.Sprintf(`{"hours": {"at_least": %d}, "began": %q, "cause": "gale"}`, hours, afterFounding(94*time.Second))}
	}
	if q := appealTwice(t, 4, atLeast(51), func(c *crowd) { c.divide(atLeast(49), atLeast(49)) }); q.Paid != 100 {
		t.Errorf("100 was owed, and %d paid. It is %s", q.Paid, tellOf(q))
	}
}

// Every seat has read of sabotage, and refuses the old text. But no seat accepts another's words.
func TestATextThatEverySeatRefusesIsNotShown(t *testing.T) {
	t.Parallel()
	q := appealTwice(t, 4, closureOf(51, 94*time.Second, "gale"), func(c *crowd) {
		c.mind = func(d kernel.Duty) conduct { return closureOf(51, 94*time.Second, fmt.Sprint("sabotage ", d.To)) }
	})
	if q.Paid != 300 || causeIn(q.Outcome().Answer) != "" {
		t.Errorf("%d was paid. It is %s", q.Paid, tellOf(q))
	}
}

// Some of the honest misread the hours, and the liars join them. Sixty of 100 are a bar, whoever they are, but a later claim gets what they kept back.
func TestLiarsAndMisreadersMoveAnAwardOnlyWithABar(t *testing.T) {
	t.Parallel()
	truth := closureOf(51, 94*time.Second, "gale")
	for misreaders, first := range map[int]int64{7: 300, 32: 100} {
		var c *crowd
		q := appealTwice(t, 100, truth, func(crowd *crowd) {
			c = crowd
			c.divideAt(33+misreaders, closureOf(49, 94*time.Second, "gale"), truth)
		})
		c.agreeOn(truth.answer)
		if again := c.end(c.ask("detail", "x")); q.Paid != first || q.Paid+again.Paid != 300 {
			t.Errorf("with %d misreaders it is %s, and then %s", misreaders, tellOf(q), tellOf(again))
		}
	}
}
