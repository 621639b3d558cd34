package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A busySite is asked for more than its rate allows, by a fetcher with an operator's default settings, in simulated time.
type busySite struct {
	t       *testing.T
	fetcher *Fetcher
	answer  http.HandlerFunc
	takes   time.Duration // to answer
	began   time.Time
	sent    atomic.Int64
	reads   sync.WaitGroup
}

func withBusySite(t *testing.T, takes time.Duration, play func(*busySite)) {
	withSiteAt(t, DefaultRate, takes, play)
}

func withSiteAt(t *testing.T, rate float64, takes time.Duration, play func(*busySite)) {
	virtual.Bubble(t, func(t *testing.T) {
		s := &busySite{t: t, answer: news, fetcher: fetcher(t, Config{Rate: rate, Timeout: config.Duration(defaultTimeout)})}
		s.fetcher.transport.RegisterProtocol("http", s)
		for i := range DefaultRate * BurstSeconds { // robots.txt, and what the site may be sent after a rest
			read(t, s.fetcher, fmt.Sprint("http://times.example/", i))
		}
		s.takes, s.began = takes, time.Now()
		play(s)
		s.reads.Wait()
	})
}

func (s *busySite) RoundTrip(r *http.Request) (*http.Response, error) {
	s.sent.Add(1)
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
	const pages, turn, slack = 100, time.Second / DefaultRate, 10 * time.Second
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

// One round of them all takes about half of the minute.
func TestOverFortyApplicationsDoNotKeepASiteFromAnother(t *testing.T) {
	wantBehindACrowd(t, 60, "/new")
}

// A turn may be further off than a first request waits, and a round longer than a redirect waits behind its own application.
func TestEachRequestHasItsTurnWithinARound(t *testing.T) {
	for rate, applications := range map[float64]int{DefaultRate: 100, 0.3: 3, 0.1: 5, 0.02: 2} {
		for path, requests := range map[string]int{"/new": 1, "/old?to=/new": 2, "/old?to=http://www.times.example/new": 3} {
			withSiteAt(t, rate, 100*time.Millisecond, func(s *busySite) {
				defer s.crowd(applications)()
				time.Sleep(time.Minute)
				s.began = time.Now()
				rounds := time.Duration(float64(requests*(applications+1))/rate*float64(time.Second)) + time.Second
				s.want(Ranked(For(s.t.Context(), "insurer"), 2), path, rounds)
				time.Sleep(rounds + time.Second)
			})
		}
	}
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

// leadOn has each step lead to a new host, whose robots.txt redirects for ever.
func (s *busySite) leadOn() {
	var hosts atomic.Int64
	s.answer = func(w http.ResponseWriter, r *http.Request) {
		to := r.URL.Path
		if to != "/robots.txt" {
			to = fmt.Sprintf("http://%d.times.example/", hosts.Add(1))
		}
		http.Redirect(w, r, to, http.StatusFound)
	}
}

// No appeal does without a link that only finds no turn.
func TestASiteCannotPassItsRedirectsOffAsALine(t *testing.T) {
	withBusySite(t, 0, func(s *busySite) {
		s.leadOn()
		for range 10 {
			if page := read(s.t, s.fetcher, "http://times.example/errata"); page.Reason != source.Unreachable {
				s.t.Errorf("with nobody else in the line: %v, no turn: %t", page.Err(), page.NoTurn)
			}
		}
	})
}

// An appeal can have 64 links. Each may take six requests for its page, five for robots.txt files, and six for one more.
func TestLinksThatAreLedOnTakeFewTurns(t *testing.T) {
	const links, turns = 64, 6 + 5 + 6
	withBusySite(t, 0, func(s *busySite) {
		s.leadOn()
		s.sent.Store(0)
		for i := range links {
			s.reads.Go(func() {
				for read(s.t, s.fetcher, fmt.Sprint("http://times.example/errata/", i)).NoTurn {
				}
			})
		}
		if s.reads.Wait(); s.sent.Load() > links*turns {
			s.t.Errorf("%d links took %d turns, and %s", links, s.sent.Load(), time.Since(s.began))
		}
	})
}

// Each host has moved to the next, with its robots.txt. A judge tries three times.
func TestAPageThatHasMovedFiveTimesIsReadInThreeTries(t *testing.T) {
	withBusySite(t, 0, func(s *busySite) {
		s.answer = func(w http.ResponseWriter, r *http.Request) {
			if host := r.URL.Host; len(host) < len("post.example")+maxRedirects*len("w.") {
				http.Redirect(w, r, "http://w."+host+r.URL.Path, http.StatusMovedPermanently)
			} else {
				news(w, r)
			}
		}
		read(s.t, s.fetcher, "http://post.example/")
		read(s.t, s.fetcher, "http://post.example/")
		if page := read(s.t, s.fetcher, "http://post.example/"); page.Err() != nil {
			s.t.Error(page.Err())
		}
	})
}

// A host's robots.txt has moved to where a stranger is held, so each of its many tries takes a turn and is then put off.
// If the insurer were told that it had been put off too, its fetch would fail after a minute.
func TestAHeldApplicationsTriesForARobotsFileKeepNoOtherWaiting(t *testing.T) {
	withBusySite(t, 100*time.Millisecond, func(s *busySite) {
		s.answer = func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Host + r.URL.Path {
			case "old.times.example/robots.txt":
				http.Redirect(w, r, "http://post.example/robots.txt", http.StatusMovedPermanently)
			case "post.example/busy":
				w.Header().Set("Retry-After", "86400")
				w.WriteHeader(http.StatusTooManyRequests)
			default:
				news(w, r)
			}
		}
		stranger := For(s.t.Context(), "stranger")
		s.fetcher.Read(stranger, source.Request{URL: "http://post.example/busy"})
		for i := range 100 {
			s.reads.Go(func() { s.fetcher.Read(stranger, source.Request{URL: fmt.Sprint("http://old.times.example/", i)}) })
		}
		synctest.Wait()
		s.began = time.Now()
		s.want(For(s.t.Context(), "insurer"), "?to=http://old.times.example/news", 3*time.Second)
		for i := range 100 {
			s.reads.Go(func() { s.fetcher.Read(stranger, source.Request{URL: fmt.Sprint("http://old.times.example/more/", i)}) })
		}
	})
}

// Its robots.txt is slow to ask for no time at all, while the other reads wait for it.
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
