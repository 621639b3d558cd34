package e2e

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

var (
	bookValidators = flag.Int("book.validators", 4, "how many validators TestAWatchedBook runs")
	bookPlaces     = flag.Int("book.places", 10, "how many places its policies are on")
	bookEach       = flag.Int("book.each", 10, "how many policies each place has")
	bookStories    = flag.Int("book.stories", 3, "at how many places a story breaks")
	bookEvery      = flag.Duration("book.every", 5*time.Second, "how often they are checked")
	bookQuiet      = flag.Int("book.quiet", 2, "for how many checks nothing happens first")
	bookReworded   = flag.Duration("book.reworded", time.Minute, "how often the sites reword each page, news or no news")
	bookCrash      = flag.Bool("book.crash", true, "kill every validator once the first claim is accepted")
)

// TestAWatchedBook breaks stories on a book of watched policies. Every covered policy
// must be paid exactly once, with nothing filed. It also measures a book of any size:
//
//	go test ./e2e -run WatchedBook -v -timeout 0 -book.validators 7 -book.places 4000 -book.every 1m -book.stories 40 -book.crash=false
func TestAWatchedBook(t *testing.T) {
	sideBySide(t)
	d := startWith(t, dev.Options{Validators: *bookValidators, ReviseEvery: *bookReworded})
	ctx, cancel := context.WithTimeout(t.Context(), patience+time.Duration(*bookQuiet+10)**bookEvery)
	defer cancel()
	l := lab{t, d, ctx}

	owed := l.loadBook()
	for l.watchesThat(func(w client.Watch) bool { return w.Status == "starting" }) > 0 {
		time.Sleep(*bookEvery / 5)
	}
	for range *bookQuiet {
		l.measure("with no news", func() { time.Sleep(*bookEvery) })
	}
	l.measure("during the stories", func() { l.breakStories(owed) })

	// The same news, checked twice more, must open nothing.
	time.Sleep(2 * *bookEvery)
	totals, err := l.Client.Totals(ctx, client.Filter{})
	l.check(err)
	if totals.Count != len(owed) || totals.Paid.Int64() != int64(100*len(owed)) {
		t.Errorf("%d policies were owed 100 each, and the totals are %+v", len(owed), totals)
	}
}

// loadBook returns the policies that the stories will pay. At each place, one
// has too high a threshold, and one is bought after the closure will have begun.
func (l lab) loadBook() (owed map[string]bool) {
	owed = map[string]bool{}
	var policies []client.Policy
	for place := range *bookPlaces {
		for i := range *bookEach {
			threshold := 24 + i%20
			if i == 0 {
				threshold = 72
			}
			p := l.policy(fmt.Sprintf("port-%d.%d", place, i), fmt.Sprint("port-", place), fmt.Sprintf(`"threshold_hours":%d`, threshold))
			p.Cover, p.Watch = client.Cover{From: time.Now().AddDate(0, 0, -30)}, &client.Schedule{Every: bookEvery.String()}
			if i == 1 {
				p.Cover.From = time.Time{}
			}
			if place < *bookStories && i > 1 {
				owed[p.ID] = true
			}
			policies = append(policies, p)
		}
	}
	began := time.Now()
	l.check(l.Client.Create(l.ctx, "port_closure", policies...))
	l.Logf("%d policies took %v to load", len(policies), time.Since(began).Round(time.Millisecond))
	return owed
}

func (l lab) watchesThat(test func(client.Watch) bool) (n int) {
	for w, err := range l.Client.Watches(l.ctx, false) {
		l.check(err)
		if test(w) {
			n++
		}
	}
	return n
}

func (l lab) measure(when string, run func()) {
	before, began := l.World.Stats(), time.Now()
	run()
	after, policyHours := l.World.Stats(), time.Since(began).Hours()*float64(*bookPlaces**bookEach)
	l.Logf("%s: %.2f pages read and %.1f fetched for each policy and hour", when,
		float64(after.PagesRead-before.PagesRead)/policyHours, float64(after.Fetches-before.Fetches)/policyHours)
}

func (l lab) breakStories(owed map[string]bool) {
	broke := time.Now()
	for place := range *bookStories {
		story := closure(fmt.Sprint("port-", place), "", 60)
		story.Began = broke.Add(-61 * time.Hour)
		l.check(l.World.Post(story))
	}
	if *bookCrash {
		l.crashAtTheFirstClaim()
	}
	paid, waits := map[string]bool{}, []time.Duration{}
	for event, err := range l.Client.Stream(l.ctx, 0) {
		if err != nil {
			l.Fatalf("%d of %d policies were paid: %v", len(paid), len(owed), err)
		}
		q := event.Question
		if !owed[q.Contract] || paid[q.Contract] || q.Paid != 100 || q.App != client.Watcher {
			l.Fatalf("the claim of %s on %s is %s and paid %d: %s%s", q.App, q.Contract, q.Status, q.Paid, q.Note, q.Reason)
		}
		paid[q.Contract], waits = true, append(waits, time.Since(broke).Round(100*time.Millisecond))
		if len(paid) == len(owed) {
			break
		}
	}
	l.Logf("%d policies were paid: the first %v after the reports appeared, the median %v, and the last %v", len(paid), waits[0], waits[len(waits)/2], slices.Max(waits))
}

func (l lab) crashAtTheFirstClaim() {
	for _, err := range l.Client.Events(l.ctx, "0", client.EventAccepted) {
		l.check(err)
		break
	}
	for _, n := range l.Cluster.Nodes {
		n.Kill()
	}
	l.check(l.Cluster.Start())
	l.check(l.Cluster.WaitReady(l.ctx))
}

func TestAWatchThatCannotReadSaysSo(t *testing.T) {
	sideBySide(t)
	together(t, startWith(t, dev.Options{Validators: 4}), map[string]func(lab){"on its policy": func(l lab) {
		params := `{"sites":["http://127.0.0.1:1","http://127.0.0.2:1"],"place":"kessa","threshold_hours":48,"payout":1,"cover":1}`
		l.check(l.Client.Create(l.ctx, "port_closure", client.Policy{ID: "blind", Params: []byte(params), Watch: &client.Schedule{Every: "5s"}}))
		for l.watchesThat(func(w client.Watch) bool { return w.Status == "failing" }) == 0 {
			time.Sleep(time.Second)
		}
		c, err := l.Client.Contract(l.ctx, "blind")
		l.check(err)
		if !strings.Contains(c.Watch.Trouble, "sources could not be read") {
			l.Errorf("its watch is %+v", c.Watch)
		}
	}})
}
