package saved

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyhall/tallyhall/internal/web"
)

// A Keeper fetches the pages that a directory lacks, and saves their text there.
type Keeper struct {
	Dir string
	Web *web.Fetcher
}

// Fetch returns what a validator would make of a page.
func (k Keeper) Fetch(ctx context.Context, address string) (string, error) {
	text, err := Pages{os.DirFS(k.Dir)}.Fetch(ctx, address)
	if !errors.Is(err, fs.ErrNotExist) {
		return text, err
	}
	name, err := filepath.Localize(fileOf(Name(address), ".txt"))
	if err != nil {
		return "", err
	}
	if text, err = k.Web.Fetch(ctx, address); err != nil {
		return "", err
	}
	file := filepath.Join(k.Dir, name)
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return "", err
	}
	return text, os.WriteFile(file, []byte(text+"\n"), 0o644)
}
