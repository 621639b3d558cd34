package web

import (
	"bytes"
	"compress/zlib"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// eviInternet returns a fetcher with the default guard, whose dialer leads every name to one server on the
// loopback. The handler is told the name that the fetcher asked TLS for, which is the one that it would resolve.
func eviInternet(t *testing.T, cfg Config, handle func(dialled string, w http.ResponseWriter, r *http.Request)) *Fetcher {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handle(r.TLS.ServerName, w, r) }))
	t.Cleanup(server.Close)
	f, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	f.transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	f.transport.TLSClientConfig = &tls.Config{InsecureSkipVerify: true} // Each name's owner has a certificate for it.
	return f
}

// "Keys stay with their host. They are sent only to that exact name."
func TestKeyGoesToALookalikeHost(t *testing.T) {
	known.Bug(t, "E1")
	const key = "0123456789abcdef"
	var mu sync.Mutex
	got := map[string]string{}
	f := eviInternet(t, Config{Hosts: map[string]Host{
		"api.flights.example": {Headers: map[string]string{"Authorization": "Bearer " + key}, Query: map[string]string{"apikey": key}},
	}}, func(dialled string, w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		got[dialled] += r.Header.Get("Authorization") + " " + r.URL.RawQuery + " "
		io.WriteString(w, "<p>On time.")
	})
	for _, address := range []string{"https://api.flights.example/", "https://api.flaghts.example/", "https://api.fl%C4%B0ghts.example/"} {
		f.Read(t.Context(), source.Request{URL: address})
	}
	for dialled, sent := range got {
		if strings.Contains(sent, key) != (dialled == "api.flights.example") {
			t.Errorf("%s was sent %q", dialled, sent)
		}
	}
}

// What a stranger's host says is filed under the trusted host's name, for every application.
func TestLookalikeHostShutsOffATrustedSite(t *testing.T) {
	known.Bug(t, "E1")
	f := eviInternet(t, Config{}, func(dialled string, w http.ResponseWriter, _ *http.Request) {
		if dialled != "times.example" {
			w.Header().Set("Retry-After", "86400")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		io.WriteString(w, "<p>The port is closed.")
	})
	for _, address := range []string{"https://tames.example/", "https://t%C4%B0mes.example/"} {
		f.Read(For(t.Context(), "stranger"), source.Request{URL: address})
		if err := f.Read(For(t.Context(), "insurer"), source.Request{URL: "https://times.example/kessa"}).Err(); err != nil {
			t.Errorf("the true site, after a stranger's read of %s: %v", address, err)
		}
	}
}

// "If the host echoes a key in a page, a link, a redirect or an error, it is replaced by redacted before anything else sees it."
// These are not disguises, but how common encoders write a plus sign. Values go into a mapped answer, and so on the log.
func TestEchoedKeySurvivesInSelectedValues(t *testing.T) {
	known.Bug(t, "E16")
	const key = "Zm9v+YmFyYmF6cXV4"
	for name, c := range map[string]struct {
		body string
		spec selector.Spec
	}{
		"control: as it is": {`{"echo": "` + key + `"}`, selector.Spec{Format: selector.JSON, Path: "$.echo"}},
		"JSON":              {`{"echo": "Zm9v\u002BYmFyYmF6cXV4"}`, selector.Spec{Format: selector.JSON, Path: "$.echo"}},
		"XML":               {`<echo>Zm9v&#x2B;YmFyYmF6cXV4</echo>`, selector.Spec{Format: selector.XML, Path: "/echo"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := eviInternet(t, Config{Hosts: map[string]Host{"api.flights.example": {Headers: map[string]string{"X-Key": key}, IgnoreRobots: true}}},
				func(_ string, w http.ResponseWriter, _ *http.Request) { io.WriteString(w, c.body) })
			page := f.Read(t.Context(), source.Request{URL: "https://api.flights.example/", Select: c.spec})
			if values := fmt.Sprint(page.Values); strings.Contains(values, key) {
				t.Errorf("the text is %s, but the values are %s", page.Text, values)
			}
		})
	}
}

// eviInAChild runs the rest of a test in a process of its own, since the workers that it leaves cannot be stopped.
func eviInAChild(t *testing.T) (isChild bool) {
	if os.Getenv("EVIDENCE_CHILD") != "" {
		return true
	}
	child := exec.Command(os.Args[0], "-test.run=^"+strings.ReplaceAll(t.Name(), "/", "$/^")+"$")
	child.Env = append(os.Environ(), "EVIDENCE_CHILD=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Errorf("%s", out)
	}
	return false
}

// Two documents within every limit keep both slow workers for many minutes. Meanwhile no application's selector runs.
func TestTwoDocumentsStopEverySelector(t *testing.T) {
	known.Bug(t, "E7")
	name := strings.Repeat("z_", 1_500_000)
	for kind, c := range map[string]struct {
		body string
		spec selector.Spec
	}{
		"control": {"a\n" + strings.Repeat("1\n", 80_000), selector.Spec{Format: selector.CSV, Path: "$[0].a"}},
		"CSV":     {strings.Repeat(" ", 7<<20) + "a\n" + strings.Repeat("1\n", 80_000), selector.Spec{Format: selector.CSV, Path: "$[0].a"}},
		"XPath":   {"<" + name + ">" + strings.Repeat("<b/>", 190_000) + "</" + name + ">", selector.Spec{Format: selector.XML, Path: "//b[normalize-space(name(/*)) = 'x']"}},
		"XML":     {"<a/>" + strings.Repeat("<!---->", 199_000), selector.Spec{Format: selector.XML, Path: "/a"}},
		"XMLRoot": {"<a><b/>" + strings.Repeat("x<!---->", 99_000) + "</a>", selector.Spec{Format: selector.XML, Path: "/a"}},
	} {
		t.Run(kind, func(t *testing.T) {
			if !eviInAChild(t) {
				return
			}
			f := eviInternet(t, Config{}, func(dialled string, w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/robots.txt":
				case dialled == "agency.example":
					io.WriteString(w, `{"mag": 6.4}`)
				default:
					io.WriteString(w, c.body)
				}
			})
			var hostile sync.WaitGroup
			for _, address := range []string{"https://one.example/", "https://two.example/"} {
				hostile.Go(func() { f.Read(For(t.Context(), "stranger"), source.Request{URL: address, Select: c.spec}) })
			}
			hostile.Wait() // The stranger's two reads have ended, and it asks for no more.
			began := time.Now()
			page := f.Read(For(t.Context(), "insurer"), source.Request{URL: "https://agency.example/", Select: selector.Spec{Format: selector.JSON, Path: "$.mag"}})
			if page.Err() != nil {
				t.Errorf("another application's 12 bytes of JSON, after %s: %v (may return: %t)", time.Since(began).Round(time.Second), page.Err(), page.MayReturn())
			}
		})
	}
}

