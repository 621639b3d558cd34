package kernel

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
)

// openTables hold the open questions, and all that leads to them. The kernel's other tables are what policies remember.
var openTables = []string{
	questionTable, idTable, placeTable, heldKeyTable, docketTable, timerTable, hearingTable, lineTable, rearTable, ticketTable, sumTable, unheardTable,
}

// An Interim holds a kernel's open questions in memory, with no hearings, dockets or timers. So nothing is decided in it, and
// any question can be taken out. It then gives those that are left to a new kernel, just as an upgrade would.
type Interim struct {
	next   *Kernel // which has no questions yet
	open   map[record.QuestionID]*Question
	queued []*Question // that are due a position, in order
}

// Dissolve empties a kernel, which must not be used again. It opens every window anew, and returns the watches' checks that it breaks off.
func (k *Kernel) Dissolve() (in *Interim, checks []*certificate.Question) {
	in = &Interim{next: New(k.host, k.Roster()), open: map[record.QuestionID]*Question{}}
	was, is := &k.state, &in.next.state
	is.Now, is.Rosters, is.Keyed, is.LastHearing, is.Elapsed = was.Now, was.Rosters, was.Keyed, was.LastHearing, was.Elapsed

	var states []*questionState
	for _, id := range slices.SortedFunc(maps.Keys(k.questions), compareIDs) {
		q := k.questions[id]
		k.host.Books.Unload(&q.state.Record, q.state.Size)
		states = append(states, &q.state)
	}
	for _, row := range shelving.Under(k.host.Shelf, []byte(questionTable), nil) {
		states = append(states, shelving.Decode[questionState](row))
	}
	for _, s := range states {
		if s.Record.Limits.Check {
			checks = append(checks, &s.Record)
		} else {
			in.open[s.Record.ID] = carried(s, was.Now)
		}
	}
	for _, id := range was.Undated {
		if q := in.open[id]; q != nil {
			in.queue(q, k.host.Books.Case(&q.state.Record))
		}
	}
	for _, table := range openTables {
		for _, key := range slices.Collect(shelving.List(k.host.Shelf, []byte(table), nil, func(key, _ []byte) []byte { return append([]byte(table), key...) })) {
			k.host.Shelf.Delete(key)
		}
	}
	return in, checks
}

func compareIDs(a, b record.QuestionID) int { return bytes.Compare(a[:], b[:]) }

// carried returns as much of a question as an upgrade keeps.
func carried(was *questionState, now certificate.Moment) *Question {
	q := &Question{state: questionState{
		Record: was.Record, Size: was.Size, ForOwner: was.ForOwner, Read: was.Read, Seen: was.Seen, Beside: was.Beside,
		Informed: was.Informed, Preceded: was.Informed, Refuting: was.Refuting, Lapse: was.Lapse,
	}}
	r := &q.state.Record
	for i := range r.Rounds {
		r.Rounds[i].Carried = true
	}
	if r.Status == certificate.Accepted {
		r.Reopen(now)
	}
	return q
}

// View returns the kernel that is to come. It has the rosters, and what policies remember.
func (in *Interim) View() *View { return &in.next.View }

// Reach moves on to a later block. No window runs meanwhile.
func (in *Interim) Reach(now certificate.Moment) { in.next.state.Now = now }

// Change is [Kernel.Change].
func (in *Interim) Change(roster *certificate.Roster, newKeys []record.Validator) {
	in.next.Change(roster, newKeys)
}

// Record returns that of an open question, or nil.
func (in *Interim) Record(id record.QuestionID) *certificate.Question {
	if q := in.open[id]; q != nil {
		return &q.state.Record
	}
	return nil
}

// Ask takes a question that has its date. given is its answer if it is an adjuster's ruling, and otherwise nil.
func (in *Interim) Ask(asked certificate.Question, c *contract.Case, given *contract.Ruled, size int) {
	k, q := in.next, &Question{state: questionState{Record: asked, Size: size}, attendance: attendance{asked: c}}
	r := &q.state.Record
	k.host.Books.Unload(r, size)
	if in.open[r.ID] = q; given == nil {
		in.queue(q, c)
		return
	}
	r.Conclude(certificate.AdjustedRound(*given, k.state.Now, k.epoch()))
	r.Outcome().Ruling = k.rule(q, r.Outcome())
	if t := c.Template(); !t.InOrder && !t.Sole() { // Or else it waits for those ahead of it.
		r.Accept(k.state.Now)
	}
	in.queued = append(in.queued, q)
}

func (in *Interim) queue(q *Question, c *contract.Case) {
	if q.asked = c; q.state.Record.Position == 0 && q.isPlacedAsAsked() {
		in.queued = append(in.queued, q)
	}
}

// Appeal files an appeal that [View.MayFile] has let through.
func (in *Interim) Appeal(id record.QuestionID, a certificate.Appeal) {
	a.Filed, a.Elapsed, a.Result = in.next.state.Now, in.next.state.Elapsed, certificate.Undecided
	in.Record(id).File(a)
}

// Remove takes out a question that has ended.
func (in *Interim) Remove(id record.QuestionID) { delete(in.open, id) }

// Finish returns the new kernel, for which every block so far has been sealed.
func (in *Interim) Finish() *Kernel {
	k := in.next
	k.state.Sealed, k.state.Elapsed.Sealed = k.state.Now.Height, k.state.Now.Height
	for _, q := range in.queued { // Only now, so that they come after every position that has a result.
		if r := &q.state.Record; in.open[r.ID] != nil {
			r.Position = k.host.Books.Place(r.Contract)
		}
	}
	for _, q := range slices.SortedFunc(maps.Values(in.open), func(a, b *Question) int {
		x, y := &a.state.Record, &b.state.Record
		return cmp.Or(cmp.Compare(x.Contract, y.Contract), cmp.Compare(x.Position, y.Position), compareIDs(x.ID, y.ID))
	}) {
		q.payer = k.host.Books.Payer(&q.state.Record)
		k.loadOpen(q)
	}
	return k
}
