package node_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// forge seals another receipt at a height, as thieves of most of the shares could.
func (n *network) forge(height uint64) *client.Receipt {
	request := record.Hash("forged")
	statement := record.Encode(record.Statement{Receipt: &request})
	tree := seal.NewTree([]record.Digest{seal.Leaf(statement)})
	return &client.Receipt{Request: request.String(), Proof: tree.Prove(height, n.sealOf(height, tree), 0, statement)}
}

func (n *network) sealOf(height uint64, tree *seal.Tree) seal.Signature {
	h := n.Cluster.Nodes[0].Home
	collector, err := seal.NewCollector(h.Network, h.Genesis.Seal)
	n.must(err)
	collector.Expect(height, tree.Root())
	for _, v := range n.Cluster.Nodes {
		collector.Add(v.Home.Settings.Self, v.Home.Keys.Seal.Sign(h.Network, height, tree.Root()))
	}
	seals, _, err := collector.Combine(height)
	n.must(err)
	return seals[0].Signature
}

func (n *network) status(v int) client.NodeStatus { return n.Cluster.Nodes[v].Status(n.ctx) }

func (n *network) report(v int, fork client.Fork) (status int) {
	body, _ := json.Marshal(fork)
	reply, err := http.Post(n.Cluster.Nodes[v].URL+"/v1/forks", "application/json", strings.NewReader(string(body)))
	if err != nil {
		return 0 // It may halt before it has replied.
	}
	reply.Body.Close()
	return reply.StatusCode
}

// Its operator is told to keep a copy of the data, and the node stays up to say why it has halted.
func TestAHaltedNodeCanBeBackedUp(t *testing.T) {
	n := start(t)
	n.ask(1)
	n.agree(0)
	v, proof, file := n.Cluster.Nodes[0], n.results[n.asked[0]].Proof, filepath.Join(t.TempDir(), "backup")
	n.report(0, client.Fork{One: *proof, Other: n.forge(proof.Height).Proof})
	n.await("a halt", func() bool { return n.status(0).Halted != "" })
	n.must(os.MkdirAll(filepath.Join(v.Home.Data(), home.DamagedDir, "log-1"), 0o700))
	n.command("backup", file, "--dir", v.Home.Dir, "--unencrypted")
	if err := n.backUp(0, filepath.Join(v.Home.Dir, "backup")); err == nil || !strings.Contains(err.Error(), "outside") {
		t.Errorf("a backup into the node's own directory gave %v", err)
	}
	restored := &home.Home{Dir: filepath.Join(t.TempDir(), "restored")}
	n.command("restore", file, "--dir", restored.Dir)
	if held, err := os.ReadDir(restored.StoreDir()); len(held) == 0 {
		t.Errorf("the backup has no store: %v", err)
	}

	for _, later := range []order.End{{Height: 1 << 40}, {Recovered: 1, Height: 1}} {
		var backup bytes.Buffer
		n.must(errors.Join(v.Home.ArchiveThrough(&backup, restored.Data(), later, nil), os.WriteFile(file, backup.Bytes(), 0o600)))
		if err := n.backUp(0, file); err == nil || !strings.Contains(err.Error(), "older than that in the earlier backup") {
			t.Errorf("over a backup that ends at %+v, it gave %v", later, err)
		}
	}
}

