package accounts

import (
	"cmp"
	"slices"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// Whoever has seen a signed request can carry it later, when it would be taken. By then
// its sender has been told "no", and may have claimed again under another key.
//
// So a signature expires, and until then the books remember that they refused it. A node
// tells a refusal only once they do. Only a newer signature can have the request taken.
//
// A signature says only when it expires, and its signer's clock may have been ahead. So a copy
// is also taken for an older one if its carrier says that it came before the latest refusal.

// longestRemembered is a refusal's stay on the shelf. Whoever signs for longer risks only its own request.
const longestRemembered = 3 * record.SignatureLife

const rememberWork = 3 * shelfWork

// maxMet bounds how often a liar who holds old signatures can hold up a new one.
const maxMet = 8

// A refused is a row on the shelf, for one request and one of its application's keys. It lacks
// the refusal's words, which may be as long as the request, or depend on how a node was compiled.
type refused struct {
	_      struct{} `cbor:",toarray"`
	Until  int64    // it covers every signature that expires by then
	Forget int64
	Code   RefusalCode
	Field  string
	Height uint64  // of the latest refusal of a signature that was news
	Met    []int64 // the expiries of the first of those
}

// isNews reports whether a signature that the note covers, and that came after it, may be its sender's latest, by a clock that is behind.
// A node signs by the log's date, and has the note renewed in any case.
func (n *refused) isNews(v *requestState) bool {
	return !v.ByNode && v.Came > n.Height && v.Until < n.Until && len(n.Met) < maxMet && !slices.Contains(n.Met, v.Until)
}

// hasOvertaken reports whether a copy was already at its carrier when another was refused.
func (n *refused) hasOvertaken(v *requestState) bool {
	return n != nil && v.Came != 0 && v.Came <= n.Height
}

// overtaken is not final, since the same signature may have been made after the refusal, and sent to a node that was behind.
var overtaken = refusal(Full, "signature", "another copy has been refused since this one came; send it again")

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

// noteOn returns the note of a request's refusal, or nil.
func (b *Books) noteOn(v *requestState) *refused {
	key := append(append(append(v.room[:0], 'a', byte(refusedSection)), v.App...), 0) // Every request needs it, so it takes no memory.
	key = append(append(append(key, v.key.Public...), v.digest[:]...), 0)
	return shelving.Decode[refused](b.host.Shelf.Get(key))
}

// covering returns the refusal that a note holds for a request's signature, or nil.
func (n *refused) covering(v *requestState) *Refusal {
	if n == nil || v.Until > n.Until {
		return nil
	}
	r := refusal(n.Code, n.Field, wordsNotKept)
	r.Covers = n.Until
	return r
}

const wordsNotKept = "it was refused when it was first sent; sign it again, to have it heard afresh"

// InWordsOf returns a refusal that is known only from a note with the words of the one that was noted, if the caller has heard those.
func (r *Refusal) InWordsOf(heard *Refusal) *Refusal {
	if r == nil || r.Detail != wordsNotKept || r.Code != heard.Code || r.Field != heard.Field {
		return r
	}
	worded := *r
	worded.Detail = heard.Detail
	return &worded
}

func (b *Books) refused(name string) *refused {
	if row := b.host.Shelf.Get(refusedSection.key(name)); row != nil {
		return shelving.Decode[refused](row)
	}
	return nil
}

// mustRemember reports whether a refusal says "no" to something that a later block could take.
// A key with no account can hope only for what does not exist yet, or to become a policy's holder.
func (v *requestState) mustRemember(r *Refusal) bool {
	if r == nil || r.lasting || v.Until == 0 || v.account == nil && !v.mayHold && r.Code != NotFound {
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

// BearersExpiry is that of a signature which a node makes for a bearer, as of a date of the log. It outlasts a note that covers so much.
func BearersExpiry(date, covered int64) int64 {
	return max(date+record.SignatureLife.Milliseconds(), covered+1)
}

// remember notes a refusal. A bearer's covers what any node has signed for the same request as of an earlier block.
func (b *Books) remember(v *requestState, r *Refusal) {
	v.work += rememberWork
	name := signedName(v.App, v.key, v.digest)
	note := cmp.Or(b.refused(name), &refused{})
	if v.ByNode {
		note.Until = BearersExpiry(b.Now.Unix-1, note.Until)
	} else if len(note.Met) < maxMet {
		note.Met = append(note.Met, v.Until)
	}
	note.Until, note.Height, note.Code, note.Field = max(note.Until, v.Until), b.Now.Height, r.Code, r.Field
	b.keepRefusal(name, note)
}

func (b *Books) keepRefusal(name string, note *refused) {
	note.Forget = b.Now.Unix + longestRemembered.Milliseconds()
	b.put(refusedSection.key(name), note)
	b.schedule(note.Forget, forgetChore, name)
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
func (b *Books) provable(v *requestState, r *Refusal) bool {
	if !r.saysNo() {
		return false
	}
	noted := *r
	if before := b.noteOn(v).covering(v); before != nil {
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
