package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// nextRelease builds this program with one more version of the rules, as a real
// release would add it. Under that version each seal also covers its epoch, so every
// root differs, and a node that went on by the old rules could not seal with the rest.
func (f founders) nextRelease() string {
	overlay := map[string]string{}
	for file, edit := range map[string][2]string{
		"internal/epoch/version.go": {" // the newest", " + 1 // the newest"},
		"internal/node/replica/statements.go": {"\treceipts = leaves.addReceipts(", `
			if e := r.Epoch(); e.Version > r.genesis.Version {
				leaves.add(record.Statement{State: &e.Digest})
			}
			receipts = leaves.addReceipts(`},
	} {
		path, err := filepath.Abs(filepath.Join("..", file))
		f.check(err)
		source := string(f.read(path))
		if !strings.Contains(source, edit[0]) {
			f.Fatalf("%s no longer has %q", file, edit[0])
		}
		overlay[path] = f.path(filepath.Base(file))
		f.check(os.WriteFile(overlay[path], []byte(strings.Replace(source, edit[0], edit[1], 1)), 0o644))
	}
	description, _ := json.Marshal(map[string]any{"Replace": overlay})
	f.check(os.WriteFile(f.path("overlay.json"), description, 0o644))
	build := exec.CommandContext(f.Context(), "go", "build", "-overlay", f.path("overlay.json"), "-o", f.path("tallyhall-next"), "../cmd/tallyhall")
	if out, err := build.CombinedOutput(); err != nil {
		f.Fatalf("%v\n%s", err, out)
	}
	return f.path("tallyhall-next")
}

func TestARollingUpgradeSwitchesTheRulesAtAnEpoch(t *testing.T) {
	sideBySide(t)
	release := founders{lab: lab{T: t}, root: t.TempDir()}.nextRelease()
	old := prepare(t, 7)
	names := []string{"ada", "ben", "cho", "dia", "eli", "fay", "gus"}
	old.foundTogether(names...)
	next := old
	next.program = release
	next.run("--version", " to ")
	upgrade := func(n *cluster.Node) {
		n.Stop()
		n.Command[0] = release
		old.check(n.Start())
		old.check(n.WaitReady(old.ctx))
	}

	load := old.startLoad()
	defer load.stop()
	anyClaim := func(*client.Record) bool { return true }
	early := load.awaitClaim(anyClaim)
	old.run(old.as("admin", "export "+early+" early.json"), "wrote")
	old.check(os.WriteFile(old.path("result.json"), []byte(old.run(old.as("admin", "show "+early+" --json"), "")), 0o644))

	// Releases are mixed, and all still follow the old rules.
	for _, n := range old.Cluster.Nodes[:5] {
		upgrade(n)
	}
	propose := "change propose rules --dir ada --upgrade " + fmt.Sprint(epoch.Version+1)
	old.run(propose, "error: does not know its rules")
	next.run(propose, "")
	next.run("change status rules", "halt every node that does not know it")
	next.begin("change join rules --dir fay", "yes\n").says("restart it with this release first")
	upgrade(old.Cluster.Node(5))
	if load.sealsCover(old.Cluster.Node(0).Home.First.Digest) {
		t.Fatal("the rules changed before their epoch")
	}

	next.all("change join rules --away gus", "Epoch 1 has begun", names[:6]...)
	laggard := old.Cluster.Node(6)
	for !strings.Contains(laggard.Status(old.ctx).NextStep, "Install a release") {
		old.check(old.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	old.run("doctor --dir gus --url http://127.0.0.1:1/", "error: it has halted")
	late := load.awaitClaim(anyClaim)
	began, err := old.Client.Epoch(old.ctx, 1)
	old.check(err)
	var document epoch.Document
	old.check(json.Unmarshal(began.Document, &document))
	if !load.sealsCover(document.Digest()) {
		t.Error("the new rules are not in force")
	}

	// One comes late, and one replays the whole log, under both versions.
	upgrade(laggard)
	old.check(old.Cluster.Node(1).Wipe())
	upgrade(old.Cluster.Node(1))
	load.awaitClaim(anyClaim)
	load.audit()

	trust := " --network " + old.config.Network + " --public-key " + old.config.PublicKey
	next.run(next.as("admin", "export "+early+" again.json"), "wrote")
	next.run(next.as("admin", "export "+late+" late.json"), "wrote")
	for _, file := range []string{"early.json", "result.json", "again.json", "late.json"} {
		next.run("verify "+file+trust, "is final")
		old.run("verify "+file+trust, "is final")
	}
}

// sealsCover reports whether the seal of a new claim's receipt covers an epoch's digest.
// That would be the third leaf, so it tries claims until one has the third or fourth.
func (l *checkedLoad) sealsCover(digest record.Digest) bool {
	l.Helper()
	leaf := seal.Leaf(record.Encode(record.Statement{State: &digest}))
	for {
		q := l.claim(int(l.claims.Add(1)))
		if q == nil {
			l.FailNow()
		} else if proof := q.Receipt.Proof; proof.Index <= 3 {
			return bytes.HasPrefix(proof.Path, leaf[:])
		}
	}
}
