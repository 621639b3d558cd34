package accounts

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// An upgrade fills new books from a stream. The indexes, the agenda and what each
// application is charged for are made again, and its debts for work are forgiven.

// LoadHead has new books stand where a network stood.
func (b *Books) LoadHead(head stream.Head) {
	b.Now = Now{Height: head.Now.Height, Clock: head.Now.Clock, Unix: head.Now.Unix}
	maps.Copy(b.Reported, head.Spent)
	maps.Copy(b.Emergency.Applications, head.Suspensions)
	maps.Copy(b.Emergency.Contracts, head.Quarantines)
	if head.Closures > 0 {
		b.Emergency.Network[record.WholeNetwork] = head.Closures
	}
}

// Load takes any entry of a stream but a question.
func (b *Books) Load(entry stream.Entry) error {
	switch e := entry.(type) {
	case *stream.Application:
		a := &account{Application: e.Application, Keys: e.Keys, Keepers: b.loadKeepers(e.Name, e.Keepers), Dropped: e.Dropped, budget: budget{Meter: e.Meter, Cap: e.Cap}}
		a.Owed, a.Appealing, b.Accounts[e.Name] = e.Owed, e.Appealing, a
		b.unsettle(a)
	case *stream.Template:
		return b.loadTemplate(e)
	case *stream.Policy:
		if err := b.loadPolicy(e); err != nil {
			return fmt.Errorf("policy %s: %w", e.ID, err)
		}
	case *stream.Sweep:
		return b.loadSweep(e)
	case *stream.Refusal:
		b.put(refusedSection.key(e.Name), refused{Until: e.Until, Forget: e.Forget, Code: RefusalCode(e.Code), Field: e.Field})
		b.schedule(e.Forget, forgetChore, e.Name)
	case *stream.Untaken:
		b.loadUntaken(e)
	case *stream.LookBack:
		b.keepLookingBack(e.Name, &lookBack{Contract: e.Contract, Claim: e.Claim, Editions: e.Editions}, b.Now.Unix)
	case *stream.Note:
		b.host.Shelf.Put(append(noteSections[e.Kind].key(), e.Key...), e.Value)
	case *stream.KeptRow:
		return b.carryRow(e)
	case *stream.KeptPolicy:
		return b.carryPolicy(e.ID)
	default:
		return fmt.Errorf("a stream has no entry of type %T", entry)
	}
	return nil
}

var noteSections = [...]section{
	stream.RequestTaken: requestSection, stream.AppealTaken: appealSection, stream.Reason: reasonSection,
	stream.Erasure: erasureSection, stream.RevokedKey: revokedSection, stream.Webhooks: hookSection,
}

// loadUntaken spends a signature. Why the old rules refused it is not known, so its sender is only told to sign again.
func (b *Books) loadUntaken(r *stream.Untaken) {
	key, live := b.Key(r.App, r.Signer)
	name := signedName(r.App, key, r.Request)
	if before := b.refused(name); live && r.Until > b.Now.Unix && (before == nil || before.Until < r.Until) {
		b.keepRefusal(name, &refused{Until: r.Until, Code: Forbidden, Field: "signature"})
	}
}

func (b *Books) loadTemplate(was *stream.Template) error {
	parsed, err := b.host.Parse(was.Source)
	if err != nil {
		return fmt.Errorf("template %s: %w", was.Name, err)
	}
	b.publish(newTemplate(was.Owner, was.Source, parsed))
	if was.Retired {
		if b.Retired == nil {
			b.Retired = map[string]bool{}
		}
		b.Retired[was.Name] = true
	}
	return nil
}

func (b *Books) loadPolicy(p *stream.Policy) error {
	c := &Contract{
		ID: p.ID, Template: p.Template, Owner: p.Owner, Askers: p.Askers, Appellants: p.Appellants, Holder: p.Holder, Public: p.Public,
		Owed: p.Arrears, Waiting: p.Waiting, Origin: p.Origin, Positions: p.Positions, Questions: p.Questions, HolderOwes: p.HolderOwes, HolderOpen: p.HolderOpen,
		OwnerAhead: p.OwnerAhead,
	}
	for _, m := range p.Moves {
		c.Moves = append(c.Moves, Move{
			At: m.At, From: m.From, Earlier: record.Earlier(m.Earlier), Template: m.Template, Params: m.Params, Later: m.Later,
			Outdated: m.Outdated, Carried: !m.Agreed, Notice: m.Notice,
		})
	}
	for _, u := range p.Unagreed {
		c.Unagreed = append(c.Unagreed, unagreed{Digest: u.Digest, Moves: u.Moves})
	}
	if p.Proposal != nil {
		c.Proposal = &Proposal{Move: p.Proposal.Move, Waiting: p.Proposal.Waiting}
	}
	if p.Proposal != nil && p.Unagreed == nil {
		c.Unagreed = []unagreed{{Digest: sha256.Sum256(p.Proposal.Move), Moves: len(p.Moves)}}
	}
	for _, r := range p.History {
		c.History = append(c.History, Revision{Kind: r.Kind, At: r.At, From: r.From, Until: r.Until, Params: r.Params, State: r.State, Paid: r.Paid})
	}
	template := b.Template(c.Template)
	terms, err := template.parsed.Rebind(c.Params(len(c.History) - 1))
	if err != nil {
		return err
	}
	c.loadPeriods(template.parsed, b.Now.Unix)
	isWhole := b.loadResults(c, p)
	if p.Watch != nil {
		if refusal := b.loadWatch(c, terms, p.Watch); refusal != nil {
			return refusal
		}
	}
	b.noteOutdated(c, p.Unsettled || !isWhole)
	b.dropStaleProposal(c)
	b.index(c, topicOf(c.Owner, template, terms))
	b.store(c)
	b.retire(c)
	b.awaitMoments(c)
	return nil
}

