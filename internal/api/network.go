package api

import (
	"context"
	"encoding/json"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api/view"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// status never waits for the log, so that it can tell of a log that has halted.
func (s *server) status(context.Context, *struct{}) (*client.NodeStatus, error) {
	health, current := s.backend.Health(), s.backend.Epoch()
	agreed := current.Hall
	status := &client.NodeStatus{
		Network: s.cfg.Network.String(), PublicKey: s.cfg.PublicKey.String(), Validator: int(s.cfg.Self),
		Release: s.cfg.Release, CaughtUp: health.CaughtUp && !health.LacksHistory, Overloaded: health.Overloaded, Ended: health.Ended,
		Epoch: current.Number, Validators: agreed.Size(), Committee: agreed.Committee, MaxRounds: agreed.MaxRounds(),
		MaxAppeals: agreed.MaxAppeals, AppealWindowS: agreed.AppealWindow.Seconds(), PatienceS: agreed.Patience.Seconds(),
		LeastRisk: s.reach(0, false).FalsePayout, Reach: s.reach(usualRisk, false),
	}
	if s.cfg.Trouble != nil {
		status.Trouble, status.NextStep = s.cfg.Trouble()
	}
	s.backend.Read(func(h *hall.Hall) {
		status.Height, status.Open, status.Closed = h.Now().Height, h.Open(), h.Books().IsClosed()
	})
	return status, nil
}

const usualRisk = 1e-9

// reach returns what the network can promise a template that asks for a risk.
func (s *server) reach(risk float64, twoThirds bool) client.Reach {
	agreed := &s.backend.Epoch().Hall
	return view.Reach(agreed.Size(), agreed.Committee, ballot.Strictness{Nines: ballot.NinesOf(risk), TwoThirds: twoThirds})
}

// peers never waits for the log either.
func (s *server) peers(context.Context, *struct{}) (*client.PeerList, error) {
	if s.cfg.Peers == nil {
		return &client.PeerList{Peers: []client.Peer{}}, nil
	}
	return s.cfg.Peers(), nil
}

func (s *server) validators(context.Context, *struct{}) (validators []client.Validator, _ error) {
	var unreachable []bool
	if s.cfg.Unreachable != nil {
		unreachable = s.cfg.Unreachable()
	}
	if err := s.whole(); err != nil && unreachable == nil {
		return nil, err
	}
	s.backend.Read(func(h *hall.Hall) {
		current, standings := s.backend.Epoch(), h.Validators()
		for _, v := range current.Members() {
			member, known, standing := current.Hall.Members[v], current.Validators[v], standings[v]
			shown := client.Validator{
				Index: int(v), Name: known.Name, Key: known.Key, Operator: member.Operator, Family: member.Family,
				Benched: standing.Benched, Absent: standing.Absent, Sat: standing.Sat, Marked: standing.Marked, FalseShares: standing.FalseShares,
				Tokens: client.TokensOf(h.Books().SpentBy(v)), Unreachable: int(v) < len(unreachable) && unreachable[v],
			}
			if standing.Health.Trouble != record.Well {
				shown.Trouble = standing.Health.Trouble.String()
			}
			validators = append(validators, shown)
		}
	})
	return validators, nil
}

// applications shows an admin all of them, and anyone else only itself.
func (s *server) applications(ctx context.Context, in *Paging) (*client.ApplicationList, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	var all []client.Application
	s.backend.Read(func(h *hall.Hall) {
		self, _ := h.Books().Application(who.app)
		for _, name := range h.Books().Applications() {
			if app, ok := h.Books().Application(name); ok && (self.Admin || name == who.app) {
				all = append(all, client.Application{Name: app.Name, Key: app.Key, Allowance: app.Allowance, Admin: app.Admin})
			}
		}
	})
	page := new(client.ApplicationList)
	page.Applications, page.Next = pageOf(all, *in, func(app client.Application) string { return app.Name })
	return page, nil
}

type enrolInput struct {
	Credentials
	Body client.Application
}

func (s *server) enrol(ctx context.Context, in *enrolInput) (*client.Acknowledgement, error) {
	body, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	}
	return s.acknowledge(ctx, in.Credentials, &record.Request{Kind: record.Enrol, Body: body})
}
