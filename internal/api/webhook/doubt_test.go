package webhook

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

type recovered struct{ history }

func (recovered) Unbroken(string) error { return PerhapsUndone(0) }

func TestAHookWaitsForItsReplayAfterARecoveryThatItWasNotSpared(t *testing.T) {
	virtual.Test(t, testAHookWaitsForItsReplayAfterARecoveryThatItWasNotSpared)
}

func testAHookWaitsForItsReplayAfterARecoveryThatItWasNotSpared(t *testing.T) {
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

func TestAReplayThatFailedTakesAHookPastOnlyTheRecoveriesBeforeIt(t *testing.T) {
	virtual.Test(t, testAReplayThatFailedTakesAHookPastOnlyTheRecoveriesBeforeIt)
}

func testAReplayThatFailedTakesAHookPastOnlyTheRecoveriesBeforeIt(t *testing.T) {
	first, second := time.Unix(1, 0), time.Unix(2, 0)
	for _, story := range []struct {
		arrives, recoversAgain, spared bool
		through                        string
		waits                          bool
	}{
		{through: "7", waits: true},
		{arrives: true, through: "2"},
		{arrives: true, recoversAgain: true, through: "2", waits: true},
		{arrives: true, recoversAgain: true, spared: true, through: "2"},
	} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		b, ledger := reopen(t, file), ledgerOf(file)
		err := set(t, b, "")
		b.hooks[0].Through, ledger.recovered, ledger.slow = "7", first, true
		if _, failed := b.Replay(t.Context(), "acme", "books", "2", nil); !errors.Is(failed, ErrUnnoted) {
			t.Fatalf("control: %v", failed)
		}
		if ledger.slow = false; story.arrives {
			ledger.arrive()
		}
		if story.recoversAgain {
			ledger.recovered = second
		}
		if story.spared {
			err = errors.Join(err, Spare(file, first, second))
		}
		b = reopen(t, file)
		if err := errors.Join(err, b.settle(t.Context(), "acme")); err != nil {
			t.Fatal(err)
		}
		if h := b.hooks[0]; h.Through != story.through || (b.trustCursor(h, recovered{three}) != nil) != story.waits || h.unsettled() {
			t.Errorf("%+v: the hook is %+v", story, h)
		}
	}
}
