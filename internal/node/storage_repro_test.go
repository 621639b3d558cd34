package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order/mesh"
	"github.com/tallyhall/tallyhall/internal/record"
)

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

// Validator 0 asks the honest donors for a snapshot over and over, 400 times a second each, and
// reads nothing. It serves none itself. It stops before the wiped validator has even started.
func TestALiarCannotLockAWipedNodeOutOfSnapshots(t *testing.T) {
	known.Bug(t, "ST-10")
	for name, asks := range map[string]bool{"control, a liar that does not ask": false, "a liar that asks": true} {
		t.Run(name, func(t *testing.T) {
			n := start(t)
			n.keepLittleLog()
			v := n.Cluster.Nodes
			v[0].Kill()
			v[0].Command = []string{v[0].Command[0], "rigged", v[0].Home.Dir} // which spoils its own snapshots
			n.must(errors.Join(v[0].Start(), v[0].WaitReady(n.ctx)))
			n.ask(3)
			n.agree(2, 3)
			n.must(v[1].Wipe())
			n.prunePast(0, 2, 3)

			var sent atomic.Int64
			dial, want := n.meshDialerOf(0), record.Encode([]any{0, uint64(math.MaxUint64), 0})
			ctx, cancel := context.WithTimeout(n.ctx, 30*time.Second)
			defer cancel()
			var asking sync.WaitGroup
			for _, donor := range []int{2, 3} {
				asking.Go(func() {
					var open []*mesh.Link
					for next := time.Now(); asks && ctx.Err() == nil; time.Sleep(time.Until(next)) {
						next = next.Add(time.Second / 400)
						link, err := dial(ctx, donor, "calls")
						if err != nil {
							continue
						}
						if link.Write([]byte("snapshot"), want) == nil {
							sent.Add(1)
						}
						if open = append(open, link); len(open) > 8 {
							open[0].Close()
							open = open[1:]
						}
					}
				})
			}
			asking.Wait()

			began := time.Now()
			n.must(v[1].Start())
			if !n.caughtUpInside(1, 40*time.Second) {
				t.Fatalf("40 s after the last of %d calls of %d bytes, the wiped validator has no snapshot of three results:\n%s\n%s",
					sent.Load(), len(want), n.lastLoggedLineWith(1, "donor=2"), n.lastLoggedLineWith(1, "donor=3"))
			}
			t.Log("it caught up in", time.Since(began).Round(time.Second))
		})
	}
}

// A validator is off while a claim is accepted, and comes back with its disk intact, after the log has been pruned.
// The claim's window is still open. An application that follows this validator is to hear that it may appeal.
func TestEventsAreNotSkippedInSilenceAfterASnapshot(t *testing.T) {
	known.Bug(t, "D19")
	n := startWithWindow(t, time.Hour)
	n.keepLittleLog()
	v := n.Cluster.Nodes
	v[1].Kill()
	n.ask(1)
	_, err := n.Client.GetAt(n.ctx, 0, n.asked[0], client.UntilAccepted, time.Minute)
	n.must(err)
	n.prunePast(0, 2, 3)
	n.must(errors.Join(v[1].Start(), v[1].WaitReady(n.ctx)))
	n.ask(1)
	_, err = n.Client.GetAt(n.ctx, 1, n.asked[1], client.UntilAccepted, time.Minute)
	n.must(err)

	accepted := func(at int) (status int, keys []string) {
		request, _ := http.NewRequestWithContext(n.ctx, http.MethodGet, v[at].URL+"/v1/events/page?after=0&types=question.accepted", nil)
		request.Header.Set("Authorization", "Bearer "+n.Info.Token)
		reply, err := http.DefaultClient.Do(request)
		n.must(err)
		defer reply.Body.Close()
		var page struct{ Events []client.Event }
		n.must(json.NewDecoder(reply.Body).Decode(&page))
		for _, e := range page.Events {
			keys = append(keys, e.Question.Key)
		}
		return reply.StatusCode, keys
	}
	time.Sleep(2 * time.Second)
	_, want := accepted(0)
	if status, got := accepted(1); status == http.StatusOK && !slices.Equal(got, want) {
		t.Errorf("validator 1 answers 200 with the acceptances of %v, and validator 0 with those of %v; both windows are open", got, want)
	}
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
