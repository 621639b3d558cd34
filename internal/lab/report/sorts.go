package report

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// A Sort is the questions that took a like way through the protocol. The table of sorts says who the slowest 1% are.
type Sort struct {
	Name      string   `json:"name"`
	Questions int      `json:"questions"`
	WaitP50   *float64 `json:"wait_p50_s"`
	WaitP99   *float64 `json:"wait_p99_s"`
	// Slowest counts those that are among the slowest 1% of all the run's questions, and Phases says where their time went.
	Slowest int       `json:"slowest"`
	Phases  []float64 `json:"phases_s"`
}

// sorts lists the ways. A question is of the first that fits it.
var sorts = []struct {
	name string
	fits func(*row) bool
}{
	{"ambiguous", func(q *row) bool { return q.Ambiguous }},
	{"appealed", func(q *row) bool { return q.AppealHeard > 0 }},
	{"read again", func(q *row) bool { return len(q.Votes.Rounds) > 1 }},
	{"a payout with a text", func(q *row) bool { return q.Award > 0 && q.hasText() }},
	{"a payout", func(q *row) bool { return q.Award > 0 }},
	{"a text", (*row).hasText},
	{"a plain no", func(*row) bool { return true }},
}

func (r *row) hasText() bool { return r.Kind == "outage_cause" }

func sortsOf(rows []row) (all []Sort) {
	wait := func(q *row) (time.Duration, bool) { return q.wait, true }
	slow, groups := sampleOf(rows, wait).at(0.99), make([][]row, len(sorts))
	for _, q := range rows {
		i := 0
		for !sorts[i].fits(&q) {
			i++
		}
		groups[i] = append(groups[i], q)
	}
	for i, group := range groups {
		if len(group) == 0 {
			continue
		}
		waits := sampleOf(group, wait)
		slowest := slices.DeleteFunc(group, func(q row) bool { return q.wait.Seconds() < *slow })
		s := Sort{sorts[i].name, len(waits), waits.at(0.5), waits.at(0.99), len(slowest), make([]float64, len(phaseNames))}
		for _, q := range slowest {
			for p, spent := range q.Votes.Phases {
				s.Phases[p] += spent.Seconds() / float64(len(slowest))
			}
		}
		all = append(all, s)
	}
	return all
}

func printSorts(w io.Writer, all []Sort) {
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprint(table, "\n  who is slow\tquestions\tp50\tp99\tamong the slowest 1%\ttheir rereading\thearing\twindows\tappeals\tafter that\n")
	for _, s := range all {
		fmt.Fprintf(table, "  %s\t%d\t%s\t%s\t%d", s.Name, s.Questions, show(s.WaitP50), show(s.WaitP99), s.Slowest)
		for _, spent := range s.Phases {
			fmt.Fprintf(table, "\t%.2f s", spent)
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}
