package node_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// recover runs every operator's command at once, and returns the first complaint.
func (n *network) recover(flags ...string) error {
	folder := n.TempDir()
	var operators errgroup.Group
	for _, v := range n.Cluster.Nodes {
		v.Stop()
	}
	for _, v := range n.Cluster.Nodes {
		command := exec.CommandContext(n.ctx, os.Args[0], append([]string{"recover", folder, "--dir", v.Home.Dir}, flags...)...)
		operators.Go(func() error {
			said, err := command.CombinedOutput()
			if err != nil {
				return complaint(said)
			}
			return nil
		})
	}
	return operators.Wait()
}

// recoverWhole runs the command twice, as operators do who find that it names the block at which the log halted.
func (n *network) recoverWhole() {
	n.Helper()
	err := n.recover()
	named := regexp.MustCompile(`--last-block (\d+)`).FindStringSubmatch(fmt.Sprint(err))
	if named == nil {
		n.Fatalf("it did not ask for the operators' word: %v", err)
	}
	n.must(n.recover("--last-block", named[1]))
}

type complaint string

func (c complaint) Error() string { return string(c) }

func (n *network) startAll() {
	for _, v := range n.Cluster.Nodes {
		n.must(v.Start())
	}
}

func TestTheNetworkIsRecoveredFromOneDisk(t *testing.T) {
	n := start(t)
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(time.Second) })
	n.ask(10)
	n.agree(3)
	n.prunePast(3) // so that the others need a snapshot, which only one node can give
	n.ask(5)
	for _, v := range n.Cluster.Nodes[:3] {
		n.must(errors.Join(v.Wipe(), os.Remove(v.Home.MarkFile())))
	}
	n.startAll()
	n.await("a node to say what is needed", func() bool { return strings.Contains(n.status(0).NextStep, "tallyhall recover") })

	n.recoverWhole()
	n.startAll()
	n.ask(5)
	n.agree(0, 1, 2, 3)
}

func TestOldDisksWaitForThoseThatAreCurrent(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	for _, old := range v[:3] {
		old.Kill()
		n.must(errors.Join(old.Backup(), old.Start(), old.WaitReady(n.ctx)))
	}
	n.ask(10)
	n.agree(3)
	v[0].Kill()
	v[1].Kill()
	n.await("the last blocks to reach the disk that stays", func() bool { return n.gauge(3, "log_height") >= n.gauge(2, "log_height") })
	v[3].Kill()
	for _, old := range v[:3] {
		n.must(old.Rollback())
	}
	for _, old := range v[:3] {
		n.must(old.Start())
	}
	n.await("their refusal", func() bool { return strings.Contains(n.status(0).Trouble, "no peer has given it the blocks") })

	n.recoverWhole()
	n.startAll()
	n.ask(5)
	n.agree(0, 1, 2, 3)
}

func TestARecoveryGivesUpNoBlockUnlessItIsToldTo(t *testing.T) {
	n := start(t)
	for _, v := range n.Cluster.Nodes {
		v.Kill()
		n.must(errors.Join(v.Backup(), v.Start(), v.WaitReady(n.ctx)))
	}
	n.ask(1)
	n.agree(0, 1, 2, 3)
	n.checkpointed(0)
	for _, v := range n.Cluster.Nodes {
		v.Kill()
	}
	for _, v := range n.Cluster.Nodes[1:] {
		n.must(v.Rollback())
	}
	n.must(os.RemoveAll(n.Cluster.Nodes[0].Home.LogDir())) // Its results outlast the blocks that made them.
	if err := n.recover(); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
		t.Fatalf("with old disks alone: %v", err)
	}
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.await("the log to run, with none of the lost results", func() bool { return n.said(0, "has been rebuilt") > 0 })
	n.must(n.Cluster.Nodes[0].WaitReady(n.ctx))
}

func TestARecoveryFromBackupsAloneIsNotTakenForWhole(t *testing.T) {
	n := start(t)
	for _, v := range n.Cluster.Nodes {
		v.Kill()
		n.must(errors.Join(v.Backup(), v.Start(), v.WaitReady(n.ctx)))
	}
	n.ask(1)
	n.agree(0, 1, 2, 3)
	for _, v := range n.Cluster.Nodes {
		v.Kill()
	}
	for _, v := range n.Cluster.Nodes {
		n.must(errors.Join(v.Rollback(), os.Remove(v.Home.MarkFile()))) // No backup has the mark.
	}
	if err := n.recover(); err == nil || !strings.Contains(err.Error(), "--accept-loss") {
		t.Fatalf("with nothing to show how far the log had come: %v", err)
	}
	n.must(n.recover("--accept-loss"))
	n.startAll()
	n.must(n.Cluster.Nodes[0].WaitReady(n.ctx))
}

// The one disk that is left is sound, and so is its mark. But its validator had been down while the log went on.
func TestARecoveryDoesNotTakeTheWordOfAStaleMark(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	n.ask(1)
	v[3].Kill()
	n.ask(5)
	n.agree(0)
	reached := fmt.Sprint(int64(n.gauge(0, "log_height")))
	for _, lost := range v[:3] {
		n.must(errors.Join(lost.Wipe(), os.Remove(lost.Home.MarkFile())))
	}
	if err := n.recover(); err == nil || !strings.Contains(err.Error(), "1 remember their last vote") {
		t.Fatalf("with nobody's word for where the log ended: %v", err)
	}
	if err := n.recover("--last-block", reached); err == nil || !strings.Contains(err.Error(), "blocks would be lost") {
		t.Fatalf("with the height that the operators saw: %v", err)
	}
}
