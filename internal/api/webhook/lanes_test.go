package webhook

import (
	"context"
	"log/slog"
	"math"
	"net/http"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// A receiver answers with no socket, so that a test's time can be simulated.
type receiver func(id string) (status int, takes time.Duration)

func (r receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	status, takes := r(request.Header.Get("webhook-id"))
	select {
	case <-time.After(takes):
		return &http.Response{StatusCode: status, Body: http.NoBody}, nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// deliverFor says how a hook stands after so long.
func deliverFor(t *testing.T, span time.Duration, feed Feed, r receiver) (status *client.WebhookStatus) {
	virtual.Bubble(t, func(t *testing.T) {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		b, err := Open(file, Config{AllowPrivate: true}, math.MaxInt32, ledgerOf(file), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		b.http.Transport = r
		if _, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: "books", URL: "http://127.0.0.1/", Secret: secret}, nil); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(span, func() { status = b.Status("acme", "books"); cancel() })
		b.follow(ctx, b.find("acme", "books"), feed)
	})
	return status
}

// A sparse history has only its first and last results for the hook. Each between is a stretch of another application's.
type sparse struct{ history }

func (s sparse) Next(ctx context.Context, app string, payers []string, notices bool, after Place) ([]client.Event, Place, error) {
	events, _, err := s.history.Next(ctx, app, payers, notices, after)
	if err != nil {
		return nil, after, err
	} else if after.ID != "0" && len(events) > 1 {
		return nil, Place{ID: events[0].ID}, nil
	}
	return events[:1], Place{ID: events[0].ID}, nil
}

func TestOthersEventsTakeNoRoomBehindAFailingOne(t *testing.T) {
	var taken atomic.Bool
	deliverFor(t, time.Minute, sparse{history{2 * maxAhead, 2}}, func(id string) (int, time.Duration) {
		if id == "1" {
			return 500, 0
		}
		taken.Store(true)
		return 200, 0
	})
	if !taken.Load() {
		t.Error("the hook's second event was never posted")
	}
}

func TestAPassingFailureHidesNoLastingOne(t *testing.T) {
	var failed atomic.Bool
	status := deliverFor(t, 5*time.Second, history{2, 2}, func(id string) (int, time.Duration) {
		switch {
		case id == "1":
			return 500, 3 * time.Second
		case !failed.Swap(true):
			return 500, 4 * time.Second
		}
		return 200, 0
	})
	if status.Trouble == nil || status.Trouble.Event != "1" {
		t.Errorf("its trouble is %+v", status.Trouble)
	}
}

func TestAReceiverWithOneWorkerGetsEveryEvent(t *testing.T) {
	const events = 800
	for _, each := range []time.Duration{100 * time.Millisecond, time.Second, 10 * time.Second} {
		var mu sync.Mutex
		var free time.Time // It works through every request, even one that was given up.
		status := deliverFor(t, 2*events*each, history{events, events / 2}, func(string) (int, time.Duration) {
			mu.Lock()
			defer mu.Unlock()
			free = time.Now().Add(max(time.Until(free), 0) + each)
			return 200, time.Until(free)
		})
		if status.Through != strconv.Itoa(events) {
			t.Errorf("at %s an event, it got through %s", each, status.Through)
		}
	}
}

func TestASlowReceiverIsSentManyAtOnceAgainAfterAHang(t *testing.T) {
	const events = 2000
	for _, each := range []time.Duration{4 * time.Second, 14 * time.Second} {
		var requests atomic.Int32
		status := deliverFor(t, events/10*each, history{events, events}, func(string) (int, time.Duration) {
			if requests.Add(1) <= maxPosting {
				return 200, time.Hour
			}
			return 200, each
		})
		if status.Through != strconv.Itoa(events) {
			t.Errorf("at %s an event, it got through %s", each, status.Through)
		}
	}
}

func TestQuickerRepliesPinNoWindow(t *testing.T) {
	for _, every := range []int{3, 20, 1000} {
		w := window{size: 1}
		for i := range 300 {
			took := 14 * time.Second
			if i%every == 0 {
				took = brisk + time.Duration(min(i, 1))*2*time.Second
			}
			w.note(took, true)
		}
		if w.size != maxPosting {
			t.Errorf("with one quicker reply in %d, it has grown to %d", every, w.size)
		}
	}
}
