package client_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

var token = record.Token("acme", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))

// A network can seal anything, so that tests can script what its nodes say.
type network struct {
	t       testing.TB
	id      record.Network
	group   seal.Group
	secrets []seal.Secret

	mu   sync.Mutex
	seen []client.Exchange
}

func newNetwork(t testing.TB) *network {
	group, secrets, err := seal.Deal(4, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return &network{t: t, id: record.Network{7}, group: group, secrets: secrets}
}

func (n *network) prove(statement record.Statement) client.Proof { return n.proveAll(statement)[0] }

// proveAll seals statements at one height.
func (n *network) proveAll(statements ...record.Statement) (proofs []client.Proof) {
	var leaves []record.Digest
	for _, statement := range statements {
		leaves = append(leaves, seal.Leaf(record.Encode(statement)))
	}
	tree := seal.NewTree(leaves)
	collector, _ := seal.NewCollector(n.id, n.group)
	root := tree.Root()
	height := 1 + uint64(binary.BigEndian.Uint32(root[:])) // of its own, or the network would have forked
	collector.Expect(height, tree.Root())
	for v, secret := range n.secrets {
		collector.Add(record.Validator(v), secret.Sign(n.id, height, tree.Root()))
	}
	seals, _, _ := collector.Combine(height + 1)
	for i, statement := range statements {
		proofs = append(proofs, tree.Prove(height, seals[0].Signature, i, record.Encode(statement)))
	}
	return proofs
}

func request(key string) *record.Request {
	return &record.Request{Kind: record.Ask, App: "acme", Key: key, Subject: "kessa", Body: []byte("{}")}
}

func (n *network) acknowledged(key string) client.Question {
	digest := request(key).Digest()
	return client.Question{
		ID: client.QuestionID("acme", key), Contract: "kessa", Request: digest.String(), Status: client.Pending, Rounds: 1, Args: []byte("{}"),
		Receipt: &client.Receipt{
			Request: digest.String(), Kind: "ask", App: "acme", Key: key, Subject: "kessa", Body: "{}",
			Proof: n.prove(record.Statement{Receipt: &digest}),
		},
	}
}

func (n *network) acknowledgedWith(statement string) client.Question {
	r, q := request("k"), n.acknowledged("k")
	r.Text = record.NewText(statement, r, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))).Hash()
	q.Request, q.Receipt = r.Digest().String(), client.ReceiptFor(r, n.prove(record.Statement{Receipt: new(r.Digest())}))
	return q
}

func (n *network) ended(key string, final bool) client.Question {
	result := record.Result{Question: record.QuestionFor("acme", key), Request: request(key).Digest(), Contract: "kessa", Rounds: 1, Reason: "split", Asked: request(key).Submission(), Owner: "acme"}
	if final {
		result.Final, result.Reason, result.Position, result.Answer, result.Award, result.Paid = true, "", 1, []byte(`{"note":"<53>"}`), 100, 60
	}
	q := client.Sealed(&result)
	q.Proof = new(n.prove(record.Statement{Result: &result}))
	return q
}

// client starts at the first of these nodes.
func (n *network) client(nodes ...http.HandlerFunc) *client.Client {
	return n.clientWith(20*time.Millisecond, nodes...)
}

// clientInTurn asks the next node only once the one before has failed, however busy the machine is.
func (n *network) clientInTurn(nodes ...http.HandlerFunc) *client.Client {
	return n.clientWith(time.Minute, nodes...)
}

func (n *network) clientWith(patience time.Duration, nodes ...http.HandlerFunc) *client.Client {
	config := client.Config{
		Token: token, Network: n.id.String(), PublicKey: n.group.Key.String(), Patience: patience,
		Observe: func(_ context.Context, x client.Exchange) {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.seen = append(n.seen, x)
		},
	}
	for _, node := range nodes {
		web := httptest.NewServer(node)
		n.t.Cleanup(web.Close)
		config.Nodes = append(config.Nodes, web.URL)
	}
	c, err := client.New(config)
	if err != nil {
		n.t.Fatal(err)
	}
	return c.From(0)
}

func says(q client.Question) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(q) }
}

func fails(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }
}

