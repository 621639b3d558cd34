package e2e

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

var payoutPolicies = flag.Int("payout.policies", 12_000, "how many policies TestAPayoutOutlastsItsReceiverAndItsNode pays")

// A till keeps the payments that a payer has verified, by policy.
type till struct {
	sync.Mutex
	seqs map[string]uint64
}

func (p *till) take(t testing.TB, e *client.Event) {
	p.Lock()
	defer p.Unlock()
	q := &e.Question
	if q.Paid != 100 || cmp.Or(p.seqs[q.Contract], e.Seq) != e.Seq {
		t.Errorf("result %d, on %s, is %s and paid %d: %s%s", e.Seq, q.Contract, q.Status, q.Paid, q.Note, q.Reason)
	}
	p.seqs[q.Contract] = e.Seq
}

func (p *till) count() int {
	p.Lock()
	defer p.Unlock()
	return len(p.seqs)
}

// In the middle of a payout, the webhook's receiver drops every request for a while, and then its node is killed.
func TestAPayoutOutlastsItsReceiverAndItsNode(t *testing.T) {
	sideBySide(t)
	const ports = 4
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	l := lab{t, startWith(t, dev.Options{Validators: 4}), ctx}
	policies := make([]client.Policy, *payoutPolicies)
	for i := range policies {
		policies[i] = l.policy(fmt.Sprint("p", i), fmt.Sprint("port-", i%ports), fmt.Sprintf(`"threshold_hours":%d`, i%48))
		policies[i].Watch = &client.Schedule{Every: "5s"}
		policies[i].Cover.From = time.Now().AddDate(0, 0, -30) // The ports have had closures before that.
	}
	l.check(l.Client.Create(ctx, "port_closure", policies...))

	verifier, err := client.NewVerifier(l.Info.Network, l.Info.PublicKey)
	l.check(err)
	hooked, streamed := till{seqs: map[string]uint64{}}, till{seqs: map[string]uint64{}}
	var isDown atomic.Bool
	secret := client.NewWebhookSecret()
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		event, err := verifier.Webhook(r, secret, l.Info.App)
		if err != nil || isDown.Load() {
			panic(http.ErrAbortHandler)
		}
		hooked.take(t, event)
	}))
	defer receiver.Close()
	hook := client.Webhook{Name: "payments", URL: receiver.URL, Secret: secret, Types: []client.EventType{client.EventFinal, client.EventUndetermined}}
	_, err = l.Client.SetWebhookAt(ctx, 0, hook)
	l.check(err)

	var streaming sync.WaitGroup
	defer streaming.Wait()
	defer cancel()
	streaming.Go(func() {
		for event, err := range l.Client.Stream(ctx, 0) {
			if err != nil {
				return
			}
			streamed.take(t, &event)
		}
	})
	broke := time.Now()
	for port := range ports {
		story := closure(fmt.Sprint("port-", port), "", 60)
		story.Began = broke.Add(-61 * time.Hour)
		l.check(l.World.Post(story))
	}
	await := func(how string, paid *till, n int) {
		for paid.count() < n {
			time.Sleep(time.Millisecond)
			if ctx.Err() != nil {
				t.Fatalf("%d of %d payments came by %s", paid.count(), n, how)
			}
		}
		t.Logf("%d payments had come by %s after %v", n, how, time.Since(broke).Round(100*time.Millisecond))
	}
	await("webhook", &hooked, len(policies)/10)
	isDown.Store(true)
	time.Sleep(time.Second)
	isDown.Store(false)
	await("webhook", &hooked, len(policies)/3)
	l.Cluster.Nodes[0].Kill()
	l.check(l.Cluster.Nodes[0].Start())
	await("stream", &streamed, len(policies))
	await("webhook", &hooked, len(policies))
}
