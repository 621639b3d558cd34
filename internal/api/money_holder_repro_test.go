package api_test

import (
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/known"
)

// API.md: "Nobody can put a claim in your lists." Any application can put one in a holder's.
func TestAStrangerPutsAClaimInAHoldersLists(t *testing.T) {
	known.Bug(t, "D27")
	n := newNetwork(t)
	public, token := client.NewHolder()
	stranger := n.clientWith(n.enrol("stranger"))
	check(t, stranger.Create(t.Context(), "port_closure", client.Policy{ID: "decoy", Params: []byte(kessa), Cover: always, Holder: public}))
	q, err := stranger.Ask(t.Context(), "decoy", "claim-7", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Final)

	for q, err := range n.clientWith(token).Questions(t.Context(), client.Filter{}) {
		check(t, err)
		t.Errorf("the holder's own list has %q, asked by %s on a policy of %s: %s, paid %d", q.Key, q.App, q.Owner, q.Status, q.Paid)
	}
}
