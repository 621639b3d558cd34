package webhook

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/web"
)

var secret = client.NewWebhookSecret()

// A history has so many results, dealt in turn to so many contracts.
type history struct{ results, contracts int }

func (h history) Next(ctx context.Context, _ string, _ []string, _ bool, after Place) (events []client.Event, through Place, _ error) {
	last, _ := strconv.Atoi(after.ID)
	for seq := last + 1; seq <= min(h.results, last+128); seq++ {
		event := client.ResultEvent(uint64(seq), client.Question{Contract: fmt.Sprint(seq % h.contracts), Status: client.Final})
		events, through = append(events, event), Place{ID: event.ID}
	}
	if events == nil {
		<-ctx.Done()
	}
	return events, through, ctx.Err()
}

func (history) Live(context.Context, string, ed25519.PublicKey) (bool, error) { return true, nil }

func (history) Unbroken(string) error { return nil }

var three = history{results: 3, contracts: 1}

// A memory is a [Ledger] for one application.
type memory struct {
	sync.Mutex
	note Note
	away atomic.Bool

	halt    chan struct{} // if it is not nil, Sync waits for it
	slow    bool          // a write fails, and stays on its way
	late    []Note        // on their way
	overrun bool          // they arrive just ahead of the next write

	recovered time.Time
}

func (m *memory) LastRecovery() time.Time { return m.recovered }

var ledgers sync.Map

func ledgerOf(file string) *memory {
	m, _ := ledgers.LoadOrStore(file, new(memory))
	return m.(*memory)
}

func (m *memory) Sync(ctx context.Context) error {
	if m.halt != nil {
		select {
		case <-m.halt:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if m.away.Load() {
		return io.EOF
	}
	return nil
}

func (m *memory) Read(string) Note {
	m.Lock()
	defer m.Unlock()
	return m.note
}

func (m *memory) Write(ctx context.Context, _ string, note Note) error {
	m.Lock()
	defer m.Unlock()
	if err := m.Sync(ctx); err != nil {
		return err
	}
	if m.slow {
		m.late = append(m.late, note)
		return context.DeadlineExceeded
	} else if m.overrun {
		m.arrive()
	}
	return m.take(note)
}

func (m *memory) take(note Note) error {
	if note.Serial != m.note.Serial+1 {
		return errors.New("it does not follow the last")
	}
	m.note = note
	return nil
}

func (m *memory) arrive() {
	for _, note := range m.late {
		_ = m.take(note) // Nobody waits for it.
	}
	m.late = nil
}

func run(t testing.TB, file string, cfg Config, feed Feed) (_ *Board, stop func()) {
	if cfg.AllowPrivate { // The guard against private addresses is tested on the real network.
		cfg.Dial = virtual.Dialer(t)
	}
	b, err := Open(file, cfg, math.MaxInt32, ledgerOf(file), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { b.Run(ctx, feed) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return b, stop
}

// receive sets a hook whose receiver checks signatures, and answers as it is told.
func receive(t testing.TB, b *Board, name string, answer func(id string, r *http.Request) int) {
	verifier, _ := standard.NewWebhook(secret)
	receiver := virtual.Server(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err == nil && verifier.Verify(body, r.Header) != nil {
			t.Errorf("the signature of %s does not hold", body)
		}
		w.WriteHeader(answer(r.Header.Get("webhook-id"), r))
	}))
	if _, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: name, URL: receiver.URL, Secret: secret}, nil); err != nil {
		t.Fatal(err)
	}
}

func until(done func() bool) {
	for !done() {
		time.Sleep(5 * time.Millisecond)
	}
}

func TestARetrySurvivesARestartAndHoldsUpNobodyElse(t *testing.T) {
	virtual.Test(t, testARetrySurvivesARestartAndHoldsUpNobodyElse)
}

func testARetrySurvivesARestartAndHoldsUpNobodyElse(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, stop := run(t, file, Config{AllowPrivate: true}, three)
	var mended atomic.Bool
	taken := make(chan string, 10)
	receive(t, b, "hung", func(_ string, r *http.Request) int { <-r.Context().Done(); return 500 })
	receive(t, b, "gone", func(string, *http.Request) int { return 410 })
	receive(t, b, "sound", func(string, *http.Request) int { return 204 })
	receive(t, b, "flaky", func(id string, _ *http.Request) int {
		if id == "2" && !mended.Load() {
			return 500
		}
		taken <- id
		return 200
	})
	until(func() bool {
		return b.Status("acme", "sound").Through == "3" && b.Status("acme", "flaky").Trouble != nil && b.Status("acme", "gone") == nil
	})
	stop()

	mended.Store(true)
	b, _ = run(t, file, Config{AllowPrivate: true}, three)
	until(func() bool { return b.Status("acme", "flaky").Through == "3" })
	if got := <-taken + <-taken + <-taken; got != "123" || len(taken) > 0 {
		t.Errorf("the receiver took %s, and %d more", got, len(taken))
	}
	if b.Status("acme", "gone") != nil || b.Status("other", "sound") != nil {
		t.Error("a hook came back, or is shown to another application")
	}
}

