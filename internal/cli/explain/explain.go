// Package explain tells a question's story in plain text.
//
// Passages, answers and reasons were written by strangers, so nothing reaches
// the terminal without losing its control characters.
package explain

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/tallyhall/tallyhall/client"
)

// Printf writes one line, made safe for a terminal.
func Printf(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, Safe(fmt.Sprintf(format, args...)))
}

// Safe replaces whatever could move a terminal's cursor, or reorder its text.
func Safe(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) {
			return ' '
		}
		return r
	}, text)
}

// Status says in one line where a question stands.
func Status(q *client.Question) string {
	var detail string
	switch q.Status {
	case client.Pending:
		detail = fmt.Sprintf("round %d", q.Rounds)
	case client.Accepted:
		detail = fmt.Sprintf("position %d, award %d, %s", q.Position, q.Award, q.Answer)
		if q.Disputed {
			detail += ", disputed"
		}
		if q.WaitsBehind != nil {
			detail += fmt.Sprintf(", waits behind position %d", q.WaitsBehind.Position)
		}
	case client.Final:
		detail = fmt.Sprintf("position %d, award %d, paid %d, %s", q.Position, q.Award, q.Paid, q.Answer)
	case client.Undetermined:
		detail = q.Reason
	}
	return Safe(fmt.Sprintf("%-9s %s", q.Status, detail))
}

var endings = map[string]string{
	"leader_silent": "the leader proposed nothing in time",
	"bad_proposal":  "the contract could make no award of the proposal",
	"rejected":      "the committee did not pass the proposal",
	"overturned":    "the answer was overturned",
	"sources_moved": "the sources changed under the leader, so they are read afresh",
	"marginal":      "many of the committee only just disagreed, so another leader tries",
	"outage":        "the validators could not work",
}

// A teller writes one record.
type teller struct {
	w     io.Writer
	asked client.Moment
}

// Story writes every round of a record: what was proposed and why, and who
// voted how. Times are the hall's, counted from the submission.
func Story(w io.Writer, r *client.Record) {
	t := teller{w, r.Asked}
	Printf(w, "Question %s on %s", r.ID, r.Contract)
	t.at(r.Asked, "asked by %s with %s", r.App, r.Args)
	for i := range r.Rounds {
		fmt.Fprintln(w)
		t.round(i+1, &r.Rounds[i])
	}
	fmt.Fprintln(w)
	switch r.Status {
	case client.Final:
		t.at(r.Ended, "final at position %d, and paid %d", r.Position, r.Paid)
	case client.Undetermined:
		t.at(r.Ended, "undetermined: %s", r.Reason)
	default:
		t.note("still %s", r.Status)
	}
}

// Outlook says what an open question is waiting for, and what can be done about it.
func Outlook(w io.Writer, q *client.Question) {
	t := teller{w: w}
	if q.Disputed {
		t.note("it is disputed, and cannot be final until that is decided")
	}
	if ahead := q.WaitsBehind; ahead != nil && ahead.Disputed {
		t.note("it waits behind the dispute over %s", ahead.ID)
	} else if ahead != nil {
		t.note("it waits behind %s", ahead.ID)
	}
	if q.Appealable {
		t.note("to appeal: tallyhall appeal %s REASON", q.ID)
	}
}

func (t teller) round(number int, r *client.Round) {
	Printf(t.w, "Round %d, led by v%d", number, r.Leader)
	if p := r.Proposal; p != nil {
		t.at(p.At, "v%d proposes %s, worth %d", r.Leader, p.Answer, p.Award)
		for _, e := range p.Evidence {
			t.note("  %s", cmp.Or(e.URL, fmt.Sprintf("source %d", e.Source)))
			t.note("    “%s”", e.Passage)
		}
	}
	for i := range r.Ballots {
		b := &r.Ballots[i]
		for _, a := range r.Appeals {
			if a.Ballot == b.ID {
				t.at(a.Filed, "%s appeals", a.App)
			}
		}
		if r.Proposal != nil {
			t.ballot(b)
		}
		if i == 0 && !r.Accepted.IsZero() {
			t.at(r.Accepted, "accepted, and open to appeal")
		}
	}
	if r.End != "" {
		t.note("%s", strings.TrimSuffix(cmp.Or(endings[r.End], r.End)+": "+r.Detail, ": "))
	}
}

func (t teller) ballot(b *client.Ballot) {
	var agree, unheard []string
	var dissents []client.Seat
	for _, seat := range b.Seats {
		switch {
		case seat.Vote == "agree":
			agree = append(agree, fmt.Sprintf("v%d", seat.Validator))
		case seat.Vote != "":
			dissents = append(dissents, seat)
		case seat.Trouble != "":
			unheard = append(unheard, fmt.Sprintf("v%d (%s)", seat.Validator, seat.Trouble))
		default:
			unheard = append(unheard, fmt.Sprintf("v%d", seat.Validator))
		}
	}

	verdict := b.Verdict
	if verdict == "open" || verdict == "moot" {
		verdict = "is " + verdict
	}
	t.at(b.Decided, "the %s %s: %d for and %d against, of %d seats called%s", b.Kind, verdict, len(agree), len(dissents), len(b.Seats), bar(b))
	for line := range slices.Chunk(agree, 16) {
		t.note("  for      %s", strings.Join(line, " "))
	}
	for _, seat := range dissents {
		t.note("  against  v%d%s", seat.Validator, grounds(seat))
	}
	for line := range slices.Chunk(unheard, 16) {
		t.note("  no vote  %s", strings.Join(line, " "))
	}
}

// bar says what the deciding rung asked for.
func bar(b *client.Ballot) string {
	for _, rung := range b.Ladder {
		switch {
		case rung.Seats != b.Rung:
		case b.Verdict == "passed":
			return fmt.Sprintf(" (%d of %d pass it)", rung.Pass, rung.Seats)
		case b.Verdict == "fell":
			return fmt.Sprintf(" (%d of %d fell it)", rung.Fall, rung.Seats)
		}
	}
	return ""
}

func grounds(seat client.Seat) string {
	var text string
	if seat.Dissent != nil {
		text = fmt.Sprintf(", on %s, having read %s", seat.Dissent.Field, seat.Dissent.Answer)
	}
	if seat.Vote == "moved" {
		text += ", and saw the sources change"
	}
	return text
}

func (t teller) at(m client.Moment, format string, args ...any) {
	when := ""
	if !m.IsZero() {
		when = fmt.Sprintf("%.1fs", (m.Clock - t.asked.Clock).Seconds())
	}
	Printf(t.w, "%7s  %s", when, fmt.Sprintf(format, args...))
}

func (t teller) note(format string, args ...any) { t.at(client.Moment{}, format, args...) }