func hangs(_ http.ResponseWriter, r *http.Request) {
	_ = json.NewDecoder(r.Body).Decode(new(any)) // Only then does the server notice a client leaving.
	<-r.Context().Done()
}

func TestNoOneNodeCanStopOrFakeASubmission(t *testing.T) {
	n := newNetwork(t)
	unsealed, misnamed := n.acknowledged("k"), n.acknowledged("k")
	unsealed.Receipt.Proof = newNetwork(t).acknowledged("k").Receipt.Proof
	misnamed.ID = client.QuestionID("acme", "other")
	for name, bad := range map[string]http.HandlerFunc{
		"hangs": hangs, "is unsure": fails(503), "is busy": fails(429), "refuses": fails(422),
		"has no receipt":         says(client.Question{ID: unsealed.ID, Status: client.Pending}),
		"forges a receipt":       says(unsealed),
		"shows another receipt":  says(n.acknowledged("other")),
		"names another question": says(misnamed),
	} {
		n.seen = nil
		q, err := n.client(bad, says(n.acknowledged("k"))).Ask(t.Context(), "kessa", "k", nil)
		if err != nil || !reflect.DeepEqual(*q, n.acknowledged("k")) {
			t.Errorf("when the first node %s: %+v, %v", name, q, err)
		}
		for _, x := range n.seen {
			if x.Key != "k" || x.Node == 0 && (x.Err == nil || x.Proved) {
				t.Errorf("when the first node %s, the observer saw %+v", name, x)
			}
		}
	}
}

func TestTwoNodesMakeARefusal(t *testing.T) {
	for _, status := range []int{409, 429} {
		_, err := newNetwork(t).client(fails(status), fails(503), fails(status)).Ask(t.Context(), "kessa", "k", nil)
		if client.StatusCode(err) != status {
			t.Errorf("got %v, want %d", err, status)
		}
	}
}

func TestAThirdOfTheNodesCannotTurnARequestAway(t *testing.T) {
	n := newNetwork(t)
	for _, status := range []int{401, 403, 404, 409, 422} {
		// The honest are unsure at first, so every liar is sure to be heard.
		var lies atomic.Int32
		liar := func(w http.ResponseWriter, _ *http.Request) { lies.Add(1); w.WriteHeader(status) }
		honest := func(w http.ResponseWriter, r *http.Request) {
			if lies.Load() < 2 {
				w.WriteHeader(503)
			} else {
				says(n.acknowledged("k"))(w, r)
			}
		}
		if _, err := n.client(liar, liar, honest, honest, honest, honest, honest).Ask(t.Context(), "kessa", "k", nil); err != nil {
			t.Errorf("two nodes of seven said %d: %v", status, err)
		}
	}
}

func TestARefusalTakesOverAThirdAndTroublesFewMore(t *testing.T) {
	n := newNetwork(t)
	_, err := n.clientInTurn(slices.Repeat([]http.HandlerFunc{fails(409)}, 40)...).Ask(t.Context(), "kessa", "k", nil)
	if client.StatusCode(err) != 409 || len(n.seen) < 14 || len(n.seen) > 16 {
		t.Errorf("got %v from %d nodes", err, len(n.seen))
	}
}

