package web

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

type testHost struct {
	*httptest.Server
	robots   atomic.Value // its robots.txt, or the status with which that fails
	requests atomic.Int32 // for other pages
}

func host(t *testing.T, handle http.HandlerFunc) *testHost {
	h := new(testHost)
	h.robots.Store("404")
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/robots.txt" {
			h.requests.Add(1)
			handle(w, r)
		} else if status, err := strconv.Atoi(h.robots.Load().(string)); err == nil {
			w.WriteHeader(status)
		} else {
			fmt.Fprint(w, h.robots.Load())
		}
	}))
	t.Cleanup(h.Close)
	return h
}

func (h *testHost) name() string { return strings.TrimPrefix(h.URL, "http://") }

func read(t *testing.T, f *Fetcher, address string) source.Page {
	return f.Read(t.Context(), source.Request{URL: address})
}

func news(w http.ResponseWriter, r *http.Request) {
	if to := r.FormValue("to"); to != "" {
		http.Redirect(w, r, to, http.StatusFound)
		return
	}
	fmt.Fprint(w, "<p>News for ", r.UserAgent())
}

func TestSilenceIsToldFromUnavailability(t *testing.T) {
	h := host(t, func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.FormValue("status"))
		w.Header().Set("Cf-Mitigated", r.FormValue("wall"))
		w.WriteHeader(status)
		fmt.Fprint(w, "<p>Text")
	})
	f := fetcher(t, Config{AllowPrivate: true})
	for query, want := range map[string]error{
		"200": nil, "404": source.ErrMissing, "410": source.ErrMissing, "500": source.Unreachable, "503": source.Unreachable,
		"206": source.Unreachable, "304": source.Unreachable, "403": source.BotWall, "404&wall=challenge": source.BotWall,
	} {
		if err := read(t, f, h.URL+"?status="+query).Err(); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", query, err, want)
		}
	}
}

func TestAPageIsKnownByItsLastAddress(t *testing.T) {
	first, last := host(t, news), host(t, news)
	page := read(t, fetcher(t, Config{AllowPrivate: true, Contact: "mailto:ops@example.com"}), first.URL+"?to="+last.URL+"/story")
	if page.URL != last.URL+"/story" || page.Text != "News for Tallyhall/1 (+mailto:ops@example.com)" {
		t.Errorf("got %+v", page)
	}
}

func TestRobotsAreObeyedOnEveryHop(t *testing.T) {
	open, strict, broken := host(t, news), host(t, news), host(t, news)
	strict.robots.Store("User-agent: *\nDisallow: /private")
	broken.robots.Store("503")
	f := fetcher(t, Config{AllowPrivate: true})
	for address, want := range map[string]source.Reason{
		strict.URL + "/private/a": source.Robots, strict.URL + "/a/../private": source.Robots,
		open.URL + "?to=" + strict.URL + "/private": source.Robots, broken.URL: source.Unreachable,
	} {
		if page := read(t, f, address); page.Reason != want || strict.requests.Load()+broken.requests.Load() > 0 {
			t.Errorf("%s: got %v", address, page.Err())
		}
	}
	invited := fetcher(t, Config{AllowPrivate: true, Hosts: map[string]Host{strict.name(): {IgnoreRobots: true}}})
	if err := errors.Join(read(t, f, strict.URL+"/public").Err(), read(t, invited, strict.URL+"/private").Err()); err != nil {
		t.Error(err)
	}
}

func TestRetryAfterHoldsTheWholeHost(t *testing.T) {
	for _, value := range []string{"3600", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)} {
		h := host(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", value)
			w.WriteHeader(http.StatusServiceUnavailable)
		})
		f := fetcher(t, Config{AllowPrivate: true})
		for i := range 100 {
			page := read(t, f, fmt.Sprint(h.URL, "/", i))
			if page.Reason != source.AskedToWait || page.NoTurn || time.Until(page.RetryAt) < 50*time.Minute || h.requests.Load() != 1 {
				t.Fatalf("after %d requests: %v", h.requests.Load(), page.Err())
			}
		}
	}
}

