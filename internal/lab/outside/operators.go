package outside

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/ports"
)

// exitRemoved is the code with which OPERATING.md says that a removed node stops.
const exitRemoved = 6

// operators run a network on this machine, and bring the faults upon it.
type operators struct {
	Network
	cluster    *cluster.Cluster
	clients    *clients
	transcript *Transcript
	rate       int
	progress   io.Writer

	machines []*cluster.Node // all that ever ran, as the transcript counts them
	numbers  int             // given out so far
	epoch    int
	absentee *cluster.Node
	missed   []*founding.Folder // by the absentee
}

// Locally founds a network in dir, and records clients while each of the
// faults whose name matches strikes its processes in turn.
func Locally(ctx context.Context, dir string, validators, rate int, only *regexp.Regexp, progress io.Writer) (*Transcript, error) {
	chosen := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !only.MatchString(f.name) })
	return locally(ctx, dir, validators, pace{rate: rate}, progress, func(ctx context.Context, o *operators) error {
		for _, f := range chosen {
			if !rest(ctx, 4*time.Second+rand.N(4*time.Second)) {
				return ctx.Err()
			}
			if err := o.suffer(ctx, f); err != nil {
				return fmt.Errorf("after %s: %w", f.name, err)
			}
		}
		rest(ctx, 5*time.Second)
		return nil
	})
}

func locally(ctx context.Context, dir string, validators int, pace pace, progress io.Writer, during func(context.Context, *operators) error) (*Transcript, error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	listener, err := ports.Listen()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	o := &operators{Network: Network{World: "http://" + listener.Addr().String()}, rate: pace.rate, progress: progress, numbers: validators}
	if o.Places, err = cluster.Loopback(validators, 0); err != nil {
		return nil, err
	}
	if o.wires, err = layWires(ctx, mostNumbers(validators)); err != nil {
		return nil, err
	}
	for v, place := range o.Places {
		o.wires.plug(v, place.Peer)
	}
	if o.cluster, err = o.Found(dir); err != nil {
		return nil, err
	}
	o.machines = slices.Clone(o.cluster.Nodes)
	defer func() { (&cluster.Cluster{Nodes: o.machines}).Stop() }()
	if err := o.cluster.Start(); err != nil {
		return nil, err
	}
	return o.record(ctx, listener, pace, progress, func(ctx context.Context, c *clients, t *Transcript) error {
		o.clients, o.transcript = c, t
		defer o.inspect()
		return during(ctx, o)
	})
}

// mostNumbers bounds the validators that the faults' changes ever number.
func mostNumbers(founders int) int { return founders + spare(founders) + 4 }

// suffer returns once every validator has caught up again. It fails if one has
// exited of its own accord.
func (o *operators) suffer(ctx context.Context, f fault) error {
	if f.change != nil {
		return o.changeAmid(ctx, f)
	}
	victims := f.choose(o.cluster.Nodes, nil, len(o.cluster.Nodes))
	o.say("%s %v", f.name, numbers(victims))
	return errors.Join(o.inflict(ctx, f, victims, len(o.cluster.Nodes)), o.recover(ctx))
}

func (o *operators) recover(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	return o.cluster.WaitReady(ctx)
}

func (o *operators) say(format string, args ...any) {
	fmt.Fprintf(o.progress, "%4.0f s  %s\n", o.clients.now().Seconds(), fmt.Sprintf(format, args...))
}

// seeOff waits for a node whose keys count no more to stop by itself.
func (o *operators) seeOff(ctx context.Context, n *cluster.Node) {
	select {
	case <-n.Exited():
	case <-time.After(startLimit):
	case <-ctx.Done():
	}
	o.transcript.Stops = append(o.transcript.Stops, Stop{Dir: n.Home.Dir, Removed: true, Code: n.ExitCode(), Shares: shares(n), Panics: panics(n)})
	o.clients.forget(slices.Index(o.machines, n))
	n.Kill()
}

// inspect notes how the load's end finds those that are left.
func (o *operators) inspect() {
	for _, n := range o.cluster.Nodes {
		o.transcript.Stops = append(o.transcript.Stops, Stop{Dir: n.Home.Dir, Code: n.ExitCode(), Shares: shares(n), Panics: panics(n)})
	}
}

// shares counts the secrets in a directory that lead to a share of the seal's key.
func shares(n *cluster.Node) int {
	kept, _ := filepath.Glob(filepath.Join(n.Home.Dir, "shares", "*"))
	seeds, _ := filepath.Glob(filepath.Join(n.Home.Dir, "founder.json"))
	keys, _ := os.ReadFile(filepath.Join(n.Home.Dir, "keys.json"))
	if parse[struct{ Seal string }](string(keys)).Seal != "" {
		kept = append(kept, "keys.json")
	}
	return len(kept) + len(seeds)
}

var crash = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// panics finds even those that the next fault hid, by starting the node again.
func panics(n *cluster.Node) int {
	output, _ := os.ReadFile(n.LogFile())
	return len(crash.FindAll(output, -1))
}
