package api

import (
	"context"
	"encoding/hex"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

const (
	watchesScanned = 5000 // for one page, however few of them are failing
	membersShown   = 3
)

func (s *server) routeWatches(api huma.API) {
	post(api, "watch", "/v1/contracts/{id}/watch", "Have the network check a policy, and claim by itself", record.MaxArgs+slack, changing[client.Schedule](s, record.Watch))
	huma.Register(api, huma.Operation{
		OperationID: "unwatch", Method: http.MethodDelete, Path: "/v1/contracts/{id}/watch", Summary: "Stop checking a policy",
		DefaultStatus: http.StatusAccepted, Security: writers,
	}, replying(s.unwatch))
	get(api, "get-sites", "/v1/contracts/{id}/sites", "Read how much a policy's sites can carry", s.sites)
	get(api, "list-watches", "/v1/watches", "List your watches, and how each is doing", s.watches)
	post(api, "start-sweep", "/v1/contracts/{id}/sweeps", "Ask every policy that shares this one's subject", 2*record.MaxArgs+slack, s.startSweep)
	get(api, "get-sweep", "/v1/sweeps/{key}", "Read how far a sweep has got", s.sweep)
}

type unwatchInput struct {
	Keyed
	ContractPath
}

func (s *server) unwatch(ctx context.Context, in *unwatchInput) (*client.Acknowledgement, error) {
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.Watch, Subject: in.ID, Body: []byte("null")})
}

// showWatch says nothing of the other policies, since a holder may see it.
func showWatch(w *accounts.Watch) client.Watch {
	shown := client.Watch{
		Subject: hex.EncodeToString(w.Subject[:]), Every: w.Every.String(), Status: "starting",
		Trouble: w.Trouble, NextAt: instant(w.Due), Finding: w.Finding,
	}
	if w.Checked != 0 {
		shown.Status, shown.CheckedAt = "ok", instant(w.Checked)
	}
	if w.Trouble != "" {
		shown.Status = "failing"
	}
	if w.Finding != nil {
		shown.FoundAt = instant(w.Found)
	}
	return shown
}

type watchesInput struct {
	Paging
	Failing bool `query:"failing" doc:"Only those whose latest check gave no answer."`
}

func (s *server) watches(ctx context.Context, in *watchesInput) (*client.WatchList, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	page := &client.WatchList{Watches: []client.Watch{}}
	err = s.scan(ctx, func(h *hall.Hall) {
		scanned := 0
		for w := range h.Books().Watches(who.app, in.Cursor) {
			shown := showWatch(w)
			if len(page.Watches) == in.Limit || scanned == watchesScanned {
				page.Next = shown.Subject
				return
			}
			scanned++
			if in.Failing && w.Trouble == "" {
				continue
			}
			shown.Tokens = client.TokensOf(w.Tokens)
			shown.Policies = w.Policies
			shown.Some, shown.Claims = h.Books().Members(w, membersShown), w.Claims.Opened
			page.Watches = append(page.Watches, shown)
		}
	})
	return page, err
}

// A SweepBody is a question for every policy on a subject.
type SweepBody struct {
	Args     object `json:"args" doc:"The arguments that the template declares; {} if there are none."`
	Metadata object `json:"metadata,omitempty" doc:"Up to 1 KiB of your own, which comes back with each question."`
}

type sweepInput struct {
	Credentials
	ContractPath
	Key  string `header:"Idempotency-Key" required:"true" pattern:"^[!-~]{1,128}$" example:"storm-7" doc:"Names the sweep, and begins the key of each of its questions."`
	Body SweepBody
}

func (s *server) startSweep(ctx context.Context, in *sweepInput) (*client.Acknowledgement, error) {
	r := &record.Request{Kind: record.AskAll, Key: in.Key, Subject: in.ID, Body: compact(in.Body.Args.RawMessage), Metadata: compact(in.Body.Metadata.RawMessage)}
	return s.acknowledge(ctx, in.Credentials, r)
}

type sweepPath struct {
	Key string `path:"key" maxLength:"128" example:"storm-7" doc:"The idempotency key that started it."`
}

func (s *server) sweep(ctx context.Context, in *sweepPath) (*client.Sweep, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	var sweep *accounts.Sweep
	s.backend.Read(func(h *hall.Hall) { sweep = h.Books().Sweep(who.app, in.Key) })
	if sweep == nil {
		return nil, refuse(http.StatusNotFound, "path.key", "%s has started no sweep with the key %q", who.app, in.Key)
	}
	return &client.Sweep{Key: sweep.Key, Contract: sweep.Contract, Asked: sweep.Asked, Skipped: sweep.Skipped, Done: sweep.Done}, nil
}
