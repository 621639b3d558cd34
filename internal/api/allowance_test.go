package api_test

import (
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// The application may lose an appeal every 36 s, and has just used them all. A client that waited for a minute could miss its window.
func TestAnAppealPastTheAllowanceIsToldWhenItWouldBeTaken(t *testing.T) {
	virtual.Test(t, testAnAppealPastTheAllowanceIsToldWhenItWouldBeTaken)
}

func testAnAppealPastTheAllowanceIsToldWhenItWouldBeTaken(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	for _, node := range n.nodes {
		node.Read(func(h *hall.Hall) { h.Books().Accounts["acme"].Owed = h.Now().Clock + time.Hour })
	}
	n.expect(0, "POST /v1/questions/"+id+"/appeals", `{}`, 429, `"retry_after_s":36`, "Idempotency-Key: late")
}
