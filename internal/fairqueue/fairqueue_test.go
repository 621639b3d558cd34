package fairqueue

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// work has n requests each hold a turn for so long, and returns when the last was done.
func work(t *testing.T, q *Queue, n int, lasts time.Duration, names ...string) time.Duration {
	var requests sync.WaitGroup
	began := time.Now()
	for range n {
		requests.Go(func() {
			if done, err := q.Await(t.Context(), names...); err == nil {
				time.Sleep(lasts)
				done()
			}
		})
	}
	requests.Wait()
	return time.Since(began)
}

func TestSlowRequestsGetOnlyTheirShareOfTheTime(t *testing.T) {
	for _, honest := range [][]string{{"honest", "good.example"}, {"greedy", "good.example"}} {
		virtual.Bubble(t, func(t *testing.T) {
			q := New(1, 1, 1)
			var greedy sync.WaitGroup
			greedy.Go(func() { work(t, q, 100, 30*time.Second, "greedy", "bad.example") })
			time.Sleep(time.Second)
			if took := work(t, q, 20, time.Second, honest...); took != 49*time.Second {
				t.Errorf("%v took %s, and should have waited for only one slow request", honest, took)
			}
			greedy.Wait()
		})
	}
}

func TestOneClientLeavesTurnsFreeAndThoseWhoGiveUpTakeNone(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		q := New(4, 3)
		var greedy sync.WaitGroup
		greedy.Go(func() { work(t, q, 6, time.Minute, "greedy") })
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := q.Await(ctx, "greedy"); err == nil {
			t.Error("one client has every turn")
		}
		if took := work(t, q, 1, 0, "honest"); took > 0 {
			t.Errorf("another waited %s", took)
		}
		greedy.Wait()
		if q.free != 4 || len(q.held)+len(q.waiting) > 0 {
			t.Errorf("in the end it is %+v", q)
		}
	})
}
