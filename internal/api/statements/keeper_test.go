package statements

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// lenient rules take any request, and show texts to acme alone.
type lenient struct {
	erased, late atomic.Bool // of the first text
	keepers      atomic.Pointer[[]record.Validator]
	divide       atomic.Bool
	checked      atomic.Int64 // requests
}

func (l *lenient) Filed(e *Entry) (bool, error) {
	var i int
	fmt.Sscanf(e.Text.Words, "We lay at anchor for %d", &i)
	r, text := letter(i)
	return e.Request == r.Digest() && e.Text.Words == text.Words && (i > 0 || !l.late.Load()), nil
}

func (*lenient) Owner(string) (string, error) { return "acme", nil }

func (l *lenient) Keepers(string) record.Keepers {
	return record.Keepers{All: *cmp.Or(l.keepers.Load(), new([]record.Validator)), Divide: l.divide.Load()}
}

func (l *lenient) MayKeep(_ context.Context, r *record.Request) (record.QuestionID, string, error) {
	l.checked.Add(1)
	return record.QuestionFor(r.App, r.Key), "kessa", nil
}

func (*lenient) MayShow(_ context.Context, _ record.QuestionID, pass *record.Pass, _ record.Validator) error {
	if pass.Call.App != "acme" {
		return errors.New("no party")
	}
	return nil
}

func (l *lenient) Erased(e *Entry) (erased, sure bool) {
	return l.erased.Load() && e.Question == record.QuestionFor("acme", "0"), true
}
func (*lenient) Orphaned(*Entry) bool       { return false }
func (*lenient) Sync(context.Context) error { return nil }

// A pipe is one end of a link in memory.
type pipe struct {
	ctx     context.Context
	hangUp  context.CancelFunc
	in, out chan []byte
}

func (p pipe) Close() { p.hangUp() }

func (p pipe) Read(int, time.Duration) ([]byte, error) {
	select {
	case frame := <-p.in:
		return frame, nil
	case <-p.ctx.Done():
		return nil, io.EOF
	}
}

func (p pipe) Write(frames ...[]byte) error {
	select {
	case p.out <- frames[0]:
		return nil
	case <-p.ctx.Done():
		return io.EOF
	}
}

// A network has six keepers. Number 1 is dead, and number 2 never answers.
type network struct {
	t       *testing.T
	dir     string
	rules   lenient
	mu      sync.Mutex // for those who dial
	keepers [6]*Keeper
	stops   [6]func()
	lives   [6]context.Context
}

var roster = Roster{Named: 3, Order: []record.Validator{0, 1, 2, 3, 4, 5}}

func newNetwork(t *testing.T) *network {
	n := &network{t: t, dir: t.TempDir()}
	for v := range n.keepers {
		n.start(v)
	}
	return n
}

func (n *network) start(v int) {
	k := New(record.Validator(v), filepath.Join(n.dir, fmt.Sprint(v)), &n.rules, n.dial, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx) })
	n.mu.Lock()
	defer n.mu.Unlock()
	n.keepers[v], n.stops[v] = k, func() { cancel(); running.Wait() }
	n.lives[v] = ctx
	n.t.Cleanup(n.stops[v])
}

