package api

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

func (s *server) routeKeys(api huma.API) {
	get(api, "get-account", "/v1/account", "Read whose credentials these are, and what they may do", s.account)
	post(api, "set-keepers", "/v1/account/keepers", "Name the validators that keep your claimants' statements", slack, s.setKeepers)
	get(api, "list-keys", "/v1/keys", "List your keys and tokens", s.keys)
	post(api, "add-key", "/v1/keys", "Add a key, or a token", slack, s.addKey)
	huma.Register(api, huma.Operation{
		OperationID: "revoke-key", Method: http.MethodDelete, Path: "/v1/keys/{public_key}", Summary: "Revoke a key, or a token",
		DefaultStatus: http.StatusAccepted, Security: writers,
	}, replying(s.revokeKey))
}

// Keyed are the headers of a write that happens once for each idempotency key.
type Keyed struct {
	Credentials
	Key string `header:"Idempotency-Key" pattern:"^[!-~]{0,128}$" doc:"Names the write, so that sending it again does nothing more. A signed one must have it."`
}

// acknowledgeOnce makes a write under its idempotency key.
func (s *server) acknowledgeOnce(ctx context.Context, from Keyed, r *record.Request) (*client.Acknowledgement, error) {
	r.Key = from.keyOr(from.Key)
	return s.acknowledge(ctx, from.Credentials, r)
}

// enrolled returns a reader that has credentials, once this node is sure that it is not behind.
func (s *server) enrolled(ctx context.Context) (*reader, error) {
	who, err := s.reader(ctx)
	if err != nil {
		return nil, err
	} else if who.app == "" {
		return nil, anonymous()
	}
	return who, s.sync(ctx)
}

func (s *server) account(ctx context.Context, _ *struct{}) (*client.Account, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	account := &client.Account{App: who.app, Key: showKey(who.key), Keepers: []int{}}
	s.backend.Read(func(h *hall.Hall) {
		if holder := record.HolderKey(who.app); holder != nil && !holdsAny(h, holder) {
			err = refuse(http.StatusForbidden, "application", "no contract has this holder; check the token, or ask the payer which key it has named")
			return
		}
		app, enrolled := h.Books().Application(who.app)
		if !enrolled {
			return
		}
		account.Admin = app.Admin
		for _, v := range h.Books().Keepers(who.app).All {
			account.Keepers = append(account.Keepers, int(v))
		}
	})
	if err != nil {
		return nil, err
	}
	return account, nil
}

// holdsAny tells a holder's token from a mistyped one, since any digits make a key.
func holdsAny(h *hall.Hall, holder []byte) bool {
	for range h.Books().HeldBy(holder, "") {
		return true
	}
	return false
}

func showKey(key record.Key) client.Key {
	shown := client.Key{Name: key.Name, PublicKey: hex.EncodeToString(key.Public), Scopes: key.Scopes.Names(), Limit: key.Limit}
	if key.Expires != 0 {
		shown.ExpiresAt = time.UnixMilli(min(key.Expires, lastInstant)).UTC()
	}
	return shown
}

// lastInstant is the end of the year 9999, in Unix milliseconds. JSON can show nothing later.
const lastInstant = 253_402_300_799_999

func (s *server) keys(ctx context.Context, _ *struct{}) (*client.KeyList, error) {
	who, err := s.enrolled(ctx)
	if err != nil {
		return nil, err
	}
	list := &client.KeyList{Keys: []client.Key{}}
	s.backend.Read(func(h *hall.Hall) {
		for _, key := range h.Books().Keys(who.app) {
			list.Keys = append(list.Keys, showKey(key))
		}
	})
	return list, nil
}

type addKeyInput struct {
	Keyed
	Body client.Key
}

func (s *server) addKey(ctx context.Context, in *addKeyInput) (*client.Acknowledgement, error) {
	body, err := in.Body.Signed()
	if err != nil {
		return nil, refuse(http.StatusUnprocessableEntity, "body", "%v", err)
	}
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.AddKey, Body: body})
}

type revokeKeyInput struct {
	Keyed
	PublicKey string `path:"public_key" maxLength:"64" doc:"In hexadecimal."`
}

func (s *server) revokeKey(ctx context.Context, in *revokeKeyInput) (*client.Acknowledgement, error) {
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.RevokeKey, Subject: in.PublicKey})
}

type keepersInput struct {
	Keyed
	Body client.Keepers
}

func (s *server) setKeepers(ctx context.Context, in *keepersInput) (*client.Acknowledgement, error) {
	body, _ := json.Marshal(in.Body) // Numbers always encode.
	return s.acknowledgeOnce(ctx, in.Keyed, &record.Request{Kind: record.Configure, Body: body})
}
