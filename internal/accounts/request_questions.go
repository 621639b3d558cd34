package accounts

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// Questions is the hall, as the books see it. Its methods must be cheap and
// change nothing, since they may run before a signature has been checked.
type Questions interface {
	// Asked reports whether a question is open or has ended, and whether the request
	// with this digest asked it. The contract may be "" if the question has ended.
	Asked(id record.QuestionID, request record.Digest) (same bool, contract string, ok bool)
	// Stands returns the owner of an open question, or else "", and whether it has an answer.
	Stands(record.QuestionID) (owner string, accepted bool)
	// ConsiderAsk returns the action that opens a question. The ask gets its
	// Case and Size only after this, in time for the action.
	ConsiderAsk(*Ask) (Action, *Refusal)
	// RefutesRuling reports whether an appeal has refuted the loss that a ruling finds. The ask has its Case, and what is Given.
	RefutesRuling(*Ask) bool
	// ConsiderAppeal returns the action that files an appeal; nil if it has been filed.
	ConsiderAppeal(*Appeal) (Action, *Refusal)
}

// An Ask is a question as the books took it. The hall copies what it needs, and hands that back.
type Ask struct {
	_               struct{} `cbor:",toarray"`
	ID              record.QuestionID
	Request         record.Digest
	Contract, Owner string
	record.Submission
	Unix    int64 // when it was asked, in milliseconds
	Version int   // the length of the policy's history then
	Edition record.Edition
	Begun   []int64 // the beginnings of its incidents that were under way when terms of it ended, as far as was known then
	Size    int     // the bytes that it is charged for while it is in memory, and for each time that it is read from the shelf

	Sure bool // even a "no" needs a sure count, since nobody is there to appeal it
	// A Check is a watch's. It has no position, window or result, shares no earlier
	// hearing, waits for its own Patience, and ends with [Books.Checked].
	Check    bool
	Patience time.Duration

	Template *contract.Template `cbor:"-"`
	Case     *contract.Case     `cbor:"-"`

	Seen       int64 `cbor:"-"` // for its settlement: when a sure count first saw its incident reported; 0 means now
	IsAdjusted bool  `cbor:"-"` // the answer that stands is an adjuster's

	// These are for its admission alone.
	Given       *contract.Ruled `cbor:"-"` // its answer, if it is an adjuster's ruling
	AsOf        int64           `cbor:"-"` // its date, if the network opens it later than it was due: see [Contract.notBeforeEdition]
	Yield       Yield           `cbor:"-"`
	MayShare    bool            `cbor:"-"` // an earlier hearing, though a watch asks it: the sure check has displaced any from before the news
	IsNotice    bool            `cbor:"-"` // it only tells the parties something, so it is none of its policy's [Contract.Questions]
	HasPlace    bool            `cbor:"-"` // in its line, however long that is
	HeadStart   time.Duration   `cbor:"-"` // it stands there as if it had been asked so much earlier
	ForClaimant bool            `cbor:"-"` // the network asks it because a claimant has asked

	draft *contract.Draft // until it has its case
}

// A Yield is how many hundredths of a shared limit a new question must leave to others.
type Yield int64

// Of returns what is left of a limit.
func (y Yield) Of(limit time.Duration) time.Duration { return limit / 100 * time.Duration(100-y) }

func (a *Ask) id() record.QuestionID { return record.QuestionFor(a.App, a.Key) }

// An Appeal is one that its signer is entitled to file.
type Appeal struct {
	Question record.QuestionID
	Request  record.Digest
	App      string
	Payer    bool // it owns the contract; anyone else is on the claimant's side
	Links    []string
	Text     []byte
	// Overturns names the answer that it is against. It is nil if the appeal was not signed for the API.
	Overturns *uint64
	Asker     string // the [Books.Payer] of its question, which [Questions.ConsiderAppeal] fills in
}

// A holder has no account, so its ration is kept on its policy, where the payer
// cannot use it up: holderBurst questions at once, and then one every holderEvery.
const (
	holderEvery = 3 * time.Minute
	holderBurst = 20

	// holderAppealWork is charged to the owner's holders, or a payer
	// could name itself holder of a million policies and appeal without limit.
	holderAppealWork = 25 * time.Millisecond
)

var holderRation = refusal(Full, "holder", "a holder may ask %d times in an hour; retry in three minutes", holderBurst)

func (b *Books) holderRationed(c *Contract) bool {
	return c.HolderOwes > b.Now.Clock+(holderBurst-1)*holderEvery
}

