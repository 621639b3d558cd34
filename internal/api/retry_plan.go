package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// A retry is an ordinary claim, and the hall does not know it for anything else. On a policy that pays by the incident, that is all that
// it need be: the loss is judged by the terms of its own date, and the ledger pays it once. This file refuses the claims for which it is not.

func noRetry(why string) error { return refuse(http.StatusConflict, "path.id", "%s", why) }

func (s *server) planRetry(ctx context.Context, in *QuestionPath) (plan *client.RetryPlan, refusal error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	}
	seen, err := s.read(ctx, *in, readOptions{terms: true})
	if err != nil {
		return nil, err
	}
	q := &seen.question
	switch {
	case q.IsOneOff():
		return nil, noRetry("it is a one-off question; ask it again under a new key")
	case q.RulingOf() != "":
		return nil, noRetry("it is an adjuster's ruling; retry the claim that it ruled on, which is " + q.RulingOf())
	case !q.Status.Ended():
		return nil, noRetry("it has not ended")
	case q.Outcome != client.OutcomeUnresolved:
		return nil, noRetry("its outcome is " + string(q.Outcome) + ", and only an unresolved claim is retried")
	}
	err = who.readContract(ctx, q.Contract, func(h *hall.Hall, c *accounts.Contract) {
		books := h.Books()
		template, covers := books.Template(q.Template).Parsed(), c.Covers(books.Template(c.Template), len(c.History))
		if refusal = mayRetry(q, who.app, template, covers, books.Now.Unix); refusal == nil {
			plan = &client.RetryPlan{Questions: retryRows(q, c, template.PaysByIncident())}
		}
	})
	return s.respell(plan, who.app), cmp.Or(err, refusal)
}

// mayRetry refuses a new question that could be paid beside another, or that would not be the same claim.
func mayRetry(q *client.Question, app string, t *contract.Template, covers []accounts.Span, now int64) error {
	coversBoth := func(s accounts.Span) bool { return s.From <= q.AskedAt.UnixMilli() && now < s.Until }
	switch sameDay := time.UnixMilli(now).UTC().Format(time.DateOnly) == q.AskedAt.Format(time.DateOnly); {
	case !t.PaysOnce() && q.Paid > 0:
		return noRetry("its policy pays every time, so a new question would not take off the part that was paid")
	case !t.PaysOnce() && q.App != app: // A key belongs to one application, so two could each ask under it.
		return noRetry("its policy pays every time, so only " + q.App + ", which asked it, may retry it")
	case !t.Dated() && !slices.ContainsFunc(covers, coversBoth):
		return noRetry("its policy's cover goes by the time of asking, and has changed or ended since; a new question would be judged by other terms")
	case t.AwardReadsClock(), t.AsksAboutToday() && !sameDay:
		return noRetry("its template reads the time of asking, so a new question would not be the same claim")
	}
	return nil
}

// retryRows puts a claim to the newest edition that can judge it. If the policy has moved since, and has a ledger to pay only the
// difference, the claim goes to its own edition too. The network would look back for it only if a claimant asked soon after the move.
func retryRows(q *client.Question, c *accounts.Contract, hasLedger bool) []client.Row {
	args, asked := map[string]json.RawMessage{}, q.AskedAt.UnixMilli()
	_ = json.Unmarshal(q.Args, &args) // They were taken.
	own, newest := 1, 1
	for moves := range len(c.Moves) + 1 {
		if moves > 0 && c.Moves[moves-1].At <= asked {
			own = moves + 1
		}
		if e := c.Edition(moves); !c.Withdrawn(e) && e.From <= asked {
			newest = moves + 1
		}
	}
	_ = json.Unmarshal(args[accounts.EditionArg], &own) // It stays as it is, if the claim named none.
	under := func(key string, edition int) client.Row {
		row := client.Row{Contract: q.Contract, Key: key, Args: q.Args, Metadata: q.Metadata, Links: q.Links}
		if len(c.Moves) == 0 {
			return row
		}
		delete(args, accounts.EditionArg)
		if edition <= len(c.Moves) { // The network looks back only from a question that names none.
			args[accounts.EditionArg] = fmt.Append(nil, edition)
		}
		row.Args, _ = json.Marshal(args) // They have just been decoded.
		return row
	}
	key, isOlder := client.RetryKey(q.ID), own < newest && !c.Withdrawn(c.Edition(own-1))
	switch {
	case isOlder && hasLedger: // The retry takes its claim off the list, so it goes last.
		return []client.Row{under(fmt.Sprintf("%s/edition-%d", key, own), own), under(key, newest)}
	case isOlder && args[accounts.EditionArg] != nil: // Only one edition can pay, and the claim chose it.
		return []client.Row{under(key, own)}
	}
	return []client.Row{under(key, newest)}
}
