package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// A followUp is a row of what `questions retry` and `adjust --alike` print.
type followUp struct {
	ID       string `json:"id,omitempty"`
	RetryOf  string `json:"retry_of,omitempty"`
	RulingOf string `json:"ruling_of,omitempty"`
	Contract string `json:"contract"`
	Error    string `json:"error,omitempty"`
}

func retryCommand() *cobra.Command {
	var filter client.Filter
	var dryRun bool
	cmd := online(&cobra.Command{
		Use:   "retry [ID...]",
		Short: "Ask undetermined questions again, each only once",
		Long: `Retry takes the questions that you name, or else all the unresolved ones that the filter picks.
Each new question has the old one's args, metadata and links, is judged as of when that was asked,
and reads the sources that its policy has now. After any failure, run it again.`,
		Example: "  tallyhall questions retry --template port_closure --dry-run\n  tallyhall questions retry --cause fault --ended-after 2027-01-04",
	}, func(ctx context.Context, s session, ids []string) error {
		old, err := s.toRetry(ctx, filter, ids)
		if err != nil {
			return err
		}
		if len(old) == 0 {
			defer s.whyNoneUnresolved(ctx, filter)
		}
		rows := make([]followUp, len(old))
		for i, q := range old {
			rows[i] = followUp{RetryOf: q.ID, Contract: q.Contract}
		}
		return s.followUp("retried", rows, dryRun, func() ([]*client.Question, []*client.RowError, error) { return s.Retry(ctx, old...) })
	})
	filterFlags(cmd, &filter)
	for _, name := range []string{"status", "outcome", "unresolved", "disputed", "parked", "paid", "appealable-before"} {
		cobra.CheckErr(cmd.Flags().MarkHidden(name)) // They can pick nothing more.
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "list those that are picked, and ask none")
	return cmd
}

func (s session) toRetry(ctx context.Context, filter client.Filter, ids []string) (old []client.Question, _ error) {
	if len(ids) == 0 {
		return s.Unresolved(ctx, filter)
	} else if filter != (client.Filter{}) {
		return nil, exitError{exitUsage, errors.New("give IDs or a filter, not both")}
	}
	for _, id := range ids {
		q, err := s.Get(ctx, id)
		if err != nil {
			return nil, err
		}
		old = append(old, *q)
	}
	return old, nil
}

// followUp has ask send a new question for each row, and reports those that were done, under that word, and those that were refused.
func (s session) followUp(done string, rows []followUp, dryRun bool, ask func() ([]*client.Question, []*client.RowError, error)) error {
	all, refused, outcome := len(rows), []followUp{}, "would be "+done
	if !dryRun {
		asked, refusals, err := ask()
		if err != nil {
			return fmt.Errorf("%w\nsome may have been %s; running this again asks none of those twice", err, done)
		}
		for i, q := range asked {
			if q != nil {
				rows[i].ID = q.ID
			}
		}
		for _, refusal := range refusals {
			row := rows[refusal.Row-1]
			row.Error = refusal.Err.Error()
			refused = append(refused, row)
		}
		rows, outcome = slices.DeleteFunc(rows, func(row followUp) bool { return row.ID == "" }), done
	}
	err := s.print(map[string]any{"dry_run": dryRun, done: rows, "refused": refused}, func() {
		s.listFollowUps(rows, outcome)
		if len(refused) > 0 {
			s.listFollowUps(refused, "refused")
		}
	})
	if err != nil || len(refused) == 0 {
		return err
	}
	return exitError{exitRefused, fmt.Errorf("%d of %d were refused", len(refused), all)}
}

func (s session) listFollowUps(rows []followUp, outcome string) {
	explain.Printf(s.out, "%d %s", len(rows), outcome)
	for _, row := range rows[:min(len(rows), idsShown)] {
		switch old := cmp.Or(row.RetryOf, row.RulingOf); {
		case row.Error != "":
			explain.Printf(s.out, "  %s on %s: %s", old, row.Contract, row.Error)
		case row.ID != "":
			explain.Printf(s.out, "  %s on %s, as %s", old, row.Contract, row.ID)
		default:
			explain.Printf(s.out, "  %s on %s", old, row.Contract)
		}
	}
	if len(rows) > idsShown {
		explain.Printf(s.out, "  and more; --json has them all")
	}
}

// whyNoneUnresolved keeps an empty list from passing for "all is well".
func (s session) whyNoneUnresolved(ctx context.Context, filter client.Filter) {
	if s.json {
		return
	}
	if filter.Template != "" {
		if _, err := s.Template(ctx, filter.Template); client.ErrorCode(err) == client.CodeNotFound {
			explain.Printf(s.out, "note: no template is named %q", filter.Template)
		}
	}
	parked, named := filter, filter
	parked.Unresolved, parked.Status, parked.Cause, parked.Parked = false, "", "", true
	s.mentionAny(ctx, parked, "note: %d are parked, and will be unresolved if their patience runs out; see questions --parked")
	if filter.Owner == "" {
		named.Unresolved, named.Named = true, true
		s.mentionAny(ctx, named, "note: %d are unresolved on others' policies that name you; add --named")
	}
}

// mentionAny tells how many questions a filter picks, if it picks any and a node can count them.
func (s session) mentionAny(ctx context.Context, filter client.Filter, format string) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	if totals, err := s.Totals(ctx, filter); err == nil && totals.Count > 0 {
		explain.Printf(s.out, format, totals.Count)
	}
}

func adjusterCommand() *cobra.Command {
	move := client.Move{Propose: true}
	cmd := &cobra.Command{
		Use:   "adjuster [ID] --name APP",
		Short: "Name the adjuster of a policy, or of many, or consent to that",
		Long:  "Where a policy has a holder or askers, this only proposes the adjuster. Each of them consents by running the same command.",
		Example: `  tallyhall contract adjuster kessa-port --name acme-adjusters
  tallyhall contract adjuster --template port_closure --name acme-adjusters --dry-run`,
	}
	cmd.Flags().StringVar(&move.Adjuster, "name", "", "the enrolled application that may rule on undetermined questions")
	require(cmd, "name")
	return revising(cmd, func([]byte) client.PolicyChange { return client.PolicyChange{Move: &move} })
}

// tellFollowUps says what has become of a question that may have had no answer. A result is proved without it, so it says nothing if no node can tell.
func (s session) tellFollowUps(ctx context.Context, q *client.Question) {
	if !q.Status.Ended() || q.Award > 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	found, err := s.FollowUps(ctx, q.ID)
	if err != nil {
		return
	}
	if found.Retry != "" {
		explain.Printf(s.out, "it was retried as %s", found.Retry)
	}
	if found.Ruling != "" {
		explain.Printf(s.out, "its adjuster's ruling is %s", found.Ruling)
	}
	if found.Unresolved {
		explain.Printf(s.out, "it is unresolved; to ask it again: tallyhall questions retry %s", q.ID)
	}
}
