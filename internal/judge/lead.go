package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// conclude returns the validator's own answer, with the readings behind it:
// one that a quorum of witnesses bears out, or else that the sources conflict. It
// returns no answer while it is still reading. Unless it is to be thorough, it
// takes for granted whatever only a model could judge.
func (j *Judge) conclude(t *task, thorough bool) (contract.Answer, []*Call) {
	most, waiting := 0, false
	for i := range t.witnesses {
		if !t.witnesses[i].answered() {
			waiting = true
			continue
		}
		backing, hopeful := j.support(t, i, thorough)
		if len(backing) >= t.quorum {
			return j.testimony(t, backing[0]), backing
		}
		most, waiting = max(most, hopeful), waiting || hopeful > len(backing)
	}
	if waiting {
		j.read(t, t.quorum-most)
		return contract.Answer{}, nil
	}
	if j.lookAround(t) {
		answer, backing := j.conclude(t, thorough)
		if answer.IsZero() && t.leads {
			j.recheckAll(t) // its committee will not wait for one and then the other
		}
		return answer, backing
	}
	if j.recheckAll(t) {
		return j.conclude(t, thorough)
	}
	all := make([]*Call, len(t.witnesses))
	for i := range all {
		all[i] = t.witnesses[i].looks[0].call
	}
	return contract.SourcesConflict, all
}

// support returns the readings that bear out a witness's first answer, up to a
// quorum and its own among them, and how many witnesses do or may yet.
func (j *Judge) support(t *task, i int, thorough bool) (backing []*Call, hopeful int) {
	own, aside := t.witnesses[i].looks[0].call, 0
	answer := j.testimony(t, own)
	backing, hopeful = append(make([]*Call, 0, t.quorum), own), 1
	for k := 0; k < len(t.witnesses) && len(backing) < t.quorum; k++ {
		looks, hope := t.witnesses[k].looks, false
		for n := 0; n < len(looks) && k != i && (n == 0 || aside < t.quorum/2); n++ {
			l := &looks[n]
			if n == 0 && (k < i || !l.read()) {
				continue // an earlier witness has been tried with this one's support
			}
			if !l.read() {
				hope = true
				continue
			}
			comparison := t.compare(answer, j.testimony(t, l.call))
			if !thorough {
				comparison.Judgments = nil
			}
			found := j.weigh(t, comparison, l)
			if hope = hope || found != contradicted; found == borneOut {
				backing, aside = append(backing, l.call), aside+min(n, 1)
				break
			}
		}
		if hope {
			hopeful++
		}
	}
	return backing, hopeful
}

// lookAround reads the versions on either side of each source's first, where
// the page is changing, and reports whether that is news. Sources that differ
// only because one has yet to take up a correction do not conflict.
func (j *Judge) lookAround(t *task) (news bool) {
	if j.lookback(t) == 0 || !j.cfg.Rules.ReadApart {
		return false
	}
	for i := range t.witnesses {
		w, s := &t.witnesses[i], &t.sources[i]
		if w.lookedAround || !s.page.changing(j.clock) {
			continue
		}
		w.lookedAround = true
		news = j.lookAt(t, i, s.page.newest(t.since), s.page.before(s.version, t.Asked-j.lookback(t))) || news
	}
	return news
}

// lookAt has a witness read more versions of its page, and reports whether any is news.
func (j *Judge) lookAt(t *task, i int, versions ...*version) (news bool) {
	w := &t.witnesses[i]
	for _, v := range versions {
		if v != nil && !slices.ContainsFunc(w.looks, func(l look) bool { return l.call.versions[0] == v }) {
			call := t.reading([]*version{v})
			j.await(t, call)
			w.looks, news = append(w.looks, look{call: call}), true
		}
	}
	return news
}

// lead proposes the validator's own answer, once it has one.
func (j *Judge) lead(t *task) {
	if len(t.sources) == 1 && t.witnesses[0].looks != nil {
		j.recheck(t, &t.witnesses[0]) // no other source could show up a slip
	}
	answer, backing := j.conclude(t, true)
	if answer.IsZero() {
		return
	}
	proposal := record.Proposal{Ballot: t.Ballot, Answer: answer.JSON()}
	for _, call := range backing {
		if _, err := t.Case.Award(call.reply.Answer); err != nil {
			// The fault is the contract's, not the sources'. Let the hall see it.
			proposal.Answer = call.reply.Answer.JSON()
		}
		for i, v := range call.versions {
			evidence := record.Evidence{Source: uint8(slices.Index(t.brief.Sources, v.URL)), ReadAt: v.seenAt.UnixMilli()}
			if i < len(call.reply.Passages) && len(call.reply.Passages[i]) <= record.MaxPassage {
				evidence.Passage = call.reply.Passages[i]
			}
			proposal.Evidence = append(proposal.Evidence, evidence)
		}
	}
	proposal.Answer = t.Case.Template().Abridge(proposal.Answer)
	proposal.Evidence = proposal.Evidence[:min(len(proposal.Evidence), record.MaxEvidence)]
	j.propose(t, proposal)
}

// awaitQuiet reports whether the sources have said the same thing twice, a
// quiet time apart. It compares their facts, since their wording never rests.
func (j *Judge) awaitQuiet(t *task) bool {
	answer, _ := j.conclude(t, false)
	switch {
	case answer.IsZero():
	case !t.earlier.IsZero() && t.compare(t.earlier, answer).Differs == "":
		t.unsettled = false
	default:
		t.earlier, t.rereadAt = answer, t.began.Add(t.quiet())
		j.due(t, t.rereadAt)
	}
	return !t.unsettled
}

// reportFailure has the hall look at a contract that gave no brief. An empty
// proposal does that; and if a leader proposes anything else, it is made up.
func (j *Judge) reportFailure(t *task) {
	if t.leads {
		j.propose(t, record.Proposal{Ballot: t.Ballot})
	} else if t.Proposal != nil {
		j.commit(t, record.Differs, nil)
	}
}
