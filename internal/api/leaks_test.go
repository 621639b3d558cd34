package api_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A key that has expired may be added again, with fewer scopes than when it set its webhook.
func TestAWebhookNeedsItsKeysScopesAtEachDelivery(t *testing.T) {
	virtual.Test(t, testAWebhookNeedsItsKeysScopesAtEachDelivery)
}

func testAWebhookNeedsItsKeysScopesAtEachDelivery(t *testing.T) {
	n := newNetwork(t)
	for scopes, want := range map[string]bool{"ask": false, "manage": false, "read manage": true} {
		_, key, err := n.client().NewToken(t.Context(), "broker", strings.Fields(scopes), time.Time{})
		check(t, err)
		public, _ := hex.DecodeString(key.PublicKey)
		if got, _ := api.Feed(n.nodes[0]).Live(t.Context(), "acme", public); got != want {
			t.Errorf("with %s, its webhook is served: %t", scopes, got)
		}
	}
}

func TestACheckOfAChangeNamesNoPolicyOfAnothers(t *testing.T) {
	virtual.Test(t, testACheckOfAChangeNamesNoPolicyOfAnothers)
}

func testACheckOfAChangeNamesNoPolicyOfAnothers(t *testing.T) {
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
	virtual.Test(t, testASponsorCannotExportAPolicysTerms)
}

func testASponsorCannotExportAPolicysTerms(t *testing.T) {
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
	virtual.Test(t, testAKeyThatCannotReadMakesNoPublicPolicy)
}

func testAKeyThatCannotReadMakesNoPublicPolicy(t *testing.T) {
	n := newNetwork(t)
	manager, _, err := n.client().NewToken(t.Context(), "manager", []string{"manage"}, time.Time{})
	check(t, err)
	const body = `{"template":"port_closure","id":"p","public":true,"params":` + kessa + `}`
	n.expect(0, "POST /v1/contracts", body, 403, "may not read", bearer(manager))
	n.expect(0, "POST /v1/contracts", body, 202, "receipt")
}

func TestANodeThatMayHaveMissedARevocationServesNothingPrivate(t *testing.T) {
	virtual.Test(t, testANodeThatMayHaveMissedARevocationServesNothingPrivate)
}

func testANodeThatMayHaveMissedARevocationServesNothingPrivate(t *testing.T) {
	n := newNetwork(t)
	stolen, key, err := n.client().NewToken(t.Context(), "stolen", []string{"read"}, time.Time{})
	check(t, err)
	id := n.ask("k")
	n.runUntil(id, certificate.Final)
	n.set(1, func(node *node) { node.lags, node.cutOff = true, true })
	check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
	for _, path := range []string{"questions/" + id, "questions/" + id + "/record", "questions/" + id + "/export", "overview", "history"} {
		n.expect(1, "GET /v1/"+path, "", 503, "", bearer(stolen))
	}
	n.set(1, func(node *node) { node.cutOff = false })
	n.expect(1, "GET /v1/questions/"+id, "", 401, "bad_credentials", bearer(stolen))
}

func TestARevokedKeyReadsNothingAtANodeThatWasLevelAMomentBefore(t *testing.T) {
	virtual.Test(t, testARevokedKeyReadsNothingAtANodeThatWasLevelAMomentBefore)
}

func testARevokedKeyReadsNothingAtANodeThatWasLevelAMomentBefore(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Final)
	for i, path := range []string{"questions/" + id, "questions/" + id + "/record", "questions/" + id + "/export", "overview", "history", "events/page"} {
		stolen, key, err := n.client().NewToken(t.Context(), fmt.Sprint("stolen-", i), []string{"read"}, time.Time{})
		check(t, err)
		n.expect(1, "GET /v1/"+path, "", 200, "", bearer(stolen))
		n.set(1, func(node *node) { node.lags, node.levelAt = true, time.Now() })
		check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
		n.expect(1, "GET /v1/"+path, "", 401, "bad_credentials", bearer(stolen))
	}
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
	virtual.Test(t, testNoPartOfAWaitOutlastsItsTimeout)
}

func testNoPartOfAWaitOutlastsItsTimeout(t *testing.T) {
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

func TestTheWordsOfARefusedRequestAreOnNoDisk(t *testing.T) {
	virtual.Test(t, testTheWordsOfARefusedRequestAreOnNoDisk)
}

func testTheWordsOfARefusedRequestAreOnNoDisk(t *testing.T) {
	n := newNetwork(t)
	_, early := n.client().Appeal(t.Context(), n.ask("k"), "a", "The cook was ashore.")
	_, invalid := n.client().Ask(t.Context(), "kessa", "bad", []byte(`{"colour":"red"}`), client.WithStatement("Our cook fell ill."))
	if client.StatusCode(early) != 409 || client.StatusCode(invalid) != 422 {
		t.Fatal(early, invalid)
	}
	_, err := n.client().Ask(t.Context(), "kessa", "good", nil, client.WithStatement("These come after any others."))
	check(t, err)
	for v, node := range n.nodes {
		if file, _ := os.ReadFile(filepath.Join(node.dir, "texts")); bytes.Contains(file, []byte("cook")) {
			t.Errorf("validator %d keeps them", v)
		}
	}
}

// heldHistory holds each read of one application's results, from when it is told to, until it is released.
type heldHistory struct {
	*node
	holds    *atomic.Bool
	held     *atomic.Int64
	released chan struct{}
}

func (b heldHistory) HistoryOf(app string, after uint64, limit int) ([]api.Ended, error) {
	if app == "rival" && b.holds.Load() {
		b.held.Add(1)
		<-b.released
	}
	return b.node.HistoryOf(app, after, limit)
}

func TestOneApplicationsStreamsTakeOnlyTheirShareOfANode(t *testing.T) {
	const streams = 100
	n := newNetwork(t)
	rival := n.enrol("rival")
	backend := heldHistory{n.nodes[0], new(atomic.Bool), new(atomic.Int64), make(chan struct{})}
	defer close(backend.released)
	at := n.serve(api.New(backend.config, backend))
	follow := func(token string) *bufio.Scanner {
		r, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, n.urls[at]+"/v1/events?after=now", nil)
		r.Header.Set("Authorization", "Bearer "+token)
		response, err := virtual.Client(n.t).Do(r)
		check(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return bufio.NewScanner(response.Body)
	}
	for range streams {
		follow(rival)
	}
	own := follow(token)
	backend.holds.Store(true)
	n.runUntil(n.ask("k"), certificate.Final)
	for own.Text() != "event: question.final" {
		if !own.Scan() {
			t.Fatal("the other application's stream has ended")
		}
	}
	if held := backend.held.Load(); held > streams/5 {
		t.Errorf("%d of its streams are at work at once", held)
	}
}
