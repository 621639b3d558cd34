package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A checkedLoad files claims through the SDK, at every machine whether or not it
// is running, and shows the lab's checker each request and reply.
type checkedLoad struct {
	founders
	client  *client.Client
	setup   check.Setup
	checker *check.Checker
	began   time.Time

	stop   func() // returns once every claim has ended
	claims atomic.Int64

	mu    sync.Mutex
	final []*client.Record // in the order that clients learned of them
	waits []time.Duration
}

type claimKey struct{}

const busyPolicies = 3

func (f founders) startLoad() *checkedLoad {
	policies := map[string]check.Policy{}
	l := &checkedLoad{founders: f, began: time.Now(), setup: check.Setup{MaxRounds: f.Cluster.Genesis.Hall.MaxRounds()}}
	l.setup.Policies = func(id string) (check.Policy, bool) { return policies[id], policies[id].Params != nil }
	for i := range busyPolicies {
		policy := f.policy(fmt.Sprint("busy-", i), "kessa", `"threshold_hours":24`)
		f.check(f.Client.Create(f.ctx, "port_closure", policy))
		policies[policy.ID] = check.Policy{Template: "port_closure", Params: policy.Params, From: policy.Cover.From}
	}
	config := f.config
	config.Nodes, config.Observe, l.checker = nil, l.observe, check.New(l.setup)
	for _, place := range f.places {
		config.Nodes = append(config.Nodes, "http://"+place.API)
	}
	var err error
	l.client, err = client.New(config)
	f.check(err)

	var abandon func()
	l.ctx, abandon = context.WithCancel(f.ctx)
	var clients sync.WaitGroup
	asking, enough := context.WithCancel(f.ctx)
	l.stop = func() {
		if enough(); f.Failed() {
			abandon()
		}
		clients.Wait()
	}
	clients.Go(func() {
		for ; asking.Err() == nil; time.Sleep(150 * time.Millisecond) {
			clients.Go(func() { l.claim(int(l.claims.Add(1))) })
		}
	})
	return l
}

// claim follows one to its end, and returns its acknowledgement.
func (l *checkedLoad) claim(i int) *client.Question {
	key, contract := fmt.Sprint("claim-", i), fmt.Sprint("busy-", i%busyPolicies)
	id := record.QuestionFor(l.config.App, key).String()
	ctx := context.WithValue(l.ctx, claimKey{}, check.Event{Question: id, Contract: contract})
	began := time.Now()
	acknowledged, err := l.client.Ask(ctx, contract, key, nil)
	if err == nil && i%20 == 0 {
		if _, err = l.client.Wait(ctx, id, client.UntilAccepted); err == nil {
			l.client.Appeal(ctx, id, "appeal-"+key, "look again") // It may come too late.
		}
	}
	if err == nil {
		_, err = l.client.Wait(ctx, id, client.UntilFinal)
	}
	var r *client.Record
	wait := time.Since(began)
	if err == nil {
		r, err = l.client.Record(l.ctx, id)
	}
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.final, l.waits = append(l.final, r), append(l.waits, wait)
	} else if l.ctx.Err() == nil {
		l.Errorf("%s: %v", key, err)
	}
	return acknowledged
}

func (l *checkedLoad) observe(ctx context.Context, x client.Exchange) {
	e, ok := ctx.Value(claimKey{}).(check.Event)
	if !ok {
		return
	}
	e.Op = map[string]check.Op{"ask": check.Submit, "get": check.Read, "appeal": check.Appeal}[x.Op]
	e.Key, e.Node, e.Sent, e.Got = x.Key, x.Node, x.Sent.Sub(l.began), x.Received.Sub(l.began)
	e.Code, e.Rejected = x.Status, x.Status/100 == 2 && errors.Is(x.Err, client.ErrBadProof)
	if x.Err != nil && !e.Rejected && x.Status/100 == 2 {
		e.Code = 0 // The reply broke off.
	}
	if q := x.Question; q != nil {
		e.Status, e.Position, e.Answer, e.Reason = string(q.Status), q.Position, q.Answer, q.Reason
		e.Award, e.Paid, e.Rounds = q.Award, q.Paid, q.Rounds
	}
	if e.Op == check.Appeal && x.Question != nil && x.Question.Receipt != nil {
		e.Request = x.Question.Receipt.Request
	}
	l.checker.Observe(e)
}

// awaitClaim returns a claim that is asked from now on, and ends final as wanted.
func (l *checkedLoad) awaitClaim(wanted func(*client.Record) bool) (id string) {
	l.Helper()
	for since := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		l.mu.Lock()
		final := l.final
		l.mu.Unlock()
		for _, r := range final {
			if r.Asked.Time.After(since) && wanted(r) {
				return r.ID
			}
		}
		l.check(l.ctx.Err())
	}
}

// audit ends the load, and holds all that clients saw and every node's history to the promises.
func (l *checkedLoad) audit() {
	l.Helper()
	l.stop()
	l.check(l.ctx.Err())
	var nodes []int
	for _, n := range l.Cluster.Nodes {
		nodes = append(nodes, n.Index)
	}
	newest := &check.Fetcher{Nodes: l.client.From(nodes[len(nodes)-1])} // which has the old records from its peers
	witness := check.Witness{Record: newest.Fetch, Now: func() time.Duration { return time.Since(l.began) }}
	l.check(l.checker.Audit(l.ctx, l.client, nodes, client.Proofs, witness))
	findings := l.checker.Findings()
	if got, asked := len(findings.Outcomes), int(l.claims.Load()); got != asked || len(findings.Ledgers) != len(l.Cluster.Nodes) {
		l.Errorf("the checker knows of %d claims out of %d, and of %d nodes", got, asked, len(findings.Ledgers))
	}
	verdict := check.Conclude(l.setup, findings)
	if verdict.Print(l.Output()); verdict.Total() > 0 {
		l.Fail()
	}
	slices.Sort(l.waits)
	l.Logf("%d claims became final in %.0f s; the median took %.1f s, and the slowest %.1f s",
		len(l.waits), time.Since(l.began).Seconds(), l.waits[len(l.waits)/2].Seconds(), l.waits[len(l.waits)-1].Seconds())
}
