package replica

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/steering"
	"github.com/tallyhall/tallyhall/internal/store"
)

const says = `{"closed":true,"began":"1970-01-01T00:00:00Z","hours":53}`

// patient makes a story one whose answers wait on the shelf.
func (s *story) patient(window time.Duration) *story {
	s.genesis.Hall.AppealWindow, s.genesis.Hall.Patience, s.genesis.Hall.Steering = window, time.Hour, steering.Defaults()
	s.genesis.Hall.Applications[0].Allowance = 100
	return s
}

// votes are every validator's shares, and all that it owes to hearings. On a subject
// that is dark, it says that it cannot get the pages.
func (s *story) votes(dark func(*kernel.Matter) bool) (entries [][]byte) {
	for v, secret := range s.secrets {
		var records record.Records
		for _, link := range s.Unsealed() {
			records.Shares = append(records.Shares, secret.Sign(s.network, link.Height, link.Root))
		}
		for _, d := range s.hall.Duties(record.Validator(v)) {
			salt := record.Hash("salt", record.Number(d.Hearing), record.Number(v))
			switch {
			case d.Kind == kernel.Sit && dark != nil && dark(d.Matter):
				records.Excuses = append(records.Excuses, record.Excuse{Hearing: d.Hearing, Trouble: record.NoPages})
			case d.Kind == kernel.Sit:
				said, err := d.Case.Template().ParseAnswer([]byte(says))
				s.must(err)
				records.Commits = append(records.Commits, record.CommitTo(d.Voter(d.To), d.Case.Template().PackVote(d.Case.VoteOf(said)), record.Salt(salt[:])))
			case d.Kind == kernel.Reveal:
				records.Reveals = append(records.Reveals, record.Reveal{Hearing: d.Hearing, Salt: record.Salt(salt[:])})
				if d.Explain {
					records.Reveals[len(records.Reveals)-1].Explanation = &record.Explanation{Evidence: []record.Evidence{{Source: 1, Passage: strings.Repeat(salt.String(), 3)}}}
				}
			}
		}
		entries = append(entries, s.entry(v, records))
	}
	return entries
}

// Questions wait in their windows, are appealed there, are parked, and end. The power
// fails after every block in turn, a backup is taken, and some checkpoints are never saved.
func TestTheShelfIsRecoveredFromAnyBlock(t *testing.T) {
	const asked = 24
	s := newStory(t).patient(25 * time.Second)
	s.Replica = s.open(s.disk)
	s.found()
	s.block(s.carry(s.request(record.Create, "more", "port_closure", "["+policy("p1")+","+policy("p2")+"]")))
	var disks []*vfs.MemFS
	var parked, shelved, checkpoints int
	for i := 0; s.EndedCount() < asked; i++ {
		if i == 300 {
			t.Fatalf("only %d have ended: %+v", s.EndedCount(), s.hall.Census())
		}
		entries := s.votes(func(m *kernel.Matter) bool { return i < 40 && m.Hearing%4 == 0 })
		if i < asked {
			entries = append(entries, s.carry(s.request(record.Ask, fmt.Sprint(i), []string{"p", "p1", "p2"}[i%3], "{}"), s.ask("0")))
		} else if i%5 == 0 {
			entries = append(entries, s.carry(s.appeal(fmt.Sprint(i-asked))))
		}
		s.log = append(s.log, s.next(entries...))
		applied, err := s.Apply(s.Inspect(s.log[len(s.log)-1]))
		s.must(err)
		if applied.Sign != nil {
			s.roots[applied.Sign.Height] = applied.Sign.Root
		}
		if applied.Checkpoint != nil {
			checkpoints++
		}
		if applied.Checkpoint != nil && checkpoints%3 != 0 {
			s.must(s.Save(applied.Checkpoint))
		}
		disks = append(disks, s.disk.CrashClone(vfs.CrashCloneCfg{}))
		if i%7 == 0 {
			disks = append(disks, s.backUp())
		}
		parked, shelved = max(parked, s.hall.Census().Parked), max(shelved, s.hall.Census().Shelved)
	}
	s.block(s.shares()...)
	want, err := s.History(0, 100, true)
	s.must(err)
	appealed := func(e Ended) bool { return s.verify(*e.Proof).Result.Rounds > 1 }
	if parked == 0 || shelved < asked/2 || !slices.ContainsFunc(want, appealed) {
		t.Fatalf("the story had at most %d parked and %d shelved, or no appeal", parked, shelved)
	}
	s.must(s.Scrub(t.Context(), tireless))

	digest := s.digest()
	for i, disk := range disks {
		r := s.open(disk)
		s.must(r.scrubState(t.Context(), tireless))
		for _, raw := range s.log[r.Now().Height:] {
			block, err := r.InspectLate(raw)
			s.must(err)
			applied, err := r.Apply(block)
			s.must(err)
			if root, sealed := s.roots[raw.Height]; sealed != (applied.Sign != nil) || sealed && applied.Sign.Root != root {
				t.Fatalf("disk %d: height %d has another root", i, raw.Height)
			}
		}
		if got, _ := r.History(0, 100, true); !reflect.DeepEqual(got, want) || r.digest() != digest {
			t.Fatalf("disk %d: the history or the state differs", i)
		}
	}
}

