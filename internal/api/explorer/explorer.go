// Package explorer is the site at a node's root, for claims staff and
// operators. It is plain files with no build step. It loads nothing from
// elsewhere, and reads the same API as any other client.
package explorer

import (
	"embed"
	"io/fs"
	"mime"
	"net/http"
	"path"
)

//go:embed site
var site embed.FS

// Much of what the site shows was written by strangers. Its scripts only ever
// make text of it, and should one slip, this policy has the browser refuse to
// parse a string as HTML, run it, or send it anywhere else.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// Mount serves the page at / and its files under /explorer/.
func Mount(mux *http.ServeMux) {
	mux.Handle("GET /{$}", file("site/index.html"))
	names, _ := fs.Glob(site, "site/*") // fails only for a bad pattern
	for _, name := range names {
		if path.Ext(name) != ".html" {
			mux.Handle("GET /explorer/"+path.Base(name), file(name))
		}
	}
}

func file(name string) http.HandlerFunc {
	content, _ := site.ReadFile(name) // It is embedded.
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", mime.TypeByExtension(path.Ext(name)))
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		_, _ = w.Write(content)
	}
}
