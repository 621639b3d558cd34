package node_test

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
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

// An SDK's stream begins each turn at its last result, so a node must not have to read all that lie between two.
func TestAQuietOwnersResultsAreFoundWithoutReadingTheOthers(t *testing.T) {
	n := start(t)
	public, key, _ := ed25519.GenerateKey(nil)
	n.must(n.Client.Enrol(n.ctx, client.Application{Name: "quiet", Key: public, Allowance: 10}))
	busyToken := n.Info.Token
	n.Info.Token = record.Token("quiet", key)
	quiet := n.through(n.Cluster.Nodes[0])
	busy, err := n.Client.Contract(n.ctx, dev.Contract)
	n.must(err)
	n.must(quiet.Create(n.ctx, "port_closure", client.Policy{ID: "mine", Params: busy.Params, Cover: client.Cover{From: world.Dawn}}))
	var want []string
	for _, key := range []string{"first", "second"} {
		n.ask(390) // over a page
		n.agree(0)
		q, err := quiet.Ask(n.ctx, "mine", key, json.RawMessage("{}"))
		n.must(err)
		_, err = quiet.GetAt(n.ctx, 0, q.ID, client.UntilFinal, time.Minute)
		n.must(err)
		want = append(want, q.ID)
	}
	read := func(owner string) (ids, places []string) {
		for page := (api.EventList{More: true}); page.More; places = append(places, page.Next) {
			target := "/v1/events/page?types=question.final&owner=" + owner + "&after=" + page.Next
			page = api.EventList{}
			if status := n.fetchWithAppToken(0, target, &page); status != http.StatusOK {
				t.Fatalf("%s: %d", target, status)
			}
			for _, e := range page.Events {
				ids = append(ids, e.Question.ID)
			}
		}
		return ids, places
	}
	if got, places := read("quiet"); !slices.Equal(got, want) || !slices.Equal(places, []string{"782"}) {
		t.Errorf("its results are %v, and the pages that ended at %v had %v", want, places, got)
	}
	n.Info.Token = busyToken
	if got, _ := read(n.Info.App); len(got) != len(n.asked) {
		t.Errorf("the busy owner got %d of its %d results", len(got), len(n.asked))
	}
	if _, places := read("quiet"); slices.Contains(places, "390") || slices.Contains(places, "391") {
		t.Errorf("the pages show another application where a private result is: %v", places)
	}
}

// An SDK's events gives each node only a turn, so none may have to read all that lie between two of the reader's.
// They must be the very events that a scan finds: on its own contract, and of what it asked on another's.
func TestAQuietApplicationsEventsAreFoundWithoutReadingTheOthers(t *testing.T) {
	n := start(t)
	public, key, _ := ed25519.GenerateKey(nil)
	n.must(n.Client.Enrol(n.ctx, client.Application{Name: "quiet", Key: public, Allowance: 10}))
	n.Info.Token = record.Token("quiet", key)
	quiet := n.through(n.Cluster.Nodes[0])
	busy, err := n.Client.Contract(n.ctx, dev.Contract)
	n.must(err)
	cover := client.Cover{From: world.Dawn}
	n.must(quiet.Create(n.ctx, "port_closure", client.Policy{ID: "mine", Params: busy.Params, Cover: cover, Askers: []string{n.Info.App}}))
	n.must(n.Client.Create(n.ctx, "port_closure", client.Policy{ID: "theirs", Params: busy.Params, Cover: cover, Askers: []string{"quiet"}}))
	for contract, asker := range map[string]*client.Client{"mine": n.Client, "theirs": quiet} {
		n.ask(300) // With their notices, over four pages.
		n.agree(0)
		q, err := asker.Ask(n.ctx, contract, contract, json.RawMessage("{}"))
		n.must(err)
		n.ask(100) // Their notices come between its notice and its result.
		_, err = quiet.GetAt(n.ctx, 0, q.ID, client.UntilFinal, time.Minute)
		n.must(err)
	}
	n.agree(0)
	read := func(filter string) (ids []string, empty int) {
		for page := (api.EventList{More: true}); page.More; {
			target := "/v1/events/page?" + filter + "&after=" + page.Next
			page = api.EventList{}
			if status := n.fetchWithAppToken(0, target, &page); status != http.StatusOK {
				t.Fatalf("%s: %d", target, status)
			}
			for _, e := range page.Events {
				ids = append(ids, e.ID)
			}
			if len(page.Events) == 0 {
				empty++
			}
		}
		return ids, empty
	}
	want, scanned := read("owner=*")
	got, empty := read("")
	t.Logf("empty pages: %d, and %d in a scan", empty, scanned)
	if len(want) != 4 || !slices.Equal(got, want) || empty >= scanned || empty > 2 {
		t.Errorf("it got %v beside %d empty pages, and a scan finds %v beside %d", got, empty, want, scanned)
	}
	var streamed []string
	for event, err := range quiet.Events(n.ctx, "0") {
		n.must(err)
		streamed = append(streamed, event.ID)
		if event.ID == want[len(want)-1] {
			break
		}
	}
	results, empty := read("types=question.final,question.undetermined")
	if !slices.Equal(streamed, want) || len(results) != 2 || empty > 0 {
		t.Errorf("a stream has %v, and the results alone are %v beside %d empty pages", streamed, results, empty)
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

// Three disks are lost, and the fourth has let its old events go. So the others ask for them in vain.
func TestEventsThatNoDiskHasHoldNoResultBack(t *testing.T) {
	known.Long(t)
	n := start(t)
	n.forgetEventsAt(3)
	for _, lost := range n.Cluster.Nodes[:3] {
		n.must(errors.Join(lost.Wipe(), os.Remove(lost.Home.MarkFile())))
	}
	n.recoverWhole()
	n.startAll()
	n.agree(0)

	var page []client.Event
	n.await("a page", func() bool { page = n.eventsAt(0); return len(page) > 0 })
	posted := make(chan client.Event, 1)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var delivery client.WebhookEvent
		if json.NewDecoder(r.Body).Decode(&delivery) == nil && len(posted) == 0 {
			posted <- delivery.Data
		}
	}))
	defer receiver.Close()
	n.await("a webhook", func() bool {
		_, err := n.Client.SetWebhookAt(n.ctx, 0, client.Webhook{Name: "books", URL: receiver.URL, Secret: client.NewWebhookSecret()})
		return err == nil
	})
	n.await("a delivery", func() bool { return len(posted) > 0 })
	for _, e := range append(page, <-posted) {
		if e.Seq != 1 || e.MissedAfter != "0" {
			t.Errorf("event %s came first, and says that those after %q were missed", e.ID, e.MissedAfter)
		}
	}

	// No id of a later block is as it would have been without the recovery.
	n.await("a refusal", func() bool {
		status, _ := n.eventsAfter(0, "1-999999999-0")
		return status == http.StatusUnprocessableEntity
	})
}

