package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

const (
	// The reading begins when one question in this many is still open. Those are
	// too few for the load of reading to move the p99.
	stragglers = 5000
	// headway is how long a node that is behind has, to show that it is not stuck.
	headway = 10 * time.Second
)

// A comparison digests all that each local honest node holds. The last few questions
// of a large run take longer than reading all the others, so it does that meanwhile.
type comparison struct {
	*shard
	nodes *client.Client
	ctx   context.Context
	stop  context.CancelFunc

	over              chan struct{} // the run is over, and its records are checked
	recovering, going sync.WaitGroup
	laggards          []Laggard
}

// A Laggard is an honest validator that was still catching up at the end.
type Laggard struct {
	Validator     int
	Height, Ended uint64
}

func (s *shard) beginComparison(ctx context.Context) *comparison {
	c := &comparison{shard: s, nodes: s.newClient(nil), over: make(chan struct{})}
	if len(traffic.Payers(s.Scenario)) > 1 { // Then only the claimant may read every result.
		c.nodes = newClient(s.claimants(), nil)
	}
	c.ctx, c.stop = context.WithCancel(ctx)
	for _, node := range s.cluster.Nodes {
		if s.honest(node.Index) && !s.leaves(node.Index) {
			c.add(node)
		}
	}
	return c
}

func (c *comparison) add(node *cluster.Node) {
	c.recovering.Add(1)
	c.going.Go(func() { c.examine(c.ctx, node) })
}

// finish says that the run is over, and returns once the comparison needs no other machine.
func (c *comparison) finish() {
	close(c.over)
	c.recovering.Wait()
}

func (c *comparison) wait() { c.going.Wait() }

func (c *comparison) examine(ctx context.Context, node *cluster.Node) {
	recovered := sync.OnceFunc(c.recovering.Done)
	defer recovered()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-c.over:
		case <-ctx.Done():
		}
		select {
		case <-time.After(RecoveryLimit + time.Duration(c.traffic.Len()+c.traffic.Struck())*time.Millisecond/2):
		case <-node.Exited():
		case <-ctx.Done():
		}
	}()
	early := func() (*client.NodeStatus, error) { return c.nearlyDrained(ctx, node), nil }
	last := func() (*client.NodeStatus, error) {
		select {
		case <-c.over:
		case <-ctx.Done():
		}
		status, err := c.recover(ctx, node)
		if err == nil && status.CaughtUp {
			recovered() // a laggard needs the others to seal what it lists
		}
		return status, err
	}
	c.checker.ReadNodeInSteps(ctx, c.nodes, node.Index, client.Results, early, last)
}

// nearlyDrained waits until little is open, and the node will not be restarted again.
func (c *comparison) nearlyDrained(ctx context.Context, node *cluster.Node) *client.NodeStatus {
	from := c.Scenario.Duration
	for _, down := range c.down[node.Index] {
		from = max(from, down.Until)
	}
	for next := time.Until(c.start.Add(from)); ; next = time.Second {
		select {
		case <-time.After(next):
		case <-c.over:
			return new(client.NodeStatus)
		case <-ctx.Done():
			return new(client.NodeStatus)
		}
		if status, err := c.nodes.StatusAt(ctx, node.Index); err == nil && status.CaughtUp && status.Open <= c.traffic.Len()/stragglers {
			return status
		}
	}
}

// recover waits for a node to catch up. If it is not given the full limit, and
// is advancing when its time is up, then what it has so far is compared.
func (c *comparison) recover(ctx context.Context, node *cluster.Node) (*client.NodeStatus, error) {
	waiting, cancel := context.WithTimeout(ctx, c.Recovery)
	defer cancel()
	status, behind := check.CaughtUp(waiting, c.nodes, node.Index)
	if behind == nil {
		return status, nil
	}
	status, err := c.nodes.StatusAt(ctx, node.Index)
	if err != nil {
		return nil, behind
	}
	c.write(func(*logbook) { c.laggards = append(c.laggards, Laggard{node.Index, status.Height, status.Ended}) })
	if c.Recovery >= RecoveryLimit || !c.advances(ctx, node, status.Height) {
		return nil, behind
	}
	status.CaughtUp, status.Open = false, max(status.Open, 1) // so that its count is not taken for complete
	return status, nil
}

func (c *comparison) advances(ctx context.Context, node *cluster.Node, beyond uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, headway)
	defer cancel()
	return check.Retry(ctx, pollEvery, func() error {
		status, err := c.nodes.StatusAt(ctx, node.Index)
		if err == nil && status.Height <= beyond {
			err = errors.New("it is stuck")
		}
		return err
	}) == nil
}
