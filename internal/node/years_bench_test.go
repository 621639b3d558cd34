package node_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/node/home"
	"github.com/tallyhall/tallyhall/internal/node/replica"
	"github.com/tallyhall/tallyhall/internal/store"
	"github.com/tallyhall/tallyhall/internal/store/archive"
)

// Four real validators with a long history are backed up, scrubbed, given an archive, and wiped. It uses up the networks in -aged-dir.
//
//	CGO_ENABLED=0 go test ./internal/node -run - -bench Years -timeout 2h -aged 10000000 -aged-records
func BenchmarkYears(b *testing.B) {
	for _, results := range []uint64{*agedResults / 10, *agedResults} {
		b.Run(fmt.Sprint(results), func(b *testing.B) {
			n := newAged(b, results)
			n.measureBackups()
			n.measureScrub()
			n.measureArchiving()
			for range 3 {
				n.measureRejoining()
			}
		})
	}
}

func since(began time.Time) float64 { return time.Since(began).Seconds() }

func bytesIn(dir string) (total float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += float64(info.Size())
		}
		return nil
	})
	return total
}

// claimUntil asks so many a second, and returns how many were acknowledged.
func (n *aged) claimUntil(ctx context.Context, rate int) (acknowledged int) {
	var asking sync.WaitGroup
	var mu sync.Mutex
	for tick := time.Tick(time.Second / 4); ctx.Err() == nil; <-tick {
		rows := make([]client.Row, rate/4)
		for i := range rows {
			rows[i] = client.Row{Contract: fmt.Sprint("live-", rand.N(livePolicies)), Key: fmt.Sprint("new-", rand.Uint64()), Args: json.RawMessage("{}")}
		}
		asking.Go(func() {
			if _, refused, err := n.Client.AskAll(n.ctx, rows); err == nil {
				mu.Lock()
				defer mu.Unlock()
				acknowledged += len(rows) - len(refused)
			}
		})
	}
	asking.Wait()
	n.claims += uint64(acknowledged)
	return acknowledged
}

func (n *aged) measureBackups() {
	folder := n.options.Dir + ".backup"
	defer os.RemoveAll(folder)
	began := time.Now()
	n.must(errors.Join(os.Mkdir(folder, 0o700), n.backUp(1, folder)))
	n.report("the first backup took %.1f s, and has %.0f MB", since(began), bytesIn(folder)/1e6)
	for range 3 {
		ctx, cancel := context.WithTimeout(n.ctx, 20*time.Second)
		claims := n.claimUntil(ctx, 500)
		cancel()
		n.await("the claims to end", func() bool { return n.status(1).Open == 0 })
		began = time.Now()
		n.must(n.backUp(1, folder))
		n.report("after %d more, a backup took %.1f s", claims, since(began))
	}
}

func (n *aged) measureScrub() {
	v := n.Cluster.Nodes[1]
	v.Kill()
	n.must(store.Examine(v.Home.StoreDir(), func(s *store.Store) error {
		r, err := replica.Open(v.Home.Network, v.Home.Genesis, 1, s)
		if err != nil {
			return err
		}
		began := time.Now()
		err = r.Skim(n.ctx, context.Context.Err)
		n.report("a scrub takes %.1f µs a result", 1e6*since(began)/float64(n.history))
		return err
	}))
	n.must(errors.Join(v.Start(), v.WaitReady(n.ctx)))
}

func (n *aged) measureArchiving() {
	folder, began, head := n.archiveFolder(), time.Now(), n.gauge(0, "height")
	for v := range n.Cluster.Nodes {
		n.restartResettled(v, func(s *home.Settings) {
			s.Archive, s.KeepLog = &archive.Config{Dir: folder, Keep: config.Duration(time.Minute)}, config.Duration(2*time.Minute)
		})
	}
	for v := range n.Cluster.Nodes {
		n.await("history to be dropped", func() bool { time.Sleep(time.Second); return n.gauge(v, "archive_dropped_height") >= head })
	}
	n.report("all had moved it to the archive after %.0f s; that has %.0f bytes a result", since(began), bytesIn(folder)/float64(n.history))
	n.reportDisk(0)
}

func (n *aged) reportDisk(v int) {
	each := func(part string) float64 {
		return bytesIn(filepath.Join(n.Cluster.Nodes[v].Home.StoreDir(), part)) / float64(n.history+n.claims)
	}
	n.report("validator %d has %.1f bytes a result: %.1f of ids, %.1f of keys and %.1f of segments", v, each(""), each("ids"), each("results"), each("segments"))
}

// measureRejoining pauses another validator once the wiped one is at work, so that the log needs its votes.
func (n *aged) measureRejoining() {
	ctx, stop := context.WithCancel(n.ctx)
	var load sync.WaitGroup
	load.Go(func() { n.claimUntil(ctx, 200) })
	wiped, other := n.Cluster.Nodes[3], n.Cluster.Nodes[0]
	n.must(wiped.Wipe())
	began := time.Now()
	n.must(wiped.Start())
	n.await("it to take duties", func() bool { time.Sleep(100 * time.Millisecond); return n.gauge(3, "caught_up") == 1 })
	other.Pause()
	height := n.gauge(1, "log_height")
	n.await("blocks that need its vote", func() bool { return n.gauge(1, "log_height") > height+3 })
	voted := since(began)
	other.Resume()
	stop()
	load.Wait()
	replies := map[int]int{}
	for isReady := false; !isReady; time.Sleep(100 * time.Millisecond) {
		isReady = wiped.CaughtUp(n.ctx)
		status := n.readOld(3)
		replies[status]++
		if status != http.StatusOK && (isReady || status != http.StatusServiceUnavailable) {
			n.Errorf("an old claim got %d", status)
		}
	}
	n.report("a wiped validator voted after %.1f s, and was ready after %.1f s; old claims got %v meanwhile", voted, since(began), replies)
	n.reportDisk(3)
}

// readOld returns the status for a random one of the made-up claims that the network's own application asked.
func (n *aged) readOld(v int) int {
	const busyEvery = 20
	status, _ := n.request(v, "/v1/questions/"+client.QuestionID(n.Info.App, fmt.Sprint("old-", busyEvery*(1+rand.N(n.history/busyEvery)))), "", "")
	return status
}