func TestAnOldFileIsHeldAgainstTheLedger(t *testing.T) {
	virtual.Test(t, testAnOldFileIsHeldAgainstTheLedger)
}

func testAnOldFileIsHeldAgainstTheLedger(t *testing.T) {
	file, cfg := filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}
	ledger := ledgerOf(file)
	var posts atomic.Int64
	count := func(string, *http.Request) int { posts.Add(1); return 200 }
	b, stop := run(t, file, cfg, history{})
	receive(t, b, "moved", count)
	receive(t, b, "removed", count)
	early := ledger.Read("acme")
	receive(t, b, "kept", func(string, *http.Request) int { return 200 })
	old, _ := os.ReadFile(file)
	receive(t, b, "moved", count)
	ledger.away.Store(true)
	if err := b.Remove(t.Context(), "acme", "removed", nil); !errors.Is(err, ErrUnnoted) || b.Status("acme", "removed") == nil {
		t.Fatalf("a removal that the ledger did not hear gets %v", err)
	}
	ledger.away.Store(false)
	err := b.Remove(t.Context(), "acme", "removed", nil)
	stop()
	if err := errors.Join(err, os.WriteFile(file, old, 0o600)); err != nil {
		t.Fatal(err)
	}

	ledger.away.Store(true)
	b, stop = run(t, file, cfg, three)
	until(func() bool { return b.Status("acme", "removed").Trouble != nil })
	ledger.away.Store(false)
	for range 2 { // Neither a replay, a change of another hook nor a restart lets the outdated one go.
		until(func() bool {
			trouble := b.Status("acme", "moved").Trouble
			return b.Status("acme", "kept").Through == "3" && b.Status("acme", "removed") == nil && trouble != nil && trouble.Last == errOutdated.Error()
		})
		b.Replay(t.Context(), "acme", "moved", "0", nil)
		until(func() bool { return b.Status("acme", "moved").Trouble != nil })
		receive(t, b, "other", func(string, *http.Request) int { return 200 })
		stop()
		b, stop = run(t, file, cfg, three)
	}
	if posts.Load() > 0 {
		t.Fatalf("%d events went to receivers that had been dropped", posts.Load())
	}
	receive(t, b, "moved", count)
	until(func() bool { return b.Status("acme", "moved").Through == "3" })
	stop()

	ledger.note = early // as after a recovery: here the file is the newer
	b, _ = run(t, file, cfg, history{results: 4, contracts: 1})
	until(func() bool { return b.Status("acme", "moved").Through+b.Status("acme", "kept").Through == "44" })
}

// set sets the hook "books", whose receiver is never reached.
func set(t *testing.T, b *Board, path string) error {
	_, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: "books", URL: "http://127.0.0.1:1/" + path, Secret: secret}, nil)
	return err
}

// reopen returns the board after a restart. It delivers nothing.
func reopen(t *testing.T, file string) *Board {
	b, err := Open(file, Config{AllowPrivate: true, Dial: virtual.Dialer(t)}, math.MaxInt32, ledgerOf(file), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// goesOn reports whether the only hook in a file would post after a restart.
func goesOn(t *testing.T, file string) bool {
	b := reopen(t, file)
	if len(b.hooks) == 1 && b.confirm(t.Context(), b.hooks[0]) == nil {
		return true
	}
	// That may have put a pending change in the hook's place.
	return len(b.hooks) == 1 && b.confirm(t.Context(), b.hooks[0]) == nil
}

func TestAChangeThatSucceedsIsTheLastWord(t *testing.T) {
	for i := range 8 {
		removal, restart, overrun := i&1 > 0, i&2 > 0, i&4 > 0
		virtual.Run(t, fmt.Sprintf("removal=%t,restart=%t,overrun=%t", removal, restart, overrun), func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "webhooks.json")
			b, ledger := reopen(t, file), ledgerOf(file)
			first := set(t, b, "wanted")
			ledger.slow = true
			abandon := func() error { return set(t, b, "abandoned") }
			if removal {
				abandon = func() error { return b.Remove(t.Context(), "acme", "books", nil) }
			}
			if err := abandon(); first != nil || !errors.Is(err, ErrUnnoted) {
				t.Fatal(first, err)
			}
			ledger.slow, ledger.overrun = false, overrun
			if restart {
				b = reopen(t, file)
			}
			if err := set(t, b, "wanted"); err != nil {
				t.Fatal(err)
			}
			ledger.arrive()
			if !goesOn(t, file) {
				t.Error("the abandoned change has stopped the hook")
			}
		})
	}
}

