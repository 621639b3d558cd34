package webhook

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/client"
)

func TestAnOldFileUndoesNoNewStart(t *testing.T) {
	for _, how := range []string{"replayed", "made anew"} {
		var posted sync.Map
		web := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { posted.Store(r.Header.Get("webhook-id"), true) }))
		defer web.Close()
		file, ctx := filepath.Join(t.TempDir(), "webhooks.json"), t.Context()
		b, books := reopen(t, file), client.Webhook{Name: "books", URL: web.URL, Secret: client.NewWebhookSecret(), After: "2"}
		_, first := b.Set(ctx, "acme", nil, books, nil)
		backup, _ := os.ReadFile(file)
		var removed, again error
		if how == "replayed" {
			_, again = b.Replay(ctx, "acme", "books", "0", nil)
		} else {
			removed, books.After = b.Remove(ctx, "acme", "books", nil), "0"
			_, again = b.Set(ctx, "acme", nil, books, nil)
		}
		if err := errors.Join(first, removed, again, os.WriteFile(file, backup, 0o600)); err != nil {
			t.Fatal(err)
		}
		b, stop := run(t, file, Config{AllowPrivate: true}, three)
		until(func() bool { return b.Status("acme", "books").Through == "3" })
		stop()
		if _, isPosted := posted.Load("1"); !isPosted {
			t.Errorf("a hook that was %s has skipped the first event", how)
		}
	}
}
