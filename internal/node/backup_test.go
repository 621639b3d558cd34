package node_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/control"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/store"
)

var (
	backupsFor  = flag.Duration("backups", 20*time.Second, "how long TestBackupsUnderLoadAreWhole runs")
	backupsRate = flag.Int("backups-rate", 200, "its questions a second; the peak is 2000")
)

// Backups are taken one after another, among checkpoints, pruning and kills, and each is restored and held
// to its seals. At the end every disk is lost, and the network is recovered from the last backup alone.
func TestBackupsUnderLoadAreWhole(t *testing.T) {
	known.Long(t)
	n := startWithWindow(t, 25*time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), *backupsFor+8*time.Minute)
	defer cancel()
	n.ctx = ctx
	for v := range n.Cluster.Nodes {
		n.restartResettled(v, func(s *home.Settings) { s.KeepLog = config.Duration(20 * time.Second) })
	}
	v := n.Cluster.Nodes
	busy, stop := context.WithTimeout(ctx, *backupsFor)
	defer stop()
	var workers sync.WaitGroup
	var serial, acknowledged atomic.Int64
	const clerks = 8
	for range clerks {
		workers.Go(func() {
			for next := (time.Time{}); busy.Err() == nil; time.Sleep(time.Until(next)) {
				next = time.Now().Add(time.Second)
				rows := make([]client.Row, *backupsRate/clerks)
				for i := range rows {
					rows[i] = client.Row{Contract: dev.Contract, Key: fmt.Sprint("load-", serial.Add(1)), Args: json.RawMessage("{}")}
				}
				if _, refused, err := n.Client.AskAll(busy, rows); err == nil {
					acknowledged.Add(int64(len(rows) - len(refused)))
				}
			}
		})
	}
	workers.Go(func() {
		for ; busy.Err() == nil; time.Sleep(15 * time.Second) {
			v[2].Kill()
			_ = v[2].Start()
		}
	})

	file, taken := filepath.Join(t.TempDir(), "backup"), 0
	backUp := func() {
		from, err := control.Open(ctx, v[1].Home.Dir, control.Backup, nil)
		n.must(err)
		to, _ := os.Create(file)
		_, err = io.Copy(to, from)
		n.must(errors.Join(err, from.Close(), to.Close()))
	}
	restore := func(dir string) {
		from, _ := os.Open(file)
		_, err := home.Restore(from, dir)
		n.must(errors.Join(err, from.Close()))
	}
	for ; busy.Err() == nil; taken++ {
		backUp()
		dir := filepath.Join(filepath.Dir(file), "restored")
		restore(dir)
		h, err := home.Load(dir)
		n.must(err)
		s, err := store.Open(vfs.Default, h.StoreDir())
		n.must(err)
		r, err := replica.Open(h.Network, h.Genesis, 1, s)
		n.must(err)
		n.must(r.Scrub(ctx, func(context.Context) error { return nil }))
		applied, _ := s.LastApplied()
		cfg, _ := node.LogConfig(h)
		held, err := order.Survey(cfg, 0, false)
		if n.must(errors.Join(err, s.Close(), os.RemoveAll(dir))); uint64(held.Height) < applied {
			t.Errorf("a backup's log ends at %d, and its store at %d", held.Height, applied)
		}
	}
	workers.Wait()
	t.Logf("%d questions acknowledged in %s, %d backups", acknowledged.Load(), *backupsFor, taken)
	backUp()
	n.Cluster.Stop()
	for _, each := range v {
		n.must(errors.Join(each.Wipe(), os.Remove(each.Home.MarkFile())))
		each.Home.Settings.ExcuseForksThrough = 1 << 40
		n.must(each.Home.SaveSettings())
	}
	restore(v[1].Home.Dir)
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.must(n.Cluster.WaitReady(ctx))
	for i := range v {
		n.await("every acknowledged question to end", func() bool { return int64(n.status(i).Ended) >= acknowledged.Load() })
		if n.said(i, "damaged") > 0 {
			t.Error(n.lastLoggedLineWith(i, "damaged"))
		}
	}
}

// backUp runs the operator's command.
func (n *network) backUp(v int, file string) error {
	if said, err := exec.CommandContext(n.ctx, os.Args[0], "backup", file, "--unencrypted", "--dir", n.Cluster.Nodes[v].Home.Dir).CombinedOutput(); err != nil {
		return complaint(said)
	}
	return nil
}

