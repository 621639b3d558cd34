package check

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/lab/scenario"
)

// A Checker gathers what is known of each question. It is safe for concurrent use.
type Checker struct {
	setup Setup
	odds  sync.Map // of false passes, by ladder

	mu      sync.Mutex
	traces  map[string]*trace // by question
	keys    map[string]string // the question that each idempotency key was given
	ledgers []Ledger
	verdict Verdict
}

// New returns a checker that has seen nothing.
func New(setup Setup) *Checker {
	return &Checker{setup: setup, traces: map[string]*trace{}, keys: map[string]string{}}
}

// A stage is how far along a reply showed a question to be.
type stage int

const (
	unknown stage = iota
	pending
	accepted
	ended
)

var stageNames = [...]string{"not found", "pending", "accepted", "ended"}

func stageOf(status string) stage {
	switch status {
	case Final, Undetermined:
		return ended
	case Accepted:
		return accepted
	}
	return pending
}

// A Sighting is the moment at which a request went to a node, or its reply came back.
type Sighting struct {
	Seen bool
	Node int
	At   time.Duration
}

func (s Sighting) before(other Sighting, allowance time.Duration) bool {
	return s.Seen && other.Seen && s.At+allowance < other.At
}

func earliest(a, b Sighting) Sighting {
	if !a.Seen || b.before(a, 0) {
		return b
	}
	return a
}

func latest(a, b Sighting) Sighting {
	if !a.Seen || a.before(b, 0) {
		return b
	}
	return a
}

func (s Sighting) replied(what string) string {
	return fmt.Sprintf("at %v, %s had replied: %s", s.At, s.who(), what)
}

func (s Sighting) asked(what string) string {
	return fmt.Sprintf("asked at %v, %s replied: %s", s.At, s.who(), what)
}

func (s Sighting) who() string {
	if s.Node == AnyNode {
		return "an honest node"
	}
	return fmt.Sprint("node ", s.Node)
}

// A trace is all that must be kept of one question.
//
// A status went backward exactly if some request that showed a stage was sent
// after some reply that showed a later one. So the extremes are enough, and
// they can be gathered in any order.
type trace struct {
	reached   [ended + 1]Sighting // the first reply that showed at least this stage
	stillAt   [ended]Sighting     // the last request that showed at most this stage
	submitted Sighting
	acked     Sighting
	witnessed Sighting // the reply with its record, if that had ended; no client saw it
	readAt    uint64   // see [Outcome]

	received bool // a watch opened it, and its payer has its result
	contract string
	position uint64
	result   *result
	appeals  []filed // acknowledged to clients

	recorded         bool
	status           string // these four are the record's
	acceptedAt       uint64
	endedAt          uint64
	appealsOnTheRoll []string
	found            finding
}

type filed struct {
	request string
	acked   Sighting
}

// A result is how one witness said that a question ended.
type result struct {
	ending
	witness string
}

type ending struct {
	Status, Answer, Reason string
	Position               uint64
	Award, Paid            int64
	Rounds                 int
}

func (r *result) String() string { return fmt.Sprintf("%s: %+v", r.witness, r.ending) }

// sameSpelling undoes the differences that JSON encoders make to one answer.
func sameSpelling(answer []byte) string {
	var compact, escaped bytes.Buffer
	if json.Compact(&compact, answer) != nil {
		return string(answer)
	}
	json.HTMLEscape(&escaped, compact.Bytes())
	return escaped.String()
}

func (c *Checker) trace(id string) *trace {
	t := c.traces[id]
	if t == nil {
		t = new(trace)
		c.traces[id] = t
	}
	return t
}

