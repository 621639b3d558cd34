package api

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/record"
)

const maxCheckBytes = 2 * record.MaxPolicies

func (s *server) routeChecks(api huma.API) {
	huma.Register(api, huma.Operation{
		OperationID: "check-contracts", Method: http.MethodPost, Path: "/v1/templates/{name}/checks",
		Summary: "Check many contracts, and create none", MaxBodyBytes: maxCheckBytes, Security: writers,
	}, replying(s.checkPolicies))
}

// isCheck tells these requests from writes. One is signed as a call, or the node could put it on the log.
func isCheck(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/checks")
}

type checkInput struct {
	Template string `path:"name" maxLength:"128" example:"port_closure" doc:"The template."`
	Body     struct {
		Contracts []json.RawMessage `json:"contracts" doc:"As for creating them: up to 256 KiB."`
	}
}

// checker returns who is asking for a dry run, once this node has caught up.
func (s *server) checker(ctx context.Context) (*reader, error) {
	who, err := s.caller(ctx, record.ScopeManage)
	if err != nil {
		return nil, err
	} else if who.app == "" {
		return nil, anonymous()
	}
	return who, s.sync(ctx)
}

func (s *server) checkPolicies(ctx context.Context, in *checkInput) (*client.PolicyCheck, error) {
	who, err := s.checker(ctx)
	if err != nil {
		return nil, err
	}
	try := func(policies ...json.RawMessage) (*accounts.Refusal, error) {
		done, err := s.costly(ctx)
		if err != nil {
			return nil, err
		}
		defer done()
		return s.foretell(&record.Request{
			Kind: record.Create, App: who.app, Subject: in.Template, Body: arrayOf(policies),
			Signer: record.KeyIDOf(who.key.Public), Until: s.latestExpiry(), // past any that was refused
		}), nil
	}

	found := &client.PolicyCheck{Refused: []client.RefusedPolicy{}}
	together, err := try(in.Body.Contracts...)
	switch {
	case together == nil:
		return found, err
	case !blamesPolicy(together):
		return nil, refused(together)
	}
	for i, policy := range in.Body.Contracts {
		alone, err := try(policy)
		if err != nil {
			return nil, err
		}
		place := fmt.Sprintf("contracts[%d]", i)
		if strings.HasPrefix(together.Field, place) { // Its id may be that of an earlier one.
			alone = cmp.Or(alone, together)
		}
		if alone == nil {
			continue
		} else if !blamesPolicy(alone) {
			return nil, refused(alone)
		}
		placed := *alone
		_, field, _ := strings.Cut(alone.Field, "]")
		placed.Field = place + field
		found.Refused = append(found.Refused, client.RefusedPolicy{Index: i, Problem: refused(&placed).Problem})
	}
	if len(found.Refused) == 0 { // They are too many for one request.
		return nil, refused(together)
	}
	return found, nil
}

func blamesPolicy(r *accounts.Refusal) bool {
	return r.Code == accounts.Invalid || r.Code == accounts.Conflict
}

func arrayOf(items []json.RawMessage) []byte {
	texts := make([]string, len(items))
	for i, item := range items {
		texts[i] = string(compact(item))
	}
	return []byte("[" + strings.Join(texts, ",") + "]")
}
