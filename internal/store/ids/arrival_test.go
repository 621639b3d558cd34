package ids

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func sent(through uint64) (sum Sum, all []byte) {
	for seq := through; seq > 0; seq-- {
		sum.Add(idOf(seq), valueOf(seq))
		all = AppendEntry(all, idOf(seq), valueOf(seq))
	}
	return sum, all
}

// The index is still making and merging tables of its own, and the arrival has more runs than are merged at once.
func TestAnArrivalReplacesTheWholeIndex(t *testing.T) {
	const least, through = 5, 5 * runTables * (runsAtOnce + 9)
	disk := vfs.NewMem()
	x := open(t, disk, "ids", 0)
	x.least = least
	sum, all := sent(through)
	arrival := x.Receive(sum)
	if err := errors.Join(arrival.Take(all), arrival.Finish(), arrival.Keep()); err != nil {
		t.Fatal(err)
	}
	for seq := uint64(1); seq < 200; seq++ {
		x.Add(idOf(seq), valueOf(seq))
	}
	if err := errors.Join(arrival.Adopt(), arrival.Close()); err != nil || x.Last() != through {
		t.Fatal(x.Last(), err)
	}
	x.workers.Wait()
	if files, _ := disk.List("ids"); len(files) != 1 {
		t.Errorf("it has the files %v", files)
	}
	x.addThrough(through + 3*least)
	x.holds(t)
	if err := errors.Join(x.Save(x.Last()), x.Close()); err != nil {
		t.Fatal(err)
	}
	x = open(t, disk, "ids", through+3*least)
	defer x.Close()
	x.holds(t)
}

func TestNoFalseIndexArrives(t *testing.T) {
	sum, all := sent(50)
	flipped := func(at int) []byte { return slices.Concat(all[:at], []byte{all[at] ^ 1}, all[at+1:]) }
	for name, piece := range map[string][]byte{
		"another id":       flipped(3),
		"another seq":      flipped(keyBytes + 5),
		"another tag":      flipped(entryBytes - 1),
		"one too few":      all[entryBytes:],
		"one twice":        slices.Concat(all[entryBytes:], all[entryBytes:2*entryBytes]),
		"half an entry":    all[entryBytes/2:],
		"one 65,536 times": slices.Concat(all, slices.Repeat(flipped(3)[:entryBytes], 1<<16)),
	} {
		disk := vfs.NewMem()
		x := open(t, disk, "ids", 0)
		arrival := x.Receive(sum)
		err := arrival.Take(piece)
		if err == nil {
			err = arrival.Finish()
		}
		_ = errors.Join(arrival.Close(), x.Close())
		if files, _ := disk.List("ids"); !errors.Is(err, ErrNotSealed) || len(files) > 0 {
			t.Errorf("%s gave %v, and left %v", name, err, files)
		}
	}
}
