package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/ids"
	"github.com/tallyhall/tallyhall/internal/store/shelf"
)

const (
	heights          = 5 // sealed ones: 2, 4, and so on
	framesPerHeight  = 6 // its heading, three notices and two results
	checkpointHeight = 2*heights - 1

	// epoch is fixed, since fuzzing shares frames among processes, and so far
	// ahead that every vote record is still wanted.
	epoch = 1 << 42
)

// A past is the true history of a network, with a checkpoint near its end.
type past struct {
	testing.TB
	key        seal.PublicKey
	blocks     []store.Block
	notices    []store.Notices // of every height, sealed or not
	checkpoint *replica.Checkpoint
}

func votesOf(seq uint64) []byte { return fmt.Append(nil, "votes ", seq) }

func statementOf(seq uint64) record.Statement {
	return record.Statement{Result: &record.Result{Question: record.QuestionID{byte(seq)}, Record: record.Hash("record", votesOf(seq))}}
}

func newPast(t testing.TB) *past { return newPastWith(t, 1) }

// newPastWith takes the milliseconds between sealed heights.
func newPastWith(t testing.TB, step int64) *past {
	group, secrets, _ := seal.Deal(1, rand.NewChaCha8([32]byte{}))
	var sum ids.Sum
	for seq := uint64(1); seq < checkpointHeight; seq++ {
		sum.Add(record.QuestionID{byte(seq)}, ids.NewValue(seq, record.Digest{}, seal.Leaf(record.Encode(statementOf(seq)))))
	}
	content := append(record.Encode(sum), bytes.Repeat([]byte("hall"), chunkBytes/3)...)
	p := &past{TB: t, key: group.Key, checkpoint: &replica.Checkpoint{Content: [][]byte{content}}}
	p.checkpoint.Label = replica.Label{Height: checkpointHeight, Size: uint64(len(content)), Sum: sha256.Sum256(content)}
	p.checkpoint.Shelf, _ = p.shelve(p.open(vfs.NewMem())).Summary()
	var link record.Link
	for i := range uint64(heights) {
		height := 2 * (i + 1)
		b := store.Block{Level: store.Level{Height: height, Total: record.Total{Ended: height, Unix: epoch + step*int64(i)}}}
		add := func(s record.Statement) (int, []byte) {
			b.Level.Leaves = append(b.Level.Leaves, seal.Leaf(record.Encode(s)))
			return len(b.Level.Leaves) - 1, record.Encode(s)
		}
		for _, at := range []uint64{height - 1, height} {
			notices := store.Notices{Ended: height - 2, Height: at, List: []record.Notice{{Kind: "accepted"}, {Kind: "parked"}}[:1+at%2]}
			for notice := range notices.All {
				b.Level.Notices = record.ChainNotice(b.Level.Notices, notice.Digest())
			}
			p.notices = append(p.notices, notices)
		}
		add(record.Statement{Link: &link})
		add(b.Level.Summary())
		for seq := height - 1; seq <= height; seq++ {
			r := store.Result{Location: store.Location{Seq: seq, Height: height}, ID: record.QuestionID{byte(seq)}, Record: votesOf(seq)}
			r.Leaf, r.Statement = add(statementOf(seq))
			b.Results = append(b.Results, r)
		}
		leaf, statement := add(p.checkpoint.Statement())
		tree := seal.NewTree(b.Level.Leaves)
		link = record.Link{Height: height, Root: tree.Root()}
		signature := secrets[0].Sign(record.Network{}, height, link.Root).Signature // one share of one is the seal
		b.Seals = map[uint64][]byte{height: signature}
		p.checkpoint.Proof = tree.Prove(height, seal.Signature(signature), leaf, statement)
		p.blocks = append(p.blocks, b)
	}
	return p
}

func (p *past) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

var disks sync.Map // of each open store

func (p *past) open(disk vfs.FS) *store.Store {
	s, err := store.Open(disk, "store")
	p.must(err)
	disks.Store(s, disk)
	p.Cleanup(func() { s.Close(); disks.Delete(s) })
	return s
}