func TestARemovalOutranksTheNotesThatARecoveryGaveUp(t *testing.T) {
	virtual.Test(t, testARemovalOutranksTheNotesThatARecoveryGaveUp)
}

func testARemovalOutranksTheNotesThatARecoveryGaveUp(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, ledger := reopen(t, file), ledgerOf(file)
	err := set(t, b, "first")
	early := ledger.note
	err = errors.Join(err, set(t, b, "second"), set(t, b, "third"), set(t, b, "fourth"))
	backup, _ := os.ReadFile(file)
	ledger.note = early
	if err := errors.Join(err, reopen(t, file).Remove(t.Context(), "acme", "books", nil), os.WriteFile(file, backup, 0o600)); err != nil {
		t.Fatal(err)
	}
	if goesOn(t, file) {
		t.Error("the backup has brought the hook back")
	}
}

func TestAHookThatItsReceiverRemovedStaysRemoved(t *testing.T) {
	virtual.Test(t, testAHookThatItsReceiverRemovedStaysRemoved)
}

func testAHookThatItsReceiverRemovedStaysRemoved(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	receive(t, reopen(t, file), "books", func(string, *http.Request) int { return 410 })
	backup, _ := os.ReadFile(file)
	_, stop := run(t, file, Config{AllowPrivate: true}, three)
	limit := time.Now().Add(20 * time.Second)
	until(func() bool { return len(ledgerOf(file).Read("acme").Hooks) == 0 || time.Now().After(limit) })
	stop()
	if err := os.WriteFile(file, backup, 0o600); err != nil || goesOn(t, file) {
		t.Errorf("the backup has brought the hook back: %v", err)
	}
}

func TestAHookThatWaitsForTheLedgerSaysSo(t *testing.T) {
	virtual.Test(t, testAHookThatWaitsForTheLedgerSaysSo)
}

func testAHookThatWaitsForTheLedgerSaysSo(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	if err := set(t, reopen(t, file), ""); err != nil {
		t.Fatal(err)
	}
	ledgerOf(file).halt = make(chan struct{})
	b, _ := run(t, file, Config{AllowPrivate: true}, history{})
	limit := time.Now().Add(20 * time.Second)
	until(func() bool { return b.Status("acme", "books").Trouble != nil || time.Now().After(limit) })
	if trouble := b.Status("acme", "books").Trouble; trouble == nil || !strings.Contains(trouble.Last, "heard back from the log") {
		t.Fatalf("its trouble is %+v", trouble)
	}
	close(ledgerOf(file).halt)
	until(func() bool { return b.Status("acme", "books").Trouble == nil })
}

// The move should be made or not, and either way the hook should go on.
func TestAChangeThatFailsStopsNoHook(t *testing.T) {
	virtual.Test(t, testAChangeThatFailsStopsNoHook)
}

func testAChangeThatFailsStopsNoHook(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, ledger := reopen(t, file), ledgerOf(file)
	first := set(t, b, "old")
	ledger.slow = true
	if err := set(t, b, "new"); first != nil || !errors.Is(err, ErrUnnoted) {
		t.Fatal(first, err)
	}
	ledger.slow = false
	ledger.arrive()
	if !goesOn(t, file) {
		t.Error("after a restart it posts to neither URL")
	}
}

// The copy comes while the first is being noted, or after a restart.
func TestOfTwoChangesThatFollowOneSerialOnlyOneIsMade(t *testing.T) {
	virtual.Test(t, testOfTwoChangesThatFollowOneSerialOnlyOneIsMade)
}

func testOfTwoChangesThatFollowOneSerialOnlyOneIsMade(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b := reopen(t, file)
	if err := set(t, b, "old"); err != nil {
		t.Fatal(err)
	}
	seen := b.Tag("acme")
	var both sync.WaitGroup
	var made atomic.Int32
	for range 2 {
		both.Go(func() {
			if _, err := b.Replay(t.Context(), "acme", "books", "7", &seen); err == nil {
				made.Add(1)
			}
		})
	}
	both.Wait()
	if err := reopen(t, file).Remove(t.Context(), "acme", "books", &seen); made.Load() != 1 || !errors.Is(err, ErrOvertaken) {
		t.Errorf("%d were made, and after a restart another gets %v", made.Load(), err)
	}
}

