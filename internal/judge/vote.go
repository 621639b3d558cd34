package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
	"github.com/tallyhall/tallyhall/internal/record"
)

// vote commits once a quorum of the validator's own readings bears the
// proposal out, or once they no longer can.
func (j *Judge) vote(t *task) {
	if saysConflict(t.Proposal.Parsed()) && len(t.witnesses) > 1 {
		j.voteOnConflict(t)
		return
	}
	var found [contradicted + 1]int
	underWay := 0 // read, and now being weighed or looked at again
	for i := range t.witnesses {
		f := j.examine(t, &t.witnesses[i])
		found[f]++
		if t.witnesses[i].answered() && f == pending {
			underWay++
		}
	}
	switch {
	case found[borneOut] >= t.quorum:
		if objection := j.objectToEdge(t); objection != nil {
			j.commit(t, record.Differs, objection)
		} else {
			j.commit(t, record.Agree, nil)
		}
	case found[borneOut]+found[pending] >= t.quorum:
		if needed := t.quorum - found[borneOut] - underWay; needed > 0 {
			j.read(t, needed)
		}
	case j.lookAgain(t):
	case j.recheckDissent(t):
		j.vote(t) // it may have been done already, for another claim
	default:
		j.dissent(t)
	}
}

// pickyTries is how many of a question's proposals are held to the inner part
// of a tolerance. Later ones get all of it, in case readings really scatter so.
const pickyTries = 3

// objectToEdge returns a dissent if the proposal is at the edge of the tolerance
// of every reading that bears it out. A reading is itself a little off, so that
// is where a number lies that is just too far from the truth. An honest leader
// seldom lands there, and another will do better.
func (j *Judge) objectToEdge(t *task) *record.Dissent {
	if !j.cfg.Rules.Climb || t.Tried >= pickyTries {
		return nil
	}
	var field string
	var own contract.Answer
	for i := range t.witnesses {
		for _, l := range t.witnesses[i].looks {
			if l.comparison == nil || l.comparison.Differs != "" {
				continue
			}
			own = l.call.reply.Answer
			if field = t.Case.AtEdge(t.Proposal.Parsed(), own); field == "" {
				return nil
			}
		}
	}
	return &record.Dissent{Field: field, Answer: own.JSON()}
}

func saysConflict(a contract.Answer) bool {
	return a.Inconclusive() == contract.SourcesConflict.Inconclusive()
}

// sourceLag is how long sources that keep changing are given to come into step.
const sourceLag = 15 * time.Second

// voteOnConflict agrees that the sources conflict only if it finds so itself.
// Sites take up a correction at different moments, so while their pages are
// changing it asks for a fresh read instead.
func (j *Judge) voteOnConflict(t *task) {
	switch own, _ := j.conclude(t, true); {
	case own.IsZero():
	case t.Class == hall.CommitteeBallot && t.Began < t.Asked+sourceLag &&
		slices.ContainsFunc(t.sources, func(s source) bool { return s.page.changing(j.clock) }):
		j.commit(t, record.Moved, &record.Dissent{Field: "inconclusive", Answer: own.JSON()})
	case saysConflict(own):
		j.commit(t, record.Agree, nil)
	default:
		j.commit(t, record.Differs, &record.Dissent{Field: "inconclusive", Answer: own.JSON()})
	}
}

// examine finds whether any look at a witness bears the proposal out.
func (j *Judge) examine(t *task, w *witness) finding {
	if w.looks == nil {
		return pending
	}
	result := contradicted
	for i := range w.looks {
		l := &w.looks[i]
		if !l.read() {
			result = pending
			continue
		}
		if l.comparison == nil {
			l.comparison = t.compare(t.Proposal.Parsed(), j.testimony(t, l.call))
		}
		switch j.weigh(t, l.comparison, l) {
		case borneOut:
			return borneOut
		case pending:
			result = pending
		}
	}
	return result
}

// lookAgain asks, before a dissent, whether the page rather than the leader is
// the cause. It fetches each contradicting source once more, and reads other
// versions that this validator has itself seen since the question was asked:
// the one that the leader quoted, or else those from a little before and after
// its reading. A liar gains nothing by saying "it changed", since only those
// versions count. It reports whether anything is still to come.
func (j *Judge) lookAgain(t *task) bool {
	lookback := j.lookback(t)
	if lookback == 0 || !j.cfg.Rules.ReadApart {
		return false
	}
	if t.doubtedAt.IsZero() {
		t.doubtedAt = j.now
	}
	fetching, added := false, false
	for i := range t.witnesses {
		w, s := &t.witnesses[i], &t.sources[i]
		if w.doubted || j.examine(t, w) != contradicted || s.version.has(t.passage(i)) {
			continue
		}
		others := []*version{j.quoted(t, i)}
		if others[0] == nil {
			if s.fetch == nil {
				j.awaitFetch(t, s, j.clock)
			}
			if !s.fetch.over && !j.due(t, t.doubtedAt.Add(fetchPatience)) {
				fetching = true
				continue
			}
			others = []*version{s.page.oldest(t.Asked - lookback), s.page.nearest(t.Began+lookback, t.Asked-lookback)}
		}
		w.doubted = true
		added = j.lookAt(t, i, others...) || added
	}
	if added {
		j.vote(t) // they may have been read already, for another claim
	}
	return fetching || added
}

// dissent votes against, with the validator's own answer. It blames nobody if
// it has seen the pages change and never saw what the leader quoted.
func (j *Judge) dissent(t *task) {
	var dissent *record.Dissent
	moved, quoted := false, false
	for i := range t.witnesses {
		w := &t.witnesses[i]
		if j.examine(t, w) != contradicted {
			continue
		}
		for _, l := range w.looks {
			if dissent == nil {
				dissent = &record.Dissent{Field: l.differsOn(), Answer: j.testimony(t, l.call).JSON()}
			}
			for _, v := range l.call.versions {
				source := slices.Index(t.brief.Sources, v.URL)
				moved = moved || len(t.sources[source].page.versions) > 1
				quoted = quoted || v.has(t.passage(source))
			}
		}
	}
	if moved && !quoted && j.cfg.Rules.Climb {
		j.commit(t, record.Moved, dissent)
	} else {
		j.commit(t, record.Differs, dissent)
	}
}

// differsOn returns the field in which a look contradicts the proposal.
func (l *look) differsOn() string {
	for _, judgment := range l.comparison.Judgments {
		if call := l.call.judging(judgment); call.phase == answered && !call.reply.Yes {
			return judgment.Field
		}
	}
	return l.comparison.Differs
}
