package client_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/seal"
)

// -update rewrites what this test compares with, so give it after a change that you meant. It is off, or the
// test could never fail. Not measured, and in no journal entry.
var update = flag.Bool("update", false, "write docs/vectors.json")

type object = map[string]any

// vectors are what every SDK is tested against. docs/API.md says what each is.
type vectors struct {
	About     string        `json:"about"`
	Network   string        `json:"network"`
	PublicKey string        `json:"public_key"`
	Tokens    []object      `json:"tokens"`
	Requests  []object      `json:"requests"`
	Bundle    client.Bundle `json:"bundle"`
	Calls     []object      `json:"calls"`
	Terms     object        `json:"terms"`

	Receipts []*client.Receipt `json:"receipts"`
	Results  []provedResult    `json:"results"`
	Outcomes []client.Question `json:"outcomes"`

	Challenge string            `json:"challenge"`
	Open      []client.Question `json:"open"`
	Unknown   provedProblem     `json:"unknown"`
	Refused   provedProblem     `json:"refused"`

	FalseProofs     []falseProof `json:"false_proofs"`
	FalsePublicKeys []string     `json:"false_public_keys"`
}

type provedResult struct {
	Seq      uint64          `json:"seq"`
	Previous uint64          `json:"previous"`
	Question client.Question `json:"question"`
}

type provedProblem struct {
	Of      string         `json:"of"` // a question's id, or a signature of the first request
	Problem client.Problem `json:"problem"`
}

type falseProof struct {
	Why   string       `json:"why"`
	Proof client.Proof `json:"proof"`
}

func TestThePublishedVectorsAreWhatThisSDKDoes(t *testing.T) {
	const file = "../docs/vectors.json"
	var want bytes.Buffer
	encoder := json.NewEncoder(&want)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(makeVectors(t)); err != nil {
		t.Fatal(err)
	} else if *update {
		_ = os.WriteFile(file, want.Bytes(), 0o644) // Reading it shows any failure.
	}
	published, _ := os.ReadFile(file)
	var v vectors
	if !bytes.Equal(published, want.Bytes()) || json.Unmarshal(published, &v) != nil {
		t.Fatal("a format has changed: run `go test ./client -run Vectors -update`, and mend the other SDKs")
	}

	verifier, _ := client.NewVerifier(v.Network, v.PublicKey)
	for _, r := range v.Receipts {
		if err := verifier.Receipt(r); err != nil {
			t.Error(err)
		}
	}
	for _, r := range v.Results {
		if err := verifier.Entry(&client.Entry{Seq: r.Seq, Question: r.Question}); err != nil {
			t.Error(err)
		}
	}
	for _, q := range v.Open {
		if err := verifier.Open(&q); err != nil {
			t.Error(err)
		}
	}
	for _, f := range v.FalseProofs {
		if statement, err := verifier.Statement(f.Proof); err == nil && statement.Result != nil {
			t.Errorf("it believed a proof though %s", f.Why)
		}
	}
	for _, key := range v.FalsePublicKeys {
		if _, err := client.NewVerifier(v.Network, key); err == nil {
			t.Errorf("it took the key %s", key)
		}
	}
}