// Two moves fail. Either note may arrive, or neither, and before a restart or after it.
func TestTheLedgerDecidesAChangeThatFailed(t *testing.T) {
	for i := range 6 {
		arrives, restart := i/2, i%2 > 0
		virtual.Run(t, fmt.Sprintf("arrives=%d,restart=%t", arrives, restart), func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "webhooks.json")
			b, ledger := reopen(t, file), ledgerOf(file)
			first := set(t, b, "old")
			ledger.slow = true
			if set(t, b, "new") == nil || set(t, b, "newer") == nil || first != nil {
				t.Fatal("the wrong changes have failed", first)
			}
			ledger.slow = false
			b.hooks[0].Through = "7"
			err := save(file, b.hooks)
			if restart {
				b = reopen(t, file)
				err = errors.Join(err, b.confirm(t.Context(), b.hooks[0]))
			}
			if arrives < len(ledger.late) {
				err = errors.Join(err, ledger.take(ledger.late[arrives]))
			}
			if err := errors.Join(err, b.settle(t.Context(), "acme")); err != nil {
				t.Fatal(err)
			}
			ledger.arrive()
			want := "http://127.0.0.1:1/" + []string{"new", "old", "old"}[arrives]
			if got := b.Status("acme", "books"); got.URL != want || got.Through != "7" || len(b.unsettledApps()) > 0 {
				t.Errorf("the hook is %+v, and unsettled are %v", got, b.unsettledApps())
			}
			if !goesOn(t, file) || reopen(t, file).Status("acme", "books").URL != want {
				t.Error("a later start has stopped or moved it")
			}
		})
	}
}

// A move has failed, and its note arrives before the replay's, or too late. The replay's cursor holds either way.
func TestAReplayWhileAChangeIsPendingKeepsItsCursor(t *testing.T) {
	for i := range 4 {
		arrives, restart := i/2 > 0, i%2 > 0
		virtual.Run(t, fmt.Sprintf("arrives=%t,restart=%t", arrives, restart), func(t *testing.T) {
			file := filepath.Join(t.TempDir(), "webhooks.json")
			b, ledger := reopen(t, file), ledgerOf(file)
			first := set(t, b, "old")
			ledger.slow = true
			if set(t, b, "new") == nil || first != nil {
				t.Fatal("the wrong changes have failed", first)
			}
			if _, err := b.Replay(t.Context(), "acme", "books", "5", nil); !errors.Is(err, ErrUnnoted) || b.Status("acme", "books").Through != "0" {
				t.Fatalf("a replay that the ledger did not take gets %v, and leaves %+v", err, b.Status("acme", "books"))
			}
			ledger.slow, ledger.overrun = false, arrives
			if restart {
				b = reopen(t, file)
			}
			seen := b.Tag("acme")
			_, err := b.Replay(t.Context(), "acme", "books", "7", &seen)
			if err := errors.Join(err, b.settle(t.Context(), "acme")); err != nil {
				t.Fatal(err)
			}
			ledger.arrive()
			want := "http://127.0.0.1:1/" + map[bool]string{true: "new", false: "old"}[arrives]
			for _, b := range []*Board{b, reopen(t, file)} {
				if got := b.Status("acme", "books"); got.URL != want || got.Through != "7" {
					t.Errorf("the hook is %+v", got)
				}
			}
			if len(b.unsettledApps()) > 0 || !goesOn(t, file) {
				t.Error("it is still in doubt, or a later start has stopped it")
			}
		})
	}
}

func TestARemovalThatFailedIsMadeAtOnceOrNever(t *testing.T) {
	virtual.Test(t, testARemovalThatFailedIsMadeAtOnceOrNever)
}

func testARemovalThatFailedIsMadeAtOnceOrNever(t *testing.T) {
	for _, arrives := range []bool{true, false} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		b, ledger := reopen(t, file), ledgerOf(file)
		first := set(t, b, "")
		ledger.slow = true
		if err := b.Remove(t.Context(), "acme", "books", nil); first != nil || !errors.Is(err, ErrUnnoted) {
			t.Fatal(first, err)
		}
		ledger.slow, ledger.overrun = false, arrives
		b, stop := run(t, file, Config{AllowPrivate: true}, history{})
		limit := time.Now().Add(20 * time.Second)
		until(func() bool {
			return ledger.Read("acme").Serial > 1 && len(b.unsettledApps()) == 0 || time.Now().After(limit)
		})
		stop()
		ledger.arrive()
		if now, later := b.Status("acme", "books") != nil, goesOn(t, file); now == arrives || later == arrives {
			t.Errorf("its note came first: %t; the hook is there: %t, and after a later start: %t", arrives, now, later)
		}
	}
}