// Observe takes one event of the history.
//
// A reply that the client rejected is not the network's word. Nor is what a
// deceiving node says without a proof. But an acknowledgement or a result that
// the client believed binds the network, whichever node it came from.
func (c *Checker) Observe(e Event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, sent, got := c.trace(e.Question), Sighting{true, e.Node, e.Sent}, Sighting{true, e.Node, e.Got}
	if e.Op == Submit {
		t.submitted = earliest(t.submitted, sent)
	}
	deceives := c.setup.Liars[e.Node] == scenario.Deceive
	switch {
	case e.Rejected && !deceives:
		c.verdict.add(HonestProofs, "question "+e.Question, got.replied(e.Error))
		return
	case e.Op == Read && e.Code == http.StatusNotFound && !deceives:
		t.stillAt[unknown] = latest(t.stillAt[unknown], sent)
		return
	case e.Rejected || e.Code/100 != 2:
		return
	case e.Op == Submit:
		c.acknowledge(t, e, got)
	case e.Op == Receive && stageOf(e.Status) == ended:
		if t.received {
			c.verdict.add(SettledOnce, "question "+e.Question, got.replied("its result, for a second time in one stream"))
		}
		t.received = true
		c.file(e.Question, t, e.Contract)
	case e.Op == Appeal:
		t.appeals = append(t.appeals, filed{e.Request, got})
	}

	shown := stageOf(e.Status)
	if e.Status == "" || deceives && shown != ended {
		return
	}
	for s := pending; s <= shown; s++ {
		t.reached[s] = earliest(t.reached[s], got)
	}
	for s := shown; s < ended; s++ {
		t.stillAt[s] = latest(t.stillAt[s], sent)
	}
	if shown == accepted {
		c.place(e.Question, t, e.Position, func() string { return fmt.Sprintf("%s at %v", got.who(), e.Got) })
	}
	if shown == ended && e.Op != Appeal {
		said := ending{e.Status, sameSpelling(e.Answer), e.Reason, e.Position, e.Award, e.Paid, e.Rounds}
		c.end(e.Question, t, said, func() string { return fmt.Sprintf("node %d at %v", e.Node, e.Got) })
	}
}

func (c *Checker) acknowledge(t *trace, e Event, got Sighting) {
	t.acked, t.reached[pending] = earliest(t.acked, got), earliest(t.reached[pending], got)
	c.file(e.Question, t, e.Contract)
	if first, known := c.keys[e.Key]; known && first != e.Question {
		c.verdict.add(SettledOnce, "key "+e.Key, "it was acknowledged as question "+first, got.replied("question "+e.Question))
	} else if e.Key != "" {
		c.keys[e.Key] = e.Question
	}
}

func (c *Checker) file(id string, t *trace, contract string) {
	if t.contract == "" {
		t.contract = contract
	} else if contract != "" && contract != t.contract {
		c.verdict.add(SettledOnce, "question "+id, fmt.Sprintf("it is on contract %s, and on %s", t.contract, contract))
	}
}

func (c *Checker) place(id string, t *trace, position uint64, witness func() string) {
	if t.position == 0 {
		t.position = position
	} else if position != t.position {
		c.verdict.add(InOrder, "question "+id, fmt.Sprintf("it was seen at position %d", t.position), fmt.Sprintf("%s: position %d", witness(), position))
	}
}

func (c *Checker) end(id string, t *trace, said ending, witness func() string) {
	switch {
	case t.result == nil:
		t.result = &result{said, witness()}
		if said.Position != 0 || t.position != 0 {
			c.place(id, t, said.Position, witness)
		}
	case said != t.result.ending:
		c.verdict.add(OneResult, "question "+id, t.result.String(), (&result{said, witness()}).String())
	}
}

// Record takes a question's record, as an honest node has it when the run is over,
// and the seals of its draws. It keeps no reference to either. The setup must have its Grounds.
func (c *Checker) Record(q *certificate.Question, seals Seals) { c.record(q, c.setup.Grounds, seals) }

func (c *Checker) record(q *certificate.Question, grounds Grounds, seals Seals) {
	id, x := q.ID.String(), c.examine(q, grounds, seals)
	said := ending{Status: q.Status.String(), Reason: q.Reason, Position: q.Position, Paid: q.Paid, Rounds: len(q.Rounds)}
	if outcome := q.Outcome(); outcome != nil && q.Status == certificate.Final {
		said.Answer, said.Award = sameSpelling(outcome.Answer), outcome.Ruling.Award
	}
	witness := func() string { return "its record" }

	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.merge(x.verdict)
	t := c.trace(id)
	if t.recorded {
		c.verdict.add(SettledOnce, "question "+id, fmt.Sprintf("it has two records, which end at heights %d and %d", t.endedAt, q.Ended.Height))
	}
	t.recorded, t.status, t.acceptedAt, t.endedAt, t.found = true, said.Status, q.Accepted.Height, q.Ended.Height, x.finding
	c.file(id, t, q.Contract)
	for _, appeal := range q.Appeals {
		t.appealsOnTheRoll = append(t.appealsOnTheRoll, appeal.Request.String())
	}
	if q.Status.Ended() {
		c.end(id, t, said, witness)
	} else if q.Position != 0 {
		c.place(id, t, q.Position, witness)
	}
}