// Validator 0 loses its disk. Two donors lack the old events, and the one that has them is off while it is restored.
func TestEventsThatWereDoneWithoutComeLater(t *testing.T) {
	known.Long(t)
	n := start(t)
	v := n.Cluster.Nodes
	n.forgetEventsAt(1, 2)
	var want []client.Event
	n.await("the events", func() bool {
		want = n.eventsAt(3)
		return len(want) > 0 && want[len(want)-1].Seq == 1 && want[0].MissedAfter == ""
	})
	n.must(v[0].Wipe())
	v[3].Kill()
	snapshots := n.said(0, "installing a snapshot")
	n.must(v[0].Start())
	n.await("a snapshot", func() bool { return n.said(0, "installing a snapshot") > snapshots })
	n.must(v[3].Start())
	n.await("the events that it lacked", func() bool { return reflect.DeepEqual(n.eventsAt(0), want) })
}

// forgetEventsAt has a question end, and waits until these validators have only its result, and no log from that time.
func (n *network) forgetEventsAt(forgetful ...int) {
	for v := range n.Cluster.Nodes {
		n.restartResettled(v, func(s *home.Settings) {
			s.KeepLog = config.Duration(5 * time.Second)
			if slices.Contains(forgetful, v) {
				s.KeepRecords = config.Duration(time.Second)
			}
		})
	}
	n.ask(1)
	n.agree(0, 1, 2, 3)
	for _, v := range forgetful {
		n.await("the events to expire", func() bool {
			events := n.eventsAt(v)
			return len(events) == 1 && events[0].Seq == 1
		})
	}
	n.prunePast(forgetful...)
}

// eventsAt returns a validator's first page, or nothing if it cannot give one just now.
func (n *network) eventsAt(v int) []client.Event {
	_, events := n.eventsAfter(v, "0")
	return events
}

func (n *network) eventsAfter(v int, id string) (status int, _ []client.Event) {
	request, _ := http.NewRequestWithContext(n.ctx, http.MethodGet, n.Cluster.Nodes[v].URL+"/v1/events/page?after="+id, nil)
	request.Header.Set("Authorization", "Bearer "+n.Info.Token)
	var page struct{ Events []client.Event }
	if reply, err := http.DefaultClient.Do(request); err == nil {
		defer reply.Body.Close()
		_ = json.NewDecoder(reply.Body).Decode(&page) // A refusal has no events.
		status = reply.StatusCode
	}
	return status, page.Events
}