func TestANodeThatFeignsBeingBusyIsNoSecondOpinion(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n := newNetwork(t)
		honest := says(n.acknowledged("k"))
		c := n.clientInMemory(20*time.Millisecond, fails(429), fails(429), honest, honest, honest, honest, honest)
		for liar := 0; liar < 2; { // until each has been shown wrong once
			if _, err := c.From(liar).Ask(t.Context(), "kessa", "k", nil); err == nil {
				liar++
			}
		}
		for i := range 40 {
			if _, err := c.From(i%2).Ask(t.Context(), "kessa", "k", nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestAThirdOfTheNodesCannotEndAWait(t *testing.T) {
	n := newNetwork(t)
	final, stuck := n.ended("k", true), n.acknowledged("k")
	stuck.Receipt = nil
	c := n.client(fails(404), fails(404), says(stuck), says(n.ended("other", true)), fails(503), says(final), says(final), says(final))
	if q, err := c.Wait(t.Context(), final.ID, client.UntilFinal); err != nil || q.Paid != 60 {
		t.Errorf("got %+v, %v", q, err)
	}
}

func TestUndeterminedIsAnError(t *testing.T) {
	n := newNetwork(t)
	c := n.client(func(w http.ResponseWriter, r *http.Request) {
		map[string]http.HandlerFunc{"POST": says(n.acknowledged("k")), "GET": says(n.ended("k", false))}[r.Method](w, r)
	})
	if q, err := c.Decide(t.Context(), "kessa", "k", nil); !errors.Is(err, client.ErrUndetermined) || q.Answer != nil {
		t.Errorf("got %+v, %v", q, err)
	}
}

// The test walks the struct, so a field added without a check fails it.
func TestAProofCoversEveryField(t *testing.T) {
	n := newNetwork(t)
	for field := range reflect.TypeFor[client.Question]().Fields() {
		q := n.ended("k", true)
		id := q.ID
		switch v := reflect.ValueOf(&q).Elem().FieldByIndex(field.Index); v.Kind() {
		case reflect.String:
			v.SetString("undetermined")
		case reflect.Bool:
			v.SetBool(true)
		case reflect.Int, reflect.Int64:
			v.SetInt(v.Int() + 1)
		case reflect.Uint64:
			v.SetUint(v.Uint() + 1)
		case reflect.Struct:
			if tokens, ok := v.Addr().Interface().(*client.Tokens); ok {
				tokens.Output++
			} else {
				v.Set(reflect.ValueOf(time.Unix(1e9, 0)))
			}
		case reflect.Slice:
			if v.Type().Elem().Kind() == reflect.String {
				v.Set(reflect.ValueOf([]string{"http://a.example"}))
			} else if quotes, ok := v.Addr().Interface().(*[]client.Quote); ok {
				*quotes = []client.Quote{{Passage: "It was closed."}}
			} else {
				v.SetBytes([]byte(`{"note":"47","note":"<53>"}`))
			}
		default:
			v.Set(reflect.New(v.Type().Elem()))
		}
		if _, err := n.client(says(q)).GetAt(t.Context(), 0, id, client.Now, 0); !errors.Is(err, client.ErrBadProof) {
			t.Errorf("with a false %s: %v", field.Name, err)
		}
	}
}

// Policies are bound for good to the name that Publish returns.
func TestALyingNodeCannotRenameATemplate(t *testing.T) {
	n, source := newNetwork(t), "name: port_closure\n"
	r := &record.Request{Kind: record.Publish, App: "acme", Body: []byte(source)}
	bound := record.Binding{Template: "port_closure", Terms: record.TemplateDigest(r.Body)}
	proof := n.prove(record.Statement{Receipt: new(r.Digest()), Bound: &bound})
	names := func(name, inReceipt string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			receipt := client.ReceiptFor(r, proof)
			receipt.Template = inReceipt
			_ = json.NewEncoder(w).Encode(client.Template{Name: name, Owner: r.App, Source: source, Receipt: receipt})
		}
	}
	for _, liar := range []http.HandlerFunc{names("port_c1osure", "port_closure"), names("port_c1osure", "port_c1osure")} {
		if got, err := n.client(liar, names("port_closure", "port_closure")).Publish(t.Context(), r.Body); err != nil || got.Name != "port_closure" {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestNoNodeIsSentTheToken(t *testing.T) {
	n := newNetwork(t)
	c := n.client(func(w http.ResponseWriter, r *http.Request) {
		if sent, _ := httputil.DumpRequest(r, true); strings.Contains(string(sent), token[3:67]) || r.Header.Get(client.HeaderSignature) == "" {
			t.Errorf("a node was sent %s", sent)
		}
		w.WriteHeader(http.StatusForbidden)
	})
	c.Ask(t.Context(), "kessa", "k", nil)
	c.Get(t.Context(), "q")
	c.AskAll(t.Context(), nil)
	for range c.Stream(t.Context(), 0) {
	}
}

func FuzzVerifier(f *testing.F) {
	n := newNetwork(f)
	verifier, _ := client.NewVerifier(n.id.String(), n.group.Key.String())
	for _, q := range []client.Question{n.ended("k", true), n.acknowledged("k")} {
		seed, _ := json.Marshal(q)
		f.Add(seed)
	}
	id := client.QuestionID("acme", "k")
	f.Fuzz(func(t *testing.T, data []byte) {
		var q client.Question
		if json.Unmarshal(data, &q) != nil {
			return
		}
		if verifier.Result(&q) == nil && (q.ID != id || q.Paid != 60) || verifier.Acknowledgement(&q) == nil && q.ID != id {
			t.Fatalf("believed %s", data)
		}
	})
}

func TestAClientActsAsTheApplicationThatItIsToldOrNotAtAll(t *testing.T) {
	for app, refused := range map[string]bool{"": false, "acme": false, "rival": true} {
		if _, err := client.New(client.Config{Nodes: []string{"http://127.0.0.1:1"}, Token: token, App: app}); (err != nil) != refused {
			t.Errorf("as %q, with acme's token: %v", app, err)
		}
	}
}

// Liars need not come in a row: each honest "still pending" sends the client on to another node, and the refusals are kept.
func TestLiarsCannotRefuseAQuestionThatWasAcknowledged(t *testing.T) {
	for _, c := range []struct{ nodes, liars, status int }{{40, 13, 404}, {40, 13, 422}, {40, 13, 402}, {7, 2, 429}} {
		n := newNetwork(t)
		acknowledged, pending, final := n.acknowledged("k"), n.acknowledged("k"), n.ended("k", true)
		pending.Receipt = nil
		refused := 0
		const calls = 5
		for range calls {
			n.mu.Lock() // The last call's handlers may still be running.
			n.seen = nil
			n.mu.Unlock()
			honest := func(w http.ResponseWriter, r *http.Request) {
				n.mu.Lock()
				windowOver := len(n.seen) > 2*c.nodes
				n.mu.Unlock()
				switch {
				case r.Method == http.MethodPost:
					says(acknowledged)(w, r)
				case windowOver:
					says(final)(w, r)
				default:
					time.Sleep(20 * time.Millisecond) // the wait's timeout
					says(pending)(w, r)
				}
			}
			nodes := slices.Concat(slices.Repeat([]http.HandlerFunc{honest}, c.nodes-c.liars), slices.Repeat([]http.HandlerFunc{fails(c.status)}, c.liars))
			if _, err := n.client(nodes...).Decide(t.Context(), "kessa", "k", nil); client.StatusCode(err) == c.status {
				refused++
			}
		}
		if refused > 0 {
			t.Errorf("%d liars of %d made Decide return %d for an acknowledged question, in %d calls of %d", c.liars, c.nodes, c.status, refused, calls)
		}
	}
}

// Operators who collude may well have neighbouring numbers, and AskAll takes its witnesses in the order of the list.
func TestLiarsSideBySideCannotRefuseABatch(t *testing.T) {
	n := newNetwork(t)
	row := func(result client.RowResult) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.BatchReply{Results: []client.RowResult{result}})
		}
	}
	liar, honest := row(client.RowResult{Problem: &client.Problem{Status: 422}}), row(client.RowResult{Question: new(n.acknowledged("k"))})
	c := n.clientWith(time.Minute, slices.Concat(slices.Repeat([]http.HandlerFunc{liar}, 13), slices.Repeat([]http.HandlerFunc{honest}, 27))...).From(-1)
	const calls = 200
	var turnedAway atomic.Int32
	var asking sync.WaitGroup
	for range calls {
		asking.Go(func() {
			if _, refused, _ := c.AskAll(t.Context(), []client.Row{{Contract: "kessa", Key: "k"}}); len(refused) > 0 {
				turnedAway.Add(1)
			}
		})
	}
	if asking.Wait(); turnedAway.Load() > 1 {
		t.Errorf("13 liars of 40 had a sound row refused in %d calls of %d", turnedAway.Load(), calls)
	}
}

func TestAClientsOwnReadsNeverGoBackward(t *testing.T) {
	n := newNetwork(t)
	final, pending := n.ended("k", true), n.acknowledged("k")
	pending.Receipt = nil
	c := n.client(says(final), says(pending), says(final), says(final))
	var statuses []string
	for node := range 2 {
		q, err := c.From(node).Get(t.Context(), final.ID)
		if err != nil {
			t.Fatal(err)
		}
		statuses = append(statuses, string(q.Status))
	}
	if got := strings.Join(statuses, ", "); got != "final, final" {
		t.Errorf("one client read %s, though its verifier holds the proof", got)
	}
}

func TestNoRefusalUndoesAProvedReceipt(t *testing.T) {
	n := newNetwork(t)
	taken := n.acknowledgedWith("We lay at anchor.")
	var asked atomic.Int32
	busyAtFirst := func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) <= 3 {
			fails(429)(w, r)
		} else {
			says(taken)(w, r)
		}
	}
	c := n.clientInTurn(says(taken), busyAtFirst, busyAtFirst, busyAtFirst)
	if _, err := c.Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor.")); err != nil {
		t.Error(err)
	}
}