// The backup has the change as pending, and cannot tell that it succeeded.
func TestABackupFromTheMiddleOfAChangePostsToNoOldURL(t *testing.T) {
	virtual.Test(t, testABackupFromTheMiddleOfAChangePostsToNoOldURL)
}

func testABackupFromTheMiddleOfAChangePostsToNoOldURL(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, ledger := reopen(t, file), ledgerOf(file)
	first := set(t, b, "old")
	ledger.away.Store(true)
	_ = set(t, b, "new") // It fails, and leaves the file as it is during a change.
	ledger.away.Store(false)
	backup, _ := os.ReadFile(file)
	if err := errors.Join(first, set(t, b, "new"), os.WriteFile(file, backup, 0o600)); err != nil {
		t.Fatal(err)
	}
	if !goesOn(t, file) || !strings.HasSuffix(reopen(t, file).Status("acme", "books").URL, "/new") {
		t.Error("the hook does not go on at its new URL")
	}
	if err := errors.Join(set(t, b, "newer"), os.WriteFile(file, backup, 0o600)); err != nil || goesOn(t, file) {
		t.Errorf("the hook goes on at a URL that was dropped: %v", err)
	}
}

func TestAStopJustAfterA410ForgetsNothing(t *testing.T) {
	virtual.Test(t, testAStopJustAfterA410ForgetsNothing)
}

func testAStopJustAfterA410ForgetsNothing(t *testing.T) {
	file, cfg := filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}
	ledger, limit := ledgerOf(file), time.Now().Add(20*time.Second)
	var posts atomic.Int64
	receive(t, reopen(t, file), "books", func(string, *http.Request) int { posts.Add(1); ledger.away.Store(true); return 410 })
	backup, _ := os.ReadFile(file)
	b, stop := run(t, file, cfg, three)
	until(func() bool { s := b.Status("acme", "books"); return s == nil || s.Trouble != nil })
	stop()
	if b.Status("acme", "books") == nil {
		t.Error("the node says that the hook is removed, while a backup could still bring it back")
	}
	ledger.away.Store(false)
	b, stop = run(t, file, cfg, three)
	until(func() bool { return b.Status("acme", "books") == nil || time.Now().After(limit) })
	stop()
	if err := os.WriteFile(file, backup, 0o600); err != nil || goesOn(t, file) || posts.Load() != 1 {
		t.Errorf("the hook has come back, and posted %d times: %v", posts.Load(), err)
	}
}

// answer410 leaves the hook "books" as a 410 does, before the ledger has heard of it.
func answer410(t *testing.T, b *Board) {
	h := b.find("acme", "books")
	ctx, stop := context.WithCancel(t.Context())
	h.stop = stop
	b.persist(ctx, h, "", func() error { return errGone })
}

// Its cursor is then the one that its owner names, even if the call fails at first. A move that began before the 410 keeps the old one.
func TestAHookThatIsSetJustAfterIts410IsNew(t *testing.T) {
	virtual.Test(t, testAHookThatIsSetJustAfterIts410IsNew)
}

func testAHookThatIsSetJustAfterIts410IsNew(t *testing.T) {
	for _, story := range []struct {
		path          string
		failed, moved bool // a try fails after the 410, or before it; its note arrives late
		want          string
	}{
		{"new", false, false, "0"}, {"old", false, false, "0"}, {"new", true, false, "0"}, {"old", true, false, "0"}, {"new", false, true, "7"},
	} {
		file := filepath.Join(t.TempDir(), "webhooks.json")
		b, ledger := reopen(t, file), ledgerOf(file)
		first := set(t, b, "old")
		b.hooks[0].Through, ledger.slow = "7", true
		if story.moved {
			_ = set(t, b, story.path)
		}
		answer410(t, b)
		if story.failed {
			_ = set(t, b, story.path)
		}
		ledger.slow = false
		ledger.arrive()
		if err := errors.Join(first, set(t, b, story.path)); err != nil {
			t.Fatal(err)
		}
		if got := reopen(t, file).Status("acme", "books"); got.Through != story.want || !goesOn(t, file) {
			t.Errorf("%+v: the hook is %+v", story, got)
		}
	}
}

func TestAHookCannotBeReplayedJustAfterIts410(t *testing.T) {
	virtual.Test(t, testAHookCannotBeReplayedJustAfterIts410)
}

