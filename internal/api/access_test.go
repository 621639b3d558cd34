package api_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

const nobody = "Authorization: "

func bearer(token string) string { return "Authorization: Bearer " + token }

// enrol returns the token of a new application, which is an admin.
func (n *network) enrol(name string) string {
	public, key, _ := ed25519.GenerateKey(nil)
	check(n.t, n.client().Enrol(n.t.Context(), client.Application{Name: name, Key: public, Allowance: 10, Admin: true}))
	return record.Token(name, key)
}

func (n *network) clientWith(token string) *client.Client {
	app, key, err := record.ParseToken(token)
	check(n.t, err)
	return n.clientFor(app, key)
}

// The test walks the OpenAPI document, so it covers routes that are yet to be written.
func TestNoRouteShowsAPrivateClaimToAStranger(t *testing.T) {
	virtual.Test(t, testNoRouteShowsAPrivateClaimToAStranger)
}

func testNoRouteShowsAPrivateClaimToAStranger(t *testing.T) {
	n := newNetwork(t)
	rival := n.enrol("rival")
	var ids []string
	for _, status := range []certificate.Status{certificate.Final, certificate.Accepted} {
		q, err := n.client().Ask(t.Context(), "kessa", "secret-"+status.String(), nil, client.WithStatement("secret words"))
		check(t, err)
		n.runUntil(q.ID, status)
		ids = append(ids, q.ID)
	}
	_, text := n.curl(0, "GET /openapi.json", "")
	var doc struct{ Paths map[string]map[string]any }
	check(t, json.Unmarshal([]byte(text), &doc))

	targets := []string{"/v1/search?q=kessa", "/v1/search?q=secret-final", "/v1/search?q=" + ids[1], "/v1/search?q=" + ids[0][:8],
		"/v1/questions?contract=kessa", "/v1/questions?owner=acme&format=csv", "/v1/history?detail=records", "/v1/contracts?owner=acme",
		"/v1/contracts?owner=*", "/v1/questions?owner=*", "/v1/questions/totals?owner=*", "/v1/events/page?owner=*"}
	for path, methods := range doc.Paths {
		for _, id := range ids {
			if methods["get"] != nil && path != "/v1/events" {
				targets = append(targets, strings.NewReplacer("questions/{id}", "questions/"+id, "{id}", "kessa").Replace(path))
			}
		}
	}
	for _, target := range targets {
		for header, refusal := range map[string]int{nobody: 401, bearer(rival): 403} {
			response, text := n.curl(1, "GET "+target, "", header)
			named := strings.HasPrefix(target, "/v1/contracts/kessa") || strings.HasPrefix(target, "/v1/questions/"+ids[0]) || strings.HasPrefix(target, "/v1/questions/"+ids[1])
			if named && response.StatusCode != refusal {
				t.Errorf("%s gave %d, want %d", target, response.StatusCode, refusal)
			}
			for _, secret := range []string{"kessa", "secret", ids[0], ids[1], `"count":2`} {
				if strings.Contains(text, secret) {
					t.Errorf("%s shows %s: %.300s", target, secret, text)
				}
			}
		}
	}
	n.expect(0, "POST /v1/questions/"+ids[0]+"/appeals", "{}", 403, "forbidden", bearer(rival))
	n.expect(0, "POST /v1/questions/"+ids[1]+"/erasures", "", 403, "forbidden", bearer(rival))
}

func TestAHolderAndThePublicSeeWhatIsTheirs(t *testing.T) {
	virtual.Test(t, testAHolderAndThePublicSeeWhatIsTheirs)
}

func testAHolderAndThePublicSeeWhatIsTheirs(t *testing.T) {
	n := newNetwork(t)
	public, holder := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure",
		client.Policy{ID: "held", Params: []byte(kessa), Holder: public}, client.Policy{ID: "open", Params: []byte(kessa), Public: true}))
	held, err := n.clientWith(holder).Ask(t.Context(), "held", "k", nil)
	check(t, err)
	open, err := n.client().Ask(t.Context(), "open", "k", nil, client.WithStatement("Only for the parties."))
	check(t, err)
	n.ask("private")

	if got := ids(t, n.clientWith(holder).Questions(t.Context(), client.Filter{})); fmt.Sprint(got) != fmt.Sprint([]string{held.ID}) {
		t.Errorf("the holder lists %v as its own", got)
	}
	n.expect(1, "GET /v1/contracts", "", 200, `"id":"held"`, bearer(holder))
	if got := ids(t, n.clientWith(holder).Questions(t.Context(), client.Filter{Owner: "*"})); fmt.Sprint(got) != fmt.Sprint([]string{open.ID, held.ID}) {
		t.Errorf("the holder lists %v", got)
	}
	n.expect(1, "GET /v1/questions/"+held.ID, "", 200, "held", bearer(holder))
	n.expect(1, "GET /v1/questions/"+held.ID, "", 200, "held")
	n.expect(1, "GET /v1/questions/"+open.ID, "", 200, "open", nobody)
	n.expect(1, "GET /v1/questions/"+open.ID+"/statements", "", 403, "forbidden", bearer(holder))
	n.expect(1, "GET /v1/questions/totals", "", 200, `"count":1`, nobody)
}

