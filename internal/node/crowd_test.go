package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

const (
	crowdRate      = 15   // claims a second
	crowdMost      = 4000 // clients at once
	crowdIncidents = 50   // of each kind
)

// Half of the claims go to the first policy. The last is also asked about news that keeps changing, so that appeals are won.
var crowdPolicies = []string{"busy", "calm-1", "calm-2", byTheIncident, "shifting"}

// byTheIncident pays once for each closure. The other policies pay every claim, so the order of settling shows when their cover runs out.
const byTheIncident = "calm-3"

// A crowd is clients that speak plain HTTP, and ignore Retry-After. The SDK would back off.
// It fails its test if one reply about a question contradicts an earlier one.
type crowd struct {
	testing.TB
	info dev.Info
	http *http.Client
	urls atomic.Pointer[[]string]

	made, ended atomic.Int64 // claims

	mu       sync.Mutex
	furthest map[string]client.Question // by id, the first sight of the latest status
	appealed []string                   // the questions on which an appeal was acknowledged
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
		clients.TryGo(func() error { c.read(following, c.idOf(rand.IntN(n+10)), ""); return nil })
	}
	_ = clients.Wait() // No client returns an error.
}

func (c *crowd) idOf(n int) string { return client.QuestionID(c.info.App, fmt.Sprint("claim-", n)) }

// anyClaim draws a policy and an incident. The incident's name says what is true of it.
func anyClaim() (policy, incident string) {
	policy, kind := crowdPolicies[0], []string{"long-", "short-"}[rand.IntN(2)]
	if rand.IntN(2) == 0 {
		policy = crowdPolicies[1+rand.IntN(len(crowdPolicies)-1)]
	}
	if policy == "shifting" && rand.Float64() < 0.3 {
		return policy, "shifting"
	} else if policy == "calm-1" && rand.Float64() < 0.1 {
		kind = "unclear-"
	}
	return policy, fmt.Sprint(kind, rand.IntN(crowdIncidents))
}

// claim asks a question, and follows it from node to node until it ends. One claim in twelve is appealed, and one in ten is sent twice at once.
func (c *crowd) claim(ctx context.Context, n int) {
	c.made.Add(1)
	policy, incident := anyClaim()
	id, path, key := c.idOf(n), "/v1/contracts/"+policy+"/questions", fmt.Sprint("claim-", n)
	body := fmt.Sprintf(`{"args":{"incident":%q},"statement":"Ship %d was held up.","salt":"%032x"}`, incident, n, rand.Uint64())
	ask := func() {
		if status, reply := c.insist(ctx, path, key, body); status == http.StatusAccepted {
			c.see(client.Question{}, reply)
		} else if ctx.Err() == nil {
			c.Errorf("%s got %d %s", key, status, reply)
		}
	}
	var again sync.WaitGroup
	if n%10 == 0 {
		again.Go(ask)
	}
	ask()
	again.Wait()
	if !c.follow(ctx, id, n%12 == 0 || incident == "shifting") {
		return
	}
	if n%10 == 1 {
		if status, reply := c.insist(ctx, path, key, `{"args":{"incident":"another"}}`); status != http.StatusConflict && status != http.StatusUnprocessableEntity && ctx.Err() == nil {
			c.Errorf("another claim under the key %s got %d %s", key, status, reply)
		}
	}
	c.ended.Add(1)
}

// follow reports whether the question ended before ctx did.
func (c *crowd) follow(ctx context.Context, id string, appeals bool) bool {
	for rests(ctx, rand.N(2*time.Second)) {
		c.read(ctx, id, []string{"", "?wait=accepted&timeout=3s", "?wait=final&timeout=3s"}[rand.IntN(3)])
		switch status := c.read(ctx, id, ""); { // The second read follows at once, to catch a node that lags.
		case stages[status] == stages[client.Final]:
			return true
		case status == client.Accepted && appeals:
			appeals = false
			c.appeal(ctx, id)
		}
	}
	return false
}

func (c *crowd) appeal(ctx context.Context, id string) {
	status, reply := c.insist(ctx, "/v1/questions/"+id+"/appeals", "appeal-"+id, `{"reason":"I doubt it.","salt":"00112233445566778899aabbccddeeff"}`)
	c.mu.Lock()
	defer c.mu.Unlock()
	if status == http.StatusAccepted {
		c.appealed = append(c.appealed, id)
	} else if status != http.StatusConflict && ctx.Err() == nil { // The window may have closed.
		c.Errorf("an appeal on %s got %d %s", id, status, reply)
	}
}

var stages = map[client.Status]int{client.Pending: 1, client.Accepted: 2, client.Final: 3, client.Undetermined: 3}

// read returns a question's status at some node, or "" if that node gave none.
func (c *crowd) read(ctx context.Context, id, query string) client.Status {
	c.mu.Lock()
	before := c.furthest[id]
	c.mu.Unlock()
	status, reply := c.send(ctx, "/v1/questions/"+id+query, "", "")
	if status == http.StatusOK {
		return c.see(before, reply)
	} else if isDefinite(status) && (status != http.StatusNotFound || before.ID != "") {
		c.Errorf("a read of %s, which was %q, got %d %s", id, before.Status, status, reply)
	}
	return ""
}

// see holds a reply against what was known before its request was sent, and against the result if there is one.
func (c *crowd) see(before client.Question, reply []byte) client.Status {
	var q client.Question
	if err := json.Unmarshal(reply, &q); err != nil || stages[q.Status] < max(stages[before.Status], 1) || before.Position > 0 && q.Position != before.Position {
		c.Errorf("%s was %q at position %d, and then %s", before.ID, before.Status, before.Position, reply)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if first := c.furthest[q.ID]; stages[q.Status] > stages[first.Status] {
		c.furthest[q.ID] = q
	} else if stages[q.Status] == stages[client.Final] && gist(q) != gist(first) {
		c.Errorf("%s ended as %s, and as %s", q.ID, gist(first), gist(q))
	}
	return q.Status
}

// gist is the part of a result that every reply has.
func gist(q client.Question) string {
	return fmt.Sprintf("%s at position %d with %s, worth %d, paid %d, record %s", q.Status, q.Position, q.Answer, q.Award, q.Paid, q.RecordDigest)
}

func isDefinite(status int) bool {
	return status != 0 && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable
}

// insist repeats a write every half second, until some node gives a definite reply or ctx ends.
func (c *crowd) insist(ctx context.Context, path, key, body string) (status int, reply []byte) {
	for {
		status, reply = c.send(ctx, path, key, body)
		if isDefinite(status) || !rests(ctx, 500*time.Millisecond) {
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
