package upgrade

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/upgrade/legacy"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestEarlierExamplesStillRunAndTheFaultyAreKnown(t *testing.T) {
	sound := []string{"bounty", "inspection_score", "port_reports"}
	files, _ := filepath.Glob("testdata/rules-*/*.yaml")
	if len(files) != len(faults)+len(sound)+1 { // The first two earthquake_covers have the same fault.
		t.Fatalf("there are %d examples and recipes", len(files))
	}
	for _, file := range files {
		source, err := os.ReadFile(file)
		check(t, err)
		parsed, err := contract.Parse(source)
		check(t, err)
		if refusal := parsed.Outdated(); refusal != nil {
			t.Errorf("%s is refused: %v", parsed.Name, refusal)
		}
		isSound := slices.Contains(sound, parsed.Name) && strings.Contains(file, "rules-2")
		if fault := faultOf(source); strings.Contains(fault, parsed.Name) == isSound {
			t.Errorf("%s is said to have the fault %q", parsed.Name, fault)
		}
	}

	recipes, err := os.ReadFile("../../docs/RECIPES.md")
	check(t, err)
	mended := strings.Split(string(recipes), "```")
	for _, name := range examples.All {
		mended = append(mended, string(examples.Source(name)))
	}
	for _, source := range mended {
		if fault := faultOf([]byte(source)); fault != "" {
			t.Errorf("a template of today is said to be faulty: %s", fault)
		}
	}
}

func TestAMarketOfAnyWordingThatLacksAPeriodIsNamed(t *testing.T) {
	source, err := os.ReadFile("testdata/rules-2/event_market.yaml")
	check(t, err)
	reworded := strings.Replace(string(source), "Has this happened, and if so when?", "When did this occur?", 1)
	if fault := faultOf([]byte(reworded)); !strings.HasPrefix(fault, "its award goes by when") {
		t.Errorf("its fault is %q", fault)
	}
}

func TestAnInstallGoesOnFromAnyStep(t *testing.T) {
	for done := range 5 {
		h := &home.Home{Dir: t.TempDir()}
		work := workingCopy{h, workDir(h), legacy.Format4}
		for dir, format := range map[string]int{h.Data(): legacy.Format4, work.dir: home.Format} {
			for _, name := range []string{storeDir, logDir, "."} {
				check(t, os.MkdirAll(filepath.Join(dir, name), 0o700), os.WriteFile(filepath.Join(dir, name, home.FormatFile), []byte(home.FormatMark(format)), 0o600))
			}
		}
		check(t, os.Mkdir(asideDir(h, work.format), 0o700))
		steps := [][3]string{{storeDir, h.Data(), OldData(h)}, {storeDir, work.dir, h.Data()}, {logDir, h.Data(), OldData(h)}, {logDir, work.dir, h.Data()}}
		for _, step := range steps[:done] {
			check(t, move(step[0], step[1], step[2]))
		}
		if h.CheckFormat() == nil || !work.isComplete() {
			t.Fatalf("after %d steps a node would start, or the upgrade would start over", done)
		}

		check(t, work.install())
		for dir, want := range map[string]int{OldData(h): legacy.Format4, h.Data(): home.Format} {
			for _, name := range []string{storeDir, logDir, "."} {
				if mark, _ := os.ReadFile(filepath.Join(dir, name, home.FormatFile)); string(mark) != home.FormatMark(want) {
					t.Errorf("after %d steps and a new try, %s has %q", done, filepath.Join(dir, name), mark)
				}
			}
		}
	}
}

// The checkpoint is of height 10, and height 14 seals it.
func TestNothingThatAClientCouldSeeMayFollowTheCheckpoint(t *testing.T) {
	level := func(height uint64, leaves int, sealed bool) store.Block {
		b := store.Block{Level: store.Level{Height: height, Leaves: make([]record.Digest, leaves)}, Seals: map[uint64][]byte{}}
		if sealed {
			b.Seals[height] = []byte{1}
		}
		return b
	}
	own, notice := level(14, 3, true), store.Block{Notices: store.Notices{Height: 12, List: []record.Notice{{Kind: "parked"}}}}
	for want, blocks := range map[string][]store.Block{
		"":         {level(10, 9, true), level(12, 2, true), own, level(17, 2, true)},
		"block 11": {level(11, 3, true), own},
		"block 12": {notice, own},
		"block 14": {level(14, 4, true)},
		"block 15": {own, level(15, 2, false)},
		"block 16": {own, level(16, 3, true), level(17, 2, true)},
	} {
		s, err := store.Open(vfs.NewMem(), "store")
		check(t, err)
		for _, b := range blocks {
			check(t, s.Write(b))
		}
		old := &source{Checkpoint: &legacy.Checkpoint{Head: stream.Head{Now: stream.Moment{Height: 10}}}, store: s, vouched: 14}
		old.link.Height, err = s.LastSealed()
		what, failed := old.storedAfter()
		check(t, err, failed, s.Close())
		if !strings.Contains(what, want) || (what == "") != (want == "") {
			t.Errorf("got %q; want %q", what, want)
		}
	}
}

func TestALatecomerGivesUpNoSeal(t *testing.T) {
	h := &home.Home{Dir: t.TempDir()}
	old, err := pebble.Open(filepath.Join(h.StoreDir(), resultsDir), nil)
	check(t, err)
	level := append(record.Encode(record.Total{}), make([]byte, 4*len(record.Digest{}))...)
	check(t, old.Set(oldKey(oldLevels, 20), level, nil), old.Set(oldKey(oldSeals, 20), []byte{1}, nil), old.Flush(), old.Close())
	work := workingCopy{h, workDir(h), legacy.Format4}
	_, err = work.keepResults(t.Context(), &Certificate{lastOldSeal: 20}, nil)
	check(t, err)
	if _, err := work.keepResults(t.Context(), &Certificate{lastOldSeal: 14}, nil); err == nil || !strings.Contains(err.Error(), "has a seal of block 20") {
		t.Errorf("got %v", err)
	}
}

func TestAnOldRecordGetsItsSharedHearingsBack(t *testing.T) {
	const height = 3*oldEraHeights + 1
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	check(t, err)
	defer db.Close()
	cuts := []oldCut{{At: 2, Part: [16]byte{1}}, {At: 12, Part: [16]byte{2}}}
	check(t, db.Set(oldKey(oldVotes, height, 5), append(record.Encode(cuts), "a , ."...), nil), db.Set(append(oldKey(oldParts, 3), cuts[0].Part[:]...), []byte("hearing!"), nil))
	if whole, err := (oldHistory{db: db}).record(height, 5); err == nil {
		t.Errorf("a part is missing, and the record is %q", whole)
	}
	check(t, db.Set(append(oldKey(oldParts, 3), cuts[1].Part[:]...), []byte("an appeal"), nil))
	if whole, err := (oldHistory{db: db}).record(height, 5); string(whole) != "a hearing!, an appeal." {
		t.Errorf("got %q, %v", whole, err)
	}
}
