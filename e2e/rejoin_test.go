package e2e

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/config"
	"github.com/tallyhall/tallyhall/internal/lab/dev"
)

// With -rejoin 1000000, a wiped node was voting again after 53 s (journal/snapshots.md). It is off since
// settling so many takes minutes. Give it after a change to snapshots.
var rejoinResults = flag.Int("rejoin", 0, "measure how long a wiped node takes to rejoin a network with this many results")

// This is a measurement, and is skipped unless it is asked for:
//
//	go test ./e2e -run Rejoin -rejoin 1000000 -timeout 1h -v
//
// Four real validators settle that many claims. They are all on one closure, so that
// the stub models are seldom asked. The log is kept short, so a snapshot is needed.
func TestRejoin(t *testing.T) {
	const policies, inFlight, atOnce = 2000, 12_000, 2000
	if *rejoinResults == 0 {
		t.Skip("give -rejoin")
	}
	d, err := dev.Start(t.Context(), dev.Options{Dir: t.TempDir(), Validators: 4, Program: program, AppealWindow: time.Second})
	l := lab{t, d, context.Background()}
	l.check(err)
	defer d.Stop()
	for _, n := range d.Cluster.Nodes {
		n.Stop()
		n.Home.Settings.KeepLog, n.Home.Settings.Slots = config.Duration(2*time.Minute), 1024
		l.check(n.Home.SaveSettings())
		l.check(n.Start())
		l.check(n.WaitReady(l.ctx))
	}
	var book []client.Policy
	for i := range policies {
		book = append(book, l.policy(fmt.Sprint("policy-", i), "kessa", `"threshold_hours":100`))
	}
	l.check(l.Client.Create(l.ctx, "port_closure", book...))

	began, wiped := time.Now(), d.Cluster.Nodes[3]
	ended := func() int { return int(d.Cluster.Nodes[0].Status(l.ctx).Ended) }
	for asked := 0; ended() < *rejoinResults; time.Sleep(50 * time.Millisecond) {
		var rows []client.Row
		for room := asked-ended() < inFlight; room && len(rows) < atOnce && asked < *rejoinResults; asked++ {
			rows = append(rows, client.Row{Contract: book[asked%policies].ID, Key: fmt.Sprint(asked), Args: json.RawMessage("{}")})
		}
		if _, refused, err := l.Client.AskAll(l.ctx, rows); err != nil || len(refused) > 0 {
			t.Fatal(err, refused)
		}
		if len(rows) > 0 && asked%(50*atOnce) == 0 {
			t.Logf("%d asked after %.0f s", asked, time.Since(began).Seconds())
		}
	}
	t.Logf("%d results, in %.0f MB", ended(), megabytes(wiped.Home.StoreDir()))

	l.check(wiped.Wipe())
	began = time.Now()
	l.check(wiped.Start())
	l.check(wiped.WaitReady(l.ctx))
	t.Logf("it rejoined in %.1f s, with %d results, and installed %d snapshots",
		time.Since(began).Seconds(), wiped.Status(l.ctx).Ended, strings.Count(string(l.read(wiped.LogFile())), "installing a snapshot"))
	t.Log(wiped.LastWords())
}

func megabytes(dir string) (total float64) {
	filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			total += float64(info.Size()) / 1e6
		}
		return nil
	})
	return total
}
