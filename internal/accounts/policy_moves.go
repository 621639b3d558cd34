package accounts

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/strictjson"
)

// A Proposal is a move that waits for the claimant's side to consent.
type Proposal struct {
	_       struct{} `cbor:",toarray"`
	Move    []byte   // a [record.MoveBody], as JSON, with nothing left to default
	Waiting []string // those who have yet to send the same
}

// An unagreed is a move that was proposed, and to which a consent may still be on its way. A consent repeats
// only the move's words, so those must never come to stand for a move from another edition.
type unagreed struct {
	_      struct{} `cbor:",toarray"`
	Digest [sha256.Size]byte
	Moves  int // that the policy had had
}

// claimants returns all who must consent. It is every one of them, since a payer could have named an accomplice among them.
func (c *Contract) claimants() (names []string) {
	if c.Holder != nil {
		names = append(names, record.HolderName(c.Holder))
	}
	return slices.DeleteFunc(append(names, c.Askers...), func(name string) bool { return name == c.Owner })
}

// Sides returns all who may claim on a policy: its claimants and its owner.
func (c *Contract) Sides() []string { return append(c.claimants(), c.Owner) }

// A moving is one move of one policy, while it is being considered.
type moving struct {
	record.MoveBody
	changed  contract.Members
	from, to *Template
	delays   bool // a question could stay open for longer after it
}

// considerMove takes a move from a policy's owner, or a consent from its claimant's side.
func (b *Books) considerMove(v *requestState) (Action, *Refusal) {
	c, refusal := b.findContract(v, v.Subject)
	switch {
	case refusal != nil:
	case v.App == c.Owner:
		refusal = b.mayBuild(v.account)
	case !slices.Contains(c.claimants(), v.App):
		return Refuse(Forbidden, "application", "only the application that made a contract may move it, and only its claimants may consent")
	case b.Suspended(c.Owner):
		refusal = suspended(c.Owner)
	case v.account == nil:
		v.payer = b.Accounts[c.Owner]
	default:
		refusal = b.mayBuild(v.account)
	}
	if refusal != nil {
		return nil, refusal
	}
	e, refusal := b.planMove(v, c, v.Body)
	if refusal != nil {
		return nil, refusal
	}
	return b.considerEdits(v, b.Accounts[c.Owner], e)
}

func (b *Books) planMove(v *requestState, c *Contract, body []byte) (*edit, *Refusal) {
	v.work += policyWork + 4*shelfWork + time.Duration(contract.Weight(body))*byteWork
	m, refused := b.readMove(c, body)
	switch {
	case refused != nil:
		return nil, refused
	case m.Holder != "":
		return b.planNewHolderKey(v, c, m)
	case m.Adjuster != nil:
		return b.planAdjuster(v, c, m)
	case m.Loss != nil:
		return b.planLossDate(v, c, m)
	}
	e := b.newEdit(c)
	consents := v.App != c.Owner
	if consents {
		if refused := c.takeConsent(v.App, m); refused != nil {
			return nil, refused
		}
		if len(c.Proposal.Waiting) > 0 {
			return e, nil
		}
		v.work += time.Duration(contract.Weight(c.Proposal.Move)) * byteWork
		if m, refused = b.readMove(c, c.Proposal.Move); refused != nil { // What is made is what was proposed, and never the consent's own words.
			return nil, refused
		}
	}
	e.work = func() *Refusal {
		before := c.copy()
		if refused := m.apply(b, v, c, e.now); refused != nil {
			return refused
		}
		why := m.whyConsent(&before, c, e.now)
		switch {
		case e.label != "" && len(c.Moves) == len(before.Moves) && len(c.History) == len(before.History):
			*c = before // A filter leaves alone a policy that has its change.
		case consents || why == "":
			c.Proposal, e.watched = nil, true
			c.Unagreed = slices.DeleteFunc(slices.Clone(c.Unagreed), func(u unagreed) bool { return consents && u.Digest == m.digest() })
			left, joined := before.topic(m.from), c.topic(m.to)
			e.store = func() { b.storeMoved(&before, c, left, joined) }
		case m.Propose:
			*c, e.proposes = before, true
			return c.propose(m)
		default:
			return needsConsent(why)
		}
		return nil
	}
	return e, nil
}

