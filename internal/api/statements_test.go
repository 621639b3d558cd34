package api_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"hash/crc32"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/api"
	"github.com/tallyhall/tallyhall/internal/api/statements"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/lab/virtual"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// A carrier is an honest node, with a say in when and how its next block comes.
type carrier struct {
	*node
	beforeBlock func()
	logTime     func() time.Time
}

func (c carrier) Submit(ctx context.Context, r *record.Request) (seal.Proof, *accounts.Refusal, error) {
	if c.beforeBlock != nil {
		c.beforeBlock()
	}
	if c.logTime == nil {
		return c.node.Submit(ctx, r)
	}
	time.Sleep(300 * time.Millisecond) // A block takes longer than a keeper.
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[0].lags, c.nodes[1].lags = true, true
	c.append(&record.Batch{Records: record.Records{Requests: []record.Request{*r}}})
	c.log[len(c.log)-1].Time = c.logTime()
	c.nodes[0].catchUp()
	c.nodes[1].catchUp()
	return c.receipts[r.Digest()], c.replies[0].Refusal, nil
}

// A first attempt left its text with the keeper and never reached the log, as in an outage. The keeper's review
// then falls between the second attempt's "I have it" and its block.
func TestAStatementThatIsSentAgainIsNoOrphan(t *testing.T) {
	virtual.Test(t, testAStatementThatIsSentAgainIsNoOrphan)
}

func testAStatementThatIsSentAgainIsNoOrphan(t *testing.T) {
	for name, age := range map[string]time.Duration{"control": time.Minute, "sent again after a quarter of an hour": 15 * time.Minute} {
		n, dir := newNetwork(t), t.TempDir()
		check(t, n.client().SetKeepers(t.Context(), 0))
		r := record.Request{Kind: record.Ask, App: "acme", Key: "k", Subject: "kessa", Body: []byte("{}")}
		text := record.NewText("We lay at anchor.", &r, n.key)
		r.Text = text.Hash()
		entry := record.Encode(&statements.Entry{
			Question: record.QuestionFor("acme", "k"), Request: r.Digest(), Contract: "kessa", Author: "acme", Unix: time.Now().Add(-age).UnixMilli(), Text: text,
		})
		file := filepath.Join(dir, "texts")
		header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(entry))), crc32.ChecksumIEEE(entry))
		check(t, os.WriteFile(file, append(header, entry...), 0o600))

		config := n.nodes[0].config
		alone := func(context.Context, record.Validator) (statements.Link, error) { return nil, os.ErrDeadlineExceeded }
		config.Keeper = statements.New(0, dir, api.Rules(n.config.Network, n.nodes[0]), alone, slog.New(slog.DiscardHandler))
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		at := n.serve(api.New(config, carrier{node: n.nodes[0], beforeBlock: sync.OnceFunc(func() {
			time.Sleep(500 * time.Millisecond)
			running.Go(func() { config.Keeper.Run(t.Context()) }) // It begins with a review, as it does every hour.
			time.Sleep(500 * time.Millisecond)
		})}))

		_, err := n.client().From(at).Ask(t.Context(), "kessa", "k", nil, client.WithStatement(text.Words))
		check(t, err)
		if kept, _ := os.ReadFile(file); !bytes.Contains(kept, []byte(text.Words)) {
			t.Errorf("%s: the question is acknowledged, and its only keeper has destroyed the statement", name)
		}
	}
}

func TestAReasonAfterAnErasureIsKeptByASlowClock(t *testing.T) {
	virtual.Test(t, testAReasonAfterAnErasureIsKeptByASlowClock)
}

func testAReasonAfterAnErasureIsKeptByASlowClock(t *testing.T) {
	for name, slow := range map[string]time.Duration{"control": 0, "the keepers' clocks are ten seconds slow": 10 * time.Second} {
		n := newNetwork(t)
		n.patientContract("slow")
		id := n.fill("slow", 1, "{}", "")
		n.runUntil(id, certificate.Accepted)
		at := n.serve(api.New(n.nodes[0].config, carrier{node: n.nodes[0], logTime: func() time.Time { return time.Now().Add(slow) }}))
		c := n.client().From(at)

		check(t, c.Erase(t.Context(), "slow", id))
		time.Sleep(100 * time.Millisecond)
		_, err := c.Appeal(t.Context(), id, "a", "It was 31 hours.")
		check(t, err)
		if texts, err := c.Statements(t.Context(), id); err != nil || texts[0].Status != "kept" {
			t.Errorf("%s: the appeal is acknowledged, and its reason is %q (%v)", name, texts[0].Status, err)
		}
	}
}

