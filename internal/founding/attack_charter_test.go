package founding

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
)

// initFounders returns the charter of four founders, as each of them makes it for `found join`, and their directories.
func initFounders(t *testing.T) (*meeting, Charter, map[string]string) {
	m, dirs := &meeting{TB: t}, map[string]string{}
	charter := meet(t, 4).Charter
	charter.Cards = nil
	for _, name := range []string{"ada", "ben", "cho", "dia"} {
		f, err := NewFounder(name, hall.Member{Operator: name, Family: "f"}, name+":1")
		m.check(err)
		dirs[name], charter.Cards = t.TempDir(), append(charter.Cards, f.Card)
		_, err = Init(dirs[name], f, home.Settings{Slots: 1})
		m.check(err)
	}
	return m, charter, dirs
}

// `found join` is Meet, and then a Step in each round. It asks for no consent,
// so a change.json beside the true charter must not be what it opens.
func TestFoundJoinAttendsOnlyItsOwnCharter(t *testing.T) {
	m, charter, dirs := initFounders(t)

	// Someone who can write to the folder has founded a network alone, and so holds all of its key.
	// It proposes to add the founders' public cards, and leaves their true charter beside that.
	stranger := found(t, 9)
	stranger.propose(Change{Add: charter.Cards})
	shared := stranger.Dir
	honest, err := Meet(t.TempDir(), charter)
	m.check(err)
	file, err := os.ReadFile(filepath.Join(honest.Dir, charterFile))
	m.check(err)
	m.check(publish(filepath.Join(shared, charterFile), file))

	folder, err := Meet(shared, charter)
	if err != nil || folder.ID == honest.ID {
		return // Either is right.
	}
	for name, dir := range dirs {
		stranger.dirs[name] = dir
	}
	stranger.Folder = folder
	stranger.hold(nil, nil, nil, nil)
	stranger.step("ada")
	h := stranger.home("ada")
	t.Errorf("ada asked to found a network of 4, and is now validator %d of %d in one whose key is all a stranger's: %v",
		h.Settings.Self, h.First.Size(), h.Genesis.Seal.Key == stranger.History.Chain[0].Seal.Key)
}

// The charter is swapped between two looks. The other is a founding too, so the command would print nothing unusual.
func TestFoundJoinIsNotFooledByASwappedCharter(t *testing.T) {
	m, charter, _ := initFounders(t)
	stuffed := charter
	stuffed.Cards = slices.Clone(charter.Cards)
	for i := range 9 {
		f, err := NewFounder(fmt.Sprint("z", i), hall.Member{Operator: "z", Family: "f"}, fmt.Sprint("z:", i+1))
		m.check(err)
		stuffed.Cards = append(stuffed.Cards, f.Card)
	}
	shared := t.TempDir()
	honest, err := Convene(shared, charter)
	m.check(err)
	for name, c := range map[string]Charter{"true": charter, "stuffed": stuffed} {
		file, err := c.Encode()
		m.check(err)
		m.check(publish(filepath.Join(shared, name), file))
	}
	var stop atomic.Bool
	stopped := make(chan struct{})
	defer func() { stop.Store(true); <-stopped }()
	go func() {
		defer close(stopped)
		for i := 0; !stop.Load(); i++ {
			os.Link(filepath.Join(shared, []string{"true", "stuffed"}[i%2]), filepath.Join(shared, "next"))
			os.Rename(filepath.Join(shared, "next"), filepath.Join(shared, charterFile))
			os.Remove(filepath.Join(shared, "next"))
		}
	}()
	const tries = 500
	fooled := 0
	for range tries {
		if folder, err := Convene(shared, charter); err == nil && folder.ID != honest.ID {
			fooled++
		}
	}
	if fooled > 0 {
		t.Errorf("in %d of %d tries, a founder of 4 went on to a charter with 9 more cards", fooled, tries)
	}
}