func makeVectors(t *testing.T) *vectors {
	group, secrets, err := seal.Deal(4, rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	n := &network{t: t, id: record.Network(record.Hash("vectors")), group: group, secrets: secrets}
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{7}, ed25519.SeedSize))
	public := key.Public().(ed25519.PublicKey)
	v := &vectors{
		About:   "Every SDK must reproduce these, and refuse the false ones. The first token signs. See docs/API.md.",
		Network: n.id.String(), PublicKey: group.Key.String(),
		FalsePublicKeys: []string{"c0" + strings.Repeat("00", 95), group.Key.String()[2:], strings.Repeat("ff", 96)},
	}
	for _, app := range []string{"acme_mutual", record.HolderName(public)} {
		v.Tokens = append(v.Tokens, object{"token": record.Token(app, key), "app": app, "public_key": hex.EncodeToString(public)})
	}
	for _, call := range []record.Call{
		{Method: "GET", Target: "/v1/questions?asked_after=2027-01-05T00%3A00%3A00Z&status=final"},
		{Method: "POST", Target: "/v1/webhooks/books/replay?validator=3", Body: []byte(`{"after":"0"}`)},
	} {
		call.App, call.Unix = "acme_mutual", 1_800_000_000
		call.Sign(n.id, key)
		v.Calls = append(v.Calls, object{"method": call.Method, "target": call.Target, "body": string(call.Body), "time": call.Unix, "signature": hex.EncodeToString(call.Signature)})
	}
	const source, params = "name: port_closure\n", `{"place":"kessa","payout":100}`
	template := record.TemplateDigest([]byte(source))
	bound := record.Binding{
		Template: "port_closure", Terms: record.TermsDigest(template, []byte(params)),
		Version: 2, MadeAt: 1_790_000_000_000, CoverFrom: 1_780_000_000_000,
	}
	v.Terms = object{"source": source, "params": params, "template_digest": template.String(), "terms_digest": bound.Terms.String()}

	id := record.QuestionFor("acme_mutual", "claim-2").String()
	signedKey, _ := client.Key{Name: "desk", PublicKey: hex.EncodeToString(public), Scopes: []string{"ask", "read"}}.Signed()
	plain := v.sign(n, key, "", record.Request{Kind: record.Ask, Key: "claim-1", Subject: "kessa", Body: []byte("{}")})
	full := v.sign(n, key, "We lay at anchor <é> & 🌊", record.Request{
		Kind: record.Ask, Key: "claim-2", Subject: "kessa", Body: []byte(`{"incident":"gale"}`), Metadata: []byte(`{"file":"<é>"}`),
		Links: []string{"https://a.example/1", "https://b.example/2"},
	})
	appeal := v.sign(n, key, "It was longer.", record.Request{Kind: record.Appeal, Key: "appeal-1", Subject: id})
	v.sign(n, key, "", record.Request{Kind: record.Appeal, Key: "appeal-2", Subject: id, Overturns: 1})
	v.sign(n, key, "", record.Request{Kind: record.Publish, Body: []byte(source)})
	v.sign(n, key, "", record.Request{Kind: record.Create, Subject: "port_closure", Body: []byte(`[{"id":"kessa","params":` + params + `}]`)})
	v.sign(n, key, "", record.Request{Kind: record.AddKey, Key: "k", Body: signedKey})
	v.sign(n, key, "", record.Request{Kind: record.RevokeKey, Key: "k", Subject: hex.EncodeToString(public)})
	v.sign(n, key, "", record.Request{Kind: record.Erase, Key: "k", Subject: "kessa", Body: []byte(id)})
	digests := []record.Digest{plain.Digest(), full.Digest(), record.Hash("vectors")}
	v.Bundle = client.Bundle{Until: plain.Until, Signature: hex.EncodeToString(record.NewBundle(digests).Sign(n.id, plain.Until, key))}
	for _, digest := range digests {
		v.Bundle.Requests = append(v.Bundle.Requests, digest.String())
	}
	v.prove(n, bound, plain, full, appeal)
	v.proveOpen(n, plain, full)
	v.proveOutcomes(n, bound)
	return v
}

func (v *vectors) sign(n *network, key ed25519.PrivateKey, words string, r record.Request) *record.Request {
	text := record.NewText(words, &r, key)
	r.App, r.Text, r.Until = "acme_mutual", text.Hash(), 1_800_000_300_000
	r.Sign(n.id, key)
	shown := object{
		"kind": r.Kind.String(), "app": r.App, "key": r.Key, "subject": r.Subject, "body": string(r.Body), "metadata": string(r.Metadata),
		"links": append([]string{}, r.Links...), "text": words, "salt": hex.EncodeToString(text.Salt), "text_hash": hex.EncodeToString(r.Text),
		"digest": r.Digest().String(), "until": r.Until, "signature": hex.EncodeToString(r.Signature),
	}
	if r.Kind == record.Ask {
		shown["question_id"] = client.QuestionID(r.App, r.Key)
	} else if r.Kind == record.Appeal {
		shown["overturns"] = r.Overturns
	}
	v.Requests = append(v.Requests, shown)
	return &r
}

// prove seals one height, with three receipts and two results.
func (v *vectors) prove(n *network, bound record.Binding, plain, full, appeal *record.Request) {
	result := func(r *record.Request) *record.Result {
		return &record.Result{
			Question: record.QuestionFor(r.App, r.Key), Request: r.Digest(), Contract: r.Subject, Owner: r.App, Asked: r.Submission(), Bound: bound,
			Rounds: 1, Record: record.Hash("record"), AskedAt: 1_800_000_000_123, EndedAt: 1_800_000_009_000,
		}
	}
	undetermined, final := result(plain), result(full)
	undetermined.Cause, undetermined.Reason = "disagreement", "the validators disagreed"
	final.Final, final.Position, final.Award, final.Paid, final.Note = true, 3, 1<<40, 60, "already_paid"
	final.Answer, final.Ranges = []byte(`{"closed":true,"hours":53}`), []byte(`{"hours":{"max":54,"min":52.5}}`)
	statements := []record.Statement{
		{Receipt: new(plain.Digest()), Bound: &bound, Until: plain.Until}, {Receipt: new(full.Digest()), Bound: &bound}, {Receipt: new(appeal.Digest())},
		{Result: undetermined, Seq: 7}, {Result: final, Seq: 9, Previous: 7, Grounds: new(record.Hash("grounds"))},
	}
	proof := n.sealAt(41, statements)
	for leaf, r := range []*record.Request{plain, full, appeal} {
		v.Receipts = append(v.Receipts, client.ReceiptFor(r, proof(leaf)))
	}
	for leaf := 3; leaf < len(statements); leaf++ {
		q := client.Sealed(statements[leaf].Result)
		q.Proof = new(proof(leaf))
		v.Results = append(v.Results, provedResult{statements[leaf].Seq, statements[leaf].Previous, q})
	}
	spoil := func(why string, change func(*client.Proof)) {
		p := proof(4)
		p.Signature = slices.Clone(p.Signature)
		change(&p)
		v.FalseProofs = append(v.FalseProofs, falseProof{why, p})
	}
	spoil("its statement was changed", func(p *client.Proof) { p.Statement[len(p.Statement)-1]++ })
	spoil("it is of another height", func(p *client.Proof) { p.Height++ })
	spoil("it is of another leaf", func(p *client.Proof) { p.Index-- })
	spoil("its index is beyond its path", func(p *client.Proof) { p.Index += 8 })
	spoil("its path is cut short", func(p *client.Proof) { p.Path = p.Path[:len(p.Path)-1] })
	spoil("its signature is short", func(p *client.Proof) { p.Signature = p.Signature[1:] })
	spoil("its signature is the point at infinity", func(p *client.Proof) { p.Signature = append([]byte{0xc0}, make([]byte, 47)...) })
	spoil("its signature is negated", func(p *client.Proof) { p.Signature[0] ^= 0x20 })
	spoil("it is of a receipt, and not of a result", func(p *client.Proof) { *p = proof(0) })
}

