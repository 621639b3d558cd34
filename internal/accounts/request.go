package accounts

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
)

// A requestState is one request, and what the books have worked out about it while they consider it.
type requestState struct {
	*record.Request
	readRequest
	questions Questions

	account *account // nil for a holder
	key     record.Key
	mayHold bool // the contract that it names has a holder, whom a move can give any key

	payer  *account      // who pays for the work: the signer, or for a holder the contract's owner
	work   time.Duration // the price of what considering it does, and of what its action would do
	bound  record.Binding
	period *record.Period

	contractBytes int // of the one that it names, as that is stored

	ask  Ask      // that it makes
	room [96]byte // for a key

	probing  bool                      // leave the costly part undone,
	deferred func() (Action, *Refusal) // and here
	lastly   func() *Refusal           // looks up what only the costly part could name
}

func (b *Books) newProbe(r *record.Request, questions Questions) *requestState {
	return &requestState{Request: r, readRequest: read(r), questions: questions, probing: true}
}

// costly does the part of a request that parses or evaluates what the sender
// wrote. That part reads only values that never change, so it can be done
// outside the hall's lock.
func (v *requestState) costly(part func() (Action, *Refusal)) (Action, *Refusal) {
	if v.probing {
		v.deferred = part
		return nil, nil
	}
	apply, refusal := part()
	if v.lastly != nil && refusal == nil {
		refusal = v.lastly()
	}
	if refusal != nil {
		return nil, refusal
	}
	return apply, nil
}

// Take takes a batch's requests and reports of spending, and returns a reply to each request; none if the batch is a repeat.
func (b *Books) Take(batch record.Verified, questions Questions) []Reply {
	if !b.isMember(batch.From) {
		return nil
	}
	if batch.Hello {
		b.noteModel(batch.Batch)
	}
	b.readMeters(batch.Batch)
	if len(batch.Requests) == 0 {
		return nil
	}
	known := b.readBatch(batch.Batch)
	if !b.firstCarriage(known.id) {
		return nil
	}
	replies := make([]Reply, len(batch.Requests))
	v := &b.request
	for i := range batch.Requests {
		r := &batch.Requests[i]
		*v = requestState{Request: r, readRequest: known.requests[i], questions: questions}
		apply, refusal := b.hear(batch.From, v)
		if apply != nil {
			apply()
		}
		replies[i] = Reply{Request: v.digest, Kind: r.Kind, Question: v.question, Refusal: refusal}
		if refusal == nil {
			replies[i].Bound, replies[i].Period = v.bound, v.period
		} else if b.provable(v, refusal) {
			replies[i].Spent = r.Signature
		}
		if refusal == nil && r.Until != 0 {
			replies[i].date(r, questions)
		}
	}
	*v = requestState{} // It may hold a thousand policies.
	return replies
}

// date ties a receipt to the signature that was taken, and has it say how an open question then stood.
func (reply *Reply) date(r *record.Request, questions Questions) {
	if !showsQuestion(r.Kind) {
		reply.Until = r.Until
		return
	}
	owner, accepted := questions.Stands(reply.Question)
	if owner != "" {
		reply.Owner, reply.Until, reply.Accepted = owner, r.Until, accepted
	}
}

func showsQuestion(kind record.Kind) bool { return kind == record.Ask || kind == record.Appeal }

func questionOf(r *record.Request) (id record.QuestionID) {
	switch r.Kind {
	case record.Ask:
		id = record.QuestionFor(r.App, r.Key)
	case record.Appeal:
		id, _ = record.ParseQuestionID(r.Subject) // a bad one is refused
	case record.Erase:
		id, _ = record.ParseQuestionID(string(r.Body))
	}
	return id
}

