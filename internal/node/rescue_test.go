package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
)

const liar = 0 // the validator that spoils snapshots, and that everyone asks first

// runRigged is the node command, but for the liar and its place in line.
func runRigged(dir string) error {
	h, err := home.Load(dir)
	if err != nil {
		return err
	}
	hooks := node.Hooks{Donors: slices.Sort[[]int]}
	if h.Settings.Self == liar {
		hooks.Donate = func(link snapshot.Link) snapshot.Link { return &spoiler{Link: link} }
	}
	rigLeaps(dir, &hooks)
	return node.Run(context.Background(), h, hooks)
}

// A spoiler tells the truth for a few frames, and then changes a bit in each.
type spoiler struct {
	snapshot.Link
	frames int
}

func (s *spoiler) Write(frames ...[]byte) error {
	if s.frames++; s.frames > 3 {
		frames[0][len(frames[0])/2] ^= 1
	}
	return s.Link.Write(frames...)
}

// refit restarts the validators one by one, rigged and with new settings.
func (n *network) refit(change func(*home.Settings)) {
	for _, v := range n.Cluster.Nodes {
		v.Kill()
		change(&v.Home.Settings)
		n.must(v.Home.SaveSettings())
		v.Command = []string{v.Command[0], "rigged", v.Home.Dir}
		n.must(v.Start())
		n.must(v.WaitReady(n.ctx))
	}
}

// load asks ten questions a second until it is stopped.
func (n *network) load() (stop func()) {
	ctx, cancel := context.WithCancel(n.ctx)
	done := make(chan []string)
	go func() {
		var acknowledged []string
		for i := 0; ctx.Err() == nil; i++ {
			if q, err := n.Client.Ask(ctx, dev.Contract, fmt.Sprint("load-", i), json.RawMessage("{}")); err == nil {
				acknowledged = append(acknowledged, q.ID)
			}
			time.Sleep(100 * time.Millisecond)
		}
		done <- acknowledged
	}()
	return func() {
		cancel()
		n.asked = append(n.asked, <-done...)
	}
}

func (n *network) await(what string, done func() bool) {
	n.Helper()
	for ; !done(); time.Sleep(5 * time.Millisecond) {
		if n.ctx.Err() != nil {
			n.Fatal("gave up waiting for ", what)
		}
	}
}

func (n *network) gauge(v int, name string) (value float64) {
	reply, err := http.Get(n.Cluster.Nodes[v].MetricsURL())
	if err != nil {
		return 0 // It is starting over.
	}
	defer reply.Body.Close()
	metrics, _ := io.ReadAll(reply.Body)
	_, line, _ := strings.Cut(string(metrics), "\ntallyhall_"+name+" ")
	fmt.Sscan(line, &value)
	return value
}

// prunePast waits until these validators have pruned all that the log now has.
func (n *network) prunePast(validators ...int) {
	head := n.gauge(validators[0], "log_height")
	for _, v := range validators {
		n.await("pruning", func() bool { return n.gauge(v, "log_base") > head+5 })
	}
}

// command runs one of an operator's, which must succeed.
func (n *network) command(args ...string) {
	n.Helper()
	if said, err := exec.CommandContext(n.ctx, os.Args[0], args...).CombinedOutput(); err != nil {
		n.Fatalf("%s: %v: %s", args[0], err, said)
	}
}

func (n *network) said(v int, words string) int {
	output, _ := os.ReadFile(n.Cluster.Nodes[v].LogFile())
	return strings.Count(string(output), words)
}

func TestALostOrOldDiskCatchesUpFromASnapshotDespiteALiar(t *testing.T) {
	n := start(t)
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(2 * time.Second) })
	v := n.Cluster.Nodes
	n.ask(10)
	n.agree(0)
	stop := n.load()
	v[1].Kill()
	n.must(v[1].Backup())
	n.must(v[1].Start())
	n.prunePast(0, 2, 3)

	n.must(v[1].Rollback())
	n.must(v[1].Start())
	n.must(v[1].WaitReady(n.ctx))

	// This one is also killed amid the transfer, and as it installs.
	n.must(v[2].Wipe())
	for _, words := range []string{"the donor lied", "installing a snapshot"} {
		before := n.said(2, words)
		n.must(v[2].Start())
		n.await(words, func() bool { return n.said(2, words) > before })
		v[2].Kill()
	}
	n.must(v[2].Start())
	n.must(v[2].WaitReady(n.ctx))

	// This one loses only its store, and its log is too short to rebuild that.
	v[3].Kill()
	n.must(os.RemoveAll(v[3].Home.StoreDir()))
	n.must(v[3].Start())
	n.must(v[3].WaitReady(n.ctx))
	stop()
	for _, i := range []int{1, 2, 3} {
		if n.said(i, "installing a snapshot") == 0 || n.said(i, "the donor lied") == 0 {
			t.Errorf("validator %d met no liar, or needed no snapshot", i)
		}
	}
	n.agree(0)

	v[0].Kill() // the log and its seals now need all three
	repeated, err := n.Client.Ask(n.ctx, dev.Contract, "claim-0", json.RawMessage("{}"))
	if err != nil || repeated.Proof == nil {
		t.Errorf("asking an old question again: got %+v, %v", repeated, err)
	}
	n.ask(10)
	n.agree(1, 2, 3)
	for _, id := range n.asked {
		_, err := n.Client.From(2).EncodedRecord(n.ctx, n.results[id])
		n.must(err)
	}
}

