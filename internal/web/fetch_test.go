package web

import (
	"cmp"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/web/bound"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func fetcher(t *testing.T, cfg Config) *Fetcher {
	cfg.Rate, cfg.Timeout = cmp.Or(cfg.Rate, 1e6), cmp.Or(cfg.Timeout, config.Duration(time.Minute))
	f, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func serve(t *testing.T) string {
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/redirect":
			http.Redirect(w, r, r.FormValue("to"), http.StatusFound)
		case "/loop":
			http.Redirect(w, r, "/loop", http.StatusFound)
		case "/bomb":
			w.Header().Set("Content-Encoding", "gzip")
			packer := gzip.NewWriter(w)
			packer.Write(make([]byte, 2*bound.MaxData))
			packer.Close()
		case "/stall":
			io.WriteString(w, "<p>Half")
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		case "/missing", "/robots.txt":
			http.NotFound(w, r)
		default:
			io.WriteString(w, "<p>News "+r.Header.Get("Proxy-Authorization"))
		}
	}))
	t.Cleanup(s.Close)
	return s.URL
}

func TestPrivateAddressesNeedPermission(t *testing.T) {
	url := serve(t)
	for _, url := range []string{url, strings.Replace(url, "127.0.0.1", "localhost", 1)} {
		if _, err := fetcher(t, Config{}).text(t.Context(), url); !errors.Is(err, source.Refused) {
			t.Errorf("%s: got %v", url, err)
		}
	}
	if text, err := fetcher(t, Config{AllowPrivate: true}).text(t.Context(), url); text != "News" {
		t.Errorf("when allowed: got %q, %v", text, err)
	}
}

func TestProxyIsNoWayIn(t *testing.T) {
	f := fetcher(t, Config{Proxy: strings.Replace(serve(t), "//", "//user:secret@", 1)})
	if text, err := f.text(t.Context(), "http://news.example/"); text != "News Basic dXNlcjpzZWNyZXQ=" {
		t.Errorf("got %q, %v", text, err)
	}
	for _, host := range strings.Fields(`127.0.0.1 10.1.2.3 169.254.169.254 100.100.100.200 0.0.0.0 224.0.0.1 168.63.129.16 [::1] [::] [fd00::1] [fe80::1]
		[::ffff:127.0.0.1] [64:ff9b::7f00:1] [2002:7f00:1::] localhost LOCALHOST. a.localhost intranet 2130706433 0x7f.1 127.1 db.internal 127.0.0.１`) {
		for _, url := range []string{"http://" + host + "/", "http://news.example/redirect?to=http://" + host} {
			if _, err := f.text(t.Context(), url); !errors.Is(err, source.Refused) {
				t.Errorf("%s: got %v", url, err)
			}
		}
	}
	for _, host := range []string{"8.8.8.8", "2606:4700::1111", "example.com.", "news.xn--p1ai"} {
		if !publicName(host) {
			t.Errorf("%s is refused", host)
		}
	}
}

func TestFetchIsBounded(t *testing.T) {
	url, f := serve(t), fetcher(t, Config{AllowPrivate: true, Timeout: config.Duration(time.Minute)})
	if _, err := f.text(t.Context(), url+"/bomb"); !errors.Is(err, source.Unreadable) {
		t.Errorf("bomb: got %v", err)
	}
	for _, path := range []string{"/loop", "/missing", "/redirect?to=file:///etc/passwd"} {
		if text, err := f.text(t.Context(), url+path); err == nil {
			t.Errorf("%s: got %q", path, text)
		}
	}
	f = fetcher(t, Config{AllowPrivate: true, Timeout: config.Duration(50 * time.Millisecond)})
	if _, err := f.text(t.Context(), url+"/stall"); !errors.Is(err, source.Unreachable) {
		t.Errorf("stall: got %v", err)
	}
}

func (f *Fetcher) text(ctx context.Context, address string) (string, error) {
	page := f.Read(ctx, source.Request{URL: address})
	return page.Text, page.Err()
}

