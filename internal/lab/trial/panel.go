package trial

import (
	"context"
	"fmt"
	"strconv"

	"github.com/tallyhall/tallyhall/internal/judge"
	"github.com/tallyhall/tallyhall/internal/judge/runner"
	"github.com/tallyhall/tallyhall/internal/lab/stubmodel"
	"github.com/tallyhall/tallyhall/internal/model"
)

// A Member of a panel stands for one validator.
type Member struct {
	Name  string
	Model runner.Model
	Price Price

	Settings model.Config // of a real model
}

// A Price is for a million tokens, in any currency.
type Price struct{ Input, Output float64 }

// Of returns the price of some tokens.
func (p Price) Of(input, output float64) float64 { return (input*p.Input + output*p.Output) / 1e6 }

// Money writes an amount with three figures or more, however small it is.
func Money(amount float64) string {
	places := 2
	for shown := amount; shown > 0 && shown < 1 && places < 12; shown *= 10 {
		places++
	}
	return strconv.FormatFloat(amount, 'f', places, 64)
}

// Stubs returns a panel of stub models, each with habits of its own.
func Stubs(size int) []Member {
	panel := make([]Member, size)
	for i := range panel {
		panel[i] = Member{Name: fmt.Sprint("stub", i+1), Model: stubmodel.Model(i)}
	}
	return panel
}

const maxCopies = 100

// ParsePanel reads a list of models, each with a validator's settings, and
// perhaps a price and a number of copies.
func ParsePanel(source []byte) ([]Member, error) {
	var entries []struct {
		model.Config `yaml:",inline"`
		Price        Price
		Copies       int
	}
	if err := decodeStrictly(source, &entries); err != nil {
		return nil, err
	}
	var panel []Member
	for _, entry := range entries {
		client, err := model.New(entry.Config)
		if err != nil {
			return nil, err
		}
		for range min(max(1, entry.Copies), maxCopies) {
			panel = append(panel, Member{fmt.Sprintf("%s#%d", entry.Name, len(panel)+1), client, entry.Price, entry.Config})
		}
	}
	return panel, nil
}

// A Cost is what model calls took. Tokens are as the provider counted them.
type Cost struct {
	Calls        int     `json:"calls"`
	InputTokens  int     `json:"input_tokens"`
	OutputTokens int     `json:"output_tokens"`
	Money        float64 `json:"money"`
}

func (c *Cost) add(more Cost) {
	c.Calls += more.Calls
	c.InputTokens += more.InputTokens
	c.OutputTokens += more.OutputTokens
	c.Money += more.Money
}

// A meter is a member's model, with a bill. It is not safe for concurrent use.
type meter struct {
	Member
	cost Cost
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
		s.reply, s.spent, s.err = runner.Ask(ctx, m.Model, call)
		m.said[call.Page] = s
	}
	if spent := s.spent; spent.Input > 0 {
		m.cost.add(Cost{1, spent.Input, spent.Output, m.Price.Of(float64(spent.Input), float64(spent.Output))})
	}
	return s.reply, s.err
}
