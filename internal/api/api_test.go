package api_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/examples"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
)

// curl sends a request as a person would: with the token, and no content type.
// Each of headers is "Name: value".
func (n *network) curl(node int, request, body string, headers ...string) (*http.Response, string) {
	n.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, n.urls[node]+path, strings.NewReader(body))
	check(n.t, err)
	for _, header := range append([]string{"Authorization: Bearer " + token, "Idempotency-Key: k"}, headers...) {
		name, value, _ := strings.Cut(header, ": ")
		r.Header.Set(name, value)
	}
	response, err := virtual.Client(n.t).Do(r)
	check(n.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	check(n.t, err)
	return response, string(text)
}

func (n *network) expect(node int, request, body string, status int, want string, headers ...string) *http.Response {
	n.t.Helper()
	response, text := n.curl(node, request, body, headers...)
	if response.StatusCode != status || !strings.Contains(text, want) {
		n.t.Errorf("%s at node %d: got %d %.400s\nwant %d with %s", request, node, response.StatusCode, text, status, want)
	}
	return response
}

func (n *network) ask(key string) string {
	q, err := n.client().Ask(n.t.Context(), "kessa", key, nil)
	check(n.t, err)
	return q.ID
}

const ask = "POST /v1/contracts/kessa/questions"

func TestAQuestionIsProvedFromReceiptToResult(t *testing.T) {
	virtual.Test(t, testAQuestionIsProvedFromReceiptToResult)
}

func testAQuestionIsProvedFromReceiptToResult(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	q, err := c.Ask(ctx, "kessa", "k", []byte(`{ "statement": "<b>é</b> & \u2028" }`))
	check(t, err)
	if q.Status != client.Pending || q.Receipt == nil {
		t.Fatalf("acknowledged as %+v", q)
	}

	waited := make(chan *client.Question)
	go func() {
		final, _ := c.GetAt(ctx, 1, q.ID, client.UntilFinal, time.Minute)
		waited <- final
	}()
	n.runUntil(q.ID, certificate.Accepted)
	n.expect(1, "GET /v1/questions/"+q.ID+"?wait=final&timeout=10ms", "", 200, `"status":"accepted"`)
	appealed, err := c.Appeal(ctx, q.ID, "a", "too long")
	check(t, err)
	if !appealed.Disputed || appealed.Position != 1 {
		t.Errorf("appealed: %+v", appealed)
	}
	n.runUntil(q.ID, certificate.Final)
	if final := <-waited; final == nil || final.Paid != 100 || string(final.Answer) != answer {
		t.Fatalf("ended as %+v", final)
	}

	story, err := c.Record(ctx, q.ID)
	check(t, err)
	if first := story.Rounds[0]; first.Evidence[0].URL != "http://b.example/port/kessa/latest" || !first.Sure || len(story.Rounds) != 2 || story.Appeals[0].Result != "lost" {
		t.Errorf("record: %+v", story)
	}
	n.expect(0, "POST /v1/questions/"+q.ID+"/appeals", `{"reason":"again"}`, 409, "has ended")
	n.expect(1, "GET /v1/contracts/kessa", "", 200, `"cover_left":50`)
	n.expect(1, "GET /v1/history?detail=records", "", 200, `"agrees":true`)
	n.expect(1, "GET /v1/history?after=1", "", 200, `{"ended":[],"next":1}`)
}

func TestAKeyNamesOneQuestionAtEveryNode(t *testing.T) {
	virtual.Test(t, testAKeyNamesOneQuestionAtEveryNode)
}

func testAKeyNamesOneQuestionAtEveryNode(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.expect(1, ask, `{ "args": { } }`, 202, id)
	n.expect(1, ask, `{"args":{"incident":"other"}}`, 409, "new key")
	n.runUntil(id, certificate.Final)
	n.expect(1, ask, `{"args":{}}`, 202, `"status":"final"`)
	n.expect(1, ask, `{"args":{"incident":"other"}}`, 409, "new key")
}

func TestANodeThatLagsNeverAnswersFromItsPast(t *testing.T) {
	virtual.Test(t, testANodeThatLagsNeverAnswersFromItsPast)
}

func testANodeThatLagsNeverAnswersFromItsPast(t *testing.T) {
	n := newNetwork(t)
	n.set(1, func(node *node) { node.lags = true })

	id := n.ask("first")
	n.expect(1, "GET /v1/questions/"+id, "", 200, `"status":"pending"`)
	n.runUntil(id, certificate.Accepted)
	n.expect(1, "GET /v1/questions/"+id+"/record", "", 200, `"status":"accepted"`)
	n.runUntil(id, certificate.Final)
	n.expect(1, "GET /v1/questions/"+id, "", 200, `"status":"final"`)

	id = n.ask("second")
	n.runUntil(id, certificate.Accepted)
	n.expect(1, "POST /v1/questions/"+id+"/appeals", `{"reason":"r"}`, 202, `"disputed":true`)

	n.expect(0, "POST /v1/contracts", `{"template":"port_closure","id":"new","params":`+kessa+`}`, 202, "receipt")
	n.expect(1, "POST /v1/contracts/new/questions", `{"args":{}}`, 202, "receipt")
}

