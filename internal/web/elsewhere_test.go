package web

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A fileSite serves each file by its address, with a tag. A file that is a number is that status.
type fileSite struct {
	mu    sync.Mutex
	files map[string]string
	asked []string // each address, with a star if the request named a copy

	t       *testing.T
	url     string
	fetcher *Fetcher
}

func serveFiles(t *testing.T, files map[string]string) *fileSite {
	s := &fileSite{files: files, t: t, fetcher: fetcher(t, Config{AllowPrivate: true, Rate: 1000})}
	s.url = host(t, func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.asked = append(s.asked, r.RequestURI+strings.Repeat("*", len(r.Header.Values("If-None-Match"))))
		file, isThere := s.files[r.RequestURI]
		if !isThere {
			file = "404"
		}
		if status, err := strconv.Atoi(file); err == nil {
			w.WriteHeader(status)
			return
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, crc32.ChecksumIEEE([]byte(file))))
		http.ServeContent(w, r, r.URL.Path, time.Time{}, strings.NewReader(file))
	}).URL
	return s
}

func (s *fileSite) put(address, file string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.files[address] = file
}

func (s *fileSite) read(ignore, head, body string) source.Page {
	s.put("/news/kessa", wholePage(head, body))
	return s.fetcher.Read(s.t.Context(), source.Request{URL: s.url + "/news/kessa", Ignore: ignore})
}

const struckReport = `<h1>Port of Kessa</h1><p>It was closed for <span class=old>53</span> 31 hours.</p>`

func TestWhatALinkedSheetStrikesJoinsTheRest(t *testing.T) {
	site := serveFiles(t, map[string]string{
		"/a.css": `.old{text-decoration:line-through}`, "/b/c.css": `@import "../a.css"; @import url(c.css);`, "/empty.css": "",
		"/gone": `<html><h1>Not found</h1><p>We have no such page.`, "/down.css": "503",
	})
	for links, isStruck := range map[string]bool{
		`<link rel=stylesheet href=/a.css>`:                                       true,
		`<LINK REL="StyleSheet" HREF="../a.css" media="screen, print">`:           true,
		`<base href=/b/><link rel=stylesheet href=c.css>`:                         true,
		`<style>@import url("/b/c.css");</style>`:                                 true,
		`<link rel=stylesheet href=/a.css media=print onload="this.media='all'">`: true,
		`<link rel=preload as=style href=/a.css onload="this.rel='stylesheet'">`:  true,

		`<link rel=stylesheet href=/down.css media=print><link rel="alternate stylesheet" href=/down.css>`:            false,
		`<!--[if IE]><link rel=stylesheet href=/down.css><![endif]-->`:                                                false,
		`<link rel=stylesheet href=/none.css><link rel=stylesheet href=/gone><link rel=stylesheet href="/empty.css">`: false,
	} {
		for _, page := range []source.Page{site.read("", links, struckReport), site.read("", "", struckReport+links)} {
			if page.Err() != nil || page.Cut || strings.Contains(page.Text, "for 31 hours") != isStruck || strings.Contains(restOf(page), "for 53 31 hours") != isStruck {
				t.Errorf("with %s: got %q, the rest %q, %v", links, page.Text, restOf(page), page.Err())
			}
		}
	}
}

func TestASheetIsRevalidatedWithEachPage(t *testing.T) {
	const link = `<link rel=stylesheet href=/a.css>`
	site := serveFiles(t, map[string]string{"/a.css": `p{margin:0}`})
	site.read("", link, struckReport)
	if page := site.read("", link, struckReport); !strings.Contains(page.Text, "53") || site.asked[len(site.asked)-1] != "/a.css*" {
		t.Errorf("got %q after %v", page.Text, site.asked)
	}
	site.put("/a.css", `.old{display:none}`)
	if page := site.read("", link, struckReport); !strings.Contains(page.Text, "for 31 hours") {
		t.Errorf("once the sheet has changed, got %q", page.Text)
	}
}