func (n *network) dial(ctx context.Context, to record.Validator) (Link, error) {
	if to == 1 {
		return nil, errors.New("connection refused")
	}
	ctx, hangUp := context.WithCancel(ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	context.AfterFunc(n.lives[to], hangUp)
	there, back := make(chan []byte), make(chan []byte)
	if far := (pipe{ctx, hangUp, there, back}); to != 2 {
		go n.keepers[to].Serve(ctx, far)
	}
	return pipe{ctx, hangUp, back, there}, nil
}

func letter(i int) (*record.Request, record.Text) {
	text := record.Text{Salt: make([]byte, record.SaltSize), Words: fmt.Sprintf("We lay at anchor for %d days.", i)}
	return &record.Request{Kind: record.Ask, App: "acme", Key: fmt.Sprint(i), Text: text.Hash()}, text
}

// holders lists the keepers on whose disks the words can be found.
func (n *network) holders(words string) (holders []int) {
	for v := range n.keepers {
		if file, _ := os.ReadFile(filepath.Join(n.dir, fmt.Sprint(v), "texts")); bytes.Contains(file, []byte(words)) {
			holders = append(holders, v)
		}
	}
	return holders
}

func (n *network) find(app string, i int) string {
	r, _ := letter(i)
	ctx, cancel := context.WithTimeout(n.t.Context(), 3*patience)
	defer cancel()
	alive := Roster{Named: 3, Order: []record.Validator{5, 1, 0, 3}}
	return n.keepers[5].Find(ctx, alive, record.QuestionFor("acme", r.Key), &record.Call{App: app}, [][]byte{r.Text})[string(r.Text)].Words
}

// The keepers and all who would stand in for them are silent, and the only copy is with the node that carried the text.
func TestSilentLiarsCannotHideACarriersCopy(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		const liars, carrier, reader = 13, 39, 40
		r, text := letter(0)
		dial := func(ctx context.Context, to record.Validator) (Link, error) {
			ctx, hangUp := context.WithCancel(ctx)
			answer, back := reply{Number: 1, Done: true}, make(chan []byte, 1)
			if to == carrier {
				answer.Texts = []record.Text{text}
			}
			far := pipe{ctx, hangUp, make(chan []byte), back}
			go func() {
				if _, err := far.Read(0, 0); err == nil && to >= liars {
					back <- record.Encode(answer)
				}
			}()
			return pipe{ctx, hangUp, back, far.in}, nil
		}
		k, all := New(reader, t.TempDir(), new(lenient), dial, slog.New(slog.DiscardHandler)), Roster{Named: 3}
		defer k.links.close()
		for v := range record.Validator(reader) {
			all.Order = append(all.Order, v)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 3*patience-time.Millisecond) // as long as a reader waits
		defer cancel()
		if len(k.Find(ctx, all, record.QuestionID{}, &record.Call{App: "acme"}, [][]byte{r.Text})) == 0 {
			t.Error("an honest node has the text, and it is unreachable")
		}
	})
}

func TestASilentKeeperIsWaitedForOnlyOnce(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		dial := func(ctx context.Context, to record.Validator) (Link, error) {
			if to == 1 {
				return nil, errors.New("connection refused")
			}
			ctx, hangUp := context.WithCancel(ctx)
			far := pipe{ctx, hangUp, make(chan []byte), make(chan []byte)}
			go func() {
				for frame, err := far.Read(0, 0); err == nil; frame, err = far.Read(0, 0) {
					if m := new(message); to != 2 && record.Decode(frame, m) == nil {
						far.Write(record.Encode(reply{Number: m.Number, Done: true}))
					}
				}
			}()
			return pipe{ctx, hangUp, far.out, far.in}, nil
		}
		k := New(5, t.TempDir(), new(lenient), dial, slog.New(slog.DiscardHandler))
		defer k.links.close()
		for _, want := range []time.Duration{patience, 0} {
			began := time.Now()
			if err := k.spread(t.Context(), roster, message{}); err != nil || time.Since(began) != want {
				t.Errorf("it took %s, and should take %s (%v)", time.Since(began), want, err)
			}
		}
	})
}

func TestDeadAndSilentKeepersCostOnlyTime(t *testing.T) {
	n := newNetwork(t)
	r, text := letter(0)
	if err := n.keepers[5].Keep(t.Context(), roster, r, text); err != nil {
		t.Fatal(err)
	}
	if holders := n.holders(text.Words); len(holders) < 3 || holders[0] != 0 || holders[1] != 3 {
		t.Errorf("it is kept by %v", holders)
	}
	if err := n.keepers[5].Keep(t.Context(), roster, r, text); err != nil {
		t.Errorf("sent again: %v", err)
	}
	if n.find("acme", 0) != text.Words || n.find("rival", 0) != "" {
		t.Error("it must be shown to a party, and to nobody else")
	}
	if err := n.keepers[5].Keep(t.Context(), Roster{Named: 4, Order: []record.Validator{0, 1, 3, 4}}, r, text); err != nil {
		t.Errorf("with every validator named, and one dead: %v", err)
	}
	text.Words = "We sank."
	if n.keepers[5].Keep(t.Context(), Roster{Named: 1, Order: []record.Validator{0, 3}}, r, text) == nil {
		t.Error("a text that was not signed was kept")
	}
}

