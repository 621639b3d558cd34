package store

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Notices expire, but not the keys that list them by application. No pack has those, so they stay on the disk, among the archive's.
func TestHistoryWhoseNoticesHadExpiredIsReadAsBefore(t *testing.T) {
	t.Parallel()
	p := newPast(8, 200, 6)
	m := moverOn(t, vfs.NewMem(), t.TempDir(), 0)
	p.writeAbove(t, m.Store, 0)
	must(t, m.ExpireRecords(time.Unix(120, 0)))
	want := p.answers(t, m.Store)
	must(t, m.move(t, 200, 160))
	p.isWholeIn(t, m.Store, want)
}

// A node does without what over two thirds lack, and packs that history. The one peer that has it may come back later.
func TestWhatIsMendedAfterItsPackWasCopiedIsNotDropped(t *testing.T) {
	t.Parallel()
	p := newPast(9, 40, 6)
	for name, leaveOut := range map[string]func(*Block){
		"notices": func(b *Block) { b.Notices = Notices{} },
		"votes": func(b *Block) {
			b.Results = slices.Clone(b.Results)
			for i := range b.Results {
				b.Results[i].Record = nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := moverOn(t, vfs.NewMem(), t.TempDir(), 0)
			for _, b := range p.blocks {
				if b.Level.Height%3 == 0 {
					leaveOut(&b)
				}
				must(t, m.Write(b))
			}
			must(t, m.move(t, 40, 0))
			p.writeAbove(t, m.Store, 0)
			want := p.answers(t, m.Store)
			must(t, errors.Join(m.move(t, 40, 40), m.move(t, 40, 40)))
			if m.Floor() < 30 {
				t.Errorf("the floor is at %d", m.Floor())
			}
			p.isWholeIn(t, m.Store, want)
		})
	}
}

// A recovery uses heights again, so a pack of the new history may begin just where one that was given up ends.
func TestPacksOfTwoHistoriesAreNotJoined(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	givenUp, standing, joiner := moverOn(t, vfs.NewMem(), folder, 0), moverOn(t, vfs.NewMem(), folder, 1), moverOn(t, vfs.NewMem(), folder, 0)
	newPast(10, 40, 1).writeAbove(t, givenUp.Store, 0)
	p := newPast(11, 40, 1)
	p.writeAbove(t, standing.Store, 0)
	p.rejoin(t, joiner.Store, 30)
	must(t, errors.Join(givenUp.move(t, 15, 0), standing.move(t, 40, 0)))
	packs, err := joiner.Archive.Vouched(t.Context(), 0, []ed25519.PublicKey{givenUp.public(), standing.public()}, 1)
	if len(packs) < 2 {
		t.Fatalf("the histories' first packs end at different heights: %v", err)
	}
	if err := joiner.Adopt(t.Context(), packs); err == nil || joiner.Floor() > packs[0].Last {
		t.Errorf("it has its floor at %d, and the histories part before %d: %v", joiner.Floor(), packs[0].Last, err)
	}
}