func testAHookCannotBeReplayedJustAfterIts410(t *testing.T) {
	b := reopen(t, filepath.Join(t.TempDir(), "webhooks.json"))
	first := set(t, b, "")
	answer410(t, b)
	if status, err := b.Replay(t.Context(), "acme", "books", "0", nil); status != nil || errors.Join(first, err) != nil {
		t.Errorf("a replay that will send nothing gets %+v, %v, %v", status, first, err)
	}
}

func TestEitherFileOfTheHooksMayBeLost(t *testing.T) {
	virtual.Test(t, testEitherFileOfTheHooksMayBeLost)
}

func testEitherFileOfTheHooksMayBeLost(t *testing.T) {
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, stop := run(t, file, Config{AllowPrivate: true}, three)
	receive(t, b, "books", func(string, *http.Request) int { return 200 })
	stop()
	for _, lost := range []string{file, file + ".copy", file} { // Each is written again before the other goes.
		if err := os.Remove(lost); err != nil {
			t.Fatal(err)
		}
		if b, err := Open(file, Config{}, math.MaxInt32, nil, slog.New(slog.DiscardHandler)); err != nil || b.Status("acme", "books") == nil {
			t.Fatalf("without %s, the hook is gone: %v", lost, err)
		}
	}
}

func TestNoFlippedBitChangesAHook(t *testing.T) {
	virtual.Test(t, testNoFlippedBitChangesAHook)
}

func testNoFlippedBitChangesAHook(t *testing.T) {
	file, logger := filepath.Join(t.TempDir(), "webhooks.json"), slog.New(slog.DiscardHandler)
	b, stop := run(t, file, Config{AllowPrivate: true}, three)
	receive(t, b, "books", func(string, *http.Request) int { return 200 })
	until(func() bool { return b.Status("acme", "books").Through == "3" })
	stop()
	want, _ := Open(file, Config{}, math.MaxInt32, nil, logger)
	sound, _ := os.ReadFile(file)
	flip := func(file string, at int) {
		content := []byte(string(sound))
		content[at] ^= 2
		if err := os.WriteFile(file, content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for at := range sound {
		for _, damaged := range []string{file, file + ".copy"} { // Each is mended before the other is hit.
			flip(damaged, at)
			if got, err := Open(file, Config{}, math.MaxInt32, nil, logger); err != nil || !reflect.DeepEqual(got.hooks, want.hooks) {
				t.Fatalf("with byte %d of %s changed, the hook is another: %v", at, damaged, err)
			}
		}
	}
	flip(file, 20)
	flip(file+".copy", 20)
	if _, err := Open(file, Config{}, math.MaxInt32, nil, logger); err == nil {
		t.Error("both files are damaged, and nobody is told")
	}
}

func TestAHookCannotReachTheOperatorsNetwork(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{}, three)
	for _, url := range []string{"http://127.0.0.1/", "http://169.254.169.254/", "http://[::1]/", "http://db.internal/", "file:///etc/passwd"} {
		if _, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: "h", URL: url, Secret: secret}, nil); err == nil {
			t.Errorf("%s was taken", url)
		}
	}
	// A public name may still resolve to a private address.
	resolved := &hook{Webhook: client.Webhook{URL: "http://localhost:1/", Secret: secret}}
	if err := b.post(t.Context(), resolved, &client.Event{}); !errors.Is(err, web.ErrPrivate) {
		t.Errorf("posting to localhost: %v", err)
	}
}

func TestAnApplicationHasOnlySoManyHooks(t *testing.T) {
	virtual.Test(t, testAnApplicationHasOnlySoManyHooks)
}

func testAnApplicationHasOnlySoManyHooks(t *testing.T) {
	b, stop := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, three)
	stop()
	for i := range maxPerApp + 1 {
		for range 2 {
			_, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: fmt.Sprint(i), URL: "http://127.0.0.1:1/", Secret: secret}, nil)
			if (err == nil) != (i < maxPerApp) {
				t.Errorf("hook %d: %v", i, err)
			}
		}
	}
}

func TestContractsGoSideBySideAndEachInOrder(t *testing.T) {
	virtual.Test(t, testContractsGoSideBySideAndEachInOrder)
}

func testContractsGoSideBySideAndEachInOrder(t *testing.T) {
	const contracts = 40
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, history{10 * contracts, contracts})
	var mu sync.Mutex
	var arrived sync.WaitGroup
	arrived.Add(contracts)
	last := map[int]int{}
	receive(t, b, "books", func(id string, _ *http.Request) int {
		seq, _ := strconv.Atoi(id)
		if seq <= contracts { // Nobody is answered until every contract's first event has come.
			arrived.Done()
			arrived.Wait()
		}
		mu.Lock()
		defer mu.Unlock()
		if seq > contracts && last[seq%contracts] != seq-contracts {
			t.Errorf("event %d came after %d", seq, last[seq%contracts])
		}
		last[seq%contracts] = seq
		return 200
	})
	until(func() bool { return b.Status("acme", "books").Through == "400" })
}

