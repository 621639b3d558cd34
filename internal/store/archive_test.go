package store

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

var (
	someApps      = []string{"a", "ab", "b", "rare"}
	someContracts = []string{"c", "cd", "d", "e", "rare"}
)

// A past is a random history of a block a second, whose heights link up. It has gaps, shared hearings, idle spells, and a recovery.
type past struct {
	blocks  []Block
	results []Result
	last    uint64 // seq
}

func newPast(seed, heights uint64, most int) *past {
	p, random, positions := new(past), rand.New(rand.NewPCG(seed, 1)), map[string]uint64{}
	pick := func(names []string) string {
		return names[min(random.IntN(len(names)), random.IntN(len(names)), random.IntN(len(names)))]
	}
	var link record.Link
	for height := uint64(1); height <= heights; height++ {
		b := Block{Level: Level{Height: height}, Notices: Notices{Ended: p.last, Height: height, List: make([]record.Notice, random.IntN(2))}}
		for i := range b.Notices.List {
			b.Notices.List[i].Standing.State = record.Result{Owner: pick(someApps), Asked: record.Submission{App: pick(someApps)}}
		}
		if random.IntN(4) == 0 && height < heights {
			p.blocks = append(p.blocks, b)
			continue
		}
		b.Level.Leaves, b.Seals = []record.Digest{seal.Leaf(record.Encode(record.Statement{Link: &link}))}, map[uint64][]byte{height: record.Number(height)}
		for range random.IntN(most) * min(1, int(height/25+1)%3) {
			var skipped uint64
			if height > heights/3 && p.last < 1e14 {
				skipped = 1e14
			}
			seq := p.last + 1 + skipped
			r := record.Result{Question: record.QuestionFor("a", fmt.Sprint(seq)), Request: record.Hash("request", record.Number(seq)), Contract: pick(someContracts), Owner: pick(someApps)}
			r.Asked.App, r.Final = pick(someApps), random.IntN(4) > 0
			if last := positions[r.Contract]; r.Final {
				r.Position, positions[r.Contract] = last+1000, last+1000
			} else if random.IntN(2) == 0 {
				r.Position = last + 5000 + 1 + seq%999 // so it ends before five that are ahead of it
			}
			statement := record.Encode(record.Statement{Result: &r, Seq: seq, Skipped: skipped})
			stored := NewResult(&r, seq, height, len(b.Level.Leaves), statement)
			hearing := []byte(strings.Repeat(fmt.Sprint("hearing ", height/3), 500))
			stored.Record, stored.Parts = r.Question[:], []record.Part{{Digest: record.Hash("hearing", hearing), Bytes: hearing}}
			b.Level.Leaves, b.Results = append(b.Level.Leaves, seal.Leaf(statement)), append(b.Results, stored)
			p.last = seq
		}
		b.Level.Total = record.Total{Ended: p.last, Unix: 1000 * int64(height)}
		link = record.Link{Height: height, Root: seal.NewTree(b.Level.Leaves).Root()}
		p.blocks, p.results = append(p.blocks, b), append(p.results, b.Results...)
	}
	return p
}