func TestASheetThatFailsMakesItsPageUnavailable(t *testing.T) {
	const link = `<link rel=stylesheet href=/sheet>`
	for file, want := range map[string]source.Reason{
		"503": source.Unreachable, "403": source.BotWall, strings.Repeat(".a{display:none}", 20_000): source.Unreadable,
		"<html><title>Just a moment...</title>": source.BotWall,
	} {
		site := serveFiles(t, map[string]string{"/sheet": file})
		if page := site.read("", link, struckReport); page.Reason != want || !strings.Contains(page.Detail, site.url+"/sheet") || page.URL != site.url+"/news/kessa" {
			t.Errorf("with %.40s: got %v at %s", file, page.Err(), page.URL)
		}
		if page := site.read(`link[href$=sheet]`, link, struckReport); page.Err() != nil {
			t.Errorf("though the sheet is ignored: %v", page.Err())
		}
	}
	var many strings.Builder
	for i := range maxSheets + 1 {
		fmt.Fprintf(&many, `<link rel=stylesheet href=%d.css>`, i)
	}
	site := serveFiles(t, map[string]string{})
	if page := site.read("", many.String(), struckReport); page.Reason != source.Unreadable || strings.Contains(fmt.Sprint(site.asked), ".css") {
		t.Errorf("with too many sheets: %v, after %v", page.Err(), site.asked)
	}
}

func TestWhatAPageShowsOfAnotherIsReadOrPreventsSilence(t *testing.T) {
	const board = `<h1>Port of Kessa</h1><p>Closures are shown below.</p>`
	const closures, quiet = `<html><p>The port was closed for 53 hours.`, `<html><p>The tide is high at noon.`
	site := serveFiles(t, map[string]string{
		"/closures": closures, "/video-wall/closures": closures, "/news/kessa?page=closures": closures,
		"/quiet": quiet, "/down": "503", "/outer": quiet + `<iframe src=/closures></iframe>`,
	})
	refresh := func(content string) string { return `<meta http-equiv="Refresh" content="` + content + `">` }
	article := `<article>` + brief + strings.Repeat(someProse, 4)
	for _, c := range [][3]string{
		{refresh("0; url=/closures"), board, "unavailable"},
		{refresh("0;URL='?id=7'"), brief + someProse, "unavailable"},
		{refresh("5; https://port.example/"), board, "cut"},
		{refresh("5; url=?page=closures"), board, "rest"},
		{refresh("60; url=/closures"), board, "rest"},
		{refresh("10"), board, "whole"},
		{refresh("0; url=kessa"), board, "whole"},
		{refresh("900; url=/quiet"), board, "whole"},
		{`<noscript>` + refresh("0; url=/plain") + `</noscript>`, board, "whole"},

		{"", board + `<iframe src="/closures"></iframe>`, "rest"},
		{"", board + `<iframe src="/closures" class=board aria-hidden="true"></iframe>`, "rest"},
		{"", board + `<iframe src="/closures" height=0 onload="this.height=600"></iframe>`, "rest"},
		{"", board + `<style>iframe{width:100%;height:600px}</style><iframe src="/closures" width=1 height=1></iframe>`, "rest"},
		{"", board + `<iframe src="/closures" style="flex:1;width:0"></iframe>`, "rest"},
		{"", board + `<iframe src="/video-wall/closures"></iframe>`, "rest"},
		{"", board + `<embed src="/closures">`, "rest"},
		{"", board + `<iframe srcdoc="<p>It was closed for 53 hours."></iframe>`, "rest"},
		{"", board + `<aside><iframe src="/closures"></iframe></aside>`, "rest"},
		{"", article + `<iframe src="/closures"></iframe></article>`, "rest"},

		{"", board + `<iframe src="/down"></iframe>`, "cut"},
		{"", board + `<iframe src="/outer"></iframe>`, "cut"},
		{"", board + `<embed src=/1><embed src=/2><embed src=/3><embed src=/4><embed src=/closures>`, "cut"},
		{"", board + `<iframe src="about:blank" data-src="https://boards.example/7"></iframe>`, "cut"},
		{"", board + `<iframe src="https://youtube.boards.example/video"></iframe>`, "cut"},
		{datedHead, article + `<object data="https://files.example/notice.pdf"></object></article>`, "cut"},

		{datedHead, article + `</article><iframe src="https://weather.example/kessa"></iframe>`, "whole"},
		{"", board + `<iframe src="/quiet"></iframe><iframe src="/none"></iframe>`, "whole"},
		{"", board + `<iframe src="https://www.youtube.com/embed/7"></iframe>`, "whole"},
		{"", board + `<iframe src="/down" style="display:none"></iframe><iframe src="/down" hidden></iframe><iframe></iframe>`, "whole"},
		{"", board + `<object data="/down" type="image/png"></object>`, "whole"},
		{"", board + `<iframe class="top-ad" src="/down"></iframe><div class=comments><iframe src="/closures"></iframe></div>`, "whole"},
		{"", board + `<div class=unwanted><iframe src="https://boards.example/7"></iframe></div>`, "whole"},
	} {
		if got := fateOf(site.read(".unwanted", c[0], c[1]), "53 hours"); got != c[2] {
			t.Errorf("%s … %s: got %s, want %s", c[0], c[1][max(len(c[1])-80, 0):], got, c[2])
		}
	}
}

