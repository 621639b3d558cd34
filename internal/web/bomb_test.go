package web

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/web/pdf"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

type bomb struct {
	contentType         string
	before, unit, after string
}

// Each is made of what is costliest to read.
var bombs = map[string]bomb{
	"json zeros":      {"application/json", "[", "0,", "0]"},
	"json objects":    {"application/json", "[", `{"":0},`, "0]"},
	"json nests":      {"application/json", "[", `{"":{"":{"":{"":{"":{"":{"":{"":0}}}}}}}},`, "0]"},
	"xml attributes":  {"text/xml", "<a ", "b ", "/>"},
	"xml namespaces":  {"text/xml", "<a ", `xmlns:b="" `, "/>"},
	"xml inner html":  {"text/xml", "<r>", "<a>&lt;b&gt;</a>", "</r>"},
	"xml depth":       {"text/xml", "", "<a>", ""},
	"rss items":       {"text/xml", "<rss>", "<item><link>a</link><title>&lt;b></title><date>1 a 2 b</date></item>", "</rss>"},
	"html attributes": {"text/html", "<p ", "b ", ">x"},
	"html stray ends": {"text/html", strings.Repeat("<div>", 250), "</i>                   ", "x"},
	"html styles":     {"text/html", "<style>", ".a{display:none}", "</style>x"},
	"html spans":      {"text/html", "", "<tr><td colspan=99 rowspan=999>" + strings.Repeat("<tr>                  ", 99), ""},
	"html classes":    {"text/html", "", "<p class='" + strings.Repeat("hidden ", 5000) + "md:block'>", ""},
	"html lines":      {"text/html", "<pre>", "1\n", ""},
	"html links":      {"text/html", "", "<p><a href=/a>A title that is long enough 1</a>", ""},
}

func (b bomb) fill(size int) []byte {
	return []byte(b.before + strings.Repeat(b.unit, (size-len(b.before)-len(b.after))/len(b.unit)) + b.after)
}

func gzipped(body []byte) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	packer.Write(body)
	packer.Close()
	return packed.Bytes()
}

func TestBombsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	const size, most = 2 << 20, 24 << 20
	for _, name := range []string{"json zeros", "json objects", "json nests", "xml attributes", "xml namespaces", "xml depth", "html attributes"} {
		body := bombs[name].fill(size)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		page := Parse(source.Request{}, body, bombs[name].contentType)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; page.Reason != source.Unreadable || allocated > most {
			t.Errorf("%s: %v, after allocating %d MB", name, page.Err(), allocated>>20)
		}
	}
}

