package e2e

import (
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
)

func TestPolicies(t *testing.T) {
	sideBySide(t)
	together(t, start(t), map[string]func(lab){"40,000": func(l lab) {
		policies := make([]client.Policy, 40_000)
		for i := range policies {
			policies[i] = l.policy(fmt.Sprint("policy-", i), "kessa", fmt.Sprintf(`"threshold_hours":%d`, i%40))
		}
		began := time.Now()
		l.check(l.Client.Create(l.ctx, "port_closure", policies...))
		l.Logf("created in %.1f s", time.Since(began).Seconds())
		for i := 0; i < len(policies); i += 999 {
			l.expectState(policies[i].ID, `{"claims_paid":0,"cover_left":150,"paid_so_far":0}`)
		}
		l.expectFinal(l.ask("policy-39999", "latest"), 100, 100)
	}})
}

func TestKill(t *testing.T) {
	sideBySide(t)
	together(t, start(t), map[string]func(lab){"under load": nothingAcknowledgedIsLost})
}

// While claims pour in, two validators are killed and restarted, and then all seven at once.
func nothingAcknowledgedIsLost(l lab) {
	const contracts = 3
	for i := range contracts {
		l.check(l.Client.Create(l.ctx, "port_closure", l.policy(fmt.Sprint("busy-", i), "kessa", `"threshold_hours":24`)))
	}

	var (
		clients sync.WaitGroup
		stop    = make(chan struct{})
		mu      sync.Mutex
		told    = map[string]*client.Question{}
		ended   = make(chan struct{})
		first   = sync.OnceFunc(func() { close(ended) })
	)
	claim := func(i int) {
		q, err := l.Client.Ask(l.ctx, fmt.Sprint("busy-", i%contracts), fmt.Sprint("claim-", i), nil)
		if err == nil {
			// From here on it is only read, so nothing could put it back if it were lost.
			q, err = l.Client.Wait(l.ctx, q.ID, client.UntilFinal)
		}
		first()
		if q == nil {
			l.Errorf("claim %d: %v", i, err)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		told[q.ID] = q
	}
	clients.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stop:
				return
			case <-l.ctx.Done():
				return
			case <-time.After(100 * time.Millisecond):
				clients.Go(func() { claim(i) })
			}
		}
	})
	finish := sync.OnceFunc(func() { close(stop); clients.Wait() })
	defer finish()

	crash := func(nodes []*cluster.Node) {
		time.Sleep(2 * time.Second)
		var killing sync.WaitGroup
		for _, n := range nodes {
			killing.Go(n.Kill)
		}
		killing.Wait()
		time.Sleep(2 * time.Second)
		l.check(l.Cluster.Start())
		l.check(l.Cluster.WaitReady(l.ctx))
	}
	crash(l.Cluster.Nodes[:2])
	<-ended // so that the second crash meets questions at every stage
	crash(l.Cluster.Nodes)
	time.Sleep(2 * time.Second)
	finish()

	for node := range l.Info.Nodes {
		history := l.history(node, len(told))
		positions, paid := map[string]uint64{}, map[string]int64{}
		for _, q := range history {
			if !reflect.DeepEqual(&q, told[q.ID]) {
				l.Fatalf("node %d has %+v, but the client was told %+v", node, q, told[q.ID])
			}
			if q.Status != client.Final {
				l.Fatalf("a crash cost %s its answer: %s", q.ID, q.Reason)
			}
			if positions[q.Contract]++; q.Position != positions[q.Contract] {
				l.Fatalf("node %d ended position %d of %s out of turn", node, q.Position, q.Contract)
			}
			paid[q.Contract] += q.Paid
		}
		// Every claim is about one closure, which each policy pays once, whatever the crashes.
		if want := map[string]int64{"busy-0": 100, "busy-1": 100, "busy-2": 100}; !reflect.DeepEqual(paid, want) {
			l.Errorf("node %d paid %v, want %v", node, paid, want)
		}
	}
	l.Logf("%d claims were acknowledged, and every node has them all", len(told))
}

// history returns the questions that have ended at a node, once there are that many.
func (l lab) history(node, count int) (questions []client.Question) {
	for after := uint64(0); len(questions) < count; {
		page, err := l.Client.HistoryAt(l.ctx, node, after, 100, client.Proofs)
		l.check(err)
		for _, entry := range page.Ended {
			questions = append(questions, entry.Question)
		}
		if after = page.Next; len(page.Ended) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return questions
}
