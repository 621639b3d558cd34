// Package liar holds the ways in which the lab's validators lie, one to a file.
//
// A liar stands between the hall and an honest judge. It keeps from the judge
// the duties that it means to do its own way, and rewrites what the judge says.
// The same code runs in the simulator and, through package hooks, in a real node.
//
// Liars know the truth and each other, and are written to win: a protocol that
// only withstands clumsy ones has not been tested.
package liar

import (
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Gang is all that the liars of a scenario know in common. It never changes.
type Gang struct {
	scenario *scenario.Scenario
	cast     []scenario.Role
	oracle   traffic.Oracle
	network  record.Network
	members  map[scenario.Behaviour][]record.Validator
}

// NewGang returns the liars of a scenario, on one network.
func NewGang(s *scenario.Scenario, oracle traffic.Oracle, network record.Network) *Gang {
	g := &Gang{scenario: s, cast: s.Cast(), oracle: oracle, network: network, members: map[scenario.Behaviour][]record.Validator{}}
	for v, role := range g.cast {
		g.members[role.Liar] = append(g.members[role.Liar], record.Validator(v))
	}
	return g
}

func (g *Gang) role(v record.Validator) scenario.Behaviour {
	if int(v) >= len(g.cast) {
		return scenario.Honest
	}
	return g.cast[v].Liar
}

// News is what liars take from one block. It never changes.
type News struct {
	height  uint64
	batches []record.Verified
	windows []record.QuestionID // that opened, busiest contract first
}

// Watch must be given each block before the hall applies the next.
func (g *Gang) Watch(block hall.Block, effects hall.Effects) *News {
	news := &News{height: block.Height, batches: block.Batches}
	if len(g.members[scenario.Spam]) > 0 {
		news.windows = openedWindows(effects)
	}
	return news
}
