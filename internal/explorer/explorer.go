// Package explorer is the page at a node's root. It is one file that loads
// nothing from elsewhere, and reads the same API as any other client.
package explorer

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"net/http"
)

//go:embed index.html
var page []byte

// Handler serves the page. Much of what it shows was written by strangers, so
// its policy lets the browser run the page's own script and nothing else.
func Handler() http.Handler {
	policy := fmt.Sprintf("default-src 'none'; connect-src 'self'; img-src data:; script-src %s; style-src %s; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
		pin("script"), pin("style"))
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy)
		_, _ = w.Write(page)
	})
}

// pin names the content of the page's one element with that tag, by its hash.
func pin(tag string) string {
	_, rest, _ := bytes.Cut(page, []byte("<"+tag+">"))
	content, _, _ := bytes.Cut(rest, []byte("</"+tag+">"))
	sum := sha256.Sum256(content)
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
