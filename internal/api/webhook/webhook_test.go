package webhook

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/web"
)

var secret = client.NewWebhookSecret()

// three is a history of the questions q1, q2 and q3.
type three struct{}

func (three) Next(ctx context.Context, _ string, after uint64) (entries []client.Entry, _ uint64, _ error) {
	for seq := after + 1; seq <= 3; seq++ {
		entries = append(entries, client.Entry{Seq: seq, Question: client.Question{ID: fmt.Sprint("q", seq), Status: client.Final}})
	}
	if entries == nil {
		<-ctx.Done()
	}
	return entries, 3, ctx.Err()
}

func run(t *testing.T, file string, cfg Config) (_ *Board, stop func()) {
	b, err := Open(file, cfg, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { b.Run(ctx, three{}) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return b, stop
}

// receive sets a hook whose receiver checks signatures, and answers as it is told.
func receive(t *testing.T, b *Board, name string, answer func(id string, r *http.Request) int) {
	verifier, _ := standard.NewWebhook(secret)
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err == nil && verifier.Verify(body, r.Header) != nil {
			t.Errorf("the signature of %s does not hold", body)
		}
		w.WriteHeader(answer(r.Header.Get("webhook-id"), r))
	}))
	t.Cleanup(receiver.Close)
	if _, err := b.Set("acme", client.Webhook{Name: name, URL: receiver.URL, Secret: secret}); err != nil {
		t.Fatal(err)
	}
}

func until(done func() bool) {
	for !done() {
		time.Sleep(5 * time.Millisecond)
	}
}

func TestARetrySurvivesARestartAndHoldsUpNobodyElse(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, stop := run(t, file, Config{AllowPrivate: true})
	var mended atomic.Bool
	taken := make(chan string, 10)
	receive(t, b, "hung", func(_ string, r *http.Request) int { <-r.Context().Done(); return 500 })
	receive(t, b, "gone", func(string, *http.Request) int { return 410 })
	receive(t, b, "sound", func(string, *http.Request) int { return 204 })
	receive(t, b, "flaky", func(id string, _ *http.Request) int {
		if id == "q2" && !mended.Load() {
			return 500
		}
		taken <- id
		return 200
	})
	until(func() bool {
		return b.Status("acme", "sound").Through == 3 && b.Status("acme", "flaky").Trouble != nil && b.Status("acme", "gone") == nil
	})
	stop()

	mended.Store(true)
	b, _ = run(t, file, Config{AllowPrivate: true})
	until(func() bool { return b.Status("acme", "flaky").Through == 3 })
	if got := <-taken + <-taken + <-taken; got != "q1q2q3" || len(taken) > 0 {
		t.Errorf("the receiver took %s, and %d more", got, len(taken))
	}
	if b.Status("acme", "gone") != nil || b.Status("other", "sound") != nil {
		t.Error("a hook came back, or is shown to another application")
	}
}

func TestAHookCannotReachTheOperatorsNetwork(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{})
	for _, url := range []string{"http://127.0.0.1/", "http://169.254.169.254/", "http://[::1]/", "http://db.internal/", "file:///etc/passwd"} {
		if _, err := b.Set("acme", client.Webhook{Name: "h", URL: url, Secret: secret}); err == nil {
			t.Errorf("%s was taken", url)
		}
	}
	// A public name may still resolve to a private address.
	resolved := &hook{Webhook: client.Webhook{URL: "http://localhost:1/", Secret: secret}}
	if err := b.post(t.Context(), resolved, client.Entry{}); !errors.Is(err, web.ErrPrivate) {
		t.Errorf("posting to localhost: %v", err)
	}
}

func TestAnApplicationHasOnlySoManyHooks(t *testing.T) {
	b, stop := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true})
	stop()
	for i := range maxPerApp + 1 {
		for range 2 {
			_, err := b.Set("acme", client.Webhook{Name: fmt.Sprint(i), URL: "http://127.0.0.1:1/", Secret: secret})
			if (err == nil) != (i < maxPerApp) {
				t.Errorf("hook %d: %v", i, err)
			}
		}
	}
}
