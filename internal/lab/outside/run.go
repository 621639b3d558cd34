package outside

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

const (
	// The log is kept so briefly that a node that is away for half a minute needs a snapshot.
	keepLog         = 15 * time.Second
	checkpointEvery = 5 * time.Second

	startLimit = 2 * time.Minute
	endLimit   = 2 * time.Minute // for questions to end after the load, and again for the sweep
)

// A Network is the one under review. Equal values found the same network on
// every machine, with keys that are no secret.
type Network struct {
	Places []cluster.Place
	World  string // the URL at which validators reach the world

	remote bool   // validators listen on every interface
	wires  *wires // or reach each other through these
}

// OnHosts returns a network with a validator on each host, whose API is at
// port and whose peers dial the next one.
func OnHosts(hosts []string, port int, world string) Network {
	n := Network{World: world, remote: true}
	for _, host := range hosts {
		n.Places = append(n.Places, cluster.Place{API: net.JoinHostPort(host, fmt.Sprint(port)), Peer: net.JoinHostPort(host, fmt.Sprint(port+1))})
	}
	return n
}

// AnyInterface turns host:port into :port. A machine may know its own name as loopback.
func AnyInterface(addr string) string {
	_, port, _ := net.SplitHostPort(addr)
	return ":" + port
}

// Found writes the directories of some validators, or of all if none is named.
func (n Network) Found(dir string, validators ...int) (*cluster.Cluster, error) {
	plan := n.plan()
	plan.Local = validators
	return cluster.Found(dir, plan)
}

func (n Network) plan() cluster.Plan {
	return cluster.Plan{
		Hall: hall.DefaultConfig(n.members()[:len(n.Places)]), Places: n.Places, Seed: "review", CheckpointEvery: checkpointEvery,
		Settings: n.settings,
	}
}

// world has a model for each founder, and for all who will join. Models slip, but no family always misreads
// an incident. That could be a quarter of these validators, and the checks would call the claim clear all the same.
func (n Network) world() *world.World {
	s := world.Dev(mostNumbers(len(n.Places))).Scenario()
	s.Models.Hard = 0
	return world.New(s)
}

func (n Network) members() (members []hall.Member) {
	for _, role := range n.world().Scenario().Cast() {
		members = append(members, hall.Member{Operator: fmt.Sprint("operator-", role.Operator), Family: fmt.Sprint("family-", role.Family)})
	}
	return members
}

func (n Network) settings(v int, s *home.Settings) {
	s.Web, s.Model, s.KeepLog = server.WebConfig(n.World, v), server.ModelConfig(n.World, v), config.Duration(keepLog)
	if n.remote {
		s.API, s.Listen = AnyInterface(n.Places[v].API), AnyInterface(n.Places[v].Peer)
	}
	if n.wires != nil {
		s.Routes = n.wires.routes(v)
	}
}

// A Run is one stretch of load on a new network.
type Run struct {
	Rate     int                         // claims a second
	During   func(context.Context) error // the load lasts until it returns, with every fault healed
	Progress io.Writer
}

// Record serves the world, and records clients on a network whose validators
// someone else runs.
func (n Network) Record(ctx context.Context, listener net.Listener, run Run) (*Transcript, error) {
	return n.record(ctx, listener, pace{rate: run.Rate}, run.Progress, func(ctx context.Context, _ *clients, _ *Transcript) error { return run.During(ctx) })
}

func (n Network) record(ctx context.Context, listener net.Listener, pace pace, progress io.Writer, during func(context.Context, *clients, *Transcript) error) (*Transcript, error) {
	plan := n.plan()
	network, key, app, err := plan.Identity()
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, place := range n.Places {
		urls = append(urls, "http://"+place.API)
	}
	w := n.world()
	c := &clients{recorder: newRecorder(urls, app.Token), app: app.Name, world: server.New(w), placed: map[spot]string{}}
	// The cover runs out amid a payout, and amid the run, so the order of settling shows in what is paid.
	t := &Transcript{
		App: app.Name, Network: network.String(), PublicKey: key.String(),
		MaxRounds: plan.Hall.MaxRounds(), Window: plan.Hall.AppealWindow, Cover: int64(pace.rate)*30*payout + payout/2,
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go c.world.Serve(ctx, listener) // if it fails, nothing becomes final
	go c.shiftNews(ctx)
	starting, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	if err := c.prepare(starting, w.Sites(), t.Cover); err != nil {
		return nil, err
	}

	// The founders' keys are taken on one node's word; a false one would fail the first change.
	for _, v := range parse[[]struct{ Key []byte }](c.insist(starting, Exchange{Kind: Setup, Path: "/v1/validators"}).Reply) {
		t.Founders = append(t.Founders, v.Key)
	}

	// Until every validator sees the news, it is a correction passing through, and no question is clear.
	rest(ctx, w.Scenario().Web.StaleUpTo)
	c.began, c.exchanges = time.Now(), nil
	fmt.Fprintf(progress, "the load began at %s\n", c.began.UTC().Format(time.TimeOnly))
	following, giveUp := context.WithCancel(ctx)
	defer giveUp()
	asking, stopAsking := context.WithCancel(context.Background())
	go func() {
		err = during(ctx, c, t)
		stopAsking()
		time.AfterFunc(endLimit, giveUp)
	}()
	c.load(following, asking, pace)

	fmt.Fprintf(progress, "%4.0f s  the last look at every node\n", c.now().Seconds())
	sweeping, cancel := context.WithTimeout(ctx, endLimit)
	defer cancel()
	c.sweep(sweeping)
	t.Exchanges, t.Nodes = c.exchanges, c.listed
	return t, err
}
