package trial

import (
	"io"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

const (
	day        = 24 * time.Hour
	daysAMonth = 30
)

// A Plan is how a template would be used.
type Plan struct {
	Validators int
	Every      time.Duration // between a watch's checks
	Changes    float64       // how often in a day the text of its pages changes
}

// A Forecast is what questions like one case would cost on a network.
type Forecast struct {
	Seat     Estimate  `json:"seat"`
	Denial   Estimate  `json:"denial"`          // a question that pays nothing, if its seats agree
	Payout   Estimate  `json:"payout"`          // one that pays; so does an appeal, roughly
	Everyone Estimate  `json:"everyone"`        // a close call, on which every validator is heard
	Watch    *Estimate `json:"watch,omitempty"` // 30 days of checks on one subject, if the template can be watched
}

// An Estimate is the cost of so many seats that each read the pages.
type Estimate struct {
	Seats        float64 `json:"seats"`
	Calls        float64 `json:"calls"`
	InputTokens  float64 `json:"input_tokens"`
	OutputTokens float64 `json:"output_tokens"`
	Money        float64 `json:"money"`
}

func (c Cost) ofSeats(seats int) Estimate {
	return Estimate{float64(seats), float64(c.Calls), float64(c.InputTokens), float64(c.OutputTokens), c.Money}
}

func (e Estimate) times(n float64) Estimate {
	return Estimate{n * e.Seats, n * e.Calls, n * e.InputTokens, n * e.OutputTokens, n * e.Money}
}

func (e Estimate) plus(more Estimate) Estimate {
	return Estimate{e.Seats + more.Seats, e.Calls + more.Calls, e.InputTokens + more.InputTokens, e.OutputTokens + more.OutputTokens, e.Money + more.Money}
}

// forecast scales what the panel's seats spent to the seats that a network would call.
func (p Plan) forecast(t *contract.Template, seats []*seat) *Forecast {
	var reading, checking, judging Cost
	for _, s := range seats {
		reading.add(s.reading)
		checking.add(s.checking)
		judging.add(s.cost)
	}
	// A member weighs the text of each of the others, and a seat on a network that of one leader.
	members := float64(len(seats))
	wording := judging.ofSeats(0).plus(reading.ofSeats(0).times(-1)).times(1 / members / (members - 1))
	seat := reading.ofSeats(len(seats)).times(1 / members).plus(wording)

	population := ballot.Population{Validators: p.Validators, Committee: hall.DefaultConfig(nil).Committee}
	ladders := ballot.LaddersFor(population, ballot.Strictness{Nines: ballot.NinesOf(t.Risk), TwoThirds: t.TwoThirds}.For(0, 0))
	check, payout := ladders.Plain[0].Seats, usualSeats(ladders.Sure)
	if t.AuditAll || t.DenialBinds {
		check = payout
	}
	denial := check
	if t.TakesLinks() { // It climbs until its articles are known, which a watch's checks do not.
		denial = payout
	}
	f := &Forecast{Seat: seat, Denial: seat.times(float64(denial)), Payout: seat.times(float64(payout)), Everyone: seat.times(float64(p.Validators))}
	if t.PaysOnce() {
		f.Watch = new(checking.ofSeats(len(seats)).times(p.freshSeats(check) / members))
	}
	return f
}

// usualMisses is the share of seats that are late or slip, in a healthy network.
const usualMisses = 0.04

// usualSeats returns those of the first rung that forgives the usual misses.
func usualSeats(ladder ballot.Ladder) int {
	for _, rung := range ladder {
		if float64(rung.Seats-rung.Bar) >= usualMisses*float64(rung.Seats) {
			return rung.Seats
		}
	}
	return ladder.Top().Seats
}

// freshSeats returns how many of a month's checks' seats call a model. A validator reads
// each text of a page once in a day, so the cost is of the different validators drawn for each text.
func (p Plan) freshSeats(seats int) float64 {
	checks := float64(daysAMonth*day) / float64(p.Every)
	texts := min(daysAMonth*(1+p.Changes), checks)
	passedOver := math.Pow(1-float64(seats)/float64(p.Validators), checks/texts)
	return texts * float64(p.Validators) * (1 - passedOver)
}

// Tell describes the mean of the cases' forecasts.
func (p Plan) Tell(w io.Writer, results []Result) {
	mean := func(of func(*Forecast) *Estimate) (sum Estimate) {
		cases := 0.0
		for _, r := range results {
			if r.Forecast != nil && of(r.Forecast) != nil {
				sum, cases = sum.plus(*of(r.Forecast)), cases+1
			}
		}
		return sum.times(1 / max(cases, 1))
	}
	seat := mean(func(f *Forecast) *Estimate { return &f.Seat })
	if seat.Seats == 0 {
		return
	}
	explain.Printf(w, "A seat on a question costs %.1f model calls, of about %.0f tokens in and %.0f out together.", seat.Calls, seat.InputTokens, seat.OutputTokens)
	explain.Printf(w, "On a network of %d validators, expect about:", p.Validators)
	line := func(what string, of func(*Forecast) *Estimate) {
		e, price := mean(of), ""
		if e.Money > 0 {
			price = ", which cost " + Money(e.Money)
		}
		if e.Seats > 0 {
			explain.Printf(w, "  %-31s %6.0f seats %10.0f tokens in %8.0f out%s", what, e.Seats, e.InputTokens, e.OutputTokens, price)
		}
	}
	line("a question that pays nothing", func(f *Forecast) *Estimate { return &f.Denial })
	line("a question that pays", func(f *Forecast) *Estimate { return &f.Payout })
	line("a close call, heard by everyone", func(f *Forecast) *Estimate { return &f.Everyone })
	line("30 days of watching a subject", func(f *Forecast) *Estimate { return f.Watch })
	if mean(func(f *Forecast) *Estimate { return f.Watch }).Seats > 0 {
		explain.Printf(w, "That watch checks every %v (--every), and its pages' text changes %g times a day (--changes).", p.Every, p.Changes)
	}
	if seat.Money == 0 && seat.Calls > 0 {
		explain.Printf(w, "Give --input-price and --output-price, for a million tokens, to see money.")
	}
}
