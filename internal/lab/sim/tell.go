package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/record"
)

// label names what only the lab knows about a claim.
func (c *claim) label() string {
	label := "plain"
	switch {
	case c.Ambiguous:
		label = "ambiguous"
	case c.Borderline:
		label = "borderline"
	case c.Fraud:
		label = "fraud"
	case c.Vague:
		label = "vague"
	case c.Contested:
		label = "corrected"
	case c.Targeted:
		label = "targeted"
	case c.Payable:
		label = "payable"
	}
	if c.Story {
		return "story " + label
	}
	return label
}

// tell prints a question's life. Its times are the hall's, and count from the question's reaching the log.
func (d *diagnosis) tell(w io.Writer, headline string, s dossier) {
	q := s.record
	at := func(m certificate.Moment) string {
		if m.IsZero() {
			return "never"
		}
		return fmt.Sprintf("+%.1f", (m.Clock - q.Asked.Clock).Seconds())
	}
	truth, _ := d.traffic.Oracle().Lookup(q.Contract, s.Args, s.At)
	fmt.Fprintf(w, "%s: question %d, %s %s, sent at %.1f s to %s; truth %s\n", headline, s.Index, s.label(), s.Kind, s.At.Seconds(), q.Contract, truth.JSON(truth.Truth()))
	if d.scenario.HasVagueReports() {
		d.tellPages(w, s)
	}
	for i, r := range q.Rounds {
		if r.Appeal > 0 {
			appeal := q.Appeals[r.Appeal-1]
			fmt.Fprintf(w, "  the %v appeals %s: %v\n", appeal.Side, at(appeal.Filed), appeal.Result)
		}
		fmt.Fprintf(w, "  round %d, %s to %s: %s %s\n", i+1, at(r.Hearing.Called), at(r.Decided), d.tally(r.Hearing, r.Count), r.Answer)
		for _, wording := range r.Wordings {
			fmt.Fprintf(w, "    on wordings, %s: %s\n", at(wording.Hearing.Called), d.tally(wording.Hearing, wording.Count))
		}
	}
	fmt.Fprintf(w, "  %s %s position %d %s", q.Status, at(q.Ended), q.Position, q.Reason)
	if s.culprit != s.label()+": "+outline(q) {
		fmt.Fprintf(w, " behind [%s]", s.culprit)
	}
	fmt.Fprint(w, "\n\n")
}

// tally counts a hearing's seats, and says how many blocks after its call commitments were closed.
func (d *diagnosis) tally(h *certificate.Hearing, count certificate.Count) string {
	counts := map[string]int{}
	var closes []uint64
	for i, seat := range h.Seats {
		stance := "silent"
		switch {
		case count.Agreed.Has(i):
			stance = "agree"
		case seat.Revealed > 0:
			stance = "differ"
		case seat.Committed > 0:
			stance = "unrevealed"
		case seat.Trouble != record.Well:
			stance = "excused"
		}
		if d.liars[seat.Validator] != nil {
			stance = "liars " + stance
		}
		counts[stance]++
		if seat.Closed > 0 {
			closes = append(closes, seat.Closed-h.Called.Height)
		}
	}
	var parts []string
	for _, stance := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[stance], " ", stance))
	}
	slices.Sort(closes)
	return fmt.Sprintf("%v at %d of %d; %d seats, %d drawn last (%s); closed after %v blocks",
		count.Verdict, count.Bar, count.Seats, len(h.Seats), h.Draw.Last.Len(), strings.Join(parts, ", "), slices.Compact(closes))
}

// tellPages prints a question's terms, and what each site said as it was sent.
func (d *diagnosis) tellPages(w io.Writer, s dossier) {
	fmt.Fprintf(w, "  its terms are %s\n", s.Policy.Params)
	for _, page := range d.world.Reports(s.Incident, s.At) {
		said := []byte("nothing clear")
		if page.Status == world.Reported {
			said = world.Answer{Section: page.Section, Value: page.Value, Hedge: page.Hedge, Identity: page.Identity}.JSON()
		}
		fmt.Fprintf(w, "  %s says %s\n", page.Site, said)
	}
}