// loadPeriods gives each revision its limit. A policy that pays once has a single period, whose state is the present one.
func (c *Contract) loadPeriods(template *contract.Template, now int64) {
	present := c.State(c.RevisionAt(now))
	_ = c.setLimits(template) // One that is negative allowed nothing, as 0 does.
	if template.Sole() {
		for i := range c.History {
			c.History[i].State = nil
		}
		c.History[0].State = present
	}
}

// loadWatch works the subject out again, since new rules may group policies otherwise. Earlier rules watched no older edition.
func (b *Books) loadWatch(c *Contract, terms *contract.Terms, was *stream.Watch) (refusal *Refusal) {
	c.Watch, refusal = new(requestState).scheduleOf(&record.Schedule{Every: was.Every.String(), Args: was.Args}, b.Template(c.Template), terms)
	if refusal != nil || was.Pace == 0 {
		return refusal
	}
	c.Watch.Class = c.asNewest().class()
	w := cmp.Or(b.watchOf(c.asNewest()), &watch{Owner: c.Owner, Subject: c.Watch.Subject})
	w.Claims.Opened = cmp.Or(w.Claims.Opened, was.Opened)
	began := contract.Span{First: was.Began, Last: was.Began}
	b.put(c.asNewest().memberKey(), member{ // Earlier rules looked in other stretches, so the looks behind a finding start afresh.
		Every: was.Pace, Question: was.Claim, Began: began, Award: was.Award, IsBehind: was.IsBehind,
		Due: effort{Sought: contract.Span{First: was.Sought, Last: was.Sought}, Misses: was.Misses, Rested: was.Rested},
	})
	b.recount(w, was.Pace, +1)
	if !w.HasFinding {
		b.loadFinding(w, was)
	}
	b.watchOlder(new(requestState), c)
	for _, older := range c.asOlder() {
		b.rejoin(older, nil)
	}
	b.slowOlder(c)
	return nil
}

// loadFinding gives a subject the latest that any of its watches had, and has all their policies held against that.
func (b *Books) loadFinding(w *watch, was *stream.Watch) {
	u := b.subject(w.Subject)
	own := u.sharer(w.Owner)
	own.Checked, own.Tokens = was.Checked, was.Tokens
	if was.Finding != nil && was.Found >= u.Finding.At {
		u.Finding, u.News = finding{Answer: was.Finding, At: was.Found, Lapsed: was.Lapsed}, 1
		for _, v := range was.Votes {
			u.Finding.Votes = append(u.Finding.Votes, &sampledVote{Vote: v.Vote, Seats: v.Seats})
		}
	}
	for i := 0; u.Finding.Answer != nil && i < len(u.Sharers); i++ {
		b.tell(u, &u.Sharers[i], u.Finding.At)
	}
	b.keepSubject(u)
}

// topicOfSweep names an old sweep's subject as these rules do. If every policy has left it, the sweep gets a topic of its own.
func (b *Books) topicOfSweep(was *stream.Sweep) (string, error) {
	if was.Stayed == "" && len(was.Left) > 0 {
		digest := record.Hash("topic that was left", []byte(was.App), []byte(was.Key))
		return string(digest[:16]), nil
	}
	c := b.Contract(cmp.Or(was.Stayed, was.Contract))
	template := b.Template(c.Template)
	terms, err := template.parsed.Rebind(c.Params(len(c.History) - 1))
	if err != nil {
		return "", err
	}
	return topicOf(c.Owner, template, terms), nil
}

func (b *Books) loadSweep(was *stream.Sweep) error {
	topic, err := b.topicOfSweep(was)
	if err != nil {
		return err
	}
	b.put(sweepSection.key(was.App, was.Key), Sweep{
		Submission: was.Submission, Contract: was.Contract, Topic: topic,
		Cursor: was.Cursor, Asked: was.Asked, Skipped: was.Skipped, Done: was.Done, Height: was.Height,
	})
	for _, left := range was.Left {
		if key := append(topicSection.key(topic), left.Contract...); b.host.Shelf.Get(key) == nil {
			b.put(key, departure{Height: left.Height, Moves: left.Moves})
		}
	}
	if !was.Done {
		b.Accounts[was.App].Sweeps++
		b.schedule(b.Now.Unix, askAllChore, was.App+"\x00"+was.Key)
	}
	return nil
}

// SizeOf returns the [Ask.Size] of a question that an upgrade carries over.
func (b *Books) SizeOf(ask *Ask) (int, error) {
	c := b.Contract(ask.Contract).Under(ask.Edition)
	_, size, err := c.caseOf(b.Template(c.Template), ask)
	return ask.bytes() + size + contract.Weight(ask.Args) + c.paramWeight() - len(ask.Args), err
}
