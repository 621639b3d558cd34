package wrecker

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/ports"
	"github.com/tallyhall/tallyhall/internal/order"
)

// A witness notes whom the honest nodes blame.
type witness struct {
	mu                  sync.Mutex
	banned, signedTwice map[int]bool
}

func (*witness) Wrote(time.Duration, bool)          {}
func (*witness) RoundFailed()                       {}
func (*witness) Rebuilt()                           {}
func (*witness) AggregatorLate()                    {}
func (*witness) Decided(order.Block, time.Duration) {}

func (w *witness) Banned(member int) { w.note(w.banned, member) }

func (w *witness) note(blamed map[int]bool, member int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	blamed[member] = true
}

func (w *witness) blames(members map[int]bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return reflect.DeepEqual(w.banned, members) && reflect.DeepEqual(w.signedTwice, members)
}

func found(t *testing.T, size int) (configs []order.Config) {
	members, genesis := make([]order.Member, size), time.Now()
	for i := range members {
		l, err := ports.Listen()
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		public, private, _ := ed25519.GenerateKey(nil)
		members[i] = order.Member{Key: public, Addr: l.Addr().String()}
		cfg := order.Config{Dir: t.TempDir(), SignStateFile: filepath.Join(t.TempDir(), "signed"), Network: "test", Genesis: genesis, Members: members, Self: i, Key: private}
		if err := order.Found(cfg.SignStateFile, public); err != nil {
			t.Fatal(err)
		}
		configs = append(configs, cfg)
	}
	return configs
}

func TestTheLogOutlastsWreckersAndBlamesThemAlone(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	wreckers, seen := map[int]bool{0: true, 1: true}, &witness{banned: map[int]bool{}, signedTwice: map[int]bool{}}
	var honest []*order.Comet
	for i, cfg := range found(t, 7) {
		if wreckers[i] {
			if _, err := Start(ctx, &cfg, func() bool { return true }); err != nil {
				t.Fatal(err)
			}
		} else {
			cfg.Watch, cfg.SignedTwice = seen, func(d order.DoubleSignature) { seen.note(seen.signedTwice, d.Member) }
		}
		log, err := order.Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		if !wreckers[i] {
			honest = append(honest, log)
		}
	}

	entries := 0
	for height := uint64(1); height <= 30 || entries == 0 || !seen.blames(wreckers); height++ {
		if err := honest[height%5].Append(fmt.Append(nil, "entry ", height)); err != nil {
			t.Fatal(err)
		}
		var first order.Block
		for i, log := range honest {
			block, err := log.Block(ctx, height)
			if err != nil {
				t.Fatalf("block %d: %v; banned %v, signed twice %v", height, err, seen.banned, seen.signedTwice)
			}
			if i == 0 {
				first = block
			}
			if !reflect.DeepEqual(block, first) || block.Time.After(time.Now().Add(time.Minute)) {
				t.Fatalf("one node has %+v, and another %+v", first, block)
			}
		}
		entries += len(first.Entries)
	}
}
