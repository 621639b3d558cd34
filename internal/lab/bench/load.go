package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallyhall/tallyhall/client"
	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/check"
	"github.com/tallyhall/tallyhall/internal/lab/report"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
	"github.com/tallyhall/tallyhall/internal/lab/traffic"
)

// A load sends a shard's questions on schedule, and never waits for an answer to send the next.
type load struct {
	*shard
	payers   map[string]*client.Client
	claimant *client.Client
	askers   []*asker
	busy     sync.WaitGroup
	dockets  dockets

	sent, acked, ended, refused atomic.Int64
	starved                     atomic.Int64 // requests that failed for want of our own sockets
}

// An asker is the client of one question.
type asker struct {
	*load
	traffic.Question
	client *client.Client // its payer's
	id     string
	ctx    context.Context
	lag    time.Duration // of its first request behind the schedule

	mu       sync.Mutex
	summary  report.Summary
	node     int         // the last that gave it a good reply
	windows  []window    // that it has seen open
	left     map[int]int // its side's appeals, when it first saw each answer
	watching bool        // for the end of a dispute

	taken atomic.Bool // some node has acknowledged it, if only as the client gave up on a 429 from two others
}

// A window is named by the answers that fell before it, and the appeals of its side that its answer has survived.
type window struct{ answer, decided int }

// An errand tells the observer whose request it sees.
type errand struct {
	*asker
	aside bool // a look at the status, which the asker does not act on
}

type errandKey struct{}

func (s *shard) newLoad() *load {
	observe := func(ctx context.Context, x client.Exchange) { ctx.Value(errandKey{}).(errand).observe(x) }
	return &load{shard: s, payers: s.payerClients(s.clients, observe), claimant: newClient(s.claimants(), observe)}
}

func (s *shard) claimants() client.Config {
	config := s.clients
	config.App, config.Key = traffic.Claimant, claimantsKey
	return config
}

// run returns when every client is done, or ctx has ended.
func (l *load) run(ctx context.Context) {
	if l.bare() {
		return
	}
	loaded := l.loaded()
	for i := slices.Index(loaded, l.Shard); i < l.traffic.Len(); i += len(loaded) {
		a := &asker{load: l, Question: l.traffic.Question(i), ctx: ctx, left: map[int]int{}, summary: report.Summary{Index: i}}
		a.client, a.id, a.node = l.payers[a.Policy.Owner], client.QuestionID(a.Policy.Owner, a.Key), a.Node
		if !sleepUntil(ctx, l.start.Add(a.At)) {
			break
		}
		l.askers = append(l.askers, a)
		l.busy.Go(a.ask)
	}
	l.busy.Wait()
}

func (a *asker) on(e errand) context.Context {
	e.asker = a
	return context.WithValue(a.ctx, errandKey{}, e)
}

// later does something at a time of the scenario, beside the asker's main work.
func (a *asker) later(at time.Duration, do func()) {
	a.busy.Go(func() {
		if sleepUntil(a.ctx, a.start.Add(at)) {
			do()
		}
	})
}

func (a *asker) update(change func(*report.Summary)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change(&a.summary)
}

// stamp rounds up to the millisecond, so that it is never 0, and packs well.
func stamp(d time.Duration) time.Duration { return d.Truncate(time.Millisecond) + time.Millisecond }

func (a *asker) ask() {
	a.lag = a.now() - a.At
	a.sent.Add(1)
	resent := make(chan bool, 1)
	a.busy.Go(func() {
		resent <- a.Resend && sleepUntil(a.ctx, a.start.Add(a.At+a.ResendAfter)) && a.submit(a.ResendNode, errand{aside: true}) == nil
	})
	switch err := a.submit(a.Node, errand{}); {
	case err == nil:
		a.acked.Add(1)
		a.update(func(s *report.Summary) { s.Acked = stamp(a.now()) })
	case a.ctx.Err() != nil:
		return
	default:
		a.refused.Add(1)
		a.update(func(s *report.Summary) { s.Refused = true })
		if !<-resent && !a.taken.Load() {
			return
		}
		// It still counts as refused, but the network now owes it an end.
	}
	a.look(false)
	q := a.wait(client.UntilAccepted)
	if q != nil && !q.Status.Ended() {
		q = a.awaitEnd(q)
	}
	if q == nil {
		return
	}
	a.update(func(s *report.Summary) {
		if !s.Refused {
			a.ended.Add(1)
		}
		s.Ended, s.Final = stamp(a.now()), q.Status == client.Final
	})
	a.look(true)
}

func (a *asker) submit(node int, e errand) error {
	var options []client.Option
	if a.Statement != "" {
		options = append(options, client.WithStatement(a.Statement))
	}
	_, err := a.client.From(a.nodeFor(node)).Ask(a.on(e), a.Policy.ID, a.Key, a.Args, options...)
	return err
}

// wait returns nil if the time runs out first, or the question is lost.
func (a *asker) wait(until client.Until) *client.Question {
	a.mu.Lock()
	node := a.node
	a.mu.Unlock()
	q, _ := a.client.From(a.nodeFor(node)).Wait(a.on(errand{}), a.id, until) // the history has the errors
	return q
}

