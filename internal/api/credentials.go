package api

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Credentials are the headers that say whose request it is.
type Credentials struct {
	Authorization string `header:"Authorization" hidden:"true"`
	App           string `header:"Tallyhall-App" hidden:"true"`
	Signer        string `header:"Tallyhall-Key" hidden:"true"`
	Signature     string `header:"Tallyhall-Signature" hidden:"true"`
	Until         string `header:"Tallyhall-Until" hidden:"true"`

	bundle *bundle // if the signature is of one
}

// A bundle is a batch's, with the message for which its signature has been found to hold.
type bundle struct {
	*record.Bundle
	verified record.Digest
	by       ed25519.PublicKey
}

// verify checks a request's signature. That of a bundle is checked once for all of its rows.
func (c Credentials) verify(r *record.Request, network record.Network, key ed25519.PublicKey) bool {
	b := c.bundle
	if b == nil {
		return r.SignedBy(network, key)
	}
	r.Bundle = b.Bundle
	if b.by == nil && r.SignedBy(network, key) {
		b.verified, b.by = r.Message(network), key
	}
	return key.Equal(b.by) && r.Message(network) == b.verified
}

// keyOr returns the idempotency key that was sent. A node that signs may choose one.
func (c Credentials) keyOr(sent string) string {
	if sent == "" && c.Signature == "" {
		return rand.Text()
	}
	return sent
}

func cutBearer(authorization string) (token string, isBearer bool) {
	scheme, token, _ := strings.Cut(authorization, " ")
	return strings.TrimSpace(token), strings.EqualFold(scheme, "Bearer")
}

// bearsToken reports whether this node could sign for a request, if its key is live.
func bearsToken(r *http.Request) bool {
	token, isBearer := cutBearer(r.Header.Get("Authorization"))
	_, _, err := record.ParseToken(token)
	return isBearer && err == nil
}

// An identity is an application, and the one of its keys that it is using.
type identity struct {
	app    string
	key    record.Key
	secret ed25519.PrivateKey // only if it sent a token, for this node to sign with
}

// identify finds the live key that credentials name, and sees that it has the
// scopes. If they are signed, the signature is the caller's to check.
func (s *server) identify(ctx context.Context, from Credentials, signed bool, needs record.Scopes) (who identity, err error) {
	var public ed25519.PublicKey
	field := "header." + client.HeaderSigner
	if signed {
		who.app = from.App
		if public, err = hex.DecodeString(from.Signer); err != nil {
			return who, unauthorised(field, "send the public key that signed, in hexadecimal")
		}
	} else {
		token, isBearer := cutBearer(from.Authorization)
		if !isBearer {
			return who, anonymous()
		}
		field = "header.Authorization"
		if who.app, who.secret, err = record.ParseToken(token); err != nil {
			return who, unauthorised(field, "%v", err)
		}
		public = who.secret.Public().(ed25519.PublicKey)
	}

	var live bool
	err = s.readSurely(ctx, func(h *hall.Hall) (sure bool) {
		who.key, live = liveKey(h, who.app, public)
		// The log's time decides an expiry, but this node may not have heard it for long.
		return live && (who.key.Expires == 0 || time.Now().UnixMilli() < who.key.Expires)
	})
	switch {
	case err != nil:
		return who, err
	case !live:
		return who, noSuchKey(field, who.app)
	case who.key.Limit != nil && !admitsLimited(ctx):
		return who, beyondLimit(field, who)
	case !who.key.Scopes.Has(needs):
		return who, refuse(http.StatusForbidden, field, "this takes the scopes %s, and it has %s", needs, who.key.Scopes).coded(client.CodeInsufficientScope)
	}
	return who, nil
}

// identifyWriter is identify for a write, whose scopes are the books' to judge. If a key with a limit
// has signed the write, the refusal is returned apart, to be told once the signature is verified.
func (s *server) identifyWriter(ctx context.Context, from Credentials) (who identity, beyond *problem, err error) {
	who, err = s.identify(ctx, from, from.Signature != "", 0)
	if signerLacksScope(who, err) {
		return who, asProblem(err), nil
	}
	return who, nil, err
}

// signerLacksScope reports whether identify has refused a signer, and not a bearer, for its key's scopes or limit.
func signerLacksScope(who identity, err error) bool {
	return err != nil && who.secret == nil && asProblem(err).Code == client.CodeInsufficientScope
}

// liveKey finds a key that may sign for app now. No public key stands for its oldest.
func liveKey(h *hall.Hall, app string, public ed25519.PublicKey) (key record.Key, live bool) {
	key, live = h.Books().Key(app, record.KeyIDOf(public))
	return key, live && (len(public) == 0 || key.Public.Equal(public)) // An id is short enough to be forged.
}

