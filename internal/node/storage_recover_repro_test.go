package node_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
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

// Validators 0 and 1 have lost everything but their keys. Validator 2 is honest, has a current disk, and takes part.
// Validator 3 lies: it shows a block of a few seconds before the halt, and writes the same over the holding of validator 2.
func TestALiarCannotHideTheOneCurrentDiskInARecovery(t *testing.T) {
	known.Bug(t, "ST-6")
	n := start(t)
	v, folder := n.Cluster.Nodes, t.TempDir()
	v[3].Kill()
	mark, err := os.ReadFile(v[3].Home.MarkFile())
	n.must(errors.Join(err, v[3].Backup(), v[3].Start()))
	n.ask(1)
	n.agree(2)
	n.Cluster.Stop()
	halted := time.Now()
	for _, lost := range v[:2] {
		n.must(errors.Join(lost.Wipe(), os.Remove(lost.Home.MarkFile())))
	}
	n.must(errors.Join(v[3].Rollback(), os.WriteFile(v[3].Home.MarkFile(), mark, 0o600)))

	command := func(i int, limit time.Duration, flags ...string) string {
		ctx, cancel := context.WithTimeout(n.ctx, limit)
		defer cancel()
		said, _ := exec.CommandContext(ctx, os.Args[0], append([]string{"recover", folder, "--dir", v[i].Home.Dir}, flags...)...).CombinedOutput()
		return string(said)
	}
	together := func(flags ...string) (said [4]string) {
		var operators sync.WaitGroup
		for _, i := range []int{0, 1, 3} {
			operators.Go(func() { said[i] = command(i, 20*time.Second, flags...) })
		}
		operators.Wait()
		return said
	}
	command(2, 3*time.Second) // Each posts its holding, and waits for the others.
	command(3, 3*time.Second)
	var current, shown order.Holding
	posted, _ := os.ReadFile(filepath.Join(folder, "holding-2.json"))
	forged, _ := os.ReadFile(filepath.Join(folder, "holding-3.json"))
	n.must(errors.Join(json.Unmarshal(posted, &current), json.Unmarshal(forged, &shown)))
	n.must(os.WriteFile(filepath.Join(folder, "holding-2.json"), bytes.Replace(forged, []byte(`"member":3`), []byte(`"member":2`), 1), 0o644))

	first := together()[0]
	named := regexp.MustCompile(`--last-block (\d+)`).FindStringSubmatch(first)
	if named == nil {
		return // The forgery was noticed.
	}
	t.Logf("the log halted at %s, and operator 0 is told: %s", halted.UTC().Format(time.RFC3339), first)
	if said := together("--last-block", named[1])[0]; strings.Contains(said, "Recovered") && shown.Height < current.Height {
		t.Errorf("validator 2 posted block %d, nobody gave --accept-loss or --without, and operator 0 is told: %s", current.Height, said)
		n.must(errors.Join(v[0].Start(), v[1].Start(), v[3].Start(), v[0].WaitReady(n.ctx)))
		if _, err := n.Client.GetAt(n.ctx, 0, n.asked[0], client.Now, 0); client.StatusCode(err) == http.StatusNotFound {
			t.Errorf("a result that was %s is now: %v", n.results[n.asked[0]].Status, err)
		}
	}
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