func TestBeingNamedPutsNothingInAnApplicationsLists(t *testing.T) {
	virtual.Test(t, testBeingNamedPutsNothingInAnApplicationsLists)
}

func testBeingNamedPutsNothingInAnApplicationsLists(t *testing.T) {
	n := newNetwork(t)
	broker := n.enrol("broker")
	check(t, n.client().Create(t.Context(), "port_closure",
		client.Policy{ID: "decoy", Params: []byte(kessa), Askers: []string{"broker"}}, client.Policy{ID: "decoy-public", Params: []byte(kessa), Public: true}))
	for _, contract := range []string{"decoy", "decoy-public"} {
		q, err := n.client().Ask(t.Context(), contract, "unwanted-"+contract, nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
	}
	own, err := n.clientWith(broker).Ask(t.Context(), "decoy", "its-own", nil)
	check(t, err)
	n.runUntil(own.ID, certificate.Accepted)
	_, err = n.client().Ask(t.Context(), "decoy", "unwanted-open", nil)
	check(t, err)

	for list, unwanted := range map[string]string{"/v1/questions?": "unwanted", "/v1/questions?format=csv&": "unwanted", "/v1/events/page?": "unwanted", "/v1/contracts?": "decoy"} {
		_, text := n.curl(0, "GET "+list, "", bearer(broker))
		if strings.Contains(text, unwanted) || unwanted != "decoy" && !strings.Contains(text, "its-own") {
			t.Errorf("%s gives %.300s", list, text)
		}
		n.expect(0, "GET "+list+"owner=acme", "", 200, unwanted, bearer(broker))
		n.expect(0, "GET "+list+"owner=*", "", 200, unwanted, bearer(broker))
	}
	for payer, want := range map[string]string{"nobody": "[its-own]", "acme": "[unwanted-decoy its-own]"} {
		events, _, err := api.Feed(n.nodes[0]).Next(t.Context(), "broker", []string{payer}, true, webhook.Place{ID: "0"})
		check(t, err)
		var keys []string
		for _, event := range events {
			keys = append(keys, event.Question.Key)
		}
		if got := fmt.Sprint(slices.Compact(keys)); got != want {
			t.Errorf("a webhook that follows %s gets %s", payer, got)
		}
	}
}

func TestASignedReadIsGoodForOneTargetAndAShortTime(t *testing.T) {
	virtual.Test(t, testASignedReadIsGoodForOneTargetAndAShortTime)
}

func testASignedReadIsGoodForOneTargetAndAShortTime(t *testing.T) {
	n := newNetwork(t)
	id, other := n.ask("k"), n.ask("other")
	signed := func(at time.Time, with ed25519.PrivateKey) []string {
		call := record.Call{App: "acme", Method: "GET", Target: "/v1/questions/" + id, Unix: uint64(at.Unix())}
		call.Sign(n.config.Network, with)
		return []string{nobody, "Tallyhall-App: acme", fmt.Sprint("Tallyhall-Time: ", call.Unix), "Tallyhall-Signature: " + hex.EncodeToString(call.Signature)}
	}
	_, stranger, _ := ed25519.GenerateKey(nil)
	n.expect(0, "GET /v1/questions/"+id, "", 200, id, signed(time.Now(), key)...)
	n.expect(0, "GET /v1/questions/"+other, "", 401, "bad_credentials", signed(time.Now(), key)...)
	n.expect(0, "GET /v1/questions/"+id, "", 401, "clock", signed(time.Now().Add(-time.Hour), key)...)
	n.expect(0, "GET /v1/questions/"+id, "", 401, "bad_credentials", signed(time.Now(), stranger)...)
	n.expect(0, "GET /v1/questions/"+id, "", 401, "unauthenticated", nobody, "Tallyhall-App: acme")
}

func TestTokensHaveScopesExpireAndAreRevoked(t *testing.T) {
	virtual.Test(t, testTokensHaveScopesExpireAndAreRevoked)
}

func testTokensHaveScopesExpireAndAreRevoked(t *testing.T) {
	n := newNetwork(t)
	c, ctx, id := n.client(), t.Context(), n.ask("first")
	reads, readKey, err := c.NewToken(ctx, "desk", []string{"read"}, time.Time{})
	check(t, err)
	asks, _, err := c.NewToken(ctx, "shop", []string{"ask"}, time.Unix(1e9+3, 0)) // by the log's time
	check(t, err)

	n.expect(1, "GET /v1/account", "", 200, `"name":"desk"`, bearer(reads))
	n.expect(1, ask, `{"args":{}}`, 403, "insufficient_scope", bearer(reads))
	n.expect(1, ask, `{"args":{}}`, 202, "receipt", bearer(asks))
	n.expect(1, "GET /v1/questions/"+id, "", 403, "insufficient_scope", bearer(asks))
	check(t, c.RevokeKey(ctx, readKey.PublicKey))
	n.expect(1, "GET /v1/questions/"+id, "", 401, "bad_credentials", bearer(reads))
	n.runUntil(id, certificate.Final)
	n.expect(1, ask, `{"args":{}}`, 401, "expired", bearer(asks))
}

func TestATokenExpiresThoughTheLogStandsStill(t *testing.T) {
	virtual.Test(t, testATokenExpiresThoughTheLogStandsStill)
}

func testATokenExpiresThoughTheLogStandsStill(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("first")
	n.runUntil(id, certificate.Final)
	token := func(expires time.Time) string {
		token, _, err := n.client().NewToken(t.Context(), "desk", []string{"read"}, expires)
		check(t, err)
		n.expect(1, "GET /v1/questions/"+id, "", 200, "final", bearer(token)) // The log's time is long ago.
		return token
	}
	past, future := token(time.Now().Add(-time.Minute)), token(time.Now().Add(time.Hour))
	n.set(1, func(node *node) { node.cutOff, node.peersHalted = true, true })
	n.expect(1, "GET /v1/questions/"+id, "", 503, "", bearer(past))
	n.expect(1, "GET /v1/questions/"+id, "", 200, "final", bearer(future))
}

func TestAKeyIsRotatedWithNoDowntime(t *testing.T) {
	virtual.Test(t, testAKeyIsRotatedWithNoDowntime)
}

func testAKeyIsRotatedWithNoDowntime(t *testing.T) {
	n := newNetwork(t)
	old, ctx := n.client(), t.Context()
	before, err := old.Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	fresh, _, err := old.NewToken(ctx, "second", client.AllScopes(), time.Time{})
	check(t, err)
	n.ask("meanwhile")
	next := n.clientWith(fresh)
	check(t, next.RevokeKey(ctx, hex.EncodeToString(key.Public().(ed25519.PublicKey))))

	if _, err := old.Get(ctx, before.ID); client.ErrorCode(err) != client.CodeBadCredentials {
		t.Errorf("with the old key: %v", err)
	}
	// The salt followed from the old key, yet this is the same claim.
	if again, err := next.Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor.")); err != nil || again.Request != before.Request {
		t.Errorf("sent again with the new key: %v", err)
	}
	n.expect(1, ask, `{"args":{"statement":"We lay at anchor."}}`, 202, before.Request, bearer(fresh))
	if _, err := next.Ask(ctx, "kessa", "k", nil, client.WithStatement("We sank.")); client.ErrorCode(err) != client.CodeKeyReused {
		t.Errorf("with other words: %v", err)
	}
	if keys, err := next.Keys(ctx); err != nil || len(keys) != 1 || keys[0].Name != "second" {
		t.Errorf("the keys are %v, %v", keys, err)
	}
}

