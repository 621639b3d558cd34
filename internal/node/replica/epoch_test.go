package replica

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// replaceKeys gives validator 3 a new key and everyone a new share, and returns the document.
func (s *story) replaceKeys() []byte {
	const secretBytes = 64 // that a dealer reads for the key itself
	sameKey := io.LimitReader(rand.NewChaCha8([32]byte{}), secretBytes)
	draft := s.Epoch().Draft()
	draft.Seal, s.secrets, _ = seal.Deal(validators, io.MultiReader(sameKey, rand.NewChaCha8([32]byte{1})))
	s.keys[3] = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{33}, 32))
	draft.Validators[3].Key, draft.Version = s.keys[3].Public().(ed25519.PublicKey), epoch.Version
	d := draft.Document()
	for v, key := range s.keys {
		d.Signatures = append(d.Signatures, d.Sign(record.Validator(v), key))
	}
	return d.Encode()
}

func TestAtABoundaryOldKeysAndOldSharesStopCounting(t *testing.T) {
	s := begin(t)
	s.enter(s.carry(s.ask("k")))
	unsealed, inFlight := len(s.Unsealed()), s.shares()
	s.must(s.Check(inFlight[3])) // and so it is remembered as genuine

	document := s.replaceKeys()
	first := uint64(len(s.log) + 1)
	s.must(s.Begin(document, first))
	applied := s.block(inFlight...).Block
	if len(applied.Batches) != 3 || s.Check(inFlight[3]) == nil {
		t.Errorf("the old key still counts: the block has %d batches", len(applied.Batches))
	}
	if len(applied.Seals)+len(applied.BadShares) > 0 {
		t.Errorf("old shares made the seals %v, and convicted %v", applied.Seals, applied.BadShares)
	}
	if applied = s.block(s.shares()...).Block; len(applied.Seals) < unsealed || len(applied.BadShares) > 0 {
		t.Fatalf("of %d heights the new shares sealed %d, and convicted %v", unsealed, len(applied.Seals), applied.BadShares)
	}

	// A restart finds its epoch in the checkpoint.
	for {
		if c := s.block(s.shares()...).Checkpoint; c != nil && c.Height >= first {
			break
		}
	}
	again := s.open(s.disk.CrashClone(vfs.CrashCloneCfg{}))
	for _, block := range s.log[again.Now().Height:] {
		_, err := again.Apply(again.Inspect(block))
		s.must(err)
	}
	if again.Epoch().Digest != s.Epoch().Digest || again.digest() != s.digest() {
		t.Error("the restarted replica differs")
	}
}

// A vote for an emergency order has no signature but its batch's, and waits a block like any request.
func TestAStolenKeysVoteDoesNotWaitItsWayIntoTheNextEpoch(t *testing.T) {
	s := begin(t)
	vote := func(v int) []byte {
		order := record.OrderBody{Validator: record.Validator(v), Action: record.Suspend, Target: "app"}
		request := record.Request{Kind: record.Order, Body: order.Encode()}
		request.Sign(s.network, s.keys[v])
		return s.entry(v, record.Records{Requests: []record.Request{request}})
	}
	s.block(vote(3), s.carry(s.ask("k")))
	s.must(s.Begin(s.replaceKeys(), uint64(len(s.log)+1)))
	s.enter(vote(0), vote(1))
	if s.hall.Books().Suspended("app") {
		t.Fatal("two validators of four made an order, with a key that had been replaced")
	}
	if s.EndedCount() == 0 && s.hall.Question(record.QuestionFor("app", "k")) == nil {
		t.Error("a request that another validator carried was lost at the boundary")
	}
	if replies := s.enter(vote(3)).Effects.Replies; !s.hall.Books().Suspended("app") {
		t.Errorf("the new key's vote made no order: %+v", replies)
	}
}

func TestWhatWaitsAtABoundaryIsJudgedAsIfItCameAfter(t *testing.T) {
	s := begin(t)
	expiring := func(key string, life time.Duration) record.Request { // Such a question waits for its date.
		ask := s.ask(key)
		ask.Until = s.next().Time.Add(life).UnixMilli()
		ask.Sign(s.network, s.keys[0])
		return ask
	}
	dropped, tight := expiring("dropped", expiryMargin), expiring("tight", time.Millisecond) // That outlasts its own block, and not the next.
	s.block(s.entry(3, record.Records{Requests: []record.Request{dropped}}), s.carry(tight))
	s.must(s.Begin(s.replaceKeys(), uint64(len(s.log)+1)))
	if replies := s.block().Effects.Replies; len(replies) != 1 || replies[0].Request != tight.Digest() || replies[0].Refusal == nil {
		t.Fatalf("the one must get no reply, and the other be refused: %+v", replies)
	}
	if replies := s.enter(s.carry(dropped)).Effects.Replies; len(replies) != 1 || replies[0].Refusal != nil {
		t.Errorf("sent again, the dropped request gets %+v", replies)
	}

	// The next epoch gives the application another key.
	s.block(s.carry(expiring("deposed", expiryMargin)))
	draft := s.Epoch().Draft()
	draft.Hall.Applications = []record.Application{{Name: "app", Key: s.genesis.Validators[1].Key}}
	d := draft.Document()
	for v, key := range s.keys {
		d.Signatures = append(d.Signatures, d.Sign(record.Validator(v), key))
	}
	s.must(s.Begin(d.Encode(), uint64(len(s.log)+1)))
	if replies := s.block().Effects.Replies; len(replies) != 1 || replies[0].Refusal == nil {
		t.Errorf("a key that was deposed gets %+v", replies)
	}
}
