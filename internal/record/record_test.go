package record

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

var (
	network = Network{1}
	signers = []ed25519.PrivateKey{keyOf(1), keyOf(2)}
	keys    = []ed25519.PublicKey{signers[0].Public().(ed25519.PublicKey), signers[1].Public().(ed25519.PublicKey)}
)

func keyOf(b byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{b}, ed25519.SeedSize))
}

func signedRequest() Request {
	r := Request{Kind: Ask, App: "insurer", Key: "claim-1", Subject: "kessa", Body: []byte(`{}`)}
	r.Sign(network, signers[0])
	return r
}

// fullBatch has one of every record.
func fullBatch() *Batch {
	return &Batch{From: 1, Height: 7, Hello: true, Records: Records{
		Requests: []Request{signedRequest()},
		Commits:  []Commit{CommitTo(Voter{Hearing: 2}, Vote{3}, Salt{4})},
		Reveals: []Reveal{{Hearing: 3, Salt: Salt{4}, Read: 0x8005, Tokens: Tokens{Input: 3968, Output: 92}, Explanation: &Explanation{
			Wording: []byte(`[12]`), Evidence: []Evidence{{Source: 2, Address: "http://a.example/1", ReadAt: 5, Passage: "12 hours", Cut: true}},
		}}},
		Excuses: []Excuse{{Hearing: 4, Trouble: NoModel}},
		Health:  []Health{{Trouble: NoPages, Backlog: 1500 * time.Millisecond, Slots: 384}},
		Shares:  []Share{{Height: 6, Signature: []byte("share")}},
		Nonces:  []Nonce{{5}},
		Spent:   []Spent{{App: "insurer", Since: time.Hour, Tokens: Tokens{Input: 1 << 40, Output: 7}}},
		Seals:   []Share{{Height: 3, Signature: []byte("whole")}},
	}}
}

