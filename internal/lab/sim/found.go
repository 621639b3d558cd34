package sim

import (
	"crypto/ed25519"
	"math"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/liar"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/twin"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
)

// found makes the hall, and has its first blocks publish the templates and create the policies.
func (sim *simulation) found(steer func(*steering.Settings) error) (err error) {
	config := sim.config()
	if steer != nil {
		if err := steer(&config.Steering); err != nil {
			return err
		}
	}
	host := hall.Host{
		Archive: sim.clients,
		Serves:  func(record.Validator) bool { return true },
		Host:    accounts.Host{Signed: func(r *record.Request, _ ed25519.PublicKey) bool { return !liar.Forged(r) }},
	}
	sim.hall, err = hall.New(config, host)
	if err == nil && sim.restartOneIn > 0 {
		sim.twin, err = twin.Of(sim.hall, twin.Snapshot(sim.hall), host, sim.seal)
	}
	if err != nil {
		return err
	}
	var requests []record.Request
	unwatched, watched := sim.traffic.Lots(lotSize)
	for _, kind := range scenario.Kinds {
		requests = append(requests, record.Request{Kind: record.Publish, App: traffic.Payer, Body: sim.traffic.Template(kind)})
		for _, lot := range unwatched {
			if lot.Template == kind {
				requests = append(requests, sim.creation(lot))
			}
		}
	}
	sim.clients.beginLoading(watched, sim.hall.Vet)
	return sim.establish(requests)
}

// config returns what the scenario's founders agreed on.
func (s *stage) config() hall.Config {
	config, key := s.scenario.Hall(), make(ed25519.PublicKey, ed25519.PublicKeySize)
	config.Applications = []record.Application{
		{Name: traffic.Payer, Key: key, Allowance: math.MaxInt32, Admin: true},
		{Name: traffic.Claimant, Key: key, Allowance: math.MaxInt32},
	}
	for _, name := range traffic.Payers(s.scenario)[1:] {
		config.Applications = append(config.Applications, record.Application{Name: name, Key: key, Allowance: math.MaxInt32})
	}
	return config
}

// establish has the hall take the founding requests. It rations the making of
// contracts, so a great many take several blocks, dated before the scenario.
func (sim *simulation) establish(requests []record.Request) error {
	const mostBlocks = 20_000
	for n := 0; len(requests) > 0; n++ {
		atOnce := 100
		if books := sim.hall.Books(); books.Accounts[requests[0].App].Building > books.Now.Clock && n < mostBlocks {
			atOnce = 0
		}
		batch := &record.Batch{Height: sim.log.height}
		batch.Requests, requests = requests[:min(len(requests), atOnce)], requests[min(len(requests), atOnce):]
		sim.log.offer(entry{Batch: batch})
		block, _ := sim.log.cut(0)
		block.Time = block.Time.Add(time.Duration(n-mostBlocks) * time.Second / 2)
		if sim.tap != nil {
			block = sim.tap(block)
		}
		effects := sim.apply(block)
		for _, reply := range effects.Replies {
			if reply.Refusal != nil {
				return reply.Refusal
			}
		}
		if effects.NeedsSeal && len(requests) > 0 { // or the hall's clock would wait for it, and the ration never refill
			sim.log.sealAtOnce()
		}
	}
	sim.log.awaitSeal()
	return nil
}
