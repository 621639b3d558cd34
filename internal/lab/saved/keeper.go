package saved

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A Keeper fetches the pages that a directory lacks, and saves them there.
type Keeper struct {
	Dir string
	Web *web.Fetcher
}

// Read returns what a validator would make of a page.
func (k Keeper) Read(ctx context.Context, request source.Request) source.Page {
	body, contentType, err := k.file(ctx, request)
	if unfetched, is := errors.AsType[fetchError](err); is {
		return unfetched.page
	}
	if err != nil {
		return source.Failed(request.URL, source.Unreadable, err.Error())
	}
	return web.ParseAmong(request, body, contentType, func(address string) ([]byte, string, error) { return k.file(ctx, source.Request{URL: address}) })
}

// A fetchError has the page that is missing or unavailable.
type fetchError struct{ page source.Page }

func (e fetchError) Error() string { return e.page.Err().Error() }

func (e fetchError) Unwrap() error { return e.page.Err() }

func (e fetchError) Is(target error) bool {
	return target == fs.ErrNotExist && e.page.Outcome == source.Missing
}

func (k Keeper) file(ctx context.Context, request source.Request) (body []byte, contentType string, err error) {
	address := request.URL
	if body, contentType, err := (Pages{os.DirFS(k.Dir)}).File(address); err == nil {
		return body, contentType, nil
	}
	body, contentType, err = k.Web.Download(ctx, request)
	if err == nil {
		return body, contentType, k.save(address, body, contentType)
	}
	// Only Read tells a page that is missing from one that is unavailable.
	if page := k.Web.Read(ctx, source.Request{URL: address}); page.Err() != nil {
		err = fetchError{page}
	}
	return nil, "", err
}

func (k Keeper) save(address string, body []byte, contentType string) error {
	name := Name(address)
	for _, kind := range kinds {
		if _, subtype, _ := strings.Cut(kind.contentType, "/"); strings.Contains(contentType, subtype) {
			name = fileOf(name, kind.extension)
			break
		}
	}
	local, err := filepath.Localize(name)
	if err != nil {
		return err
	}
	file := filepath.Join(k.Dir, local)
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	if !claim(file) {
		file = filepath.Join(k.Dir, filepath.FromSlash(spareFile(address)))
	}
	if err := replace(file, body); err != nil {
		return err
	}
	text, _ := json.Marshal(note{address, contentType}) // They are strings.
	return replace(file+noteSuffix, text)
}

// claim takes a file's name, unless a page has it. Others may be saving, in this program or another, so it leaves
// an empty note: only one can make that, and with it the file stands for no address until its true note is there.
func claim(file string) bool {
	if _, err := os.Stat(file); err == nil {
		return false
	}
	empty, err := os.OpenFile(file+noteSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return err == nil && empty.Close() == nil
}

// replace writes a file so that a reader sees all of it or none, however many write it at once.
func replace(file string, content []byte) error {
	draft := filepath.Join(filepath.Dir(file), "."+rand.Text())
	defer os.Remove(draft)
	if err := os.WriteFile(draft, content, 0o644); err != nil {
		return err
	}
	return os.Rename(draft, file)
}