// Crashed takes the news that an honest validator stopped by itself. It does
// that when it finds an invariant broken, so the run cannot count as clean.
func (c *Checker) Crashed(node int, lastWords string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.add(KeepsRunning, fmt.Sprintf("node %d", node), strings.Split(strings.TrimSpace(lastWords), "\n")...)
}

// NotReplaced takes the news that some step of the scenario's change of validators failed.
func (c *Checker) NotReplaced(subject, why string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict.add(Replaces, subject, strings.Split(strings.TrimSpace(why), "\n")...)
}

// Unrecorded lists the questions that clients saw on the log, and whose record the checker lacks.
func (c *Checker) Unrecorded() (ids []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for id, t := range c.traces {
		if !t.recorded && t.reached[pending].Seen {
			ids = append(ids, id)
		}
	}
	return ids
}

// FindingsSoFar is [Checker.Findings] without what the nodes hold, which may still be being read. It leaves the checker as it was.
func (c *Checker) FindingsSoFar() Findings {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := Verdict{maps.Clone(c.verdict.Counts), slices.Clone(c.verdict.Examples)}
	findings := c.finish()
	c.verdict, findings.Ledgers = before, nil
	return findings
}

// Findings finishes the checks of single questions. Call it once, last.
func (c *Checker) Findings() Findings {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.finish()
}

func (c *Checker) finish() Findings {
	findings, received := Findings{Ledgers: c.ledgers}, map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(c.traces)) {
		t := c.traces[id]
		wasSought := t.recorded || t.stillAt[unknown].Seen
		if wasSought || !t.received {
			c.close("question "+id, t)
		}
		if t.received {
			findings.Received++
			received[t.contract] = append(received[t.contract], id)
		} else if t.recorded {
			findings.Outcomes = append(findings.Outcomes, t.outcome(id))
		}
	}
	c.closeReceived(received)
	findings.Verdict = c.verdict
	return findings
}

func (c *Checker) close(subject string, t *trace) {
	for s := unknown; s < ended; s++ {
		if first, last := t.reached[s+1], t.stillAt[s]; first.before(last, 0) {
			rule := NeverBackward
			if s == unknown {
				rule = NeverLost
			}
			c.verdict.add(rule, subject, first.replied("at least "+stageNames[s+1]), last.asked("at most "+stageNames[s]))
			break
		}
	}
	end := t.reached[ended]
	switch {
	case !t.recorded && t.reached[pending].Seen:
		c.verdict.add(NeverLost, subject, t.reached[pending].replied("it is on the log"), "it has no record")
		return
	case end.Seen && stageOf(t.status) != ended:
		c.verdict.add(OneResult, subject, end.replied("ended"), "its record is still "+t.status)
	case t.acked.Seen && stageOf(t.status) != ended:
		c.verdict.add(Ends, subject, t.acked.replied("acknowledged"), "its record is still "+t.status)
	case t.acked.Seen && c.setup.Deadline > 0 && (!end.Seen || end.At > c.setup.Deadline):
		c.verdict.add(Ends, subject, t.acked.replied("acknowledged"), fmt.Sprintf("no client had seen it end by %v", c.setup.Deadline))
	}
	for _, appeal := range t.appeals {
		if stageOf(t.status) == ended && !slices.Contains(t.appealsOnTheRoll, appeal.request) {
			c.verdict.add(AppealsHeard, subject, appeal.acked.replied(fmt.Sprintf("appeal %q is acknowledged", appeal.request)), "its record has no such appeal")
		}
	}
}

func (t *trace) outcome(id string) Outcome {
	o := Outcome{
		Question: id, Contract: t.contract, Position: t.position, Final: t.status == Final,
		Began: t.found.began, Captured: t.found.captured, Falls: t.found.falls, Ruled: t.found.ruled, AcceptedAt: t.acceptedAt, EndedAt: t.endedAt, ReadAt: t.readAt,
		Unaccepted: latest(t.submitted, t.stillAt[pending]), Accepted: t.reached[accepted],
		Open: latest(t.submitted, t.stillAt[accepted]), Ended: earliest(t.reached[ended], t.witnessed),
	}
	if t.result != nil {
		o.Award, o.Paid = t.result.Award, t.result.Paid
	}
	return o
}
