package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
)

// A retry is an ordinary claim, and the hall does not know it for anything else. On a policy that pays by the incident, that is all that
// it need be: the loss is judged by the terms of its own date, and the ledger pays it once. This file refuses the claims for which it is not.

// A noRetry says why a claim cannot be retried.
type noRetry string

func (why noRetry) Error() string { return string(why) }

// retryPolicies reads the policies of the claims that are to be retried. It is safe for concurrent use.
type retryPolicies struct {
	client    *client.Client
	templates sync.Map // by name: a function that reads and parses it, once
}

func (p *retryPolicies) template(ctx context.Context, name string) (*contract.Template, error) {
	read, _ := p.templates.LoadOrStore(name, sync.OnceValues(func() (*contract.Template, error) {
		t, err := p.client.Template(ctx, name)
		if err != nil {
			return nil, err
		}
		return contract.Parse([]byte(t.Source))
	}))
	return read.(func() (*contract.Template, error))()
}

// plan returns the questions that retry a claim, or a [noRetry].
func (p *retryPolicies) plan(ctx context.Context, q *client.Question) ([]client.Row, error) {
	switch {
	case q.IsOneOff():
		return nil, noRetry("it is a one-off question; ask it again under a new key")
	case !q.Status.Ended():
		return nil, noRetry("it has not ended")
	case q.Outcome != client.OutcomeUnresolved:
		return nil, noRetry("its outcome is " + q.Outcome + ", and only an unresolved claim is retried")
	}
	template, err := p.template(ctx, q.Template)
	if err != nil {
		return nil, err
	}
	var history []client.Revision
	if !template.Dated() {
		if history, err = p.client.PolicyHistory(ctx, q.Contract); err != nil {
			return nil, err
		}
	}
	if err := mayRetry(q, p.client.App(), template, history, time.Now()); err != nil {
		return nil, err
	}
	policy, err := p.client.Contract(ctx, q.Contract)
	if err != nil {
		return nil, err
	}
	return retryRows(q, policy.Editions, template.PaysByIncident()), nil
}

// mayRetry refuses a new question that could be paid beside another, or that would not be the same claim.
func mayRetry(q *client.Question, app string, t *contract.Template, history []client.Revision, now time.Time) error {
	coversBoth := func(r client.Revision) bool {
		return r.Covers != nil && !q.AskedAt.Before(r.Covers.From) && (r.Covers.Until.IsZero() || now.Before(r.Covers.Until))
	}
	switch sameDay := now.UTC().Format(time.DateOnly) == q.AskedAt.Format(time.DateOnly); {
	case !t.PaysOnce() && q.Paid > 0:
		return noRetry("its policy pays every time, so a new question would not take off the part that was paid")
	case !t.PaysOnce() && q.App != app: // A key belongs to one application, so two could each ask under it.
		return noRetry("its policy pays every time, so only " + q.App + ", which asked it, may retry it")
	case !t.Dated() && !slices.ContainsFunc(history, coversBoth):
		return noRetry("its policy's cover goes by the time of asking, and has changed or ended since; a new question would be judged by other terms")
	case t.AwardReadsClock(), t.AsksAboutToday() && !sameDay:
		return noRetry("its template reads the time of asking, so a new question would not be the same claim")
	}
	return nil
}

// retryRows puts a claim to the newest edition that can judge it. If the policy has moved since, and has a ledger to pay only the
// difference, the claim goes to its own edition too. The network would look back for it only if a claimant asked soon after the move.
func retryRows(q *client.Question, editions []client.Edition, hasLedger bool) []client.Row {
	args := map[string]json.RawMessage{}
	_ = json.Unmarshal(q.Args, &args) // They were taken.
	var own, newest int
	for i, e := range editions {
		if !e.At.After(q.AskedAt) {
			own = i + 1
		}
		if !e.Withdrawn && !e.From.After(q.AskedAt) {
			newest = i + 1
		}
	}
	_ = json.Unmarshal(args[accounts.EditionArg], &own) // It stays as it is, if the claim named none.
	under := func(key string, edition int) client.Row {
		row := client.Row{Contract: q.Contract, Key: key, Args: q.Args, Metadata: q.Metadata, Links: q.Links}
		if len(editions) == 0 {
			return row
		}
		delete(args, accounts.EditionArg)
		if edition != len(editions) { // The network looks back only from a question that names none.
			args[accounts.EditionArg] = fmt.Append(nil, edition)
		}
		row.Args, _ = json.Marshal(args) // They have just been decoded.
		return row
	}
	isOlder := own > 0 && own < newest && !editions[own-1].Withdrawn
	if isOlder && !hasLedger && args[accounts.EditionArg] != nil {
		newest = own // Only one edition can pay, and the claim chose it.
	}
	rows := []client.Row{under(client.RetryKey(q.ID), newest)}
	if isOlder && hasLedger {
		rows = append(rows, under(fmt.Sprintf("%s/edition-%d", rows[0].Key, own), own))
	}
	return rows
}
