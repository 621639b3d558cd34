package exam

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tallyhall/tallyhall/internal/web"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A page is one of the corpus, at an address on a host that does not exist.
type page struct {
	name, address string
	body          []byte
	contentType   string
}

// pages stand in for the web.
type pages []page

func (all pages) Read(_ context.Context, request source.Request) source.Page {
	for _, p := range all {
		if p.address == request.URL {
			return web.Parse(request, p.body, p.contentType)
		}
	}
	return source.Page{URL: request.URL, Outcome: source.Missing}
}

const (
	packedPage = ".html.gz"
	// origins is the file, beside packed pages, that gives the url of each by its name.
	origins = "ground-truth.json"
)

// loadPage reads the one file whose path begins with name. That is a packed page of news, or else a bulletin.
func loadPage(corpus fs.FS, name string) (page, error) {
	files, err := fs.Glob(corpus, name+"*")
	if err != nil || len(files) != 1 {
		return page{}, fmt.Errorf("%d files of the corpus begin with %s, and there must be one", len(files), name)
	}
	file := files[0]
	body, err := fs.ReadFile(corpus, file)
	if err != nil {
		return page{}, err
	}
	if !strings.HasSuffix(file, packedPage) {
		return page{name: name, address: "http://bulletins.example/" + strings.TrimSuffix(path.Base(file), path.Ext(file)), body: body}, nil
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(body))
	if err == nil {
		body, err = io.ReadAll(unpacked)
	}
	if err != nil {
		return page{}, fmt.Errorf("%s: %w", file, err)
	}
	address, err := addressOf(corpus, file)
	return page{name, address, body, "text/html"}, err
}

var unsafeInPath = regexp.MustCompile(`[^\w/-]`)

// addressOf keeps the name of a page's site and its path, which often has its date.
func addressOf(corpus fs.FS, file string) (string, error) {
	const longestPath = 120
	list := path.Join(path.Dir(file), origins)
	text, err := fs.ReadFile(corpus, list)
	if err != nil {
		return "", err
	}
	var byName map[string]struct{ URL string }
	if err := json.Unmarshal(text, &byName); err != nil {
		return "", fmt.Errorf("%s: %w", list, err)
	}
	origin, err := url.Parse(byName[strings.TrimSuffix(path.Base(file), packedPage)].URL)
	if err != nil || !strings.Contains(origin.Hostname(), ".") {
		return "", fmt.Errorf("%s has no url for %s", list, file)
	}
	labels := strings.Split(strings.TrimPrefix(origin.Hostname(), "www."), ".")
	site := slices.MaxFunc(labels[:max(1, len(labels)-1)], func(a, b string) int { return len(a) - len(b) })
	within := unsafeInPath.ReplaceAllString(strings.Trim(origin.Path, "/"), "-")
	return "http://" + site + ".example/" + within[:min(len(within), longestPath)], nil
}
