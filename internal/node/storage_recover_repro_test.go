package node_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/node"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/order"
)

// With these arguments the test binary is a lying validator. It keeps in a file the entries that it
// sees; or puts those first in its own blocks; or fills its own blocks with junk.
func init() {
	if len(os.Args) != 5 || os.Args[1] != "storage-liar" {
		return
	}
	h, err := home.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	mode, hoard := os.Args[3], os.Args[4]
	hooks := node.Hooks{Log: func(cfg *order.Config) {
		switch mode {
		case "keep":
			file, _ := os.Create(hoard)
			proposed := cfg.Proposed
			cfg.Proposed = func(b order.Block) {
				for _, entry := range b.Entries {
					fmt.Fprintf(file, "%x\n", entry)
				}
				proposed(b)
			}
		case "replay":
			file, _ := os.ReadFile(hoard)
			var kept [][]byte
			for line := range strings.FieldsSeq(string(file)) {
				if entry, err := hex.DecodeString(line); err == nil {
					kept = append(kept, entry)
				}
			}
			cfg.Select = func(entries [][]byte) [][]byte { return slices.Concat(kept, entries) }
		case "flood":
			cfg.Select = func([][]byte) [][]byte { return slices.Repeat([][]byte{bytes.Repeat([]byte{7}, 1_000_000)}, 4) }
		}
	}}
	if mode == "flood" {
		hooks.Start = func(v node.Voice) { // An entry that waits keeps the log at its full pace.
			go func() {
				for i := 0; ; i++ {
					_ = v.Append(fmt.Append(nil, i))
					time.Sleep(50 * time.Millisecond)
				}
			}()
		}
	}
	log.Fatal(node.Run(context.Background(), h, hooks))
}

func (n *network) makeStorageLiar(v int, mode, hoard string) {
	validator := n.Cluster.Nodes[v]
	validator.Command = []string{validator.Command[0], "storage-liar", validator.Home.Dir, mode, hoard}
}

// The network has no work at all. OPERATING.md sizes the log's disk by questions: 13 GB for an hour at the peak.
func TestOneLiarDoesNotOutgrowTheDiskThatThePeakNeeds(t *testing.T) {
	known.Bug(t, "ST-16")
	n := start(t)
	n.makeStorageLiar(3, "flood", "")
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
	before := size()
	time.Sleep(30 * time.Second)
	if perHour := float64(size()-before) * 120 / 1e9; perHour > 13 {
		t.Errorf("an honest validator's log grows by %.0f GB an hour", perHour)
	}
}
