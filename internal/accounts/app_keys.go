package accounts

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// maxKeys bounds one application's keys and tokens that have not expired.
const maxKeys = 256

const holderScopes = record.ScopeRead | record.ScopeAsk | record.ScopeAppeal

// Key returns the key with this id, if it may sign for app now. The zero id stands
// for the application's oldest key. A holder has one key, which is in its name.
func (b *Books) Key(app string, id record.KeyID) (key record.Key, live bool) {
	a := b.Accounts[app]
	if a == nil {
		public := record.HolderKey(app)
		return record.Key{Public: public, Scopes: holderScopes}, public != nil
	}
	for _, key := range a.Keys {
		if !a.Dropped && !b.expired(key) && (id == record.KeyID{} || id == record.KeyIDOf(key.Public)) {
			return key, true
		}
	}
	return record.Key{}, false
}

// Keys returns the keys and tokens that may sign for an application now, oldest first.
func (b *Books) Keys(app string) []record.Key {
	if a := b.Accounts[app]; a != nil && !a.Dropped {
		return slices.DeleteFunc(slices.Clone(a.Keys), b.expired)
	}
	return nil
}

func (b *Books) expired(key record.Key) bool { return key.Expires != 0 && key.Expires <= b.Now.Unix }

// lasting reports whether a key can do everything for good. An application always has one.
func lasting(key record.Key) bool { return key.Expires == 0 && key.Scopes == record.AllScopes }

// outranks reports whether a key may do all that another may, for as long. Only
// such a key can add or revoke the other, so a stolen token gains nothing by either.
func outranks(key, other record.Key) bool {
	return key.Scopes.Has(other.Scopes) && (key.Expires == 0 || other.Expires != 0 && other.Expires <= key.Expires)
}

func (b *Books) considerAddKey(v *requestState) (Action, *Refusal) {
	if refusal := b.mayBuild(v.account); refusal != nil {
		return nil, refusal
	}
	v.work += 10 * signatureWork
	var key record.Key
	err := strictjson.Unmarshal(v.Body, &key)
	keys, id := b.Keys(v.App), record.KeyIDOf(key.Public)
	switch {
	case err != nil:
		return Refuse(Invalid, "body", "send a JSON object with a public key and its scopes: %v", err)
	case !record.SoundKey(key.Public) || id == record.KeyID{}:
		return Refuse(Invalid, "public", "send the %d bytes of an Ed25519 public key, in base64", ed25519.PublicKeySize)
	case key.Name != "" && !validName.MatchString(key.Name):
		return Refuse(Invalid, "name", nameRule)
	case key.Scopes == 0:
		return Refuse(Invalid, "scopes", "name at least one of %s", record.AllScopes)
	case key.Limit != nil && key.Scopes != record.ScopeRead:
		return Refuse(Invalid, "scopes", "a key with a limit can only read")
	case key.Limit != nil && !b.isSound(*key.Limit):
		return Refuse(Invalid, "limit", "give the name of a published template, without @ and a version, or how policies' ids begin, or both")
	case b.expired(key):
		return Refuse(Invalid, "expires", "that time has passed")
	case !outranks(v.key, key):
		return Refuse(Forbidden, "key", "it cannot make a key with more scopes or a longer life than its own")
	case slices.ContainsFunc(keys, func(k record.Key) bool { return record.KeyIDOf(k.Public) == id }):
		return Refuse(Conflict, "public", "the application has a key that begins with the same %d bytes; make another", len(id))
	case b.host.Shelf.Get(revokedSection.key(v.App, string(key.Public))) != nil:
		return refuseForGood(Conflict, "public", "that key has been revoked, which is for good; make another")
	case len(keys) >= maxKeys:
		return Refuse(Forbidden, "application", "it has %d keys and tokens; revoke some", maxKeys)
	}
	return func() { v.account.Keys = append(keys, key) }, nil
}

// isSound reports whether a limit leaves some policies out, and could admit others.
func (b *Books) isSound(limit record.Limit) bool {
	soundTemplate := limit.Template == "" || len(b.Versions(limit.Template)) > 0
	soundPrefix := limit.Prefix == "" || validID.MatchString(limit.Prefix)
	return soundTemplate && soundPrefix && limit != record.Limit{}
}

// considerRevokeKey asks for no ration and heeds no suspension, or a thief could prevent it.
func (b *Books) considerRevokeKey(v *requestState) (Action, *Refusal) {
	public, _ := hex.DecodeString(v.Subject) // anything else names no key
	keys := b.Keys(v.App)
	i := slices.IndexFunc(keys, func(k record.Key) bool { return bytes.Equal(k.Public, public) })
	if i < 0 {
		return Refuse(NotFound, "key", "the application has no such key; it may have expired or been revoked")
	}
	if !outranks(v.key, keys[i]) {
		return Refuse(Forbidden, "key", "it cannot revoke a key with more scopes or a longer life than its own")
	}
	keys = slices.Delete(keys, i, i+1)
	if !slices.ContainsFunc(keys, lasting) {
		return Refuse(Conflict, "key", "it is the application's last key with every scope and no expiry; add another first")
	}
	return func() {
		v.account.Keys = keys
		b.host.Shelf.Put(revokedSection.key(v.App, string(public)), []byte{1})
	}, nil
}
