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
	"github.com/tallyhall/tallyhall/internal/record"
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
		template := books.Template(q.Template).Parsed()
		sequel, edition := retryEditions(q, c, template.PaysByIncident())
		under := c.Under(c.Edition(edition - 1))
		if refusal = mayRetry(q, who.app, template, under.Covers(books.Template(under.Template), len(c.History)), books.Now.Unix); refusal != nil {
			return
		}
		plan = new(client.RetryPlan)
		if sequel > 0 { // The retry takes its claim off the list, so it goes last.
			plan.Questions = append(plan.Questions, retryRow(q, c, sequelKey(q.ID, sequel), sequel))
		}
		plan.Questions = append(plan.Questions, retryRow(q, c, client.RetryKey(q.ID), edition))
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

// retryEditions returns the edition that a retry is put to, from 1, and that of a second question or 0.
//
// With a ledger, which pays only the difference, the retry is a claim on the whole policy. Its claim's own edition is asked
// too, since the network would look back for that only in some cases. With none, it goes to the one edition that can pay.
func retryEditions(q *client.Question, c *accounts.Contract, hasLedger bool) (sequel, retry int) {
	own, newest := editionAsked(q, c), len(c.Moves)+1
	_, named := record.CutArg(q.Args, accounts.EditionArg)
	isOlder := own < newest && !c.Withdrawn(c.Edition(own-1))
	switch {
	case isOlder && named != nil && (!hasLedger || wasKept(c, own)):
		return 0, own
	case !hasLedger:
		return 0, c.EditionAt(q.AskedAt.UnixMilli()).Moves + 1
	case isOlder:
		return own, newest
	}
	return 0, newest
}

// editionAsked returns the edition that a question was asked under, from 1.
func editionAsked(q *client.Question, c *accounts.Contract) int {
	edition := 1
	for edition <= len(c.Moves) && c.Moves[edition-1].At <= q.AskedAt.UnixMilli() {
		edition++
	}
	_, named := record.CutArg(q.Args, accounts.EditionArg)
	_ = json.Unmarshal(named, &edition) // It stays as it is, if the question named none.
	return edition
}

// wasKept reports whether a move with keep has ended an edition, from 1.
func wasKept(c *accounts.Contract, edition int) bool {
	return edition <= len(c.Moves) && c.Moves[edition-1].Earlier == record.Keep
}

// sequelKey is that of the question by which a claim's retry is put to an earlier edition too.
func sequelKey(claim string, edition int) string {
	return fmt.Sprintf("%s/edition-%d", client.RetryKey(claim), edition)
}

// retryRow names its edition only if that is not the newest. The network looks back only from a question that names none.
func retryRow(q *client.Question, c *accounts.Contract, key string, edition int) client.Row {
	row := client.Row{Contract: q.Contract, Key: key, Args: q.Args, Metadata: q.Metadata, Links: q.Links}
	if len(c.Moves) == 0 {
		return row
	}
	args := map[string]json.RawMessage{}
	_ = json.Unmarshal(q.Args, &args) // They were taken.
	delete(args, accounts.EditionArg)
	if edition <= len(c.Moves) {
		args[accounts.EditionArg] = fmt.Append(nil, edition)
	}
	row.Args, _ = json.Marshal(args) // They have just been decoded.
	return row
}
