package replica

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	packs "github.com/tallyhall/tallyhall/internal/store/archive"
)

// The story's replica keeps everything. The others share an archive, drop what they may, and lose power now and then.
func TestReplicasThatHaveDroppedDifferentAmountsSignTheSameRoots(t *testing.T) {
	s, random, folder := begin(t), rand.New(rand.NewPCG(1, 2)), t.TempDir()
	taken := map[record.Kind]int{}
	for i := range 180 {
		old := fmt.Sprint(random.IntN(min(i+1, 20)))
		id := record.QuestionFor("app", old).String()
		requests := []record.Request{
			s.request(record.Appeal, fmt.Sprint("late-", i), id, ""),
			s.request(record.Erase, fmt.Sprint("erase-", i), "p", id),
			{Kind: record.SealPeriod, Body: fmt.Appendf(nil, `{"owner": "app", "nonce": "%d"}`, i), Signature: make([]byte, ed25519.SignatureSize)},
		}
		if isBusy := i%100 < 20; isBusy { // In between, all of the owner's results leave the disk.
			retry := record.Tie{RetryOf: id}
			requests = append(requests, s.ask(fmt.Sprint(i)), s.ask(old), s.request(record.Ask, old, "p", `{"detail": "north"}`),
				s.request(record.Ask, fmt.Sprint("retry-", i), "p", string(retry.Encode())))
		}
		for _, reply := range s.block(append(s.shares(), s.carry(requests...))...).Effects.Replies {
			if reply.Refusal == nil {
				taken[reply.Kind]++
			}
		}
	}
	const claims = 40 // Repeats and retries come on top.
	if taken[record.Ask] <= int(s.EndedCount()) || taken[record.Erase] == 0 || taken[record.SealPeriod] == 0 || s.EndedCount() <= claims {
		t.Fatalf("%d questions ended, and it took only %v", s.EndedCount(), taken)
	}

	for _, keep := range []time.Duration{time.Second, 7 * time.Second, 30 * time.Second} {
		disk := vfs.NewCrashableMem()
		r := s.open(disk)
		for crashAt := uint64(13); r.Now().Height < uint64(len(s.log)); {
			if r.Now().Height == crashAt {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				r, crashAt = s.open(disk), crashAt+13
			}
			s.replayNext(r)
			s.dropOld(r, folder, keep)
		}
		if r.store.Dropped() == 0 {
			t.Errorf("keeping %v, it dropped no result", keep)
		}
	}
}

func (s *story) replayNext(r *Replica) {
	raw := s.log[r.Now().Height]
	applied, err := r.Apply(r.Inspect(raw))
	s.must(err)
	var root record.Digest
	if applied.Sign != nil {
		root = applied.Sign.Root
	}
	if root != s.roots[raw.Height] {
		s.Fatalf("with the floor at %d, height %d has another root", r.store.Floor(), raw.Height)
	}
	if applied.Checkpoint != nil {
		s.must(r.Save(applied.Checkpoint))
	}
}

func (s *story) dropOld(r *Replica, folder string, keep time.Duration) {
	var err error
	r.store.Archive, err = packs.Open(&packs.Config{Dir: folder}, s.network, "test")
	s.must(err)
	mover := store.Mover{Store: r.store, Key: s.keys[int(keep.Seconds())%validators], Keep: keep}
	checkpoint, _ := r.store.Shelf.Saved()
	for more := true; more; {
		copied, copyErr := mover.Copy(s.Context(), checkpoint)
		dropped, err := mover.Drop(s.Context(), time.UnixMilli(r.Now().Unix))
		s.must(cmp.Or(copyErr, err))
		more = copied || dropped
	}
}
