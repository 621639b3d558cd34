package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/cli"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// The test binary is also the validators' program.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && slices.Contains([]string{"node", "change", "recover", "vouch", "export", "verify", "evidence", "backup", "restore", "emergency", "doctor"}, os.Args[1]) {
		os.Exit(cli.Main())
	}
	if len(os.Args) > 2 && os.Args[1] == "rigged" {
		log.Fatal(runRigged(os.Args[2]))
	}
	if len(os.Args) > 2 && os.Args[1] == "planted" {
		os.Exit(runPlanted(os.Args[2]))
	}
	os.Exit(m.Run())
}

// A network is four validator processes, and the questions that it has acknowledged.
type network struct {
	testing.TB
	*dev.Dev
	ctx     context.Context
	options dev.Options
	asked   []string
	results map[string]*client.Question // as first seen
}

func start(t *testing.T) *network { return startWithWindow(t, time.Second) }

func startWithWindow(t *testing.T, window time.Duration) *network {
	return startWith(t, window, 2*time.Second)
}

func startWith(t *testing.T, window, checkpointEvery time.Duration) *network {
	if testing.Short() {
		t.Skip("starts processes")
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	t.Cleanup(cancel)
	n := &network{TB: t, ctx: ctx, results: map[string]*client.Question{}}
	n.options = dev.Options{Dir: t.TempDir(), Validators: 4, AppealWindow: window, CheckpointEvery: checkpointEvery}
	n.up()
	t.Cleanup(func() {
		if t.Failed() {
			n.Cluster.Describe(t.Output())
		}
		n.Stop()
	})
	return n
}

func (n *network) up() {
	d, err := dev.Start(n.ctx, n.options)
	n.must(err)
	n.Dev = d
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) ask(count int) {
	n.Helper()
	var asking sync.WaitGroup
	errs := make([]error, count)
	for i := range count {
		key := fmt.Sprint("claim-", len(n.asked))
		n.asked = append(n.asked, client.QuestionID(n.Info.App, key))
		asking.Go(func() { _, errs[i] = n.Client.Ask(n.ctx, dev.Contract, key, json.RawMessage("{}")) })
	}
	asking.Wait()
	n.must(errors.Join(errs...))
}

// agree expects every acknowledged question to end, with the one result that it
// has always had, at each of these validators.
func (n *network) agree(validators ...int) {
	n.Helper()
	for _, v := range validators {
		n.must(n.Cluster.Nodes[v].WaitReady(n.ctx))
		for _, id := range n.asked {
			q, err := n.Client.GetAt(n.ctx, v, id, client.UntilFinal, 2*time.Minute)
			n.must(err)
			if n.results[id] == nil {
				n.results[id] = q
			}
			if q.Proof == nil || !reflect.DeepEqual(q, n.results[id]) {
				n.Fatalf("validator %d has %+v, want the ended %+v", v, q, n.results[id])
			}
		}
	}
}

func TestALostOrOldDiskCatchesUpAndVotesAgain(t *testing.T) {
	n := start(t)
	v := n.Cluster.Nodes
	v[1].Kill()
	n.must(v[1].Backup())
	n.must(v[1].Start())
	n.ask(10)
	n.agree(0, 1)

	n.ask(10)
	n.must(v[1].Rollback())
	n.must(v[1].Start())
	n.agree(1)

	n.ask(10)
	n.must(v[2].Wipe())
	n.must(v[2].Start())
	n.agree(2)

	v[0].Kill() // the log and its seals now need both of them
	n.ask(10)
	n.agree(1, 2, 3)
}

func TestTheWholeClusterSurvivesBeingKilled(t *testing.T) {
	n := start(t)
	n.ask(10)
	n.agree(0)
	n.ask(10)
	for _, v := range n.Cluster.Nodes {
		v.Pause() // so that they all die at one instant of the log
	}
	for _, v := range n.Cluster.Nodes {
		v.Kill()
	}
	n.Stop()
	n.up()
	n.ask(10)
	n.agree(0, 1, 2, 3)
}

func TestAHaltedLogServesWhatHasEndedButALoneNodeDoesNot(t *testing.T) {
	n := start(t)
	n.ask(1)
	n.agree(0)
	ended := n.asked[0]
	for _, v := range n.Cluster.Nodes[2:] {
		v.Pause()
	}
	if q, err := n.Client.GetAt(n.ctx, 0, ended, client.UntilFinal, time.Second); err != nil || q.Proof == nil {
		t.Errorf("an ended question: got %+v, %v", q, err)
	}
	unknown := client.QuestionID(n.Info.App, "never asked")
	if _, err := n.Client.GetAt(n.ctx, 0, unknown, client.UntilFinal, time.Second); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("an unknown question: got %v, want 503", err)
	}
	n.Cluster.Nodes[1].Kill()
	if _, err := n.Client.GetAt(n.ctx, 0, ended, client.UntilFinal, time.Second); client.StatusCode(err) != http.StatusServiceUnavailable {
		t.Errorf("an ended question, whose reader's key may have been revoked: got %v, want 503", err)
	}

	twin := n.Cluster.Nodes[0].Command
	if output, err := exec.Command(twin[0], twin[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), "another validator is running") {
		t.Errorf("a second process in one directory: got %q, %v", output, err)
	}
}

// restartResettled restarts one honest validator with new settings.
func (n *network) restartResettled(v int, change func(*home.Settings)) {
	n.Helper()
	validator := n.Cluster.Nodes[v]
	validator.Kill()
	change(&validator.Home.Settings)
	n.must(errors.Join(validator.Home.SaveSettings(), validator.Start(), validator.WaitReady(n.ctx)))
}

func (n *network) keepLittleLog() {
	for v := range n.Cluster.Nodes {
		n.restartResettled(v, func(s *home.Settings) { s.KeepLog = config.Duration(5 * time.Second) })
	}
}

func (n *network) caughtUpInside(v int, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(n.ctx, limit)
	defer cancel()
	return n.Cluster.Nodes[v].WaitReady(ctx) == nil
}

func (n *network) fetchWithAppToken(v int, path string, into any) (status int) {
	request, _ := http.NewRequestWithContext(n.ctx, http.MethodGet, n.Cluster.Nodes[v].URL+path, nil)
	request.Header.Set("Authorization", "Bearer "+n.Info.Token)
	reply, err := http.DefaultClient.Do(request)
	n.must(err)
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		n.must(json.NewDecoder(reply.Body).Decode(into))
	}
	return reply.StatusCode
}
