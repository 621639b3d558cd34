// Package saved stands a directory of files in for the web.
//
// The page at https://news.example/sport/final is the file news.example/sport/final,
// with or without one of the extensions .html, .json, .xml, .csv and .txt, which
// gives its type. A URL that ends in a slash is named index, and a query
// follows the name after an @, escaped.
//
// A page that was fetched has a note beside it, with its address and its type as the site gave them.
// Such a file stands for that address alone.
package saved

import (
	"context"
	"crypto/sha256"
	"encoding/json"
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
	name := strings.ReplaceAll(source.Host(u.Host), ":", "_") + path.Clean("/"+u.Path)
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
		if body, contentType, err := fetched(dir, address); err == nil {
			return body, contentType, nil
		}
		for _, kind := range kinds {
			if body, err := byHand(dir, fileOf(name, kind.extension)); err == nil {
				return body, kind.contentType, nil
			}
		}
		if body, err := byHand(dir, name); err == nil {
			return body, "", nil
		}
	}
	return nil, "", fmt.Errorf("no page is saved as %s.html: %w", name, fs.ErrNotExist)
}

// A note is what a file's name cannot tell of a page that was fetched.
type note struct {
	URL  string `json:"url"`
	Type string `json:"type"`
}

const noteSuffix = ".fetched"

// filesFor returns the names under which a fetched page may be saved.
func filesFor(name string) (files []string) {
	for _, kind := range kinds {
		files = append(files, fileOf(name, kind.extension))
	}
	return append(files, name)
}

// asAsked returns an address as its site is asked for it. Many of those can have one [Name].
func asAsked(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	return u.Scheme + "://" + source.Host(u.Host) + u.RequestURI()
}

func fetched(dir fs.FS, address string) (body []byte, contentType string, err error) {
	for _, file := range append(filesFor(Name(address)), spareFile(address)) {
		var n note
		if text, err := fs.ReadFile(dir, file+noteSuffix); err == nil && json.Unmarshal(text, &n) == nil && asAsked(n.URL) == asAsked(address) {
			if body, err := fs.ReadFile(dir, file); err == nil {
				return body, n.Type, nil
			}
		}
	}
	return nil, "", fs.ErrNotExist
}

// byHand looks for a note last, since a page that is being fetched has one before it has its file.
func byHand(dir fs.FS, file string) ([]byte, error) {
	body, err := fs.ReadFile(dir, file)
	if _, unnoted := fs.Stat(dir, file+noteSuffix); unnoted == nil {
		return nil, fs.ErrNotExist
	}
	return body, err
}

// spareFile is for a page whose usual file another has, as /report.json has that of a /report in JSON.
func spareFile(address string) string {
	return fmt.Sprintf("%s@@%.6x", Name(address), sha256.Sum256([]byte(asAsked(address))))
}

// Read returns what a validator would make of a page. One that is not saved is missing.
func (p Pages) Read(_ context.Context, request source.Request) source.Page {
	body, contentType, err := p.File(request.URL)
	if err != nil {
		return source.Page{URL: request.URL, Outcome: source.Missing, Detail: err.Error()}
	}
	return web.ParseAmong(request, body, contentType, p.File)
}

func fileOf(name, extension string) string { return strings.TrimSuffix(name, extension) + extension }