func needsConsent(why string) *Refusal {
	return refusal(Conflict, "propose", "%s, so the claimant's side must consent; send the move with propose, and have them send the same move", why)
}

func (b *Books) readMove(c *Contract, body []byte) (*moving, *Refusal) {
	m := &moving{from: b.Template(c.Template)}
	if err := strictjson.Unmarshal(body, &m.MoveBody); err != nil {
		return nil, refusal(Invalid, "body", "send a JSON object with a template, params or both: %v", err)
	} else if standsAlone(&m.MoveBody) {
		return m, checkAlone(&m.MoveBody)
	}
	m.to, m.Earlier = b.Published(cmp.Or(m.Template, c.Template)), cmp.Or(m.Earlier, record.Offer)
	switch {
	case m.Template == "" && m.Params == nil:
		return nil, refusal(Invalid, "body", "say what changes: template, params or both")
	case m.Params != nil && strictjson.Unmarshal(m.Params, &m.changed) != nil:
		return nil, refusal(Invalid, "params", "send a JSON object of those that change")
	case !slices.Contains([]record.Earlier{record.Keep, record.Offer, record.Replace}, m.Earlier):
		return nil, refusal(Invalid, "earlier", "write offer, keep or replace")
	case m.Earlier == record.Keep && c.needsMove(m.from) != "":
		return nil, refusal(Conflict, "earlier", "the policy needs a move, so keep would leave earlier incidents with no terms that can judge them; write offer or replace")
	case m.Earlier == record.Keep && m.from.parsed.Sole() && m.from.parsed.Dated():
		return nil, refusal(Conflict, "earlier", "the policy pays once in all, so its one payout cannot be kept for the incidents of one edition; write offer or replace")
	case m.to == nil:
		return nil, refusal(NotFound, "template", "none is named %.128q; publish it first", m.Template)
	case m.to.parsed.PaysByIncident() && m.to.parsed.RationsByState() && !m.from.parsed.RationsByState():
		return nil, refusal(Conflict, "template", "the settle.pay of %s reads the state, and the policy's does not; move it to a template that can cap its payments with limit", m.to.Name)
	case m.to != m.from:
		m.delays = b.settings.waitsLonger(m.to.parsed, m.from.parsed)
		return m, b.mayAdopt(m.to)
	}
	return m, nil
}

// waitsLonger reports whether one template has a longer window or patience than another.
func (s *Settings) waitsLonger(t, than *contract.Template) bool {
	return *cmp.Or(t.Window, &s.Window) > *cmp.Or(than.Window, &s.Window) ||
		*cmp.Or(t.Patience, &s.Patience) > *cmp.Or(than.Patience, &s.Patience)
}

// proposal spells a move in one way, however its JSON was ordered.
func (m *moving) proposal() []byte {
	body := record.MoveBody{Holder: m.Holder, Adjuster: m.Adjuster, Loss: m.Loss}
	if !standsAlone(&body) {
		body = record.MoveBody{Template: m.to.Name, Params: sortedJSON(m.Params), Earlier: m.Earlier}
	}
	spelled, _ := json.Marshal(body) // it has just been decoded
	return spelled
}

// sortedJSON returns nil only for an object with no members. What it cannot read, it leaves as it is, and so equal to nothing else.
func sortedJSON(object []byte) []byte {
	var members map[string]any
	if json.Unmarshal(object, &members) != nil {
		return object
	} else if len(members) == 0 {
		return nil
	}
	sorted, _ := json.Marshal(members) // it has just been decoded
	return sorted
}

