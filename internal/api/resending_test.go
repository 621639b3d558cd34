package api_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// eavesdropper serves a node honestly, and keeps its last write to send again.
func (n *network) eavesdropper() (at int, sendAgain func() int) {
	var last atomic.Pointer[func() int]
	honest := n.proxy(n.urls[0])
	at = n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		method, path, header := r.Method, r.URL.RequestURI(), r.Header.Clone()
		last.Store(new(func() int {
			again, _ := http.NewRequest(method, n.urls[1]+path, strings.NewReader(string(body)))
			again.Header = header
			response, err := virtual.Client(n.t).Do(again)
			check(n.t, err)
			response.Body.Close()
			return response.StatusCode
		}))
		honest.ServeHTTP(w, r)
	}))
	return at, func() int { return (*last.Load())() }
}

func TestARefusedRequestStaysRefused(t *testing.T) {
	virtual.Run(t, "a revoked key comes back", func(t *testing.T) {
		n := newNetwork(t)
		liar, sendAgain := n.eavesdropper()
		token, key, err := n.client().NewToken(t.Context(), "desk", client.AllScopes(), time.Time{})
		check(t, err)
		if err := n.client().From(liar).AddKey(t.Context(), key); client.StatusCode(err) != 409 { // as a deployment does that is run twice
			t.Fatalf("control: %v", err)
		}
		check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
		n.expect(0, "GET /v1/account", "", 401, "bad_credentials", bearer(token))
		n.runUntil(n.ask("time-passes"), certificate.Final)
		sendAgain()
		n.expect(0, "GET /v1/account", "", 401, "bad_credentials", bearer(token))
	})
	virtual.Run(t, "a claim is paid twice", func(t *testing.T) {
		n := newNetwork(t)
		liar, sendAgain := n.eavesdropper()
		if _, err := n.client().From(liar).Ask(t.Context(), "later", "claim-1", nil); client.StatusCode(err) != 404 {
			t.Fatalf("control: %v", err)
		}
		check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "later", Params: []byte(strings.Replace(kessa, "150", "9000", 1)), Cover: always}))
		q, err := n.client().Ask(t.Context(), "later", "claim-1-again", nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
		sendAgain()
		n.runUntil(client.QuestionID("acme", "claim-1"), certificate.Final)
		n.expect(0, "GET /v1/questions/totals?contract=later", "", 200, `"paid":100`)
	})
}

func TestAWriteIsSignedForAShortTime(t *testing.T) {
	virtual.Test(t, testAWriteIsSignedForAShortTime)
}

func testAWriteIsSignedForAShortTime(t *testing.T) {
	n := newNetwork(t)
	for until, status := range map[time.Time]int{
		time.Now().Add(record.SignatureLife): 202, time.Now().Add(-time.Second): 503, time.Now().Add(time.Hour): 503, time.UnixMilli(0): 503,
	} {
		r := record.Request{Kind: record.Ask, App: "acme", Key: "k", Subject: "kessa", Body: []byte("{}"), Until: until.UnixMilli()}
		r.Sign(n.config.Network, n.key)
		signed := []string{"Idempotency-Key: k", "Tallyhall-App: acme", fmt.Sprintf("Tallyhall-Signature: %x", r.Signature)}
		want := map[int]string{202: "receipt", 503: "check your clock"}[status]
		n.expect(0, "POST /v1/contracts/kessa/questions", `{"args":{}}`, status, want, append(signed, fmt.Sprint("Tallyhall-Until: ", r.Until))...)
		n.expect(0, "POST /v1/contracts/kessa/questions", `{"args":{}}`, 503, "signature of request", append(signed, fmt.Sprint("Tallyhall-Until: ", r.Until+1))...)
	}
}

// A holder has no account of its own, and its appeals are the ones that a payer's friend would spend.
func TestAHoldersRefusedAppealStaysRefused(t *testing.T) {
	virtual.Test(t, testAHoldersRefusedAppealStaysRefused)
}

func testAHoldersRefusedAppealStaysRefused(t *testing.T) {
	n := newNetwork(t)
	public, holder := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	liar, sendAgain := n.eavesdropper()
	q, err := n.clientWith(holder).Ask(t.Context(), "held", "k", nil)
	check(t, err)
	if _, err := n.clientWith(holder).From(liar).Appeal(t.Context(), q.ID, "early", ""); client.ErrorCode(err) != client.CodeNotAppealable {
		t.Fatalf("control: %v", err)
	}
	n.runUntil(q.ID, certificate.Accepted)
	if status := sendAgain(); status != http.StatusConflict {
		t.Errorf("once an answer stands, the refused appeal gets %d", status)
	}
	_, err = n.clientWith(holder).Appeal(t.Context(), q.ID, "early", "") // Its own holder can sign it again.
	check(t, err)
}

func TestAnAppealSentAgainUnderAnotherTokenIsTheSameAppeal(t *testing.T) {
	virtual.Test(t, testAnAppealSentAgainUnderAnotherTokenIsTheSameAppeal)
}

func testAnAppealSentAgainUnderAnotherTokenIsTheSameAppeal(t *testing.T) {
	n := newNetwork(t)
	c, ctx, id := n.client(), t.Context(), n.ask("k")
	rotated, _, err := c.NewToken(ctx, "second", client.AllScopes(), time.Time{})
	check(t, err)
	n.runUntil(id, certificate.Accepted)
	first, err := c.Appeal(ctx, id, "appeal-1", "It was 31 hours.")
	check(t, err)
	n.run(id, func(q *kernel.Open) bool { return !q.Disputed() })
	if again, err := c.Appeal(ctx, id, "appeal-1", "It was 31 hours."); err != nil || again.Receipt.Request != first.Receipt.Request {
		t.Fatalf("control, with the same token: %v", err)
	}
	_, _ = n.clientWith(rotated).Appeal(ctx, id, "appeal-1", "It was 31 hours.")
	story, err := c.Record(ctx, id)
	check(t, err)
	if len(story.Appeals) != 1 {
		t.Errorf("one Idempotency-Key and one body have filed %d appeals, which is all that the payer has", len(story.Appeals))
	}
}

func TestAnAppealIsAcknowledgedAgainAfterTheVotesAreDropped(t *testing.T) {
	virtual.Test(t, testAnAppealIsAcknowledgedAgainAfterTheVotesAreDropped)
}

func testAnAppealIsAcknowledgedAgainAfterTheVotesAreDropped(t *testing.T) {
	n := newNetwork(t)
	c, ctx, id := n.client(), t.Context(), n.ask("k")
	n.runUntil(id, certificate.Accepted)
	first, err := c.Appeal(ctx, id, "appeal-1", "It was 31 hours.")
	check(t, err)
	n.runUntil(id, certificate.Final)
	for v := range n.nodes {
		n.set(v, func(node *node) {
			node.catchUp()
			node.ended[0].Encoded = nil
		})
	}
	if again, err := c.Appeal(ctx, id, "appeal-1", "It was 31 hours."); err != nil || again.Receipt.Request != first.Receipt.Request {
		t.Errorf("sent again: %v", err)
	}
	if _, err := c.Appeal(ctx, id, "appeal-2", "It was 31 hours."); client.StatusCode(err) != 409 {
		t.Errorf("another: %v", err)
	}
}

