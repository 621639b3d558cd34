// Package cluster founds networks for the lab, and runs their validators as
// real processes that can be killed, paused and wiped.
//
// It makes every key itself, so whoever founded a cluster could forge all that
// it says. That is right for tests and demonstrations, and for nothing else.
package cluster

import (
	"cmp"
	"crypto/ed25519"
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A Plan describes a network to found.
type Plan struct {
	Hall   hall.Config // its members are the validators; the lab's application is added to it
	Places []Place     // one for each validator; see [Loopback]
	Local  []int       // the validators to found on this machine; nil means all

	// Seed, if set, fixes every key, so that machines with the same plan found
	// the same network. Anyone who knows it can forge anything.
	Seed string

	// Ceremony generates the seal's key as independent operators do. Otherwise it
	// is dealt, which is far quicker for a large network, and can follow a Seed.
	// Turn it on to exercise the founding, as a dev cluster does. Not measured; the nearest entry is journal/founding.md.
	Ceremony bool

	App             string        // the application's name; "lab" by default
	Siblings        []string      // further applications with its key, which are no admins
	CheckpointEvery time.Duration // a minute by default

	// Settings completes a validator's settings, with at least Web and Model.
	Settings func(validator int, s *home.Settings)
}

// A Place is where a validator listens, each as host:port.
type Place struct{ Peer, API, Metrics string }

// An Application is the lab's own. It is an admin, has all the appeals that it
// wants, and its token is good at every node.
type Application struct {
	Name  string             `json:"name"`
	Key   ed25519.PrivateKey `json:"key"`
	Token string             `json:"token"`
}

const (
	applicationFile = "application.json" // written last, so it marks a finished founding
	defaultSlots    = 384
	foundAtOnce     = 8
)

// seededTime is the genesis time of seeded networks, which cannot ask a clock.
var seededTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// Found writes dir/node0, dir/node1, … and starts nothing.
func Found(dir string, plan Plan) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if len(plan.Places) != len(plan.Hall.Members) {
		return nil, fmt.Errorf("%d validators need as many places, not %d", len(plan.Hall.Members), len(plan.Places))
	}
	file, keys, app, err := plan.makeKeys(dir)
	if err != nil {
		return nil, err
	}

	var founding errgroup.Group
	founding.SetLimit(foundAtOnce)
	for v, place := range plan.Places {
		if plan.Local != nil && !slices.Contains(plan.Local, v) {
			continue
		}
		settings := home.Settings{Self: record.Validator(v), API: place.API, Metrics: place.Metrics, Slots: defaultSlots}
		if plan.Settings != nil {
			plan.Settings(v, &settings)
		}
		founding.Go(func() error {
			h, err := home.Create(nodeDir(dir, v), file, settings, keys[v])
			if err != nil {
				return err
			}
			return order.Found(h.MarkFile(), h.First.Validators[v].Key)
		})
	}
	if err := founding.Wait(); err != nil {
		return nil, fmt.Errorf("found a cluster in %s: %w", dir, err)
	}
	if err := home.WritePrivate(filepath.Join(dir, applicationFile), app); err != nil {
		return nil, err
	}
	return Open(dir)
}

// Identity returns what a client needs of a seeded plan's network, without
// founding any of it.
func (p Plan) Identity() (record.Network, seal.PublicKey, Application, error) {
	genesis, _, app, err := p.deal()
	if err != nil {
		return record.Network{}, seal.PublicKey{}, app, err
	}
	_, network, err := genesis.Encode()
	return network, genesis.Seal.Key, app, err
}

func (p Plan) makeKeys(dir string) ([]byte, []home.Keys, Application, error) {
	if p.Ceremony {
		return p.convene(dir)
	}
	genesis, keys, app, err := p.deal()
	if err != nil {
		return nil, nil, app, err
	}
	file, _, err := genesis.Encode()
	return file, keys, app, err
}

func (p Plan) deal() (*home.Genesis, []home.Keys, Application, error) {
	genesis := &home.Genesis{Time: seededTime, CheckpointEvery: p.checkpointEvery()}
	if p.Seed == "" {
		p.Seed, genesis.Time = crand.Text(), now()
	}
	random := rand.NewChaCha8(record.Hash("lab keys", []byte(p.Seed)))
	draw := func() []byte {
		secret := make([]byte, 32)
		random.Read(secret) // never fails
		return secret
	}

	app := p.application(ed25519.NewKeyFromSeed(draw()))
	genesis.Hall = p.hallWith(app)

	group, secrets, err := seal.Deal(len(p.Places), random)
	if err != nil {
		return nil, nil, app, err
	}
	genesis.Seal = group
	keys := make([]home.Keys, len(p.Places))
	for v, place := range p.Places {
		keys[v] = home.Keys{Signing: ed25519.NewKeyFromSeed(draw()), Seal: secrets[v], Salt: draw()}
		genesis.Validators = append(genesis.Validators, home.Validator{Key: keys[v].Signing.Public().(ed25519.PublicKey), Addr: place.Peer})
	}
	return genesis, keys, app, nil
}

func (p Plan) checkpointEvery() time.Duration { return cmp.Or(p.CheckpointEvery, time.Minute) }

func (p Plan) application(key ed25519.PrivateKey) Application {
	name := cmp.Or(p.App, "lab")
	return Application{Name: name, Key: key, Token: record.Token(name, key)}
}

func (p Plan) hallWith(app Application) hall.Config {
	p.Hall.Applications = append(slices.Clip(p.Hall.Applications), record.Application{
		Name: app.Name, Key: app.Key.Public().(ed25519.PublicKey), Allowance: 1 << 30, Admin: true,
	})
	for _, name := range p.Siblings {
		p.Hall.Applications = append(p.Hall.Applications, record.Application{Name: name, Key: app.Key.Public().(ed25519.PublicKey), Allowance: 1 << 30})
	}
	return p.Hall
}

func now() time.Time { return time.Now().UTC().Truncate(time.Second) }

func nodeDir(dir string, v int) string { return filepath.Join(dir, fmt.Sprintf("node%d", v)) }