// A text that came with a refused request is on no record, so only the log's later course shows that it is erased.
func TestAnErasedTextDoesNotStayWithARefusedRequest(t *testing.T) {
	const words = "Our cook fell ill."
	for name, late := range map[string]bool{"it came before the erasure": false, "a slow keeper gets it afterward": true} {
		virtual.Run(t, name, func(t *testing.T) {
			n := newNetwork(t)
			q, err := n.client().Ask(t.Context(), "kessa", "k", nil, client.WithStatement(words))
			check(t, err)
			refused := func() {
				n.keepText(record.Request{Kind: record.Ask, Key: "k", Subject: "kessa", Body: []byte(`{"incident":"another"}`)}, words)
				n.keepText(record.Request{Kind: record.Appeal, Key: "early", Subject: q.ID}, "An early reason.")
			}

			if !late {
				refused()
			}
			n.expect(0, "POST /v1/questions/"+q.ID+"/erasures", "{}", 202, "erase")
			if late {
				refused()
			}
			n.awaitText(words, false)
			n.runUntil(q.ID, certificate.Final) // Until then, the appeal could have been taken.
			n.awaitText("An early reason.", false)
		})
	}
}

// The question stays open and the signature good, but the log has noted that it is refused.
func TestARefusedAppealsReasonDoesNotOutlastAnErasure(t *testing.T) {
	virtual.Test(t, testARefusedAppealsReasonDoesNotOutlastAnErasure)
}

func testARefusedAppealsReasonDoesNotOutlastAnErasure(t *testing.T) {
	const words = "An early reason."
	n := newNetwork(t)
	c, id := n.client(), n.ask("k")
	n.keepText(record.Request{Kind: record.Appeal, Key: "early", Subject: id}, words)
	if _, err := c.Appeal(t.Context(), id, "early", words); client.ErrorCode(err) != client.CodeNotAppealable {
		t.Fatalf("control: %v", err)
	}
	n.awaitText(words, true)
	check(t, c.Erase(t.Context(), "kessa", id))
	n.awaitText(words, false)

	n.runUntil(id, certificate.Accepted)
	_, err := c.Appeal(t.Context(), id, "early", words)
	check(t, err)
	if texts, err := c.Statements(t.Context(), id); err != nil || texts[0].Text != words {
		t.Errorf("signed again after the erasure, its reason is %+v (%v)", texts, err)
	}
}

// keepText has the first node keep the words of a request, as it would for a carrier that expects the log to take that.
func (n *network) keepText(r record.Request, words string) {
	text := record.NewText(words, &r, n.key)
	r.App, r.Text, r.Until = "acme", text.Hash(), time.Now().Add(record.SignatureLife).UnixMilli()
	r.Sign(n.config.Network, n.key)
	check(n.t, n.nodes[0].config.Keeper.Keep(n.t.Context(), statements.Roster{Named: 1, Order: []record.Validator{0}}, &r, text))
}

// awaitText waits until some words are on the first node's disk, or are not.
func (n *network) awaitText(words string, there bool) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if kept, _ := os.ReadFile(filepath.Join(n.nodes[0].dir, "texts")); bytes.Contains(kept, []byte(words)) == there {
			return
		} else if time.Now().After(deadline) {
			n.t.Fatalf("%q is on the keeper's disk: %v", words, !there)
		}
	}
}

// A lying node shows an appeal to a thief with one of the application's tokens. The thief signs it too, while it is too early, and is refused.
func TestAnotherKeysRefusalDestroysNoReason(t *testing.T) {
	virtual.Test(t, testAnotherKeysRefusalDestroysNoReason)
}

