package record

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"
	"unicode/utf8"
)

// A Kind says what a request asks for, and so what its subject and body are.
type Kind uint8

const (
	Ask        Kind = iota + 1 // subject: a contract's id; body: the arguments, as JSON
	Appeal                     // subject: a question's id
	Publish                    // subject: empty; body: a template, as YAML
	Create                     // subject: a template's name; body: a JSON array of [Policy]
	Enrol                      // subject: empty; body: an [Application], as JSON
	AddKey                     // subject: empty; body: a [Key], as JSON
	RevokeKey                  // subject: the public key, in hexadecimal
	Configure                  // subject: empty; body: [Preferences], as JSON
	Erase                      // subject: a contract's id; body: the id of a question on it
	Order                      // subject: empty; body: an [OrderBody], as JSON
	Amend                      // subject: a contract's id; body: an [Amendment], as JSON
	Renew                      // the same
	Cancel                     // the same
	Watch                      // subject: a contract's id; body: a [Schedule] as JSON, or null to stop
	AskAll                     // as Ask, of every policy that shares that contract's subject
	SetCap                     // subject: empty; body: a [Cap], as JSON
	ListHooks                  // subject: empty; body: a [HookList], as JSON
	Move                       // subject: a contract's id; body: a [MoveBody], as JSON
	ChangeAll                  // subject: empty; body: a [Change], as JSON
	Retire                     // subject: a template's name
	SealPeriod                 // subject: empty; body: a [Period], as JSON
)

// The most that a request may hold.
const (
	MaxName     = 128
	MaxArgs     = 8 << 10
	MaxReason   = 1 << 10
	MaxTemplate = 64 << 10
	MaxPolicies = 256 << 10
	MaxChange   = 32 << 10
)

// SignatureLife is how long a request is usually signed for. No node takes one that has over twice that left.
const SignatureLife = 5 * time.Minute

type kindRules struct {
	name    string
	maxBody int
	keyed   bool   // it needs an idempotency key
	scope   Scopes // that its signer needs
}

var kinds = [math.MaxUint8 + 1]kindRules{
	Ask:        {"ask", MaxArgs, true, ScopeAsk},
	Appeal:     {"appeal", 0, true, ScopeAppeal},
	Publish:    {"publish", MaxTemplate, false, ScopeManage},
	Create:     {"create", MaxPolicies, false, ScopeManage},
	Enrol:      {"enrol", MaxReason, false, ScopeManage},
	AddKey:     {"add_key", MaxReason, true, ScopeManage},
	RevokeKey:  {"revoke_key", 0, true, ScopeManage},
	Configure:  {"configure", MaxReason, true, ScopeManage},
	Erase:      {"erase", MaxName, true, ScopeManage},
	Order:      {"order", MaxReason, false, 0},
	Amend:      {"amend", MaxChange, true, ScopeManage},
	Renew:      {"renew", MaxChange, true, ScopeManage},
	Cancel:     {"cancel", MaxReason, true, ScopeManage},
	Watch:      {"watch", MaxChange, true, ScopeManage},
	AskAll:     {"ask_all", MaxArgs, true, ScopeAsk},
	SetCap:     {"set_cap", MaxReason, true, ScopeManage},
	Move:       {"move", MaxChange, true, ScopeManage},
	ChangeAll:  {"change_all", MaxPolicies, true, ScopeManage},
	Retire:     {"retire", 0, false, ScopeManage},
	ListHooks:  {"list_hooks", MaxReason, false, 0},
	SealPeriod: {"seal_period", MaxReason, false, 0},
}

func (k Kind) String() string { return cmp.Or(kinds[k].name, "unknown") }

// Scope returns what a key must be allowed, to sign a request of this kind.
func (k Kind) Scope() Scopes { return kinds[k].scope }

