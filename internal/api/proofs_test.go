package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A crowd is a client that lists 400 nodes. They are the network's two under many names, but for the first, which may lie.
type crowd struct {
	*client.Client
	honest  []http.Handler
	lie     func(*httptest.ResponseRecorder)
	carried atomic.Int64

	mu   sync.Mutex
	seen []client.Exchange
}

func (n *network) crowd() *crowd {
	c := new(crowd)
	for _, node := range n.nodes {
		c.honest = append(c.honest, api.New(node.config, countingNode{node, &c.carried}))
	}
	config := client.Config{Token: token, Network: n.config.Network.String(), PublicKey: n.group.Key.String(), Patience: time.Minute, HTTP: &http.Client{Transport: c}}
	config.Observe = func(_ context.Context, x client.Exchange) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.seen = append(c.seen, x)
	}
	for v := range 400 {
		config.Nodes = append(config.Nodes, fmt.Sprint("http://127.0.0.1:", 1+v))
	}
	all, err := client.New(config)
	check(n.t, err)
	c.Client = all.From(0)
	return c
}

func (c *crowd) RoundTrip(r *http.Request) (*http.Response, error) {
	port, _ := strconv.Atoi(r.URL.Port())
	reply := httptest.NewRecorder()
	c.honest[port%len(c.honest)].ServeHTTP(reply, r)
	if port == 1 && c.lie != nil {
		c.lie(reply)
	}
	return reply.Result(), nil
}

// exchanges returns those since it was last called.
func (c *crowd) exchanges() (seen []client.Exchange) {
	seen, c.seen = c.seen, nil
	return seen
}

// altering has the liar change its honest reply.
func altering[T any](change func(*T)) func(*httptest.ResponseRecorder) {
	return func(reply *httptest.ResponseRecorder) {
		var said T
		_ = json.Unmarshal(reply.Body.Bytes(), &said)
		change(&said)
		replying(reply.Code, said)(reply)
	}
}

func replying(status int, body any) func(*httptest.ResponseRecorder) {
	return func(reply *httptest.ResponseRecorder) {
		reply.Code = status
		reply.Body.Reset()
		_ = json.NewEncoder(reply.Body).Encode(body)
	}
}

func (c *crowd) mustCatchTheLiar(t *testing.T, lie string) {
	t.Helper()
	if seen := c.exchanges(); len(seen) != 2 || !errors.Is(seen[0].Err, client.ErrBadProof) {
		t.Errorf("%s: %d requests, and the liar's got %v", lie, len(seen), seen[0].Err)
	}
}

func TestOneNodeOfManyProvesAnOpenQuestion(t *testing.T) {
	virtual.Test(t, testOneNodeOfManyProvesAnOpenQuestion)
}

func testOneNodeOfManyProvesAnOpenQuestion(t *testing.T) {
	n := newNetwork(t)
	c, id := n.crowd(), n.ask("k")
	read := func(when string, want client.Status) {
		t.Helper()
		q, err := c.Get(t.Context(), id)
		check(t, err)
		if seen := c.exchanges(); q.Status != want || len(seen) != 1 || !seen[0].Proved {
			t.Fatalf("%s it is %s, after %d requests", when, q.Status, len(seen))
		}
		plain, err := n.client().GetAt(t.Context(), 0, id, client.Now, 0)
		check(t, err)
		plain.OpenProof = q.OpenProof
		if !reflect.DeepEqual(q, plain) {
			t.Errorf("%s the proof shows\n%+v\nand a node\n%+v", when, q, plain)
		}
	}
	read("at first", client.Pending)
	n.runUntil(id, certificate.Accepted)
	read("with an answer", client.Accepted)
	_, err := n.client().Appeal(t.Context(), id, "a", "")
	check(t, err)
	read("under appeal", client.Accepted)
	n.fill("kessa", 1<<registerDepth, "{}", "")
	if qid, _ := record.ParseQuestionID(id); n.nodes[0].openTree.Has(qid) {
		t.Fatal("the register is not bounded")
	}
	read("once others have pushed it out", client.Accepted)
}

