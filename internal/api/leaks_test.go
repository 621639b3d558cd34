package api_test

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A key that has expired may be added again, with fewer scopes than when it set its webhook.
func TestAWebhookNeedsItsKeysScopesAtEachDelivery(t *testing.T) {
	n := newNetwork(t)
	for scopes, want := range map[string]bool{"ask": false, "manage": false, "read manage": true} {
		_, key, err := n.client().NewToken(t.Context(), "broker", strings.Fields(scopes), time.Time{})
		check(t, err)
		public, _ := hex.DecodeString(key.PublicKey)
		if got := api.Feed(n.nodes[0]).Live("acme", public); got != want {
			t.Errorf("with %s, its webhook is served: %t", scopes, got)
		}
	}
}

func TestACheckOfAChangeNamesNoPolicyOfAnothers(t *testing.T) {
	n := newNetwork(t)
	rival := n.enrol("rival")
	policies := make([]client.Policy, 1000)
	for i := range policies {
		policies[i] = client.Policy{ID: fmt.Sprint("k", i), Params: []byte(kessa)}
	}
	check(t, n.clientWith(rival).Create(t.Context(), "port_closure", policies...))
	response, text := n.curl(0, "POST /v1/changes/checks", `{"filter":{"prefix":"k","params":{"place":"orvik"}},"cancel":{}}`, bearer(rival))
	if response.StatusCode != 200 || strings.Contains(text, "kessa") {
		t.Errorf("the rival got %d %.200s", response.StatusCode, text)
	}
}

func TestASponsorCannotExportAPolicysTerms(t *testing.T) {
	n := newNetwork(t)
	public, secret, _ := ed25519.GenerateKey(nil)
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: hex.EncodeToString(public)}))
	sponsor := n.enrol("sponsor")
	check(t, n.clientWith(sponsor).AddKey(t.Context(), client.Key{PublicKey: hex.EncodeToString(public), Scopes: []string{"ask"}}))
	q, err := n.clientFor("sponsor", secret).Ask(t.Context(), "held", "k", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Final)
	n.expect(0, "GET /v1/questions/"+q.ID, "", 200, "final", bearer(sponsor))
	n.expect(0, "GET /v1/questions/"+q.ID+"/export", "", 403, "parties", bearer(sponsor))
	n.expect(0, "GET /v1/questions/"+q.ID+"/export", "", 200, "threshold_hours", bearer(record.Token(record.HolderName(public), secret)))
}

func TestAKeyThatCannotReadMakesNoPublicPolicy(t *testing.T) {
	n := newNetwork(t)
	manager, _, err := n.client().NewToken(t.Context(), "manager", []string{"manage"}, time.Time{})
	check(t, err)
	const body = `{"template":"port_closure","id":"p","public":true,"params":` + kessa + `}`
	n.expect(0, "POST /v1/contracts", body, 403, "may not read", bearer(manager))
	n.expect(0, "POST /v1/contracts", body, 202, "receipt")
}

func TestANodeThatMayHaveMissedARevocationServesNothingPrivate(t *testing.T) {
	n := newNetwork(t)
	stolen, key, err := n.client().NewToken(t.Context(), "stolen", []string{"read"}, time.Time{})
	check(t, err)
	id := n.ask("k")
	n.runUntil(id, certificate.Final)
	n.set(1, func(node *node) { node.lags, node.cutOff, node.stale = true, true, true })
	check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
	for _, path := range []string{"questions/" + id, "questions/" + id + "/record", "questions/" + id + "/export", "overview", "history"} {
		n.expect(1, "GET /v1/"+path, "", 503, "", bearer(stolen))
	}
	n.set(1, func(node *node) { node.cutOff = false })
	n.expect(1, "GET /v1/questions/"+id, "", 401, "bad_credentials", bearer(stolen))
}

// timed says how long each wait for the log was allowed.
type timed struct {
	*node
	allowed chan time.Duration
}

func (b timed) Sync(ctx context.Context) error {
	deadline, _ := ctx.Deadline()
	b.allowed <- time.Until(deadline)
	return b.node.Sync(ctx)
}

func TestNoPartOfAWaitOutlastsItsTimeout(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	backend := timed{n.nodes[0], make(chan time.Duration, 10)}
	n.curl(n.serve(api.New(backend.config, backend)), "GET /v1/questions/"+id+"?wait=final&timeout=1s", "")
	for range max(1, len(backend.allowed)) {
		if allowed := <-backend.allowed; allowed > 2*time.Second {
			t.Errorf("it would have waited %v for the log", allowed)
		}
	}
}