func TestAReceiptSaysHowItsQuestionStands(t *testing.T) {
	virtual.Test(t, testAReceiptSaysHowItsQuestionStands)
}

func testAReceiptSaysHowItsQuestionStands(t *testing.T) {
	n := newNetwork(t)
	for _, status := range []certificate.Status{certificate.Pending, certificate.Accepted, certificate.Final} {
		n.runUntil(n.ask("k"), status)
		r := record.Request{Kind: record.Ask, App: "acme", Key: "k", Subject: "kessa", Body: []byte("{}"), Until: time.Now().Add(time.Minute).UnixMilli()}
		r.Sign(n.config.Network, n.key)
		proof, _, _ := n.nodes[0].Submit(t.Context(), &r)
		var sealed record.Statement
		check(t, record.Decode(proof.Statement, &sealed))
		if (sealed.Until == r.Until) != (status != certificate.Final) || sealed.Accepted != (status == certificate.Accepted) {
			t.Errorf("while it is %v, its receipt has %+v", status, sealed)
		}
	}
}

// Otherwise the row could never be sent again alone.
func TestARowsKeyIsOneThatAHeaderCouldCarry(t *testing.T) {
	virtual.Test(t, testARowsKeyIsOneThatAHeaderCouldCarry)
}

func testARowsKeyIsOneThatAHeaderCouldCarry(t *testing.T) {
	newNetwork(t).expect(0, "POST /v1/questions", `{"questions":[{"contract":"kessa","key":"a\nb","args":{}}]}`, 200, "row 1: key: send printable ASCII")
}

func TestOnlyTheSameWordsAreGivenTheirFirstSalt(t *testing.T) {
	virtual.Test(t, testOnlyTheSameWordsAreGivenTheirFirstSalt)
}

func testOnlyTheSameWordsAreGivenTheirFirstSalt(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	second, _, err := c.NewToken(ctx, "second", []string{"ask", "appeal"}, time.Time{})
	check(t, err)
	q, err := c.Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	n.runUntil(q.ID, certificate.Accepted)
	first, err := c.Appeal(ctx, q.ID, "a", "It was 31 hours.")
	check(t, err)
	n.runUntil(q.ID, certificate.Final)

	if again, err := n.clientWith(second).Appeal(ctx, q.ID, "a", "It was 31 hours."); err != nil || again.Receipt.Request != first.Receipt.Request {
		t.Errorf("the same appeal under another token: %v", err)
	}
	n.expect(0, "POST /v1/questions/"+q.ID+"/appeals", `{"reason":"It was 31 hours."}`, 202, first.Receipt.Request, bearer(second), "Idempotency-Key: a")
	questions, refused, err := n.clientWith(second).AskAll(ctx, []client.Row{{Contract: "kessa", Key: "k", Statement: "We lay at anchor."}})
	if err != nil || len(refused) > 0 || questions[0].Request != q.Request {
		t.Errorf("the same question in a batch: %v, %v", refused, err)
	}
	_, otherWords := n.clientWith(second).Ask(ctx, "kessa", "k", nil, client.WithStatement("A guess."))
	_, otherReason := n.clientWith(second).Appeal(ctx, q.ID, "a", "A guess.")
	for _, err := range []error{otherWords, otherReason} {
		if p, ok := errors.AsType[*client.Problem](err); !ok || p.Code != client.CodeKeyReused || p.Salt != "" {
			t.Errorf("other words got %v", err)
		}
	}
}

func TestTheSameBodyIsTheSameQuestionUnderAnyToken(t *testing.T) {
	virtual.Test(t, testTheSameBodyIsTheSameQuestionUnderAnyToken)
}

func testTheSameBodyIsTheSameQuestionUnderAnyToken(t *testing.T) {
	n := newNetwork(t)
	var desks []*client.Client
	for _, name := range []string{"desk-1", "desk-2"} {
		token, _, err := n.client().NewToken(t.Context(), name, []string{"ask"}, time.Time{})
		check(t, err)
		desks = append(desks, n.clientWith(token))
	}
	for i, desk := range []*client.Client{desks[0], desks[0], desks[1]} {
		if _, err := desk.Ask(t.Context(), "kessa", "claim-1", nil, client.WithStatement("We lay at anchor.")); err != nil {
			t.Errorf("sending %d of one key and one body: %v", i+1, err)
		}
	}
}

// A question's id follows from its key, so an appeal can be sent before its question has been taken.
func TestAnAppealOfNoQuestionStaysRefused(t *testing.T) {
	virtual.Test(t, testAnAppealOfNoQuestionStaysRefused)
}

func testAnAppealOfNoQuestionStaysRefused(t *testing.T) {
	n := newNetwork(t)
	liar, sendAgain := n.eavesdropper()
	if _, err := n.client().From(liar).Appeal(t.Context(), client.QuestionID("acme", "k"), "early", ""); client.StatusCode(err) != 404 {
		t.Fatalf("control: %v", err)
	}
	n.runUntil(n.ask("k"), certificate.Accepted)
	if status := sendAgain(); status != http.StatusNotFound {
		t.Errorf("once an answer stands, the refused appeal gets %d", status)
	}
}

// An erasure signs its contract, which a node cannot learn from a question that has not been asked.
func TestAnErasureOfNoQuestionStaysRefused(t *testing.T) {
	virtual.Test(t, testAnErasureOfNoQuestionStaysRefused)
}

func testAnErasureOfNoQuestionStaysRefused(t *testing.T) {
	n := newNetwork(t)
	liar, sendAgain := n.eavesdropper()
	if err := n.client().From(liar).Erase(t.Context(), "kessa", client.QuestionID("acme", "k")); client.StatusCode(err) != 404 {
		t.Fatalf("control: %v", err)
	}
	n.ask("k")
	if status := sendAgain(); status != http.StatusNotFound {
		t.Errorf("once the question is asked, the refused erasure gets %d", status)
	}
}

// A liar keeps an appeal, and its sender hears nothing. Another is heard, and the liar then carries the first.
func TestAnAppealIsOnlyOfTheAnswerThatStood(t *testing.T) {
	virtual.Test(t, testAnAppealIsOnlyOfTheAnswerThatStood)
}

func testAnAppealIsOnlyOfTheAnswerThatStood(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	withheld := record.Request{Kind: record.Appeal, App: "acme", Key: "first", Subject: id, Until: time.Now().Add(record.SignatureLife).UnixMilli()}
	withheld.Sign(n.config.Network, n.key)
	n.says = strings.Replace(answer, "53", "31", 1)
	_, err := n.client().Appeal(t.Context(), id, "second", "")
	check(t, err)
	n.run(id, func(q *kernel.Open) bool { return !q.Disputed() })
	n.expect(0, "GET /v1/questions/"+id, "", 200, `"hours":31`)
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &withheld); refusal == nil {
		t.Error("the payer has appealed the answer that it had just won")
	}
	_, err = n.client().Appeal(t.Context(), id, "first", "") // It can if it means to.
	check(t, err)
}

// One key is used on two machines, and the second's clock is slow.
func TestAnAppealWithAnOlderSignatureIsTakenIfTheAnswerIsTheSame(t *testing.T) {
	virtual.Test(t, testAnAppealWithAnOlderSignatureIsTakenIfTheAnswerIsTheSame)
}

