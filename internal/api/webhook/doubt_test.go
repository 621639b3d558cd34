package webhook

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

type recovered struct{ history }

func (recovered) Unbroken(string) error { return PerhapsUndone(0) }

func TestAHookWaitsForItsReplayAfterARecoveryThatItWasNotSpared(t *testing.T) {
	const lossy, whole = false, true
	for _, story := range []struct {
		recoveries     []bool
		doubted, waits bool
	}{
		{doubted: true},
		{recoveries: []bool{whole, whole}},
		{recoveries: []bool{whole}, doubted: true, waits: true},
		{recoveries: []bool{lossy}, waits: true},
		{recoveries: []bool{lossy, whole}, waits: true},
		{recoveries: []bool{whole, lossy}, waits: true},
	} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		receive(t, reopen(t, file), "books", func(string, *http.Request) int { return 200 })
		var err error
		if story.doubted {
			err = DoubtCursors(file)
		}
		for i, isWhole := range story.recoveries {
			ledger, at := ledgerOf(file), time.Unix(int64(i), 1)
			if isWhole {
				err = errors.Join(err, Spare(file, ledger.recovered, at))
			}
			ledger.recovered = at
		}
		b := reopen(t, file)
		_, setAgain := b.Set(t.Context(), "acme", nil, b.hooks[0].Webhook, nil) // That is no replay.
		if err := errors.Join(err, setAgain); err != nil {
			t.Fatal(err)
		}
		b, _ = run(t, file, Config{AllowPrivate: true}, recovered{three})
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