// The shelf has three rows, which take two frames.
var shelved = map[string][]byte{"aa1": bytes.Repeat([]byte("one"), chunkBytes/5), "aa2": bytes.Repeat([]byte("two"), chunkBytes/5), "qq1": []byte("three")}

func (p *past) shelve(s *store.Store) *shelf.Layer {
	for key, value := range shelved {
		s.Shelf.Put([]byte(key), value)
	}
	return s.Shelf.Cut(checkpointHeight)
}

func anchor(height uint64) ([]byte, error) { return record.Number(height), nil }

func (p *past) donor() *Donor {
	s := p.open(vfs.NewMem())
	for _, b := range p.blocks {
		p.must(s.Write(b))
	}
	for _, notices := range p.notices {
		p.must(s.Write(store.Block{Notices: notices}))
	}
	p.must(s.SaveCheckpoint(p.shelve(s), p.checkpoint.Pieces()...))
	return NewDonor(s, anchor)
}

// A script is the asker's end of a link, on which a donor has already said all.
type script struct {
	ctx    context.Context
	answer func(want []byte) [][]byte
	frames [][]byte
	stalls bool // after its last frame
}

func (s *script) Close() {}

func (s *script) Write(frames ...[]byte) error {
	s.frames = s.answer(frames[0])
	return nil
}

func (s *script) Read(limit int, _ time.Duration) (frame []byte, err error) {
	if len(s.frames) == 0 && s.stalls {
		<-s.ctx.Done()
	}
	if len(s.frames) == 0 || len(s.frames[0]) > limit {
		return nil, io.ErrUnexpectedEOF
	}
	frame, s.frames = s.frames[0], s.frames[1:]
	return frame, nil
}

// answer returns all that a donor says to a want.
func answer(d *Donor, want []byte) (said [][]byte) {
	d.Serve(context.Background(), 0, &script{frames: [][]byte{want}, answer: func(frame []byte) [][]byte {
		said = append(said, bytes.Clone(frame))
		return nil
	}})
	return said
}

// A peer turns an honest answer into its own.
type peer struct {
	*Donor
	edit   func(frames [][]byte) [][]byte
	stalls bool
}

func (p *past) asker(s *store.Store, peers ...peer) *Asker {
	verifier, _ := seal.NewVerifier(record.Network{}, p.key)
	a := &Asker{Verifier: verifier, Store: s, Logger: slog.New(slog.DiscardHandler), Liars: 1, Turn: time.Minute, KeepRecords: time.Hour}
	a.Recovered = func() uint64 { return 2 * heights }
	a.CheckAnchor = func(height uint64, anchor []byte) error {
		if !bytes.Equal(anchor, record.Number(height)) {
			return errors.New("not decided")
		}
		return nil
	}
	a.Call = func(ctx context.Context, donor int) (Link, error) {
		peer := peers[donor]
		return &script{ctx: ctx, stalls: peer.stalls, answer: func(want []byte) [][]byte {
			if peer.edit == nil {
				return answer(peer.Donor, want)
			}
			return peer.edit(answer(peer.Donor, want))
		}}, nil
	}
	for i := range peers {
		a.Donors = append(a.Donors, i)
	}
	return a
}

// rescue expects the asker to end up with the whole truth, and nothing else.
func (p *past) rescue(a *Asker, recordsFrom uint64) {
	p.Helper()
	p.holds(a, p.fetch(a), recordsFrom)
}

func (p *past) fetch(a *Asker) *Snapshot {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
	defer cancel()
	got, err := a.Fetch(ctx, func() uint64 { return 1 })
	p.must(err)
	return got
}

