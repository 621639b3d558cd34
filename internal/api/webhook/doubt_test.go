package webhook

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
)

type recovered struct{ history }

func (recovered) Unbroken(string) error { return PerhapsUndone(0) }

func TestADoubtedHookWaitsForItsReplayOnlyAfterARecovery(t *testing.T) {
	for _, story := range []struct {
		feed           Feed
		doubted, waits bool
	}{{three, true, false}, {recovered{three}, false, false}, {recovered{three}, true, true}} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		receive(t, reopen(t, file), "books", func(string, *http.Request) int { return 200 })
		if story.doubted {
			doubted := DoubtCursors(file)
			b := reopen(t, file)
			_, setAgain := b.Set(t.Context(), "acme", nil, b.hooks[0].Webhook, nil) // That is no replay.
			if err := errors.Join(doubted, setAgain); err != nil {
				t.Fatal(err)
			}
		}
		b, _ := run(t, file, Config{AllowPrivate: true}, story.feed)
		waits := func() bool {
			trouble := b.Status("acme", "books").Trouble
			return trouble != nil && strings.Contains(trouble.Last, "replay it from 0")
		}
		done := func() bool { return b.Status("acme", "books").Through == "3" }
		until(func() bool { return waits() || done() })
		if waits() != story.waits {
			t.Errorf("%+v: the hook is %+v", story, b.Status("acme", "books"))
		}
		if _, err := b.Replay(t.Context(), "acme", "books", "0", nil); err != nil {
			t.Fatal(err)
		}
		until(done)
	}
}