func (m *moving) digest() [sha256.Size]byte { return sha256.Sum256(m.proposal()) }

func (c *Contract) propose(m *moving) *Refusal {
	own := unagreed{Digest: m.digest(), Moves: len(c.Moves)}
	if i := slices.IndexFunc(c.Unagreed, func(u unagreed) bool { return u.Digest == own.Digest }); i < 0 {
		c.Unagreed = append(slices.Clip(c.Unagreed), own)
	} else if c.Unagreed[i] != own {
		return refusal(Conflict, "params", "the same move was proposed for edition %d, and a consent to that must not count for this one; "+
			"word it otherwise, as by giving the policy's present sources too", c.Unagreed[i].Moves+1)
	}
	c.awaitConsent(m)
	return nil
}

// awaitConsent keeps the consents that the same move has had.
func (c *Contract) awaitConsent(m *moving) {
	if c.Proposal == nil || !bytes.Equal(c.Proposal.Move, m.proposal()) {
		c.Proposal = &Proposal{Move: m.proposal(), Waiting: c.claimants()}
	}
}

func (c *Contract) takeConsent(app string, m *moving) *Refusal {
	switch {
	case c.Proposal == nil:
		return refusal(Forbidden, "application", "only the application that made a contract may move it, and it has proposed no move to consent to")
	case !bytes.Equal(c.Proposal.Move, m.proposal()):
		return refusal(Conflict, "body", "this is not the move that was proposed; read the policy, and send its proposed move")
	case !slices.Contains(c.Proposal.Waiting, app):
		return refusal(Conflict, "application", "it has consented already")
	}
	others := slices.DeleteFunc(slices.Clone(c.Proposal.Waiting), func(name string) bool { return name == app })
	c.Proposal = &Proposal{Move: c.Proposal.Move, Waiting: others}
	return nil
}

// whyConsent says how a move could lessen or delay what an earlier loss is paid, or is "".
func (m *moving) whyConsent(before, after *Contract, now int64) string {
	switch {
	case len(after.History) > len(before.History) && before.sharesOneAward(m.from.parsed, now):
		return "the policy pays once, and its cover has begun"
	case len(after.History) > len(before.History) && after.mayCrowdOut(m.to.parsed, now):
		return crowdsOut
	case len(after.Moves) == len(before.Moves) || len(before.claimants()) == 0:
		return ""
	case before.needsMove(m.from) != "" && before.Start() <= now:
		return "the policy needs a move, and only the new terms could judge an earlier incident"
	case m.Earlier == record.Replace:
		return "it replaces the terms of earlier incidents"
	}
	why := cmp.Or(m.from.parsed.WhyMovesNeedConsent(), m.to.parsed.WhyMovesNeedConsent())
	switch {
	case why != "":
	case !m.to.parsed.UpdatesStateAs(m.from.parsed):
		return "it changes settle.state, and earlier incidents share the state"
	case !m.to.parsed.TakesArgsOf(m.from.parsed):
		return "it drops or changes an arg, or requires a new one, so one claim could not be asked under both editions"
	case m.delays:
		return "its longer appeal_window or patience could hold up the claims on earlier incidents"
	}
	return why
}

