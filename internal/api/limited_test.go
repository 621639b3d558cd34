package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/spending"
)

// A treaty is a book with a final claim and an open one on each policy, and a token for one of those.
type treaty struct {
	*network
	token  string
	claims map[string][]string // by policy
}

const ceded = "re-ceded"

// Every policy beyond the limit, and every claim on one, has "secret" in its name.
func newTreaty(t *testing.T) treaty {
	n := treaty{network: newNetwork(t), claims: map[string][]string{}}
	c, ctx := n.client(), t.Context()
	_, err := c.Publish(ctx, []byte(strings.Replace(string(template), "name: port_closure", "name: port_closure_too", 1)))
	check(t, err)
	book := [][2]string{{"secret-prefix", "port_closure"}, {"re-secret-template", "port_closure_too"}, {ceded, "port_closure"}}
	for _, p := range book {
		check(t, c.Create(ctx, p[1], client.Policy{ID: p[0], Params: []byte(kessa), Cover: always}))
	}
	for _, status := range []certificate.Status{certificate.Final, certificate.Accepted} {
		for _, p := range book {
			q, err := c.Ask(ctx, p[0], p[0]+"-"+status.String(), nil, client.WithStatement("secret words"))
			check(t, err)
			n.runUntil(q.ID, status)
			n.claims[p[0]] = append(n.claims[p[0]], q.ID)
		}
	}
	for _, claims := range n.claims {
		id, _ := record.ParseQuestionID(claims[0])
		n.set(1, func(n *node) { n.hall.Books().Timesheet.Of(0).Dissent(spending.Dissent{Question: id}) })
	}
	n.token, _, err = c.NewLimitedToken(ctx, "reinsurer", client.Limit{Template: "port_closure", Prefix: "re-"}, time.Time{})
	check(t, err)
	return n
}

// The test walks the OpenAPI document. A route that takes credentials must refuse the token, unless it is named here.
func TestEveryRouteHeedsATokensLimit(t *testing.T) {
	virtual.Test(t, testEveryRouteHeedsATokensLimit)
}

func testEveryRouteHeedsATokensLimit(t *testing.T) {
	n := newTreaty(t)
	admitted := map[string]string{ // with what each must show
		"get-account": `"prefix":"re-"`, "get-overview": ceded, "search": ceded, "list-dissents": ceded, "list-history": ceded, "list-events": ceded,
		"list-contracts": ceded, "get-contract": ceded, "get-policy-history": "revisions", "list-claims": ceded,
		"list-questions": ceded, "total-questions": `"count":2,`, "get-question": ceded, "get-record": ceded, "export": ceded, "get-rights": `"may_ask":false`,
		"get-adjustment": "awaits_ruling",
	}
	queries := map[string][]string{
		"search":          {"?q=e", "?q=secret", "?q=secret-prefix-final", "?q=" + n.claims["secret-prefix"][1]},
		"list-questions":  {"?owner=*", "?owner=acme&format=csv", "?contract=secret-prefix", "?named=true", "?status=open"},
		"total-questions": {"?owner=*", "?owner=acme"},
		"list-contracts":  {"?owner=*", "?owner=acme", "?prefix=s"},
		"list-events":     {"?owner=*", "?owner=acme", "?contract=secret-prefix"},
		"list-dissents":   {"?validator=0"},
		"list-history":    {"?detail=records"},
	}
	secrets := slices.Concat([]string{"secret-", "secret words", `"count":6`, `"id":"kessa"`}, n.claims["secret-prefix"], n.claims["re-secret-template"])

	var doc struct {
		Paths map[string]map[string]struct {
			OperationID string
			Security    []any
		}
	}
	_, text := n.curl(0, "GET /openapi.json", "")
	check(t, json.Unmarshal([]byte(text), &doc))
	at, blocks := n.withWebhooks(1), len(n.log)
	for path, methods := range doc.Paths {
		for method, op := range methods {
			if op.OperationID == "stream-events" { // which never ends: see the next test
				continue
			}
			shown := ""
			for _, target := range n.targets(path, queries[op.OperationID]) {
				response, text := n.curl(at, strings.ToUpper(method)+" "+target, map[string]string{"post": "{}"}[method], bearer(n.token))
				shown += text
				if slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(text, secret) }) {
					t.Errorf("%s %s shows too much: %.300s", method, target, text)
				}
				refused := response.StatusCode == http.StatusForbidden
				malformed := method == "post" && response.StatusCode == http.StatusUnprocessableEntity
				if len(op.Security) > 1 && admitted[op.OperationID] == "" && !refused && !malformed {
					t.Errorf("%s %s gave %d %.300s", method, target, response.StatusCode, text)
				}
			}
			if !strings.Contains(shown, admitted[op.OperationID]) {
				t.Errorf("%s shows too little: %.300s", op.OperationID, shown)
			}
		}
	}
	n.expect(at, "POST /v1/contracts/"+ceded+"/questions", `{"args":{}}`, 403, "can only read the policies on port_closure whose ids begin with re-", bearer(n.token))
	if _, text := n.curl(at, "GET /v1/dissents?validator=0", "", nobody); !strings.Contains(text, `"count":3`) || strings.Contains(text, "question") {
		t.Errorf("a stranger is shown %s", text)
	}
	if len(n.log) != blocks {
		t.Error("the token has put something on the log")
	}
}

