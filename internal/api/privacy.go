package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"strconv"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A contract and its questions are shown only to its parties, unless its owner
// made it public. Every route that shows either asks a [reader], once it has read what
// it would show: a permission from older state may since have been taken away.

// maxSkew is how far a signed call's time may be from this node's.
const maxSkew = 2 * time.Minute

// A reader is whoever made a request that stays off the log. It belongs to one goroutine.
type reader struct {
	identity // zero for a stranger
	call     record.Call
	server   *server
	narrow   bool            // it sees only its own: see [reader.focus]
	named    bool            // and those that name it
	allowed  map[string]bool // by contract,
	height   uint64          // as of this
}

// reader returns who is reading. Credentials that do not hold are an error, even
// for what is public, so that nobody takes a short list for the whole.
func (s *server) reader(ctx context.Context) (*reader, error) { return s.caller(ctx, record.ScopeRead) }

func (s *server) caller(ctx context.Context, needs record.Scopes) (*reader, error) {
	v := visitOf(ctx)
	header := v.request.Header
	from := Credentials{
		Authorization: header.Get("Authorization"), App: header.Get(client.HeaderApp),
		Signer: header.Get(client.HeaderSigner), Signature: header.Get(client.HeaderSignature),
	}
	who := &reader{server: s}
	if from == (Credentials{}) {
		return who, nil
	}
	var err error
	if who.identity, err = s.identify(ctx, from, from.Signature != "", needs); err != nil {
		return nil, err
	}
	who.call = record.Call{App: who.app, Method: v.request.Method, Target: v.request.URL.RequestURI(), Body: v.body, Key: who.key.Public}
	if who.secret == nil {
		who.call.Unix, _ = strconv.ParseUint(header.Get(client.HeaderTime), 10, 64)
		who.call.Signature, _ = hex.DecodeString(from.Signature)
		if err := s.checkCall(&who.call); err != nil {
			return nil, err
		}
	}
	v.note(who.identity)
	v.reading = true
	// A policy may have changed its holder, or moved into or out of a key's limit, with no key being revoked.
	if record.HolderKey(who.app) != nil || who.key.Limit != nil {
		return who, v.heedRevocations()
	}
	return who, nil
}

func timely(call *record.Call, now time.Time) bool {
	return now.Sub(time.Unix(int64(call.Unix), 0)).Abs() <= maxSkew
}

func (s *server) checkCall(call *record.Call) error {
	switch {
	case !timely(call, time.Now()):
		return unauthorised("header."+client.HeaderTime, "it is over %s from this node's time; check your clock, and sign again", maxSkew)
	case !call.Genuine(s.cfg.Network):
		return unauthorised("header."+client.HeaderSignature, "it is not %s's signature of this call; docs/API.md says what to sign", call.App)
	}
	return nil
}

// anyOwner, as a filter, asks for all that the reader may see.
const anyOwner = "*"

// focus readies the reader for a list with these filters, and returns the owner to filter by.
//
// Anyone can make a contract that is public, or that names the reader. That gives a
// right to read it, and no place in the reader's lists, unless it asks for that owner or contract.
func (r *reader) focus(owner, contract string) string {
	r.narrow, r.allowed = r.app != "" && owner == "" && contract == "", nil
	if owner == anyOwner {
		return ""
	}
	return owner
}

// reads reports whether the reader may see the questions on a contract, and wants to.
// Not even its holder is shown them unasked, since anyone can name a holder.
func (r *reader) reads(c *accounts.Contract) bool {
	switch {
	case r.key.Limit != nil:
		return r.app == c.Owner && r.key.Limit.Admits(c.ID, c.Template)
	case !r.narrow:
		return c.ReadableBy(r.app)
	case r.named:
		return c.IsParty(r.app)
	}
	return r.app == c.Owner
}

// lists reports whether a contract itself belongs in the reader's lists. That is how a holder finds its policies.
func (r *reader) lists(c *accounts.Contract) bool { return r.reads(c) || c.HeldBy(r.app) }

// seesIn reports whether the reader may see a contract. It is for use inside Read.
func (r *reader) seesIn(h *hall.Hall, contract string) (allowed bool) {
	if r.height != h.Now().Height {
		r.height, r.allowed = h.Now().Height, nil
	}
	allowed, known := r.allowed[contract]
	if known {
		return allowed
	}
	c := h.Books().Contract(contract)
	if c == nil {
		return false
	}
	const remembered = 4096
	if r.allowed == nil || len(r.allowed) == remembered {
		r.allowed = map[string]bool{}
	}
	r.allowed[contract] = r.reads(c)
	return r.allowed[contract]
}

