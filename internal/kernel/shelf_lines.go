package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// A Line is where one payer's parked questions wait. They come back only in its own turn, to a hearing that
// another's turn may have brought back already. So nobody waits behind another's questions, or pays for them.
//
// The questions of a contract in quarantine have a line of their own, which stands still until the release.
// Those that others wait behind have one too, by their [Rank].
type Line struct {
	_        struct{} `cbor:",toarray"`
	Payer    string
	Contract string // if it was in quarantine
	Rank     Rank
}

// A Rank says which of a payer's lines is served first: the highest.
type Rank uint8

const (
	Rear   Rank = iota
	Middle      // see [docket.holdsAHolderUp]
	Front       // see [Kernel.holdsOthersUp]
)

func (l Line) compare(m Line) int {
	return cmp.Or(cmp.Compare(l.Payer, m.Payer), cmp.Compare(m.Rank, l.Rank), cmp.Compare(l.Contract, m.Contract))
}

// An Order is one of those in which a line is kept.
type Order uint8

const (
	ByTurn      Order = iota // by when a hearing is due; if that was at once, by the earliest [Question.Since] of its questions
	ByDeadline               // by when the first of its questions runs out of patience
	BySeniority              // by [Question.Since] still, for those that had a head start and wait for another try
	ByRecency                // the last to be asked first, for those that had a head start
	orders
)

// isByTime reports whether a place in an order is the moment from which it may be served. Every ticket has those.
func (o Order) isByTime() bool { return o == ByTurn || o == ByDeadline }

// A ticket's questions come back together, and a listed ticket may be read for each of them. So a ticket takes no more once
// their prices come to ticketWork. listedWork is the price of reading one's name.
const ticketWork, listedWork = 1000 * leastWork, time.Microsecond

// mostResting is how many that are not yet due are passed over, in looking for the most senior that is.
const mostResting = 256

func (l Line) prefix(by Order) []byte {
	return append([]byte(lineTable+l.Payer+"\x00"+l.Contract+"\x00"), byte(l.Rank), byte(by))
}

// A length is how many hearings are in a line, how many of those were due at once, and how many stand by seniority or by recency too.
type length struct {
	_                                struct{} `cbor:",toarray"`
	Hearings, Queued, Senior, Recent int
}

// A ticket is the place in one line of its questions on one hearing, and the memory that they will need.
type ticket struct {
	_       struct{} `cbor:",toarray"`
	Line    Line
	Place   [orders]certificate.Clock // by seniority and by recency, 0 if it has none
	Queued  bool                      // it was due at once
	Hearing record.HearingID
	Waiting []record.QuestionID
	Bytes   int
	Listed  bool // it can be found by its first question, since claims may come to wait behind one of them
}

func ticketKey(first record.QuestionID) []byte { return append([]byte(ticketTable), first[:]...) }

// keys returns its key in each order that it stands in. After the place comes the moment from which it may be served in
// that order. A key names a question too, since those that come out of quarantine may join a line that has others on their hearing.
func (t *ticket) keys() (keys [][]byte) {
	for by, from := range [orders]Order{ByTurn, ByDeadline, ByTurn, ByTurn} {
		if place := t.Place[by]; place != 0 || Order(by).isByTime() {
			keys = append(keys, slices.Concat(t.Line.prefix(Order(by)), record.Number(uint64(place)), record.Number(uint64(t.Place[from])), record.Number(t.Hearing), t.Waiting[0][:]))
		}
	}
	if t.Listed {
		keys = append(keys, ticketKey(t.Waiting[0]))
	}
	return keys
}

// A stay is a parked question's time on the shelf.
type stay struct {
	_          struct{} `cbor:",toarray"`
	Since, Due certificate.Clock
	Outage     certificate.Clock  // the kernel's, when it was parked
	Ticket     *record.QuestionID // the first on its ticket, if it has a position and may have to be moved
	Held       bool               // its contract was in quarantine then
}

// Park is a move: it puts a hearing and its questions on the shelf, until it is due and has its turn.
// Waiting uses up no round, and the draw stays as it is.
func (k *Kernel) Park(h *Hearing, due certificate.Clock, why record.Trouble) {
	if !k.movable(h) || len(h.waiting) == 0 {
		return
	}
	first := h.state.Parked.IsZero()
	if first {
		h.state.Parked = k.state.Now
	}
	h.state.Trouble, h.state.Lacked = why, h.lacked()
	h.state.Origin.Seen, h.served = h.seen(h.waiting[0]), nil
	if why != record.Well {
		h.noteDowntime(due)
	}
	if why == record.NoPages {
		h.waiting[0].lackPages(due) // An appeal's hearing has one question.
	}
	tickets, listed := k.tickets(h, due)
	for _, t := range tickets {
		k.enqueue(&t)
		h.state.Tickets++
		if q := h.waiting[0]; q.state.Record.Stage() > 0 && t.Listed {
			k.host.Shelf.Put(rearKey(q.place()), ticketKey(t.Waiting[0]))
		}
	}
	k.leave(h)
	now := k.state.Now.Clock
	for _, q := range h.waiting {
		if first {
			k.notify(Parked, q, q.state.Record.Stage())
		}
		q.hearing, q.state.Stay = nil, stay{Since: now, Due: max(due, now), Outage: k.state.Outage, Ticket: listed[q], Held: k.Held(q)}
		k.rest(q)
	}
	h.waiting = nil
}

