package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// A diagnosis says where the time and the seats went, for those who tune the protocol.
//
// Outcomes that end in one block on one contract were all waiting for the
// first of them. That one is their culprit, and its own.
type diagnosis struct {
	*stage
	keep int

	holders             []holder  // longest first
	undetermined, wrong []dossier // the first few
	oldest              dossier   // that lived longest, leaving out those that waited behind another

	questions int
	seats     map[string]int // by kind of hearing and label; those of a shared hearing count for each question
	hearings  map[string]int // by kind, size and verdict
	troubles  map[string]int // undetermined and wrong questions, by label and reason
}

type holder struct {
	dossier
	behind int
}

func (h holder) held() time.Duration { return h.record.Ended.Clock - h.record.Accepted.Clock }

func (d dossier) lived() time.Duration { return d.record.Ended.Clock - d.record.Asked.Clock }

func newDiagnosis(s *stage, keep int) *diagnosis {
	return &diagnosis{stage: s, keep: keep, seats: map[string]int{}, hearings: map[string]int{}, troubles: map[string]int{}}
}

// add takes the questions that one block ended, in order.
func (d *diagnosis) add(dossiers []dossier) {
	first := map[string]int{}
	var holders []holder
	for _, s := range dossiers {
		d.count(s)
		if i, behind := first[s.record.Contract]; behind && s.record.Status == certificate.Final {
			holders[i].behind++
			s.culprit = holders[i].culprit
			continue
		}
		s.culprit = s.label() + ": " + outline(s.record)
		if d.oldest.record == nil || s.lived() > d.oldest.lived() {
			d.oldest = s
		}
		if s.record.Position > 0 && s.record.Status.Ended() {
			first[s.record.Contract], holders = len(holders), append(holders, holder{dossier: s})
		}
	}
	d.holders = append(d.holders, slices.DeleteFunc(holders, func(h holder) bool { return h.behind == 0 })...)
	slices.SortStableFunc(d.holders, func(a, b holder) int { return cmp.Compare(b.held(), a.held()) })
	d.holders = d.holders[:min(d.keep, len(d.holders))]
}

var numbers = regexp.MustCompile(` v?\d+`)

func (d *diagnosis) count(s dossier) {
	d.questions++
	for _, r := range s.record.Rounds {
		d.seats[stageOf(&r)+", "+s.label()] += len(r.Hearing.Seats)
		d.hearings[fmt.Sprintf("%s of %d %s", stageOf(&r), len(r.Hearing.Seats), r.Count.Verdict)]++
		for _, w := range r.Wordings {
			d.seats["wordings"] += len(w.Hearing.Seats)
		}
	}
	keep := func(kept *[]dossier, trouble string) {
		d.troubles[s.label()+": "+trouble]++
		if len(*kept) < d.keep {
			*kept = append(*kept, s)
		}
	}
	mark, trouble := traffic.Inconclusive, cmp.Or(numbers.ReplaceAllString(s.record.Reason, ""), "unfinished")
	if s.record.Status == certificate.Final {
		grade := d.traffic.Grade(s.Question, check.FinalOf(s.record), s.endedAt)
		if mark, trouble = grade.Mark, "inconclusive"; grade.CheaterPaid {
			mark = traffic.Wrong
		}
	}
	switch {
	case mark == traffic.Wrong:
		keep(&d.wrong, "wrong "+s.Kind)
	case mark == traffic.Inconclusive && (s.Ambiguous || s.Vague) && s.record.Status.Ended(): // as it should be
		d.troubles[s.label()+": "+trouble]++
	case mark == traffic.Inconclusive:
		keep(&d.undetermined, trouble)
	}
}

func stageOf(r *certificate.Round) string {
	if r.Appeal > 0 {
		return "appeal"
	}
	return "first"
}

// outline sums up a question's hearings, alike for questions that fared alike.
func outline(q *certificate.Question) string {
	var steps []string
	for _, r := range q.Rounds {
		step := fmt.Sprintf("%s up to %d", stageOf(&r), 1<<bits.Len(uint(max(len(r.Hearing.Seats), 1)-1)))
		if r.Count.Verdict != certificate.Passed {
			step += " " + r.Count.Verdict.String()
		}
		steps = append(steps, step+strings.Repeat(" + wordings", len(r.Wordings)))
	}
	return strings.Join(steps, ", ")
}

func (d *diagnosis) print(w io.Writer, claims []*claim, standings []steering.Validator, work served) {
	for _, h := range d.holders {
		d.tell(w, fmt.Sprintf("HELD its contract %.1f s, with %d behind it", h.held().Seconds(), h.behind), h.dossier)
	}
	if d.oldest.record != nil {
		d.tell(w, "LIVED LONGEST", d.oldest)
	}
	for _, s := range d.undetermined {
		d.tell(w, "UNDETERMINED", s)
	}
	for _, s := range d.wrong {
		d.tell(w, "WRONG", s)
	}

	ended := slices.DeleteFunc(slices.Clone(claims), func(c *claim) bool { return c.summary.Ended == 0 })
	slices.SortStableFunc(ended, func(a, b *claim) int { return cmp.Compare(b.summary.Ended-b.At, a.summary.Ended-a.At) })
	culprits, labels := map[string]int{}, map[string]int{}
	for _, c := range ended[:len(ended)/50] {
		label, _, _ := strings.Cut(c.culprit, ":")
		culprits[c.culprit]++
		labels[label]++
	}
	printCounts(w, "The slowest 2% waited for questions labelled", labels)
	printCounts(w, "The slowest 2% waited for (hearings by seats called)", culprits)
	printCounts(w, "Undetermined and wrong", d.troubles)
	printCounts(w, "Hearings, by seats called", d.hearings)
	printCounts(w, fmt.Sprintf("Seats of %d questions", d.questions), d.seats)

	benched := map[string]int{}
	for v, standing := range standings {
		if standing.Benched {
			benched[string(cmp.Or(d.cast[v].Liar, scenario.Behaviour(fmt.Sprint("honest, family ", d.cast[v].Family))))]++
		}
	}
	printCounts(w, "Benched at the end", benched)

	capacity := d.scenario.Duration.Seconds() * float64(len(d.cast)*d.scenario.Models.Slots)
	fmt.Fprintf(w, "Models: busy for %.1f%% of their capacity over the duration; %d calls got 429\n\n", 100*work.slotTime.Seconds()/capacity, work.busy)
}

// printCounts prints the commonest few.
func printCounts(w io.Writer, title string, counts map[string]int) {
	const most = 16
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], strings.Compare(a, b)) })
	fmt.Fprintf(w, "%s:\n", title)
	for _, name := range names[:min(most, len(names))] {
		fmt.Fprintf(w, "%9d  %s\n", counts[name], name)
	}
	fmt.Fprintln(w)
}
