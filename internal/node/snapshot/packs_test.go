package snapshot

import (
	"crypto/ed25519"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// packedPast has its sealed heights a second apart, so that they make several packs.
func packedPast(t *testing.T) (p *past, folder string) { return newPastWith(t, 1000), t.TempDir() }

func (p *past) archiveIn(folder string) *archive.Archive {
	a, err := archive.Open(&archive.Config{Dir: folder}, record.Network{}, "test")
	p.must(err)
	return a
}

// pack moves all but the last height of a store to an archive, under a new key.
func (p *past) pack(s *store.Store, folder string) ed25519.PublicKey {
	public, key, _ := ed25519.GenerateKey(nil)
	s.Archive = p.archiveIn(folder)
	for mover, more := (store.Mover{Store: s, Key: key, Keep: 2 * time.Second}), true; more; {
		var err error
		more, err = mover.Copy(p.Context(), 2*heights)
		p.must(err)
	}
	return public
}

func (p *past) forgetfulDonor(before time.Time) *Donor {
	d := p.donor()
	p.must(d.store.ExpireRecords(before))
	return d
}

func TestAHoleIsFilledFromAnybodysPacks(t *testing.T) {
	p, folder := packedPast(t)
	key := p.pack(p.donor().store, folder)
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: p.leapingDonor()})
	got := p.fetch(a)
	a.Store.Archive = p.archiveIn(folder)
	search := a.Store.Archive.Search([]ed25519.PublicKey{key})
	for range heights {
		p.must(a.FillFromPacks(t.Context(), search))
	}
	if hole := a.Store.Hole(); hole.After.Height < leapHeight-2 || a.Store.Floor() > 0 {
		t.Errorf("it has the hole %+v, and its floor at %d", hole, a.Store.Floor())
	}
	p.fill(a)
	p.holds(a, got, 0)
}

// The first key's packs were made without the votes, the second's are lost, and the third's are of another history.
func TestVotesThatNoPeerHasComeFromThePacksOfAnEarlierKey(t *testing.T) {
	p, folder := packedPast(t)
	lastDate := time.UnixMilli(p.blocks[heights-2].Level.Total.Unix)
	lost := p.pack(p.forgetfulDonor(lastDate.Add(-2*time.Second)).store, folder)
	files, _ := filepath.Glob(filepath.Join(folder, "*", "packs", "*"))
	for _, file := range files {
		p.must(os.Remove(file))
	}
	keys := []ed25519.PublicKey{p.pack(p.forgetfulDonor(lastDate).store, folder), lost, p.pack(newPastWith(t, 1001).donor().store, folder), p.pack(p.donor().store, folder)}

	forgetful := peer{Donor: p.forgetfulDonor(lastDate)}
	a := p.asker(p.open(vfs.NewCrashableMem()), forgetful, forgetful)
	got := p.fetch(a)
	if lacking, _ := a.Store.NextLacking(0); lacking != 2 {
		t.Fatalf("the first height without votes is %d", lacking)
	}
	a.Store.Archive = p.archiveIn(filepath.Join(folder, "not mounted"))
	if err := a.MendFromPacks(t.Context(), a.Store.Archive.Search(keys), 1); !errors.Is(err, archive.ErrUnavailable) {
		t.Errorf("an archive that is away gave %v", err)
	}
	a.Store.Archive = p.archiveIn(folder)
	p.must(a.MendFromPacks(t.Context(), a.Store.Archive.Search(keys), 1))
	p.holds(a, got, 0)
}

func TestAPackOfNonsenseIsPassedOver(t *testing.T) {
	p, folder := packedPast(t)
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: p.leapingDonor()})
	p.fetch(a)
	a.Store.Archive = p.archiveIn(folder)
	for _, contents := range []archive.Extent{{Size: -1}, {Size: 1 << 50}, {Offset: -5, Size: 9}} {
		public, key, _ := ed25519.GenerateKey(nil)
		p.must(a.Store.Archive.Mark(t.Context(), key, &archive.Pack{Last: 4, Contents: contents}))
		if err := a.FillFromPacks(t.Context(), a.Store.Archive.Search([]ed25519.PublicKey{public})); err != nil || a.Store.Hole().After.Height > 0 {
			t.Errorf("contents at %+v gave %v", contents, err)
		}
	}
}