func (p *past) holds(a *Asker, got *Snapshot, recordsFrom uint64) {
	p.Helper()
	if !reflect.DeepEqual(got, &Snapshot{Checkpoint: p.checkpoint, Anchor: record.Number(checkpointHeight)}) {
		p.Fatalf("got the checkpoint %+v", got.Checkpoint.Label)
	}
	for _, want := range p.blocks {
		height := want.Level.Height
		level, err := a.Store.Level(height)
		p.must(err)
		if signature, _ := a.Store.Seal(height); !reflect.DeepEqual(level, want.Level) || !bytes.Equal(signature, want.Seals[height]) {
			p.Fatalf("height %d is %+v", height, level)
		}
		for _, want := range want.Results {
			got, _, err := a.Store.Find(want.ID)
			p.must(err)
			if got.Record, _ = a.Store.Record(got); height < recordsFrom {
				want.Record = nil
			}
			if !reflect.DeepEqual(got, want) {
				p.Fatalf("got %+v, want %+v", got, want)
			}
		}
	}
	var notices []store.Notices
	p.must(a.Store.Notices(0, 0, func(block store.Notices) bool {
		notices = append(notices, block)
		return true
	}))
	if want := p.notices[max(recordsFrom, 2)-2:]; !bytes.Equal(record.Encode(notices), record.Encode(want)) {
		p.Fatalf("got the notices %+v", notices)
	}
	p.must(a.Store.AdoptCheckpoint(checkpointHeight, got.Checkpoint.Pieces()...))
	disk, _ := disks.Load(a.Store)
	restarted := p.open(disk.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}))
	rows := map[string][]byte{}
	for _, table := range []string{"aa", "qq"} {
		for key, value := range restarted.Shelf.From([]byte(table)) {
			rows[string(key)] = value
		}
	}
	if _, summary := restarted.Shelf.Saved(); summary != p.checkpoint.Shelf || !reflect.DeepEqual(rows, shelved) {
		p.Fatalf("got a shelf of %d rows, and %v", len(rows), summary)
	}
}

func editLevel(frame []byte, edit func(*level)) []byte {
	var h heading
	if record.Decode(frame, &h) != nil || h.Level == nil {
		return frame
	}
	edit(h.Level)
	return record.Encode(h)
}

var lies = map[string]func(frames [][]byte, i int) [][]byte{
	"stop":          func(f [][]byte, i int) [][]byte { return f[:i] },
	"skip a frame":  func(f [][]byte, i int) [][]byte { return slices.Delete(f, i, i+1) },
	"skip a height": func(f [][]byte, i int) [][]byte { return slices.Delete(f, i, min(i+framesPerHeight, len(f))) },
	"repeat":        func(f [][]byte, i int) [][]byte { f[i] = f[max(0, i-1)]; return f },
	"last byte":     func(f [][]byte, i int) [][]byte { f[i][len(f[i])-1] ^= 1; return f },
	"middle byte":   func(f [][]byte, i int) [][]byte { f[i][len(f[i])/2] ^= 1; return f },
	"early byte":    func(f [][]byte, i int) [][]byte { f[i][3] ^= 1; return f },
	"hide a result": func(f [][]byte, i int) [][]byte {
		f[i] = editLevel(f[i], func(l *level) { l.Total.Ended-- })
		return slices.Delete(f, min(i+framesPerHeight-1, len(f)), min(i+framesPerHeight, len(f)))
	},
	"pad the leaves": func(f [][]byte, i int) [][]byte {
		f[i] = editLevel(f[i], func(l *level) { l.Leaves = append(l.Leaves, make([]byte, 32)...) })
		return f
	},
	"withhold notices": func(f [][]byte, i int) [][]byte {
		f[i] = editLevel(f[i], func(l *level) { l.Notices = nil })
		return slices.Delete(f, min(i+1, len(f)), min(i+4, len(f)))
	},
	"deny the notices": func(f [][]byte, i int) [][]byte {
		f[i] = editLevel(f[i], func(l *level) { l.Notices, l.Chain = nil, record.Digest{} })
		return slices.Delete(f, min(i+1, len(f)), min(i+4, len(f)))
	},
	"withhold votes": func(f [][]byte, i int) [][]byte {
		f[i] = editLevel(f[i], func(l *level) { l.Recorded++ })
		return f
	},
}