// shelve keeps a hearing that has left memory. Its last seats are let go if they
// have not committed, since far fewer may do once the trouble is over.
func (k *Kernel) shelve(h *Hearing) {
	for h.Seats() > 0 && h.steps[h.Seats()-1].stage == Called {
		h.dropSeat()
	}
	k.host.Shelf.Put(hearingKey(h.ID()), k.saver.append(nil, h, nil))
}

// tickets returns those of a hearing's questions, and the [stay.Ticket] of each.
func (k *Kernel) tickets(h *Hearing, due certificate.Clock) (tickets []ticket, listed map[*Question]*record.QuestionID) {
	places, prices, listed := map[Line]int{}, map[Line]work{}, map[*Question]*record.QuestionID{}
	for _, q := range h.waiting {
		rank, since := k.rankOf(q)
		line, turn := Line{Payer: k.WaitsAs(q), Rank: rank}, due
		if k.Held(q) {
			line.Contract = q.state.Record.Contract
		}
		if due <= k.state.Now.Clock {
			turn = since
		}
		mayMove := rank != Front || q.state.Record.Held() != nil // see [Kernel.wake]
		lists := q.state.Record.Position > 0 && mayMove
		if price, has := prices[line]; !has || price >= work(ticketWork) {
			places[line], prices[line] = len(tickets), 0
			tickets = append(tickets, ticket{Line: line, Place: [orders]certificate.Clock{turn, q.Deadline()}, Queued: due <= k.state.Now.Clock, Hearing: h.ID()})
		}
		prices[line] += q.work()
		t := &tickets[places[line]]
		t.Place[ByTurn], t.Place[ByDeadline] = min(t.Place[ByTurn], turn), min(t.Place[ByDeadline], q.Deadline())
		if (q.state.HeadStart > 0 || line.Rank == Middle) && !t.Queued {
			t.Place[BySeniority] = min(cmp.Or(t.Place[BySeniority], since), since)
		}
		if q.state.HeadStart > 0 {
			t.Place[ByRecency] = max(t.Place[ByRecency], math.MaxInt64-q.state.Record.Asked.Clock)
		}
		t.Waiting, t.Bytes = append(t.Waiting, q.state.Record.ID), t.Bytes+q.state.Size
		if lists {
			t.Listed, listed[q] = true, new(t.Waiting[0])
		}
	}
	return tickets, listed
}

// WaitsAs names the payer whose line and share a question uses. That is its own, unless it is under appeal
// by another application that has appealed many of that payer's, and could otherwise fill its line.
func (k *View) WaitsAs(q *Question) string {
	if r := &q.state.Record; r.Stage() > 0 && !r.InReview() {
		if app := r.Appeals[r.Stage()-1].App; app != q.side() && record.HolderKey(app) == nil && !k.host.Books.AppealsFew(app, q.payer) {
			return k.host.Books.AppealsPayer(app, q.payer)
		}
	}
	return q.payer
}

// rankOf returns where a question stands in its line, and as of when.
func (k *Kernel) rankOf(q *Question) (Rank, certificate.Clock) {
	if k.holdsOthersUp(q) {
		return Front, q.Since()
	}
	if r := &q.state.Record; r.Position > 0 {
		if d := k.peekDocket(k.folderOf(q)); d.holdsAHolderUp(q) {
			return Middle, d.HolderSince
		}
	}
	return Rear, q.Since()
}

// holdsOthersUp reports whether a question may be ahead of claims on its contract, which no party must be able to prolong by filling its own
// line. Two kinds cannot be had in any number: the appeals of an application that has few, and what another application has asked behind.
// An appeal of a holder's question is left out, since a payer could then pass all of its holders with junk.
func (k *Kernel) holdsOthersUp(q *Question) bool {
	r := &q.state.Record
	if r.Stage() > 0 && !q.isHolders() && k.host.Books.AppealsFew(r.Appeals[r.Stage()-1].App, q.payer) {
		return true
	}
	return r.Position > 0 && k.peekDocket(k.folderOf(q)).hasOthersBehind(q)
}