func TestAnErasureReachesAKeeperThatWasAwayAndIsNotUndone(t *testing.T) {
	n := newNetwork(t)
	two := Roster{Named: 2, Order: []record.Validator{0, 3}}
	keep := func(i int) {
		r, text := letter(i)
		if err := n.keepers[0].Keep(t.Context(), two, r, text); err != nil {
			t.Error(err)
		}
	}
	var writers sync.WaitGroup
	for i := range 40 {
		writers.Go(func() { keep(i / 2) })
	}
	writers.Wait()

	n.stops[0]()
	n.rules.erased.Store(true)
	n.keepers[3].OnErasure(record.QuestionFor("acme", "0"))
	n.start(0)
	_, erased := letter(0)
	for len(n.holders(erased.Words)) > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	if keep(0); len(n.holders(erased.Words)) > 0 {
		t.Error("sending the request again brought its text back")
	}
	if n.find("acme", 7) == "" {
		t.Error("another question's text went too")
	}
}

func TestWhatWasConfirmedSurvivesALostIndexAndATornFile(t *testing.T) {
	dir := t.TempDir()
	count := func(s *safe) (n int) {
		if err := s.each(t.Context(), nil, func(slot, *Entry) error { n++; return nil }); err != nil {
			t.Fatal(err)
		}
		return n
	}
	for round := range 3 {
		s := &safe{dir: dir}
		for i := range 2 {
			if err := s.put(&Entry{Question: record.QuestionID{byte(round), byte(i)}}); err != nil {
				t.Fatal(err)
			}
		}
		first := record.QuestionID{byte(round)}
		if err := s.destroy(t.Context(), first[:], func(*Entry) bool { return true }); err != nil || count(s) != round+1 {
			t.Fatalf("round %d has %d entries: %v", round, count(s), err)
		}
		s.file.WriteAt([]byte{0, 0, 1, 0, 'h', 'a', 'l', 'f', '.'}, s.end)
		s.close()
		os.RemoveAll(filepath.Join(dir, "index"))
	}
}

// The thief's copy goes once its own signature is refused.
func TestACopyUnderOneKeyDoesNotStandForAnothers(t *testing.T) {
	s := &safe{dir: t.TempDir()}
	defer s.close()
	thief, author := &Entry{Signer: record.KeyID{1}, Until: 2}, &Entry{Signer: record.KeyID{2}, Until: 1}
	err := errors.Join(s.put(thief), s.put(author), s.destroy(t.Context(), nil, func(e *Entry) bool { return e.Signer == thief.Signer }))
	if has, _ := s.has(author.label()); !has || err != nil {
		t.Errorf("the author's copy was confirmed, and is gone (%v)", err)
	}
}

func BenchmarkPut(b *testing.B) {
	s := &safe{dir: b.TempDir()}
	defer s.close()
	var n atomic.Uint64
	b.SetParallelism(16)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			_, text := letter(1)
			s.put(&Entry{Question: record.QuestionFor("acme", fmt.Sprint(n.Add(1))), Text: text})
		}
	})
}

// A party can have any number of reasons kept, for appeals that the log then refuses.
func TestJunkAboutAQuestionHidesNoStatement(t *testing.T) {
	n := newNetwork(t)
	for i := range 20 * maxTexts {
		r, text := letter(i)
		r.Key = "7"
		if err := n.keepers[5].Keep(t.Context(), Roster{Named: 1, Order: []record.Validator{5}}, r, text); err != nil {
			t.Fatal(err)
		}
	}
	if _, want := letter(7); n.find("acme", 7) != want.Words {
		t.Error("the statement was not found")
	}
}