// Any application can name an address at which a site asks for a day's rest. That must not take the site from the others.
func TestOneApplicationHasAHostHeldForAll(t *testing.T) {
	h := host(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/busy") {
			w.Header().Set("Retry-After", "86400")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		news(w, r)
	})
	f := fetcher(t, Config{AllowPrivate: true})
	for _, step := range []struct {
		application, path string
		isRead            bool
		requests          int // so far
	}{
		{"stranger", "/busy", false, 1},
		{"stranger", "/news", false, 1},
		{"insurer", "/news", true, 2},
		{"insurer", "/busy", false, 2},
		{"insurer", "/busy/too", false, 3}, // The host has now refused two of them.
		{"another", "/news", false, 3},
	} {
		page := f.Read(For(t.Context(), step.application), source.Request{URL: h.URL + step.path})
		if (page.Err() == nil) != step.isRead || int(h.requests.Load()) != step.requests {
			t.Fatalf("%+v: after %d requests, %v", step, h.requests.Load(), page.Err())
		}
	}
}

// Only another request can tell whether a refusal speaks for its host, so one is sent, and no more.
func TestAHostThatAsksForTimeIsAskedOnlyOnceMore(t *testing.T) {
	h := host(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "86400")
		w.WriteHeader(http.StatusTooManyRequests)
	})
	f := fetcher(t, Config{AllowPrivate: true})
	for _, application := range []string{"insurer", "insurer", "another", "a-third", "another", "a-fourth"} {
		f.Read(For(t.Context(), application), source.Request{URL: h.URL + "/" + application})
	}
	if h.requests.Load() != 2 {
		t.Errorf("it was sent %d requests", h.requests.Load())
	}
}

// A stranger can crowd a host's robots.txt out of the cache with the files of its own hosts.
func TestOneApplicationsHoldIsNotKeptAsTheHostsRobotsFile(t *testing.T) {
	h := host(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/busy" {
			w.Header().Set("Retry-After", "86400")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		news(w, r)
	})
	f, stranger := fetcher(t, Config{AllowPrivate: true}), For(t.Context(), "stranger")
	f.Read(stranger, source.Request{URL: h.URL + "/busy"})
	f.robots.remove(h.URL)
	f.Read(stranger, source.Request{URL: h.URL + "/news"})
	if page := f.Read(For(t.Context(), "insurer"), source.Request{URL: h.URL + "/news"}); page.Err() != nil {
		t.Error(page.Err())
	}
}

func TestASiteIsNotAskedFasterThanItsRate(t *testing.T) {
	h := host(t, news)
	f := fetcher(t, Config{AllowPrivate: true, Rate: 0.001, Timeout: config.Duration(time.Minute)})
	if first, second := read(t, f, h.URL), read(t, f, h.URL); first.Err() != nil || second.Reason != source.AskedToWait || h.requests.Load() != 1 {
		t.Errorf("got %v, and then %v", first.Err(), second.Err())
	}
}

// Hearings on one page may be called far faster than its site may be asked.
func TestReadsThatWaitForASiteShareOneRequest(t *testing.T) {
	h, f := host(t, news), fetcher(t, Config{AllowPrivate: true, Rate: DefaultRate})
	var reads sync.WaitGroup
	var failed atomic.Int32
	for range 200 {
		reads.Go(func() {
			if read(t, f, h.URL).Outcome != source.Read {
				failed.Add(1)
			}
		})
	}
	if reads.Wait(); failed.Load() > 0 {
		t.Errorf("%d of 200 reads of one page found no turn, after %d requests", failed.Load(), h.requests.Load())
	}
}

func TestAReadSharesNoRequestThatWasSentBeforeIt(t *testing.T) {
	asked, corrected := make(chan struct{}), make(chan struct{})
	var first atomic.Bool
	h := host(t, func(w http.ResponseWriter, r *http.Request) {
		if first.Swap(true) {
			fmt.Fprint(w, "<p>It was open.")
			return
		}
		close(asked)
		select {
		case <-corrected:
		case <-r.Context().Done():
		}
		fmt.Fprint(w, "<p>It was closed.")
	})
	f := fetcher(t, Config{AllowPrivate: true})
	defer close(corrected)
	go read(t, f, h.URL)
	<-asked
	if page := read(t, f, h.URL); !strings.Contains(page.Text, "open") {
		t.Errorf("the later read got %+v", page)
	}
}

