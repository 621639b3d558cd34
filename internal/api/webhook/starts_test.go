package webhook

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAnOldFileUndoesNoNewStart(t *testing.T) {
	virtual.Test(t, testAnOldFileUndoesNoNewStart)
}

func testAnOldFileUndoesNoNewStart(t *testing.T) {
	for _, how := range []string{"replayed", "made anew"} {
		var posted sync.Map
		web := virtual.Server(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { posted.Store(r.Header.Get("webhook-id"), true) }))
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

func TestAReplayThatFailedIsMadeOrGivenUpOnceTheLedgerAnswers(t *testing.T) {
	virtual.Test(t, testAReplayThatFailedIsMadeOrGivenUpOnceTheLedgerAnswers)
}

func testAReplayThatFailedIsMadeOrGivenUpOnceTheLedgerAnswers(t *testing.T) {
	for _, story := range []struct {
		restarts, arrives bool // before the ledger answers
		want              string
	}{{false, true, "2"}, {true, true, "2"}, {false, false, "7"}, {true, false, "7"}} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		b, ledger := reopen(t, file), ledgerOf(file)
		err := set(t, b, "")
		b.hooks[0].Through, b.moved, ledger.slow = "7", true, true
		b.saveCursors()
		if _, failed := b.Replay(t.Context(), "acme", "books", "2", nil); !errors.Is(failed, ErrUnnoted) {
			t.Fatalf("control: %v", failed)
		}
		ledger.slow = false
		if story.restarts {
			b = reopen(t, file)
		}
		if story.arrives {
			ledger.arrive()
		}
		for _, app := range b.unsettledApps() {
			err = errors.Join(err, b.settle(t.Context(), app))
		}
		settled := b.Status("acme", "books").Through
		ledger.arrive()
		b = reopen(t, file)
		if err := errors.Join(err, set(t, b, "")); err != nil {
			t.Fatal(err)
		}
		if later := b.Status("acme", "books").Through; settled != story.want || later != story.want {
			t.Errorf("%+v: the hook is at %s, and after a restart at %s", story, settled, later)
		}
	}
}

// Another note would change the serial, and so refuse its owner's next change.
func TestAReplayThatSucceededLeavesNothingToSettle(t *testing.T) {
	virtual.Test(t, testAReplayThatSucceededLeavesNothingToSettle)
}

func testAReplayThatSucceededLeavesNothingToSettle(t *testing.T) {
	b := reopen(t, filepath.Join(t.TempDir(), "webhooks.json"))
	first := set(t, b, "")
	if _, err := b.Replay(t.Context(), "acme", "books", "2", nil); errors.Join(first, err) != nil || b.unsettledApps() != nil {
		t.Errorf("%v, %v; unsettled: %v", first, err, b.unsettledApps())
	}
}
