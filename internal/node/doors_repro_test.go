package node_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// A node that was off for longer than keep_log comes back by a snapshot. Its disk is whole, and nobody lies to the client.
func TestEventsOutlastASnapshot(t *testing.T) {
	known.Bug(t, "D19")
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