// eviPDF makes a file of so many pages, which all have the same drawing commands.
func eviPDF(pages int, commands string) string {
	var packed bytes.Buffer
	packer := zlib.NewWriter(&packed)
	io.WriteString(packer, commands)
	packer.Close()
	objects := []string{"<</Type/Catalog/Pages 2 0 R>>", "", "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>",
		fmt.Sprintf("<</Filter/FlateDecode/Length %d>>stream\n%s\nendstream", packed.Len(), &packed)}
	var kids string
	for range pages {
		objects = append(objects, "<</Type/Page/Parent 2 0 R/MediaBox[0 0 600 800]/Resources<</Font<</F 3 0 R>>>>/Contents 4 0 R>>")
		kids += fmt.Sprintf("%d 0 R ", len(objects))
	}
	objects[1] = fmt.Sprintf("<</Type/Pages/Kids[%s]/Count %d>>", kids, pages)
	body, table := "%PDF-1.4\n", fmt.Sprintf("xref\n0 %d\n0000000000 65535 f \n", len(objects)+1)
	for i, object := range objects {
		table += fmt.Sprintf("%010d 00000 n \n", len(body))
		body += fmt.Sprintf("%d 0 obj\n%s\nendobj\n", i+1, object)
	}
	return fmt.Sprintf("%s%strailer<</Size %d/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n", body, table, len(objects)+1, len(body))
}