// Each lie is told at each frame in turn, by the donor that is asked first: for a snapshot, and for the records that one came without.
func TestNoLieGetsThrough(t *testing.T) {
	p := newPast(t)
	donor, stingy := p.donor(), peer{Donor: p.donor()}
	p.must(stingy.store.ExpireRecords(time.UnixMilli(epoch + heights)))
	for name, lie := range lies {
		for i := range answer(donor, record.Encode(want{})) {
			t.Run(fmt.Sprint(name, " at ", i), func(t *testing.T) {
				t.Parallel()
				p := *p
				p.TB = t
				liar := peer{Donor: donor, edit: func(frames [][]byte) [][]byte { return lie(frames, i) }}
				p.rescue(p.asker(p.open(vfs.NewCrashableMem()), liar, peer{Donor: donor}), 0)
				if i > framesPerHeight {
					return
				}
				s := p.open(vfs.NewCrashableMem())
				liar.edit = func(frames [][]byte) [][]byte { return lie(frames, min(i, len(frames)-1)) }
				got, a := p.fetch(p.asker(s, stingy, stingy)), p.asker(s, liar, peer{Donor: donor})
				p.must(a.Mend(t.Context()))
				p.holds(a, got, 0)
			})
		}
	}
}

func TestADonorThatStallsLosesItsTurn(t *testing.T) {
	p := newPast(t)
	donor := p.donor()
	trickler := peer{Donor: donor, stalls: true, edit: func(frames [][]byte) [][]byte { return frames[:min(framesPerHeight+1, len(frames)-1)] }}
	a := p.asker(p.open(vfs.NewCrashableMem()), trickler, peer{Donor: donor})
	a.Turn = 50 * time.Millisecond
	p.rescue(a, 0)
}

func TestADonorThatStallsInTheShelfLosesItsTurnAndSlowsThePace(t *testing.T) {
	p := newPast(t)
	donor := p.donor()
	staller := peer{Donor: donor, stalls: true, edit: func(frames [][]byte) [][]byte { return frames[:len(frames)-1] }}
	a := p.asker(p.open(vfs.NewCrashableMem()), staller, peer{Donor: donor})
	a.Turn = 200 * time.Millisecond
	p.rescue(a, 0)
	if a.haste == firstHaste {
		t.Error("a slow link would never be enough")
	}
}

func TestAnOldCheckpointIsRefused(t *testing.T) {
	p := newPast(t)
	donor := p.donor()
	stale := peer{Donor: donor, edit: func([][]byte) [][]byte { return answer(donor, record.Encode(want{})) }}
	if _, err := p.asker(p.open(vfs.NewCrashableMem()), stale).takeTurn(t.Context(), 0, checkpointHeight+1); !errors.Is(err, errLie) {
		t.Errorf("got %v", err)
	}
}

func TestExpiredRecordsAreGivenUpOnceAnHonestDonorLacksThem(t *testing.T) {
	p := newPast(t)
	donor, third := p.donor(), p.blocks[2].Level
	p.must(donor.store.ExpireRecords(time.UnixMilli(third.Total.Unix)))
	p.rescue(p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: donor}, peer{Donor: donor}), third.Height)
}

func TestExpiredRecordsAreGivenUpIfNoOtherDonorHasASnapshot(t *testing.T) {
	p := newPast(t)
	donor, third, empty := p.donor(), p.blocks[2].Level, peer{Donor: NewDonor(p.open(vfs.NewMem()), anchor)}
	p.must(donor.store.ExpireRecords(time.UnixMilli(third.Total.Unix)))
	p.rescue(p.asker(p.open(vfs.NewCrashableMem()), empty, peer{Donor: donor}), third.Height)
	p.rescue(p.asker(p.open(vfs.NewCrashableMem()), empty, peer{Donor: donor}, peer{Donor: p.donor()}), 0)
}

