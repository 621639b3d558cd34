package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/outbox"
	"github.com/tallyhall/tallyhall/internal/order"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
	"github.com/tallyhall/tallyhall/internal/store"
)

const validators = 4

// A story writes a log for one replica. Its validators sign seals and never
// propose, so every question ends undetermined, which is ending enough here.
type story struct {
	testing.TB
	*Replica
	network record.Network
	genesis *home.Genesis
	keys    []ed25519.PrivateKey
	secrets []seal.Secret
	disk    *vfs.MemFS
	log     []order.Block
	roots   map[uint64]record.Digest
}

func begin(t testing.TB) *story {
	s := newStory(t)
	s.Replica = s.open(s.disk)
	s.found()
	return s
}

func newStory(t testing.TB) *story {
	s := &story{TB: t, disk: vfs.NewCrashableMem(), roots: map[uint64]record.Digest{}}
	s.genesis = &home.Genesis{Hall: hall.DefaultConfig(make([]hall.Member, validators)), CheckpointEvery: 5 * time.Second}
	s.genesis.Hall.Patience, s.genesis.Hall.Steering.Deadline = time.Second, 100 // nobody votes, so questions soon end
	s.genesis.Seal, s.secrets, _ = seal.Deal(validators, rand.NewChaCha8([32]byte{}))
	for v := range validators {
		s.keys = append(s.keys, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(v)}, 32)))
		s.genesis.Validators = append(s.genesis.Validators, home.Validator{Key: s.keys[v].Public().(ed25519.PublicKey)})
	}
	s.genesis.Hall.Applications = []record.Application{{Name: "app", Key: s.genesis.Validators[0].Key}}
	return s
}

func (s *story) found() {
	s.enter(s.carry(
		s.request(record.Publish, "", "", string(examples.Source("port_closure"))),
		s.request(record.Create, "", "port_closure", "["+policy("p")+"]"),
	))
}

func policy(id string) string {
	return `{"id": "` + id + `", "params": {"sites": ["http://a.example", "http://b.example"], "place": "kessa", "threshold_hours": 48, "payout": 1, "cover": 9}}`
}

func (s *story) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *story) open(disk vfs.FS) *Replica {
	db, err := store.Open(disk, "store")
	s.must(err)
	s.Cleanup(func() { db.Close() })
	r, err := Open(s.network, s.genesis, 0, db)
	s.must(err)
	return r
}

func (s *story) request(kind record.Kind, key, subject, body string) record.Request {
	r := record.Request{Kind: kind, App: "app", Key: key, Subject: subject, Body: []byte(body)}
	r.Sign(s.network, s.keys[0])
	return r
}

func (s *story) ask(key string) record.Request { return s.request(record.Ask, key, "p", "{}") }

func (s *story) entry(v int, records record.Records) []byte {
	batch := record.Batch{From: record.Validator(v), Height: uint64(len(s.log)), Records: records}
	return batch.Sign(s.network, s.keys[v])
}

func (s *story) carry(requests ...record.Request) []byte {
	return s.entry(1, record.Records{Requests: requests})
}

// shares are every validator's, for all that is unsealed.
func (s *story) shares() (entries [][]byte) {
	for v, secret := range s.secrets {
		var records record.Records
		for _, link := range s.Unsealed() {
			records.Shares = append(records.Shares, secret.Sign(s.network, link.Height, link.Root))
		}
		entries = append(entries, s.entry(v, records))
	}
	return entries
}

func (s *story) next(entries ...[]byte) order.Block {
	height := len(s.log) + 1
	return order.Block{Height: uint64(height), Time: time.Unix(int64(height), 0), Proposer: height % validators, Entries: entries}
}

func (s *story) block(entries ...[]byte) Applied {
	block := s.next(entries...)
	s.log = append(s.log, block)
	applied, err := s.Apply(s.Inspect(block))
	s.must(err)
	if applied.Sign != nil {
		s.roots[applied.Sign.Height] = applied.Sign.Root
	}
	if applied.Checkpoint != nil {
		s.must(s.Save(applied.Checkpoint))
	}
	return applied
}