// apply moves the caller's own copy of a policy. Short of a Replace, the params that could
// be amended are, so a new threshold or payout never reaches back. It is costly.
func (m *moving) apply(b *Books, v *requestState, c *Contract, now int64) *Refusal {
	var amended contract.Members
	if m.Earlier != record.Replace {
		amended = m.to.parsed.Amendable(m.from.parsed, m.changed)
	}
	carried := maps.Clone(m.changed)
	maps.DeleteFunc(carried, func(name string, _ json.RawMessage) bool { return amended[name] != nil })
	if refused := m.beginEdition(v, c, carried, now); refused != nil {
		return refused
	}
	params, _ := json.Marshal(amended) // it has just been decoded
	r, refused := c.revision(m.to.parsed, record.Amend, record.Amendment{Params: params}, c.calendar(m.to, now))
	if !c.hasFrom(v, r.From, m.to, amended) {
		if refused == nil {
			refused = b.revise(v, c, m.to, r, params)
		}
		if refused != nil {
			return refusal(refused.Code, "params", "%.200s would be an amendment from now on, but %s", params, refused.Detail)
		}
	}
	if c.Watch == nil {
		return nil
	}
	was := c.Watch
	c.Watch, refused = v.scheduleOf(&record.Schedule{Every: was.Every.String(), Args: was.Args}, m.to, c.termsOf(m.to.parsed, len(c.History)-1))
	if refused != nil {
		return refused
	}
	if c.Watch.Subject == was.Subject {
		c.Watch.Class = was.Class
	}
	b.watchOlder(v, c)
	return nil
}

// beginEdition rewrites a history for the new template, and keeps what it had. If that would change nothing, it begins none.
func (m *moving) beginEdition(v *requestState, c *Contract, changed contract.Members, now int64) *Refusal {
	before, days := c.copy(), c.calendar(m.from, now)
	ended := Move{
		At: now, From: days.onADay(now), Notice: days.notice, Earlier: m.Earlier,
		Template: c.Template, Params: make([][]byte, len(c.History)), Outdated: c.Outdated,
	}
	if m.Earlier == record.Keep && len(c.claimants()) == 0 { // Or neither edition would have all of today: see [Books.elsewhere].
		ended.Notice = c.termsOf(m.from.parsed, len(c.History)-1).DayOverAt(days.now).UnixMilli()
	}
	differs := m.to != m.from || m.Earlier == record.Replace && c.hasOlderEditions()
	for i := range c.History {
		r := &c.History[i]
		if r.Params != nil {
			ended.Params[i], r.Params = r.Params, m.to.parsed.Carry(r.Params, changed)
			v.work += time.Duration(contract.Weight(ended.Params[i])) * byteWork
			old := before.termsOf(m.from.parsed, i)
			var err error
			r.terms, err = v.bind(m.to, r.Params)
			if err != nil {
				return refusal(Invalid, "params", "version %d of the policy would not fit %s: %v", i+1, m.to.Name, err)
			}
			if err := old.MayMove(r.terms); err != nil {
				return refusal(Invalid, "template", "%v", err)
			}
			differs = differs || !bytes.Equal(old.JSON(), r.terms.JSON())
		}
		if v.work > maxCreateWork {
			return tooManyChanges
		}
	}
	if !differs {
		*c = before
		return nil
	}
	c.Template, c.Outdated, c.Moves = m.to.Name, false, append(slices.Clip(c.Moves), ended)
	if err := cmp.Or(c.setLimits(m.to.parsed), c.checkPeriods(m.to.parsed), c.checkFixed(m.to.parsed)); err != nil {
		return refusal(Invalid, "template", "the policy's history would not fit %s: %v", m.to.Name, err)
	}
	return m.keepsThePast(&before, c, ended.Ends())
}

// keepsThePast refuses a move that changes the limit of a version, or the aggregate deductible of a period, that begins before the move
// has taken full effect. All editions share those, and payments that are final rest on them. A policy that needs a move may have no other way out.
func (m *moving) keepsThePast(before, after *Contract, until int64) *Refusal {
	if !m.from.parsed.PaysByIncident() || before.needsMove(m.from) != "" {
		return nil
	}
	for i, r := range before.History {
		if r.Kind == record.Cancel {
			continue
		}
		if r.From <= until && r.Limit != after.History[i].Limit {
			return refusal(Conflict, "template", "the move would change the limit of version %d, whose cover has begun, and no limit changes backward; "+
				"make the limit a param, give it its present value in the move, and then amend or renew the policy with the new one", i+1)
		}
		was, _ := before.termsOf(m.from.parsed, i).Deductible() // One that fails is none.
		is, _ := after.termsOf(m.to.parsed, i).Deductible()
		if before.History[before.periodOf(i)].From <= until && was != is {
			return refusal(Conflict, "params", "the move would change the aggregate deductible, or its share, in a period of cover that has begun; "+
				"keep their present values in the move, and then end the period and renew the policy with the new ones")
		}
	}
	return nil
}

