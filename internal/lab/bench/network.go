package bench

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A network is all that a shard starts, and its ways to reach the validators.
type network struct {
	cluster *cluster.Cluster
	worlds  []*worldProcess
	wires   *wires
	timing  sync.WaitGroup // of restarts

	local      []int           // the founders on this machine
	places     []cluster.Place // by validator, newcomers included
	folderHost *http.Server

	clients  client.Config  // for the load: every node, and no trust in any
	trusting client.Config  // only the honest nodes that stay
	trusted  *client.Client // with that; see witness
}

func (n *network) stop() {
	if n.cluster != nil {
		n.cluster.Stop()
	}
	n.timing.Wait()
	for _, w := range n.worlds {
		w.stop()
	}
	if n.folderHost != nil {
		n.folderHost.Close()
	}
	if n.wires != nil {
		n.wires.close()
	}
	if n.clients.HTTP != nil {
		n.clients.HTTP.CloseIdleConnections()
	}
}

// Only the world and the liars are pointed to the scenario.
func (s *shard) scenarioFile() string { return filepath.Join(s.Dir, "scenario.yaml") }
func (s *shard) startFile() string    { return filepath.Join(s.Dir, "start") }

func (s *shard) honest(v int) bool { return s.cast[v].Liar == scenario.Honest }

// prepare starts everything, creates the policies, and fixes time zero.
func (s *shard) prepare(ctx context.Context) error {
	limit := time.Now().Add(setupLimit + time.Duration(s.Scenario.Policies.Count)*time.Millisecond/2)
	if len(s.Hosts) > 0 {
		limit = s.Start
	}
	ctx, cancel := context.WithDeadlineCause(ctx, limit, fmt.Errorf("the network was not ready by %s", limit.Format(time.TimeOnly)))
	defer cancel()

	began := time.Now()
	spent := func() time.Duration { return time.Since(began).Round(100 * time.Millisecond) }
	if err := s.found(); err != nil {
		return err
	}
	if err := s.hostFolder(); err != nil {
		return err
	}
	s.say("starting %d of %d validators", len(s.cluster.Nodes), s.founders())
	if err := s.cluster.Start(); err != nil {
		return err
	}
	s.readScenario()
	if err := s.cluster.WaitReady(ctx); err != nil {
		return err
	}
	s.say("they are up after %v; creating %d policies", spent(), len(s.traffic.Policies)+s.traffic.Watched())
	if err := s.createPolicies(ctx); err != nil {
		return fmt.Errorf("create the policies: %w", err)
	}
	allReady, err := s.meet(ctx, "ready", s.everyShard())
	if err != nil {
		return err
	}
	if soonest := allReady.Add(warning); s.Early && soonest.Before(s.Start) {
		s.Start = soonest
	}
	if s.Outside > 0 && s.Shard == s.loaded()[0] {
		s.note("the checker allowed for %v of faults from outside", s.Outside)
	}
	if err := s.backUp(); err != nil {
		return err
	}

	now := time.Now()
	s.start = timeZero(now, s.Start)
	if late := now.Sub(s.Start); s.Early && late > 0 {
		s.note("IT BEGAN %v AFTER THE OTHERS, since it heard too late that they were ready", late)
	}
	s.say("ready after %v, with %v to spare; time zero is %d", spent(), s.start.Sub(now).Round(time.Second), s.start.Unix())
	return errors.Join(s.announceStart(ctx), s.saveLogbook())
}

// timeZero puts an agreed start, if there is one, on the monotonic clock. It is the same at a shard that is late, since the checker compares their times.
func timeZero(now, agreed time.Time) time.Time {
	if agreed.IsZero() {
		return now.Add(time.Second)
	}
	return now.Add(agreed.Sub(now))
}

// readScenario takes a while at full size, so it is done while the validators start.
func (s *shard) readScenario() {
	s.traffic = traffic.New(s.Scenario, world.New(s.Scenario))
	setup := check.SetupFor(s.Scenario, s.traffic)
	*setup.Faults += s.Outside
	s.checker = check.New(setup)
}

func (s *shard) announceStart(ctx context.Context) error {
	for _, w := range s.worlds {
		if err := server.Start(ctx, w.url, s.start); err != nil {
			return fmt.Errorf("start the world: %w", err)
		}
	}
	draft := s.startFile() + ".new"
	if err := os.WriteFile(draft, strconv.AppendInt(nil, s.start.UnixMilli(), 10), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, s.startFile())
}

// claimantsKey is no secret. The lab's liars do not use it.
var claimantsKey = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))

// plan returns the network that every shard must found alike.
func (s *shard) plan() (plan cluster.Plan, err error) {
	for v := s.Shard; v < s.founders(); v += s.shards {
		plan.Local = append(plan.Local, v)
	}
	s.local = plan.Local
	plan.Hall = s.Scenario.Hall()
	plan.App, plan.Siblings = traffic.Payer, traffic.Payers(s.Scenario)[1:]
	plan.Hall.Applications = []record.Application{{Name: traffic.Claimant, Key: claimantsKey.Public().(ed25519.PublicKey), Allowance: 1 << 30}}
	if err := plan.Hall.Check(); err != nil {
		return plan, err
	}
	if s.places, err = s.findPlaces(); err != nil {
		return plan, err
	}
	plan.Places = s.places[:s.founders()]
	if len(s.Hosts) > 0 {
		// The keys must not come from the scenario's seed, which honest nodes may not learn.
		plan.Seed = fmt.Sprint(s.Hosts, s.Start.UnixMilli())
	}
	return plan, nil
}