func (s *story) appeal(key string) record.Request {
	return s.request(record.Appeal, "appeal-"+key, record.QuestionFor("app", key).String(), "")
}

// backUp returns a disk that holds only a backup of the store.
func (s *story) backUp() *vfs.MemFS {
	s.must(s.store.Backup("backup"))
	restored := vfs.NewMem()
	_, err := vfs.Clone(s.disk, restored, "backup", "store")
	s.must(err)
	s.must(s.disk.RemoveAll("backup"))
	return restored
}

// waiting returns a story that has saved a checkpoint with answers on its shelf.
func waiting(t *testing.T) *story {
	s := newStory(t).patient(time.Hour)
	s.Replica = s.open(s.disk)
	s.found()
	for i := range 20 {
		s.block(append(s.votes(nil), s.carry(s.ask(fmt.Sprint(i))))...)
	}
	for s.block(s.votes(nil)...).Checkpoint == nil {
	}
	return s
}

func TestAShelfOfAnotherHeightIsDamage(t *testing.T) {
	s := waiting(t)
	older := s.disk.CrashClone(vfs.CrashCloneCfg{})
	for s.block(s.votes(nil)...).Checkpoint == nil {
	}
	for name, spoil := range map[string]func(disk vfs.FS){
		"the shelf is gone":      func(disk vfs.FS) { s.must(disk.RemoveAll("store/shelf")) },
		"the checkpoint is gone": func(disk vfs.FS) { s.must(disk.Remove("store/checkpoint.s2")) },
		"the shelf is older": func(disk vfs.FS) {
			s.must(disk.RemoveAll("store/shelf"))
			_, err := vfs.Clone(older, disk, "store/shelf", "store/shelf")
			s.must(err)
		},
	} {
		disk := s.disk.CrashClone(vfs.CrashCloneCfg{})
		spoil(disk)
		db, err := store.Open(disk, "store")
		s.must(err)
		if _, err := Open(s.network, s.genesis, 0, db); !isDamage(err) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestChangesToTheShelfBringACheckpointForward(t *testing.T) {
	s := newStory(t)
	s.genesis.CheckpointEvery = time.Hour
	s.Replica = s.open(s.disk)
	s.found()
	s.store.Shelf.Put([]byte("zz"), make([]byte, leastUnsaved))
	for range 20 {
		if s.block(s.shares()...).Checkpoint != nil {
			return
		}
	}
	t.Error("they are still in memory")
}

func TestReadersSeeEveryShelvedQuestionWhileCheckpointsAreSaved(t *testing.T) {
	s := waiting(t)
	var others sync.WaitGroup
	for range 2 {
		others.Go(func() {
			for s.Now().Height < 80 {
				s.Read(func(h *hall.Hall) {
					found := 0
					for range h.InMemory {
						found++
					}
					for range h.AllShelved() {
						found++
					}
					if found != h.Open() || h.Question(record.QuestionFor("app", "3")) == nil {
						t.Errorf("found %d of %d", found, h.Open())
					}
				})
			}
		})
	}
	for i := 20; s.Now().Height < 80; i++ {
		s.block(append(s.votes(nil), s.carry(s.ask(fmt.Sprint(i))))...)
	}
	others.Wait()
}

func TestACheckpointDoesNotGrowWithTheContractsThatWait(t *testing.T) {
	const contracts = 300
	s := waiting(t)
	var policies []string
	var asks []record.Request
	for i := range contracts {
		id := fmt.Sprint("a-policy-with-a-long-name-", i)
		policies, asks = append(policies, policy(id)), append(asks, s.request(record.Ask, id, id, "{}"))
	}
	s.enter(s.carry(s.request(record.Create, "many", "port_closure", "["+strings.Join(policies, ",")+"]")))
	before := len(snapshotOf(s.hall))
	s.block(s.carry(asks...))
	for range 120 { // and until the hearings have been forgotten
		s.block(s.votes(nil)...)
	}
	if grown := len(snapshotOf(s.hall)) - before; s.hall.Census().Shelved < contracts || grown > 10*contracts {
		t.Errorf("it has grown by %d bytes, with %+v", grown, s.hall.Census())
	}
}

func snapshotOf(h *hall.Hall) []byte { return bytes.Join(slices.Collect(h.Freeze()), nil) }
