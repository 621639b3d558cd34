package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/hall"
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
	case c.Contested:
		label = "corrected"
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
	at := func(m hall.Moment) string {
		if m.IsZero() {
			return "never"
		}
		return fmt.Sprintf("+%.1f", (m.Clock - q.Asked.Clock).Seconds())
	}
	truth, _ := d.traffic.Oracle().Lookup(q.Contract, q.Args, s.At)
	fmt.Fprintf(w, "%s: question %d, %s %s, sent at %.1f s to %s; truth %s\n", headline, s.Index, s.label(), s.Kind, s.At.Seconds(), q.Contract, truth.True())
	for i, round := range q.Rounds {
		fmt.Fprintf(w, "  round %d %s leader %d %s", i+1, at(round.Began), round.Leader, d.cast[round.Leader].Liar)
		if p := round.Proposal; p != nil {
			fmt.Fprintf(w, " proposes %s %s award %d", at(p.At), p.Answer, p.Award)
		}
		fmt.Fprintln(w)
		for _, b := range round.Ballots {
			for _, appeal := range round.Appeals {
				if appeal.Ballot == b.ID {
					fmt.Fprintf(w, "    %s appeals %s\n", appeal.App, at(appeal.Filed))
				}
			}
			fmt.Fprintf(w, "    %-9s %s to %s %s at rung %d; %s\n", b.Kind, at(b.Called), at(b.Decided), b.Verdict, b.Rung, d.tally(b))
		}
		if !round.Accepted.IsZero() {
			fmt.Fprintf(w, "    accepted %s\n", at(round.Accepted))
		}
		if round.End != hall.Current {
			fmt.Fprintf(w, "    %s %s\n", round.End, round.Detail)
		}
	}
	fmt.Fprintf(w, "  %s %s position %d %s", q.Status, at(q.Ended), q.Position, q.Reason)
	if s.culprit != s.label()+": "+outline(q) {
		fmt.Fprintf(w, " behind [%s]", s.culprit)
	}
	fmt.Fprint(w, "\n\n")
}

// tally counts a ballot's seats, and says how many blocks after its call commitments were closed.
func (d *diagnosis) tally(b *hall.Ballot) string {
	counts := map[string]int{}
	var closes []uint64
	for _, seat := range b.Seats {
		switch {
		case seat.Revealed > 0:
			counts[seat.Vote.String()]++
		case seat.Committed > 0:
			counts["unrevealed"]++
		case seat.Trouble != 0:
			counts["unable"]++
		default:
			counts["silent"]++
		}
		if d.cast[seat.Validator].Liar != "" {
			counts["(liars)"]++
		}
		if seat.Closed > 0 {
			closes = append(closes, seat.Closed-b.Called.Height)
		}
	}
	parts := []string{fmt.Sprint(len(b.Seats), " seats:")}
	for _, name := range []string{record.Agree.String(), record.Differs.String(), record.Moved.String(), "unrevealed", "unable", "silent", "(liars)"} {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprint(counts[name], " ", name))
		}
	}
	slices.Sort(closes)
	return fmt.Sprintf("%s; closed after %v blocks", strings.Join(parts, " "), slices.Compact(closes))
}
