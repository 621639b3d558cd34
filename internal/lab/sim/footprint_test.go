//go:build linux

package sim

import (
	"bufio"
	"encoding/gob"
	"flag"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/node/heap"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/scenarios"
)

var (
	footprintOf    = flag.String("scenario", "patient", "the scenario whose footprint is measured")
	footprintUntil = flag.Duration("until", 6*time.Minute, "and how much of it")
)

// BenchmarkFootprint reports the memory and the disk that one replica needs for a scenario at full
// size. Run it twice with -log: the first run only makes the log, so that the simulator's memory is not counted.
func BenchmarkFootprint(b *testing.B) {
	if *keptLog == "" {
		b.Skip("needs -log")
	}
	file, err := os.Open(*keptLog)
	if err != nil {
		streamLog(b)
		b.Skip("the log has been made; run again to measure")
	}
	defer file.Close()
	heap.Tune(b.Context(), heap.NodeGrowth, heap.NodeLimit)
	stream, dir := gob.NewDecoder(bufio.NewReader(file)), b.TempDir()
	var log signedLog
	must(0, stream.Decode(&log))
	r := log.open(b, dir)
	if *replayProfile != "" {
		pprof.StartCPUProfile(must(os.Create(*replayProfile)))
		defer pprof.StopCPUProfile()
	}
	var shelved, shelfBytes, recordBytes int
	for {
		var raw order.Block
		if err := stream.Decode(&raw); err == io.EOF {
			break
		} else if err != nil {
			b.Fatal(err)
		}
		r.apply(r.Inspect(raw))
		r.Read(func(h *hall.Hall) {
			if h.Census().Shelved > shelved {
				shelved, shelfBytes = h.Census().Shelved, bytesIn(filepath.Join(dir, "shelf"))
			}
		})
	}
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	ended := r.EndedCount()
	for seq := uint64(0); seq < ended; seq += 100 {
		for _, e := range must(r.History(seq, 1, true)) {
			recordBytes += 100 * len(e.Encoded)
		}
	}
	must(0, r.close())
	for name, value := range map[string]float64{
		"rss-MB": float64(usage.Maxrss) / 1024, "cpu-s": cpuTime().Seconds(), "most-shelved": float64(shelved), "ended": float64(ended),
		"shelf-B/question": float64(shelfBytes) / float64(max(shelved, 1)), "record-B/result": float64(recordBytes) / float64(max(ended, 1)),
		"store-B/result": float64(bytesIn(filepath.Join(dir, "results"))) / float64(max(ended, 1)),
	} {
		b.ReportMetric(value, name)
	}
}

// streamLog writes a log without its blocks, and then each of them.
func streamLog(b *testing.B) {
	s, options := must(scenario.Parse(scenarios.Source(*footprintOf))), Options{LogDelay: replayDelay}
	n := newNotary(b, &simulation{stage: newStage(s, options)})
	file := must(os.Create(*keptLog))
	defer file.Close()
	stream := gob.NewEncoder(file)
	must(0, stream.Encode(n.signedLog))
	options.tap = func(block hall.Block) hall.Block {
		block = n.notarise(block)
		must(0, stream.Encode(n.Blocks[0]))
		n.Blocks = nil
		return block
	}
	sim := must(newSimulation(s, options))
	var latest *bulletin
	for turn := 1; sim.timetable.turns[turn] < *footprintUntil; turn++ {
		latest = sim.advance(latest, turn)
	}
}

func bytesIn(dir string) (total int) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // A compaction has just removed it.
		}
		if info, err := entry.Info(); err == nil {
			total += int(info.Size())
		}
		return nil
	})
	return total
}
