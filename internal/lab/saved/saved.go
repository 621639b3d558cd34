// Package saved stands a directory of files in for the web.
//
// The page at https://news.example/sport/final is the file news.example/sport/final,
// with or without one of the extensions .html, .json, .xml, .csv and .txt, which
// gives its type. A URL that ends in a slash is named index, and a query
// follows the name after an @, escaped.
package saved

import (
	"context"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// Pages are directories, the first of which to have a page provides it. They are
// read at every fetch, so an edit shows at once.
type Pages []fs.FS

// No charset is named, so that a page's own declaration counts.
var kinds = []struct{ extension, contentType string }{
	{".html", "text/html"}, {".json", "application/json"}, {".xml", "text/xml"}, {".csv", "text/csv"}, {".txt", "text/plain"},
}

// Name returns the file for a URL, without the extension that it may be given.
func Name(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	name := strings.ReplaceAll(strings.ToLower(u.Host), ":", "_") + path.Clean("/"+u.Path)
	if u.Path == "" || strings.HasSuffix(u.Path, "/") {
		name = path.Join(name, "index")
	}
	if u.RawQuery != "" {
		name += "@" + url.PathEscape(u.RawQuery)
	}
	return name
}

// File returns a page as a site would send it. The type is "" if the file's name does not tell.
func (p Pages) File(address string) (body []byte, contentType string, err error) {
	name := Name(address)
	for _, dir := range p {
		for _, kind := range kinds {
			if body, err := fs.ReadFile(dir, fileOf(name, kind.extension)); err == nil {
				return body, kind.contentType, nil
			}
		}
		if body, err := fs.ReadFile(dir, name); err == nil {
			return body, "", nil
		}
	}
	return nil, "", fmt.Errorf("no page is saved as %s.html: %w", name, fs.ErrNotExist)
}

// Read returns what a validator would make of a page. One that is not saved is missing.
func (p Pages) Read(_ context.Context, request source.Request) source.Page {
	body, contentType, err := p.File(request.URL)
	if err != nil {
		return source.Page{URL: request.URL, Outcome: source.Missing, Detail: err.Error()}
	}
	return web.Parse(request, body, contentType)
}

func fileOf(name, extension string) string { return strings.TrimSuffix(name, extension) + extension }
