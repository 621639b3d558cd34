package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A busySite is asked for more than its rate allows, by a fetcher with an operator's default settings, in simulated time.
type busySite struct {
	t       *testing.T
	fetcher *Fetcher
	answer  http.HandlerFunc
	takes   time.Duration // to answer
	began   time.Time
	reads   sync.WaitGroup
}

func withBusySite(t *testing.T, takes time.Duration, play func(*busySite)) {
	synctest.Test(t, func(t *testing.T) {
		s := &busySite{t: t, answer: news, fetcher: fetcher(t, Config{Rate: defaultRate, Timeout: config.Duration(defaultTimeout)})}
		s.fetcher.transport.RegisterProtocol("http", s)
		for i := range defaultRate * burstSeconds { // robots.txt, and what the site may be sent after a rest
			read(t, s.fetcher, fmt.Sprint("http://times.example/", i))
		}
		s.takes, s.began = takes, time.Now()
		play(s)
		s.reads.Wait()
	})
}

func (s *busySite) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(s.takes):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	s.answer(w, r)
	response := w.Result()
	response.ContentLength = int64(w.Body.Len())
	return response, nil
}

// want asks for a page as a judge does, again whenever it finds no turn. It must be read within some time of the start.
func (s *busySite) want(ctx context.Context, path string, within time.Duration) {
	s.reads.Go(func() {
		const rest = 200 * time.Millisecond
		request := source.Request{URL: "http://times.example" + path}
		page := s.fetcher.Read(ctx, request)
		for ; page.NoTurn && time.Since(s.began) < within; page = s.fetcher.Read(ctx, request) {
			time.Sleep(rest)
		}
		if took := time.Since(s.began); page.Err() != nil || took > within {
			s.t.Errorf("%s, after %s: %v", path, took, page.Err())
		}
	})
}

func TestPagesThatRedirectAreReadThoughTheirSiteHasALine(t *testing.T) {
	for _, applications := range []int{1, 20} {
		withBusySite(t, 100*time.Millisecond, func(s *busySite) {
			for i := range 40 {
				s.want(For(s.t.Context(), fmt.Sprint(i%applications)), fmt.Sprintf("/old/%d?to=/new/%d", i, i), time.Minute)
				time.Sleep(70 * time.Millisecond)
			}
		})
	}
}

func TestTimeInASitesLineIsNotTakenFromTheSite(t *testing.T) {
	withBusySite(t, defaultTimeout-time.Second, func(s *busySite) {
		for i := range 40 {
			s.want(s.t.Context(), fmt.Sprint("/slow/", i), time.Minute)
			time.Sleep(70 * time.Millisecond)
		}
	})
	withBusySite(t, defaultTimeout*3/5, func(s *busySite) {
		if page := read(s.t, s.fetcher, "http://times.example/old?to=/new"); page.Reason != source.Unreachable {
			s.t.Errorf("a redirect gave the site more time: %v", page.Err())
		}
	})
}

func TestASitesLineServesTheLowestRankFirst(t *testing.T) {
	const pages, turn, slack = 100, time.Second / defaultRate, 10 * time.Second
	withBusySite(t, 100*time.Millisecond, func(s *busySite) {
		for rank := pages; rank > 0; rank-- {
			s.want(Ranked(s.t.Context(), uint64(rank)), fmt.Sprint("/flight/", rank), time.Duration(rank)*turn+slack)
			time.Sleep(27 * time.Millisecond)
		}
	})
}

func TestASharedReadHasTheLowestRankOfThoseWhoWantIt(t *testing.T) {
	withBusySite(t, 0, func(s *busySite) {
		for i := range 20 {
			s.want(Ranked(s.t.Context(), 2), fmt.Sprint("/flight/", i), time.Minute)
		}
		for _, rank := range []uint64{3, 1} {
			synctest.Wait()
			s.want(Ranked(s.t.Context(), rank), "/feed", 2*time.Second)
		}
	})
}

