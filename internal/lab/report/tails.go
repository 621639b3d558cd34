package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// Tails say how the validators and machines differed while questions arrived. Each counts once, by its mean over that time.
type Tails struct {
	Figures map[string]Spread `json:"figures"`
	// Slowest are the validators that took longest to respond to a block, with the figures of their machines.
	Slowest []Straggler `json:"slowest"`
}

// A Straggler is one slow validator.
type Straggler struct {
	Source
	Figures map[string]float64 `json:"figures"`
}

const (
	stragglers = 8
	slowness   = "block_response_seconds"
)

func tailsOf(readings []Reading, until time.Duration) Tails {
	means := meansOf(readings, until)
	values, tails := map[string][]float64{}, Tails{Figures: map[string]Spread{}}
	for source, figures := range means {
		for name, mean := range figures {
			values[name] = append(values[name], mean)
		}
		if _, responded := figures[slowness]; responded {
			both := maps.Clone(figures)
			maps.Copy(both, means[Source{source.Machine, WholeMachine}])
			tails.Slowest = append(tails.Slowest, Straggler{source, both})
		}
	}
	for name := range values {
		tails.Figures[name] = spreadOf(values[name])
	}
	slices.SortFunc(tails.Slowest, func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(b.Figures[slowness], a.Figures[slowness]), a.Validator-b.Validator)
	})
	tails.Slowest = tails.Slowest[:min(stragglers, len(tails.Slowest))]
	return tails
}

// meansOf leaves out the steps in which a source did not give a figure, as when it was paused.
func meansOf(readings []Reading, until time.Duration) map[Source]map[string]float64 {
	means, counts := map[Source]map[string]float64{}, map[Source]map[string]float64{}
	for _, r := range readings {
		if r.At <= 0 || r.At > until {
			continue
		}
		if means[r.Source] == nil {
			means[r.Source], counts[r.Source] = map[string]float64{}, map[string]float64{}
		}
		for name, value := range r.Figures {
			counts[r.Source][name]++
			means[r.Source][name] += (value - means[r.Source][name]) / counts[r.Source][name]
		}
	}
	return means
}

// tailRows are the figures that the table of tails shows. Those with a heading are shown for each slow validator too.
var tailRows = []struct {
	says, name string
	scale      float64
	heading    string
}{
	{"a block: from the last decision to its proposal, s", "block_proposal_seconds", 1, ""},
	{"  its parts arrive and are checked, s", "block_parts_seconds", 1, ""},
	{"  two thirds prevote, s", "block_prevote_seconds", 1, ""},
	{"  two thirds precommit, s", "block_precommit_seconds", 1, ""},
	{"  from its decision to its duties, s", slowness, 1, "respond s"},
	{"  making it durable, s", "log_store_seconds", 1, "store s"},
	{"  making a vote durable, s", "log_sync_seconds", 1, ""},
	{"a batch, from sending to applying, s", "append_seconds", 1, ""},
	{"a seat, from its duty to its vote, s", "vote_seconds", 1, ""},
	{"  a fetch, s", "fetch_seconds", 1, ""},
	{"  a model's queue, s", "model_backlog_seconds", 1, ""},
	{"  a model's call, s", "model_call_seconds", 1, ""},
	{"a validator's cores", "cores", 1, "cores"},
	{"  its memory, GB", "rss_bytes", 1e-9, "GB"},
	{"  its goroutines", "go_goroutines", 1, "goroutines"},
	{"a machine's cores: busy, share", "machine_busy", 1, "busy"},
	{"  in programs", "machine_user", 1, ""},
	{"  in the kernel", "machine_kernel", 1, ""},
	{"  stolen by its host", "machine_stolen", 1, "stolen"},
	{"  idle, while a task waited for the disk", "machine_disk", 1, ""},
	{"  time in which some task waited for a core, share", "machine_short", 1, "short"},
	{"  cores that the run's own processes did not use", "other_cores", 1, "others"},
	{"  sent, MB a second", "machine_sent_bytes_per_s", 1e-6, ""},
	{"  sent, thousands of packets a second", "machine_sent_packets_per_s", 1e-3, ""},
}

func (t Tails) print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\n  while questions arrived\thalf\t90%\tthe last\n")
	for _, row := range tailRows {
		if s := t.Figures[row.name]; s.Of > 0 {
			fmt.Fprintf(table, "  %s\t%.3g\t%.3g\t%.3g\n", row.says, s.Median*row.scale, s.Ninety*row.scale, s.Most*row.scale)
		}
	}
	table.Flush()
	fmt.Fprint(table, "\n  slowest validators\tmachine")
	for _, row := range tailRows {
		if row.heading != "" {
			fmt.Fprint(table, "\t", row.heading)
		}
	}
	for _, s := range t.Slowest {
		fmt.Fprintf(table, "\n  %d\t%d", s.Validator, s.Machine)
		for _, row := range tailRows {
			if row.heading != "" {
				fmt.Fprintf(table, "\t%.3g", s.Figures[row.name]*row.scale)
			}
		}
	}
	fmt.Fprintln(table)
	table.Flush()
}
