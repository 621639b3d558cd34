package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// Step is the time between a run's readings.
const Step = 5 * time.Second

// A Reading is how one validator or machine fared in the step that ends at a time.
type Reading struct {
	At      time.Duration
	Source  Source
	Figures map[string]float64
}

// A Source is the validator or machine that a reading is of.
type Source struct {
	Machine   int `json:"machine"`
	Validator int `json:"validator"`
}

// WholeMachine stands in place of a validator's number in a machine's own reading.
const WholeMachine = -1

// A Spread is how one figure differs among the validators or machines that gave it.
type Spread struct {
	Of     int     `json:"of"`
	Least  float64 `json:"least"`
	Median float64 `json:"median"`
	Ninety float64 `json:"p90"`
	Most   float64 `json:"most"`
}

func spreadOf(values []float64) Spread {
	if len(values) == 0 {
		return Spread{}
	}
	slices.Sort(values)
	return Spread{len(values), values[0], values[len(values)/2], values[len(values)*9/10], values[len(values)-1]}
}

// A Stretch is a part of a run. Its waits and seats are those of the questions that were sent in it, and not refused.
type Stretch struct {
	From    float64  `json:"from_s"`
	Until   float64  `json:"until_s"`
	Sent    float64  `json:"sent_per_s"`
	Refused float64  `json:"refused_per_s"`
	Final   float64  `json:"final_per_s"`
	WaitP50 *float64 `json:"wait_p50_s"`
	WaitP99 *float64 `json:"wait_p99_s"`
	Seats   *float64 `json:"seats_per_question"`

	Figures map[string]Spread `json:"figures,omitempty"` // for a step of a real run
}

// A fate is as much of a row as a stretch needs.
type fate struct {
	sent, wait time.Duration
	final      time.Duration // when; 0 if never
	seats      int           // that no earlier question had
	refused    bool
}

func (r *Report) stretch(from, until time.Duration) Stretch {
	var sent, refused, final, seats int
	var waits sample
	for _, q := range r.fates {
		final += count(q.final > 0 && from <= q.final && q.final < until)
		if q.sent < from || q.sent >= until {
			continue
		}
		sent, refused, seats = sent+1, refused+count(q.refused), seats+q.seats
		if !q.refused {
			waits = append(waits, q.wait)
		}
	}
	slices.Sort(waits)
	rate := func(n int) float64 { return float64(n) / (until - from).Seconds() }
	return Stretch{
		From: from.Seconds(), Until: until.Seconds(), Sent: rate(sent), Refused: rate(refused), Final: rate(final),
		WaitP50: waits.at(0.5), WaitP99: waits.at(0.99), Seats: ratio(seats, len(waits)),
	}
}

func (r *Report) steps(readings []Reading) (steps []Stretch) {
	for from := time.Duration(0); from < time.Duration(len(r.Timeline))*time.Second; from += Step {
		step, values := r.stretch(from, from+Step), map[string][]float64{}
		for _, reading := range readings {
			if reading.At != from+Step {
				continue
			}
			for name, value := range reading.Figures {
				values[name] = append(values[name], value)
			}
		}
		step.Figures = map[string]Spread{}
		for name := range values {
			step.Figures[name] = spreadOf(values[name])
		}
		steps = append(steps, step)
	}
	return steps
}

// columns are the figures that the table of steps shows. The JSON has all.
var columns = []struct {
	head, name string
	scale      float64
	withMost   bool
}{
	{"block s", "block_interval_seconds", 1, false}, {"block MB", "block_bytes", 1e-6, false}, {"apply s", "block_apply_seconds", 1, true},
	{"propose s", "block_proposal_seconds", 1, false}, {"parts s", "block_parts_seconds", 1, false}, {"prevote s", "block_prevote_seconds", 1, false},
	{"precommit s", "block_precommit_seconds", 1, false}, {"respond s", "block_response_seconds", 1, false},
	{"gather s", "proposal_wait_seconds", 1, false}, {"append s", "append_seconds", 1, false},
	{"behind", "blocks_behind", 1, true}, {"drawn last", "drawn_last", 1, false}, {"cores", "cores", 1, true}, {"GB", "rss_bytes", 1e-9, true},
	{"world", "world_cores", 1, false}, {"load", "load_cores", 1, false}, {"busy", "machine_busy", 1, true}, {"stolen", "machine_stolen", 1, true},
}

func printStretches(w io.Writer, stretches []Stretch) {
	if len(stretches) == 0 {
		return
	}
	table, shown := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight), columns
	if len(stretches[0].Figures) == 0 {
		shown = nil
	}
	fmt.Fprint(table, "\nseconds\tsent/s\trefused/s\tfinal/s\tp50\tp99\tseats\t")
	for _, c := range shown {
		fmt.Fprint(table, c.head, "\t")
	}
	for _, s := range stretches {
		fmt.Fprintf(table, "\n%g-%g\t%.0f\t%.0f\t%.0f\t%s\t%s\t%s\t", s.From, s.Until, s.Sent, s.Refused, s.Final, show(s.WaitP50), show(s.WaitP99), show(s.Seats))
		for _, c := range shown {
			switch spread := s.Figures[c.name]; {
			case spread.Of == 0:
				fmt.Fprint(table, "\t")
			case c.withMost:
				fmt.Fprintf(table, "%.3g (%.3g)\t", spread.Median*c.scale, spread.Most*c.scale)
			default:
				fmt.Fprintf(table, "%.3g\t", spread.Median*c.scale)
			}
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}
