package api

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// pageShare is how much of one request's work a page of a check may hold. The rest allows for policies that grow meanwhile.
const pageShare = 0.8

func (s *server) routeMoves(api huma.API) {
	post(api, "move", "/v1/contracts/{id}/moves", "Move a policy to another template or other sources, or consent to that", record.MaxChange+slack, changing[client.Move](s, record.Move))
	post(api, "change-contracts", "/v1/changes", "Move, amend, renew or cancel many policies, all or none", 2*record.MaxPolicies, s.changeAll)
	huma.Register(api, huma.Operation{
		OperationID: "check-change", Method: http.MethodPost, Path: "/v1/changes/checks",
		Summary: "List what a change would do to the policies that its filter picks", MaxBodyBytes: maxCheckBytes, Security: writers,
	}, replying(s.checkChange))
	post(api, "retire", "/v1/templates/{name}/retirement", "Stop new policies on a version of a template", slack, s.retire)
}

type retireInput struct {
	Credentials
	Name string `path:"name" maxLength:"128" example:"port_closure@2" doc:"NAME for the first version, or NAME@VERSION."`
}

func (s *server) retire(ctx context.Context, in *retireInput) (*client.Acknowledgement, error) {
	return s.acknowledge(ctx, in.Credentials, &record.Request{Kind: record.Retire, Subject: in.Name})
}

type changeAllInput struct {
	Keyed
	Body verbatim[client.PolicyChange]
}

func (s *server) changeAll(ctx context.Context, in *changeAllInput) (*client.Acknowledgement, error) {
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.ChangeAll, Body: compact(in.Body.RawMessage)})
}

type checkChangeInput struct {
	Cursor string `query:"cursor" maxLength:"128" doc:"The next of the page before."`
	Body   verbatim[client.PolicyChange]
}

func (s *server) checkChange(ctx context.Context, in *checkChangeInput) (*client.ChangeCheck, error) {
	who, err := s.checker(ctx)
	if err != nil {
		return nil, err
	}
	run, refusal := accounts.NewDryRun(who.app, who.key, compact(in.Body.RawMessage))
	if refusal != nil {
		return nil, refused(refusal)
	}
	page := &client.ChangeCheck{Changed: []string{}, Proposed: []string{}, Refused: []client.RefusedChange{}}
	if run.HasRows() {
		err = s.scan(ctx, func(h *hall.Hall) { page.Missing, refusal = run.PlanRows(h.Books()) })
	} else {
		page.Next, err = s.planPage(ctx, run, in.Cursor)
	}
	if refusal != nil {
		return nil, refused(refusal)
	} else if err != nil {
		return nil, err
	}
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	share := 0.0
	for trial := range run.Trials() {
		if share > 0 && share+trial.Share > pageShare {
			if run.HasRows() {
				return nil, refused(accounts.TooManyRows())
			}
			page.Next = trial.Policy
			break
		}
		share += trial.Share
		noteTrial(page, trial)
	}
	return page, nil
}

// planPage plans the change for the policies from a cursor on, and returns the first that did not fit.
func (s *server) planPage(ctx context.Context, run *accounts.DryRun, cursor string) (next string, _ error) {
	prefix := cmp.Or(run.Filter().ID, run.Filter().Prefix)
	err := s.eachContract(ctx, allContracts, max(cursor, prefix), func(h *hall.Hall, id string, _ func() *accounts.Contract) bool {
		if !strings.HasPrefix(id, prefix) {
			return false
		} else if !run.Plan(h.Books(), id) {
			next = id
		}
		return next == ""
	})
	return next, err
}

func noteTrial(page *client.ChangeCheck, trial accounts.Trial) {
	switch trial.Effect {
	case accounts.NotPicked:
	case accounts.Unchanged:
		page.Unchanged++
	case accounts.Changed:
		page.Changed = append(page.Changed, trial.Policy)
	case accounts.Renewed:
		page.Renewed = append(page.Renewed, trial.Policy)
	case accounts.Proposed:
		page.Proposed = append(page.Proposed, trial.Policy)
	case accounts.Refused:
		page.Refused = append(page.Refused, client.RefusedChange{ID: trial.Policy, Problem: refused(trial.Refusal).Problem})
	}
}

// showMoves adds to a contract all that has to do with its editions.
func showMoves(shown *client.Contract, books *accounts.Books, c *accounts.Contract) {
	shown.NeedsMove = books.NeedsMove(c)
	if p := c.Proposal; p != nil {
		shown.Proposed = &client.ProposedMove{Waiting: p.Waiting}
		_ = json.Unmarshal(p.Move, &shown.Proposed.Move) // The books wrote it.
		shown.Proposed.Holder, shown.Proposed.Move.Holder = shown.Proposed.Move.Holder, ""
	}
	if len(c.Moves) == 0 {
		return
	}
	at := c.History[0].At
	for moves := range len(c.Moves) + 1 {
		e := c.Edition(moves)
		under := c.Under(e)
		edition := client.Edition{Edition: moves + 1, Template: under.Template, Params: under.Params(len(c.History) - 1), At: instant(at), Withdrawn: c.Withdrawn(e)}
		if moves > 0 {
			edition.Follows = len(c.Moves[moves-1].Params)
			edition.Original = under.Params(edition.Follows - 1)
		}
		if e.From != 0 {
			edition.From = instant(e.From)
		}
		if e.Until != 0 {
			edition.Until, at = instant(e.Until), c.Moves[moves].At
		}
		shown.Editions = append(shown.Editions, edition)
	}
}