// takeTurn has an owner's holders take turns. Nothing tells its own keys from its customers', so the policy that has
// been idle for longest comes first. That time is its head start in their line. Of what else they share, it yields half if it was
// just asked on, and less each time that its idleness doubles, in multiples of its question's price. So a cheap claim soon passes dear ones on older policies.
func (b *Books) takeTurn(c *Contract, ask *Ask, price time.Duration) {
	const doublings = 40 // from the least price to a year
	idle := max(b.Now.Clock-c.HolderOwes, 0)
	ask.HeadStart, ask.HasPlace = idle, c.HolderOpen == 0
	ask.Yield = Yield(50 * max(doublings-bits.Len64(uint64(idle/max(price, leastQuestionWork))), 0) / doublings)
}

// sponsored reports whether a policy's holder has signed in the name of an application that has added its key. The
// question is then that application's, in ration, line and bill. A payer can make any number of holders, but no applications.
func (v *requestState) sponsored(c *Contract) bool {
	return !c.MayAsk(v.App) && c.Holder != nil && c.Holder.Equal(v.key.Public)
}

func (b *Books) chargeHolder(v *requestState, c *Contract) {
	if v.account == nil && v.Kind == record.Ask {
		c.HolderOpen++
	}
	if v.account == nil || v.sponsored(c) {
		c.HolderOwes = max(c.HolderOwes, b.Now.Clock) + holderEvery
		b.store(c)
	}
}

func (b *Books) isHolders(ask *Ask) bool { return ask.App != Watcher && b.Accounts[ask.App] == nil }

// Closed takes the news that a question has its result. Its policy was not idle until now.
func (b *Books) Closed(ask *Ask) {
	if b.isHolders(ask) {
		c, _ := b.borrow(ask.Contract)
		c.HolderOpen, c.HolderOwes = c.HolderOpen-1, max(c.HolderOwes, b.Now.Clock)
		b.store(c)
	}
	b.noteOwnerAhead(ask, false)
	b.countOwners(ask, -1)
	if record.IsOneOff(ask.Contract) {
		b.schedule(b.Now.Unix, expireChore, ask.Contract)
	}
}

var ownerAhead = refusal(Full, "contract", "its questions are answered in order, and its owner may have only one open; retry when that has ended")

// holdsUpHolder reports whether a question is an owner's that a holder's later ones must wait for. The head of such
// a line comes forward for the holder, so an owner may have just one. Its watch has only one claim open anyway.
func (b *Books) holdsUpHolder(c *Contract, ask *Ask) bool {
	return ask.App == c.Owner && !ask.Check && c.Holder != nil && b.Template(c.Template).parsed.InOrder
}

func (b *Books) noteOwnerAhead(ask *Ask, open bool) {
	if ask.App != ask.Owner {
		return
	}
	if seen := b.Peek(ask.Contract); seen.OwnerAhead || b.holdsUpHolder(seen, ask) { // A move may have changed its template meanwhile.
		c, _ := b.borrow(ask.Contract)
		c.OwnerAhead = open
		b.store(c)
	}
}

// payerOf returns the account that a question is charged to.
func (b *Books) payerOf(ask *Ask) *account {
	if a := b.Accounts[ask.App]; a != nil {
		return a
	}
	return b.Accounts[ask.Owner]
}

// An owner's holders, its watches, and its appeals of others' questions are payers of their own, whose names end so. No application's name does.
const ofHolders, ofWatches, ofAppeals = "/holders", "/watches", "/appeals"

// Payer names the line in which a question waits for its turn, and the room that it takes.
func (b *Books) Payer(ask *Ask) string {
	switch {
	case ask.App == Watcher:
		return ask.Owner + ofWatches
	case b.Accounts[ask.App] == nil:
		return ask.Owner + ofHolders
	}
	return ask.App
}

func (b *Books) accountOf(payer string) *account {
	app, _, _ := strings.Cut(payer, "/")
	return b.Accounts[app]
}

// shareOf returns the rations that a payer's work is charged to. Watches use their owner's, and come before it in each block.
func (b *Books) shareOf(payer string) *share {
	if strings.HasSuffix(payer, ofHolders) {
		return &b.accountOf(payer).Holders
	}
	return &b.accountOf(payer).share
}

func (b *Books) roomOf(payer string) *room {
	if strings.HasSuffix(payer, ofWatches) {
		return &b.accountOf(payer).Watching
	}
	return &b.shareOf(payer).room
}

