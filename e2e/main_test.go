// Package e2e tests Tallyhall from outside, on real validator processes that
// read the simulated world over HTTP. It is skipped by go test -short.
package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/cli/explain"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// patience only stops a test that hangs. No test here is about speed.
const patience = 4 * time.Minute

var program string // the tallyhall binary

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return
	}
	dir, err := os.MkdirTemp("", "tallyhall-e2e")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "tallyhall")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/tallyhall").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	m.Run()
}

// A lab is one test's use of a running cluster.
type lab struct {
	*testing.T
	*dev.Dev
	ctx context.Context
}

// sideBySide lets a test's cluster run beside the others, on a machine with cores for them all.
func sideBySide(t *testing.T) {
	if runtime.GOMAXPROCS(0) >= 8 {
		t.Parallel()
	}
}

// fairWindow is for a test that must appeal in time, and then see the end. A busy machine can miss the cluster's own.
const fairWindow = "appeal_window: 30s"

func start(t *testing.T) *dev.Dev {
	return startWith(t, dev.Options{AppealWindow: 8 * time.Second, CheckpointEvery: 5 * time.Second})
}

// startWith starts a cluster that lasts as long as the test.
func startWith(t *testing.T, options dev.Options) *dev.Dev {
	t.Helper()
	options.Dir, options.Program = t.TempDir(), program
	d, err := dev.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Stop)
	describeOnFailure(t, d.Cluster)
	return d
}

// describeOnFailure leaves the nodes' last words in a failed test's output, since their directories go with the test.
func describeOnFailure(t *testing.T, c *cluster.Cluster) {
	t.Cleanup(func() {
		if t.Failed() {
			c.Describe(t.Output())
		}
	})
}

// together runs stories side by side on one cluster. They spend their time
// waiting, so t.Parallel's limit of one to a core would only slow them.
func together(t *testing.T, d *dev.Dev, stories map[string]func(lab)) {
	togetherFor(t, d, patience, stories)
}

func togetherFor(t *testing.T, d *dev.Dev, patience time.Duration, stories map[string]func(lab)) {
	var running sync.WaitGroup
	for name, story := range stories {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				story(lab{t, d, ctx})
			})
		})
	}
	running.Wait()
}

func (l lab) check(err error) {
	l.Helper()
	if err != nil {
		l.Fatal(err)
	}
}

// publishVariant publishes port_closure under another name, with some of its text replaced.
func (l lab) publishVariant(name string, oldNew ...string) {
	l.Helper()
	source := strings.NewReplacer(append(oldNew, "name: port_closure", "name: "+name)...).Replace(string(examples.Source("port_closure")))
	_, err := l.Client.Publish(l.ctx, []byte(source))
	l.check(err)
}

// policy describes cover of 150 on a place, which pays 100 a claim.
func (l lab) policy(id, place, terms string) client.Policy {
	sites, _ := json.Marshal(l.Info.Sites)
	return client.Policy{ID: id, Cover: client.Cover{From: world.Dawn}, Params: fmt.Appendf(nil, `{"sites":%s,"place":%q,"payout":100,"cover":150,%s}`, sites, place, terms)}
}

// insurePort makes a contract, named after its port, with a threshold of 48 hours.
func (l lab) insurePort(template, port string) {
	l.Helper()
	l.check(l.Client.Create(l.ctx, template, l.policy(port, port, `"threshold_hours":48`)))
}

// report posts news, and returns once no validator can see the old pages.
func (l lab) report(stories ...server.Story) {
	l.Helper()
	for _, story := range stories {
		l.check(l.World.Post(story))
	}
	time.Sleep(world.Dev(1).Scenario().Web.StaleUpTo)
}

func closure(port, incident string, hours float64) server.Story {
	return server.Story{Place: port, Incident: incident, Facts: &server.Facts{Hours: hours}}
}

func (l lab) ask(contract, incident string) string {
	l.Helper()
	q, err := l.Client.Ask(l.ctx, contract, contract+"/"+incident, fmt.Appendf(nil, `{"incident":%q}`, incident))
	l.check(err)
	return q.ID
}

// wait returns a question and its record, whether or not it is undetermined.
// If the test fails, it shows their story.
func (l lab) wait(id string, until client.Until) (*client.Question, *client.Record) {
	l.Helper()
	q, err := l.Client.Wait(l.ctx, id, until)
	if q == nil {
		l.Fatalf("waiting for %s: %v", id, err)
	}
	record, err := l.Client.Record(l.ctx, id)
	l.check(err)
	l.Cleanup(func() {
		if l.Failed() {
			explain.Story(l.Output(), record)
		}
	})
	return q, record
}

func (l lab) expectFinal(id string, award, paid int64) (*client.Question, *client.Record) {
	l.Helper()
	q, record := l.wait(id, client.UntilFinal)
	if q.Status != client.Final || q.Award != award || q.Paid != paid {
		l.Errorf("got %s; want final, award %d, paid %d", explain.Status(q), award, paid)
	}
	return q, record
}

func (l lab) expectState(contract, want string) {
	l.Helper()
	c, err := l.Client.Contract(l.ctx, contract)
	l.check(err)
	if string(c.State) != want {
		l.Errorf("the state of %s is %s, want %s", contract, c.State, want)
	}
}

// startFour starts four validators, whose world also serves the given pages.
func startFour(t *testing.T, window time.Duration, pages map[string]string) lab {
	t.Helper()
	saved := t.TempDir()
	for name, text := range pages {
		file := filepath.Join(saved, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o755), os.WriteFile(file, []byte(text), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	d := startWith(t, dev.Options{Validators: 4, AppealWindow: window, CheckpointEvery: 2 * time.Second, Pages: saved})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return lab{t, d, ctx}
}