// A Request is what an application signs.
type Request struct {
	_       struct{} `cbor:",toarray"`
	Kind    Kind
	App     string
	Key     string // the idempotency key
	Subject string
	Body    []byte

	// Only asks and appeals have these.
	Metadata []byte   // a JSON object, which comes back with the result; no validator reads it
	Links    []string // more addresses to read
	Text     []byte   // nil, or the [TextHash] of a statement or a reason, which itself stays off the log

	// These are no part of the digest, so a request that is sent again later, or
	// under a new key, is the same request.
	Until     int64  // when the signature expires, in Unix milliseconds; the API takes none that never does, which is 0
	Overturns uint64 // names the answer that an appeal is against: how many had been replaced before it
	Signer    KeyID
	ByNode    bool // a node signed it for the bearer of a token, by the log's date
	Signature []byte
	Bundle    *Bundle `cbor:"-"` // of an ask whose signature covers others too

	// Came is its carrier's word, which the sender does not sign: the first block that it had not applied when this copy came, or 0.
	Came uint64

	// Checked is for a node that has read it from a block, to note what it has found of the signature. Whoever changes the request must clear it.
	Checked any `cbor:"-"`
}

// A KeyID tells one application's keys apart: it is the start of the public key.
type KeyID [4]byte

// KeyIDOf returns the id of a public key.
func KeyIDOf(key ed25519.PublicKey) (id KeyID) {
	copy(id[:], key)
	return id
}

// Digest identifies the request, whoever carried it and however often.
func (r *Request) Digest() Digest {
	kind := []byte{byte(r.Kind)}
	if r.Size() == len(r.Body) {
		return Hash("request", kind, []byte(r.App), []byte(r.Key), []byte(r.Subject), r.Body)
	}
	return Hash("request", kind, []byte(r.App), []byte(r.Key), []byte(r.Subject), r.Body, r.Metadata, []byte(strings.Join(r.Links, " ")), r.Text)
}

// Sign signs the request for one network.
func (r *Request) Sign(network Network, key ed25519.PrivateKey) {
	r.Bundle = nil
	message := r.Message(network)
	r.Signer, r.Signature = KeyIDOf(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, message[:])
}

// SignedBy reports whether the holder of key signed the request for network.
func (r *Request) SignedBy(network Network, key ed25519.PublicKey) bool {
	return r.Signing(network, key).Genuine()
}

// Signing returns what [Request.SignedBy] checks.
func (r *Request) Signing(network Network, key ed25519.PublicKey) Signing {
	return Signing{key, r.Message(network), r.Signature}
}

// Message returns what is signed for the request.
func (r *Request) Message(network Network) Digest {
	digest := r.Digest()
	switch {
	case r.ByNode:
		return Hash("bearer signature", network[:], digest[:], Number(uint64(r.Until)), Number(r.Overturns))
	case r.Kind == Ask && r.Bundle != nil && r.Bundle.has[digest]:
		return r.Bundle.message(network, r.Until)
	case r.Overturns > 0:
		return Hash("request signature", network[:], digest[:], Number(uint64(r.Until)), Number(r.Overturns))
	}
	return Hash("request signature", network[:], digest[:], Number(uint64(r.Until)))
}

// Check reports whether the request is within the bounds of its kind.
func (r *Request) Check() error {
	rules := &kinds[r.Kind]
	switch {
	case rules.name == "":
		return fmt.Errorf("unknown kind of request %d", r.Kind)
	case len(r.Body) > rules.maxBody:
		return fmt.Errorf("the body has %d bytes; send at most %d", len(r.Body), rules.maxBody)
	case !utf8.Valid(r.Body):
		return errors.New("the body is not UTF-8")
	case r.Key == "" && rules.keyed:
		return errors.New("the idempotency key is empty")
	}
	for _, name := range []string{r.App, r.Key, r.Subject} {
		if len(name) > MaxName || !utf8.ValidString(name) {
			return fmt.Errorf("a name or key must be UTF-8, of at most %d bytes", MaxName)
		}
	}
	return cmp.Or(r.checkSchema(), r.checkAttachments())
}

// checkSchema stands in for the API's schema, which no signed request is held to.
func (r *Request) checkSchema() error {
	switch {
	case r.Until == 0: // It was not signed for the API.
	case !Printable(r.Key):
		return errors.New("an idempotency key is printable ASCII, without spaces")
	case (r.Kind == Ask || r.Kind == AskAll || r.Kind == Cancel) && !bytes.HasPrefix(r.Body, []byte("{")):
		return errors.New("the body is not a JSON object")
	}
	return nil
}
