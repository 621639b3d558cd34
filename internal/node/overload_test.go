package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

const (
	crowdRate      = 15   // claims a second
	crowdMost      = 4000 // clients at once
	crowdIncidents = 100
	crowdLimit     = 2 * time.Minute // for each step of the change, and for the claims to end
)

// Clients make 15 claims a second while one validator is paused and another is replaced. The test fails only if
// the nodes cannot keep up with that rate: under the race detector, with about one core for all.
func TestClientsThatNeverEaseOffAreAnsweredInTime(t *testing.T) {
	known.BugByTiming(t, "V31", "in time")
	n := &network{TB: t, ctx: t.Context(), options: dev.Options{Dir: t.TempDir(), Validators: 4, CheckpointEvery: 5 * time.Second}}
	n.up()
	s := &soak{network: n, like: n.Cluster.Nodes[0].Home, ever: slices.Clone(n.Cluster.Nodes)}
	defer n.Stop()
	defer func() { (&cluster.Cluster{Nodes: s.ever}).Stop() }()
	for i := range crowdIncidents { // Half of these closures are long enough to be paid.
		s.must(s.World.Post(server.Story{Place: world.Kessa.Place, Incident: fmt.Sprint("closure-", i), Facts: &server.Facts{Hours: float64(5 + i/4 + i%2*65)}}))
	}

	c := &crowd{info: s.Info, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: 12 * time.Second}}
	c.urls.Store(new(s.Cluster.URLs()))
	following, giveUp := context.WithCancel(t.Context())
	asking, stopAsking := context.WithCancel(following)
	var pressing sync.WaitGroup
	defer pressing.Wait()
	defer giveUp()
	pressing.Go(func() { c.press(asking, following) })

	time.Sleep(5 * time.Second)
	folder, fresh := s.sign(cluster.Change{Remove: []int{3}, Add: []cluster.Newcomer{s.newcomer(hall.Member{Operator: "x", Family: "y"})}})
	s.startEach(fresh...)
	s.Cluster.Admit(folder, fresh)
	c.urls.Store(new(s.Cluster.URLs()))
	pauseForASecond(s.Cluster.Nodes[0])
	s.inTime("the change was not taken", func(ctx context.Context) error {
		document, _ := json.Marshal(map[string][]byte{"document": folder.Document()})
		if status, reply := c.insist(ctx, "/v1/epochs", "", string(document)); status/100 != 2 && ctx.Err() == nil {
			t.Fatalf("the change got %d %s", status, reply)
		}
		return ctx.Err()
	})
	s.inTime("the validators did not catch up", s.Cluster.WaitReady)
	time.Sleep(3 * time.Second)
	pauseForASecond(s.Cluster.Nodes[1])
	s.inTime("the validators did not catch up again", s.Cluster.WaitReady)

	stopAsking()
	defer time.AfterFunc(crowdLimit, giveUp).Stop()
	pressing.Wait()
	if refusal := c.refusal.Load(); refusal != nil {
		t.Fatalf("a claim was refused: %s", *refusal)
	}
	if made, ended := c.made.Load(), c.ended.Load(); ended < made {
		t.Errorf("only %d of %d claims ended in time", ended, made)
	}
	t.Logf("%d claims ended", c.ended.Load())
}

func pauseForASecond(v *cluster.Node) {
	v.Pause()
	time.Sleep(time.Second)
	v.Resume()
}

// inTime gives a step its limit. Only a step that reaches the limit fails with the bug's symptom.
func (s *soak) inTime(otherwise string, step func(context.Context) error) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, crowdLimit)
	defer cancel()
	err := step(ctx)
	if err != nil && ctx.Err() != nil {
		s.Fatalf("%s in time: %v", otherwise, err)
	}
	s.must(err)
}

// A crowd is clients that speak plain HTTP, and ignore Retry-After. The SDK would back off.
type crowd struct {
	info dev.Info
	http *http.Client
	urls atomic.Pointer[[]string]

	made, ended atomic.Int64 // claims
	refusal     atomic.Pointer[string]
}

// press starts claims at a steady rate until asking ends, and waits for them until following does.
// For each claim, a bystander reads an earlier one.
func (c *crowd) press(asking, following context.Context) {
	var clients errgroup.Group
	clients.SetLimit(crowdMost)
	ticks := time.NewTicker(time.Second / crowdRate)
	defer ticks.Stop()
	for n := 0; asking.Err() == nil; n++ {
		<-ticks.C
		clients.TryGo(func() error { c.claim(following, n); return nil })
		clients.TryGo(func() error { c.send(following, c.pathOf(rand.IntN(n+10)), "", ""); return nil })
	}
	_ = clients.Wait() // No client returns an error.
}

func (c *crowd) pathOf(n int) string {
	return "/v1/questions/" + client.QuestionID(c.info.App, fmt.Sprint("claim-", n))
}

// claim asks a question, and follows it from node to node until it ends. One claim in twelve is appealed.
func (c *crowd) claim(ctx context.Context, n int) {
	c.made.Add(1)
	body := fmt.Sprintf(`{"args":{"incident":"closure-%d"},"statement":"Ship %d was held up.","salt":"%032x"}`, rand.IntN(crowdIncidents), n, rand.Uint64())
	if status, reply := c.insist(ctx, "/v1/contracts/"+dev.Contract+"/questions", fmt.Sprint("claim-", n), body); status/100 != 2 && ctx.Err() == nil {
		c.refusal.Store(new(string(reply)))
		return
	}
	for appeals := n%12 == 0; rests(ctx, rand.N(2*time.Second)); {
		c.send(ctx, c.pathOf(n)+[]string{"", "?wait=accepted&timeout=3s", "?wait=final&timeout=3s"}[rand.IntN(3)], "", "")
		var q client.Question
		if status, reply := c.send(ctx, c.pathOf(n), "", ""); status != http.StatusOK || json.Unmarshal(reply, &q) != nil {
			continue
		}
		switch {
		case q.Status == client.Final || q.Status == client.Undetermined:
			c.ended.Add(1)
			return
		case q.Status == client.Accepted && appeals:
			appeals = false
			c.insist(ctx, c.pathOf(n)+"/appeals", fmt.Sprint("appeal-", n), `{"reason":"I doubt it.","salt":"00112233445566778899aabbccddeeff"}`)
		}
	}
}

// insist repeats a write every half second, until some node gives a definite reply or ctx ends.
func (c *crowd) insist(ctx context.Context, path, key, body string) (status int, reply []byte) {
	for {
		status, reply = c.send(ctx, path, key, body)
		if status != 0 && status != http.StatusTooManyRequests && status < 500 || !rests(ctx, 500*time.Millisecond) {
			return status, reply
		}
	}
}

// send asks a node that is drawn at random. A request with a body is a write. The status is 0 if no reply came.
func (c *crowd) send(ctx context.Context, path, key, body string) (status int, reply []byte) {
	urls, method := *c.urls.Load(), http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, _ := http.NewRequestWithContext(ctx, method, urls[rand.IntN(len(urls))]+path, strings.NewReader(body)) // It is well formed.
	request.Header.Set("Authorization", "Bearer "+c.info.Token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	if reply, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, reply
}

// rests sleeps, and reports whether there is time left.
func rests(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
