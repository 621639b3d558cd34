package web

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestASiteSetsItsRateUpToTheOperatorsCeiling(t *testing.T) {
	for name, c := range map[string]struct {
		delay, hosts string
		config       Config
		want         float64
	}{
		"no delay is stated":                  {"", "www", Config{}, 2},
		"a delay of 0 grants nothing":         {"0", "www", Config{}, 2},
		"nor does nonsense":                   {"NaN", "www", Config{}, 2},
		"a grant":                             {"0.02", "www", Config{}, 50},
		"the longer of two delays":            {"0.1\nCrawl-delay: 0.02", "www", Config{}, 10},
		"another program's grant":             {"\nAllow: /\nUser-agent: other\nCrawl-delay: 0.02", "www", Config{}, 2},
		"our own group's":                     {"5\nAllow: /\nUser-agent: Tallyhall\nCrawl-delay: 0.02", "www", Config{}, 50},
		"the default ceiling":                 {"0.000001", "www", Config{}, 250},
		"the operator's":                      {"0.001", "www", Config{MaxRate: 20}, 20},
		"one ceiling for all of a site":       {"0.001", "www news", Config{MaxRate: 20}, 20},
		"a host grants nothing for another":   {"0.001", "www silent", Config{}, 4},
		"a site may ask for less, to a floor": {"30", "www", Config{}, 1},
		"an agreed rate comes first":          {"0.001", "www", Config{Hosts: map[string]Host{"www.times.example": {Rate: 7}}}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			c.config.Rate = DefaultRate
			virtual.Bubble(t, func(t *testing.T) {
				s := &busySite{t: t, fetcher: fetcher(t, c.config), answer: func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path != "/robots.txt" {
						news(w, r)
					} else if r.Host != "silent.times.example" {
						fmt.Fprintf(w, "User-agent: *\nCrawl-delay: %s\n", c.delay)
					}
				}}
				s.fetcher.transport.RegisterProtocol("http", s)
				readFor := func(d time.Duration) (pages float64) {
					for began := time.Now(); time.Since(began) < d; {
						for host := range strings.FieldsSeq(c.hosts) {
							if page := read(t, s.fetcher, "http://"+host+".times.example/"); page.Err() != nil {
								t.Fatal(page.Err())
							}
							pages++
						}
					}
					return pages
				}
				if said, by := s.fetcher.Rate(t.Context(), "", &url.URL{Scheme: "http", Host: "www.times.example"}); c.hosts == "www" && said != c.want {
					t.Errorf("it says that the rate is %v, set by %s", said, by)
				}
				readFor(time.Second) // what a site may be sent after a rest
				if got := readFor(10*time.Second) / 10; math.Abs(got/c.want-1) > 0.11 {
					t.Errorf("it was sent %v requests a second, and not %v", got, c.want)
				}
			})
		})
	}
}
