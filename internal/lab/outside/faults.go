package outside

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

// A fault strikes some validators, and is healed after a while.
type fault struct {
	name    string
	victims func(validators int) int
	strike  func(*cluster.Node) error
	lasts   time.Duration
}

var faults = []fault{
	{"kill -9", spare, kill, 5 * time.Second},
	{"pause", spare, pause, 8 * time.Second},
	{"kill -9", all, kill, 2 * time.Second},
	{"empty disk", spare, (*cluster.Node).Wipe, time.Second},
	{"pause", half, pause, 12 * time.Second},
	{"old disk", spare, oldDisk(6 * time.Second), 0},
	{"kill -9, until the log is pruned", spare, kill, 2 * keepLog},
	{"kill -9", half, kill, 5 * time.Second},
	{"old disk, from before the pruning", spare, oldDisk(2 * keepLog), 0},
	{"kill -9", all, kill, 0},
	{"kill -9, and the first third lose their disks", all, amid((*cluster.Node).Wipe, 0), time.Second},
	{"kill -9, and the first third get old disks", all, amid(oldDisk(6*time.Second), 6*time.Second), time.Second},
}

// spare is the most validators that a network can do without.
func spare(validators int) int { return (validators - 1) / 3 }
func half(validators int) int  { return validators / 2 }
func all(validators int) int   { return validators }

func kill(n *cluster.Node) error  { n.Kill(); return nil }
func pause(n *cluster.Node) error { n.Pause(); return nil }

// oldDisk copies a validator's disk, lets it run on, and then puts the copy back.
func oldDisk(age time.Duration) func(*cluster.Node) error {
	return func(n *cluster.Node) error {
		n.Kill()
		if err := errors.Join(n.Backup(), n.Start()); err != nil {
			return err
		}
		time.Sleep(age)
		return n.Rollback()
	}
}

// amid strikes the first validators that can be spared, and kills the others
// at about the moment that it has taken effect.
func amid(strike func(*cluster.Node) error, takes time.Duration) func(*cluster.Node) error {
	return func(n *cluster.Node) error {
		if n.Index < spare(len(n.Home.Genesis.Validators)) {
			return strike(n)
		}
		time.Sleep(takes)
		return kill(n)
	}
}

// Locally founds a network in dir, and records clients while each of the
// faults strikes its processes in turn.
func Locally(ctx context.Context, dir string, validators, rate int, progress io.Writer) (*Transcript, error) {
	listener, err := cluster.Listen()
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	n := Network{World: "http://" + listener.Addr().String()}
	if n.Places, err = cluster.Loopback(validators, 0); err != nil {
		return nil, err
	}
	c, err := n.Found(dir)
	if err != nil {
		return nil, err
	}
	if err := c.Start(); err != nil {
		return nil, err
	}
	defer c.Stop()
	return n.Record(ctx, listener, Run{Rate: rate, Progress: progress, During: func(ctx context.Context) error {
		began := time.Now()
		for _, f := range faults {
			if !rest(ctx, 4*time.Second+rand.N(4*time.Second)) {
				return ctx.Err()
			}
			victims := rand.Perm(validators)[:f.victims(validators)]
			slices.Sort(victims)
			fmt.Fprintf(progress, "%4.0f s  %s %v\n", time.Since(began).Seconds(), f.name, victims)
			if err := f.inflict(ctx, c, victims); err != nil {
				return fmt.Errorf("after %s: %w", f.name, err)
			}
		}
		rest(ctx, 5*time.Second)
		return nil
	}})
}

// inflict returns once every validator has caught up again. It fails if one
// has exited of its own accord.
func (f fault) inflict(ctx context.Context, c *cluster.Cluster, victims []int) error {
	struck := make(chan error)
	for _, v := range victims {
		go func() {
			n := c.Node(v)
			err := f.strike(n)
			rest(ctx, f.lasts)
			n.Resume()
			struck <- errors.Join(err, n.Start())
		}()
	}
	var err error
	for range victims {
		err = errors.Join(err, <-struck)
	}
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	return errors.Join(err, c.WaitReady(ctx))
}