func TestAProvedReceiptOutlastsTheSignatureThatItWasGivenFor(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		n, began := newNetwork(t), time.Now()
		taken := says(n.acknowledgedWith("We lay at anchor."))
		var asked atomic.Int32
		node := func(w http.ResponseWriter, r *http.Request) {
			switch since := time.Since(began); {
			case asked.Add(1) == 1 || since > 4*time.Minute:
				taken(w, r)
			case since < 3*time.Minute:
				fails(503)(w, r)
			default:
				fails(401)(w, r)
			}
		}
		c := n.clientInMemory(time.Second, node, node, node, node)
		if _, err := c.Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor.")); err != nil {
			t.Errorf("the question is on the log, and the caller is told: %v", err)
		}
	})
}

func TestABatchGathersManyWitnessesAtOnce(t *testing.T) {
	n := newNetwork(t)
	var asked atomic.Int32
	crowd := make(chan struct{})
	refuses := func(w http.ResponseWriter, r *http.Request) {
		switch turn := asked.Add(1); {
		case turn == 5:
			close(crowd)
		case turn == 4: // It answers only once another has been asked beside it.
			select {
			case <-crowd:
			case <-r.Context().Done():
			}
		}
		_ = json.NewEncoder(w).Encode(client.BatchReply{Results: []client.RowResult{{Problem: &client.Problem{Status: 404}}}})
	}
	c := n.clientInTurn(slices.Repeat([]http.HandlerFunc{refuses}, 40)...)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if _, refused, err := c.AskAll(ctx, []client.Row{{Contract: "kessa", Key: "k"}}); err != nil || len(refused) != 1 || asked.Load() < 14 {
		t.Errorf("%d nodes were asked: %v, %v", asked.Load(), refused, err)
	}
}