// crowd has some applications ask for more than the site's rate, for hearings that are older than any other, until stop is called.
func (s *busySite) crowd(applications int) (stop func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	for i := range 4 * applications {
		s.reads.Go(func() {
			ctx := Ranked(For(ctx, fmt.Sprint("stranger ", i%applications)), 1)
			for ctx.Err() == nil {
				s.fetcher.Read(ctx, source.Request{URL: fmt.Sprint("http://times.example/crowd/", i)})
			}
		})
		time.Sleep(7 * time.Millisecond)
	}
	return stop
}

func TestOthersOlderHearingsDoNotKeepASiteFromAnApplication(t *testing.T) {
	for _, applications := range []int{3, 20} {
		for _, path := range []string{"/new", "/old?to=/new", "/old?to=http://www.times.example/new"} { // The last needs another robots.txt.
			wantBehindACrowd(t, applications, path)
		}
	}
}

// A debt is forgotten before so many have had their turns. One round of them all would take about half of the minute.
func TestOverFortyApplicationsDoNotKeepASiteFromAnother(t *testing.T) {
	known.BugByTiming(t, "V19")
	wantBehindACrowd(t, 60, "/new")
}

// wantBehindACrowd has an application ask for one page of a site that others have crowded for a minute. It must be read within another.
func wantBehindACrowd(t *testing.T, applications int, path string) {
	withBusySite(t, 100*time.Millisecond, func(s *busySite) {
		defer s.crowd(applications)()
		time.Sleep(time.Minute)
		s.began = time.Now()
		s.want(Ranked(For(s.t.Context(), "insurer"), 2), path, time.Minute)
		time.Sleep(time.Minute + time.Second)
	})
}

// Each step leads to a new host, whose robots.txt redirects for ever. No appeal does without a link that only finds no turn.
func TestASiteCannotPassItsRedirectsOffAsALine(t *testing.T) {
	withBusySite(t, 0, func(s *busySite) {
		hosts := 0
		s.answer = func(w http.ResponseWriter, r *http.Request) {
			to := r.URL.Path
			if to != "/robots.txt" {
				hosts++
				to = fmt.Sprintf("http://%d.times.example/", hosts)
			}
			http.Redirect(w, r, to, http.StatusFound)
		}
		for range 10 {
			if page := read(s.t, s.fetcher, "http://times.example/errata"); page.Reason != source.Unreachable {
				s.t.Errorf("with nobody else in the line: %v, no turn: %t", page.Err(), page.NoTurn)
			}
		}
	})
}

// Its robots.txt is slow to ask for no time at all, so each read asks for it in turn while the others wait.
func TestASiteCannotPassItsSlowRefusalsOffAsALine(t *testing.T) {
	withBusySite(t, defaultTimeout-100*time.Millisecond, func(s *busySite) {
		s.answer = func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Retry-After", "0")
			w.WriteHeader(http.StatusTooManyRequests)
		}
		for i := range 5 {
			s.reads.Go(func() {
				if page := read(s.t, s.fetcher, fmt.Sprint("http://post.example/", i)); page.Reason != source.AskedToWait || page.NoTurn {
					s.t.Errorf("with nobody in the site's line: %v, no turn: %t", page.Err(), page.NoTurn)
				}
			})
		}
	})
}

// What a robots.txt says is kept for all, and so is a failure to fetch it.
func TestARobotsFileIsNotCalledUnreachableForAnotherSitesDelay(t *testing.T) {
	withBusySite(t, defaultTimeout/4, func(s *busySite) {
		s.answer = func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/late" {
				time.Sleep(defaultTimeout * 2 / 3)
			}
			news(w, r)
		}
		s.fetcher.Read(For(s.t.Context(), "stranger"), source.Request{URL: "http://times.example/late?to=http://post.example/"})
		if page := s.fetcher.Read(For(s.t.Context(), "insurer"), source.Request{URL: "http://post.example/"}); page.Err() != nil {
			s.t.Error(page.Err())
		}
	})
}