// enter gives the hall some requests, which takes a block more.
func (s *story) enter(entries ...[]byte) Applied {
	s.block(entries...)
	return s.block()
}

func (s *story) verify(proof seal.Proof) record.Statement {
	verifier, _ := seal.NewVerifier(s.network, s.genesis.Seal.Key)
	statement, err := verifier.Verify(proof)
	s.must(err)
	return statement
}

func (r *Replica) digest() record.Digest {
	d := r.take()
	<-d.encoded
	return *d.Statement().State
}

func TestWhileSealsHaveStoppedNoNewWorkIsTaken(t *testing.T) {
	s := begin(t)
	for i := range 2 * maxUnsealed {
		s.block(s.carry(s.ask(fmt.Sprint(i)), s.ask("0"))) // The hall soon refuses new ones, but a repeat gets a receipt.
	}
	waiting := s.collector.Waiting()
	for range maxUnsealed {
		s.block(s.carry(s.ask("0"), s.ask("late")))
	}
	if now := s.collector.Waiting(); now > waiting || len(s.waiters.unsealed) != now {
		t.Fatalf("%d heights were unsealed, and now %d are", waiting, now)
	}
	s.block(s.shares()...)
	if replies := s.block(s.carry(s.ask("late"))).Effects.Replies; len(replies) != 1 || replies[0].Refusal != nil {
		t.Errorf("once the seals have come: %+v", replies)
	}
}

func TestABlocksEventsAreToldOnceAnotherFollowsIt(t *testing.T) {
	s := waiting(t)
	s.block(s.carry(s.ask("k")))
	for len(s.block(s.votes(nil)...).Effects.Notices) == 0 {
	}
	accepted := s.Now().Height
	told := func() (last uint64) {
		s.must(s.Notices(0, 0, func(_, height uint64, _ []record.Notice) bool { last = height; return true }))
		return last
	}
	if told() == accepted {
		t.Fatal("an event was told from the newest block")
	}
	grown, stop := s.WatchHistory()
	defer stop()
	if s.block(); told() != accepted || len(grown) == 0 {
		t.Errorf("a block after %d, events are told up to %d, and %d readers woken", accepted, told(), len(grown))
	}
}

// The height of the second result is stored as a snapshot leaves one whose donors had no notices for it.
func TestNoReaderPassesOverEventsThatAreStillAskedFor(t *testing.T) {
	s := begin(t)
	for i := range uint64(2) {
		for s.block(s.carry(s.ask(fmt.Sprint(i)))); s.EndedCount() == i; {
			s.block(s.shares()...)
		}
	}
	second, err := s.store.Result(2)
	s.must(err)
	gap := second.Location.Height
	level, err := s.store.Level(gap)
	s.must(err)
	s.must(s.store.Write(store.Block{Level: level, Lacking: true}))
	told := func(ended, height uint64) bool {
		lacking, err := s.Lacking(ended, height)
		s.must(errors.Join(err, s.Notices(ended, height, func(uint64, uint64, []record.Notice) bool { return true })))
		return lacking == gap
	}
	if !told(0, 0) || !told(1, 0) || !told(1, gap-1) {
		t.Error("a reader passed over the gap in silence")
	}
	if told(2, 0) || told(9, 0) || told(2, gap+1) {
		t.Error("a reader is told who is past the gap")
	}
	if s.must(s.store.ForgetLack(gap)); told(0, 0) {
		t.Error("a reader is told though they have come")
	}
}

func TestAResultHasNoProofUntilItIsSealed(t *testing.T) {
	s := begin(t)
	id := record.QuestionFor("app", "k")
	s.block(s.carry(s.ask("k")))
	for len(s.block(s.shares()...).Effects.Ended) == 0 {
	}
	changed, stop := s.Watch(id)
	defer stop()
	ended, _ := s.Ended(id, true)
	if history, _ := s.History(0, 10, true); ended == nil || ended.Proof != nil || len(history) != 0 {
		t.Fatalf("before the seal: %+v, and %d in the history", ended, len(history))
	}

	s.block(s.shares()...)
	<-changed
	ended, _ = s.Ended(id, true)
	if result := s.verify(*ended.Proof).Result; result.Question != id || !result.Covers(ended.Encoded) {
		t.Fatalf("proved %+v", result)
	}
}