// internet returns a fetcher with the default guard, whose dialer leads every name to one server on the
// loopback. The handler is told the name that the fetcher asked TLS for, which is the one that it would resolve.
func internet(t *testing.T, cfg Config, handle func(dialled string, w http.ResponseWriter, r *http.Request)) *Fetcher {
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

// hangUp sends the start of a reply that has no stated length, as an old server or a gateway does, and closes the connection.
func hangUp(w http.ResponseWriter, headers, start string) {
	conn, _, _ := w.(http.Hijacker).Hijack()
	defer conn.Close()
	io.WriteString(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n"+headers+"\r\n"+start)
}

// SOURCES.md: a page that "stops short" is unavailable, and text is "never silently" cut.
func TestHTMLThatStopsShortIsTakenForWhole(t *testing.T) {
	const start = `<!doctype html><html><body><article><h1>Storm closes the port of Kessa</h1>` + someProse + `<p>In all, the hours for which it was closed came to 5`
	f := internet(t, Config{}, func(_ string, w http.ResponseWriter, _ *http.Request) {
		hangUp(w, "Content-Type: text/html\r\n", start)
	})
	if page := f.Read(t.Context(), source.Request{URL: "https://times.example/kessa"}); page.Err() == nil && !page.Cut {
		t.Errorf("it is read as whole, and ends %q", page.Text[len(page.Text)-30:])
	}
}

func readUnframed(t *testing.T, contentType, body string) source.Page {
	f := internet(t, Config{Hosts: map[string]Host{"agency.example": {IgnoreRobots: true}}}, func(_ string, w http.ResponseWriter, _ *http.Request) {
		hangUp(w, "Content-Type: "+contentType+"\r\n", body)
	})
	return f.Read(t.Context(), source.Request{URL: "https://agency.example/latest"})
}

func TestPlainTextThatStopsShortIsUnavailable(t *testing.T) {
	for body, isWhole := range map[string]bool{
		"Hours closed: 5": false, "The magnitude was 6.": false, "day,mm\n1,5": false, `{"mag": 6`: false,
		"Hours closed: 53\n": false, "It was closed for 53 hours.": false, "53": false, `{"mag": 6.4}`: true,
	} {
		for _, contentType := range []string{"text/plain", "text/csv"} {
			if page := readUnframed(t, contentType, body); (page.Err() == nil) != isWhole {
				t.Errorf("%q as %s: got %v", body, contentType, page.Err())
			}
		}
	}
}

// A whole text may be these very bytes.
func TestPlainTextThatStopsAtTheEndOfALineIsUnavailable(t *testing.T) {
	if page := readUnframed(t, "text/csv", "day,mm\n1,5\n"); page.Err() == nil && !page.Cut {
		t.Error("it is read as whole")
	}
}

// Many servers make a tag of a file's length and the second in which it changed.
func TestACorrectionWithinTheSecondOfItsTagIsRead(t *testing.T) {
	written, hours := time.Now(), make(chan string, 2)
	hours <- "53"
	hours <- "31"
	f := internet(t, Config{Hosts: map[string]Host{"agency.example": {IgnoreRobots: true}}}, func(_ string, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"6b2f1c00-14"`)
		w.Header().Set("Date", written.UTC().Format(http.TimeFormat))
		http.ServeContent(w, r, "", written, strings.NewReader("Closed for "+<-hours+" hours."))
	})
	f.text(t.Context(), "https://agency.example/latest")
	if text, err := f.text(t.Context(), "https://agency.example/latest"); text != "Closed for 31 hours." {
		t.Errorf("got %q, %v", text, err)
	}
}

// A fault that lasted for one request is kept as the page's copy, and a truthful 304 then renews it for ever.
func TestFaultIsKeptAlive(t *testing.T) {
	written := time.Now().Add(-48 * time.Hour)
	for name, c := range map[string]struct {
		etag, path, body string
		fault            func(http.ResponseWriter, *http.Request)
	}{
		"data that stopped short": {`"v1"`, "$.mag", `{"place": "Kessa", "mag": 6.4}`, func(w http.ResponseWriter, _ *http.Request) {
			hangUp(w, "ETag: \"v1\"\r\n", `{"place": "Ke`)
		}},
		"a maintenance page that is newer than the report": {"", "", "<p>The shock was of magnitude 6.4.", func(w http.ResponseWriter, r *http.Request) {
			http.ServeContent(w, r, "", time.Now().Add(-time.Hour), strings.NewReader("<p>We will be back soon."))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var once sync.Once
			f := internet(t, Config{Hosts: map[string]Host{"agency.example": {IgnoreRobots: true}}}, func(_ string, w http.ResponseWriter, r *http.Request) {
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

func TestAFirstPageIsNotTakenForTheWhole(t *testing.T) {
	const (
		next = `<https://agency.example/closures?page=2>; rel="next"`
		rows = `"closures": [{"port": "Oslo", "hours": 3}]}`
		feed = `<rss><channel><item><title>Kessa</title><link>/news/1</link></item></channel></rss>`
	)
	read := func(request source.Request, body string, links ...string) source.Page {
		f := internet(t, Config{}, func(_ string, w http.ResponseWriter, _ *http.Request) {
			w.Header()["Link"] = links
			io.WriteString(w, body)
		})
		request.URL = "https://agency.example/closures?q=kessa"
		return f.Read(t.Context(), request)
	}
	data := source.Request{Select: selector.Spec{Format: selector.JSON, Path: "$.closures[*]"}}
	for link, isWhole := range map[string]bool{
		next: false, `<a>; rel="prev", <b>;REL=next`: false, `<b>; title="more"; rel="last next"`: false,
		`<a>; rel="prev"; title="the next"`: true, `</next>; rel="next-archive"`: true, `<a.css>; rel=preload`: true,
	} {
		if page := read(data, "{"+rows, `<a>; rel="first"`, link); (page.Err() == nil) != isWhole {
			t.Errorf("Link: %s: got %v", link, page.Err())
		}
	}
	for top, isWhole := range map[string]bool{
		`"next": "https://agency.example/closures?page=2"`: false, `"links": {"next": "/closures?page=2"}`: false, `"has_more": true`: false, `"nextPageToken": "x7"`: false,
		`"next": null`: true, `"next": "Monday"`: true, `"has_more": false`: true, `"has_more": {}`: true, `"nextPageToken": ""`: true,
	} {
		if page := read(data, "{"+top+","+rows); (page.Err() == nil) != isWhole {
			t.Errorf("%s: got %v", top, page.Err())
		}
	}
	for path, isWhole := range map[string]bool{
		"$.closures[0].hours": true, "$.closures[1].hours": false, "$.closures[-1].hours": false, "$.closures": false, "$.closures[?@.port == 'Kessa']": false,
	} {
		data.Select.Path = path
		if byHeader, byBody := read(data, "{"+rows, next), read(data, `{"has_more": true,`+rows); (byHeader.Err() == nil) != isWhole || (byBody.Err() == nil) != isWhole {
			t.Errorf("%s: got %v, and %v", path, byHeader.Err(), byBody.Err())
		}
	}
	if page := read(source.Request{}, "{"+rows, next); !page.Cut {
		t.Errorf("text is whole: %v", page.Err())
	}
	if first, day := read(source.Request{}, `{"has_more": true,`+rows), read(source.Request{}, `{"hours": 3, "next": "/days/3"}`); !first.Cut || day.Cut {
		t.Errorf("JSON with no selector is cut: %t with rows, and %t without", first.Cut, day.Cut)
	}
	data.Select.Path = "$.results[0]"
	if byHeader, byBody := read(data, `{"results": [{`+rows+"]}", next), read(data, `{"has_more": true, "results": [{`+rows+"]}"); byHeader.Err() == nil || byBody.Err() == nil {
		t.Errorf("one result that holds the rows: got %v, and %v", byHeader.Err(), byBody.Err())
	}
	data.Select.Path, data.Select.Whole.File = "$.day", true
	if page := read(data, `{"day": {"hours": 3}, "links": {"next": "/days/3"}}`); page.Err() != nil {
		t.Errorf("one day's record: got %v", page.Err())
	}
	search := source.Request{List: true, Search: true}
	if first, only := read(search, feed, next), read(search, feed); !first.Rolls || only.Rolls {
		t.Errorf("a search goes on: %t with a next page, and %t without", first.Rolls, only.Rolls)
	}
}

func TestAPageThatIsUnchangedMayHaveGotANext(t *testing.T) {
	f := internet(t, Config{}, func(_ string, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"v1"`)
		if r.Header.Get("If-None-Match") != "" {
			w.Header().Set("Link", `<?page=2>; rel="next"`)
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("[3]"))
	})
	request := source.Request{URL: "https://agency.example/closures", Select: selector.Spec{Format: selector.JSON, Path: "$[*]"}}
	if before, after := f.Read(t.Context(), request), f.Read(t.Context(), request); before.Err() != nil || after.Err() == nil {
		t.Errorf("got %v, and then %v", before.Err(), after.Err())
	}
}

// The last page, and the only one, may be these very bytes.
func TestAFirstPageThatDoesNotSaySoIsToldOnlyByItsTemplate(t *testing.T) {
	for whole, want := range map[selector.Whole]error{{}: nil, {Under: 1}: source.OtherForm} {
		request := source.Request{Select: selector.Spec{Format: selector.JSON, Path: "$.closures[*]", Whole: whole}}
		if page := Parse(request, []byte(`{"page": 1, "closures": [{"hours": 3}]}`), "application/json"); !errors.Is(page.Err(), want) {
			t.Errorf("%+v: got %v", whole, page.Err())
		}
	}
}

func TestAFirstPageOfRowsThatAreKeyedByIdIsNotTakenForTheWhole(t *testing.T) {
	request := source.Request{Select: selector.Spec{Format: selector.JSON, Path: "$.closures", Whole: selector.Whole{File: true}}}
	for body, isWhole := range map[string]bool{
		`{"closures": {"c0": {"hours": 20}}, "has_more": true}`:           false,
		`{"closures": {"c0": {"hours": 20}}, "next": "/closures/2"}`:      false,
		`{"closures": {"c0": 20}, "nextCursor": "c1"}`:                    false,
		`{"closures": {"c0": 20}, "next": "/closures?page=2"}`:            false,
		`{"closures": {"c0": {"hours": 20}}, "has_more": false}`:          true,
		`{"closures": {"hours": 20}, "_links": {"next": {"href": "/3"}}}`: true,
	} {
		data, text := Parse(request, []byte(body), "application/json"), Parse(source.Request{}, []byte(body), "application/json")
		if (data.Err() == nil) != isWhole || text.Cut == isWhole {
			t.Errorf("%s: got %v, and with no selector cut is %t", body, data.Err(), text.Cut)
		}
	}
}

// One day's record, with a link to the next day's, looks the same.
func TestKeyedFiguresBesideAPlainAddressAreNotTakenForTheWhole(t *testing.T) {
	request := source.Request{Select: selector.Spec{Format: selector.JSON, Path: "$.closures"}}
	if page := Parse(request, []byte(`{"closures": {"c0": 20}, "next": "/closures/2"}`), "application/json"); page.Err() == nil {
		t.Error("it is read as whole")
	}
}

// A list of tags may be the rows, and go on. A total may be that of this page's rows alone.
func TestWhatANextPageCouldChangeIsNotRead(t *testing.T) {
	const body = `{"total": 53, "results": [{"hours": 53, "tags": []}], "next": "/x?page=2"}`
	for path, want := range map[string]error{"$.results[0]": source.OtherForm, "$.total": source.OtherForm, "$.results[0].hours": nil} {
		request := source.Request{Select: selector.Spec{Format: selector.JSON, Path: path}}
		if page := Parse(request, []byte(body), "application/json"); !errors.Is(page.Err(), want) {
			t.Errorf("%s: got %v", path, page.Err())
		}
	}
}

func TestAPageThatNamesTheNextArticleIsWhole(t *testing.T) {
	f := internet(t, Config{}, func(_ string, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Link", `</news/2>; rel="next"`)
		io.WriteString(w, "<!doctype html><title>Kessa</title><h1>Kessa</h1><p>The port of Kessa was never closed, the inquiry found, and the pilots were on station.</p>")
	})
	if page := f.Read(t.Context(), source.Request{URL: "https://times.example/news/1"}); page.Cut {
		t.Error("it is cut")
	}
}

func TestAPinnedFileThatIsSwappedIsMissing(t *testing.T) {
	const submitted = "An essay on the cities of Europe. The capital of France is to be filled in."
	for body, want := range map[string]source.Outcome{submitted: source.Read, "An essay on the cities of Europe. The capital of France is Paris.": source.Missing} {
		f := internet(t, Config{}, func(_ string, w http.ResponseWriter, _ *http.Request) { io.WriteString(w, body) })
		page := f.Read(t.Context(), source.Request{URL: "https://agency.example/work", SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte(submitted)))[:40]})
		if page.Outcome != want {
			t.Errorf("%q is %v, want %v", body, page.Outcome, want)
		}
	}
}
