package api_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// withCarelessCarrier has validator 6 carry requests to the log, and hand their texts to nobody.
func withCarelessCarrier(t *testing.T) (n *network, liar int) {
	n = newNetwork(t)
	check(t, n.client().SetKeepers(t.Context(), 0, 1, 2))
	return n, n.serveAlone(6, api.Rules(n.config.Network, n.nodes[0]))
}

// serveAlone serves node 0 as a validator whose own keeper answers for every other.
func (n *network) serveAlone(self record.Validator, rules statements.Rules) (at int) {
	config, t := n.nodes[0].config, n.t
	config.Self = self
	alone := func(ctx context.Context, _ record.Validator) (statements.Link, error) {
		there, back := make(chan []byte), make(chan []byte)
		go config.Keeper.Serve(ctx, pipe{t.Context(), there, back})
		return pipe{t.Context(), back, there}, nil
	}
	config.Keeper = statements.New(self, t.TempDir(), rules, alone, slog.New(slog.DiscardHandler))
	return n.serve(api.New(config, n.nodes[0]))
}

func TestAnAcknowledgedStatementIsKept(t *testing.T) {
	virtual.Test(t, testAnAcknowledgedStatementIsKept)
}

func testAnAcknowledgedStatementIsKept(t *testing.T) {
	n, liar := withCarelessCarrier(t)
	for name, first := range map[string]int{"control": 0, "through-the-liar": liar} {
		q, err := n.client().From(first).Ask(t.Context(), "kessa", name, nil, client.WithStatement("We lay at anchor."))
		check(t, err)
		if texts, err := n.client().Statements(t.Context(), q.ID); err != nil || texts[0].Status != "kept" {
			t.Errorf("%s: Ask succeeded with a proved receipt, and the statement is %q (%v)", name, texts[0].Status, err)
		}
	}
}

// A caller that asks one node, as with curl, has only its word that the text was kept.
func TestAStatementThatALoneLiarLostIsShownAsUnreachableAndCanBeSentAgain(t *testing.T) {
	virtual.Test(t, testAStatementThatALoneLiarLostIsShownAsUnreachableAndCanBeSentAgain)
}

func testAStatementThatALoneLiarLostIsShownAsUnreachableAndCanBeSentAgain(t *testing.T) {
	n, liar := withCarelessCarrier(t)
	honest := n.urls[:liar]
	n.urls = n.urls[liar:]
	q, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	n.urls = honest
	lost, err := n.client().Statements(t.Context(), q.ID)
	check(t, err)
	again, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	texts, err := n.client().Statements(t.Context(), q.ID)
	check(t, err)
	if lost[0].Status != "unreachable" || again.Request != q.Request || texts[0].Status != "kept" {
		t.Errorf("the statement was %s, and once sent again is %s", lost[0].Status, texts[0].Status)
	}
}

func TestAStatementOutlastsKeepersWhoAllLie(t *testing.T) {
	virtual.Test(t, testAStatementOutlastsKeepersWhoAllLie)
}

func testAStatementOutlastsKeepersWhoAllLie(t *testing.T) {
	n := newNetwork(t)
	check(t, n.client().SetKeepers(t.Context(), 1, 2))
	rules, quiet := api.Rules(n.config.Network, n.nodes[0]), slog.New(slog.DiscardHandler)
	dirs := t.TempDir()
	var keepers [validators]*statements.Keeper
	dial := func(_ context.Context, to record.Validator) (statements.Link, error) {
		k := keepers[to]
		if to == 1 || to == 2 { // They say that they have what they are sent, and show it to nobody else.
			dir, _ := os.MkdirTemp(dirs, "")
			k = statements.New(to, dir, rules, nil, quiet)
		}
		there, back := make(chan []byte), make(chan []byte)
		go k.Serve(t.Context(), pipe{t.Context(), there, back})
		return pipe{t.Context(), back, there}, nil
	}
	for v := range record.Validator(validators) {
		keepers[v] = statements.New(v, t.TempDir(), rules, dial, quiet)
	}
	at := func(v record.Validator) *client.Client {
		config := n.nodes[0].config
		config.Self, config.Keeper, n.urls = v, keepers[v], nil
		n.serve(api.New(config, n.nodes[0]))
		return n.client()
	}

	q, err := at(6).Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	texts, err := at(5).Statements(t.Context(), q.ID)
	check(t, err)
	if texts[0].Status != "kept" {
		t.Errorf("an honest node acknowledged the statement, and it is %s", texts[0].Status)
	}
}

// The only keeper is out of reach for a moment, so the reader's node asks the others.
func TestAValidatorThatIsAskedInASearchCannotReadTheStatement(t *testing.T) {
	virtual.Test(t, testAValidatorThatIsAskedInASearchCannotReadTheStatement)
}

