package accounts

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/throttle"
)

// The agenda lists, on the shelf and by time, all that the books must do unasked.
// It is part of the state, so each entry is done exactly once, crash or no crash.
//
// Each application has a queue for each kind of chore, and the queues that have entries due take equal turns. Together they get
// what a [throttle.Throttle] allows. What is left waits, as when a whole book of policies ends at midnight.
const (
	longestTick = 300 * time.Millisecond // Blocks that take longer get no more of the agenda, whose questions would slow them further.
	leastShare  = 15 * time.Millisecond  // enough to get somewhere with any chore

	longestPassedOver = 64 // blocks
)

// A chore is what an entry on the agenda is for.
type chore byte

const (
	expireChore  chore = 'e' // a contract's id: its cover may have ended, or its watch be due to slow, or it is that of a one-off question which has ended
	checkChore   chore = 'c' // its only sharer, if it has no others, and a subject's key: it is due a check
	claimChore   chore = 'o' // a watch's key: it has claims to open
	repeatChore  chore = 'p' // the same, but it has only just opened some, so there will be few
	reviewChore  chore = 'r' // an owner and a contract's id: its watch's finding may be worth more to it
	forgetChore  chore = 'f' // a refusal's key: the signature that it covers has expired
	tellChore    chore = 't' // an owner and a contract's id: its parties are to hear that it needs a move
	askBackChore chore = 'b' // an owner and a question's id: it is to be asked under earlier editions
	askAllChore  chore = 'a' // a sweep's key: it has questions to ask

	unresolvedChore  chore = 'u' // a contract's id and a question's: it is too old to be ruled on
	editionNewsChore chore = 'n' // the name of an [editionNews]: it has expired
)

// A shift is one block's work on the agenda.
type shift struct {
	questions Questions
	work      time.Duration
	until     time.Duration // the work at which the present queue's turn ends
	blocked   bool          // that queue's application has no room
	fetched   int           // the size of the last contract to be fetched
}

func (s *shift) over() bool { return s.work >= s.until || s.blocked }

// A queue is named by its chore, and then its application.
type queue struct {
	_      struct{} `cbor:",toarray"`
	Due    int64    // no entry is due sooner
	Served uint64   // the height of its last turn
}

// An entry is one chore on the agenda.
type entry struct {
	at   int64
	what chore
	name string
}

// queueOf gives one queue to all expiries, and one for each kind to the chores that are no application's.
func (b *Books) queueOf(what chore, name string) string {
	app, _, _ := strings.Cut(name, "\x00")
	if what == expireChore || what == unresolvedChore || what == editionNewsChore || b.Accounts[app] == nil {
		app = ""
	}
	return string(what) + app
}

func (e entry) key(queue string) []byte {
	return append(appendTime(agendaSection.key(queue), e.at), e.name...)
}

// schedule adds an entry, which is done in a later block at the earliest. Each chore
// looks at how things stand by then, so an entry that is out of date does no harm.
func (b *Books) schedule(at int64, what chore, name string) {
	e, queue := entry{max(at, b.Now.Unix+1), what, name}, b.queueOf(what, name)
	b.host.Shelf.Put(e.key(queue), []byte{1})
	b.noteDue(queue, e.at)
}

func (b *Books) noteDue(name string, at int64) {
	q := cmp.Or(b.Queues[name], queue{Due: never})
	q.Due, b.NextDue = min(q.Due, at), min(b.NextDue, at)
	b.Queues[name] = q
}

// putOff is for a chore whose application has no room. The rest of its queue would fare no better in this block.
func (b *Books) putOff(s *shift, what chore, name string) {
	b.schedule(b.Now.Unix+retryAfter.Milliseconds(), what, name)
	s.blocked = true
}

func (b *Books) workThroughAgenda(questions Questions, elapsed time.Duration) {
	most := b.Throttle.Begin(throttle.Log{Elapsed: elapsed, Tick: min(b.Now.Tick, longestTick), Unsealed: b.Now.Unsealed})
	if b.NextDue > b.Now.Unix || most <= 0 {
		return
	}
	s := &shift{questions: questions}
	s.until = most / 2 // Shared checks serve many applications, so they do not wait for the turn of one.
	for shared := b.queueOf(checkChore, ""); b.isDue(shared) && !s.over(); {
		b.serve(s, shared)
	}
	first, last := b.dueQueues()
	for _, name := range last {
		if s.work < most && b.Queues[name].Served+longestPassedOver < b.Now.Height {
			s.until, s.blocked = s.work+leastShare, false
			b.serve(s, name)
		}
	}
	b.takeTurns(s, first, most)
	b.takeTurns(s, slices.DeleteFunc(last, b.hasFirstNews), most)
	b.Throttle.Spend(b.Now.Height, s.work)
	maps.DeleteFunc(b.Queues, func(_ string, q queue) bool { return q.Due == never })
	b.NextDue = never
	for _, q := range b.Queues {
		b.NextDue = min(b.NextDue, q.Due)
	}
}

