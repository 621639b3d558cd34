package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// An edgeFlag is a moment, or else words that the network resolves: a date, or a time from now such as +30d.
type edgeFlag struct {
	moment *time.Time
	words  *string
}

func (f *edgeFlag) Type() string { return "time" }

func (f *edgeFlag) String() string {
	if f.moment.IsZero() {
		return *f.words
	}
	return f.moment.Format(time.RFC3339)
}

func (f *edgeFlag) Set(text string) (err error) {
	if _, _, ok := contract.ParseEdge(text); ok {
		*f.moment, *f.words = time.Time{}, text
		return nil
	}
	*f.words = ""
	*f.moment, err = time.Parse(time.RFC3339, text)
	if err != nil {
		return errors.New("write it like 2027-01-31, 2027-01-31T12:00:00Z or +30d")
	}
	return nil
}

// orAsMoments sends a request. If its id or key is taken, that may be by this very command, from a release that sent a bare date as
// its midnight in UTC. So it is sent in that form too, in which it can only prove a repeat, or be refused again.
func orAsMoments(cmd *cobra.Command, send func() error) error {
	refusal, hasDates := send(), false
	if !isTaken(refusal) {
		return refusal
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		edge, isEdge := flag.Value.(*edgeFlag)
		if midnight, err := time.Parse(time.DateOnly, flag.Value.String()); isEdge && err == nil {
			*edge.moment, *edge.words, hasDates = midnight, "", true
		}
	})
	if !hasDates {
		return refusal
	}
	return send()
}

// isTaken reports whether a request was refused since its policy's id, or its key, belongs to another for good.
func isTaken(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	ofID := func(f client.Fault) bool { return strings.HasSuffix("."+f.Location, ".id") }
	return ok && (problem.Code == client.CodeKeyReused || problem.Code == client.CodeConflict && slices.ContainsFunc(problem.Errors, ofID))
}

const (
	firstDay = "; a date begins in the policy's zone, or in UTC if it has none"
	lastDay  = "; a date is the last day covered in the policy's zone, or 00:00 UTC if it has none"
)

// policyFlags adds to `contract create` what a policy has besides its params.
func policyFlags(cmd *cobra.Command, p *client.Policy, every *string) {
	f := cmd.Flags()
	f.Var(&edgeFlag{&p.Cover.From, &p.Cover.Starts}, "cover-from", "when cover begins, which may be in the past (default now)"+firstDay)
	f.Var(&edgeFlag{&p.Cover.Until, &p.Cover.Ends}, "cover-until", "when cover ends (default never)"+lastDay)
	f.StringVar(&p.Cover.Waiting, "waiting", "", "a waiting period at the start of cover, such as 14d")
	f.StringVar(every, "watch", "", "have the network check this often, such as 1m, and claim by itself")
	for _, name := range []string{"cover-from", "cover-until", "waiting", "watch"} {
		cmd.MarkFlagsMutuallyExclusive("from", name)
	}
}

func policyCommands() []*cobra.Command {
	return []*cobra.Command{amendCommand(), renewCommand(), cancelCommand(), moveCommand(), adjusterCommand(), retireCommand(), policyHistoryCommand(),
		contractWatchCommand(), unwatchCommand(), watchesCommand(), sweepCommand()}
}