// answers reads a store in every way, from places all over a history. It gives "unavailable" for what the archive failed, or may be in the hole.
func (p *past) answers(t *testing.T, from *Store) map[string]string {
	s, all := from.ForClients(), map[string]string{}
	note := func(name ...any) func(any, error) {
		return func(answer any, err error) {
			all[fmt.Sprintln(name...)] = string(record.Encode(answer))
			if IsElsewhere(err) {
				all[fmt.Sprintln(name...)] = "unavailable"
			} else if err != nil {
				t.Fatal(name, err)
			}
		}
	}
	seqs, ranks := []uint64{0, 1e13, math.MaxUint64}, []uint64{0, 1 << 63, math.MaxUint64}
	for some := range slices.Chunk(p.results, 1+len(p.results)/25) {
		r := some[len(some)-1]
		seqs, ranks = append(seqs, r.Location.Seq), append(ranks, r.Rank, r.Rank-1)
		found, ok, err := s.Find(r.ID)
		note("Find", r.ID)([]any{found, ok}, err)
		note("Record", r.ID)(s.Record(r))
	}
	for i, seq := range seqs {
		most := 12
		if i < 3 {
			most = math.MaxInt
		}
		note("After", seq)(some(most, func(visit func(Result) bool) error { return s.After(seq, visit) }))
		note("Before", seq)(some(most, func(visit func(Result) bool) error { return s.Before(seq, visit) }))
		note("Notices", seq)(some(most, func(visit func(Notices) bool) error { return s.Notices(seq, 0, visit) }))
		for _, app := range someApps {
			note("OfOwner", app, seq)(some(most, func(visit func(uint64) bool) error { return s.OfOwner(app, seq, visit) }))
			note("SeqsOfApp", app, seq)(s.SeqsOfApp(app, seq, most))
			note("NextOfApp", app, seq)(s.NextOfApp(app, seq))
		}
	}
	note("Among")(some(math.MaxInt, func(visit func(Result) bool) error { return s.Among(slices.Sorted(slices.Values(seqs)), visit) }))
	for i, rank := range ranks {
		most := 7
		if i < 3 {
			most = math.MaxInt
		}
		for _, c := range someContracts {
			note("OnContract", c, rank)(some(most, func(visit func(Result) bool) error { return s.OnContract(c, rank, visit) }))
			note("DownContract", c, rank)(some(most, func(visit func(Result) bool) error { return s.DownContract(c, rank, visit) }))
		}
	}
	for _, b := range p.blocks {
		height := b.Level.Height
		note("Seal", height)(s.Seal(height))
		note("NextSealed", height)(s.NextSealed(height))
		note("SealedBefore", height)(s.SealedBefore(height))
		note("NextRecorded", height)(s.NextRecorded(height))
		if b.Seals != nil {
			note("Level", height)(s.Level(height))
		}
	}
	return all
}

func some[T any](most int, scan func(visit func(T) bool) error) (found []T, _ error) {
	err := scan(func(next T) bool {
		found = append(found, next)
		return len(found) < most
	})
	return found, err
}

// holds fails if a store gives any other answer, or fails the hall. It returns how many were unavailable.
func (p *past) holds(t *testing.T, s *Store, want map[string]string) (unavailable int) {
	t.Helper()
	for name, got := range p.answers(t, s) {
		if got == "unavailable" {
			unavailable++
		} else if got != want[name] {
			t.Fatalf("with the floor at %d, there is another answer to %s", s.Floor(), name)
		}
	}
	last := map[string]uint64{}
	for _, r := range p.results {
		if got, err := s.Locate(r.ID); err != nil || got[0] != r.indexed() {
			t.Fatalf("result %d has the value %x: %v", r.Location.Seq, got, err)
		}
		last[r.Owner] = r.Location.Seq
	}
	if got, err := s.ForClients().LastOfOwners(p.last); unavailable == 0 && !maps.Equal(got, last) {
		t.Fatalf("the owners' last results are %v, not %v: %v", got, last, err)
	}
	return unavailable
}

func (p *past) isWholeIn(t *testing.T, s *Store, want map[string]string) {
	t.Helper()
	if unavailable := p.holds(t, s, want); unavailable > 0 {
		t.Fatalf("%d answers are unavailable", unavailable)
	}
}

func (p *past) writeAbove(t *testing.T, s *Store, height uint64) {
	for _, b := range p.blocks[height:] {
		must(t, s.Write(b))
	}
}

// moverOn makes packs of ten heights.
func moverOn(t *testing.T, fs vfs.FS, folder string, validator byte) Mover {
	m := Mover{Store: open(t, fs), Key: ed25519.NewKeyFromSeed(slices.Repeat([]byte{validator}, ed25519.SeedSize)), Keep: 10 * time.Second}
	m.Archive = archiveIn(t, folder)
	return m
}