func rearOf(contract string) []byte { return append([]byte(rearTable+contract), 0) }
func rearKey(p place) []byte        { return binary.BigEndian.AppendUint64(rearOf(p.contract), p.position) }

// bringForward moves a contract's parked appeals to the front of their lines, if another side has since taken a position behind them.
// It reports whether it ran out of time.
func (k *Kernel) bringForward(contract string, d *docket) bool {
	if d.LastOther < d.Head || k.state.Census.Parked == 0 {
		return false
	}
	var keys [][]byte
	unfinished := false
	for key := range shelving.Under(k.host.Shelf, rearOf(contract), nil) {
		position := binary.BigEndian.Uint64(key)
		if position > d.LastOther {
			break
		}
		if unfinished = k.pace.settling.over(); unfinished {
			break
		}
		k.pace.settling.spent += work(leastWork)
		keys = append(keys, rearKey(place{contract, position}))
	}
	for _, key := range keys {
		t := shelving.Decode[ticket](k.host.Shelf.Get(k.host.Shelf.Get(key)))
		k.host.Shelf.Delete(key)
		k.dequeue(t)
		t.Line.Rank = Front
		k.enqueue(t)
	}
	return unfinished
}

// bringHeadForward moves the ticket of the question at a docket's head, if that is parked and has since come to deserve a better place.
func (k *Kernel) bringHeadForward(q *Question) {
	if q.state.Stay.Ticket == nil {
		return
	}
	q.payer = k.host.Books.Payer(&q.state.Record)
	rank, since := k.rankOf(q)
	if rank == Rear {
		return
	}
	t, by := shelving.Decode[ticket](k.host.Shelf.Get(ticketKey(*q.state.Stay.Ticket))), BySeniority
	k.pace.settling.spent += work(leastWork + time.Duration(len(t.Waiting))*listedWork)
	if t.Queued {
		by = ByTurn
	}
	if rank < t.Line.Rank || rank == t.Line.Rank && (rank == Front || t.Place[by] <= since) {
		return
	}
	k.dequeue(t)
	t.Line.Rank = rank
	if rank == Middle {
		t.Place[by] = since
	}
	k.enqueue(t)
}

func (q *Question) isHolders() bool { return record.HolderKey(q.state.Record.Submission.App) != nil }

// side names the application that asked a question. Holders and watches count as the owner, which can make any number of them.
func (q *Question) side() string {
	if q.payer == q.state.Record.Submission.App {
		return q.payer
	}
	return q.state.Record.Owner
}

func (k *Kernel) enqueue(t *ticket) {
	row := record.Encode(t)
	for _, key := range t.keys() {
		k.host.Shelf.Put(key, row)
	}
	k.count(t, +1)
}

func (k *Kernel) dequeue(t *ticket) {
	for _, key := range t.keys() {
		k.host.Shelf.Delete(key)
	}
	k.count(t, -1)
}

func (k *Kernel) count(t *ticket, n int) {
	k.state.Census.Parked += n * len(t.Waiting)
	l := k.state.Lines[t.Line]
	l.Hearings += n
	if t.Queued {
		l.Queued += n
	}
	if t.Place[BySeniority] != 0 {
		l.Senior += n
	}
	if t.Place[ByRecency] != 0 {
		l.Recent += n
	}
	k.state.Lines[t.Line] = l
	if l.Hearings == 0 {
		delete(k.state.Lines, t.Line)
	}
}

// Lines returns, in order, those that have hearings and are not standing still.
func (k *View) Lines() []Line {
	return slices.DeleteFunc(slices.SortedFunc(maps.Keys(k.state.Lines), Line.compare), func(l Line) bool {
		return l.Contract != "" && k.host.Books.Held(l.Contract)
	})
}

// Queued counts the hearings in a payer's line that wait for nothing but their turn.
func (k *View) Queued(payer string) int { return k.state.Lines[Line{Payer: payer}].Queued }

// HasSeniors reports whether any in a line stand [BySeniority].
func (k *View) HasSeniors(line Line) bool { return k.state.Lines[line].Senior > 0 }

// HasRecent reports whether any in a line stand [ByRecency].
func (k *View) HasRecent(line Line) bool { return k.state.Lines[line].Recent > 0 }

// Owes reports whether a payer's line must stand still until it has paid for its last turns.
func (k *View) Owes(payer string) bool { return k.host.Books.Owes(payer) }

// NoteOutage is a move: it says that too few validators have been able to work since the last block.
func (k *Kernel) NoteOutage() { k.state.Outage += k.state.Now.Clock - k.state.Elapsed.Clock }