// A liar has told the asker that the log is pruned, and offers it the history without the votes. The honest
// donors have no checkpoint that is as new as it wants, or have yet to hear of the seals. The log has it all.
func TestDonorsWithNoNewCheckpointExcuseNoLiar(t *testing.T) {
	p := newPast(t)
	whole, stingy := peer{Donor: p.donor()}, p.donor()
	p.must(stingy.store.ExpireRecords(time.UnixMilli(p.blocks[2].Level.Total.Unix)))
	liar := peer{Donor: stingy, edit: func([][]byte) [][]byte { return answer(stingy, record.Encode(want{})) }}
	for name, test := range map[string]struct {
		honest    peer
		recovered uint64
	}{
		"they have the history":      {whole, 2 * heights},
		"there has been no recovery": {peer{Donor: NewDonor(p.open(vfs.NewMem()), anchor)}, 0},
	} {
		a := p.asker(p.open(vfs.NewCrashableMem()), liar, test.honest, test.honest)
		a.Recovered = func() uint64 { return test.recovered }
		const twoRounds = 2 * 2 * 3 // Each turn asks twice.
		asked := 0
		_, err := a.Fetch(t.Context(), func() uint64 {
			if asked++; asked > twoRounds {
				return 0
			}
			return checkpointHeight + 1
		})
		p.must(err)
		if last, _ := a.Store.LastSealed(); last > 0 {
			t.Errorf("%s: the liar's history was stored up to height %d", name, last)
		}
	}
}

// After a recovery, the one honest disk has every record, but needs several turns. Another validator is wiped, and a liar withholds the records.
func TestALiarIsNotExcusedWhileAnotherDonorGivesTheRecords(t *testing.T) {
	p := newPast(t)
	stingy, empty := p.donor(), peer{Donor: NewDonor(p.open(vfs.NewMem()), anchor)}
	last := p.blocks[heights-1].Level
	p.must(stingy.store.ExpireRecords(time.UnixMilli(last.Total.Unix)))
	const besidesHistory = framesPerHeight // A checkpoint takes no more.
	slow := peer{Donor: p.donor(), edit: func(frames [][]byte) [][]byte {
		if len(frames) > framesPerHeight+besidesHistory {
			return frames[:framesPerHeight]
		}
		return frames
	}}
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: stingy}, empty, slow)
	p.rescue(a, 0)

	// If it is the slow one that lies, a trickle does not keep the asker from the one honest disk.
	turns := 0
	trickler := peer{Donor: slow.Donor, edit: func(frames [][]byte) [][]byte { turns++; return slow.edit(frames) }}
	a = p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: stingy}, empty, trickler)
	a.Trickle = Trickle
	if _, err := a.Fetch(t.Context(), func() uint64 { return 1 }); err != nil || turns != 1 {
		t.Errorf("the trickle had %d turns: %v", turns, err)
	}
}

// As above, but the honest disk gives nothing in its first turn, as when it is busy or cannot be reached just then.
func TestALiarIsNotExcusedWhileTheDonorWithTheRecordsIsSlow(t *testing.T) {
	p := newPast(t)
	stingy, empty := p.donor(), peer{Donor: NewDonor(p.open(vfs.NewMem()), anchor)}
	p.must(stingy.store.ExpireRecords(time.UnixMilli(p.blocks[heights-1].Level.Total.Unix)))
	turns := 0
	slow := peer{Donor: p.donor(), edit: func(frames [][]byte) [][]byte {
		if turns++; turns == 1 {
			return nil
		}
		return frames
	}}
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: stingy}, empty, slow)
	a.Trickle = Trickle
	got := p.fetch(a)
	for _, block := range p.blocks { // Until then, whatever is missing is known to be, so that readers are told.
		for _, result := range block.Results {
			kept, _ := a.Store.Record(result)
			if lacking, _ := a.Store.NextLacking(block.Level.Height); kept == nil && lacking != block.Level.Height {
				t.Errorf("height %d has no vote records, and is taken for whole", block.Level.Height)
			}
		}
	}
	p.must(a.Mend(t.Context()))
	p.holds(a, got, 0)
}

