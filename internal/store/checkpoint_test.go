package store

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// shelve leaves one small and one bulky row, which name the height.
func shelve(s *Store, height byte) {
	for _, table := range []string{"aa", "qq"} {
		s.Shelf.Delete(append([]byte(table), height-1))
		s.Shelf.Put(append([]byte(table), height), []byte{height})
	}
}

// heightOf returns that of a store's checkpoint, and fails unless its shelf is of the same.
func heightOf(t *testing.T, s *Store) (height byte) {
	t.Helper()
	checkpoint, err := s.Checkpoint()
	must(t, err)
	var rows []byte
	for _, table := range []string{"aa", "qq"} {
		for _, value := range s.Shelf.From([]byte(table)) {
			rows = append(rows, value...)
		}
	}
	if checkpoint != nil {
		height = checkpoint[0]
	}
	if saved, _ := s.Shelf.Saved(); saved != uint64(height) || !bytes.Equal(rows, bytes.Repeat(checkpoint, 2)) {
		t.Fatalf("the checkpoint is %v, and the shelf, of height %d, has %v", checkpoint, saved, rows)
	}
	return height
}

// lockedApart takes no file's lock while a crash is copied. Pebble's disk in memory
// read-locks itself twice for that, and hangs if a copy begins in between.
type lockedApart struct {
	vfs.FS
	copying *sync.Mutex
}

func (fs lockedApart) Lock(name string) (io.Closer, error) {
	fs.copying.Lock()
	defer fs.copying.Unlock()
	return fs.FS.Lock(name)
}

// The power fails just before each write to the disk in turn: while checkpoints are
// saved, while a peer's is adopted, and while the store opens after that.
func TestPowerLossNeverPartsACheckpointFromItsShelf(t *testing.T) {
	const peers = 9
	donor := open(t, vfs.NewMem())
	defer donor.Close()
	shelve(donor, peers)
	must(t, donor.SaveCheckpoint(donor.Shelf.Cut(peers), []byte{peers}))

	var mu sync.Mutex
	var saved byte
	crashes := map[*vfs.MemFS]byte{}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	failing := errorfs.Wrap(lockedApart{disk, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && saved > 0 {
			for _, kept := range []int{0, 50} {
				crashes[disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})] = saved
			}
		}
		return nil
	}))
	durable := func(height byte, err error) {
		must(t, err)
		mu.Lock()
		defer mu.Unlock()
		saved = height
	}
	s := open(t, failing)
	for height := byte(1); height <= 5; height++ {
		shelve(s, height)
		if cut := s.Shelf.Cut(uint64(height)); height != 3 {
			durable(height, s.SaveCheckpoint(cut, []byte{height}))
		}
	}
	arrival, err := s.Shelf.Receive(donor.Shelf.Saved())
	must(t, err)
	view := donor.Shelf.View()
	piece, err := view.Next()
	must(t, err)
	must(t, view.Close())
	must(t, arrival.Take(piece))
	must(t, arrival.Close())
	durable(peers, s.AdoptCheckpoint(peers, []byte{peers}))
	must(t, s.Close())
	must(t, open(t, failing).Close())

	for disk, saved := range crashes {
		s := open(t, disk)
		if height := heightOf(t, s); height < saved {
			t.Fatalf("checkpoint %d was saved, and %d is left", saved, height)
		}
		must(t, s.Close())
	}
}

func TestBackupsAndDonorsGetACheckpointWithItsOwnShelf(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, disk)
	defer s.Close()
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() {
		for height := byte(1); height <= 40; height++ {
			shelve(s, height)
			s.Fail(s.SaveCheckpoint(s.Shelf.Cut(uint64(height)), []byte{height}))
		}
	})
	for i, height := 0, byte(0); height < 40; i++ {
		must(t, s.Backup(fmt.Sprint("backup", i)))
		restored, err := Open(disk, fmt.Sprint("backup", i))
		must(t, err)
		height = heightOf(t, restored)
		must(t, restored.Close())
		if height == 0 {
			continue
		}
		saved, rows, err := s.OpenState()
		must(t, err)
		checkpoint, _ := io.ReadAll(saved)
		piece, _ := rows.Next()
		saved.Close()
		rows.Close()
		if !bytes.HasSuffix(piece, checkpoint) {
			t.Fatalf("checkpoint %v came with the rows %v", checkpoint, piece)
		}
	}
}
