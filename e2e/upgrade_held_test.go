package e2e

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/lab/saved"
	"github.com/tallyhall/tallyhall/internal/lab/world"
	"github.com/tallyhall/tallyhall/internal/lab/world/server"
)

// scripts/upgrade/held.py made the specimens.
func TestAHeldAppealOutlastsAnUpgrade(t *testing.T) {
	sideBySide(t)
	unpackSpecimen(t, "rules-3-held").heldAppealGoesOn()
}

func TestAHeldAppealOutlastsAnUpgradeFromRules4(t *testing.T) {
	sideBySide(t)
	unpackSpecimen(t, "rules-4-held").heldAppealGoesOn()
}

func TestAHeldAppealOutlastsAnUpgradeFromRules5(t *testing.T) {
	sideBySide(t)
	n := unpackSpecimen(t, "rules-5-held")
	n.heldAppealGoesOn()
	n.verifies(n.exported(n.Open["held"].ID), "is final")
}

func (n *oldNetwork) heldAppealGoesOn() {
	var tried, mended atomic.Bool
	report, err := fs.ReadFile(examples.Pages, "evening-post.example/port/news/orvik-reopens.html")
	n.check(err)
	corrections := fstest.MapFS{}
	for _, site := range []string{"evening-post", "town-crier", "open-data"} {
		corrections[site+".example/port/news/correction.html"] = &fstest.MapFile{Data: report}
	}
	news := server.New(world.Dev(4))
	news.AddSaved(saved.Pages{examples.Pages, corrections})
	sites := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/correction") && !mended.Load() {
			tried.Store(true)
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		news.ServeHTTP(w, r)
	}))
	defer sites.Close()
	for _, node := range n.Cluster.Nodes {
		settings := &node.Home.Settings
		settings.Web, settings.Model = server.WebConfig(sites.URL, node.Index), server.ModelConfig(sites.URL, node.Index)
		settings.Model.HTTP2 = false
		n.check(node.Home.SaveSettings())
	}
	n.all("upgrade shared", "Upgraded", "node0", "node1", "node2", "node3")
	n.startOnly(0, 1, 2, 3)
	if n.Closed {
		n.all("emergency open network", "in force", "node0", "node1", "node2")
	}
	n.all("emergency resume demo", "in force", "node0", "node1", "node2")

	was := n.Open["held"].Stood
	q := n.await(was.ID, "accepted")
	for ; q.Status == client.Accepted && (!tried.Load() || q.Parked == nil); q = n.await(was.ID, "accepted") {
		time.Sleep(50 * time.Millisecond)
	}
	if q.Status != client.Accepted || !q.Disputed || !q.Parked.Since.Equal(was.Parked.Since) {
		n.Fatalf("it was held as %+v, and is %+v", was.Parked, q)
	}
	mended.Store(true)
	for q.Status == client.Accepted {
		q = n.await(was.ID, "final")
	}
	if q.Status != client.Final || q.Paid != 100 || q.Position != was.Position {
		n.Errorf("once its links could be read, it ended as %+v", q)
	}
}
