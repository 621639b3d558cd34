package api_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/epoch"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// Whole changes are tried on real validators, in package e2e.
func TestAnyoneMayReadEpochsAndHandOneIn(t *testing.T) {
	virtual.Test(t, testAnyoneMayReadEpochsAndHandOneIn)
}

func testAnyoneMayReadEpochsAndHandOneIn(t *testing.T) {
	n := newNetwork(t)
	n.expect(0, "GET /v1/epochs/0", "", 200, `{"number":0,"first":1}`)
	n.expect(0, "GET /v1/epochs/1", "", 404, "the network is in epoch 0")
	n.expect(0, "GET /v1/epochs/-1", "", 422, "number")
	n.expect(0, "POST /v1/epochs", `{"document":"e30="}`, 422, "not an epoch's document", "Authorization: ")

	draft := n.epoch.Draft()
	draft.Version = epoch.Version
	if _, err := n.client().HandIn(t.Context(), draft.Document().Encode()); client.StatusCode(err) != 422 {
		t.Errorf("a document that nobody signed gave %v", err)
	}

	// A node that may be behind does not deny an epoch.
	n.set(1, func(node *node) { node.replaying = true })
	n.expect(1, "GET /v1/epochs/1", "", 503, "cannot be sure")
}