func TestNoFieldOfAProvedOpenQuestionCanBeFalsified(t *testing.T) {
	virtual.Test(t, testNoFieldOfAProvedOpenQuestionCanBeFalsified)
}

func testNoFieldOfAProvedOpenQuestionCanBeFalsified(t *testing.T) {
	n := newNetwork(t)
	n.patientContract("long")
	c, id := n.crowd(), n.fill("long", 1, "{}", "")
	n.runUntil(id, certificate.Accepted)
	lies := map[string]func(*client.Question){
		"a later window":     func(q *client.Question) { q.Windows.Payer.Until = q.Windows.Payer.Until.Add(time.Second) },
		"no appeals left":    func(q *client.Question) { q.Windows.Claimant.AppealsLeft = 0 },
		"other challenges":   func(q *client.Question) { q.OpenProof.Challenges = append(q.OpenProof.Challenges, make([]byte, 16)...) },
		"no time":            func(q *client.Question) { q.OpenProof.Time = q.OpenProof.Since },
		"no seal of its age": func(q *client.Question) { q.OpenProof.Since = q.OpenProof.Time },
	}
	for field := range reflect.TypeFor[client.Question]().Fields() {
		if slices.Contains([]string{"Rounds", "Tokens", "Parked", "WaitsBehind"}, field.Name) {
			continue
		}
		lies[field.Name] = func(q *client.Question) {
			value := reflect.ValueOf(q).Elem().FieldByIndex(field.Index)
			for _, other := range []any{"pending", int64(7), 7, uint64(7), !q.Appealable, true, time.Unix(7, 0), json.RawMessage(`{"a":7}`), []string{"a"}, []client.Quote{{Passage: "a"}}} {
				if v := reflect.ValueOf(other); v.Kind() == value.Kind() && v.CanConvert(field.Type) && !reflect.DeepEqual(other, value.Interface()) {
					value.Set(v.Convert(field.Type))
					return
				}
			}
			value.Set(reflect.New(field.Type.Elem()))
		}
	}
	for name, lie := range lies {
		c.lie = altering(lie)
		_, err := c.Get(t.Context(), id)
		check(t, err)
		c.mustCatchTheLiar(t, name)
	}
}

func TestALiarCannotPassOffAnOldProofAsNews(t *testing.T) {
	virtual.Test(t, testALiarCannotPassOffAnOldProofAsNews)
}

func testALiarCannotPassOffAnOldProofAsNews(t *testing.T) {
	n := newNetwork(t)
	n.patientContract("long")
	c, id := n.crowd(), client.QuestionID("acme", "long-0")
	_, err := c.Get(t.Context(), id)
	absent, _ := errors.AsType[*client.Problem](err)
	if seen := c.exchanges(); client.ErrorCode(err) != client.CodeNotFound || len(seen) != 1 {
		t.Fatalf("a question that was never asked took %d requests, and got %v", len(seen), err)
	}
	n.fill("long", 1, "{}", "")
	pending, err := c.Get(t.Context(), id)
	check(t, err)
	n.runUntil(id, certificate.Accepted)
	c.exchanges()
	withNewChallenge := func(old, fresh *client.OpenProof) *client.OpenProof {
		return &client.OpenProof{Entry: old.Entry, Time: old.Time, Since: fresh.Since, Challenges: fresh.Challenges}
	}
	for name, lie := range map[string]func(*httptest.ResponseRecorder){
		"an old reply": replying(http.StatusOK, pending),
		"an old 404":   replying(http.StatusNotFound, absent),
		"an old entry": altering(func(q *client.Question) {
			proof := withNewChallenge(pending.OpenProof, q.OpenProof)
			*q = *pending
			q.OpenProof = proof
		}),
		"an old time": altering(func(q *client.Question) {
			q.OpenProof.Time = pending.OpenProof.Time
			*q, _ = q.Proving(q.OpenProof)
		}),
		"an old 404 with a new challenge": func(reply *httptest.ResponseRecorder) {
			forged := *absent
			altering(func(q *client.Question) { forged.OpenProof = withNewChallenge(absent.OpenProof, q.OpenProof) })(reply)
			replying(http.StatusNotFound, forged)(reply)
		},
	} {
		c.lie = lie
		if q, err := c.Get(t.Context(), id); err != nil || q.Status != client.Accepted {
			t.Errorf("%s: got %+v, %v", name, q, err)
		}
		c.mustCatchTheLiar(t, name)
	}
}

