// Package hooks makes a real node play its part in a scenario: it lies if its
// role says so, and its clock is wrong when the schedule says so.
package hooks

import (
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Skewed returns the hooks of an honest validator whose clock is wrong at times.
// It takes no scenario, since an honest node must not learn the seed.
func Skewed(skews scenario.Skews, now func() time.Duration) node.Hooks {
	return node.Hooks{Log: func(cfg *order.Config) { cfg.Clock = wallClock(skews, now) }}
}

func wallClock(skews scenario.Skews, now func() time.Duration) func() time.Time {
	return func() time.Time { return time.Now().Add(skews.At(now())) }
}

// Lying returns the hooks of the liar that lives in h, given the scenario's clock.
func Lying(h *home.Home, s *scenario.Scenario, now func() time.Duration) (node.Hooks, error) {
	keys := h.Genesis.Keys()
	self := slices.IndexFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(h.Keys.Signing.Public()) })
	if self < 0 || len(keys) != s.Cluster.Validators {
		return node.Hooks{}, fmt.Errorf("the scenario is for %d validators, and the network has %d", s.Cluster.Validators, len(keys))
	}
	if s.Cast()[self].Liar == scenario.Honest {
		return node.Hooks{}, fmt.Errorf("validator %d is honest, and must not be given the scenario", self)
	}

	if s.Cast()[self].Liar == scenario.Wrecker {
		return wrecking(h.Dir, now), nil
	}

	skewed := wallClock(s.Skews()[self], now)
	payer, err := cluster.OpenApplication(filepath.Dir(h.Dir))
	if err != nil {
		return node.Hooks{}, err
	}
	gang := liar.NewGang(s, traffic.New(s, world.New(s)).Oracle(), h.Network, func(r *record.Request) { r.Sign(h.Network, payer.Key) })
	p := &puppet{Liar: gang.Liar(self), home: h, self: record.Validator(self), now: now}
	clock := func() time.Time { return skewed().Add(p.Skew(now())) }
	liar.KeepActs(h.Dir, p.Acts.Load)
	return node.Hooks{
		Start: func(voice node.Voice) { p.voice = voice },
		Applied: func(block hall.Block, effects hall.Effects, state *hall.Hall) {
			p.news = gang.Watch(now(), block, effects, state)
		},
		Duties: p.duties,
		Send:   p.send,
		Log:    func(cfg *order.Config) { cfg.Clock, cfg.Select, cfg.PassSeal = clock, p.choose, p.PassSeal },
		HTTP:   p.Serve,
	}, nil
}

// A puppet is a node whose strings a liar pulls.
type puppet struct {
	*liar.Liar
	home  *home.Home
	self  record.Validator
	now   func() time.Duration
	voice node.Voice
	news  *liar.News // of the block just applied
}

func (p *puppet) duties(now certificate.Moment, duties []kernel.Duty) []kernel.Duty {
	honest, lies := p.Hear(p.now(), p.news, duties)
	if lies.Len() > 0 {
		batch := record.Batch{From: p.self, Height: p.Owns(now.Height), Records: lies}
		_ = p.voice.Append(batch.Sign(p.home.Network, p.home.Keys.Signing)) // a lie that is lost is only silence
	}
	return honest
}

func (p *puppet) send(batch *record.Batch, sign func(*record.Batch) []byte) [][]byte {
	said, twin := *batch, record.Batch{From: batch.From, Height: batch.Height}
	said.Height = p.Owns(batch.Height)
	said.Records, twin.Records = p.Say(p.now(), batch.Records)
	switch {
	case twin.Len() == 0:
		return [][]byte{sign(&said)}
	case batch.Height%2 == 0:
		return [][]byte{sign(&said), sign(&twin)}
	}
	return [][]byte{sign(&twin), sign(&said)}
}

func (p *puppet) choose(raw [][]byte) (chosen [][]byte) {
	entries := make([]liar.Entry, len(raw))
	for i := range raw {
		batch, _ := record.Peek(raw[i]) // nil for junk
		entries[i] = liar.Entry{Batch: batch, Raw: raw[i]}
	}
	size := 0
	for _, entry := range p.Order(entries) {
		if size += len(entry.Raw); size <= order.MaxBlockBytes { // or the block would be refused, lies and all
			chosen = append(chosen, entry.Raw)
		}
	}
	return chosen
}