func TestAnUnchangedPageIsNotSentAgain(t *testing.T) {
	var edition, sent atomic.Int32
	h := host(t, func(w http.ResponseWriter, r *http.Request) {
		tag := fmt.Sprintf(`"%d"`, edition.Load())
		w.Header().Set("ETag", tag)
		if r.Header.Get("If-None-Match") == tag {
			w.WriteHeader(http.StatusNotModified)
			return
		}
		sent.Add(1)
		fmt.Fprint(w, "<p>Edition ", edition.Load())
	})
	f := fetcher(t, Config{AllowPrivate: true})
	got := []string{read(t, f, h.URL).Text, read(t, f, h.URL).Text}
	edition.Add(1)
	got = append(got, read(t, f, h.URL).Text)
	if fmt.Sprint(got) != "[Edition 0 Edition 0 Edition 1]" || sent.Load() != 2 {
		t.Errorf("got %v, of which %d were sent", got, sent.Load())
	}
}

func TestKeysReachOnlyTheirHost(t *testing.T) {
	const secret = "s3cret-0123"
	t.Setenv("SITE_KEY", secret)
	other := host(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(fmt.Sprint(r.Header, r.URL), secret) {
			t.Errorf("another host was sent %v %v", r.URL, r.Header)
		}
		fmt.Fprint(w, "<p>News")
	})
	own := host(t, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("key") != secret || r.Header.Get("X-Key") != "Bearer "+secret {
			t.Errorf("the host was sent %v %v", r.URL, r.Header)
		}
		switch r.URL.Path {
		case "/away":
			http.Redirect(w, r, other.URL+"/"+secret+"?"+r.URL.RawQuery, http.StatusFound)
		case "/broken":
			connection, _, _ := http.NewResponseController(w).Hijack()
			fmt.Fprint(connection, secret, "\r\n")
			connection.Close()
		default:
			fmt.Fprint(w, "<p>You asked for ", r.URL, ` <a href="/next?key=`, secret, `">and there is more to read here</a>`)
		}
	})
	keys := Host{Headers: map[string]string{"X-Key": "Bearer ${SITE_KEY}"}, Query: map[string]string{"key": "${SITE_KEY}"}}
	f := fetcher(t, Config{AllowPrivate: true, Hosts: map[string]Host{own.name(): keys}})
	for _, request := range []source.Request{{URL: own.URL + "/away"}, {URL: own.URL + "/broken"}, {URL: own.URL + "/echo"}, {URL: own.URL + "/echo", List: true}} {
		if page := f.Read(t.Context(), request); strings.Contains(fmt.Sprintf("%+v", page), secret) {
			t.Errorf("got %+v", page)
		}
	}
	if other.requests.Load() != 1 {
		t.Error("the redirect was not followed")
	}

	plain := httptest.NewRequest("GET", own.URL, nil)
	fetcher(t, Config{Hosts: map[string]Host{own.name(): keys}}).addKeys(plain)
	if len(plain.Header) > 0 || plain.URL.RawQuery != "" {
		t.Error("a key was sent without TLS")
	}
	if _, err := New(Config{Hosts: map[string]Host{"a.example": {Query: map[string]string{"key": "${NO_SUCH_KEY}"}}}}); err == nil {
		t.Error("a key that is not set was accepted")
	}
}

