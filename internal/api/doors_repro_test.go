package api_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/keeper"
	"github.com/tallyhall/tallyhall/internal/api/webhook"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/known"
	"github.com/tallyhall/tallyhall/internal/record"
)

// doorsServe adds a server to the network, and returns its number for curl.
func (n *network) doorsServe(handler http.Handler) int {
	web := httptest.NewServer(handler)
	n.t.Cleanup(web.Close)
	n.urls = append(n.urls, web.URL)
	return len(n.urls) - 1
}

// doorsWithWebhooks serves a node again, with webhooks.
func (n *network) doorsWithWebhooks(v int) int {
	board, err := webhook.Open(filepath.Join(n.t.TempDir(), "webhooks.json"), webhook.Config{AllowPrivate: true}, slog.New(slog.DiscardHandler))
	check(n.t, err)
	var running sync.WaitGroup
	running.Go(func() { board.Run(n.t.Context(), api.Feed(n.nodes[v])) })
	n.t.Cleanup(running.Wait)
	config := n.nodes[v].config
	config.Webhooks = board
	return n.doorsServe(api.New(config, n.nodes[v]))
}

// doorsReceiver returns a URL, and the bodies that are posted to it.
func doorsReceiver(t *testing.T) (string, <-chan string) {
	posted := make(chan string, 100)
	web := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		posted <- string(body)
	}))
	t.Cleanup(web.Close)
	return web.URL, posted
}

func doorsHears(lines <-chan string, word string) bool {
	for deadline := time.After(3 * time.Second); ; {
		select {
		case line, open := <-lines:
			if !open || strings.Contains(line, word) {
				return open
			}
		case <-deadline:
			return false
		}
	}
}

func doorsProxy(to string) *httputil.ReverseProxy {
	target, _ := url.Parse(to)
	return httputil.NewSingleHostReverseProxy(target)
}

// doorsFill puts many signed questions on the log at once.
func (n *network) doorsFill(contract string, count int, args, metadata string) (last string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for done := 0; done < count; {
		batch := new(record.Batch)
		for ; done < count && len(batch.Requests) < 250; done++ {
			r := record.Request{Kind: record.Ask, App: "acme", Key: fmt.Sprint(contract, "-", done), Subject: contract, Body: []byte(args)}
			if metadata != "" {
				r.Metadata = []byte(metadata)
			}
			r.Sign(n.config.Network, n.key)
			batch.Requests, last = append(batch.Requests, r), client.QuestionID("acme", r.Key)
		}
		n.append(batch)
		for _, reply := range n.nodes[0].replies {
			if reply.Refusal != nil {
				n.t.Fatalf("the hall refused a question: %+v", reply.Refusal)
			}
		}
	}
	return last
}

func (n *network) doorsPatientContract(id string) {
	_, err := n.client().Publish(n.t.Context(), []byte(strings.Replace(string(template), "name: port_closure", "name: patient\nappeal_window: 2h", 1)))
	check(n.t, err)
	check(n.t, n.client().Create(n.t.Context(), "patient", client.Policy{ID: id, Params: []byte(kessa), Cover: always}))
}

// A doorsBusyNode is an honest node whose log goes on while it answers.
type doorsBusyNode struct {
	*node
	beforeArchive func() // once, before the archive is first read
	afterScan     func() // once, after the first read of the hall that follows a sync
	synced        atomic.Bool
}

func (b *doorsBusyNode) Sync(ctx context.Context) error {
	defer b.synced.Store(true)
	return b.node.Sync(ctx)
}

func (b *doorsBusyNode) Read(read func(*hall.Hall)) {
	b.node.Read(read)
	if b.afterScan != nil && b.synced.Load() {
		b.afterScan()
	}
}

func (b *doorsBusyNode) Before(owner string, seq uint64, visit func(uint64, *record.Result) bool) error {
	if b.beforeArchive != nil {
		b.beforeArchive()
	}
	return b.node.Before(owner, seq, visit)
}

// Revoking and expiry.

func TestARevokedTokensWebhookStops(t *testing.T) {
	known.Bug(t, "D6")
	n := newNetwork(t)
	at := n.doorsWithWebhooks(1)
	stolen, key, err := n.client().NewToken(t.Context(), "stolen", []string{"read", "manage"}, time.Time{})
	check(t, err)
	thief, posted := doorsReceiver(t)
	n.expect(at, "POST /v1/webhooks", fmt.Sprintf(`{"name":"x","url":%q,"secret":%q}`, thief, client.NewWebhookSecret()), 200, `"name":"x"`, bearer(stolen))
	n.runUntil(n.ask("before-the-revocation"), certificate.Final)
	if !doorsHears(posted, "before-the-revocation") {
		t.Fatal("control: the webhook does not work")
	}

	check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
	n.expect(at, "GET /v1/questions", "", 401, "bad_credentials", bearer(stolen))
	n.runUntil(n.ask("after-the-revocation"), certificate.Final)
	if doorsHears(posted, "after-the-revocation") {
		t.Error("the holder of a revoked token is still sent every private claim")
	}
}

