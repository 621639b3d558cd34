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
	"time"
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
	var details []string
	add := func(format string, args ...any) { details = append(details, fmt.Sprintf(format, args...)) }
	switch {
	case q.Status == client.Pending:
		add("round %d", q.Rounds)
	case q.IsOneOff() && q.Answer != nil: // It is alone on its contract, and pays nothing.
		add("%s", q.Answer)
	case q.Status == client.Accepted:
		add("position %d, award %d, %s", q.Position, q.Award, q.Answer)
	case q.Status == client.Final:
		add("position %d, award %d, paid %s, %s", q.Position, q.Award, Money(q.Paid, q.Currency), q.Answer)
	}
	if q.Reason != "" {
		add("%s", q.Reason)
	}
	if q.Note != "" {
		add("%s", words(q.Note))
	}
	if q.Outcome != "" {
		add("outcome %s", q.Outcome)
	}
	if q.Disputed {
		add("disputed")
	}
	if q.Parked != nil {
		add("parked because %s", q.Parked.Detail)
	}
	if q.WaitsBehind != nil {
		add("waits behind position %d", q.WaitsBehind.Position)
	}
	return Safe(fmt.Sprintf("%-9s %s", q.Status, strings.Join(details, ", ")))
}

// Quotes writes the passages behind the answer of a one-off question, or why there may be none.
func Quotes(w io.Writer, q *client.Question) {
	if q.IsOneOff() && strings.Contains(string(q.Answer), `{"inconclusive":"too_early"`) {
		Printf(w, "  This is not a no. Too few of the sources answer the question: a page may say nothing of it, be missing, or have other bytes than its pin.")
	}
	for _, quote := range q.Quotes {
		Printf(w, "  “%s”  %s", quote.Passage, quote.URL)
	}
}

// words spells out a note's codes.
func words(note string) string { return strings.NewReplacer("_", " ", ",", ", ").Replace(note) }

// A teller writes one record.
type teller struct {
	w io.Writer
	*client.Record
	statements []client.Statement
}

// Story writes every round of a record: who was drawn, what they answered and
// why, and who won each appeal. It quotes the parties, if it is given their words.
// Times are the network's, counted from the submission.
func Story(w io.Writer, r *client.Record, statements ...client.Statement) {
	t := teller{w, r, statements}
	Printf(w, "Question %s on %s", r.ID, r.Contract)
	t.at(r.Asked, "asked by %s as %s, with %s", r.App, r.Key, r.Args)
	t.quote(r.Request)
	filed := 0
	for i := range r.Rounds {
		round := &r.Rounds[i]
		for ; filed < min(round.Appeal, len(r.Appeals)); filed++ {
			t.filing(&r.Appeals[filed])
		}
		fmt.Fprintln(w)
		t.round(i+1, round)
		t.upshot(round)
	}
	for ; filed < len(r.Appeals); filed++ {
		t.filing(&r.Appeals[filed])
		t.note("that appeal has not had its turn")
	}
	fmt.Fprintln(w)
	switch {
	case r.Status == client.Final && r.Note != "":
		t.at(r.Ended, "final at position %d, and paid %d: %s", r.Position, r.Paid, words(r.Note))
	case r.Status == client.Final:
		t.at(r.Ended, "final at position %d, and paid %d", r.Position, r.Paid)
	case r.Status == client.Undetermined:
		t.at(r.Ended, "undetermined: %s", r.Reason)
	default:
		t.note("still %s", r.Status)
	}
	if r.Status == client.Final && r.Reason != "" {
		t.note("%s", r.Reason)
	}
}

// Outlook says what an open question is waiting for, and what can be done about it.
func Outlook(w io.Writer, q *client.Question) {
	t := teller{w: w}
	if q.Disputed {
		t.note("it is disputed, and cannot be final until that is decided")
	}
	if p := q.Parked; p != nil && p.Until.IsZero() {
		t.note("it is parked because %s", p.Detail)
	} else if p != nil {
		t.note("it is parked because %s; it goes on by itself, and waits until %s at most", p.Detail, p.Until.Format(time.RFC3339))
	}
	for _, gap := range cmp.Or(q.Parked, new(client.Parked)).Gaps {
		t.note("  %s", gap)
	}
	if ahead := q.WaitsBehind; ahead != nil && ahead.Disputed {
		t.note("it waits behind the dispute over %s", ahead.ID)
	} else if ahead != nil {
		t.note("it waits behind %s", ahead.ID)
	}
	if q.Appealable && q.Windows != nil {
		t.window("payer", q.Windows.Payer)
		t.window("claimant", q.Windows.Claimant)
		t.note("to appeal: tallyhall appeal %s REASON", q.ID)
	}
}

func (t teller) window(side string, w client.Window) {
	if !w.Until.IsZero() {
		t.note("the %s may appeal until %s, and has %d left", side, w.Until.Format(time.RFC3339), w.AppealsLeft)
	}
}

func (t teller) filing(a *client.Appeal) {
	fmt.Fprintln(t.w)
	if a.App == client.Reviewer {
		t.at(a.Filed, "the network reviews the answer, since another on the same loss has lost an appeal")
	} else {
		t.at(a.Filed, "%s appeals, as the %s", a.App, a.Side)
	}
	t.quote(a.Request)
	for _, link := range a.Links {
		t.note("  adds %s", link)
	}
	if a.Hold != nil {
		t.at(a.Hold.Since, "counted without a link that could not be read, and held for it")
	}
}