func (b *Books) findContract(v *requestState, id string) (*Contract, *Refusal) {
	if record.IsOneOff(id) && v.Kind != record.Appeal {
		return nil, oneOffIsNoPolicy
	}
	find := b.load
	if v.Kind == record.Ask && !v.probing {
		find = b.borrow
	}
	c, bytes := find(id)
	if c == nil {
		return nil, refusal(NotFound, "contract", "none is named %q; create it first", id)
	}
	v.work, v.contractBytes = v.work+time.Duration(bytes)*heldByteWork, bytes
	v.mayHold = c.Holder != nil
	return c, nil
}

func (b *Books) considerAsk(v *requestState) (Action, *Refusal) {
	id := v.question
	if same, _, ok := v.questions.Asked(id, v.digest); ok {
		if !same {
			return refuseForGood(Conflict, "Idempotency-Key", "it was used for another question; send the same body, or use a new key")
		}
		return nil, nil
	}
	if record.IsOneOff(v.Subject) {
		return b.considerOneOff(v)
	}
	c, refusal := b.findContract(v, v.Subject)
	if refusal != nil {
		return nil, refusal
	}
	if _, ruling := record.CutArg(v.Body, record.RulingArg); ruling != nil {
		return b.considerRuling(v, c, ruling)
	}
	switch sponsored := v.sponsored(c); {
	case !sponsored && !c.MayAsk(v.App):
		return Refuse(Forbidden, "application", "the contract does not name %q among those who may ask", v.App)
	case sponsored && len(v.Text) > 0: // Only a party's can be kept and erased.
		return Refuse(Forbidden, "statement", "a question in a sponsor's name has none; leave it out")
	case (sponsored || v.account == nil) && b.holderRationed(c):
		return nil, holderRation
	}
	if v.account != nil {
		if refusal := b.withinCap(v.account); refusal != nil {
			return nil, refusal
		}
	}
	ask := &v.ask
	*ask = Ask{ID: id, Request: v.digest, Contract: c.ID, Owner: c.Owner, Submission: v.Submission(), draft: v.draft}
	if v.account != nil {
		ask.App = v.account.Name // It is the same, and always in a cache.
	}
	open, refusal := b.considerOpening(v, c, ask)
	if open == nil {
		return nil, refusal
	}
	if v.account == nil {
		v.work += b.surcharge(c)
	}
	return func() {
		b.recent.add(c, v.contractBytes)
		b.chargeHolder(v, c)
		open()
	}, nil
}

// considerOpening returns the action that opens a question, if there is room for it.
func (b *Books) considerOpening(v *requestState, policy *Contract, ask *Ask) (Action, *Refusal) {
	edition, refusal := policy.editionFor(ask.Args)
	if refusal != nil {
		return nil, refusal
	}
	if record.IsRuling(ask.Args) { // as a sweep's or a watch's
		return nil, strayRuling
	}
	ask.Edition = edition
	return b.considerOpeningUnder(v, policy.Under(edition), ask, nil)
}

// notBeforeEdition puts a claim's date off, if its policy or its edition was made only later.
func (c *Contract) notBeforeEdition(moves int, unix int64) int64 {
	if moves > 0 {
		unix = max(unix, c.Moves[moves-1].At)
	}
	return max(unix, c.History[0].At)
}

// considerOpeningUnder is given the policy under the question's edition. vet, unless it is nil, may refuse the question once that has its case.
func (b *Books) considerOpeningUnder(v *requestState, c *Contract, ask *Ask, vet func() *Refusal) (Action, *Refusal) {
	template := b.Template(c.Template)
	ask.Unix, ask.Version, ask.Template = cmp.Or(ask.AsOf, b.Now.Unix), len(c.History), template.parsed
	v.payer = b.payerOf(ask)
	price, laterPrice := template.parsed.Work.Question+linkWork(ask.Links), laterTermsWork(template.parsed, c.History)
	if b.isHolders(ask) {
		b.takeTurn(c, ask, price+laterPrice)
	}
	if refusal := b.roomFor(c, ask); refusal != nil {
		return nil, refusal
	}
	open, refusal := v.questions.ConsiderAsk(ask)
	if refusal != nil {
		return nil, refusal
	}
	if template.parsed.Dated() && !ask.Check {
		ask.Begun = b.begun(v, c, template.parsed)
	}
	return v.costly(func() (Action, *Refusal) {
		asCase, size, err := c.caseOf(template, ask)
		weight := contract.Weight(ask.Args) + c.termsCache.weight
		v.work += time.Duration(weight)*byteWork + time.Duration(size)*heldByteWork
		if err != nil {
			return nil, badArgs(ask.Args, err)
		}
		ask.Case, ask.Size = asCase, ask.bytes()+size+weight-len(ask.Args)
		v.work = max(v.work+price, leastQuestionWork) + laterPrice
		v.bound = c.termsCache.bound
		if vet != nil {
			if refusal := vet(); refusal != nil {
				return nil, refusal
			}
		}
		return func() {
			b.Resumed(ask)
			b.noteOwnerAhead(ask, true)
			b.countOwners(ask, +1)
			b.meterOf(v.payer).Asked++
			open()
		}, nil
	})
}