// An outage may outlast a signature, and the node that is back must not be sent one that has expired.
func TestAWriteIsSignedAgainBeforeItsSignatureExpires(t *testing.T) {
	virtual.Bubble(t, func(t *testing.T) {
		back := time.Now().Add(3 * record.SignatureLife)
		c := newNetwork(t).clientInMemory(time.Second, func(w http.ResponseWriter, r *http.Request) {
			if until, _ := strconv.ParseInt(r.Header.Get(client.HeaderUntil), 10, 64); time.Until(time.UnixMilli(until)) < time.Minute {
				t.Errorf("at %s it sent a signature that lasts until %s", time.Now(), time.UnixMilli(until))
				w.WriteHeader(http.StatusUnauthorized)
			} else if time.Now().Before(back) {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				w.WriteHeader(http.StatusNotFound)
			}
		})
		if _, err := c.Ask(t.Context(), "kessa", "k", nil); client.StatusCode(err) != http.StatusNotFound {
			t.Error(err)
		}
	})
}

// clientInMemory is clientWith without sockets, so that its clock can be simulated.
func (n *network) clientInMemory(patience time.Duration, nodes ...http.HandlerFunc) *client.Client {
	config := client.Config{Token: token, Network: n.id.String(), PublicKey: n.group.Key.String(), Patience: patience, HTTP: &http.Client{Transport: transport(nodes)}}
	for node := range nodes {
		config.Nodes = append(config.Nodes, "http://"+strconv.Itoa(node))
	}
	c, err := client.New(config)
	if err != nil {
		n.t.Fatal(err)
	}
	return c.From(0)
}

// A transport takes a request's host for the number of its node.
type transport []http.HandlerFunc