func TestVoteRecordsExpireAndResultsDoNot(t *testing.T) {
	n := start(t)
	n.refit(func(s *home.Settings) { s.KeepRecords = config.Duration(time.Second) })
	n.ask(3)
	n.agree(0)
	n.await("a 410", func() bool {
		_, err := n.Client.Record(n.ctx, n.asked[0])
		return client.StatusCode(err) == http.StatusGone
	})
	n.agree(0, 1, 2, 3)
}

func TestVoteRecordsAreStillServedFromColdStorage(t *testing.T) {
	n := start(t)
	n.refit(func(s *home.Settings) { s.KeepRecords, s.ColdRecords = config.Duration(time.Second), t.TempDir() })
	n.ask(1)
	n.agree(0)
	var files []string
	n.await("a cold file", func() bool {
		files, _ = filepath.Glob(filepath.Join(n.Cluster.Nodes[0].Home.Settings.ColdRecords, "*.sst"))
		return len(files) > 0
	})
	_, err := n.Client.From(0).EncodedRecord(n.ctx, n.results[n.asked[0]])
	n.must(err)
}

// A pipe that nobody writes to hangs whoever opens it, as a mount does whose server is away.
func TestASilentColdDiskHoldsBackNoResult(t *testing.T) {
	n := start(t)
	cold := t.TempDir()
	n.restartResettled(0, func(s *home.Settings) { s.KeepRecords, s.ColdRecords = config.Duration(time.Second), cold })
	n.ask(1)
	n.agree(0)
	n.must(syscall.Mkfifo(filepath.Join(cold, "records-000000000001-999999999999-00.sst"), 0o600))
	path := "/v1/questions/" + n.asked[0]
	n.await("a record that is only on the cold disk", func() bool {
		files, _ := filepath.Glob(filepath.Join(cold, "*.sst"))
		for _, file := range files {
			if !strings.Contains(file, "999999999999") {
				n.must(os.Remove(file))
			}
		}
		return n.fetchWithAppToken(0, path+"/record", new(any)) == http.StatusServiceUnavailable
	})
	if status := n.fetchWithAppToken(0, path, new(any)); status != http.StatusOK {
		t.Errorf("its result gets %d", status)
	}
}

// Validator 0 keeps votes for a second before it moves them, and is away for longer. Its peers keep them for a month.
func TestColdStorageHasNoHoleAfterALostDisk(t *testing.T) {
	n := start(t)
	v, cold := n.Cluster.Nodes, t.TempDir()
	v[0].Home.Settings.KeepRecords, v[0].Home.Settings.ColdRecords = config.Duration(time.Second), cold
	for i := range v {
		n.restartResettled(i, func(s *home.Settings) { s.KeepLog = config.Duration(time.Second) })
	}
	files := func() int {
		names, _ := filepath.Glob(filepath.Join(cold, "*.sst"))
		return len(names)
	}
	n.ask(1)
	n.agree(0)
	n.await("a cold file", func() bool { return files() > 0 })
	n.must(v[0].Wipe())
	n.ask(2)
	n.agree(1)
	n.prunePast(1, 2, 3)
	n.must(errors.Join(v[0].Start(), v[0].WaitReady(n.ctx)))
	n.agree(0)
	for _, id := range n.asked {
		_, err := n.Client.From(0).EncodedRecord(n.ctx, n.results[id])
		if status := n.fetchWithAppToken(0, "/v1/questions/"+id+"/record", new(any)); err != nil || status != http.StatusOK {
			t.Fatalf("a record gets %d, and %v", status, err)
		}
	}
	n.await("another cold file", func() bool { return files() > 1 })
}

// Validator 0 asks the honest donors for a snapshot over and over, 400 times a second each, and
// reads nothing. It serves none itself. It stops before the wiped validator has even started.
func TestALiarCannotLockAWipedNodeOutOfSnapshots(t *testing.T) {
	known.Long(t)
	t.Parallel()
	for name, asks := range map[string]bool{"control, a liar that does not ask": false, "a liar that asks": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			n.keepLittleLog()
			v := n.Cluster.Nodes
			v[0].Kill()
			v[0].Command = []string{v[0].Command[0], "rigged", v[0].Home.Dir} // which spoils its own snapshots
			n.must(errors.Join(v[0].Start(), v[0].WaitReady(n.ctx)))
			n.ask(3)
			n.agree(2, 3)
			n.must(v[1].Wipe())
			n.prunePast(0, 2, 3)

			var sent atomic.Int64
			dial, want := n.meshDialerOf(0), record.Encode([]any{0, uint64(math.MaxUint64), 0})
			ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
			defer cancel()
			var asking sync.WaitGroup
			for _, donor := range []int{2, 3} {
				asking.Go(func() {
					var open []*mesh.Link
					for next := time.Now(); asks && ctx.Err() == nil; time.Sleep(time.Until(next)) {
						next = next.Add(time.Second / 400)
						link, err := dial(ctx, donor, "calls")
						if err != nil {
							continue
						}
						if link.Write([]byte("snapshot"), want) == nil {
							sent.Add(1)
						}
						if open = append(open, link); len(open) > 8 {
							open[0].Close()
							open = open[1:]
						}
					}
				})
			}
			asking.Wait()

			began := time.Now()
			n.must(v[1].Start())
			if !n.caughtUpInside(1, 40*time.Second) {
				t.Fatalf("40 s after the last of %d calls of %d bytes, the wiped validator has no snapshot of three results:\n%s\n%s",
					sent.Load(), len(want), n.lastLoggedLineWith(1, "donor=2"), n.lastLoggedLineWith(1, "donor=3"))
			}
			t.Log("it caught up in", time.Since(began).Round(time.Second))
		})
	}
}