func TestANodeThatIsBehindHeedsARevocation(t *testing.T) {
	known.Bug(t, "D13")
	for name, attempt := range map[string]func(n *network, at int, stolen string){
		"a list": func(n *network, at int, stolen string) {
			if response, text := n.curl(at, "GET /v1/questions", "", bearer(stolen)); strings.Contains(text, "after-the-revocation") {
				n.t.Errorf("a revoked token got %d, with a claim that was asked after its revocation", response.StatusCode)
			}
		},
		"a webhook, at a node that knows it is catching up": func(n *network, at int, stolen string) {
			n.set(1, func(node *node) { node.replaying = true })
			body := fmt.Sprintf(`{"name":"x","url":"http://127.0.0.1:9/","secret":%q}`, client.NewWebhookSecret())
			if response, _ := n.curl(at, "POST /v1/webhooks", body, bearer(stolen)); response.StatusCode == 200 {
				n.t.Error("a revoked token set a webhook")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			at := n.doorsWithWebhooks(1)
			stolen, key, err := n.client().NewToken(t.Context(), "stolen", []string{"read", "manage"}, time.Time{})
			check(t, err)
			n.set(1, func(node *node) { node.lags = true })
			check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
			n.ask("after-the-revocation")
			n.expect(0, "GET /v1/questions", "", 401, "bad_credentials", bearer(stolen)) // control
			attempt(n, at, stolen)
		})
	}
}

func TestMakingAContractPrivateEndsAStrangersStream(t *testing.T) {
	known.Bug(t, "D13")
	n := newNetwork(t)
	c, ctx := n.client(), t.Context()
	check(t, c.Create(ctx, "port_closure", client.Policy{ID: "open", Params: []byte(kessa), Cover: always, Public: true}))
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, n.urls[0]+"/v1/events?contract=open", nil)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	lines := make(chan string, 1000)
	go func() {
		defer close(lines)
		for s := bufio.NewScanner(response.Body); s.Scan(); {
			lines <- s.Text()
		}
	}()
	decide := func(key string) string {
		q, err := c.Ask(ctx, "open", key, nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
		return q.ID
	}
	if decide("while-public"); !doorsHears(lines, "while-public") {
		t.Fatal("control: the stream does not work")
	}

	check(t, c.Amend(ctx, "open", "hide", client.Amendment{Public: new(false)}))
	n.expect(0, "GET /v1/questions/"+decide("now-private"), "", 401, "unauthenticated", nobody)
	if doorsHears(lines, "now-private") {
		t.Error("a stranger with no credentials is streamed a claim that was asked after the contract became private")
	}
}

func TestATokenCannotGainScopesOrLife(t *testing.T) {
	known.Bug(t, "D26")
	t.Run("read", func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("private")
		narrow, _, err := n.client().NewToken(t.Context(), "narrow", []string{"manage"}, time.Time{})
		check(t, err)
		n.expect(0, "GET /v1/questions/"+id, "", 403, "insufficient_scope", bearer(narrow)) // control
		n.curl(0, "POST /v1/contracts/kessa/amendments", `{"public":true}`, bearer(narrow))
		if response, _ := n.curl(0, "GET /v1/questions/"+id, "", nobody); response.StatusCode == 200 {
			t.Error("a token without the scope read has read a private claim, by making its contract public")
		}
	})
	t.Run("life", func(t *testing.T) {
		n := newNetwork(t)
		brief, key, err := n.client().NewToken(t.Context(), "brief", []string{"manage"}, time.Unix(1e9+3600, 0))
		check(t, err)
		public, secret, _ := ed25519.GenerateKey(nil)
		_ = n.clientWith(brief).Enrol(t.Context(), client.Application{Name: "heir", Key: public, Allowance: 1000, Admin: true})
		check(t, n.client().RevokeKey(t.Context(), key.PublicKey))
		if account, err := n.clientFor("heir", secret).Account(t.Context()); err == nil && account.Admin {
			t.Errorf("an hour's token, since revoked, has left an administrator's key with the scopes %v and no expiry", account.Key.Scopes)
		}
	})
}

// Lists and totals.

