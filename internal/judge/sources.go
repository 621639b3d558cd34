package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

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

// obtain finds a source a version in the library, or else has its page fetched.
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
