package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
)

func init() { register(groupUse, askCommand, showCommand, watchCommand, appealCommand, explainCommand) }

func askCommand() *cobra.Command {
	var key, statement, metadata string
	var links []string
	var wait waitFlag
	var oneOff oneOffFlags
	var cmd *cobra.Command
	cmd = online(&cobra.Command{
		Use:   "ask CONTRACT [ARGS]",
		Short: "Ask a question on a contract, or a one-off with --question and --source",
		Example: `  tallyhall ask kessa-port --wait final
  tallyhall ask kessa-port --key claim-1041 --statement "We lay at anchor for two days."
  tallyhall ask --question "Was Kessa closed?" --source http://coast-herald.example/port/kessa/latest`,
		Args: oneOff.checkArgs,
	}, func(ctx context.Context, s session, args []string) error {
		key = cmp.Or(key, rand.Text())
		if oneOff.used {
			return oneOff.ask(ctx, s, key, metadata, args, wait, cmd.ErrOrStderr())
		}
		body, err := jsonArgument("ARGS", append(args, "{}")[1])
		if err != nil {
			return err
		}
		q, err := s.Ask(ctx, args[0], key, body, client.WithStatement(statement), client.WithMetadata([]byte(metadata)), client.WithLinks(links...))
		if err != nil {
			return withKey(err, key)
		}
		return s.show(ctx, q, wait)
	})
	cmd.Flags().StringVar(&key, "key", "", "the idempotency key; asking again with it gives the same question (default random)")
	cmd.Flags().StringVar(&statement, "statement", "", "the claimant's own words, which stay off the log and reach no model")
	cmd.Flags().StringVar(&metadata, "metadata", "", "a JSON object that comes back with the result")
	cmd.Flags().StringArrayVar(&links, "link", nil, "an article for the validators to read too")
	wait.register(cmd)
	oneOff.register(cmd)
	return cmd
}

// withKey adds a write's key to its error, unless it was never sent, or refused for good. A node that
// has seen the request may still carry it, and under a new key it would be taken twice.
func withKey(err error, key string) error {
	if client.RefusedForGood(err) || errors.Is(err, client.ErrUnsendable) {
		return err
	}
	return fmt.Errorf("%w\nit may yet be taken; to be sure, ask again with --key %s", err, key)
}

func showCommand() *cobra.Command {
	var wait waitFlag
	cmd := online(&cobra.Command{
		Use:     "show ID",
		Short:   "Show where a question stands",
		Example: "  tallyhall show 3f9c… --wait final --json > result.json",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		q, err := s.Get(ctx, args[0])
		if err != nil {
			return err
		}
		return s.show(ctx, q, wait)
	})
	wait.register(cmd)
	return cmd
}

func appealCommand() *cobra.Command {
	var key string
	var links []string
	var overturns uint16
	var wait waitFlag
	var cmd *cobra.Command
	cmd = online(&cobra.Command{
		Use:     "appeal ID REASON",
		Short:   "Have more validators, freshly drawn, read the sources as they are now",
		Example: `  tallyhall appeal 3f9c… "The harbour master corrected the hours." --wait final`,
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, args []string) error {
		key = cmp.Or(key, rand.Text())
		var q *client.Question
		var err error
		if cmd.Flags().Changed("overturns") {
			q, err = s.AppealAnswer(ctx, &client.Question{ID: args[0], Overturns: int(overturns)}, key, args[1], links...)
		} else {
			q, err = s.Appeal(ctx, args[0], key, args[1], links...)
		}
		if err != nil {
			return withKey(err, key)
		}
		return s.show(ctx, q, wait)
	})
	cmd.Flags().StringVar(&key, "key", "", "the idempotency key (default random)")
	cmd.Flags().Uint16Var(&overturns, "overturns", 0, "appeal only the answer that show --json gave with this number, or 0 if it gave none (default whichever stands)")
	cmd.Flags().StringArrayVar(&links, "link", nil, "an article for them to read too, such as a correction")
	wait.register(cmd)
	return cmd
}

