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

	remote bool // validators listen on every interface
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
	rules, _ := hall.RulesNamed(hall.DefaultRules) // they exist
	var members []hall.Member
	for _, role := range world.Dev(len(n.Places)).Scenario().Cast() {
		members = append(members, hall.Member{Operator: fmt.Sprint("operator-", role.Operator), Family: fmt.Sprint("family-", role.Family)})
	}
	return cluster.Plan{
		Hall: hall.DefaultConfig(members, rules), Places: n.Places, Seed: "review", CheckpointEvery: checkpointEvery,
		Settings: func(v int, s *home.Settings) {
			s.Web, s.Model, s.KeepLog = server.WebConfig(n.World, v), server.ModelConfig(n.World, v), config.Duration(keepLog)
			if n.remote {
				s.API, s.Listen = AnyInterface(n.Places[v].API), AnyInterface(n.Places[v].Peer)
			}
		},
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
	plan := n.plan()
	network, key, app, err := plan.Identity()
	if err != nil {
		return nil, err
	}
	var urls []string
	for _, place := range n.Places {
		urls = append(urls, "http://"+place.API)
	}
	w := world.Dev(len(urls))
	c := &clients{recorder: newRecorder(urls, app.Token), app: app.Name, world: server.New(w), placed: map[spot]string{}}
	// The cover runs out amid a payout, and amid the run, so the order of settling shows in what is paid.
	t := &Transcript{
		App: app.Name, Network: network.String(), PublicKey: key.String(),
		Nodes: len(urls), MaxRounds: plan.Hall.MaxRounds, Cover: int64(run.Rate)*30*payout + payout/2,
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

	c.began, c.exchanges = time.Now(), nil
	fmt.Fprintf(run.Progress, "the load began at %s\n", c.began.UTC().Format(time.TimeOnly))
	following, giveUp := context.WithCancel(ctx)
	defer giveUp()
	asking, stopAsking := context.WithCancel(context.Background())
	go func() {
		err = run.During(ctx)
		stopAsking()
		time.AfterFunc(endLimit, giveUp)
	}()
	c.load(following, asking, run.Rate)

	fmt.Fprintf(run.Progress, "%4.0f s  the last look at every node\n", time.Since(c.began).Seconds())
	sweeping, cancel := context.WithTimeout(ctx, endLimit)
	defer cancel()
	c.sweep(sweeping)
	t.Exchanges = c.exchanges
	return t, err
}
