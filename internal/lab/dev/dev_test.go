package dev

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/cluster"
	"github.com/tallyhall/tallyhall/internal/record"
)

func TestAClosedNetworkIsSentNoWriteAtItsStart(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			io.WriteString(w, `{"caught_up": true, "closed": true}`)
			return
		}
		w.WriteHeader(http.StatusServiceUnavailable)
		giveUp() // The client would try until its deadline.
	}))
	defer node.Close()
	d := &Dev{Cluster: &cluster.Cluster{Nodes: []*cluster.Node{{URL: node.URL}}}}
	d.Cluster.App.Key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var err error
	d.Client, err = client.New(client.Config{Nodes: []string{node.URL}, App: "demo", Key: d.Cluster.App.Key, Network: record.Network{1}.String()})
	if err != nil {
		t.Fatal(err)
	}
	if err := d.createContract(ctx); err != nil || d.Info.ClaimantToken == "" {
		t.Errorf("the claimant's token is %q: %v", d.Info.ClaimantToken, err)
	}
}
