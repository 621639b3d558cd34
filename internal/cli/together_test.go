package cli

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Each read takes a second here, as if it waited for the log. One node must not get more reads at once than the client keeps connections to it.
func TestManyRetriesWaitForTheLogTogether(t *testing.T) {
	const claims = 1000
	for nodes, want := range map[int]time.Duration{1: 4 * time.Second, 4: time.Second} {
		virtual.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			var reads atomic.Int64
			config := client.Config{HTTP: virtual.Client(t)}
			for range nodes {
				node := virtual.Server(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					reads.Add(1)
					time.Sleep(time.Second)
					fmt.Fprint(w, `{"questions": [{"contract": "port", "key": "claim/retry", "args": {}}]}`)
				}))
				config.Nodes = append(config.Nodes, node.URL)
			}
			c, err := client.New(config)
			if err != nil {
				t.Fatal(err)
			}
			began := time.Now()
			plans, err := session{Client: c}.planRetries(t.Context(), make([]string, claims))
			if took := time.Since(began).Round(time.Second); err != nil || len(plans) != claims || reads.Load() != claims || took != want {
				t.Errorf("%d plans took %d reads and %s, with %v; want %s", len(plans), reads.Load(), took, err, want)
			}
		})
	}
}
