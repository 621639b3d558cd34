package judge

import (
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/kernel"
	"github.com/tallyhall/tallyhall/internal/record"
)

// These bound the grounds that are kept. If some that were forgotten are needed, the subject is read again.
const (
	maxSpoken = 1 << 16
	// Of the hearings that a seat has left it keeps the latest few, and more while their counts may still recall it.
	leastFormer, maxFormer = 1 << 10, 1 << 13
	recallWithin           = time.Minute
)

// The grounds of a vote are for people, for appeals, and for pacing. No answer passes by them.
type grounds struct {
	answer   contract.Answer
	evidence []record.Evidence
	mixed    bool
	articles []string

	commitment record.Commitment // to the vote
	left       time.Time         // when the seat revealed, or was released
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
	if t.Kind == kernel.Explain {
		j.explain(t.Duty, g)
		j.drop(t)
		return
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
	if g != nil {
		g.commitment = commit.Commitment
	}
	j.work.Records.Commits = append(j.work.Records.Commits, commit)
	j.spoken.Add(t.Hearing, g)
	j.drop(t)
}

// reveal needs no grounds, so it works after a restart, even on an empty disk.
func (j *Judge) reveal(duty kernel.Duty, g *grounds) {
	reveal := record.Reveal{Hearing: duty.Hearing, Salt: record.SaltFor(j.cfg.Secret, duty.Hearing, duty.Draw.Seed)}
	if g != nil {
		reveal.Mixed = g.mixed
		if duty.Explain {
			reveal.Explanation = &record.Explanation{Wording: duty.Case.Template().Abridge(g.answer.JSON()), Evidence: g.evidence}
		}
	}
	j.work.Records.Reveals = append(j.work.Records.Reveals, reveal)
}

// explain reveals a vote once more, with some grounds, if they bear it out. It reports whether they do.
func (j *Judge) explain(duty kernel.Duty, g *grounds) bool {
	fits := g != nil && duty.Case.Alike(duty.Revealed, g.answer)
	if fits {
		j.reveal(duty, g)
	}
	return fits
}

// release lets a hearing call this seat again. It may instead ask for the grounds, so those are kept a while.
func (j *Judge) release(hearing record.HearingID) {
	g, spoke := j.spoken.Peek(hearing)
	if !spoke {
		return
	}
	j.spoken.Remove(hearing)
	if g == nil {
		j.former.Remove(hearing)
		return
	}
	g.left = j.now
	j.former.Add(hearing, g)
	for j.former.Len() > leastFormer {
		if _, oldest, _ := j.former.GetOldest(); j.now.Sub(oldest.left) < recallWithin {
			return
		}
		j.former.RemoveOldest()
	}
}

func (j *Judge) groundsOf(hearing record.HearingID) *grounds {
	g, spoke := j.spoken.Peek(hearing)
	if !spoke {
		g, _ = j.former.Peek(hearing)
	}
	return g
}

// groundsBehind returns those of the commitment that is on the log. A seat that was called again before that may have made another.
func (j *Judge) groundsBehind(duty kernel.Duty) *grounds {
	if g := j.groundsOf(duty.Hearing); g != nil && g.commitment == duty.Commitment {
		return g
	}
	return nil
}

// giveUp ends a task that lacks what it needs, once it is clear that the fault
// is this subject's alone. If it is the validator's, the task waits for recovery.
func (j *Judge) giveUp(t *task, trouble record.Trouble) {
	if trouble == record.NoPages && j.web.inDoubt() || trouble == record.NoModel && j.model.inDoubt() {
		j.due(t, j.now.Add(tick))
		return
	}
	if t.Kind == kernel.Explain && j.now.Sub(t.began) < seeksPassageFor { // It is recalled only once.
		t.sites, t.wakeAt = nil, j.now.Add(siteLag)
		return
	}
	j.heard.sites.Remove(t.occasion()) // or it would meet the same failures whenever it was called again
	j.excuse(t, trouble)
	j.drop(t)
}

func (j *Judge) excuse(t *task, trouble record.Trouble) {
	j.work.Records.Excuses = append(j.work.Records.Excuses, record.Excuse{Hearing: t.Hearing, Trouble: trouble})
}