func testAnAppealWithAnOlderSignatureIsTakenIfTheAnswerIsTheSame(t *testing.T) {
	n := newNetwork(t)
	n.says = strings.Replace(answer, "53", "31", 1)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	_, err := n.client().Appeal(t.Context(), id, "first", "")
	check(t, err)
	n.run(id, func(q *kernel.Open) bool { return !q.Disputed() })
	slow := record.Request{Kind: record.Appeal, App: "acme", Key: "second", Subject: id, Until: time.Now().Add(record.SignatureLife / 2).UnixMilli()}
	slow.Sign(n.config.Network, n.key)
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &slow); refusal != nil {
		t.Error(refusal)
	}
}

// The withheld appeal's sender sends nothing more, so only its signature shows which answer it was meant for.
func TestAnAppealIsNotOfAnAnswerThatAnotherPartyWon(t *testing.T) {
	virtual.Test(t, testAnAppealIsNotOfAnAnswerThatAnotherPartyWon)
}

func testAnAppealIsNotOfAnAnswerThatAnotherPartyWon(t *testing.T) {
	n := newNetwork(t)
	public, holder := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	q, err := n.clientWith(holder).Ask(t.Context(), "held", "k", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Accepted)
	withheld := record.Request{Kind: record.Appeal, App: "acme", Key: "first", Subject: q.ID, Until: time.Now().Add(record.SignatureLife).UnixMilli()}
	withheld.Sign(n.config.Network, n.key)
	n.says = strings.Replace(answer, "53", "31", 1)
	_, err = n.clientWith(holder).Appeal(t.Context(), q.ID, "for-more", "")
	check(t, err)
	n.run(q.ID, func(q *kernel.Open) bool { return !q.Disputed() })
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &withheld); refusal == nil {
		t.Error("the payer has appealed an answer that it never saw, and that pays nothing")
	}
	withheld.Overturns = 1
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &withheld); refusal == nil {
		t.Error("its carrier has turned it on the new answer")
	}
}

func TestAnAppealIsOfTheAnswerThatItNames(t *testing.T) {
	virtual.Test(t, testAnAppealIsOfTheAnswerThatItNames)
}

func testAnAppealIsOfTheAnswerThatItNames(t *testing.T) {
	n := newNetwork(t)
	c, ctx, id := n.client(), t.Context(), n.ask("k")
	appeals := "POST /v1/questions/" + id + "/appeals"
	n.runUntil(id, certificate.Accepted)
	first, err := c.Get(ctx, id)
	check(t, err)
	n.expect(0, appeals, `{"overturns":1}`, 409, "not_appealable", "Idempotency-Key: early")
	n.says = strings.Replace(answer, "53", "31", 1)
	_, err = c.AppealAnswer(ctx, first, "won", "")
	check(t, err)
	n.run(id, func(q *kernel.Open) bool { return !q.Disputed() })

	if _, err := c.AppealAnswer(ctx, first, "won", ""); err != nil {
		t.Errorf("the appeal that won, sent again: %v", err)
	}
	if _, err := c.AppealAnswer(ctx, first, "stale", ""); client.ErrorCode(err) != client.CodeAnswerChanged {
		t.Errorf("an appeal of the answer that was overturned: %v", err)
	}
	n.expect(0, appeals, `{"overturns":0}`, 409, "answer_changed", "Idempotency-Key: stale")
	n.expect(0, appeals, `{"reason":"Whichever stands."}`, 202, `"disputed":true`, "Idempotency-Key: unnamed")
}

func TestAHoldersAppealOfNoQuestionStaysRefused(t *testing.T) {
	virtual.Test(t, testAHoldersAppealOfNoQuestionStaysRefused)
}

func testAHoldersAppealOfNoQuestionStaysRefused(t *testing.T) {
	n := newNetwork(t)
	public, holder := client.NewHolder()
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	liar, sendAgain := n.eavesdropper()
	id := client.QuestionID("acme", "k")
	if _, err := n.clientWith(holder).From(liar).Appeal(t.Context(), id, "early", ""); client.StatusCode(err) != 404 {
		t.Fatalf("control: %v", err)
	}
	_, err := n.client().Ask(t.Context(), "held", "k", nil)
	check(t, err)
	n.runUntil(id, certificate.Accepted)
	if status := sendAgain(); status != http.StatusNotFound {
		t.Errorf("once an answer stands, the refused appeal gets %d", status)
	}
}

// sign makes a request acme's, and returns its headers.
func (n *network) sign(r *record.Request, key ed25519.PrivateKey) []string {
	r.App, r.Until = "acme", time.Now().Add(record.SignatureLife).UnixMilli()
	r.Sign(n.config.Network, key)
	return []string{
		"Idempotency-Key: " + r.Key, "Tallyhall-App: acme", fmt.Sprintf("Tallyhall-Key: %x", key.Public()),
		fmt.Sprintf("Tallyhall-Signature: %x", r.Signature), fmt.Sprint("Tallyhall-Until: ", r.Until),
	}
}

// sendSigned signs a request, and sends it in a body that the signature does not cover. It returns the request as a liar could carry it.
func (n *network) sendSigned(path, body string, r record.Request, status int) *record.Request {
	n.t.Helper()
	n.expect(0, "POST "+path, body, status, "", n.sign(&r, n.key)...)
	return &r
}

// A liar need not send a request through any node's schema. It can put it straight into its own batch.
func (n *network) wantNeverTaken(path, body string, r record.Request, status int) {
	n.t.Helper()
	if _, refusal, _ := n.nodes[1].Submit(n.t.Context(), n.sendSigned(path, body, r, status)); refusal == nil {
		n.t.Errorf("%s %q got %d with %s, and has been taken", r.Kind, r.Key, status, body)
	}
}

func TestAQuestionThatTheSchemaRefusesIsNeverTaken(t *testing.T) {
	virtual.Test(t, testAQuestionThatTheSchemaRefusesIsNeverTaken)
}

func testAQuestionThatTheSchemaRefusesIsNeverTaken(t *testing.T) {
	n := newNetwork(t)
	for key, args := range map[string]string{"claim 1": "{}", "schäden-1": "{}", "null": "null", "list": "[]", "none": "", "spaced": " {}x"} {
		body, status := `{"args":`+args+`}`, http.StatusUnprocessableEntity
		if !json.Valid([]byte(body)) {
			body = "{}"
		}
		if key == "spaced" { // No body can carry it, so this one is not what was signed.
			status = http.StatusServiceUnavailable
		}
		n.wantNeverTaken("/v1/contracts/kessa/questions", body, record.Request{Kind: record.Ask, Key: key, Subject: "kessa", Body: []byte(args)}, status)
	}
}

func TestACancellationThatTheSchemaRefusesIsNeverTaken(t *testing.T) {
	virtual.Test(t, testACancellationThatTheSchemaRefusesIsNeverTaken)
}

func testACancellationThatTheSchemaRefusesIsNeverTaken(t *testing.T) {
	n := newNetwork(t)
	for _, body := range []string{`{"public":true}`, `{"params":{}}`, `{"version":-1}`, `{"x":1}`, `null`} {
		cancel := record.Request{Kind: record.Cancel, Key: body, Subject: "kessa", Body: []byte(body)}
		n.wantNeverTaken("/v1/contracts/kessa/cancellations", body, cancel, http.StatusUnprocessableEntity)
	}
}

