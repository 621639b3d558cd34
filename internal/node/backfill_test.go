package node_test

import (
	"errors"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/snapshot"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// Files of these names, in a rigged validator's directory, change what it does as a donor.
const (
	alwaysLeaps    = "always-leaps"
	givesOnlyState = "gives-only-state"
)

func rigLeaps(dir string, hooks *node.Hooks) {
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	if !has(alwaysLeaps) {
		return
	}
	hooks.Donor = func(d *snapshot.Donor) { d.LeastSaving = math.MinInt64 }
	hooks.Donate = func(link snapshot.Link) snapshot.Link {
		if has(givesOnlyState) {
			return stateGiver{link}
		}
		return link
	}
}

// A stateGiver does not hear those who want history alone. The last number in their want is not 0.
type stateGiver struct{ snapshot.Link }

func (g stateGiver) Read(limit int, patience time.Duration) ([]byte, error) {
	frame, err := g.Link.Read(limit, patience)
	var want []int64
	if err == nil && record.Decode(frame, &want) == nil && want[len(want)-1] != 0 {
		return nil, errors.New("it gives no history")
	}
	return frame, err
}

// votesWithoutHistory checks all that a wiped validator 3 must and must not do while it lacks the first claim. It kills validator 0.
func (n *network) votesWithoutHistory() {
	n.Helper()
	v := n.Cluster.Nodes
	n.await("it to take duties", func() bool { return n.gauge(3, "caught_up") == 1 })
	v[0].Kill() // The log and its seals now need the wiped one.
	n.ask(1)
	if status, said := n.request(3, "/v1/questions/"+n.asked[len(n.asked)-1]+"?wait=final&timeout=2m", "", ""); !strings.Contains(said, `"status":"final"`) {
		n.Errorf("a new claim gets %d: %s", status, said)
	}
	for _, c := range []struct {
		path, key, body string
		want            int
	}{
		{"/v1/questions/" + n.asked[0], "", "", http.StatusServiceUnavailable},
		{"/v1/questions/" + n.asked[0] + "/record", "", "", http.StatusServiceUnavailable},
		{claimsPath, "", "", http.StatusServiceUnavailable},
		{"/v1/questions", "", "", http.StatusServiceUnavailable},
		{"/v1/history", "", "", http.StatusServiceUnavailable},
		{"/readyz", "", "", http.StatusServiceUnavailable},
		{claimsPath, "claim-0", `{"args":{}}`, http.StatusServiceUnavailable},
		{claimsPath, "claim-0", `{"args":{},"metadata":{"a":1}}`, http.StatusConflict},
	} {
		if status, said := n.request(3, c.path, c.key, c.body); status != c.want {
			n.Errorf("%s %s gives %d, and not %d: %s", c.path, c.body, status, c.want, said)
		}
	}
	if status := n.status(3); status.CaughtUp || n.gauge(3, "missing_blocks") == 0 {
		n.Errorf("its status is %+v", status)
	}
	said, err := exec.CommandContext(n.ctx, os.Args[0], "backup", filepath.Join(n.TempDir(), "backup"), "--unencrypted", "--dir", v[3].Home.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "yet to fetch") {
		n.Errorf("a backup gave %v: %s", err, said)
	}
}

func TestAWipedNodeRejoinsThoughTheOnlyArchiveHasLostAPack(t *testing.T) {
	n := start(t)
	v, folder := n.Cluster.Nodes, n.archiveFolder()
	n.useArchive(archive.Config{Dir: folder})
	n.ask(1)
	n.agree(0)
	n.dropAll(0, 1, 2, 3)
	n.prunePast(0, 1, 2)
	packs, _ := filepath.Glob(filepath.Join(folder, "*", "packs", "000000000000-*"))
	for _, pack := range packs {
		n.must(os.Rename(pack, pack+".lost"))
	}
	n.Cluster.Stop() // The peers may have the pack in their caches.
	n.must(errors.Join(v[3].Wipe(), n.Cluster.Start()))
	n.votesWithoutHistory()
	n.await("the alert", func() bool { return n.gauge(3, "archive_failing") == 1 })

	for _, pack := range packs {
		n.must(os.Rename(pack+".lost", pack))
	}
	n.agree(1, 2, 3)
}

func TestAWipedNodeWithNoArchiveVotesBeforeItHasTheHistory(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	for _, donor := range v[:3] {
		n.must(errors.Join(os.WriteFile(filepath.Join(donor.Home.Dir, alwaysLeaps), nil, 0o600), os.WriteFile(filepath.Join(donor.Home.Dir, givesOnlyState), nil, 0o600)))
	}
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(5 * time.Second) })
	n.ask(3)
	n.agree(0)
	n.prunePast(0, 1, 2)
	n.must(errors.Join(v[3].Wipe(), v[3].Start()))
	n.votesWithoutHistory()

	v[3].Kill()
	n.must(errors.Join(os.Remove(filepath.Join(v[2].Home.Dir, givesOnlyState)), v[0].Start(), v[3].Start()))
	n.agree(3)
	for _, id := range n.asked {
		_, err := n.Client.From(3).EncodedRecord(n.ctx, n.results[id])
		n.must(err)
	}
}
