package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node/home"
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
