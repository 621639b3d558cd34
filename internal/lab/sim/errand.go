package sim

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/accounts"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/record"
)

// An errand is a client's effort to get one request acknowledged. It goes from
// node to node until it has a receipt, a firm no, or a 429 from two of them.
type errand struct {
	claim   *claim
	request record.Request
	then    func(acknowledged bool, node int)

	node       int
	sent       time.Duration
	attempt    int // moves on with every reply, which voids whatever else was expected
	turnedAway int
	unheard    int // nodes that gave no reply; as in the SDK, each doubles its patience
}

func (cs *clients) submit(c *claim) {
	ask := record.Request{Kind: record.Ask, App: c.Policy.Owner, Key: c.Key, Subject: c.Policy.ID, Body: c.Args}
	if c.Statement != "" {
		hash := record.Hash("simulated statement", []byte(c.Statement))
		ask.Text = hash[:]
	}
	// A claim that was refused counts as such even if its resend gets in, but its end is still owed.
	await := func(acknowledged bool, node int) {
		if acknowledged && !c.awaited {
			c.awaited = true
			cs.planReads(c, false)
			cs.waitAt(c, node, cs.now)
			cs.look(c)
		}
	}
	cs.try(c.Node, &errand{claim: c, request: ask, then: func(acknowledged bool, node int) {
		if c.summary.Refused = !acknowledged; acknowledged {
			c.summary.Acked = cs.now
		}
		await(acknowledged, node)
	}})
	if c.Resend {
		cs.after(c.ResendAfter, func() { cs.try(c.ResendNode, &errand{claim: c, request: ask, then: await}) })
	}
}

func (cs *clients) appeal(c *claim, side certificate.Side, w window, node int) {
	key := fmt.Sprintf("%s-appeal-%d-%d", c.Key, w.answer, w.decided)
	appeal := record.Request{Kind: record.Appeal, App: c.Policy.Party(side), Key: key, Subject: c.shown.Question}
	c.summary.AppealsFiled++
	c.summary.AppealsLate++ // until it is acknowledged
	cs.try(node, &errand{claim: c, request: appeal, then: func(acknowledged bool, _ int) {
		if acknowledged {
			c.summary.AppealsLate--
		}
	}})
}

// still returns a function that does something unless the errand has had a reply meanwhile.
func (e *errand) still(do func()) func() {
	attempt := e.attempt
	return func() {
		if e.attempt == attempt {
			do()
		}
	}
}

func (cs *clients) try(node int, e *errand) {
	e.node, e.sent = node, cs.now
	cs.after(patience<<min(e.unheard, 2), e.still(func() {
		e.unheard++
		cs.answer(e, noReply)
	}))
	if resumes := cs.faults.paused[node].Over(cs.now); resumes > cs.now {
		cs.agenda.add(resumes, e.still(func() { cs.receive(e) }))
	} else {
		cs.receive(e)
	}
}

// receive is the node's part.
func (cs *clients) receive(e *errand) {
	switch isNew := e.claim.request == (record.Digest{}); {
	case cs.faults.down[e.node].Cover(cs.now):
		cs.answer(e, noConnection)
	case cs.deceives(e.node):
		cs.answer(e, cs.madeUp(e.node, http.StatusAccepted))
	case cs.lags[e.node] > kDoor:
		cs.answer(e, notSure)
	case isNew && cs.turnsAway(e):
		cs.answer(e, check.Event{Code: http.StatusTooManyRequests})
	default:
		digest := e.request.Digest()
		cs.unanswered[digest] = append(cs.unanswered[digest], e)
		cs.carry(e.node, e.request)
		if e.request.Kind == record.Appeal && cs.liars[e.node] == nil {
			cs.flooded.add(cs.now+cs.timetable.delay/2, &e.request)
		}
	}
}

// carry has a node take a request to the log.
func (cs *clients) carry(node int, request record.Request) {
	batch := &record.Batch{From: record.Validator(node), Height: cs.heights[node] - uint64(cs.lags[node])}
	batch.Requests = []record.Request{request}
	cs.log.offer(entry{batch, cs.now, cs.timetable.landing(cs.now, cs.draw())})
}

// turnsAway reports whether a node refuses a new question without carrying it to the log.
func (cs *clients) turnsAway(e *errand) bool {
	if slices.Contains(cs.hogs[e.node], e.request.App) {
		return true
	}
	if cs.vet == nil {
		return false
	}
	refusal := cs.vet(&e.request)
	return refusal != nil && refusal.Code == accounts.Full
}

var refusalCodes = map[accounts.RefusalCode]int{
	accounts.Forbidden: http.StatusForbidden, accounts.NotFound: http.StatusNotFound, accounts.Invalid: http.StatusUnprocessableEntity,
	accounts.Conflict: http.StatusConflict, accounts.TooLate: http.StatusConflict,
	accounts.NoAllowance: http.StatusTooManyRequests, accounts.Full: http.StatusTooManyRequests,
}

// onReply answers the errands that wait on a request: a refusal at once, and a receipt when it is sealed.
func (cs *clients) onReply(reply accounts.Reply, height uint64) {
	if reply.Refusal != nil && reply.Refusal.Code == accounts.Unsigned {
		return
	}
	errands := cs.unanswered[reply.Request]
	delete(cs.unanswered, reply.Request)
	for _, e := range errands {
		c := e.claim
		switch {
		case e.then == nil:
		case reply.Refusal != nil:
			cs.answer(e, check.Event{Code: refusalCodes[reply.Refusal.Code], Error: reply.Refusal.Error()})
		default:
			if c.request == (record.Digest{}) {
				c.request, c.shown.Code, c.shown.Status = reply.Request, http.StatusOK, check.Pending
			}
			cs.unproved = append(cs.unproved, unproved{height, func() { cs.acknowledge(e) }})
		}
	}
}

// acknowledge gives a receipt as soon as the errand's node has it, and can say where the question stands.
func (cs *clients) acknowledge(e *errand) {
	c := e.claim
	switch {
	case e.then == nil:
	case cs.faults.down[e.node].Cover(cs.now):
		cs.answer(e, noConnection)
	case cs.deceives(e.node) || !cs.current(e.node) || c.ended > 0 && !cs.log.sealed(c.ended):
		cs.after(breather, e.still(func() { cs.acknowledge(e) }))
	default:
		reply := c.shown
		reply.Code = http.StatusAccepted
		cs.answer(e, reply)
	}
}

// answer is the client's part.
func (cs *clients) answer(e *errand, reply check.Event) {
	reply.Key = e.request.Key
	if e.request.Kind == record.Ask {
		reply.Contract = e.request.Subject
		cs.note(e.claim, check.Submit, e.node, e.sent, reply)
	} else {
		reply.Request = e.request.Digest().String()
		cs.note(e.claim, check.Appeal, e.node, e.sent, reply)
	}

	e.attempt++
	busy := reply.Code == http.StatusTooManyRequests
	if busy {
		e.turnedAway++
	}
	if reply.Code == 0 || reply.Code == http.StatusServiceUnavailable || reply.Rejected || busy && e.turnedAway < 2 {
		cs.after(breather, e.still(func() { cs.try(cs.another(e.node), e) }))
		return
	}
	then := e.then
	e.then = nil
	then(reply.Code == http.StatusAccepted, e.node)
}
