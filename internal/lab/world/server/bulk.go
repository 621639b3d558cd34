package server

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/tallyhall/tallyhall/internal/lab/world"
)

// What makes a real news page large and slow, and says nothing: style sheets, scripts and markup.

const sheetsAt = "/static/sheet-"

func writeSheetLinks(page *bytes.Buffer, sheets int) {
	for n := range sheets {
		page.WriteString(`<link rel="stylesheet" href="` + sheetsAt + strconv.Itoa(n) + `.css">`)
	}
}

// serveSheet has the delays and failures of any other fetch, and is counted as one.
func (s *Server) serveSheet(w http.ResponseWriter, r *http.Request) {
	if _, _, ok := s.fetch(w, r, world.Page{}); ok {
		w.Header().Set("Content-Type", "text/css")
		w.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
		io.WriteString(w, sheet)
	}
}

// sheet has about 30 kB, and one rule in ten hides something.
var sheet = func() string {
	var rules strings.Builder
	for n := range 40 {
		fmt.Fprintf(&rules, ".tile-%d .is-closed{display:none}\n", n)
		for part := range 9 {
			fmt.Fprintf(&rules, ".tile-%d .part-%d{margin:0 auto;padding:%dpx;color:#333;font:14px/1.4 sans-serif}\n", n, part, part)
		}
	}
	return rules.String()
}()

// ballast has about 1 kB: a script's data, and a menu of icons.
var ballast = `<script>window.slots.push({` + strings.Repeat(`"unit":{"sizes":[[300,250],[728,90]],"lazy":true,"path":"/news/side"},`, 9) + `})</script><nav class="menu"><ul>` +
	strings.Repeat(`<li class="tile tile--wide grid__cell" data-track="rail"><a class="tile__link" href="/topics"><span class="tile__icon">`+
		`<svg viewBox="0 0 24 24"><path d="M4 4h16v16H4z"/></svg></span>More</a></li>`, 2) + "</ul></nav>\n"