func archiveIn(t *testing.T, folder string) *archive.Archive {
	a, err := archive.Open(&archive.Config{Dir: folder}, record.Network{}, "test")
	must(t, err)
	return a
}

// move copies what is below a height, and drops what is below another.
func (m Mover) move(t *testing.T, copyBelow, dropBelow int64) error {
	for {
		copied, copyErr := m.Copy(t.Context(), uint64(copyBelow))
		dropped, err := m.Drop(t.Context(), time.Unix(dropBelow, 0).Add(m.Keep))
		if !copied && !dropped {
			return errors.Join(copyErr, err)
		}
	}
}

func packsIn(folder string) []string {
	names, _ := filepath.Glob(filepath.Join(folder, "*/packs/*"))
	return names
}

func TestArchivedHistoryIsReadAsBefore(t *testing.T) {
	t.Parallel()
	for seed, c := range []struct{ heights, most int }{{200, 2}, {200, 6}, {24, 700}} {
		p, disk, folder := newPast(uint64(seed), uint64(c.heights), c.most), vfs.NewMem(), t.TempDir()
		m := moverOn(t, disk, folder, 0)
		p.writeAbove(t, m.Store, 0)
		want := p.answers(t, m.Store)
		for _, below := range []int{c.heights / 2, c.heights} {
			must(t, errors.Join(m.move(t, int64(below), int64(below)), m.Close()))
			m = moverOn(t, disk, folder, 0)
			if m.Floor() >= uint64(below) || m.Floor()+15 < uint64(below) {
				t.Fatalf("asked to move what is below %d, it has its floor at %d", below, m.Floor())
			}
			p.isWholeIn(t, m.Store, want)
		}
		must(t, m.Backup(dir+"/backup"))
		restored, err := Open(disk, dir+"/backup")
		must(t, err)
		restored.Archive = m.Archive
		p.isWholeIn(t, restored, want)
	}
}

func TestSegmentsLeaveTheDiskAndValidatorsShareTheirPacks(t *testing.T) {
	t.Parallel()
	p, folder := newPast(1, 300, 6), t.TempDir()
	early, late := moverOn(t, vfs.NewMem(), folder, 0), moverOn(t, vfs.NewMem(), folder, 1)
	for i, b := range p.blocks {
		must(t, errors.Join(early.Write(b), late.Write(b), early.move(t, int64(i), int64(i))))
	}
	if files, _ := early.segments.Files(); len(files) > 5 {
		t.Errorf("it still has %v", files)
	}
	packs := packsIn(folder)
	must(t, late.move(t, 299, 299))
	if !slices.Equal(packsIn(folder), packs) || late.Floor() != early.Floor() {
		t.Errorf("one validator made %d packs, and two made %d", len(packs), len(packsIn(folder)))
	}
}

func TestAFaultyArchiveGivesNoFalseAnswerAndDoesNotFailTheHall(t *testing.T) {
	t.Parallel()
	p, disk, folder := newPast(3, 60, 6), vfs.NewMem(), t.TempDir()
	m := moverOn(t, disk, folder, 0)
	p.writeAbove(t, m.Store, 0)
	want := p.answers(t, m.Store)
	must(t, errors.Join(m.move(t, 60, 30), m.Close()))
	m = moverOn(t, disk, folder, 0)
	other, _ := os.ReadFile(packsIn(folder)[0])
	name := packsIn(folder)[1]
	sound, _ := os.ReadFile(name)
	spoilt := [][]byte{nil, other, sound[:len(sound)-1]}
	for at := 0; at < len(sound); at += len(sound) / 20 {
		spoilt = append(spoilt, slices.Concat(sound[:at], []byte{sound[at] ^ 1}, sound[at+1:]))
	}
	second, _ := m.pack(2)
	for _, content := range spoilt {
		must(t, os.WriteFile(name, content, 0o600))
		m.Archive = archiveIn(t, folder)
		p.holds(t, m.Store, want)
		if err := m.Archive.Verify(t.Context(), second); !archive.IsLost(err) {
			t.Fatalf("a check of a damaged pack gave %v", err)
		}
	}

	m.Archive = archiveIn(t, filepath.Join(folder, "away"))
	if p.holds(t, m.Store, want) == 0 || m.Archive.FailedReads() == 0 {
		t.Fatal("nothing needed the archive")
	}
	p.hasRecent(t, m.Store, m.Dropped()+1)
}