// owns reports whether the reader is an application that pays on a question, or asked it. That spares the usual reader a look at the hall.
func (r *reader) owns(owner, asker string) bool {
	return r.app != "" && r.key.Limit == nil && (r.app == owner || r.app == asker && record.HolderKey(asker) == nil)
}

// seesQuestionIn is [reader.sees] for use inside Read. A holder's key sees what it asked until it is replaced.
func (r *reader) seesQuestionIn(h *hall.Hall, contract, owner, asker string) bool {
	if r.owns(owner, asker) || r.seesIn(h, contract) {
		return true
	} else if r.app != asker {
		return false
	}
	c := h.Books().Contract(contract)
	return c != nil && c.HeldBy(asker)
}

// sees reports whether a question belongs in the reader's lists.
func (r *reader) sees(q *client.Question) (allowed bool) {
	if r.owns(q.Owner, q.App) {
		return true
	} else if q.IsOneOff() {
		return r.reads(oneOffOf(q))
	}
	r.server.backend.Read(func(h *hall.Hall) { allowed = r.seesQuestionIn(h, q.Contract, q.Owner, q.App) })
	return allowed
}

// refusal says why the reader may not see a contract, or is nil. It is for use inside Read.
func (r *reader) refusal(h *hall.Hall, contract string) error {
	switch {
	case record.IsOneOff(contract):
		return refuse(http.StatusNotFound, "path.id", "it is that of a one-off question, and no policy; read the question by its id")
	case r.seesIn(h, contract):
		return nil
	case r.key.Limit != nil:
		return beyondLimit("path.id", r.identity)
	case h.Books().Contract(contract) == nil:
		return refuse(http.StatusNotFound, "path.id", "no contract has the id %q; create it first", contract)
	case r.app == "":
		return anonymous()
	}
	return notAParty(r.app)
}

// permit refuses a contract that the reader may not see, or that does not exist.
func (r *reader) permit(ctx context.Context, contract string) (refusal error) {
	err := r.server.readSurely(ctx, func(h *hall.Hall) (sure bool) {
		refusal = r.refusal(h, contract)
		return refusal == nil || h.Books().Contract(contract) != nil
	})
	return cmp.Or(err, refusal)
}

func (r *reader) permitQuestion(ctx context.Context, q *client.Question, withTerms bool) error {
	if r.owns(q.Owner, q.App) && !withTerms {
		return nil
	} else if q.IsOneOff() {
		return r.permitOneOff(q)
	}
	if err := r.permit(ctx, q.Contract); err != nil || !q.Status.Ended() || r.owns(q.Owner, q.App) { // An open one is shown only after a sync.
		return err
	} else if err := heedLostRights(ctx); err != nil {
		return err
	}
	return r.permit(ctx, q.Contract)
}

// heedLostRights comes before the hall is asked who may see a sealed result. That needs no sync, but a policy may
// have become private, or have lost its adjuster, while this node was behind or cut off.
func heedLostRights(ctx context.Context) error {
	if v := visitOf(ctx); !v.synced.Load() {
		return v.heedRevocations()
	}
	return nil
}

// readContract lends the hall as it is now, with a contract that the request's maker may see in it.
func (s *server) readContract(ctx context.Context, id string, read func(*hall.Hall, *accounts.Contract)) error {
	who, err := s.reader(ctx)
	if err != nil {
		return err
	}
	return who.readContract(ctx, id, read)
}

func (r *reader) readContract(ctx context.Context, id string, read func(*hall.Hall, *accounts.Contract)) error {
	err := r.server.sync(ctx)
	if err != nil {
		return err
	}
	r.server.backend.Read(func(h *hall.Hall) {
		if err = r.refusal(h, id); err == nil {
			read(h, h.Books().Contract(id))
		}
	})
	return err
}

// requireParty refuses an application that a contract does not name, public or not.
func (s *server) requireParty(ctx context.Context, app, contract string) error {
	if record.IsOneOff(contract) {
		return s.requireOneOffParty(ctx, app, contract)
	}
	var party bool
	err := s.readSurely(ctx, func(h *hall.Hall) (sure bool) {
		c := h.Books().Contract(contract)
		party = c != nil && c.IsParty(app)
		return party || c != nil && record.HolderKey(app) == nil // A holder's key may be new.
	})
	if err == nil && !party {
		return notAParty(app)
	}
	return err
}

// notAParty does not name the contract, which a stranger to a question may not know.
func notAParty(app string) *problem {
	return refuse(http.StatusForbidden, "application", "the contract does not name %q among its parties", app)
}
