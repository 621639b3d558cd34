package api

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/ballot"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// status never waits for the log, so that it can tell of a log that has halted.
func (s *server) status(context.Context, *struct{}) (*client.NodeStatus, error) {
	health, agreed := s.backend.Health(), s.cfg.Hall
	status := &client.NodeStatus{
		Network: s.cfg.Network.String(), PublicKey: s.cfg.PublicKey.String(), Validator: int(s.cfg.Self),
		CaughtUp: health.CaughtUp, Overloaded: health.Overloaded, Ended: health.Ended,
		Validators: len(agreed.Members), Rules: agreed.Rules.Name, Committee: agreed.Committee, MaxRounds: agreed.MaxRounds,
		MaxAppeals: agreed.MaxAppeals, AppealWindowS: agreed.AppealWindow.Seconds(), LeastRisk: s.leastRisk(),
	}
	s.backend.Read(func(h *hall.Hall) { status.Height, status.Open = h.Now().Height, h.Open() })
	return status, nil
}

// leastRisk is worked out once, when first wanted. Rules whose bars do not
// follow the risk promise nothing about it.
func leastRisk(cfg hall.Config) func() float64 {
	return sync.OnceValue(func() float64 {
		if !cfg.Rules.Climb {
			return 1
		}
		return ballot.Reach(len(cfg.Members), cfg.Committee)
	})
}

func (s *server) validators(context.Context, *struct{}) ([]client.Validator, error) {
	validators := make([]client.Validator, len(s.cfg.Hall.Members))
	s.backend.Read(func(h *hall.Hall) {
		for v, standing := range h.Standings() {
			member := s.cfg.Hall.Members[v]
			shown := client.Validator{
				Index: v, Operator: member.Operator, Family: member.Family, Benched: standing.Benched, Absent: standing.Absent,
				Agreed: standing.Agreed, Lost: standing.Lost, Missed: standing.Missed,
			}
			for _, m := range standing.Misconduct {
				shown.Misconduct = append(shown.Misconduct, client.Misconduct{Kind: m.Kind, Height: m.Height, Ballot: uint64(m.Ballot), Evidence: m.Evidence})
			}
			validators[v] = shown
		}
	})
	return validators, nil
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