// "Keys stay with their host. They are sent only to that exact name."
func TestKeyGoesToALookalikeHost(t *testing.T) {
	const key = "0123456789abcdef"
	var mu sync.Mutex
	got := map[string]string{}
	f := internet(t, Config{Hosts: map[string]Host{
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
	f := internet(t, Config{}, func(dialled string, w http.ResponseWriter, _ *http.Request) {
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
			f := internet(t, Config{Hosts: map[string]Host{"api.flights.example": {Headers: map[string]string{"X-Key": key}, IgnoreRobots: true}}},
				func(_ string, w http.ResponseWriter, _ *http.Request) { io.WriteString(w, c.body) })
			page := f.Read(t.Context(), source.Request{URL: "https://api.flights.example/", Select: c.spec})
			if values := fmt.Sprint(page.Values); strings.Contains(values, key) {
				t.Errorf("the text is %s, but the values are %s", page.Text, values)
			}
		})
	}
}

// A setting that is no key may be just what a claim turns on.
func TestASettingIsNeverBlankedOutOfTheEvidence(t *testing.T) {
	const key, row = "0123456789abcdef", `{"port": "Singapore", "feed": "https://api.ports.example/sessionid"}`
	cookie := map[string]string{"Cookie": "sessionid=" + key + "; region=Singapore"}
	for name, c := range map[string]struct {
		host       Host
		path, body string
		isRead     bool
	}{
		"a cookie that may be a key":    {Host{Headers: cookie}, "/", row, false},
		"a parameter that may be one":   {Host{Query: map[string]string{"region": "Singapore"}}, "/", row, false},
		"as an encoder writes it":       {Host{Headers: cookie}, "/", `{"port": "\u0053ingapore"}`, false},
		"in a redirect":                 {Host{Headers: cookie}, "/moved", `{"port": "Oslo"}`, false},
		"a page without it":             {Host{Headers: cookie}, "/Singapore", `{"port": "Oslo"}`, true},
		"one that is said to be no key": {Host{Headers: cookie, NotSecret: []string{"region"}}, "/", row, true},
		"the host's own name":           {Host{Headers: map[string]string{"X-RapidAPI-Host": "api.ports.example"}}, "/", row, true},
	} {
		t.Run(name, func(t *testing.T) {
			c.host.IgnoreRobots = true
			f := internet(t, Config{Hosts: map[string]Host{"api.ports.example": c.host}}, func(_ string, w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/moved" {
					http.Redirect(w, r, "/Singapore", http.StatusFound)
					return
				}
				io.WriteString(w, c.body)
			})
			page := f.Read(t.Context(), source.Request{URL: "https://api.ports.example" + c.path, Select: selector.Spec{Format: selector.JSON, Path: "$"}})
			got := fmt.Sprintf("%+v", page)
			if (page.Outcome == source.Read) != c.isRead || strings.Contains(got, redacted) || !c.isRead && strings.Contains(got, "Singapore") {
				t.Errorf("got %s", got)
			}
		})
	}
}

func TestOnlyWhatAPageSaysIsHeldAgainstASettingInDoubt(t *testing.T) {
	const named, marked = "SECRETa1b2c3d4e5f6", "SECRET|abc@defgh"
	keys := Host{IgnoreRobots: true, Query: map[string]string{"appid": marked}, Headers: map[string]string{"Cookie": named + "=1", "X-Region": "Singapore"}}
	f := internet(t, Config{Hosts: map[string]Host{"ports.example": keys}}, func(_ string, w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			w.Header().Set("Location", "/"+marked)
			w.WriteHeader(http.StatusFound)
			return
		}
		io.WriteString(w, `<script>region = "Singapore"</script><p>The port is closed, `+named)
	})
	if got := fmt.Sprint(f.InDoubt()); got != "[X-Region of ports.example appid of ports.example]" {
		t.Errorf("in doubt are %s", got)
	}
	for path, isRead := range map[string]bool{"/": true, "/moved": false} {
		page := f.Read(t.Context(), source.Request{URL: "https://ports.example" + path})
		if got := fmt.Sprintf("%+v", page); (page.Outcome == source.Read) != isRead || strings.Contains(got, "SECRET") {
			t.Errorf("%s: got %s", path, got)
		}
	}
}

// The stranger is held where the host's robots.txt has moved to, and not at the host itself.
func TestOneApplicationsHoldIsNotKeptAsARobotsFileThatHasMoved(t *testing.T) {
	moved := host(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "86400")
		w.WriteHeader(http.StatusTooManyRequests)
	})
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/robots.txt" {
			http.Redirect(w, r, moved.URL+r.URL.Path, http.StatusMovedPermanently)
		} else {
			news(w, r)
		}
	}))
	defer old.Close()
	f, stranger := fetcher(t, Config{AllowPrivate: true}), For(t.Context(), "stranger")
	f.Read(stranger, source.Request{URL: moved.URL + "/busy"})
	f.Read(stranger, source.Request{URL: old.URL + "/news"})
	if page := f.Read(For(t.Context(), "insurer"), source.Request{URL: old.URL + "/news"}); page.Err() != nil {
		t.Error(page.Err())
	}
}
