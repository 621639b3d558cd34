package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// requestsIn returns how many a call makes of four like nodes, before it is given up.
func requestsIn(t *testing.T, limit time.Duration, node http.HandlerFunc, call func(context.Context, *client.Client)) int {
	var requests atomic.Int32
	virtual.Bubble(t, func(t *testing.T) {
		counted := func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			node(w, r)
		}
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		call(ctx, newNetwork(t).clientInMemory(3*time.Second, slices.Repeat([]http.HandlerFunc{counted}, 4)...))
	})
	return int(requests.Load())
}

func wait(ctx context.Context, c *client.Client) {
	c.Wait(ctx, strings.Repeat("0", 32), client.UntilFinal)
}

func askMany(n int) func(context.Context, *client.Client) {
	rows := make([]client.Row, n)
	for i := range rows {
		rows[i] = client.Row{Contract: "p", Key: fmt.Sprint(i)}
	}
	return func(ctx context.Context, c *client.Client) { c.AskAll(ctx, rows) }
}

func TestNoNodeIsAskedAgainBeforeItsRetryAfter(t *testing.T) {
	busy := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "20")
		w.WriteHeader(http.StatusTooManyRequests)
	}
	for name, call := range map[string]func(context.Context, *client.Client){
		"a wait": wait, "a batch": askMany(1),
		"a policy": func(ctx context.Context, c *client.Client) { c.Create(ctx, "t", client.Policy{ID: "p"}) },
		"a stream": func(ctx context.Context, c *client.Client) {
			c.Events(ctx, "0")(func(client.Event, error) bool { return false })
		},
	} {
		if got := requestsIn(t, 50*time.Second, busy, call); got != 3*4 {
			t.Errorf("%s made %d requests", name, got)
		}
	}
	busyRow := func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"results":[{"row":1,"problem":{"status":429,"retry_after_s":20}}]}`)
	}
	if got := requestsIn(t, 50*time.Second, busyRow, askMany(1)); got != 3*4 {
		t.Errorf("a row made %d requests", got)
	}
}

func TestAWaitIsHeldAndNotPolled(t *testing.T) {
	holds := func(w http.ResponseWriter, r *http.Request) {
		timeout, _ := time.ParseDuration(r.FormValue("timeout"))
		select {
		case <-time.After(timeout):
		case <-r.Context().Done():
		}
		fmt.Fprintf(w, `{"id":%q,"status":"pending"}`, strings.Repeat("0", 32))
	}
	for limit, want := range map[time.Duration]int{17 * time.Second: 3, 22 * time.Second: 4, 10 * time.Minute: 52} {
		if got := requestsIn(t, limit, holds, wait); got != want {
			t.Errorf("%v took %d requests, and not %d", limit, got, want)
		}
	}
}

func TestBatchesGoSideBySideOnceSomeWereQuick(t *testing.T) {
	var stalled atomic.Int32
	node := func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Questions []client.Row }
		_ = json.NewDecoder(r.Body).Decode(&batch)
		if first, _ := strconv.Atoi(batch.Questions[0].Key); first < 10*client.MaxBatch {
			_ = json.NewEncoder(w).Encode(client.BatchReply{Results: slices.Repeat([]client.RowResult{{Problem: &client.Problem{Status: 404}}}, client.MaxBatch)})
			return
		}
		stalled.Add(1)
		<-r.Context().Done()
	}
	if requestsIn(t, time.Second, node, askMany(20*client.MaxBatch)); stalled.Load() != 8 {
		t.Errorf("%d were under way", stalled.Load())
	}
}

func TestASlowLogIsNotSentEveryQuestionTwice(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n, requests := newNetwork(t), new(atomic.Int32)
		acknowledge := says(n.acknowledged("k"))
		slow := func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			select {
			case <-time.After(4 * time.Second):
			case <-r.Context().Done():
			}
			acknowledge(w, r)
		}
		c := n.clientInMemory(3*time.Second, slow, slow, slow, slow)
		for range 100 {
			if _, err := c.Ask(t.Context(), "kessa", "k", nil); err != nil {
				t.Fatal(err)
			}
		}
		if got := requests.Load(); got > 2*100+16 { // Two nodes must agree on an open status.
			t.Errorf("100 questions took %d requests", got)
		}
	})
}

func TestBusyNodesDoNotSpeakForOneThatHasYetToReply(t *testing.T) {
	for _, takes := range []bool{true, false} {
		virtual.Bubble(t, func(t *testing.T) {
			n := newNetwork(t)
			reply, want := fails(503), 429
			if takes {
				reply, want = says(n.acknowledged("k")), 0
			}
			var asked atomic.Int32
			node := func(w http.ResponseWriter, r *http.Request) {
				switch asked.Add(1) {
				case 1:
					time.Sleep(10 * time.Second)
					if asked.Load() != 3 {
						t.Errorf("%d nodes were asked meanwhile", asked.Load()-1)
					}
				case 2, 3:
					w.WriteHeader(http.StatusTooManyRequests)
					return
				}
				reply(w, r)
			}
			_, err := n.clientInMemory(time.Second, slices.Repeat([]http.HandlerFunc{node}, 7)...).Ask(t.Context(), "kessa", "k", nil)
			if client.StatusCode(err) != want || (err == nil) != takes {
				t.Errorf("the slow node takes it: %v; got %v", takes, err)
			}
			time.Sleep(time.Minute) // for the slow node
		})
	}
}

func TestAnAppealThatMeetsBusyNodesWaitsForNoSilentOne(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		began := time.Now()
		_, err := newNetwork(t).clientInMemory(0, hangs, fails(429), fails(429), fails(429)).Appeal(t.Context(), client.QuestionID("acme", "k"), "a", "")
		if client.StatusCode(err) != 429 || time.Since(began) > 2*time.Second {
			t.Errorf("got %v after %v of the window", err, time.Since(began))
		}
	})
}