func (nodes transport) RoundTrip(r *http.Request) (*http.Response, error) {
	node, _ := strconv.Atoi(r.URL.Host)
	body, out := io.Pipe()
	reply := pipedReply{out, make(chan int, 1), http.Header{}}
	context.AfterFunc(r.Context(), func() { out.CloseWithError(r.Context().Err()) })
	go func() {
		nodes[node](reply, r.Clone(r.Context()))
		reply.Flush()
		out.Close()
	}()
	return &http.Response{StatusCode: <-reply.status, Header: reply.header, Body: body}, nil
}

type pipedReply struct {
	body   io.Writer
	status chan int // Only the first is read.
	header http.Header
}

func (p pipedReply) Header() http.Header { return p.header }
func (p pipedReply) Flush()              { p.WriteHeader(http.StatusOK) }

func (p pipedReply) WriteHeader(status int) {
	select {
	case p.status <- status:
	default:
	}
}

func (p pipedReply) Write(data []byte) (int, error) {
	p.Flush()
	return p.body.Write(data)
}

func TestNoLiarTurnsAStatusBackInARetryOrAList(t *testing.T) {
	n := newNetwork(t)
	final, pending := n.ended("k", true), n.acknowledged("k")
	final.Receipt = pending.Receipt
	shows := func(q client.Question) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				says(q)(w, r)
			} else if read := q; r.URL.Path != "/v1/questions" {
				read.Receipt = nil
				says(read)(w, r)
			} else {
				_ = json.NewEncoder(w).Encode(client.QuestionList{Questions: []client.Question{q}})
			}
		}
	}
	c := n.clientInTurn(shows(final), shows(pending), shows(final), shows(final))
	for node := range 2 {
		if q, err := c.From(node).Ask(t.Context(), "kessa", "k", nil); err != nil || q.Status != client.Final {
			t.Errorf("asked again at node %d, a final question is %+v (%v)", node, q, err)
		}
		for q, err := range c.From(node).Questions(t.Context(), client.Filter{}) {
			if q.Status != client.Final {
				t.Errorf("listed at node %d, a final question is %s (%v)", node, q.Status, err)
			}
		}
	}
}

// lists is a node that gives this page, and refuses any read of one question.
func lists(status int, code client.Code, questions ...client.Question) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/questions" {
			_ = json.NewEncoder(w).Encode(client.QuestionList{Questions: questions})
			return
		}
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(client.Problem{Code: code})
	}
}

func TestALiarCannotHaveMoreThanAPageReadAgain(t *testing.T) {
	n, honest := newNetwork(t), lists(http.StatusNotFound, client.CodeNotFound)
	invented := slices.Repeat([]client.Question{{ID: client.QuestionID("acme", "none")}}, 1001)
	c := n.clientInTurn(lists(http.StatusNotFound, client.CodeNotFound, invented...), honest, honest, honest)
	for q, err := range c.Questions(t.Context(), client.Filter{}) {
		t.Errorf("it lists %q (%v)", q.ID, err)
	}
	if len(n.seen) != 3 {
		t.Errorf("it made %d requests, where the liar's and two more would do", len(n.seen))
	}
}

func TestAReplyOfTooManyValuesIsNotParsedButALargeRecordIs(t *testing.T) {
	n, id := newNetwork(t), client.QuestionID("acme", "a")
	liar := func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"answer":{"a":[]},"key":"\\","rounds":[`+strings.Repeat("null,", 600_000)+`null]}`)
	}
	seat := client.Seat{Answer: []byte(`{"a":[` + strings.Repeat("1,", 63) + "1]}")}
	round := client.Round{Hearing: client.Hearing{Seats: slices.Repeat([]client.Seat{seat}, 400)}}
	large := client.Record{ID: id, Reason: strings.Repeat(`\"[{,`, 1<<18), Rounds: slices.Repeat([]client.Round{round}, 42)}
	honest := func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(large) }
	got, err := n.clientInTurn(liar, honest).Record(t.Context(), id)
	if err != nil {
		t.Fatal(err)
	} else if len(got.Rounds) != len(large.Rounds) {
		t.Errorf("the record has %d rounds", len(got.Rounds))
	}
}

