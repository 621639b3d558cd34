package sim

import (
	"net/http"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// A wait is a client's standing read of its question. No node holds it for
// longer than the client's patience.
type wait struct {
	node   int
	sent   time.Duration
	sure   time.Duration // when the node's nonce is back, so that it may tell of less than an end
	news   int           // as the client last saw it
	window window        // the last that it considered
}

func (cs *clients) waitAt(c *claim, node int, from time.Duration) {
	c.wait = wait{node: node, sent: from, sure: cs.nonceBack(from), news: c.wait.news, window: c.wait.window}
}

// look lets a waiting client learn what its node can tell it now.
func (cs *clients) look(c *claim) {
	w := &c.wait
	over := c.ended > 0 && cs.log.sealed(c.ended)
	accepted := c.ended == 0 && c.shown.Status == check.Accepted && w.news != c.news
	if !c.awaited || c.summary.Ended > 0 || !over && !accepted {
		return
	}
	if waited := cs.now - w.sent; waited >= cs.hold() {
		// The waits in between had no news, and are left out of the history.
		cs.waitAt(c, cs.another(w.node), cs.now-waited%cs.hold())
	}
	switch {
	case cs.deceives(w.node):
		cs.turnAway(c, cs.madeUp(w.node, http.StatusOK))
	case cs.faults.down[w.node].Cover(cs.now):
		cs.turnAway(c, noConnection)
	case kLeave > 0 && cs.lags[w.node] > kLeave:
		cs.turnAway(c, notSure)
	case !cs.current(w.node) || !over && cs.now < w.sure:
		cs.after(2*breather, func() { cs.look(c) })
	case over:
		cs.note(c, check.Read, w.node, w.sent, c.shown)
		c.summary.Ended, c.summary.Final = cs.now, c.shown.Status == check.Final
		if c.summary.Final && c.summary.Accepted == 0 {
			c.summary.Accepted = cs.now
			cs.missWindow(c)
		}
		cs.planReads(c, true)
	default:
		cs.note(c, check.Read, w.node, w.sent, c.shown)
		if c.summary.Accepted == 0 {
			c.summary.Accepted = cs.now
		}
		w.news = c.news
		cs.considerAppeal(c)
		cs.waitAt(c, w.node, cs.now)
	}
}

// hold is how long a read stays with one node. A node answers only once its nonce is back, however slow the log.
func (cs *clients) hold() time.Duration { return max(patience, 2*cs.timetable.delay) }

func (cs *clients) turnAway(c *claim, reply check.Event) {
	cs.note(c, check.Read, c.wait.node, c.wait.sent, reply)
	cs.waitAt(c, cs.another(c.wait.node), cs.now)
	cs.after(breather, func() { cs.look(c) })
}

func (cs *clients) considerAppeal(c *claim) {
	side, wrong := cs.aggrieved(c)
	w := c.windows[side]
	if w.answer == 0 || w.answer == c.wait.window.answer && w.decided <= c.wait.window.decided {
		return
	}
	c.wait.window = w
	if appeal, files := cs.traffic.Appeal(c.Index, w.answer-1, w.decided, wrong); files {
		cs.agenda.add(max(cs.now, w.opened+appeal.After), func() { cs.appeal(c, side, w, appeal.Node) })
	}
}

// missWindow is for an outcome that its client first sees when it is final. The
// appeal that it would have filed can only be refused, so it is counted and not sent.
func (cs *clients) missWindow(c *claim) {
	_, wrong := cs.aggrieved(c)
	if _, files := cs.traffic.Appeal(c.Index, 0, 0, wrong); files {
		c.summary.AppealsFiled++
		c.summary.AppealsLate++
	}
}

func (cs *clients) aggrieved(c *claim) (_ certificate.Side, wrong bool) {
	if cs.scenario.Appeals.Wronged > 0 || c.shown.Award > 0 {
		wrong = cs.traffic.Grade(c.Question, c.answer, cs.now).Mark == traffic.Wrong
	}
	return traffic.Aggrieved(wrong, c.shown.Award), wrong
}

// planReads schedules the reads that count from the end, or else those that count from the acknowledgement.
func (cs *clients) planReads(c *claim, afterEnd bool) {
	for _, read := range c.Reads {
		if read.AfterEnd == afterEnd {
			cs.after(read.After, func() { cs.read(c, read.Node, cs.now, cs.nonceBack(cs.now)) })
		}
	}
}

// read is one look at one node. A sealed end is served at once, and anything less only after a nonce's round trip.
func (cs *clients) read(c *claim, node int, sent, sure time.Duration) {
	reply, over := c.shown, c.ended > 0 && cs.log.sealed(c.ended)
	switch {
	case cs.faults.down[node].Cover(cs.now):
		reply = noConnection
	case cs.deceives(node):
		reply = cs.madeUp(node, http.StatusOK)
	case cs.current(node) && (over || c.ended == 0 && cs.now >= sure && cs.log.voters != nil):
	case cs.now >= sent+cs.hold():
		reply = notSure
	default:
		cs.agenda.add(min(max(sure, cs.now+4*breather), sent+cs.hold()), func() { cs.read(c, node, sent, sure) })
		return
	}
	cs.note(c, check.Read, node, sent, reply)
}