func TestTwoSealsForOneHeightHaltEveryNodeUntilOperatorsExcuseThem(t *testing.T) {
	n := start(t)
	n.ask(1)
	n.agree(0, 1, 2, 3)
	result := n.results[n.asked[0]]
	forged := n.forge(result.Proof.Height)
	if status := n.report(0, client.Fork{One: *result.Proof, Other: *result.Proof}); status != http.StatusUnprocessableEntity {
		t.Fatalf("a false alarm got %d", status)
	}

	verifier, err := client.NewVerifier(n.Info.Network, n.Info.PublicKey)
	n.must(err)
	n.must(verifier.Result(result))
	fork, forked := errors.AsType[*client.Fork](verifier.Receipt(forged))
	if !forked {
		t.Fatal("the SDK saw no fork")
	}
	if status := n.report(0, *fork); status != http.StatusAccepted && status != 0 {
		t.Fatalf("the report got %d", status)
	}
	for v := range n.Cluster.Nodes {
		n.await("a halt", func() bool { return n.status(v).Halted != "" })
	}
	n.must(n.Cluster.Nodes[0].Wipe())
	n.must(n.Cluster.Nodes[0].Start())
	n.await("a halt that outlasts the disk", func() bool { return n.status(0).Halted != "" })
	status := n.status(0)
	if !strings.Contains(status.Halted, "two histories") || status.NextStep == "" || status.Fork == nil || status.CaughtUp || n.said(0, "msg=halted") == 0 {
		t.Errorf("its status is %+v", status)
	}
	if _, err := n.Client.GetAt(n.ctx, 2, result.ID, client.UntilFinal, 0); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("a halted node answered: %v", err)
	}

	for _, v := range n.Cluster.Nodes {
		v.Stop()
		v.Home.Settings.ExcuseForksThrough = result.Proof.Height
		n.must(errors.Join(v.Home.SaveSettings(), v.Start()))
	}
	n.ask(1)
	n.agree(0, 1, 2, 3)
	if status := n.report(0, *fork); status != http.StatusUnprocessableEntity {
		t.Errorf("a fork that was excused got %d", status)
	}
}

// Three of four machines are put back whole, with their memory, and cannot know it. They
// make a second history while the fourth is down. Nobody reports anything.
func TestNodesFindASecondHistoryByThemselves(t *testing.T) {
	n := start(t)
	n.ask(1)
	n.agree(0, 1, 2, 3)
	forgetful, copies := n.Cluster.Nodes[1:], t.TempDir()
	n.Cluster.Stop()
	for _, v := range forgetful { // Their witnesses go back with their directories.
		v.Env = append(v.Env, "TALLYHALL_WITNESS_DIR="+v.Home.Dir, "TALLYHALL_TEST_WITNESS_ON_DISK=1")
	}
	n.must(n.Cluster.Start())
	n.agree(0, 1, 2, 3)
	for _, v := range forgetful {
		n.await("a witness", func() bool {
			found, _ := filepath.Glob(filepath.Join(v.Home.Dir, "tallyhall-*", "*"))
			return len(found) > 0
		})
	}
	n.Cluster.Stop()
	for _, v := range forgetful {
		n.must(exec.Command("cp", "-a", v.Home.Dir, copies).Run())
	}
	n.must(n.Cluster.Start())
	n.ask(3)
	n.agree(0)
	n.Cluster.Stop()

	for _, v := range forgetful {
		n.must(os.RemoveAll(v.Home.Dir))
		n.must(exec.Command("cp", "-a", filepath.Join(copies, filepath.Base(v.Home.Dir)), v.Home.Dir).Run())
		n.must(v.Start())
	}
	var err error // A client that remembered the first history would raise the alarm itself.
	n.Client, err = client.New(client.Config{Nodes: n.Cluster.URLs()[1:], App: n.Info.App, Token: n.Info.Token})
	n.must(err)
	n.ask(1)
	n.must(n.Cluster.Nodes[0].Start())
	for v := range n.Cluster.Nodes {
		n.await("a halt", func() bool { return n.status(v).Fork != nil })
	}
}

// Nobody has set excuse_forks_through, since nobody knows how far the log had come.
func TestAValidatorThatMissedARecoveryHaltsAlone(t *testing.T) {
	n := start(t)
	all := n.Cluster.Nodes
	for _, v := range all {
		v.Kill()
		n.must(errors.Join(v.Backup(), v.Start(), v.WaitReady(n.ctx)))
	}
	n.ask(1)
	n.agree(0, 1, 2, 3)
	n.checkpointed(3)
	for _, v := range all {
		v.Kill()
	}
	n.Cluster.Nodes = all[:3]
	for _, v := range n.Cluster.Nodes {
		n.must(v.Rollback())
	}
	n.must(n.recover("--accept-loss", "--without", "3"))
	n.startAll()
	n.forgetResults()
	n.ask(1)
	n.agree(0, 1, 2)

	n.Cluster.Nodes = all
	n.must(all[3].Start())
	n.await("it to halt", func() bool { return n.said(3, "A recovery that you missed")+n.said(3, "Two histories") > 0 })
	for _, v := range all {
		if fork, err := v.Home.Fork(); fork != nil || err != nil {
			t.Fatalf("a node has raised the alarm: %v, %v", fork, err)
		}
	}
	n.ask(1)
	n.agree(0, 1, 2)
}
