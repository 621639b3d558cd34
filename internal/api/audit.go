package api

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
)

// auditTurns is how many periods a node has on their way to the log, and one application has one of those turns at most.
const auditTurns = 2

func (s *server) routeAudits(api huma.API) {
	get(api, "start-audit", "/v1/audit", "Have the network seal a period of your results", s.startAudit)
}

type auditInput struct {
	From  time.Time `query:"from" doc:"When the period begins, in RFC 3339. By default, with the network."`
	Until time.Time `query:"until" doc:"When it ends, which must have passed. By default, now."`
	Nonce string    `query:"nonce" pattern:"^[A-Za-z0-9-]{0,64}$" doc:"Random letters and digits, which the seal covers, so that no older one can pass for it."`
}

func (s *server) startAudit(ctx context.Context, in *auditInput) (*client.AuditStart, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	if record.HolderKey(who.app) != nil {
		return nil, refuse(http.StatusForbidden, "application", "only an enrolled application has a book to audit")
	}
	wanted := record.Period{Owner: who.app, Nonce: in.Nonce}
	if !in.From.IsZero() {
		wanted.From = in.From.UnixMilli()
	}
	if !in.Until.IsZero() {
		wanted.Until = max(in.Until.UnixMilli(), 1)
	}
	period, err := s.sealPeriod(ctx, wanted)
	if err != nil {
		return nil, err
	}
	before, err := s.lastResultBefore(ctx, who.app, period.From)
	if err != nil {
		return nil, asProblem(err)
	}
	return &client.AuditStart{Period: *period, Before: before}, nil
}

func (s *server) sealPeriod(ctx context.Context, wanted record.Period) (*client.Period, error) {
	done, err := takeTurn(ctx, s.auditTurns)
	if err != nil {
		return nil, err
	}
	defer done()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), submitLimit) // Hanging up gets nobody the next turn sooner.
	defer cancel()
	body, _ := json.Marshal(wanted) // Names and numbers always encode.
	request := &record.Request{Kind: record.SealPeriod, Body: body, Signature: make([]byte, ed25519.SignatureSize)}
	proof, refusal, err := s.backend.Submit(ctx, request)
	if err != nil {
		return nil, unsure(err)
	} else if refusal != nil {
		return nil, refused(refusal)
	}
	var sealed record.Statement
	if record.Decode(proof.Statement, &sealed) != nil || sealed.Period == nil {
		return nil, unsure(errors.New("its receipt has no period"))
	}
	return new(client.SealedPeriod(sealed.Period, proof)), nil
}

// lastResultBefore returns nil if an owner had none before a time. That must be before some sealed block's.
func (s *server) lastResultBefore(ctx context.Context, owner string, at time.Time) (*client.Question, error) {
	done, err := s.costly(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	next, err := s.firstEndedFrom(at)
	if err != nil {
		return nil, err
	}
	var id *record.QuestionID
	err = s.backend.Before(owner, next, func(_ uint64, r *record.Result) bool {
		id = new(r.Question)
		return false
	})
	if err != nil || id == nil {
		return nil, err
	}
	seen, err := s.look(*id, false)
	return &seen.question, err
}
