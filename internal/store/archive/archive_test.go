package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

func open(t *testing.T, cfg Config) *Archive {
	a, err := Open(&cfg, record.Network{}, "test")
	must(t, err)
	return a
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func packOf(t *testing.T, item string) (*Pack, *bytes.Reader) {
	var file bytes.Buffer
	w := NewWriter(&file)
	w.Append(Results, []byte(item))
	contents, err := w.Finish()
	must(t, err)
	return &Pack{Last: 1, Contents: contents}, bytes.NewReader(file.Bytes())
}

func TestBadSettingsAreRefusedByName(t *testing.T) {
	for want, cfg := range map[string]Config{
		"either dir or s3": {},
		"either":           {Dir: "/claims", S3: S3{Bucket: "claims"}},
		"absolute":         {Dir: "claims"},
		"endpoint":         {S3: S3{Endpoint: "127.0.0.1:1"}},
		"bucket":           {S3: S3{Endpoint: "http://127.0.0.1:1"}},
		"secret_key_env":   {S3: S3{Endpoint: "http://127.0.0.1:1", Bucket: "claims", AccessKey: "operator", SecretKeyEnv: "NO_SUCH_VARIABLE"}},
	} {
		if _, err := Open(&cfg, record.Network{}, "test"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gave %v", cfg, err)
		}
	}
}

func TestLinksAndPipesInAFolderDoNoHarm(t *testing.T) {
	dir, own := t.TempDir(), t.TempDir()
	a, keys := open(t, Config{Dir: dir}), filepath.Join(own, "keys.json")
	p, file := packOf(t, "a result")
	must(t, errors.Join(a.Store(t.Context(), p, file), os.WriteFile(keys, []byte("keys"), 0o600)))
	at := func(name string) string { return filepath.Join(dir, a.path(name)) }
	must(t, errors.Join(os.Symlink(keys, at("drafts/test")), os.Symlink(own, at("probes")), os.Remove(at(p.name())), syscall.Mkfifo(at(p.name()), 0o600)))
	if err := a.Verify(t.Context(), p); err == nil || errors.Is(err, errSilent) {
		t.Errorf("a pipe gave %v", err)
	}
	must(t, errors.Join(os.Remove(at(p.name())), a.Store(t.Context(), p, file)))
	err := a.Probe(t.Context())
	files, _ := os.ReadDir(own)
	if kept, _ := os.ReadFile(keys); err == nil || string(kept) != "keys" || len(files) != 1 {
		t.Errorf("it wrote outside the folder: %v, %q, %v", err, kept, files)
	}
}

func TestASilentOrFullBucketFailsQuicklyAndIsNotTakenForEmpty(t *testing.T) {
	p, file := packOf(t, "a result")
	var status, calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		switch status := int(status.Load()); status {
		case 0:
			<-r.Context().Done()
		case http.StatusOK:
			http.ServeContent(w, r, "", time.Now(), io.NewSectionReader(file, 0, file.Size()))
		default:
			w.WriteHeader(status)
		}
	}))
	defer server.Close()
	a := open(t, Config{S3: S3{Endpoint: server.URL, Bucket: "claims", AccessKey: "operator", SecretKey: "secret"}})
	a.patience = 50 * time.Millisecond
	for range 10 {
		if _, err := a.Item(p, Results, 0); !errors.Is(err, ErrUnavailable) || IsLost(err) || calls.Load() > 1 {
			t.Fatalf("after %d calls to a silent bucket: %v", calls.Load(), err)
		}
	}
	a.patience = time.Minute
	status.Store(http.StatusInsufficientStorage)
	if err := a.Probe(t.Context()); !errors.Is(err, ErrUnavailable) || IsLost(err) {
		t.Errorf("a full bucket gave %v", err)
	}
	status.Store(http.StatusOK)
	must(t, a.Sample(t.Context(), p))
	if item, err := a.Item(p, Results, 0); string(item) != "a result" || a.FailedReads() != 10 {
		t.Errorf("once it is back, and %d reads have failed: %q, %v", a.FailedReads(), item, err)
	}
}

// withheld is a shared folder in which one operator's files are closed to the others.
type withheld struct {
	storage
	closed func(name string) bool
}

func (w withheld) get(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	if w.closed(name) {
		return nil, fs.ErrPermission
	}
	return w.storage.get(ctx, name, offset, size)
}

func (w withheld) list(ctx context.Context, dir string) ([]string, error) {
	if w.closed(dir) {
		return nil, fs.ErrPermission
	}
	return w.storage.list(ctx, dir)
}

func TestOneOperatorsClosedMarksStopNoOtherFromVouching(t *testing.T) {
	a := open(t, Config{Dir: t.TempDir()})
	p, _ := packOf(t, "a result")
	var keys []ed25519.PublicKey
	for range 3 {
		public, private, _ := ed25519.GenerateKey(nil)
		must(t, a.Mark(t.Context(), private, p))
		keys = append(keys, public)
	}
	folder := a.storage
	for _, closed := range []string{marksOf(keys[0]), markName(keys[0], 0)} {
		a.storage = withheld{folder, func(name string) bool { return name == a.path(closed) }}
		if packs, err := a.Vouched(t.Context(), 0, keys, 2); len(packs) != 1 {
			t.Errorf("with %s closed, %d packs are vouched for: %v", closed, len(packs), err)
		}
	}
}
