package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

const (
	// The reading begins when one question in this many is still open. Those are
	// too few for the load of reading to move the p99.
	stragglers = 5000
	// headway is how long a node that is behind has, to show that it is not stuck.
	headway = 10 * time.Second
)

// An audit digests all that each local honest node holds. The last few questions
// of a large run take longer than reading all the others, so it does that meanwhile.
type audit struct {
	*shard
	nodes *client.Client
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

func (s *shard) beginAudit(ctx context.Context) *audit {
	a := &audit{shard: s, nodes: s.newClient(nil), over: make(chan struct{})}
	ctx, a.stop = context.WithCancel(ctx)
	for _, node := range s.cluster.Nodes {
		if s.honest(node.Index) {
			a.recovering.Add(1)
			a.going.Go(func() { a.examine(ctx, node) })
		}
	}
	return a
}

// finish says that the run is over, and returns once the audit needs no other machine.
func (a *audit) finish() {
	close(a.over)
	a.recovering.Wait()
}

func (a *audit) wait() { a.going.Wait() }

func (a *audit) examine(ctx context.Context, node *cluster.Node) {
	recovered := sync.OnceFunc(a.recovering.Done)
	defer recovered()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-a.over:
		case <-ctx.Done():
		}
		select {
		case <-time.After(RecoveryLimit + time.Duration(a.traffic.Len())*time.Millisecond/2):
		case <-node.Exited():
		case <-ctx.Done():
		}
	}()
	early := func() (*client.NodeStatus, error) { return a.nearlyDrained(ctx, node), nil }
	last := func() (*client.NodeStatus, error) {
		select {
		case <-a.over:
		case <-ctx.Done():
		}
		status, err := a.recover(ctx, node)
		if err == nil && status.CaughtUp {
			recovered() // a laggard needs the others to seal what it lists
		}
		return status, err
	}
	a.checker.AuditInSteps(ctx, a.nodes, node.Index, client.Results, early, last)
}

// nearlyDrained waits until little is open, and the node will not be restarted again.
func (a *audit) nearlyDrained(ctx context.Context, node *cluster.Node) *client.NodeStatus {
	from := a.Scenario.Duration
	for _, down := range a.down[node.Index] {
		from = max(from, down.Until)
	}
	for next := time.Until(a.start.Add(from)); ; next = time.Second {
		select {
		case <-time.After(next):
		case <-a.over:
			return new(client.NodeStatus)
		case <-ctx.Done():
			return new(client.NodeStatus)
		}
		if status, err := a.nodes.StatusAt(ctx, node.Index); err == nil && status.CaughtUp && status.Open <= a.traffic.Len()/stragglers {
			return status
		}
	}
}

// recover waits for a node to catch up. If it is not given the full limit, and
// is advancing when its time is up, then what it has so far is compared.
func (a *audit) recover(ctx context.Context, node *cluster.Node) (*client.NodeStatus, error) {
	waiting, cancel := context.WithTimeout(ctx, a.Recovery)
	defer cancel()
	status, behind := check.CaughtUp(waiting, a.nodes, node.Index)
	if behind == nil {
		return status, nil
	}
	status, err := a.nodes.StatusAt(ctx, node.Index)
	if err != nil {
		return nil, behind
	}
	a.write(func(*logbook) { a.laggards = append(a.laggards, Laggard{node.Index, status.Height, status.Ended}) })
	if a.Recovery >= RecoveryLimit || !a.advances(ctx, node, status.Height) {
		return nil, behind
	}
	status.CaughtUp, status.Open = false, max(status.Open, 1) // so that its count is not taken for complete
	return status, nil
}

func (a *audit) advances(ctx context.Context, node *cluster.Node, beyond uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, headway)
	defer cancel()
	return check.Retry(ctx, pollEvery, func() error {
		status, err := a.nodes.StatusAt(ctx, node.Index)
		if err == nil && status.Height <= beyond {
			err = errors.New("it is stuck")
		}
		return err
	}) == nil
}