// proveOutcomes seals a result of each of the [endings].
func (v *vectors) proveOutcomes(n *network, bound record.Binding) {
	var statements []record.Statement
	for i, e := range endings {
		result := e.result()
		result.Bound = bound
		statements = append(statements, record.Statement{Result: result, Seq: uint64(100 + i)})
	}
	proof := n.sealAt(50, statements)
	for leaf, statement := range statements {
		q := client.Sealed(statement.Result)
		q.Proof = new(proof(leaf))
		v.Outcomes = append(v.Outcomes, q)
	}
}

func (n *network) sealAt(height uint64, statements []record.Statement) (proof func(leaf int) client.Proof) {
	var leaves []record.Digest
	for _, statement := range statements {
		leaves = append(leaves, seal.Leaf(record.Encode(statement)))
	}
	tree := seal.NewTree(leaves)
	collector, _ := seal.NewCollector(n.id, n.group)
	collector.Expect(height, tree.Root())
	for number, secret := range n.secrets {
		collector.Add(record.Validator(number), secret.Sign(n.id, height, tree.Root()))
	}
	seals, _, _ := collector.Combine(height + 1)
	return func(leaf int) client.Proof {
		return tree.Prove(height, seals[0].Signature, leaf, record.Encode(statements[leaf]))
	}
}

// proveOpen seals a challenge, and at the next height two open questions, one that was never asked, and a refusal.
func (v *vectors) proveOpen(n *network, plain, full *record.Request) {
	entry := func(r *record.Request) *record.Entry {
		return &record.Entry{State: record.Result{
			Question: record.QuestionFor(r.App, r.Key), Request: r.Digest(), Contract: r.Subject, Owner: r.App, Asked: r.Submission(),
			Bound: record.Binding{Template: "port_closure"}, AskedAt: 1_800_000_000_120,
		}}
	}
	pending, accepted, never := entry(plain), entry(full), record.QuestionFor(plain.App, "never")
	accepted.State.Position, accepted.State.Award, accepted.State.Answer = 3, 100, []byte(`{"closed":true,"hours":53}`)
	accepted.Heard, accepted.Overturns = 1, 1
	accepted.Windows = [2]record.Opening{{Height: 20, Ends: 6000, Left: 2}, {Height: 30, Ends: 9000, Left: 1}}
	challenges := []byte("another reader's" + "and then our own")
	since := n.sealAt(38, []record.Statement{{Challenges: new(record.ChallengesDigest(challenges))}})(0)
	proof := n.sealAt(39, []record.Statement{
		{Entry: pending}, {Entry: accepted}, {Unknown: &never},
		{Refusal: &record.Refusal{Request: plain.Digest(), Signature: plain.Signature, Status: 402, Code: string(client.CodeCapReached)}},
		{Reading: &record.Reading{Unix: 1_800_000_007_000, Clock: 7000, PassedHeight: 35, PassedClock: 7000}},
	})
	opened := func(leaf int) *client.OpenProof {
		return &client.OpenProof{Entry: proof(leaf), Time: proof(4), Since: since, Challenges: challenges}
	}
	for leaf := range 2 {
		q, _ := (&client.Question{Rounds: 1}).Proving(opened(leaf))
		v.Open = append(v.Open, q)
	}
	v.Challenge = hex.EncodeToString(challenges[len(record.Challenge{}):])
	v.Unknown = provedProblem{never.String(), client.Problem{Status: 404, Code: client.CodeNotFound, OpenProof: opened(2)}}
	v.Refused = provedProblem{hex.EncodeToString(plain.Signature), client.Problem{Status: 402, Code: client.CodeCapReached, Proof: new(proof(3))}}
}
