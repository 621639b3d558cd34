package record

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"
)

// A Kind says what a request asks for, and so what its subject and body are.
type Kind uint8

const (
	Ask     Kind = iota + 1 // subject: a contract's id; body: the arguments, as JSON
	Appeal                  // subject: a question's id; body: the reason, as text
	Publish                 // subject: empty; body: a template, as YAML
	Create                  // subject: a template's name; body: a JSON array of [Policy]
	Enrol                   // subject: empty; body: an [Application], as JSON
)

func (k Kind) String() string {
	if k < Ask || k > Enrol {
		return "unknown"
	}
	return [...]string{Ask: "ask", Appeal: "appeal", Publish: "publish", Create: "create", Enrol: "enrol"}[k]
}

// The most that a request may hold.
const (
	MaxName     = 128
	MaxArgs     = 8 << 10
	MaxReason   = 1 << 10
	MaxTemplate = 64 << 10
	MaxPolicies = 256 << 10
)

var maxBody = map[Kind]int{Ask: MaxArgs, Appeal: MaxReason, Publish: MaxTemplate, Create: MaxPolicies, Enrol: MaxReason}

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

	// Signer is no part of the digest, so a request that is sent again under a
	// new key is the same request.
	Signer    KeyID
	Signature []byte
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
	message := r.message(network)
	r.Signer, r.Signature = KeyIDOf(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, message[:])
}

// SignedBy reports whether the holder of key signed the request for network.
func (r *Request) SignedBy(network Network, key ed25519.PublicKey) bool {
	return r.Signing(network, key).Genuine()
}

// Signing returns what [Request.SignedBy] checks.
func (r *Request) Signing(network Network, key ed25519.PublicKey) Signing {
	return Signing{key, r.message(network), r.Signature}
}

func (r *Request) message(network Network) Digest {
	digest := r.Digest()
	return Hash("request signature", network[:], digest[:])
}

// Check reports whether the request is within the bounds of its kind.
func (r *Request) Check() error {
	limit, known := maxBody[r.Kind]
	switch {
	case !known:
		return fmt.Errorf("unknown kind of request %d", r.Kind)
	case len(r.Body) > limit:
		return fmt.Errorf("the body has %d bytes; send at most %d", len(r.Body), limit)
	case !utf8.Valid(r.Body):
		return errors.New("the body is not UTF-8")
	case r.Key == "" && (r.Kind == Ask || r.Kind == Appeal):
		return errors.New("the idempotency key is empty")
	}
	for _, name := range []string{r.App, r.Key, r.Subject} {
		if len(name) > MaxName || !utf8.ValidString(name) {
			return fmt.Errorf("a name or key must be UTF-8, of at most %d bytes", MaxName)
		}
	}
	return r.checkAttachments()
}
