package transcripts

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A pipe is one end of a call.
type pipe struct {
	in, out chan []byte
	ctx     context.Context
	close   func()
}

func (p pipe) Close() { p.close() }

func (p pipe) Read(_ int, patience time.Duration) ([]byte, error) {
	select {
	case frame := <-p.in:
		return frame, nil
	case <-p.ctx.Done():
	case <-time.After(patience):
	}
	return nil, errors.New("no frame came")
}

func (p pipe) Write(frames ...[]byte) error {
	select {
	case p.out <- frames[0]:
		return nil
	case <-p.ctx.Done():
		return p.ctx.Err()
	}
}

type shelf struct {
	sync.Map
	isDown atomic.Bool
}

func (a *shelf) PutTranscript(_ context.Context, d digest, content []byte) error {
	if a.isDown.Load() {
		return errors.New("it is down")
	}
	a.Store(d, content)
	return nil
}

func (a *shelf) Transcript(_ context.Context, d digest) ([]byte, error) {
	if content, ok := a.Load(d); ok {
		return content.([]byte), nil
	}
	return nil, fs.ErrNotExist
}

// A network has four validators, of which the last keeps nothing.
type network struct {
	*testing.T
	stores      [4]*Store
	down, hangs [4]atomic.Bool
}

var keepers = []record.Validator{0, 1, 2}

const keep = 24 * time.Hour

func inNetwork(t *testing.T, archive Archive, story func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{T: t}
		ctx, stop := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer stop()
		for v := range n.stores {
			cfg := Config{Dir: t.TempDir(), Self: record.Validator(v), Keep: keep, Call: n.call, Logger: slog.New(slog.DiscardHandler)}
			if v == 1 {
				cfg.Archive = archive
			}
			n.stores[v] = New(cfg)
			go n.stores[v].Run(ctx)
		}
		story(n)
	})
}

func (n *network) call(ctx context.Context, v record.Validator) (Link, error) {
	if n.down[v].Load() {
		return nil, errors.New("it is down")
	}
	ctx, cancel := context.WithCancel(ctx)
	there, back := make(chan []byte), make(chan []byte)
	if !n.hangs[v].Load() {
		go n.stores[v].Serve(ctx, pipe{there, back, ctx, cancel})
	}
	return pipe{back, there, ctx, cancel}, nil
}

func page(text string) *record.Transcript {
	return &record.Transcript{Instructions: "Read.", Pages: []record.ShownPage{{URL: "https://news.example/a", Question: "How long?", Text: text}}}
}

// spread has validator 0 save a transcript, and its keepers want it.
func (n *network) spread(text string) digest {
	d := *n.stores[0].Save(page(text))
	for _, v := range keepers {
		n.stores[v].Want(d, keepers)
	}
	time.Sleep(time.Minute)
	return d
}

func (n *network) expect(d digest, want *record.Transcript) {
	n.Helper()
	ctx, cancel := context.WithTimeout(n.Context(), 2*time.Second)
	defer cancel()
	if got := n.stores[3].Find(ctx, d, keepers); !reflect.DeepEqual(got, want) {
		n.Fatalf("found %v; want %v", got, want)
	}
}

func TestOneSoundKeeperIsEnough(t *testing.T) {
	inNetwork(t, nil, func(n *network) {
		d := n.spread("Shut for 53 hours.")
		n.hangs[0].Store(true)
		if err := os.WriteFile(n.stores[1].path(kept, d), page("Open.").Fit(), 0o600); err != nil {
			n.Fatal(err)
		}
		n.expect(d, page("Shut for 53 hours."))
		n.down[2].Store(true)
		n.expect(d, nil)
	})
}

func TestKeepersWaitForASeatThatIsAway(t *testing.T) {
	inNetwork(t, nil, func(n *network) {
		n.down[0].Store(true)
		d := n.spread("Shut.")
		n.expect(d, nil)
		n.down[0].Store(false)
		time.Sleep(time.Hour)
		n.down[0].Store(true)
		n.expect(d, page("Shut."))
	})
}

func TestALostCopyComesBackWhenItIsWantedAgain(t *testing.T) {
	inNetwork(t, nil, func(n *network) {
		d := n.spread("Shut.")
		if err := os.RemoveAll(n.stores[0].cfg.Dir); err != nil {
			n.Fatal(err)
		}
		time.Sleep(forgetAfter)
		n.stores[0].Want(d, keepers)
		time.Sleep(time.Minute)
		n.down[1].Store(true)
		n.down[2].Store(true)
		n.expect(d, page("Shut."))
	})
}

func TestAnOldTranscriptLeavesTheDiskOnlyForTheArchive(t *testing.T) {
	archive := new(shelf)
	inNetwork(t, archive, func(n *network) {
		d := n.spread("Shut.")
		for _, v := range keepers { // A new file has the real time, and not the test's.
			n.stores[v].renew(d)
		}
		archive.isDown.Store(true)
		time.Sleep(keep + keep/4)
		if n.stores[2].readFile(kept, d) != nil || n.stores[1].readFile(kept, d) == nil {
			n.Fatal("only the validator whose archive is down should still have it")
		}
		archive.isDown.Store(false)
		if time.Sleep(keep / 4); n.stores[1].readFile(kept, d) != nil {
			n.Fatal("it is still on the disk")
		}
		n.expect(d, page("Shut."))
	})
}

func TestATranscriptIsMadeToFit(t *testing.T) {
	inNetwork(t, nil, func(n *network) {
		whole := page("Shut\xff.")
		whole.Pages = append(whole.Pages, record.ShownPage{Text: strings.Repeat("a", record.MaxTranscript)})
		d := *n.stores[0].Save(whole)
		synctest.Wait()
		want := page("Shut\uFFFD.")
		want.Pages = append(want.Pages, record.ShownPage{Withheld: record.WithheldForLength})
		n.expect(d, want)
	})
}

// BenchmarkACopy is all that one transcript of two usual articles costs a keeper, but for the network.
func BenchmarkACopy(b *testing.B) {
	s := New(Config{Dir: b.TempDir(), Logger: slog.Default()})
	t := page(strings.Repeat("The port was shut. ", 500))
	for i := 0; b.Loop(); i++ {
		t.Instructions = fmt.Sprint(i)
		content := t.Fit()
		d := record.DigestOfTranscript(content)
		if s.renew(d) || !s.write(file{kept, d, record.AsString(content)}, os.WriteFile) {
			b.Fatal("it was not written")
		}
	}
}
