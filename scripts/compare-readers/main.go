// Command compare-readers prints what go-readability (r) or go-trafilatura (t) makes of some pages.
package main

import (
	"bytes"
	readability "codeberg.org/readeck/go-readability/v2"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"github.com/markusmobius/go-trafilatura"
	"golang.org/x/net/html"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

func main() {
	u, _ := url.Parse("http://a.example/")
	var total time.Duration
	for _, f := range os.Args[2:] {
		b, _ := os.ReadFile(f)
		if strings.HasSuffix(f, ".gz") {
			z, _ := gzip.NewReader(bytes.NewReader(b))
			b, _ = io.ReadAll(z)
		}
		out := map[string]any{"file": filepath.Base(f), "text": "", "published": nil}
		t := time.Now()
		doc, _ := html.Parse(bytes.NewReader(b))
		if os.Args[1] == "r" {
			p := readability.NewParser()
			a, err := p.ParseAndMutate(doc, u)
			if err == nil && a.Node != nil {
				var s strings.Builder
				a.RenderText(&s)
				out["text"] = a.Title() + "\n" + s.String()
				if d, e := a.PublishedTime(); e == nil {
					out["published"] = d.Format("2006-01-02")
				}
			}
		} else {
			r, err := trafilatura.ExtractDocument(doc, trafilatura.Options{ExcludeComments: true, EnableFallback: true})
			if err == nil {
				out["text"] = r.Metadata.Title + "\n" + r.ContentText
				if !r.Metadata.Date.IsZero() {
					out["published"] = r.Metadata.Date.Format("2006-01-02")
				}
			}
		}
		total += time.Since(t)
		json.NewEncoder(os.Stdout).Encode(out)
	}
	fmt.Fprintln(os.Stderr, total/time.Duration(len(os.Args)-2), "a page")
}