func linkWork(links []string) (work time.Duration) {
	for _, link := range links {
		work += time.Duration(len(link)) * linkByteWork
	}
	return work
}

func (b *Books) roomFor(c *Contract, ask *Ask) *Refusal {
	payer, share, room := b.payerOf(ask), b.shareOf(b.Payer(ask)), b.roomOf(b.Payer(ask))
	yield := ask.Yield
	if ask.Check { // It yields only in the line. The rations are its owner's, whose own questions would shut it out.
		yield = 0
	}
	switch {
	case b.Suspended(ask.App):
		return suspended(ask.App)
	case b.Suspended(ask.Owner):
		return suspended(ask.Owner)
	case payer.Dropped:
		return dropped(payer.Name)
	case !c.hasClaimants() && payer.Kept > maxKept+maxKept/4: // its state can grow with each answer, and no room was set aside
		return hoarding
	case b.Held(ask.Contract):
		return refusal(Forbidden, "contract", "the validators have quarantined it; ask again once they release it")
	case c.OwnerAhead && b.holdsUpHolder(c, ask):
		return ownerAhead
	case !b.hasRoom(room.seenBy(yield), 1, 0):
		return refusal(Full, "application", "it has %d questions open; retry when some have ended", room.Open)
	case asking.less(yield).exhausted(share.Asking, b.Now.Clock):
		return rationed
	case share != &payer.Holders && b.carrying().exhausted(share.BulkDebt, b.Now.Clock): // Holders pay a surcharge instead.
		return bulky
	}
	return c.roomInLedger(ask)
}

// hasRoom has a limit that shrinks with the room left, so one application can fill four fifths of the hall and no more.
// Questions that come back from the shelf can leave none, so a further fifth is divided among all payers, whatever the others hold.
func (b *Books) hasRoom(payer *room, questions, size int) bool {
	left, reserved := b.settings.MaxOpen-b.Open-questions+1, b.settings.MaxOpen/5/(3*len(b.Accounts))
	return payer.Open+questions <= max(4*left, reserved, 1) && payer.OpenBytes+size < maxOpenBytes
}

// Fits reports whether the questions that a payer has on a parked hearing may come back into memory.
// They need room, or that it has no others there, which time brings about. A line of appeals has
// no room of its own. Its hearings have one question each, so steering's bound on those will do, as it does for a new appeal.
func (b *Books) Fits(name string, questions, size int) bool {
	payer := b.roomOf(name)
	return strings.HasSuffix(name, ofAppeals) || payer.Open == 0 || b.hasRoom(payer, questions, size)
}

func (a *Ask) bytes() int {
	const fixed = 256
	n := fixed + len(a.Key) + len(a.Args) + len(a.Metadata) + len(a.Text)
	for _, link := range a.Links {
		n += len(link)
	}
	return n
}

// Ended frees the room of a question that has left memory, by ending or by going to the shelf.
func (b *Books) Ended(ask *Ask) { b.countOpen(ask, -1) }

// Resumed takes room for a question that has come back from the shelf.
func (b *Books) Resumed(ask *Ask) { b.countOpen(ask, +1) }

func (b *Books) countOpen(ask *Ask, n int) {
	payer := b.roomOf(b.Payer(ask))
	b.Open += n
	payer.Open += n
	payer.OpenBytes += n * ask.Size
}

