package accounts

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/record"
	"github.com/tallyhall/tallyhall/internal/rules/ledger"
)

// A payer can make a ledger as heavy as it likes, through a holder, a claimant or a watch of its own, and
// none of those may be refused. So a claim that is too dear to settle at once is worked out in turns, over
// many blocks. It stays accepted meanwhile, and holds up only its own docket and its owner's other dear claims.
//
// An owner's dear claims stand in one line, of which only the first has turns. So each
// owner has one ledger in memory at most, and gets no more of the hall's time by having many.
const (
	stepsAtOnce = int(3 * time.Millisecond / stepWork)  // enough for a run of [heaviestLedger] losses under one version
	stepsInTurn = int(20 * time.Millisecond / stepWork) // a turn ends at the first pause after these

	waitByPlace = 250 * time.Millisecond // between looks at a claim in line, for each that is ahead of it
	// A claim that has not come for this long after it was due leaves its line. It may have ended, or be in quarantine.
	absentFor = time.Minute
)

// takingTurns is the ration that all turns share.
var takingTurns = ration{parts: 1, in: 8}

// A reckoning is a claim in line, and how far its sum has got.
type reckoning struct {
	_        struct{} `cbor:",toarray"`
	Question record.QuestionID
	Policy   string
	Due      time.Duration // when it is to come again
	Inputs   record.Digest // all that the sum depends on, but the storms. It starts again if these change
	Steps    int
	IsDone   bool
}

// An entering is a loss as its ledger has taken it.
type entering struct {
	ledger  *ledger.Ledger
	entries []ledger.Entry
	payment ledger.Payment
}

func (e *entering) enter(f ledger.Finding) {
	e.entries = e.ledger.EntriesOf(f)
	e.payment = e.ledger.Claim(f)
}

// A worksheet is the work of the first reckoning in a line. It is no part of the
// state: a node that has been restored does all the steps so far again, in the next turn.
type worksheet struct {
	entering
	task   *ledger.Task
	judges func(lo, hi int64) bool // of the latest turn, since a policy that is borrowed lasts only for its block
}

// enterLoss enters a claim's loss in its ledger, and adds the price to the claim's work. If it gives the claim a wait, it has yet to finish.
func (b *Books) enterLoss(c *Contract, cl *claim, f ledger.Finding) entering {
	if b.placeInLine(&cl.Ask) == 0 {
		return b.reckon(c, cl, f)
	}
	e := entering{ledger: b.ledgerOf(c)}
	isDone := e.ledger.Within(stepsAtOnce, func() { e.enter(f) })
	if cl.work += ledgerWork(e.ledger); !isDone {
		b.joinLine(cl)
	}
	return e
}

func (b *Books) joinLine(cl *claim) {
	if b.Reckonings == nil {
		b.Reckonings = map[string][]reckoning{}
	}
	b.Reckonings[cl.Owner] = append(b.Reckonings[cl.Owner], reckoning{Question: cl.ID, Policy: cl.Contract})
	cl.wait = b.postpone(&cl.Ask, cl.work)
}

// placeInLine returns how many of its owner's dear claims are ahead of a claim, or -1 if it is not in line.
func (b *Books) placeInLine(ask *Ask) int {
	return slices.IndexFunc(b.Reckonings[ask.Owner], func(r reckoning) bool { return r.Question == ask.ID && r.Policy == ask.Contract })
}

// IsBeingReckoned reports whether a claim is in line, and its sum is not ready. To call [Books.Rule] meanwhile would read its ledger again in every turn.
func (b *Books) IsBeingReckoned(ask *Ask) bool {
	place := b.placeInLine(ask)
	return place >= 0 && !b.Reckonings[ask.Owner][place].IsDone
}

// waitInLine returns how long a claim must wait before it can have a turn. That is 0 if it is not in line.
func (b *Books) waitInLine(ask *Ask) time.Duration {
	switch place := b.placeInLine(ask); {
	case place < 0:
		return 0
	case place > 0:
		return b.postpone(ask, 0)
	}
	return max(b.Reckonings[ask.Owner][0].Due-b.Now.Clock, 0)
}

// postpone says when a claim in line is to come again, after some work on it. The first
// of each line comes when all turns so far have been paid off, so the owners have theirs in rotation.
func (b *Books) postpone(ask *Ask, work time.Duration) (wait time.Duration) {
	place := b.placeInLine(ask)
	if wait = time.Duration(place) * waitByPlace; place == 0 {
		b.TurnsOwed = takingTurns.charge(b.TurnsOwed, b.Now.Clock, max(work, stepWork))
		wait = b.TurnsOwed - b.Now.Clock
	}
	b.Reckonings[ask.Owner][place].Due = b.Now.Clock + wait
	return wait
}

// reckon gives a turn to the first claim in a line. One whose sum is ready is paid in its next turn, so that [Books.Rule] comes between.
func (b *Books) reckon(c *Contract, cl *claim, f ledger.Finding) entering {
	r, l := &b.Reckonings[cl.Owner][0], b.ledgerOf(c)
	if inputs := inputsOf(c, l, f); inputs != r.Inputs {
		b.dropWorksheet(cl.Owner)
		r.Inputs, r.Steps, r.IsDone = inputs, 0, false
	}
	w, before, wasDone := b.worksheetOf(cl.Owner, l, f), r.Steps, r.IsDone
	r.Steps, r.IsDone = w.task.RunTo(before + stepsInTurn)
	if cl.work += time.Duration(r.Steps-before) * stepWork; !wasDone {
		cl.wait = b.postpone(&cl.Ask, cl.work)
	}
	return w.entering
}

func inputsOf(c *Contract, l *ledger.Ledger, f ledger.Finding) record.Digest {
	return record.Hash("reckoning", record.Encode([]any{l.Terms(), l.Account, c.Moves, f.Lo, f.Hi, f.RunsOn, f.Values, f.Throughout}))
}

// worksheetOf returns an owner's worksheet. If it has none, it starts one on a ledger.
func (b *Books) worksheetOf(owner string, l *ledger.Ledger, f ledger.Finding) *worksheet {
	w, judges := b.worksheets[owner], f.Judges
	if w == nil {
		w = &worksheet{entering: entering{ledger: l}}
		if judges != nil {
			f.Judges = func(lo, hi int64) bool { return w.judges(lo, hi) }
		}
		w.task, b.worksheets[owner] = l.Start(func() { w.enter(f) }), w
	}
	w.judges = judges
	return w
}

func (b *Books) dropWorksheet(owner string) {
	if w := b.worksheets[owner]; w != nil {
		w.task.Stop()
		delete(b.worksheets, owner)
	}
}

// leaveLine takes some of an owner's claims out of its line.
func (b *Books) leaveLine(owner string, leaves func(reckoning) bool) {
	line := b.Reckonings[owner]
	if len(line) == 0 {
		return
	}
	if leaves(line[0]) {
		b.dropWorksheet(owner)
	}
	if b.Reckonings[owner] = slices.DeleteFunc(line, leaves); len(b.Reckonings[owner]) == 0 {
		delete(b.Reckonings, owner)
	}
}

// dismissAbsent keeps a claim that no longer comes from holding up its line.
func (b *Books) dismissAbsent() {
	for owner := range b.Reckonings {
		b.leaveLine(owner, func(r reckoning) bool { return r.Due+absentFor < b.Now.Clock })
	}
}