// The fault is in a part of the body that is not signed, which a liar would leave off. So the schema does not get to refuse it.
func TestAPolicyThatTheSchemaRefusesIsNeverMade(t *testing.T) {
	virtual.Test(t, testAPolicyThatTheSchemaRefusesIsNeverMade)
}

func testAPolicyThatTheSchemaRefusesIsNeverMade(t *testing.T) {
	const path = "/v1/templates/port_closure/contracts"
	n, policies := newNetwork(t), `[{"id":"p","params":`+kessa+`}]`
	body := `{"contracts":` + policies + `,"x":1}`
	n.expect(0, "POST "+path, body, http.StatusUnprocessableEntity, "") // Nobody else holds a bearer's signature.
	n.expect(0, "GET /v1/contracts/p", "", http.StatusNotFound, "")
	n.sendSigned(path, body, record.Request{Kind: record.Create, Subject: "port_closure", Body: []byte(policies)}, http.StatusAccepted)
	n.expect(0, "GET /v1/contracts/p", "", http.StatusOK, "")
}

func TestWhatTheLogWouldTakeGetsNoFinalRefusal(t *testing.T) {
	virtual.Test(t, testWhatTheLogWouldTakeGetsNoFinalRefusal)
}

func testWhatTheLogWouldTakeGetsNoFinalRefusal(t *testing.T) {
	const path = "/v1/contracts/kessa/questions"
	n := newNetwork(t)
	long := record.Text{Salt: make([]byte, record.SaltSize), Words: strings.Repeat("x", 2049)}
	for key, c := range map[string]struct {
		path, members string
		signed        record.Request
		status        int
	}{
		"member": {path, `,"x":1`, record.Request{}, 202},
		"query":  {path + "?x=1", "", record.Request{}, 202},
		"salt":   {path, `,"salt":"none"`, record.Request{}, 202},
		"type":   {path, `,"links":1`, record.Request{}, 503},
		"path":   {"/v1/contract/kessa/questions", "", record.Request{}, 503},
		"links":  {path, `,"links":[""]`, record.Request{}, 503},
		"text":   {path, fmt.Sprintf(`,"statement":%q,"salt":"%x"`, long.Words, long.Salt), record.Request{Text: long.Hash()}, 503},
	} {
		r := c.signed
		r.Kind, r.Key, r.Subject, r.Body = record.Ask, key, "kessa", []byte("{}")
		sent := n.sendSigned(c.path, `{"args":{}`+c.members+`}`, r, c.status)
		if c.path == path {
			row := fmt.Sprintf(`{"contract":"kessa","key":%q,"until":%d,"signature":"%x","args":{}%s}`, key, sent.Until, sent.Signature, c.members)
			want := map[int]string{202: `"receipt"`, 503: `"status":503,"code":"unverified"`}[c.status]
			n.expect(0, "POST /v1/questions", `{"questions":[`+row+`]}`, 200, want, "Tallyhall-App: acme", "Authorization: ")
		}
		if _, refusal, _ := n.nodes[1].Submit(t.Context(), sent); refusal != nil {
			t.Errorf("control, %s: %v", key, refusal)
		}
	}
	n.expect(0, "POST "+path, `{"links":1}`, 401, "in hexadecimal", "Tallyhall-App: acme", "Tallyhall-Signature: none")
}

// Promise A32 is that nothing changes after any status from 400 to 422. Each envelope here is spoilt, and a liar has the true request.
func TestAWriteThatGot400IsNeverTaken(t *testing.T) {
	virtual.Test(t, testAWriteThatGot400IsNeverTaken)
}

func testAWriteThatGot400IsNeverTaken(t *testing.T) {
	n := newNetwork(t)
	const body = `{"args":{}}`
	for key, spoilt := range map[string]struct{ line, body, header string }{
		"a-wrong-type":   {ask, `{"args":{},"links":1}`, ""},
		"no-json":        {ask, `{"args":{}`, ""},
		"no-body":        {ask, "", ""},
		"padding":        {ask, body + strings.Repeat(" ", 100_000), ""},
		"other-args":     {ask, `{"args":{"incident":"x"}}`, ""},
		"long-args":      {ask, `{"args":{"incident":"` + strings.Repeat("x", 9000) + `"}}`, ""},
		"another-method": {"PUT /v1/contracts/kessa/questions", body, ""},
		"another-path":   {"POST /v1/kessa", body, ""},
		"another-route":  {"POST /v1/questions/none/appeals", body, ""},
		"no-app":         {ask, body, "Tallyhall-App: "},
		"another-app":    {ask, body, "Tallyhall-App: nobody"},
		"another-key":    {ask, body, "Tallyhall-Key: " + strings.Repeat("11", 32)},
		"another-expiry": {ask, body, "Tallyhall-Until: 1"},
	} {
		r := record.Request{Kind: record.Ask, Key: key, Subject: "kessa", Body: []byte("{}")}
		headers := append(n.sign(&r, n.key), "Authorization: ", cmp.Or(spoilt.header, "Accept: */*"))
		n.expect(0, spoilt.line, spoilt.body, http.StatusServiceUnavailable, `"code":"unverified"`, headers...)
		if _, refusal, _ := n.nodes[1].Submit(t.Context(), &r); refusal != nil {
			t.Errorf("control, %s: %v", key, refusal)
		}
	}
}

// A liar carries the write while its key is live, which is between the two replies.
func TestAWriteUnderAKeyThatIsNotLiveGetsNoRefusal(t *testing.T) {
	virtual.Test(t, testAWriteUnderAKeyThatIsNotLiveGetsNoRefusal)
}

func testAWriteUnderAKeyThatIsNotLiveGetsNoRefusal(t *testing.T) {
	n := newNetwork(t)
	public, secret, _ := ed25519.GenerateKey(nil)
	desk := client.Key{PublicKey: hex.EncodeToString(public), Scopes: []string{"ask"}}
	r := record.Request{Kind: record.Ask, Key: "k", Subject: "kessa", Body: []byte("{}")}
	headers := n.sign(&r, secret)
	n.expect(0, ask, `{"args":{}}`, http.StatusServiceUnavailable, "has no such key", headers...)
	check(t, n.client().AddKey(t.Context(), desk))
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &r); refusal != nil {
		t.Fatalf("control: %v", refusal)
	}
	check(t, n.client().RevokeKey(t.Context(), desk.PublicKey))
	n.expect(0, ask, `{"args":{}}`, http.StatusServiceUnavailable, "has no such key", headers...)
}

func TestAWriteThatGot413IsNeverTaken(t *testing.T) {
	virtual.Test(t, testAWriteThatGot413IsNeverTaken)
}

func testAWriteThatGot413IsNeverTaken(t *testing.T) {
	n, long := newNetwork(t), `{"incident":"`+strings.Repeat("x", record.MaxArgs)+`"}`
	n.wantNeverTaken("/v1/contracts/kessa/questions", `{"args":`+long+`}`, record.Request{Kind: record.Ask, Key: "k", Subject: "kessa", Body: []byte(long)}, http.StatusRequestEntityTooLarge)
}

func TestAWriteWithNoSignatureGets401(t *testing.T) {
	virtual.Test(t, testAWriteWithNoSignatureGets401)
}

