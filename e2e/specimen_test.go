package e2e

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An oldNetwork is four validators that an earlier release ran under load, and then stopped.
// scripts/upgrade/specimen.py made it, and noted what its clients were told.
type oldNetwork struct {
	founders `json:"-"`
	rules    string // the folder of its specimen

	Network      string
	PublicKey    string            `json:"public_key"`
	Tokens       map[string]string // by application, and "holder", "desk" and "revoked"
	Quarantined  []string
	Closed       bool // by `emergency close network`
	Ended        []oldQuestion
	Open         map[string]oldQuestion // by key
	Exports      map[string]json.RawMessage
	Named        map[string]string // the ids of further questions, from rules 5 on,
	LaterExports map[string]string `json:"later_exports"` // and by the same names, the exports of those that had ended
	Timesheet    timesheet
	Reads        []oldRead
}

type oldRead struct {
	App, Path string
	Reply     any
}

type oldQuestion struct {
	ID, App, Policy, Key string
	Body                 json.RawMessage
	Stood                client.Question // if it was open
}

func (n *oldNetwork) unpack(name string) {
	plain, err := gzip.NewReader(bytes.NewReader(n.read(filepath.Join("testdata", "formats", n.rules, name))))
	n.check(err)
	archive := tar.NewReader(plain)
	for header, err := archive.Next(); err != io.EOF; header, err = archive.Next() {
		n.check(err)
		content, err := io.ReadAll(archive)
		n.check(err)
		if header.Typeflag == tar.TypeDir {
			n.check(os.MkdirAll(n.path(header.Name), 0o700))
		} else {
			n.check(os.WriteFile(n.path(header.Name), content, 0o600))
		}
	}
}

// unpackSpecimen gives every validator the first one's databases, and this test's ports and world.
func unpackSpecimen(t *testing.T, rules string) *oldNetwork {
	n := &oldNetwork{founders: prepare(t, 4), rules: rules}
	n.unpack("network.tar.gz")
	n.check(json.Unmarshal(n.read(n.path("book.json")), n))
	for v, place := range n.places {
		h := n.adopt(fmt.Sprint("node", v), v).Home
		if v > 0 {
			n.check(os.CopyFS(h.StoreDir(), os.DirFS(n.path("node0", "data", "store"))))
			n.check(os.CopyFS(h.LogDir(), os.DirFS(n.path("node0", "data", "log"))))
		}
		if h.Settings.Archive != nil {
			h.Settings.Archive.Dir = n.path("archive")
		}
		h.Settings = home.Settings{ // These allow no webhook a private address, so nothing goes to the receiver's old port.
			Self: record.Validator(v), API: place.API, Listen: place.Peer, Routes: map[record.Validator]string{}, Slots: h.Settings.Slots, Archive: h.Settings.Archive,
			Web: server.WebConfig(n.world, v), Model: server.ModelConfig(n.world, v), KeepRecords: config.Duration(100 * 365 * 24 * time.Hour),
		}
		for peer, at := range n.places {
			h.Settings.Routes[record.Validator(peer)] = at.Peer
		}
		n.check(h.SaveSettings())
	}
	t.Cleanup(n.Cluster.Stop)
	describeOnFailure(t, n.Cluster)
	return n
}

// call sends a request with one of the old tokens, as curl would. With a body it is a POST.
func (n *oldNetwork) call(v int, token, path, key, body string, reply any) (status int) {
	n.Helper()
	status, err := n.send(v, token, path, key, body, reply)
	n.check(err)
	return status
}

// send is call for any goroutine.
func (n *oldNetwork) send(v int, token, path, key, body string, reply any) (status int, _ error) {
	request, err := http.NewRequestWithContext(n.ctx, http.MethodGet, n.Cluster.Node(v).URL+path, bytes.NewBufferString(body))
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+n.Tokens[token])
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	said, err := io.ReadAll(response.Body)
	if err := cmp.Or(err, json.Unmarshal(said, reply)); err != nil {
		return 0, fmt.Errorf("%s got %d, %.500s: %w", path, response.StatusCode, said, err)
	}
	return response.StatusCode, nil
}

// contents returns the files of the databases in a directory.
func (n *oldNetwork) contents(data string) map[string]string {
	files := map[string]string{}
	for _, database := range []string{"store", "log", "format"} {
		n.check(fs.WalkDir(os.DirFS(data), database, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				files[path] = string(n.read(filepath.Join(data, path)))
			}
			return err
		}))
	}
	return files
}

// lacking names the first thing in one decoded reply that another does not say too, or is "". It passes over some keys.
func lacking(old, now any, passed ...string) string {
	switch old := old.(type) {
	case map[string]any:
		members, _ := now.(map[string]any)
		for key, value := range old {
			if lack := lacking(value, members[key], passed...); lack != "" && !slices.Contains(passed, key) {
				return "." + key + lack
			}
		}
		return ""
	case []any:
		items, _ := now.([]any)
		if len(items) != len(old) {
			break
		}
		for i := range old {
			if lack := lacking(old[i], items[i], passed...); lack != "" {
				return fmt.Sprintf("[%d]%s", i, lack)
			}
		}
		return ""
	default:
		if old == now {
			return ""
		}
	}
	return fmt.Sprintf(" was %.200v, and is %.200v", fmt.Sprint(old), fmt.Sprint(now))
}
