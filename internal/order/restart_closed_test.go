package order

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

func TestAClosedLogIsHeldToAHistory(t *testing.T) {
	virtual.Test(t, testAClosedLogIsHeldToAHistory)
}

func testAClosedLogIsHeldToAHistory(t *testing.T) {
	c := newCluster(t, 4)
	c.start(c.all()...)
	c.await("some blocks", func() bool { return c.nodes[3].progress.get().height > 5 })
	holdings, _ := c.survey(3)
	head, now := holdings[0].Height, time.Now()
	upgrade := Recovery{Height: head + 100, Time: now.Add(time.Hour), Planned: true}
	for name, given := range map[string]struct {
		history recoveries
		applied int64
		want    error
	}{
		"an upgrade alone":                     {recoveries{upgrade}, head, nil},
		"one that did without its last block":  {recoveries{{Height: head - 1, Time: now, Planned: true}}, head, nil},
		"a recovery that kept its blocks":      {recoveries{{Height: head, Time: now}, upgrade}, head, nil},
		"one that gave up its last":            {recoveries{{Height: head - 1, Time: now}, upgrade}, 0, ErrGivenUp},
		"one that gave up what its reader has": {recoveries{{Height: head, Time: now}, upgrade}, head + 1, ErrGivenUp},
	} {
		err := c.closed(3, func(l closed) error { return l.checkHistory(given.history.list(), uint64(given.applied)) })
		if !errors.Is(err, given.want) {
			t.Errorf("%s: got %v; want %v", name, err, given.want)
		}
	}

	last := uint64(head)
	forged, genuine := Tail{last: []byte("junk"), last - 1: holdings[0].Anchor}, Tail{last: holdings[0].Anchor}
	err := c.closed(3, func(l closed) error {
		if _, err := l.find(last-1, []Tail{forged, genuine}); err == nil {
			t.Error("a block was taken for that of another height")
		}
		_, err := l.find(last, []Tail{forged, genuine, forged})
		return err
	})
	if err != nil {
		t.Errorf("a false tail hid a true one: %v", err)
	}
}