func TestANodeOfAHaltedLogServesOnlyWhatHasEnded(t *testing.T) {
	virtual.Test(t, testANodeOfAHaltedLogServesOnlyWhatHasEnded)
}

func testANodeOfAHaltedLogServesOnlyWhatHasEnded(t *testing.T) {
	n := newNetwork(t)
	ended := n.ask("ended")
	n.runUntil(ended, certificate.Final)
	open := n.ask("open")
	n.set(1, func(node *node) { node.cutOff, node.peersHalted = true, true })

	n.expect(1, "GET /v1/questions/"+ended, "", 200, `"proof"`)
	n.expect(1, "GET /v1/questions/"+ended+"/record", "", 200, ended)
	n.expect(1, "GET /v1/questions/"+ended+"/export", "", 200, "port_closure")
	n.expect(1, "GET /v1/status", "", 200, `"max_rounds":39`)
	for _, path := range []string{"questions/" + open, "questions/" + client.QuestionID("acme", "never"), "contracts/kessa", "contracts/none", "templates/none"} {
		n.expect(1, "GET /v1/"+path, "", 503, "another")
	}
	n.expect(1, ask, `{"args":{}}`, 503, "another")
	n.expect(1, "POST /v1/contracts/none/questions", `{"args":{}}`, 503, "another")
}

// slowToFail is a node that waits for its log in vain, as a real one does when it is cut off.
type slowToFail struct{ api.Backend }

func (slowToFail) Sync(context.Context) error {
	time.Sleep(2100 * time.Millisecond)
	return context.DeadlineExceeded
}

// Other work keeps the node's one processor busy. To hold the readers back would do its log no good.
func TestABusyNodeThatIsCutOffServesEveryReaderOfWhatHasEnded(t *testing.T) {
	virtual.Test(t, testABusyNodeThatIsCutOffServesEveryReaderOfWhatHasEnded)
}

func testABusyNodeThatIsCutOffServesEveryReaderOfWhatHasEnded(t *testing.T) {
	const readers = 200
	n := newNetwork(t)
	ended := n.ask("ended")
	n.runUntil(ended, certificate.Final)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	handler := api.New(n.nodes[1].config, slowToFail{n.nodes[1]})
	get := func(path string) int {
		r, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		r.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(w, r)
		return w.Code
	}
	get("/v1/contracts/kessa")

	var left, refused atomic.Int64
	left.Store(readers)
	for range readers {
		go func() {
			defer left.Add(-1)
			if get("/v1/questions/"+ended) != http.StatusOK {
				refused.Add(1)
			}
		}()
	}
	for left.Load() > 0 { // the other work
	}
	if refused.Load() > 0 {
		t.Errorf("%d of %d readers were refused", refused.Load(), readers)
	}
}

func TestOverloadRefusesOnlyNewQuestions(t *testing.T) {
	virtual.Test(t, testOverloadRefusesOnlyNewQuestions)
}

func testOverloadRefusesOnlyNewQuestions(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("known")
	n.runUntil(id, certificate.Accepted)
	n.set(0, func(node *node) { node.overloaded = true })

	if after := n.expect(0, ask, `{"args":{}}`, 429, "later").Header.Get("Retry-After"); after != "3" {
		t.Errorf("Retry-After: %q", after)
	}
	n.expect(0, ask, `{"args":{}}`, 202, id, "Idempotency-Key: known")
	n.expect(0, "POST /v1/questions/"+id+"/appeals", `{"reason":"r"}`, 202, id, "Idempotency-Key: ")
}

func TestOnlyNamedApplicationsMayAsk(t *testing.T) {
	virtual.Test(t, testOnlyNamedApplicationsMayAsk)
}

func testOnlyNamedApplicationsMayAsk(t *testing.T) {
	n := newNetwork(t)
	public, key, _ := ed25519.GenerateKey(nil)
	guest, ctx := n.clientFor("guest", key), t.Context()
	asks := func(contract string, want int) {
		t.Helper()
		if _, err := guest.Ask(ctx, contract, "k", nil); client.StatusCode(err) != want || (want == 0) != (err == nil) {
			t.Errorf("on %s: got %v, want status %d", contract, err, want)
		}
	}
	asks("kessa", 503) // It may yet be enrolled.
	check(t, n.client().Enrol(ctx, client.Application{Name: "guest", Key: public}))
	asks("kessa", 403)
	check(t, n.client().Create(ctx, "port_closure", client.Policy{ID: "shared", Params: []byte(kessa), Askers: []string{"guest"}}))
	asks("shared", 0)
	if err := guest.Enrol(ctx, client.Application{Name: "friend", Key: public}); client.StatusCode(err) != 403 {
		t.Errorf("a guest enrolling: %v", err)
	}
}

