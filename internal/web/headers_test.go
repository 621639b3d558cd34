package web

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/internal/web/selector"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

func TestHeadersThatSayAReplyIsNotThePage(t *testing.T) {
	for headers, isRead := range map[string]bool{
		"Age: 172800|Cache-Control: max-age=60": false, `Warning: 111 - "Revalidation Failed"`: false, "Age: 172800": false,
		"Cache-Status: edge; hit; ttl=-9000": false, "CF-Cache-Status: STALE": false, "Date: Mon, 01 Jan 2024 00:00:00 GMT|Cache-Control: max-age=60": false,
		"Age: 70|Cache-Control: max-age=60": true, "Age: 3000|Cache-Control: max-age=60, s-maxage=3600": true, "Age: 172800|Cache-Control: max-age=0, must-revalidate": true,
		"Age: 3600|Cache-Control: max-age=60|CDN-Cache-Control: max-age=86400": true, "Age: 3600|Cache-Control: s-maxage=60|Surrogate-Control: max-age=86400": true,
		"Age: 3600|Cache-Control: max-age=86400|CDN-Cache-Control: max-age=60": false,
		"Age: 72000|Cache-Control: max-age=0, stale-if-error=86400":            false, "Age: 72000|Cache-Control: no-cache": false, "Age: 72000|Expires: 0": false,
		"X-Nextjs-Cache: STALE": false, "X-Proxy-Cache: MISS, HIT-STALE": false, "CF-Cache-Status: UPDATING": false, "X-Cache: TCP_REFRESH_FAIL_HIT": false,
		"Cache-Status: edge; fwd=stale; fwd-status=503": false, "Cache-Status: edge; fwd=stale; fwd-status=304": true,
		"Age: 5|Cache-Control: max-age=0, stale-while-revalidate=60": true, "Cache-Tag: stale": true, "X-Cache-Debug: /news/stalemate": true, "Age: 72000": true,

		"Refresh: 0; url=/new": false, "Refresh: 30": true,
		"X-Next-Page: 2": false, "Content-Range: 0-1/3": false, "Content-Range: items 0-1/2": true,
		"X-WP-TotalPages: 3": false, "X-WP-TotalPages: 1|X-WP-Total: 2": true, "Pagination-Total-Pages: 2": false, "X-Has-More: true": false, "X-Has-Next-Page: false": true,
		`X-Pagination: {"HasNext":true}`: false, `X-Pagination: {"HasNext":false,"TotalPages":1}`: true, "X-Next-Cursor: a": false, "X-Ms-Continuation: a": false, "X-Last-Page: 3": false,
		"X-Next-Page: None": true, "X-Total-Count: 3": false, "X-Total-Count: 2": true, "X-RateLimit-Total: 500": true,
	} {
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for header := range strings.SplitSeq(headers, "|") {
				name, value, _ := strings.Cut(header, ": ")
				w.Header().Set(name, value)
			}
			if strings.Contains(r.Header.Get("Accept"), "html") {
				io.WriteString(w, "<html><p>A view for people")
			} else {
				io.WriteString(w, "[1, 2]")
			}
		}))
		page := fetcher(t, Config{AllowPrivate: true}).Read(t.Context(), source.Request{URL: site.URL + "/feed", Select: selector.Spec{Format: selector.JSON, Path: "$[*]"}})
		if (page.Outcome == source.Read) != isRead || page.Cut {
			t.Errorf("%s: it is %v: %v", headers, page.Outcome, page.Err())
		}
		site.Close()
	}
}

func TestBytesAfterGzipAreIgnored(t *testing.T) {
	var member bytes.Buffer
	packer := gzip.NewWriter(&member)
	io.WriteString(packer, "News.")
	packer.Close()
	whole := member.String()
	for packed, want := range map[string]string{whole + "\n": "News.", whole + whole + "<!-- cached -->": "News.News.", whole + whole[:15]: "", whole + "\n" + whole: ""} {
		if got := Parse(source.Request{}, []byte(packed), "text/plain"); got.Text != want {
			t.Errorf("got %q, %v; want %q", got.Text, got.Err(), want)
		}
	}
}

func TestAStatedCountIsHeldAgainstTheRowsOfAnyFormat(t *testing.T) {
	for _, c := range []struct {
		format           selector.Format
		kind, body, path string
	}{
		{selector.JSON, "application/x-ndjson", "{\"mm\":1}\n{\"mm\":9}\n", "$[?@.mm > 5]"},
		{selector.JSON, "application/json", `{"mon":{"mm":1},"tue":{"mm":9}}`, "$[*].mm"},
		{selector.JSON, "application/json", `{"notes":[],"series":[{"days":[{"mm":1},{"mm":9}]}]}`, "$.series[*].days[?@.mm > 5]"},
		{selector.CSV, "text/csv", "day,mm\nmon,1\ntue,9\n", "$[?@.mm > 5]"},
		{selector.XML, "text/xml", "<r><o><mm>1</mm></o><o><mm>9</mm></o></r>", "//o[mm > 5]"},
		{"", "application/json", `{"series":[{"days":[1,9]}]}`, ""},
		{"", "application/x-ndjson", "{\"mm\":1}\n{\"mm\":9}\n", ""},
	} {
		site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", c.kind)
			w.Header().Set("X-Total-Count", r.URL.Path[1:])
			io.WriteString(w, c.body)
		}))
		for count, want := range map[string]bool{"2": true, "3": false} {
			page := fetcher(t, Config{AllowPrivate: true}).Read(t.Context(), source.Request{URL: site.URL + "/" + count, Select: selector.Spec{Format: c.format, Path: c.path}})
			if isWhole := page.Err() == nil && !page.Cut; isWhole != want {
				t.Errorf("%q under %q, of %s rows: got %q, %v", c.body, c.path, count, page.Text, page.Err())
			}
		}
		site.Close()
	}
}