// considerAppeal heeds no ration but the appellant's own allowance, and no emergency
// order: a window does not wait, and neither side may be able to shut the other out.
func (b *Books) considerAppeal(v *requestState) (Action, *Refusal) {
	id, err := record.ParseQuestionID(v.Subject)
	if err != nil {
		return Refuse(NotFound, "id", "%v", err)
	}
	v.work += shelfWork
	name := appealSection.key(v.App, string(id[:]), v.Key)
	if earlier := b.host.Shelf.Get(name); earlier != nil && !bytes.HasPrefix(earlier, v.digest[:]) {
		return refuseForGood(Conflict, "Idempotency-Key", "it was used for another appeal of this question; send the same body, or use a new key")
	}
	_, contract, asked := v.questions.Asked(id, record.Digest{})
	if !asked {
		return Refuse(NotFound, "id", "no question has it")
	} else if contract == "" {
		return refuseForGood(TooLate, "id", "the question has ended; appeal while it is accepted")
	}
	c, refusal := b.findContract(v, contract)
	if refusal != nil {
		return nil, refusal
	}
	if !c.MayAppeal(v.App) {
		return Refuse(Forbidden, "application", "the contract does not name %q among those who may appeal", v.App)
	}
	appeal := &Appeal{Question: id, Request: v.digest, App: v.App, Payer: v.App == c.Owner, Links: v.Links, Text: slices.Clone(v.Text)}
	if v.Until != 0 {
		appeal.Overturns = &v.Overturns
	}
	hear, refusal := v.questions.ConsiderAppeal(appeal)
	if hear == nil {
		return nil, refusal
	}
	file := func() {
		b.host.Shelf.Put(name, slices.Concat(v.digest[:], record.Number(b.Now.Height), record.Number(uint64(v.Until)), []byte(c.Owner)))
		b.noteReason(c.ID, appeal)
		hear()
	}
	a := v.account
	if a == nil {
		v.payer, v.work = b.Accounts[c.Owner], v.work+holderAppealWork
		return file, nil
	}
	if refusal := b.withinAllowance(a); refusal != nil {
		return nil, refusal
	}
	return func() {
		if a.Appealing == nil {
			a.Appealing = map[string]int{}
		}
		a.Appealing[appeal.Asker]++
		file()
	}, nil
}

// AppealTaken returns the height at which an appeal was taken, if it was, and the receipt that was then made.
func (b *Books) AppealTaken(appeal *record.Request) (height uint64, receipt record.Statement, taken bool) {
	id, err := record.ParseQuestionID(appeal.Subject)
	digest := appeal.Digest()
	filed, taken := bytes.CutPrefix(b.host.Shelf.Get(appealSection.key(appeal.App, string(id[:]), appeal.Key)), digest[:])
	if err != nil || !taken || len(filed) == 0 {
		return 0, receipt, false
	}
	var numbers [16]byte
	owner := filed[copy(numbers[:], filed):]
	reply := Reply{Request: digest, Until: int64(binary.BigEndian.Uint64(numbers[8:]))}
	if reply.Until != 0 {
		reply.Owner, reply.Accepted = string(owner), true
	}
	return binary.BigEndian.Uint64(numbers[:8]), reply.Receipt(), true
}

func (a *account) appealCost() time.Duration { return time.Hour / time.Duration(max(a.Allowance, 1)) }

// withinAllowance refuses an appeal whose loss an application could not afford. It says for how long, since a window may close meanwhile.
func (b *Books) withinAllowance(a *account) *Refusal {
	wait := a.Owed + a.appealCost() - time.Hour - b.Now.Clock
	if a.Allowance < 1 {
		wait = longestBar
	}
	if wait <= 0 {
		return nil
	}
	r := refusal(NoAllowance, "application", "it may lose %d appeals an hour, and has used them; retry later", a.Allowance)
	r.RetryAfter = wait
	return r
}

// longestBar bounds how long appeals that were lost all at once can keep an application from filing another.
const longestBar = 24 * time.Hour

// Appealed takes the end of an application's appeal. Only a loss uses its allowance: a fault can keep any
// number undecided while other windows close. So it may lose more than an hour's at once, and then waits the longer.
func (b *Books) Appealed(app, asker string, lost bool) {
	a := b.Accounts[app]
	if a == nil {
		return
	}
	a.Appealing[asker]--
	if a.Appealing[asker] == 0 {
		delete(a.Appealing, asker)
	}
	if lost {
		a.Owed = min(max(a.Owed, b.Now.Clock)+a.appealCost(), b.Now.Clock+longestBar)
	}
}

// AppealsFew reports whether an appellant has no more appeals of one payer's questions undecided than it may lose in an hour. A holder has no such bound.
func (b *Books) AppealsFew(app, asker string) bool {
	a := b.Accounts[app]
	return a != nil && a.Appealing[asker] <= a.Allowance
}

// AppealsPayer names the line for an application's appeals of one asker's questions, when it has many. Neither its own questions nor an accomplice's can fill that.
func (b *Books) AppealsPayer(app, asker string) string { return app + "/" + asker + ofAppeals }
