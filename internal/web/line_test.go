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
	"github.com/tallyhall/tallyhall/internal/web/source"
)

// A busySite is asked for more than its rate allows, by a fetcher with an operator's default settings, in simulated time.
type busySite struct {
	t       *testing.T
	fetcher *Fetcher
	takes   time.Duration // to answer
	began   time.Time
	reads   sync.WaitGroup
}

func withBusySite(t *testing.T, takes time.Duration, play func(*busySite)) {
	synctest.Test(t, func(t *testing.T) {
		s := &busySite{t: t, fetcher: fetcher(t, Config{Rate: defaultRate, Timeout: config.Duration(defaultTimeout)})}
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
	news(w, r)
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