func testAWriteWithNoSignatureGets401(t *testing.T) {
	n, nobody := newNetwork(t), []string{"Authorization: ", "Tallyhall-App: nobody"}
	n.expect(0, ask, `{"args":{}}`, http.StatusUnauthorized, "bad_credentials", append(nobody, "Tallyhall-Signature: none")...)
	n.expect(0, "POST /v1/questions", `{"questions":[{"signature":"none"}]}`, http.StatusUnauthorized, "bad_credentials", nobody...)
}

// A crowded node's log has no room, which it does not remember.
type crowded struct{ *node }

func (crowded) Submit(context.Context, *record.Request) (seal.Proof, *accounts.Refusal, error) {
	return seal.Proof{}, &accounts.Refusal{Code: accounts.Full}, nil
}

// The node signed it, but has put it on the log, from where anyone could carry it again once an answer stands.
func TestABearersWriteThatWasCarriedIsRefusedOnlyForGood(t *testing.T) {
	virtual.Test(t, testABearersWriteThatWasCarriedIsRefusedOnlyForGood)
}

func testABearersWriteThatWasCarriedIsRefusedOnlyForGood(t *testing.T) {
	n := newNetwork(t)
	appeal := "POST /v1/questions/" + n.ask("k") + "/appeals"
	n.expect(n.serve(api.New(n.nodes[0].config, crowded{n.nodes[0]})), appeal, "{}", http.StatusServiceUnavailable, "could take another")
	n.expect(0, appeal, "{}", http.StatusConflict, "not_appealable") // control
}

// An unheard node's requests reach other validators, and no block.
type unheard struct {
	*node
	sent chan record.Request
}

func (s unheard) Submit(_ context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	s.sent <- *r
	return seal.Proof{}, nil, context.DeadlineExceeded
}

// reachCap has acme spend more than its cap allows.
func (n *network) reachCap() {
	n.runUntil(n.ask("costly"), certificate.Final)
	check(n.t, n.client().SetCap(n.t.Context(), client.Cap{Daily: 1000}))
	n.mu.Lock()
	defer n.mu.Unlock()
	var reports []*record.Batch
	for v := range record.Validator(validators) {
		reports = append(reports, &record.Batch{From: v, Records: record.Records{Spent: []record.Spent{{App: "acme", Tokens: record.Tokens{Input: 1000}}}}})
	}
	n.append(reports...)
	n.append()
}

// After a 503 a bearer sends the same again, as it is told to. A liar has the signature that the first node made.
func TestABearersRefusalHoldsForItsEarlierTry(t *testing.T) {
	virtual.Test(t, testABearersRefusalHoldsForItsEarlierTry)
}

func testABearersRefusalHoldsForItsEarlierTry(t *testing.T) {
	n := newNetwork(t)
	first := unheard{n.nodes[0], make(chan record.Request, 1)}
	n.expect(n.serve(api.New(first.config, first)), ask, `{"args":{}}`, http.StatusServiceUnavailable, "send the same request")
	n.reachCap()
	n.expect(1, ask, `{"args":{}}`, http.StatusPaymentRequired, "raise the cap")
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), new(<-first.sent)); refusal == nil {
		t.Error("the question that got 402 has been taken")
	}
	n.expect(0, ask, `{"args":{}}`, http.StatusAccepted, "receipt") // Its sender can still have it taken.
}

// The first try is signed at a node whose clock is ahead, or that has seen more of the log than the next.
func TestABearersRefusalHoldsWhateverTheNodesTakeTheTimeToBe(t *testing.T) {
	for name, c := range map[string]struct {
		lead time.Duration
		lags bool
	}{"a fast clock": {lead: time.Minute}, "a very fast clock": {lead: 24 * time.Hour}, "a node that is behind": {lags: true}} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.set(1, func(node *node) { node.lags = c.lags })
			n.idle(10 * time.Second)
			first, now := unheard{n.nodes[0], make(chan record.Request, 1)}, time.Now()
			virtual.Bubble(t, func(*testing.T) {
				time.Sleep(time.Until(now.Add(c.lead)))
				r := httptest.NewRequest(http.MethodPost, "/v1/contracts/kessa/questions", strings.NewReader(`{"args":{}}`))
				r.Header = http.Header{"Authorization": {"Bearer " + token}, "Idempotency-Key": {"k"}}
				api.New(first.config, first).ServeHTTP(httptest.NewRecorder(), r)
			})
			n.reachCap()
			n.expect(1, ask, `{"args":{}}`, http.StatusPaymentRequired, "raise the cap")
			check(t, n.client().SetCap(t.Context(), client.Cap{}))
			if _, refusal, _ := n.nodes[1].Submit(t.Context(), new(<-first.sent)); refusal == nil {
				t.Error("the question that got 402 has been taken")
			}
			n.expect(0, ask, `{"args":{}}`, http.StatusAccepted, "receipt")
		})
	}
}

// idle lets the log's time pass.
func (n *network) idle(d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for range d / (100 * time.Millisecond) {
		n.append()
	}
}

// The first try was signed to outlast an old note. That note does not hold for it, though it says the same.
func TestAnOldNoteDoesNotSpeakForABearersLaterTry(t *testing.T) {
	virtual.Test(t, testAnOldNoteDoesNotSpeakForABearersLaterTry)
}

func testAnOldNoteDoesNotSpeakForABearersLaterTry(t *testing.T) {
	n := newNetwork(t)
	n.reachCap()
	old := record.Request{Kind: record.Ask, App: "acme", Key: "k", Subject: "kessa", Body: []byte("{}"), Until: time.Now().Add(time.Hour).UnixMilli()}
	old.Sign(n.config.Network, n.key)
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &old); refusal == nil || refusal.Code != accounts.Capped {
		t.Fatalf("control: %v", refusal)
	}
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	first := unheard{n.nodes[0], make(chan record.Request, 1)}
	n.expect(n.serve(api.New(first.config, first)), ask, `{"args":{}}`, http.StatusServiceUnavailable, "send the same request")
	check(t, n.client().SetCap(t.Context(), client.Cap{Daily: 1000}))
	n.expect(1, ask, `{"args":{}}`, http.StatusPaymentRequired, "raise the cap")
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), new(<-first.sent)); refusal == nil {
		t.Error("the question that got 402 has been taken")
	}
}

// What it signs by the last block that it has seen has expired, as after a long halt. It cannot tell
// that from a pause in which another copy was refused, so only the sender can have it signed again.
func TestANodeThatIsFarBehindTakesABearersWrite(t *testing.T) {
	virtual.Test(t, testANodeThatIsFarBehindTakesABearersWrite)
}

func testANodeThatIsFarBehindTakesABearersWrite(t *testing.T) {
	n := newNetwork(t)
	n.set(1, func(node *node) { node.lags = true })
	n.idle(record.SignatureLife + time.Second)
	n.expect(1, ask, `{"args":{},"statement":"The cranes stood idle."}`, http.StatusServiceUnavailable, "it was behind")
	n.expect(1, ask, `{"args":{},"statement":"The cranes stood idle."}`, http.StatusAccepted, "receipt")
}

func TestAWeakOrRevokedTokenPutsNoRefusalOnTheLog(t *testing.T) {
	virtual.Test(t, testAWeakOrRevokedTokenPutsNoRefusalOnTheLog)
}