// The SDKs sign for themselves, so a node must verify the signature before it can say that the write will never be taken.
func TestASignedClaimOfALimitedTokenIsRefusedForGood(t *testing.T) {
	virtual.Test(t, testASignedClaimOfALimitedTokenIsRefusedForGood)
}

func testASignedClaimOfALimitedTokenIsRefusedForGood(t *testing.T) {
	n, ctx := newTreaty(t), t.Context()
	brief, _, err := n.client().NewLimitedToken(ctx, "brief", client.Limit{Prefix: "re-"}, time.Now().Add(record.SignatureLife/2))
	check(t, err)
	c, blocks := n.clientWith(n.token), len(n.log)
	refusals := map[string]error{}
	_, refusals["a claim"] = c.Ask(ctx, ceded, "new", nil)
	_, refusals["a copy of the payer's claim"] = c.Ask(ctx, "secret-prefix", "secret-prefix-accepted", nil, client.WithStatement("secret words"))
	_, refusals["a template"] = c.Publish(ctx, template)
	_, refusals["a one-off question"] = c.AskOneOff(ctx, "one-off", client.OneOff{Question: "Is the port closed?", Sources: []string{"https://port.example/"}, Answer: "bool"})
	_, rows, err := c.AskAll(ctx, []client.Row{{Contract: ceded, Key: "row"}})
	if refusals["a batch"] = err; len(rows) == 1 {
		refusals["a batch"] = rows[0].Err
	}
	for write, err := range refusals {
		if !client.RefusedForGood(err) || client.ErrorCode(err) != client.CodeInsufficientScope || !strings.Contains(err.Error(), "can only read") {
			t.Errorf("%s got %v", write, err)
		}
	}
	if _, err := n.clientWith(brief).Ask(ctx, ceded, "late", nil); client.ErrorCode(err) != client.CodeUnverified {
		t.Errorf("a claim whose signature outlives its key, which could be added again with no limit, got %v", err)
	}
	if len(n.log) != blocks {
		t.Error("a limited token has put something on the log")
	}

	reader, _, err := n.client().NewToken(ctx, "auditor", []string{"read"}, time.Time{})
	check(t, err)
	_, rows, err = n.clientWith(reader).AskAll(ctx, []client.Row{{Contract: ceded, Key: "row"}})
	if len(rows) != 1 || !client.RefusedForGood(rows[0].Err) {
		t.Errorf("the batch of a read token with no limit got %v, %v", rows, err)
	}
}

// targets fills in a path for every policy and claim.
func (n treaty) targets(path string, queries []string) (targets []string) {
	for policy, claims := range n.claims {
		for _, id := range claims {
			filled := strings.NewReplacer("questions/{id}", "questions/"+id, "{id}", policy).Replace(path)
			for _, query := range append(queries, "") {
				targets = append(targets, regexp.MustCompile(`\{\w+\}`).ReplaceAllString(filled, "0")+query)
			}
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

func TestALimitedTokenFollowsOnlyItsOwnEvents(t *testing.T) {
	virtual.Test(t, testALimitedTokenFollowsOnlyItsOwnEvents)
}

func testALimitedTokenFollowsOnlyItsOwnEvents(t *testing.T) {
	n := newTreaty(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := n.clientWith(n.token)
	for e, err := range c.Events(ctx, "0") {
		check(t, err)
		if e.Question.Contract != ceded {
			t.Errorf("it was sent %+v", e)
		}
		if e.Question.ID == n.claims[ceded][1] { // the last
			break
		}
	}
	for _, err := range c.Stream(ctx, 0) {
		if client.ErrorCode(err) != client.CodeInsufficientScope {
			t.Fatalf("a stream, which promises every result, gave %v", err)
		}
	}
}

func TestALimitIsSoundOrRefused(t *testing.T) {
	virtual.Test(t, testALimitIsSoundOrRefused)
}

func testALimitIsSoundOrRefused(t *testing.T) {
	n := newNetwork(t)
	public, _ := client.NewHolder()
	for rest, want := range map[string]string{
		`"scopes":["read","ask"],"limit":{"prefix":"a"}`:          "can only read",
		`"scopes":["read"],"limit":{}`:                            "published template",
		`"scopes":["read"],"limit":{"prefix":"a*"}`:               "ids begin",
		`"scopes":["read"],"limit":{"template":"port"}`:           "published template",
		`"scopes":["read"],"limit":{"template":"port_closure@1"}`: "without @",
	} {
		n.expect(0, "POST /v1/keys", `{"public_key":"`+public+`",`+rest+`}`, 422, want)
	}
}

func TestANodeThatIsBehindHeedsAMoveBeyondATokensLimit(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := newTreaty(t)
		read := "GET /v1/questions/" + n.claims[ceded][0]
		n.expect(1, read, "", 200, ceded, bearer(n.token)) // control
		n.set(1, func(node *node) { node.lags = true })
		n.expect(0, "POST /v1/contracts/"+ceded+"/moves", `{"template":"port_closure_too"}`, 202, "", "Idempotency-Key: move")
		n.expect(1, read, "", 403, "can only read the policies on port_closure", bearer(n.token))
	})
}