func (a *asker) look(afterEnd bool) {
	for _, read := range a.Reads {
		if read.AfterEnd == afterEnd {
			a.later(a.now()+read.After, func() { a.client.From(a.nodeFor(read.Node)).Get(a.on(errand{aside: true}), a.id) })
		}
	}
}

// observe puts one exchange in the history, and lets the asker react to it.
func (e errand) observe(x client.Exchange) {
	event := e.event(x)
	e.History.Add(event)
	e.checker.Observe(event)
	if errors.Is(x.Err, syscall.EMFILE) || errors.Is(x.Err, syscall.EADDRNOTAVAIL) {
		e.starved.Add(1)
	}
	if x.Err == nil && x.Op == "ask" {
		e.taken.Store(true)
	}
	if x.Err == nil && !e.aside {
		e.react(x.Node, x.Question, event.Got)
	}
}

func (e errand) event(x client.Exchange) check.Event {
	event := check.Event{
		Op: check.Read, Question: e.id, Key: x.Key, Node: x.Node, Sent: x.Sent.Sub(e.start), Got: x.Received.Sub(e.start),
		Code: x.Status, Rejected: x.Err != nil && x.Status/100 == 2,
	}
	if x.Err != nil {
		event.Error = x.Err.Error()
	}
	if q := x.Question; q != nil {
		show(&event, q)
		if x.Err == nil {
			event.Question = q.ID
		}
	}
	switch x.Op {
	case "ask":
		event.Op, event.Contract = check.Submit, e.Policy.ID
	case "appeal":
		event.Op = check.Appeal
		if x.Question != nil && x.Question.Receipt != nil {
			event.Request = x.Question.Receipt.Request
		}
	}
	return event
}

// show copies into an event what a reply said of a question.
func show(event *check.Event, q *client.Question) {
	event.Status, event.Position, event.Answer, event.Reason = string(q.Status), q.Position, q.Answer, q.Reason
	event.Award, event.Paid, event.Rounds = q.Award, q.Paid, q.Rounds
}

// react notes an acceptance, and appeals when a window opens that the traffic says to use.
func (a *asker) react(node int, q *client.Question, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.node = node
	if q.Status != client.Accepted && q.Status != client.Final {
		return
	}
	// A client cannot tell a made-up acceptance, but it must not flatter the report.
	if a.summary.Accepted == 0 && (a.cast[node].Liar != scenario.Deceive || q.Status == client.Final) {
		a.summary.Accepted = stamp(now)
	}
	if q.Disputed {
		a.watch()
	}
	shown := traffic.Final{Answer: q.Answer, Ranges: q.Ranges, Award: q.Award, Outcome: client.OutcomeOf(q.Answer, q.Award, q.Paid, q.Note)}
	wrong := a.traffic.Grade(a.Question, shown, now).Mark == traffic.Wrong
	side := traffic.Aggrieved(wrong, q.Award)
	w, isNew := a.newWindow(q, side)
	if !isNew {
		return
	}
	a.windows = append(a.windows, w)
	if appeal, ok := a.traffic.Appeal(a.Index, w.answer, w.decided, wrong); ok {
		a.later(now+appeal.After, func() { a.appeal(side, w, appeal.Node) })
	}
}

// newWindow returns a side's window, and whether it is one that the asker has yet to consider. An outcome
// that is first seen when its window has closed had one too, and its appeal is simply late.
func (a *asker) newWindow(q *client.Question, side certificate.Side) (_ window, isNew bool) {
	if q.Windows == nil {
		return window{}, len(a.windows) == 0
	}
	ours := q.Windows.Claimant
	if side == certificate.Payer {
		ours = q.Windows.Payer
	}
	if _, seen := a.left[q.Overturns]; !seen {
		a.left[q.Overturns] = ours.AppealsLeft
	}
	w := window{q.Overturns, a.left[q.Overturns] - ours.AppealsLeft}
	beingHeard := q.Disputed && ours.Until.IsZero()
	return w, ours.AppealsLeft > 0 && w.decided >= 0 && !beingHeard && !slices.Contains(a.windows, w)
}

// watch waits for a dispute to be decided, since the next window opens then.
// The caller holds the lock.
func (a *asker) watch() {
	if a.watching {
		return
	}
	a.watching = true
	a.busy.Go(func() {
		a.wait(client.UntilHeard)
		a.mu.Lock()
		defer a.mu.Unlock()
		a.watching = false
	})
}

func (a *asker) appeal(side certificate.Side, w window, node int) {
	key := fmt.Sprintf("%s-appeal-%d-%d", a.Key, w.answer, w.decided)
	reason := fmt.Sprintf("Please look again (answer %d, appeal %d).", w.answer+1, w.decided+1)
	appellant := a.claimant
	if side == certificate.Payer {
		appellant = a.client
	}
	_, err := appellant.From(a.nodeFor(node)).Appeal(a.on(errand{}), a.id, key, reason)
	a.update(func(s *report.Summary) {
		s.AppealsFiled++
		if err != nil {
			s.AppealsLate++
		}
	})
}
