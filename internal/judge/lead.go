package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/record"
)

// conclude returns the validator's own answer, with the witnesses behind it:
// one that a quorum of them bears out, or else that the sources conflict. It
// returns no answer while it is still reading. Unless it is to be thorough, it
// takes for granted whatever only a model could judge.
func (j *Judge) conclude(t *task, thorough bool) (contract.Answer, []int) {
	most, unread, weighing := 0, 0, false
	for i := range t.witnesses {
		if !t.witnesses[i].answered() {
			unread++
			continue
		}
		answer := j.testimony(t, t.witnesses[i].looks[0].call)
		behind, hopeful := []int{i}, 1
		for k := i + 1; k < len(t.witnesses) && len(behind) < t.quorum; k++ {
			if !t.witnesses[k].answered() {
				continue
			}
			other := t.witnesses[k].looks[0].call
			comparison := t.compare(answer, j.testimony(t, other))
			if !thorough {
				comparison.Judgments = nil
			}
			switch j.weigh(t, comparison, other) {
			case borneOut:
				behind, hopeful = append(behind, k), hopeful+1
			case pending:
				weighing, hopeful = true, hopeful+1
			}
		}
		if len(behind) >= t.quorum {
			return answer, behind
		}
		most = max(most, hopeful)
	}
	if unread > 0 || weighing {
		j.read(t, t.quorum-most)
		return contract.Answer{}, nil
	}
	return contract.SourcesConflict, t.everyWitness()
}

func (t *task) everyWitness() []int {
	all := make([]int, len(t.witnesses))
	for i := range all {
		all[i] = i
	}
	return all
}

// lead proposes the validator's own answer, once it has one.
func (j *Judge) lead(t *task) {
	answer, behind := j.conclude(t, true)
	if answer.IsZero() {
		return
	}
	proposal := record.Proposal{Ballot: t.Ballot, Answer: answer.JSON()}
	for _, w := range behind {
		call := t.witnesses[w].looks[0].call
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
	j.work.Records.Proposals = append(j.work.Records.Proposals, proposal)
	j.drop(t)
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
		t.earlier, t.lookAt = answer, t.began.Add(t.quiet())
		j.due(t, t.lookAt)
	}
	return !t.unsettled
}

// reportFailure has the hall look at a contract that gave no brief. An empty
// proposal does that; and if a leader proposes anything else, it is made up.
func (j *Judge) reportFailure(t *task) {
	if t.leads {
		j.work.Records.Proposals = append(j.work.Records.Proposals, record.Proposal{Ballot: t.Ballot})
		j.drop(t)
	} else if t.Proposal != nil {
		j.commit(t, record.Differs, nil)
	}
}