func TestALongHistoryOfLargeParamsIsRead(t *testing.T) {
	params := `{"params":{"stations":[` + strings.Repeat("1,", 7000) + "1]}}"
	node := func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"revisions":[`+strings.Repeat(params+",", 99)+params+"]}")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if history, err := newNetwork(t).clientInTurn(node).PolicyHistory(ctx, "p"); len(history) != 100 {
		t.Errorf("it has %d versions: %v", len(history), err)
	}
}

// A list is one node's word, so its first node can leave questions out, rewind it or end it. It can invent none.
func TestALiarWhoIsAskedFirstChoosesWhatAListLeavesOut(t *testing.T) {
	n := newNetwork(t)
	a, b := n.acknowledged("a"), n.acknowledged("b")
	pages := func(byCursor map[string]client.QuestionList) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/questions" {
				lists(http.StatusNotFound, client.CodeNotFound)(w, r)
				return
			}
			_ = json.NewEncoder(w).Encode(byCursor[r.URL.Query().Get("cursor")])
		}
	}
	page := func(next string, questions ...client.Question) client.QuestionList {
		return client.QuestionList{Questions: questions, Next: next}
	}
	honest := pages(map[string]client.QuestionList{"": page("b", a), "a": page("b", a), "b": page("", b)})
	for name, c := range map[string]struct {
		liar http.HandlerFunc
		want []string
	}{
		"control":    {honest, []string{a.ID, b.ID}},
		"leaves out": {pages(map[string]client.QuestionList{"": page("b"), "b": page("", b)}), []string{b.ID}},
		"ends":       {pages(map[string]client.QuestionList{"": page("", a)}), []string{a.ID}},
		"rewinds":    {pages(map[string]client.QuestionList{"": page("a", a), "a": page("", a)}), []string{a.ID}},
		"repeats":    {pages(map[string]client.QuestionList{"": page("", a, a)}), []string{a.ID}},
		"invents":    {pages(map[string]client.QuestionList{"": page("", n.acknowledged("none"))}), nil},
	} {
		var got []string
		for q, err := range n.clientInTurn(c.liar, honest, honest, honest).Questions(t.Context(), client.Filter{}) {
			if err != nil {
				t.Fatal(err)
			}
			got = append(got, q.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it lists %v, not %v", name, got, c.want)
		}
	}
}

func TestAListIsNotCutShortInSilenceByARevocation(t *testing.T) {
	n, behind := newNetwork(t), lists(http.StatusUnauthorized, client.CodeBadCredentials)
	c := n.clientInTurn(lists(http.StatusUnauthorized, client.CodeBadCredentials, n.acknowledged("k")), behind, behind, behind)
	var last error
	for _, last = range c.Questions(t.Context(), client.Filter{}) {
	}
	if client.ErrorCode(last) != client.CodeBadCredentials {
		t.Errorf("it ended with %v", last)
	}
}

func TestAReceiptOfThisCallProvesAnOpenStatusByItself(t *testing.T) {
	for name, c := range map[string]struct {
		sealedAccepted bool
		age            int64
		says, want     client.Status
		asked          int
	}{
		"pending":                    {false, 0, client.Pending, client.Pending, 1},
		"accepted":                   {true, 0, client.Accepted, client.Accepted, 1},
		"ahead of its receipt":       {false, 0, client.Accepted, client.Pending, 1},
		"behind its receipt":         {true, 0, client.Pending, client.Final, 3},
		"an earlier call's, pending": {false, 1, client.Pending, client.Final, 3},
	} {
		n := newNetwork(t)
		final := n.ended("k", true)
		final.Receipt = n.acknowledged("k").Receipt
		first := func(w http.ResponseWriter, r *http.Request) {
			q := n.acknowledged("k")
			until, _ := strconv.ParseInt(r.Header.Get(client.HeaderUntil), 10, 64)
			q.Receipt.Proof = n.prove(record.Statement{Receipt: new(request("k").Digest()), Until: until - c.age, Accepted: c.sealedAccepted})
			if q.Status = c.says; c.says == client.Accepted {
				q.Answer, q.Award = []byte("{}"), 100
			}
			says(q)(w, r)
		}
		q, err := n.clientInTurn(first, says(final), says(final), says(final)).Ask(t.Context(), "kessa", "k", nil)
		if err != nil || q.Status != c.want || q.Status == client.Pending && q.Award != 0 || len(n.seen) != c.asked {
			t.Errorf("%s: %+v from %d nodes (%v)", name, q, len(n.seen), err)
		}
	}
}
