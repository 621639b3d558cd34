package api

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A Bearer lets whoever has a token write as an application: the node signs
// for them. An operator should hold only the keys of its own applications.
type Bearer struct {
	TokenHash string             `json:"token_sha256"` // see [HashToken]
	App       string             `json:"app"`
	Key       ed25519.PrivateKey `json:"key"`
}

// HashToken returns what a node stores in place of a token. Tokens must be
// long and random, since the hash is a fast one.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Credentials are the headers that say whose write it is.
type Credentials struct {
	Authorization string `header:"Authorization" hidden:"true"`
	App           string `header:"Tallyhall-App" doc:"The application that signed."`
	Signature     string `header:"Tallyhall-Signature" doc:"Its Ed25519 signature of the request, in hexadecimal."`
}

// authenticate completes r with its application and a signature that holds.
func (s *server) authenticate(ctx context.Context, from Credentials, r *record.Request) error {
	r.App = from.App
	if err := r.Check(); err != nil {
		return refuse(http.StatusUnprocessableEntity, "request", "%v", err)
	}
	if from.Signature == "" {
		bearer, err := s.bearer(from)
		if err != nil {
			return err
		}
		r.App = bearer.App
		r.Sign(s.cfg.Network, bearer.Key)
		return nil
	}

	key, err := s.keyOf(ctx, r.App)
	if err != nil {
		return err
	}
	if r.Signature, err = hex.DecodeString(from.Signature); err != nil || !r.SignedBy(s.cfg.Network, key) {
		return unauthorised("header."+client.HeaderSignature, "it is not %s's signature of request %s on network %s; docs/API.md says what to sign", r.App, r.Digest(), s.cfg.Network)
	}
	return nil
}

func (s *server) bearer(from Credentials) (Bearer, error) {
	scheme, token, _ := strings.Cut(from.Authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return Bearer{}, anonymous()
	}
	bearer, ok := s.bearers[HashToken(strings.TrimSpace(token))]
	if !ok {
		return Bearer{}, unauthorised("header.Authorization", "this node does not know the token; use a node that holds your application's key, or sign the request")
	}
	return bearer, nil
}

func (s *server) keyOf(ctx context.Context, name string) (ed25519.PublicKey, error) {
	var app record.Application
	var known bool
	err := s.readSurely(ctx, func(h *hall.Hall) (sure bool) {
		app, known = h.Books().Application(name)
		return known
	})
	if err == nil && !known {
		err = unauthorised("header."+client.HeaderApp, "no application is named %q; ask an admin to enrol it", name)
	}
	return app.Key, err
}