func (s *shard) findPlaces() (places []cluster.Place, _ error) {
	if len(s.Hosts) == 0 {
		return cluster.Loopback(len(s.cast), 0)
	}
	for v := range s.cast {
		at := func(port int) string { return net.JoinHostPort(s.Hosts[s.shardOf(v)], strconv.Itoa(port)) }
		places = append(places, cluster.Place{API: at(s.Port + 2*v), Peer: at(s.Port + 2*v + 1), Metrics: at(s.Port + 2*len(s.cast) + v)})
	}
	return places, nil
}

// found writes this shard's validators.
func (s *shard) found() error {
	plan, err := s.plan()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return err
	}
	if entries, _ := os.ReadDir(s.Dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; give --dir a new directory", s.Dir)
	}
	if err := s.surround(&plan); err != nil {
		return err
	}
	if s.cluster, err = cluster.Found(s.Dir, plan); err != nil {
		return err
	}
	return s.connect(plan)
}

// surround starts the world and the wires, and has the validators' settings name them.
func (s *shard) surround(plan *cluster.Plan) (err error) {
	if err := os.WriteFile(s.scenarioFile(), s.Scenario.YAML(), 0o600); err != nil {
		return err
	}
	if err := s.startWorlds(len(plan.Local)); err != nil {
		return err
	}
	var dialers []int
	for v := range s.cast {
		if s.shardOf(v) == s.Shard {
			dialers = append(dialers, v)
		}
	}
	plan.Settings = s.configure
	s.wires, err = layWires(s.Scenario.Partitions(), s.places, dialers)
	return err
}

// configure completes a local validator's settings. To the world, a newcomer is the reader whose place it takes.
func (s *shard) configure(v int, settings *home.Settings) {
	reader := s.founderOf(v)
	world := s.worlds[slices.Index(s.local, reader)%len(s.worlds)].url
	settings.Web, settings.Model, settings.Slots = server.WebConfig(world, reader), server.ModelConfig(world, reader), s.Scenario.Models.Slots
	settings.API, settings.Listen, settings.Routes = listenAt(s.places[v].API), listenAt(s.places[v].Peer), s.wires.routes(v)
	if v == s.local[0] {
		settings.Pprof = s.Profile
	}
}

// listenAt opens a port to other machines only if they have a way to name it.
func listenAt(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// threadsFor keeps each of many processes from sizing itself for the whole machine.
func threadsFor(processes int) []string {
	cores := runtime.GOMAXPROCS(0)
	return []string{fmt.Sprint("GOMAXPROCS=", min(cores, max(2, 3*cores/(2*processes))))}
}

// connect says how each local validator is run, and how all are reached.
func (s *shard) connect(plan cluster.Plan) error {
	for _, n := range s.cluster.Nodes {
		n.URL, n.Env = "http://"+plan.Places[n.Index].API, threadsFor(len(plan.Local))
		n.Command = s.command(n.Index, n.Home.Dir)
	}
	key, err := s.cluster.Genesis.Seal.Key.MarshalText()
	if err != nil {
		return err
	}
	s.clients = client.Config{
		App: s.cluster.App.Name, Key: s.cluster.App.Key, Network: s.cluster.Network.String(),
		HTTP: &http.Client{Transport: &http.Transport{
			DialContext:         (&net.Dialer{KeepAlive: -1}).DialContext, // Probes on thousands of idle connections are packets too.
			MaxIdleConnsPerHost: 512, IdleConnTimeout: time.Minute, DisableCompression: true,
		}},
	}
	s.clients.PublicKey, s.clients.NeverRecovered = string(key), true
	trusting := s.clients
	for v, place := range s.places {
		s.clients.Nodes = append(s.clients.Nodes, "http://"+place.API)
		if s.honest(v) && s.stays(v) {
			trusting.Nodes = append(trusting.Nodes, "http://"+place.API)
		}
	}
	s.trusting = trusting
	s.trusted, err = client.New(trusting)
	return err
}

// command runs a validator. Only a liar's names the scenario.
func (s *shard) command(v int, dir string) []string {
	inRole := []string{s.Program, "lab-node", "--dir", dir, "--start-file", s.startFile()}
	switch skews := s.Scenario.Skews()[v]; {
	case !s.honest(v):
		return append(inRole, "--scenario", s.scenarioFile())
	case len(skews) > 0:
		text, _ := json.Marshal(skews) // Numbers always encode.
		return append(inRole, "--skews", string(text))
	}
	return []string{s.Program, "node", "--dir", dir}
}

// witness returns a client for the lab's own business. It asks only honest nodes.
func (s *shard) witness(ctx context.Context) *client.Client { return s.trusted.From(s.nearest(ctx)) }

// nearest returns the place among the trusted nodes of a local one that has caught up, if there is one.
func (s *shard) nearest(ctx context.Context) int {
	place := 0
	for v := range s.cast {
		if !s.honest(v) || !s.stays(v) {
			continue
		}
		if n := s.cluster.Node(v); n != nil && n.CaughtUp(ctx) {
			return place
		}
		place++
	}
	return 0
}

// newClient returns a client that knows every node by its index, and checks proofs.
func (s *shard) newClient(observe func(context.Context, client.Exchange)) *client.Client {
	return newClient(s.clients, observe)
}

func newClient(config client.Config, observe func(context.Context, client.Exchange)) *client.Client {
	config.Observe = observe
	c, err := client.New(config)
	if err != nil {
		panic(fmt.Sprintf("bench: a network that we founded must suit its client: %v", err))
	}
	return c
}
