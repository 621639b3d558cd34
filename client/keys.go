package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A Key may sign for an application. A token is a key that is written as one
// word, and usually has fewer scopes or an expiry.
type Key struct {
	Name      string    `json:"name,omitempty" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$" doc:"For people, and for the access log."`
	PublicKey string    `json:"public_key" pattern:"^[0-9a-f]{64}$" doc:"Ed25519, in hexadecimal."`
	Scopes    []string  `json:"scopes" nullable:"false" minItems:"1" enum:"read,ask,appeal,manage" doc:"manage is for every write but asks and appeals."`
	ExpiresAt time.Time `json:"expires_at,omitzero" required:"false" doc:"Absent if it never does."`
	Limit     *Limit    `json:"limit,omitempty" doc:"Keeps it to some of your own policies, with their questions and events. Its only scope must be read."`
}

// A Limit is a template's name, a prefix of policies' ids, or both.
type Limit = record.Limit

// AllScopes are those of a key that may do everything.
func AllScopes() []string { return record.AllScopes.Names() }

// Signed returns the key in the form that the log has, and that is signed.
func (k Key) Signed() ([]byte, error) {
	key := record.Key{Name: k.Name, Limit: k.Limit}
	var err error
	if key.Public, err = hex.DecodeString(k.PublicKey); err != nil {
		return nil, fmt.Errorf("the public key is not hexadecimal: %w", err)
	}
	if key.Scopes, err = record.ParseScopes(k.Scopes); err != nil {
		return nil, err
	}
	if !k.ExpiresAt.IsZero() {
		key.Expires = max(k.ExpiresAt.UnixMilli(), 1)
	}
	return json.Marshal(key)
}

// An Account is what an application has chosen for itself.
type Account struct {
	App     string `json:"app" doc:"Whose credentials these are. A holder's name is holder: and its public key."`
	Key     Key    `json:"key" doc:"The one that made this call."`
	Admin   bool   `json:"admin"`
	Keepers []int  `json:"keepers" doc:"The validators that keep the statements made on its contracts."`
}

// A KeyList is an application's keys and tokens that may sign now, oldest first.
type KeyList struct {
	Keys []Key `json:"keys"`
}

// Keepers names the validators that keep statements.
type Keepers struct {
	Keepers []int `json:"keepers" nullable:"false" minItems:"1" maxItems:"16" minimum:"0" maximum:"65535" doc:"Their numbers, each once."`
}

// Account returns who the client is, as over a third of the nodes report it.
func (c *Client) Account(ctx context.Context) (*Account, error) {
	k := get[Account]("account", "/v1/account")
	k.word = inFull
	return k.anywhere(ctx, c)
}

// Keys lists the application's keys and tokens, as over a third of the nodes report them.
func (c *Client) Keys(ctx context.Context) ([]Key, error) {
	k := get[KeyList]("keys", "/v1/keys")
	k.word = inFull
	list, err := k.anywhere(ctx, c)
	if err != nil {
		return nil, err
	}
	return list.Keys, nil
}

// AddKey lets another key sign for the application, beside those that already
// may. It can have no more scopes, and no longer a life, than the client's own.
func (c *Client) AddKey(ctx context.Context, key Key) error {
	body, err := key.Signed()
	if err != nil {
		return err
	}
	return c.acknowledge(ctx, record.Request{Kind: record.AddKey, Key: rand.Text(), Body: body}, "/v1/keys", marshal(key))
}

// NewToken makes a token for the application, and returns it with its key. The
// secret is made here, and no node learns it. A zero expiry means never.
func (c *Client) NewToken(ctx context.Context, name string, scopes []string, expires time.Time) (token string, key Key, err error) {
	return c.newToken(ctx, Key{Name: name, Scopes: scopes, ExpiresAt: expires})
}

// NewLimitedToken is [Client.NewToken] for one that can only read, and only the policies within a limit.
func (c *Client) NewLimitedToken(ctx context.Context, name string, limit Limit, expires time.Time) (token string, key Key, err error) {
	return c.newToken(ctx, Key{Name: name, Scopes: record.ScopeRead.Names(), ExpiresAt: expires, Limit: &limit})
}

func (c *Client) newToken(ctx context.Context, key Key) (string, Key, error) {
	public, secret, _ := ed25519.GenerateKey(nil) // It never fails.
	key.PublicKey = hex.EncodeToString(public)
	return record.Token(c.cfg.App, secret), key, c.AddKey(ctx, key)
}

// RevokeKey ends a key or a token, given its public key. The application's last
// key with every scope and no expiry cannot be revoked.
func (c *Client) RevokeKey(ctx context.Context, publicKey string) error {
	r := record.Request{Kind: record.RevokeKey, Key: rand.Text(), Subject: publicKey}
	k, err := post[Acknowledgement](c, &r, "/v1/keys/"+publicKey, nil)
	if err != nil {
		return err
	}
	k.method, k.check = http.MethodDelete, func(a *Acknowledgement) (bool, error) { return c.acknowledged(a.Receipt, r) }
	_, err = k.anywhere(ctx, c)
	return err
}

// SetKeepers names the validators that keep the statements made on the
// application's contracts from now on.
func (c *Client) SetKeepers(ctx context.Context, validators ...int) error {
	body := marshal(Keepers{validators})
	return c.acknowledge(ctx, record.Request{Kind: record.Configure, Key: rand.Text(), Body: body}, "/v1/account/keepers", body)
}

// NewHolder makes a key for a policy's holder, who need not be enrolled. The
// public key goes in the policy, and the token to the holder.
func NewHolder() (publicKey, token string) {
	public, secret, _ := ed25519.GenerateKey(nil) // It never fails.
	return hex.EncodeToString(public), record.Token(record.HolderName(public), secret)
}
