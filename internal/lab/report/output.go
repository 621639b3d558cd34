package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// ErrMissed means that a run passed one of its scenario's limits.
var ErrMissed = errors.New("the run missed its limits")

// Files names where a report is written. An empty name is skipped.
type Files struct {
	JSON, HTML string
	PrintJSON  bool // in place of the table

	Stretches Stretches
}

// Stretches are parts of a run to report on by themselves. As a flag's value they are in seconds, as in 0-20,35-60.
type Stretches []scenario.Span

// Set adds those in a flag's value.
func (s *Stretches) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		first, second, _ := strings.Cut(text, "-")
		from, errFrom := strconv.Atoi(first)
		until, errUntil := strconv.Atoi(second)
		if errFrom != nil || errUntil != nil || until <= from {
			return fmt.Errorf("%q is not a stretch of seconds, such as 35-60", text)
		}
		*s = append(*s, scenario.Span{From: time.Duration(from) * time.Second, Until: time.Duration(until) * time.Second})
	}
	return nil
}

func (s *Stretches) String() string { return "" }

// Type names the value in a command's help.
func (s *Stretches) Type() string { return "LIST" }

// Publish prints the table and writes the files. If a limit was passed, it
// then returns an error that wraps [ErrMissed].
func (r *Report) Publish(w io.Writer, files Files) error {
	for _, s := range files.Stretches {
		r.Stretches = append(r.Stretches, r.stretch(s.From, s.Until))
	}
	var printing error
	if files.PrintJSON {
		printing = r.writeJSON(w)
	} else {
		r.Print(w)
	}
	if err := errors.Join(printing, writeFile(files.JSON, r.writeJSON), writeFile(files.HTML, r.writeHTML)); err != nil {
		return err
	}
	if len(r.Missed) > 0 {
		return fmt.Errorf("%w: %s", ErrMissed, strings.Join(r.Missed, ", "))
	}
	return nil
}

func writeFile(name string, write func(io.Writer) error) error {
	if name == "" {
		return nil
	}
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (r *Report) writeJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// A number is one numeric key of the report, beside its limit.
type number struct {
	Key          string
	Value, Limit *float64
}

func (n number) Missed() bool { return n.Value != nil && n.Limit != nil && *n.Value > *n.Limit }

// numbers lists the numeric keys in the order of the fields.
func (r *Report) numbers() []number {
	var numbers []number
	for field, value := range reflect.ValueOf(*r).Fields() {
		if !field.IsExported() {
			continue
		}
		key, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		n := number{Key: key}
		switch v := value.Interface().(type) {
		case int, int64:
			n.Value = new(float64(value.Int()))
		case float64:
			n.Value = &v
		case *float64:
			n.Value = v
		default:
			continue
		}
		if limit, ok := r.Expect[n.Key]; ok {
			n.Limit = &limit
		}
		numbers = append(numbers, n)
	}
	return numbers
}

func (r *Report) missed() []string {
	missed := []string{}
	for _, n := range r.numbers() {
		if n.Missed() {
			missed = append(missed, n.Key)
		}
	}
	return missed
}

// Print writes the report for people. The main number and the violations come last.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintf(w, "\n%s under %s, with %s rules\n\n", r.Scenario, r.Mode, r.Rules)
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	for _, n := range r.numbers() {
		switch {
		case n.Missed():
			fmt.Fprintf(table, "  %s\t%s\tMISSED: the limit is %s\n", n.Key, show(n.Value), show(n.Limit))
		case n.Limit != nil:
			fmt.Fprintf(table, "  %s\t%s\tat most %s\n", n.Key, show(n.Value), show(n.Limit))
		default:
			fmt.Fprintf(table, "  %s\t%s\t\n", n.Key, show(n.Value))
		}
	}
	fmt.Fprint(table, "\n  where the time goes\tmean\ttypical\tslowest 1%\n")
	for _, p := range r.Phases {
		fmt.Fprintf(table, "  %s\t%.2f s\t%.2f s\t%.2f s\n", p.Name, p.Mean, p.Typical, p.Slowest)
	}
	table.Flush()
	printSorts(w, r.Sorts)
	if r.Cores.Of > 0 {
		printStretches(w, r.Steps)
		fmt.Fprintf(w, "\nFigures of validators and machines are medians, with the most in brackets.\nA validator used %.2f (%.2f) cores, and %.0f (%.0f) MB at its peak.\n",
			r.Cores.Median, r.Cores.Most, r.PeakRSSMB.Median, r.PeakRSSMB.Most)
		r.Tails.print(w)
	}
	printStretches(w, r.Stretches)
	fmt.Fprintf(w, "\nrecord_digest %s\n", r.RecordDigest)
	for _, behaviour := range scenario.Behaviours {
		if acts, lied := r.LiarActs[behaviour]; lied {
			fmt.Fprintf(w, "liar_acts %s %d\n", behaviour, acts)
		}
	}
	for _, note := range r.Notes {
		fmt.Fprintf(w, "note: %s\n", note)
	}
	r.Verdict.Print(w)
	fmt.Fprintf(w, "wait_p99_s %s\nviolations %d\n", show(r.WaitP99), r.Violations)
}

func show(v *float64) string {
	switch {
	case v == nil:
		return "null"
	case *v >= 1000 || *v <= -1000:
		return strconv.FormatFloat(*v, 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(*v, 'g', 4, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}