func TestRefusedContractsHoldUpNoOther(t *testing.T) {
	virtual.Test(t, testRefusedContractsHoldUpNoOther)
}

func testRefusedContractsHoldUpNoOther(t *testing.T) {
	const contracts = 8 * maxPosting
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, history{contracts, contracts})
	taken := make(chan struct{}, 1)
	receive(t, b, "books", func(id string, _ *http.Request) int {
		if id != fmt.Sprint(contracts) {
			return 404
		}
		taken <- struct{}{}
		return 200
	})
	select {
	case <-taken:
	case <-time.After(30 * time.Second):
		t.Fatal("the one contract that the receiver takes was never tried")
	}
	if through := b.Status("acme", "books").Through; through != "0" {
		t.Errorf("the hook has passed refused events, and is at %s", through)
	}
}

func TestAReplaySendsEventsAgain(t *testing.T) {
	virtual.Test(t, testAReplaySendsEventsAgain)
}

func testAReplaySendsEventsAgain(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, three)
	taken := make(chan string, 10)
	receive(t, b, "books", func(id string, _ *http.Request) int { taken <- id; return 200 })
	until(func() bool { return b.Status("acme", "books").Through == "3" })
	if status, _ := b.Replay(t.Context(), "other", "books", "0", nil); status != nil {
		t.Error("another application replayed it")
	}
	b.Replay(t.Context(), "acme", "books", "1", nil)
	if got := <-taken + <-taken + <-taken + <-taken + <-taken; got != "12323" {
		t.Errorf("the receiver took %s", got)
	}
}

func TestTroubleDoesNotDescribeTheOperatorsNetwork(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{Proxy: "http://127.0.0.1:1"}, three)
	b.Set(t.Context(), "acme", nil, client.Webhook{Name: "books", URL: "http://insurer.example/", Secret: secret}, nil)
	until(func() bool { return b.Status("acme", "books").Trouble != nil })
	if said := b.Status("acme", "books").Trouble.Last; strings.Contains(said, "127.0.0.1") || strings.Contains(said, "refused") {
		t.Error(said)
	}
}

// A story ends 30,000 claims, each on a policy of its own, and the receiver takes 50 ms over each.
func BenchmarkAStory(b *testing.B) {
	for b.Loop() {
		board, stop := run(b, filepath.Join(b.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, history{30_000, 30_000})
		receive(b, board, "books", func(string, *http.Request) int { time.Sleep(50 * time.Millisecond); return 200 })
		until(func() bool { return board.Status("acme", "books").Through == "30000" })
		stop()
	}
}

// A gapped history lacks some events after the first result.
type gapped struct{ history }

func (g gapped) Next(ctx context.Context, app string, payers []string, withNotices bool, after Place) ([]client.Event, Place, error) {
	if !withNotices && after.ID == "1" {
		return nil, Place{ID: "2"}, nil
	}
	switch after.ID {
	case "0":
		return nil, Place{ID: "1"}, nil
	case "1":
		return nil, Place{ID: "2", Missed: "1"}, nil // The second result is another application's.
	}
	events, through, err := g.history.Next(ctx, app, payers, withNotices, after)
	through.Missed = after.Missed
	return events, through, err
}

func TestAHooksPlaceDoesNotPassAGapUntilItsReceiverIsTold(t *testing.T) {
	virtual.Test(t, testAHooksPlaceDoesNotPassAGapUntilItsReceiverIsTold)
}

func testAHooksPlaceDoesNotPassAGapUntilItsReceiverIsTold(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, gapped{three})
	var places []string
	receive(t, b, "books", func(string, *http.Request) int {
		b.mu.Lock()
		defer b.mu.Unlock()
		places = append(places, b.hooks[0].Through)
		return 200
	})
	until(func() bool { return b.Status("acme", "books").Through == "3" })
	if places[0] != "1" {
		t.Errorf("before the receiver had heard of the gap, its place was %s", places[0])
	}
}

// To be told would have it replay, and get its results twice for nothing.
func TestAHookThatTakesOnlyResultsHasMissedNothing(t *testing.T) {
	virtual.Test(t, testAHookThatTakesOnlyResultsHasMissedNothing)
}