func TestABackupThatWouldNotRestoreLeavesTheEarlierOne(t *testing.T) {
	n, file := start(t), filepath.Join(t.TempDir(), "backup")
	n.ask(10)
	n.agree(1)
	n.checkpointed(1)
	n.must(n.backUp(1, file))
	n.Cluster.Stop()
	h := n.Cluster.Nodes[1].Home
	flipInUse := func(b []byte) []byte { b[len(bytes.TrimRight(b, "\x00"))/2] ^= 16; return b }
	for _, pattern := range []string{"store/segments/results-*", "store/segments/records-*", "store/checkpoint.s2", "../" + home.KeysFile, ""} {
		n.must(n.backUp(1, file))
		good, _ := os.ReadFile(file)
		if pattern == "" { // a mount point with no disk
			n.must(errors.Join(os.RemoveAll(h.Data()), os.Symlink(t.TempDir(), h.Data())))
		} else {
			n.harm(1, pattern, flipInUse)
		}
		err := n.backUp(1, file)
		if now, _ := os.ReadFile(file); err == nil || !bytes.Equal(now, good) {
			t.Errorf("with harm to %q, the backup gave %v", pattern, err)
		}
		if pattern != "" {
			n.harm(1, pattern, flipInUse)
		}
	}
}

// Its peers are down, so the node stays as far behind as the older backup left it.
func TestABackupOfANodeThatIsBehindLeavesTheEarlierOne(t *testing.T) {
	n, older, file := start(t), filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "backup")
	v := n.Cluster.Nodes[1]
	n.ask(1)
	n.agree(1)
	olderMark, _ := os.ReadFile(v.Home.MarkFile())
	n.must(n.backUp(1, older))
	n.ask(3)
	n.agree(1)
	n.must(n.backUp(1, file))
	n.Cluster.Stop()
	good, _ := os.ReadFile(file)
	refused := func(when string) {
		err := n.backUp(1, file)
		if now, _ := os.ReadFile(file); err == nil || !bytes.Equal(now, good) {
			t.Errorf("%s, the backup gave %v", when, err)
		}
	}

	n.must(v.Wipe())
	from, _ := os.Open(older)
	_, err := home.Restore(from, v.Home.Dir)
	n.must(errors.Join(err, from.Close()))
	refused("with data that is older than its mark")
	n.must(os.Remove(v.Home.MarkFile()))
	refused("with no mark")
	n.must(n.backUp(1, file+"-another"))

	n.must(os.WriteFile(v.Home.MarkFile(), olderMark, 0o600))
	refused("stopped on an image of its whole disk")
	n.must(n.backUp(1, older)) // which holds no more
	n.must(v.Start())
	n.await("it to take commands", func() bool {
		reply, err := control.Open(n.ctx, v.Home.Dir, control.Rules, struct{}{})
		return err == nil && reply.Close() == nil
	})
	refused("running on an image of its whole disk")
}

// Every disk is lost in the end, and the network goes on from the folder alone.
func TestAFolderIsBroughtUpToDateAndRestores(t *testing.T) {
	n, folder := start(t), t.TempDir()
	v := n.Cluster.Nodes
	parts := func() []string {
		names, _ := filepath.Glob(filepath.Join(folder, "parts", "*.part"))
		return names
	}
	n.ask(5)
	n.agree(1)
	n.must(n.backUp(1, folder))
	first := parts()
	n.ask(5)
	n.agree(1)
	n.checkpointed(1)
	n.must(n.backUp(1, folder))
	kept := slices.DeleteFunc(parts(), func(name string) bool { return !slices.Contains(first, name) })
	if len(kept) < 2 {
		t.Fatalf("of the parts %v, it kept only %v", first, kept)
	}

	n.Cluster.Stop()
	n.must(errors.Join(os.Remove(kept[0]), n.backUp(1, folder)))
	segments, _ := filepath.Glob(filepath.Join(v[1].Home.StoreDir(), "segments", "results-*-1.seg"))
	n.must(os.Remove(segments[0]))
	if err := n.backUp(1, folder); err == nil || !strings.Contains(err.Error(), "is missing") {
		t.Errorf("with its oldest segment gone, a backup gave %v", err)
	}
	for _, each := range v {
		n.must(errors.Join(each.Wipe(), os.Remove(each.Home.MarkFile())))
	}
	n.command("restore", folder, "--dir", v[1].Home.Dir)
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.agree(0, 1, 2, 3)
}
