package replica

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	openQuestions = flag.Int("open", 2_000_000, "the questions that wait in BenchmarkWindows' long windows")
	coldShelf     = flag.Bool("cold", true, "have the system forget the shelf's files before each block")
)

// Two replicas take the same load, one with a window of 5 s and one with a window that holds -open questions. Once windows end
// in both, they are timed by turns. Deciding is the serial part. Rehearsing runs on every core, while a block is voted on.
// The temporary directory must be on a real disk, and gets about 2 GB:
//
//	CGO_ENABLED=0 go test ./internal/node/replica -run - -bench Windows -benchtime 1x -timeout 1h
func BenchmarkWindows(b *testing.B) {
	const warming, turns, blocks = 20, 6, 10
	both := []*windows{newWindows(b, 5*time.Second), newWindows(b, time.Duration(*openQuestions/perBlock)*time.Second)}
	for _, w := range both {
		for range warming + int(w.window/time.Second) {
			w.step(false)
		}
	}
	for range turns {
		for _, w := range both {
			w.rehearsing, w.deciding, w.ended = spent{}, spent{}, 0
			for range blocks {
				w.step(true)
			}
			each := func(d time.Duration) float64 { return d.Seconds() * 1e6 / (blocks * perBlock) }
			fmt.Printf("window %8s, %8d open, %6d ended: µs a question to rehearse %5.1f, to decide %5.1f, and of its own thread's for that %5.1f\n",
				w.window, w.hall.Open(), w.ended, each(w.rehearsing.wall), each(w.deciding.wall), each(w.deciding.own))
		}
	}
}

type windows struct {
	*history
	window               time.Duration
	saving               sync.WaitGroup
	rehearsing, deciding spent
	ended                int
}

// A busy machine changes the time on the clock far more than that of a thread.
type spent struct{ wall, own time.Duration }

func threadTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used) // Linux always has this clock.
	return time.Duration(used.Nano())
}

func newWindows(b *testing.B, window time.Duration) *windows {
	w := &windows{history: &history{story: newStory(b), dir: b.TempDir(), samples: map[string][]float64{}}, window: window}
	w.patient(window)
	w.genesis.CheckpointEvery, w.genesis.Hall.MaxAge = time.Minute, time.Second
	w.restart()
	b.Cleanup(func() { w.saving.Wait(); w.stop() })
	w.insure()
	return w
}

func (w *windows) step(isTimed bool) {
	block := w.blockOfAsks()
	if isTimed && *coldShelf {
		w.evictShelf()
	}
	var decision *Decision
	var err error
	timed := func(part string, sum *spent, do func()) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		began, used := time.Now(), threadTime()
		pprof.Do(context.Background(), pprof.Labels("part", fmt.Sprint(part, "-", w.window, "-", isTimed)), func(context.Context) { do() })
		sum.wall, sum.own = sum.wall+time.Since(began), sum.own+threadTime()-used
	}
	w.Rest()
	timed("rehearse", &w.rehearsing, func() { w.Rehearse(block) })
	timed("decide", &w.deciding, func() { decision, err = w.Decide(block) })
	w.must(err)
	w.ended += len(decision.Effects.Ended)
	applied, err := w.Keep(decision)
	w.keepAside(applied, err, &w.saving)
}

func (w *windows) evictShelf() {
	tables, err := filepath.Glob(filepath.Join(w.dir, "shelf", "*.sst"))
	w.must(err)
	for _, path := range tables {
		if file, err := os.Open(path); err == nil { // A compaction may have removed it.
			w.must(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			w.must(file.Close())
		}
	}
}