func TestOnlyTheSendersOwnBytesOpen(t *testing.T) {
	entry := fullBatch().Sign(network, signers[1])
	if got, err := Open(entry, network, keys); err != nil || !bytes.Equal(Encode(got.Batch), Encode(fullBatch())) || got.Len() != 9 {
		t.Fatalf("got %+v, %v", got.Batch, err)
	}
	for name, err := range map[string]error{
		"another network":  second(Open(entry, Network{2}, keys)),
		"another's key":    second(Open(fullBatch().Sign(network, signers[0]), network, keys)),
		"no such sender":   second(Open(entry, network, keys[:1])),
		"a key of no size": second(Open(entry, network, []ed25519.PublicKey{nil, nil})),
	} {
		if !errors.Is(err, ErrForged) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	for i := range entry {
		flipped := slices.Clone(entry)
		flipped[i] ^= 1
		if second(Open(flipped, network, keys)) == nil || second(Open(entry[:i], network, keys)) == nil {
			t.Errorf("it opens when changed or cut at byte %d", i)
		}
	}
	huge := &Batch{Records: Records{Shares: []Share{{Signature: make([]byte, MaxEntry)}}}}
	if _, err := Open(huge.Sign(network, signers[0]), network, keys); !errors.Is(err, ErrMalformed) {
		t.Errorf("an oversized entry: got %v", err)
	}
}

func second[T any](_ T, err error) error { return err }

func TestASignatureCoversTheWholeRequest(t *testing.T) {
	if r := signedRequest(); r.Check() != nil || !r.SignedBy(network, keys[0]) || r.SignedBy(network, keys[1]) || r.SignedBy(Network{2}, keys[0]) {
		t.Error("a request is good for one key on one network")
	}
	for name, change := range map[string]func(*Request){
		"kind":     func(r *Request) { r.Kind = Appeal },
		"app":      func(r *Request) { r.App = "other" },
		"key":      func(r *Request) { r.Key = "claim-2" },
		"subject":  func(r *Request) { r.Subject = "orlu" },
		"body":     func(r *Request) { r.Body = nil },
		"metadata": func(r *Request) { r.Metadata = []byte("{}") },
		"links":    func(r *Request) { r.Links = []string{"http://a.example"} },
		"text":     func(r *Request) { r.Text = make([]byte, 32) },
		"boundary": func(r *Request) { r.App, r.Key = "insurerclaim", "-1" },
	} {
		r := signedRequest()
		if change(&r); r.SignedBy(network, keys[0]) {
			t.Errorf("the %s can be changed", name)
		}
	}
}

func TestRequestsAreBounded(t *testing.T) {
	for name, r := range map[string]Request{
		"no kind":      {Key: "k"},
		"no key":       {Kind: Ask},
		"long body":    {Kind: Appeal, Key: "k", Body: make([]byte, MaxReason+1)},
		"long name":    {Kind: Ask, Key: strings.Repeat("k", MaxName+1)},
		"binary body":  {Kind: Ask, Key: "k", Body: []byte{0xff}},
		"bad metadata": {Kind: Ask, Key: "k", Metadata: []byte("[]")},
		"spaced link":  {Kind: Ask, Key: "k", Links: []string{"http://a.example http://b.example"}},
		"plain text":   {Kind: Ask, Key: "k", Text: []byte("We lay at anchor.")},
		"stray links":  {Kind: Publish, Links: []string{"http://a.example"}},
		"binary name":  {Kind: Ask, Key: "k", App: "\xff"},
	} {
		if r.Check() == nil {
			t.Errorf("%s: it was taken", name)
		}
	}
}

// FuzzOpen plays a validator that signs whatever bytes it likes.
func FuzzOpen(f *testing.F) {
	f.Add(fullBatch().pack(nil))
	f.Add(usualBatch().pack(nil))
	f.Add(new(Batch).pack(nil))
	f.Add(withList(ofRequests, func(p *packer) { p.count(2e9, 0) })) // two billion requests, it says
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := Open(body, network, keys); err == nil {
			t.Fatal("bytes that nobody signed opened")
		}
		message := Hash("batch", network[:], body)
		batch, err := Open(append(ed25519.Sign(signers[1], message[:]), body...), network, keys)
		if err != nil {
			if !errors.Is(err, ErrMalformed) && !errors.Is(err, ErrForged) {
				t.Fatalf("an unnamed reason: %v", err)
			}
			return
		}
		if batch.From != 1 {
			t.Fatalf("validator 1 spoke for %d", batch.From)
		}
		for _, r := range batch.Requests {
			_, _, _ = r.Check(), r.Kind.String(), r.SignedBy(network, keys[0])
		}
		if again := unpack(batch.pack(nil)); !reflect.DeepEqual(again, batch.Batch) {
			t.Fatalf("%+v came back as %+v", batch.Batch, again)
		}
	})
}

func FuzzStatement(f *testing.F) {
	f.Add(Encode(Statement{Receipt: &Digest{1}}))
	f.Add(Encode(Statement{Link: &Link{Height: 3}}))
	f.Add(Encode(Statement{Result: &Result{Contract: "kessa", Final: true, Answer: []byte(`{}`), Paid: 5}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if s := new(Statement); Decode(data, s) == nil {
			reencodes(t, s)
		}
	})
}

// reencodes checks that whatever was decoded can be stored and read back.
func reencodes[T any](t *testing.T, value *T) {
	var again T
	if err := Decode(Encode(value), &again); err != nil || !bytes.Equal(Encode(&again), Encode(value)) {
		t.Fatalf("%+v came back as %+v, %v", value, again, err)
	}
}

func FuzzParseQuestionID(f *testing.F) {
	f.Add(QuestionFor("insurer", "claim-1").String())
	f.Add("abc")
	f.Fuzz(func(t *testing.T, s string) {
		if id, err := ParseQuestionID(s); err == nil && !strings.EqualFold(id.String(), s) {
			t.Fatalf("%q parsed as %s", s, id)
		}
	})
}