// stillLive reports whether a key has neither expired nor been revoked since it was identified.
func (s *server) stillLive(who identity) (live bool) {
	var now record.Key // One that expired may have been added again, with other scopes or another limit.
	s.backend.Read(func(h *hall.Hall) { now, live = liveKey(h, who.app, who.key.Public) })
	return live && now.Scopes.Has(who.key.Scopes) && (now.Limit == nil || who.key.Limit != nil && *now.Limit == *who.key.Limit)
}

func noSuchKey(field, app string) *problem {
	return unauthorised(field, "%q is no application, or has no such key or token, or that has expired or been revoked", app)
}

// authenticate completes r with its application and a signature that holds.
func (s *server) authenticate(ctx context.Context, from Credentials, r *record.Request) error {
	return s.authenticateSubmission(ctx, from, &submission{Request: r}, "", "", "")
}

// authenticateLetter also puts the hash of the words in the request. The field is where they came from.
func (s *server) authenticateSubmission(ctx context.Context, from Credentials, l *submission, field, words, salt string) error {
	who, beyond, err := s.identifyWriter(ctx, from)
	if err != nil {
		return err
	}
	l.from, l.App, l.text.Words = who, who.app, words
	l.text.Salt, _ = hex.DecodeString(salt) // If it is not hexadecimal, it is too short.
	if who.secret != nil && salt == "" {
		l.text = record.NewText(words, l.Request, who.secret)
	}
	if err := l.text.Check(); err != nil {
		return refuse(http.StatusUnprocessableEntity, field, "%v", err)
	}
	l.Text = l.text.Hash()
	if slices.ContainsFunc(l.Links, func(link string) bool { return link == "" || strings.Contains(link, " ") }) {
		// They are signed as one line, so the signature would hold for other links too.
		return refuse(http.StatusUnprocessableEntity, "body.links", "a link is not empty, and has no spaces")
	}
	l.Came = visitOf(ctx).reached.Height + 1
	if who.secret != nil {
		s.signFor(who.secret, l.Request, visitOf(ctx).reached, 0)
	} else {
		l.Until, _ = strconv.ParseInt(from.Until, 10, 64)
		l.Signer = record.KeyIDOf(who.key.Public)
		l.Signature, _ = hex.DecodeString(from.Signature)
		if !from.verify(l.Request, s.cfg.Network, who.key.Public) {
			const mistake = "it is not %s's signature of request %s on network %s; docs/API.md says what to sign"
			return unauthorised("header."+client.HeaderSignature, mistake, l.App, l.Digest(), s.cfg.Network)
		}
		if left := time.Until(time.UnixMilli(l.Until)); left <= 0 || left > 2*record.SignatureLife && l.Until > s.latestExpiry() {
			return unauthorised("header."+client.HeaderUntil, "it must be within the next %s by this node's time; check your clock, and sign again", 2*record.SignatureLife)
		}
	}
	if beyond != nil { // A key's limit never changes, but a key that has expired may be added again with none.
		beyond.final = who.key.Expires == 0 || l.Until <= who.key.Expires
		return beyond
	}
	visitOf(ctx).note(who)
	if refusal := outOfBounds(l.Request); refusal != nil {
		refusal.final = true
		return refusal
	}
	return nil
}

// latestExpiry is as late as a signature may expire. The log's date is later than this node's if the validators' clocks were once ahead.
func (s *server) latestExpiry() int64 {
	return max(time.Now().UnixMilli(), s.logDate()) + 2*record.SignatureLife.Milliseconds()
}

func (s *server) logDate() (unixMilli int64) { return s.now().Unix }

// signFor signs a bearer's request, to outlast any note that covers the signatures up to an expiry. It goes by the log's time and
// not by this node's, so the books know how late the signatures of other copies may expire.
func (s *server) signFor(secret ed25519.PrivateKey, r *record.Request, asOf certificate.Moment, covered int64) {
	r.Until, r.ByNode = accounts.BearersExpiry(asOf.Unix, covered), true
	r.Sign(s.cfg.Network, secret)
}

// outOfBounds refuses a request that is beyond the bounds of its kind, as the books would.
func outOfBounds(r *record.Request) *problem {
	switch err := r.Check(); {
	case err == nil:
		return nil
	case r.Kind == record.Ask && len(r.Body) > record.MaxArgs:
		return refuse(http.StatusRequestEntityTooLarge, "body.args", "they have %d bytes; send at most %d", len(r.Body), record.MaxArgs)
	case r.Kind == record.Ask && len(r.Metadata) > record.MaxMetadata:
		return refuse(http.StatusRequestEntityTooLarge, "body.metadata", "it has %d bytes; send at most %d", len(r.Metadata), record.MaxMetadata)
	case r.Kind == record.Create && len(r.Body) > record.MaxPolicies:
		return refuse(http.StatusRequestEntityTooLarge, "body.contracts", "they have %d bytes; send at most %d in each request", len(r.Body), record.MaxPolicies)
	default:
		return refuse(http.StatusUnprocessableEntity, "request", "%v", err)
	}
}
