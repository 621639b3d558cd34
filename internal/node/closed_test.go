package node_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
)

func (n *network) order(action string) {
	var operators sync.WaitGroup
	for _, v := range n.Cluster.Nodes {
		operators.Go(func() { n.command("emergency", action, "network", "--dir", v.Home.Dir) })
	}
	operators.Wait()
}

// send returns the status that the first node gives, or 0.
func (n *network) send(method, path, body string) int {
	request, err := http.NewRequestWithContext(n.ctx, method, n.Cluster.Nodes[0].URL+path, strings.NewReader(body))
	n.must(err)
	request.Header = http.Header{"Authorization": {"Bearer " + n.Info.Token}, "Idempotency-Key": {"key"}, "Content-Type": {"application/json"}}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func TestAClosedNetworkTakesNothingAndUsesUpNoWindow(t *testing.T) {
	const window = 20 * time.Second
	n := startWithWindow(t, window)
	q, err := n.Client.Ask(n.ctx, "kessa-port", "claim", json.RawMessage("{}"))
	n.must(err)
	_, err = n.Client.Wait(n.ctx, q.ID, client.UntilAccepted)
	n.must(err)
	appeal := func() int { return n.send(http.MethodPost, "/v1/questions/"+q.ID+"/appeals", "{}") }
	n.order("close")
	over := time.After(window)
	if status := appeal(); status != http.StatusServiceUnavailable {
		t.Errorf("a closed network gave an appeal %d", status)
	}
	n.checkpointed(3)
	v := n.Cluster.Nodes[3]
	v.Kill()
	n.must(errors.Join(v.Start(), v.WaitReady(n.ctx)))
	<-over
	n.order("open")
	opened := n.status(0).Height
	n.await("every validator's turn", func() bool { return n.status(0).Height > opened+6 })
	if status := appeal(); status/100 != 2 {
		t.Errorf("once it was open, the appeal got %d", status)
	}
}