func TestWhatIsStreamedIsReadOrPreventsSilence(t *testing.T) {
	const (
		notice  = `<p>The port of Kessa was closed to shipping for 53 hours.</p>`
		pending = `<!--$?--><template id="B:0"></template><p>No closures are known.</p><!--/$-->`
		script  = `<script>move()</script>`
	)
	for name, c := range map[string]struct{ place, late, want string }{
		"React":                  {pending, `<div hidden id="S:0">` + notice + `</div>` + script, "text"},
		"React, with a prefix":   {strings.Replace(pending, "B:", "appB:", 1), `<div hidden id="appS:0">` + notice + `</div>`, "text"},
		"React, in two segments": {pending, `<div hidden id="S:0"><template id="P:1"></template></div><div hidden id="S:1">` + notice + `</div>`, "text"},
		"React, a table's rows": {
			`<table><tbody><!--$?--><template id="B:0"></template><!--/$--></tbody></table>`,
			`<table hidden><tbody id="S:0"><tr><td>Kessa<td>53 hours</tbody></table>`, "text",
		},
		"Solid":         {`<template id="pl-0-1"></template>No closures are known.<!--pl-0-1-->`, `<template id="0-1">` + notice + `</template>` + script, "text"},
		"a shadow root": {`<port-news><template shadowrootmode=open>` + notice + `</template></port-news>`, "", "text"},

		"Marko":           {`<span id=afph0></span>`, `<div id=af0 style="display:none">` + notice + `</div>` + script, "cut"},
		"Preact":          {"", `<div hidden>` + script + `<preact-island hidden data-target=1>` + notice + `</preact-island></div>`, "rest"},
		"Turbo":           {`<div id=news></div>`, `<turbo-stream action=append target=news><template>` + notice + `</template></turbo-stream>`, "rest"},
		"only in Next.js": {"", `<script>self.__next_f.push([1,"5:[\"$\",\"p\",null,{\"children\":\"The port was closed for 53 hours.\"}]"])</script>`, "rest"},

		"a boundary that never ends": {pending, "", "cut"},
		"a boundary that failed":     {`<!--$!--><template data-dgst="7"></template><!--/$-->`, "", "cut"},
		"a vessel within itself":     {pending, `<div hidden id="S:1"><template id="B:1"></template></div>`, "cut"},
		"Astro":                      {`<script type=module data-island-id=7>load()</script>`, "", "cut"},
		"BigPipe":                    {`<span data-big-pipe-placeholder-id=7></span>`, "", "cut"},
		"htmx":                       {`<div hx-get=/closures hx-trigger=load></div>`, "", "cut"},
		"SvelteKit":                  {"", `<script>__sveltekit_a1.resolve({id:1,data:[53]})</script>`, "cut"},

		"a sidebar that never ends": {"", `<aside>` + strings.Replace(pending, "No closures", "No scores", 1) + `</aside>`, "whole"},
		"hidden text":               {`<div hidden>` + notice + `</div>`, script, "whole"},
	} {
		page := readArticle("", `<main><h1>Notices</h1><p>The harbour office lists every closure here.</p>`+c.place+`</main>`+c.late)
		if got := fateOf(page, "53 hours"); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
		if c.want == "text" && strings.Contains(page.Text, "No closures") {
			t.Errorf("%s: the fallback is still there: %q", name, page.Text)
		}
	}
}