// hear considers a request on the log, and charges for that. Nothing that the
// sender wrote is parsed until its carrier's debts and its signature have passed.
func (b *Books) hear(carrier record.Validator, v *requestState) (Action, *Refusal) {
	if v.Check() != nil {
		return nil, malformed
	}
	if v.Kind == record.Order {
		return b.hearOrder(carrier, v)
	} else if v.Kind == record.ListHooks || v.Kind == record.SealPeriod {
		return b.hearErrand(carrier, v)
	}
	if refusal := b.identify(v); refusal != nil {
		return nil, refusal
	}
	debts := &b.Holders
	if v.account != nil {
		debts = &v.account.Waste
	}
	if !b.heeds(carrier, debts, v) {
		return nil, unheeded
	}
	if !b.host.Signed(v.Request, v.key.Public) {
		b.chargeCarrier(carrier, debts, 0, true)
		return nil, forged
	}
	apply, refusal := b.consider(v)
	note := b.noteOn(v)
	switch before := note.covering(v); {
	case apply == nil && refusal == nil: // a repeat, which anyone could have sent
	case before != nil && note.isNews(v):
		b.remember(v, before)
		apply, refusal = nil, cmp.Or(refusal, before)
	case before != nil: // a repeat too
		if v.ByNode && v.mustRemember(refusal) { // So a node can have the note renewed by a copy that could not be taken.
			b.remember(v, refusal)
		}
		apply, refusal = nil, cmp.Or(refusal, spent)
	case apply != nil && note.hasOvertaken(v):
		apply, refusal = nil, overtaken
	case v.mustRemember(refusal):
		b.remember(v, refusal)
		fallthrough
	default:
		b.chargePayer(v)
	}
	if apply == nil {
		// An honest node carries an invalid question only to have its refusal remembered.
		dishonest := v.Kind == record.Ask && refusal != nil && refusal.Code == Invalid && !v.mustRemember(refusal)
		b.chargeCarrier(carrier, debts, v.work, dishonest)
	}
	return apply, refusal
}

// hearOrder needs no signature but that of the batch. Its carrier has a ration for all that it votes for.
func (b *Books) hearOrder(carrier record.Validator, v *requestState) (Action, *Refusal) {
	if b.wasting().exhausted(b.Voters.Wasted[carrier], b.Now.Clock) {
		return nil, unheeded
	}
	b.chargeCarrier(carrier, &b.Voters, shelfWork+time.Duration(len(b.Emergency.Votes))*byteWork, false)
	return b.considerOrder(v, func(voter record.Validator) bool { return voter == carrier })
}

// Vet returns what the next block would say to a request, its signature aside.
func (b *Books) Vet(r *record.Request, questions Questions) *Refusal {
	return b.VetApart(r, questions)(func(look func()) { look() })
}

// VetApart is [Books.Vet] in two steps. The first only looks things up. The second
// does all that is costly, and may run beside later blocks: if it must look
// something up after all, it calls locked, which keeps them out meanwhile.
func (b *Books) VetApart(r *record.Request, questions Questions) (finish func(locked func(look func())) *Refusal) {
	v := b.newProbe(r, questions)
	apply, refusal := b.probe(v)
	repeats := apply == nil && refusal == nil && v.deferred == nil
	note, wasting := b.noteOn(v), b.wasting()
	before := note.covering(v)
	unsettled := func(r Refusal) *Refusal {
		r.Covers, r.Unsettled, r.Debt = 0, true, wasting.charge(0, 0, signatureWork+v.work+rememberWork)
		return &r
	}
	return func(locked func(look func())) *Refusal {
		if v.deferred != nil {
			_, refusal = v.deferred()
		}
		if v.lastly != nil && refusal == nil {
			locked(func() { refusal = v.lastly() })
		}
		switch {
		case repeats: // It has been taken, if only under a newer signature.
		case before != nil && note.isNews(v):
			return unsettled(*before)
		case before != nil:
			if refusal == nil || refusal.Code != before.Code || refusal.Field != before.Field {
				return before
			}
			refusal = new(*refusal)
			refusal.Covers = before.Covers
		case v.mustRemember(refusal):
			return unsettled(*refusal)
		}
		return refusal
	}
}

// Waste returns what a validator would owe for carrying a request now: nothing if the request is new.
// It owes that long, and may owe up to [WasteGrace]. It parses nothing, so [Refusal.Debt] may know better.
func (b *Books) Waste(r *record.Request, questions Questions) time.Duration {
	v := b.newProbe(r, questions)
	if b.identify(v) != nil {
		return 0
	}
	apply, refusal := b.consider(v)
	if apply != nil || v.deferred != nil {
		return 0
	} else if v.mustRemember(refusal) {
		v.work += rememberWork
	}
	return b.wasting().charge(0, 0, signatureWork+v.work)
}