func (t teller) quote(request string) {
	for _, s := range t.statements {
		if s.Request == request && s.Text != "" {
			t.note("  “%s”", s.Text)
		} else if s.Request == request {
			t.note("  (its words are %s)", s.Status)
		}
	}
}

func (t teller) round(number int, r *client.Round) {
	if r.Verdict == "adjusted" {
		Printf(t.w, "Round %d, a ruling by %s", number, t.App)
		t.note("the policy's adjuster gives %s, worth %d; no validator was asked", r.Proposal.Answer, r.Proposal.Award)
		return
	} else if r.Leader < 0 {
		Printf(t.w, "Round %d, not yet drawn", number)
		return
	}
	Printf(t.w, "Round %d, led by v%d", number, r.Leader)
	if r.Shared {
		t.note("it shares a hearing that an earlier question called")
	}
	if len(r.Seats) > 0 && r.Seats[0].Validator != r.Leader {
		t.note("v%d was drawn first, but the lead passed on", r.Seats[0].Validator)
	}
	if p := r.Proposal; p != nil {
		t.note("%s", strings.TrimSuffix(fmt.Sprintf("v%d proposes %s, worth %d: %s", r.Leader, p.Answer, p.Award, words(p.Note)), ": "))
	}
	for _, e := range r.Evidence {
		t.note("  %s", cmp.Or(e.URL, fmt.Sprintf("source %d", e.Source)))
		if e.Passage != "" { // Rows of data may have none.
			t.note("    “%s”", e.Passage)
		}
	}
	for _, gap := range r.Gaps {
		t.note("  %s", gap)
	}
	t.at(r.Decided, "%s", verdict(&r.Hearing))
	t.answers(&r.Hearing)
	for i := range r.Wordings {
		t.note("on its wording, %s", verdict(&r.Wordings[i]))
	}
}

func verdict(h *client.Hearing) string {
	count := fmt.Sprintf("%d of the %d who answered agree, of %d seats called", h.Agreed, h.Reveals, len(h.Seats))
	switch h.Verdict {
	case "passed":
		kind := map[bool]string{true: "a sure count", false: "an ordinary count"}[h.Sure]
		return fmt.Sprintf("the count passed: %s (%s takes %d of %d)", count, kind, h.Bar, h.Rung)
	case "split":
		return "the validators are split: " + count
	case "short":
		return "the count fell short: " + count
	case "repeated":
		return "the count fell short, so the same validators read again: " + count
	}
	return fmt.Sprintf("of %d seats called, %d have committed and %d revealed", len(h.Seats), h.Commitments, h.Reveals)
}

// answers shows how the seats' answers spread, those that agree first.
func (t teller) answers(h *client.Hearing) {
	type group struct {
		label, about string
		seats        []string
	}
	var groups []*group
	for _, seat := range h.Seats {
		label, about := "differ", string(seat.Answer)
		switch {
		case seat.Agrees:
			label = "agree"
		case seat.Revealed == 0:
			label, about = "unheard", seat.Trouble
		case h.Verdict == "open":
			label = "answer"
		}
		i := slices.IndexFunc(groups, func(g *group) bool { return g.label == label && g.about == about })
		if i < 0 {
			i, groups = len(groups), append(groups, &group{label: label, about: about})
		}
		groups[i].seats = append(groups[i].seats, fmt.Sprint("v", seat.Validator))
	}
	slices.SortStableFunc(groups, func(a, b *group) int {
		return cmp.Or(cmp.Compare(a.label, b.label), cmp.Compare(len(b.seats), len(a.seats)))
	})
	for _, g := range groups {
		for line := range slices.Chunk(g.seats, 16) {
			t.note("  %-7s %s", g.label, strings.TrimSpace(strings.Join(line, " ")+"  "+g.about))
		}
	}
}

// upshot says what a round did to the question, and who won if it heard an appeal.
func (t teller) upshot(r *client.Round) {
	if r.Verdict == "repeated" || r.Decided.IsZero() || r.Appeal > len(t.Appeals) {
		return
	}
	if r.Appeal < 1 {
		if !t.Accepted.IsZero() {
			t.at(t.Accepted, "accepted, and open to appeal")
		}
		return
	}
	switch a := t.Appeals[r.Appeal-1]; {
	case a.Result == "won":
		t.at(a.Decided, "the %s won the appeal: this answer replaces the one before", a.Side)
	case t.Rounds[0].Verdict == "adjusted" && !slices.ContainsFunc(t.Appeals[:r.Appeal], func(a client.Appeal) bool { return a.Result == "won" }):
		t.at(a.Decided, "the ruling stands: no sure count found a report that says otherwise")
	case a.Result == "lost":
		t.at(a.Decided, "the %s lost the appeal: the answer stands", a.Side)
	case t.Status == client.Undetermined && a.Decided.Height == t.Ended.Height:
		t.at(a.Decided, "nobody won the appeal: it reached no count, and the answer was not sure, or too few bore it out")
	default:
		t.at(a.Decided, "nobody won the appeal: it reached no count, but enough bore out the sure answer, so it stands")
	}
}

func (t teller) at(m client.Moment, format string, args ...any) {
	when := ""
	if !m.IsZero() {
		when = fmt.Sprintf("%.1fs", (m.Clock - t.Asked.Clock).Seconds())
	}
	Printf(t.w, "%7s  %s", when, fmt.Sprintf(format, args...))
}

func (t teller) note(format string, args ...any) { t.at(client.Moment{}, format, args...) }

// Money writes an amount, and its currency if it has one.
func Money(amount any, currency string) string {
	return strings.TrimSpace(fmt.Sprintf("%d %s", amount, currency))
}
