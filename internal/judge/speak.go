package judge

import (
	"slices"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// maxSpoken bounds the hearings that the judge hears no more of. Forgetting one loses only its explanation.
const maxSpoken = 1 << 16

// The grounds of a vote are for people, for appeals, and for pacing. No answer passes by them.
type grounds struct {
	answer   contract.Answer
	evidence []record.Evidence
	mixed    bool
	articles []string
}

// voteFor commits to an answer, which those of the reports bear out. Without any, all are cited.
func (j *Judge) voteFor(t *task, answer contract.Answer, all *tally, backing []int) {
	g := &grounds{answer: answer, mixed: t.look > once || len(backing) < len(all.reports), articles: all.articles()}
	for i, report := range all.reports {
		if backing != nil && !slices.Contains(backing, i) || len(g.evidence) == record.MaxEvidence {
			continue
		}
		f := report.page.fetch
		evidence := record.Evidence{Source: uint8(report.page.source), ReadAt: f.startedAt.UnixMilli(), Passage: report.passage, Cut: f.got.Cut && report.page.reading != nil}
		if report.page.kind != named && len(f.URL) <= record.MaxAddress {
			evidence.Address = f.URL
		}
		g.evidence = append(g.evidence, evidence)
	}
	if t.Case.Template().Judged() {
		j.heard.add(t.occasion(), t.sites)
	}
	j.commit(t, t.Case.Template().Pack(answer), g)
}

// articles returns the one that speaks for each site, or would if it were read. Which sites
// a seat happens to read first is chance, and honest seats must name the same to be believed.
func (all *tally) articles() (addresses []string) {
	for _, s := range all.sites {
		switch v := s.voice; v.state {
		case unread, reading, reports:
			if v.page != nil && v.page.kind != named {
				addresses = append(addresses, v.page.fetch.URL)
			}
		}
	}
	return addresses
}

func (j *Judge) commit(t *task, vote record.Vote, g *grounds) {
	salt := record.SaltFor(j.cfg.Secret, t.Hearing, t.Draw.Seed)
	commit := record.CommitTo(t.Hearing, j.cfg.Self, vote, salt)
	if g != nil && t.Case.Template().TakesLinks() {
		commit = commit.Naming(g.articles, salt)
	}
	j.work.Records.Commits = append(j.work.Records.Commits, commit)
	j.spoken.Add(t.Hearing, g)
	j.drop(t)
}

// reveal needs no memory, so it works after a restart, even on an empty disk.
func (j *Judge) reveal(duty kernel.Duty) {
	reveal := record.Reveal{Hearing: duty.Hearing, Salt: record.SaltFor(j.cfg.Secret, duty.Hearing, duty.Draw.Seed)}
	if g, _ := j.spoken.Peek(duty.Hearing); g != nil {
		reveal.Mixed = g.mixed
		if duty.Explain {
			reveal.Explanation = &record.Explanation{Wording: duty.Case.Template().Abridge(g.answer.JSON()), Evidence: g.evidence}
		}
	}
	j.work.Records.Reveals = append(j.work.Records.Reveals, reveal)
}

// giveUp ends a task that lacks what it needs, once it is clear that the fault
// is this subject's alone. If it is the validator's, the task waits for recovery.
func (j *Judge) giveUp(t *task, trouble record.Trouble) {
	if trouble == record.NoPages && j.web.inDoubt() || trouble == record.NoModel && j.model.inDoubt() {
		j.due(t, j.now.Add(tick))
		return
	}
	j.excuse(t, trouble)
	j.drop(t)
}

func (j *Judge) excuse(t *task, trouble record.Trouble) {
	j.work.Records.Excuses = append(j.work.Records.Excuses, record.Excuse{Hearing: t.Hearing, Trouble: trouble})
}