func testAnotherKeysRefusalDestroysNoReason(t *testing.T) {
	const words = "It was 31 hours."
	n := newNetwork(t)
	c, id := n.client(), n.ask("k")
	token := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{51}, ed25519.SeedSize))
	submit := func(r record.Request, key ed25519.PrivateKey) *accounts.Refusal {
		r.Until = time.Now().Add(2 * record.SignatureLife).UnixMilli()
		r.Sign(n.config.Network, key)
		_, refusal, err := n.nodes[1].Submit(t.Context(), &r)
		check(t, err)
		return refusal
	}
	added, err := json.Marshal(record.Key{Public: token.Public().(ed25519.PublicKey), Scopes: record.Appeal.Scope()})
	check(t, err)
	if refusal := submit(record.Request{Kind: record.AddKey, App: "acme", Key: "token", Body: added}, n.key); refusal != nil {
		t.Fatal(refusal)
	}
	check(t, c.Erase(t.Context(), "kessa", id))

	appeal := record.Request{Kind: record.Appeal, App: "acme", Key: "a", Subject: id}
	text := record.NewText(words, &appeal, n.key)
	appeal.Text = text.Hash()
	if submit(appeal, token) == nil {
		t.Fatal("control: it has appealed before the answer")
	}
	n.runUntil(id, certificate.Accepted)
	appeal.Until = time.Now().Add(record.SignatureLife).UnixMilli()
	appeal.Sign(n.config.Network, n.key)
	check(t, n.nodes[0].config.Keeper.Keep(t.Context(), statements.Roster{Named: 1, Order: []record.Validator{0}}, &appeal, text))
	if _, refusal, err := n.nodes[0].Submit(t.Context(), &appeal); refusal != nil || err != nil {
		t.Fatal(refusal, err)
	}
	if texts, err := c.Statements(t.Context(), id); err != nil || texts[0].Text != words {
		t.Errorf("the keeper confirmed the reason and the log took the appeal, and the reason is %+v (%v)", texts, err)
	}
}

// reasonAfterAnErasure has node 1 keep the reason of an appeal that followed an erasure. It returns the question, and the erasure's height.
func (n *network) reasonAfterAnErasure(words string) (id string, erasure int) {
	id = n.ask("k")
	n.runUntil(id, certificate.Accepted)
	c := n.client()
	check(n.t, c.SetKeepers(n.t.Context(), 1))
	check(n.t, c.Erase(n.t.Context(), "kessa", id))
	n.set(0, func(*node) { erasure = len(n.log) })
	_, err := c.From(1).Appeal(n.t.Context(), id, "a", words)
	check(n.t, err)
	return id, erasure
}

// A replayer is a node that has been restarted, and has got only so far with its log.
type replayer struct {
	*node
	early *hall.Hall
}

func (n *network) replayTo(height int) *replayer {
	n.mu.Lock()
	defer n.mu.Unlock()
	books := accounts.Host{Signed: func(*record.Request, ed25519.PublicKey) bool { return true }}
	early, err := hall.New(n.epoch.Hall, hall.Host{Host: books, Archive: archive{new(node)}, Serves: func(record.Validator) bool { return true }})
	check(n.t, err)
	for _, block := range n.log[:height] {
		early.Apply(block)
	}
	return &replayer{node: n.nodes[0], early: early}
}

func (r *replayer) Health() api.Health { return api.Health{} }

func (r *replayer) Read(read func(*hall.Hall)) {
	r.node.Read(func(*hall.Hall) { read(r.early) })
}

