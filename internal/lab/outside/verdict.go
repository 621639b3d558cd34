package outside

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"
)

const (
	maxExamples = 3               // of each promise's violations
	unsureAfter = 8 * time.Second // a node that is cut off may say nothing for so long
	stretch     = 10 * time.Second
)

// A Verdict is what the checks found.
type Verdict struct {
	Checked  map[Promise]int
	Broken   map[Promise]int
	Examples map[Promise][]string

	Excused []Promise // the run had no way to test them

	// These show that the faults bit, and that the checks had something to bite on.
	Seen     map[string]int
	Timeline []Stretch
}

// A Stretch counts ten seconds' replies.
type Stretch struct{ Acknowledged, Ended, Replies, Busy, Unsure, Silent int }

func newVerdict() *Verdict {
	return &Verdict{Checked: map[Promise]int{}, Broken: map[Promise]int{}, Examples: map[Promise][]string{}, Seen: map[string]int{}}
}

func (v *Verdict) expect(p Promise, kept bool, otherwise string, evidence ...*Exchange) {
	v.Checked[p]++
	if kept {
		return
	}
	if v.Broken[p]++; v.Broken[p] > maxExamples {
		return
	}
	for _, e := range evidence {
		if e != nil {
			otherwise += "\n          " + e.String()
		}
	}
	v.Examples[p] = append(v.Examples[p], otherwise)
}

// Clean reports whether every promise was put to the test, and kept.
func (v *Verdict) Clean() bool {
	untested := func(p Promise) bool { return v.Checked[p] == 0 && !slices.Contains(v.Excused, p) }
	return len(v.Broken) == 0 && !slices.ContainsFunc(Promises, untested)
}

// excuse lets a recorder off what only the validators' operator can do or see.
func (c *checker) excuse() {
	if !slices.ContainsFunc(c.Cuts, func(cut Cut) bool { return cut.Until-cut.From > unsureAfter }) {
		c.Excused = append(c.Excused, CutOff)
	}
	if len(c.Stops) == 0 {
		c.Excused = append(c.Excused, Operable)
	}
}

func (c *checker) describe() {
	during := func(e *Exchange) *Stretch {
		for len(c.Timeline) <= int(e.Got/stretch) {
			c.Timeline = append(c.Timeline, Stretch{})
		}
		return &c.Timeline[e.Got/stretch]
	}
	acknowledged := map[string]bool{}
	for _, e := range c.Exchanges {
		c.Seen[fmt.Sprintf("%s: %03d", e.Kind, e.Status)]++
		switch s := during(e); e.Status {
		case 0:
			s.Silent++
		case http.StatusTooManyRequests:
			s.Busy++
		case http.StatusServiceUnavailable:
			s.Unsure++
		default:
			s.Replies++
		}
		if e.Kind == Ask && e.ok() && !acknowledged[e.Key] {
			acknowledged[e.Key] = true
			during(e).Acknowledged++
		}
	}
	c.Seen["questions acknowledged"] = len(acknowledged)
	for _, result := range c.results {
		during(result.in).Ended++
	}
}

// Print writes the verdict for people.
func (v *Verdict) Print(w io.Writer) {
	fmt.Fprintln(w, "\n  from  acknowledged   ended  replies     429     503  no reply")
	for i, s := range v.Timeline {
		from := time.Duration(i) * stretch
		fmt.Fprintf(w, "%4.0f s %13d %7d %8d %7d %7d %9d\n", from.Seconds(), s.Acknowledged, s.Ended, s.Replies, s.Busy, s.Unsure, s.Silent)
	}
	fmt.Fprintln(w)
	for _, what := range slices.Sorted(maps.Keys(v.Seen)) {
		fmt.Fprintf(w, "%8d  %s\n", v.Seen[what], what)
	}
	fmt.Fprintln(w, "\n checked  broken")
	for _, p := range Promises {
		fmt.Fprintf(w, "%8d %7d  %s\n", v.Checked[p], v.Broken[p], p)
		for _, example := range v.Examples[p] {
			fmt.Fprintf(w, "        %s\n", example)
		}
	}
}