// keptWaiting returns for how long a question has been due, and passed over by a network that could work.
// That is no fault, so it uses up no patience. Nor does an outage during a quarantine, when it could not have been heard anyway.
func (k *View) keptWaiting(q *Question) certificate.Clock {
	s, last := q.state.Stay, k.state.Elapsed.Clock
	if s.Held || k.Held(q) {
		return max(last-s.Due, 0)
	}
	return max(min(last-s.Due, last-s.Since-(k.state.Outage-s.Outage)), 0)
}

// A Turn is what came of serving a line.
type Turn struct {
	Resumed []*Hearing        // those that were not in memory already
	Next    certificate.Clock // the place of the first hearing that is due and was left, or 0
	Cramped bool              // it was left for want of memory
}

// Resume is a move: it brings back so many of the hearings that are due in a line, and calls again each seat
// that still owes them something. None passes another. The lines share a block's time for this equally.
// Steering bounds how many hearings come back, but not the questions on each. So the line's payer pays for all but a plain one,
// and those are throttled: a line has its equal share of the block's time for waking, and more while there is any.
func (k *Kernel) Resume(line Line, by Order, most int) (turn Turn) {
	var keys [][]byte
	resting := 0
	for key := range shelving.Under(k.host.Shelf, line.prefix(by), nil) {
		rests := certificate.Clock(binary.BigEndian.Uint64(key[8:])) > k.state.Now.Clock
		if len(keys) > max(most, 0) || resting > mostResting || rests && by.isByTime() {
			break
		} else if rests {
			resting++
			continue
		}
		keys = append(keys, bytes.Clone(key))
	}
	lines, waking := work(len(k.state.Lines)), &k.pace.waking
	spent, wokenBefore := work(0), waking.spent
	for i, key := range keys {
		turn.Next = certificate.Clock(binary.BigEndian.Uint64(key))
		if i >= most || (lines * spent).over() {
			break
		}
		t := shelving.Decode[ticket](k.host.Shelf.Get(append(line.prefix(by), key...)))
		if len(t.Waiting) > 1 && min(waking.spent, lines*(waking.spent-wokenBefore)) >= waking.allowed {
			break
		}
		if !k.host.Books.Fits(line.Payer, len(t.Waiting), t.Bytes) {
			turn.Cramped = true
			break
		}
		before, h := spent, k.hearings.get(t.Hearing)
		if h != nil {
			k.rejoin(h, t, &spent)
		} else {
			h = k.parked(t.Hearing).restore(k.slabs)
			k.rejoin(h, t, &spent)
			k.resume(h)
			turn.Resumed = append(turn.Resumed, h)
		}
		excess := spent - before - work(leastWork)
		turn.Next, waking.spent = 0, waking.spent+excess
		k.host.Books.PayTurn(line.Payer, time.Duration(excess))
	}
	return turn
}

func (k *View) parked(id record.HearingID) *savedHearing {
	return shelving.Decode[savedHearing](k.host.Shelf.Get(hearingKey(id)))
}

// rejoin brings a ticket's questions back to their hearing.
func (k *Kernel) rejoin(h *Hearing, t *ticket, spent *work) {
	k.dequeue(t)
	h.state.Tickets--
	for _, id := range t.Waiting {
		q := k.peek(id)
		k.load(q)
		if q.state.Record.Stage() > 0 && t.Listed {
			k.host.Shelf.Delete(rearKey(q.place()))
		}
		q.noteUntried(k.state.Elapsed.Clock, h.state.Trouble)
		q.state.KeptWaiting, q.state.Stay = q.state.KeptWaiting+k.keptWaiting(q), stay{}
		if q.state.Record.Held() == nil && q.LinksDue() > h.state.Origin.LinksDue { // An appeal's hearing has one question.
			h.state.Origin.LinksDue, h.served = q.LinksDue(), nil
		}
		*spent += q.work()
		k.attach(h, q)
	}
	k.touch(h)
}

// resume takes a hearing off the shelf.
func (k *Kernel) resume(h *Hearing) {
	k.host.Shelf.Delete(hearingKey(h.ID()))
	h.noteDowntime(k.state.Now.Clock) // An outage may have kept it long after it was due.
	h.state.Resumed, h.state.Record.Lacks = k.state.Now.Height, h.state.Record.Lacks.Stale()
	k.enter(h, k.host.Books.Case(h.state.Origin.Asker))
	for i := range h.state.Record.Seats {
		if kind, owes := h.owed(i); owes {
			h.state.Record.Seats[i].Trouble, h.steps[i].since = record.Well, k.state.Now.Clock
			h.steps[i].follow(&h.state.Record.Seats[i])
			k.assign(h, i, kind)
		}
	}
}
