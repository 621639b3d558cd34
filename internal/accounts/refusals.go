package accounts

import (
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Whoever has seen a signed request can carry it later, when it would be taken. By then
// its sender has been told "no", and may have claimed again under another key.
//
// So a signature expires, and until then the books remember that they refused it. A node
// tells a refusal only once they do. Only a newer signature can have the request taken.

// longestRemembered bounds a refusal's stay on the shelf. Whoever signs for longer risks only its own request.
const longestRemembered = 3 * record.SignatureLife

const rememberWork = 3 * shelfWork

// A refused is a row on the shelf, for one request and one of its application's keys. It lacks
// the refusal's words, which may be as long as the request, or depend on how a node was compiled.
type refused struct {
	_      struct{} `cbor:",toarray"`
	Until  int64    // it covers every signature that expires by then
	Forget int64
	Code   RefusalCode
	Field  string
}

// signedName names a request together with the key that signed it.
func signedName(app string, key record.Key, request record.Digest) string {
	return app + "\x00" + string(key.Public) + string(request[:])
}

// Spent reports whether the books have refused a request for good, under every signature by one key that expires by until.
func (b *Books) Spent(app string, signer record.KeyID, request record.Digest, until int64) bool {
	key, live := b.Key(app, signer)
	row := b.refused(signedName(app, key, request))
	return live && row != nil && until <= row.Until
}

// refusedBefore returns the refusal that covers a request's signature, or nil.
func (b *Books) refusedBefore(v *visit) *Refusal {
	key := append(append(append(v.room[:0], 'a', byte(refusedSection)), v.App...), 0) // Every request needs it, so it takes no memory.
	key = append(append(append(key, v.key.Public...), v.digest[:]...), 0)
	if row := shelving.Decode[refused](b.host.Shelf.Get(key)); row != nil && v.Until <= row.Until {
		r := refusal(row.Code, row.Field, "it was refused when it was first sent; sign it again, to have it heard afresh")
		r.Covers = row.Until
		return r
	}
	return nil
}

func (b *Books) refused(name string) *refused {
	if row := b.host.Shelf.Get(refusedSection.key(name)); row != nil {
		return shelving.Decode[refused](row)
	}
	return nil
}

// mustRemember reports whether a refusal says "no" to something that a later block could take.
// A contract's holder never changes, so any other can hope only for what does not exist yet.
func (v *visit) mustRemember(r *Refusal) bool {
	if r == nil || r.lasting || v.Until == 0 || v.account == nil && !v.holds && r.Code != NotFound {
		return false
	}
	switch r.Code {
	case Forbidden, NotFound, TooLate, Capped:
		return true
	case Invalid, Conflict: // For these, that mostly follows from their own bytes, their template, or a name that is taken for good.
		return r.passing || v.Kind != record.Ask && v.Kind != record.Publish && v.Kind != record.Create
	}
	return false // The others say "not yet".
}

func (b *Books) remember(v *visit, r *Refusal) {
	v.work += rememberWork
	b.keepRefusal(signedName(v.App, v.key, v.digest), v.Until, r)
}

func (b *Books) keepRefusal(name string, until int64, r *Refusal) {
	forget := min(until, b.Now.Unix+longestRemembered.Milliseconds())
	b.put(refusedSection.key(name), refused{Until: until, Forget: forget, Code: r.Code, Field: r.Field})
	b.schedule(forget, forgetChore, name)
}

func (b *Books) forgetRefusal(name string) {
	if row := b.refused(name); row != nil && row.Forget <= b.Now.Unix {
		b.host.Shelf.Delete(refusedSection.key(name))
	}
}

// IsFinal reports whether no later block could take the request under its present signature.
func (r *Refusal) IsFinal() bool { return r.lasting || r.Covers != 0 }

// Provable reports whether a refusal is final, and is all that the sender needs to hear. If a text
// conflicts, it may be the same words under another salt, which only their keepers can tell.
func (r *Refusal) Provable(request *record.Request) bool {
	conflictsAsText := r.Code == Conflict && request.Text != nil
	return r.IsFinal() && r.saysNo() && !conflictsAsText
}

// saysNo reports whether it is about the request, and says more than "not now".
func (r *Refusal) saysNo() bool { return r.Code != Unsigned && r.Code != Full && r.Code != NoAllowance }

// provable is [Refusal.Provable] for one that has just been given. An appeal that was taken is too late once its question has ended.
func (b *Books) provable(v *visit, r *Refusal) bool {
	if !r.saysNo() {
		return false
	}
	noted := *r
	if before := b.refusedBefore(v); before != nil {
		noted.Covers = before.Covers
	}
	if !noted.Provable(v.Request) {
		return false
	}
	_, _, taken := b.AppealTaken(v.Request)
	return !taken
}

// refuseForGood is [Refuse] for what no later block could take.
func refuseForGood(code RefusalCode, field, format string, args ...any) (Action, *Refusal) {
	r := refusal(code, field, format, args...)
	r.lasting = true
	return nil, r
}