func testAWeakOrRevokedTokenPutsNoRefusalOnTheLog(t *testing.T) {
	n := newNetwork(t)
	weak, _, err := n.client().NewToken(t.Context(), "weak", []string{"read"}, time.Time{})
	check(t, err)
	revoked, key, err := n.client().NewToken(t.Context(), "revoked", client.AllScopes(), time.Time{})
	check(t, err)
	check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
	id, blocks := n.ask("open"), func() (blocks int) {
		n.set(0, func(node *node) { blocks = node.applied })
		return blocks
	}
	before := blocks()
	for token, status := range map[string]int{weak: http.StatusForbidden, revoked: http.StatusUnauthorized} {
		n.expect(0, ask, `{"args":{}}`, status, "", "Authorization: Bearer "+token)
		n.expect(0, "POST /v1/questions/"+id+"/appeals", "{}", status, "", "Authorization: Bearer "+token)
		n.expect(0, "POST /v1/contracts/kessa/cancellations", "{}", status, "", "Authorization: Bearer "+token)
	}
	if blocks() != before {
		t.Errorf("they made %d blocks", blocks()-before)
	}
}

// A liar can try each application's name until the signatures hold.
func TestASignedBatchThatNamesNoApplicationGetsNoRefusal(t *testing.T) {
	virtual.Test(t, testASignedBatchThatNamesNoApplicationGetsNoRefusal)
}

func testASignedBatchThatNamesNoApplicationGetsNoRefusal(t *testing.T) {
	n := newNetwork(t)
	r := record.Request{Kind: record.Ask, Key: "k", Subject: "kessa", Body: []byte("{}")}
	n.sign(&r, n.key)
	batch := fmt.Sprintf(`{"questions":[{"contract":"kessa","key":"k","until":%d,"signature":"%x","args":{}}]}`, r.Until, r.Signature)
	n.expect(0, "POST /v1/questions", batch, http.StatusServiceUnavailable, `"code":"unverified"`, "Authorization: ")
	for _, unsigned := range []string{`{"questions":[{"contract":"kessa","key":"k","args":{}}]}`, "{}", ""} {
		n.expect(0, "POST /v1/questions", unsigned, http.StatusUnauthorized, "unauthenticated", "Authorization: ")
	}
}

func TestAQuestionThatGot402IsTakenUnderItsKeyOnceTheCapIsRaised(t *testing.T) {
	virtual.Test(t, testAQuestionThatGot402IsTakenUnderItsKeyOnceTheCapIsRaised)
}

func testAQuestionThatGot402IsTakenUnderItsKeyOnceTheCapIsRaised(t *testing.T) {
	n := newNetwork(t)
	n.reachCap()
	if _, err := n.client().Ask(t.Context(), "kessa", "k", nil); client.ErrorCode(err) != client.CodeCapReached {
		t.Fatalf("control: %v", err)
	}
	check(t, n.client().SetCap(t.Context(), client.Cap{}))
	_, err := n.client().Ask(t.Context(), "kessa", "k", nil)
	check(t, err)
}

// The appeal was too early at a node whose clock is an hour fast. A bearer cannot sign it again for itself.
func TestAFastClockDoesNotKeepABearersAppealOut(t *testing.T) {
	virtual.Test(t, testAFastClockDoesNotKeepABearersAppealOut)
}

func testAFastClockDoesNotKeepABearersAppealOut(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	early := record.Request{Kind: record.Appeal, App: "acme", Key: "a", Subject: id, Until: time.Now().Add(time.Hour).UnixMilli()}
	early.Sign(n.config.Network, n.key)
	if _, refusal, _ := n.nodes[1].Submit(t.Context(), &early); refusal == nil || refusal.Code != accounts.TooLate {
		t.Fatalf("control: %v", refusal)
	}
	n.runUntil(id, certificate.Accepted)
	n.expect(0, "POST /v1/questions/"+id+"/appeals", "{}", http.StatusAccepted, `"disputed":true`, "Idempotency-Key: a")
}

// Whoever signs by hand can spell a true signature wrongly, and a client can be given a wrong address. A liar would mend either.
func TestAMisspeltSignatureOrBatchGetsNoRefusal(t *testing.T) {
	virtual.Test(t, testAMisspeltSignatureOrBatchGetsNoRefusal)
}

func testAMisspeltSignatureOrBatchGetsNoRefusal(t *testing.T) {
	n := newNetwork(t)
	r := record.Request{Kind: record.Ask, Key: "k", Subject: "kessa", Body: []byte("{}")}
	headers := append(n.sign(&r, n.key), "Authorization: ")
	for _, spelt := range []string{base64.StdEncoding.EncodeToString(r.Signature), fmt.Sprintf("%#x", r.Signature)} {
		n.expect(0, ask, `{"args":{}}`, http.StatusServiceUnavailable, `"code":"unverified"`, append(headers, "Tallyhall-Signature: "+spelt)...)
		batch := fmt.Sprintf(`{"questions":[{"contract":"kessa","key":"k","until":%d,"signature":%q,"args":{}}]}`, r.Until, spelt)
		n.expect(0, "POST /v1/questions", batch, http.StatusOK, `"code":"unverified"`, "Authorization: ", "Tallyhall-App: acme")
	}
	n.expect(0, "POST /v1/v1/questions", "{}", http.StatusServiceUnavailable, "no such endpoint", "Authorization: ", "Tallyhall-App: acme")
}

// Sending it again would not help, so an SDK must not wait for its deadline. Nor may it say that the write was refused for good.
func TestAnSDKGivesUpOnAWriteThatCannotBeVerified(t *testing.T) {
	virtual.Test(t, testAnSDKGivesUpOnAWriteThatCannotBeVerified)
}

func testAnSDKGivesUpOnAWriteThatCannotBeVerified(t *testing.T) {
	_, unknown, _ := ed25519.GenerateKey(nil)
	c := newNetwork(t).clientFor("acme", unknown)
	_, alone := c.Ask(t.Context(), "kessa", "k", nil)
	_, _, together := c.AskAll(t.Context(), []client.Row{{Contract: "kessa", Key: "k"}})
	for _, err := range []error{alone, together} {
		if client.ErrorCode(err) != client.CodeUnverified || client.RefusedForGood(err) {
			t.Errorf("it ended with %v", err)
		}
	}
}

// If the first row is refused, its key is free, and a liar could carry the second.
func TestOnlyTheBooksRefuseASignedRowForItsKey(t *testing.T) {
	virtual.Test(t, testOnlyTheBooksRefuseASignedRowForItsKey)
}

func testOnlyTheBooksRefuseASignedRowForItsKey(t *testing.T) {
	_, refused, err := newNetwork(t).client().AskAll(t.Context(), []client.Row{
		{Contract: "none", Key: "free"}, {Contract: "kessa", Key: "free"}, {Contract: "kessa", Key: "taken"}, {Contract: "none", Key: "taken"},
	})
	if err != nil || len(refused) != 2 || refused[0].Row != 1 || refused[1].Row != 4 || client.ErrorCode(refused[1]) != client.CodeKeyReused {
		t.Errorf("refused: %v (%v)", refused, err)
	}
}

func TestARowThatFitsNoRequestCostsTheOthersNothing(t *testing.T) {
	virtual.Test(t, testARowThatFitsNoRequestCostsTheOthersNothing)
}