func TestContractsAreCreatedInBulk(t *testing.T) {
	virtual.Test(t, testContractsAreCreatedInBulk)
}

func testContractsAreCreatedInBulk(t *testing.T) {
	n := newNetwork(t)
	policies := make([]client.Policy, 4000) // too many for one request
	for i := range policies {
		policies[i] = client.Policy{ID: fmt.Sprint("p", i), Params: []byte(kessa)}
	}
	check(t, n.client().Create(t.Context(), "port_closure", policies...))
	n.expect(1, "GET /v1/contracts/p0", "", 200, `"cover_left":150`)
	n.expect(1, "GET /v1/contracts/p3999", "", 200, `"cover_left":150`)
}

func TestBadInputNamesItsFieldAndChangesNothing(t *testing.T) {
	virtual.Test(t, testBadInputNamesItsFieldAndChangesNothing)
}

func testBadInputNamesItsFieldAndChangesNothing(t *testing.T) {
	n := newNetwork(t)
	broken, _ := json.Marshal(strings.Replace(string(examples.Source("port_closure")), "answer.closed &&", "answer.shut &&", 1))
	never := client.QuestionID("acme", "never")
	blocks := len(n.log)
	for _, c := range []struct {
		request, body, header string
		status                int
		want                  string
	}{
		{ask, `{"args":`, "", 400, "body"},
		{ask, ``, "", 400, "body"},
		{ask, `{}`, "", 422, "args"},
		{ask, `{"args":{},"arg":1}`, "", 422, "body.arg"},
		{ask, `{"args":{"statement":"` + "\xff" + `"}}`, "", 422, "UTF-8"},
		{ask, `{"args":null}`, "", 422, "body.args"},
		{ask, `{"args":{"incident":"` + strings.Repeat("x", 9000) + `"}}`, "", 413, "body.args"},
		{ask, strings.Repeat(" ", 100_000), "", 413, "send less"},
		{ask, `{"args":{}}`, "Idempotency-Key: ", 422, "header.Idempotency-Key"},
		{ask, `{"args":{}}`, "Authorization: ", 401, "header.Authorization"},
		{ask, `{"args":{}}`, "Authorization: Bearer guess", 401, "not a token"},
		{ask, `{"args":{}}`, "Tallyhall-Signature: 00", 401, "is no application"},
		{"GET /v1/questions/" + never, "", "", 404, "path.id"},
		{"GET /v1/questions/nonsense", "", "", 404, "hexadecimal"},
		{"GET /v1/questions/" + never + "?wait=ever", "", "", 422, "query.wait"},
		{"GET /v1/questions/" + never + "?timeout=soon", "", "", 422, "like 30s"},
		{"GET /v1/history?limit=0", "", "", 422, "query.limit"},
		{"POST /v1/templates", `{"source":` + string(broken) + `}`, "", 422, `"line":`},
		{"POST /v1/contracts", `{"template":"port_closure","id":"x","params":{}}`, "", 422, "params"},
		{"POST /v1/templates/port_closure/contracts", `{"contracts":[{"params":{}}]}`, "", 422, "contracts[0]"},
		{"POST /v1/applications", `{"name":"x","key":"AA==","allowance":1}`, "", 422, "Ed25519"},
		{"GET /v1/questions?contracts=kessa", "", "", 422, `"code":"unknown_parameter"`},
		{"GET /v1/status?verbose=", "", "", 422, "query.verbose"},
		{"GET /v1/questions?asked_after=yesterday", "", "", 422, "query.asked_after"},
		{ask, `{"args":{},"metadata":[]}`, "", 422, "body.metadata"},
		{ask, `{"args":{},"links":["file:///etc/passwd"]}`, "", 422, "body.links"},
		{"DELETE /v1/status", "", "", 405, "use GET"},
		{"PUT /v1/questions", "", "", 405, "use GET or POST"},
		{"PUT /v1/webhooks/mine", "", "", 405, "use GET or DELETE"},
		{"GET /v2", "", "", 404, "openapi.json"},
	} {
		response := n.expect(0, c.request, c.body, c.status, c.want, cmp.Or(c.header, "Accept: */*"))
		if kind := response.Header.Get("Content-Type"); kind != "application/problem+json" {
			t.Errorf("%s: a refusal of type %q", c.request, kind)
		}
		if _, text := n.curl(0, c.request, c.body, cmp.Or(c.header, "Accept: */*")); strings.Contains(text, `"code":""`) {
			t.Errorf("%s: a refusal with no code", c.request)
		}
	}
	n.expect(0, ask, `{"args":{}}`, 503, "signature of request", "Tallyhall-App: acme", "Tallyhall-Signature: "+strings.Repeat("00", 64))
	if len(n.log) != blocks {
		t.Errorf("%d bad requests reached the log", len(n.log)-blocks)
	}
	// The policy may yet be made, so the log notes its refusal.
	missing := n.expect(0, "POST /v1/contracts/nowhere/questions", `{"args":{}}`, 404, "create it first")
	if kind := missing.Header.Get("Content-Type"); kind != "application/problem+json" {
		t.Errorf("no policy: a refusal of type %q", kind)
	}
	n.expect(0, "POST /v1/contracts/nowhere/questions", `{"args":{}}`, 404, `"code":"not_found"`)
	n.expect(0, "GET /v1/questions/"+client.QuestionID("acme", "k"), "", 404, "path.id")
	// A move could make these args good, so the log notes their refusal.
	for want, body := range map[string]string{"colour": `{"args":{"colour":"red"}}`, "incident": `{"args":{"incident":7}}`} {
		if kind := n.expect(0, ask, body, 422, want).Header.Get("Content-Type"); kind != "application/problem+json" {
			t.Errorf("%s: a refusal of type %q", body, kind)
		}
		n.expect(0, ask, body, 422, `"code":"invalid"`)
	}
	n.expect(0, "GET /v1/questions/"+client.QuestionID("acme", "k"), "", 404, "path.id")
}