// A copy from a repair has no signature to say that its request may still come.
func TestAReplayedErasureDestroysNoLaterReason(t *testing.T) {
	const words = "It was 31 hours."
	n, quiet := newNetwork(t), slog.New(slog.DiscardHandler)
	id, erasure := n.reasonAfterAnErasure(words)
	question, _ := record.ParseQuestionID(id)
	check(t, n.client().SetKeepers(t.Context(), 0))
	n.awaitText(words, true)
	repaired, err := os.ReadFile(filepath.Join(n.nodes[0].dir, "texts"))
	check(t, err)
	restart := func(t *testing.T) (dir string, rules statements.Rules) {
		dir = t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "texts"), repaired, 0o600))
		return dir, api.Rules(n.config.Network, n.replayTo(erasure))
	}
	has := func(dir string) bool {
		kept, _ := os.ReadFile(filepath.Join(dir, "texts"))
		return bytes.Contains(kept, []byte(words))
	}

	t.Run("at a keeper", func(t *testing.T) {
		dir, rules := restart(t)
		k := statements.New(0, dir, rules, nil, quiet)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		k.OnErasure(question)
		if k.Run(ctx); !has(dir) {
			t.Error("nobody erased the reason, and its keeper has destroyed it")
		}
	})
	t.Run("at one that has left", func(t *testing.T) {
		dir, rules := restart(t)
		heirs := t.TempDir()
		heir := statements.New(1, heirs, api.Rules(n.config.Network, n.nodes[1]), nil, quiet)
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { heir.Run(t.Context()) })
		dial := func(ctx context.Context, _ record.Validator) (statements.Link, error) {
			there, back := make(chan []byte), make(chan []byte)
			go heir.Inherit(ctx, pipe{ctx, there, back})
			return pipe{ctx, back, there}, nil
		}
		roster := func(string, record.QuestionID) statements.Roster {
			return statements.Roster{Named: 1, Order: []record.Validator{1}}
		}
		if check(t, statements.Bequeath(t.Context(), dir, rules, roster, dial, quiet)); !has(heirs) {
			t.Error("nobody erased the reason, and it was not handed on")
		}
	})
}

// Operators differ in how long they keep votes, and a newcomer has none of the others' cold files.
func TestAReasonIsKeptWithoutItsVoteRecord(t *testing.T) {
	const words = "It was 31 hours."
	for name, forgetful := range map[string]int{"by a new keeper": 0, "by the old one": 1} {
		virtual.Run(t, name, func(t *testing.T) {
			n := newNetwork(t)
			id, _ := n.reasonAfterAnErasure(words)
			question, _ := record.ParseQuestionID(id)
			n.runUntil(id, certificate.Final)
			n.set(forgetful, func(at *node) { at.ended[at.find(question)].Encoded = nil })
			n.nodes[1].config.Keeper.OnErasure(question) // as its hourly review would
			check(t, n.client().SetKeepers(t.Context(), 0))
			n.awaitText(words, true)

			check(t, n.client().Erase(t.Context(), "kessa", id))
			n.awaitText(words, false)
		})
	}
}

// A wrongClock is the rules of a keeper whose clock is far from that of the node which asks it. It heeds only the log's date.
type wrongClock struct {
	statements.Rules
	log *node
}

func (w wrongClock) MayShow(ctx context.Context, id record.QuestionID, pass *record.Pass, to record.Validator) (err error) {
	w.log.Read(func(h *hall.Hall) {
		if time.UnixMilli(h.Now().Unix).Sub(time.Unix(int64(pass.Call.Unix), 0)).Abs() > time.Minute {
			err = errors.New("the pass is old")
		}
	})
	return errors.Join(err, w.Rules.MayShow(ctx, id, pass, to))
}

// Here every node's clock is years ahead of the log's date.
func TestAWrongClockHidesNoStatementFromABearer(t *testing.T) {
	virtual.Test(t, testAWrongClockHidesNoStatementFromABearer)
}

func testAWrongClockHidesNoStatementFromABearer(t *testing.T) {
	n := newNetwork(t)
	rules := api.Rules(n.config.Network, n.nodes[0])
	at, id := n.serveAlone(0, wrongClock{rules, n.nodes[0]}), record.QuestionFor("acme", "k")
	n.expect(at, ask, `{"args":{},"statement":"We lay at anchor."}`, http.StatusAccepted, "receipt")
	target := "/v1/questions/" + id.String() + "/statements"
	n.expect(at, "GET "+target, "", http.StatusOK, "We lay at anchor.")

	old := record.Call{App: "acme", Method: http.MethodGet, Target: target, Unix: 1e9}
	old.Sign(n.config.Network, n.key)
	check(t, rules.MayShow(t.Context(), id, old.PassTo(0), 0))
	n.set(0, func(node *node) { node.lags = true })
	n.idle(3 * time.Minute)
	if rules.MayShow(t.Context(), id, old.PassTo(0), 0) == nil {
		t.Error("a keeper that is behind took an old pass")
	}
}
