package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// room is how large a file may grow on a disk that is full. A node's own output
// is smaller, so it can still say why it stops.
const room = 8 << 10

// While claims pour in, five disks of seven fill, which halts the log. Their nodes
// are started once in vain, as a service manager would, and again when there is room.
//
// A limit on the size of files stands in for the disk: a write that passes it is cut short, and fails.
func TestDisksFillUnderLoad(t *testing.T) {
	sideBySide(t)
	f := foundedAlready(t, dev.Options{AppealWindow: time.Second, CheckpointEvery: time.Second})
	load := f.startLoad()
	defer load.stop()
	load.awaitClaim(func(*client.Record) bool { return true })

	full := f.Cluster.Nodes[:5]
	for _, n := range full {
		f.check(os.Truncate(n.LogFile(), 0))
		f.check(unix.Prlimit(n.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: room}, nil))
	}
	// Once three have stopped, the others may have nothing more to write.
	for _, n := range f.awaitStops(3, full) {
		f.expectOutOfRoom(n)
	}
	for _, n := range full {
		n.Kill()
		f.check(os.Truncate(n.LogFile(), 0))
		f.check(startOutOfRoom(n))
	}
	for _, n := range f.awaitStops(len(full), full) {
		f.expectOutOfRoom(n)
	}
	time.Sleep(2 * time.Second) // for claims to meet the halted log

	f.check(f.Cluster.Start())
	f.check(f.Cluster.WaitReady(f.ctx))
	load.awaitClaim(votedBy(full[0]))
	load.audit()
}

// foundedAlready starts a network with no ceremony on the command line.
func foundedAlready(t *testing.T, options dev.Options) founders {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	d := startWith(t, options)
	f := founders{lab: lab{t, d, ctx}}
	f.config = client.Config{App: d.Info.App, Key: d.Cluster.App.Key, Network: d.Info.Network, PublicKey: d.Info.PublicKey}
	for _, n := range d.Cluster.Nodes {
		f.places = append(f.places, cluster.Place{API: n.Home.Settings.API})
	}
	return f
}

func startOutOfRoom(n *cluster.Node) error {
	command := n.Command
	defer func() { n.Command = command }()
	n.Command = slices.Concat([]string{"sh", "-c", fmt.Sprintf(`ulimit -f %d && exec "$@"`, room/512), "sh"}, command)
	return n.Start()
}

// awaitStops returns those of the nodes that have stopped, once there are that many.
func (l lab) awaitStops(count int, nodes []*cluster.Node) (stopped []*cluster.Node) {
	l.Helper()
	for ; len(stopped) < count; time.Sleep(20 * time.Millisecond) {
		l.check(l.ctx.Err())
		stopped = slices.DeleteFunc(slices.Clone(nodes), func(n *cluster.Node) bool { return n.PID() != 0 })
	}
	return stopped
}

// expectOutOfRoom holds for a node that stopped by itself, and told its operator what to do.
func (l lab) expectOutOfRoom(n *cluster.Node) {
	l.Helper()
	if words := n.LastWords(); n.ExitCode() != 1 || !strings.Contains(words, "make room") {
		l.Errorf("node %d has the exit code %d, and its last words were:\n%s", n.Index, n.ExitCode(), words)
	}
}
