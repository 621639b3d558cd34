package judge

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyhall/tallyhall/internal/contract"
	"github.com/tallyhall/tallyhall/internal/hall"
)

// maxReadings bounds the calls remembered for one version of a page, and the
// judgments remembered for one reading.
const maxReadings = 64

// triesPerReading is how many of a question's proposals meet the same readings.
// A small network seats the same validators every round, so a slip that was
// remembered for good could turn down every proposal.
const triesPerReading = 3

type callPhase uint8

const (
	unasked callPhase = iota
	queued
	running
	resting // after a failure
	answered
)

// callState is the judge's own part of a [Call]. Tasks that need the same call
// share it, while it runs and afterwards.
type callState struct {
	phase    callPhase
	class    hall.BallotKind
	app      string
	priority hall.Clock // lowest first
	since    time.Time  // when it started; while resting, when it may again
	failures int
	waiting  []*task
	raced    bool  // it is worth making twice
	rivalOf  *Call // if it only repeats another

	versions  []*version // that it reads
	onAppeal  bool
	attempt   int // how often such a reading has been set aside
	reply     Reply
	judgments []*Call // made about its answer
	repeats   []*Call // the same again, once it has been doubted
}

func (c *Call) slots() int { return max(len(c.Pages), 1) }

// stuck reports whether a call is waiting for a slot, or has failed.
func (c *Call) stuck() bool { return c.phase == queued || c.phase != answered && c.failures > 0 }

func anyOpen(tasks []*task) bool {
	return slices.ContainsFunc(tasks, func(t *task) bool { return !t.done })
}

// reading returns the call that reads those versions for a task. An appeal
// asks for a second opinion, so it does not reuse the reading under appeal. Nor
// does a question reuse one that several of its proposals have failed under,
// or one whose outcome an appeal upset, which would only bring the same outcome back.
func (t *task) reading(versions []*version) *Call {
	template, onAppeal, attempt := t.Case.Template(), t.Class == hall.AppealBallot, t.Tried/triesPerReading+t.Upset
	return remembered(&versions[0].readings, func(c *Call) bool {
		return c.Template == template && c.onAppeal == onAppeal && c.attempt == attempt && c.Prompt == t.brief.Prompt && slices.Equal(c.versions, versions)
	}, func() *Call {
		c := &Call{Template: template, Prompt: t.brief.Prompt, Pages: make([]Page, len(versions)), callState: callState{versions: versions, onAppeal: onAppeal, attempt: attempt}}
		for i, v := range versions {
			c.Pages[i] = v.Page
		}
		return c
	})
}

// judging returns the call that makes a judgment about c's answer. Each reading
// has its own, so that one wrong judgment cannot sway a quorum of sources.
func (c *Call) judging(judgment contract.Judgment) *Call {
	return remembered(&c.judgments, func(other *Call) bool { return other.Judgment == judgment },
		func() *Call { return &Call{Template: c.Template, Prompt: c.Prompt, Judgment: judgment} })
}

// remembered returns the call that matches, or else adds a new one.
func remembered(calls *[]*Call, matches func(*Call) bool, create func() *Call) *Call {
	if i := slices.IndexFunc(*calls, matches); i >= 0 {
		return (*calls)[i]
	}
	if len(*calls) == maxReadings {
		*calls = slices.Delete(*calls, 0, 1)
	}
	c := create()
	*calls = append(*calls, c)
	return c
}

// await has a task told when the call is answered, and queues it if need be.
func (j *Judge) await(t *task, c *Call) {
	if c.phase == answered {
		return
	}
	if !slices.Contains(c.waiting, t) {
		c.waiting = append(c.waiting, t)
	}
	if c.phase == unasked {
		// The oldest question goes first, with a head start for the outcomes
		// that it may be holding up on its contract.
		c.class, c.app = t.Class, t.App
		c.priority = t.Asked - min(hall.Clock(t.Docket)*10*time.Millisecond, 10*time.Second)
		c.raced = t.races(c)
		j.queue.push(c)
	}
}

// OnAnswered takes the outcome of a call.
func (j *Judge) OnAnswered(now time.Time, c *Call, reply Reply, err error) {
	j.now = now
	if err == nil && len(c.Pages) > 0 && reply.Answer.IsZero() {
		err = errors.New("the reply has no answer")
	}
	if c = j.queue.finish(now, c, err); c == nil {
		return
	}
	waiting := c.waiting
	if err == nil {
		c.reply, c.waiting = reply, nil
	}
	for _, t := range waiting {
		j.progress(t)
	}
}