func TestAReceiptWaitsForItsSealAndIgnoresASpoiledCopy(t *testing.T) {
	s := begin(t)
	request, spoiled := s.ask("k"), s.ask("k")
	spoiled.Signature[0]++
	ctx, cancel := context.WithCancel(t.Context())
	if _, _, err := s.Receipt(ctx, request.Digest(), func() error {
		s.enter(s.carry(request))
		cancel()
		return nil
	}); !errors.Is(err, context.Canceled) {
		t.Fatalf("with no seal: got %v", err)
	}

	proof, refusal, err := s.Receipt(t.Context(), request.Digest(), func() error {
		s.enter(s.carry(spoiled, request))
		s.block(s.shares()...)
		return nil
	})
	if err != nil || refusal != nil || *s.verify(proof).Receipt != request.Digest() {
		t.Fatalf("got %v, %v", refusal, err)
	}
}

func TestJunkForgedAndStaleEntriesAreSkipped(t *testing.T) {
	s := begin(t)
	good := s.carry(s.ask("k"))
	s.must(s.Check(good))
	forged := bytes.Replace(good, []byte("{}"), []byte("[]"), 1) // under a signature that has passed
	early := (&record.Batch{Height: 3}).Sign(s.network, s.keys[0])
	if b := s.Inspect(order.Block{Height: 3, Entries: [][]byte{nil, []byte("junk"), forged, early, good}}); b.Skipped != 4 || !bytes.Equal(b.Entries[0], good) {
		t.Errorf("skipped %d", b.Skipped)
	}
	if b := s.Inspect(order.Block{Height: 3 + outbox.Lifetime, Entries: [][]byte{good}}); b.Skipped != 1 {
		t.Error("a stale batch counted")
	}
}

// The power fails after every block in turn. Some of the crashed disks hold
// results above their checkpoints, and some checkpoints hold unsealed heights.
func TestAReplicaRecoversFromAnyBlock(t *testing.T) {
	s := begin(t)
	disks := []*vfs.MemFS{vfs.NewCrashableMem()}
	for i := 0; s.EndedCount() < 8; i++ {
		entries := [][]byte{s.carry(s.ask(fmt.Sprint(i)), s.ask(fmt.Sprint(i/2)), s.ask("0"))}
		if forged := s.ask(fmt.Sprint("forged", i)); i%4 == 1 {
			forged.Signature[0]++
			entries = append(entries, s.carry(forged))
		} else if i%4 == 2 {
			entries = append(entries, s.carry(forged))
			entries[1][0]++
		}
		if i%3 == 0 {
			entries = append(entries, s.shares()...)
		}
		s.block(entries...)
		if i%2 == 0 {
			s.must(s.store.Flush()) // as Pebble may by itself
		}
		disks = append(disks, s.disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	s.block(s.shares()...)
	want, err := s.History(0, 100, true)
	s.must(err)

	recalled, state := 0, s.digest() // once, since it counts the shelf's rows that have changed since the last
	for i, disk := range disks {
		// A node trusts its store only for blocks that are well behind the head of the log.
		for _, late := range []int{0, i - 1, len(s.log)} {
			r := s.open(disk.CrashClone(vfs.CrashCloneCfg{}))
			for _, raw := range s.log[r.Now().Height:] {
				block := r.Inspect(raw)
				if int(raw.Height) <= late {
					block, err = r.InspectLate(raw)
					s.must(err)
				}
				if block.stored != nil {
					recalled++
				}
				applied, err := r.Apply(block)
				s.must(err)
				if root, sealed := s.roots[raw.Height]; sealed != (applied.Sign != nil) || sealed && applied.Sign.Root != root {
					t.Fatalf("crash %d: height %d has another root", i, raw.Height)
				}
			}
			if got, _ := r.History(0, 100, true); !reflect.DeepEqual(got, want) || r.digest() != state {
				t.Fatalf("crash %d: the history or the state differs", i)
			}
		}
	}
	if recalled == 0 {
		t.Error("no block was taken from the store")
	}
}