func (b *Books) isDue(queue string) bool {
	q, exists := b.Queues[queue]
	return exists && q.Due <= b.Now.Unix
}

// takeTurns shares the rest of a shift equally among some queues.
func (b *Books) takeTurns(s *shift, due []string, most time.Duration) {
	for ; len(due) > 0 && s.work < most; due = due[1:] {
		s.until, s.blocked = s.work+max((most-s.work)/time.Duration(len(due)), leastShare), false
		b.serve(s, due[0])
		if b.isDue(due[0]) && !s.blocked {
			due = append(due, due[0])
		}
	}
}

// dueQueues returns them by how long they have gone without a turn. Those of corrections come last: they get
// the time that the others leave, and one turn in [longestPassedOver] blocks.
func (b *Books) dueQueues() (first, last []string) {
	for name, q := range b.Queues {
		switch {
		case q.Due > b.Now.Unix:
		case chore(name[0]) == repeatChore:
			last = append(last, name)
		default:
			first = append(first, name)
		}
	}
	byTurn := func(x, y string) int {
		return cmp.Or(cmp.Compare(b.Queues[x].Served, b.Queues[y].Served), cmp.Compare(x, y))
	}
	slices.SortFunc(first, byTurn)
	slices.SortFunc(last, byTurn)
	return first, last
}

// hasFirstNews reports whether a queue's application has a first pass under way, which needs its ration more.
func (b *Books) hasFirstNews(queue string) bool {
	_, exists := b.Queues[string(claimChore)+queue[1:]]
	return exists
}

// serve does some of the entries that are due in a queue.
func (b *Books) serve(s *shift, name string) {
	const atOnce = 32
	rows := b.page(agendaSection.key(name), string(appendTime(nil, b.Queues[name].Due)), atOnce+1)
	s.work += shelfWork
	b.Queues[name] = queue{Due: never, Served: b.Now.Height}
	for i, r := range rows {
		at, rest := cutTime(r.Key)
		if at > b.Now.Unix || i == atOnce || s.over() {
			b.noteDue(name, at)
			return
		}
		e := entry{at, chore(name[0]), string(rest)}
		b.host.Shelf.Delete(e.key(name))
		b.do(s, e)
	}
}

func (b *Books) do(s *shift, e entry) {
	s.work += shelfWork
	switch e.what {
	case expireChore:
		b.expire(s, e.name)
	case checkChore:
		b.check(s, e.name, e.at)
	case claimChore, repeatChore:
		b.openClaims(s, e)
	case reviewChore:
		b.review(s, e.name, e.at)
	case forgetChore:
		b.forgetRefusal(e.name)
	case tellChore:
		b.tellNeedsMove(s, e.name)
	case askBackChore:
		b.askBack(s, e.name)
	case askAllChore:
		b.askMore(s, e.name)
	case unresolvedChore:
		b.host.Shelf.Delete(unresolvedSection.key(e.name))
	case editionNewsChore:
		b.host.Shelf.Delete(editionNewsSection.key(e.name))
	}
}

// fetch returns a contract, and counts its size toward the shift.
func (b *Books) fetch(s *shift, id string) *Contract {
	c, bytes := b.load(id)
	s.noteFetch(bytes)
	return c
}

func (s *shift) noteFetch(bytes int) {
	s.work, s.fetched = s.work+time.Duration(bytes)*shelvedByteWork, bytes
}

// open opens a question that no request on the log asks for, on the last contract to be fetched.
func (b *Books) open(s *shift, c *Contract, ask *Ask) *Refusal {
	ask.ID, ask.Request = ask.id(), ask.Submission.Request(c.ID).Digest()
	ask.Contract, ask.Owner = c.ID, c.Owner
	if _, _, asked := s.questions.Asked(ask.ID, ask.Request); asked {
		return nil
	}
	v := &requestState{questions: s.questions, work: shelfWork}
	apply, refusal := b.considerOpening(v, c, ask)
	s.work += v.work
	if apply != nil {
		v.payer.Asking = asking.charge(v.payer.Asking, b.Now.Clock, v.work)
		b.recent.add(c, s.fetched)
		apply()
	}
	return refusal
}

// page returns the first rows under a prefix whose keys come after a cursor.
func (b *Books) page(prefix []byte, after string, most int) (rows []row) {
	for key, value := range shelving.Under(b.host.Shelf, prefix, append([]byte(after), 0)) {
		rows = append(rows, row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		if len(rows) == most {
			break
		}
	}
	return rows
}
