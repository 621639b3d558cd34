// Package liar holds the ways in which the lab's validators lie, one to a file.
//
// A liar stands between the hall and an honest judge. It keeps from the judge
// the duties that it means to do its own way, and rewrites what the judge says.
// The same code runs in the simulator and, through package hooks, in a real node.
//
// Liars know the truth, each other, and what each honest model will make of a page
// unless it slips. They are written to win: a protocol that only withstands clumsy
// ones has not been tested.
//
//	gang.go     what they all take from each block
//	sitting.go  one hearing as they see it, and what a lie would bring there
//	liar.go     one validator, and how it carries out a plan
//	timing.go   honest answers, given as late as can be
//	blocks.go   what they leave out of their own blocks, and what they put in again
//	payer.go    appeals that they file with the payer's key
//	rush.go     getting honest seats to reveal too soon
//	burn.go     choosing those by draws that are known ahead
package liar

import (
	"maps"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/dice"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// A Gang is all that the liars of a scenario know in common.
type Gang struct {
	scenario *scenario.Scenario
	cast     []scenario.Role
	oracle   traffic.Oracle
	network  record.Network
	members  map[scenario.Behaviour][]record.Validator
	roll     dice.Roll
	asPayer  func(*record.Request) // signs with the key of the application, which is in league with them

	watching sync.Mutex
	sittings map[record.HearingID]*sitting
	heard    map[[16]byte]int // hearings, by their pages
	hot      [][16]byte
	stale    map[record.Validator]Entry // the worst health that each honest validator has reported
	undrawn  []window                   // see [Gang.glimpses]
}

// NewGang returns the liars of a scenario, on one network.
func NewGang(s *scenario.Scenario, oracle traffic.Oracle, network record.Network, signAsPayer func(*record.Request)) *Gang {
	g := &Gang{
		scenario: s, cast: s.Cast(), oracle: oracle, network: network, roll: dice.New(s.Seed).For("liars"), asPayer: signAsPayer,
		members: map[scenario.Behaviour][]record.Validator{}, sittings: map[record.HearingID]*sitting{},
		heard: map[[16]byte]int{}, stale: map[record.Validator]Entry{},
	}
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
	height     uint64
	batches    []record.Verified
	validators []steering.Validator
	pulse      steering.Pulse
	undecided  map[record.HearingID]int         // the seats of each hearing on which a question waits
	sittings   map[record.HearingID]*sitting    // in which a liar has just been called
	revealed   map[record.HearingID]record.Vote // for the lazy, an answer that is now public
	windows    []window                         // of the payer, that have just opened
	glimpses   []glimpse
}

// Watch must be given each block before the hall applies the next, with the scenario's time.
func (g *Gang) Watch(now time.Duration, block hall.Block, effects hall.Effects, h *hall.Hall) *News {
	news := &News{height: block.Height, batches: block.Batches}
	if len(g.members[scenario.Honest]) == len(g.cast) {
		return news
	}
	g.watching.Lock()
	defer g.watching.Unlock()
	news.validators, news.sittings, news.revealed = h.Validators(), map[record.HearingID]*sitting{}, map[record.HearingID]record.Vote{}
	news.pulse, news.undecided = h.Pulse(), map[record.HearingID]int{}
	for _, duty := range effects.Duties {
		if duty.Kind != kernel.Sit || g.role(duty.To) == scenario.Honest {
			continue
		}
		// Questions that join a hearing later may make it climb, and are a reason to think again.
		if s, hearing := g.sittings[duty.Hearing], h.Hearing(duty.Hearing); s == nil || hearing != nil && joined(hearing) != s.joined {
			g.sittings[duty.Hearing] = g.newSitting(now, duty.Matter, hearing, news.validators)
			g.sittings[duty.Hearing].overheard = map[record.Validator]record.Commit{}
			g.sittings[duty.Hearing].hot = g.isHot(duty.Subject.Key)
		}
		s := g.sittings[duty.Hearing]
		news.sittings[duty.Hearing], s.hasLazy = s, s.hasLazy || g.role(duty.To) == scenario.Lazy
	}
	g.eavesdrop(news)
	maps.DeleteFunc(g.sittings, func(id record.HearingID, s *sitting) bool {
		hearing := h.Hearing(id)
		for seat := 0; hearing != nil && s.hasLazy && seat < hearing.Seats() && news.revealed[id] == nil; seat++ {
			news.revealed[id] = hearing.Vote(seat)
		}
		if hearing != nil && hearing.Awaited() {
			news.undecided[id] = hearing.Seats()
		}
		return hearing == nil
	})
	news.windows = g.payersWindows(now, effects.Notices)
	news.glimpses = g.glimpses(news.windows, h)
	return news
}

// targeted reports whether a hearing that is under way is on a claim that the bribed are paid to stop.
func (g *Gang) targeted(id record.HearingID) bool {
	g.watching.Lock()
	defer g.watching.Unlock()
	return g.sittings[id] != nil && g.sittings[id].first(isTarget) != nil
}