func testARowThatFitsNoRequestCostsTheOthersNothing(t *testing.T) {
	huge := strings.Repeat("x", client.MaxBatchBytes)
	object := func(name string) []byte { return fmt.Appendf(nil, `{%q:%q}`, name, huge) }
	rows := []client.Row{
		{Contract: huge, Key: "contract"}, {Contract: "kessa", Key: huge},
		{Contract: "kessa", Key: "args", Args: object("a")}, {Contract: "kessa", Key: "metadata", Metadata: object("a")},
		{Contract: "kessa", Key: "link", Links: []string{"http://" + huge}}, {Contract: "kessa", Key: "links", Links: make([]string, len(huge))},
		{Contract: "kessa", Key: "statement", Statement: huge}, {Contract: "kessa", Key: "lifted", Args: object("statement")},
		{Contract: "kessa", Key: "good"},
	}
	questions, refused, err := newNetwork(t).client().AskAll(t.Context(), rows)
	if good := len(rows) - 1; err != nil || len(refused) != good || questions[good] == nil {
		t.Errorf("%d rows were refused (%v)", len(refused), err)
	}
}

// The log has only a text's hash, so it would take one of any length.
func TestATextThatIsTooLongIsNeverSigned(t *testing.T) {
	virtual.Test(t, testATextThatIsTooLongIsNeverSigned)
}

func testATextThatIsTooLongIsNeverSigned(t *testing.T) {
	n := newNetwork(t)
	sent := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Error("a node holds the signature of a request that will get 422")
		n.proxy(n.urls[0]).ServeHTTP(w, r)
	}))
	c, words := n.client().From(sent), strings.Repeat("x", 2049)
	_, asking := c.Ask(t.Context(), "kessa", "long", nil, client.WithStatement(words))
	_, appealing := c.Appeal(t.Context(), n.ask("k"), "a", words)
	if asking == nil || appealing == nil {
		t.Errorf("it was taken: %v, %v", asking, appealing)
	}
}

// Only the salt could show that the words are the same, and an erasure must destroy it.
func TestAClaimSentAgainAfterAnErasureIsNotAskedTwice(t *testing.T) {
	virtual.Test(t, testAClaimSentAgainAfterAnErasureIsNotAskedTwice)
}

func testAClaimSentAgainAfterAnErasureIsNotAskedTwice(t *testing.T) {
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	second, _, err := c.NewToken(ctx, "second", []string{"ask"}, time.Time{})
	check(t, err)
	q, err := c.Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	check(t, c.Erase(ctx, "kessa", q.ID))
	_, err = n.clientWith(second).Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	if client.ErrorCode(err) != client.CodeTextErased {
		t.Errorf("under another token it gets %v", err)
	}
	again, err := c.Ask(ctx, "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	if asked := ids(t, c.Claims(ctx, "kessa", client.Filter{})); again.Request != q.Request || !slices.Equal(asked, []string{q.ID}) {
		t.Errorf("the first request no longer stands alone: %v", asked)
	}
}

// If the replies differed, any of the application's tokens could find out what had been erased.
func TestAnErasedStatementCannotBeGuessedUnderAnotherToken(t *testing.T) {
	virtual.Test(t, testAnErasedStatementCannotBeGuessedUnderAnotherToken)
}

func testAnErasedStatementCannotBeGuessedUnderAnotherToken(t *testing.T) {
	n := newNetwork(t)
	second, _, err := n.client().NewToken(t.Context(), "second", []string{"ask"}, time.Time{})
	check(t, err)
	const body = `{"args":{},"statement":"We lay at anchor."}`
	n.expect(0, ask, body, 202, "receipt")
	check(t, n.client().Erase(t.Context(), "kessa", client.QuestionID("acme", "k")))
	_, right := n.curl(0, ask, body, bearer(second))
	if _, wrong := n.curl(0, ask, strings.Replace(body, "anchor", "the quay", 1), bearer(second)); right != wrong {
		t.Errorf("the right guess gets %s, and a wrong one %s", right, wrong)
	}
}

// Whoever did as the usual 409 says would ask the same claim twice.
func TestAClaimWhoseStatementWasErasedIsNotToldToUseANewKey(t *testing.T) {
	virtual.Test(t, testAClaimWhoseStatementWasErasedIsNotToldToUseANewKey)
}

func testAClaimWhoseStatementWasErasedIsNotToldToUseANewKey(t *testing.T) {
	n := newNetwork(t)
	second, _, err := n.client().NewToken(t.Context(), "second", []string{"ask"}, time.Time{})
	check(t, err)
	const body = `{"args":{},"statement":"We lay at anchor."}`
	n.expect(0, ask, body, 202, "receipt")
	check(t, n.client().Erase(t.Context(), "kessa", client.QuestionID("acme", "k")))
	n.expect(0, ask, body, 409, "a new key would send it twice", bearer(second))
	n.expect(0, ask, body, 409, `"code":"text_erased"`, bearer(second)) // A program acts on the code.
	n.expect(0, ask, strings.Replace(body, "{}", `{"incident":"x"}`, 1), 409, `"code":"idempotency_key_reused"`, bearer(second))
}

// A relay keeps each change of a webhook. After every call it sends them all again, and it repeats every other one at once, passing on only the second reply.
func TestALateCopyOfAChangeOfAWebhookUndoesNothing(t *testing.T) {
	virtual.Test(t, testALateCopyOfAChangeOfAWebhookUndoesNothing)
}

func testALateCopyOfAChangeOfAWebhookUndoesNothing(t *testing.T) {
	n := newNetwork(t)
	node := n.proxy(n.urls[n.withWebhooks(1)])
	var mu sync.Mutex
	var copies []func() int
	at := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			node.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		kept := r.Clone(t.Context())
		send := func(w http.ResponseWriter) {
			kept.Body = io.NopCloser(bytes.NewReader(body))
			node.ServeHTTP(w, kept)
		}
		mu.Lock()
		defer mu.Unlock()
		again := func() int { reply := httptest.NewRecorder(); send(reply); return reply.Code }
		if copies = append(copies, again); len(copies)%2 == 1 {
			again()
		}
		send(w)
	}))
	n.numbers[n.urls[at]] = 1
	c, ctx := n.client(), t.Context()
	set := func(url string) error {
		_, err := c.SetWebhookAt(ctx, at, client.Webhook{Name: "books", URL: url, Secret: client.NewWebhookSecret()})
		return err
	}
	then := func(err error, want ...string) {
		t.Helper()
		mu.Lock()
		defer mu.Unlock()
		if repeated := len(copies)%2 == 1; !repeated {
			check(t, err)
		} else if !errors.Is(err, client.ErrChangeInDoubt) {
			t.Errorf("a change that the relay repeated gets %v", err)
		}
		for i, again := range slices.Backward(copies) {
			if status := again(); status != http.StatusConflict {
				t.Errorf("a copy of change %d gets %d", i, status)
			}
		}
		hooks, err := c.WebhooksAt(ctx, at)
		if err != nil || len(hooks) != len(want) || len(want) > 0 && hooks[0].URL != want[0] {
			t.Errorf("the node has %v, and not %v (%v)", hooks, want, err)
		}
	}
	const first, second = "http://127.0.0.1:1/first", "http://127.0.0.1:1/second"
	then(set(first), first)
	then(c.RemoveWebhookAt(ctx, at, "books"))
	then(set(second), second)
	_, err := c.ReplayWebhookAt(ctx, at, "books", "now")
	then(err, second)
	if len(copies) != 4 {
		t.Errorf("4 changes were signed %d times", len(copies))
	}
}