func TestOneSiteCannotTakeEveryWorker(t *testing.T) {
	packed := gzipped(bombs["xml attributes"].fill(2 << 20))
	hostile := host(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		w.Header().Set("Content-Type", "text/xml")
		w.Write(packed)
	})
	f := fetcher(t, Config{AllowPrivate: true})
	d, _ := f.download(t.Context(), source.Request{URL: hostile.URL})

	// The site's costly pages are parsed one at a time, and while one is, any other site's page is read.
	var running atomic.Int32
	var jobs sync.WaitGroup
	started, finish := make(chan struct{}, 32), make(chan struct{})
	for range 32 {
		jobs.Go(func() {
			f.work(t.Context(), d, slowLane, func(context.Context) {
				if running.Add(1) > 1 {
					t.Error("one site has both slow workers")
				}
				started <- struct{}{}
				<-finish
				running.Add(-1)
			})
		})
	}
	<-started
	honest := host(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"mag": 6.4}`) })
	if page := f.Read(t.Context(), source.Request{URL: honest.URL, Select: selector.Spec{Format: selector.JSON, Path: "$.mag"}}); page.Text != "6.4" {
		t.Errorf("got %q, %v", page.Text, page.Err())
	}
	close(finish)
	jobs.Wait()
	if page := f.Read(t.Context(), source.Request{URL: hostile.URL}); page.Reason != source.Unreadable {
		t.Errorf("the bomb gave %v", page.Err())
	}
	if f.bytes.free != allBytes {
		t.Error("a download's memory was not released")
	}
}

// One application has many sites, each with a PDF that takes all the time that it may.
func TestOneApplicationCannotKeepThePDFWorker(t *testing.T) {
	f := fetcher(t, Config{})
	from := func(site string) download { return download{address: &url.URL{Scheme: "https", Host: site}} }
	virtual.Bubble(t, func(t *testing.T) {
		f.pool = newPool()
		var jobs sync.WaitGroup
		for i := range 50 {
			jobs.Go(func() {
				f.work(For(t.Context(), "greedy"), from(fmt.Sprint("bad-", i, ".example")), pdfLane, func(ctx context.Context) { <-ctx.Done() })
			})
		}
		synctest.Wait()
		for range 10 {
			jobs.Go(func() {
				if err := f.work(For(t.Context(), "honest"), from("port.example"), pdfLane, func(context.Context) { time.Sleep(time.Second) }); err != nil {
					t.Error(err)
				}
			})
		}
		jobs.Wait()
	})
}

func TestDownloadsAreChargedToTheirSite(t *testing.T) {
	large := host(t, func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, siteBytes/5)) })
	f := fetcher(t, Config{AllowPrivate: true})
	var err error
	var held []download
	for err == nil && len(held) < 10 {
		var d download
		d, err = f.download(t.Context(), source.Request{URL: large.URL})
		held = append(held, d)
	}
	if err != errBusy {
		t.Fatalf("%d downloads are held, and then %v", len(held), err)
	}
	for _, d := range held[:len(held)-1] {
		d.release()
	}
	if f.bytes.free != allBytes {
		t.Error("a download's memory was not released")
	}
}

func BenchmarkBombs(b *testing.B) {
	for name, bomb := range bombs {
		for _, size := range []int{1 << 20, 4 << 20} {
			body := bomb.fill(size)
			b.Run(fmt.Sprintf("%s/%dMiB", name, size>>20), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					Parse(source.Request{List: name == "rss items" || name == "html links", URL: "http://a.example"}, body, bomb.contentType)
				}
			})
		}
	}
}

// FuzzTagSoup builds pages from tokens, which the mutation of bytes rarely reaches.
func FuzzTagSoup(f *testing.F) {
	tokens := strings.Split(`<table>|</table>|<tr>|</tr>|<td>|</td>|<td colspan=3>|<td rowspan=3>|<th colspan=2 rowspan=2>|</th>|<td class=nav>|`+
		`<tr class=nav>|<tr hidden>|<table hidden>|<td role=main colspan=2>|<div>|</div>|<nav>|</nav>|<main>|</main>|<pre>|</pre>|<span>|</span>|`+
		`<img alt=1>|<br>|1|x y|`+"\n"+`| |<a href=/a>|</a>|<p>|<li>|<td/>|<h1>|</h1>|<h2>Comments</h2>|<article>|</article>|<header>|<title>|`+
		`<time datetime=2027-01-04>|</time>|1 hour ago|<div class=comments>|<div role=alert>|</body>|<body>|A title that is long enough.|`+long, "|")
	f.Add([]byte{0, 2, 6, 27, 5, 3, 1})
	f.Fuzz(func(_ *testing.T, script []byte) {
		var page []byte
		for _, b := range script {
			page = append(page, tokens[int(b)%len(tokens)]...)
		}
		Parse(source.Request{}, page, "text/html")
		Parse(source.Request{List: true}, page, "text/html")
	})
}

// Should a page ever outlast every bound, it holds up only its own application and its own site.
func TestJobsThatNeverEndLeaveWorkersForOthers(t *testing.T) {
	f := fetcher(t, Config{})
	from := func(site string) download {
		return download{address: &url.URL{Scheme: "https", Host: site + ".example"}}
	}
	virtual.Bubble(t, func(t *testing.T) {
		f.pool = newPool()
		var stuck atomic.Int32
		for _, in := range []lane{quickLane, slowLane} {
			for i := range 20 {
				f.work(For(t.Context(), fmt.Sprint("hostile-", i%2)), from(fmt.Sprint("bad-", i)), in, func(context.Context) { stuck.Add(1); <-t.Context().Done() })
			}
			if err := f.work(For(t.Context(), "honest"), from("port"), in, func(context.Context) {}); err != nil {
				t.Error(err)
			}
		}
		if most := int32(2 * (quickWorkers + slowWorkers)); stuck.Load() > most {
			t.Errorf("two applications have left %d jobs running", stuck.Load())
		}
	})
}

func TestAFewApplicationsCannotHoldAllTheMemoryForDownloads(t *testing.T) {
	body := make([]byte, 900<<10)
	f := internet(t, Config{}, func(_ string, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/robots.txt" {
			w.Write(body)
		}
	})
	for i := range 160 {
		f.download(For(t.Context(), fmt.Sprint("greedy-", i%2)), source.Request{URL: fmt.Sprintf("https://bad-%d.example/", i%8)})
	}
	if _, err := f.download(For(t.Context(), "honest"), source.Request{URL: "https://port.example/"}); err != nil {
		t.Error(err)
	}
}

func TestPreparingAWorkerTakesNoneOfAPagesTime(t *testing.T) {
	f := fetcher(t, Config{})
	virtual.Bubble(t, func(t *testing.T) {
		f.pool = newPool()
		ready := time.After(2*pdf.Timeout - time.Second)
		prepare := func(ctx context.Context) error {
			select {
			case <-ready:
			case <-ctx.Done():
			}
			return ctx.Err()
		}
		for _, want := range []error{source.Busy, nil} {
			d := download{address: &url.URL{Scheme: "https", Host: "port.example"}}
			if err := f.workAfter(t.Context(), d, pdfLane, prepare, func(context.Context) { time.Sleep(pdf.Timeout / 2) }); err != want {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}
