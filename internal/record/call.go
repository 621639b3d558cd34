package record

import (
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"strings"
)

// A Call is what an application signs to read what is private, or to manage a
// webhook. It never goes on the log. It names its target and its time, so that
// whoever sees it cannot use it for anything else, or later.
type Call struct {
	_      struct{} `cbor:",toarray"`
	App    string
	Method string
	Target string // the path from /v1 on, with its query
	Unix   uint64 // in seconds
	Body   []byte

	Key       ed25519.PublicKey
	Signature []byte
}

// Sign signs the call for one network.
func (c *Call) Sign(network Network, key ed25519.PrivateKey) {
	message := c.message(network)
	c.Key, c.Signature = key.Public().(ed25519.PublicKey), ed25519.Sign(key, message[:])
}

// Genuine reports whether the holder of c.Key signed the call for network.
func (c *Call) Genuine(network Network) bool { return Signed(c.Key, c.message(network), c.Signature) }

func (c *Call) message(network Network) Digest {
	return Hash("call", network[:], []byte(c.App), []byte(c.Method), []byte(c.Target), Number(c.Unix), c.Body)
}

const tokenPrefix = "th_"

// Token spells out one of an application's keys as a bearer token. An SDK signs
// with it, and a node that is sent it signs for the sender. So the log enforces
// a token's scopes and expiry as it does any key's, and no node stores one.
func Token(app string, key ed25519.PrivateKey) string {
	token := tokenPrefix + hex.EncodeToString(key.Seed())
	if app == HolderName(key.Public().(ed25519.PublicKey)) {
		return token
	}
	return token + "_" + app
}

// ParseToken is the inverse of [Token].
func ParseToken(token string) (app string, key ed25519.PrivateKey, err error) {
	rest, prefixed := strings.CutPrefix(token, tokenPrefix)
	digits, app, named := strings.Cut(rest, "_")
	seed, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(seed) != ed25519.SeedSize || len(app) > MaxName {
		return "", nil, errors.New("it is not a token; `tallyhall token create` makes one")
	}
	key = ed25519.NewKeyFromSeed(seed)
	if !named {
		app = HolderName(key.Public().(ed25519.PublicKey))
	}
	return app, key, nil
}
