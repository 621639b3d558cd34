package solo

import (
	"context"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/desk"
	"github.com/tallyhall/tallyhall/internal/model"
)

// A Member of a panel stands for one validator.
type Member struct {
	Name  string
	Model desk.Model
	Price Price
}

// A Price is for a million tokens, in any currency.
type Price struct{ Input, Output float64 }

// Of returns the price of some tokens.
func (p Price) Of(input, output float64) float64 { return (input*p.Input + output*p.Output) / 1e6 }

// A Cost is what model calls took. Tokens are as the provider counted them.
type Cost struct {
	Calls        int     `json:"calls"`
	InputTokens  int     `json:"input_tokens"`
	OutputTokens int     `json:"output_tokens"`
	Money        float64 `json:"money"`
}

// Add adds to a cost.
func (c *Cost) Add(more Cost) {
	c.Calls += more.Calls
	c.InputTokens += more.InputTokens
	c.OutputTokens += more.OutputTokens
	c.Money += more.Money
}

// A meter is a member's model, with a bill. It is not safe for concurrent use.
type meter struct {
	Member
	Cost Cost
	said map[judge.Page]said // its latest reading of each text
	// replays has it give those again, so that a seat can sit once more at no cost to the user.
	replays bool
}

type said struct {
	reply judge.Reply
	spent model.Tokens
	err   error
}

func (m *meter) ask(ctx context.Context, call *judge.Call) (judge.Reply, error) {
	s, known := m.said[call.Page]
	if !known || !m.replays {
		s.reply, s.spent, s.err = desk.Ask(ctx, m.Model, call)
		m.said[call.Page] = s
	}
	if spent := s.spent; spent.Input > 0 {
		m.Cost.Add(Cost{1, spent.Input, spent.Output, m.Price.Of(float64(spent.Input), float64(spent.Output))})
	}
	return s.reply, s.err
}