// hasRecent fails unless the results from a seq on, and their events, can be read.
func (p *past) hasRecent(t *testing.T, s *Store, from uint64) {
	t.Helper()
	recent, all := s.ForClients(), func(Result) bool { return true }
	for _, r := range p.results {
		if seq := r.Location.Seq; seq >= from {
			_, _, findErr := recent.Find(r.ID)
			_, recordErr := recent.Record(r)
			_, appErr := recent.SeqsOfApp(r.Asker, seq, 99)
			must(t, errors.Join(findErr, recordErr, appErr, recent.After(seq-1, all), recent.Notices(seq, 0, func(Notices) bool { return true })))
		}
	}
}

func TestNothingIsDroppedUntilTheArchiveGivesItBack(t *testing.T) {
	t.Parallel()
	p, folder := newPast(4, 60, 6), filepath.Join(t.TempDir(), "archive")
	m := moverOn(t, vfs.NewMem(), folder, 0)
	p.writeAbove(t, m.Store, 0)
	want := p.answers(t, m.Store)
	if err := m.move(t, 60, 60); !errors.Is(err, archive.ErrUnavailable) || m.Floor() > 0 {
		t.Fatalf("with no archive, the floor is at %d: %v", m.Floor(), err)
	}
	must(t, errors.Join(os.Mkdir(folder, 0o700), m.move(t, 60, 0)))
	packs := packsIn(folder)
	must(t, errors.Join(os.Remove(packs[0]), os.WriteFile(packs[2], []byte("a lie"), 0o600)))
	for _, floor := range []uint64{0, 2} {
		if err := m.move(t, 60, 60); !archive.IsLost(err) && m.floor.Load().Packs == floor {
			t.Fatalf("it did not tell of a lost pack: %v", err)
		}
	}
	must(t, m.move(t, 60, 60))
	if m.Floor() < 50 {
		t.Errorf("the floor is at %d", m.Floor())
	}
	m.Archive = archiveIn(t, folder)
	p.isWholeIn(t, m.Store, want)
}

// crashesOf returns the disks that a loss of power could leave during a job. Its store is opened and prepared first.
func crashesOf(t *testing.T, folder string, prepare, job func(Mover)) (crashes []*vfs.MemFS) {
	var mu sync.Mutex
	var begun bool
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	m := moverOn(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if begun && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), folder, 0)
	prepare(m)
	mu.Lock()
	begun = true
	mu.Unlock()
	job(m)
	must(t, m.Close())
	return crashes
}

func TestPowerLossWhileMovingOrAdoptingLosesNothing(t *testing.T) {
	t.Parallel()
	p, folder := newPast(5, 34, 2), t.TempDir()
	var want map[string]string
	for _, disk := range crashesOf(t, folder, func(m Mover) {
		p.writeAbove(t, m.Store, 0)
		want = p.answers(t, m.Store)
		must(t, m.Flush())
	}, func(m Mover) { must(t, m.move(t, 34, 34)) }) {
		m := moverOn(t, disk, folder, 0)
		must(t, m.move(t, 34, 34))
		p.isWholeIn(t, m.Store, want)
		must(t, m.Close())
	}

	for _, had := range []int{0, 13} {
		for _, disk := range crashesOf(t, folder, func(m Mover) {
			(&past{blocks: p.blocks[:had]}).writeAbove(t, m.Store, 0)
			p.rejoin(t, m.Store, 24)
			must(t, m.Flush())
		}, func(m Mover) { must(t, m.adoptFrom(t, m.public())) }) {
			m := moverOn(t, disk, folder, 0)
			p.holds(t, m.Store, want)
			must(t, m.adoptFrom(t, m.public()))
			p.isWholeIn(t, m.Store, want)
			must(t, m.Close())
		}
	}
}

