package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

// A retry is a row of what `questions retry` prints.
type retry struct {
	ID       string `json:"id,omitempty"`
	RetryOf  string `json:"retry_of"`
	Contract string `json:"contract"`
	Error    string `json:"error,omitempty"`

	row client.Row
}

func retryCommand() *cobra.Command {
	var filter client.Filter
	var dryRun bool
	cmd := online(&cobra.Command{
		Use:   "retry [ID...]",
		Short: "Ask unresolved claims again, each only once",
		Long: `Retry takes the claims that you name, or else all that questions --to-retry lists with the same filter.
Each new question has the old one's args, metadata and links, and reads the sources that its policy has now.
A claim is refused if a new question could be paid twice, or would be judged otherwise. After any failure, run it again.`,
		Example: "  tallyhall questions retry --template port_closure --dry-run\n  tallyhall questions retry --cause fault --ended-after 2027-01-04",
	}, func(ctx context.Context, s session, ids []string) error {
		ids, err := s.toRetry(ctx, filter, ids)
		if err != nil {
			return err
		}
		retries, err := s.planRetries(ctx, ids)
		for _, isMain := range []bool{false, true} { // The main one takes its claim off the list, so it goes last.
			if err == nil && !dryRun {
				err = s.askRetries(ctx, retries, isMain)
			}
		}
		if err != nil {
			return err
		}
		return s.reportRetries(retries, dryRun)
	})
	withoutTimeout(cmd)
	filterFlags(cmd, &filter)
	for _, name := range []string{"to-retry", "disputed", "parked", "appealable-before"} {
		cobra.CheckErr(cmd.Flags().MarkHidden(name)) // They can pick nothing more.
	}
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "list those that would be asked, and ask none")
	return cmd
}

// toRetry returns the ids that were given, or else those that a filter picks, oldest first.
func (s session) toRetry(ctx context.Context, filter client.Filter, ids []string) ([]string, error) {
	if len(ids) > 0 && filter != (client.Filter{}) {
		return nil, exitError{exitUsage, errors.New("give IDs or a filter, not both")}
	} else if len(ids) > 0 {
		return slices.Compact(slices.Sorted(slices.Values(ids))), nil
	}
	filter.ToRetry = true
	for q, err := range s.Questions(ctx, filter) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, q.ID)
	}
	slices.Reverse(ids)
	return ids, nil
}

func (s session) planRetries(ctx context.Context, ids []string) ([]retry, error) {
	plans := make([][]retry, len(ids))
	err := s.eachTogether(ctx, len(ids), func(ctx context.Context, i int) error {
		rows, err := s.PlanRetry(ctx, ids[i])
		if problem, isRefused := errors.AsType[*client.Problem](err); isRefused && problem.Code == client.CodeConflict {
			q, err := s.Get(ctx, ids[i])
			if err == nil {
				plans[i] = []retry{{RetryOf: q.ID, Contract: q.Contract, Error: strings.TrimPrefix(problem.Detail, "path.id: ")}}
			}
			return err
		} else if err != nil {
			return fmt.Errorf("reading %s: %w", ids[i], err)
		}
		for _, row := range slices.Backward(rows) {
			plans[i] = append(plans[i], retry{RetryOf: ids[i], Contract: row.Contract, row: row})
		}
		return nil
	})
	return slices.Concat(plans...), err
}

// askRetries asks each claim's main retry, or else those under earlier editions, and gives each its id or its refusal.
func (s session) askRetries(ctx context.Context, retries []retry, isMain bool) error {
	var rows []client.Row
	var sent []*retry
	for i := range retries {
		if r := &retries[i]; r.Error == "" && isMain == (r.row.Key == client.RetryKey(r.RetryOf)) {
			rows, sent = append(rows, r.row), append(sent, r)
		}
	}
	asked, refusals, err := s.AskAll(ctx, rows)
	if err != nil {
		return fmt.Errorf("%w\nsome may have been retried; running this again asks none of those twice", err)
	}
	for i, q := range asked {
		if q != nil {
			sent[i].ID = q.ID
		}
	}
	for _, refusal := range refusals {
		sent[refusal.Row-1].Error = refusal.Err.Error()
	}
	return nil
}

func (s session) reportRetries(retries []retry, dryRun bool) error {
	done, refused := []retry{}, []retry{}
	for _, r := range retries {
		if r.Error == "" {
			done = append(done, r)
		} else {
			refused = append(refused, r)
		}
	}
	err := s.print(map[string]any{"dry_run": dryRun, "retried": done, "refused": refused}, func() {
		if dryRun {
			s.listRetries(done, "would be asked")
		} else {
			s.listRetries(done, "asked")
		}
		if len(refused) > 0 {
			s.listRetries(refused, "refused")
		}
	})
	if err != nil || len(refused) == 0 {
		return err
	}
	return exitError{exitRefused, fmt.Errorf("%d of %d were refused", len(refused), len(retries))}
}

func (s session) listRetries(retries []retry, what string) {
	explain.Printf(s.out, "%d %s", len(retries), what)
	for _, r := range retries[:min(len(retries), idsShown)] {
		switch {
		case r.Error != "":
			explain.Printf(s.out, "  %s on %s: %s", r.RetryOf, r.Contract, r.Error)
		case r.ID != "":
			explain.Printf(s.out, "  %s on %s, as %s", r.row.Key, r.Contract, r.ID)
		default:
			explain.Printf(s.out, "  %s on %s", r.row.Key, r.Contract)
		}
	}
	if len(retries) > idsShown {
		explain.Printf(s.out, "  and more; --json has them all")
	}
}
