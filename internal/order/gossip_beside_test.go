package order

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func checkTestSeal(checks *atomic.Int64) func(uint64, []byte) error {
	return func(_ uint64, seal []byte) error {
		if checks.Add(1); string(seal) != "true" {
			return errors.New("it is false")
		}
		return nil
	}
}

// A third pass nothing on. Each of the others has several peers that do.
func TestAFloodedSealReachesEveryNodeAndIsCheckedOnce(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		c := newCluster(t, 10)
		checks := make([]atomic.Int64, len(c.configs))
		for i := range c.configs {
			c.configs[i].CheckSeal = checkTestSeal(&checks[i])
			if i%3 == 1 {
				c.configs[i].PassSeal = func([]byte) []byte { return nil }
			}
		}
		c.run().order(c.all()...)
		c.nodes[0].Flood(c.nodes[0].Head(), []byte("true"))
		c.order(0, 0)
		for i := 1; i < len(checks); i++ {
			if n := checks[i].Load(); n != 1 {
				t.Errorf("node %d made %d checks", i, n)
			}
		}
	})
}

func TestAForgedSealIsJunkAndKeepsNoTrueOneOut(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		var checks atomic.Int64
		l := newLiar(t, func(victim *Config) { victim.CheckSeal = checkTestSeal(&checks) })
		if err := l.tell(kindSeal, position{height: 1}, []byte("false")); !errors.Is(err, errJunk) {
			t.Fatalf("a forged seal gave %v", err)
		}
		for _, height := range []int64{0, 1 + sealReach, 1 << 62} {
			if err := l.tell(kindSeal, position{height: height}, []byte("true")); err != nil || checks.Load() != 1 {
				t.Fatalf("a seal of height %d gave %v, after %d checks", height, err, checks.Load())
			}
		}
		for i := range 100 {
			if err := l.tell(kindSeal, position{1, int32(i)}, []byte("true")); err != nil || checks.Load() != 2 {
				t.Fatalf("copy %d gave %v, after %d checks", i, err, checks.Load())
			}
		}
	})
}

// The power fails at every node just as one hears that a height lasts.
func TestAHeightThatLastsIsOnOverTwoThirdsOfTheDisks(t *testing.T) {
	virtual.Parallel(t, func(t *testing.T) {
		c := newCluster(t, 4)
		var from, lasts atomic.Uint64
		var images []vfs.FS
		var isEarly bool
		c.configs[0].Lasts = func(height uint64) {
			if from.Load() == 0 || height < from.Load() || lasts.Load() > 0 {
				return
			}
			for _, disk := range c.disks {
				images = append(images, disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
			}
			isEarly = c.nodes[0].Head() == height
			lasts.Store(height)
		}
		from.Store(c.run().nodes[0].Head() + 3)
		c.await("a height to last", func() bool { return lasts.Load() > 0 })
		c.stop(c.all()...)
		var held []int64
		for i, image := range images {
			err := withClosed(c.configs[i], image, func(log closed) error {
				held = append(held, log.disk.height())
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if slices.Sort(held); held[1] < int64(lasts.Load()) || !isEarly {
			t.Errorf("height %d was said to last, with the disks at %v; before the next was decided: %v", lasts.Load(), held, isEarly)
		}
	})
}
