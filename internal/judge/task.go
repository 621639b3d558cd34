package judge

import (
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// A task is one duty to lead or to sit, up to its proposal or commitment.
// [Judge.progress] works out afresh what it needs next whenever anything that
// it waits for has happened, so the order of events does not matter.
type task struct {
	*hall.Matter
	leads   bool
	brief   contract.Brief
	failure error // of the contract, to give a brief

	sources   []source
	witnesses []witness
	quorum    int        // of witnesses
	since     hall.Clock // a fresh page is one fetched no earlier
	began     time.Time

	// If the contract waits for quiet sources: what they said at the last
	// look, and when to see whether they still do.
	unsettled bool
	earlier   contract.Answer
	rereadAt  time.Time

	recalled  int       // sources, whose versions are from before the lookback
	doubtedAt time.Time // when it began to look again, before a dissent
	excuseAt  time.Time
	wakeAt    time.Time
	done      bool
}

// A source is a task's hold on one page.
type source struct {
	page     *page
	version  *version // the one to read first; nil until there is one
	fetch    *Fetch
	failures int
	retryAt  time.Time
}

// A witness is a source, or all of them if they are read in one call. No
// answer stands on fewer than a quorum of witnesses.
type witness struct {
	looks        []look // the first, and perhaps other versions of the page
	started      bool
	doubted      bool // it has had its second look
	lookedAround bool // at the versions before and after, for an answer of the validator's own
}

// A look is one reading, and what the contract's own rules make of it.
type look struct {
	call       *Call
	comparison *contract.Comparison // with the proposal
	check      check
}

func (l *look) read() bool { return l.call.phase == answered && l.check != checking }

func (j *Judge) newTask(duty hall.Duty) *task {
	t := &task{Matter: duty.Matter, leads: duty.Kind == hall.Lead}
	t.brief, t.failure = duty.Case.Brief()
	t.unsettled = t.quiet() > 0 && t.Class == hall.CommitteeBallot
	t.sources = make([]source, len(t.brief.Sources))
	for i, url := range t.brief.Sources {
		t.sources[i].page = j.library.want(url, t.Question, j.clock)
	}
	switch lookback := j.lookback(t); {
	case lookback == 0:
		j.restart(t, j.clock)
	case t.leads:
		j.restart(t, t.Began)
	default:
		j.restart(t, t.Began-min(quickestWatch, lookback))
	}
	return t
}

// restart has a task read pages fetched no earlier than since.
func (j *Judge) restart(t *task, since hall.Clock) {
	t.since, t.began, t.excuseAt = since, j.now, j.now.Add(record.UnableEvery)
	for i := range t.sources {
		t.sources[i] = source{page: t.sources[i].page}
	}
	t.witnesses, t.quorum = make([]witness, len(t.sources)), t.brief.Quorum
	if !j.cfg.Rules.ReadApart {
		t.witnesses, t.quorum = make([]witness, 1), 1
	}
}

func (t *task) quiet() time.Duration { return t.Case.Template().Quiet }

// lookback is 0 for a contract that waits for quiet: it wants the last word.
func (j *Judge) lookback(t *task) time.Duration {
	if t.quiet() > 0 {
		return 0
	}
	return j.cfg.Rules.Lookback
}

// progress takes a task as far as it can go with what has arrived.
func (j *Judge) progress(t *task) {
	if t.done {
		return
	}
	if t.failure != nil {
		j.reportFailure(t)
		return
	}
	if !t.rereadAt.IsZero() {
		if t.wakeAt = t.rereadAt; j.now.Before(t.rereadAt) {
			j.excuse(t)
			return
		}
		t.rereadAt = time.Time{}
		j.restart(t, j.clock)
	}
	t.wakeAt = j.now.Add(record.UnableEvery)
	j.gather(t)
	j.notice(t)
	switch {
	case t.unsettled && !j.awaitQuiet(t):
	case t.leads:
		j.lead(t)
	case t.Proposal != nil:
		j.vote(t)
	default:
		j.conclude(t, false) // so as to be ready for the proposal
	}
	j.refetch(t)
	j.excuse(t)
}

// due reports whether a time has come, and if not, wakes the task when it does.
func (j *Judge) due(t *task, at time.Time) bool {
	if !at.After(j.now) {
		return true
	}
	if at.Before(t.wakeAt) {
		t.wakeAt = at
	}
	return false
}

// read sees to it that enough more witnesses are being read. A quorum that
// agrees makes the rest unnecessary, so one extra is read only when it is
// cheap, when a call is slow, or when a whole committee waits for the result.
func (j *Judge) read(t *task, needed int) {
	if t.leads || j.queue.roomy(t.Matter) || j.queue.waiting == 0 && j.due(t, t.began.Add(j.queue.latency*3/2)) {
		needed++
	}
	for i := range t.witnesses {
		if w := &t.witnesses[i]; w.started && w.reading() {
			needed--
		}
	}
	for i := range t.witnesses {
		if w := &t.witnesses[i]; needed > 0 && !w.started && w.looks != nil {
			w.started = true
			j.await(t, w.looks[0].call)
			if w.reading() {
				needed--
			}
		}
	}
}

// reading reports whether a witness's first answer can be expected soon.
func (w *witness) reading() bool {
	l := &w.looks[0]
	return !l.read() && l.call.failures == 0
}

// answered reports whether a witness has had its first reading.
func (w *witness) answered() bool { return w.looks != nil && w.looks[0].read() }
