package kernel

import (
	"maps"
	"slices"

	"github.com/tallyhall/tallyhall/internal/certificate"
	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/shelving"
	"github.com/tallyhall/tallyhall/internal/upgrade/stream"
)

// An upgrade carries every open question over, with its position and the rounds that were finished, and opens its
// windows anew. It cannot carry a hearing that is under way, so the first blocks afterward call those again.

// unheardTable lists the questions that await that, each payer's oldest first: payer, height of asking, id → id.
const unheardTable = "ku"

func unheardOf(payer string) []byte { return []byte(unheardTable + payer + "\x00") }

// LoadHead has a new kernel stand where a network stood.
func (k *Kernel) LoadHead(head stream.Head) {
	k.state.Now, k.state.Elapsed, k.state.Sealed = certificate.CarryMoment(head.Now), certificate.CarryElapsed(head.Elapsed), head.Elapsed.Sealed
	k.state.Keyed, k.state.LastHearing, k.state.Rosters = head.Keyed, head.LastHearing, nil
	for _, r := range head.Rosters {
		k.state.Rosters = append(k.state.Rosters, certificate.CarryRoster(r))
	}
}

// LoadQuestion puts an open question on the shelf, and its docket too, which the next block looks at.
// Those of one contract must come in order of position.
func (k *Kernel) LoadQuestion(r *certificate.Question, size int, was *stream.Question) {
	r.CarryOutcome(k.host.Books.Case(r), was)
	q := &Question{state: questionState{Record: *r, Size: size, Read: record.Sources(was.Read)}}
	q.state.Seen, q.state.Beside, q.state.Informed, q.state.Preceded = certificate.CarryArticles(was.Seen), was.Beside, was.Informed, was.Informed
	if was.Refuting != nil {
		q.state.Lapse = &lapse{Reason: was.Refuting.Reason}
		q.state.Refuting, q.state.Lapse.Cause = certificate.CarryRefuting(was.Refuting)
	}
	k.shelveCarried(q, nil)
}

// breakOff leaves a question with its finished rounds, which are not counted again, and with no hearing.
func (k *Kernel) breakOff(q *Question) {
	s, r := &q.state, &q.state.Record
	if s.Stay.Since > 0 {
		q.noteUntried(k.state.Elapsed.Clock, record.Well)
	}
	r.MarkCarried()
	if s.Refuting != nil {
		s.Refuting.Carried = true
	}
	s.Turn, s.Passed, s.Waits, s.Disputed, s.Stay = 0, nil, 0, false, stay{}
	s.KeptWaiting, s.Queued, s.Extended, s.LackedPages, s.MissedPages, s.TryDue = 0, 0, 0, 0, 0, 0
}

// shelveCarried takes a question that waits on no hearing, and the sweep that its docket is to have, if any.
func (k *Kernel) shelveCarried(q *Question, due *sweep) {
	r := &q.state.Record
	q.payer = k.host.Books.Payer(r)
	switch {
	case r.Limits.Check:
		k.state.Census.Checks++
	case r.Status == certificate.Pending:
		k.state.Census.Pending++
	default:
		k.state.Census.Accepted++
		r.Reopen(k.state.Now)
	}
	k.dispute(q, r.Disputed())
	if r.Outcome() == nil || r.Disputed() {
		k.host.Shelf.Put(slices.Concat(unheardOf(q.payer), record.Number(r.Asked.Height), r.ID[:]), r.ID[:])
		if k.state.Unheard == nil {
			k.state.Unheard = map[string]int{}
		}
		k.state.Unheard[q.payer]++
	}
	q.folder = k.peekFolder(r.Contract)
	k.shelveQuestion(q)
	if r.Position > 0 {
		d := k.extendDocket(q)
		if r.Status == certificate.Accepted {
			d.Admitted = r.Position
		}
		d.Due, d.Sweep = k.state.Now.Clock, due
		k.shelveDocket(q.folder)
	}
	k.writeSums()
	k.stirred, k.thinned = nil, nil
}

// Rehear calls again as many of the hearings that an upgrade broke off as a block has time for. Their payers take equal turns.
func (k *Kernel) Rehear() {
	for s := &k.pace.waking; len(k.state.Unheard) > 0 && s.spent < s.allowed; {
		share := s.shareAmong(len(k.state.Unheard))
		for _, payer := range slices.Sorted(maps.Keys(k.state.Unheard)) {
			for s.until = s.spent + share; k.state.Unheard[payer] > 0 && !s.over(); {
				k.rehearFirst(payer)
			}
		}
	}
}

func (k *Kernel) rehearFirst(payer string) {
	var key, id []byte
	for key, id = range shelving.Under(k.host.Shelf, unheardOf(payer), nil) {
		break
	}
	k.host.Shelf.Delete(append(unheardOf(payer), key...))
	k.state.Unheard[payer]--
	if k.state.Unheard[payer] == 0 {
		delete(k.state.Unheard, payer)
	}
	q := k.peek(record.QuestionID(id))
	k.load(q)
	k.pace.waking.spent += q.work()
	if q.state.Record.Held() == nil {
		q.state.Record.Reheard = k.state.Now
	}
	k.hear(q)
}