// revising completes a command that changes the policy ID and then shows its history, or changes those that a filter picks.
func revising(cmd *cobra.Command, changeOf func(params []byte) client.PolicyChange) *cobra.Command {
	var key string
	var sel selection
	sel.addFlags(cmd)
	cmd.Flags().StringVar(&key, "key", "", "with an ID: the idempotency key; sending it again changes nothing more (default random)")
	cmd.Args = cobra.MaximumNArgs(strings.Count(cmd.Use, "["))
	return online(cmd, func(ctx context.Context, s session, args []string) error {
		params, err := sel.read(args)
		if err != nil {
			return err
		} else if sel.ID == "" || sel.dryRun {
			return s.changeAll(ctx, &sel, changeOf(params))
		}
		key = cmp.Or(key, rand.Text())
		if err := orAsMoments(cmd, func() error { return s.changeOne(ctx, args[0], key, changeOf(params)) }); err != nil {
			return withKey(err, key)
		}
		show, move := s.showHistory, changeOf(params).Move
		if move != nil && move.Holder != "" { // The old key may no longer read the policy.
			return s.print(move, func() {
				explain.Printf(s.out, "%s goes to the new key once its holder and all its askers have sent this.", args[0])
			})
		} else if move != nil {
			show = s.showContract
		}
		if err := show(ctx, args[0]); err != nil {
			return fmt.Errorf("the change is made, but the policy's history cannot be read: %w", err)
		}
		return nil
	})
}

func (s session) changeOne(ctx context.Context, id, key string, change client.PolicyChange) error {
	switch {
	case change.Move != nil:
		return s.Move(ctx, id, key, *change.Move)
	case change.Amend != nil:
		return s.Amend(ctx, id, key, *change.Amend)
	case change.Renew != nil:
		return s.Renew(ctx, id, key, *change.Renew)
	}
	return s.Cancel(ctx, id, key, *change.Cancel)
}

func amendCommand() *cobra.Command {
	var change client.Amendment
	var public bool
	cmd := &cobra.Command{
		Use:   "amend [ID] [PARAMS]",
		Short: "Change a policy's terms, from now on",
		Long:  "An incident is judged by the terms in force when it began, so nothing that has begun is affected.",
		Example: `  tallyhall contract amend kessa-port '{"payout": 300000}'
  tallyhall contract amend kessa-port --until 2028-01-01`,
	}
	cmd.Flags().Var(&edgeFlag{&change.From, &change.Starts}, "from", "when it takes effect (default now)"+firstDay)
	cmd.Flags().Var(&edgeFlag{&change.Until, &change.Ends}, "until", "a new end of cover"+lastDay)
	// --public lets anyone check the contract's answers with no key, as a market's traders must. It is off since
	// claims are private. Not measured; the nearest entry is journal/access.md.
	cmd.Flags().BoolVar(&public, "public", false, "let anyone read the policy and its questions, or with =false stop that")
	return revising(cmd, func(params []byte) client.PolicyChange {
		change.Params = params
		if cmd.Flags().Changed("public") {
			change.Public = &public
		}
		return client.PolicyChange{Amend: &change}
	})
}

func renewCommand() *cobra.Command {
	var renewal client.Renewal
	cmd := &cobra.Command{
		Use:     "renew [ID] [PARAMS] --until TIME",
		Short:   "Give a policy another period of cover, with a fresh state",
		Example: "  tallyhall contract renew kessa-port --until 2029-01-01",
	}
	cmd.Flags().Var(&edgeFlag{&renewal.From, &renewal.Starts}, "from", "when the new period begins (default when the last one ends)"+firstDay)
	cmd.Flags().Var(&edgeFlag{&renewal.Until, &renewal.Ends}, "until", "when it ends"+lastDay)
	cmd.MarkFlagsOneRequired("until")
	return revising(cmd, func(params []byte) client.PolicyChange {
		renewal.Params = params
		return client.PolicyChange{Renew: &renewal}
	})
}

func cancelCommand() *cobra.Command {
	var cancellation client.Cancellation
	cmd := &cobra.Command{
		Use:     "cancel [ID]",
		Short:   "End a policy's cover; incidents that have begun stay covered",
		Example: "  tallyhall contract cancel kessa-port --from +30d",
	}
	cmd.Flags().Var(&edgeFlag{&cancellation.From, &cancellation.Starts}, "from", "when cover ends (default now)"+firstDay)
	return revising(cmd, func([]byte) client.PolicyChange {
		return client.PolicyChange{Cancel: &cancellation}
	})
}

func policyHistoryCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "history ID",
		Short: "Show every revision of a policy",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error { return s.showHistory(ctx, args[0]) })
}

var pastTense = map[string]string{"create": "created", "amend": "amended", "renew": "renewed", "cancel": "cancelled"}

func (s session) showHistory(ctx context.Context, id string) error {
	revisions, err := s.PolicyHistory(ctx, id)
	if err != nil {
		return err
	}
	c, err := s.Contract(ctx, id)
	if err != nil {
		return err
	}
	return s.print(client.PolicyHistory{Revisions: revisions}, func() {
		var last string
		showParams := func(params string) {
			if params != "" && params != last {
				explain.Printf(s.out, "  %s", params)
				last = params
			}
		}
		for _, r := range revisions {
			effect := "judges no incident"
			if r.Covers != nil {
				effect = "covers " + spanText(r.Covers.From, r.Covers.Until)
			} else if r.Kind == "cancel" {
				effect = "no cover from " + r.From.Format(time.RFC3339)
			}
			explain.Printf(s.out, "version %d, %s %s: %s", r.Version, pastTense[r.Kind], r.At.Format(time.RFC3339), effect)
			showParams(cmp.Or(string(r.Original), string(r.Params)))
			for i, e := range c.Editions {
				if i > 0 && e.Follows == r.Version {
					explain.Printf(s.out, "edition %d, moved %s from %s to %s: %s", e.Edition, e.At.Format(time.RFC3339), c.Editions[i-1].Template, e.Template, editionText(e))
					showParams(string(e.Original))
				}
			}
		}
	})
}

func spanText(from, until time.Time) string {
	if until.IsZero() {
		return fmt.Sprintf("from %s, with no end", from.Format(time.RFC3339))
	}
	return fmt.Sprintf("from %s until %s", from.Format(time.RFC3339), until.Format(time.RFC3339))
}

func editionText(e client.Edition) string {
	if e.Withdrawn {
		return "replaced"
	}
	text := "for covered incidents"
	if !e.From.IsZero() {
		text += " from " + e.From.Format(time.RFC3339)
	}
	if !e.Until.IsZero() {
		text += fmt.Sprintf(` before %s (ask with the arg "@edition": %d)`, e.Until.Format(time.RFC3339), e.Edition)
	}
	return text
}

// showLife is the part of `contract show` that has to do with time.
func (s session) showLife(c *client.Contract) {
	explain.Printf(s.out, "cover     %s, %s (version %d)", c.Status, spanText(c.Cover.From, c.Cover.Until), c.Version)
	if c.Cover.Waiting != "" {
		explain.Printf(s.out, "          with a waiting period until %s", c.CoversFrom.Format(time.RFC3339))
	}
	for _, gap := range c.Lapses {
		explain.Printf(s.out, "          but not %s", spanText(gap.From, gap.Until))
	}
	if c.CoverLeft != nil {
		explain.Printf(s.out, "left      %d can still be paid for a new incident", *c.CoverLeft)
	}
	if c.Watch != nil {
		explain.Printf(s.out, "watch     %s", watchText(c.Watch))
	}
	for _, e := range c.Editions {
		explain.Printf(s.out, "edition %d %s, %s", e.Edition, e.Template, editionText(e))
	}
	if c.NeedsMove != "" {
		explain.Printf(s.out, "stopped   %s", c.NeedsMove)
	}
	if p := c.Proposed; p != nil {
		explain.Printf(s.out, "proposed  %s", proposalText(p))
		explain.Printf(s.out, "          which waits for the consent of %s", strings.Join(p.Waiting, ", "))
	}
	if c.Owed > 0 {
		explain.Printf(s.out, "owed      %d from before an upgrade, which no result pays", c.Owed)
	}
	if c.Quarantined {
		explain.Printf(s.out, "held      the validators have quarantined it")
	}
}