// show prints a question, once it has got as far as was asked.
func (s session) show(ctx context.Context, q *client.Question, wait waitFlag) error {
	if wait.until != client.Now && !q.Status.Ended() { // Beside a receipt, all of an open question but its status is one node's word.
		later, err := s.Wait(ctx, q.ID, wait.until)
		if later == nil {
			return fmt.Errorf("waiting for %s: %w\nto wait again, run: tallyhall show %[1]s --wait %[3]s", q.ID, err, wait.until)
		}
		later.Receipt, q = q.Receipt, later
	}
	err := s.print(q, func() {
		explain.Printf(s.out, "%s  %s", q.ID, explain.Status(q))
		explain.Quotes(s.out, q)
	})
	return errors.Join(err, undetermined(q))
}

func undetermined(q *client.Question) error {
	if q.Status == client.Undetermined {
		return client.ErrUndetermined
	}
	return nil
}

func watchCommand() *cobra.Command {
	r := &remote{awaits: client.UntilFinal}
	return r.online(&cobra.Command{
		Use:   "watch ID",
		Short: "Follow a question until it ends",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		q, err := s.Get(ctx, args[0])
		if err != nil {
			return err
		}
		if q, err = s.watch(ctx, q, time.Now()); err != nil {
			return err
		}
		return undetermined(q)
	})
}

// watch prints a line whenever a question is seen to have changed, until it ends.
func (s session) watch(ctx context.Context, q *client.Question, since time.Time) (*client.Question, error) {
	for last := ""; ; {
		if status := explain.Status(q); status != last {
			last = status
			if err := s.print(q, func() { explain.Printf(s.out, "%6.1fs  %s", time.Since(since).Seconds(), status) }); err != nil {
				return nil, err
			}
		}
		if q.Status.Ended() {
			return q, nil
		}

		// Wait for the next status, but look now and then for new rounds and appeals.
		until := client.UntilFinal
		if q.Status == client.Pending {
			until = client.UntilAccepted
		}
		briefly, cancel := context.WithTimeout(ctx, time.Second)
		next, _ := s.Wait(briefly, q.ID, until)
		cancel()
		if next == nil {
			var err error
			if next, err = s.Get(ctx, q.ID); err != nil {
				return nil, err
			}
		}
		q = next
	}
}

func explainCommand() *cobra.Command {
	return online(&cobra.Command{
		Use:   "explain ID",
		Short: "Tell a question's story: each round, its evidence, and who voted how",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, s session, args []string) error {
		q, story, err := s.story(ctx, args[0])
		if err != nil {
			return err
		}
		return s.print(story, func() {
			statements, _ := s.Statements(ctx, q.ID) // Only a party may read them.
			explain.Story(s.out, story, statements...)
			if !story.Status.Ended() {
				explain.Outlook(s.out, q)
			} else if q.Outcome == client.OutcomeUnresolved {
				s.tellAdjustment(ctx, q.ID)
			}
		})
	})
}

// story returns a question and its record. For one that has ended, all of that is proved.
// For an open one it is the word of the first node that agrees with the proved status.
func (s session) story(ctx context.Context, id string) (*client.Question, *client.Record, error) {
	const statuses = 3 // that a question may pass through meanwhile
	for _, node := range slices.Repeat(mathrand.Perm(s.NodeCount()), statuses) {
		q, err := s.Get(ctx, id)
		if err != nil {
			return nil, nil, err
		}
		if q.Status.Ended() {
			d, err := s.dossier(ctx, q)
			if err != nil {
				return nil, nil, err
			}
			return q, d.Record, nil
		}
		r, err := s.From(node).Record(ctx, id)
		if err != nil || r.ID == q.ID && r.Status == q.Status && r.Paid == 0 {
			return q, r, err
		}
	}
	return nil, nil, fmt.Errorf("%w: no node's record agrees with the question", client.ErrBadProof)
}

// A waitFlag is --wait.
type waitFlag struct{ until client.Until }

func (w *waitFlag) register(cmd *cobra.Command) {
	cmd.Flags().Var(w, "wait", "wait until the question is accepted, heard (not disputed) or final")
}

func (w *waitFlag) String() string { return string(w.until) }
func (w *waitFlag) Type() string   { return "status" }

func (w *waitFlag) Set(text string) error {
	switch w.until = client.Until(text); w.until {
	case client.UntilAccepted, client.UntilHeard, client.UntilFinal:
		return nil
	}
	return errors.New("use accepted, heard or final")
}
