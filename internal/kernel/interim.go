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

// Dissolve empties a kernel, which must not be used again.
func (k *Kernel) Dissolve() *Interim {
	in := &Interim{next: New(k.host, k.Roster()), open: map[record.QuestionID]*Question{}}
	was, is := &k.state, &in.next.state
	is.Now, is.Rosters, is.Keyed, is.LastHearing, is.Elapsed = was.Now, was.Rosters, was.Keyed, was.LastHearing, was.Elapsed
	for id, q := range k.questions { // Their order leaves no trace.
		k.host.Books.Unload(&q.state.Record, q.state.Size)
		in.open[id] = &Question{state: q.state}
		if q.hearing != nil && q.hearing.Appeal() {
			in.open[id].state.Seen = q.hearing.state.Origin.Seen
		}
	}
	for _, row := range shelving.Under(k.host.Shelf, []byte(questionTable), nil) {
		q := &Question{state: *shelving.Decode[questionState](row)}
		in.open[q.state.Record.ID] = q
	}
	for _, q := range in.sorted() {
		k.breakOff(q)
		if r := &q.state.Record; r.Status == certificate.Accepted {
			r.Reopen(was.Now)
		} else if r.Position == 0 { // It may have been waiting for its date.
			in.queue(q, k.host.Books.Case(r))
		}
	}
	for _, table := range openTables {
		for _, key := range slices.Collect(shelving.List(k.host.Shelf, []byte(table), nil, func(key, _ []byte) []byte { return append([]byte(table), key...) })) {
			k.host.Shelf.Delete(key)
		}
	}
	return in
}

// sorted returns the open questions, each contract's in order of position.
func (in *Interim) sorted() []*Question {
	return slices.SortedFunc(maps.Values(in.open), func(a, b *Question) int {
		x, y := &a.state.Record, &b.state.Record
		return cmp.Or(cmp.Compare(x.Contract, y.Contract), cmp.Compare(x.Position, y.Position), bytes.Compare(x.ID[:], y.ID[:]))
	})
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
	in.open[r.ID] = q
	if given == nil {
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
	q.asked = c
	if q.isPlacedAsAsked() {
		in.queued = append(in.queued, q)
	}
}

// Appeal files an appeal that [View.MayFile] has let through.
func (in *Interim) Appeal(id record.QuestionID, a certificate.Appeal) {
	a.Filed, a.Elapsed, a.Result = in.next.state.Now, in.next.state.Elapsed, certificate.Undecided
	a.Elapsed.Spanned = 0 // As in a flood, the record must show that it was in time.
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
	for _, q := range in.sorted() {
		q.state.Record.MarkCarried() // A ruling that was taken meanwhile has its windows opened anew too.
		k.shelveCarried(q, new(sweep))
	}
	return k
}
