package trial

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// Tell describes a result. In full, it adds all that the models saw and said.
func (r *Result) Tell(w io.Writer, inFull bool) {
	mark := "ok  "
	if !r.Passed {
		mark = "FAIL"
	}
	switch {
	case r.Error != "":
		explain.Printf(w, "%s  %s: %s", mark, r.Case, r.Error)
	case r.Passed || r.Expect == "":
		explain.Printf(w, "%s  %s: %s, %s", mark, r.Case, r.endingInWords(), agreement(r.Agreed, r.Votes, r.Dissents))
	default:
		explain.Printf(w, "%s  %s: expected %s, got %s, %s", mark, r.Case, inWords(r.Expect), r.endingInWords(), agreement(r.Agreed, r.Votes, r.Dissents))
	}
	r.tellGaps(w)
	r.tellEach(w, r.opinionInWords)
	if inFull {
		r.tellReadings(w)
	}
}

// tellGaps names each site that was unheard or unclear, and any other page that could not be read.
func (r *Result) tellGaps(w io.Writer) {
	told := map[string]bool{}
	r.tellEach(w, func(o Opinion) (lines []string) {
		for _, gap := range o.Gaps {
			told[gap.URL] = true
			lines = append(lines, gap.String())
		}
		return lines
	})
	for _, source := range r.Sources {
		if source.Error != "" && !told[source.URL] {
			explain.Printf(w, "      %s: %s", source.URL, source.Error)
		}
	}
}

func (r *Result) opinionInWords(o Opinion) []string {
	text := cmp.Or(string(o.Answer), noAnswer)
	if r.Outcome == Split && o.Answer != nil {
		text += fmt.Sprint(" is awarded ", o.Award)
	}
	if o.Error != "" {
		text += " (" + o.Error + ")"
	}
	return []string{text}
}

// tellEach gives each different line once, with the members of whom it is true.
func (r *Result) tellEach(w io.Writer, linesOf func(Opinion) []string) {
	var said []string
	by := map[string][]string{}
	for _, o := range r.Opinions {
		for _, text := range linesOf(o) {
			if by[text] == nil {
				said = append(said, text)
			}
			by[text] = append(by[text], o.Member)
		}
	}
	for _, text := range said {
		who := strings.Join(by[text], " ")
		if len(by[text]) == len(r.Opinions) {
			who = "all"
		}
		explain.Printf(w, "      %s: %s", who, text)
	}
}

func (r *Result) tellReadings(w io.Writer) {
	quote(w, "the prompt", r.Prompt)
	for _, source := range r.Sources {
		quote(w, source.URL, source.Text)
		if rest := r.tellReplies(w, source.URL, ""); rest != "" {
			quote(w, "the rest of "+source.URL, rest)
			r.tellReplies(w, source.URL, rest)
		}
	}
}

// tellReplies gives those about one text of a page, and returns its rest, if any was read.
func (r *Result) tellReplies(w io.Writer, address, ofRest string) (rest string) {
	for _, o := range r.Opinions {
		for _, reading := range o.Readings {
			if reading.Source != address {
				continue
			}
			rest = cmp.Or(rest, reading.Rest)
			if reading.Rest == ofRest {
				explain.Printf(w, "        %s: %s%s%s from %q", o.Member, reading.Answer, reading.Verdict, reading.Error, reading.Passage)
			}
		}
	}
	return rest
}

func quote(w io.Writer, title, text string) {
	explain.Printf(w, "      %s", title)
	for line := range strings.Lines(text) {
		explain.Printf(w, "        > %s", strings.TrimSuffix(line, "\n"))
	}
}

// Summarise describes the results of all cases together.
func Summarise(w io.Writer, results []Result) {
	var votes, agreed, seats int
	var cost Cost
	dissents := map[string]int{}
	for _, r := range results {
		votes, agreed, seats = votes+r.Votes, agreed+r.Agreed, seats+len(r.Opinions)
		cost.add(r.Cost)
		for field, n := range r.Dissents {
			dissents[field] += n
		}
	}
	if seats == 0 {
		return
	}
	explain.Printf(w, "In all, %s.", agreement(agreed, votes, dissents))
	if cost.Money > 0 {
		explain.Printf(w, "At your prices, this trial's calls come to %s.", Money(cost.Money))
	}
}

func agreement(agreed, votes int, dissents map[string]int) string {
	text := fmt.Sprintf("%d%% of %d votes agree", 100*agreed/max(1, votes), votes)
	fields := slices.Sorted(maps.Keys(dissents))
	slices.SortStableFunc(fields, func(a, b string) int { return dissents[b] - dissents[a] })
	for _, field := range fields {
		if field == noAnswer {
			text += fmt.Sprintf("; %d lack an answer", dissents[field])
		} else {
			text += fmt.Sprintf("; %d differ on %s", dissents[field], field)
		}
	}
	return text
}

// endingInWords gives, for example, "award 0 (unresolved: across_threshold)".
func (r *Result) endingInWords() string {
	e := r.Result
	text := fmt.Sprintf("%s (%s", inWords(r.Outcome), e.Outcome)
	if e.Paid != e.Award {
		text += fmt.Sprint(", pays ", e.Paid)
	}
	if e.Note != "" {
		text += ": " + e.Note
	}
	return text + ")"
}

func inWords(outcome string) string {
	if _, err := strconv.ParseInt(outcome, 10, 64); err == nil {
		return "award " + outcome
	}
	return outcome
}