func TestTotalsCountAPayoutOnce(t *testing.T) {
	known.Bug(t, "D4")
	for _, target := range []string{"/v1/questions/totals", "/v1/questions?format=csv"} {
		n := newNetwork(t)
		n.doorsPatientContract("slow")
		n.runUntil(n.doorsFill("slow", 5001, "{}", ""), certificate.Accepted)
		id := n.ask("the-one-payout")
		n.runUntil(id, certificate.Accepted)

		// Its window closes between the node's look at the hall and its look at the archive.
		busy := &doorsBusyNode{node: n.nodes[0], beforeArchive: sync.OnceFunc(func() { n.runUntil(id, certificate.Final) })}
		at := n.doorsServe(api.New(n.nodes[0].config, busy))
		for _, when := range []string{"while a block is applied", "control, on a still log"} {
			_, text := n.curl(at, "GET "+target, "")
			var totals client.Totals
			if json.Unmarshal([]byte(text), &totals) != nil {
				if rows := strings.Count(text, "the-one-payout,acme,kessa,port_closure,final"); rows > 1 {
					t.Errorf("%s, %s: the one payout has %d final rows", target, when, rows)
				}
			} else if totals.Count != 5002 || totals.Paid > 100 {
				t.Errorf("%s, %s: count %d, final %d, paid %d; there are 5002 questions, and one has paid 100", target, when, totals.Count, totals.Final, totals.Paid)
			}
		}
	}
}

func TestAListOfResultsLeavesNoneOut(t *testing.T) {
	known.Bug(t, "D12")
	n := newNetwork(t)
	check(t, n.client().Create(t.Context(), "port_closure", client.Policy{ID: "rich", Params: []byte(strings.Replace(kessa, "150", "9000", 1)), Cover: always}))
	decide := func(key string) {
		q, err := n.client().Ask(t.Context(), "rich", key, nil)
		check(t, err)
		n.runUntil(q.ID, certificate.Final)
	}
	decide("first")
	n.set(1, func(node *node) { node.lags = true }) // It still says that it is caught up, as a real one does for ten seconds.
	decide("second")
	decide("third")

	// Nothing moves from here on.
	walk := func(nodes ...int) (keys []string) {
		for cursor, i := "", 0; i == 0 || cursor != ""; i++ {
			_, text := n.curl(nodes[min(i, len(nodes)-1)], "GET /v1/questions?paid=true&limit=1&cursor="+cursor, "")
			var page client.QuestionList
			check(t, json.Unmarshal([]byte(text), &page))
			for _, q := range page.Questions {
				keys = append(keys, q.Key)
			}
			cursor = page.Next
		}
		return keys
	}
	if got := fmt.Sprint(walk(0)); got != "[third second first]" {
		t.Fatalf("control: %s", got)
	}
	if got := fmt.Sprint(walk(0, 1)); got != "[third second first]" {
		t.Errorf("with the cursor passed to another honest node, the payouts are %s", got)
	}
	n.expect(1, "GET /v1/questions/totals?paid=true", "", 200, `"paid":300`)
}

func TestAListHasAQuestionThatComesOffTheShelf(t *testing.T) {
	known.Bug(t, "D12")
	n := newNetwork(t)
	n.doorsPatientContract("slow")
	id := n.doorsFill("slow", 1, "{}", "")
	n.runUntil(id, certificate.Accepted)
	n.runUntil(n.ask("time-passes"), certificate.Final)
	if n.nodes[0].hall.Census().Shelved != 1 {
		t.Fatal("control: it is not on the shelf")
	}
	busy := &doorsBusyNode{node: n.nodes[0], afterScan: sync.OnceFunc(func() {
		if _, err := n.client().Appeal(t.Context(), id, "a", ""); err != nil {
			t.Error(err)
		}
	})}
	at := n.doorsServe(api.New(n.nodes[0].config, busy))
	n.expect(at, "GET /v1/questions?status=open", "", 200, id) // It is open before, during and after.
	n.expect(at, "GET /v1/questions?status=open", "", 200, id) // control
}

func TestNoReadShowsAStatusGoingBackward(t *testing.T) {
	known.Bug(t, "D17")
	t.Run("search, at another node", func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("claim")
		n.set(1, func(node *node) { node.lags = true })
		n.runUntil(id, certificate.Final)
		n.expect(0, "GET /v1/search?q=claim", "", 200, `"status":"final"`)
		if _, text := n.curl(1, "GET /v1/search?q=claim", ""); strings.Contains(text, `"status":"pending"`) {
			t.Error("after final, a search shows the question as pending")
		}
	})
	t.Run("the overview, at the same node", func(t *testing.T) {
		n := newNetwork(t)
		id := n.ask("claim")
		n.runUntil(id, certificate.Accepted)
		n.expect(0, "GET /v1/overview", "", 200, id)
		n.runUntil(id, certificate.Final)
		n.expect(0, "GET /v1/questions/"+id, "", 200, `"status":"final"`)
		if _, text := n.curl(0, "GET /v1/overview", ""); strings.Contains(text, `"status":"accepted"`) {
			t.Error("after final, the overview shows the question as accepted")
		}
	})
}