func (b *Books) probe(v *requestState) (Action, *Refusal) {
	if v.Kind == record.Order {
		return b.considerOrder(v, b.isMember)
	} else if v.Kind == record.ListHooks {
		return b.considerHookList(v, b.isMember)
	} else if v.Kind == record.SealPeriod {
		return b.considerPeriod(v)
	} else if refusal := b.identify(v); refusal != nil {
		return nil, refusal
	}
	return b.consider(v)
}

// identify finds the key that a request says it is signed with.
func (b *Books) identify(v *requestState) *Refusal {
	v.account = b.Accounts[v.App]
	v.payer = v.account
	switch {
	case v.account == nil && record.HolderKey(v.App) == nil:
		return refusal(Forbidden, "application", "none is named %.128q; have an administrator enrol it", v.App)
	case v.account != nil && v.account.Dropped:
		return dropped(v.App)
	}
	var live bool
	v.key, live = b.Key(v.App, v.Signer)
	if !live {
		return unknownKey
	} else if v.Until != 0 && v.Until <= b.Now.Unix {
		return expired
	}
	return nil
}

func (b *Books) consider(v *requestState) (Action, *Refusal) {
	if err := v.Check(); err != nil {
		return Refuse(Invalid, "body", "%v", err)
	}
	if refusal := v.permitted(); refusal != nil {
		return nil, refusal
	}
	if refusal := b.checkVerbatim(v); refusal != nil {
		return nil, refusal
	}
	switch v.Kind {
	case record.Ask:
		return b.considerAsk(v)
	case record.Appeal:
		return b.considerAppeal(v)
	case record.Publish:
		return b.considerPublish(v)
	case record.Create:
		return b.considerCreate(v)
	case record.Enrol:
		return b.considerEnrol(v)
	case record.AddKey:
		return b.once(v, b.considerAddKey)
	case record.RevokeKey:
		return b.once(v, b.considerRevokeKey)
	case record.Configure:
		return b.once(v, b.considerConfigure)
	case record.SetCap:
		return b.once(v, b.considerCap)
	case record.Erase:
		return b.once(v, b.considerErase)
	case record.Amend, record.Renew, record.Cancel:
		return b.once(v, b.considerRevise)
	case record.Move:
		return b.once(v, b.considerMove)
	case record.ChangeAll:
		return b.once(v, b.considerChangeAll)
	case record.Retire:
		return b.considerRetire(v)
	case record.Watch:
		return b.once(v, b.considerWatch)
	default:
		return b.once(v, b.considerAskAll)
	}
}

func (v *requestState) permitted() *Refusal {
	ofHolder := v.account == nil && slices.Contains([]record.Kind{record.Erase, record.Move}, v.Kind)
	revokesItself := v.account != nil && v.Kind == record.RevokeKey && v.Subject == hex.EncodeToString(v.key.Public)
	if v.key.Scopes.Has(v.Kind.Scope()) || ofHolder || revokesItself {
		return nil
	}
	return v.lacks(v.Kind.Scope())
}

func (v *requestState) lacks(scope record.Scopes) *Refusal {
	r := refusal(Forbidden, "key", "it may %s, and this needs the scope %s", v.key.Scopes, scope)
	r.lasting = v.key.Expires == 0 || v.Until <= v.key.Expires // Once it has expired, it can be added again with other scopes.
	return r
}

// once takes a request that would do harm if it were done twice. Its application
// may sign it again, years later, so its digest is kept for good.
func (b *Books) once(v *requestState, consider func(*requestState) (Action, *Refusal)) (Action, *Refusal) {
	key := requestSection.key(v.App, v.Key)
	switch earlier := b.host.Shelf.Get(key); {
	case bytes.Equal(earlier, v.digest[:]):
		return nil, nil
	case earlier != nil:
		return refuseForGood(Conflict, "Idempotency-Key", "it was used for another request; send the same body, or use a new key")
	}
	v.work += shelfWork
	apply, refusal := consider(v)
	if apply == nil {
		return nil, refusal
	}
	return func() {
		b.host.Shelf.Put(key, bytes.Clone(v.digest[:]))
		apply()
	}, nil
}

// mayBuild refuses work that changes what an application has set up, if it
// is suspended or has used its ration.
func (b *Books) mayBuild(a *account) *Refusal {
	switch {
	case b.Suspended(a.Name):
		return suspended(a.Name)
	case building.exhausted(a.Building, b.Now.Clock):
		return rationed
	}
	return nil
}
