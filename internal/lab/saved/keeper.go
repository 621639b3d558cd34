package saved

import (
	"context"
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
	pages := Pages{os.DirFS(k.Dir)}
	if page := pages.Read(ctx, request); page.Outcome != source.Missing {
		return page
	}
	body, contentType, err := k.Web.Download(ctx, request.URL)
	if err != nil {
		return k.Web.Read(ctx, request) // It tells a page that is missing from one that is unavailable.
	}
	if err := k.save(request.URL, body, contentType); err != nil {
		return source.Failed(request.URL, source.Unreadable, err.Error())
	}
	return pages.Read(ctx, request)
}

func (k Keeper) save(address string, body []byte, contentType string) error {
	name := Name(address)
	for _, kind := range kinds {
		if _, subtype, _ := strings.Cut(kind.contentType, "/"); strings.Contains(contentType, subtype) {
			name = fileOf(name, kind.extension)
			break
		}
	}
	if _, err := fs.Stat(os.DirFS(k.Dir), name); err == nil {
		name = spareFile(address)
	}
	local, err := filepath.Localize(name)
	if err != nil {
		return err
	}
	file := filepath.Join(k.Dir, local)
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	text, _ := json.Marshal(note{address, contentType}) // They are strings.
	return errors.Join(os.WriteFile(file, body, 0o644), os.WriteFile(file+noteSuffix, text, 0o644))
}