func TestABoardThatAScriptFillsIsNotSilent(t *testing.T) {
	const notice = `The port of Kessa was closed to shipping for 53 hours.`
	for markup, want := range map[string]string{
		`<script type=application/json>{"props":{"notice":"` + notice + `"}}</script>`: "rest",
		`<script>document.write('<p>` + notice + `</p>')</script>`:                     "rest",
		`<template><p>` + notice + `</p></template><p>That is all.`:                    "rest",
		`<div role=tabpanel hidden>` + notice + `</div>`:                               "rest",
		`<noscript>` + notice + `</noscript>`:                                          "rest",

		`<div id=notices></div>`:                                          "cut",
		`<ul data-source=/notices.json></ul>`:                             "cut",
		`<port-notices></port-notices>`:                                   "cut",
		`<div>Loading notices…</div>`:                                     "cut",
		`<ul><li>{{ notice.text }}</ul>`:                                  "cut",
		`<table><thead><tr><th>Port<th>Hours</tr></thead><tbody></table>`: "cut",

		`<div class=clearfix></div><a id=top></a>`:                                          "whole",
		`<div id=top-ad></div><aside><div id=weather></div></aside>`:                        "whole",
		`<div id=film><iframe src="https://www.google.com/maps/embed?pb=7"></iframe></div>`: "whole",
		`<p><del>` + notice + `</del>`:                                                      "whole",
	} {
		page := readArticle(`<script src=/app.js></script>`, `<main><h1>Notices</h1>`+strings.Repeat(someProse, 4)+markup+`</main>`)
		if got := fateOf(page, "53 hours"); got != want {
			t.Errorf("%s: got %s, want %s", markup, got, want)
		}
	}
	dated := readArticle(datedHead+`<script src=/app.js></script>`, `<article>`+brief+strings.Repeat(someProse, 4)+`<div id=slot></div></article>`)
	if dated.Cut {
		t.Errorf("an article with an empty box is cut: %s", dated.Unread)
	}
}

func TestASheetThatRobotsAreForbiddenStopsItsPage(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/robots.txt":
			fmt.Fprint(w, "User-agent: *\nDisallow: /themes/\n")
		case "/kessa":
			fmt.Fprint(w, wholePage(`<link rel=stylesheet href=/themes/main.css>`, brief+someProse))
		default:
			t.Errorf("%s was asked for", r.URL)
		}
	}))
	defer site.Close()
	page := fetcher(t, Config{AllowPrivate: true, Rate: 1000}).Read(t.Context(), source.Request{URL: site.URL + "/kessa"})
	if page.Reason != source.Robots {
		t.Errorf("got %v and %q", page.Err(), page.Text)
	}
	forbidden := func(r source.Request, _ role) document {
		return document{Page: source.Failed(r.URL, source.Robots, "")}
	}
	if _, failed := loadSheets([]string{"https://fonts.example/serif.css"}, forbidden); failed != nil {
		t.Errorf("a host of fonts stops it too: %v", failed.Err())
	}
}

func TestAnEmbedLeavesTheOwnTextWhole(t *testing.T) {
	const chart = `<iframe src="https://charts.example/7"></iframe>`
	for more, want := range map[string]bool{"": true, `<div aria-busy=true></div>`: false, `<iframe src=/down></iframe>`: false} {
		page := serveFiles(t, map[string]string{"/down": "503"}).read("", datedHead, `<article>`+brief+someProse+chart+more+`</article>`)
		if !page.Cut || page.OnlyEmbeds != want {
			t.Errorf("with %q: cut %v, and only by embeds %v", more, page.Cut, page.OnlyEmbeds)
		}
	}
}

func TestACorrectionThatIsALinkOrIsFoldedAwayIsRead(t *testing.T) {
	const correction = `Correction: the port was closed for 31 hours.`
	for _, markup := range []string{
		`<p><a href=/corrections>` + correction + `</a></p>`,
		`<button>Corrections</button><div hidden><p>` + correction + `</p></div>`,
	} {
		page := readArticle(datedHead+`<script src=/app.js></script>`, `<article>`+brief+strings.Repeat(someProse, 4)+markup+`</article>`)
		if got := fateOf(page, correction); got != "rest" {
			t.Errorf("%s: got %s", markup, got)
		}
	}
}

func TestParsedSheetsAreChargedUntilTheirPageIsRead(t *testing.T) {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/kessa":
			fmt.Fprint(w, wholePage(`<link rel=stylesheet href=/s?1><link rel=stylesheet href=/s?2>`, brief))
		case "/s":
			w.Write(gzipped([]byte("." + strings.Repeat("a", 400<<10) + "{display:none}")))
		}
	}))
	defer site.Close()
	for free, want := range map[int64]source.Reason{1 << 20: source.Busy, 2 << 20: 0} {
		f := fetcher(t, Config{AllowPrivate: true})
		f.bytes.free = free
		if page := f.Read(t.Context(), source.Request{URL: site.URL + "/kessa"}); page.Reason != want || f.bytes.free != free {
			t.Errorf("with %d bytes free: got %v, and %d are left", free, page.Err(), f.bytes.free)
		}
	}
}