func TestWordsStayOffTheLogUntilTheyAreErased(t *testing.T) {
	virtual.Test(t, testWordsStayOffTheLogUntilTheyAreErased)
}

func testWordsStayOffTheLogUntilTheyAreErased(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	n.expect(0, ask, `{"args":{"statement":"Our cook fell ill.","incident":"latest"},"metadata":{"ref": 7}}`, 202, `"args":{"incident":"latest"},"metadata":{"ref":7}`)
	n.expect(1, ask, `{"args":{"incident":"latest"},"metadata":{"ref":7},"statement":"Our cook fell ill."}`, 202, "statement_hash")
	n.expect(1, ask, `{"args":{"incident":"latest"},"metadata":{"ref":7},"statement":"Our cook is well."}`, 409, "idempotency_key_reused")
	id := client.QuestionID("acme", "k")
	n.runUntil(id, certificate.Accepted)
	_, err := c.Appeal(ctx, id, "a", "The cook was ashore.")
	check(t, err)
	texts := func() (said string) {
		list, err := c.Statements(ctx, id)
		check(t, err)
		for _, s := range list {
			said += s.Status + ":" + s.Text + " "
		}
		return said
	}
	onDisk := func() (found bool) {
		for _, node := range n.nodes {
			file, _ := os.ReadFile(filepath.Join(node.dir, "texts"))
			found = found || bytes.Contains(file, []byte("cook"))
		}
		return found
	}
	if got := texts(); got != "kept:Our cook fell ill. kept:The cook was ashore. " || !onDisk() {
		t.Errorf("the parties read %q", got)
	}
	n.expect(1, "GET /v1/questions/"+id+"/statements", "", 200, "ashore")
	for _, block := range n.log {
		if bytes.Contains(record.Encode(block.Batches), []byte("cook")) {
			t.Fatal("the words are on the log")
		}
	}

	n.runUntil(id, certificate.Final)
	check(t, c.Erase(ctx, "kessa", id))
	for onDisk() {
		time.Sleep(5 * time.Millisecond)
	}
	n.expect(0, ask, `{"args":{"incident":"latest"},"metadata":{"ref":7},"statement":"Our cook fell ill."}`, 202, `"status":"final"`)
	if got := texts(); got != "erased: erased: " || onDisk() {
		t.Errorf("after the erasure, the parties read %q", got)
	}
}