// hasOlderEditions reports whether any but the newest takes questions.
func (c *Contract) hasOlderEditions() bool {
	return len(c.Moves) > 0 && c.Moves[len(c.Moves)-1].Earlier != record.Replace
}

// setLimits works out that of each revision. One that fails is 0.
func (c *Contract) setLimits(template *contract.Template) (failure error) {
	for i := range c.History {
		if r := &c.History[i]; r.Kind != record.Cancel {
			failure = cmp.Or(failure, r.setLimit(c.termsOf(template, i)))
		}
	}
	return failure
}

// checkPeriods holds every amendment in a history to [contract.Terms.MayAmend]. So it does a renewal
// that would need a state of its own and has none, as an upgrade leaves those of a policy that pays once.
func (c *Contract) checkPeriods(template *contract.Template) error {
	for i := range c.History {
		r := &c.History[i]
		lacksState := r.Kind == record.Renew && r.State == nil && template.PayReadsState()
		if r.Kind != record.Amend && !lacksState {
			continue
		}
		if err := c.termsOf(template, i-1).MayAmend(c.termsOf(template, i)); err != nil {
			return err
		}
	}
	return nil
}

// checkFixed requires one value, throughout a history, of each param that no revision may change.
func (c *Contract) checkFixed(template *contract.Template) error {
	for i := range c.History {
		if name := c.termsOf(template, 0).ChangedFixed(c.termsOf(template, i)); name != "" {
			return fmt.Errorf("params.%s says what is asked, where or when, and versions 1 and %d differ in it; give it one value in the move", name, i+1)
		}
	}
	return nil
}

// newestHas reports whether a policy's newest terms give some params these values.
func (c *Contract) newestHas(template *Template, values contract.Members) bool {
	return c.has(len(c.History)-1, template, values)
}

// hasFrom is [Contract.newestHas], and the same for all terms that are in force from a moment on.
func (c *Contract) hasFrom(v *requestState, unix int64, template *Template, values contract.Members) bool {
	for i, span := range c.Spans(len(c.History))[:len(c.History)-1] {
		if len(values) == 0 || span.Until <= max(unix, c.History[i].From) {
			continue
		}
		v.work += time.Duration(contract.Weight(c.Params(i))) * byteWork
		if !c.has(i, template, values) {
			return false
		}
	}
	return c.newestHas(template, values)
}

func (c *Contract) has(revision int, template *Template, values contract.Members) bool {
	if len(values) == 0 {
		return true
	}
	with, err := template.parsed.Rebind(template.parsed.Carry(c.Params(revision), values))
	return err == nil && bytes.Equal(with.JSON(), c.termsOf(template.parsed, revision).JSON())
}

func (c *Contract) topic(template *Template) string {
	return topicOf(c.Owner, template, c.termsOf(template.parsed, len(c.History)-1))
}

// storeMoved has sweeps and the policy's watch follow it to its new subject.
func (b *Books) storeMoved(before, c *Contract, left, joined string) {
	b.changeTopic(before, left, joined)
	m := b.member(before.asNewest())
	if m != nil && len(c.Moves) > len(before.Moves) { // Its claims fell short under another edition.
		m.Due, m.Behind = effort{}, effort{}
		b.put(before.asNewest().memberKey(), m)
	}
	b.reschedule(before, c)
	if m != nil && c.Watch.Subject != before.Watch.Subject {
		c.Watch.Class = c.asNewest().class()
		b.enter(c.asNewest(), &member{Every: m.Every})
	}
	b.noteReaders(c)
	b.storeRevised(c)
}
