package judge

import (
	"slices"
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
	lookAt    time.Time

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

func (j *Judge) progress(t *task) {
	if t.done {
		return
	}
	if t.failure != nil {
		j.reportFailure(t)
		return
	}
	if !t.lookAt.IsZero() {
		if t.wakeAt = t.lookAt; j.now.Before(t.lookAt) {
			j.excuse(t)
			return
		}
		t.lookAt = time.Time{}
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

// gather finds each source a version to read, and gives each witness its first look.
func (j *Judge) gather(t *task) {
	have, failed := 0, 0
	for i := range t.sources {
		s := &t.sources[i]
		if s.version == nil {
			j.obtain(t, i)
		}
		if s.version != nil {
			have++
		} else if s.failures > 0 {
			failed++
		}
		if j.cfg.Rules.ReadApart && s.version != nil && t.witnesses[i].looks == nil {
			t.witnesses[i].looks = []look{{call: t.reading([]*version{s.version})}}
		}
	}
	for i := range t.witnesses {
		if looks := t.witnesses[i].looks; looks != nil && looks[0].check == checking {
			j.endRecheck(t, &looks[0])
		}
	}
	if all := &t.witnesses[0]; !j.cfg.Rules.ReadApart && all.looks == nil && have >= t.brief.Quorum &&
		(have+failed == len(t.sources) || j.due(t, t.began.Add(fetchPatience))) {
		var versions []*version
		for _, s := range t.sources {
			if s.version != nil {
				versions = append(versions, s.version)
			}
		}
		all.looks = []look{{call: t.reading(versions)}}
	}
}

// fetchPatience is how long a fetch is waited for when the task can do without it.
const fetchPatience = time.Second

func (j *Judge) obtain(t *task, i int) {
	s := &t.sources[i]
	switch {
	case s.fetch == nil || !s.fetch.over:
	case s.fetch.got != nil:
		s.version, s.fetch = s.fetch.got, nil
		return
	default:
		s.fetch, s.retryAt = nil, j.now.Add(backoff(s.failures))
		s.failures++
	}
	if lookback := j.lookback(t); t.Proposal != nil && lookback > 0 {
		// A latecomer judges as of the leader's reading, from its own history.
		if s.version = j.quoted(t, i); s.version == nil {
			s.version = s.page.nearest(t.Began, t.Asked-lookback)
		}
	} else {
		s.version = s.page.newest(t.since)
	}
	if s.version != nil {
		s.fetch = nil
	} else if s.fetch == nil && j.due(t, s.retryAt) {
		j.awaitFetch(t, s, t.since)
	}
}

// refetch asks again for a page that is slow to come, if the task cannot go on
// without it. A site that hangs would otherwise cost a whole time limit.
func (j *Judge) refetch(t *task) {
	fetched, answered := 0, 0
	for i := range t.witnesses {
		if w := &t.witnesses[i]; w.answered() {
			answered++
		} else if w.looks != nil {
			fetched++
		}
	}
	if t.done || !j.cfg.Rules.ReadApart || fetched > 0 && fetched+answered >= t.quorum {
		return
	}
	for i := range t.sources {
		s := &t.sources[i]
		if f := s.fetch; s.version == nil && f != nil && f.line != nil && s.failures == 0 && j.due(t, f.startedAt.Add(4*j.turnstile.latency)) {
			s.failures++
			j.awaitFetch(t, s, f.began+1)
		}
	}
}

func (j *Judge) awaitFetch(t *task, s *source, since hall.Clock) {
	s.fetch = j.fetch(s.page, t.App, since)
	s.fetch.waiting = append(s.fetch.waiting, t)
}

// quoted returns the version of a source that has the leader's passage, if the
// validator saw one recently enough.
//
// Sites take up a correction at different moments. So up to half of a quorum
// may be recalled from a little earlier, while the rest still say the same.
func (j *Judge) quoted(t *task, source int) *version {
	p, passage := t.sources[source].page, t.passage(source)
	v := p.quoted(passage, t.Asked-j.lookback(t))
	if v == nil && t.recalled < t.quorum/2 {
		if v = p.quoted(passage, t.Asked-recall); v != nil {
			t.recalled++
		}
	}
	return v
}

// recall is how long before a question a source's word still counts beside a current one.
const recall = 10 * time.Second

// passage returns what the leader quoted from a source, if anything.
func (t *task) passage(source int) string {
	if i := slices.IndexFunc(t.Proposal.Evidence, func(e record.Evidence) bool { return int(e.Source) == source }); i >= 0 {
		return t.Proposal.Evidence[i].Passage
	}
	return ""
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

// excuse tells the hall, again and again, why the task is getting nowhere. If
// a whole ballot says so it waits, instead of calling more seats or leaders.
func (j *Judge) excuse(t *task) {
	if t.done || t.leads || !j.due(t, t.excuseAt) {
		return
	}
	t.excuseAt = j.now.Add(record.UnableEvery)
	j.due(t, t.excuseAt)
	trouble := t.trouble()
	if trouble == record.NoModel && j.swamped() {
		trouble = record.Busy
	}
	if trouble != 0 {
		j.work.Records.Unables = append(j.work.Records.Unables, record.Unable{Ballot: t.Ballot, Trouble: trouble})
	}
}

func (t *task) trouble() record.Trouble {
	if t.unsettled && !t.earlier.IsZero() {
		return record.NotQuiet
	}
	fetched, read, stuck := 0, 0, 0
	for i := range t.witnesses {
		if w := &t.witnesses[i]; w.looks != nil {
			fetched++
			if l := &w.looks[0]; l.read() {
				read++
			} else if l.call.stuck() || slices.ContainsFunc(l.call.repeats, (*Call).stuck) {
				stuck++
			}
		}
	}
	switch {
	case fetched < t.quorum:
		return record.NoPages
	case read < t.quorum && stuck > 0:
		return record.NoModel
	}
	return 0
}
