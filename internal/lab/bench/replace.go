package bench

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/founding"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// exitRemoved is the code with which a validator stops once it has been removed.
const exitRemoved = 6

// A newcomer lives on the machine of the validator whose place it takes. Each shard plays
// the operators of its own validators, old and new, and the first hosts their shared folder.

func (s *shard) founders() int { return s.Scenario.Cluster.Validators }

func (s *shard) leaves(v int) bool { return slices.Contains(s.leavers, v) }

// stays reports whether v is a validator for the whole run.
func (s *shard) stays(v int) bool { return v < s.founders() && !s.leaves(v) }

// hasLeft reports whether a node has stopped because it was removed.
func (s *shard) hasLeft(n *cluster.Node) bool {
	return s.leaves(n.Index) && n.ExitCode() == exitRemoved
}

// founderOf returns v, or for a newcomer the validator whose place it takes.
func (s *shard) founderOf(v int) int {
	if v < s.founders() {
		return v
	}
	return s.leavers[v-s.founders()]
}

func (s *shard) shardOf(v int) int { return s.founderOf(v) % s.shards }

// nodeFor returns the node that a client asks in place of the one that the traffic names. Clients
// turn to a newcomer as soon as its epoch has begun, so its replies are checked while it catches up.
func (s *shard) nodeFor(v int) int {
	if i := slices.Index(s.leavers, v); i >= 0 && s.replaced.Load() {
		return s.founders() + i
	}
	return v
}

// nodes returns the local validators, and the newcomers that there are so far.
func (s *shard) nodes() []*cluster.Node {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Concat(s.cluster.Nodes, s.newcomers)
}

func (s *shard) folderAddress() string {
	return net.JoinHostPort(s.Hosts[0], strconv.Itoa(s.Port+3*len(s.cast)))
}

func (s *shard) sharedFolder() cluster.SharedFolder {
	if s.shards == 1 {
		return ""
	}
	return cluster.SharedFolder("http://" + s.folderAddress())
}

func (s *shard) hostFolder() error {
	if len(s.leavers) == 0 || s.shards == 1 || s.Shard != 0 {
		return nil
	}
	listener, err := net.Listen("tcp", listenAt(s.folderAddress()))
	if err != nil {
		return fmt.Errorf("host the shared folder: %w", err)
	}
	s.folderHost = &http.Server{Handler: new(cluster.FolderHost)}
	go s.folderHost.Serve(listener) // until it is closed
	return nil
}

// replace makes the scenario's change of validators, as docs/OPERATING.md tells operators to.
// It returns once the epoch has begun, and leaves the newcomers in the care of tending.
func (s *shard) replace(ctx context.Context, tending *sync.WaitGroup) {
	if len(s.leavers) == 0 || !sleepUntil(ctx, s.start.Add(s.Scenario.ReplaceAt())) {
		return
	}
	s.tell("proposing to replace the validators %v", s.leavers)
	folder, newcomers, err := s.cluster.Change(ctx, s.change())
	if err != nil {
		s.checker.NotReplaced("the ceremony", err.Error())
		return
	}
	s.write(func(b *logbook) { s.newcomers, b.Replacement.Signed = newcomers, s.now() })
	s.tell("the change is signed")
	for _, n := range newcomers {
		n.URL = "http://" + s.places[n.Index].API
		if err := n.Start(); err != nil {
			s.note("%v", err)
		}
		tending.Go(func() { s.afflict(ctx, n, s.pausesLeft(s.founderOf(n.Index))) })
		s.timing.Go(func() { s.timeJoining(n) })
	}
	epoch, err := s.handIn(ctx, folder)
	if err != nil {
		s.checker.NotReplaced("the signed change", err.Error())
		return
	}
	s.replaced.Store(true)
	s.write(func(b *logbook) { b.Replacement.Began, b.Replacement.Height = s.now(), epoch.First })
	s.tell("epoch %d has begun, at height %d", epoch.Number, epoch.First)
}

func (s *shard) change() cluster.Change {
	change := cluster.Change{Remove: s.leavers, Shared: s.sharedFolder(), Settings: s.configure}
	members := s.Scenario.NextHall().Members
	for v := s.founders(); v < len(members); v++ {
		change.Add = append(change.Add, cluster.Newcomer{Member: members[v], Place: s.places[v], Elsewhere: s.shardOf(v) != s.Shard})
	}
	return change
}

// handIn waits until every machine has started its newcomers.
func (s *shard) handIn(ctx context.Context, folder *founding.Folder) (*client.Epoch, error) {
	shared := s.sharedFolder()
	if err := shared.Put(ctx, fmt.Sprint("started-", s.Shard), nil); err != nil {
		return nil, err
	}
	for other := range s.shards {
		if other == s.Shard {
			continue
		}
		if _, err := shared.Await(ctx, fmt.Sprint("started-", other)); err != nil {
			return nil, err
		}
	}
	return s.witness(ctx).HandIn(ctx, folder.Document())
}

// pausesLeft returns the pauses that are yet to come to a validator, for its successor to take over.
func (s *shard) pausesLeft(v int) []scenario.Action {
	now := s.now()
	return slices.DeleteFunc(s.Scenario.Schedule(), func(a scenario.Action) bool {
		return a.Do != scenario.Pause || a.At < now || !slices.Contains(a.Victims, v)
	})
}

func (s *shard) timeJoining(n *cluster.Node) {
	if n.WaitReady(context.Background()) != nil { // it ends with the process
		return
	}
	s.write(func(b *logbook) { b.Replacement.CaughtUp = append(b.Replacement.CaughtUp, s.now()) })
	s.tell("validator %d, a newcomer, has caught up", n.Index)
}

// seeOff waits for those that were removed to stop by themselves.
func (s *shard) seeOff(ctx context.Context) {
	by := time.Now().Add(s.Recovery)
	for _, n := range s.cluster.Nodes {
		if !s.leaves(n.Index) || !s.replaced.Load() {
			continue
		}
		select {
		case <-n.Exited():
		case <-time.After(time.Until(by)):
		case <-ctx.Done():
		}
		if !s.hasLeft(n) {
			s.checker.NotReplaced(fmt.Sprint("node ", n.Index), "it did not stop as one that is removed should\n"+n.LastWords())
		}
	}
}
