package web

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/web/bound"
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
