package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

func init() { register(groupUse, adjustCommand) }

func adjustCommand() *cobra.Command {
	var ruling client.Ruling
	var wait waitFlag
	var alike, dryRun bool
	cmd := online(&cobra.Command{
		Use:   "adjust ID ANSWER",
		Short: "As a policy's adjuster, answer a question that validators could not",
		Long: `ANSWER gives the facts, as JSON with the fields of the template's answer. The policy works out the sum,
within its cover and limit, and pays no incident twice. The ruling is a new question, which both sides can appeal.
Each undetermined or inconclusive question takes one.

With --alike, the answer also goes to each of that payer's unresolved questions that asked the same
of the same sources, within an hour of it. After any failure, run it again.`,
		Example: `  tallyhall adjust 3f9c… '{"closed": true, "began": "2027-01-04T06:00:00Z", "hours": 53}' \
    --reason "From the harbour master's log." --app acme-adjusters --key-file adjuster.key`,
		Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, s session, args []string) (err error) {
		ruling.Answer, err = jsonArgument("ANSWER", args[1])
		switch {
		case err != nil:
			return err
		case alike:
			return s.adjustAlike(ctx, args[0], ruling, dryRun)
		case dryRun:
			return BadInput(errors.New("--dry-run lists what --alike picks; give both"))
		}
		q, err := s.Adjust(ctx, args[0], ruling)
		if client.ErrorCode(err) == client.CodeKeyReused {
			return exitError{exitRefused, fmt.Errorf("that question has had its ruling; see tallyhall explain %s", args[0])}
		} else if err != nil {
			return err
		}
		return s.show(ctx, q, wait)
	})
	flags := cmd.Flags()
	flags.StringVar(&ruling.Reason, "reason", "", "why, for the parties to read; it stays off the log")
	flags.IntVar(&ruling.Version, "policy-version", 0, "refuse the ruling unless the policy still has this version (default the present one)")
	flags.BoolVar(&alike, "alike", false, "also rule on the unresolved questions that asked the same; the timeout is then 1h")
	flags.BoolVar(&dryRun, "dry-run", false, "list those that --alike picks, and rule on none")
	wait.register(cmd)
	cmd.MarkFlagsMutuallyExclusive("alike", "wait")
	cmd.MarkFlagsMutuallyExclusive("alike", "policy-version")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !alike || flags.Changed("timeout") {
			return nil
		}
		return flags.Set("timeout", "1h") // It reads a whole book before it rules on any.
	}
	return cmd
}

func (s session) adjustAlike(ctx context.Context, id string, ruling client.Ruling, dryRun bool) error {
	claims, err := s.alike(ctx, id)
	if err != nil {
		return err
	}
	old, rows := make([]followUp, len(claims)), make([]client.Row, len(claims))
	for i, c := range claims {
		ruling.Version = c.policy.Version
		old[i] = followUp{RulingOf: c.ID, Contract: c.Contract}
		rows[i], err = ruling.On(c.Question)
		if err != nil {
			return err
		}
	}
	return s.followUp("ruled", old, dryRun, func() ([]*client.Question, []*client.RowError, error) { return s.AskAll(ctx, rows) })
}

// A claim is a proved question, with its policy.
type claim struct {
	*client.Question
	policy  *client.Contract
	subject string // what it asked, and of which sources
}

// alikeWithin keeps apart two incidents that were each asked about in the same words, such as "the latest".
const alikeWithin = time.Hour

func (c claim) isLike(other claim) bool {
	return c.subject == other.subject && slices.Equal(c.Links, other.Links) && c.Owner == other.Owner && c.policy.Adjuster == other.policy.Adjuster &&
		firstAsked(c.Question).Sub(firstAsked(other.Question)).Abs() <= alikeWithin
}

func firstAsked(q *client.Question) time.Time {
	if tie := record.TieIn(q.Args); tie.AsOf != 0 {
		return time.UnixMilli(tie.AsOf)
	}
	return q.AskedAt
}

// alike returns a question, and then the unresolved ones that its facts would answer too.
func (s session) alike(ctx context.Context, id string) ([]claim, error) {
	const readsAtOnce = 256
	reader := &claimReader{Client: s.Client}
	first, err := reader.read(ctx, id)
	if err != nil {
		return nil, err
	}
	listed, err := s.Unresolved(ctx, client.Filter{Owner: first.Owner, AskedAfter: firstAsked(first.Question).Add(-alikeWithin)})
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(q client.Question) bool { return q.ID == first.ID || ownArgs(&q) != ownArgs(first.Question) })
	others := make([]claim, len(listed))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readsAtOnce)
	for i := range listed { // A list is one node's word, and a liar must not choose what is signed.
		reading.Go(func() (err error) {
			others[i], err = reader.read(ctx, listed[i].ID)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return append([]claim{first}, slices.DeleteFunc(others, func(c claim) bool { return c.Status != client.Undetermined || !c.isLike(first) })...), nil
}

// ownArgs returns a question's args in a fixed order, without those that tie it to another.
func ownArgs(q *client.Question) string {
	var args map[string]json.RawMessage
	_ = json.Unmarshal(q.Args, &args) // The network takes only an object.
	maps.DeleteFunc(args, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "@") && name != "@edition" })
	return fmt.Sprintf("%q", args)
}

// A claimReader is safe for concurrent use.
type claimReader struct {
	*client.Client
	templates sync.Map // by name, a function that parses it once
}

// read puts into the subject every edition that the question may have been asked under.
func (r *claimReader) read(ctx context.Context, id string) (c claim, err error) {
	c.Question, err = r.Get(ctx, id)
	if err == nil {
		c.policy, err = r.WitnessedContract(ctx, c.Contract)
	}
	if err != nil {
		return c, err
	}
	editions := c.policy.Editions
	if len(editions) == 0 {
		editions = []client.Edition{{Template: c.policy.Template, Params: c.policy.Params}}
	}
	c.subject = c.Template + ownArgs(c.Question)
	for _, e := range editions {
		if e.At.After(c.AskedAt) {
			break
		}
		terms, err := r.terms(ctx, e)
		if err != nil {
			return c, fmt.Errorf("policy %s: %w", c.Contract, err)
		}
		c.subject += fmt.Sprintf(" %x %t", terms.Topic(), e.From.IsZero())
	}
	return c, nil
}

func (r *claimReader) terms(ctx context.Context, e client.Edition) (*contract.Terms, error) {
	once, _ := r.templates.LoadOrStore(e.Template, sync.OnceValues(func() (*contract.Template, error) { return publishedTemplate(ctx, r.Client, e.Template) }))
	template, err := once.(func() (*contract.Template, error))()
	if err != nil {
		return nil, err
	}
	return template.Rebind(e.Params)
}
