package accounts

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Whoever has seen a signed request can carry it later, when it would be taken. By then
// its sender has been told "no", and may have claimed again under another key.
//
// So a signature expires, and until then the books remember that they refused it. A node
// tells a refusal only once they do. Only a newer signature can have the request taken.

// longestRemembered bounds a refusal's stay on the shelf. Whoever signs for longer risks only its own request.
const longestRemembered = time.Hour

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

func (v *visit) refusedName() string {
	return v.App + "\x00" + string(v.key.Public) + string(v.digest[:])
}

// refusedBefore returns the refusal that covers a request's signature, or nil.
func (b *Books) refusedBefore(v *visit) *Refusal {
	if row := b.refused(v.refusedName()); row != nil && v.Until <= row.Until {
		return refusal(row.Code, row.Field, "it was refused when it was first sent; sign it again, to have it heard afresh")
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
// Anyone can be a holder, so only a contract's own is given room for that.
func (v *visit) mustRemember(r *Refusal) bool {
	if r == nil || r.lasting || v.Until == 0 || v.account == nil && !v.holds {
		return false
	}
	switch r.Code {
	case Forbidden, NotFound, TooLate:
		return true
	case Invalid, Conflict: // For these, that follows from their own bytes, their template, or a name that is taken for good.
		return v.Kind != record.Ask && v.Kind != record.Publish && v.Kind != record.Create
	}
	return false // The others say "not yet".
}

func (b *Books) remember(v *visit, r *Refusal) {
	name, forget := v.refusedName(), min(v.Until, b.Now.Unix+longestRemembered.Milliseconds())
	v.work += rememberWork
	b.put(refusedSection.key(name), refused{Until: v.Until, Forget: forget, Code: r.Code, Field: r.Field})
	b.schedule(forget, forgetChore, name)
}

func (b *Books) forgetRefusal(name string) {
	if row := b.refused(name); row != nil && row.Forget <= b.Now.Unix {
		b.host.Shelf.Delete(refusedSection.key(name))
	}
}

// refuseForGood is [Refuse] for what no later block could take.
func refuseForGood(code RefusalCode, field, format string, args ...any) (Action, *Refusal) {
	r := refusal(code, field, format, args...)
	r.lasting = true
	return nil, r
}