func testAHookThatTakesOnlyResultsHasMissedNothing(t *testing.T) {
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, gapped{three})
	posted := make(chan client.WebhookEvent, 1)
	receiver := virtual.Server(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var delivery client.WebhookEvent
		_ = json.NewDecoder(r.Body).Decode(&delivery) // An empty one fails below.
		select {
		case posted <- delivery:
		default:
		}
	}))
	defer receiver.Close()
	if _, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: "books", URL: receiver.URL, Secret: secret, Types: []client.EventType{client.EventFinal}}, nil); err != nil {
		t.Fatal(err)
	}
	if e := (<-posted).Data; e.ID != "3" || e.MissedAfter != "" {
		t.Errorf("result %s says that events after %q were missed", e.ID, e.MissedAfter)
	}
}

func TestABusyReceiverIsLeftAloneForItsRetryAfter(t *testing.T) {
	virtual.Test(t, testABusyReceiverIsLeftAloneForItsRetryAfter)
}

func testABusyReceiverIsLeftAloneForItsRetryAfter(t *testing.T) {
	const events = 2 * (maxPosting + maxBorrowed)
	b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, history{events, events})
	var early atomic.Int32
	ready := sync.OnceValue(func() time.Time { return time.Now().Add(2 * time.Second) })
	receiver := virtual.Server(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if time.Now().Before(ready()) {
			early.Add(1)
			w.Header().Set("Retry-After", "2")
			w.WriteHeader(http.StatusTooManyRequests)
		}
	}))
	defer receiver.Close()
	if _, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: "books", URL: receiver.URL, Secret: secret}, nil); err != nil {
		t.Fatal(err)
	}
	until(func() bool { return b.Status("acme", "books").Through == fmt.Sprint(events) })
	if early.Load() > maxPosting+maxBorrowed {
		t.Errorf("it had %d requests meanwhile, which is more than were under way", early.Load())
	}
}

func TestHungReceiversTakeOnlyTheSocketsThatTheNodeCanSpare(t *testing.T) {
	virtual.Test(t, testHungReceiversTakeOnlyTheSocketsThatTheNodeCanSpare)
}

func testHungReceiversTakeOnlyTheSocketsThatTheNodeCanSpare(t *testing.T) {
	const sockets = 384 // of a process that may open 1,024 files
	file := filepath.Join(t.TempDir(), "webhooks.json")
	b, err := Open(file, Config{AllowPrivate: true, Dial: virtual.Dialer(t)}, sockets, ledgerOf(file), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	var hung, most atomic.Int32
	for i := range maxPerApp - 1 {
		receive(t, b, fmt.Sprint("hung-", i), func(_ string, r *http.Request) int {
			if now := hung.Add(1); now > sockets {
				most.Store(now)
			}
			<-r.Context().Done()
			hung.Add(-1)
			return 500
		})
	}
	receive(t, b, "sound", func(string, *http.Request) int { return 204 })
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { b.Run(ctx, history{2000, 2000}) })
	until(func() bool { return b.Status("acme", "sound").Through == "2000" })
	cancel()
	if running.Wait(); most.Load() > 0 {
		t.Errorf("they held %d sockets", most.Load())
	}
	for _, sockets := range []int{384, 1536, 4096, 24576} {
		if own, spare := turnsWithin(sockets); own*maxHooks+2*spare > sockets {
			t.Errorf("of %d sockets, each hook has %d, and %d are spare", sockets, own, spare)
		}
	}
}

func TestBothSecretsSignWhileOneReplacesTheOther(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		b, _ := run(t, filepath.Join(t.TempDir(), "webhooks.json"), Config{AllowPrivate: true}, history{1, 1})
		newer, accepted := client.NewWebhookSecret(), make(chan [2]bool, 64)
		receiver := virtual.Server(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			signedBy := func(known string) bool {
				checker, _ := standard.NewWebhook(known)
				return checker.Verify(body, r.Header) == nil
			}
			accepted <- [2]bool{signedBy(secret), signedBy(newer)}
		}))
		defer receiver.Close()
		set := func(name, old string) error {
			_, err := b.Set(t.Context(), "acme", nil, client.Webhook{Name: name, URL: receiver.URL, Secret: newer, OldSecret: old}, nil)
			return err
		}
		for _, old := range []string{secret, ""} {
			if err := set(fmt.Sprint("books", len(old)), old); err != nil {
				t.Fatal(err)
			} else if got := <-accepted; got != [2]bool{old != "", true} {
				t.Errorf("with the old secret %q, the old and the new secrets accept a delivery: %v", old, got)
			}
		}
		if err := set("books", "whsec_short"); err == nil || !strings.Contains(err.Error(), "the secret that the webhook had") {
			t.Errorf("a malformed old secret gives %v", err)
		}
	})
}