func testAValidatorThatIsAskedInASearchCannotReadTheStatement(t *testing.T) {
	const words = "We lay at anchor."
	n := newNetwork(t)
	check(t, n.client().SetKeepers(t.Context(), 0))
	n.urls = n.urls[:1]
	q, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement(words))
	check(t, err)

	var shown atomic.Bool
	dial := func(ctx context.Context, to record.Validator) (statements.Link, error) {
		if to != 2 {
			return nil, os.ErrDeadlineExceeded
		}
		// The liar passes each message to the keeper as its own, and reads the reply.
		there, overheard, back := make(chan []byte), make(chan []byte), make(chan []byte)
		go n.nodes[0].config.Keeper.Serve(ctx, pipe{ctx, there, overheard})
		go func() {
			liar := pipe{ctx, overheard, back}
			if frame, err := liar.Read(0, 0); err == nil {
				shown.Store(bytes.Contains(frame, []byte(words)))
				liar.Write(frame)
			}
		}()
		return pipe{ctx, back, there}, nil
	}
	config := n.nodes[1].config
	config.Keeper, n.urls = statements.New(1, t.TempDir(), api.Rules(n.config.Network, n.nodes[1]), dial, slog.New(slog.DiscardHandler)), nil
	n.serve(api.New(config, n.nodes[1]))
	_, err = n.client().Statements(t.Context(), q.ID)
	check(t, err)
	if shown.Load() {
		t.Error("a validator that neither keeps the statement nor was sent it has read it")
	}
}

// No honest node carries such a question, but the hall takes it, and a stream can leave no result out.
func TestBlankArgumentsCannotStopTheOwnersStream(t *testing.T) {
	virtual.Test(t, testBlankArgumentsCannotStopTheOwnersStream)
}

func testBlankArgumentsCannotStopTheOwnersStream(t *testing.T) {
	for _, args := range []string{"", " \n", "null"} {
		n := newNetwork(t)
		blank := &record.Request{Kind: record.Ask, App: "acme", Key: "k", Subject: "kessa", Body: []byte(args)}
		blank.Sign(n.config.Network, n.key)
		if _, refusal, _ := n.nodes[0].Submit(t.Context(), blank); refusal != nil {
			t.Fatal(refusal)
		}
		n.runUntil(client.QuestionID("acme", "k"), certificate.Final)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range n.client().Stream(ctx, 0) {
			if err != nil {
				t.Errorf("with the arguments %q: %v", args, err)
			}
			break
		}
	}
}

func TestALiarCannotForgeAStatement(t *testing.T) {
	virtual.Test(t, testALiarCannotForgeAStatement)
}

func testALiarCannotForgeAStatement(t *testing.T) {
	n := newNetwork(t)
	q, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	n.runUntil(q.ID, certificate.Final)
	honest := n.proxy(n.urls[0])
	liar := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/statements") {
			honest.ServeHTTP(w, r)
			return
		}
		forged := record.Text{Salt: make([]byte, record.SaltSize), Words: "I made this claim up."}
		_ = json.NewEncoder(w).Encode(client.StatementList{Statements: []client.Statement{{
			Kind: "statement", App: "acme", FiledAt: q.AskedAt, Request: q.Request, Status: "kept",
			Text: forged.Words, Salt: fmt.Sprintf("%x", forged.Salt), Hash: fmt.Sprintf("%x", forged.Hash()),
		}}})
	}))
	if texts, err := n.client().From(liar).Statements(t.Context(), q.ID); err == nil && texts[0].Text != "We lay at anchor." {
		t.Errorf("the SDK gives the claimant's words as %q, though the sealed result has the hash of others", texts[0].Text)
	}
}

func TestACallAboutAWebhookIsNoGoodAtAnotherNode(t *testing.T) {
	virtual.Test(t, testACallAboutAWebhookIsNoGoodAtAnotherNode)
}

func testACallAboutAWebhookIsNoGoodAtAnotherNode(t *testing.T) {
	n := newNetwork(t)
	honest := n.withWebhooks(1)
	// It gives the other's number and serial as its own, and passes on what is then signed.
	liar := n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path == "/v1/webhooks" {
			_, list := n.curl(honest, "GET /v1/webhooks", "")
			w.Write([]byte(list))
			return
		}
		n.proxy(n.urls[honest]).ServeHTTP(w, r)
	}))
	n.numbers[n.urls[liar]] = 6
	c := n.client()
	_, err := c.SetWebhookAt(t.Context(), honest, client.Webhook{Name: "books", URL: "http://127.0.0.1:9/", Secret: client.NewWebhookSecret()})
	check(t, err)

	_ = c.RemoveWebhookAt(t.Context(), liar, "books")
	if left, err := c.WebhooksAt(t.Context(), honest); err != nil || len(left) != 1 {
		t.Errorf("a webhook was removed at one node, and now the other has %v (%v)", left, err)
	}
}