// The archive has lost the second pack, and a peer gives those heights.
func TestAHoleIsFilledFromPacksAndFromPeersInTurn(t *testing.T) {
	t.Parallel()
	p, folder := newPast(12, 80, 6), t.TempDir()
	want, before := p.wholeAnswers(t), moverOn(t, vfs.NewMem(), folder, 0)
	p.writeAbove(t, before.Store, 0)
	must(t, errors.Join(before.move(t, 70, 0), os.Remove(packsIn(folder)[1])))
	m := moverOn(t, vfs.NewMem(), folder, 0)
	p.rejoin(t, m.Store, 55)
	if err := m.adoptFrom(t, m.public()); !archive.IsLost(err) || m.floor.Load().Packs != 1 || p.holds(t, m.Store, want) == 0 {
		t.Fatalf("it has its floor at %d, and the hole %+v: %v", m.Floor(), m.Hole(), err)
	}
	p.fill(t, m.Store, 25)
	must(t, errors.Join(m.move(t, 70, 0), m.adoptFrom(t, m.public())))
	m.Archive = archiveIn(t, folder)
	p.isWholeIn(t, m.Store, want)
}

func TestPacksAreAdoptedOnlyOnEnoughMarksAndIfTheyLeadToTheStoresHistory(t *testing.T) {
	t.Parallel()
	p, lie, folder := newPast(6, 60, 6), newPast(7, 60, 4), t.TempDir()
	var keys []ed25519.PublicKey
	var fewest uint64
	for v, history := range []*past{lie, p, p} {
		m := moverOn(t, vfs.NewMem(), folder, byte(v))
		history.writeAbove(t, m.Store, 0)
		must(t, m.move(t, int64(60-10*v), 0))
		keys = append(keys, m.public())
		fewest, _, _ = m.lastPack()
	}
	marks := func(v int) string {
		return filepath.Join(filepath.Dir(packsIn(folder)[0]), "../marks", fmt.Sprintf("%x", []byte(keys[v][:8])))
	}
	joiner := moverOn(t, vfs.NewMem(), folder, 3)
	packs, err := joiner.Archive.Vouched(t.Context(), 0, keys, 2)
	p.rejoin(t, joiner.Store, 50)
	must(t, errors.Join(err, joiner.Adopt(t.Context(), packs), joiner.MarkAll(t.Context())))
	if own, _ := joiner.Archive.Vouched(t.Context(), 0, []ed25519.PublicKey{joiner.public()}, 1); len(packs) != int(fewest) || len(own) != int(fewest) {
		t.Errorf("two had marked %d packs; it took %d, and marked %d", fewest, len(packs), len(own))
	}

	misled := moverOn(t, vfs.NewMem(), folder, 0)
	p.rejoin(t, misled.Store, 35)
	if misled.adoptFrom(t, keys[0]) == nil || !misled.Hole().Exists() {
		t.Error("another history filled the hole")
	}
	must(t, errors.Join(os.RemoveAll(marks(1)), os.CopyFS(marks(1), os.DirFS(marks(0)))))
	if packs, err := joiner.Archive.Vouched(t.Context(), 0, keys, 2); len(packs) > 0 || err != nil {
		t.Errorf("a liar's marks in another's place vouched for %d packs: %v", len(packs), err)
	}
}