// One lying node.

func TestAnAcknowledgedStatementIsKept(t *testing.T) {
	known.Bug(t, "D7")
	n := newNetwork(t)
	check(t, n.client().SetKeepers(t.Context(), 0, 1, 2))
	// Validator 6 carries requests to the log, and hands their texts to nobody.
	config := n.nodes[0].config
	config.Self = 6
	alone := func(ctx context.Context, _ record.Validator) (keeper.Link, error) {
		there, back := make(chan []byte), make(chan []byte)
		go config.Keeper.Serve(ctx, pipe{t.Context(), there, back})
		return pipe{t.Context(), back, there}, nil
	}
	config.Keeper = keeper.New(6, t.TempDir(), api.Rules(n.config.Network, n.nodes[0]), alone, slog.New(slog.DiscardHandler))
	liar := n.doorsServe(api.New(config, n.nodes[0]))

	for name, first := range map[string]int{"control": 0, "through-the-liar": liar} {
		q, err := n.client().From(first).Ask(t.Context(), "kessa", name, nil, client.WithStatement("We lay at anchor."))
		check(t, err)
		if texts, err := n.client().Statements(t.Context(), q.ID); err != nil || texts[0].Status != "kept" {
			t.Errorf("%s: Ask succeeded with a proved receipt, and the statement is %q (%v)", name, texts[0].Status, err)
		}
	}
}

func TestALiarCannotForgeAStatement(t *testing.T) {
	known.Bug(t, "D16")
	n := newNetwork(t)
	q, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	check(t, err)
	n.runUntil(q.ID, certificate.Final)
	honest := doorsProxy(n.urls[0])
	liar := n.doorsServe(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
	known.Bug(t, "D18")
	n := newNetwork(t)
	honest := n.doorsWithWebhooks(1)
	liar := n.doorsServe(doorsProxy(n.urls[honest])) // It gives the other's number as its own, and passes on what is then signed.
	c := n.client()
	_, err := c.SetWebhookAt(t.Context(), honest, client.Webhook{Name: "books", URL: "http://127.0.0.1:9/", Secret: client.NewWebhookSecret()})
	check(t, err)

	_ = c.RemoveWebhookAt(t.Context(), liar, "books")
	if left, err := c.WebhooksAt(t.Context(), honest); err != nil || len(left) != 1 {
		t.Errorf("a webhook was removed at one node, and now the other has %v (%v)", left, err)
	}
}

// doorsEavesdropper serves a node honestly, and keeps its last write to send again.
func (n *network) doorsEavesdropper() (at int, sendAgain func() int) {
	var last atomic.Pointer[func() int]
	honest := doorsProxy(n.urls[0])
	at = n.doorsServe(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(strings.NewReader(string(body)))
		method, path, header := r.Method, r.URL.Path, r.Header.Clone()
		last.Store(new(func() int {
			again, _ := http.NewRequest(method, n.urls[1]+path, strings.NewReader(string(body)))
			again.Header = header
			response, err := http.DefaultClient.Do(again)
			check(n.t, err)
			response.Body.Close()
			return response.StatusCode
		}))
		honest.ServeHTTP(w, r)
	}))
	return at, func() int { return (*last.Load())() }
}

func TestARefusedRequestStaysRefused(t *testing.T) {
	known.Bug(t, "D8")
	t.Run("a revoked key comes back", func(t *testing.T) {
		n := newNetwork(t)
		liar, sendAgain := n.doorsEavesdropper()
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
	t.Run("a claim is paid twice", func(t *testing.T) {
		n := newNetwork(t)
		liar, sendAgain := n.doorsEavesdropper()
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

// Idempotency across an application's own keys.

func TestAnAppealSentAgainUnderAnotherTokenIsTheSameAppeal(t *testing.T) {
	known.Bug(t, "D21")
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

func TestTheSameBodyIsTheSameQuestionUnderAnyToken(t *testing.T) {
	known.Bug(t, "D21")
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

// Strangers in other parties' lists.

func TestNobodyCanPutAClaimInAHoldersLists(t *testing.T) {
	known.Bug(t, "D27")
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
