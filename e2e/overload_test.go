package e2e

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// Four real validators with the default settings. One application asks 100 questions a second, a hundredth of its
// ration, about sites that hang. Another asks clear claims, with a patience of 30 s, about sites that work.
func TestOneApplicationsHangingSitesDoNotStopAnother(t *testing.T) {
	known.Long(t)
	const claims, floodRate, wait = 30, 100, 80 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	defer cancel()
	d := startWith(t, dev.Options{Validators: 4})
	l := lab{t, d, ctx}
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.HasPrefix(r.Host, "hangs"):
			d.World.ServeHTTP(w, r)
		case r.URL.Path == "/robots.txt":
			http.NotFound(w, r)
		default:
			<-r.Context().Done()
		}
	}))
	defer web.Close()
	defer d.Cluster.Stop() // which ends the requests that hang
	d.Cluster.Stop()
	for v, n := range d.Cluster.Nodes {
		n.Home.Settings.Web = server.WebConfig(web.URL, v)
		l.check(n.Home.SaveSettings())
	}
	l.check(d.Cluster.Start())
	l.check(d.Cluster.WaitReady(ctx))

	l.publishVariant("brisk", "risk: 1e-9", "risk: 1e-9\npatience: 30s")
	l.insurePort("brisk", "tarn")
	l.report(closure("tarn", "control", 60))
	l.expectFinal(l.ask("tarn", "control"), 100, 100)

	public, key, _ := ed25519.GenerateKey(nil)
	l.check(l.Client.Enrol(ctx, client.Application{Name: "other", Key: public}))
	other, err := client.New(client.Config{Nodes: d.Cluster.URLs(), App: "other", Key: key, Network: d.Info.Network, PublicKey: d.Info.PublicKey})
	l.check(err)
	_, err = other.Publish(ctx, []byte(strings.NewReplacer("name: port_closure", "name: hanging", "risk: 1e-9", "patience: 20s").Replace(string(examples.Source("port_closure")))))
	l.check(err)
	l.check(other.Create(ctx, "hanging", client.Policy{ID: "hangs", Cover: client.Cover{From: world.Dawn},
		Params: []byte(`{"sites":["http://hangs-1.example","http://hangs-2.example"],"place":"tarn","payout":1,"cover":1,"threshold_hours":48}`)}))

	var taken, turnedAway atomic.Int64
	var asking sync.WaitGroup
	flooding, stop := context.WithCancel(ctx)
	defer asking.Wait()
	defer stop()
	asking.Go(func() {
		for batch := 0; flooding.Err() == nil; batch++ {
			rows := make([]client.Row, floodRate/10)
			for i := range rows {
				rows[i] = client.Row{Contract: "hangs", Key: fmt.Sprint("k", batch, "-", i), Args: fmt.Appendf(nil, `{"incident":"i%d-%d"}`, batch, i)}
			}
			asking.Go(func() {
				if _, refused, err := other.AskAll(flooding, rows); err == nil {
					taken.Add(int64(len(rows) - len(refused)))
					turnedAway.Add(int64(len(refused)))
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
	})

	var stories []server.Story
	for i := range claims {
		stories = append(stories, closure("tarn", fmt.Sprint("gale-", i), 60))
	}
	l.report(stories...)
	time.Sleep(30 * time.Second)
	var ids []string
	for _, story := range stories {
		ids = append(ids, l.ask("tarn", story.Incident))
		time.Sleep(2 * time.Second)
	}
	for range wait / (20 * time.Second) {
		t.Log(l.gaugesOf())
		time.Sleep(20 * time.Second)
	}
	fates := map[string]int{}
	for _, id := range ids {
		q, err := l.Client.Get(ctx, id)
		l.check(err)
		fates[strings.TrimSpace(fmt.Sprint(q.Status, " ", q.Reason))]++
		if q.Parked != nil && fates["pending"] == 1 {
			t.Logf("at %v, one says: %+v", time.Now().UTC().Format(time.TimeOnly), *q.Parked)
		}
	}
	if fates["final"] != claims {
		t.Errorf("%v after the last was acknowledged, with a patience of 30 s, the claims are %v; of the other application's questions %d were taken and %d refused",
			wait, fates, taken.Load(), turnedAway.Load())
	}
}

// gaugesOf returns what the first validator says of its hearings.
func (l lab) gaugesOf() []string {
	reply, err := http.Get(l.Cluster.Nodes[0].MetricsURL())
	l.check(err)
	defer reply.Body.Close()
	text, err := io.ReadAll(reply.Body)
	l.check(err)
	return regexp.MustCompile(`(?m)^tallyhall_(open_hearings|parked_questions|troubled_validators|pressure_seconds|overloaded|undetermined_total) .*$`).FindAllString(string(text), -1)
}