// Those who have just been named have yet to be given the text.
func TestAFirstSaltIsRecalledFromAPastKeeper(t *testing.T) {
	n := newNetwork(t)
	r, first := letter(0)
	if err := n.keepers[5].Keep(t.Context(), Roster{Named: 1, Order: []record.Validator{4}}, r, first); err != nil {
		t.Fatal(err)
	}
	again := record.Text{Salt: bytes.Repeat([]byte{1}, record.SaltSize), Words: first.Words}
	r.Text = again.Hash()
	salt, err := n.keepers[5].Recall(t.Context(), Roster{Named: 2, Order: []record.Validator{0, 3, 1, 4}}, r, again, first.Hash())
	if !bytes.Equal(salt, first.Salt) {
		t.Errorf("the same words were taken for others: %v", err)
	}
}

// An eavesdropped link notes whether some words have crossed it.
type eavesdropped struct {
	Link
	words string
	heard *atomic.Bool
}

func (e eavesdropped) note(frame []byte) {
	if bytes.Contains(frame, []byte(e.words)) {
		e.heard.Store(true)
	}
}

func (e eavesdropped) Read(limit int, patience time.Duration) ([]byte, error) {
	frame, err := e.Link.Read(limit, patience)
	e.note(frame)
	return frame, err
}

func (e eavesdropped) Write(frames ...[]byte) error {
	e.note(frames[0])
	return e.Link.Write(frames...)
}

// Any validator may be asked for the salt, and can pass the message on to a keeper.
func TestRecallingASaltShowsNobodyTheWords(t *testing.T) {
	n := newNetwork(t)
	r, first := letter(0)
	if err := n.keepers[4].keep(t.Context(), r, first); err != nil {
		t.Fatal(err)
	}
	var heard atomic.Bool
	dial := func(ctx context.Context, to record.Validator) (Link, error) {
		link, err := n.dial(ctx, to)
		return eavesdropped{link, first.Words, &heard}, err
	}
	k := New(5, t.TempDir(), &n.rules, dial, slog.New(slog.DiscardHandler))
	defer k.links.close()
	again := record.Text{Salt: bytes.Repeat([]byte{1}, record.SaltSize), Words: first.Words}
	r.Text = again.Hash()
	salt, err := k.Recall(t.Context(), Roster{Named: 2, Order: []record.Validator{0, 4}}, r, again, first.Hash())
	if !bytes.Equal(salt, first.Salt) || heard.Load() {
		t.Errorf("the salt is %x (%v), and the words were sent: %v", salt, err, heard.Load())
	}
}

// brittle rules have a bug that a peer's message can reach.
type brittle struct{ lenient }

func (*brittle) MayKeep(context.Context, *record.Request) (record.QuestionID, string, error) {
	panic("a bug")
}

func TestAPanicAtAPeersMessageCostsOnlyTheAnswer(t *testing.T) {
	k := New(0, t.TempDir(), new(brittle), nil, slog.New(slog.DiscardHandler))
	peer := newLinks(func(ctx context.Context, _ record.Validator) (Link, error) {
		ctx, hangUp := context.WithCancel(ctx)
		there, back := make(chan []byte), make(chan []byte)
		go k.Serve(ctx, pipe{ctx, hangUp, there, back})
		return pipe{ctx, hangUp, back, there}, nil
	})
	defer peer.close()
	r, text := letter(0)
	if _, err := peer.ask(t.Context(), 0, message{Request: r, Text: text}); err == nil {
		t.Error("it says that the text is kept")
	}
	if _, err := peer.ask(t.Context(), 0, message{}); err != nil {
		t.Errorf("it answers no more: %v", err)
	}
}

func TestWordsAreNotCalledDifferentWhileTheirKeeperIsDown(t *testing.T) {
	n := newNetwork(t)
	r, text := letter(1)
	if salt, err := n.keepers[5].Recall(t.Context(), Roster{Named: 1, Order: []record.Validator{1, 3, 4}}, r, text, text.Hash()); err == nil {
		t.Errorf("it is sure of the salt %x", salt)
	}
}