func TestOneNodeOfManyProvesARefusal(t *testing.T) {
	n := newNetwork(t)
	c, id := n.crowd(), n.ask("k")
	refused := func(code client.Code, err error) *client.Problem {
		t.Helper()
		p, _ := errors.AsType[*client.Problem](err)
		if seen, copies := c.exchanges(), c.carried.Swap(0); client.ErrorCode(err) != code || p.Proof == nil || len(seen) != 1 || copies != 1 {
			t.Fatalf("%s took %d requests and %d copies, and got %v", code, len(seen), copies, err)
		}
		return p
	}
	_, err := c.Ask(t.Context(), "no-such", "other", nil)
	refused(client.CodeNotFound, err)
	_, err = c.Ask(t.Context(), "kessa", "k", []byte(`{"incident":"another"}`))
	refused(client.CodeKeyReused, err)
	_, err = c.Appeal(t.Context(), id, "a", "")
	early := refused(client.CodeNotAppealable, err)

	n.runUntil(id, certificate.Accepted)
	c.lie = replying(early.Status, early)
	_, err = c.Appeal(t.Context(), id, "a", "")
	check(t, err)
	c.mustCatchTheLiar(t, "the refusal of an earlier signature")

	n.runUntil(id, certificate.Final)
	c.lie = nil
	c.carried.Store(0)
	_, err = c.Appeal(t.Context(), id, "late", "")
	refused(client.CodeNotAppealable, err)
	c.lie = altering(func(p *client.Problem) { p.Code = client.CodeAnswerChanged })
	if _, err = c.Appeal(t.Context(), id, "later", ""); client.ErrorCode(err) != client.CodeNotAppealable {
		t.Error(err)
	}
	c.mustCatchTheLiar(t, "another code")
}

// The hall refuses any copy of an appeal once its question has ended. A liar could carry one just to have that proved.
func TestNoSealSaysThatAnAppealWhichWasTakenIsRefused(t *testing.T) {
	virtual.Test(t, testNoSealSaysThatAnAppealWhichWasTakenIsRefused)
}

func testNoSealSaysThatAnAppealWhichWasTakenIsRefused(t *testing.T) {
	n := newNetwork(t)
	id := n.ask("k")
	n.runUntil(id, certificate.Accepted)
	_, err := n.client().Appeal(t.Context(), id, "a", "")
	check(t, err)
	n.runUntil(id, certificate.Final)
	for key, proved := range map[string]bool{"a": false, "late": true} {
		r := record.Request{Kind: record.Appeal, App: "acme", Key: key, Subject: id, Until: time.Now().UnixMilli()}
		r.Sign(n.config.Network, n.key)
		_, refusal, _ := n.nodes[0].Submit(t.Context(), &r)
		if spent := n.nodes[0].replies[0].Spent != nil; refusal == nil || spent != proved {
			t.Errorf("appeal %q: refused with %v, and sealed: %t", key, refusal, spent)
		}
	}
}

func TestAStatementGoesToThirteenNodesAndOnTheLogOnce(t *testing.T) {
	virtual.Test(t, testAStatementGoesToThirteenNodesAndOnTheLogOnce)
}

func testAStatementGoesToThirteenNodesAndOnTheLogOnce(t *testing.T) {
	c := newNetwork(t).crowd()
	_, err := c.Ask(t.Context(), "kessa", "k", nil, client.WithStatement("We lay at anchor."))
	if seen := c.exchanges(); err != nil || len(seen) != 13 || c.carried.Load() != 1 {
		t.Errorf("%d requests, and %d copies on the log: %v", len(seen), c.carried.Load(), err)
	}
}
