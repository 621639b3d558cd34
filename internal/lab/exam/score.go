package exam

import (
	"fmt"
	"io"

	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// A Score sums up some marks. A model that answers readily gains on reports and loses on silent pages, so it keeps the two apart.
type Score struct {
	Answerable   Tally    `json:"answerable"`
	Unanswerable Tally    `json:"unanswerable"` // those are right if they are left open
	Reports      Readings `json:"reports"`
	Silent       Readings `json:"silent"`
	Cost         Cost     `json:"cost"` // on average
}

// A Tally counts questions by their grades.
type Tally struct {
	Questions int `json:"questions"`
	Right     int `json:"right"`
	Wrong     int `json:"wrong"`
	Open      int `json:"open"`
	Pending   int `json:"pending"`
}

// ScoreOf sums up the marks. It counts no reading of a question that is pending.
func ScoreOf(marks []Mark) (s Score) {
	n := float64(len(marks))
	for _, m := range marks {
		if m.Right == Open {
			s.Unanswerable.count(m.Grade)
		} else {
			s.Answerable.count(m.Grade)
		}
		if m.Grade != Pending {
			s.Reports.add(m.Reports)
			s.Silent.add(m.Silent)
		}
		s.Cost = Cost{s.Cost.Calls + m.Cost.Calls/n, s.Cost.InputTokens + m.Cost.InputTokens/n, s.Cost.OutputTokens + m.Cost.OutputTokens/n}
	}
	return s
}

func (t *Tally) count(g Grade) {
	t.Questions++
	switch g {
	case Right:
		t.Right++
	case NoAnswer:
		t.Open++
	case Pending:
		t.Pending++
	case WrongPayment, WrongNo:
		t.Wrong++
	}
}

// Err says why the exam is not passed: a question ended wrongly, or has not ended yet.
func (s Score) Err() error {
	if wrong := s.Answerable.Wrong + s.Unanswerable.Wrong; wrong > 0 {
		return fmt.Errorf("wrong outcomes: %d", wrong)
	}
	if pending := s.Answerable.Pending + s.Unanswerable.Pending; pending > 0 {
		return fmt.Errorf("questions that wait for a reply: %d", pending)
	}
	return nil
}

// Print writes one line.
func (m Mark) Print(w io.Writer) {
	explain.Printf(w, "%s  %-13s  %-14s  %2.0f calls %6.0f tokens  %.150s", m.ID, m.Grade, m.Right, m.Cost.Calls, m.Cost.InputTokens, m.Answer)
}

// Print writes the score for people.
func (s Score) Print(w io.Writer) {
	a, u := s.Answerable, s.Unanswerable
	fmt.Fprintf(w, "%d answerable: %d right, %d wrong, %d open, %d pending\n", a.Questions, a.Right, a.Wrong, a.Open, a.Pending)
	fmt.Fprintf(w, "%d unanswerable: %d left open, %d wrong, %d pending\n", u.Questions, u.Right, u.Wrong, u.Pending)
	s.Reports.print(w, "reports")
	s.Silent.print(w, "silent pages")
	fmt.Fprintf(w, "a seat, on average: %.1f calls, %.0f tokens in, %.0f out\n", s.Cost.Calls, s.Cost.InputTokens, s.Cost.OutputTokens)
}

func (r Readings) print(w io.Writer, of string) {
	fmt.Fprintf(w, "readings of %s: %d reported, %d silent, %d unclear, %d refused\n", of, r.Reported, r.Silent, r.Unclear, r.Refused)
}
