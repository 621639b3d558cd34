package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A validator is off while a claim is accepted, and comes back with its disk intact, after the log has been pruned.
// The claim's window is still open. An application that follows this validator is to hear that it may appeal.
func TestEventsAreNotSkippedInSilenceAfterASnapshot(t *testing.T) {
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

// A node that was off for longer than keep_log comes back by a snapshot. Its disk is whole, and nobody lies to the client.
func TestEventsOutlastASnapshot(t *testing.T) {
	const away = 3
	n := start(t)
	n.refit(func(s *home.Settings) { s.KeepLog = config.Duration(2 * time.Second) })
	var mu sync.Mutex
	posted := map[int][]client.EventType{}
	for _, v := range []int{1, away} {
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			var delivery client.WebhookEvent
			_ = json.NewDecoder(r.Body).Decode(&delivery)
			mu.Lock()
			defer mu.Unlock()
			posted[v] = append(posted[v], delivery.Type)
		}))
		defer receiver.Close()
		_, err := n.Client.SetWebhookAt(n.ctx, v, client.Webhook{Name: "books", URL: receiver.URL, Secret: client.NewWebhookSecret()})
		n.must(err)
	}

	n.Cluster.Nodes[away].Stop()
	n.ask(1)
	n.agree(1)
	n.prunePast(0, 1, 2)
	n.must(n.Cluster.Nodes[away].Start())
	n.agree(away)

	for name, v := range map[string]int{"control": 1, "after a snapshot": away} {
		var hook, stream []client.EventType
		n.await("the webhook", func() bool {
			mu.Lock()
			defer mu.Unlock()
			hook = slices.Clone(posted[v])
			return slices.Contains(hook, client.EventFinal)
		})
		ctx, cancel := context.WithTimeout(n.ctx, time.Minute)
		for e, err := range n.Client.From(v).Events(ctx, "0") {
			n.must(err)
			if stream = append(stream, e.Type); e.Seq > 0 {
				break
			}
		}
		cancel()
		if got := fmt.Sprint(hook, stream); !slices.Contains(hook, client.EventAccepted) || !slices.Contains(stream, client.EventAccepted) {
			t.Errorf("%s, with no error or trouble shown, the webhook and the stream gave %s", name, got)
		}
	}
}
