package node_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

// With these arguments the test binary is a validator that fills its own blocks with junk.
func init() {
	if len(os.Args) != 3 || os.Args[1] != "flood" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	log.Fatal(node.Run(context.Background(), h, node.Hooks{
		Log: func(cfg *order.Config) {
			cfg.Select = func([][]byte) [][]byte { return slices.Repeat([][]byte{bytes.Repeat([]byte{7}, 1_000_000)}, 4) }
		},
		Start: func(v node.Voice) { // An entry that waits keeps the log at its full pace.
			go func() {
				for i := 0; ; i++ {
					_ = v.Append(fmt.Append(nil, i))
					time.Sleep(50 * time.Millisecond)
				}
			}()
		},
	}))
}

// The network has no work at all. OPERATING.md sizes the log's disk by questions: 13 GB for an hour at the peak.
// This validator keeps a minute, and is watched for a minute and a half.
func TestOneLiarDoesNotOutgrowTheDiskThatThePeakNeeds(t *testing.T) {
	known.Long(t)
	const keep, sized = time.Minute, 13e9 / 60
	const unfreed = 100e6 // what comes between two checkpoints, and shares a file with it; this does not grow with keep_log
	n := start(t)
	n.restartResettled(0, func(s *home.Settings) { s.KeepLog = config.Duration(keep) })
	liar := n.Cluster.Nodes[3]
	liar.Command = []string{liar.Command[0], "flood", liar.Home.Dir}
	n.restartResettled(3, func(*home.Settings) {})
	size := func() (total int64) {
		_ = filepath.Walk(n.Cluster.Nodes[0].Home.LogDir(), func(path string, info fs.FileInfo, err error) error {
			if err == nil && !strings.HasSuffix(path, ".log") { // Those are used again.
				total += info.Size()
			}
			return nil
		})
		return total
	}
	time.Sleep(keep)
	var sizes []int64
	for range 30 {
		time.Sleep(time.Second)
		sizes = append(sizes, size())
	}
	slices.Sort(sizes) // A busy machine may be late with a checkpoint now and then.
	if usual := sizes[len(sizes)/2]; float64(usual) > sized+unfreed {
		t.Errorf("an honest validator's log takes %d MB, where the guide says %.0f", usual/1e6, sized/1e6)
	}
}