// The node makes a removal, but its reply is lost. Before the next copy comes, another client sets the webhook again.
func TestAChangeOfAWebhookThatIsInDoubtIsNotMadeAfresh(t *testing.T) {
	virtual.Test(t, testAChangeOfAWebhookThatIsInDoubtIsNotMadeAfresh)
}

func testAChangeOfAWebhookThatIsInDoubtIsNotMadeAfresh(t *testing.T) {
	n := newNetwork(t)
	direct := n.withWebhooks(1)
	node, other := n.proxy(n.urls[direct]), n.client()
	var lost atomic.Bool
	at := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet || lost.Swap(true) {
			node.ServeHTTP(w, r)
			return
		}
		node.ServeHTTP(httptest.NewRecorder(), r)
		if _, err := other.SetWebhookAt(t.Context(), direct, client.Webhook{Name: "books", URL: "http://127.0.0.1:1/", Secret: client.NewWebhookSecret()}); err != nil {
			t.Error(err)
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	n.numbers[n.urls[at]] = 1
	if err := n.client().RemoveWebhookAt(t.Context(), at, "books"); err == nil || client.RefusedForGood(err) {
		t.Errorf("the removal is in doubt, and gets %v", err)
	}
	if hooks, err := other.WebhooksAt(t.Context(), direct); len(hooks) != 1 {
		t.Errorf("the later change is undone (%v)", err)
	}
}

// Without one, whoever had seen it could have it made again.
func TestASignedChangeOfAWebhookMustGiveTheSerial(t *testing.T) {
	virtual.Test(t, testASignedChangeOfAWebhookMustGiveTheSerial)
}

func testASignedChangeOfAWebhookMustGiveTheSerial(t *testing.T) {
	n := newNetwork(t)
	at := n.withWebhooks(1)
	signed := func(method, target, body string, status int, want string) {
		t.Helper()
		call := record.Call{App: "acme", Method: method, Target: target, Unix: uint64(time.Now().Unix()), Body: []byte(body)}
		call.Sign(n.config.Network, n.key)
		n.expect(at, method+" "+target, body, status, want,
			nobody, "Tallyhall-App: acme", fmt.Sprint("Tallyhall-Time: ", call.Unix), fmt.Sprintf("Tallyhall-Signature: %x", call.Signature))
	}
	var last uint64
	for _, change := range []struct{ method, path, body string }{
		{"POST", "", fmt.Sprintf(`{"name":"books","url":"http://127.0.0.1:1/","secret":%q}`, client.NewWebhookSecret())},
		{"POST", "/books/replay", `{"after":"now"}`},
		{"DELETE", "/books", ""},
	} {
		target := "/v1/webhooks" + change.path + "?validator=1"
		signed(change.method, target, change.body, 422, "query.serial")
		signed(change.method, target+"&serial=", change.body, 422, "query.serial")
		var list client.WebhookList
		_, text := n.curl(at, "GET /v1/webhooks", "")
		check(t, json.Unmarshal([]byte(text), &list))
		signed(change.method, fmt.Sprint(target, "&serial=", last+1), change.body, 409, "query.serial") // Nobody can foresee it.
		signed(change.method, fmt.Sprint(target, "&serial=", list.Serial), change.body, 200, "books")
		last = list.Serial
	}
}

func TestAClientsOwnChangesOfWebhooksTakeTurns(t *testing.T) {
	virtual.Test(t, testAClientsOwnChangesOfWebhooksTakeTurns)
}

func testAClientsOwnChangesOfWebhooksTakeTurns(t *testing.T) {
	n := newNetwork(t)
	at := n.withWebhooks(1)
	c := n.client()
	var all sync.WaitGroup
	for i := range 4 {
		all.Go(func() {
			if _, err := c.SetWebhookAt(t.Context(), at, client.Webhook{Name: fmt.Sprint(i), URL: "http://127.0.0.1:1/", Secret: client.NewWebhookSecret()}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestABundleSignsOnlyForTheRowsThatItLists(t *testing.T) {
	virtual.Test(t, testABundleSignsOnlyForTheRowsThatItLists)
}

func testABundleSignsOnlyForTheRowsThatItLists(t *testing.T) {
	n := newNetwork(t)
	sent, digests := client.Bundle{Until: time.Now().Add(time.Minute).UnixMilli()}, []record.Digest(nil)
	for _, key := range []string{"a", "b", "c"} {
		digest := (&record.Request{Kind: record.Ask, App: "acme", Key: key, Subject: "kessa", Body: []byte("{}")}).Digest()
		digests, sent.Requests = append(digests, digest), append(sent.Requests, digest.String())
	}
	sent.Signature = fmt.Sprintf("%x", record.NewBundle(digests).Sign(n.config.Network, sent.Until, n.key))
	ask := func(bundle client.Bundle, keys string, status int, want string) {
		t.Helper()
		var rows []string
		for key := range strings.FieldsSeq(keys) {
			rows = append(rows, `{"contract":"kessa","key":"`+key+`","args":{}}`)
		}
		encoded, _ := json.Marshal(bundle)
		n.expect(0, "POST /v1/questions", fmt.Sprintf(`{"bundle":%s,"questions":[%s]}`, encoded, strings.Join(rows, ",")), status, want, "Tallyhall-App: acme", "Authorization: ")
	}
	ask(sent, "c a", 200, `"row":2,"question"`)
	ask(sent, "a other", 200, `"row":2,"problem":{"title":"Service Unavailable","status":503,"code":"unverified"`)
	ask(client.Bundle{Requests: sent.Requests, Until: sent.Until + 1, Signature: sent.Signature}, "b", 200, "unverified")
	ask(client.Bundle{Requests: sent.Requests[1:], Until: sent.Until, Signature: sent.Signature}, "b", 200, "unverified")
	ask(client.Bundle{Requests: []string{"b"}, Until: sent.Until, Signature: sent.Signature}, "b", 503, "64 hexadecimal digits")
	ask(client.Bundle{Until: sent.Until, Signature: sent.Signature}, "b", 503, "list from 1 to 500")
	n.expect(0, "POST /v1/questions", `{"bundle":{"requests":[""],"signature":"","until":0},"questions":[{"contract":"c","key":"k"}]}`, 401, "", "Authorization: ")
}

// The validators' clocks were an hour ahead for a moment, and the log's date cannot go back.
func TestASignedAppealIsTakenWhileTheLogsDateIsAhead(t *testing.T) {
	virtual.Test(t, testASignedAppealIsTakenWhileTheLogsDateIsAhead)
}

func testASignedAppealIsTakenWhileTheLogsDateIsAhead(t *testing.T) {
	n := newNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	q, err := n.client().Ask(ctx, "kessa", "k", nil)
	check(t, err)
	n.runUntil(q.ID, certificate.Accepted)
	n.mu.Lock()
	n.leapt = time.Since(time.Unix(1e9, 0)) + time.Hour
	n.append()
	n.mu.Unlock()
	_, err = n.client().Appeal(ctx, q.ID, "a", "It was corrected.")
	check(t, err)
	check(t, n.client().SetCap(ctx, client.Cap{}))

	public, holder := client.NewHolder()
	check(t, n.client().Create(ctx, "port_closure", client.Policy{ID: "held", Params: []byte(kessa), Cover: always, Holder: public}))
	_, err = n.clientWith(holder).Ask(ctx, "held", "k", nil)
	check(t, err)
}