// The first donor has none of the records, the second only the later ones, and the third is away at first.
func TestRecordsThatWereDoneWithoutAreAskedForUntilTheyComeOrExpire(t *testing.T) {
	p := newPast(t)
	stingy, partial, away := p.donor(), p.donor(), true
	third := p.blocks[2].Level
	p.must(stingy.store.ExpireRecords(time.UnixMilli(epoch + heights)))
	p.must(partial.store.ExpireRecords(time.UnixMilli(third.Total.Unix)))
	whole := peer{Donor: p.donor(), edit: func(frames [][]byte) [][]byte {
		if away {
			return nil
		}
		return frames
	}}
	for _, expired := range []bool{false, true} {
		s := p.open(vfs.NewCrashableMem())
		got := p.fetch(p.asker(s, peer{Donor: stingy}, peer{Donor: stingy}))
		a := p.asker(s, peer{Donor: stingy}, peer{Donor: partial}, whole)
		away = true
		p.must(a.Mend(t.Context()))
		p.holds(a, got, third.Height)

		if away = expired; expired {
			a.KeepRecords = -time.Until(time.UnixMilli(epoch).Add(time.Hour))
		}
		p.must(a.Mend(t.Context()))
		if height, _ := s.NextLacking(0); height > 0 {
			t.Errorf("expired is %v, and it would ask for height %d again", expired, height)
		}
	}
}

// Of four validators, the asker and one donor that lacks the records could be an honest one and a liar.
func TestRecordsAreGivenUpOnlyOnceOverTwoThirdsLackThem(t *testing.T) {
	p := newPast(t)
	stingy, away := peer{Donor: p.donor()}, peer{Donor: p.donor(), edit: func([][]byte) [][]byte { return nil }}
	p.must(stingy.store.ExpireRecords(time.UnixMilli(epoch + heights)))
	s := p.open(vfs.NewCrashableMem())
	p.fetch(p.asker(s, stingy, stingy))
	for want, second := range map[bool]peer{false: away, true: stingy} {
		a := p.asker(s, stingy, second, away)
		p.must(a.Mend(t.Context()))
		if a.Hopeless() != want {
			t.Errorf("hopeless is %v, want %v", !want, want)
		}
	}
}

func TestATransferSurvivesAPowerLossAfterAnyFrame(t *testing.T) {
	p := newPast(t)
	donor := p.donor()
	for i := range answer(donor, record.Encode(want{})) {
		disk := vfs.NewCrashableMem()
		s := p.open(disk)
		a := p.asker(s, peer{Donor: donor, edit: func(frames [][]byte) [][]byte { return frames[:i] }})
		if _, err := a.takeTurn(t.Context(), 0, 1); err == nil {
			t.Fatalf("%d frames made a snapshot", i)
		}
		if i%2 == 0 {
			p.must(s.Flush()) // as if Pebble had flushed by itself
		}
		p.rescue(p.asker(p.open(disk.CrashClone(vfs.CrashCloneCfg{})), peer{Donor: donor}), 0)
	}
}

// One frame of an honest answer is replaced, and the same bytes are a want.
func FuzzFrames(f *testing.F) {
	p := newPast(f)
	donor := p.donor()
	f.Add(uint(0), record.Encode(want{After: 3}))
	for i, frame := range answer(donor, record.Encode(want{}))[:framesPerHeight*heights+2] {
		f.Add(uint(i), frame)
	}
	f.Fuzz(func(t *testing.T, i uint, frame []byte) {
		p := *p
		p.TB = t
		answer(donor, frame)
		liar := peer{Donor: donor, edit: func(frames [][]byte) [][]byte {
			frames[i%uint(len(frames))] = frame
			return frames
		}}
		p.rescue(p.asker(p.open(vfs.NewCrashableMem()), liar, peer{Donor: donor}), 0)
	})
}

// The asker's clock is a month ahead, so it asks for no records at all. By the log's date, those from the third height on are still kept.
func TestAClockThatIsAheadCostsNoRecords(t *testing.T) {
	p := newPast(t)
	a := p.asker(p.open(vfs.NewCrashableMem()), peer{Donor: p.donor()})
	a.KeepRecords, a.Began = 2*time.Millisecond, time.UnixMilli(epoch).AddDate(0, 1, 0)
	got, third := p.fetch(a), p.blocks[2].Level.Height
	if height, _ := a.Store.NextLacking(0); height != third {
		t.Fatalf("it seeks the records from height %d, want %d", height, third)
	}
	p.must(a.Mend(t.Context()))
	p.holds(a, got, third)
}