func TestTheAPIDescribesItself(t *testing.T) {
	virtual.Test(t, testTheAPIDescribesItself)
}

func testTheAPIDescribesItself(t *testing.T) {
	n := newNetwork(t)
	n.expect(0, "GET /openapi.json", "", 200, `"openapi":"3.1`)
	n.expect(0, "GET /docs", "", 200, `<h3 id="ask">Ask a question</h3>`)
	n.expect(0, "GET /v1/validators", "", 200, `"index":6`)
	n.expect(0, "GET /v1/status", "", 200, `"caught_up":true`, "Accept: text/html")
	if policy := n.expect(0, "GET /", "", 200, "Tallyhall").Header.Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") {
		t.Errorf("the explorer's policy is %q", policy)
	}
}

// Whatever an application sends, a healthy node gives JSON and blames the sender.
func FuzzAPI(f *testing.F) {
	n := newNetwork(f)
	id := n.ask("k")
	n.runUntil(id, certificate.Final)
	handler := api.New(n.nodes[0].config, n.nodes[0])
	f.Add(true, "contracts/kessa/questions", "key", `{"args":{"incident":"storm"}}`)
	f.Add(true, "questions/"+id+"/appeals", "key", `{"reason":"wrong"}`)
	f.Add(true, "templates", "", `{"source":"name: x"}`)
	f.Add(true, "contracts", "", `{"template":"port_closure","id":"x","params":`+kessa+`}`)
	f.Add(true, "templates/port_closure/contracts", "", `{"contracts":[{"id":"y","params":`+kessa+`}]}`)
	f.Add(true, "applications", "", `{"name":"x","key":"AA==","allowance":1}`)
	f.Add(false, "questions/"+id+"?wait=final&timeout=1s", "", "")
	f.Add(false, "questions/"+id+"/record?encoded=true", "", "")
	f.Add(false, "history?after=0&limit=5&detail=records", "", "")
	f.Fuzz(func(t *testing.T, write bool, path, key, body string) {
		method := map[bool]string{false: http.MethodGet, true: http.MethodPost}[write]
		r, err := http.NewRequest(method, "http://node/v1/"+path, strings.NewReader(body))
		if err != nil {
			return
		}
		r.Header.Set("Authorization", "Bearer "+token)
		r.Header.Set("Idempotency-Key", key)
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		if redirected := w.Code/100 == 3; w.Code >= 500 || !redirected && !json.Valid(w.Body.Bytes()) {
			t.Fatalf("%d %s", w.Code, w.Body)
		}
	})
}

// Reading is the hot path. This leaves out sockets and the wait for the log.
func BenchmarkRead(b *testing.B) {
	n := newNetwork(b)
	ended := n.ask("ended")
	n.runUntil(ended, certificate.Final)
	handler := api.New(n.nodes[0].config, n.nodes[0])
	for name, id := range map[string]string{"ended": ended, "open": n.ask("open")} {
		b.Run(name, func(b *testing.B) {
			r := httptest.NewRequest(http.MethodGet, "/v1/questions/"+id, nil)
			r.Header.Set("Authorization", "Bearer "+token)
			for b.Loop() {
				handler.ServeHTTP(httptest.NewRecorder(), r)
			}
		})
	}
}