// LIMITS.md says that two hostile applications can make a PDF give up. What it gives up with says that
// waiting would not help, and so the judge lets the report before it stand. It takes about a minute.
func TestPDFThatWaitedTooLongIsCalledHopeless(t *testing.T) {
	known.Bug(t, "E3")
	notice := eviPDF(1, "BT /F 12 Tf 50 700 Td (Correction: closed for 31 hours.) Tj ET\n")
	slow := eviPDF(500, strings.Repeat("q Q ", 2<<20))
	f := eviInternet(t, Config{}, func(dialled string, w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/robots.txt":
		case dialled == "harbour.example":
			io.WriteString(w, notice)
		default:
			io.WriteString(w, slow)
		}
	})
	read := func(ctx context.Context, app, site string) source.Page {
		return f.Read(For(ctx, app), source.Request{URL: "https://" + site + ".example/notice.pdf"})
	}
	if err := read(t.Context(), "control", "harbour").Err(); err != nil {
		t.Skipf("the control could not be read, perhaps since PDFium is still being compiled: %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	var hostile sync.WaitGroup
	defer hostile.Wait()
	defer stop()
	for _, app := range []string{"one", "two"} {
		hostile.Go(func() { read(ctx, app, app) })
	}
	time.Sleep(2 * time.Second)
	if page := read(t.Context(), "insurer", "harbour"); page.Err() != nil && !page.MayReturn() {
		t.Errorf("behind two PDFs of %d bytes: %v, and it is not expected to return", len(slow), page.Err())
	}
}

const eviProse = `<p>The harbour is the largest on this coast, and handles most of the grain and timber that the region sells abroad.</p>
<p>Shipping agents said that they were watching the weather, and would tell their customers as soon as they knew more.</p>
<p>The harbour master thanked the pilots and the crews of the tugs for their work during a difficult week.</p>`

func eviRead(head, body string) source.Page {
	return Parse(source.Request{URL: "https://times.example/news/kessa"},
		[]byte(`<!doctype html><html><head><title>Storm closes the port of Kessa</title>`+head+`</head><body>`+body+`</body></html>`), "text/html")
}

const eviDated = `<meta property="article:published_time" content="2020-01-13T09:00:00Z">`

// The reader "shows too much when it is unsure, and says so when it cannot read a page".
func TestReaderDropsWhatMattersAndDoesNotSaySo(t *testing.T) {
	known.Bug(t, "E14")
	const (
		report     = `<h1>Storm closes the port of Kessa</h1><p>The port of Kessa was closed for 53 hours, its harbour master said on Monday.</p>` + eviProse
		correction = `Correction: the port was closed for 31 hours, and not for 53.`
		standfirst = `<h1>Storm closes the port of Kessa</h1><p>Ships wait outside the harbour after the worst gale in ten years.</p>`
		facts      = `<p>The port of Kessa was closed for 31 hours, its harbour master said on Monday.</p>` + eviProse
	)
	for name, body := range map[string]string{
		"control: a correction in a div":     `<article><div class="correction">` + correction + `</div>` + report + `</article>`,
		"a correction in an aside":           `<article><aside class="correction">` + correction + `</aside>` + report + `</article>`,
		"a correction in the article's foot": `<article>` + report + `<footer><p>` + correction + `</p></footer></article>`,
		"a correction after the article":     `<article>` + report + `</article><div class="correction">` + correction + `</div>`,
		"a body that is streamed in":         `<main>` + standfirst + `<template id="B:0"></template></main><div hidden id="S:0">` + facts + `</div><script>$RC("B:0","S:0")</script>`,
		"an opinion in a class of comment":   `<article>` + standfirst + `<div class="comment-body">` + facts + `</div></article>`,
	} {
		if page := eviRead(eviDated, body); page.Err() == nil && !page.Cut && !strings.Contains(page.Text, "31 hours") {
			t.Errorf("%s: it is read as whole, without the 31 hours: %.110q", name, page.Text)
		}
	}
}

// The first date in the markup is taken, even if it is another article's. So last year's closure is news, and the latest.
func TestTeaserLendsItsDate(t *testing.T) {
	known.Bug(t, "E14")
	teaser := `<aside class="sidebar"><div itemscope itemtype="https://schema.org/NewsArticle"><a href="/news/football">Latest: the cup final goes to a replay</a>
<time itemprop="datePublished" datetime="2020-01-20T09:00:00Z">20 January</time></div></aside>`
	article := `<article itemscope itemtype="https://schema.org/NewsArticle"><h1>Storm closes the port of Kessa</h1>
<time itemprop="datePublished" datetime="2019-01-13T09:00:00Z"></time><p>The port was closed for 53 hours.</p>` + eviProse + `</article>`
	for name, body := range map[string]string{"control: the sidebar comes second": article + teaser, "the sidebar comes first": teaser + article} {
		if page := eviRead("", body); page.Published.Year() != 2019 {
			t.Errorf("%s: an article of 2019 is dated %s", name, page.Published.Format(time.DateOnly))
		}
	}
}

// Anyone who can post a comment under a short report can have its site count as unavailable, for good.
func TestCommentTurnsAReportIntoAWall(t *testing.T) {
	known.Bug(t, "E14")
	for _, comment := range []string{"Thank you.", "Thank you. gokuProps"} {
		page := eviRead(eviDated, `<article><h1>Storm closes the port of Kessa</h1><p>The port was closed for 53 hours.</p>`+eviProse+
			`</article><section id="comments"><p>`+comment+`</p></section>`)
		if page.Err() != nil {
			t.Errorf("with the comment %q: %v", comment, page.Err())
		}
	}
}

// eviHangUp sends the start of a reply that has no stated length, as an old server or a gateway does, and closes the connection.
func eviHangUp(w http.ResponseWriter, headers, start string) {
	conn, _, _ := w.(http.Hijacker).Hijack()
	defer conn.Close()
	io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n"+headers+"\r\n"+start)
}

// SOURCES.md: a page that "stops short" is unavailable, and text is "never silently" cut.
func TestHTMLThatStopsShortIsTakenForWhole(t *testing.T) {
	known.Bug(t, "E13")
	const start = `<!doctype html><html><body><article><h1>Storm closes the port of Kessa</h1>` + eviProse + `<p>In all, the hours for which it was closed came to 5`
	f := eviInternet(t, Config{}, func(_ string, w http.ResponseWriter, _ *http.Request) {
		eviHangUp(w, "Content-Type: text/html\r\n", start)
	})
	if page := f.Read(t.Context(), source.Request{URL: "https://times.example/kessa"}); page.Err() == nil && !page.Cut {
		t.Errorf("it is read as whole, and ends %q", page.Text[len(page.Text)-30:])
	}
}

// A fault that lasted for one request is kept as the page's copy, and a truthful 304 then renews it for ever.
func TestFaultIsKeptAlive(t *testing.T) {
	known.Bug(t, "E13")
	written := time.Now().Add(-48 * time.Hour)
	for name, c := range map[string]struct {
		etag, path, body string
		fault            func(http.ResponseWriter, *http.Request)
	}{
		"data that stopped short": {`"v1"`, "$.mag", `{"place": "Kessa", "mag": 6.4}`, func(w http.ResponseWriter, _ *http.Request) {
			eviHangUp(w, "ETag: \"v1\"\r\n", `{"place": "Ke`)
		}},
		"a maintenance page that is newer than the report": {"", "", "<p>The shock was of magnitude 6.4.", func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Now().Add(-time.Hour), strings.NewReader("<p>We will be back soon."))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var once sync.Once
			f := eviInternet(t, Config{Hosts: map[string]Host{"agency.example": {IgnoreRobots: true}}}, func(_ string, w http.ResponseWriter, r *http.Request) {
				serve := func(w http.ResponseWriter, r *http.Request) {
					setIf(w.Header(), "ETag", c.etag)
					http.ServeContent(w, r, "", written, strings.NewReader(c.body))
				}
				once.Do(func() { serve = c.fault })
				serve(w, r)
			})
			request := source.Request{URL: "https://agency.example/latest"}
			if c.path != "" {
				request.Select = selector.Spec{Format: selector.JSON, Path: c.path}
			}
			var page source.Page
			for range 5 {
				page = f.Read(t.Context(), request)
			}
			if !strings.Contains(page.Text, "6.4") {
				t.Errorf("the fourth read after the fault gives %q (error: %v)", page.Text, page.Err())
			}
		})
	}
}

// Comments are known by a list of names. Under any other, a long one is taken for the article, or for more of it.
func TestReadersPostBecomesTheArticle(t *testing.T) {
	known.Bug(t, "E14")
	const article = `<div class="story"><h1>Storm closes the port of Kessa</h1><p>The port was closed for 31 hours.</p>` + eviProse + `</div>`
	post := `<p>Correction: the port of Kessa was closed for 53 hours, its harbour master has now confirmed.</p>` + strings.Repeat(eviProse, 4)
	for _, name := range []string{"comments", "discussion", "forum", "conversation", "reviews"} { // The first is the control.
		page := eviRead(eviDated, article+`<section id="`+name+`"><div class="message">`+post+`</div></section>`)
		if strings.Contains(page.Text, "53 hours") {
			t.Errorf("a reader's post in a section %q is shown as the paper's own words", name)
		}
	}
}
