package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/durable"
)

func init() { register(groupUse, auditCommand) }

func auditCommand() *cobra.Command {
	var period periodFlags
	cmd := online(&cobra.Command{
		Use:   "audit FILE",
		Short: "Save a period's results as one bundle, which verify shows to be complete",
		Long: `Audit writes every result on your contracts that ended in a period, with the
network's proof that there is no other, and prints what they paid.
FILE has a JSON object on each line, and appears only once it is whole.
It has no timeout by default, but gives up after two minutes without a result.`,
		Example: "  tallyhall audit december.jsonl --month 2026-12 --zone Europe/Paris\n  tallyhall audit so-far.jsonl --from 2027-01-01\n  tallyhall verify december.jsonl",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		from, until, err := period.span()
		if err != nil {
			return BadInput(err)
		}
		if info, err := os.Stat(args[0]); err == nil && !info.Mode().IsRegular() {
			return BadInput(fmt.Errorf("%s is not an ordinary file", args[0]))
		}
		draft, err := durable.OpenDraft(args[0])
		if err != nil {
			return err
		}
		defer draft.Close()
		found, err := s.audit(ctx, from, until, draft)
		if err != nil && period.month != "" && until.After(time.Now()) {
			return fmt.Errorf("%w\nfor that month so far, give --from %s in place of --month", err, from.Format(time.DateOnly))
		} else if err != nil {
			return err
		} else if err := draft.Save(); err != nil {
			return err
		}
		if until.IsZero() && !s.json {
			defer s.mentionOpen(ctx, found.Period.Owner)
		}
		return found.tell(s.printer)
	})
	f := cmd.Flags()
	f.StringVar(&period.month, "month", "", "a month that has ended, like 2026-12")
	f.StringVar(&period.from, "from", "", "a day or an RFC 3339 time, which is included (default the network's start)")
	f.StringVar(&period.until, "until", "", "a day or a time that has passed, which is left out (default now)")
	f.StringVar(&period.zone, "zone", "UTC", "where months and days begin, like Europe/Paris")
	cmd.MarkFlagsMutuallyExclusive("month", "from")
	cmd.MarkFlagsMutuallyExclusive("month", "until")
	withoutTimeout(cmd)
	return cmd
}

func (s session) mentionOpen(ctx context.Context, owner string) {
	const patience = 20 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if totals, err := s.Totals(ctx, client.Filter{Status: client.AnyOpen, Owner: owner}); err == nil && totals.Count > 0 {
		explain.Printf(s.out, "note: %d questions are still open, and are not in it", totals.Count)
	}
}

const monthLayout = "2006-01"

type periodFlags struct{ month, from, until, zone string }

func (p periodFlags) span() (from, until time.Time, _ error) {
	zone, err := contract.LoadZone(p.zone)
	if err != nil {
		return from, until, fmt.Errorf("--zone: %w", err)
	}
	if p.month != "" {
		from, err = time.ParseInLocation(monthLayout, p.month, zone)
		if err != nil {
			return from, until, fmt.Errorf("--month: %q is not a month like 2026-12", p.month)
		}
		return from, from.AddDate(0, 1, 0), nil
	}
	from, errFrom := dayOrTime("--from", p.from, zone)
	until, errUntil := dayOrTime("--until", p.until, zone)
	return from, until, cmp.Or(errFrom, errUntil)
}

// dayOrTime returns the zero time for a flag that was not given.
func dayOrTime(flag, text string, zone *time.Location) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if at, err := time.ParseInLocation(layout, text, zone); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%s: %q is not a day like 2026-12-01, or a time like 2026-12-01T09:00:00Z", flag, text)
}

// audited is what a bundle proves.
type audited struct {
	Period *client.Period     `json:"period"`
	Total  *client.AuditTotal `json:"total"`
}

const auditPatience = 2 * time.Minute // for each line

func (s session) audit(ctx context.Context, from, until time.Time, file io.Writer) (found audited, _ error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	stalled := time.AfterFunc(auditPatience, func() { giveUp(fmt.Errorf("gave up after %s without a result", auditPatience)) })
	defer stalled.Stop()
	buffer := bufio.NewWriterSize(file, longestLine)
	for line, err := range s.Audit(ctx, from, until) {
		if err == nil {
			err = printer{out: buffer, json: true}.print(line, nil)
		}
		if err != nil {
			return found, err
		}
		stalled.Reset(auditPatience)
		found = audited{cmp.Or(found.Period, line.Period), line.Total}
	}
	return found, buffer.Flush()
}

func (a audited) tell(p printer) error {
	return p.print(a, func() {
		period, total := a.Period, a.Total
		explain.Printf(p.out, "proved complete at height %d: all results on %s's contracts from %s until %s",
			period.Proof.Height, period.Owner, period.From.Format(time.RFC3339Nano), period.Until.Format(time.RFC3339Nano))
		explain.Printf(p.out, "results  %d (%d final, %d undetermined)", total.Final+total.Undetermined, total.Final, total.Undetermined)
		for _, paid := range total.Paid {
			explain.Printf(p.out, "paid     %d %s, by %d of them", paid.Amount, cmp.Or(paid.Currency, "with no currency"), paid.Payments)
		}
		for _, paid := range total.Ruled {
			explain.Printf(p.out, "ruled    %d %s of that, by %d rulings of adjusters", paid.Amount, cmp.Or(paid.Currency, "with no currency"), paid.Payments)
		}
		if len(total.Paid) == 0 {
			explain.Printf(p.out, "paid     nothing")
		}
	})
}

// longestLine is far more than any result takes.
const longestLine = 1 << 20

var bundleLine = regexp.MustCompile(`^\s*\{\s*"(period|before|after|total|result"\s*:\s*\{\s*"seq)"`)

// isBundle looks at the start of a file, and reads none of it but a byte-order mark.
func isBundle(file *bufio.Reader) bool {
	const enough, mark = 32, "\ufeff"
	if start, _ := file.Peek(len(mark)); string(start) == mark {
		_, _ = file.Discard(len(mark)) // It is in the buffer.
	}
	start, _ := file.Peek(enough) // A shorter file is none, and an error comes again.
	return bundleLine.Match(start)
}

func verifyBundle(verifier *client.Verifier, file io.Reader, p printer) error {
	auditor, lines := verifier.Auditor(), bufio.NewScanner(file)
	lines.Buffer(nil, longestLine)
	for number := 1; lines.Scan(); number++ {
		line, err := readPlainly[client.AuditLine](lines.Bytes())
		if err == nil {
			err = auditor.Take(*line)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%w: a line is longer than any result", client.ErrBadProof)
	} else if err := cmp.Or(lines.Err(), auditor.Finish()); err != nil {
		return err
	}
	return audited{auditor.Period, &auditor.Total}.tell(p)
}
