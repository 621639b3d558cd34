package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A counter is a node that takes every ask that is sent alone. It notes how each came.
type counter struct {
	*network
	inBundle func(key string, taken client.Question) client.RowResult

	mu      sync.Mutex
	alone   []string
	bundles []int // their sizes
}

func (n *counter) taken(key string, until int64) client.Question {
	q := n.acknowledged(key)
	q.Receipt.Proof = n.prove(record.Statement{Receipt: new(request(key).Digest()), Until: until})
	return q
}

func (n *counter) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var sent struct {
		Bundle    *client.Bundle
		Questions []client.Row
	}
	_ = json.NewDecoder(r.Body).Decode(&sent)
	n.mu.Lock()
	defer n.mu.Unlock()
	if sent.Bundle == nil {
		var until int64
		fmt.Sscan(r.Header.Get(client.HeaderUntil), &until)
		n.alone = append(n.alone, r.Header.Get("Idempotency-Key"))
		says(n.taken(r.Header.Get("Idempotency-Key"), until))(w, r)
		return
	}
	var reply client.BatchReply
	for _, row := range sent.Questions {
		reply.Results = append(reply.Results, n.inBundle(row.Key, n.taken(row.Key, sent.Bundle.Until)))
	}
	n.bundles = append(n.bundles, len(sent.Questions))
	_ = json.NewEncoder(w).Encode(reply)
}

func newCounter(t *testing.T) (*counter, *client.Client) {
	n := &counter{network: newNetwork(t), inBundle: func(_ string, q client.Question) client.RowResult { return client.RowResult{Question: &q} }}
	return n, n.unobserved(t, n)
}

func (n *network) unobserved(t *testing.T, node http.Handler) *client.Client {
	c, err := client.New(client.Config{
		Nodes: []string{virtual.Server(t, node).URL}, HTTP: virtual.Client(t), Token: token, Network: n.id.String(), PublicKey: n.group.Key.String(),
	})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// askEvery asks k0, k1 and so on, and returns how long each waited.
func askEvery(t *testing.T, c *client.Client, gap time.Duration, n int) []time.Duration {
	var asking sync.WaitGroup
	waits := make([]time.Duration, n)
	for i := range n {
		asking.Go(func() {
			key, began := fmt.Sprint("k", i), time.Now()
			if q, err := c.Ask(t.Context(), "kessa", key, nil); err != nil || q.ID != client.QuestionID("acme", key) {
				t.Errorf("%s: got %v, %v", key, q, err)
			}
			waits[i] = time.Since(began)
		})
		time.Sleep(gap)
	}
	asking.Wait()
	return waits
}

func TestABusyClientsAsksShareASignatureAndALoneOneDoesNotWait(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const trip = time.Millisecond // on the virtual network
		n, c := newCounter(t)
		if waits := askEvery(t, c, 11*time.Millisecond, 3); slices.Max(waits) > trip || len(n.alone) != 3 {
			t.Errorf("lone asks waited %v, and %v came alone", waits, n.alone)
		}
		waits := askEvery(t, c, 3*time.Millisecond, 9)
		if slices.Max(waits) > 10*time.Millisecond+trip || len(n.alone) != 4 || !slices.Equal(n.bundles, []int{4, 4}) {
			t.Errorf("busy ones waited %v; %v came alone, and the bundles had %v", waits, n.alone, n.bundles)
		}
	})
}

func TestAnAskThatABundleFailsIsSentAlone(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n, c := newCounter(t)
		n.inBundle = func(key string, q client.Question) client.RowResult {
			if status := map[string]int{"k1": http.StatusForbidden, "k2": http.StatusTooManyRequests}[key]; status != 0 {
				return client.RowResult{Problem: &client.Problem{Status: status}}
			}
			return client.RowResult{Question: &q}
		}
		askEvery(t, c, time.Millisecond, 5)
		if slices.Sort(n.alone); !slices.Equal(n.alone, []string{"k0", "k1", "k2"}) {
			t.Errorf("%v came alone", n.alone)
		}
	})
}

func TestABundleIsGivenUpWithItsLastCaller(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		var open sync.WaitGroup
		c, began := newNetwork(t).unobserved(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			open.Add(1)
			defer open.Done()
			hangs(w, r)
		})), time.Now()
		var asking sync.WaitGroup
		for i := range 3 {
			asking.Go(func() {
				limit := time.Duration(1+i) * 100 * time.Millisecond
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				defer cancel()
				if _, err := c.Ask(ctx, "kessa", fmt.Sprint(i), nil); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != limit {
					t.Errorf("ask %d ends after %v with %v", i, time.Since(began), err)
				}
			})
		}
		asking.Wait()
		if open.Wait(); time.Since(began) > time.Second {
			t.Errorf("its request stayed open for %v", time.Since(began))
		}
	})
}