func TestTheAccessLogSaysWhoAndHoldsNoSecret(t *testing.T) {
	virtual.Test(t, testTheAccessLogSaysWhoAndHoldsNoSecret)
}

func testTheAccessLogSaysWhoAndHoldsNoSecret(t *testing.T) {
	n := newNetwork(t)
	var lines bytes.Buffer
	config := n.nodes[0].config
	config.AccessLog = slog.New(slog.NewJSONHandler(&lines, nil))
	handler := api.New(config, n.nodes[0])
	for _, sent := range []string{token, "guess"} {
		r := httptest.NewRequest(http.MethodGet, "/v1/contracts/kessa", nil)
		r.Header.Set("Authorization", "Bearer "+sent)
		handler.ServeHTTP(httptest.NewRecorder(), r)
	}
	got := lines.String()
	if !strings.Contains(got, `"app":"acme"`) || !strings.Contains(got, `"target":"/v1/contracts/kessa","status":401`) || strings.Contains(got, token[3:67]) {
		t.Errorf("the log has %s", got)
	}
}

func TestNobodyCanPutAClaimInAHoldersLists(t *testing.T) {
	virtual.Test(t, testNobodyCanPutAClaimInAHoldersLists)
}

func testNobodyCanPutAClaimInAHoldersLists(t *testing.T) {
	n := newNetwork(t)
	public, holder := client.NewHolder()
	rival := n.clientWith(n.enrol("rival"))
	check(t, rival.Create(t.Context(), "port_closure", client.Policy{ID: "decoy", Params: []byte(kessa), Cover: always, Holder: public}))
	q, err := rival.Ask(t.Context(), "decoy", "claim-1041", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Final)
	if got := ids(t, n.clientWith(holder).Questions(t.Context(), client.Filter{})); slices.Contains(got, q.ID) {
		t.Error("a stranger's paid claim, under a key of its choice, is in the holder's own list")
	}
}

// API.md: "Nobody can put a claim in your lists." Any application can put one in a holder's.
func TestAStrangerPutsAClaimInAHoldersLists(t *testing.T) {
	virtual.Test(t, testAStrangerPutsAClaimInAHoldersLists)
}

func testAStrangerPutsAClaimInAHoldersLists(t *testing.T) {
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

// The holder asks with its own key in the sponsor's name, and follows the claim as itself.
func TestAHolderAsksThroughASponsor(t *testing.T) {
	virtual.Test(t, testAHolderAsksThroughASponsor)
}

func testAHolderAsksThroughASponsor(t *testing.T) {
	n := newNetwork(t)
	public, token := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	sponsor := n.clientWith(n.enrol("ombudsman"))
	check(t, sponsor.AddKey(t.Context(), client.Key{PublicKey: public, Scopes: []string{"ask"}}))
	q, err := n.clientWith(token+"_ombudsman").Ask(t.Context(), "held", "claim-1", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Final)
	if got := ids(t, n.clientWith(token).Questions(t.Context(), client.Filter{Contract: "held"})); !slices.Contains(got, q.ID) {
		t.Error("the holder cannot see its claim")
	}
	if _, err := n.clientWith(token+"_ombudsman").Ask(t.Context(), "held", "claim-2", nil, client.WithStatement("words")); err == nil {
		t.Error("it took a statement that nobody would keep")
	}
	if _, err := sponsor.Ask(t.Context(), "held", "claim-3", nil); err == nil {
		t.Error("the sponsor asked by itself")
	}
}
